/** The choice of endpoints for a read, without a network. */

import { inspect } from 'node:util';
import { expect, test } from 'vitest';
import { NodeError, ResponseError } from '../src/errors.js';
import { Endpoints } from '../src/network/endpoints.js';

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
