/** Submission to one node, and the classification of its answer. */

import {
  type ApiError,
  checkEntryCount,
  type DervantaError,
  NodeError,
  requireField,
  ResponseError,
} from '../errors.js';
import type { Hex } from '../schema/codec.js';
import { SUBMIT_RESPONSE } from '../schema/responses.js';
import { type NodeClient, requireNodeFault } from './node-client.js';

/** The API errors that call a transaction invalid. */
const REFUSAL_CODES = [
  'malformed_transaction',
  'invalid_signature',
  'unknown_sender',
  'expiry_too_far',
  'insufficient_fee',
  'fee_too_low',
  'draw_closed',
];

/** Number of blocks by which a node may trail the verified height and still forward transactions. */
const MAX_LAG_BLOCK_COUNT = 1;
/** Maximum number of characters of a message that is repeated for other transactions. */
const MAX_QUOTED_LENGTH = 300;

/**
 * One node's answer to the submission of one transaction. None proves that the transaction will not
 * execute: the node may be faulty or lagging, or a proxy may have repeated the request.
 */
export type Admission =
  | { type: 'accepted'; claimsOutcome: boolean }
  | { type: 'refused'; error: ApiError }
  | { type: 'failed'; error: DervantaError };

/**
 * Submits `transactions` to `node`, and returns one admission for each. The node fails if it is far
 * below `verifiedHeight`.
 */
export async function submitBatch(
  node: NodeClient,
  transactions: Hex[],
  verifiedHeight: number,
  signal: AbortSignal,
  isRetry = false,
): Promise<Admission[]> {
  try {
    const query = isRetry ? { retry: true } : {};
    const request = { path: 'transactions', query, body: { transactions } };
    const { height, results } = await node.fetchJson(SUBMIT_RESPONSE, request, signal);
    checkEntryCount(transactions.length, results.length);
    checkLag(height, verifiedHeight);
    return results.map(({ status, error }): Admission =>
      status === 'refused'
        ? classifyError(new ResponseError(200, requireField(error, 'error')), verifiedHeight)
        : { type: 'accepted', claimsOutcome: ['applied', 'failed', 'expired'].includes(status) },
    );
  } catch (error) {
    signal.throwIfAborted();
    const admission = classifyError(requireNodeFault(error), verifiedHeight);
    if (admission.type !== 'refused') return transactions.map(() => admission);
    // The code applies to each transaction, but the message names only the first one's values.
    const quotedMessage = admission.error.message.slice(0, MAX_QUOTED_LENGTH);
    const message = `as for an earlier transaction of the batch: ${quotedMessage}`;
    const laterAdmission = { ...admission, error: { ...admission.error, message } };
    return transactions.map((_, index) => (index === 0 ? admission : laterAdmission));
  }
}

/** Fails if a node's `height` is far below the `verifiedHeight` from before its request. */
export function checkLag(height: number, verifiedHeight: number): void {
  if (height + MAX_LAG_BLOCK_COUNT >= verifiedHeight) return;
  throw new NodeError(
    'lagging',
    `the node has height ${height}, but height ${verifiedHeight} is final`,
  );
}

/** Returns whether a node, or its proxy, asks for fewer requests with `error`. */
export function isOverload(error: DervantaError): boolean {
  return error.code === 'overloaded' || (error instanceof NodeError && error.retryAfterMs > 0);
}

/** A node below `verifiedHeight` may lack the sender, its key or its coins, so it names no cause. */
function classifyError(error: DervantaError, verifiedHeight: number): Admission {
  const isRefusal =
    error instanceof ResponseError &&
    REFUSAL_CODES.includes(error.code) &&
    error.body.height >= verifiedHeight;
  return isRefusal ? { type: 'refused', error: error.body } : { type: 'failed', error };
}
