/** When a send uses further nodes, and the budget for that, which all sends of a client share. */

import { Semaphore } from '../semaphore.js';

/** Maximum number of concurrent attempts for transactions that another attempt has too. */
const MAX_REDUNDANT_ATTEMPT_COUNT = 512;
/** The part of those that is reserved for transactions that no node has accepted. */
const HEDGE_RESERVE_COUNT = 128;
/** The part that long polls leave to submissions, including that reserve. */
const SUBMISSION_RESERVE_COUNT = 256;
/** In an overload, thousands of retries at once would all time out, and so prolong it. */
const MAX_CONCURRENT_RETRY_COUNT = 128;
/** Number of nodes after one hedge delay without an acceptance. */
const HEDGED_WIDTH = 3;
/** Five random nodes are all faulty with probability `0.3^5`, or 0.24%. */
export const FULL_WIDTH = 5;
/**
 * Number of hedge delays after which an accepted transaction has the full width too. By then a
 * correct node has put it in a lane, so that the others need not forward it.
 */
const SPREAD_STEP_COUNT = 4;
/** Number of nodes beyond those of the nearest region, into which the faulty nodes may have moved. */
const DISTANT_WIDTH = 3;
/** Number of network delays after a round within which almost every send has its outcome. */
const USUAL_RECEIPT_DELAY_COUNT = 2;
const MIN_HEDGE_DELAY_MS = 10;
/** Number of network delays from a block's timestamp to its receipts, with a margin. */
const RECEIPT_DELAY_COUNT = 4;
/** The pending timeout doubles at most this many times. */
const MAX_DOUBLING_COUNT = 3;
/** Bounds on the mean time between the submissions to an overloaded network. */
const MIN_OVERLOAD_DELAY_MS = 1000;
const MAX_OVERLOAD_DELAY_MS = 8000;
/**
 * Age of a send from which a throttled transaction is marked as a retry. Until then it keeps the
 * priority of a new one, so a short peak does not put it behind the backlog of an earlier overload.
 */
export const MIN_RETRY_AGE_MS = 4000;

/**
 * Returns the time until an overloaded network gets a transaction again, `ageMs` after its send
 * started. It grows with `ageMs`, so the request rate does not grow with the number of waiting sends.
 */
export function sampleOverloadDelayMs(ageMs: number): number {
  const meanMs = Math.min(Math.max(ageMs / 2, MIN_OVERLOAD_DELAY_MS), MAX_OVERLOAD_DELAY_MS);
  return meanMs * (0.5 + Math.random());
}

export class Pacing {
  /** Time between two steps of {@link getWidth}. */
  readonly hedgeDelayMs: number;
  /** Time in which a transaction or a final block normally reaches every node. */
  readonly spreadDelayMs: number;
  /** For the attempts that replace failed ones, until their node's first answer about the outcome. */
  readonly retryPermits = new Semaphore(MAX_CONCURRENT_RETRY_COUNT);
  readonly #roundIntervalMs: number;
  readonly #pendingTimeoutMs: number;
  readonly #usualReceiptTimeMs: number;
  #permitCount = MAX_REDUNDANT_ATTEMPT_COUNT;

  constructor(parameters: { roundIntervalMs: number; networkDelayMs: number }) {
    const { roundIntervalMs, networkDelayMs } = parameters;
    this.hedgeDelayMs = Math.max(networkDelayMs / 2, MIN_HEDGE_DELAY_MS);
    this.spreadDelayMs = SPREAD_STEP_COUNT * this.hedgeDelayMs;
    this.#roundIntervalMs = roundIntervalMs;
    this.#usualReceiptTimeMs = roundIntervalMs + USUAL_RECEIPT_DELAY_COUNT * networkDelayMs;
    this.#pendingTimeoutMs = roundIntervalMs + RECEIPT_DELAY_COUNT * networkDelayMs;
  }

  /** Returns the number of nodes that should have a transaction, `ageMs` after its send started. */
  getWidth(ageMs: number, isAccepted: boolean): number {
    if (ageMs < (isAccepted ? this.spreadDelayMs : this.hedgeDelayMs)) return 1;
    return ageMs < 2 * this.hedgeDelayMs ? HEDGED_WIDTH : FULL_WIDTH;
  }

  /** Returns the minimum width of a send that started at `nearCount` nodes of the nearest region. */
  getMinWidth(ageMs: number, isAccepted: boolean, nearCount: number): number {
    // Silent nodes would otherwise hold every attempt until the request timeout.
    if (!isAccepted) return ageMs >= this.spreadDelayMs ? FULL_WIDTH + DISTANT_WIDTH : 1;
    return nearCount > 0 && ageMs >= this.#usualReceiptTimeMs ? nearCount + DISTANT_WIDTH : 1;
  }

  /** Returns the time after which a chunk replaces one of its nodes, after `timeoutCount` such. */
  getPendingTimeoutMs(timeoutCount: number): number {
    return this.#pendingTimeoutMs * 2 ** Math.min(timeoutCount, MAX_DOUBLING_COUNT);
  }

  /**
   * Returns the delay before refused transactions are submitted again, `ageMs` after their send
   * started. Only a new block changes the answer of a node that is current.
   */
  getRefusalDelayMs(ageMs: number): number {
    return Math.min(ageMs, this.#roundIntervalMs);
  }

  /** Takes the permit of a redundant attempt, and returns `false` if the budget is exhausted. */
  takeRedundancyPermit(isAccepted: boolean): boolean {
    if (this.#permitCount <= (isAccepted ? HEDGE_RESERVE_COUNT : 0)) return false;
    this.#permitCount--;
    return true;
  }

  /**
   * Returns whether a redundant attempt may keep its permit for a long poll. If polls held every
   * permit, a new transaction would stay with its first node, which may censor it.
   */
  allowsStandbyPoll(): boolean {
    return this.#permitCount >= SUBMISSION_RESERVE_COUNT;
  }

  releaseRedundancyPermit(): void {
    this.#permitCount++;
  }
}
