/** Operations that apply in order and exactly once. */

import { assert, expect, test } from 'vitest';
import type { OrderedOperation } from '../src/index.js';
import {
  describeCollection,
  describeDraw,
  importRestartedSdk,
  startFixture,
} from './support/fixture.js';
import { answerWithError, startProxy } from './support/proxy.js';

const { nodeUrl, client, seller, connectClient, applyOperation, createAccount, createRecord } =
  await startFixture({ 'round-interval': '500ms' });
const OPTIONS = { channel: 3, firstNumber: 0 };

/** Returns a new payer with `balance`, and its payments of 1 to `count` coins to a new account. */
async function createPayout(balance: bigint, count: number) {
  const [{ signer, wallet }, { id: recipient }] = await Promise.all([
    createAccount(balance),
    createAccount(0n),
  ]);
  const amounts = Array.from({ length: count }, (_, index) => BigInt(index + 1));
  const payments = amounts.map((amount): OrderedOperation => ({
    operation: { type: 'transfer', recipient, amount },
  }));
  const listPaidAmounts = async () => {
    // Its block follows those that other clients have seen.
    await applyOperation(seller, { type: 'transfer', recipient: 1, amount: 1n });
    return (await client.getStatements([recipient]))[0]?.rows.map(({ amount }) => amount);
  };
  return { signer, wallet, amounts, payments, listPaidAmounts };
}

test('applies 5,000 payments once and in order, although a sender stops with a window in flight', async () => {
  const { signer, amounts, payments, listPaidAmounts } = await createPayout(13_000_000n, 5000);
  const controller = new AbortController();
  let hasProgress = false;
  const proxy = await startProxy(nodeUrl, /transactions/, async ({ forward }) => {
    const isLast = hasProgress;
    const response = await forward();
    if (isLast) controller.abort();
    return response;
  });
  const firstClient = await connectClient({ endpoints: [proxy], minHeight: client.highestHeight });
  const options = { ...OPTIONS, signal: controller.signal, onProgress: () => (hasProgress = true) };
  expect((await firstClient.sendInOrder(signer, payments, options)).status).toBe('unknown');

  const { status, appliedCount, results } = await (
    await connectClient()
  ).sendInOrder(signer, payments, OPTIONS);
  expect([status, appliedCount, results[0], results.at(-1)?.status]).toEqual([
    'applied',
    5000,
    undefined,
    'applied',
  ]);
  expect(await listPaidAmounts()).toEqual(amounts);
  expect((await client.getChannels(signer.account)).value).toEqual([
    { channel: 3, nextNumber: 5000 },
  ]);
});

test('concurrent and repeated calls apply each payment once', async () => {
  const { signer, amounts, payments, listPaidAmounts } = await createPayout(10_000n, 50);
  const sendPayments = async () => (await connectClient()).sendInOrder(signer, payments, OPTIONS);
  const calls = [...(await Promise.all([sendPayments(), sendPayments()])), await sendPayments()];
  expect(calls.map(({ status }) => status)).toEqual(['applied', 'applied', 'applied']);
  expect(calls.flatMap(({ results }) => results.filter(Boolean))).toHaveLength(50);
  expect(await listPaidAmounts()).toEqual(amounts);
});

test('progresses through a node that reverses each submission', async () => {
  const { signer, amounts, payments, listPaidAmounts } = await createPayout(10_000n, 5);
  const proxy = await startProxy(nodeUrl, /transactions$/, ({ url, body }) => {
    const { transactions } = JSON.parse(body) as { transactions: string[] };
    return fetch(nodeUrl + url, {
      method: 'POST',
      body: JSON.stringify({ transactions: transactions.reverse() }),
    });
  });
  const other = await connectClient({ endpoints: [proxy] });
  expect((await other.sendInOrder(signer, payments, OPTIONS)).status).toBe('applied');
  expect(await listPaidAmounts()).toEqual(amounts);
});

test('stops where the balance ends, and continues there after a deposit', async () => {
  const { signer, amounts, payments, listPaidAmounts } = await createPayout(1000n, 60);
  const { appliedCount, ...stop } = await client.sendInOrder(signer, payments, OPTIONS);
  expect(stop).toMatchObject({
    status: 'stopped',
    result: { error: { code: 'insufficient_balance' } },
  });
  expect(await listPaidAmounts()).toEqual(amounts.slice(0, appliedCount));
  expect(await client.sendInOrder(signer, payments, OPTIONS)).toMatchObject({
    status: 'stopped',
    appliedCount,
    result: { status: 'refused' },
  });
  await applyOperation(seller, { type: 'transfer', recipient: signer.account, amount: 2000n });
  const options = { ...OPTIONS, firstNumber: 10 };
  expect(await client.sendInOrder(signer, payments.slice(10), options)).toMatchObject({
    status: 'applied',
    appliedCount: 50,
  });
  expect(await listPaidAmounts()).toEqual(amounts);
});

test('applies nothing after a payment that fails', async () => {
  const { signer, amounts, payments, listPaidAmounts } = await createPayout(10_000n, 20);
  payments[7] = { operation: { type: 'transfer', recipient: 99_999, amount: 1n } };
  expect(await client.sendInOrder(signer, payments, OPTIONS)).toMatchObject({
    status: 'stopped',
    appliedCount: 7,
    result: { failure: 'unknown_account' },
  });
  expect(await listPaidAmounts()).toEqual(amounts.slice(0, 7));
});

