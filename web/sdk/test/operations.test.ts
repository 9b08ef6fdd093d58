/** Every operation and read, on a devnet. */

import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { describe, expect, onTestFinished, test, vi } from 'vitest';
import {
  type BodyOptions,
  describeBody,
  FormatError,
  type Operation,
  parseBondRequest,
  verifyDrawProof,
  Wallet,
} from '../src/index.js';
import { collectElements, describeDraw, startFixture, TRANSFER } from './support/fixture.js';

const {
  devnet,
  client,
  seller,
  buyer,
  connectClient,
  applyOperation,
  createRecord,
  createAccount,
  settleDraw,
  runCli,
} = await startFixture();
const { unverified } = client;
const SHORT_VALIDITY_BLOCK_COUNT = 20;
/** A send of a transaction that nodes refuse lasts until its expiry or this timeout. */
const REFUSAL_OPTIONS = { timeoutMs: 15_000 };
const FEE = client.genesis.parameters.transactionFee;

describe.concurrent('operations', () => {
  test('creates an account, transfers coins, and executes a resent transaction once', async () => {
    const { id, wallet, signer } = await createAccount(1000n);
    const result = await applyOperation(signer, TRANSFER);
    expect(await client.sendTransaction(result.transaction)).toEqual(result);

    const account = {
      publicKey: wallet.publicKey,
      balance: 1000n - TRANSFER.amount - FEE,
      keyChange: null,
    };
    expect((await client.getAccount(id)).value).toEqual(account);
    expect(await client.getReceipt(result.id)).toEqual({
      height: result.height,
      fee: FEE,
      value: { type: 'applied', created: { type: 'nothing' } },
    });
    expect(await collectElements(unverified.listAccountsByKey(wallet.publicKey))).toEqual([
      { id, ...account },
    ]);
    const entry = await unverified.getTransaction(result.id);
    expect(entry).toMatchObject({
      kind: 'transaction',
      sender: id,
      operation: TRANSFER,
      height: result.height,
    });
    expect(await collectElements(unverified.listBlockTransactions(result.height))).toContainEqual(
      entry,
    );
    expect(await collectElements(unverified.listAccountHistory(id))).toContainEqual(entry);
  });

  test('mints, lists, unlists, sells and transfers an item', async () => {
    const name = '<剣> "a":12345678901234567890,';
    const item = await createRecord(seller, { type: 'mint_item', name });
    const getItem = async () => (await client.getItem(item)).value;
    await applyOperation(seller, { type: 'list_item', item, price: 2n ** 63n });
    expect(await collectElements(unverified.listListings())).toContainEqual({
      id: item,
      ...(await getItem()),
    });
    await applyOperation(seller, { type: 'cancel_listing', item });
    const purchase = { type: 'buy_item', item, price: 70n } as const;
    expect(await client.executeOperation(buyer, purchase)).toMatchObject({
      status: 'failed',
      failure: 'item_not_listed',
    });
    await applyOperation(seller, { type: 'list_item', item, price: 70n });
    await applyOperation(buyer, purchase);
    await applyOperation(buyer, { type: 'transfer_item', item, recipient: 50 });

    expect(await getItem()).toEqual({
      name,
      issuer: 0,
      price: null,
      version: expect.any(BigInt) as bigint,
      edition: null,
      owner: { type: 'account', id: 50 },
    });
    const items = await collectElements(unverified.listAccountItems(50, { limit: 1 }));
    expect(items.map(({ id }) => id)).toEqual([50, 150, item]);
  });

  test('keeps the newer of two listings that arrive in reverse order, and burns the item', async () => {
    const item = await createRecord(seller, { type: 'mint_item', name: 'Shield' });
    const olderListing = await client.signOperation(
      seller,
      { type: 'list_item', item, price: 1n },
      { itemVersions: [{ item, version: 0n }] },
    );
    await applyOperation(seller, { type: 'list_item', item, price: 1000n });
    expect(await client.sendTransaction(olderListing)).toMatchObject({
      failure: 'version_conflict',
    });
    expect((await client.getItem(item)).value.price).toBe(1000n);
    await applyOperation(seller, { type: 'burn_item', item });
    expect((await client.getItem(item)).value.owner).toEqual({ type: 'burned' });
  });

  test.each<[string, Operation, BodyOptions]>([
    ['a transfer', TRANSFER, {}],
    ['a long memo', TRANSFER, { memo: 'é'.repeat(128) }],
    ['a distant expiry', TRANSFER, { expiry: 10_000 }],
    [
      'an account',
      { type: 'create_account', publicKey: Wallet.generate().publicKey, amount: 0n },
      {},
    ],
    ['an item', { type: 'mint_item', name: '剣' }, {}],
    ['a draw', describeDraw(7), {}],
  ])('quotes the fee of %s', async (_, operation, options) => {
    const { fee, maxFee, deposit } = await client.quoteOperation(0, operation, options);
    const result = await client.executeOperation(seller, operation, options);
    expect(result).toMatchObject({ status: 'applied', fee, transaction: { body: { maxFee } } });
    expect(await client.getTransactionBody(result.id)).toEqual(result.transaction.body);
    if (result.status === 'applied' && result.created.type === 'draw') {
      expect((await client.getDraw(result.created.id)).value.deposit).toBe(deposit);
    }
  });

  test('reports the refusal of a maximum fee below the price', async () => {
    expect(await client.executeOperation(seller, TRANSFER, { maxFee: 0n })).toMatchObject({
      error: { code: 'fee_too_low' },
    });
  });

  test('does not sign a draw with more prizes than tickets', async () => {
    const { prizes, ...terms } = describeDraw(1);
    await expect(
      client.signOperation(seller, { ...terms, prizes: [...prizes, ...prizes] }),
    ).rejects.toThrow('operation.prizes: expected at most ticketCap (1) prizes');
  });

  test('cancels a draw, which then has no winners', async () => {
    const draw = await createRecord(seller, describeDraw(5));
    await applyOperation(seller, { type: 'cancel_draw', draw });
    await expect(client.verifyDraw(draw)).rejects.toMatchObject({ code: 'draw_not_closed' });
    const draws = await collectElements(unverified.listDraws({ status: 'cancelled' }));
    expect(draws).toEqual([{ id: draw, ...(await client.getDraw(draw)).value }]);
  });

  test('verifies a draw online, and from the proof that the CLI exports', async () => {
    const drawId = await settleDraw(130);
    const { winners, beacon, seed, draw } = await client.verifyDraw(drawId);
    expect(draw.status.type).toBe('settled');
    expect(winners).toMatchObject((await unverified.getWinners(drawId)).winners);
    expect(winners[0]?.ticket).toBe(Number(winners[0]?.sample.value));

    const proof = await runCli('draw', 'export', String(drawId));
    expect(await verifyDrawProof(proof, { chainId: devnet.chainId })).toMatchObject({
      winners,
      beacon,
      seed,
    });
    expect(await unverified.getPurchases(drawId, 129, 10)).toEqual([{ buyer: 1, ticketCount: 1 }]);
    expect(await collectElements(unverified.listAccountTickets(1))).toHaveLength(130);
    const history = await collectElements(unverified.listAccountHistory(1));
    expect(history.find(({ kind }) => kind === 'prize')).toMatchObject({
      draw: drawId,
      prize: draw.terms.prizes[0],
    });
  });

  test('bonds a validator, and sends its exit, its withdrawal and evidence', async () => {
    await runCli(
      'init',
      '--key-directory=keys',
      '--genesis=genesis',
      '--owner=0',
      '--address=127.0.0.1:1',
    );
    const request = parseBondRequest(
      await readFile(join(devnet.directory, 'bond-request.json'), 'utf8'),
    );
    const validator = await createRecord(seller, { type: 'bond', ...request });
    expect(await unverified.getValidator(validator)).toMatchObject({
      owner: 0,
      identityKey: request.identityKey,
    });
    await applyOperation(seller, { type: 'withdraw_income', validator });
    await applyOperation(seller, { type: 'exit', validator });
    expect(await client.executeOperation(seller, { type: 'withdraw', validator })).toMatchObject({
      failure: 'bond_locked',
    });

    const signature = '00'.repeat(64);
    const evidence: Operation = {
      type: 'submit_evidence',
      offender: 0,
      height: 1n,
      view: 0,
      conflict: {
        type: 'proposals',
        messages: [
          ['01'.repeat(32), signature],
          ['02'.repeat(32), signature],
        ],
      },
    };
    const expiry = (await client.getState()).height + SHORT_VALIDITY_BLOCK_COUNT;
    expect(await client.executeOperation(seller, evidence, { expiry })).toMatchObject({
      status: 'expired',
      cause: { message: expect.stringContaining('the offender did not sign both') as string },
    });
  });

  test('proves the expiry of a refused transaction, beside an expired and an applied one', async () => {
    const { signer: emptySigner } = await createAccount(0n);
    const expiry = client.highestHeight + SHORT_VALIDITY_BLOCK_COUNT;
    const results = await client.sendTransactions([
      await client.signOperation(emptySigner, TRANSFER, { expiry }),
      seller.signOperation(devnet.chainId, 1, TRANSFER),
      await client.signOperation(seller, TRANSFER),
    ]);
    expect(results).toMatchObject([
      { status: 'expired', cause: { code: 'insufficient_fee' } },
      { status: 'expired' },
      { status: 'applied' },
    ]);
  });

  test('names the refusal of each of 1,000 transactions', async () => {
    const signTransfer = () => seller.signOperation(devnet.chainId, 1_000_000, TRANSFER);
    const transactions = Array.from({ length: 1000 }, signTransfer);
    expect(await client.sendTransactions(transactions, REFUSAL_OPTIONS)).toMatchObject(
      transactions.map(() => ({ status: 'unknown', cause: { code: 'expiry_too_far' } })),
    );
  });

  test('names the cause of each transaction in a batch that is refused as a whole', async () => {
    const transactions = [
      await client.signOperation(Wallet.importSeed('01'.repeat(32), 0).createSigner(), TRANSFER),
      seller.signOperation(devnet.chainId, 1_000_000, TRANSFER),
    ];
    expect(await client.sendTransactions(transactions, REFUSAL_OPTIONS)).toMatchObject([
      { cause: { code: 'invalid_signature' } },
      { cause: { code: 'expiry_too_far' } },
    ]);
  });
});

