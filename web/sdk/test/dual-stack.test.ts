/** Connections to a host that has several addresses. */

import net from 'node:net';
import { expect, onTestFinished, test, vi } from 'vitest';
import { fetchResponse } from '../src/network/fetch.js';

/** Replaces `fetch` by a model of Node.js 20, for a host whose IPv6 address has no route. */
function simulateHost(roundTripMs: number): void {
  const timeoutMs = net.getDefaultAutoSelectFamilyAttemptTimeout();
  net.setDefaultAutoSelectFamilyAttemptTimeout(250);
  const errors = ['ETIMEDOUT', 'ENETUNREACH'].map((code) => Object.assign(new Error(), { code }));
  vi.stubGlobal('fetch', () =>
    roundTripMs < net.getDefaultAutoSelectFamilyAttemptTimeout()
      ? Promise.resolve(new Response())
      : Promise.reject(new TypeError('fetch failed', { cause: new AggregateError(errors) })),
  );
  onTestFinished(() => {
    vi.unstubAllGlobals();
    net.setDefaultAutoSelectFamilyAttemptTimeout(timeoutMs);
  });
}

test.each([
  [100, 250],
  [280, 500],
  [1200, 2000],
])('reaches a host at %i ms with an address timeout of %i ms', async (roundTripMs, expectedMs) => {
  simulateHost(roundTripMs);
  await Promise.all([1, 2, 3, 4].map(() => fetchResponse('http://node.invalid', {})));
  expect(net.getDefaultAutoSelectFamilyAttemptTimeout()).toBe(expectedMs);
});

test('names the failure of each address of a host that is down', async () => {
  simulateHost(Infinity);
  await expect(fetchResponse('http://node.invalid', {})).rejects.toMatchObject({
    code: 'connect',
    message: 'cannot connect: ETIMEDOUT, ENETUNREACH',
  });
});
