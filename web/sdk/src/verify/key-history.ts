/** The active group keys of a range of heights, as far as they follow from a root of trust. */

import { isSignatureValid } from '../crypto/bls.js';
import { hashParts } from '../crypto/hash.js';
import { VerificationError } from '../errors.js';
import {
  type CertifiedState,
  CHECKPOINT,
  type Checkpoint,
  GENESIS,
  type Genesis,
  GROUP_KEYS,
  type GroupKey,
  KEY_CHANGE,
  type KeyChange,
  type KeyUpdate,
  PROTOCOL_VERSION,
  STATE_STATEMENT,
  type StateStatement,
  STATE_SUMMARY,
} from '../schema/chain.js';
import { convertField, encodeValue, type Hex } from '../schema/codec.js';

/** Maximum number of changes that a history retains. */
const MAX_CHANGE_COUNT = 2 ** 16;
/** Maximum number of valid state certificates that a history caches. */
const MAX_CACHED_CERTIFICATE_COUNT = 128;

/** Returns the chain ID of `genesis`. */
function computeChainId(genesis: Genesis): Hex {
  return hashParts('dervanta/genesis', encodeValue(GENESIS, genesis));
}

/** Returns the `groupKeysHash` after `change`. */
function hashKeyChange(change: KeyChange): Hex {
  return hashParts('dervanta/key-change', encodeValue(KEY_CHANGE, change));
}

/** Returns the number of keys in `update`, and at least one for it and for each of its changes. */
export function countKeys({ changes }: KeyUpdate): number {
  const counts = changes.map(({ added, removed }) => Math.max(added.length + removed.length, 1));
  return Math.max(
    counts.reduce((sum, count) => sum + count, 0),
    1,
  );
}

/**
 * Verifies states and key updates, without I/O or a clock.
 *
 * A group's bonds stay locked for the evidence period after it retires. The keys of the trusted
 * height therefore verify newer states for that long, and no longer.
 */
export class KeyHistory {
  /** The trusted height, and its keys. */
  #head: Checkpoint;
  /** The newest changes, ascending. The last one hashes to `#head.groupKeysHash`. */
  #changes: KeyChange[] = [];
  /** Only a valid certificate evicts another, so forgeries cannot flush the cache. */
  readonly #validCertificates = new Set<string>();

