/**
 * Drives the concurrent attempts of transactions that share their requests.
 *
 * A node can accept a transaction and then drop it or withhold its receipt, and nothing reveals that
 * in time. So the number of attempts for each entry, its width, grows with time, and each answer
 * that reports an overload lowers it. Invariant: each unresolved entry has an attempt, unless it is
 * throttled, or every attempt slot is in use.
 */

import { Rotation } from '../network/endpoints.js';
import { Deadline } from '../timing.js';
import { Attempt, type AttemptOwner, type SendContext } from './attempt.js';
import type { Entry } from './entry.js';
import { FULL_WIDTH, sampleOverloadDelayMs } from './pacing.js';

/** Maximum number of concurrent attempts, and so of connections, of one chunk. */
const MAX_ATTEMPT_COUNT = 8;
/**
 * Redundant attempts that a chunk may start before its first pending timeout. Four reach the full
 * width, and the others replace those that fail.
 */
const INITIAL_REDUNDANCY_BUDGET = 8;
/** The same after each pending timeout. */
const RENEWED_REDUNDANCY_BUDGET = 2;

export class Chunk implements AttemptOwner {
  readonly startTimeMs = performance.now();
  timeoutTimeMs: number;
  readonly #rotation: Rotation;
  /** Number of nodes of the nearest region, at all of which the send starts. */
  #nearCount = 0;
  #nearRegion: number | undefined;
  /** Oldest first. */
  readonly #attempts = new Set<Attempt>();
  /** Number of redundant attempts that may still start. */
  #redundancyBudget: number;
  #timeoutCount = 0;
  /** Until this age of the chunk, a throttled entry gets no new attempt. */
  #throttleEndMs = 0;
  /** Ends the wait for the next check. */
  #wakeLoop: (() => void) | undefined;
  /** An exception that no node caused, such as one from the caller's callback. */
  #failure: { error: unknown } | undefined;

  constructor(
    readonly context: SendContext,
    private readonly entries: Entry[],
  ) {
    const { endpoints, pacing } = context;
    this.timeoutTimeMs = this.startTimeMs + pacing.getPendingTimeoutMs(0);
    this.#rotation = new Rotation(endpoints.nodes, endpoints.takeConnectedNode());
    this.#redundancyBudget = Math.min(INITIAL_REDUNDANCY_BUDGET, endpoints.nodes.length);
  }

