/** Errors of one check, of one node, and of a call over all nodes. */

import { formatCount } from './plural.js';

/** Body of an error response. */
export interface ApiError {
  /** Stable identifier, such as `insufficient_fee`. */
  code: string;
  message: string;
  /** Final height of the node. */
  height: number;
  /** If an index answers `pruned`: the first height that it covers. */
  firstHeight?: number | null;
}

/** Base class of every error of the SDK. An aborted call throws its signal's reason instead. */
export class DervantaError<Code extends string = string> extends Error {
  constructor(
    /** Stable identifier of the cause. */
    readonly code: Code,
    message: string,
    options?: ErrorOptions,
  ) {
    super(message, options);
  }
}

/** An argument, a file or a response does not have the specified form. */
export class FormatError extends DervantaError<'invalid_format'> {
  override readonly name = 'FormatError';

  constructor(
    /** What is wrong with the value. */
    readonly reason: string,
    /** Field names and list indices that lead to the value. */
    readonly path: readonly (string | number)[] = [],
  ) {
    super('invalid_format', path.length > 0 ? `${path.join('.')}: ${reason}` : reason);
  }
}

/** An answer is not what the chain certifies. */
export class VerificationError extends DervantaError<
  | 'chain_id_mismatch'
  | 'checkpoint_mismatch'
  | 'trust_expired'
  | 'clock_behind'
  | 'untrusted_group'
  | 'group_keys_mismatch'
  | 'disconnected_step'
  | 'state_root_mismatch'
  | 'invalid_certificate'
  | 'height_below_minimum'
  | 'stale_state'
  | 'height_mismatch'
  | 'wrong_group'
  | 'invalid_beacon'
  | 'missing_field'
  | 'invalid_path'
  | 'wrong_leaf'
  | 'wrong_transaction'
  | 'wrong_block'
  | 'exclusion_not_proven'
  | 'entry_count_mismatch'
  | 'ticket_list_mismatch'
  | 'draw_not_closed'
  | 'winners_mismatch'
  | 'false_winner'
  | 'false_beacon'
  | 'false_draw_record'
  | 'event_out_of_order'
  | 'statement_mismatch'
> {
  override readonly name = 'VerificationError';
}

/** No root of trust confirms a draw proof. It is neither verified nor shown to be forged. */
export class NotAnchoredError extends DervantaError<'not_anchored'> {
  override readonly name = 'NotAnchoredError';

  constructor() {
    super(
      'not_anchored',
      'the proof is not anchored to the checkpoint or to unexpired genesis keys; decide it with Client.verifyDrawProof and an archive node',
    );
  }
}

/**
 * One node gave no usable answer. After `connect` it has not received the request; after
 * `transport` and `invalid_response` it may have.
 */
export class NodeError extends DervantaError<
  | 'connect'
  | 'transport'
  | 'invalid_response'
  | 'no_receipt'
  | 'not_final'
  | 'not_indexed'
  | 'pruned'
  | 'lagging'
  | 'still_pending'
  | 'false_refusal'
> {
  override readonly name = 'NodeError';
  /** Value of the `Retry-After` header of a response without the API's body, or 0. */
  retryAfterMs = 0;
}

/** One node answered with an error, which is not verifiable. `code` is that of the HTTP API. */
export class ResponseError extends DervantaError {
  override readonly name = 'ResponseError';

  constructor(
    /** HTTP status. */
    readonly status: number,
    /** Body of the response. */
    readonly body: ApiError,
    /** Value of the `Retry-After` header, or 0. */
    readonly retryAfterMs = 0,
  ) {
    super(body.code, `HTTP ${status}: ${quoteText(body.message)} (node height ${body.height})`);
  }
}

/**
 * A call failed at every endpoint that it tried (`exhausted`, with the most informative error as
 * `cause`), got no answer (`timeout`), proved that its record does not exist (`not_found`), or needed
 * a checkpoint that no `checkpointUrl` supplied (`checkpoint_unavailable`).
 */
export class ClientError extends DervantaError<
  'exhausted' | 'timeout' | 'not_found' | 'checkpoint_unavailable'
> {
  override readonly name = 'ClientError';
  declare readonly cause?: DervantaError;
  /** If indexes lack some heights of a history: the lowest `fromHeight` that one claims to serve. */
  firstHeight: number | undefined;
}

/** Nothing was signed, because nodes would refuse the transaction with `refusalCode`. */
export class RefusalError extends DervantaError<'would_be_refused'> {
  override readonly name = 'RefusalError';

  constructor(
    readonly refusalCode: string,
    detail: string,
  ) {
    super('would_be_refused', `nodes would refuse the transaction with ${refusalCode}: ${detail}`);
  }
}

/** A wallet cannot be opened or used. */
export class WalletError extends DervantaError<
  | 'malformed'
  | 'password_required'
  | 'empty_password'
  | 'incorrect_password'
  | 'key_mismatch'
  | 'no_account'
  | 'wrong_account'
  | 'key_replaced'
  | 'not_a_signer'
  | 'sponsorship_refused'
  | 'unknown_version'
  | 'pending_recovery'
  | 'channel_conflict'
  | 'passkey_unsupported'
  | 'passkey_cancelled'
  | 'passkey_failed'
> {
  override readonly name = 'WalletError';
}

const MAX_QUOTED_LENGTH = 300;

/** Returns untrusted `text` as a quoted string of bounded length, without control characters. */
export function quoteText(text: string): string {
  return JSON.stringify(text.slice(0, MAX_QUOTED_LENGTH)).replace(/[\p{Cc}\p{Cf}]/gu, '\ufffd');
}

/** Returns `url` for a message. Providers put API keys in the path, so only the origin remains. */
export function redactUrl(url: string): string {
  const { origin, pathname } = new URL(url);
  return pathname === '/' ? origin : `${origin}/...`;
}

/** Returns the response's `value`, and fails if the response omits the field `fieldName`. */
export function requireField<T>(value: T | null | undefined, fieldName: string): T {
  if (value === null || value === undefined) {
    throw new VerificationError('missing_field', `the response has no ${fieldName}`);
  }
  return value;
}

/** Fails unless a response has the `expected` number of entries. */
export function checkEntryCount(expected: number, actual: number): void {
  if (actual !== expected) {
    const message = `the response has ${formatCount(actual, 'entry', 'entries')}; expected ${expected}`;
    throw new VerificationError('entry_count_mismatch', message);
  }
}

/** Fails with `reason` for the argument at `path`, unless `isValid`. */
export function checkCondition(
  isValid: boolean,
  reason: string,
  ...path: (string | number)[]
): void {
  if (!isValid) throw new FormatError(reason, path);
}
