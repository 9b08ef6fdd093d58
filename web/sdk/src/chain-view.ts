/** A client's verified view of the chain: its highest state, and the group keys that it follows. */

import { AncestorIds } from './ancestor-ids.js';
import { VerificationError } from './errors.js';
import type { Endpoints } from './network/endpoints.js';
import { type NodeClient, requireNodeFault } from './network/node-client.js';
import type { CertifiedState, StateStatement } from './schema/chain.js';
import { checkArgument, U53 } from './schema/codec.js';
import { STATE_RESPONSE } from './schema/responses.js';
import { checkDuration, Deadline } from './timing.js';
import { getConfirmedTimeMs } from './trust/checkpoint.js';
import type { TrustRoot } from './trust/trust-root.js';

/** A node counts as synced while its newest block is at most this many round intervals old. */
const SYNCED_ROUND_COUNT = 3;
/** The lower bound of that age, which applies to rounds below 5 s. */
const MIN_SYNCED_AGE_MS = 15_000;
/** Allowance for the difference between the local clock and the proposers' clocks. */
const CLOCK_SKEW_MS = 10_000;
/** Time for which a read waits for the states of other nodes. */
const CROSS_CHECK_TIMEOUT_MS = 1000;

/** An unverified state, which saves the first transaction of a client a round trip. */
export interface PrefetchedState {
  node: NodeClient;
  state: CertifiedState;
}

/** Limits on the age of current state. */
export interface FreshnessOptions {
  /** Maximum age of a state by the local clock. Default: 3 rounds plus 10 s, at least 25 s. */
  maxStateAgeMs?: number;
  /**
   * Removes the age limit, and asks nodes that are not synced too. A function decides this for
   * each request. Default: `false`.
   */
  allowStale?: boolean | (() => boolean);
  /** A height that an earlier client has verified. No current read returns a lower one. Default: 0. */
  minHeight?: number;
}

/** Query parameters of a read of current state. */
export type ReadQuery = { min_height: number; allow_stale: boolean };

/** Verifies what nodes send, and fetches from the sender any group keys that this needs. */
export class ChainView {
  readonly ancestorIds = new AncestorIds();
  readonly #maxStateAgeMs: number;
  readonly #minHeight: number;
  readonly #allowStale: NonNullable<FreshnessOptions['allowStale']>;
  #highestState: CertifiedState | undefined;
  /** Value of `performance.now()` when `#highestState` was first verified. */
  #arrivalTimeMs = 0;
  /** The last confirmed timestamp of `#highestState`, less its arrival time. It corrects a slow clock. */
  #confirmedOffsetMs = -Infinity;
  #prefetchVerification: Promise<void> | undefined;
  /** The last request of other nodes' states, which concurrent reads share. */
  #crossCheck = { timeMs: 0, result: Promise.resolve() };

