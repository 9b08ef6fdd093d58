/** What follows from a draw's record: whether it sells tickets, its prizes, and the odds. */

import { checkArgument, defineInteger } from './schema/codec.js';
import { computeShare } from './schema/collection.js';
import { type Draw, type DrawRule, MAX_PURCHASE_COUNT, type Prize } from './schema/draw.js';

/** The part of a draw that its creator chooses. */
export type DrawDefinition = Pick<Draw, 'terms' | 'rules'>;

/** What some tickets are worth if the draw sells out, which its creator can always bring about. */
export interface Odds {
  /** Probability of at least one item or coin. It is 1 only if a loss is impossible. */
  winProbability: number;
  /** Sum of all prizes in coins. */
  totalPrizeCoins: bigint;
  /** Mean of the coins that the tickets win. It does not value items. */
  expectedCoins: number;
}

/**
 * Returns whether `draw` sells tickets after a final block with `timestampMs`. Its status does not
 * tell: a draw that is sold out or past its close time stays `open` until its fixed date, and until
 * a block's closing budget covers it.
 */
export function isDrawActive(draw: Draw, timestampMs: number): boolean {
  return (
    draw.status.type === 'open' &&
    draw.terms.closeTimeMs > timestampMs &&
    draw.ticketCount < draw.terms.ticketCap &&
    draw.purchaseCount < MAX_PURCHASE_COUNT
  );
}

/** Returns the `rules` of one `type`. Only prize tiers can be several. */
export function filterRules<Type extends DrawRule['type']>(rules: readonly DrawRule[], type: Type) {
  return rules.filter((rule): rule is Extract<DrawRule, { type: Type }> => rule.type === type);
}

/** Returns the number of the listed `prizes` and of the winners of the tiers in `rules`. */
export function countPrizes(prizes: readonly unknown[], rules: readonly DrawRule[]): number {
  return filterRules(rules, 'prize_tier').reduce(
    (sum, tier) => sum + tier.winnerCount,
    prizes.length,
  );
}

/** Returns the prize of each winner, in order, if the draw settles with `soldCount` tickets. */
export function listAwardedPrizes({ terms, rules }: DrawDefinition, soldCount: number): Prize[] {
  const revenue = terms.ticketPrice * BigInt(soldCount);
  const prizes = terms.prizes.slice(0, soldCount);
  for (const tier of filterRules(rules, 'prize_tier')) {
    const winnerCount = Math.min(tier.winnerCount, soldCount - prizes.length);
    if (winnerCount === 0) break;
    const amount = tier.amount + computeShare(revenue, tier.revenueSharePpm) / BigInt(winnerCount);
    for (let index = 0; index < winnerCount; index++) prizes.push({ type: 'coins', amount });
  }
  return prizes;
}

/** Returns `false` for a prize of 0 coins, which the ledger allows and awards like any other. */
export function isValuablePrize(prize: Prize): boolean {
  return prize.type === 'item' || prize.amount > 0n;
}

/** Returns the coins among `prizes`. */
export function sumCoinPrizes(prizes: readonly Prize[]): bigint {
  return prizes.reduce((sum, prize) => sum + (prize.type === 'coins' ? prize.amount : 0n), 0n);
}

/** Returns the coins that the creator of a draw with `prizes` and `rules` supplies for its winners. */
export function computeEscrow(prizes: readonly Prize[], rules: readonly DrawRule[]): bigint {
  return filterRules(rules, 'prize_tier').reduce(
    (sum, tier) => sum + tier.amount * BigInt(tier.winnerCount),
    sumCoinPrizes(prizes),
  );
}

/** Returns the odds of `ticketCount` tickets of `draw` at its ticket cap. Show them before a purchase. */
export function computeOddsAtCap(draw: DrawDefinition, ticketCount: number): Odds {
  const { ticketCap } = draw.terms;
  checkArgument('ticketCount', defineInteger(0, ticketCap), ticketCount);
  const prizes = listAwardedPrizes(draw, ticketCap).filter(isValuablePrize);
  // Each prize goes to one of the tickets that have not won yet. Logarithms keep tiny odds precise.
  const logLossProbability = prizes.reduce(
    (sum, _, index) => sum + Math.log1p(-Math.min(ticketCount / (ticketCap - index), 1)),
    0,
  );
  const maxProbability = ticketCount + prizes.length > ticketCap ? 1 : 1 - Number.EPSILON;
  const totalPrizeCoins = sumCoinPrizes(prizes);
  return {
    winProbability: Math.min(Math.abs(Math.expm1(logLossProbability)), maxProbability),
    totalPrizeCoins,
    expectedCoins: (Number(totalPrizeCoins) * ticketCount) / ticketCap,
  };
}
