/** The requests to one node for some transactions, and the rules by which that node is late. */

import type { ChainView } from '../chain-view.js';
import { NodeError, requireField } from '../errors.js';
import { submitBatch } from '../network/admission.js';
import type { Endpoint, Endpoints } from '../network/endpoints.js';
import { requireNodeFault } from '../network/node-client.js';
import { RECEIPTS_RESPONSE } from '../schema/responses.js';
import { waitUntil } from '../timing.js';
import { checkEntryCount } from '../verify/proofs.js';
import type { Entry } from './entry.js';
import type { Pacing } from './pacing.js';

/** Minimum time between polls that bring no outcome, in case a node ignores `wait_ms`. */
const MIN_POLL_INTERVAL_MS = 100;
const MAX_WAIT_MS = 30_000;

/** The parts of a client that its sends share. */
export interface SendContext {
  view: ChainView;
  endpoints: Endpoints;
  pacing: Pacing;
}

/**
 * Reason that an attempt is late.
 *
 * - `unanswered`: the node has not answered the submission within the hedge delay.
 * - `missed_block`: the due block is final, and the node has no receipt.
 * - `timeout`: the pending timeout has elapsed. The chain may be paused.
 */
export type Delay = 'unanswered' | 'missed_block' | 'timeout';

/** When a node that holds transactions should have proven their outcomes. */
interface Deadlines {
  dueHeight: number;
  receiptTimeMs: number;
  acceptanceTimeMs: number;
  /** End of the grace period that starts when any node proves a receipt from the due block. */
  graceEndTimeMs?: number;
}

/** One submission, followed by long polls. Times are values of `performance.now()`. */
export class Attempt {
  /** An overdue attempt may still deliver outcomes, but the chunk no longer relies on it. */
  isOverdue = false;
  readonly #controller = new AbortController();
  /** Present once the node has accepted transactions. */
  #deadlines: Deadlines | undefined;
  /** The height that the node stated last, which is not verified. */
  #nodeHeight = 0;

  constructor(
    private readonly context: SendContext,
    readonly node: Endpoint,
    private readonly startTimeMs: number,
    /** The entries that the node holds or is about to receive. */
    public entries: Entry[],
  ) {}

