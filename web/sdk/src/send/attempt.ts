/** The requests to one node for some transactions. */

import type { ChainView } from '../chain-view.js';
import { NodeError, requireField } from '../errors.js';
import { checkLag, isOverload, submitBatch } from '../network/admission.js';
import type { Endpoint, Endpoints } from '../network/endpoints.js';
import { requireNodeFault } from '../network/node-client.js';
import { MAX_QUERY_COUNT, MIN_POLL_INTERVAL_MS } from '../network/receipt-poller.js';
import { waitUntil } from '../timing.js';
import type { Entry } from './entry.js';
import { MIN_RETRY_AGE_MS, type Pacing } from './pacing.js';

/**
 * Maximum number of queries in a standby attempt's poll. They reveal that a block is final, and
 * spare each node of a large chunk from sending every proof.
 */
const MAX_STANDBY_QUERY_COUNT = 8;

/** The parts of a client that its sends share. */
export interface SendContext {
  view: ChainView;
  endpoints: Endpoints;
  pacing: Pacing;
  /** Called whenever a node has accepted or refused every transaction of a submission. */
  onAdmission?: (() => void) | undefined;
}

/** What an attempt needs from its chunk. Times are values of `performance.now()`. */
export interface AttemptOwner {
  readonly context: SendContext;
  readonly startTimeMs: number;
  /** End of the current pending timeout. */
  readonly timeoutTimeMs: number;
  /** Called after the submission. Returns whether `attempt` ends instead of polling. */
  skipPolling(attempt: Attempt): boolean;
  /** Called with the entries for which a node has reported an overload. */
  recordOverload(entries: Entry[]): void;
  /** Called after each answer that leaves `attempt` with entries. It may cancel the attempt. */
  handleReply(attempt: Attempt, hasProgress: boolean): void;
}

/** `redundant` starts beside another attempt, and holds a permit. `retry` replaces failed ones. */
type AttemptKind = 'first' | 'redundant' | 'retry';

/** One submission, followed by long polls. */
export class Attempt {
  readonly #controller = new AbortController();
  #isAnswered = false;
  #isQueued = false;
  #submitTimeMs = Infinity;
  #releaseRetryPermit: (() => void) | undefined;
  /** Whether the chunk has so far relied on other attempts for the receipts. */
  #isStandby: boolean;

  constructor(
    private readonly owner: AttemptOwner,
    readonly node: Endpoint,
    private readonly startTimeMs: number,
    /** The entries that the node holds or is about to receive. */
    public entries: Entry[],
    readonly kind: AttemptKind,
  ) {
    this.#isStandby = kind === 'redundant';
  }

  /** Whether the attempt waits for a retry permit. */
  get isQueued(): boolean {
    return this.#isQueued;
  }

  /** Whether the node has answered the submission. */
  get isAnswered(): boolean {
    return this.#isAnswered;
  }

