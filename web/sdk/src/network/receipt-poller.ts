/**
 * The requests for receipts to one node. A browser opens six HTTP/1.1 connections to a host, so a
 * long poll for each send would block further submissions and all reads.
 */

import type { Hex } from '../schema/codec.js';
import { RECEIPTS_RESPONSE } from '../schema/responses.js';
import { checkEntryCount } from '../verify/proofs.js';
import type { NodeClient } from './node-client.js';

/** Number of polls that get their own request. All others share one request at a time. */
const MAX_LONG_POLL_COUNT = 2;
const MAX_WAIT_MS = 30_000;
/** Longest wait of the shared request, which a new poll cannot join until it ends. */
const MAX_SHARED_WAIT_MS = 250;
/** Their proofs take at most 2 MiB. */
const MAX_SHARED_QUERY_COUNT = 512;

interface ReceiptQuery {
  id: Hex;
  expiry: number;
}

type Receipts = Awaited<ReturnType<typeof fetchReceipts>>;

interface QueuedPoll {
  queries: ReceiptQuery[];
  signal: AbortSignal;
  resolve: (receipts: Promise<Receipts>) => void;
}

export class ReceiptPoller {
  #longPollCount = 0;
  #queue: QueuedPoll[] = [];
  #isServingQueue = false;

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
    if (this.#longPollCount === MAX_LONG_POLL_COUNT) {
      return new Promise((resolve) => {
        this.#queue.push({ queries, signal, resolve });
        if (!this.#isServingQueue) void this.#serveQueue();
      });
    }
    this.#longPollCount++;
    try {
      return await fetchReceipts(this.node, queries, Math.min(waitMs, MAX_WAIT_MS), signal);
    } finally {
      this.#longPollCount--;
    }
  }

  async #serveQueue(): Promise<void> {
    this.#isServingQueue = true;
    for (let polls = this.#takePolls(); polls.length > 0; polls = this.#takePolls()) {
      const waitMs = this.#queue.length > 0 ? 0 : MAX_SHARED_WAIT_MS;
      const response = fetchReceipts(
        this.node,
        polls.flatMap(({ queries }) => queries),
        waitMs,
      );
      let offset = 0;
      for (const { queries, resolve } of polls) {
        const range = [offset, (offset += queries.length)];
        resolve(response.then((value) => ({ ...value, results: value.results.slice(...range) })));
      }
      await Promise.allSettled([response]);
    }
    this.#isServingQueue = false;
  }

  /** Removes the oldest polls that fit one request from the queue, and rejects aborted ones. */
  #takePolls(): QueuedPoll[] {
    const polls: QueuedPoll[] = [];
    let queryCount = 0;
    for (const poll of this.#queue.splice(0)) {
      if (poll.signal.aborted) poll.resolve(Promise.reject(poll.signal.reason as Error));
      else if ((queryCount += poll.queries.length) <= MAX_SHARED_QUERY_COUNT) polls.push(poll);
      else this.#queue.push(poll);
    }
    return polls;
  }
}

async function fetchReceipts(
  node: NodeClient,
  queries: ReceiptQuery[],
  waitMs: number,
  signal?: AbortSignal,
) {
  const request = { path: 'receipts', body: { queries, wait_ms: waitMs }, waitMs };
  const response = await node.fetchJson(RECEIPTS_RESPONSE, request, signal);
  checkEntryCount(queries.length, response.results.length);
  return response;
}
