/** Repetition of one request to an endpoint that balances requests between several nodes. */

import { DervantaError, NodeError, ResponseError } from '../errors.js';
import { isNodeIncapable } from './read-failures.js';

/** The response header in which a proxy states the number of its nodes. */
const NODE_COUNT_HEADER = 'dervanta-node-count';
/** A random choice among up to five nodes misses the only usable one with probability below `10^-5`. */
const REPEATS_PER_OTHER_NODE = 16;
/** The count for an answer that all nodes may share, and after which a read makes further attempts. */
const ABSENCE_REPEATS_PER_OTHER_NODE = 2;
const MAX_REPEAT_COUNT = 64;
/** An answer is slow if it takes the time of all repeats divided by this. */
const SLOW_ANSWER_DIVISOR = 4;
/** The errors that a lagging node has for a request that a current node serves. */
const LAG_CODES = ['not_final', 'not_found', 'height_not_reached', 'not_synced'];
const ABSENCE_CODES = ['not_final', 'no_receipt'];

/** What is known about the nodes behind one URL. */
export class RepeatPolicy {
  #nodeCount = 1;
  #isProxy = false;
  #highestHeight = 0;

  /** No repeat starts later than `timeoutMs` after the first request. */
  constructor(private readonly timeoutMs: number) {}

  get hasSeveralNodes(): boolean {
    return this.#nodeCount > 1;
  }

  get otherNodeCount(): number {
    return Math.min(this.#nodeCount - 1, MAX_REPEAT_COUNT);
  }

  /** Whether any response has stated a node count. HAProxy's count omits the nodes that are down. */
  get isProxy(): boolean {
    return this.#isProxy;
  }

  /** Records the node count in the `headers` of a response. */
  recordHeaders(headers: Headers): void {
    const nodeCount = Number(headers.get(NODE_COUNT_HEADER));
    this.#nodeCount = nodeCount > 1 ? nodeCount : 1;
    this.#isProxy ||= nodeCount >= 1;
  }

  /** Records that a node of the endpoint has reached `height`. */
  recordHeight(height: number): void {
    this.#highestHeight = Math.max(this.#highestHeight, height);
  }

  /**
   * Calls the idempotent `send` again while another node of the endpoint may lack its error. If one
   * slow answer has used up the time, the other nodes were not asked, so the error is a timeout.
   */
  async repeatRequest<T>(send: () => Promise<T>): Promise<T> {
    const [knownHeight, endTimeMs] = [this.#highestHeight, performance.now() + this.timeoutMs];
    let hasSlowAnswer = false;
    for (let repeatCount = 0, maxRepeatCount = 0; ; repeatCount++) {
      const sendTimeMs = performance.now();
      try {
        return await send();
      } catch (error) {
        if (!(error instanceof DervantaError)) throw error;
        const allowedCount = this.#countRepeats(error as DervantaError, knownHeight);
        maxRepeatCount = Math.min(Math.max(maxRepeatCount, allowedCount), MAX_REPEAT_COUNT);
        if (allowedCount === 0 || repeatCount >= maxRepeatCount) throw error;
        hasSlowAnswer ||= performance.now() - sendTimeMs >= this.timeoutMs / SLOW_ANSWER_DIVISOR;
        if (performance.now() < endTimeMs) continue;
        if (!hasSlowAnswer || !isNodeIncapable(error as DervantaError)) throw error;
        const message = `a slow node kept the request from the endpoint's other nodes for ${this.timeoutMs} ms; ${error.message}`;
        throw new NodeError('transport', message);
      }
    }
  }

  /** A node's height never decreases, so one below `knownHeight` reveals a second node. */
  #countRepeats(error: DervantaError, knownHeight: number): number {
    const otherNodeCount = this.#nodeCount - 1;
    const isLagging = error instanceof ResponseError && error.body.height < knownHeight;
    if (isLagging && LAG_CODES.includes(error.code))
      return REPEATS_PER_OTHER_NODE * Math.max(otherNodeCount, 1);
    if (isNodeIncapable(error)) return REPEATS_PER_OTHER_NODE * otherNodeCount;
    return ABSENCE_CODES.includes(error.code) ? ABSENCE_REPEATS_PER_OTHER_NODE * otherNodeCount : 0;
  }
}
