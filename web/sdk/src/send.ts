/**
 * Submission of transactions, and the wait for their proven outcomes.
 *
 * Each attempt submits the same bytes to one node and long-polls that node. A transaction ID
 * executes at most once, so failover is always safe.
 */

import type { ChainView } from './chain-view.js';
import { NodeError, requireField } from './errors.js';
import { isPossiblyAccepted, submitBatch } from './network/admission.js';
import { type Endpoint, type Endpoints, Rotation } from './network/endpoints.js';
import { requireNodeFault } from './network/node-client.js';
import type { CertifiedState } from './schema/chain.js';
import type { Hex } from './schema/codec.js';
import type { Created, Failure } from './schema/ledger.js';
import { type ApiError, type ReceiptResult, RECEIPTS_RESPONSE } from './schema/responses.js';
import { checkDuration, Deadline, waitUntil } from './timing.js';
import { computeTransactionId, encodeTransaction, type Transaction } from './transaction.js';
import { checkEntryCount, verifyExpiry, verifyReceipt } from './verify/proofs.js';

/** Maximum number of transactions in one request. At 4 KiB each, their hex takes 1 MiB. */
const MAX_CHUNK_LENGTH = 128;
/** Minimum time between polls that bring no outcome, in case a node ignores `wait_ms`. */
const MIN_POLL_INTERVAL_MS = 100;
const MAX_WAIT_MS = 30_000;
const DEFAULT_TIMEOUT_MS = 60_000;

/**
 * What became of a transaction.
 *
 * - `applied`, `failed`: proven to be in the final block of `height`.
 * - `expired`: proven never to be included. It is safe to sign again.
 * - `refused`: enough nodes refused it, and none may have accepted it.
 * - `unknown`: it may still execute. Send the same transaction again, and do not sign again.
 */
export type SendOutcome =
  | { status: 'applied'; height: number; created: Created }
  | { status: 'failed'; height: number; failure: Failure }
  | { status: 'expired' }
  | { status: 'refused'; error: ApiError }
  | { status: 'unknown' };

/** A transaction with its ID and its outcome. */
export type SendResult = { id: Hex; transaction: Transaction } & SendOutcome;

/** Settings of one send. */
export interface SendOptions {
  /** Time after which the status is `unknown`. Default: 60 s. */
  timeoutMs?: number;
  /** Ends the wait like the timeout. It does not throw, since the transaction may still execute. */
  signal?: AbortSignal;
}

interface Entry {
  id: Hex;
  expiry: number;
  bytes: Hex;
  outcome: SendOutcome;
  /** Once set, the transaction is never reported as refused. */
  isPossiblyAccepted: boolean;
  refusingNodes: Set<Endpoint>;
  /** Whether the current node holds the transaction. */
  isPolled: boolean;
}

/** Sends `transactions` until each has an outcome, and returns the results in the same order. */
export async function sendTransactions(
  view: ChainView,
  endpoints: Endpoints,
  transactions: readonly Transaction[],
  { timeoutMs = DEFAULT_TIMEOUT_MS, signal }: SendOptions,
): Promise<SendResult[]> {
  checkDuration('timeoutMs', timeoutMs);
  const entries = transactions.map((transaction): Entry & { transaction: Transaction } => ({
    transaction,
    id: computeTransactionId(view.keys.chainId, transaction.body),
    expiry: transaction.body.expiry,
    bytes: encodeTransaction(transaction),
    // Genesis holds no transactions, and has no history entry to prove that.
    outcome: { status: transaction.body.expiry === 0 ? 'expired' : 'unknown' },
    isPossiblyAccepted: false,
    refusingNodes: new Set(),
    isPolled: false,
  }));
  const sends: Promise<void>[] = [];
  for (let index = 0; index < entries.length; index += MAX_CHUNK_LENGTH) {
    const chunk = entries.slice(index, index + MAX_CHUNK_LENGTH);
    sends.push(new Chunk(view, endpoints, chunk, new Deadline(timeoutMs, signal)).sendEntries());
  }
  await Promise.all(sends);
  return entries.map(({ id, transaction, outcome }) => ({ id, transaction, ...outcome }));
}

/** Transactions that share their requests. */
class Chunk {
  constructor(
    private readonly view: ChainView,
    private readonly endpoints: Endpoints,
    private readonly entries: Entry[],
    private readonly deadline: Deadline,
  ) {}

