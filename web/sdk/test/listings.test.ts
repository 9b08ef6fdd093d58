/** The order of listings, and what a party sees before it signs a trade. */

import { mkdtemp, readFile, rm, writeFile } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { assert, expect, onTestFinished, test, vi } from 'vitest';
import { Reader } from '../src/calls/reader.js';
import { describeBody, type GroupStep, type Transaction } from '../src/index.js';
import { getFirstSequence } from '../src/transaction/listing-order.js';
import { describeCollection, startFixture, TRANSFER } from './support/fixture.js';
import { startProxy } from './support/proxy.js';

const { devnet, nodeUrl, client, seller, buyer, connectClient, applyOperation, createRecord } =
  await startFixture();
const { chainId } = client;

function getSequence({ body }: Transaction): number {
  return describeBody(body).listingSequence ?? assert.fail();
}

function setSequence(transaction: Transaction, sequence: number): Transaction {
  const extensions = transaction.body.extensions?.with(0, { type: 'listing_sequence', sequence });
  return { ...transaction, body: { ...transaction.body, extensions } };
}

/** Returns a client whose cached state is at least two blocks old. */
async function connectIdleClient() {
  const idleClient = await connectClient();
  await client.waitForBeacon((await idleClient.getState()).height + 3);
  await applyOperation(seller, TRANSFER);
  return idleClient;
}

test('a cancellation from an old state revokes a listing that another process signed later', async () => {
  const item = await createRecord(seller, { type: 'mint_item', name: 'Shield' });
  const idleClient = await connectIdleClient();
  const expiry = client.highestHeight + 60;
  const listing = seller.signOperation(chainId, expiry, { type: 'list_item', item, price: 5n });
  const cancellation = await idleClient.executeOperation(seller, { type: 'cancel_listing', item });
  expect(cancellation.status).toBe('applied');
  expect(await client.predictFailure(listing)).toMatchObject({ code: 'stale_listing' });
  expect(await client.sendTransaction(listing)).toMatchObject({ failure: 'stale_listing' });
  const relisting = await idleClient.executeOperation(seller, {
    type: 'list_item',
    item,
    price: 9n,
  });
  expect(relisting.status).toBe('applied');
});

test('a delayed cancellation does not remove a later listing', async () => {
  const item = await createRecord(seller, { type: 'mint_item', name: 'Bow' });
  const cancellation = await client.signOperation(
    seller,
    { type: 'cancel_listing', item },
    { validForMs: 3_600_000 },
  );
  while (getFirstSequence(client.highestHeight) <= getSequence(cancellation) - 2 ** 52)
    await applyOperation(seller, TRANSFER);
  await applyOperation(seller, { type: 'list_item', item, price: 5n });
  expect(await client.predictFailure(cancellation)).toMatchObject({ code: 'stale_listing' });
  expect(await client.sendTransaction(cancellation)).toMatchObject({ failure: 'stale_listing' });
});

test('a listing is ordered by the current state, and not by the cached one', async () => {
  const idleClient = await connectIdleClient();
  const oldHeight = idleClient.highestHeight;
  const listing = await idleClient.signOperation(seller, { type: 'list_item', item: 0, price: 5n });
  expect(getSequence(listing)).toBeGreaterThanOrEqual(getFirstSequence(oldHeight + 1));
});

test('a listing waits until its lagging node has every final block', async () => {
  const oldState = await (await fetch(`${nodeUrl}/v1/state`)).text();
  while ((await client.getState()).height < Number(/"height":(\d+)/.exec(oldState)?.[1]) + 2)
    await applyOperation(seller, TRANSFER);
  const height = client.highestHeight;
  let readCount = 0;
  const proxyUrl = await startProxy(nodeUrl, /\/state(\?|$)/, ({ forward }) =>
    ++readCount <= 3 ? new Response(oldState) : forward(),
  );
  // A new module has none of the sequence numbers of this process.
  vi.resetModules();
  const { Client } = await import('../src/index.js');
  const laggingClient = await Client.connect({
    chainId,
    endpoints: [proxyUrl],
    checkpointUrl: devnet.manifest.checkpoint_url,
    checkpointStore: null,
    maxStateAgeMs: 3_600_000,
  });
  const listing = await laggingClient.signGroup([
    { signer: seller.account, operation: { type: 'list_item', item: 0, price: 5n } },
  ]);
  expect(getSequence(listing)).toBeGreaterThanOrEqual(getFirstSequence(height));
});

