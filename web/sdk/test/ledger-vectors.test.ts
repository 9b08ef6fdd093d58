/** Prechecks and effects, compared with what the ledger did with seeded random transactions. */

import { readFileSync } from 'node:fs';
import { expect, test } from 'vitest';

import {
  fetchPurchasedDraws,
  predictEffect,
  predictFailure,
  predictMeteredBytes,
} from '../src/calls/precheck.js';
import type { Reader } from '../src/calls/reader.js';
import {
  type AccountEffect,
  computeShare,
  decodeTransaction,
  describeBody,
  findListing,
  type Item,
} from '../src/index.js';
import { parseJson } from '../src/schema/codec.js';
import { MARKET_TABLES, type MarketTable } from '../src/schema/market-proofs.js';
import { ITEM_TABLE, type Table } from '../src/schema/proofs.js';
import { OPERATION } from '../src/schema/operation.js';
import { measureTransaction, quoteBody } from '../src/transaction/fees.js';
import { findFormError } from '../src/transaction/form.js';

interface Changes {
  coins: string;
  assets: Record<string, string>;
}

interface LedgerCase {
  transaction: string;
  /** The first operation as the API serves it, if it uses the market. */
  operation?: unknown;
  height: number;
  grant_count: number;
  fee: string;
  prices: [spaceUnit: string, stateByte: string];
  /** The records before the transaction, by the path of their route. */
  records: Record<string, unknown>;
  failure: [code: string, operationIndex: number | null] | null;
  /** The difference between the states before and after it, for each account that signs. */
  changes: Record<string, Changes>;
}

const ROUND_INTERVAL_MS = 1000;
const cases = readFileSync(new URL('ledger-vectors.jsonl', import.meta.url), 'utf8')
  .trim()
  .split('\n')
  .map((line) => parseJson({ parse: (json) => json as LedgerCase }, line));

function findRecord<R>(
  { records }: LedgerCase,
  table: Table<R> | MarketTable<R>,
  id: number,
): R | undefined {
  const json = records[table.getPath(id)];
  return json === undefined ? undefined : table.leaf.parse([json])[0];
}

function createReader(ledgerCase: LedgerCase): Reader {
  const { height, prices } = ledgerCase;
  const [spaceUnit, stateByte] = prices.map(BigInt);
  const context = {
    height,
    timestampMs: height * ROUND_INTERVAL_MS,
    confirmedTimeMs: height * ROUND_INTERVAL_MS,
    roundIntervalMs: ROUND_INTERVAL_MS,
    extension: {
      roots: [{ kind: MARKET_TABLES.grant.rootKind, root: { leafCount: ledgerCase.grant_count } }],
    },
    prices: { spaceUnit, stateByte },
  };
  const lookUpRecord = <R>(table: Table<R> | MarketTable<R>, id: number) =>
    Promise.resolve({ record: findRecord(ledgerCase, table, id) });
  return {
    ...context,
    view: {
      nowMs: 1,
      highestHeight: height,
      keys: { genesis: { parameters: { networkDelayMs: 0 } } },
    },
    getRecentContext: () => Promise.resolve(context),
    findRecord: lookUpRecord,
    // The pending plays of a case are in its own block.
    findPlayableTable: (id: number) => lookUpRecord(MARKET_TABLES.table, id),
    findPlayRandomness: () => Promise.resolve(undefined),
  } as unknown as Reader;
}

/** Returns `effect` in the form of the vectors, which have only the listings that differ. */
function describeEffect(effect: AccountEffect, findOwnItem: (id: unknown) => Item | undefined) {
  const listings = [
    ...effect.listings
      .filter(({ item, asset, price }) => asset === undefined && findOwnItem(item)?.price !== price)
      .map(({ item, price }) => [item, price] as const),
    ...effect.unlistedItems.map((item) => [item, null] as const),
  ];
  const marketListings = effect.listings.filter(({ asset }) => asset !== undefined);
  const formatRecord = (id: number | { createdBy: number; count?: number }) =>
    typeof id === 'number' ? String(id) : `${id.count ?? 1} of step ${id.createdBy}`;
  return {
    coins: String(effect.coins),
    assets: Object.fromEntries(
      effect.assets.map(({ asset, amount }) => [formatRecord(asset), String(amount)]),
    ),
    plays: effect.plays.map(({ count }) => count),
    given: [...effect.givenItems, ...effect.givenMints].map(formatRecord),
    received: [...effect.receivedItems, ...effect.receivedMints].map(formatRecord),
    listings: Object.fromEntries(
      listings.map(([item, price]) => [formatRecord(item), price?.toString() ?? null]),
    ),
    market_listings: Object.fromEntries(
      marketListings.map(({ item, price }) => [formatRecord(item), String(price)]),
    ),
    tickets: effect.tickets
      .map(({ draw, ticketCount }) => `${ticketCount} in ${formatRecord(draw)}`)
      .sort(),
    public_key: effect.publicKey,
    recovery_key: effect.recoveryKey,
  };
}

