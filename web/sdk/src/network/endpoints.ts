/** Endpoint health, selection and failover. */

import {
  ClientError,
  type DervantaError,
  FormatError,
  NodeError,
  redactUrl,
  ResponseError,
} from '../errors.js';
import { NODE_STATUS } from '../schema/api.js';
import { checkDuration, Deadline, waitUntil } from '../timing.js';
import { NodeClient, requireNodeFault } from './node-client.js';
import { ReadAttempts } from './read-attempts.js';
import { isDataAbsent, isNodeIncapable, isUnsupported, ReadFailures } from './read-failures.js';
import { ReceiptPoller } from './receipt-poller.js';
import { RegionProbe } from './region-probe.js';
import { surveyNodes } from './survey.js';

/** Time for which an endpoint is avoided after a failure. It doubles with each further one. */
const MIN_AVOIDANCE_MS = 5000;
const MAX_AVOIDANCE_MS = 60_000;
/** Longest `Retry-After` that is honored, since a faulty node can name any time. */
const MAX_RETRY_AFTER_MS = 2000;
/** Minimum time between the starts of a call's first two attempts. It then doubles. */
const MIN_RETRY_INTERVAL_MS = 10;
const MAX_RETRY_INTERVAL_MS = 1000;
/** Largest relative increase of a delay, so that rejected requests do not return together. */
const MAX_JITTER = 0.25;
/** Bounds on the number of attempts of one read, which is otherwise three for each endpoint. */
const MIN_READ_ATTEMPT_COUNT = 6;
const MAX_READ_ATTEMPT_COUNT = 32;
/** Eight random nodes are all faulty with probability `0.3^8`, below `10^-4`. */
const MAX_CONFIRMATION_COUNT = 8;
/** Number of attempts that start within one read timeout if each node sends its answer slowly. */
const SLOW_ATTEMPT_COUNT = 3;
/** Time after which a node that denied having the indexes is asked again. */
const INDEX_RECHECK_INTERVAL_MS = 300_000;
/** The failures that a node would repeat, so a read asks it only once. */
const PERMANENT_CODES = ['invalid_request', 'ticket_list_mismatch'];

/** Settings of failover. */
export interface EndpointOptions {
  /** Base URLs of the nodes' APIs. None is trusted. */
  endpoints: readonly string[];
  /** Time for each request, plus its long-poll time. Default: 5 s. */
  requestTimeoutMs?: number;
  /** Time for each read, over all endpoints. Default: 30 s. */
  readTimeoutMs?: number;
  /** Time without a response after which a read also starts at another node. Default: 300 ms. */
  hedgeDelayMs?: number;
  /** Called for each failure, delay or false answer of an endpoint, before the failover. Its exceptions are ignored. */
  onEndpointError?: (endpoint: string, error: DervantaError) => void;
}

/** A node with its health. Times are values of `performance.now()`. */
export class Endpoint extends NodeClient {
  readonly poller = new ReceiptPoller(this);
  failureCount = 0;
  avoidedUntilMs = 0;
  retryTimeMs = 0;
  /** Until this time, a read prefers to start at another node. */
  unresponsiveUntilMs = 0;
  unindexedUntilMs = 0;
  isIndexed = false;

  /**
   * Fails unless the node's status claims the index, since a browser would log a 501 as an error.
   * That only defers the node: a proxy's status may not be that of its archive.
   */
  async checkIndex(signal?: AbortSignal): Promise<void> {
    this.isIndexed ||= (await this.fetchJson(NODE_STATUS, { path: 'status' }, signal)).indexed;
    if (!this.isIndexed) throw new NodeError('not_indexed', 'the node has no marketplace index');
  }
}

/** Settings of one read. */
export interface ReadOptions {
  signal?: AbortSignal | undefined;
  /** Replaces `readTimeoutMs`. */
  timeoutMs?: number;
  /** Whether attempts may overlap, which would duplicate a long download. Default: `true`. */
  isHedged?: boolean;
  /** Whether only indexed nodes serve the route. */
  needsIndex?: boolean;
  /** Whether only each request has a timeout, in a read of a bounded number of pages. */
  isPaged?: boolean;
}

