/** The order of listings, cancellations and swaps. */

import { readFile } from 'node:fs/promises';
import { expect, onTestFinished, test, vi } from 'vitest';
import {
  computeTransactionId,
  getListingVersion,
  listPreconditions,
  type Operation,
  type Transaction,
  Wallet,
} from '../src/index.js';
import { describeDraw, importRestartedSdk, startFixture } from './support/fixture.js';
import { startProxy } from './support/proxy.js';

const {
  devnet,
  createAccount,
  nodeUrl,
  client,
  seller,
  buyer,
  connectClient,
  applyOperation,
  createRecord,
  readVersions,
} = await startFixture();
const { chainId } = client;
const [APPLIED, CONFLICT] = [{ status: 'applied' }, { failure: 'version_conflict' }];

/** Returns a new item of the seller, with operations and options for its first version. */
async function mintItem() {
  const item = await createRecord(seller, { type: 'mint_item', name: 'Shield' });
  return {
    item,
    versions: { itemVersions: [{ item, version: 0n }] },
    /** The options of a signer that knows no listing of this process. */
    foreignVersions: { itemVersions: [{ item, versions: [0n] }] },
    describeListing: (price: bigint) => ({ type: 'list_item', item, price }) as const,
    cancellation: { type: 'cancel_listing', item } as const,
    getPrice: async () => (await client.getItem(item)).value.price,
  };
}

function countVersions({ body }: Transaction): number {
  return listPreconditions(body).flatMap((entry) => (entry.type === 'item' ? entry.versions : []))
    .length;
}

/** Returns a client whose reads of the state wait until `releaseReads` is called. */
async function connectSlowClient() {
  let releaseReads = () => {};
  const release = new Promise<void>((resolve) => (releaseReads = resolve));
  const proxy = await startProxy(nodeUrl, /\/state(\?|$)/, ({ forward }) =>
    release.then(() => forward()),
  );
  const options = { endpoints: [proxy], readTimeoutMs: 120_000, requestTimeoutMs: 120_000 };
  return { slowClient: await connectClient(options), releaseReads };
}

test('a default transfer, burn or prize fails after its item has left and returned', async () => {
  const { item } = await mintItem();
  const gift = { type: 'transfer_item', item, recipient: buyer.account } as const;
  const operations: Operation[] = [
    gift,
    { type: 'burn_item', item },
    { ...describeDraw(1), prizes: [{ type: 'item', id: item }] },
  ];
  for (const failure of ['precondition_required', 'version_conflict']) {
    const delayed = await Promise.all(
      operations.map((entry) => client.signOperation(seller, entry, { validForMs: 600_000 })),
    );
    expect(await client.executeOperation(seller, gift)).toMatchObject(APPLIED);
    const refund = { ...gift, recipient: seller.account };
    expect(await client.executeOperation(buyer, refund)).toMatchObject(APPLIED);
    for (const transaction of delayed)
      expect(await client.predictFailure(transaction)).toMatchObject({ code: failure });
    expect(await client.sendTransactions(delayed)).toMatchObject(delayed.map(() => ({ failure })));
  }
});

test('an ordered list transfers new, traded and just bought items without stated versions', async () => {
  const { item: tradedItem } = await mintItem();
  await applyOperation(seller, { type: 'cancel_listing', item: tradedItem });
  const item = await createRecord(buyer, { type: 'mint_item', name: 'Shield' });
  await applyOperation(buyer, { type: 'list_item', item, price: 5n });
  const operations: Operation[] = [
    { type: 'mint_item', name: 'Shield' },
    { type: 'transfer_item', item: item + 1, recipient: 2 },
    { type: 'transfer_item', item: tradedItem, recipient: 2 },
    { type: 'buy_item', item, price: 5n },
    { type: 'transfer_item', item, recipient: 2 },
  ];
  const entries = operations.map((operation) => ({ operation }));
  const result = await client.sendInOrder(seller, entries, { channel: 9, firstNumber: 0 });
  expect(result).toMatchObject({ status: 'applied', appliedCount: operations.length });
});

test('signs nothing without the version that the caller has read', async () => {
  const transfer = { type: 'transfer_item', item: 0, recipient: 1 } as const;
  const message = 'itemVersions: expected { item: 0, version }';
  await expect(
    client.executeOperation(seller, { type: 'cancel_listing', item: 0 }),
  ).rejects.toThrow(message);
  await expect(client.signOperation(seller, transfer, { sponsor: 1 })).rejects.toThrow(message);
  expect(() => seller.signOperation(chainId, 9, { type: 'list_item', item: 0, price: 1n })).toThrow(
    message,
  );
  expect((await client.signOperation(seller, transfer)).body.extensions).toEqual([]);
  for (const [itemVersions, expectedMessage] of [
    [[{ item: 0, version: 0 }], 'itemVersions.0.version: expected a bigint'],
    [[{ item: 0, version: 0n, versions: [0n] }], 'itemVersions.0.version: unknown key'],
    [[0n, 1n].map((version) => ({ item: 0, version })), 'expected each record once'],
    [{ item: 0, version: 0n }, 'itemVersions: expected a list'],
  ] as const) {
    await expect(
      client.signOperation(seller, transfer, { itemVersions } as object),
    ).rejects.toThrow(expectedMessage);
  }
});

