/**
 * The sequence number of a listing, which states the start of the call that creates it.
 *
 * The call may wait for a lagging node. A number from the end of that wait would outrank the
 * listings and cancellations of calls that started during it.
 */

import { ClientError, DervantaError } from '../errors.js';
import { fetchHistoryEntry } from '../reads/history.js';
import type { StateStatement } from '../schema/chain.js';
import { ITEM_TABLE } from '../schema/proofs.js';
import { Semaphore } from '../semaphore.js';
import type { CallOptions } from '../timing.js';
import type { Plan } from '../transaction/group.js';
import { createSequenceGenerator, getFirstSequence } from '../transaction/listing-order.js';
import type { Reader } from './reader.js';

/** Returns the existing items of the operations of `type` in `plan`. */
function getItems({ steps }: Plan, type: 'list_item' | 'cancel_listing'): number[] {
  return steps.flatMap(({ operation }) =>
    operation.type === type && typeof operation.item === 'number' ? [operation.item] : [],
  );
}

function isPruned(error: unknown): error is ClientError {
  const cause = error instanceof ClientError && error.cause;
  return cause instanceof DervantaError && cause.code === 'pruned';
}

/** A call that is selecting a number. */
interface PendingListing {
  items: number[];
  /** The subset of `items` that later calls cancel. */
  cancelledItems: Set<number>;
  /** Above the numbers that the client selected before this call, or since then for one of `items`. */
  minSequence: number;
}

export class ListingSequencer {
  /** Concurrent calls select their numbers in the order of their starts. */
  readonly #mutex = new Semaphore(1);
  #minSequence = 0;
  /** The timestamps that listings have read from the history, by height. */
  readonly #blockTimestamps = new Map<number, number>();
  readonly #pendingListings = new Set<PendingListing>();

  /** With `isStored`, the last number is kept between runs. */
  constructor(
    private readonly reader: Reader,
    private readonly readPermits: Semaphore,
    private readonly isStored: boolean,
  ) {}

