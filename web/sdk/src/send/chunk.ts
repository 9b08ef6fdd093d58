/**
 * Drives the concurrent attempts of transactions that share their requests.
 *
 * Invariant: each unresolved entry is in an attempt that is not overdue, unless every endpoint or
 * every attempt slot is in use. A failed attempt is replaced by one other. A late one continues,
 * and further attempts join it if the client's budget allows.
 */

import { Rotation } from '../network/endpoints.js';
import { Deadline } from '../timing.js';
import { Attempt, type SendContext } from './attempt.js';
import type { Entry } from './entry.js';

/** Maximum number of concurrent attempts, and so of connections, of one chunk. */
const MAX_ATTEMPT_COUNT = 4;
/**
 * Number of further nodes after each missed block. Six nodes are all faulty with probability
 * `0.3^6`, below `10^-3`, so later misses are the chain's and only the pending timeout applies.
 */
const MISSED_BLOCK_WIDTHS = [2, 3];
/** Number of further nodes after each pending timeout. */
const TIMEOUT_WIDTH = 2;

export class Chunk {
  readonly #rotation: Rotation;
  /** Oldest first. */
  readonly #attempts = new Set<Attempt>();
  #missedBlockCount = 0;
  #timeoutCount = 0;
  /** Ends the wait for the next check. */
  #wakeLoop: (() => void) | undefined;
  /** An exception that no node caused, such as one from the caller's callback. */
  #failure: { error: unknown } | undefined;

  constructor(
    private readonly context: SendContext,
    private readonly entries: Entry[],
  ) {
    this.#rotation = new Rotation(context.endpoints.nodes, context.endpoints.preferredNodes);
  }

  /** Returns once each entry has an outcome, `timeoutMs` elapses or `signal` aborts. */
  async resolveEntries(timeoutMs: number, signal?: AbortSignal): Promise<void> {
    const deadline = new Deadline(timeoutMs, signal);
    const timer = setInterval(() => this.#wakeLoop?.(), this.context.pacing.checkIntervalMs);
    deadline.signal.addEventListener('abort', () => this.#wakeLoop?.());
    try {
      while (this.entries.some((entry) => !entry.isResolved)) {
        if (deadline.signal.aborted) return;
        const nextCheck = new Promise<void>((resolve) => (this.#wakeLoop = resolve));
        for (const attempt of this.#attempts) {
          if (attempt.entries.every((entry) => entry.isResolved)) this.#removeAttempt(attempt);
        }
        this.#startAttempts(this.#listUncoveredEntries(), 1);
        for (const attempt of this.#attempts) this.#checkAttempt(attempt);
        await nextCheck;
        if (this.#failure) throw this.#failure.error;
      }
      this.context.pacing.recordCompletedChunk();
    } finally {
      clearInterval(timer);
      deadline.release();
      for (const attempt of this.#attempts) this.#removeAttempt(attempt);
    }
  }

  /** Returns the unresolved entries that only overdue attempts have, or none. */
  #listUncoveredEntries(): Entry[] {
    const coveredEntries = new Set(
      [...this.#attempts].flatMap((attempt) => (attempt.isOverdue ? [] : attempt.entries)),
    );
    return this.entries.filter((entry) => !entry.isResolved && !coveredEntries.has(entry));
  }

  /** Submits `entries` to at most `width` nodes that have no attempt. */
  #startAttempts(entries: Entry[], width: number): void {
    for (let count = 0; count < width && entries.length > 0; count++) {
      const attempts = [...this.#attempts];
      if (attempts.length === this.context.endpoints.nodes.length) return;
      if (attempts.length === MAX_ATTEMPT_COUNT) {
        const overdueAttempt = attempts.find((attempt) => attempt.isOverdue);
        if (!overdueAttempt) return;
        this.#removeAttempt(overdueAttempt);
      }
      const { node, startTimeMs } = this.#rotation.scheduleAttempt(
        attempts.map(({ node }) => node),
      );
      void this.#runAttempt(new Attempt(this.context, node, startTimeMs, entries));
    }
  }

  async #runAttempt(attempt: Attempt): Promise<void> {
    this.#attempts.add(attempt);
    try {
      await attempt.resolveEntries(() => this.#wakeLoop?.());
    } catch (error) {
      this.#failure ??= { error };
    }
    this.#removeAttempt(attempt);
    this.#wakeLoop?.();
  }

  #removeAttempt(attempt: Attempt): void {
    attempt.cancelRequests();
    this.#attempts.delete(attempt);
  }

  /** Marks `attempt` as overdue if it is late, and resends what no other attempt covers. */
  #checkAttempt(attempt: Attempt): void {
    if (attempt.isOverdue) return;
    const [nowMs, missedBlockWidth = 0] = [
      performance.now(),
      MISSED_BLOCK_WIDTHS[this.#missedBlockCount],
    ];
    const delay = attempt.findDelay(missedBlockWidth > 0, this.#timeoutCount, nowMs);
    if (!delay) return;
    attempt.isOverdue = true;
    const entries = this.#listUncoveredEntries();
    if (entries.length === 0) {
      attempt.recordDelay();
      return;
    }
    const widths = { unanswered: 1, missed_block: missedBlockWidth, timeout: TIMEOUT_WIDTH };
    const width = this.context.pacing.takeTokens(widths[delay], nowMs);
    if (width === 0) {
      // New deadlines keep a backlog from claiming each token that its own receipts release.
      attempt.isOverdue = false;
      attempt.renewDeadlines();
      return;
    }
    attempt.recordDelay();
    if (delay === 'missed_block') this.#missedBlockCount++;
    if (delay === 'timeout') this.#timeoutCount++;
    this.#startAttempts(entries, width);
  }
}