  /** Runs until the node fails or holds no entry. Calls `onReply` after each of its answers. */
  async resolveEntries(onReply: () => void): Promise<void> {
    const { signal } = this.#controller;
    try {
      await this.#submitEntries(signal);
      let pollTimeMs = 0;
      while (this.entries.length > 0) {
        onReply();
        await waitUntil(pollTimeMs, signal);
        const startTimeMs = performance.now();
        pollTimeMs = (await this.#pollEntries(signal)) ? 0 : startTimeMs + MIN_POLL_INTERVAL_MS;
      }
    } catch (error) {
      if (!signal.aborted) this.context.endpoints.recordFailure(this.node, requireNodeFault(error));
    }
  }

  cancelRequests(): void {
    this.#controller.abort();
  }

  /** Returns the reason that the attempt is late at `nowMs`, if it is. */
  findDelay(checksBlock: boolean, timeoutCount: number, nowMs: number): Delay | undefined {
    const [{ pacing }, deadlines] = [this.context, this.#deadlines];
    if (!deadlines)
      return this.startTimeMs + pacing.hedgeDelayMs <= nowMs ? 'unanswered' : undefined;
    if (pacing.receiptHeight >= deadlines.dueHeight) {
      deadlines.graceEndTimeMs ??= nowMs + pacing.gracePeriodMs;
    }
    const hasMissedBlock =
      this.#nodeHeight >= deadlines.dueHeight || (deadlines.graceEndTimeMs ?? Infinity) <= nowMs;
    if (checksBlock && hasMissedBlock) return 'missed_block';
    const timeoutTimeMs = deadlines.acceptanceTimeMs + pacing.getPendingTimeoutMs(timeoutCount);
    return timeoutTimeMs <= nowMs ? 'timeout' : undefined;
  }

  /** Treats the transactions that the node holds as accepted now. */
  renewDeadlines(): void {
    if (this.#deadlines) this.#setDeadlines();
  }

  /** Holds the node responsible for its delay, unless an empty block or a pause explains it. */
  recordDelay(): void {
    const { endpoints, pacing } = this.context;
    const error = new NodeError(
      'still_pending',
      `${this.entries.length} transactions are still pending`,
    );
    if ((this.#deadlines?.dueHeight ?? 0) > pacing.receiptHeight)
      endpoints.avoidNode(this.node, error);
    else endpoints.recordFailure(this.node, error);
  }

  #setDeadlines(): void {
    const { view, pacing } = this.context;
    const block = pacing.predictDueBlock(view.highestStatement, this.#nodeHeight, Date.now());
    const acceptanceTimeMs = performance.now();
    const receiptTimeMs = acceptanceTimeMs + block.receiptDelayMs;
    this.#deadlines = { dueHeight: block.height, receiptTimeMs, acceptanceTimeMs };
  }

  async #submitEntries(signal: AbortSignal): Promise<void> {
    const [{ view, endpoints, pacing }, { node, entries }] = [this.context, this];
    for (const entry of entries) entry.holderCount++;
    await waitUntil(this.startTimeMs, signal);
    const transactions = entries.map((entry) => entry.bytes);
    const { height, admissions } = await submitBatch(
      node,
      transactions,
      view.highestHeight,
      signal,
    );
    if (height !== undefined) pacing.recordSubmissionTime(performance.now() - this.startTimeMs);
    this.entries = entries.filter((entry, index) => {
      const admission = requireField(admissions[index], 'result');
      entry.recordAdmission(node, admission, endpoints.confirmationCount);
      return admission.type === 'accepted' && !entry.isResolved;
    });
    const failure = admissions.find((admission) => admission.type === 'failed');
    if (failure) endpoints.recordFailure(node, failure.error);
    [this.#nodeHeight, this.isOverdue] = [height ?? 0, false];
    this.#setDeadlines();
  }

  /** Polls the node once, and returns whether it proved an outcome. */
  async #pollEntries(signal: AbortSignal): Promise<boolean> {
    const [{ view, endpoints, pacing }, { node, entries }] = [this.context, this];
    // The poll ends when receipts are due, so that its response states the node's height then.
    const remainingMs = Math.ceil((this.#deadlines?.receiptTimeMs ?? 0) - performance.now());
    const waitMs = Math.min(
      remainingMs > 0 ? remainingMs : pacing.getPendingTimeoutMs(0),
      MAX_WAIT_MS,
    );
    const body = { queries: entries.map(({ id, expiry }) => ({ id, expiry })), wait_ms: waitMs };
    const request = { path: 'receipts', body, waitMs };
    const { height, state, results } = await node.fetchJson(RECEIPTS_RESPONSE, request, signal);
    checkEntryCount(entries.length, results.length);
    // An outcome never changes, so the state need not be current.
    if (state) await view.acceptState(node, state, signal);
    this.#nodeHeight = height;
    this.entries = entries.filter((entry, index) => {
      if (entry.isResolved) return false;
      const result = requireField(results[index], 'result');
      entry.recordResult(state, result);
      if ('height' in entry.outcome) {
        pacing.receiptHeight = Math.max(pacing.receiptHeight, entry.outcome.height);
        // A node that drops transactions can still prove those that another node forwarded.
        if (entry.holderCount === 1) endpoints.recordDelivery(node);
        for (const refusingNode of entry.refusingNodes) {
          const message = `the node refused transaction ${entry.id}, which is final`;
          endpoints.recordFailure(refusingNode, new NodeError('false_refusal', message));
        }
      }
      return result.status === 'pending';
    });
    return entries.some((entry) => entry.isResolved);
  }
}
