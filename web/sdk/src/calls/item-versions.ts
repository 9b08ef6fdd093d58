/**
 * Reads the versions that a plain transfer, burn or draw leaves to the client.
 *
 * Each is read once. A second read, after a conflict, could accept an item that has left its owner and
 * returned.
 */

import { ClientError } from '../errors.js';
import type { Hex } from '../schema/codec.js';
import type { Item } from '../schema/ledger.js';
import { TABLES } from '../schema/proofs.js';
import { Semaphore } from '../semaphore.js';
import type { CallOptions } from '../timing.js';
import type { Step } from '../transaction/group.js';
import { hasOwnListings } from '../transaction/own-listings.js';
import { type ItemVersion, listRequiredPreconditions } from '../transaction/preconditions.js';
import type { Reader } from './reader.js';

const CONCURRENT_READ_COUNT = 64;

export interface ReadVersion {
  item: number;
  version: bigint;
}

/** Returns the items that `steps` give up, and that `itemVersions` lack. */
export function listUnversionedItems(
  steps: readonly Step[],
  itemVersions: readonly ItemVersion[] = [],
): number[] {
  return listRequiredPreconditions(steps, true)
    .flatMap((key) => (key.type === 'item' ? key.item : []))
    .filter((item) => itemVersions.every((entry) => entry.item !== item));
}

export function hasOwner({ owner }: Item, account: number): boolean {
  return owner.type === 'account' && owner.id === account;
}

/** Performs {@link readItems}, but waits for a node that lacks the block that gave one to `owner`. */
export async function readOwnedItems(
  reader: Reader,
  items: readonly number[],
  owner: number,
  options: CallOptions,
): Promise<Map<number, Item>> {
  const records = await readItems(reader, items, options);
  const isOwned = (record?: Item) => record !== undefined && hasOwner(record, owner);
  const readCurrentItem = async (item: number) => {
    try {
      records.set(item, (await reader.getRecord(TABLES.item, item, options, isOwned)).record);
    } catch (error) {
      if (!(error instanceof ClientError && error.code === 'not_found')) throw error;
    }
  };
  await Promise.all(items.filter((item) => !isOwned(records.get(item))).map(readCurrentItem));
  return records;
}

export function selectVersions(
  items: readonly number[],
  records: ReadonlyMap<number, Item>,
): ReadVersion[] {
  return items.map((item) => ({ item, version: records.get(item)?.version ?? 0n }));
}

/** Returns the read `versions` that a transaction states. Version 0 needs no precondition, unless a recorded listing can replace it. */
export function omitInitialVersions(chainId: Hex, versions: readonly ReadVersion[]): ReadVersion[] {
  return versions.filter(({ item, version }) => version !== 0n || hasOwnListings(chainId, item));
}

/** Reads those of `items` that exist, with one request for all that share a leaf. */
export async function readItems(
  reader: Reader,
  items: readonly number[],
  options: CallOptions,
): Promise<Map<number, Item>> {
  const [records, permits] = [new Map<number, Item>(), new Semaphore(CONCURRENT_READ_COUNT)];
  const firstIds = new Set(items.map((item) => item - (item % TABLES.item.recordsPerLeaf)));
  const readLeaf = async (firstId: number) => {
    const releasePermit = await permits.acquirePermit(options.signal);
    const { leaf } = await reader.findRecord(TABLES.item, firstId, options).finally(releasePermit);
    leaf?.forEach((record, offset) => records.set(firstId + offset, record));
  };
  await Promise.all([...firstIds].map(readLeaf));
  return records;
}
