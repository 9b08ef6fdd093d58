/** Predictions of expiries, grant limits, repeated plays and the surcharge of item prizes. */

import { expect, test } from 'vitest';

import { predictFailure } from '../src/calls/precheck.js';
import type { Reader } from '../src/calls/reader.js';
import { ClientError } from '../src/errors.js';
import {
  buildPlay,
  getExpiryStatus,
  type Operation,
  type PrizeTable,
  type TransactionBody,
} from '../src/index.js';
import { computeRequestDigest } from '../src/transaction/channel-log.js';
import { quoteBody } from '../src/transaction/fees.js';

const [CONFIRMED_TIME_MS, TIMESTAMP_MS, ROUND_INTERVAL_MS] = [10_000, 90_000, 1000];
const PRICES = { spaceUnit: 1n, stateByte: 1n };
const PUBLIC_KEY = '11'.repeat(32);
const TABLE = {
  terms: {
    price: 1n,
    outcomes: [5, 6].map((collection) => ({ weight: 3, prize: { type: 'edition', collection } })),
  },
  remainingCounts: [2, 3],
} as PrizeTable;

/** Account 0 has 32 grants, of which an index lists `listedCount`. Without that, there is no index. */
function createReader(listedCount?: number, confirmedTimeMs = CONFIRMED_TIME_MS) {
  const records: Record<string, unknown> = {
    'accounts/0': { publicKey: PUBLIC_KEY, balance: 9999n },
    'accounts/0/grant-status': { version: 0n, minGrant: 0, liveCount: 32, createdCount: 32 },
  };
  const context = {
    height: 9,
    timestampMs: TIMESTAMP_MS,
    confirmedTimeMs,
    roundIntervalMs: ROUND_INTERVAL_MS,
    prices: PRICES,
    extension: { roots: [] },
  };
  const readPage = () =>
    listedCount === undefined
      ? Promise.reject(new ClientError('exhausted', 'no node has an index'))
      : Promise.resolve({
          height: 9,
          entries: Array.from({ length: listedCount }),
          nextCursor: null,
        });
  return {
    ...context,
    view: { nowMs: 1, highestHeight: 9, keys: { genesis: { parameters: { networkDelayMs: 0 } } } },
    endpoints: { readWithFailover: readPage },
    getRecentContext: () => Promise.resolve(context),
    findRecord: (table: { getPath(id: number): string }, id: number) =>
      Promise.resolve({ record: records[table.getPath(id)] }),
  } as unknown as Reader;
}

function createBody(operation: Operation): TransactionBody {
  return { sender: 0, expiry: 10, salt: 0, maxFee: 9999n, operation, extensions: [] };
}

async function predictGrant(reader: Reader, expiryTimeMs: number) {
  const terms = { publicKey: PUBLIC_KEY, expiryTimeMs, budgets: [], counterparties: [] };
  const body = createBody({ type: 'create_grant', ...terms, permissions: ['play'], version: 0n });
  return (await predictFailure(reader, body, { checkKey: () => true, isSimulated: true }, {}))
    ?.code;
}

test('an expiry is final only by the confirmed time', async () => {
  const times = { timestampMs: 20, confirmedTimeMs: 10 };
  expect([10, 11, 20, 21, null].map((timeMs) => getExpiryStatus(timeMs, times))).toEqual([
    'expired',
    'suspended',
    'suspended',
    'unexpired',
    'unexpired',
  ]);
  expect(await predictGrant(createReader(), TIMESTAMP_MS)).toBe('sales_suspended');
  expect(await predictGrant(createReader(), CONFIRMED_TIME_MS)).toBe('expiry_time_passed');
});

test.each([
  [31, CONFIRMED_TIME_MS, undefined],
  [32, CONFIRMED_TIME_MS, 'grant_limit_exceeded'],
  [undefined, CONFIRMED_TIME_MS, undefined],
  [undefined, TIMESTAMP_MS, 'grant_limit_exceeded'],
])(
  'predicts for %s unexpired grants at the confirmed time %i: %s',
  async (listedCount, confirmedTimeMs, expected) => {
    const reader = createReader(listedCount, confirmedTimeMs);
    expect(await predictGrant(reader, 2 ** 50)).toBe(expected);
  },
);

test('a play remains the same entry of an ordered list with another bound', () => {
  const play = { ...buildPlay(0, TABLE, 0), asset: 0 };
  const [digest, ...others] = [{}, { minStock: { outcomeIndex: 0, count: 2 } }, { count: 2 }].map(
    (change) => computeRequestDigest(createBody({ ...play, ...change })),
  );
  expect(others.map((other) => other === digest)).toEqual([true, false]);
});

test('item prizes have a surcharge, which leaves the maximum fee of a salted call unchanged', () => {
  const prizes = Array.from({ length: 100 }, (_, id) => ({ type: 'item', id }) as const);
  const body = createBody({
    type: 'create_draw',
    name: '',
    ticketPrice: 1n,
    ticketCap: 100,
    closeTimeMs: 1n,
    prizes,
  });
  const quoteDraw = (fixedPrices?: typeof PRICES, omitsPrizeSurcharge = false) =>
    quoteBody(body, {
      height: 9,
      roundIntervalMs: ROUND_INTERVAL_MS,
      prices: fixedPrices ?? PRICES,
      omitsPrizeSurcharge,
      fixedPrices,
    });
  expect(quoteDraw().fee - quoteDraw(undefined, true).fee).toBe(99n);
  // This is the default maximum of the SDK of version 4.
  expect(quoteDraw(PRICES).maxFee).toBe(5836n);
  const { fee, maxFee } = quoteDraw({ spaceUnit: 1n, stateByte: 0n });
  expect(maxFee).toBeGreaterThan(fee);
});
