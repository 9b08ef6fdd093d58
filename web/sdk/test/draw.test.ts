/** What follows from the record of a draw. */

import { expect, test } from 'vitest';

import {
  computeLowestOdds,
  computeOddsAtCap,
  type Draw,
  type DrawRule,
  isDrawActive,
} from '../src/index.js';
import { Sampler } from '../src/crypto/sampler.js';

const DRAW: Draw = {
  creator: 0,
  terms: {
    name: 'Raffle',
    ticketPrice: 1n,
    ticketCap: 20_000_000,
    closeTimeMs: 1000n,
    prizes: [{ type: 'coins', amount: 5n }],
  },
  ticketCount: 19_999_999,
  purchaseCount: 9_999_999,
  ticketListHash: '00'.repeat(32),
  status: { type: 'open' },
  ticketListFormat: 'tree',
  statusHeight: 1,
  openTimeMs: 1,
  rules: [],
  deposit: 0n,
};

test('a draw is active until a block reaches its close time', () => {
  expect([999, 1000].map((timestampMs) => isDrawActive(DRAW, timestampMs))).toEqual([true, false]);
});

test.each<Partial<Draw>>([
  { ticketCount: 20_000_000 },
  { purchaseCount: 10_000_000 },
  { status: { type: 'cancelled' } },
])('a draw with %o is not active', (fields) => {
  expect(isDrawActive({ ...DRAW, ...fields }, 0)).toBe(false);
});

test.each([
  [0, 0],
  [1, 3 / 10],
  [2, 1 - (7 * 6) / (10 * 9)],
  [8, 1],
  [10, 1],
])('computes the odds of %i of 10 tickets at 3 prizes', (ticketCount, expectedProbability) => {
  const terms = {
    ...DRAW.terms,
    ticketPrice: 10n,
    ticketCap: 10,
    prizes: [{ type: 'item', id: 0 } as const],
  };
  const rules = [
    { type: 'prize_tier', winnerCount: 2, amount: 5n, revenueSharePpm: 510_000 } as const,
  ];
  const odds = computeOddsAtCap({ terms, rules }, ticketCount);
  expect(odds.winProbability).toBeCloseTo(expectedProbability, 12);
  expect(odds).toMatchObject({ totalPrizeCoins: 60n, expectedCoins: 6 * ticketCount });
});

function computeTierOdds(
  ticketCap: number,
  winnerCount: number,
  amount: bigint,
  ticketCount: number,
) {
  const rules = [{ type: 'prize_tier', winnerCount, amount, revenueSharePpm: 0 } as const];
  return computeOddsAtCap({ terms: { ...DRAW.terms, ticketCap }, rules }, ticketCount);
}

test('a prize of 0 coins is not a win', () => {
  expect(computeTierOdds(10, 9, 0n, 1).winProbability).toBeCloseTo(0.1, 12);
});

test('the probability is 1 only if a loss is impossible', () => {
  expect(computeTierOdds(200, 59, 1n, 140).winProbability).toBeLessThan(1);
  expect(computeTierOdds(200, 59, 1n, 141).winProbability).toBe(1);
});

test('the lowest odds count no tier that the sales may not reach', () => {
  const draw = {
    ticketCount: 0,
    terms: { ...DRAW.terms, ticketPrice: 100n, ticketCap: 10, prizes: [] },
    rules: [
      { type: 'prize_tier', winnerCount: 5, amount: 1n, revenueSharePpm: 0 },
      { type: 'prize_tier', winnerCount: 1, amount: 0n, revenueSharePpm: 900_000 },
    ] satisfies DrawRule[],
  };
  expect(computeOddsAtCap(draw, 5).expectedCoins).toBe(452.5);
  expect(computeLowestOdds(draw, 5)).toMatchObject({ expectedCoins: 5, soldCount: 5 });
  expect(computeLowestOdds({ ...draw, ticketCount: 1 }, 5).expectedCoins).toBe(452.5);
  const rules = [...draw.rules, { type: 'min_ticket_count', ticketCount: 6 } as const];
  expect(computeLowestOdds({ ...draw, rules }, 5).expectedCoins).toBe(452.5);
});

test('the lowest odds are those of the worst sales that are still possible', () => {
  const sampler = new Sampler('5a'.repeat(32));
  const pickValue = <T>(...values: T[]) =>
    values[Number(sampler.sampleBelow(BigInt(values.length)).value)] as T;
  for (let index = 0; index < 300; index++) {
    const rules = Array.from({ length: pickValue(1, 2, 4) }, (): DrawRule => ({
      type: 'prize_tier',
      winnerCount: pickValue(1, 2, 7),
      amount: pickValue(0n, 0n, 1n, 90n),
      revenueSharePpm: pickValue(0, 33_333, 250_000),
    }));
    const prizes = pickValue([], [0n], [0n, 4n, 0n, 50n]).map(
      (amount) => ({ type: 'coins', amount }) as const,
    );
    const terms = {
      ...DRAW.terms,
      prizes,
      ticketPrice: pickValue(0n, 1n, 3n, 100n),
      ticketCap: pickValue(32, 90),
    };
    const [soldCount, ticketCount] = [pickValue(0, 1, 20), pickValue(1, 2, 9)];
    const outcomes = [];
    for (let ticketCap = soldCount + ticketCount; ticketCap <= terms.ticketCap; ticketCap++)
      outcomes.push(computeOddsAtCap({ terms: { ...terms, ticketCap }, rules }, ticketCount));
    const odds = computeLowestOdds({ terms, rules, ticketCount: soldCount }, ticketCount);
    for (const field of ['winProbability', 'expectedCoins'] as const)
      expect(odds[field]).toBeCloseTo(Math.min(...outcomes.map((outcome) => outcome[field])), 9);
  }
});

test('the lowest odds of a large draw allow for the rounding of its shares', () => {
  const terms = { ...DRAW.terms, prizes: [], ticketCap: 40_000 };
  const rules = [
    { type: 'prize_tier', winnerCount: 10_000, amount: 0n, revenueSharePpm: 500_000 } as const,
  ];
  const { expectedCoins } = computeLowestOdds({ terms, rules, ticketCount: 39_000 }, 1);
  expect(expectedCoins).toBeLessThanOrEqual(10_000 / 39_999);
  expect(expectedCoins).toBeGreaterThan(0.24);
});