  /** Trusts the keys of `checkpoint`, or else those of `genesis`, which must hash to `chainId`. */
  constructor(
    readonly chainId: Hex,
    readonly genesis: Genesis,
    checkpoint?: Checkpoint,
  ) {
    checkGenesis(chainId, genesis);
    if (checkpoint) checkCheckpoint(chainId, checkpoint);
    this.#head = structuredClone(checkpoint) ?? {
      version: PROTOCOL_VERSION,
      chainId,
      height: 0,
      timestampMs: genesis.timestampMs,
      changeHeight: 0,
      groupKeysHash: hashParts('dervanta/group-keys', encodeValue(GROUP_KEYS, genesis.groupKeys)),
      groupKeys: genesis.groupKeys,
    };
  }

  /** Height of the newest verified state, or of the root of trust. */
  get trustedHeight(): number {
    return this.#head.height;
  }

  /** Lowest height whose keys are known. */
  get oldestHeight(): number {
    return this.#changes[0]?.previousHeight ?? this.#head.changeHeight;
  }

  /** Returns the trusted height and its keys. */
  getCheckpoint(): Checkpoint {
    return structuredClone(this.#head);
  }

  /**
   * Returns whether the trusted keys are older than the evidence period at the time `nowMs`.
   *
   * A chain may start long after its genesis timestamp, so height 0 has no age. The first state
   * that the genesis keys verify dates them: check again after it.
   */
  isExpired(nowMs: number): boolean {
    const { evidencePeriod, roundIntervalMs } = this.genesis.parameters;
    const { height, timestampMs } = this.#head;
    return height > 0 && nowMs - timestampMs > evidencePeriod * roundIntervalMs;
  }

  /** Fails if {@link isExpired}. */
  checkAge(nowMs: number): void {
    if (this.isExpired(nowMs)) throw createExpiredError(this.#head.height);
  }

  /**
   * Returns the keys that are active after the block of `height`, ascending by ID. Above the
   * trusted height, it assumes that they have not changed.
   */
  getKeys(height: number): GroupKey[] {
    if (height < this.oldestHeight) {
      const message = `the group keys of height ${height} precede the known key changes`;
      throw new VerificationError('unknown_keys', message);
    }
    if (height >= this.#head.height + this.genesis.parameters.evidencePeriod) {
      throw createExpiredError(this.#head.height);
    }
    return this.#getChangesAbove(height).reduceRight(
      (keys, change) => replaceKeys(keys, change.added, change.removed),
      this.#head.groupKeys,
    );
  }

  /** Checks that a group that was active at the height of `state` signed its summary's root. */
  verifyState(state: CertifiedState): void {
    const { height, timestampMs } = state.certificate.statement;
    if (height + this.genesis.parameters.evidencePeriod < this.#head.height) {
      const message = `the state at height ${height} is more than evidence_period below the trusted height`;
      throw new VerificationError('obsolete_state', message);
    }
    const keysHash = this.#getChangesAbove(height)[0]?.previousHash ?? this.#head.groupKeysHash;
    this.#checkCertificate(state, this.#findSigner(state, keysHash));
    if (height > this.#head.height) this.#head = { ...this.#head, height, timestampMs };
  }

  /**
   * Verifies `update` and raises the trusted height to it. It ignores an update at or below that
   * height, and changes nothing if it fails. The caller performs {@link checkAge} first.
   */
  applyUpdate({ state, changes: allChanges }: KeyUpdate): void {
    const { height, timestampMs } = state.certificate.statement;
    if (height <= this.#head.height) return;
    const firstIndex = allChanges.findIndex((change) => change.height > this.#head.height);
    const changes = firstIndex < 0 ? [] : allChanges.slice(firstIndex);
    let { groupKeysHash, changeHeight, groupKeys } = this.#head;
    for (const change of changes) {
      if (change.previousHash !== groupKeysHash) throw createDisconnectedError(change);
      [groupKeysHash, changeHeight] = [hashKeyChange(change), change.height];
    }
    const signer = this.#findSigner(state, groupKeysHash);
    // A group still certifies the block that retires it, but no later one.
    if (changes.some((change) => change.height < height && containsKey(change.removed, signer))) {
      throw createUntrustedGroupError(signer.groupId, height);
    }
    this.#checkCertificate(state, signer);

    for (const change of changes) groupKeys = replaceKeys(groupKeys, change.removed, change.added);
    this.#changes = this.#changes.concat(changes).slice(-MAX_CHANGE_COUNT);
    this.#head = { ...this.#head, height, timestampMs, changeHeight, groupKeysHash, groupKeys };
  }

  /**
   * Extends the history backwards by the ascending `changes`, and ignores those that it has. The
   * hash chain authenticates them, so they need no signature.
   */
  prependChanges(changes: KeyChange[]): void {
    for (const change of changes.toReversed()) {
      if (change.height > this.oldestHeight || this.#changes.length === MAX_CHANGE_COUNT) continue;
      const oldestHash = this.#changes[0]?.previousHash ?? this.#head.groupKeysHash;
      if (hashKeyChange(change) !== oldestHash) throw createDisconnectedError(change);
      this.#changes.unshift(change);
    }
  }

  #getChangesAbove(height: number): KeyChange[] {
    return this.#changes.slice(
      this.#changes.findLastIndex((change) => change.height <= height) + 1,
    );
  }

  /** Checks all of a state except its signature, and returns the key that must verify that. */
  #findSigner({ certificate, summary }: CertifiedState, keysHash: Hex): GroupKey {
    const { height, stateRoot } = certificate.statement;
    if (hashParts('dervanta/state-root', encodeValue(STATE_SUMMARY, summary)) !== stateRoot) {
      const message = `the state summary does not hash to the certified state_root at height ${height}`;
      throw new VerificationError('state_root_mismatch', message);
    }
    // The group of a height is selected among those that are active after its parent.
    const keys = this.getKeys(Math.max(height - 1, 0));
    if (summary.groupKeysHash !== keysHash) {
      const message = `the state at height ${height} commits to other group keys than the trusted ones`;
      throw new VerificationError('group_keys_mismatch', message);
    }
    const signer = keys.find((key) => key.groupId === certificate.groupId);
    if (!signer) throw createUntrustedGroupError(certificate.groupId, height);
    return signer;
  }

  #checkCertificate({ certificate }: CertifiedState, signer: GroupKey): void {
    const { statement, signature } = certificate;
    const digest = hashStateStatement(this.chainId, statement);
    const cacheKey = signer.publicKey + digest + signature;
    if (this.#validCertificates.has(cacheKey)) return;
    if (!isSignatureValid(signer.publicKey, digest, signature)) {
      const message = `the state certificate at height ${statement.height} has an invalid signature`;
      throw new VerificationError('invalid_certificate', message);
    }
    const [oldestKey = cacheKey] = this.#validCertificates.add(cacheKey);
    if (this.#validCertificates.size > MAX_CACHED_CERTIFICATE_COUNT) {
      this.#validCertificates.delete(oldestKey);
    }
  }
}

/** Checks that `genesis` is that of the chain `chainId`, and that this SDK supports its version. */
export function checkGenesis(chainId: Hex, genesis: Genesis): void {
  const actual = computeChainId(genesis);
  if (actual !== chainId) {
    const message = `the genesis header hashes to chain ID ${actual}; expected ${chainId}`;
    throw new VerificationError('chain_id_mismatch', message);
  }
  if (genesis.version !== PROTOCOL_VERSION) {
    const message = `protocol version ${genesis.version} is not supported; expected ${PROTOCOL_VERSION}`;
    throw new VerificationError('unsupported_version', message);
  }
}

function checkCheckpoint(chainId: Hex, checkpoint: Checkpoint): void {
  convertField('checkpoint', () => encodeValue(CHECKPOINT, checkpoint));
  const ids = checkpoint.groupKeys.map((key) => key.groupId);
  const checks = {
    version: checkpoint.version === PROTOCOL_VERSION,
    chainId: checkpoint.chainId === chainId,
    changeHeight: checkpoint.changeHeight <= checkpoint.height,
    groupKeys: ids.length > 0 && ids.every((id, index) => id > (ids[index - 1] ?? -1)),
  };
  for (const [field, isValid] of Object.entries(checks)) {
    if (isValid) continue;
    const message = `the checkpoint has an invalid ${field} for this chain`;
    throw new VerificationError('invalid_checkpoint', message);
  }
}

function containsKey(keys: GroupKey[], { groupId, publicKey }: GroupKey): boolean {
  return keys.some((key) => key.groupId === groupId && key.publicKey === publicKey);
}

function replaceKeys(keys: GroupKey[], oldKeys: GroupKey[], newKeys: GroupKey[]): GroupKey[] {
  return keys
    .filter((key) => !containsKey(oldKeys, key))
    .concat(newKeys)
    .sort((left, right) => left.groupId - right.groupId);
}

export function createExpiredError(height: number): VerificationError {
  const message = `the trusted group keys of height ${height} are older than evidence_period; supply a recent checkpoint`;
  return new VerificationError('trust_expired', message);
}

export function createUntrustedGroupError(groupId: number, height: number): VerificationError {
  const message = `group ${groupId} is not a trusted group that is active at height ${height}`;
  return new VerificationError('untrusted_group', message);
}

function createDisconnectedError({ height }: KeyChange): VerificationError {
  const message = `the key change at height ${height} does not extend the trusted group keys`;
  return new VerificationError('disconnected_change', message);
}

/** Returns the message of the state certificate with `statement`. */
export function hashStateStatement(chainId: Hex, statement: StateStatement): Hex {
  return hashParts('dervanta/state', chainId, encodeValue(STATE_STATEMENT, statement));
}
