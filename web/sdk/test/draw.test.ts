/** What follows from the record of a draw. */

import { expect, test } from 'vitest';

import { computeOddsAtCap, type Draw, isDrawActive } from '../src/index.js';
import { computeDepositBytePrice } from '../src/transaction/fees.js';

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

test('the price of a deposit follows the size of the state', () => {
  const parameters = { stateBytePrice: 3n, maxStateBytes: 1000n };
  const prices = [0, 500, 999, 1001].map((bytes) => computeDepositBytePrice(bytes, parameters));
  expect(prices).toEqual([3n, 12n, 196_608n, 196_608n]);
});