test.concurrent.for(['012', '021', '102', '120', '201', '210'])(
  'the last of three concurrent calls decides, if they arrive in the order %s',
  async (order) => {
    for (const lastPrice of [null, 9n]) {
      const { versions, describeListing, cancellation, getPrice } = await mintItem();
      const operations = [
        describeListing(1n),
        describeListing(5n),
        lastPrice ? describeListing(lastPrice) : cancellation,
      ];
      const transactions = await Promise.all(
        operations.map((operation) => client.signOperation(seller, operation, versions)),
      );
      for (const index of order)
        await client.sendTransaction(transactions[Number(index)] as Transaction);
      expect(await getPrice()).toBe(lastPrice);
    }
  },
);

test.concurrent(
  'a cancellation revokes a listing and a swap, also after the item has returned',
  async () => {
    const { item, versions, describeListing, cancellation } = await mintItem();
    const options = { ...versions, validForMs: 3_600_000 };
    const [gift, giftBack] = [
      { type: 'transfer_item', item, recipient: 1 },
      { type: 'transfer_item', item, recipient: 0 },
    ] as const;
    const delayed = [
      await client.signOperation(seller, describeListing(1n), options),
      await client.signOperation(seller, gift, { ...options, sponsor: buyer }),
      await client.signGroup(
        [
          { signer: seller, operation: gift },
          { signer: buyer, operation: giftBack },
          { signer: seller, operation: describeListing(1n) },
        ],
        options,
      ),
    ];
    await applyOperation(seller, cancellation);
    await applyOperation(seller, gift);
    await applyOperation(buyer, giftBack);
    expect(await client.sendTransactions(delayed)).toMatchObject([CONFLICT, CONFLICT, CONFLICT]);
    await applyOperation(seller, describeListing(9n));
  },
);

test.concurrent('a delayed cancellation does not remove a later listing', async () => {
  const { versions, describeListing, cancellation, getPrice } = await mintItem();
  const delayed = await client.signOperation(seller, cancellation, versions);
  await applyOperation(seller, describeListing(5n));
  expect(await client.sendTransaction(delayed)).toMatchObject(CONFLICT);
  expect(await getPrice()).toBe(5n);
});

test.concurrent('a resent cancellation does not revoke a later listing', async () => {
  const { item, describeListing, cancellation } = await mintItem();
  const { transaction } = await applyOperation(seller, cancellation);
  const listing = client.signOperation(seller, describeListing(5n), await readVersions([item]));
  await client.sendTransaction(transaction);
  expect(await client.sendTransaction(await listing)).toMatchObject(APPLIED);
});

test.concurrent(
  'a prepared listing does not undo one that is prepared earlier and signed later',
  async () => {
    const { versions, describeListing } = await mintItem();
    const first = await client.prepareOperation(0, describeListing(500n), versions);
    const second = await seller.signTransaction(
      chainId,
      await client.prepareOperation(0, describeListing(1n), versions),
    );
    expect(
      await client.sendTransaction(await seller.signTransaction(chainId, first)),
    ).toMatchObject(APPLIED);
    expect(await client.sendTransaction(second)).toMatchObject(CONFLICT);
  },
);

test.concurrent('an offline signer changes and cancels its listing without a read', async () => {
  const { item, versions, describeListing, cancellation } = await mintItem();
  const expiry = client.highestHeight + 1000;
  for (const operation of [...[5n, 6n, 7n, 8n].map(describeListing), cancellation])
    expect(
      await client.sendTransaction(seller.signOperation(chainId, expiry, operation, versions)),
    ).toMatchObject(APPLIED);
  const listing = seller.signOperation(
    chainId,
    expiry,
    describeListing(9n),
    await readVersions([item]),
  );
  expect(await client.sendTransaction(listing)).toMatchObject(APPLIED);
  expect(
    countVersions(seller.signOperation(chainId, expiry, cancellation, await readVersions([item]))),
  ).toBe(1);
});

