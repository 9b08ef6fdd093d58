/** The editions that series have reserved, which the record of their collection does not count. */

import { ClientError } from '../errors.js';
import { defineList, defineRecord, U53 } from '../schema/codec.js';
import type { PrizeTable } from '../schema/market.js';
import { findRoot, MARKET_TABLES } from '../schema/market-proofs.js';
import { COLLECTION_TABLE } from '../schema/proofs.js';
import { Semaphore } from '../semaphore.js';
import type { CallOptions } from '../timing.js';
import type { Verified } from '../verify/proofs.js';
import type { Reader } from './reader.js';

/** Maximum number of tables that are proven for one collection. */
const MAX_PROVEN_TABLE_COUNT = 1000;
/** Number of the newest tables that are searched if no node lists the series. */
const MAX_SCANNED_TABLE_COUNT = 64;
const CONCURRENT_READ_COUNT = 64;
const RESERVING_SERIES = defineRecord<{ tables: number[] }>({
  tables: defineList(U53, MAX_PROVEN_TABLE_COUNT),
});

/** Returns an upper bound on the number of items that the collection `id` can still mint or reserve. */
export async function getMintableCount(
  reader: Reader,
  id: number,
  options: CallOptions,
): Promise<Verified<number>> {
  const { height, value } = await reader.getValue(COLLECTION_TABLE, id, options);
  const reservedCount = await fetchReservedCount(reader, id, options);
  return { height, value: Math.max(value.terms.supplyCap - value.mintedCount - reservedCount, 0) };
}

/**
 * Returns a proven lower bound on the reserved items of `collection`. A settlement turns a reservation
 * into an item, so call it after the read of the collection, or that item would count twice.
 */
export async function fetchReservedCount(
  reader: Reader,
  collection: number,
  options: CallOptions,
): Promise<number> {
  const permits = new Semaphore(CONCURRENT_READ_COUNT);
  const readTable = async (id: number) => {
    const releasePermit = await permits.acquirePermit(options.signal);
    return reader.findRecord(MARKET_TABLES.table, id, options).finally(releasePermit);
  };
  const lookups = await Promise.all(
    (await listCandidateTables(reader, collection, options)).map(readTable),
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

/** Returns the tables that a node names, or else the newest tables of the chain. */
async function listCandidateTables(
  reader: Reader,
  collection: number,
  { signal }: CallOptions,
): Promise<number[]> {
  const context = await reader.getRecentContext({ signal });
  const tableCount = findRoot(context, MARKET_TABLES.table)?.leafCount ?? 0;
  if (tableCount === 0) return [];
  const path = `collections/${collection}/series`;
  try {
    const { tables } = await reader.endpoints.readWithFailover(
      (node, attemptSignal) =>
        node.fetchJson(
          RESERVING_SERIES,
          { path, query: reader.view.getReadQuery() },
          attemptSignal,
        ),
      { signal },
    );
    return [...new Set(tables)];
  } catch (error) {
    if (!(error instanceof ClientError)) throw error;
    const length = Math.min(tableCount, MAX_SCANNED_TABLE_COUNT);
    return Array.from({ length }, (_, index) => tableCount - 1 - index);
  }
}
