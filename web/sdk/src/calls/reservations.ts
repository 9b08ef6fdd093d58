/** The editions that series have reserved, which the record of their collection does not count. */

import { ClientError } from '../errors.js';
import { MAX_PAGE_SIZE } from '../paged-list.js';
import type { PrizeTable } from '../schema/market.js';
import { findRoot, MARKET_TABLES } from '../schema/market-proofs.js';
import { COLLECTION_TABLE } from '../schema/proofs.js';
import type { CallOptions } from '../timing.js';
import { UnverifiedReader } from '../unverified.js';
import type { Verified } from '../verify/proofs.js';
import type { Reader } from './reader.js';

/** Maximum number of tables that are proven for one collection. */
const MAX_PROVEN_TABLE_COUNT = 64;
/** Maximum number of an issuer's open tables that are searched. */
const MAX_LISTED_TABLE_COUNT = 5 * MAX_PAGE_SIZE;

/** Returns an upper bound on the number of items that the collection `id` can still mint or reserve. */
export async function getMintableCount(
  reader: Reader,
  id: number,
  options: CallOptions,
): Promise<Verified<number>> {
  const { height, value } = await reader.getValue(COLLECTION_TABLE, id, options);
  const reservedCount = await fetchReservedCount(reader, id, value.issuer, options);
  return { height, value: Math.max(value.terms.supplyCap - value.mintedCount - reservedCount, 0) };
}

/**
 * Returns a proven lower bound on the reserved items of `collection`. A settlement turns a reservation
 * into an item, so call it after the read of the collection, or that item would count twice.
 */
export async function fetchReservedCount(
  reader: Reader,
  collection: number,
  issuer: number,
  options: CallOptions,
): Promise<number> {
  const ids = await listCandidateTables(reader, collection, issuer, options);
  const lookups = await Promise.all(
    ids.map((id) => reader.findRecord(MARKET_TABLES.table, id, options)),
  );
  return lookups.reduce(
    (sum, { record }) => sum + (record ? countReservedItems(record, collection) : 0),
    0,
  );
}

function countReservedItems(
  { status, terms, remainingCounts }: PrizeTable,
  collection: number,
): number {
  if (status !== 'open') return 0;
  return remainingCounts.reduce((sum, count, index) => {
    const prize = terms.outcomes[index]?.prize;
    return prize?.type === 'edition' && prize.collection === collection ? sum + count : sum;
  }, 0);
}

/** Returns the tables that an index names, or without one the newest tables of the chain. */
async function listCandidateTables(
  reader: Reader,
  collection: number,
  creator: number,
  { signal }: CallOptions,
): Promise<number[]> {
  const context = await reader.getRecentContext({ signal });
  const tableCount = findRoot(context, MARKET_TABLES.table)?.leafCount ?? 0;
  if (tableCount === 0) return [];
  const filter = { creator, status: 'open', limit: MAX_PAGE_SIZE, signal } as const;
  const ids = new Set<number>();
  let listedCount = 0;
  try {
    for await (const table of new UnverifiedReader(reader.view, reader.endpoints).listPrizeTables(
      filter,
    )) {
      if (countReservedItems(table, collection) > 0) ids.add(table.id);
      if (ids.size === MAX_PROVEN_TABLE_COUNT || ++listedCount === MAX_LISTED_TABLE_COUNT) break;
    }
    return [...ids];
  } catch (error) {
    if (!(error instanceof ClientError)) throw error;
    const length = Math.min(tableCount, MAX_PROVEN_TABLE_COUNT);
    return Array.from({ length }, (_, index) => tableCount - 1 - index);
  }
}
