/** Reads from nodes that omit data, lag or are unavailable. */

import { assert, expect, test } from 'vitest';
import { type Client, verifyPlayerProof } from '../src/index.js';
import { BEACON } from '../src/schema/chain.js';
import { verifyBeaconByHeader } from '../src/verify/beacon.js';
import {
  collectElements,
  describeDraw,
  selectCloseTimeMs,
  startFixture,
  TRANSFER,
} from './support/fixture.js';
import { answerWithError, changeField, type ProxyHandler, startProxy } from './support/proxy.js';

const { client, nodeUrl, seller, buyer, connectClient, applyOperation, createRecord, runCli } =
  await startFixture();
const { chainId } = client;

const drawId = await createRecord(seller, describeDraw(2));
const openDrawText = await (
  await fetch(`${nodeUrl}/v1/draws/${drawId}?proof=true&min_height=${client.highestHeight}`)
).text();
for (const signer of [seller, buyer])
  await applyOperation(signer, { type: 'buy_tickets', draw: drawId, ticketCount: 1 });
await client.waitForDraw(drawId);
const { winners, beacon } = await client.verifyDraw(drawId);
const loser = winners[0]?.account === 0 ? 1 : 0;

const omitLeaves = changeField('/proof/leaves', () => []);

async function connectProxy(pattern: RegExp, handler: ProxyHandler): Promise<Client> {
  return connectClient({ endpoints: [await startProxy(nodeUrl, pattern, handler)] });
}

/** Calls `read` with new clients, whose endpoints are `proxyCount` proxies and an archive. */
async function repeatRead(
  proxyCount: number,
  pattern: RegExp,
  handler: ProxyHandler,
  read: (other: Client) => Promise<unknown>,
): Promise<void> {
  const proxies = Array.from({ length: proxyCount }, () => startProxy(nodeUrl, pattern, handler));
  const endpoints = [nodeUrl, ...(await Promise.all(proxies))];
  for (let index = 0; index < 8; index++)
    await read(await connectClient({ endpoints, minHeight: client.highestHeight }));
}

test('omitted leaves hide no loss, and give no empty proof', async () => {
  const other = await connectProxy(/ticket-proof/, omitLeaves);
  expect(await other.verifyTickets(drawId, loser)).toMatchObject({
    result: 'lost',
    isComplete: true,
  });
  await expect(other.exportPlayerProof(drawId, loser)).rejects.toThrow('omits a ticket');
  await expect(client.exportPlayerProof(drawId, 9)).rejects.toThrow('has no ticket');
  const text = (await client.exportPlayerProof(drawId, loser)).replace(
    /"leaves":.*/,
    '"leaves":[]}',
  );
  await expect(verifyPlayerProof(text, { chainId })).rejects.toThrow('proves no result');
  await expect(client.verifyPlayerProof(text)).rejects.toThrow('proves no result');
});

test('an omitted leaf does not shrink a refund', async () => {
  const rules = [{ type: 'min_ticket_count', ticketCount: 100 } as const];
  const closeTimeMs = selectCloseTimeMs();
  const draw = await createRecord(seller, { ...describeDraw(100), closeTimeMs, rules });
  const purchase = { type: 'buy_tickets', draw, ticketCount: 1 } as const;
  const transactions = Array.from({ length: 70 }, () => client.signOperation(buyer, purchase));
  const results = await client.sendTransactions(await Promise.all(transactions));
  expect(results.filter(({ status }) => status !== 'applied')).toEqual([]);
  const { value } = await client.waitForDraw(draw);
  const other = await connectProxy(
    /ticket-proof/,
    changeField('/proof/leaves', (leaves) => (leaves as unknown[]).slice(0, 1)),
  );
  await other.waitForDraw(draw);
  const { result, purchases } = await other.verifyTickets(draw, buyer.account);
  expect([result, value.purchaseCount, purchases.length]).toEqual(['refunded', 70, 70]);
});

test('a header of protocol version 2 proves no beacon', async () => {
  const header = await client.getHeader(beacon.height);
  const response = await fetch(`${nodeUrl}/v1/beacons/${beacon.height}`);
  const falseBeacon = { ...BEACON.parse(await response.json()), groupId: 999 };
  expect(() => verifyBeaconByHeader(chainId, header, falseBeacon)).toThrow('expected 1');
});

test('exports no proof with a genesis field that the command line refuses', async () => {
  for (const prefix of ['{', '"parameters":{']) {
    const other = await connectProxy(/genesis/, async ({ forward }) => {
      const text = await (await forward()).text();
      return new Response(text.replace(prefix, `${prefix}"comment":"",`));
    });
    await expect(other.exportPlayerProof(drawId, loser)).rejects.toThrow('comment: unknown key');
  }
});

