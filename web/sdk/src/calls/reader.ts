/** Verified reads with failover. The other modules here combine them into the client's calls. */

import type { ChainView } from '../chain-view.js';
import { ClientError, type DervantaError, VerificationError } from '../errors.js';
import type { Endpoints, ReadOptions } from '../network/endpoints.js';
import type { Attempt } from '../reads/attempt.js';
import { fetchMarketRecord, fetchRecord, type RecordLookup } from '../reads/records.js';
import type { CertifiedState, StateStatement, MerkleRoot } from '../schema/chain.js';
import { checkArgument, U32, U53 } from '../schema/codec.js';
import type { Draw } from '../schema/draw.js';
import type { PrizeTable } from '../schema/market.js';
import { MARKET_TABLES, type MarketTable } from '../schema/market-proofs.js';
import type { Table } from '../schema/proofs.js';
import { SharedReads } from '../shared-reads.js';
import { type CallOptions, Deadline, waitUntil } from '../timing.js';
import { getConfirmedTimeMs } from '../trust/checkpoint.js';
import { CloseTimes } from '../transaction/close-times.js';
import { KnownTables } from '../transaction/known-tables.js';
import { settlePendingPlays } from '../verify/play.js';
import type { Verified } from '../verify/proofs.js';
import { createBeaconCaches } from './beacons.js';

/** The local checks whose failure only the caller can remove. */
const PERMANENT_CHECK_CODES = ['trust_expired', 'clock_behind'];
/** A block's timestamp can be this many network delays ahead of a correct clock. */
const CLOCK_TOLERANCE_DELAY_COUNT = 2;
const RETRY_INTERVAL_MS = 250;
const [BEACON_WAIT_ROUND_COUNT, BEACON_WAIT_MARGIN_MS] = [2, 5000];

