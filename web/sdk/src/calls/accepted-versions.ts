/** The check of the item versions that another party's transaction accepts. */

import { WalletError } from '../errors.js';
import { ITEM_TABLE } from '../schema/proofs.js';
import { listPreconditions, type TransactionBody } from '../schema/transaction.js';
import type { CallOptions } from '../timing.js';
import { describeBody } from '../transaction/group.js';
import { listOwnListings } from '../transaction/own-listings.js';
import { listRequiredPreconditions } from '../transaction/preconditions.js';
import type { Reader } from './reader.js';

/** An unknown version may be that of a listing that the author of `body` will propose later. */
export async function checkAcceptedVersions(
  reader: Reader,
  body: TransactionBody,
  account: number,
  options: CallOptions,
): Promise<void> {
  // A key can act for the account after an earlier step has assigned it.
  const ownSteps = describeBody(body).steps.filter(
    ({ signer }) => signer.type === 'key' || signer.id === account,
  );
  const ownKeys = listRequiredPreconditions(ownSteps, true);
  for (const precondition of listPreconditions(body)) {
    if (precondition.type !== 'item') continue;
    const { item, versions } = precondition;
    if (!ownKeys.some((key) => key.type === 'item' && key.item === item)) continue;
    const findUnknownVersion = ({ version }: { version: bigint }) => {
      const knownVersions = [version, ...listOwnListings(reader.view.keys.chainId, item)];
      return versions.find((version) => !knownVersions.includes(version));
    };
    const { value } = await reader.getValue(
      ITEM_TABLE,
      item,
      options,
      (record) => findUnknownVersion(record) === undefined,
    );
    const version = findUnknownVersion(value);
    if (version === undefined) continue;
    const message = `the transaction accepts version ${version} of item ${item}; expected only its current version ${value.version}, or a listing that was signed on this device`;
    throw new WalletError('unknown_version', message);
  }
}