test('proves that a record does not exist', async () => {
  await expect(client.getItem(1_000_000)).rejects.toMatchObject({
    name: 'ClientError',
    code: 'not_found',
  });
});

test('describes nodes, blocks, validators and groups', async () => {
  const { chainId, endpoints } = devnet;
  expect(await unverified.getStatus({ endpoint: endpoints[3] })).toMatchObject({
    chainId,
    indexed: false,
  });
  expect((await unverified.getDiagnosis()).participation).toBe('voting');
  expect((await unverified.getBlock(0)).header).toBeNull();
  expect((await unverified.getBlock(2)).header?.beacon).toBe((await client.getBeacon(2)).signature);
  const validators = await collectElements(unverified.listValidators({ limit: 3 }), 4);
  expect(validators.map(({ validator }) => validator)).toEqual([0, 1, 2, 3]);
  expect(await collectElements(unverified.listGroups())).toMatchObject(client.genesis.groupKeys);
  expect((await unverified.getGroup(0)).members).toEqual([0, 1, 2, 3]);
});

test('reports that no endpoint is indexed', async () => {
  const other = await connectClient({ endpoints: devnet.endpoints.slice(2) });
  await expect(other.unverified.listListings().getPage()).rejects.toMatchObject({
    cause: { code: 'not_indexed' },
  });
});

