/** The platform's `fetch`, with the SDK's errors. */

import { NodeError, quoteText } from '../errors.js';
import { getNodeModule } from '../platform.js';

/** The limit of {@link raiseAddressTimeout}, which leaves a request time for a second address. */
const MAX_ADDRESS_TIMEOUT_MS = 2000;

/** Returns the response to a request without credentials, redirects and the HTTP cache. */
export async function fetchResponse(url: URL | string, options: RequestInit): Promise<Response> {
  for (;;) {
    const addressTimeoutMs = getNodeModule('node:net')?.getDefaultAutoSelectFamilyAttemptTimeout();
    try {
      // The cache would repeat a false answer, or one from an earlier chain at the same URL.
      return await fetch(url, {
        ...options,
        cache: 'no-store',
        credentials: 'omit',
        redirect: 'error',
      });
    } catch (error) {
      const hasAbandonedAddress = listAddressErrorCodes(getCause(error)).includes('ETIMEDOUT');
      if (!hasAbandonedAddress || !raiseAddressTimeout(addressTimeoutMs))
        throwTransportError(error);
    }
  }
}

/**
 * Node.js 20 abandons a host's address after 250 ms and tries the next, which may have no route. A
 * host with a longer round trip is then unreachable. `fetch` has no option for that timeout, so
 * this doubles the process's default once `expiredTimeoutMs` has made a connection fail.
 */
function raiseAddressTimeout(expiredTimeoutMs = Infinity): boolean {
  const net = getNodeModule('node:net');
  if (!net || expiredTimeoutMs >= MAX_ADDRESS_TIMEOUT_MS) return false;
  const timeoutMs = Math.min(2 * expiredTimeoutMs, MAX_ADDRESS_TIMEOUT_MS);
  if (timeoutMs > net.getDefaultAutoSelectFamilyAttemptTimeout())
    net.setDefaultAutoSelectFamilyAttemptTimeout(timeoutMs);
  return true;
}

/** Only Node.js reveals that no connection was established. A browser reports `transport`. */
export function throwTransportError(error: unknown): never {
  const cause = getCause(error);
  const code = getErrorCode(cause);
  const codes = ['ECONNREFUSED', 'ENOTFOUND'].includes(code)
    ? [code]
    : listAddressErrorCodes(cause);
  if (codes.length > 0)
    throw new NodeError('connect', `cannot connect: ${codes.join(', ')}`, { cause });
  const reason = cause instanceof Error ? cause.message || code : String(cause);
  throw new NodeError('transport', `request failed: ${quoteText(reason)}`, { cause });
}

function getCause(error: unknown): unknown {
  return error instanceof Error && error.cause instanceof Error ? error.cause : error;
}

function getErrorCode(error: unknown): string {
  return error instanceof Error && 'code' in error ? String(error.code) : '';
}

/** Returns the distinct failures of the addresses of a host that has several. */
function listAddressErrorCodes(cause: unknown): string[] {
  return cause instanceof AggregateError ? [...new Set(cause.errors.map(getErrorCode))] : [];
}
