/** Verified values of past heights, and the reads that concurrent callers share. */

import { SharedReads } from './shared-reads.js';

const MAX_CACHED_COUNT = 256;

/** The results of `read`, which never change. */
export class HeightCache<T> {
  /** Oldest first. */
  readonly #values = new Map<number, T>();
  readonly #reads: SharedReads<T>;

  constructor(read: (height: number, signal: AbortSignal) => Promise<T>) {
    this.#reads = new SharedReads(read);
  }

  /** Returns a copy of the value of `height`. A read is aborted with its last caller. */
  async getValue(height: number, signal: AbortSignal | undefined): Promise<T> {
    signal?.throwIfAborted();
    const value = this.#values.get(height) ?? (await this.#reads.joinRead(height, signal));
    const [oldestHeight = height] = this.#values.set(height, value).keys();
    if (this.#values.size > MAX_CACHED_COUNT) this.#values.delete(oldestHeight);
    return structuredClone(value);
  }
}