test('rejects another chain ID, and names an invalid argument', async () => {
  await expect(connectClient({ chainId: '00'.repeat(32) })).rejects.toMatchObject({
    cause: { code: 'chain_id_mismatch' },
  });
  await expect(connectClient({ endpoints: ['localhost:7001'] })).rejects.toThrow(FormatError);
  await expect(connectClient({ maxStateAgeMs: NaN })).rejects.toThrow('maxStateAgeMs: expected');
  await expect(client.getAccount(-1)).rejects.toThrow('id: expected an integer');
  await expect(client.executeOperation(seller, { ...TRANSFER, amount: -1n })).rejects.toThrow(
    'operation.amount: expected a bigint',
  );
  await expect(
    client.executeOperation(seller, { type: 'mint_item', name: '\ud800' }),
  ).rejects.toThrow('operation.name: expected well-formed text');
});

test('uses the operations and options that a call had at its start', async () => {
  const [operation, options] = [{ ...TRANSFER }, { memo: '' }];
  const steps = [{ signer: seller, operation }];
  const calls = [1n, 2n].flatMap((amount) => {
    [operation.amount, options.memo] = [amount, `payment of ${amount}`];
    return [
      client.signOperation(seller, operation, options),
      client.executeGroup(steps, options).then(({ transaction }) => transaction),
    ];
  });
  const draw = describeDraw(10);
  const expectedDraw = structuredClone(draw);
  const [expectedQuote, quote] = [
    client.quoteOperation(seller.account, expectedDraw),
    client.quoteOperation(seller.account, draw),
  ];
  const creation = client.signOperation(seller, draw);
  draw.prizes.push(...Array.from({ length: 20 }, () => ({ type: 'coins', amount: 1n }) as const));
  steps.length = 0;
  expect((await Promise.all(calls)).map(({ body }) => describeBody(body))).toMatchObject(
    [1n, 1n, 2n, 2n].map((amount) => ({
      steps: [{ operation: { amount } }],
      memo: `payment of ${amount}`,
    })),
  );
  expect((await creation).body.operation).toEqual(expectedDraw);
  expect(await quote).toEqual(await expectedQuote);
});

