/** Groups, sponsors and key changes, on a devnet. */

import { assert, describe, expect, test } from 'vitest';
import {
  describeBody,
  formatTransaction,
  type GroupStep,
  listMissingSigners,
  parseTransaction,
  Wallet,
} from '../src/index.js';
import {
  collectElements,
  describeCollection,
  describeDraw,
  startFixture,
  TRANSFER,
} from './support/fixture.js';

const {
  client,
  seller,
  buyer,
  applyOperation,
  connectClient,
  createAccount,
  createRecord,
  readVersions,
} = await startFixture();
const { chainId, unverified } = client;
const MINT = { type: 'mint_item', name: 'Sword' } as const;

describe.concurrent('groups', () => {
  test('swaps two items through a partly signed file, or changes nothing', async () => {
    const [left, right] = await Promise.all([
      createRecord(seller, MINT),
      createRecord(buyer, MINT),
    ]);
    const signProposal = async () =>
      client.signGroup(
        [
          { signer: seller, operation: { type: 'transfer_item', item: left, recipient: 1 } },
          { signer: 1, operation: { type: 'transfer_item', item: right, recipient: 0 } },
        ],
        await readVersions([left, right]),
      );
    const proposal = parseTransaction(chainId, formatTransaction(chainId, await signProposal()));
    expect(listMissingSigners(proposal)).toEqual([{ type: 'account', id: 1 }]);
    await expect(client.sendTransaction(proposal)).rejects.toThrow(
      'lacks the signature of account 1',
    );
    const result = await client.sendTransaction(await buyer.signTransaction(chainId, proposal));
    expect(result.status).toBe('applied');
    expect(await client.getTransactionBody(result.id)).toEqual(proposal.body);
    expect((await client.getItem(right)).value.owner).toEqual({ type: 'account', id: 0 });

    const steps = [left, right].map((item): GroupStep => ({
      signer: buyer,
      operation: { type: 'burn_item', item },
    }));
    const failedResult = await client.executeGroup(steps, {
      ...(await readVersions([left, right])),
      precheck: false,
    });
    expect(failedResult).toMatchObject({
      status: 'failed',
      failure: 'not_item_owner',
      operationIndex: 1,
    });
    expect(await unverified.getTransaction(failedResult.id)).toHaveProperty('group', {
      type: 'failed',
      operationIndex: 1,
    });
    expect((await client.getItem(left)).value.owner).toEqual({ type: 'account', id: 1 });
  });

  test('creates an account that acts in the same group, and quotes the exact fee', async () => {
    const wallet = Wallet.generate();
    const steps: GroupStep[] = [
      {
        signer: seller,
        operation: { type: 'create_account', publicKey: wallet.publicKey, amount: 0n },
      },
      { signer: seller, operation: describeCollection(5) },
      {
        signer: seller,
        operation: {
          type: 'mint_editions',
          collection: { createdBy: 1 },
          count: 1,
          recipient: { createdBy: 0 },
        },
      },
      { signer: wallet, operation: { type: 'list_item', item: { createdBy: 2 }, price: 9n } },
      { signer: wallet, operation: { type: 'set_recovery_key', recoveryKey: wallet.publicKey } },
    ];
    const [{ fee }, result] = [await client.quoteGroup(steps), await client.executeGroup(steps)];
    assert(result.status === 'applied');
    expect(result.fee).toBe(fee);
    const [account, collection, items] = result.allCreated;
    assert(collection?.type === 'collection' && items?.type === 'items');
    expect((await client.getItem(items.firstItem)).value).toMatchObject({
      owner: account,
      price: 9n,
      edition: { collection: collection.id, serial: 0 },
    });
  });

  test('lets a player without coins take a free ticket, if a sponsor signs', async () => {
    const { id, signer } = await createAccount(0n);
    const draw = await createRecord(seller, { ...describeDraw(5), ticketPrice: 0n });
    const request = await client.signOperation(
      signer,
      { type: 'buy_tickets', draw, ticketCount: 1 },
      { sponsor: 0 },
    );
    expect(describeBody(request.body).payer).toBe(0);
    await expect(seller.sponsorTransaction(chainId, request, 1n)).rejects.toThrow(
      'expected at most 1',
    );
    const result = await client.sendTransaction(
      await seller.sponsorTransaction(chainId, request, 100n),
    );
    expect(result).toMatchObject({ status: 'applied', allCreated: [{ firstTicket: 0 }] });
    expect((await client.getAccount(id)).value.balance).toBe(0n);
  });

  test("does not sponsor a transaction that advances the sponsor's channel", async () => {
    const request = await client.signOperation(buyer, MINT, { sponsor: 0 });
    request.body.extensions?.push({
      type: 'preconditions',
      preconditions: [{ type: 'channel', account: 0, channel: 0, number: 0 }],
    });
    await expect(seller.sponsorTransaction(chainId, request, 1000n)).rejects.toThrow(
      'advances a channel of the sponsor',
    );
  });

  test("does not sponsor a group that spends the sponsor's coins", async () => {
    const request = await client.signGroup(
      [
        { signer: buyer, operation: MINT },
        { signer: 0, operation: TRANSFER },
      ],
      { sponsor: 0 },
    );
    await expect(seller.sponsorTransaction(chainId, request, 1000n)).rejects.toThrow(
      'requests transfer in the name of the sponsor',
    );
  });
});