/** The configured nodes. */
export class Endpoints {
  readonly nodes: readonly Endpoint[];
  readonly regions: RegionProbe<Endpoint>;
  readonly requestTimeoutMs: number;
  readonly readTimeoutMs: number;
  readonly #hedgeDelayMs: number;
  readonly #onEndpointError: EndpointOptions['onEndpointError'];
  #connectedNode: Endpoint | undefined;

  constructor(options: EndpointOptions) {
    this.requestTimeoutMs = checkDuration('requestTimeoutMs', options.requestTimeoutMs ?? 5000);
    const nodes = options.endpoints.map((url) => new Endpoint(url, this.requestTimeoutMs));
    // A repeated URL must not count as a second confirmation.
    this.nodes = [...new Map(nodes.map((node) => [node.endpoint, node])).values()];
    if (nodes.length === 0) throw new FormatError('expected at least one URL', ['endpoints']);
    this.regions = new RegionProbe(
      this.nodes,
      (node) => Math.max(node.avoidedUntilMs, node.unresponsiveUntilMs) <= performance.now(),
    );
    this.readTimeoutMs = checkDuration('readTimeoutMs', options.readTimeoutMs ?? 30_000);
    this.#hedgeDelayMs = checkDuration('hedgeDelayMs', options.hedgeDelayMs ?? 300);
    this.#onEndpointError = options.onEndpointError;
  }

  /** Number of nodes that must repeat an unverifiable answer: over 30%, and two if there are two. */
  get confirmationCount(): number {
    const count = clampNumber(
      Math.floor((this.nodes.length * 3) / 10) + 1,
      2,
      MAX_CONFIRMATION_COUNT,
    );
    return Math.min(count, this.nodes.length);
  }

  /**
   * Returns the node that answered the last read, at which a send saves the TCP and TLS handshakes.
   * Only one send gets it, so that a large load stays spread.
   */
  takeConnectedNode(): Endpoint | undefined {
    const node = this.#connectedNode;
    this.#connectedNode = undefined;
    return node;
  }

  /** Avoids `node` for a time. */
  recordFailure(node: Endpoint, error: DervantaError): void {
    const nowMs = performance.now();
    if (error instanceof ResponseError || error instanceof NodeError) {
      const retryTimeMs = nowMs + Math.min(error.retryAfterMs, MAX_RETRY_AFTER_MS);
      node.retryTimeMs = Math.max(node.retryTimeMs, retryTimeMs);
    }
    // Concurrent requests that fail together count as one failure.
    if (node.avoidedUntilMs <= nowMs) {
      node.avoidedUntilMs =
        nowMs + Math.min(MIN_AVOIDANCE_MS * 2 ** node.failureCount++, MAX_AVOIDANCE_MS);
    }
    try {
      this.#onEndpointError?.(node.endpoint, error);
    } catch {
      // An exception from a send means that nothing was sent, so the callback must not end one.
    }
  }