test('refuses each integer of a proof in the form that the command line refuses', async () => {
  const text = await client.exportPlayerProof(drawId, loser);
  const fields = [...text.matchAll(/":("?)(\d{1,15})\1(?=[,}])/g)];
  expect(fields.length).toBeGreaterThan(50);
  for (const { 0: field, 1: quote, 2: digits = '', index } of fields) {
    const falseField = quote ? `":${digits}` : `":"${digits}"`;
    const falseText = text.slice(0, index) + falseField + text.slice(index + field.length);
    await expect(
      verifyPlayerProof(falseText, { chainId }),
      text.slice(index - 30, index),
    ).rejects.toMatchObject({ code: 'invalid_format' });
  }
});

test('refuses a false closing time online', async () => {
  const text = await runCli('draw', 'export', String(drawId));
  const falseText = text.replace(`${beacon.previousTimestampMs}`, '1');
  expect(falseText).not.toBe(text);
  await expect(client.verifyDrawProof(falseText)).rejects.toMatchObject({ code: 'invalid_path' });
});

test('refuses a false leaf count of the history root online', async () => {
  // Every tree of `subtreeSize + 1` to `2 * subtreeSize` leaves gives the file's paths one shape.
  const subtreeSize = 2 ** Math.ceil(Math.log2(beacon.height));
  const rootHeight = subtreeSize + 2;
  while (client.highestHeight <= rootHeight) await applyOperation(seller, TRANSFER);
  const fetchProof = async (path: string) => {
    const response = await fetch(`${nodeUrl}/v1/history/${path}?root_height=${rootHeight}`);
    return (await response.json()) as { root: object; proof: unknown };
  };
  const { root, proof: draw } = await fetchProof(`draws/${drawId}`);
  const { proof: history } = await fetchProof(`blocks/${beacon.height - 1}`);
  const text = await client.exportPlayerProof(drawId, loser);
  // `JSON.parse` rounds this field, which exceeds 2^53.
  const closeTimePattern = /"close_time_ms":\d+/;
  const closeTimeField = closeTimePattern.exec(text)?.[0] ?? '';
  const verifyWithCount = (leafCount: number) => {
    const anchor = {
      history_root: { ...root, leaf_count: leafCount },
      draw,
      beacon: { history, headers: [] },
      certification: null,
    };
    const editedText = JSON.stringify({ ...(JSON.parse(text) as object), anchor });
    return client.verifyPlayerProof(editedText.replace(closeTimePattern, closeTimeField));
  };
  await verifyWithCount(rootHeight);
  for (const leafCount of [rootHeight - 1, rootHeight + 1])
    await expect(verifyWithCount(leafCount)).rejects.toMatchObject({ code: 'invalid_path' });
});

test('a state below the settlement does not refute a proof', async () => {
  const text = await runCli('draw', 'export', String(drawId));
  let requestCount = 0;
  const proxy = await startProxy(nodeUrl, /v1\/draws/, ({ forward }) =>
    requestCount++ === 0 ? new Response(openDrawText) : forward(),
  );
  const other = await connectClient({ endpoints: [proxy], allowStale: true });
  expect((await other.verifyDrawProof(text)).winners).toEqual(winners);
});

test.each([undefined, 'pruned', 'unavailable'])(
  'finds the archive among nodes whose receipt is unknown with the cause %s',
  async (cause) => {
    const { id, transaction } = await applyOperation(seller, TRANSFER);
    const handler = changeField('/results/0', () => ({ id, status: 'unknown', cause }));
    await repeatRead(24, /receipts/, handler, (other) => other.getReceipt(id, transaction.body));
  },
);

test.each([
  ['pending', undefined, 'not_final'],
  ['pending', 'not_included', 'no_receipt'],
  ['unknown', 'not_included', 'no_receipt'],
  ['unknown', 'unavailable', 'pruned'],
  ['unknown', undefined, 'pruned'],
])('a receipt with the status %s and the cause %s fails with %s', async (status, cause, code) => {
  const id = '11'.repeat(32);
  const other = await connectProxy(
    /receipts/,
    changeField('/results/0', () => ({ id, status, cause })),
  );
  await expect(other.getReceipt(id, { expiry: 1 })).rejects.toMatchObject({ cause: { code } });
});

test('a receipt without a state certificate outranks a denial and an unreachable node', async () => {
  const id = '11'.repeat(32);
  const handlers = [
    changeField('/results/0', () => ({ id, status: 'pending' })),
    () => new Response(null, { status: 502 }),
  ];
  const proxies = await Promise.all(
    handlers.map((handler) => startProxy(nodeUrl, /receipts/, handler)),
  );
  const other = await connectClient({ endpoints: [nodeUrl, ...proxies] });
  await expect(other.getReceipt(id, { expiry: 1 })).rejects.toMatchObject({
    cause: { code: 'not_final' },
  });
});

test('keeps a receipt without a state certificate that the long poll denies', async () => {
  const id = '11'.repeat(32);
  let requestCount = 0;
  const handler = changeField('/results/0', () =>
    requestCount++ === 0
      ? { id, status: 'pending' }
      : { id, status: 'unknown', cause: 'not_included' },
  );
  const other = await connectProxy(/receipts/, handler);
  await expect(other.getReceipt(id, { expiry: 1 })).rejects.toMatchObject({
    cause: { code: 'not_final' },
  });
});

