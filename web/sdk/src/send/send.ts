/**
 * Submission of transactions, and the wait for their proven outcomes.
 *
 * Each attempt submits the same bytes to one node and long-polls that node. A transaction ID
 * executes at most once, so further attempts are always safe.
 */

import type { Hex } from '../schema/codec.js';
import { checkDuration } from '../timing.js';
import type { Transaction } from '../schema/transaction.js';
import { recordSentListings } from '../transaction/own-listings.js';
import type { SendContext } from './attempt.js';
import { Chunk } from './chunk.js';
import { Entry, type SendOutcome } from './entry.js';
import { MAX_CHUNK_LENGTH, type SendQueue } from './queue.js';

export const DEFAULT_TIMEOUT_MS = 60_000;

/** A transaction with its ID and its outcome on the chain `chainId`. */
export type SendResult = { id: Hex; chainId: Hex; transaction: Transaction } & SendOutcome;

/** Settings of one send. */
export interface SendOptions {
  /** Time after which the status is `unknown`. Default: 60 s. */
  timeoutMs?: number;
  /** Ends the wait like the timeout. It does not throw, since the transaction may still execute. */
  signal?: AbortSignal;
}

/**
 * Sends `transactions` until each has an outcome, and returns the results in the same order.
 * `chunking` is the number that reach a node in one request, or the queue for less than a chunk.
 */
export async function sendTransactions(
  context: SendContext,
  transactions: readonly Transaction[],
  { timeoutMs = DEFAULT_TIMEOUT_MS, signal }: SendOptions,
  chunking: number | SendQueue = MAX_CHUNK_LENGTH,
): Promise<SendResult[]> {
  checkDuration('timeoutMs', timeoutMs);
  const { chainId } = context.view.keys;
  const entries = transactions.map((value) => new Entry(chainId, value));
  for (const entry of entries)
    if (!entry.isResolved) recordSentListings(chainId, entry.transaction.body);
  const sends: Promise<void>[] = [];
  const chunkLength = typeof chunking === 'number' ? chunking : MAX_CHUNK_LENGTH;
  for (let index = 0; index < entries.length; index += chunkLength) {
    const chunkEntries = entries.slice(index, index + chunkLength);
    sends.push(
      typeof chunking !== 'number' && entries.length < chunkLength
        ? chunking.resolveEntries(context, chunkEntries, timeoutMs, signal)
        : new Chunk(context, chunkEntries).resolveEntries(timeoutMs, signal),
    );
  }
  await Promise.all(sends);
  return entries.map(({ id, transaction, outcome }) => ({ id, chainId, transaction, ...outcome }));
}
