/** Selects a client's root of trust, keeps it current, and fetches the keys that a state needs. */

import { NodeError, ResponseError } from '../errors.js';
import type { NodeClient } from '../network/node-client.js';
import type { CertifiedState } from '../schema/chain.js';
import type { Hex } from '../schema/codec.js';
import type { Genesis } from '../schema/genesis.js';
import { KEY_PATH, type KeyPath } from '../schema/key-path.js';
import { waitForResult } from '../timing.js';
import {
  type Checkpoint,
  convertCheckpointOption,
  createGenesisCheckpoint,
  formatCheckpointText,
  getMaxKeyAgeMs,
  isExpired,
  parseCheckpoint,
} from './checkpoint.js';
import { type CheckpointStore, getDefaultCheckpointStore } from './checkpoint-store.js';
import { checkCheckpointUrl, fetchCheckpoint } from './checkpoint-url.js';
import { MAX_CLOCK_LAG_MS, TrustedKeys } from './trusted-keys.js';

/** Number of steps after which a node may end a key path early. */
export const PARTIAL_PATH_STEP_COUNT = 64;
/** A correct node's long path has about one step for each group lifetime. */
const MAX_STEPS_PER_LIFETIME = 8;
/** Number of times that a stored checkpoint is replaced within the lifetime of its keys. */
const RENEWAL_COUNT = 1024;

/**
 * The roots of trust. A client uses the first whose keys have not expired: `checkpoint`, the stored
 * checkpoint, the genesis keys, or the checkpoint at `checkpointUrl`.
 */
export interface TrustOptions {
  /** A checkpoint, or its text or JSON form. */
  checkpoint?: Checkpoint | string;
  /** One or more URLs that serve a current checkpoint. Each is trusted like the chain ID. */
  checkpointUrl?: string | readonly string[];
  /** Default: `localStorage` in a browser, and the CLI's files in Node.js. `null` stores nothing. */
  checkpointStore?: CheckpointStore | null;
}

export class TrustRoot {
  #keys: TrustedKeys;
  readonly #configuredCheckpoint: Checkpoint | undefined;
  readonly #urls: string[];
  readonly #store: CheckpointStore | null;
  /** Whether `#keys` start at the stored checkpoint, and have verified no state yet. */
  #isStoredRootUnconfirmed = false;
  #storedTimestampMs = 0;
  /** The running read of key paths at each node. A faulty node thus delays no read at another. */
  readonly #pathReads = new Map<NodeClient, Promise<unknown>>();

  constructor(
    readonly chainId: Hex,
    readonly genesis: Genesis,
    { checkpoint, checkpointUrl = [], checkpointStore = getDefaultCheckpointStore() }: TrustOptions,
  ) {
    this.#keys = new TrustedKeys(chainId, genesis);
    this.#configuredCheckpoint = convertCheckpointOption(checkpoint);
    this.#urls = [checkpointUrl].flat().map(checkCheckpointUrl);
    this.#store = checkpointStore;
  }

  /** The newest verified checkpoint. */
  get checkpoint(): Readonly<Checkpoint> {
    return this.#keys.checkpoint;
  }

  isExpired(nowMs: number): boolean {
    return this.#keys.isExpired(nowMs);
  }

  /** Returns an unexpired root that another verifier can have: the configured checkpoint, or genesis. */
  findPublicRoot(nowMs: number): Checkpoint | undefined {
    return [this.#configuredCheckpoint, createGenesisCheckpoint(this.chainId, this.genesis)].find(
      (root) => root && !isExpired(root, this.genesis, nowMs),
    );
  }

