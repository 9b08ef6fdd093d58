/**
 * The listings that were signed or sent on this device, whose versions its later transactions accept.
 *
 * Invariant: a transaction accepts no listing that is signed after it, so it cannot undo one. Losing
 * an entry risks only a `version_conflict`.
 */

import { bytesToNumberLE } from '@noble/curves/utils.js';
import { hexToBytes } from '@noble/hashes/utils.js';
import { WalletError } from '../errors.js';
import { checkArgument, HASH, type Hex } from '../schema/codec.js';
import {
  listPreconditions,
  MAX_ACCEPTED_VERSION_COUNT,
  type SignerId,
  type Transaction,
  type TransactionBody,
} from '../schema/transaction.js';
import { type CallOptions, waitForResult } from '../timing.js';
import { computeTransactionId } from './encoding.js';
import { areSignersEqual, describeBody } from './group.js';
import { loadVersions, storeVersions, type VersionRole } from './item-log.js';
import {
  copyPreconditionOptions,
  type ItemVersion,
  listRequiredPreconditions,
  type PreconditionOptions,
} from './preconditions.js';

type VersionOptions = PreconditionOptions & { salt?: number };

/** The versions of the newest listings of each item that a running call names, once the last such call has signed. */
const pendingVersions = new Map<string, Promise<bigint[]>>();

function formatKey(chainId: Hex, item: number): string {
  return `${chainId}/${item}`;
}

/** Returns the version of each item that the transaction `id` lists. */
export function getListingVersion(id: Hex): bigint {
  return bytesToNumberLE(hexToBytes(checkArgument('id', HASH, id)).subarray(0, 8));
}

function listListedItems(body: TransactionBody, signer?: SignerId): number[] {
  return describeBody(body).steps.flatMap(({ signer: owner, operation }) =>
    operation.type === 'list_item' &&
    typeof operation.item === 'number' &&
    (!signer || areSignersEqual(owner, signer))
      ? operation.item
      : [],
  );
}

/**
 * Records the listings of `signer` in `body`, and the versions that it accepts. It fails if an earlier
 * signature accepts the version of such a listing, since that transaction could then undo this one.
 */
export function recordSignedItems(chainId: Hex, body: TransactionBody, signer: SignerId): void {
  const items = listListedItems(body, signer);
  const versions = items.length > 0 ? [computeVersion(chainId, body)] : [];
  for (const item of items) {
    const hasRole = (role: VersionRole) =>
      loadVersions(chainId, item, role).some((other) => versions.includes(other));
    if (!hasRole('accepted') || hasRole('signed')) continue;
    const message = `a transaction that was signed earlier accepts the version of this listing of item ${item}, and could undo it; prepare the listing again`;
    throw new WalletError('unknown_version', message);
  }
  for (const item of items) storeVersions(chainId, item, 'signed', versions);
  const ownSteps = describeBody(body).steps.filter((step) => areSignersEqual(step.signer, signer));
  const ownKeys = listRequiredPreconditions(ownSteps, true);
  for (const entry of listPreconditions(body)) {
    // No listing has the version 0.
    if (entry.type !== 'item' || entry.versions.every((version) => version === 0n)) continue;
    if (ownKeys.some((key) => key.type === 'item' && key.item === entry.item))
      storeVersions(chainId, entry.item, 'accepted', entry.versions);
  }
}

/** Records the listings of all signers in `body`. */
export function recordSentListings(chainId: Hex, body: TransactionBody): void {
  for (const item of listListedItems(body))
    storeVersions(chainId, item, 'sent', [computeVersion(chainId, body)]);
}

/** Returns the versions of the newest recorded listings of `item`, oldest first. */
export function listOwnListings(chainId: Hex, item: number): bigint[] {
  return appendVersions(loadVersions(chainId, item, 'signed', 'sent'));
}

/** Returns whether `item` has a recorded listing, or a running call that may sign one. */
export function hasOwnListings(chainId: Hex, item: number): boolean {
  return pendingVersions.has(formatKey(chainId, item)) || listOwnListings(chainId, item).length > 0;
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
  if (items.length === 0) return result;
  const signedVersion = result.then(
    ({ body }) => computeVersion(chainId, body),
    () => undefined,
  );
  for (const item of items) {
    const key = formatKey(chainId, item);
    const versions = Promise.all([earlierListings, signedVersion]).then(([listings, version]) => {
      if (pendingVersions.get(key) === versions) pendingVersions.delete(key);
      return appendVersions(
        listings.get(item),
        listOwnListings(chainId, item).filter((other) => other === version),
      );
    });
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