describe.concurrent('keys', () => {
  test('changes a key, and still reports the outcomes of what the old key signed', async () => {
    const { id, wallet, signer } = await createAccount(1000n);
    const payment = await applyOperation(signer, TRANSFER);
    const newWallet = Wallet.generate();
    newWallet.account = id;
    const change = await applyOperation(
      signer,
      { type: 'change_key', publicKey: newWallet.publicKey },
      { cosigners: [newWallet] },
    );

    await expect(client.getWalletAccount(wallet)).rejects.toMatchObject({ code: 'key_replaced' });
    expect(await client.findAccounts(newWallet.publicKey)).toMatchObject([
      { id, keyChange: { height: change.height } },
    ]);
    expect(await client.executeOperation(signer, TRANSFER)).toMatchObject({
      error: { code: 'invalid_signature' },
    });
    await applyOperation(
      (await Wallet.importFile(await newWallet.exportFile())).createSigner(),
      TRANSFER,
    );
    const restartedClient = await connectClient();
    expect(
      await restartedClient.sendTransactions([payment.transaction, change.transaction]),
    ).toEqual([payment, change]);
  });

  test('a delayed offline recovery key does not return after its removal', async () => {
    const { signer } = await createAccount(1000n);
    const recoveryWallet = Wallet.generate();
    const operation = { type: 'set_recovery_key', recoveryKey: recoveryWallet.publicKey } as const;
    const versions = await readVersions([], [signer.account]);
    const signOffline = () =>
      signer.signOperation(chainId, client.highestHeight + 5000, operation, versions);
    const delayed = signOffline();
    expect(await client.sendTransaction(signOffline())).toMatchObject({ status: 'applied' });
    expect(
      await client.executeOperation(
        signer,
        { ...operation, recoveryKey: null },
        { ...(await readVersions([], [signer.account])), cosigners: [recoveryWallet] },
      ),
    ).toMatchObject({ status: 'applied' });
    expect(await client.sendTransaction(delayed)).toMatchObject({
      failure: 'version_conflict',
    });
  });

  test('of two recoveries, the delayed one does not undo the other', async () => {
    const { id, signer } = await createAccount(1000n);
    const [recoveryWallet, abandonedWallet, newWallet] = [
      Wallet.generate(),
      Wallet.generate(),
      Wallet.generate(),
    ];
    await applyOperation(signer, {
      type: 'set_recovery_key',
      recoveryKey: recoveryWallet.publicKey,
    });
    const signRecovery = (wallet: Wallet, versions = {}) =>
      client.signOperation(
        seller,
        { type: 'recover_account', account: id, publicKey: wallet.publicKey },
        { ...versions, cosigners: [wallet, recoveryWallet] },
      );
    await expect(signRecovery(newWallet)).rejects.toThrow(
      `recoveryVersions: expected { account: ${id}, version }`,
    );
    const versions = await readVersions([], [id]);
    const delayed = await signRecovery(abandonedWallet, versions);
    expect(await client.sendTransaction(await signRecovery(newWallet, versions))).toMatchObject({
      status: 'applied',
    });
    expect(await client.sendTransaction(delayed)).toMatchObject({ failure: 'version_conflict' });
    expect((await client.getKeyHistory(id)).value.replacedKeys).toMatchObject([
      { keyPrefix: signer.publicKey.slice(0, 16) },
      { keyPrefix: '00'.repeat(8) },
    ]);
  });

  test('recovers an account with a recovery key that signs offline', async () => {
    const { id, signer } = await createAccount(1000n);
    const [recoveryWallet, newWallet] = [Wallet.generate(), Wallet.generate()];
    await applyOperation(signer, {
      type: 'set_recovery_key',
      recoveryKey: recoveryWallet.publicKey,
    });
    expect(
      await collectElements(unverified.listAccountsByRecoveryKey(recoveryWallet.publicKey)),
    ).toMatchObject([{ id }]);

    const request = await client.signOperation(
      seller,
      { type: 'recover_account', account: id, publicKey: newWallet.publicKey },
      { ...(await readVersions([], [id])), cosigners: [newWallet, recoveryWallet.publicKey] },
    );
    await client.sendTransaction(await recoveryWallet.cosignTransaction(chainId, request));
    newWallet.account = id;
    expect((await client.getWalletAccount(newWallet)).value.keyChange?.recoveryKey).toBe(
      recoveryWallet.publicKey,
    );
  });
});