  /**
   * Calls `read` on one node after another, and returns the first success. While no running
   * attempt has a response, another starts after each `hedgeDelayMs`.
   */
  async readWithFailover<T>(
    read: (node: Endpoint, signal: AbortSignal) => Promise<T>,
    {
      signal,
      timeoutMs = this.readTimeoutMs,
      isHedged = true,
      needsIndex = false,
      isPaged = false,
    }: ReadOptions,
  ): Promise<T> {
    const maxAttemptCount = clampNumber(
      3 * this.nodes.length,
      MIN_READ_ATTEMPT_COUNT,
      MAX_READ_ATTEMPT_COUNT,
    );
    const { nodes, regions } = this;
    const deadline = new Deadline(isPaged ? Infinity : timeoutMs, signal);
    const [nearNode] =
      regions.hasSeveralRegions && !needsIndex
        ? await regions.sampleNearNodes(1, deadline.signal)
        : [];
    const rotation = needsIndex
      ? Rotation.createForIndex(nodes)
      : new Rotation(
          nodes,
          nearNode ??
            sampleNode(nodes.filter((node) => node.unresponsiveUntilMs <= performance.now())),
        );
    const failures = new ReadFailures<Endpoint>();
    let isTimedOut = false;
    let missingCount = 0;
    const attempts = new ReadAttempts(
      isHedged ? this.#hedgeDelayMs : Infinity,
      timeoutMs / SLOW_ATTEMPT_COUNT,
      deadline.signal,
      async (node: Endpoint) => {
        if (rotation.defersNodes) await node.checkIndex(deadline.signal);
        const result = await read(node, deadline.signal);
        if (needsIndex) [node.isIndexed, node.unindexedUntilMs] = [true, 0];
        return result;
      },
    );
    try {
      for (;;) {
        const isExtra =
          !rotation.hasNodes ||
          rotation.attemptCount >= maxAttemptCount ||
          missingCount >= MAX_CONFIRMATION_COUNT;
        // Two nodes that fail late would otherwise restart each other forever.
        if (isExtra && !attempts.hasRegularAttempt) {
          if (missingCount === 0 && rotation.restoreNodes()) continue;
          break;
        }
        // Without a total timeout, one slow node could otherwise exclude all that have failed.
        const hasHedgeNode =
          (!isExtra && rotation.hasUntriedNodes) ||
          (isPaged && rotation.canRepeatNode(attempts.busyNodes, timeoutMs / SLOW_ATTEMPT_COUNT));
        if (attempts.isEmpty || (attempts.canHedge && hasHedgeNode))
          attempts.startAttempt(rotation.scheduleAttempt(attempts.busyNodes), isExtra);
        const attempt = await attempts.waitForCompletion();
        if (!attempt) continue;
        const { node } = attempt;
        try {
          const result = await attempt.result;
          // Such a node may only be distant, so this is not a failure. Sends ignore it, so that
          // faulty nodes cannot attract their resends by answering quickly.
          for (const other of attempts.listOverdueNodes()) {
            other.unresponsiveUntilMs = performance.now() + MIN_AVOIDANCE_MS;
          }
          this.#connectedNode = node;
          return result;
        } catch (thrown) {
          deadline.signal.throwIfAborted();
          const error = requireNodeFault(thrown);
          this.#recordReadError(node, error);
          if (
            isNodeIncapable(error) ||
            isUnsupported(error) ||
            PERMANENT_CODES.includes(error.code)
          ) {
            rotation.excludeNode(node, error);
          } else if (isDataAbsent(error)) missingCount++;
          failures.recordError(node, error);
        }
      }
    } catch (error) {
      if (signal?.aborted || !deadline.signal.aborted) throw error;
      isTimedOut = true;
    } finally {
      deadline.release();
    }
    const failure = failures.selectFailure(this.confirmationCount);
    // After a timeout, a node that was not asked may still hold the data.
    const error =
      !failure || (isTimedOut && isNodeIncapable(failure.error))
        ? new ClientError('timeout', `no endpoint answered within ${timeoutMs} ms`)
        : createExhaustedError(failure.node, failure.error);
    error.firstHeight = failures.firstHeight;
    throw error;
  }