test.each([0, 3000])(
  'a waiting listing outranks no later call of any client, with a clock %i ms ahead',
  async (clockOffsetMs) => {
    const mintItem = () => createRecord(seller, { type: 'mint_item', name: 'Lance' });
    const [cancelledItem, item] = await Promise.all([mintItem(), mintItem()]);
    let oldState: string | undefined = await (await fetch(`${nodeUrl}/v1/state`)).text();
    await connectIdleClient();
    const proxyUrl = await startProxy(nodeUrl, /\/state(\?|$)/, ({ forward }) =>
      oldState ? new Response(oldState) : forward(),
    );
    const laggingClient = await connectClient({
      endpoints: [proxyUrl],
      maxStateAgeMs: 3_600_000,
      readTimeoutMs: 120_000,
    });
    const getTimeMs = Date.now;
    const clockMock = vi.spyOn(Date, 'now').mockImplementation(() => getTimeMs() + clockOffsetMs);
    onTestFinished(() => clockMock.mockRestore());
    const signListing = (signingClient: typeof client, item: number) =>
      signingClient.signOperation(
        seller,
        { type: 'list_item', item, price: 5n },
        { validForMs: 3_600_000 },
      );
    const pendingListings = Promise.all([
      signListing(laggingClient, cancelledItem),
      signListing(laggingClient, item),
      signListing(laggingClient, item),
    ]);
    await applyOperation(seller, { type: 'cancel_listing', item: cancelledItem });
    const lastListing = await signListing(client, item);
    oldState = undefined;
    const [revokedListing, firstListing, secondListing] = await pendingListings;
    expect(await client.sendTransaction(revokedListing)).toMatchObject({
      failure: 'stale_listing',
    });
    expect(getSequence(firstListing)).toBeLessThan(getSequence(secondListing));
    expect(getSequence(secondListing)).toBeLessThan(getSequence(lastListing));
  },
);

/** Starts a listing of `item`, whose first read a proxy blocks until `releaseRead` is called. */
async function startBlockedListing(item: number, blockedPart: 'request' | 'response') {
  let reportRead: ((releaseRead: () => void) => void) | undefined;
  const historyUrls: string[] = [];
  const proxyUrl = await startProxy(
    nodeUrl,
    /\/state(\?|$)|\/history\//,
    async ({ url, forward }) => {
      if (url.includes('/history/')) historyUrls.push(url);
      const reportBlockedRead = reportRead;
      reportRead = undefined;
      if (!reportBlockedRead) return forward();
      const oldState = await (await forward()).text();
      await new Promise<void>(reportBlockedRead);
      return blockedPart === 'request' ? forward() : new Response(oldState);
    },
  );
  const slowClient = await connectClient({
    endpoints: [proxyUrl],
    maxStateAgeMs: 3_600_000,
    readTimeoutMs: 120_000,
    requestTimeoutMs: 120_000,
  });
  const blockedRead = new Promise<() => void>((resolve) => (reportRead = resolve));
  const listing = slowClient.signOperation(
    seller,
    { type: 'list_item', item, price: 5n },
    { validForMs: 3_600_000 },
  );
  return { slowClient, listing, historyUrls, releaseRead: await blockedRead };
}

test('a listing with a slow first read does not replace a later cancellation', async () => {
  const item = await createRecord(seller, { type: 'mint_item', name: 'Mace' });
  const { slowClient, listing, releaseRead } = await startBlockedListing(item, 'request');
  await slowClient.executeOperation(seller, { type: 'cancel_listing', item });
  releaseRead();
  expect(await client.sendTransaction(await listing)).toMatchObject({ failure: 'stale_listing' });
});

