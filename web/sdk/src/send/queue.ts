/** Groups concurrent small sends, so that their connections do not grow with their number. */

import { Deadline } from '../timing.js';
import type { SendContext } from './attempt.js';
import { Chunk } from './chunk.js';
import type { Entry } from './entry.js';

/** Maximum number of transactions in one request. At 4 KiB each, their hex takes 1 MiB. */
export const MAX_CHUNK_LENGTH = 128;
/** Number of running chunks from which a small send waits for others. */
const MAX_UNSHARED_CHUNK_COUNT = 4;
/**
 * Each further chunk adds this to that wait, so the number of chunks grows only with the square
 * root of their duration.
 */
const DELAY_PER_CHUNK_MS = 2;

interface QueuedSend {
  entries: Entry[];
  onAdmission: SendContext['onAdmission'];
  resolve: () => void;
  reject: (error: unknown) => void;
}

export class SendQueue {
  #chunkCount = 0;
  /** The chunk that sends can join. */
  #openChunk: SharedChunk | undefined;

  /** Performs {@link Chunk.resolveEntries}, together with concurrent calls if the client is busy. */
  async resolveEntries(
    context: SendContext,
    entries: Entry[],
    timeoutMs: number,
    signal?: AbortSignal,
  ): Promise<void> {
    const delayMs = (this.#chunkCount + 1 - MAX_UNSHARED_CHUNK_COUNT) * DELAY_PER_CHUNK_MS;
    if (delayMs <= 0 || delayMs >= timeoutMs / 2 || signal?.aborted)
      return this.#countChunk(new Chunk(context, entries).resolveEntries(timeoutMs, signal));
    if (!this.#openChunk?.hasCapacity(entries.length)) {
      this.#openChunk?.close();
      this.#openChunk = new SharedChunk(delayMs);
      void this.#countChunk(this.#openChunk.runChunk(context));
    }
    const deadline = new Deadline(timeoutMs, signal);
    await this.#openChunk
      .addSend(entries, context.onAdmission, deadline.signal)
      .finally(() => deadline.release());
  }

  async #countChunk(completion: Promise<void>): Promise<void> {
    this.#chunkCount++;
    await completion.finally(() => this.#chunkCount--);
  }
}

class SharedChunk {
  /** Those that still wait. */
  readonly #sends = new Set<QueuedSend>();
  /** Aborts when no further send can join. */
  readonly #joinDeadline: Deadline;
  /** Aborts when the last send has ended. */
  readonly #controller = new AbortController();
  #entryCount = 0;

  constructor(delayMs: number) {
    this.#joinDeadline = new Deadline(delayMs, this.#controller.signal);
  }

  hasCapacity(entryCount: number): boolean {
    return !this.#joinDeadline.signal.aborted && this.#entryCount + entryCount <= MAX_CHUNK_LENGTH;
  }

  /** Starts the chunk without waiting for further sends. */
  close(): void {
    this.#joinDeadline.release();
  }

  /** Returns once each of `entries` has an outcome, or `signal` aborts. */
  addSend(
    entries: Entry[],
    onAdmission: QueuedSend['onAdmission'],
    signal: AbortSignal,
  ): Promise<void> {
    return new Promise((resolve, reject) => {
      const send = { entries, onAdmission, resolve, reject };
      this.#sends.add(send);
      signal.addEventListener('abort', () => this.#endSend(send));
      this.#entryCount += entries.length;
      if (this.#entryCount === MAX_CHUNK_LENGTH) this.close();
    });
  }

  async runChunk(context: SendContext): Promise<void> {
    await new Promise((resolve) => this.#joinDeadline.signal.addEventListener('abort', resolve));
    this.close();
    const sends = this.#sends;
    const onAdmission = () => sends.forEach((send) => send.onAdmission?.());
    const endResolvedSends = () => {
      for (const send of sends)
        if (send.entries.every((entry) => entry.isResolved)) this.#endSend(send);
    };
    try {
      const entries = [...sends].flatMap((send) => send.entries);
      const chunk = new Chunk({ ...context, onAdmission }, entries);
      await chunk.resolveEntries(Infinity, this.#controller.signal, endResolvedSends);
      // The deadline of a chunk ends after 24 days, even if it is infinite.
      for (const send of sends) this.#endSend(send);
    } catch (error) {
      for (const send of sends) send.reject(error);
    }
  }

  #endSend(send: QueuedSend): void {
    for (const entry of send.entries) entry.isAbandoned = true;
    send.resolve();
    if (this.#sends.delete(send) && this.#sends.size === 0) this.#controller.abort();
  }
}