test('a denial of a receipt states its height, and requires a synced node', async () => {
  const id = '11'.repeat(32);
  await expect(client.getReceipt(id)).rejects.toThrow(/no receipt .* up to height [1-9]/);
  const other = await connectProxy(/v1\/state/, () =>
    Response.json({ code: 'not_synced', message: 'stale tip', height: 1 }, { status: 503 }),
  );
  await expect(other.getReceipt(id)).rejects.toMatchObject({ cause: { code: 'not_synced' } });
});

test('accepts no denial below the height of the same endpoint', async () => {
  const handler = changeField('/height', () => 0);
  const other = await connectProxy(/receipts/, handler);
  await expect(other.getReceipt('11'.repeat(32))).rejects.toMatchObject({
    cause: { code: 'lagging' },
  });
});

test('states the height at which a draw is open', async () => {
  const proxy = await startProxy(nodeUrl, /v1\/draws/, () => new Response(openDrawText));
  const other = await connectClient({ endpoints: [proxy], allowStale: true });
  const { height } = JSON.parse(openDrawText) as { height: number };
  await expect(other.verifyDraw(drawId)).rejects.toThrow(`at height ${height}`);
  await expect(other.verifyTickets(drawId, loser)).rejects.toThrow(`at height ${height}`);
});

const truncateHistory: ProxyHandler = () =>
  Response.json(
    { code: 'pruned', message: '', height: client.highestHeight, first_height: 1000 },
    { status: 410 },
  );

test('a history comes from the only complete index', async () => {
  const listEntries = (other: Client) =>
    collectElements(other.unverified.listAccountHistory(buyer.account, { limit: 20 }));
  const { length } = await listEntries(client);
  expect(length).toBeGreaterThan(0);
  await repeatRead(3, /history/, truncateHistory, async (other) =>
    expect(await listEntries(other)).toHaveLength(length),
  );
});

test('a traversal fails if only a shorter index serves its last page', async () => {
  const other = await connectProxy(/history.*cursor/, truncateHistory);
  await expect(
    collectElements(other.unverified.listAccountHistory(seller.account, { limit: 1 })),
  ).rejects.toMatchObject({ firstHeight: 1000, cause: { code: 'pruned' } });
});

test('refuses an empty page of a statement that has a cursor', async () => {
  let cursor = 0;
  const other = await connectProxy(/statement/, () =>
    Response.json({ height: 1, from_height: 1, to_height: 1, entries: [], next_cursor: ++cursor }),
  );
  await expect(other.getStatements([0])).rejects.toMatchObject({
    cause: { code: 'entry_count_mismatch' },
  });
});

test.each([
  [503, 'unavailable'],
  [404, 'not_found'],
])('finds an account although another index answers %i', async (status, code) => {
  const { publicKey } = (await client.getAccount(5)).value;
  await repeatRead(1, /accounts\?/, answerWithError(status, code), async (other) =>
    expect(await other.findAccounts(publicKey)).toMatchObject([{ id: 5 }]),
  );
});

test.each([
  ['waitForDraw', (other: Client) => other.waitForDraw(drawId)],
  ['waitForBeacon', (other: Client) => other.waitForBeacon(beacon.height + 1)],
])('%s outlasts more failures than a read has attempts', async (_name, wait) => {
  let failureCount = 0;
  const refuseRequest = answerWithError(503, 'not_synced');
  const other = await connectProxy(/v1\/(draws|state)/, (request) =>
    ++failureCount <= 8 ? refuseRequest(request) : request.forward(),
  );
  assert(await wait(other));
  expect(failureCount).toBeGreaterThan(8);
});

test.each(['clock_behind', 'trust_expired'])(
  "waitForDraw does not take a node's code %s for a local check",
  async (code) => {
    let failureCount = 0;
    const other = await connectProxy(/v1\/draws/, (request) =>
      ++failureCount <= 8 ? answerWithError(503, code)(request) : request.forward(),
    );
    expect((await other.waitForDraw(drawId)).value.status.type).toBe('settled');
  },
);

test('each page of a traversal asks for at least the height of the previous one', async () => {
  const [minHeights, pageHeights]: [number[], number[]] = [[], []];
  const other = await connectProxy(/accounts\/5\/items/, async ({ url, forward }) => {
    const response = await forward();
    if (!response.ok) return response;
    const page = (await response.json()) as { height: number };
    minHeights.push(Number(new URL(url, nodeUrl).searchParams.get('min_height')));
    pageHeights.push(page.height);
    return Response.json(page);
  });
  expect(await collectElements(other.unverified.listAccountItems(5, { limit: 1 }))).toHaveLength(2);
  expect(minHeights[1]).toBe(pageHeights[0]);
  expect(minHeights[0]).toBeLessThan(pageHeights[0] ?? 0);
});

test('reads a page as large as 200 of the largest transactions', async () => {
  const other = await connectProxy(/history/, async ({ forward }) => {
    const response = await forward();
    return new Response((await response.text()).padEnd(200 * 20 * 4096), {
      status: response.status,
    });
  });
  expect((await other.unverified.listAccountHistory(0).getPage()).entries).not.toEqual([]);
});
