/** The group keys whose bonds are certainly locked. Nothing here does I/O or reads a clock. */

import { VerificationError } from '../errors.js';
import type { CertifiedState, GroupKey } from '../schema/chain.js';
import type { Hex } from '../schema/codec.js';
import type { Genesis } from '../schema/genesis.js';
import type { KeyPath } from '../schema/key-path.js';
import {
  type Checkpoint,
  createGenesisCheckpoint,
  createStateCheckpoint,
  isExpired,
} from './checkpoint.js';
import { verifyKeyPath } from './key-path.js';
import {
  checkCertificate,
  checkStateRoot,
  computeStateRoot,
  createUntrustedGroupError,
  hashStateStatement,
} from './state-checks.js';

/** Maximum number of valid state certificates in the cache. */
const MAX_CACHED_CERTIFICATE_COUNT = 128;
/** A clock that is further behind the chain cannot judge the age of a key. */
export const MAX_CLOCK_LAG_MS = 3_600_000;

/** A key, with the newest block at which its group is known to have been active. */
interface TrustedKey extends GroupKey {
  height: number;
  timestampMs: number;
  /** A height from which the group is known to certify nothing. */
  retirementHeight: number;
}

/**
 * The newest verified checkpoint, and the keys that were proven on the way to it. Each key ages from
 * the block that proved it, so no answer can extend the life of its own signer.
 */
export class TrustedKeys {
  #checkpoint: Checkpoint;
  readonly #keys = new Map<number, TrustedKey>();
  /** Only a valid certificate evicts another, so forgeries cannot flush the cache. */
  readonly #validCertificates = new Set<string>();

  /** Trusts `checkpoint`, or else the keys of the verified `genesis`. */
  constructor(
    private readonly chainId: Hex,
    private readonly genesis: Genesis,
    checkpoint?: Checkpoint,
  ) {
    this.#checkpoint = checkpoint ?? createGenesisCheckpoint(chainId, genesis);
    if (!checkpoint) this.#insertKeys(genesis.groupKeys, this.#checkpoint);
  }

  get checkpoint(): Readonly<Checkpoint> {
    return this.#checkpoint;
  }

  isExpired(nowMs: number): boolean {
    return isExpired(this.#checkpoint, this.genesis, nowMs);
  }

  /** Fails if {@link isExpired}. */
  checkAge(nowMs: number): void {
    if (this.isExpired(nowMs)) throw createExpiredError(this.#checkpoint);
  }

  /** Returns the key that must verify the certificate of `state`, if it is trusted at `nowMs`. */
  findSigner({ certificate }: CertifiedState, nowMs: number): GroupKey | undefined {
    const key = this.#keys.get(certificate.groupId);
    if (!key || certificate.statement.height >= key.retirementHeight) return undefined;
    // A verified timestamp bounds the time from below, even if the local clock is set back.
    return isExpired(key, this.genesis, Math.max(nowMs, this.#checkpoint.timestampMs))
      ? undefined
      : key;
  }

  /** Checks that a trusted group certified `state`, and advances the checkpoint to it. */
  verifyState(state: CertifiedState, nowMs: number): void {
    const { certificate, summary } = state;
    checkStateRoot(certificate.statement, computeStateRoot(summary));
    this.checkAge(nowMs);
    const signer = this.findSigner(state, nowMs);
    if (!signer) throw createUntrustedGroupError(certificate);
    this.#checkCertificate(this.chainId, certificate, signer);
    const lagMs = certificate.statement.timestampMs - nowMs;
    if (lagMs > MAX_CLOCK_LAG_MS) {
      const message = `the local clock is ${lagMs} ms behind the block at height ${certificate.statement.height}; that clock is slow, or the validators' clocks are ahead`;
      throw new VerificationError('clock_behind', message);
    }
    this.#advanceCheckpoint(state);
  }

  /** Verifies `path` from `start`, an earlier value of {@link checkpoint}, and trusts its keys. */
  async applyKeyPath(
    start: Checkpoint,
    path: KeyPath,
    nowMs: number,
    signal?: AbortSignal,
  ): Promise<void> {
    if (isExpired(start, this.genesis, nowMs)) throw createExpiredError(start);
    // Concurrent reads fetch the same path, and share its pairings through the cache.
    await verifyKeyPath(this.chainId, start, path, signal, this.#checkCertificate);
    const lastStep = path.steps.at(-1);
    let block = start;
    if (lastStep) {
      const { certificate, preimage } = lastStep;
      // A step of protocol version 1 lists only some of the active keys.
      if (preimage.type === 'version1') {
        this.#insertKeys(path.groupKeys, certificate.statement);
        return;
      }
      const state = { certificate, summary: preimage.summary };
      block = createStateCheckpoint(this.chainId, state);
      this.#advanceCheckpoint(state);
    }
    this.#insertKeys(path.groupKeys, block);
    for (const key of this.#keys.values()) {
      if (key.height < block.height)
        key.retirementHeight = Math.min(key.retirementHeight, block.height);
      if (isExpired(key, this.genesis, block.timestampMs)) this.#keys.delete(key.groupId);
    }
  }

  #insertKeys(
    keys: GroupKey[],
    { height, timestampMs }: { height: number; timestampMs: number },
  ): void {
    for (const key of keys) {
      const known = this.#keys.get(key.groupId);
      if (known && known.height >= height) continue;
      const retirementHeight = known?.retirementHeight ?? Infinity;
      this.#keys.set(key.groupId, { ...key, height, timestampMs, retirementHeight });
    }
  }

  #advanceCheckpoint(state: CertifiedState): void {
    if (state.certificate.statement.height <= this.#checkpoint.height) return;
    this.#checkpoint = createStateCheckpoint(this.chainId, state);
  }

  readonly #checkCertificate: typeof checkCertificate = (chainId, certificate, signer) => {
    const message = hashStateStatement(chainId, certificate.statement);
    const cacheKey = signer.publicKey + message + certificate.signature;
    if (this.#validCertificates.has(cacheKey)) return;
    checkCertificate(chainId, certificate, signer);
    const [oldestKey = cacheKey] = this.#validCertificates.add(cacheKey);
    if (this.#validCertificates.size > MAX_CACHED_CERTIFICATE_COUNT) {
      this.#validCertificates.delete(oldestKey);
    }
  };
}

export function createExpiredError({ height }: Checkpoint): VerificationError {
  const message = `the trusted group keys of height ${height} are older than evidence_period by the local clock; supply a current checkpoint, or a trusted checkpointUrl such as /v1/checkpoint of your own node`;
  return new VerificationError('trust_expired', message);
}
