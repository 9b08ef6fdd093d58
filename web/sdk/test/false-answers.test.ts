/** A proxy changes a node's answers. The client rejects them, and fails over if it can. */

import { setTimeout as sleep } from 'node:timers/promises';
import { beforeEach, describe, expect, test, vi } from 'vitest';
import type { Client, ClientOptions } from '../src/index.js';
import { startFixture, TRANSFER } from './support/fixture.js';
import { answerWithError, changeField, type ProxyHandler, startProxy } from './support/proxy.js';

const {
  nodeUrl,
  client: honestClient,
  seller,
  connectClient,
  applyOperation,
  settleDraw,
} = await startFixture();
const drawId = await settleDraw(3);
const [transfer, otherTransfer] = [
  await applyOperation(seller, TRANSFER),
  await applyOperation(seller, TRANSFER),
];

const HEADER_HEIGHT = 2;

// The first healthy endpoint is selected, so every call starts at the proxy.
beforeEach(() => void vi.spyOn(Math, 'random').mockReturnValue(0));

/** Returns a client of the proxy and then of `options.endpoints`, and the codes of its errors. */
async function connectThroughProxy(
  pattern: RegExp,
  handler: ProxyHandler,
  options: Partial<ClientOptions> = {},
) {
  const errorCodes: string[] = [];
  const client = await connectClient({
    // On a loaded machine, a hedged read could cancel the proxy's attempt before its false answer.
    hedgeDelayMs: Infinity,
    ...options,
    endpoints: [await startProxy(nodeUrl, pattern, handler), ...(options.endpoints ?? [])],
    onEndpointError: (_endpoint, error) => errorCodes.push(error.code),
  });
  return { client, errorCodes };
}

function forwardTo(url: string): ProxyHandler {
  return ({ forward }) => forward(url);
}

const READS = {
  accounts: async (client: Client) => (await client.getAccount(50)).value,
  items: async (client: Client) => (await client.getItem(0)).value,
  receipts: (client: Client) => client.getReceipt(transfer.id, transfer.transaction.body),
  beacons: (client: Client) => client.getBeacon(3),
  blocks: (client: Client) => client.getHeader(HEADER_HEIGHT),
  transactions: (client: Client) => client.getTransactionBody(transfer.id),
  tickets: async (client: Client) => (await client.verifyDraw(drawId)).winners,
};

const sendEndlessBody = () =>
  new Response(new ReadableStream({ pull: (stream) => stream.enqueue(new Uint8Array(65_536)) }));
/** Without `wait_ms`, a node that awaits its newest state certificate sends no proof to falsify. */
function fetchProvenReceipt({ id, transaction }: typeof transfer): Promise<Response> {
  return fetch(`${nodeUrl}/v1/receipts/${id}?expiry=${transaction.body.expiry}&wait_ms=4000`);
}

const sendOtherReceipt = () => fetchProvenReceipt(otherTransfer);
const changeOutcome = changeField('/results/0/receipt_proof/receipt/leaf/outcome', () => ({
  failed: 'sold_out',
}));
const sendChangedReceipt: ProxyHandler = (request) =>
  changeOutcome({ ...request, forward: () => fetchProvenReceipt(transfer) });

