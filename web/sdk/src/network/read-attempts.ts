/** The concurrent attempts of one hedged read. */

import { Deadline, waitUntil } from '../timing.js';
import type { NodeClient } from './node-client.js';

/** Five random nodes are all faulty with probability `0.3^5`, or 0.24%. */
const MAX_CONCURRENT_ATTEMPT_COUNT = 5;
/** A timer can fire this much before `performance.now()` reaches its time. */
const TIMER_TOLERANCE_MS = 5;

interface ReadAttempt<Node, T> {
  node: Node;
  startTimeMs: number;
  result: Promise<T>;
  /** Whether it exceeds the read's attempts, and so runs only beside one that does not. */
  isExtra: boolean;
}

export class ReadAttempts<Node extends NodeClient, T> {
  #attempts: ReadAttempt<Node, T>[] = [];

  constructor(
    private readonly hedgeDelayMs: number,
    /** An attempt that has run for this long allows another, even if its node responds. */
    private readonly slowAttemptMs: number,
    private readonly signal: AbortSignal,
    private readonly read: (node: Node) => Promise<T>,
  ) {}

  get isEmpty(): boolean {
    return this.#attempts.length === 0;
  }

  get hasRegularAttempt(): boolean {
    return this.#attempts.some(({ isExtra }) => !isExtra);
  }

  get busyNodes(): Node[] {
    return this.#attempts.map(({ node }) => node);
  }

  /** Whether an attempt may start in addition to the running ones. */
  get canHedge(): boolean {
    const isOverdue = (attempt: ReadAttempt<Node, T>) =>
      performance.now() - attempt.startTimeMs >= this.slowAttemptMs ||
      (this.hedgeDelayMs < Infinity && isUnresponsive(attempt));
    return this.#attempts.length < MAX_CONCURRENT_ATTEMPT_COUNT && this.#attempts.every(isOverdue);
  }

  startAttempt({ node, startTimeMs }: { node: Node; startTimeMs: number }, isExtra: boolean): void {
    const result = waitUntil(startTimeMs, this.signal).then(() => this.read(node));
    this.#attempts.push({ node, startTimeMs, result, isExtra });
  }

  /** Removes and returns an attempt whose `result` has settled, or `undefined` once it may be time for another. */
  async waitForCompletion(): Promise<ReadAttempt<Node, T> | undefined> {
    const backoffMs = Math.max((this.#attempts.at(-1)?.startTimeMs ?? 0) - performance.now(), 0);
    const deadline = new Deadline(
      backoffMs + Math.min(this.hedgeDelayMs, this.slowAttemptMs + TIMER_TOLERANCE_MS),
    );
    const completed = await new Promise<ReadAttempt<Node, T> | undefined>((resolve) => {
      deadline.signal.addEventListener('abort', () => resolve(undefined));
      for (const attempt of this.#attempts) {
        const resolveAttempt = () => resolve(attempt);
        attempt.result.then(resolveAttempt, resolveAttempt);
      }
    });
    deadline.release();
    this.#attempts = this.#attempts.filter((attempt) => attempt !== completed);
    return completed;
  }

  /** Returns the nodes of the running attempts that have had no response for `hedgeDelayMs`. */
  listOverdueNodes(): Node[] {
    return this.#attempts
      .filter(isUnresponsive)
      .filter(({ startTimeMs }) => startTimeMs + this.hedgeDelayMs <= performance.now())
      .map(({ node }) => node);
  }
}

function isUnresponsive({ node, startTimeMs }: ReadAttempt<NodeClient, unknown>): boolean {
  return node.lastResponseTimeMs <= startTimeMs;
}