  /** Runs until the node fails or holds no entry, or until the attempt is cancelled. */
  async resolveEntries(): Promise<void> {
    const [{ endpoints, pacing }, { signal }] = [this.owner.context, this.#controller];
    try {
      await waitUntil(this.startTimeMs, signal);
      if (this.kind === 'retry') {
        this.#isQueued = true;
        this.#releaseRetryPermit = await pacing.retryPermits.acquirePermit(signal);
        this.#isQueued = false;
      }
      const { refusedEntries, claimsOutcome } = await this.#submitEntries(signal);
      if (this.entries.length === 0) {
        await this.#pollRefusedEntries(refusedEntries, signal);
        return;
      }
      // Proofs are as costly as the submission, but a wait for the next block is not.
      if (!claimsOutcome) this.#releaseRetryPermit?.();
      if (this.owner.skipPolling(this)) return;
      let [hasProgress, pollTimeMs, isProofDue] = [true, 0, claimsOutcome];
      while (this.entries.length > 0) {
        this.owner.handleReply(this, hasProgress);
        // If another node was first, its other proofs are probably arriving.
        const standbyTimeMs = this.#isStandby ? performance.now() + pacing.hedgeDelayMs : 0;
        await waitUntil(
          hasProgress ? 0 : Math.max(pollTimeMs + MIN_POLL_INTERVAL_MS, standbyTimeMs),
          signal,
        );
        pollTimeMs = performance.now();
        hasProgress = await this.#pollEntries(signal);
        this.#releaseRetryPermit?.();
        // Without a penalty, a faulty node could hold the retry permits.
        if (isProofDue && !hasProgress && this.kind === 'retry') {
          const message = 'the node claimed an outcome, and did not prove it';
          endpoints.recordFailure(this.node, new NodeError('no_receipt', message));
        }
        isProofDue = false;
      }
    } catch (error) {
      if (signal.aborted) return;
      const fault = requireNodeFault(error);
      if (isOverload(fault)) this.owner.recordOverload(this.entries);
      endpoints.recordFailure(this.node, fault);
    } finally {
      this.#releaseRetryPermit?.();
    }
  }

  cancelRequests(): void {
    this.#controller.abort();
  }

  /** Records the failure of a silent node, whose attempt ends before its request timeout. */
  recordSilence(): void {
    const { endpoints, pacing } = this.owner.context;
    if (this.#isAnswered || performance.now() < this.#submitTimeMs + pacing.spreadDelayMs) return;
    const message = `${this.entries.length} transactions are still pending`;
    endpoints.recordFailure(this.node, new NodeError('still_pending', message));
  }

  async #submitEntries(signal: AbortSignal) {
    const [{ view, endpoints }, { node, entries }] = [this.owner.context, this];
    this.#submitTimeMs = performance.now();
    const transactions = entries.map((entry) => entry.bytes);
    const ageMs = this.#submitTimeMs - this.owner.startTimeMs;
    const isRetry = ageMs >= MIN_RETRY_AGE_MS && entries.every((entry) => entry.isThrottled);
    const admissions = await submitBatch(node, transactions, view.highestHeight, signal, isRetry);
    this.#isAnswered = true;
    const [refusedEntries, overloadedEntries]: [Entry[], Entry[]] = [[], []];
    let claimsOutcome = false;
    this.entries = entries.filter((entry, index) => {
      const admission = requireField(admissions[index], 'result');
      entry.recordAdmission(node, admission);
      if (entry.isResolved) return false;
      if (admission.type === 'refused') refusedEntries.push(entry);
      if (admission.type === 'failed' && isOverload(admission.error)) overloadedEntries.push(entry);
      claimsOutcome ||= admission.type === 'accepted' && admission.claimsOutcome;
      return admission.type === 'accepted';
    });
    this.owner.recordOverload(overloadedEntries);
    const failure = admissions.find((admission) => admission.type === 'failed');
    if (failure) endpoints.recordFailure(node, failure.error);
    else this.owner.context.onAdmission?.();
    return { refusedEntries, claimsOutcome };
  }

  /**
   * Asks once for the outcomes of `entries`. A node refuses some transactions even after they have
   * executed or expired. The first attempts skip this, so that a false refusal causes no delay.
   */
  async #pollRefusedEntries(entries: Entry[], signal: AbortSignal): Promise<void> {
    const { startTimeMs, context } = this.owner;
    if (entries.length === 0 || this.#submitTimeMs < startTimeMs + context.pacing.spreadDelayMs)
      return;
    [this.entries, this.#isStandby] = [entries, false];
    await this.#pollEntries(signal, 0);
  }

  /** Polls the node once, and returns whether it proved a new outcome. */
  async #pollEntries(signal: AbortSignal, waitMs?: number): Promise<boolean> {
    const [{ view, endpoints, pacing }, { node }] = [this.owner.context, this];
    const otherEntries = this.entries.filter((entry) => !entry.isResolved);
    const entries = otherEntries.splice(
      0,
      this.#isStandby ? MAX_STANDBY_QUERY_COUNT : MAX_QUERY_COUNT,
    );
    const remainingMs = Math.ceil(this.owner.timeoutTimeMs - performance.now());
    const verifiedHeight = view.highestHeight;
    const { height, state, results } = await node.poller.pollReceipts(
      entries.map(({ id, expiry }) => ({ id, expiry })),
      waitMs ?? (remainingMs > 0 ? remainingMs : pacing.getPendingTimeoutMs(0)),
      signal,
    );
    const claimsOutcome = results.some(
      ({ status }) => status !== 'pending' && status !== 'unknown',
    );
    // An outcome never changes, so the state need not be current.
    if (state && claimsOutcome) await view.acceptState(node, state, signal);
    let hasOutcome = false;
    const pendingEntries: Entry[] = [];
    for (const [index, entry] of entries.entries()) {
      if (entry.isResolved) continue;
      const result = requireField(results[index], 'result');
      entry.recordResult(state, result);
      if (result.status === 'pending') pendingEntries.push(entry);
      hasOutcome ||= entry.outcome.status !== 'unknown';
      for (const refusingNode of 'height' in entry.outcome ? entry.refusingNodes : []) {
        const message = `the node refused transaction ${entry.id}, which is final`;
        endpoints.recordFailure(refusingNode, new NodeError('false_refusal', message));
      }
    }
    this.entries = [...pendingEntries, ...otherEntries].filter((entry) => !entry.isResolved);
    if (hasOutcome) [this.#isStandby, node.failureCount] = [false, 0];
    else checkLag(height, verifiedHeight);
    return hasOutcome;
  }
}