  async sendEntries(): Promise<void> {
    const { signal } = this.deadline;
    const rotation = new Rotation(this.endpoints.nodes);
    try {
      while (this.#getUnresolvedEntries().length > 0) {
        const node = await rotation.selectNode(signal);
        await this.#submitEntries(node);
        await this.#pollEntries(node).catch((error: unknown) => {
          signal.throwIfAborted();
          this.endpoints.recordFailure(node, requireNodeFault(error));
        });
      }
    } catch (error) {
      if (!signal.aborted) throw error;
    } finally {
      this.deadline.release();
    }
  }

  #getUnresolvedEntries(): Entry[] {
    return this.entries.filter((entry) => entry.outcome.status === 'unknown');
  }

  async #submitEntries(node: Endpoint): Promise<void> {
    const entries = this.#getUnresolvedEntries();
    const transactions = entries.map((entry) => entry.bytes);
    const admissions = await submitBatch(node, transactions, this.deadline.signal);
    for (const [index, entry] of entries.entries()) {
      const admission = requireField(admissions[index], 'result');
      entry.isPossiblyAccepted ||= isPossiblyAccepted(admission);
      entry.isPolled = admission.type === 'accepted';
      if (admission.type !== 'refused' || entry.isPossiblyAccepted) continue;
      if (entry.refusingNodes.add(node).size >= this.endpoints.confirmationCount) {
        entry.outcome = { status: 'refused', error: admission.error };
      }
    }
    const failure = admissions.find((admission) => admission.type === 'failed');
    if (failure) this.endpoints.recordFailure(node, failure.error);
  }

  /** Long-polls `node` until it has answered for every transaction that it holds. */
  async #pollEntries(node: Endpoint): Promise<void> {
    const { signal } = this.deadline;
    // The wait for the next block, and the delays of forwarding, finalization and certification.
    // A needless failover costs one request and a late one a round, so no block may be missed.
    const { roundIntervalMs, networkDelayMs } = this.view.keys.genesis.parameters;
    const failoverTimeMs = performance.now() + roundIntervalMs + 4 * networkDelayMs;
    for (;;) {
      const entries = this.#getUnresolvedEntries().filter((entry) => entry.isPolled);
      if (entries.length === 0) return;
      const startTimeMs = performance.now();
      if (startTimeMs >= failoverTimeMs) {
        throw new NodeError('still_pending', `${entries.length} transactions are still pending`);
      }
      const waitMs = Math.min(Math.ceil(failoverTimeMs - startTimeMs), MAX_WAIT_MS);
      const body = { queries: entries.map(({ id, expiry }) => ({ id, expiry })), wait_ms: waitMs };
      const { state, results } = await node.fetchJson(
        RECEIPTS_RESPONSE,
        { path: 'receipts', body, waitMs },
        signal,
      );
      checkEntryCount(entries.length, results.length);
      // An outcome never changes, so the state need not be current.
      if (state) await this.view.acceptState(node, state, signal);
      for (const [index, entry] of entries.entries()) {
        this.#applyResult(entry, state, requireField(results[index], 'result'));
      }
      if (entries.some((entry) => entry.outcome.status !== 'unknown')) node.failureCount = 0;
      else await waitUntil(startTimeMs + MIN_POLL_INTERVAL_MS, signal);
    }
  }

  /** Records the outcome that `result` proves under the verified `state`, if it claims one. */
  #applyResult(entry: Entry, state: CertifiedState | null, result: ReceiptResult): void {
    const getLedger = () => requireField(state, 'state').summary.ledger;
    entry.isPolled = result.status === 'pending';
    if (result.status === 'expired') {
      const proof = requireField(result.expiryProof, 'expiry_proof');
      verifyExpiry(getLedger(), entry.id, entry.expiry, proof);
      entry.outcome = { status: 'expired' };
    } else if (result.status === 'applied' || result.status === 'failed') {
      const proof = requireField(result.receiptProof, 'receipt_proof');
      const { height, value } = verifyReceipt(getLedger(), entry.id, proof);
      entry.outcome =
        value.type === 'applied'
          ? { status: 'applied', height, created: value.created }
          : { status: 'failed', height, failure: value.failure };
      for (const node of entry.refusingNodes) {
        const message = `the node refused transaction ${entry.id}, which is final`;
        this.endpoints.recordFailure(node, new NodeError('false_refusal', message));
      }
    }
  }
}