describe.each<[string, keyof typeof READS, ProxyHandler, string]>([
  ['changed balance', 'accounts', changeField('/proof/record/leaf/2/balance'), 'invalid_path'],
  [
    'changed root',
    'accounts',
    changeField('/proof/state/summary/ledger/accounts/hash'),
    'state_root_mismatch',
  ],
  [
    'changed timestamp',
    'accounts',
    changeField('/proof/state/certificate/statement/timestamp_ms'),
    'invalid_certificate',
  ],
  ['proof of another account', 'accounts', forwardTo('/v1/accounts/2?proof=true'), 'wrong_leaf'],
  ['missing proof', 'accounts', forwardTo('/v1/accounts/50'), 'missing_field'],
  ['denied account', 'accounts', answerWithError(404, 'not_found'), 'missing_field'],
  ['changed owner', 'items', changeField('/proof/record/leaf/0/owner/account'), 'invalid_path'],
  ['changed receipt', 'receipts', sendChangedReceipt, 'invalid_path'],
  ['receipt of another transaction', 'receipts', sendOtherReceipt, 'wrong_transaction'],
  ['changed randomness', 'beacons', changeField('/randomness'), 'invalid_beacon'],
  ['changed group', 'beacons', changeField('/group_id'), 'wrong_group'],
  ['beacon of another height', 'beacons', forwardTo('/v1/beacons/2'), 'height_mismatch'],
  ['changed proposer', 'blocks', changeField('/header/proposer'), 'wrong_block'],
  ['changed sender', 'transactions', changeField('/sender'), 'wrong_transaction'],
  ['changed buyer', 'tickets', changeField('/purchases/1/buyer'), 'ticket_list_mismatch'],
  ['short ticket page', 'tickets', changeField('/purchases', () => []), 'entry_count_mismatch'],
  [
    'body that is not JSON',
    'beacons',
    () => new Response('<html>', { status: 502 }),
    'invalid_response',
  ],
  ['body without end', 'beacons', sendEndlessBody, 'invalid_response'],
  ['redirect', 'beacons', () => Response.redirect(`${nodeUrl}/v1/beacons/3`), 'transport'],
])('%s', (_name, route, handler, code) => {
  const [read, pattern] = [READS[route], new RegExp(`/${route}`)];

  test('fails the read of a client without another endpoint', async () => {
    const { client } = await connectThroughProxy(pattern, handler);
    await expect(read(client)).rejects.toMatchObject({ code: 'exhausted', cause: { code } });
  });

  test('makes the client fail over', async () => {
    const { client, errorCodes } = await connectThroughProxy(pattern, handler, {
      endpoints: [nodeUrl],
    });
    expect(await read(client)).toEqual(await read(honestClient));
    expect(errorCodes[0]).toBe(code);
  });
});

test('verifies the unchanged header and transaction body', async () => {
  const { blockId, header } = await honestClient.unverified.getBlock(HEADER_HEIGHT);
  expect(await READS.blocks(honestClient)).toEqual({ ...header, blockId });
  expect(await READS.transactions(honestClient)).toEqual(transfer.transaction.body);
});

test('ignores the copy of a record outside its proof', async () => {
  const { client } = await connectThroughProxy(/accounts/, changeField('/balance'));
  expect(await READS.accounts(client)).toEqual(await READS.accounts(honestClient));
});

describe('a replayed answer', async () => {
  const oldAnswer = await (await fetch(`${nodeUrl}/v1/accounts/50?proof=true`)).text();
  const replayAnswer = () => new Response(oldAnswer);

  test('is rejected once the client has seen a higher state', async () => {
    const { client } = await connectThroughProxy(/accounts/, replayAnswer, { allowStale: true });
    const { height } = await client.getAccount(50);
    await vi.waitUntil(async () => (await client.getState()).height > height, 30_000);
    await expect(client.getAccount(50)).rejects.toMatchObject({
      cause: { code: 'height_below_minimum' },
    });
  });

  test('is rejected by its age', async () => {
    const { client } = await connectThroughProxy(/accounts/, replayAnswer, { maxStateAgeMs: 100 });
    await sleep(100);
    await expect(client.getAccount(50)).rejects.toMatchObject({ cause: { code: 'stale_state' } });
  });
});

describe('a silent node', () => {
  const withholdAnswer = () => new Promise<Response>(() => undefined);

  test('fails the read at its timeout', async () => {
    const { client } = await connectThroughProxy(/beacons/, withholdAnswer, {
      readTimeoutMs: 2000,
    });
    await expect(client.getBeacon(1)).rejects.toMatchObject({ code: 'timeout' });
  });

  test('fails the read with the reason of an abort', async () => {
    const controller = new AbortController();
    const { client } = await connectThroughProxy(/beacons/, () => {
      controller.abort(new Error('aborted by the test'));
      return withholdAnswer();
    });
    await expect(client.getBeacon(1, controller)).rejects.toThrow('aborted by the test');
  });
});

