/** Verified values of past heights, and the reads that concurrent callers share. */

import { waitForResult } from './timing.js';

const MAX_CACHED_COUNT = 256;

interface SharedRead<T> {
  result: Promise<T>;
  controller: AbortController;
  callerCount: number;
}

/** The results of `read`, which never change. */
export class HeightCache<T> {
  /** Oldest first. */
  readonly #values = new Map<number, T>();
  readonly #reads = new Map<number, SharedRead<T>>();

  constructor(private readonly read: (height: number, signal: AbortSignal) => Promise<T>) {}

  /** Returns a copy of the value of `height`. A read is aborted with its last caller. */
  async getValue(height: number, signal: AbortSignal | undefined): Promise<T> {
    signal?.throwIfAborted();
    const value = this.#values.get(height) ?? (await this.#joinRead(height, signal));
    const [oldestHeight = height] = this.#values.set(height, value).keys();
    if (this.#values.size > MAX_CACHED_COUNT) this.#values.delete(oldestHeight);
    return structuredClone(value);
  }

  async #joinRead(height: number, signal: AbortSignal | undefined): Promise<T> {
    let read = this.#reads.get(height);
    if (!read) {
      const controller = new AbortController();
      read = { result: this.read(height, controller.signal), controller, callerCount: 0 };
      this.#reads.set(height, read);
    }
    read.callerCount++;
    try {
      return await waitForResult(read.result, signal);
    } finally {
      if (--read.callerCount === 0) {
        this.#reads.delete(height);
        read.controller.abort();
      }
    }
  }
}
