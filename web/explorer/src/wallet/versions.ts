/** The record versions that the visitor's transactions accept. */

import {
  type Client,
  describeBody,
  getListingVersion,
  type GroupStep,
  type Item,
  listRequiredPreconditions,
  MAX_ACCEPTED_VERSION_COUNT,
  type PreconditionOptions,
  type SignerId,
  type Verified,
  Wallet,
} from '@dervanta/sdk';

import { mayBeApplied, type Submission } from './submission-store.js';

/** The records that a transaction changes, as they were before the visitor confirmed it. */
export interface SeenRecords {
  items: (Verified<Item> & { id: number })[];
  recoveryVersions: { account: number; version: bigint }[];
}

function identifySigner(signer: GroupStep['signer']): SignerId {
  if (typeof signer === 'number') return { type: 'account', id: signer };
  if (typeof signer === 'string') return { type: 'key', publicKey: signer };
  return identifySigner(
    signer instanceof Wallet ? (signer.account ?? signer.publicKey) : signer.account,
  );
}

/** Reads the items that `steps` list or give up, and the accounts whose recovery they concern. */
export async function readRecords(client: Client, steps: GroupStep[]): Promise<SeenRecords> {
  const keys = listRequiredPreconditions(
    steps.map(({ signer, operation }) => ({ signer: identifySigner(signer), operation })),
    true,
  );
  const readItem = async (id: number) => ({ id, ...(await client.getItem(id)) });
  const readAccount = async (account: number) => ({
    account,
    version: (await client.getKeyHistory(account)).value.recoveryVersion,
  });
  const [items, recoveryVersions] = await Promise.all([
    Promise.all(keys.flatMap((key) => (key.type === 'item' ? readItem(key.item) : []))),
    Promise.all(keys.flatMap((key) => (key.type === 'recovery' ? readAccount(key.account) : []))),
  ]);
  return { items, recoveryVersions };
}

/**
 * Returns the versions of `records`, and those of the listings among `submissions` that can follow
 * them. A transaction of `steps` thus overrides such a listing in either order of arrival.
 */
export function selectVersions(
  { items, recoveryVersions }: SeenRecords,
  steps: GroupStep[],
  submissions: Submission[],
): PreconditionOptions {
  const itemVersions = items.map(({ id, height, value: { version } }) => {
    const listings = listReachableListings(id, version, height, submissions);
    const maxCount = MAX_ACCEPTED_VERSION_COUNT - 1;
    // No later cancellation could accept every one of them.
    if (listings.length >= maxCount && hasListing(steps, id))
      throw new Error(
        `${listings.length} listings of this item are pending. Wait for their outcome.`,
      );
    return { item: id, versions: [version, ...listings.slice(-maxCount)] };
  });
  return { itemVersions, recoveryVersions };
}

function hasListing(steps: Pick<GroupStep, 'operation'>[], item: number): boolean {
  return steps.some(({ operation }) => operation.type === 'list_item' && operation.item === item);
}

/** Returns the versions that `submissions` can give to `item`, which has `version` at `height`. */
export function listReachableListings(
  item: number,
  version: bigint,
  height: number,
  submissions: Submission[],
): bigint[] {
  const versions = [version];
  for (const {
    id,
    transaction: { body },
  } of submissions.filter(mayBeApplied)) {
    const { steps, preconditions } = describeBody(body);
    const isReachable = preconditions.some(
      (entry) =>
        entry.type === 'item' &&
        entry.item === item &&
        entry.versions.some((accepted) => versions.includes(accepted)),
    );
    if (isReachable && body.expiry > height && hasListing(steps, item))
      versions.push(getListingVersion(id));
  }
  return versions.slice(1);
}