describe('sending', () => {
  test('resends the same bytes after each lost response, and reports unknown', async () => {
    const bodies: string[] = [];
    const controller = new AbortController();
    const { client } = await connectThroughProxy(/transactions/, async ({ body, forward }) => {
      await forward();
      if (bodies.push(body) === 3) controller.abort();
      throw new Error('the proxy drops the connection');
    });
    const result = await client.executeOperation(seller, TRANSFER, controller);
    expect([result.status, new Set(bodies).size]).toEqual(['unknown', 1]);
    expect(await honestClient.sendTransaction(result.transaction)).toMatchObject({
      id: result.id,
      status: 'applied',
    });
  });

  test('reports unknown at the timeout instead of a false expiry', async () => {
    const { client, errorCodes } = await connectThroughProxy(/receipts/, ({ body }) => {
      const [{ id }] = (JSON.parse(body) as { queries: [{ id: string }] }).queries;
      return fetch(`${nodeUrl}/v1/receipts/${id}?expiry=1&wait_ms=1000`);
    });
    const transaction = await honestClient.signOperation(seller, TRANSFER);
    const controller = new AbortController();
    const result = client.sendTransaction(transaction, controller);
    await vi.waitFor(() => expect(errorCodes).toContain('height_mismatch'), 60_000);
    controller.abort();
    expect((await result).status).toBe('unknown');
    expect((await client.sendTransaction(transaction, { timeoutMs: 3000 })).status).toBe('unknown');
  });

  test.each<[string, RegExp, ProxyHandler]>([
    ['false_refusal', /transactions/, answerWithError(400, 'insufficient_fee', 1_000_000)],
    [
      'invalid_path',
      /receipts/,
      changeField('/results/0/receipt_proof/receipt/leaf/outcome', () => ({ failed: 'sold_out' })),
    ],
    ['lagging', /transactions/, changeField('/height', () => 0)],
  ])('fails over after %s', async (code, pattern, handler) => {
    // The correct node's receipt would otherwise end the send before the false answer arrives.
    const delayedUrl = await startProxy(nodeUrl, /receipts/, async ({ forward }) => {
      await vi.waitUntil(() => code === 'false_refusal' || errorCodes.includes(code), 60_000);
      return forward();
    });
    const { client, errorCodes } = await connectThroughProxy(pattern, handler, {
      endpoints: [delayedUrl],
    });
    expect((await client.executeOperation(seller, TRANSFER)).status).toBe('applied');
    expect(errorCodes).toContain(code);
  });

  test.each<[string, RegExp, ProxyHandler]>([
    ['withholds the receipt', /receipts/, () => new Promise<Response>(() => undefined)],
    [
      'drops the transaction',
      /transactions|receipts/,
      () => Response.json({ height: 1_000_000, results: [{ status: 'pending' }] }),
    ],
  ])('succeeds if the first node %s', async (_, pattern, handler) => {
    const options = { endpoints: [nodeUrl], requestTimeoutMs: 3_600_000 };
    const { client } = await connectThroughProxy(pattern, handler, options);
    expect((await client.executeOperation(seller, TRANSFER)).status).toBe('applied');
  });

  test('does not report a refusal after a node may have accepted the transaction', async () => {
    let requestCount = 0;
    const controller = new AbortController();
    const { client } = await connectThroughProxy(/transactions/, (request) => {
      if (++requestCount === 1) throw new Error('the proxy drops the connection');
      if (requestCount === 4) controller.abort();
      return answerWithError(400, 'insufficient_fee')(request);
    });
    expect((await client.executeOperation(seller, TRANSFER, controller)).status).toBe('unknown');
  });
});
