/**
 * The one request for receipts that all sends share at a node. A browser opens six HTTP/1.1
 * connections to a host, so a long poll for each send would block further submissions and all reads.
 */

import { checkEntryCount } from '../errors.js';
import type { Hex } from '../schema/codec.js';
import { RECEIPTS_RESPONSE } from '../schema/responses.js';
import type { NodeClient } from './node-client.js';

/** Minimum time between requests that bring no outcome, in case a node ignores `wait_ms`. */
export const MIN_POLL_INTERVAL_MS = 100;
/** Longest wait of a request for one poll. A second poll aborts it, which closes its connection. */
const MAX_WAIT_MS = 30_000;
/** Longest wait of a request for several polls. A new poll joins the next one. */
const MAX_SHARED_WAIT_MS = 250;
/** Their proofs take at most 2 MiB. */
export const MAX_QUERY_COUNT = 512;

interface ReceiptQuery {
  id: Hex;
  expiry: number;
}

type Receipts = ReturnType<typeof RECEIPTS_RESPONSE.parse>;

interface Poll {
  queries: ReceiptQuery[];
  endTimeMs: number;
  resolve: (receipts: Receipts) => void;
  reject: (error: unknown) => void;
}

export class ReceiptPoller {
  /** The unsettled polls, in the order of their next turns. */
  readonly #polls = new Set<Poll>();
  #request: { controller: AbortController; waitMs: number } | undefined;

  constructor(private readonly node: NodeClient) {}

  /**
   * Returns one unverified result for each of at most 512 `queries`. It waits at most `waitMs` for
   * an outcome, and may return sooner without one.
   */
  async pollReceipts(
    queries: ReceiptQuery[],
    waitMs: number,
    signal: AbortSignal,
  ): Promise<Receipts> {
    signal.throwIfAborted();
    let cancelPoll = () => {};
    return new Promise<Receipts>((resolve, reject) => {
      const poll = { queries, endTimeMs: performance.now() + waitMs, resolve, reject };
      cancelPoll = () => {
        this.#rejectPoll(poll, signal.reason);
        if (this.#polls.size === 0) this.#request?.controller.abort();
      };
      signal.addEventListener('abort', cancelPoll);
      this.#polls.add(poll);
      if (!this.#request) void this.#servePolls();
      else if (this.#request.waitMs > MAX_SHARED_WAIT_MS) this.#request.controller.abort();
    }).finally(() => signal.removeEventListener('abort', cancelPoll));
  }

  async #servePolls(): Promise<void> {
    while (this.#polls.size > 0) {
      const polls = this.#selectPolls();
      const [controller, waitMs] = [new AbortController(), this.#getWaitMs(polls)];
      this.#request = { controller, waitMs };
      try {
        await this.#fetchReceipts(polls, waitMs, controller.signal);
      } catch (error) {
        if (!controller.signal.aborted) for (const poll of polls) this.#rejectPoll(poll, error);
      }
    }
    this.#request = undefined;
  }

  /** Returns the first polls that fit one request, and moves them to the end of the order. */
  #selectPolls(): Poll[] {
    let queryCount = 0;
    const polls = [...this.#polls].filter(
      ({ queries }) => (queryCount += queries.length) <= MAX_QUERY_COUNT,
    );
    for (const poll of polls) if (this.#polls.delete(poll)) this.#polls.add(poll);
    return polls;
  }

  #getWaitMs(polls: Poll[]): number {
    if (polls.length < this.#polls.size) return 0;
    const remainingMs = Math.min(...polls.map(({ endTimeMs }) => endTimeMs)) - performance.now();
    const maxWaitMs = polls.length > 1 ? MAX_SHARED_WAIT_MS : MAX_WAIT_MS;
    return Math.max(Math.min(Math.ceil(remainingMs), maxWaitMs), 0);
  }

  /** Settles each of `polls`, except those that go on waiting in the next request. */
  async #fetchReceipts(polls: Poll[], waitMs: number, signal: AbortSignal): Promise<void> {
    const startTimeMs = performance.now();
    const queries = polls.flatMap((poll) => poll.queries);
    const request = { path: 'receipts', body: { queries, wait_ms: waitMs }, waitMs };
    const { results, ...response } = await this.node.fetchJson(RECEIPTS_RESPONSE, request, signal);
    checkEntryCount(queries.length, results.length);
    const nowMs = performance.now();
    const isPremature = nowMs < startTimeMs + MIN_POLL_INTERVAL_MS && results.every(isPending);
    for (const poll of polls) {
      const pollResults = results.splice(0, poll.queries.length);
      if (!isPremature && nowMs < poll.endTimeMs && pollResults.every(isPending)) continue;
      this.#polls.delete(poll);
      poll.resolve({ ...response, results: pollResults });
    }
  }

  #rejectPoll(poll: Poll, error: unknown): void {
    this.#polls.delete(poll);
    poll.reject(error);
  }
}

function isPending({ status }: Receipts['results'][number]): boolean {
  return status === 'pending';
}
