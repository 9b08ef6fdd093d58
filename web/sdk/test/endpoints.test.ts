/** The choice of endpoints for a read, without a network. */

import { expect, test } from 'vitest';
import { ResponseError } from '../src/errors.js';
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
