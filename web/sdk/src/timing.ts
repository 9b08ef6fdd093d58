/** Timers that respect an `AbortSignal`, and leave no listener or timer behind. */

import { FormatError } from './errors.js';

/** `setTimeout` fires at once above this delay. */
const MAX_TIMER_DELAY_MS = 2 ** 31 - 1;

/** Settings of every asynchronous call. */
export interface CallOptions {
  /** Aborts the call. */
  signal?: AbortSignal;
}

/** Returns the option `name`, which must be a positive time. `NaN` would disable its limit. */
export function checkDuration(name: string, durationMs: unknown): number {
  if (typeof durationMs === 'number' && durationMs > 0) return durationMs;
  throw new FormatError('expected a positive number of milliseconds', [name]);
}

/** A signal that aborts with its parent, at a timeout, or when the deadline is released. */
export class Deadline {
  readonly #controller = new AbortController();
  readonly #parent: AbortSignal | undefined;
  readonly #abortWithParent = () => this.#controller.abort(this.#parent?.reason);
  #endTimeMs = 0;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(timeoutMs: number, parent?: AbortSignal) {
    this.#parent = parent;
    if (parent?.aborted) this.#abortWithParent();
    parent?.addEventListener('abort', this.#abortWithParent);
    this.restart(timeoutMs);
  }

  get signal(): AbortSignal {
    return this.#controller.signal;
  }

  /** Moves the deadline to `timeoutMs` from now. */
  restart(timeoutMs: number): void {
    clearTimeout(this.#timer);
    this.#endTimeMs = performance.now() + timeoutMs;
    const abort = () =>
      this.#controller.abort(new DOMException(`timed out after ${timeoutMs} ms`, 'TimeoutError'));
    this.#timer = setTimeout(abort, Math.min(timeoutMs, MAX_TIMER_DELAY_MS));
  }

  /** Stops the timer until {@link restart}, and returns the time that remained. */
  suspend(): number {
    clearTimeout(this.#timer);
    return Math.max(this.#endTimeMs - performance.now(), 0);
  }

  /** Aborts whatever still uses the signal, and frees the timer. */
  release(): void {
    clearTimeout(this.#timer);
    this.#parent?.removeEventListener('abort', this.#abortWithParent);
    this.#controller.abort();
  }
}

/** Waits until `performance.now()` reaches `timeMs`. It sets no timer if that has passed. */
export async function waitUntil(timeMs: number, signal?: AbortSignal): Promise<void> {
  const delayMs = timeMs - performance.now();
  if (delayMs > 0 && !signal?.aborted) {
    const deadline = new Deadline(delayMs, signal);
    await new Promise((resolve) => deadline.signal.addEventListener('abort', resolve));
    deadline.release();
  }
  signal?.throwIfAborted();
}

/** Returns `result`, or throws the reason of `signal` if that aborts first. */
export async function waitForResult<T>(result: Promise<T>, signal?: AbortSignal): Promise<T> {
  let endWait = () => {};
  const abort = new Promise<void>((resolve) => (endWait = resolve));
  if (signal?.aborted) endWait();
  signal?.addEventListener('abort', endWait);
  await Promise.race([result, abort]).finally(() => signal?.removeEventListener('abort', endWait));
  signal?.throwIfAborted();
  return result;
}

/** Lets pending tasks run. It posts a message, since browsers throttle timers to 4 ms or 1 s. */
export async function yieldToEventLoop(signal?: AbortSignal): Promise<void> {
  const { port1, port2 } = new MessageChannel();
  await new Promise((resolve) => {
    port1.onmessage = resolve;
    port2.postMessage(null);
  });
  port1.close();
  signal?.throwIfAborted();
}