test.each([0, 3000, -3000])(
  'a slow call undoes no later one, with a clock error of %i ms',
  async (offsetMs) => {
    const [listed, cancelled, queued] = await Promise.all([mintItem(), mintItem(), mintItem()]);
    const { slowClient, releaseReads } = await connectSlowClient();
    const getTimeMs = Date.now;
    const clockMock = vi.spyOn(Date, 'now').mockImplementation(() => getTimeMs() + offsetMs);
    onTestFinished(() => clockMock.mockRestore());
    const slowResults = Promise.all([
      slowClient.executeOperation(seller, listed.cancellation, listed.versions),
      slowClient.executeOperation(seller, listed.describeListing(1n), listed.versions),
      slowClient.executeOperation(seller, cancelled.describeListing(1n), cancelled.versions),
    ]);
    const queuedResults = Promise.all([
      slowClient.executeOperation(seller, queued.describeListing(1n), queued.versions),
      client.executeOperation(seller, queued.cancellation, queued.versions),
    ]);
    const expiry = client.highestHeight + 100;
    const laterTransactions = [
      seller.signOperation(chainId, expiry, listed.describeListing(500n), listed.foreignVersions),
      seller.signOperation(chainId, expiry, cancelled.cancellation, cancelled.foreignVersions),
    ];
    expect(await client.sendTransactions(laterTransactions)).toMatchObject([APPLIED, APPLIED]);
    releaseReads();
    expect(await slowResults).toMatchObject([CONFLICT, CONFLICT, CONFLICT]);
    expect((await queuedResults)[1]).toMatchObject(APPLIED);
    expect(
      await Promise.all([listed, cancelled, queued].map(({ getPrice }) => getPrice())),
    ).toEqual([500n, null, null]);
  },
);

test('an owner finds a proposal that its later listing would revive', async () => {
  const { item, versions, describeListing } = await mintItem();
  const listing = await client.prepareOperation(0, describeListing(500n), versions);
  const listingVersion = getListingVersion(computeTransactionId(chainId, listing.body));
  const proposal = await client.prepareOperation(
    0,
    { type: 'transfer_item', item, recipient: 1 },
    { sponsor: buyer, itemVersions: [{ item, versions: [listingVersion, 0n] }] },
  );
  await expect(client.checkAcceptedVersions(proposal, 0)).rejects.toMatchObject({
    code: 'unknown_version',
  });
  await expect(client.checkAcceptedVersions(proposal, 1)).resolves.toBeUndefined();
  await expect(client.checkAcceptedVersions(listing, 0)).resolves.toBeUndefined();
  await seller.signTransaction(chainId, listing);
  await expect(client.checkAcceptedVersions(proposal, 0)).resolves.toBeUndefined();
});

async function loadRestartedSeller() {
  const sdk = await importRestartedSdk();
  return (
    await sdk.Wallet.importFile(await readFile(devnet.getWalletPath(0), 'utf8'))
  ).createSigner();
}

test('a cancellation after a restart overrides the delayed listing', async () => {
  const { versions, describeListing, cancellation, getPrice } = await mintItem();
  const listing = await client.signOperation(seller, describeListing(1n), versions);
  const transaction = (await loadRestartedSeller()).signOperation(
    chainId,
    client.highestHeight + 1000,
    cancellation,
    versions,
  );
  for (const next of [listing, transaction])
    expect(await client.sendTransaction(next)).toMatchObject(APPLIED);
  expect(await getPrice()).toBeNull();
});

test('signs no listing that an earlier signature could undo, also after a restart', async () => {
  const { item, foreignVersions, describeListing } = await mintItem();
  const later = await client.prepareOperation(0, describeListing(5000n), foreignVersions);
  const versions = [0n, getListingVersion(computeTransactionId(chainId, later.body))];
  const earlier = await client.prepareOperation(0, describeListing(10n), {
    itemVersions: [{ item, versions }],
  });
  await seller.signTransaction(chainId, earlier);
  for (const signer of [seller, await loadRestartedSeller()])
    await expect(signer.signTransaction(chainId, later)).rejects.toMatchObject({
      code: 'unknown_version',
    });
  await expect(seller.signTransaction(chainId, earlier)).resolves.toHaveProperty('signature');
});

test('signs no key change that a pending recovery would undo', async () => {
  const { id: account, signer } = await createAccount(10_000n);
  const [recoveryWallet, recoveredWallet, newWallet] = [
    Wallet.generate(),
    Wallet.generate(),
    Wallet.generate(),
  ];
  const assignment = { type: 'set_recovery_key', recoveryKey: recoveryWallet.publicKey } as const;
  await applyOperation(signer, assignment);
  const recovery = await client.signOperation(
    buyer,
    { type: 'recover_account', account, publicKey: recoveredWallet.publicKey },
    {
      cosigners: [recoveryWallet, recoveredWallet],
      validForMs: 600_000,
      ...(await readVersions([], [account])),
    },
  );
  const change = { type: 'change_key', publicKey: newWallet.publicKey } as const;
  await expect(
    client.signOperation(signer, change, { cosigners: [newWallet] }),
  ).rejects.toMatchObject({ code: 'pending_recovery' });
  await applyOperation(signer, assignment, { cosigners: [recoveryWallet] });
  await applyOperation(signer, change, { cosigners: [newWallet] });
  expect(await client.sendTransaction(recovery)).toMatchObject(CONFLICT);
});
