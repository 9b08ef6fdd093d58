/** The supply that tables have reserved, which the record of its collection or asset does not count. */

import { ClientError } from '../errors.js';
import { defineList, defineRecord, U53 } from '../schema/codec.js';
import type { PrizeTable } from '../schema/market.js';
import { findRoot, MARKET_TABLES } from '../schema/market-proofs.js';
import { COLLECTION_TABLE } from '../schema/proofs.js';
import { Semaphore } from '../semaphore.js';
import type { CallOptions } from '../timing.js';
import type { PrizeSource } from '../transaction/simulated-state.js';
import type { Verified } from '../verify/proofs.js';
import type { Reader } from './reader.js';

/** Maximum number of tables that are proven for one source. */
const MAX_PROVEN_TABLE_COUNT = 1000;
/** Number of the newest tables that are searched if no node lists the reservations. */
const MAX_SCANNED_TABLE_COUNT = 64;
const CONCURRENT_READ_COUNT = 64;
const RESERVING_TABLES = defineRecord<{ tables: number[] }>({
  tables: defineList(U53, MAX_PROVEN_TABLE_COUNT),
});

/** Returns an upper bound on the number of items that the collection `id` can still mint or reserve. */
export async function getMintableCount(
  reader: Reader,
  id: number,
  options: CallOptions,
): Promise<Verified<number>> {
  const { height, value } = await reader.getValue(COLLECTION_TABLE, id, options);
  const tables = await fetchReservingTables(reader, { kind: 'collection', id }, options);
  const reservedCount = countReservedItems(tables, id);
  return { height, value: Math.max(value.terms.supplyCap - value.mintedCount - reservedCount, 0) };
}

/**
 * Returns proven tables that may reserve supply of `source`. A settlement turns a reservation into
 * supply, so call it after the read of the source, or that supply would count twice.
 */
export async function fetchReservingTables(
  reader: Reader,
  source: PrizeSource,
  options: CallOptions,
): Promise<[number, PrizeTable][]> {
  const permits = new Semaphore(CONCURRENT_READ_COUNT);
  const readTable = async (id: number): Promise<[number, PrizeTable][]> => {
    const releasePermit = await permits.acquirePermit(options.signal);
    const lookup = reader.findRecord(MARKET_TABLES.table, id, options);
    const { record } = await lookup.finally(releasePermit);
    return record ? [[id, record]] : [];
  };
  const ids = await listCandidateTables(reader, source, options);
  return (await Promise.all(ids.map(readTable))).flat();
}

/** Returns the number of items of `collection` that the open series among `tables` have reserved. */
export function countReservedItems(tables: [number, PrizeTable][], collection: number): number {
  const counts = tables.flatMap(([, { status, terms, remainingCounts }]) =>
    remainingCounts.filter((_, index) => {
      const prize = terms.outcomes[index]?.prize;
      return status === 'open' && prize?.type === 'edition' && prize.collection === collection;
    }),
  );
  return counts.reduce((sum, count) => sum + count, 0);
}

/** Returns the tables that a node names, or else the newest tables of the chain. */
async function listCandidateTables(
  reader: Reader,
  { kind, id }: PrizeSource,
  { signal }: CallOptions,
): Promise<number[]> {
  const context = await reader.getRecentContext({ signal });
  const tableCount = findRoot(context, MARKET_TABLES.table)?.leafCount ?? 0;
  if (tableCount === 0) return [];
  const path = `${kind}s/${id}/reservations`;
  try {
    const { tables } = await reader.endpoints.readWithFailover(
      (node, attemptSignal) =>
        node.fetchJson(
          RESERVING_TABLES,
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
