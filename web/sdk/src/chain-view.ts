/** A client's verified view of the chain: its highest state, and the group keys that it follows. */

import { VerificationError } from './errors.js';
import type { NodeClient } from './network/node-client.js';
import type { Beacon, CertifiedState, KeyUpdate, StateStatement } from './schema/chain.js';
import { KEY_UPDATE_PAGE, STATE_RESPONSE } from './schema/responses.js';
import { checkDuration, yieldToEventLoop } from './timing.js';
import { getBeaconKeyHeight, type VerifiedBeacon, verifyBeacon } from './verify/beacon.js';
import { countKeys, createExpiredError, type KeyHistory } from './verify/key-history.js';

/** A node counts as synced while its newest block is at most this many round intervals old. */
const SYNCED_ROUND_COUNT = 3;
/** Allowance for the difference between the local clock and the proposers' clocks. */
const CLOCK_SKEW_MS = 10_000;
/** Maximum number of pages that one attempt requests in order to reach older keys. */
const MAX_OLD_PAGE_COUNT = 256;
/** Maximum number of keys in the changes of those pages, which are unverified until the last. */
const MAX_OLD_KEY_COUNT = 2 ** 18;
/** Maximum number of heights between a stream's renewals of the trusted keys. */
const MAX_RENEWAL_DISTANCE = 100;
/** The failures that newer keys can resolve. */
const OUTDATED_KEY_CODES = [
  'group_keys_mismatch',
  'untrusted_group',
  'trust_expired',
  'wrong_group',
];

/** Limits on the age of current state. */
export interface FreshnessOptions {
  /** Maximum age of a state by the local clock. Default: 3 round intervals plus 10 s. */
  maxStateAgeMs?: number;
  /**
   * Removes the age limit, and asks nodes that are not synced too. A function decides this for
   * each request. Default: `false`.
   */
  allowStale?: boolean | (() => boolean);
}

/** Query parameters of a read of current state. */
export type ReadQuery = { min_height: number; allow_stale: boolean };

/** Verifies what nodes send, and fetches from the sender any group keys that this needs. */
export class ChainView {
  readonly #maxStateAgeMs: number;
  readonly #allowStale: NonNullable<FreshnessOptions['allowStale']>;
  #highestStatement: StateStatement | undefined;
  /** Value of `performance.now()` when `#highestStatement` was first verified. */
  #arrivalTimeMs = 0;

