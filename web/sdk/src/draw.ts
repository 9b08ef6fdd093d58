/** What follows from a draw's record: whether it sells tickets, its prizes, and the odds. */

import { convertSettledPrize } from './prize-table.js';
import { checkArgument, defineInteger } from './schema/codec.js';
import { computeShare, MAX_SHARE_PPM } from './schema/collection.js';
import {
  type Draw,
  type DrawRule,
  MAX_PURCHASE_COUNT,
  MAX_WINNER_COUNT,
  type Prize,
  type PrizeTier,
} from './schema/draw.js';
import { COIN } from './schema/market.js';

/** The part of a draw that its creator chooses. */
export type DrawDefinition = Pick<Draw, 'terms' | 'rules'>;

type TierAward = Pick<PrizeTier, 'winnerCount' | 'amount'>;

/** What some tickets are worth. In a draw with the rule `asset`, units of that replace the coins. */
export interface Odds {
  /** Probability of at least one item or amount above 0. It is 1 only if a loss is impossible. */
  winProbability: number;
  /** Sum of all prizes in coins. */
  totalPrizeCoins: bigint;
  /** Mean of the coins that the tickets win. It values neither items nor other assets. */
  expectedCoins: number;
}

/** The lowest probability and the lowest mean, which can belong to different sales. */
export interface LowestOdds extends Odds {
  /** The number of sold tickets with the lowest mean. `totalPrizeCoins` belongs to it. */
  soldCount: number;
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

/** Returns the asset of the ticket price and of the tiers of a draw with `rules`. */
export function getDrawAsset(rules: readonly DrawRule[]): number {
  return filterRules(rules, 'asset')[0]?.asset ?? COIN;
}

export function hasFixedOdds(rules: readonly DrawRule[]): boolean {
  return filterRules(rules, 'fixed_odds').length > 0;
}

/** Returns the number of tickets among which a draw that has sold `soldCount` samples its winners. */
export function countSampledTickets({ terms, rules }: DrawDefinition, soldCount: number): number {
  return hasFixedOdds(rules) ? terms.ticketCap : soldCount;
}

/** Returns the prize of each winner, in order, if `draw` settles with `soldCount` tickets. */
export function listAwardedPrizes(draw: DrawDefinition, soldCount: number): Prize[] {
  const [{ terms, rules }, ticketCount] = [draw, countSampledTickets(draw, soldCount)];
  const [awards, asset] = [
    listTierAwards(terms, filterRules(rules, 'prize_tier'), ticketCount),
    getDrawAsset(rules),
  ];
  return [
    ...terms.prizes.slice(0, ticketCount),
    ...awards.flatMap(({ winnerCount, amount }) =>
      Array.from({ length: winnerCount }, (): Prize =>
        asset === COIN ? { type: 'coins', amount } : { type: 'asset', asset, amount },
      ),
    ),
  ];
}

/** Returns what each of `tiers` with a winner pays each of them at `soldCount` tickets. */
function listTierAwards(terms: Draw['terms'], tiers: PrizeTier[], soldCount: number) {
  const [revenue, awards] = [terms.ticketPrice * BigInt(soldCount), [] as TierAward[]];
  let remainingCount = soldCount - terms.prizes.length;
  for (const tier of tiers) {
    const winnerCount = Math.min(tier.winnerCount, remainingCount);
    if (winnerCount <= 0) break;
    const amount = tier.amount + computeShare(revenue, tier.revenueSharePpm) / BigInt(winnerCount);
    awards.push({ winnerCount, amount });
    remainingCount -= winnerCount;
  }
  return awards;
}

/** Returns `false` for a prize of 0 coins, which the ledger allows and awards like any other. */
export function isValuablePrize(prize: Prize): boolean {
  return prize.type === 'item' || prize.amount > 0n;
}

/** Returns the units of `asset` among `prizes`. */
function sumPrizes(prizes: readonly Prize[], asset: number): bigint {
  return prizes
    .map(convertSettledPrize)
    .reduce(
      (sum, prize) => sum + (prize.type === 'amount' && prize.asset === asset ? prize.amount : 0n),
      0n,
    );
}

/** Returns the units of `asset` that the creator of a draw with `prizes` and `rules` supplies for its winners. */
export function computeEscrow(
  prizes: readonly Prize[],
  rules: readonly DrawRule[],
  asset = COIN,
): bigint {
  const tiers = getDrawAsset(rules) === asset ? filterRules(rules, 'prize_tier') : [];
  return tiers.reduce(
    (sum, tier) => sum + tier.amount * BigInt(tier.winnerCount),
    sumPrizes(prizes, asset),
  );
}

/** Returns {@link computeEscrow} of each asset in which it is above 0. */
export function listEscrows(prizes: readonly Prize[], rules: readonly DrawRule[]) {
  const assets = new Set([
    COIN,
    getDrawAsset(rules),
    ...prizes.flatMap((prize) => (prize.type === 'asset' ? prize.asset : [])),
  ]);
  return [...assets]
    .map((asset) => ({ asset, amount: computeEscrow(prizes, rules, asset) }))
    .filter(({ amount }) => amount > 0n);
}

/** Returns the odds of `ticketCount` tickets if `draw` sells out. Fewer sales can be worse. */
export function computeOddsAtCap(draw: DrawDefinition, ticketCount: number): Odds {
  const { ticketCap } = draw.terms;
  checkArgument('ticketCount', defineInteger(0, ticketCap), ticketCount);
  const totalPrizeCoins = sumPrizes(listAwardedPrizes(draw, ticketCap), getDrawAsset(draw.rules));
  return {
    winProbability: computeWinProbability(draw, ticketCount, ticketCap),
    totalPrizeCoins,
    expectedCoins: (Number(totalPrizeCoins) * ticketCount) / ticketCap,
  };
}

/**
 * Returns the lowest odds of `ticketCount` further tickets, over all sales with which `draw` can still
 * settle. Show them before a purchase. Sales below a minimum ticket count end in a refund instead.
 */
export function computeLowestOdds(
  draw: DrawDefinition & Pick<Draw, 'ticketCount'>,
  ticketCount: number,
): LowestOdds {
  const { terms, rules } = draw;
  checkArgument('ticketCount', defineInteger(1, terms.ticketCap - draw.ticketCount), ticketCount);
  const [tiers, [minimum]] = [
    filterRules(rules, 'prize_tier'),
    filterRules(rules, 'min_ticket_count'),
  ];
  const minCount = countSampledTickets(
    draw,
    Math.max(draw.ticketCount + ticketCount, minimum?.ticketCount ?? 0),
  );
  const listPossibleCounts = (counts: number[]) => [
    terms.ticketCap,
    minCount,
    ...counts.filter((count) => count > minCount && count < terms.ticketCap),
  ];
  const listedCoins = sumPrizes(terms.prizes, getDrawAsset(rules));
  // Beyond these counts, the mean of `sumTierCoins` is monotonic.
  const exactCounts = Array.from({ length: MAX_WINNER_COUNT + 2 }, (_, count) => count);
  const { totalPrizeCoins, soldCount } = listPossibleCounts(exactCounts)
    .map((soldCount) => ({
      soldCount,
      totalPrizeCoins:
        soldCount < terms.prizes.length
          ? sumPrizes(terms.prizes.slice(0, soldCount), getDrawAsset(rules))
          : listedCoins + sumTierCoins(terms, tiers, soldCount),
    }))
    .reduce((lowest, other) =>
      other.totalPrizeCoins * BigInt(lowest.soldCount) <
      lowest.totalPrizeCoins * BigInt(other.soldCount)
        ? other
        : lowest,
    );
  const probabilities = listPossibleCounts(listCountsBeforeWins(terms, tiers)).map((soldCount) =>
    computeWinProbability(draw, ticketCount, soldCount),
  );
  return {
    winProbability: Math.min(...probabilities),
    totalPrizeCoins,
    expectedCoins: (Number(totalPrizeCoins) * ticketCount) / soldCount,
    soldCount,
  };
}

/**
 * Returns the coins that `tiers` pay at `soldCount` tickets. Above `MAX_WINNER_COUNT` it is a lower
 * bound, in which each winner of a share that needs rounding loses a whole coin.
 */
function sumTierCoins(terms: Draw['terms'], tiers: PrizeTier[], soldCount: number): bigint {
  if (soldCount <= MAX_WINNER_COUNT) {
    return listTierAwards(terms, tiers, soldCount).reduce(
      (sum, { winnerCount, amount }) => sum + BigInt(winnerCount) * amount,
      0n,
    );
  }
  const scale = BigInt(MAX_SHARE_PPM);
  let scaledCoins = 0n;
  for (const { winnerCount, amount, revenueSharePpm } of tiers) {
    const [ticketShare, unit] = [
      terms.ticketPrice * BigInt(revenueSharePpm),
      scale * BigInt(winnerCount),
    ];
    const roundingLoss = ticketShare % unit === 0n ? 0n : unit;
    scaledCoins += amount * unit + ticketShare * BigInt(soldCount) - roundingLoss;
  }
  return scaledCoins > 0n ? scaledCoins / scale : 0n;
}

/** Returns the sales after which the next ticket can add a valuable prize. The odds are lowest there. */
function listCountsBeforeWins(terms: Draw['terms'], tiers: PrizeTier[]): number[] {
  const counts = [...terms.prizes.keys()];
  let prizeCount = terms.prizes.length;
  for (const { winnerCount, revenueSharePpm } of tiers) {
    counts.push(prizeCount);
    prizeCount += winnerCount;
    const ticketShare = terms.ticketPrice * BigInt(revenueSharePpm);
    if (ticketShare > 0n)
      counts.push(Number((BigInt(winnerCount * MAX_SHARE_PPM) - 1n) / ticketShare));
  }
  return counts;
}

function computeWinProbability(draw: DrawDefinition, ticketCount: number, soldCount: number) {
  const prizes = listAwardedPrizes(draw, soldCount).filter(isValuablePrize);
  // Each prize goes to one of the tickets that have not won yet. Logarithms keep tiny odds precise.
  const logLossProbability = prizes.reduce(
    (sum, _, index) => sum + Math.log1p(-Math.min(ticketCount / (soldCount - index), 1)),
    0,
  );
  const maxProbability = ticketCount + prizes.length > soldCount ? 1 : 1 - Number.EPSILON;
  return Math.min(Math.abs(Math.expm1(logLossProbability)), maxProbability);
}
