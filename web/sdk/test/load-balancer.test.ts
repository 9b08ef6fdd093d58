/** Reads through proxies, and among indexes of different lengths. */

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

/** Connects through a proxy that passes each request to `handler`, and whose status denies an index. */
async function connectThroughProxy(handler: ProxyHandler, readTimeoutMs = 30_000) {
  const denyIndex = changeField('/indexed', () => false);
  const url = await startProxy(nodeUrl, /v1\/(?!genesis|state)/, (request) =>
    request.url.endsWith('/status') ? denyIndex(request) : handler(request),
  );
  return connectClient({ endpoints: [url], readTimeoutMs });
}

/** Returns the URL of an index that starts at `firstHeight`. */
function startShortIndex(firstHeight: number): Promise<string> {
  const error = { code: 'pruned', message: '', height: 10 ** 6, first_height: firstHeight };
  return startProxy(nodeUrl, /history\?|statement|transactions\//, ({ url, forward }) =>
    Number(/from_height=(\d+)/.exec(url)?.[1]) >= firstHeight
      ? forward()
      : Response.json(error, { status: 410 }),
  );
}

test('verifies a settled draw if every second request reaches a lagging node', async () => {
  const draw = await createRecord(seller, describeDraw(1));
  await applyOperation(seller, { type: 'buy_tickets', draw, ticketCount: 1 });
  await client.waitForDraw(draw);
  let requestCount = 0;
  const other = await connectThroughProxy((request) =>
    requestCount++ % 2 === 0 ? answerWithError(404, 'not_final', 0)(request) : request.forward(),
  );
  await expect(other.verifyDraw(draw)).resolves.toBeDefined();
  await expect(other.verifyTickets(draw, seller.account)).resolves.toBeDefined();
  await expect(other.exportPlayerProof(draw, seller.account)).resolves.toBeDefined();
});

test('reads statements from a proxy whose status comes from a node without an index', async () => {
  const proxy = await startProxy(
    nodeUrl,
    /status/,
    changeField('/indexed', () => false),
  );
  const unavailableIndex = await startProxy(
    nodeUrl,
    /statement/,
    answerWithError(503, 'unavailable', 10 ** 6),
  );
  for (const others of [[], [await startShortIndex(2)], [unavailableIndex]]) {
    const other = await connectClient({ endpoints: [proxy, ...others] });
    await expect(other.getStatements([seller.account])).resolves.toHaveLength(1);
  }
});

test('reads a receipt from an archive that only a GET reaches', async () => {
  const { id, height, transaction } = await applyOperation(seller, TRANSFER);
  const results = [{ id, status: 'unknown', cause: 'pruned' }];
  const other = await connectThroughProxy((request) =>
    request.url.endsWith('/receipts') ? Response.json({ height, results }) : request.forward(),
  );
  const { expiry } = transaction.body;
  await expect(other.getReceipt(id, { expiry })).resolves.toMatchObject({ height });
  await expect(other.getReceipt(id)).resolves.toMatchObject({ height });
});

test('finds an old transaction beside shorter indexes, which do not deny it', async () => {
  const { id, transaction } = await applyOperation(seller, TRANSFER);
  const endpoints = await Promise.all([2, 3, 4, 5, 6, 7, 8].map(startShortIndex));
  const other = await connectClient({ endpoints: [...endpoints, nodeUrl] });
  await expect(other.getTransactionBody(id)).resolves.toEqual(transaction.body);
  await expect(other.unverified.getTransaction(id)).resolves.toMatchObject({ id });
  await expect(other.getTransactionBody('07'.repeat(32))).rejects.toMatchObject({
    cause: { code: 'not_found' },
  });
  await expect((await connectClient({ endpoints })).getTransactionBody(id)).rejects.toMatchObject({
    cause: { code: 'pruned', body: { firstHeight: 2 } },
  });
});

test('a history beside an unavailable index is complete, or states the first height', async () => {
  await applyOperation(seller, TRANSFER);
  const { id, height } = await applyOperation(seller, TRANSFER);
  const endpoints = await Promise.all([
    startProxy(nodeUrl, /history\?/, answerWithError(503, 'height_not_reached', 10 ** 6)),
    ...[height + 1, height].map(startShortIndex),
  ]);
  const { unverified } = await connectClient({ endpoints, minHeight: height });
  const listEntries = (fromHeight?: number) =>
    collectElements(unverified.listAccountHistory(seller.account, { fromHeight }));
  await expect(listEntries()).rejects.toMatchObject({ firstHeight: height });
  expect(await listEntries(height)).toMatchObject([{ id }]);
});

test('a 410 ends a read and a stream after one request', async () => {
  let requestCount = 0;
  const other = await connectThroughProxy((request) => {
    requestCount++;
    return answerWithError(410, 'pruned')(request);
  });
  const expectedError = { code: 'exhausted', cause: { code: 'pruned' } };
  await expect(other.getBeacon(1)).rejects.toMatchObject(expectedError);
  await expect(collectElements(other.streamEvents({ after: 1 }))).rejects.toMatchObject(
    expectedError,
  );
  expect(requestCount).toBe(2);
});

test('continues a stream after the archive behind a proxy has restarted', async () => {
  let [requestCount, eventCount] = [0, 0];
  const endStream = changeEvents((event) => {
    if (eventCount++ > 1) throw new Error('the node has stopped');
    return event;
  });
  const other = await connectThroughProxy((request) => {
    if (!request.url.includes('events') || ++requestCount > 40) return request.forward();
    return (requestCount === 1 ? endStream : answerWithError(503, 'not_synced', 0))(request);
  });
  const events = other.streamEvents({ topics: ['beacon', 'balance'], accounts: [seller.account] });
  for await (const { type } of events) if (type === 'beacon' && requestCount > 1) break;
  expect(requestCount).toBeGreaterThan(40);
});

test.each([undefined, 0])(
  'a stream of account %j outlasts a long archive outage',
  async (account) => {
    let requestCount = 0;
    // The backoff of 15 attempts takes over twice `readTimeoutMs`.
    const other = await connectThroughProxy(
      (request) =>
        !request.url.includes('events') || ++requestCount > 15
          ? request.forward()
          : new Response('no archive is available', { status: 503 }),
      3000,
    );
    const accounts = account === undefined ? undefined : [account];
    const events = other.streamEvents({ after: 1, topics: ['beacon'], accounts });
    expect(await collectElements(events, 1)).toMatchObject([{ id: '2-0' }]);
  },
);
