/** Only the client's own knowledge ends a send as `refused`. */

import { expect, onTestFinished, test, vi } from 'vitest';
import { type ExecuteOptions, type Operation, type Signer, Wallet } from '../src/index.js';
import { describeDraw, selectCloseTimeMs, startFixture, TRANSFER } from './support/fixture.js';
import { answerWithError, type ProxyHandler, startProxy } from './support/proxy.js';

const {
  client,
  nodeUrl,
  seller,
  buyer,
  connectClient,
  applyOperation,
  createAccount,
  createRecord,
} = await startFixture();
const { chainId } = client;
const strangerSigner = Wallet.importSeed('01'.repeat(32), seller.account).createSigner();

async function connectThroughProxy(handler: ProxyHandler) {
  return connectClient({ endpoints: [await startProxy(nodeUrl, /transactions$/, handler)] });
}

function spyOnSubmissions() {
  const fetchSpy = vi.spyOn(globalThis, 'fetch');
  onTestFinished(() => fetchSpy.mockRestore());
  return () => fetchSpy.mock.calls.filter(([url]) => (url as URL).pathname === '/v1/transactions');
}

test.each(['invalid_signature', 'draw_closed', 'malformed_transaction'])(
  'a resend returns the receipt although its node answers %s',
  async (code) => {
    const { transaction, height } = await applyOperation(seller, TRANSFER);
    const other = await connectThroughProxy(answerWithError(400, code, 1_000_000));
    expect(await other.sendTransaction(transaction)).toMatchObject({ status: 'applied', height });
  },
);

test('a first send returns the receipt although a proxy replaces the admission by a refusal', async () => {
  const other = await connectThroughProxy(async (request) => {
    await request.forward();
    return answerWithError(400, 'insufficient_fee', 1_000_000)(request);
  });
  expect((await other.executeOperation(seller, TRANSFER)).status).toBe('applied');
});

test('a transaction that nodes refuse even after its expiry ends with a proof', async () => {
  const expiry = (await client.getState()).height + 12;
  const transaction = strangerSigner.signOperation(chainId, expiry, TRANSFER);
  expect(await client.sendTransaction(transaction)).toMatchObject({
    status: 'expired',
    cause: { code: 'invalid_signature' },
  });
});

test('a first send predicts each refusal, and sends nothing', async () => {
  const [draw, { signer: emptySigner }] = await Promise.all([
    createRecord(seller, { ...describeDraw(5), closeTimeMs: selectCloseTimeMs() }),
    createAccount(0n),
  ]);
  await client.waitForDraw(draw);
  await applyOperation(seller, TRANSFER);
  const absentSigner = Wallet.importSeed('01'.repeat(32), 99_999).createSigner();
  const cases: [string, Signer, Operation, ExecuteOptions][] = [
    ['unknown_sender', absentSigner, TRANSFER, {}],
    ['invalid_signature', strangerSigner, TRANSFER, {}],
    ['invalid_signature', buyer, TRANSFER, { sponsor: strangerSigner }],
    ['insufficient_fee', emptySigner, TRANSFER, {}],
    ['fee_too_low', seller, TRANSFER, { maxFee: 0n }],
    ['expiry_too_far', seller, TRANSFER, { expiry: 1_000_000 }],
    ['draw_closed', buyer, { type: 'buy_tickets', draw, ticketCount: 1 }, {}],
  ];
  const listSubmissions = spyOnSubmissions();
  const results = await Promise.all(cases.map(([, ...call]) => client.executeOperation(...call)));
  expect(results).toMatchObject(cases.map(([code]) => ({ status: 'refused', error: { code } })));
  expect(listSubmissions()).toEqual([]);
});

test('a plain operation is sent although no node serves its precheck', async () => {
  const endpoints = [await startProxy(nodeUrl, /accounts/, answerWithError(503, 'not_synced'))];
  const other = await connectClient({ endpoints });
  expect((await other.executeOperation(seller, TRANSFER)).status).toBe('applied');
});

test('predictFailure verifies the signatures that are present', async () => {
  const unsigned = await client.prepareOperation(seller.account, TRANSFER);
  const predictFailure = async (signer: Signer) =>
    client.predictFailure(await signer.signTransaction(chainId, unsigned));
  expect(await predictFailure(seller)).toBeUndefined();
  expect(await predictFailure(strangerSigner)).toMatchObject({ code: 'invalid_signature' });
});

test('a repeat with an explicit salt returns the receipt, although its precheck would fail', async () => {
  const { signer } = await createAccount(6n);
  const options = { salt: 7, maxFee: 1n, expiry: client.highestHeight + 50, precheck: true };
  const result = await applyOperation(signer, TRANSFER, options);
  expect(await client.executeOperation(signer, TRANSFER, options)).toEqual(result);
});

test('a body that no protocol version accepts is refused, but not one of format 1', async () => {
  const { prizes, ...terms } = describeDraw(1);
  const operation = { ...terms, prizes: [...prizes, ...prizes] };
  const body = { sender: seller.account, expiry: 1, salt: 0, operation };
  const listSubmissions = spyOnSubmissions();
  const format2 = seller.signBody(chainId, { ...body, maxFee: 1000n, extensions: [] });
  expect(await client.sendTransaction(format2)).toMatchObject({
    status: 'refused',
    error: { code: 'malformed_transaction' },
  });
  expect(listSubmissions()).toEqual([]);
  expect((await client.sendTransaction(seller.signBody(chainId, body))).status).toBe('expired');
});

test('no replacement is signed while nodes would refuse it too', async () => {
  const { id, signer } = await createAccount(0n);
  const expiry = client.highestHeight + 12;
  const result = await client.sendTransaction(
    await client.signOperation(signer, TRANSFER, { expiry }),
  );
  expect(result).toMatchObject({ status: 'expired', cause: { code: 'insufficient_fee' } });
  await expect(client.signOperation(signer, TRANSFER)).rejects.toMatchObject({
    code: 'would_be_refused',
    refusalCode: 'insufficient_fee',
  });
  await applyOperation(seller, { type: 'transfer', recipient: id, amount: 50n });
  const replacement = await client.signOperation(signer, TRANSFER);
  expect(await client.sendTransaction(replacement)).toMatchObject({ status: 'applied' });
});

test('an exception of onEndpointError does not end a send', async () => {
  const onEndpointError = vi.fn(() => {
    throw new Error('the log is closed');
  });
  const endpoint = await startProxy(nodeUrl, /transactions$/, async (request) => {
    const response = await request.forward();
    return onEndpointError.mock.calls.length > 0
      ? response
      : answerWithError(503, 'not_synced')(request);
  });
  const other = await connectClient({ endpoints: [endpoint], onEndpointError });
  expect((await other.executeOperation(seller, TRANSFER)).status).toBe('applied');
  expect(onEndpointError).toHaveBeenCalled();
});

test('an idle client does not count a short validity from its cached state', async () => {
  const idleClient = await connectClient();
  const { height } = await idleClient.getState();
  await client.waitForBeacon(height + 6);
  const roundCount = 4;
  const validForMs = roundCount * client.genesis.parameters.roundIntervalMs;
  const { body } = await idleClient.signOperation(seller, TRANSFER, { validForMs });
  expect(body.expiry).toBeGreaterThan(height + roundCount);
});