test('predicts the outcome of each transaction', async () => {
  for (const ledgerCase of cases) {
    const { body } = decodeTransaction(ledgerCase.transaction);
    const scope = { checkKey: () => true, isSimulated: true };
    const failure = await predictFailure(createReader(ledgerCase), body, scope, {});
    // A receipt has the index of an operation only if there are several.
    const index = describeBody(body).steps.length > 1 ? failure?.operationIndex : null;
    expect(failure ? [failure.code, index] : null, ledgerCase.transaction).toEqual(
      ledgerCase.failure,
    );
  }
  expect(new Set(cases.map(({ failure }) => failure?.[0])).size).toBeGreaterThan(33);
});

test('accepts the form of each transaction, and parses its JSON', () => {
  for (const { transaction, operation: json } of cases) {
    const { body } = decodeTransaction(transaction);
    expect(findFormError(body), transaction).toBeUndefined();
    if (json) expect(OPERATION.parse(json)).toEqual(body.operation);
  }
});

test('quotes the fee that each applied transaction pays', async () => {
  for (const ledgerCase of cases.filter(({ failure }) => !failure)) {
    const [{ body }, reader] = [
      decodeTransaction(ledgerCase.transaction),
      createReader(ledgerCase),
    ];
    const { fee, maxFee } = quoteBody(
      body,
      await reader.getRecentContext({}),
      await fetchPurchasedDraws(reader, body, {}),
      await predictMeteredBytes(reader, body, {}),
    );
    // A quote assumes the default maximum fee, whose encoding can be shorter by less than a unit of space.
    const isSameSize =
      Math.ceil(measureTransaction(body) / 64) ===
      Math.ceil(measureTransaction({ ...body, maxFee }) / 64);
    if (isSameSize) expect(String(fee), ledgerCase.transaction).toBe(ledgerCase.fee);
    expect(maxFee).toBeGreaterThanOrEqual(BigInt(ledgerCase.fee));
  }
});

/**
 * Returns the ledger's `changes` after the worst that others can do first: each seller lists again without
 * its commission, and each offer is filled until only the step that cancels it finds an item.
 */
function removeUnboundCredits(ledgerCase: LedgerCase, account: number, changes: Changes): Changes {
  const operations = describeBody(decodeTransaction(ledgerCase.transaction).body).steps.map(
    ({ operation }) => operation,
  );
  const amounts = new Map(
    Object.entries({ ...changes.assets, 0: changes.coins }).map(([key, text]) => [
      key,
      BigInt(text),
    ]),
  );
  const removeCredit = (asset: number, amount: bigint) =>
    amounts.set(String(asset), (amounts.get(String(asset)) ?? 0n) - amount);
  for (const [index, operation] of operations.entries()) {
    const earlierOperations = operations.slice(0, index);
    if (operation.type === 'cancel_offer' && typeof operation.offer === 'number') {
      const offer = findRecord(ledgerCase, MARKET_TABLES.offer, operation.offer);
      const saleCount = earlierOperations.filter(
        (other) => other.type === 'accept_offer' && other.offer === operation.offer,
      ).length;
      if (offer?.bidder === account)
        removeCredit(
          offer.terms.asset,
          offer.terms.price * BigInt(offer.remainingQuantity - saleCount - 1),
        );
    }
    if (operation.type !== 'buy_item' || typeof operation.item !== 'number') continue;
    if (
      earlierOperations.some((other) => other.type === 'list_item' && other.item === operation.item)
    )
      continue;
    const listing = findRecord(ledgerCase, ITEM_TABLE, operation.item)?.listing;
    if (listing?.commission?.recipient === account)
      removeCredit(listing.asset, computeShare(listing.price, listing.commission.sharePpm));
  }
  const assets = [...amounts].filter(([key, amount]) => key !== '0' && amount !== 0n);
  return {
    ...changes,
    coins: String(amounts.get('0')),
    assets: Object.fromEntries(assets.map(([key, amount]) => [key, String(amount)])),
  };
}

test('shows each signer what the ledger then does, less what others can still remove', async () => {
  let effectCount = 0;
  for (const ledgerCase of cases) {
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
          operation.type === 'buy_item' &&
          findListing(findOwnItem(operation.item) ?? { price: null })?.price === operation.price,
      );
      const isPublicTrader = describeBody(body).steps.some(
        ({ operation }) =>
          (operation.type === 'accept_offer' &&
            typeof operation.offer === 'number' &&
            findRecord(ledgerCase, MARKET_TABLES.offer, operation.offer)?.bidder === account) ||
          (operation.type === 'play' &&
            typeof operation.table === 'number' &&
            findRecord(ledgerCase, MARKET_TABLES.table, operation.table)?.creator === account),
      );
      const isRequester = describeBody(body).steps.some(
        ({ signer }) => signer.type === 'account' && signer.id === account,
      );
      if (!effect && (isPublicSeller || (isPublicTrader && isRequester))) continue;
      expect(effect && describeEffect(effect, findOwnItem), ledgerCase.transaction).toEqual(
        removeUnboundCredits(ledgerCase, account, expected),
      );
      effectCount++;
    }
  }
  expect(effectCount).toBeGreaterThan(200);
});
