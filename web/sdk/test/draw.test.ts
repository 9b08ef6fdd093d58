/** The rule for a draw that sells tickets. */

import { expect, test } from 'vitest';

import { type Draw, isDrawActive } from '../src/index.js';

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
