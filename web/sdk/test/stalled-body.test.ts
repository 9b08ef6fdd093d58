/** Responses whose body stalls, and no longer follows the signal of its request. */

import { expect, onTestFinished, test, vi } from 'vitest';
import { startFixture } from './support/fixture.js';

const { client } = await startFixture();

test.each([
  ['events', (signal: AbortSignal) => client.streamEvents({ topics: ['beacon'], signal }).next()],
  ['accounts', (signal: AbortSignal) => client.getAccount(1, { signal })],
])('an abort cancels the stalled body of a request for %s', async (route, startCall) => {
  const [fetchResponse, controller, cancel] = [fetch, new AbortController(), vi.fn()];
  const fetchMock = vi.spyOn(globalThis, 'fetch').mockImplementation(async (url, options) => {
    if (!(url instanceof URL && url.pathname.includes(route))) return fetchResponse(url, options);
    const pull = () => controller.abort();
    return new Response(new ReadableStream({ pull, cancel }, { highWaterMark: 0 }));
  });
  onTestFinished(() => fetchMock.mockRestore());
  await Promise.allSettled([startCall(controller.signal)]);
  expect(cancel).toHaveBeenCalled();
});
