/**
 * Verification of a beacon. A BLS signature is unique for its key and message. The history fixes
 * both, so a beacon stays verifiable however long ago its group retired.
 */

import { isSignatureValid } from '../crypto/bls.js';
import { encodeBigEndian, hashBytes, hashParts } from '../crypto/hash.js';
import { Sampler } from '../crypto/sampler.js';
import { filterRules } from '../draw.js';
import { requireField, VerificationError } from '../errors.js';
import type { Beacon, GroupKey, Header, MerkleRoot } from '../schema/chain.js';
import type { Hex } from '../schema/codec.js';
import type { Draw } from '../schema/draw.js';
import type { BeaconProof, BlockRecord } from '../schema/history.js';
import { verifyHeader } from './header.js';
import { checkHeight, verifyHistory } from './proofs.js';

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
  /** `null` under protocol version 1, where `groupId` is not verified either, and before a relaunch. */
  selection: GroupSelection | null;
  /** The signed message: SHA-256 of the chain ID, the height and the previous beacon. */
  message: Hex;
  /** Timestamp of the block before this beacon; `null` at height 1, under protocol version 1 and before a relaunch. */
  previousTimestampMs: number | null;
}

/** The previous beacon, and the group that it selects. */
type BeaconInputs = Pick<BlockRecord, 'beacon' | 'group' | 'activeGroupCount'> & {
  timestampMs?: number;
};

/** Returns the inputs of the beacon of height 1. */
function getFirstBeaconInputs(chainId: Hex, genesisKeys: GroupKey[]): BeaconInputs {
  const activeGroupCount = genesisKeys.length;
  const group = genesisKeys[selectGroup(chainId, activeGroupCount).groupIndex];
  return { beacon: chainId, group: requireField(group, 'group_keys'), activeGroupCount };
}

/** Checks `beacon` against the genesis keys, which are the inputs of height 1. */
export function verifyFirstBeacon(
  chainId: Hex,
  genesisKeys: GroupKey[],
  beacon: Beacon,
): VerifiedBeacon {
  // A retired genesis group can sign a beacon of height 0, which the chain does not have.
  checkHeight(1, beacon.height);
  return verifyBeacon(chainId, getFirstBeaconInputs(chainId, genesisKeys), beacon);
}

/** Checks `beacon` against the proven record of the previous height. */
export function verifyBeacon(chainId: Hex, previous: BeaconInputs, beacon: Beacon): VerifiedBeacon {
  const { group } = previous;
  checkField(beacon, 'previous_signature', beacon.previousSignature === previous.beacon);
  if (beacon.groupId !== group.groupId) {
    const message = `the beacon names group ${beacon.groupId}, but the previous beacon selects group ${group.groupId}`;
    throw new VerificationError('wrong_group', message);
  }
  checkField(beacon, 'group_public_key', beacon.groupPublicKey === group.publicKey);
  const selection = selectGroup(previous.beacon, previous.activeGroupCount);
  return {
    ...beacon,
    selection,
    previousTimestampMs: previous.timestampMs ?? null,
    message: verifySignature(chainId, beacon),
  };
}

/**
 * Checks a `beacon` of protocol version 1 against the proven `header` of its height. Nobody can find
 * a second key or message under which the true signature verifies.
 */
export function verifyBeaconByHeader(chainId: Hex, header: Header, beacon: Beacon): VerifiedBeacon {
  checkVersion1(header);
  checkHeight(beacon.height, header.height);
  checkField(beacon, 'signature', beacon.signature === header.beacon);
  return {
    ...beacon,
    selection: null,
    previousTimestampMs: null,
    message: verifySignature(chainId, beacon),
  };
}

/**
 * Checks and returns the beacon that the verified `draw` holds, if any. No proof links two chains,
 * so its group is the one that the relaunch's ceremony verified.
 */
export function verifyPreviousBeacon(draw: Draw): VerifiedBeacon | null {
  const [previous] = filterRules(draw.rules, 'previous_beacon');
  if (!previous) return null;
  const message = verifySignature(previous.chainId, previous.beacon);
  return { ...previous.beacon, selection: null, previousTimestampMs: null, message };
}

/** Checks `beacon` against a `proof` under the trusted `historyRoot`. */
export function verifyBeaconProof(
  chainId: Hex,
  historyRoot: MerkleRoot,
  { history, headers }: BeaconProof,
  beacon: Beacon,
): VerifiedBeacon {
  const entryHeight = verifyHistory(historyRoot, history);
  const { block } = history.leaf;
  const record = requireField(block.type === 'recorded' ? block : null, 'recorded block');
  const [firstHeader] = headers;
  if (!firstHeader) {
    checkHeight(beacon.height, entryHeight + 1);
    return verifyBeacon(chainId, record, beacon);
  }
  headers.forEach(checkVersion1);
  headers.reduceRight((blockId, header) => verifyHeader(blockId, header).parentId, record.blockId);
  return verifyBeaconByHeader(chainId, firstHeader, beacon);
}

/** The history proves the group of every later beacon, which a header does not. */
function checkVersion1({ version, height }: Header): void {
  if (version === 1) return;
  const message = `the header of block ${height} has version ${version}; expected 1`;
  throw new VerificationError('wrong_block', message);
}

function selectGroup(previousBeacon: Hex, activeGroupCount: number): GroupSelection {
  const previousRandomness = hashBytes(previousBeacon);
  const seed = hashParts('dervanta/group-selection', previousRandomness);
  const groupIndex = Number(new Sampler(seed).sampleBelow(BigInt(activeGroupCount || 1)).value);
  return { previousRandomness, seed, activeGroupCount, groupIndex };
}

/** Checks that the fields of `beacon` are consistent, and returns the signed message. */
function verifySignature(chainId: Hex, beacon: Beacon): Hex {
  checkField(beacon, 'randomness', beacon.randomness === hashBytes(beacon.signature));
  const message = hashBytes(chainId, encodeBigEndian(beacon.height), beacon.previousSignature);
  checkField(
    beacon,
    'signature',
    isSignatureValid(beacon.groupPublicKey, message, beacon.signature),
  );
  return message;
}

function checkField({ height }: Beacon, field: string, isValid: boolean): void {
  if (isValid) return;
  const message = `the beacon at height ${height} has an invalid ${field}`;
  throw new VerificationError('invalid_beacon', message);
}