  /**
   * Returns the first result of `read` on an indexed node, and those of one call on each other,
   * until `isSufficient` accepts them or `readTimeoutMs` has passed. Only the first read can fail.
   */
  async surveyIndexes<T>(
    read: (node: Endpoint, signal: AbortSignal) => Promise<T>,
    isSufficient: (results: readonly T[]) => boolean,
    options: ReadOptions,
  ): Promise<T[]> {
    const endTimeMs = performance.now() + this.readTimeoutMs;
    const first = await this.readWithFailover(
      async (node, signal) => ({ node, result: await read(node, signal) }),
      { ...options, needsIndex: true },
    );
    const nodes = this.nodes.filter(
      (node) => node !== first.node && node.unindexedUntilMs <= performance.now(),
    );
    const deadline = new Deadline(endTimeMs - performance.now(), options.signal);
    const readOnce = async (node: Endpoint, attemptSignal: AbortSignal): Promise<T[]> => {
      try {
        await node.checkIndex(attemptSignal);
        return [await read(node, attemptSignal)];
      } catch (thrown) {
        if (!deadline.signal.aborted) this.#recordReadError(node, requireNodeFault(thrown));
        return [];
      }
    };
    try {
      const results = await surveyNodes(
        nodes,
        readOnce,
        (results) => isSufficient([first.result, ...results]),
        { hedgeDelayMs: this.#hedgeDelayMs, signal: deadline.signal },
      );
      options.signal?.throwIfAborted();
      return [first.result, ...results];
    } finally {
      deadline.release();
    }
  }

  /** Records the `error` of a read, which is no failure if a healthy node can answer with it. */
  #recordReadError(node: Endpoint, error: DervantaError): void {
    if (error.code === 'not_indexed')
      node.unindexedUntilMs = performance.now() + INDEX_RECHECK_INTERVAL_MS;
    else if (!isNodeIncapable(error) && !isDataAbsent(error) && !isUnsupported(error))
      this.recordFailure(node, error);
  }
}

/** The order and pace in which one call tries endpoints. */
export class Rotation {
  attemptCount = 0;
  /** The nodes of the first attempts, which need no backoff and count as one. */
  nearNodes: Endpoint[] = [];
  #nodes: readonly Endpoint[];
  #untriedNodes: readonly Endpoint[] = [];
  #nextAttemptTimeMs = 0;
  /** The nodes that seem to have no index, until {@link restoreNodes}. */
  #deferredNodes: Endpoint[] | undefined;

  /** The first attempt goes to `firstNode`, unless that has failed recently. */
  constructor(
    nodes: readonly Endpoint[],
    readonly firstNode?: Endpoint,
  ) {
    this.#nodes = nodes;
  }

  /** Returns a rotation that defers each node that seems to have no index. */
  static createForIndex(nodes: readonly Endpoint[]): Rotation {
    const nowMs = performance.now();
    const rotation = new Rotation(nodes.filter((node) => node.unindexedUntilMs <= nowMs));
    rotation.#deferredNodes = nodes.filter((node) => node.unindexedUntilMs > nowMs);
    if (!rotation.hasNodes) rotation.restoreNodes();
    return rotation;
  }

  get defersNodes(): boolean {
    return this.#deferredNodes !== undefined;
  }

  get hasNodes(): boolean {
    return this.#nodes.length > 0;
  }

  get hasUntriedNodes(): boolean {
    return this.#untriedNodes.length > 0;
  }

  /** Returns whether a node is not in `busyNodes`, and the backoff has ended `intervalMs` ago. */
  canRepeatNode(busyNodes: readonly Endpoint[], intervalMs: number): boolean {
    return (
      performance.now() >= this.#nextAttemptTimeMs + intervalMs &&
      this.#nodes.some((node) => !busyNodes.includes(node))
    );
  }

  /** Removes the selected `node`, which cannot serve the call. Its attempt does not count. */
  excludeNode(node: Endpoint, { code }: DervantaError): void {
    if (code === 'not_indexed') this.#deferredNodes?.push(node);
    this.#nodes = this.#nodes.filter((other) => other !== node);
    this.attemptCount = Math.max(this.attemptCount - 1, 0);
    this.#nextAttemptTimeMs = 0;
  }

