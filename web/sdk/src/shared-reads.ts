/** Reads that concurrent callers share. */

import { waitForResult } from './timing.js';

interface SharedRead<T> {
  result: Promise<T>;
  controller: AbortController;
  callerCount: number;
}

/** The calls of `read` that are in progress, by height. */
export class SharedReads<T> {
  readonly #reads = new Map<number, SharedRead<T>>();

  constructor(private readonly read: (height: number, signal: AbortSignal) => Promise<T>) {}

  /** Starts the read of `height` unless it is in progress. It is aborted with its last caller. */
  async joinRead(height: number, signal: AbortSignal | undefined): Promise<T> {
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
