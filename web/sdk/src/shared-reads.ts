/** Reads that concurrent callers share. */

import { waitForResult } from './timing.js';

interface SharedRead<T> {
  result: Promise<T>;
  controller: AbortController;
  callerCount: number;
}

/** The calls of `read` that are in progress, by the key of their argument. */
export class SharedReads<T, Argument = number> {
  readonly #reads = new Map<unknown, SharedRead<T>>();

  constructor(
    private readonly read: (argument: Argument, signal: AbortSignal) => Promise<T>,
    private readonly getKey: (argument: Argument) => unknown = (argument) => argument,
  ) {}

  /** Starts the read of `argument` unless it is in progress. It is aborted with its last caller. */
  async joinRead(argument: Argument, signal: AbortSignal | undefined): Promise<T> {
    const key = this.getKey(argument);
    let read = this.#reads.get(key);
    if (!read) {
      const controller = new AbortController();
      read = { result: this.read(argument, controller.signal), controller, callerCount: 0 };
      this.#reads.set(key, read);
    }
    read.callerCount++;
    try {
      return await waitForResult(read.result, signal);
    } finally {
      if (--read.callerCount === 0) {
        this.#reads.delete(key);
        read.controller.abort();
      }
    }
  }
}