  /**
   * Returns once each entry has an outcome, `timeoutMs` elapses or `signal` aborts. It calls
   * `onProgress` whenever an entry may have got an outcome.
   */
  async resolveEntries(
    timeoutMs: number,
    signal?: AbortSignal,
    onProgress?: () => void,
  ): Promise<void> {
    const [deadline, { hedgeDelayMs }] = [new Deadline(timeoutMs, signal), this.context.pacing];
    deadline.signal.addEventListener('abort', () => this.#wakeLoop?.());
    try {
      const [{ regions }, rotation] = [this.context.endpoints, this.#rotation];
      if (regions.hasSeveralRegions) {
        rotation.nearNodes = await regions.sampleNearNodes(
          FULL_WIDTH,
          deadline.signal,
          rotation.firstNode,
        );
        this.#nearCount = rotation.nearNodes.length;
        this.#nearRegion = rotation.nearNodes[0]?.region;
      }
      while (this.entries.some((entry) => !entry.isResolved) && !deadline.signal.aborted) {
        const nextCheck = new Promise<void>((resolve) => (this.#wakeLoop = resolve));
        const ageMs = performance.now() - this.startTimeMs;
        this.#startAttempts(ageMs);
        const throttleMs = this.#throttleEndMs > ageMs ? this.#throttleEndMs - ageMs : Infinity;
        const delayMs = Math.min(hedgeDelayMs - (ageMs % hedgeDelayMs), Math.ceil(throttleMs));
        const timer = setTimeout(() => this.#wakeLoop?.(), delayMs);
        await nextCheck;
        clearTimeout(timer);
        if (this.#failure) throw this.#failure.error;
        this.#cancelObsoleteAttempts();
        onProgress?.();
      }
    } finally {
      deadline.release();
      for (const attempt of this.#attempts) this.#removeAttempt(attempt);
    }
  }

  skipPolling(attempt: Attempt): boolean {
    if (attempt.kind !== 'redundant' || this.context.pacing.allowsStandbyPoll()) return false;
    // The nearest region may be cut off from the chain, so none of its polls replaces a distant one.
    const isNear = ({ node }: Attempt) =>
      this.#nearRegion !== undefined && node.region === this.#nearRegion;
    const pollingAttempts = [...this.#attempts].filter(
      (other) => other !== attempt && other.isAnswered && (isNear(attempt) || !isNear(other)),
    );
    const coversEntries = ({ entries }: Attempt) =>
      attempt.entries.every((entry) => entries.includes(entry));
    if (!pollingAttempts.some(coversEntries)) return false;
    for (const entry of attempt.entries) entry.unpolledCount++;
    return true;
  }

  recordOverload(entries: Entry[]): void {
    for (const entry of entries) entry.recordOverload();
    if (!entries.some((entry) => entry.isThrottled)) return;
    const ageMs = performance.now() - this.startTimeMs;
    this.#throttleEndMs = ageMs + sampleOverloadDelayMs(ageMs);
  }

  handleReply(attempt: Attempt, hasProgress: boolean): void {
    const [[oldestAttempt], nowMs] = [this.#attempts, performance.now()];
    if (!hasProgress && attempt === oldestAttempt && nowMs >= this.timeoutTimeMs) {
      // Another node replaces the oldest. In an overload it is added instead, because it may not
      // accept the entries.
      const restoredEntries = attempt.entries.filter((entry) => entry.restoreAttempt());
      if (restoredEntries.length === 0) this.#removeAttempt(attempt);
      this.timeoutTimeMs = nowMs + this.context.pacing.getPendingTimeoutMs(++this.#timeoutCount);
      this.#redundancyBudget = Math.max(this.#redundancyBudget, RENEWED_REDUNDANCY_BUDGET);
    }
    this.#wakeLoop?.();
  }

  /** Submits the entries that are below their width to further nodes, within the budgets. */
  #startAttempts(ageMs: number): void {
    const { endpoints, pacing } = this.context;
    while (this.#attempts.size < MAX_ATTEMPT_COUNT) {
      // A refused entry must not wait for the block that ends the polls of the others.
      const hasIdleNode = this.#attempts.size < endpoints.nodes.length;
      const [attempts, attemptCounts] = [[...this.#attempts], new Map<Entry, number>()];
      if (attempts.some((attempt) => attempt.isQueued)) return;
      for (const entry of attempts.flatMap((attempt) => attempt.entries)) {
        attemptCounts.set(entry, (attemptCounts.get(entry) ?? 0) + 1);
      }
      const entries = this.entries.filter(
        (entry) =>
          (attemptCounts.get(entry) ?? 0) < this.#getWidth(entry, ageMs) &&
          (hasIdleNode || !attemptCounts.has(entry)),
      );
      const isRedundant = entries.every((entry) => attemptCounts.has(entry));
      if (isRedundant) {
        if (entries.length === 0 || this.#redundancyBudget === 0) return;
        if (!pacing.takeRedundancyPermit(entries.every((entry) => entry.isAccepted))) return;
        this.#redundancyBudget--;
      }
      const kind = isRedundant ? 'redundant' : this.#rotation.attemptCount > 0 ? 'retry' : 'first';
      const isRefused = entries.every((entry) =>
        entry.hasEnoughRefusals(endpoints.confirmationCount),
      );
      const minTimeMs = isRefused ? performance.now() + pacing.getRefusalDelayMs(ageMs) : 0;
      const { node, startTimeMs } = this.#rotation.scheduleAttempt(
        hasIdleNode ? attempts.map(({ node }) => node) : [],
      );
      void this.#runAttempt(
        new Attempt(this, node, Math.max(startTimeMs, minTimeMs), entries, kind),
      );
    }
  }

  #getWidth(entry: Entry, ageMs: number): number {
    if (entry.isResolved || (entry.isThrottled && ageMs < this.#throttleEndMs)) return 0;
    // Further nodes would refuse it too.
    if (entry.hasEnoughRefusals(this.context.endpoints.confirmationCount)) return 1;
    const { endpoints, pacing } = this.context;
    const minWidth =
      this.#rotation.nearNodes.length > 0
        ? this.#nearCount
        : pacing.getMinWidth(ageMs, entry.isAccepted, this.#nearCount);
    const width = Math.min(
      Math.max(pacing.getWidth(ageMs, entry.isAccepted), entry.overloadCount > 0 ? 1 : minWidth),
      endpoints.nodes.length,
    );
    return Math.max(width - entry.unpolledCount - entry.overloadCount, 1);
  }

  async #runAttempt(attempt: Attempt): Promise<void> {
    this.#attempts.add(attempt);
    try {
      await attempt.resolveEntries();
    } catch (error) {
      this.#failure ??= { error };
    }
    this.#removeAttempt(attempt);
    this.#wakeLoop?.();
  }

  #cancelObsoleteAttempts(): void {
    for (const attempt of this.#attempts) {
      if (attempt.entries.some((entry) => !entry.isResolved)) continue;
      this.#removeAttempt(attempt);
      attempt.recordSilence();
    }
  }

  #removeAttempt(attempt: Attempt): void {
    attempt.cancelRequests();
    if (this.#attempts.delete(attempt) && attempt.kind === 'redundant') {
      this.context.pacing.releaseRedundancyPermit();
    }
  }
}