test('exchanges encrypted wallet files with the CLI', async () => {
  const password = 'contraseña';
  await writeFile(join(devnet.directory, 'password'), `\ufeff${password.normalize('NFD')}\r\n`);
  const runWithWallet = (path: string, ...commandArguments: string[]) =>
    runCli(`--wallet=${path}`, '--password-file=password', '--json', ...commandArguments);

  const output = await runWithWallet('cli.json', 'wallet', 'new');
  const text = await readFile(join(devnet.directory, 'cli.json'), 'utf8');
  expect(output).toContain((await Wallet.importFile(text, password)).publicKey);

  const { id, wallet } = await createAccount(100n);
  await writeFile(join(devnet.directory, 'sdk.json'), await wallet.exportFile(password));
  await runWithWallet('sdk.json', 'transfer', '0', '10');
  await applyOperation(seller, TRANSFER);
  expect((await client.getAccount(id)).value.balance).toBe(90n - FEE);
});

test('rejects a wallet whose account has another key, and finds each account of a key', async () => {
  const { id, wallet } = await createAccount(100n);
  const { publicKey } = wallet;
  const strangerId = await createRecord(buyer, { type: 'create_account', publicKey, amount: 0n });
  expect((await client.getWalletAccount(wallet)).value.balance).toBe(100n);
  expect(await client.findAccounts(publicKey)).toEqual([
    { id, publicKey, balance: 100n, keyChange: null },
    { id: strangerId, publicKey, balance: 0n, keyChange: null },
  ]);
  wallet.account = 0;
  await expect(client.getWalletAccount(wallet)).rejects.toMatchObject({ code: 'wrong_account' });
});

describe('with a wrong local clock', () => {
  function shiftClock(offsetMs: number) {
    const getTrueTimeMs = Date.now;
    const spy = vi.spyOn(Date, 'now').mockImplementation(() => getTrueTimeMs() + offsetMs);
    onTestFinished(() => spy.mockRestore());
    return getTrueTimeMs;
  }

  test('names a clock that is ahead', async () => {
    const other = await connectClient({ endpoints: devnet.endpoints.slice(0, 1) });
    shiftClock(30_000);
    await expect(other.getState()).rejects.toThrow('the local clock is ahead');
  });

  test("uses the chain's time instead of a clock that is behind", async () => {
    const getTrueTimeMs = shiftClock(-300_000);
    const timeMs = await (await connectClient()).getChainTimeMs();
    expect(Math.abs(timeMs - getTrueTimeMs())).toBeLessThan(15_000);
  });
});

test('reads a final receipt with one request while blocks arrive', async () => {
  const { id, height } = await applyOperation(seller, TRANSFER);
  const other = await connectClient({ endpoints: devnet.endpoints.slice(0, 1) });
  await other.getReceipt(id);
  const fetchSpy = vi.spyOn(globalThis, 'fetch');
  onTestFinished(() => fetchSpy.mockRestore());
  let readCount = 0;
  for (; other.highestHeight < height + 5; readCount++) await other.getReceipt(id);
  expect(fetchSpy).toHaveBeenCalledTimes(readCount);
});