export class Reader {
  readonly closeTimes: CloseTimes;
  readonly beacons = createBeaconCaches(this);
  readonly #knownTables = new KnownTables();
  /** By the highest height at their start. */
  readonly #contextReads = new SharedReads((_, signal) => this.getState({ signal }));
  readonly #recordReads = new SharedReads(
    ([table, id]: [Table<unknown> | MarketTable<unknown>, number], signal) =>
      this.findRecord(table, id, { signal }),
    ([table, id]) => `${table.kind} ${table.getPath(id)} ${this.view.highestHeight}`,
  );

  constructor(
    readonly view: ChainView,
    readonly endpoints: Endpoints,
    readonly finalRoot?: MerkleRoot,
  ) {
    this.closeTimes = new CloseTimes(view.keys.genesis.parameters);
  }

  get roundIntervalMs(): number {
    return this.view.keys.genesis.parameters.roundIntervalMs;
  }

  readWithFailover<T>(read: (attempt: Attempt) => Promise<T>, options: ReadOptions): Promise<T> {
    return this.endpoints.readWithFailover(
      (node, signal) => read({ view: this.view, node, signal, finalRoot: this.finalRoot }),
      options,
    );
  }

  /**
   * Repeats `read` through a pause of the chain and an outage of the endpoints, until `signal` aborts
   * or the nodes answer with one of `finalCodes`.
   */
  async retryRead<T>(
    read: () => Promise<T>,
    signal: AbortSignal | undefined,
    finalCodes: readonly string[] = [],
  ): Promise<T> {
    for (;;) {
      try {
        return await read();
      } catch (error) {
        const isTransient =
          error instanceof ClientError &&
          error.code !== 'not_found' &&
          !isPermanent(error.cause) &&
          !finalCodes.includes(error.cause?.code ?? '');
        if (!isTransient) throw error;
      }
      await waitUntil(performance.now() + this.roundIntervalMs / 2, signal);
    }
  }

  /**
   * Performs a `read` of a header or a beacon. It has no total timeout if it may download every
   * header of protocol version 1: each request has its own, and must yield a verified header.
   */
  readHistory<T>(read: (attempt: Attempt) => Promise<T>, { signal }: CallOptions): Promise<T> {
    const hasVersion1Blocks = this.view.keys.genesis.version === 1;
    return this.readWithFailover(read, {
      signal,
      ...(hasVersion1Blocks && { timeoutMs: Infinity, isHedged: false }),
    });
  }

  getState({ signal }: CallOptions, minHeight = 0): Promise<CertifiedState> {
    return this.readWithFailover(
      ({ view, node, signal }) => {
        const query = view.getReadQuery();
        query.min_height = Math.max(query.min_height, minHeight);
        return view.fetchState(node, signal, query);
      },
      { signal },
    );
  }

  /**
   * Returns the newest known block with the prices of the next. It reads the state if none is recent,
   * and at most `maxAgeMs` old.
   */
  async getRecentContext({ signal }: CallOptions, maxAgeMs = Infinity) {
    signal?.throwIfAborted();
    const { certificate, summary } =
      (await this.view.findRecentState(maxAgeMs)) ??
      (await this.#contextReads.joinRead(this.view.highestHeight, signal));
    return {
      ...certificate.statement,
      confirmedTimeMs: getConfirmedTimeMs({ certificate, summary }),
      roundIntervalMs: this.roundIntervalMs,
      prices: summary.ledger.prices,
      knownTables: this.#knownTables,
      ledger: summary.ledger,
      extension: summary.extension,
    };
  }

  /**
   * With `isShared`, it joins a running read that started at the current highest height. The caller
   * must then not change the result.
   */
  async findRecord<R>(
    table: Table<R> | MarketTable<R>,
    id: number,
    { signal }: CallOptions,
    isShared = false,
  ): Promise<RecordLookup<R>> {
    if (isShared) {
      const lookup = await this.#recordReads.joinRead([table, id], signal);
      return lookup as RecordLookup<R>;
    }
    if ('rootKind' in table) {
      checkArgument('id', table.idCodec, id);
      const lookup = await this.readWithFailover(
        (attempt) => fetchMarketRecord(attempt, table, id),
        { signal },
      );
      if (table.rootKind === MARKET_TABLES.table.rootKind && lookup.record)
        this.#knownTables.addTable(id, (lookup.record as unknown as PrizeTable).terms);
      return lookup;
    }
    checkArgument('id', table.kind === 'account' ? U32 : U53, id);
    const lookup = await this.readWithFailover((attempt) => fetchRecord(attempt, table, id), {
      signal,
    });
    if (table.kind === 'draw' && lookup.record) {
      this.closeTimes.addDraw(id, (lookup.record as unknown as Draw).terms.closeTimeMs);
    }
    return lookup;
  }

  /**
   * Returns the table `id` with the stock that the next play meets: without what the pending plays of a
   * series win. If their beacon is over two rounds late, it returns the record itself.
   */
  async findPlayableTable(id: number, options: CallOptions): Promise<RecordLookup<PrizeTable>> {
    const { state, record } = await this.findRecord(MARKET_TABLES.table, id, options);
    if (record?.terms.kind !== 'series' || record.pendingCount === 0) return { state, record };
    const randomness = await this.findPlayRandomness(state, record, options);
    return { state, record: randomness ? settlePendingPlays(randomness, id, record) : record };
  }

  /** Returns the randomness that decides the pending plays of `table`, unless it is over two rounds late. */
  async findPlayRandomness(state: CertifiedState, table: PrizeTable, options: CallOptions) {
    const deadline = new Deadline(
      BEACON_WAIT_ROUND_COUNT * this.roundIntervalMs + BEACON_WAIT_MARGIN_MS,
      options.signal,
    );
    try {
      const { randomness } =
        table.previousBeacon?.beacon ??
        (await this.beacons.waits.getValue(
          state.certificate.statement.height + 1,
          deadline.signal,
        ));
      return randomness;
    } catch (error) {
      if (!deadline.signal.aborted || options.signal?.aborted) throw error;
      return undefined;
    } finally {
      deadline.release();
    }
  }

  /**
   * Returns an existing record. With `isConclusive`, an absent record or one that it rejects comes
   * from a state that includes every block that was final at the start of the call. Block timestamps
   * are at least a round interval apart, which a lagging node cannot conceal.
   */
  async getRecord<R>(
    table: Table<R> | MarketTable<R>,
    id: number,
    options: CallOptions,
    isConclusive?: (record: R) => boolean,
  ) {
    const startTimeMs = performance.now();
    for (;;) {
      const { state, record } = await this.findRecord(table, id, options);
      const isCurrent = !isConclusive || this.#isCurrent(state, startTimeMs);
      if (record !== undefined && (isCurrent || isConclusive(record))) return { state, record };
      if (isCurrent) {
        throw new ClientError(
          'not_found',
          `${table.kind} ${id} does not exist at height ${state.certificate.statement.height}`,
        );
      }
      await this.#waitForRetry(
        state.certificate.statement,
        startTimeMs,
        `${table.kind} ${id}`,
        options,
      );
    }
  }

  #isCurrent(state: CertifiedState, startTimeMs: number): boolean {
    const { roundIntervalMs, networkDelayMs } = this.view.keys.genesis.parameters;
    const startAgeMs = this.view.getAgeMs(state) - (performance.now() - startTimeMs);
    return (
      startAgeMs < roundIntervalMs - CLOCK_TOLERANCE_DELAY_COUNT * networkDelayMs ||
      this.view.getReadQuery().allow_stale
    );
  }

  #hasTimedOut(startTimeMs: number): boolean {
    return performance.now() - startTimeMs > this.endpoints.readTimeoutMs + this.roundIntervalMs;
  }

  async #waitForRetry(
    { height }: StateStatement,
    startTimeMs: number,
    subject: string,
    { signal }: CallOptions,
  ): Promise<void> {
    if (this.#hasTimedOut(startTimeMs)) {
      const message = `no endpoint has a block after height ${height}, so ${subject} may have changed`;
      throw new ClientError('timeout', message);
    }
    await waitUntil(performance.now() + RETRY_INTERVAL_MS, signal);
  }

  /** Performs {@link getRecord}, and returns the record with its height. */
  async getValue<R>(
    table: Table<R> | MarketTable<R>,
    id: number,
    options: CallOptions,
    isConclusive?: (record: R) => boolean,
  ): Promise<Verified<R>> {
    const minHeight = this.view.highestHeight;
    const { state, record } = await this.getRecord(table, id, options, isConclusive);
    // Only a finished draw can have a lower state, and it has the same value at every later height.
    return { height: Math.max(state.certificate.statement.height, minHeight), value: record };
  }
}

/** A node can answer with any code, but a read reports `pruned` only if no node failed otherwise. */
function isPermanent(cause: DervantaError | undefined): boolean {
  return cause instanceof VerificationError
    ? PERMANENT_CHECK_CODES.includes(cause.code)
    : cause?.code === 'pruned';
}
