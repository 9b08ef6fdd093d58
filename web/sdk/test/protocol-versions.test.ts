/** The predictions that differ between protocol versions 4 and 5. */

import { expect, test } from 'vitest';

import { predictFailure } from '../src/calls/precheck.js';
import type { Reader } from '../src/calls/reader.js';
import { adaptMinStocks } from '../src/calls/tied-prizes.js';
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
function createReader(
  protocolVersion: number,
  listedCount?: number,
  confirmedTimeMs = CONFIRMED_TIME_MS,
) {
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
    protocolVersion,
    extension: { roots: [{ kind: 3, root: { leafCount: protocolVersion - 4 } }] },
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
    findPlayableTable: () => Promise.resolve({ record: TABLE }),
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
  expect(await predictGrant(createReader(4), TIMESTAMP_MS)).toBe('expiry_time_passed');
  expect(await predictGrant(createReader(5), TIMESTAMP_MS)).toBe('sales_suspended');
  expect(await predictGrant(createReader(5), CONFIRMED_TIME_MS)).toBe('expiry_time_passed');
});

test.each([
  [4, 31, CONFIRMED_TIME_MS, 'grant_limit_exceeded'],
  [5, 31, CONFIRMED_TIME_MS, undefined],
  [5, 32, CONFIRMED_TIME_MS, 'grant_limit_exceeded'],
  [5, undefined, CONFIRMED_TIME_MS, undefined],
  [5, undefined, TIMESTAMP_MS, 'grant_limit_exceeded'],
])(
  'version %i with %s unexpired grants at the confirmed time %i predicts %s',
  async (version, listedCount, confirmedTimeMs, expected) => {
    const reader = createReader(version, listedCount, confirmedTimeMs);
    expect(await predictGrant(reader, 2 ** 50)).toBe(expected);
  },
);

test('version 4 gets a bound over the first tied prize, unless the stock has fallen', async () => {
  const adaptStock = async (version: number, remainingCounts: number[], salt?: number) => {
    const operation = buildPlay(0, { ...TABLE, remainingCounts }, 0);
    const plan = { steps: [{ signer: { type: 'account', id: 0 } as const, operation }] };
    return (await adaptMinStocks(createReader(version), plan, { salt })).steps[0]?.operation;
  };
  expect(await adaptStock(5, [2, 3])).toMatchObject({ minStock: { outcomeIndex: 128, count: 5 } });
  expect(await adaptStock(4, [2, 3])).toMatchObject({ minStock: { outcomeIndex: 0, count: 2 } });
  expect(await adaptStock(4, [3, 3])).toMatchObject({ minStock: { outcomeIndex: 128, count: 6 } });
  await expect(adaptStock(4, [2, 3], 1)).rejects.toThrow('findTopPrizeStock(table, 4)');
});

test('a play remains the same entry of an ordered list with the bound of version 4', () => {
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
  const quoteDraw = (protocolVersion: number, fixedPrices?: typeof PRICES) =>
    quoteBody(body, {
      height: 9,
      roundIntervalMs: ROUND_INTERVAL_MS,
      prices: fixedPrices ?? PRICES,
      protocolVersion,
      fixedPrices,
    });
  expect(quoteDraw(5).fee - quoteDraw(4).fee).toBe(99n);
  // Version 5 can activate while the transaction is pending.
  expect(quoteDraw(4).maxFee).toBe(quoteDraw(5).maxFee);
  // This is the default maximum of the SDK of version 4.
  expect(quoteDraw(5, PRICES).maxFee).toBe(5836n);
  const { fee, maxFee } = quoteDraw(5, { spaceUnit: 1n, stateByte: 0n });
  expect(maxFee).toBeGreaterThan(fee);
});
