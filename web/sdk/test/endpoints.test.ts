/** The choice of endpoints for a read, without a network. */

import { inspect } from 'node:util';
import { expect, onTestFinished, test, vi } from 'vitest';
import { Reader } from '../src/calls/reader.js';
import { ChainView } from '../src/chain-view.js';
import { NodeError, ResponseError } from '../src/errors.js';
import { Endpoints } from '../src/network/endpoints.js';
import { GENESIS } from '../src/schema/genesis.js';
import { waitUntil } from '../src/timing.js';
import { TrustRoot } from '../src/trust/trust-root.js';
import { VECTORS } from './support/vectors.js';

/** Reads from more endpoints than a read has attempts. All but `archiveUrl` answer `pruned`. */
function readOldData(archiveUrl?: string): Promise<string> {
  const urls = Array.from({ length: 100 }, (_, index) => `http://127.0.0.1/${index}`);
  const error = new ResponseError(410, { code: 'pruned', message: 'set by the test', height: 1 });
  return new Endpoints({ endpoints: urls }).readWithFailover(
    ({ endpoint }) => (endpoint === archiveUrl ? Promise.resolve(endpoint) : Promise.reject(error)),
    {},
  );
}

test('finds the one archive among pruned endpoints', async () => {
  const archiveUrl = 'http://127.0.0.1/40';
  const results = await Promise.all(Array.from({ length: 5 }, () => readOldData(archiveUrl)));
  expect(results).toEqual(Array.from({ length: 5 }, () => archiveUrl));
});

test('reports pruned data once every endpoint has answered', async () => {
  await expect(readOldData()).rejects.toMatchObject({
    code: 'exhausted',
    cause: { code: 'pruned' },
  });
});

test.each([
  [['pruned', 'pruned', 'transport'], 'transport'],
  [['not_found', 'pruned', 'transport'], 'transport'],
  [['not_found', 'not_found', 'transport'], 'not_found'],
  [['not_final', 'pruned', 'pruned'], 'pruned'],
  [['not_found', 'not_final', 'pruned'], 'not_final'],
])('reports the answers %j as %s', async (codes, code) => {
  const endpoints = new Endpoints({
    endpoints: codes.map((_, index) => `http://127.0.0.1/${index}`),
  });
  const read = endpoints.readWithFailover((node) => {
    const code = codes[endpoints.nodes.indexOf(node)] ?? '';
    if (code === 'transport') throw new NodeError(code, 'set by the test');
    throw new ResponseError(404, { code, message: 'set by the test', height: 1 });
  }, {});
  await expect(read).rejects.toMatchObject({ cause: { code } });
});

test.each([
  'http://:secret@127.0.0.1',
  'http://127.0.0.1/?key=secret',
  'http://127.0.0.1/secret?',
  'http://127.0.0.1/secret#',
])('rejects the endpoint %s without quoting it', (url) => {
  expect(() => new Endpoints({ endpoints: [url] })).toThrow(/^endpoints: expected (?!.*secret)/);
});

test("omits an endpoint's path from errors", async () => {
  const error = await new Endpoints({ endpoints: ['http://127.0.0.1/secret'] })
    .readWithFailover(() => Promise.reject(new NodeError('not_indexed', 'set by the test')), {})
    .catch((error: unknown) => inspect(error));
  expect(error).toContain('http://127.0.0.1/...');
  expect(error).not.toContain('secret');
});

test('a read of old headers has no total timeout', async () => {
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const genesis = { ...GENESIS.parse(VECTORS.trust.genesis), version: 1 };
  const view = new ChainView(
    new TrustRoot('00'.repeat(32), genesis, { checkpointStore: null }),
    {},
  );
  const reader = new Reader(view, new Endpoints({ endpoints: ['http://127.0.0.1/0'] }));
  const durationMs = 3_600_000;
  const read = reader.readHistory(async ({ signal }) => {
    await waitUntil(performance.now() + durationMs, signal);
    return 'header';
  }, {});
  const [result] = await Promise.all([read, vi.advanceTimersByTimeAsync(durationMs + 1000)]);
  expect(result).toBe('header');
});

test('starts at another node beside a slow one', async () => {
  const endpoints = new Endpoints({ endpoints: ['http://127.0.0.1/0', 'http://127.0.0.1/1'] });
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  let attemptCount = 0;
  const read = endpoints.readWithFailover(
    async (_, signal) => {
      if (attemptCount++ === 0) await waitUntil(Infinity, signal);
      return attemptCount;
    },
    { isHedged: false },
  );
  const [result] = await Promise.all([read, vi.advanceTimersByTimeAsync(31_000)]);
  expect(result).toBe(2);
});

test('a read whose nodes are all slow ends at readTimeoutMs', async () => {
  const endpoints = new Endpoints({ endpoints: ['http://127.0.0.1/0', 'http://127.0.0.1/1'] });
  vi.useFakeTimers();
  onTestFinished(() => void vi.useRealTimers());
  const handleError = vi.fn();
  endpoints
    .readWithFailover((_, signal) => waitUntil(Infinity, signal), { isHedged: false })
    .catch(handleError);
  await vi.advanceTimersByTimeAsync(endpoints.readTimeoutMs);
  expect(handleError).toHaveBeenCalledWith(expect.objectContaining({ code: 'timeout' }));
});