  constructor(
    readonly keys: TrustRoot,
    { maxStateAgeMs, allowStale = false, minHeight = 0 }: FreshnessOptions,
    private readonly prefetch?: Promise<PrefetchedState | undefined>,
    private readonly endpoints?: Pick<Endpoints, 'nodes' | 'confirmationCount'>,
  ) {
    this.#maxStateAgeMs = checkDuration(
      'maxStateAgeMs',
      maxStateAgeMs ?? this.syncedAgeMs + CLOCK_SKEW_MS,
    );
    this.#allowStale = allowStale;
    this.#minHeight = checkArgument('minHeight', U53, minHeight);
  }

  /** The statement of the highest verified state. */
  get highestStatement(): Readonly<StateStatement> | undefined {
    return this.#highestState?.certificate.statement;
  }

  /** The height and the times of the highest verified state. */
  get highestBlock(): { height: number; timestampMs: number; confirmedTimeMs: number } | undefined {
    if (!this.#highestState) return undefined;
    const { height, timestampMs } = this.#highestState.certificate.statement;
    return { height, timestampMs, confirmedTimeMs: getConfirmedTimeMs(this.#highestState) };
  }

  /** Highest height of any verified state, and at least `minHeight`. */
  get highestHeight(): number {
    return Math.max(this.highestStatement?.height ?? 0, this.#minHeight);
  }

  /** The local time, or the chain's if the highest state proves that the local clock is behind. */
  get nowMs(): number {
    return this.#estimateNowMs(this.highestStatement?.timestampMs ?? -Infinity);
  }

  /** Returns the age of the verified `state`. Its confirmed time replaces a doubtful timestamp. */
  getAgeMs(state: CertifiedState): number {
    if (!this.#hasDoubtfulTimestamp(state))
      return this.nowMs - state.certificate.statement.timestampMs;
    const confirmedTimeMs = this.highestBlock?.confirmedTimeMs ?? -Infinity;
    return this.#estimateNowMs(confirmedTimeMs) - getConfirmedTimeMs(state);
  }

  /** A timestamp that is unconfirmed and in the future may have fallen since. */
  #hasDoubtfulTimestamp(state: CertifiedState): boolean {
    const nowMs = Math.max(Date.now(), this.#confirmedOffsetMs + performance.now());
    const maxTimeMs = Math.max(getConfirmedTimeMs(state), nowMs + CLOCK_SKEW_MS);
    return state.certificate.statement.timestampMs > maxTimeMs;
  }

  #estimateNowMs(highestTimeMs: number): number {
    return Math.max(
      Date.now(),
      Math.floor(highestTimeMs + performance.now() - this.#arrivalTimeMs),
    );
  }

  /** Maximum age of the newest block of a synced node. */
  get syncedAgeMs(): number {
    const { roundIntervalMs } = this.keys.genesis.parameters;
    return Math.max(SYNCED_ROUND_COUNT * roundIntervalMs, MIN_SYNCED_AGE_MS);
  }

  /** Returns the parameters of a read that starts now, so that it cannot go backwards. */
  getReadQuery(): ReadQuery {
    const allowStale = this.#allowStale;
    const isStaleAllowed = typeof allowStale === 'function' ? allowStale() : allowStale;
    return { min_height: this.highestHeight, allow_stale: isStaleAllowed };
  }

  /** Returns the highest or the prefetched state, if its age is within `maxAgeMs` and that of a synced node's. */
  async findRecentState(maxAgeMs: number): Promise<Readonly<CertifiedState> | undefined> {
    if (!this.#highestState) await (this.#prefetchVerification ??= this.#acceptPrefetchedState());
    return this.#highestState && this.#isRecent(this.#highestState, maxAgeMs)
      ? this.#highestState
      : undefined;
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
    await this.keys.verifyState(node, state, signal);
    node.recordHeight(statement.height);
    if (statement.height > (this.highestStatement?.height ?? -1)) {
      [this.#highestState, this.#arrivalTimeMs] = [structuredClone(state), performance.now()];
      if (statement.timestampMs === getConfirmedTimeMs(state))
        this.#confirmedOffsetMs = statement.timestampMs - this.#arrivalTimeMs;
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
    const { height } = state.certificate.statement;
    if (height < query.min_height) {
      const message = `the state has height ${height}, below min_height ${query.min_height}`;
      throw new VerificationError('height_below_minimum', message);
    }
    const ageMs = this.getAgeMs(state);
    if (ageMs > this.#maxStateAgeMs && !query.allow_stale) {
      const clockError = this.#hasDoubtfulTimestamp(state) ? 'slow' : 'ahead';
      const message = `the state at height ${height} is ${ageMs} ms old by the local clock, and maxStateAgeMs is ${this.#maxStateAgeMs}; the node is behind, or the local clock is ${clockError}`;
      throw new VerificationError('stale_state', message);
    }
    if (!query.allow_stale && this.#needsCrossCheck(state))
      await this.#crossCheckState(node, height);
  }

  /**
   * A state from a corrected clock step looks like one after a pause, once the true time has reached
   * its timestamp. Only a higher state shows the difference.
   */
  #needsCrossCheck(state: CertifiedState): boolean {
    return Date.now() - getConfirmedTimeMs(state) > this.#maxStateAgeMs;
  }

  /** Fails if the blocks after the state of `height`, which `node` sent, span over `maxStateAgeMs`. */
  async #crossCheckState(node: NodeClient, height: number): Promise<void> {
    if (Math.abs(Date.now() - this.#crossCheck.timeMs) > this.#maxStateAgeMs)
      this.#crossCheck = { timeMs: Date.now(), result: this.#fetchOtherStates(node) };
    await this.#crossCheck.result;
    const { roundIntervalMs } = this.keys.genesis.parameters;
    if ((this.highestHeight - height) * roundIntervalMs > this.#maxStateAgeMs) {
      const message = `the state has height ${height}, below the verified height ${this.highestHeight}`;
      throw new VerificationError('height_below_minimum', message);
    }
  }

  /** Raises the highest height to that of random nodes, which with `node` include a correct one. */
  async #fetchOtherStates(node: NodeClient): Promise<void> {
    const { nodes = [], confirmationCount = 1 } = this.endpoints ?? {};
    const candidates = nodes.filter((other) => other !== node);
    const others = Array.from({ length: confirmationCount - 1 }).flatMap(() =>
      candidates.splice(Math.floor(Math.random() * candidates.length), 1),
    );
    const deadline = new Deadline(CROSS_CHECK_TIMEOUT_MS);
    const request = { path: 'state', query: { allow_stale: true } };
    await Promise.allSettled(
      others.map(async (other) => {
        const { state } = await other.fetchJson(STATE_RESPONSE, request, deadline.signal);
        await this.acceptState(other, state, deadline.signal);
      }),
    );
    deadline.release();
  }

  #isRecent(state: CertifiedState, maxAgeMs = Infinity): boolean {
    const { height, timestampMs } = state.certificate.statement;
    if (this.#hasDoubtfulTimestamp(state)) return false;
    return (
      height >= this.#minHeight && this.nowMs - timestampMs <= Math.min(this.syncedAgeMs, maxAgeMs)
    );
  }

  /** A false state is ignored, and the caller then reads one with failover. */
  async #acceptPrefetchedState(): Promise<void> {
    const prefetch = await this.prefetch;
    if (!prefetch || !this.#isRecent(prefetch.state) || this.#needsCrossCheck(prefetch.state))
      return;
    const deadline = new Deadline(prefetch.node.timeoutMs);
    await this.acceptState(prefetch.node, prefetch.state, deadline.signal)
      .catch((error: unknown) => deadline.signal.aborted || requireNodeFault(error))
      .finally(() => deadline.release());
  }
}
