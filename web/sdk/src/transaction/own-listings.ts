/**
 * The listings that this process has signed or sent, whose versions its later transactions accept.
 *
 * Invariant: a transaction accepts no listing that is signed after it, so it cannot undo one. Losing
 * an entry risks only a `version_conflict`.
 */

import { bytesToNumberLE } from '@noble/curves/utils.js';
import { hexToBytes } from '@noble/hashes/utils.js';
import { checkArgument, HASH, type Hex } from '../schema/codec.js';
import {
  MAX_ACCEPTED_VERSION_COUNT,
  type SignerId,
  type Transaction,
  type TransactionBody,
} from '../schema/transaction.js';
import { type CallOptions, waitForResult } from '../timing.js';
import { computeTransactionId } from './encoding.js';
import { areSignersEqual, describeBody } from './group.js';
import {
  copyPreconditionOptions,
  type ItemVersion,
  type PreconditionOptions,
} from './preconditions.js';

const MAX_ITEM_COUNT = 100_000;

type VersionOptions = PreconditionOptions & { salt?: number };

/** The versions of each item's newest listings, oldest first. The least recently listed item is first. */
const listingVersions = new Map<string, bigint[]>();
/** The same for each item that a running call names, once the last such call has signed. */
const pendingVersions = new Map<string, Promise<bigint[]>>();

function formatKey(chainId: Hex, item: number): string {
  return `${chainId}/${item}`;
}

/** Returns the version of each item that the transaction `id` lists. */
export function getListingVersion(id: Hex): bigint {
  return bytesToNumberLE(hexToBytes(checkArgument('id', HASH, id)).subarray(0, 8));
}

/** Records the listings of `signer` in `body`, or those of all signers. */
export function recordListings(chainId: Hex, body: TransactionBody, signer?: SignerId): void {
  for (const { signer: owner, operation } of describeBody(body).steps) {
    if (operation.type !== 'list_item' || typeof operation.item !== 'number') continue;
    if (signer && !areSignersEqual(owner, signer)) continue;
    const key = formatKey(chainId, operation.item);
    const versions = appendVersions(listingVersions.get(key), [computeVersion(chainId, body)]);
    listingVersions.delete(key);
    listingVersions.set(key, versions);
    if (listingVersions.size <= MAX_ITEM_COUNT) continue;
    const [oldestKey = key] = listingVersions.keys();
    listingVersions.delete(oldestKey);
  }
}

/** Returns the versions of the recorded listings of `item`, oldest first. */
export function listOwnListings(chainId: Hex, item: number): bigint[] {
  return listingVersions.get(formatKey(chainId, item)) ?? [];
}

/** Returns whether `item` has a recorded listing, or a running call that may sign one. */
export function hasOwnListings(chainId: Hex, item: number): boolean {
  const key = formatKey(chainId, item);
  return listingVersions.has(key) || pendingVersions.has(key);
}

/** Returns `options.itemVersions`, in which each version has the listings that can follow it. */
export function addOwnListings(
  chainId: Hex,
  options: VersionOptions,
  listListings = (item: number) => listOwnListings(chainId, item),
): ItemVersion[] {
  return copyPreconditionOptions(options).itemVersions.map((entry) => {
    // An explicit salt requests the same body each time.
    if ('versions' in entry || options.salt !== undefined) return entry;
    const [{ item, version }, listings] = [entry, listListings(entry.item)];
    return { item, versions: [version, ...listings.slice(listings.indexOf(version) + 1)] };
  });
}

/**
 * Calls `sign` once the earlier calls for the same items have signed. Its versions include their
 * listings, and none of a call that starts later.
 */
export function signInCallOrder(
  chainId: Hex,
  options: VersionOptions & CallOptions,
  sign: (itemVersions: ItemVersion[]) => Promise<Transaction>,
): Promise<Transaction> {
  const items = options.itemVersions?.map(({ item }) => item) ?? [];
  const earlierListings = Promise.all(
    items.map(async (item) => {
      const recordedVersions = listOwnListings(chainId, item);
      const versions = appendVersions(
        recordedVersions,
        await pendingVersions.get(formatKey(chainId, item)),
      );
      return [item, versions] as const;
    }),
  ).then((entries) => new Map(entries));
  const result = waitForResult(earlierListings, options.signal).then((listings) =>
    sign(addOwnListings(chainId, options, (item) => listings.get(item) ?? [])),
  );
  for (const item of items) {
    const key = formatKey(chainId, item);
    const versions = Promise.all([earlierListings, result.catch(() => undefined)]).then(
      ([listings, transaction]) => {
        if (pendingVersions.get(key) === versions) pendingVersions.delete(key);
        const version = transaction && computeVersion(chainId, transaction.body);
        return appendVersions(
          listings.get(item),
          listOwnListings(chainId, item).filter((other) => other === version),
        );
      },
    );
    pendingVersions.set(key, versions);
  }
  return result;
}

function computeVersion(chainId: Hex, body: TransactionBody): bigint {
  return getListingVersion(computeTransactionId(chainId, body));
}

/** Leaves room for the version that the caller has read. */
function appendVersions(versions: bigint[] = [], newerVersions: bigint[] = []): bigint[] {
  return [...new Set([...versions, ...newerVersions])].slice(1 - MAX_ACCEPTED_VERSION_COUNT);
}