  /** Makes the deferred nodes the next ones, and defers none again. Returns whether there were any. */
  restoreNodes(): boolean {
    const nodes = this.#deferredNodes ?? [];
    this.#deferredNodes = undefined;
    if (nodes.length === 0) return false;
    [this.#nodes, this.#untriedNodes] = [[...this.#nodes, ...nodes], nodes];
    this.attemptCount = this.#nextAttemptTimeMs = 0;
    return true;
  }

  /** Returns the next node once {@link scheduleAttempt} allows a request to it. */
  async selectNode(signal?: AbortSignal): Promise<Endpoint> {
    const { node, startTimeMs } = this.scheduleAttempt([]);
    await waitUntil(startTimeMs, signal);
    return node;
  }

  /**
   * Returns the next node, and the time at which the backoff and its `Retry-After` allow a request.
   * `busyNodes` must leave a node, and are not selected.
   *
   * Every node is tried once before any is repeated, and those with recent failures last. Ties are
   * random, so that the load of a failed range of nodes does not move to one neighbor.
   */
  scheduleAttempt(busyNodes: readonly Endpoint[]): { node: Endpoint; startTimeMs: number } {
    const isIdle = (node: Endpoint) => !busyNodes.includes(node);
    const untriedNodes = (
      this.#untriedNodes.some(isIdle) ? this.#untriedNodes : this.#nodes
    ).filter(isIdle);
    const nearNode = this.nearNodes.shift();
    const node = nearNode ?? this.#sampleNode(untriedNodes);
    const nowMs = performance.now();
    this.#untriedNodes = untriedNodes.filter((other) => other !== node);
    if (nearNode) {
      this.attemptCount = 1;
      return { node, startTimeMs: nowMs };
    }
    const retryDelayMs = addJitter(Math.max(node.retryTimeMs - nowMs, 0));
    const startTimeMs = Math.max(this.#nextAttemptTimeMs, nowMs + retryDelayMs);
    const backoffMs = Math.min(
      MIN_RETRY_INTERVAL_MS * 2 ** this.attemptCount++,
      MAX_RETRY_INTERVAL_MS,
    );
    this.#nextAttemptTimeMs = startTimeMs + addJitter(backoffMs);
    return { node, startTimeMs };
  }

  #sampleNode(untriedNodes: readonly Endpoint[]): Endpoint {
    const isHealthy = (node: Endpoint) => node.avoidedUntilMs <= performance.now();
    const firstNode = untriedNodes.find((node) => node === this.firstNode);
    if (this.attemptCount === 0 && firstNode && isHealthy(firstNode)) return firstNode;
    // A node that keeps failing is probed by first attempts only. After an outage all are
    // avoided, and the failure count alone separates the faulty ones.
    const minFailureCount = Math.min(...untriedNodes.map((node) => node.failureCount));
    const candidates = preferNodes(
      untriedNodes.filter(
        (node) => this.attemptCount === 0 || node.failureCount === minFailureCount,
      ),
      isHealthy,
    );
    const node = sampleNode(candidates);
    if (!node) throw new RangeError('the rotation has no node');
    return node;
  }
}

/** Returns the error of a call that failed everywhere, and at `node` with `cause`. */
export function createExhaustedError(node: Endpoint, cause: DervantaError): ClientError {
  const message = `no endpoint gave a usable answer; ${redactUrl(node.endpoint)}: ${cause.message}`;
  return new ClientError('exhausted', message, { cause });
}

/** Returns the `nodes` that satisfy `isPreferred`, or all of them if none does. */
function preferNodes(nodes: readonly Endpoint[], isPreferred: (node: Endpoint) => boolean) {
  return nodes.some(isPreferred) ? nodes.filter(isPreferred) : nodes;
}

function sampleNode(nodes: readonly Endpoint[]): Endpoint | undefined {
  return nodes[Math.floor(Math.random() * nodes.length)];
}

function clampNumber(value: number, minimum: number, maximum: number): number {
  return Math.min(Math.max(value, minimum), maximum);
}

function addJitter(delayMs: number): number {
  return delayMs * (1 + MAX_JITTER * Math.random());
}
