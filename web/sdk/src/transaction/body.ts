/** Construction of a transaction's body: its expiry, salt, sequence number and maximum fee. */

import { randomBytes } from '@noble/hashes/utils.js';
import { checkArgument, defineInteger } from '../schema/codec.js';
import { MEMO, type TransactionBody, type TransactionExtension } from '../schema/transaction.js';
import { getDefaultExpiryDistance, MAX_VALIDITY_MS, type PriceContext, quoteBody } from './fees.js';
import { checkPlan, checkSize } from './form.js';
import { packPlan, type Plan } from './group.js';
import { hasOperation, MAX_LISTING_SEQUENCE, needsSigningHeight } from './listing-order.js';

const SALT_MODULUS = 2 ** 53;
const VALIDITY_MS = defineInteger(1, MAX_VALIDITY_MS);

/**
 * Equal bodies are one transaction. All signers therefore share one counter, which cannot repeat;
 * its random start separates processes that share an account.
 */
let nextSalt = Number(new DataView(randomBytes(8).buffer).getBigUint64(0) % BigInt(SALT_MODULUS));

/** Settings of a new transaction. */
export interface BodyOptions {
  /** The highest fee. Default: the fee at 4 times the price of space and twice that of state. */
  maxFee?: bigint;
  /** Last height at which it may execute, at most a day ahead. Default: about a minute ahead. */
  expiry?: number;
  /** Sets `expiry` to the height this much time ahead, at most a day. */
  validForMs?: number;
  /**
   * Calls with this value and otherwise equal arguments execute once. It requires `expiry`, and the
   * default `maxFee` then follows the base prices. Default: unique.
   */
  salt?: number;
  /** Public text of at most 256 UTF-8 bytes. */
  memo?: string;
}

/**
 * Without `listingSequence`, a listing or a use of the recovery key is ordered by its expiry. Without
 * `cancellationSequence`, a cancellation has the highest number.
 */
export type BodyContext = PriceContext & {
  listingSequence?: number;
  cancellationSequence?: number;
};

/** Returns the body that requests `plan` after the block of `context`. */
export function createBody(
  plan: Plan,
  context: BodyContext,
  options: BodyOptions,
): TransactionBody {
  const { height, roundIntervalMs } = context;
  const { sender, operation, group } = packPlan(plan);
  checkPlan(plan, group !== undefined);
  const extensions: TransactionExtension[] = [];
  // All steps share one number, so a cancellation beside a listing cannot have the maximum.
  const sequence = needsSigningHeight(plan)
    ? context.listingSequence
    : hasOperation(plan, 'cancel_listing')
      ? (context.cancellationSequence ?? MAX_LISTING_SEQUENCE)
      : undefined;
  if (sequence !== undefined) extensions.push({ type: 'listing_sequence', sequence });
  if (options.memo !== undefined)
    extensions.push({ type: 'memo', text: checkArgument('memo', MEMO, options.memo) });
  if (group) extensions.push({ type: 'group', ...group });
  const expiry = options.expiry ?? height + getExpiryDistance(roundIntervalMs, options.validForMs);
  const body = { sender, expiry, salt: options.salt ?? generateSalt(), operation, extensions };
  // The quote encodes the body, which validates each field.
  const { maxFee } = quoteBody(body, context);
  const completeBody = { ...body, maxFee: options.maxFee ?? maxFee };
  checkSize(completeBody);
  return completeBody;
}

function getExpiryDistance(roundIntervalMs: number, validForMs: number | undefined): number {
  if (validForMs === undefined) return getDefaultExpiryDistance(roundIntervalMs);
  return Math.max(
    Math.floor(checkArgument('validForMs', VALIDITY_MS, validForMs) / roundIntervalMs),
    1,
  );
}

function generateSalt(): number {
  return (nextSalt = (nextSalt + 1) % SALT_MODULUS);
}