/** Returns the outcome of a listing during whose first read its client sends an offline cancellation. */
async function sendListingAfterOfflineCancellation(item: number) {
  const { slowClient, listing, releaseRead } = await startBlockedListing(item, 'request');
  const expiry = client.highestHeight + 1000;
  const cancellation = seller.signOperation(chainId, expiry, { type: 'cancel_listing', item });
  expect(await slowClient.sendTransaction(cancellation)).toMatchObject({ status: 'applied' });
  releaseRead();
  return client.sendTransaction(await listing);
}

test('a listing with a slow first read does not replace an offline cancellation that its client sends', async () => {
  const item = await createRecord(seller, { type: 'mint_item', name: 'Club' });
  const outcome = await sendListingAfterOfflineCancellation(item);
  expect(outcome).toMatchObject({ failure: 'stale_listing' });
});

test('a slow listing with a fast clock does not replace a cancellation that its client sends', async () => {
  const item = await createRecord(seller, { type: 'mint_item', name: 'Flail' });
  const getTimeMs = Date.now;
  const clockMock = vi.spyOn(Date, 'now').mockImplementation(() => getTimeMs() + 3000);
  onTestFinished(() => clockMock.mockRestore());
  const outcome = await sendListingAfterOfflineCancellation(item);
  expect(outcome).toMatchObject({ failure: 'stale_listing' });
});

test('a slow first read raises the number of a later listing only for the same item', async () => {
  const item = await createRecord(seller, { type: 'mint_item', name: 'Spear' });
  const { slowClient, listing, releaseRead } = await startBlockedListing(0, 'request');
  const signListing = (item: number) =>
    slowClient.signOperation(
      seller,
      { type: 'list_item', item, price: 9n },
      { validForMs: 3_600_000 },
    );
  const getState = vi.spyOn(Reader.prototype, 'getState');
  onTestFinished(() => getState.mockRestore());
  const [sameItemListing, otherItemListing] = [signListing(0), signListing(item)];
  await vi.waitUntil(
    () => getState.mock.settledResults.filter(({ type }) => type === 'fulfilled').length >= 2,
    { timeout: 60_000 },
  );
  await connectIdleClient();
  await applyOperation(seller, { type: 'list_item', item, price: 5000n });
  await applyOperation(seller, TRANSFER);
  releaseRead();
  expect(getSequence(await listing)).toBeLessThan(getSequence(await sameItemListing));
  expect(await client.sendTransaction(await otherItemListing)).toMatchObject({
    failure: 'stale_listing',
  });
});

test('a listing finds the block of its start in the history', async () => {
  const { slowClient, listing, releaseRead, historyUrls } = await startBlockedListing(
    0,
    'response',
  );
  const nextListing = slowClient.signOperation(seller, { type: 'list_item', item: 0, price: 9n });
  const { height } = await client.getState();
  while ((await slowClient.getState()).height < height + 5) await applyOperation(seller, TRANSFER);
  const lastHeight = slowClient.highestHeight;
  releaseRead();
  expect(getSequence(await listing)).toBeLessThan(getFirstSequence(lastHeight - 1));
  await nextListing;
  expect(historyUrls).not.toEqual([]);
  expect(historyUrls).toEqual([...new Set(historyUrls)]);
});

test('a delayed listing does not read every block that has followed its start', async () => {
  const { slowClient, listing, releaseRead, historyUrls } = await startBlockedListing(
    0,
    'response',
  );
  const [{ height }, blockCount] = [await client.getState(), 12];
  while ((await slowClient.getState()).height <= height + blockCount)
    await applyOperation(seller, TRANSFER);
  releaseRead();
  await listing;
  expect(historyUrls.length).toBeLessThan(blockCount / 2);
});

