/** What all sends of one client share: their delays, and the evidence and budget for resends. */

/** Maximum number of tokens. Each pays for one submission to a further node. */
const MAX_TOKEN_COUNT = 512;
/** Tokens that accrue without outcomes. They bound the resends during a pause. */
const TOKENS_PER_ROUND = 32;
/** Weight of a new sample in the mean submission time. */
const SAMPLE_WEIGHT = 1 / 16;
/** Ratio of the hedge delay to the mean submission time. */
const HEDGE_FACTOR = 3;
/** Number of network delays from a block's timestamp to its receipts, with a margin. */
const RECEIPT_DELAY_COUNT = 4;
/** The pending timeout doubles at most this many times. */
const MAX_DOUBLING_COUNT = 3;
const MIN_CHECK_INTERVAL_MS = 10;

/** The first block that is sealed at least one network delay after a node accepted a transaction. */
export interface DueBlock {
  height: number;
  /** Time until its receipts are expected. */
  receiptDelayMs: number;
}

/**
 * Limits resends to about one for each completed chunk, so that they cannot multiply the load of a
 * chain that completes few.
 */
export class Pacing {
  /** Highest block that is proven to include a transaction of this client. */
  receiptHeight = 0;
  readonly #roundIntervalMs: number;
  readonly #networkDelayMs: number;
  #tokenCount = MAX_TOKEN_COUNT;
  #refillTimeMs = 0;
  #meanSubmissionTimeMs = 0;

  constructor(parameters: { roundIntervalMs: number; networkDelayMs: number }) {
    this.#roundIntervalMs = Math.max(parameters.roundIntervalMs, 1);
    this.#networkDelayMs = parameters.networkDelayMs;
  }

  /** Time after which an unanswered submission also goes to another node. It grows if all are slow. */
  get hedgeDelayMs(): number {
    return Math.max(this.#networkDelayMs, HEDGE_FACTOR * this.#meanSubmissionTimeMs);
  }

  /**
   * Time by which a node's receipts of a block may follow those of the fastest node. Most of the
   * round remains, so a resend reaches the next block.
   */
  get gracePeriodMs(): number {
    return Math.min(2 * this.#networkDelayMs, this.#roundIntervalMs / 4);
  }

  /** Time between two checks for overdue attempts. */
  get checkIntervalMs(): number {
    return Math.max(this.gracePeriodMs / 4, MIN_CHECK_INTERVAL_MS);
  }

  /**
   * Returns the time for which nodes may leave a transaction pending without evidence of a missed
   * block, after `timeoutCount` such timeouts.
   */
  getPendingTimeoutMs(timeoutCount: number): number {
    const timeoutMs = this.#roundIntervalMs + RECEIPT_DELAY_COUNT * this.#networkDelayMs;
    return timeoutMs * 2 ** Math.min(timeoutCount, MAX_DOUBLING_COUNT);
  }

  /**
   * Returns the due block of a transaction that a node at `nodeHeight` accepts at the Unix time
   * `nowMs`. `statement` is the highest verified one.
   */
  predictDueBlock(
    statement: { height: number; timestampMs: number } | undefined,
    nodeHeight: number,
    nowMs: number,
  ): DueBlock {
    const finalHeight = Math.max(statement?.height ?? 0, nodeHeight);
    // The block after a final one may be sealed already, but not the one after that.
    const latestBlock = { height: finalHeight + 2, receiptDelayMs: this.getPendingTimeoutMs(0) };
    if (!statement) return latestBlock;

    // Consecutive timestamps differ by at least the round interval.
    const ageMs = Math.max(nowMs - statement.timestampMs, 0);
    const roundCount = Math.ceil((ageMs + this.#networkDelayMs) / this.#roundIntervalMs);
    const height = statement.height + roundCount;
    // A prediction outside this range means a late chain, a wrong clock or a false height.
    if (height <= finalHeight || height > latestBlock.height) return latestBlock;
    const sealDelayMs = roundCount * this.#roundIntervalMs - ageMs;
    return { height, receiptDelayMs: sealDelayMs + RECEIPT_DELAY_COUNT * this.#networkDelayMs };
  }

  /** Takes at most `maxCount` tokens at `nowMs`, a value of `performance.now()`; returns how many. */
  takeTokens(maxCount: number, nowMs: number): number {
    this.#addTokens((TOKENS_PER_ROUND * (nowMs - this.#refillTimeMs)) / this.#roundIntervalMs);
    this.#refillTimeMs = nowMs;
    const count = Math.min(maxCount, Math.floor(this.#tokenCount));
    this.#tokenCount -= count;
    return count;
  }

  recordCompletedChunk(): void {
    this.#addTokens(1);
  }

  recordSubmissionTime(timeMs: number): void {
    this.#meanSubmissionTimeMs += SAMPLE_WEIGHT * (timeMs - this.#meanSubmissionTimeMs);
  }

  #addTokens(count: number): void {
    this.#tokenCount = Math.min(this.#tokenCount + count, MAX_TOKEN_COUNT);
  }
}
