/** HTTP requests to one node, with bounded time and size. */

import { DervantaError, FormatError, NodeError, ResponseError } from '../errors.js';
import { isUnknownName, parseJson, type Parser } from '../schema/codec.js';
import { API_ERROR } from '../schema/responses.js';
import { Deadline } from '../timing.js';
import { fetchResponse, throwTransportError } from './fetch.js';

/** It holds a page of 200 transactions of 4 KiB, whose JSON can be 20 times as large. */
const MAX_RESPONSE_BYTES = 16 * 1024 * 1024;
/** Maximum number of outdated errors that one request discards. */
const MAX_OUTDATED_ERROR_COUNT = 16;
/** The errors that a lagging node has for a request that a current node serves. */
const LAG_CODES = ['not_final', 'not_found', 'height_not_reached', 'not_synced'];

/** The only fragment of an endpoint. A validator can declare one of 16 regions. */
const REGION_FRAGMENT = /#region=0*(\d|1[0-5])$/;

/** One HTTP request. */
export interface NodeRequest {
  /** Path below `/v1/`. */
  path: string;
  query?: Record<string, string | number | bigint | boolean | null | undefined>;
  /** JSON body, which makes the request a POST. */
  body?: unknown;
  /** Time for which the node may hold the request, in addition to the request timeout. */
  waitMs?: number;
}

/** Unverified calls to one node. */
export class NodeClient {
  /** Base URL, without a trailing slash. */
  readonly endpoint: string;
  /** The region that the URL states. */
  readonly region: number | undefined;
  /** Value of `performance.now()` when the headers of the last response arrived. */
  lastResponseTimeMs = -Infinity;
  /** The highest height that the endpoint has served. */
  #highestHeight = 0;

  constructor(
    endpoint: string,
    readonly timeoutMs: number,
  ) {
    const url = URL.canParse(endpoint) ? new URL(endpoint) : undefined;
    const regionText = url?.href.match(REGION_FRAGMENT)?.[1];
    const baseUrl = url?.href.replace(REGION_FRAGMENT, '') ?? '';
    if (
      !url ||
      !/^https?:$/.test(url.protocol) ||
      url.username ||
      url.password ||
      /[?#]/.test(baseUrl)
    ) {
      const reason =
        'expected an http:// or https:// URL without credentials or query, whose only fragment is #region=N with N below 16';
      throw new FormatError(reason, ['endpoints']);
    }
    this.endpoint = baseUrl.replace(/\/+$/, '');
    this.region = regionText === undefined ? undefined : Number(regionText);
  }

  /** Sends `request`, and returns the validated body of a successful response. */
  async fetchJson<T>(parser: Parser<T>, request: NodeRequest, signal?: AbortSignal): Promise<T> {
    const deadline = new Deadline(this.timeoutMs + (request.waitMs ?? 0), signal);
    try {
      const response = await this.openResponse(request, deadline.signal);
      return await readJson(parser, response, deadline.signal);
    } catch (error) {
      signal?.throwIfAborted();
      throw error;
    } finally {
      deadline.release();
    }
  }

  /** Records that a node of the endpoint has reached `height`. */
  recordHeight(height: number): void {
    this.#highestHeight = Math.max(this.#highestHeight, height);
  }

  /** Sends `request`, and returns a successful response whose body is not read yet. */
  async openResponse(request: NodeRequest, signal: AbortSignal): Promise<Response> {
    const knownHeight = this.#highestHeight;
    // Every route except the submission is a read.
    const maxErrorCount = request.path === 'transactions' ? 0 : MAX_OUTDATED_ERROR_COUNT;
    for (let errorCount = 0; ; errorCount++) {
      try {
        return await this.#sendRequest(request, signal);
      } catch (error) {
        // A node's height never decreases, so an outdated error comes from a second node behind a
        // proxy whose health check has not noticed the lag yet.
        const isOutdated =
          error instanceof ResponseError &&
          error.body.height < knownHeight &&
          LAG_CODES.includes(error.code);
        if (!isOutdated || errorCount === maxErrorCount) throw error;
      }
    }
  }

  async #sendRequest(
    { path, query = {}, body }: NodeRequest,
    signal: AbortSignal,
  ): Promise<Response> {
    const url = new URL(`${this.endpoint}/v1/${path}`);
    for (const [name, value] of Object.entries(query)) {
      if (value !== undefined && value !== null) url.searchParams.set(name, String(value));
    }
    // A request without custom headers needs no CORS preflight.
    const response = await fetchResponse(url, {
      ...(body !== undefined && { method: 'POST', body: JSON.stringify(body) }),
      signal,
    });
    this.lastResponseTimeMs = performance.now();
    if (response.ok) return response;
    const retryAfterMs = parseRetryAfter(response.headers.get('retry-after') ?? '');
    const error = await readJson(API_ERROR, response, signal).catch((cause: unknown) => {
      throw cause instanceof NodeError ? Object.assign(cause, { retryAfterMs }) : cause;
    });
    throw new ResponseError(response.status, error, retryAfterMs);
  }
}

/** Returns the delay in milliseconds for a number of seconds or an HTTP date, and otherwise 0. */
function parseRetryAfter(text: string): number {
  const delayMs = /^\d+$/.test(text) ? 1000 * Number(text) : Date.parse(text) - Date.now();
  return delayMs > 0 ? delayMs : 0;
}

/** Yields the chunks of the body of `response`, and fails once `signal` aborts. */
export async function* readChunks(
  response: Response,
  signal: AbortSignal,
): AsyncGenerator<Uint8Array> {
  const reader = response.body?.getReader();
  if (!reader) return;
  // In Node.js, a garbage collection can disconnect the signal of `fetch` from the body.
  const cancelBody = () => void reader.cancel().catch(() => undefined);
  signal.addEventListener('abort', cancelBody);
  try {
    if (signal.aborted) cancelBody();
    for (;;) {
      const { done, value } = await reader.read().catch(throwTransportError);
      if (done && signal.aborted) throwTransportError(signal.reason);
      if (done) return;
      yield value;
    }
  } finally {
    signal.removeEventListener('abort', cancelBody);
    cancelBody();
  }
}

/** Returns the body of `response`, whose size is limited. */
export async function readText(response: Response, signal: AbortSignal): Promise<string> {
  const decoder = new TextDecoder();
  let [text, byteCount] = ['', 0];
  for await (const chunk of readChunks(response, signal)) {
    byteCount += chunk.length;
    if (byteCount > MAX_RESPONSE_BYTES) {
      throw new FormatError(`expected at most ${MAX_RESPONSE_BYTES} bytes`);
    }
    text += decoder.decode(chunk, { stream: true });
  }
  return text;
}

async function readJson<T>(parser: Parser<T>, response: Response, signal: AbortSignal): Promise<T> {
  try {
    return parseJson(parser, await readText(response, signal));
  } catch (cause) {
    if (!(cause instanceof FormatError)) throw cause;
    const prefix = isUnknownName(cause)
      ? 'unsupported record or operation, which needs a later release of the SDK'
      : `invalid response with HTTP status ${response.status}`;
    throw new NodeError('invalid_response', `${prefix}: ${cause.message}`, { cause });
  }
}

/** Returns `error` if a node can have caused it. Any other is the caller's, and is thrown again. */
export function requireNodeFault(error: unknown): DervantaError {
  if (error instanceof DervantaError) return error as DervantaError;
  throw error;
}
