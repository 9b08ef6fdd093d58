/** Verification of a key path. It reads no clock: the caller checks the age of the start. */

import { hashParts } from '../crypto/hash.js';
import { areRootsEqual, isPathValid } from '../crypto/merkle.js';
import { VerificationError } from '../errors.js';
import { GROUP_KEY, type GroupKey, type MerkleRoot } from '../schema/chain.js';
import { encodeValue, type Hex } from '../schema/codec.js';
import { KEY_CHANGE, type KeyChange, type KeyPath, type KeyStep } from '../schema/key-path.js';
import { yieldToEventLoop } from '../timing.js';
import { type Checkpoint, computeKeysRoot, createCheckpoint } from './checkpoint.js';
import {
  checkCertificate,
  checkStateRoot,
  computeStateRoot,
  createUntrustedGroupError,
} from './state-checks.js';

/** Returns whether `path` starts at the keys of `checkpoint`. */
export function startsAtCheckpoint(chainId: Hex, checkpoint: Checkpoint, path: KeyPath): boolean {
  return createCheckpoint(chainId, checkpoint, path.startKeys).digest === checkpoint.digest;
}

/** Checks that `path` leads from the trusted `start` to its keys, with one pairing for each step. */
export async function verifyKeyPath(
  chainId: Hex,
  start: Checkpoint,
  path: KeyPath,
  signal?: AbortSignal,
  checkSignature = checkCertificate,
): Promise<void> {
  if (!startsAtCheckpoint(chainId, start, path)) {
    const message = `the group keys do not match the checkpoint of height ${start.height} on this chain`;
    throw new VerificationError('checkpoint_mismatch', message);
  }
  let [trustedHeight, keysRoot] = [start.height, path.startKeys];
  for (const step of path.steps) {
    const { signer, certificate } = step;
    const { height } = certificate.statement;
    if (height <= trustedHeight) {
      const message = `the step at height ${height} does not extend the key path`;
      throw new VerificationError('disconnected_step', message);
    }
    const isTrusted = isPathValid(encodeValue(GROUP_KEY, signer.leaf), signer.path, keysRoot);
    if (!isTrusted || signer.leaf.groupId !== certificate.groupId) {
      throw createUntrustedGroupError(certificate);
    }
    [trustedHeight, keysRoot] = [height, openKeysRoot(step)];
    checkSignature(chainId, certificate, signer.leaf);
    await yieldToEventLoop(signal);
  }
  checkKeyList(path.groupKeys, keysRoot, trustedHeight);
}

/** Fails unless `keys` are all those under `keysRoot`, which the state of `height` holds. */
export function checkKeyList(keys: GroupKey[], keysRoot: MerkleRoot, height: number): void {
  if (areRootsEqual(computeKeysRoot(keys), keysRoot)) return;
  const message = `the group keys do not match the certified state at height ${height}`;
  throw new VerificationError('group_keys_mismatch', message);
}

/** Returns the root of the keys that the state of a step proves. */
function openKeysRoot({ certificate: { statement }, preimage }: KeyStep): MerkleRoot {
  if (preimage.type === 'summary') {
    checkStateRoot(statement, computeStateRoot(preimage.summary));
    return preimage.summary.groupKeys;
  }
  const { ledger, changes, membershipHash } = preimage;
  const headHash = hashChanges(changes);
  checkStateRoot(
    statement,
    headHash && hashParts('dervanta/state-root', ledger, headHash, membershipHash),
  );
  const keys = new Map<number, GroupKey>();
  for (const { added, removed } of changes) {
    for (const key of added) keys.set(key.groupId, key);
    for (const { groupId } of removed) keys.delete(groupId);
  }
  return computeKeysRoot([...keys.values()].sort((left, right) => left.groupId - right.groupId));
}

/** Returns the head of the hash chain `changes`, or `undefined` if they are empty or not one. */
function hashChanges(changes: KeyChange[]): Hex | undefined {
  let headHash = changes[0]?.previousHash;
  for (const change of changes) {
    if (change.previousHash !== headHash) return undefined;
    headHash = hashParts('dervanta/key-change', encodeValue(KEY_CHANGE, change));
  }
  return headHash;
}