test('a listing skips the pruned history above a lagging first read', async () => {
  let [laggingState, prunedHeight, isLagging] = ['', 0, false];
  const proxyUrl = await startProxy(
    nodeUrl,
    /\/state(\?|$)|\/history\//,
    async ({ url, forward }) => {
      const height = /\/history\/blocks\/(\d+)/.exec(url)?.[1];
      if (height !== undefined) {
        if (Number(height) > prunedHeight) return forward();
        return Response.json({ code: 'pruned', message: '', height: 2 ** 30 }, { status: 410 });
      }
      if (isLagging) {
        isLagging = false;
        return new Response(laggingState);
      }
      laggingState = await (await forward()).text();
      return new Response(laggingState);
    },
  );
  const laggingClient = await connectClient({ endpoints: [proxyUrl], maxStateAgeMs: 3_600_000 });
  await laggingClient.getState();
  prunedHeight = (await laggingClient.getState()).height + 2;
  while ((await client.getState()).height <= prunedHeight) await applyOperation(seller, TRANSFER);
  const minSequence = getFirstSequence(client.highestHeight);
  // The call starts before the newest block, so it must search the history.
  const clockMock = vi.spyOn(Date, 'now');
  onTestFinished(() => clockMock.mockRestore());
  const startTimeMs = client.highestBlock?.timestampMs ?? 0;
  await applyOperation(seller, TRANSFER);
  await applyOperation(seller, TRANSFER);
  isLagging = true;
  clockMock.mockReturnValue(startTimeMs);
  const listing = laggingClient.signOperation(seller, { type: 'list_item', item: 0, price: 5n });
  clockMock.mockRestore();
  expect(getSequence(await listing)).toBeGreaterThanOrEqual(minSequence);
});

test('an item that leaves its seller and returns does not escape a cancellation', async () => {
  const item = await createRecord(seller, { type: 'mint_item', name: 'Axe' });
  const proposal = await client.signGroup(
    [
      { signer: 0, operation: { type: 'transfer_item', item, recipient: 1 } },
      { signer: 1, operation: { type: 'transfer_item', item, recipient: 0 } },
      { signer: 0, operation: { type: 'list_item', item, price: 5n } },
    ],
    { validForMs: 3_600_000 },
  );
  await expect(seller.signTransaction(chainId, proposal)).rejects.toMatchObject({
    code: 'irrevocable_listing',
  });
  const sale = await buyer.signTransaction(chainId, seller.signBody(chainId, proposal.body));
  await applyOperation(seller, { type: 'cancel_listing', item });
  expect(await client.predictFailure(sale)).toMatchObject({ code: 'stale_listing' });
  expect(await client.sendTransaction(sale)).toMatchObject({ failure: 'stale_listing' });
});

test('a cancellation beside a listing does not make that irrevocable', async () => {
  const transaction = await client.signGroup([
    { signer: seller, operation: { type: 'cancel_listing', item: 0 } },
    { signer: seller, operation: { type: 'list_item', item: 100, price: 5n } },
  ]);
  expect(getSequence(transaction)).toBeLessThan(getFirstSequence(client.highestHeight + 1));
});

test('a seller does not sign a sale that no cancellation could revoke', async () => {
  const proposal = await client.signGroup(
    [
      { signer: seller.account, operation: { type: 'list_item', item: 0, price: 5n } },
      { signer: buyer.account, operation: { type: 'buy_item', item: 0, price: 5n } },
    ],
    { validForMs: 3_600_000 },
  );
  const height = client.highestHeight;
  await seller.signTransaction(chainId, proposal, { height });
  const cases = [
    [chainId, getFirstSequence(height + 1), { height }],
    [chainId, getFirstSequence(proposal.body.expiry - 1), {}],
    // No client of this process knows that chain.
    ['00'.repeat(32), Number.MAX_SAFE_INTEGER, {}],
    ['00'.repeat(32), getFirstSequence(proposal.body.expiry - 1), {}],
  ] as const;
  for (const [signedChainId, sequence, options] of cases) {
    const altered = setSequence(proposal, sequence);
    expect(getSequence(altered)).toBe(sequence);
    await expect(seller.signTransaction(signedChainId, altered, options)).rejects.toMatchObject({
      code: 'irrevocable_listing',
    });
    await buyer.signTransaction(signedChainId, altered, options);
  }
});