  /** Records the start of a call that signs or sends `plan`. */
  recordCancellations(plan: Plan): void {
    for (const item of getItems(plan, 'cancel_listing')) {
      for (const { items, cancelledItems } of this.#pendingListings)
        if (items.includes(item)) cancelledItems.add(item);
    }
  }

  /** Returns the number of `plan`, which has a listing. */
  async selectSequence(plan: Plan, options: CallOptions): Promise<number> {
    const startHeight = this.reader.view.highestStatement?.height ?? 0;
    const listing: PendingListing = {
      items: getItems(plan, 'list_item'),
      cancelledItems: new Set(),
      minSequence: this.#minSequence,
    };
    this.#pendingListings.add(listing);
    const sequence = await this.#selectSequenceByTime(listing, options).finally(() =>
      this.#pendingListings.delete(listing),
    );
    // A slow first read can already include the block of a later call's cancellation.
    const isRevoked = await this.#hasCancellationAbove(
      listing.cancelledItems,
      startHeight,
      options,
    );
    return isRevoked ? getFirstSequence(startHeight) : sequence;
  }

  async #selectSequenceByTime(listing: PendingListing, options: CallOptions): Promise<number> {
    const { view, roundIntervalMs } = this.reader;
    const [chainTimeMs, startTimeMs] = [view.nowMs, performance.now()];
    const generateSequence = createSequenceGenerator(view.keys.chainId, this.isStored);
    const mutexPermit = this.#mutex.acquirePermit(options.signal);
    const stateRead = this.#limitRead(() => this.reader.getState(options), options);
    let firstBlock: StateStatement, sequence: number;
    try {
      firstBlock = (await Promise.all([stateRead, mutexPermit]))[0].certificate.statement;
      const lastBlock = await this.reader.waitForBlocksUntil(
        chainTimeMs,
        firstBlock.height,
        startTimeMs,
        options,
      );
      const block = await this.#findBlockAtTime(firstBlock, lastBlock, chainTimeMs, options);
      sequence = generateSequence({ ...block, roundIntervalMs }, listing.minSequence);
      this.#recordSequence(listing.items, sequence);
    } finally {
      void mutexPermit.then(
        (releasePermit) => releasePermit(),
        () => undefined,
      );
    }
    // With a fast local clock, a block above `firstBlock` can hold a later call's cancellation.
    const isRevoked =
      sequence >= getFirstSequence(firstBlock.height + 1) &&
      (await this.#hasCancellationAbove(listing.items, firstBlock.height, options));
    return isRevoked ? getFirstSequence(firstBlock.height) : sequence;
  }

  /** A slow first read raises `sequence`, so pending calls for other `items` must not inherit it. */
  #recordSequence(items: number[], sequence: number): void {
    this.#minSequence = Math.max(this.#minSequence, sequence + 1);
    for (const listing of this.#pendingListings) {
      if (listing.items.some((item) => items.includes(item)))
        listing.minSequence = Math.max(listing.minSequence, sequence + 1);
    }
  }

  /** Returns the last block up to `lastBlock` with a timestamp of at most `timeMs`, or else `firstBlock`. */
  async #findBlockAtTime(
    firstBlock: StateStatement,
    lastBlock: StateStatement,
    timeMs: number,
    options: CallOptions,
  ) {
    if (lastBlock.timestampMs <= timeMs) return lastBlock;
    let { height, timestampMs } = firstBlock;
    let [lowHeight, highHeight] = [height, lastBlock.height];
    // A pruned entry matters only if no higher one has a timestamp of at most `timeMs`.
    let pruningError: ClientError | undefined;
    // An exponential search, since the result is usually near `firstBlock`.
    for (let step = 1; lowHeight + 1 < highHeight && timestampMs <= timeMs; step *= 2) {
      const probeHeight = lowHeight + Math.min(step, Math.floor((highHeight - lowHeight) / 2));
      let probeTimeMs;
      try {
        probeTimeMs = await this.#fetchTimestamp(probeHeight, firstBlock.height, options);
      } catch (error) {
        if (!isPruned(error)) throw error;
        pruningError = error;
      }
      if (probeTimeMs !== undefined && probeTimeMs > timeMs) highHeight = probeHeight;
      else {
        lowHeight = probeHeight;
        if (probeTimeMs !== undefined)
          [height, timestampMs, pruningError] = [probeHeight, probeTimeMs, undefined];
      }
    }
    if (pruningError) throw pruningError;
    return { height, timestampMs };
  }

  /** Returns the timestamp of `height` if the history records it, and evicts those up to `firstHeight`. */
  async #fetchTimestamp(height: number, firstHeight: number, options: CallOptions) {
    const cachedTimestampMs = this.#blockTimestamps.get(height);
    if (cachedTimestampMs !== undefined) return cachedTimestampMs;
    const { leaf } = await this.reader.readWithFailover(
      (attempt) => fetchHistoryEntry(attempt, height),
      { signal: options.signal },
    );
    if (leaf.block.type !== 'recorded') return undefined;
    for (const cachedHeight of this.#blockTimestamps.keys())
      if (cachedHeight <= firstHeight) this.#blockTimestamps.delete(cachedHeight);
    this.#blockTimestamps.set(height, leaf.block.timestampMs);
    return leaf.block.timestampMs;
  }

  /** Returns whether one of `items` is unlisted after a cancellation above `height`. */
  async #hasCancellationAbove(items: Iterable<number>, height: number, options: CallOptions) {
    for (const id of items) {
      const { record } = await this.#limitRead(
        () => this.reader.findRecord(ITEM_TABLE, id, options),
        options,
      );
      if (record?.price === null && record.listingSequence >= getFirstSequence(height + 1))
        return true;
    }
    return false;
  }

  async #limitRead<T>(read: () => Promise<T>, { signal }: CallOptions): Promise<T> {
    const releasePermit = await this.readPermits.acquirePermit(signal);
    return read().finally(releasePermit);
  }
}
