/** Reads through one URL that alternates between a usable node and one that answers with an error. */

import { setTimeout as sleep } from 'node:timers/promises';
import { expect, test } from 'vitest';
import { collectElements, describeDraw, startFixture, TRANSFER } from './support/fixture.js';
import {
  answerWithError,
  changeEvents,
  changeField,
  type ProxyHandler,
  startProxy,
} from './support/proxy.js';

const { client, nodeUrl, seller, connectClient, applyOperation, createRecord } =
  await startFixture();

/** Connects through a proxy that states `nodeCount`, and passes each request to `handler`. */
async function connectThroughProxy(
  nodeCount: number,
  handler: ProxyHandler,
  readTimeoutMs = 30_000,
) {
  const url = await startProxy(nodeUrl, /v1\/(?!genesis|state)/, async (request) => {
    const { body, status } = await handler(request);
    return new Response(body, { status, headers: { 'dervanta-node-count': String(nodeCount) } });
  });
  return connectClient({ endpoints: [url], readTimeoutMs });
}

/** Returns a handler that passes the first and then every second request to `handler`. */
function alternateRequests(handler: ProxyHandler): ProxyHandler {
  let requestCount = 0;
  return (request) => (requestCount++ % 2 === 0 ? handler(request) : request.forward());
}

test('verifies a settled draw beside a lagging node, without a stated node count', async () => {
  const draw = await createRecord(seller, describeDraw(1));
  await applyOperation(seller, { type: 'buy_tickets', draw, ticketCount: 1 });
  await client.waitForDraw(draw);
  const other = await connectThroughProxy(
    1,
    alternateRequests(answerWithError(404, 'not_final', 0)),
  );
  await expect(other.verifyDraw(draw)).resolves.toBeDefined();
  await expect(other.verifyTickets(draw, seller.account)).resolves.toBeDefined();
  await expect(other.exportPlayerProof(draw, seller.account)).resolves.toBeDefined();
});

test.each([
  [501, 'not_indexed'],
  [410, 'pruned'],
])('reads statements beside a node that answers %i', async (status, code) => {
  const handler = alternateRequests(answerWithError(status, code));
  const denyIndex = changeField('/indexed', () => false);
  const other = await connectThroughProxy(2, (request) =>
    request.url.endsWith('/status') ? denyIndex(request) : handler(request),
  );
  await expect(other.getStatements([seller.account])).resolves.toBeDefined();
});

test('reads a receipt beside a node that has pruned it', async () => {
  const { id, height } = await applyOperation(seller, TRANSFER);
  const results = [{ id, status: 'unknown', cause: 'pruned' }];
  const other = await connectThroughProxy(
    2,
    alternateRequests(() => Response.json({ height, results })),
  );
  await expect(other.getReceipt(id)).resolves.toMatchObject({ height });
});

test('reads a receipt from an archive that only a GET reaches', async () => {
  const { id, height, transaction } = await applyOperation(seller, TRANSFER);
  const results = [{ id, status: 'unknown', cause: 'pruned' }];
  const other = await connectThroughProxy(2, (request) =>
    request.url.endsWith('/receipts') ? Response.json({ height, results }) : request.forward(),
  );
  const { expiry } = transaction.body;
  await expect(other.getReceipt(id, { expiry })).resolves.toMatchObject({ height });
});

test('finds an old transaction beside shorter indexes', async () => {
  const { id, transaction } = await applyOperation(seller, TRANSFER);
  let [requestCount, hasArchive] = [0, true];
  // Every eighth request reaches the archive, which is more than the 6 attempts of a read.
  const other = await connectThroughProxy(2, (request) => {
    if (!request.url.includes('transactions/') || (hasArchive && ++requestCount % 8 === 0))
      return request.forward();
    return request.url.includes('expiry=')
      ? answerWithError(410, 'pruned', 10 ** 6)(request)
      : answerWithError(404, 'not_found', 10 ** 6)(request);
  });
  await expect(other.getTransactionBody(id)).resolves.toEqual(transaction.body);
  await expect(other.unverified.getTransaction(id)).resolves.toMatchObject({ id });
  const expectedError = { cause: { code: 'not_found' } };
  await expect(other.getTransactionBody('07'.repeat(32))).rejects.toMatchObject(expectedError);
  hasArchive = false;
  await expect(other.getTransactionBody(id)).rejects.toMatchObject(expectedError);
});

test.each([
  [1, 1],
  [10 ** 9, 65],
])('a node count of %i allows at most %i requests for pruned data', async (nodeCount, maxCount) => {
  let requestCount = 0;
  const other = await connectThroughProxy(nodeCount, (request) => {
    requestCount++;
    return answerWithError(410, 'pruned')(request);
  });
  await expect(other.getBeacon(1)).rejects.toMatchObject({ cause: { code: 'pruned' } });
  expect(requestCount).toBeLessThanOrEqual(maxCount);
});

test('does not take one slow node for all nodes of a proxy', async () => {
  let requestCount = 0;
  const other = await connectThroughProxy(2, async (request) => {
    if (!request.url.includes('beacon') || requestCount++ > 0) return request.forward();
    await sleep(2600);
    return answerWithError(410, 'pruned')(request);
  });
  await expect(other.getBeacon(1)).resolves.toMatchObject({ height: 1 });
});

test('continues a stream after the indexed node behind a proxy has restarted', async () => {
  let [requestCount, eventCount] = [0, 0];
  const endStream = changeEvents((event) => {
    if (eventCount++ > 1) throw new Error('the node has stopped');
    return event;
  });
  const other = await connectThroughProxy(2, (request) => {
    if (!request.url.includes('events') || ++requestCount > 40) return request.forward();
    return (requestCount === 1 ? endStream : answerWithError(501, 'not_indexed'))(request);
  });
  const events = other.streamEvents({ topics: ['beacon', 'balance'], accounts: [seller.account] });
  for await (const { type } of events) if (type === 'beacon' && requestCount > 1) break;
  expect(requestCount).toBeGreaterThan(40);
});

test.each([
  [2, 410, 'pruned', 40],
  [2, 501, 'not_indexed', 40],
  [1, 410, 'pruned', 3],
  [1, 501, 'not_indexed', 3],
])(
  'a stream waits for the archive while %i nodes answer %i',
  async (nodeCount, status, code, denialCount) => {
    let requestCount = 0;
    const other = await connectThroughProxy(nodeCount, (request) =>
      !request.url.includes('events') || ++requestCount > denialCount
        ? request.forward()
        : answerWithError(status, code)(request),
    );
    expect(await collectElements(other.streamEvents({ after: 1 }), 1)).toMatchObject([
      { id: '2-0' },
    ]);
  },
);

test('known_issue_stream_does_not_outlast_a_long_archive_outage', async () => {
  const readTimeoutMs = 3000;
  let requestCount = 0;
  // The backoff of 15 attempts takes over twice `readTimeoutMs`.
  const other = await connectThroughProxy(
    1,
    (request) =>
      !request.url.includes('events') || ++requestCount > 15
        ? request.forward()
        : answerWithError(410, 'pruned')(request),
    readTimeoutMs,
  );
  await expect(
    collectElements(other.streamEvents({ after: 1 }), 1),
    'known issue: the stream takes an archive that is down for readTimeoutMs for none',
  ).rejects.toMatchObject({ code: 'exhausted', cause: { code: 'pruned' } });
});