test('the net effect includes royalties, and omits an item that the group takes back', async () => {
  const collection = await createRecord(buyer, describeCollection(5));
  const { created } = await applyOperation(buyer, {
    type: 'mint_editions',
    collection,
    count: 2,
    recipient: 1,
  });
  assert(created.type === 'items');
  const [soldItem, listedItem] = [created.firstItem, created.firstItem + 1];
  const transaction = await client.signGroup([
    { signer: 1, operation: { type: 'transfer_item', item: soldItem, recipient: 2 } },
    { signer: 1, operation: { type: 'transfer_item', item: listedItem, recipient: 2 } },
    { signer: 2, operation: { type: 'list_item', item: soldItem, price: 1000n } },
    { signer: 2, operation: { type: 'list_item', item: listedItem, price: 50n } },
    { signer: 1, operation: { type: 'buy_item', item: soldItem, price: 1000n } },
    { signer: 2, operation: { type: 'transfer_item', item: 2, recipient: 1 } },
  ]);
  expect(await client.predictEffect(transaction, 2)).toEqual({
    coins: 900n,
    royalty: 100n,
    givenItems: [2],
    receivedItems: [listedItem],
    publicSales: [],
    givenMints: [],
    receivedMints: [],
    tickets: [],
    listings: [{ item: listedItem, price: 50n, proceeds: 45n }],
    unlistedItems: [],
  });
  const dependentGroup = await client.signGroup([
    { signer: 1, operation: { type: 'mint_item', name: 'New' } },
    { signer: 1, operation: { type: 'transfer_item', item: { createdBy: 0 }, recipient: 2 } },
  ]);
  expect(await client.predictEffect(dependentGroup, 2)).toMatchObject({
    receivedMints: [{ createdBy: 0, count: 1 }],
  });
});

test('an offline listing applies after a final cancellation', async () => {
  const item = await createRecord(seller, { type: 'mint_item', name: 'Helmet' });
  for (const operation of [
    { type: 'list_item', item, price: 5n },
    { type: 'cancel_listing', item },
    { type: 'list_item', item, price: 7n },
  ] as const) {
    const transaction = seller.signOperation(chainId, client.highestHeight + 45, operation);
    expect(await client.sendTransaction(transaction)).toMatchObject({ status: 'applied' });
  }
});

test('the net effect does not depend on a public listing of the account', async () => {
  const item = await createRecord(seller, { type: 'mint_item', name: 'Lance' });
  const listing = { signer: 0, operation: { type: 'list_item', item, price: 500n } } as const;
  await applyOperation(seller, listing.operation);
  const purchase = { type: 'buy_item', item, price: 500n } as const;
  const predictEffect = async (account: number, ...steps: GroupStep[]) =>
    client.predictEffect(await client.signGroup(steps), account);
  const sale = [
    { signer: 1, operation: purchase },
    { signer: 0, operation: TRANSFER },
  ];
  expect(await predictEffect(0, ...sale)).toBeUndefined();
  expect(await predictEffect(0, { signer: 0, operation: purchase })).toBeUndefined();
  expect(await predictEffect(1, ...sale)).toMatchObject({ coins: -500n, receivedItems: [item] });
  expect(await predictEffect(0, listing, ...sale)).toMatchObject({
    coins: 495n,
    givenItems: [item],
  });
  expect(await predictEffect(0, listing)).toMatchObject({ listings: [{ item, price: 500n }] });
});

// It is last, because it raises the sequence numbers of this process.
test('a listing follows the stored one of another process, unless that is far ahead', async () => {
  const directory = await mkdtemp(join(tmpdir(), 'dervanta-state-'));
  vi.stubEnv('XDG_STATE_HOME', directory);
  onTestFinished(() => (vi.unstubAllEnvs(), rm(directory, { recursive: true })));
  const storingClient = await connectClient({ checkpointStore: undefined });
  const signListing = async () =>
    getSequence(
      await storingClient.signOperation(seller, { type: 'list_item', item: 0, price: 5n }),
    );
  const path = join(directory, 'dervanta/listing-sequences', chainId);
  expect(await signListing()).toBe(Number(await readFile(path, 'utf8')));

  await writeFile(path, String(getFirstSequence(1_000_000)));
  expect(await signListing()).toBeLessThan(getFirstSequence(1_000_000));
  const storedSequence = getFirstSequence(storingClient.highestHeight + 2) - 100;
  await writeFile(path, String(storedSequence));
  expect(await signListing()).toBeGreaterThan(storedSequence);
});
