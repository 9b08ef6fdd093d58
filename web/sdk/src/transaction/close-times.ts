/** The close times of known draws, which bound the useful lifetime of a purchase. */

import type { StateStatement } from '../schema/chain.js';
import type { ChainParameters } from '../schema/genesis.js';
import type { TransactionBody } from '../schema/transaction.js';
import { describeBody } from './group.js';
import { isReference } from './references.js';

const MAX_DRAW_COUNT = 4096;
/** The ledger sells tickets for this many network delays after the close time, up to the maximum. */
const TOLERANCE_DELAY_COUNT = 6;
const MAX_TOLERANCE_MS = 30_000;
/** Time for which the ledger keeps selling after a pause of the chain. */
const CLOSING_GRACE_MS = 10_000;
/** Blocks after the closing one, in which a late purchase can still get a failure receipt. */
const MARGIN_BLOCK_COUNT = 3;
/** One block retires all IDs with one expiry, so the salt spreads a draw's purchases over this many. */
const SPREAD_BLOCK_COUNT = 4;

/** Returns the time after a draw's close time for which the ledger still sells its tickets. */
export function getCloseToleranceMs(networkDelayMs: number): number {
  return Math.min(TOLERANCE_DELAY_COUNT * networkDelayMs, MAX_TOLERANCE_MS);
}

export class CloseTimes {
  readonly #closeTimeByDraw = new Map<number, number>();

  constructor(
    private readonly parameters: Pick<ChainParameters, 'roundIntervalMs' | 'networkDelayMs'>,
  ) {}

  /** Stores the verified `closeTimeMs` of `drawId`, and evicts the least recently read draw. */
  addDraw(drawId: number, closeTimeMs: bigint): void {
    const closeTimes = this.#closeTimeByDraw;
    closeTimes.delete(drawId);
    closeTimes.set(drawId, Number(closeTimeMs));
    const [oldestId = drawId] = closeTimes.keys();
    if (closeTimes.size > MAX_DRAW_COUNT) closeTimes.delete(oldestId);
  }

  /**
   * Returns `body` with an expiry shortly after the last block that can apply its purchases. Block
   * timestamps are at least a round interval apart, so that bound holds for any final `statement`.
   * `nowMs` only raises it, so that a node refuses a late purchase with its cause.
   */
  limitExpiry(
    body: TransactionBody,
    statement: Pick<StateStatement, 'height' | 'timestampMs'>,
    nowMs: number,
  ): TransactionBody {
    const { roundIntervalMs, networkDelayMs } = this.parameters;
    const closeTimesMs = describeBody(body).steps.flatMap(({ operation }) =>
      operation.type === 'buy_tickets' && !isReference(operation.draw)
        ? (this.#closeTimeByDraw.get(operation.draw) ?? [])
        : [],
    );
    if (closeTimesMs.length === 0) return body;
    const endTimeMs = Math.max(
      Math.min(...closeTimesMs) + getCloseToleranceMs(networkDelayMs) + CLOSING_GRACE_MS,
      nowMs,
      statement.timestampMs,
    );
    const blockCount = Math.ceil((endTimeMs - statement.timestampMs) / roundIntervalMs);
    const marginCount = MARGIN_BLOCK_COUNT + (body.salt % SPREAD_BLOCK_COUNT);
    return {
      ...body,
      expiry: Math.min(body.expiry, statement.height + blockCount + marginCount),
    };
  }
}
