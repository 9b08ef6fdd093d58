/** What follows from a prize table's record: its odds, and the operation that plays it. */

import { checkArgument } from './schema/codec.js';
import type { Prize } from './schema/draw.js';
import { COIN, PLAY_COUNT, type PrizeTable, type TablePrize } from './schema/market.js';
import type { MinStock, PlayRequest } from './schema/market-operation.js';

/** The bit of `MinStock.outcomeIndex` that includes the ties of an outcome. */
const TIES_FLAG = 128;
const MAX_STOCK_COUNT = 2 ** 32 - 1;

/** The part of a table that determines its odds. */
export type TableStock = Pick<PrizeTable, 'terms' | 'remainingCounts'>;

/** The next play has this outcome with the probability `count / totalCount`. */
export interface OutcomeOdds {
  prize: TablePrize;
  count: number;
  /** It is 0 in a series that is sold out or closed. */
  totalCount: number;
}

/** Returns the weight of each outcome, or its remaining count in a series. */
export function listOutcomeCounts({ terms, remainingCounts }: TableStock): number[] {
  return terms.outcomes.map(({ weight }, index) =>
    terms.kind === 'series' ? (remainingCounts[index] ?? 0) : weight,
  );
}

/** Returns the odds of each outcome. Those of a series change, so show the height of `table` too. */
export function computeTableOdds(table: TableStock): OutcomeOdds[] {
  const counts = listOutcomeCounts(table);
  const totalCount = counts.reduce((sum, count) => sum + count, 0);
  return table.terms.outcomes.map(({ prize }, index) => ({
    prize,
    count: counts[index] ?? 0,
    totalCount,
  }));
}

/** Returns the number of plays that `table` still sells, which is infinite with fixed odds. */
export function countUnsoldPlays({
  status,
  terms,
  remainingCounts,
  pendingCount,
}: PrizeTable): number {
  if (status !== 'open') return 0;
  return terms.kind === 'series'
    ? remainingCounts.reduce((sum, count) => sum + count, 0) - pendingCount
    : Infinity;
}

/** Returns whether `minStock` includes the ties of its outcome. */
function coversTies({ outcomeIndex }: MinStock): boolean {
  return outcomeIndex >= TIES_FLAG;
}

/** Returns the indices of the outcomes whose remaining counts `minStock` bounds together. */
export function listProtectedOutcomes({ terms }: TableStock, minStock: MinStock): number[] {
  const named = terms.outcomes[minStock.outcomeIndex % TIES_FLAG];
  if (!coversTies(minStock)) return named ? [minStock.outcomeIndex] : [];
  return terms.outcomes.flatMap(({ weight, prize }, index) =>
    weight === named?.weight && prize.type !== 'nothing' ? index : [],
  );
}

/** Returns the stock that a block compares with `minStock.count`. */
export function sumStock(table: TableStock, minStock: MinStock): number {
  return listProtectedOutcomes(table, minStock).reduce(
    (sum, index) => sum + (table.remainingCounts[index] ?? 0),
    0,
  );
}

/**
 * Returns the stock of the top prizes of a series: the remaining prizes with the lowest initial count. Of
 * the amounts of one asset only the largest counts, so a rare small one cannot displace it.
 */
export function findTopPrizeStock(table: TableStock): MinStock | null {
  const { terms, remainingCounts } = table;
  const stock = terms.outcomes
    .map((outcome, outcomeIndex) => ({
      ...outcome,
      outcomeIndex,
      count: remainingCounts[outcomeIndex] ?? 0,
    }))
    .filter(({ prize, count }) => prize.type !== 'nothing' && count > 0);
  const isExceeded = (prize: TablePrize) =>
    prize.type === 'amount' &&
    stock.some(
      ({ prize: other }) =>
        other.type === 'amount' && other.asset === prize.asset && other.amount > prize.amount,
    );
  const [top, next] = stock
    .filter(({ prize }) => !isExceeded(prize))
    .sort((left, right) => left.weight - right.weight);
  if (!top) return null;
  if (next?.weight !== top.weight) return { outcomeIndex: top.outcomeIndex, count: top.count };
  const outcomeIndex = top.outcomeIndex + TIES_FLAG;
  const count = sumStock(table, { outcomeIndex, count: 0 });
  return { outcomeIndex, count: Math.min(count, MAX_STOCK_COUNT) };
}

/**
 * Returns the purchase of `count` plays of the table `id` for `recipient`. `table` is the record that the
 * player has seen: in a series, the purchase fails if a top prize has been won since.
 */
export function buildPlay(
  id: number,
  table: PrizeTable,
  recipient: number,
  count = 1,
): { type: 'play' } & PlayRequest {
  const { asset, price } = table.terms;
  const total = price * BigInt(checkArgument('count', PLAY_COUNT, count));
  return {
    type: 'play',
    table: id,
    count,
    asset,
    total,
    recipient,
    minStock: findTopPrizeStock(table),
  };
}

/** Returns the `prize` of a settled play or of a draw in the form of a table's. */
export function convertSettledPrize(prize: Prize | null): TablePrize {
  if (prize === null) return { type: 'nothing' };
  if (prize.type === 'item') return prize;
  return {
    type: 'amount',
    asset: prize.type === 'coins' ? COIN : prize.asset,
    amount: prize.amount,
  };
}