test('sends nothing after a gap in the numbers, or with an invalid operation', async () => {
  const { signer, payments, listPaidAmounts } = await createPayout(1000n, 1500);
  await expect(
    client.sendInOrder(signer, payments, { ...OPTIONS, firstNumber: 1 }),
  ).rejects.toThrow('firstNumber: expected at most 0');
  payments.push({ operation: { type: 'transfer', recipient: 1, amount: -1n } });
  await expect(client.sendInOrder(signer, payments, OPTIONS)).rejects.toThrow(
    '1500.operation.amount',
  );
  expect(await listPaidAmounts()).toEqual([]);
});

test('refuses a repeated list that differs from what has applied, and names the entry', async () => {
  const { signer, wallet, amounts, payments, listPaidAmounts } = await createPayout(10_000n, 6);
  await client.sendInOrder(signer, payments.slice(0, 3), OPTIONS);
  const { Client: RestartedClient, Wallet: RestartedWallet } = await importRestartedSdk();
  const other = await RestartedClient.connect({
    chainId: client.chainId,
    endpoints: [nodeUrl],
    checkpointStore: null,
    minHeight: client.highestHeight,
  });
  const reordered = [...payments.slice(0, 2), ...payments.slice(2).reverse()];
  await expect(
    other.sendInOrder(
      RestartedWallet.importSeed(wallet.exportSeed(), signer.account).createSigner(),
      reordered,
      OPTIONS,
    ),
  ).rejects.toMatchObject({
    code: 'channel_conflict',
    message: expect.stringContaining('at index 2') as string,
  });
  expect((await client.sendInOrder(signer, payments, OPTIONS)).status).toBe('applied');
  expect(await listPaidAmounts()).toEqual(amounts);
});

test('does not skip an entry whose number another transaction has taken, or can still take', async () => {
  const { signer, payments, listPaidAmounts } = await createPayout(10_000n, 2);
  const options = { channel: { channel: OPTIONS.channel, number: 0 }, validForMs: 600_000 };
  const proposal = await client.prepareOperation(
    signer.account,
    { type: 'transfer', recipient: 1, amount: 1n },
    options,
  );
  const transaction = await signer.signTransaction(client.chainId, proposal);
  await expect(client.sendInOrder(signer, payments, OPTIONS)).rejects.toThrow(
    /index 0.*can apply until/,
  );
  expect((await client.sendTransaction(transaction)).status).toBe('applied');
  await expect(client.sendInOrder(signer, payments, OPTIONS)).rejects.toThrow(
    /index 0.*has applied another/,
  );
  expect(await listPaidAmounts()).toEqual([]);
});

test('continues with a replacement of the entry that stopped it', async () => {
  const { signer, amounts, payments, listPaidAmounts } = await createPayout(10_000n, 4);
  const replaceEntry = (recipient: number) =>
    payments.with(1, { operation: { type: 'transfer', recipient, amount: 0n } });
  for (const status of ['failed', 'refused'])
    expect(await client.sendInOrder(signer, replaceEntry(99_999), OPTIONS)).toMatchObject({
      status: 'stopped',
      result: { status },
    });
  for (let index = 0; index < 2; index++)
    expect((await client.sendInOrder(signer, replaceEntry(signer.account), OPTIONS)).status).toBe(
      'applied',
    );
  expect(await listPaidAmounts()).toEqual(amounts.toSpliced(1, 1));
});

test('counts its receipts although every later read gets 429', async () => {
  const { signer, payments } = await createPayout(10_000n, 5);
  const controller = new AbortController();
  let isLimited = false;
  const proxy = await startProxy(nodeUrl, /accounts|state/, (request) => {
    if (!isLimited) return request.forward();
    controller.abort();
    return answerWithError(429, 'rate_limited')(request);
  });
  const other = await connectClient({ endpoints: [proxy], minHeight: client.highestHeight });
  const options = { ...OPTIONS, signal: controller.signal, onProgress: () => (isLimited = true) };
  const { appliedCount, results } = await other.sendInOrder(signer, payments, options);
  expect([appliedCount, results.filter(Boolean).length]).toEqual([5, 5]);
});

test('a repeated numbered payment is refused for its number, although its account is empty now', async () => {
  const { signer } = await createAccount(1000n);
  const options = { channel: { channel: 0, number: 0 } };
  const operation = { type: 'transfer', recipient: 1, amount: 500n } as const;
  await applyOperation(signer, operation, options);
  const { balance } = (await client.getAccount(signer.account)).value;
  const { fee } = await client.quoteOperation(signer.account, operation);
  await applyOperation(signer, { ...operation, amount: balance - fee });
  expect(await client.executeOperation(signer, operation, options)).toMatchObject({
    error: { code: 'channel_number_used' },
  });
});

test('sends many draws with 256 new items each in bounded windows, and states no initial version', async () => {
  const [drawCount, prizeCount] = [34, 256];
  const collection = await createRecord(seller, describeCollection(drawCount * prizeCount));
  const { created } = await applyOperation(seller, {
    type: 'mint_editions',
    collection,
    count: drawCount * prizeCount,
    recipient: seller.account,
  });
  assert(created.type === 'items');
  const draws = Array.from({ length: drawCount }, (_, index): OrderedOperation => ({
    operation: {
      ...describeDraw(1000),
      prizes: Array.from({ length: prizeCount }, (_, offset) => ({
        type: 'item',
        id: created.firstItem + index * prizeCount + offset,
      })),
    },
  }));
  const appliedCounts: number[] = [];
  const result = await client.sendInOrder(seller, draws, {
    channel: 200,
    firstNumber: 0,
    onProgress: (count) => appliedCounts.push(count),
  });
  expect(result).toMatchObject({ status: 'applied', appliedCount: drawCount });
  expect(appliedCounts[0]).toBeLessThanOrEqual(32);
});