  /** Trusts the first root of {@link TrustOptions} that has not expired. */
  async selectRoot(signal?: AbortSignal, usesStore = true): Promise<void> {
    const { chainId, genesis } = this;
    const previousKeys = this.#keys;
    const storedCheckpoint = usesStore ? await this.#loadCheckpoint() : undefined;
    const candidates = [this.#configuredCheckpoint, storedCheckpoint]
      .flatMap((checkpoint) => (checkpoint ? [new TrustedKeys(chainId, genesis, checkpoint)] : []))
      .concat(new TrustedKeys(chainId, genesis));
    let keys = candidates.find((candidate) => !candidate.isExpired(Date.now()));
    if (!keys && this.#urls.length > 0) {
      const checkpoint = await fetchCheckpoint(this.#urls, genesis, Date.now(), signal);
      keys = new TrustedKeys(chainId, genesis, checkpoint);
    }
    if (!keys) return candidates[0]?.checkAge(Date.now());
    // A concurrent call may have selected a root and advanced it.
    if (this.#keys !== previousKeys) return;
    [this.#keys, this.#isStoredRootUnconfirmed] = [keys, keys.checkpoint === storedCheckpoint];
  }

  /** Verifies `state`, and obtains its signer's key from `node` if that is not trusted yet. */
  async verifyState(node: NodeClient, state: CertifiedState, signal: AbortSignal): Promise<void> {
    if (this.isExpired(Date.now())) await this.selectRoot(signal);
    const keys = this.#keys;
    try {
      if (!keys.findSigner(state, Date.now())) await this.#obtainSigner(keys, node, state, signal);
      keys.verifyState(state, Date.now());
    } catch (error) {
      // A test network that starts again from genesis does not have the stored checkpoint. Every
      // unexpired root is safe, so the next attempt uses another if there is one.
      if (this.#isStoredRootUnconfirmed)
        await this.selectRoot(signal, false).catch(() => undefined);
      throw error;
    }
    this.#isStoredRootUnconfirmed = false;
    void this.#renewStoredCheckpoint();
  }

  /** Performs {@link #fetchSigner} after the running read at `node`, which usually makes it needless. */
  async #obtainSigner(
    keys: TrustedKeys,
    node: NodeClient,
    state: CertifiedState,
    signal: AbortSignal,
  ): Promise<void> {
    const runningRead = this.#pathReads.get(node);
    if (runningRead) await waitForResult(runningRead, signal);
    const read = this.#fetchSigner(keys, node, state, signal);
    if (!runningRead)
      this.#pathReads.set(
        node,
        Promise.allSettled([read]).then(() => this.#pathReads.delete(node)),
      );
    await read;
  }

  /**
   * Applies key paths until `keys` hold the signer of `state`. Every height has a true certificate,
   * so a faulty node could offer a step for each; it gets one path unless its steps are long.
   */
  async #fetchSigner(
    keys: TrustedKeys,
    node: NodeClient,
    state: CertifiedState,
    signal: AbortSignal,
  ): Promise<void> {
    while (!keys.findSigner(state, Date.now())) {
      const start = keys.checkpoint;
      const path = await fetchKeyPath(node, start.height, state.certificate.groupId, signal);
      if (!path) return;
      const { steps } = path;
      const isLong = hasLongSteps(this.genesis, start.height, path);
      if (steps.length > PARTIAL_PATH_STEP_COUNT && !isLong) return;
      await keys.applyKeyPath(start, path, Date.now(), signal);
      if (steps.length < PARTIAL_PATH_STEP_COUNT || !isLong || keys.checkpoint === start) return;
    }
  }

  async #loadCheckpoint(): Promise<Checkpoint | undefined> {
    try {
      const checkpoint = parseCheckpoint((await this.#store?.loadCheckpoint(this.chainId)) ?? '');
      this.#storedTimestampMs = checkpoint.timestampMs;
      return checkpoint;
    } catch {
      return undefined;
    }
  }

  async #renewStoredCheckpoint(): Promise<void> {
    const { checkpoint } = this;
    const minIntervalMs = getMaxKeyAgeMs(this.genesis) / RENEWAL_COUNT;
    // A stored checkpoint that is far ahead of the clock is from a corrected clock step.
    const maxTimestampMs = Math.max(checkpoint.timestampMs, Date.now() + MAX_CLOCK_LAG_MS);
    const storedMs = this.#storedTimestampMs;
    if (storedMs >= checkpoint.timestampMs - minIntervalMs && storedMs <= maxTimestampMs) return;
    this.#storedTimestampMs = checkpoint.timestampMs;
    try {
      await this.#store?.saveCheckpoint(this.chainId, formatCheckpointText(checkpoint));
    } catch {
      // A failure only shortens the time for which the client may stay offline.
    }
  }
}

/** Returns whether the steps of `path` from `startHeight` are as long as a correct node's without exits. */
export function hasLongSteps(genesis: Genesis, startHeight: number, { steps }: KeyPath): boolean {
  const distance = (steps.at(-1)?.certificate.statement.height ?? 0) - startHeight;
  return distance >= (steps.length * genesis.parameters.groupLifetime) / MAX_STEPS_PER_LIFETIME;
}

/**
 * Returns the unverified path from the keys of `height` towards `groupId`, or `undefined` if the
 * node denies that there is one. No failure looks like the absence of what the caller reads.
 */
export async function fetchKeyPath(
  node: NodeClient,
  height: number,
  groupId: number,
  signal: AbortSignal,
): Promise<KeyPath | undefined> {
  const request = { path: 'key-path', query: { from: height, group: groupId } };
  try {
    return await node.fetchJson(KEY_PATH, request, signal);
  } catch (error) {
    if (!(error instanceof ResponseError) || ![404, 410].includes(error.status)) throw error;
    if (error.code !== 'not_final') return undefined;
    throw new NodeError('lagging', `the node is below the checkpoint of height ${height}`);
  }
}
