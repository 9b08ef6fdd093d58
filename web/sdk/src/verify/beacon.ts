/** Verification of a beacon and of the selection of its group. */

import { isSignatureValid } from '../crypto/bls.js';
import { encodeBigEndian, hashBytes, hashParts } from '../crypto/hash.js';
import { Sampler } from '../crypto/sampler.js';
import { VerificationError } from '../errors.js';
import type { Beacon, GroupKey } from '../schema/chain.js';
import type { Hex } from '../schema/codec.js';
import { createUntrustedGroupError } from './key-history.js';

/** How the previous beacon selects the group that signs a beacon. */
export interface GroupSelection {
  /** SHA-256 of the previous beacon. */
  previousRandomness: Hex;
  /** Seed of the sampler, derived from `previousRandomness`. */
  seed: Hex;
  /** Number of groups that were active. */
  activeGroupCount: number;
  /** Index of the selected group among them, in ascending order of ID. */
  groupIndex: number;
}

/** A beacon that the selected group signed, with the intermediate values of the check. */
export interface VerifiedBeacon extends Beacon {
  selection: GroupSelection;
  /** The signed message: SHA-256 of the chain ID, the height and the previous beacon. */
  message: Hex;
}

/** Returns the height after whose block the signer of the beacon of `height` is selected. */
export function getBeaconKeyHeight(height: number): number {
  return Math.max(height - 2, 0);
}

/**
 * Checks that the group that the previous beacon selects signed `beacon`. `groups` are the keys of
 * {@link getBeaconKeyHeight}. The message covers the previous beacon, which needs no check itself.
 */
export function verifyBeacon(chainId: Hex, groups: GroupKey[], beacon: Beacon): VerifiedBeacon {
  const { height, signature, previousSignature, groupId } = beacon;
  const checkField = (field: string, isValid: boolean) => {
    if (isValid) return;
    const message = `the beacon at height ${height} has an invalid ${field}`;
    throw new VerificationError('invalid_beacon', message);
  };
  checkField('height', height > 0);
  checkField(
    'previous_signature',
    height === 1 ? previousSignature === chainId : previousSignature.length === signature.length,
  );

  const previousRandomness = hashBytes(previousSignature);
  const seed = hashParts('dervanta/group-selection', previousRandomness);
  const groupIndex = Number(new Sampler(seed).sampleBelow(BigInt(groups.length || 1)).value);
  const group = groups[groupIndex];
  if (!group) throw createUntrustedGroupError(groupId, height);
  if (groupId !== group.groupId) {
    const message = `the beacon names group ${groupId}, but the previous beacon selects group ${group.groupId}`;
    throw new VerificationError('wrong_group', message);
  }
  checkField('group_public_key', beacon.groupPublicKey === group.publicKey);
  checkField('randomness', beacon.randomness === hashBytes(signature));
  const message = hashBytes(chainId, encodeBigEndian(height), previousSignature);
  checkField('signature', isSignatureValid(group.publicKey, message, signature));
  const selection = { previousRandomness, seed, activeGroupCount: groups.length, groupIndex };
  return { ...beacon, selection, message };
}
