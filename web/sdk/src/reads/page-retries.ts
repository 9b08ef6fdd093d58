/** Retries of one page of a long read, which another node would start at its first page. */

import { NodeError, ResponseError } from '../errors.js';
import { waitUntil } from '../timing.js';

const MAX_RETRY_COUNT = 8;
/** It doubles with each retry. */
const MIN_RETRY_DELAY_MS = 50;
/** It also bounds `Retry-After`, since a faulty node can name any time. */
const MAX_RETRY_DELAY_MS = 2000;
const TRANSIENT_STATUSES = [429, 502, 503, 504];

/** Repeats `fetchPage` while its node is overloaded or unreachable. */
export async function retryPage<T>(fetchPage: () => Promise<T>, signal: AbortSignal): Promise<T> {
  for (let retryCount = 0; ; retryCount++) {
    try {
      return await fetchPage();
    } catch (error) {
      if (!isTransient(error) || retryCount === MAX_RETRY_COUNT) throw error;
      const delayMs = Math.max(MIN_RETRY_DELAY_MS * 2 ** retryCount, error.retryAfterMs);
      await waitUntil(performance.now() + Math.min(delayMs, MAX_RETRY_DELAY_MS), signal);
    }
  }
}

/** A proxy's error page is an `invalid_response`, like any other malformed answer. */
function isTransient(error: unknown): error is NodeError | ResponseError {
  if (error instanceof ResponseError) return TRANSIENT_STATUSES.includes(error.status);
  return error instanceof NodeError;
}
