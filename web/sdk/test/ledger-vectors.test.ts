/** Prechecks and effects, compared with what the ledger did with seeded random transactions. */

import { readFileSync } from 'node:fs';
import { expect, test } from 'vitest';

import { predictEffect, predictFailure } from '../src/calls/precheck.js';
import type { Reader } from '../src/calls/reader.js';
import { type AccountEffect, decodeTransaction, describeBody, type Item } from '../src/index.js';
import { ITEM_TABLE, type Table } from '../src/schema/proofs.js';

interface LedgerCase {
  transaction: string;
  height: number;
  prices: [spaceUnit: string, stateByte: string];
  /** The records before the transaction, by the path of their route. */
  records: Record<string, unknown>;
  failure: [code: string, operationIndex: number | null] | null;
  /** The difference between the states before and after it, for each account that signs. */
  changes: Record<string, unknown>;
}

const CASES = readFileSync(new URL('ledger-vectors.jsonl', import.meta.url), 'utf8')
  .trim()
  .split('\n')
  .map((line) => JSON.parse(line) as LedgerCase);

function findRecord<R>({ records }: LedgerCase, table: Table<R>, id: number): R | undefined {
  const json = records[table.getPath(id)];
  return json === undefined ? undefined : table.leaf.parse([json])[0];
}

function createReader(ledgerCase: LedgerCase): Reader {
  const { height, prices } = ledgerCase;
  const [spaceUnit, stateByte] = prices.map(BigInt);
  const context = {
    height,
    timestampMs: 1,
    confirmedTimeMs: 1,
    roundIntervalMs: 5000,
    prices: { spaceUnit, stateByte },
  };
  return {
    ...context,
    view: {
      nowMs: 1,
      highestHeight: height,
      keys: { genesis: { parameters: { networkDelayMs: 0 } } },
    },
    getRecentContext: () => Promise.resolve(context),
    findRecord: <R>(table: Table<R>, id: number) =>
      Promise.resolve({ record: findRecord(ledgerCase, table, id) }),
  } as unknown as Reader;
}

/** Returns `effect` in the form of the vectors, which have only the listings that differ. */
function describeEffect(effect: AccountEffect, findOwnItem: (id: unknown) => Item | undefined) {
  const listings = [
    ...effect.listings
      .filter(({ item, price }) => findOwnItem(item)?.price !== price)
      .map(({ item, price }) => [item, String(price)] as const),
    ...effect.unlistedItems.map((item) => [item, null] as const),
  ];
  const formatRecord = (id: number | { createdBy: number; count?: number }) =>
    typeof id === 'number' ? String(id) : `${id.count ?? 1} of step ${id.createdBy}`;
  return {
    coins: String(effect.coins),
    given: [...effect.givenItems, ...effect.givenMints].map(formatRecord),
    received: [...effect.receivedItems, ...effect.receivedMints].map(formatRecord),
    listings: Object.fromEntries(listings.map(([item, price]) => [formatRecord(item), price])),
    tickets: effect.tickets
      .map(({ draw, ticketCount }) => `${ticketCount} in ${formatRecord(draw)}`)
      .sort(),
    public_key: effect.publicKey,
    recovery_key: effect.recoveryKey,
  };
}

test('predicts the outcome of each transaction', async () => {
  for (const ledgerCase of CASES) {
    const { body } = decodeTransaction(ledgerCase.transaction);
    const scope = { checkKey: () => true, isSimulated: true };
    const failure = await predictFailure(createReader(ledgerCase), body, scope, {});
    // A receipt has the index of an operation only if there are several.
    const index = describeBody(body).steps.length > 1 ? failure?.operationIndex : null;
    expect(failure ? [failure.code, index] : null, ledgerCase.transaction).toEqual(
      ledgerCase.failure,
    );
  }
  expect(new Set(CASES.map(({ failure }) => failure?.[0])).size).toBeGreaterThan(20);
});

test('shows each signer what the ledger then does', async () => {
  let effectCount = 0;
  for (const ledgerCase of CASES) {
    const { body } = decodeTransaction(ledgerCase.transaction);
    for (const [key, expected] of Object.entries(ledgerCase.changes)) {
      const account = Number(key);
      function findOwnItem(id: unknown) {
        const item = typeof id === 'number' ? findRecord(ledgerCase, ITEM_TABLE, id) : undefined;
        return item?.owner.type === 'account' && item.owner.id === account ? item : undefined;
      }
      const effect = await predictEffect(createReader(ledgerCase), body, account, {});
      const isPublicSeller = describeBody(body).steps.some(
        ({ operation }) =>
          operation.type === 'buy_item' && findOwnItem(operation.item)?.price === operation.price,
      );
      if (!effect && isPublicSeller) continue;
      expect(effect && describeEffect(effect, findOwnItem), ledgerCase.transaction).toEqual(
        expected,
      );
      effectCount++;
    }
  }
  expect(effectCount).toBeGreaterThan(200);
});