  constructor(
    readonly keys: KeyHistory,
    { maxStateAgeMs, allowStale = false }: FreshnessOptions,
  ) {
    this.#maxStateAgeMs = checkDuration(
      'maxStateAgeMs',
      maxStateAgeMs ?? this.syncedAgeMs + CLOCK_SKEW_MS,
    );
    this.#allowStale = allowStale;
  }

  /** The statement of the highest verified state. */
  get highestStatement(): Readonly<StateStatement> | undefined {
    return this.#highestStatement;
  }

  /** Highest height of any verified state. */
  get highestHeight(): number {
    return this.#highestStatement?.height ?? 0;
  }

  /** The local time, or the chain's if the highest state proves that the local clock is behind. */
  get nowMs(): number {
    const timestampMs = this.#highestStatement?.timestampMs ?? -Infinity;
    return Math.max(Date.now(), Math.floor(timestampMs + performance.now() - this.#arrivalTimeMs));
  }

  /** The highest height, if its block is as recent as that of a synced node. */
  get recentHeight(): number | undefined {
    const statement = this.#highestStatement;
    const isRecent = statement && this.nowMs - statement.timestampMs <= this.syncedAgeMs;
    return isRecent ? statement.height : undefined;
  }

  /** Maximum age of the newest block of a synced node. */
  get syncedAgeMs(): number {
    return SYNCED_ROUND_COUNT * this.keys.genesis.parameters.roundIntervalMs;
  }

  /** Returns the parameters of a read that starts now, so that it cannot go backwards. */
  getReadQuery(): ReadQuery {
    const allowStale = this.#allowStale;
    const isStaleAllowed = typeof allowStale === 'function' ? allowStale() : allowStale;
    return { min_height: this.highestHeight, allow_stale: isStaleAllowed };
  }

  /** Returns the verified current state of `node`. */
  async fetchState(
    node: NodeClient,
    signal: AbortSignal,
    query = this.getReadQuery(),
  ): Promise<CertifiedState> {
    const { state } = await node.fetchJson(STATE_RESPONSE, { path: 'state', query }, signal);
    await this.acceptCurrentState(node, state, query, signal);
    return state;
  }

  /** Verifies the `state` that `node` sent, and raises the highest height to it. */
  async acceptState(node: NodeClient, state: CertifiedState, signal: AbortSignal): Promise<void> {
    const { statement } = state.certificate;
    const verify = () => this.keys.verifyState(state);
    await this.#verifyWithKeys(node, statement.height, statement.height - 1, verify, signal);
    if (statement.height > (this.#highestStatement?.height ?? -1)) {
      [this.#highestStatement, this.#arrivalTimeMs] = [{ ...statement }, performance.now()];
    }
  }

  /** Verifies `state` as the answer to a read of current state with `query`. */
  async acceptCurrentState(
    node: NodeClient,
    state: CertifiedState,
    query: ReadQuery,
    signal: AbortSignal,
  ): Promise<void> {
    await this.acceptState(node, state, signal);
    const { height, timestampMs } = state.certificate.statement;
    if (height < query.min_height) {
      const message = `the state has height ${height}, below min_height ${query.min_height}`;
      throw new VerificationError('height_below_minimum', message);
    }
    const ageMs = this.nowMs - timestampMs;
    if (ageMs > this.#maxStateAgeMs && !query.allow_stale) {
      const message = `the state at height ${height} is ${ageMs} ms old by the local clock, and maxStateAgeMs is ${this.#maxStateAgeMs}; the node is behind, or the local clock is ahead`;
      throw new VerificationError('stale_state', message);
    }
  }

  /** Renews the trusted keys if `height` is far above them. Only a state does so, not a beacon. */
  async renewKeys(node: NodeClient, height: number, signal: AbortSignal): Promise<void> {
    const distance = Math.min(
      this.keys.genesis.parameters.evidencePeriod / 4,
      MAX_RENEWAL_DISTANCE,
    );
    if (height > this.keys.trustedHeight + distance) {
      await this.fetchState(node, signal, { min_height: 0, allow_stale: true });
    }
  }

  /** Verifies `beacon` with the keys that were active at its height. */
  acceptBeacon(node: NodeClient, beacon: Beacon, signal: AbortSignal): Promise<VerifiedBeacon> {
    const keyHeight = getBeaconKeyHeight(beacon.height);
    const verify = () => verifyBeacon(this.keys.chainId, this.keys.getKeys(keyHeight), beacon);
    return this.#verifyWithKeys(node, beacon.height, keyHeight, verify, signal);
  }

  /**
   * Calls `verify`, which checks a signature of `height` with the keys of `keyHeight`. If that
   * fails with keys that may be out of date, it obtains the missing ones and calls it again.
   */
  async #verifyWithKeys<T>(
    node: NodeClient,
    height: number,
    keyHeight: number,
    verify: () => T,
    signal: AbortSignal,
  ): Promise<T> {
    this.keys.checkAge(Date.now());
    let value: T;
    try {
      value = verify();
    } catch (error) {
      if (!(error instanceof VerificationError)) throw error;
      if (error.code === 'unknown_keys') {
        await this.#fetchOldKeys(node, Math.max(keyHeight, 0), signal);
      } else if (OUTDATED_KEY_CODES.includes(error.code) && height > this.keys.trustedHeight) {
        await this.#fetchNewKeys(node, height, signal);
      } else throw error;
      value = verify();
    }
    // The genesis keys have no age until they have verified a state.
    this.keys.checkAge(Date.now());
    return value;
  }

  /**
   * Applies updates until the trusted height reaches `height` or `node` has no more. Each page
   * must raise the trusted height, so a node cannot prolong the loop.
   */
  async #fetchNewKeys(node: NodeClient, height: number, signal: AbortSignal): Promise<void> {
    for (;;) {
      const after = this.keys.trustedHeight;
      const page = await fetchKeyUpdates(node, after, signal);
      if (page.prunedHeight > after) throw createExpiredError(after);
      for (const update of page.updates) {
        this.keys.checkAge(Date.now());
        this.keys.applyUpdate(update);
        await yieldToEventLoop(signal);
      }
      const newHeight = this.keys.trustedHeight;
      if (page.nextAfter === null || newHeight >= height || newHeight === after) return;
    }
  }

  /** Extends the known changes back to `height`, as far as `node` retains them. */
  async #fetchOldKeys(node: NodeClient, height: number, signal: AbortSignal): Promise<void> {
    const { oldestHeight } = this.keys;
    const allUpdates: KeyUpdate[] = [];
    let [after, keyCount] = [height, 0];
    for (let pageCount = 0; pageCount < MAX_OLD_PAGE_COUNT; pageCount++) {
      const { updates, nextAfter } = await fetchKeyUpdates(node, after, signal);
      allUpdates.push(...updates);
      for (const update of updates) keyCount += countKeys(update);
      if (nextAfter === null || nextAfter >= oldestHeight || keyCount >= MAX_OLD_KEY_COUNT) break;
      after = nextAfter;
    }
    this.keys.prependChanges(allUpdates.flatMap((update) => update.changes));
  }
}

function fetchKeyUpdates(node: NodeClient, after: number, signal: AbortSignal) {
  return node.fetchJson(KEY_UPDATE_PAGE, { path: 'key-updates', query: { after } }, signal);
}
