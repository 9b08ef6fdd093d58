import { afterAll, assert, beforeAll, describe, expect, test } from 'vitest';
import {
  buildPlay,
  type Client,
  COIN,
  computeTransactionId,
  PreviousChain,
  verifyDrawProof,
  Wallet,
} from '../src/index.js';
import { startFixture, TRANSFER } from './support/fixture.js';
import { Relauncher } from './support/relaunch.js';

const ACCOUNT_COUNT = 10;
const {
  devnet,
  nodeUrl,
  client,
  seller,
  connectClient,
  applyOperation,
  createRecord,
  settleDraw,
  runCli,
} = await startFixture({
  accounts: ACCOUNT_COUNT,
});
const ownerKeys = await Promise.all(
  devnet.endpoints.map(
    async (_, index) => (await client.getAccount(ACCOUNT_COUNT + index)).value.publicKey,
  ),
);
const relauncher = new Relauncher(devnet, ownerKeys);
afterAll(() => relauncher.stopNodes());

/** Makes a payment on the chain `chainId`, and replaces that chain. */
async function replaceChain(chainId: string) {
  // The relaunch uses the data of this node.
  const client = await connectClient({ chainId, endpoints: [nodeUrl] });
  const payment = await client.executeOperation(seller, TRANSFER, { validForMs: 10_000 });
  expect(payment.status).toBe('applied');
  const { chainId: successorId, archiveUrl } = await relauncher.relaunchChain();
  return { chainId, payment, archiveUrl, successorId };
}

const LIST_OPTIONS = { channel: 1, firstNumber: 0 };
const createPayouts = (...amounts: bigint[]) =>
  amounts.map((amount) => ({ operation: { type: 'transfer', recipient: 2, amount } as const }));

type ReplacedChain = Awaited<ReturnType<typeof replaceChain>>;
let purchase: Awaited<ReturnType<typeof applyOperation>>;
let drawId: number, first: ReplacedChain, second: ReplacedChain, current: Client;

beforeAll(async () => {
  drawId = await settleDraw(3);
  const outcomes = [{ weight: 9, prize: { type: 'amount', asset: COIN, amount: 5n } } as const];
  const table = await createRecord(seller, {
    type: 'create_table',
    name: 'Cards',
    kind: 'series',
    asset: COIN,
    price: 2n,
    outcomes,
  });
  purchase = await applyOperation(
    seller,
    buildPlay(table, (await client.getPlayableTable(table)).value, 2),
  );
  await client.waitForPlay(purchase, { settled: true });
  expect((await client.sendInOrder(seller, createPayouts(100n, 200n), LIST_OPTIONS)).status).toBe(
    'applied',
  );
  first = await replaceChain(devnet.chainId);
  second = await replaceChain(first.successorId);
  current = await connectClient({ chainId: second.successorId });
}, 300_000);

const runCommand = (command: string) =>
  runCli(...command.split(' '), '--chain-id', current.chainId, '--endpoint', nodeUrl);
const formatFlags = ({ chainId, archiveUrl }: ReplacedChain) =>
  `--previous-endpoint ${archiveUrl} --previous-chain-id ${chainId}`;

test('the third chain ID proves the receipts and absences of both replaced chains', async () => {
  for (const chain of [first, second]) {
    const { chainId, archiveUrl, payment } = chain;
    const { expiry } = payment.transaction.body;
    const previous = await PreviousChain.connect(current.genesis, {
      chainId,
      endpoints: [archiveUrl],
    });
    expect((await previous.getReceipt(payment.id, expiry))?.value.type).toBe('applied');
    const unsentBody = { ...payment.transaction.body, salt: 1 };
    expect(
      await previous.getReceipt(computeTransactionId(chainId, unsentBody), unsentBody),
    ).toBeNull();
    expect(
      await runCommand(`receipt ${payment.id} --expiry ${expiry} ${formatFlags(chain)}`),
    ).toContain('applied');
  }
});

test('the third chain ID verifies a draw of the first chain offline', async () => {
  const text = await runCommand(`draw export ${drawId} ${formatFlags(first)}`);
  expect((await verifyDrawProof(text, { chainId: current.chainId })).winners[0]?.account).toBe(1);
});

test('a payment of the first chain is not denied by default', async () => {
  await expect(
    PreviousChain.connect(current.genesis, { endpoints: [second.archiveUrl] }),
  ).rejects.toThrow('lists 2 previous chains');
  const lookup = `receipt ${first.payment.id} --expiry ${first.payment.transaction.body.expiry}`;
  await expect(runCommand(`${lookup} --previous-endpoint ${second.archiveUrl}`)).rejects.toThrow(
    'lists 2 previous chains',
  );
  await expect(runCommand(lookup)).rejects.toThrow('before the relaunch');
});

test('no other chain proves the absence of a payment of the first', async () => {
  const {
    id,
    transaction: { body },
  } = first.payment;
  const other = await PreviousChain.connect(current.genesis, {
    chainId: second.chainId,
    endpoints: [second.archiveUrl],
  });
  await expect(other.getReceipt(id, body.expiry)).rejects.toThrow(
    'another of the 2 previous chains',
  );
  await expect(other.getReceipt(id, body)).rejects.toThrow('expected the body');
  await expect(current.verifyExpiry(body)).rejects.toThrow('signedChainId');
});

test('only its own chain proves a play', async () => {
  const { height, created } = purchase;
  for (const stored of [purchase, { ...purchase, chainId: undefined }, { height, created }])
    await expect(current.waitForPlay(stored)).rejects.toMatchObject({ code: 'invalid_format' });
  const getPlay = async ({ chainId, archiveUrl }: ReplacedChain) =>
    (await PreviousChain.connect(current.genesis, { chainId, endpoints: [archiveUrl] })).getPlay(
      purchase,
    );
  expect(await getPlay(first)).toMatchObject({
    recipient: 2,
    results: [{ prize: { amount: 5n } }],
  });
  await expect(getPlay(second)).rejects.toMatchObject({ code: 'invalid_format' });
});

test('an applied payment of a replaced chain does not expire on the new one', async () => {
  const unsent = await current.signOperation(seller, TRANSFER, { expiry: 1 });
  const results = await current.sendTransactions([
    first.payment.transaction,
    second.payment.transaction,
    unsent,
  ]);
  expect(results).toMatchObject([
    ...[first, second].map(({ chainId }) => ({
      status: 'unknown',
      cause: { message: expect.stringContaining(chainId) as string },
    })),
    { status: 'expired' },
  ]);
});

test('a payment expires if no replaced chain had its sender', async () => {
  const unsent = await current.signOperation(seller, TRANSFER, { expiry: 1 });
  const body = { ...unsent.body, sender: current.genesis.state.ledger.accountCount };
  expect((await current.sendTransaction({ ...unsent, body })).status).toBe('expired');
});

test('a list is compared with the numbers that a replaced chain has applied', async () => {
  await expect(
    current.sendInOrder(seller, createPayouts(300n, 100n, 200n), LIST_OPTIONS),
  ).rejects.toMatchObject({ code: 'channel_conflict' });
  const { status, results } = await current.sendInOrder(
    seller,
    createPayouts(100n, 200n, 300n),
    LIST_OPTIONS,
  );
  expect([status, ...results.map((result) => result?.status)]).toEqual([
    'applied',
    undefined,
    undefined,
    'applied',
  ]);
});

test('a payment of a scoped key on the new chain expires without its chain ID', async () => {
  const wallet = Wallet.generate();
  const result = await current.executeOperation(seller, {
    type: 'create_grant',
    publicKey: wallet.publicKey,
    expiryTimeMs: 2 ** 52,
    permissions: ['transfer'],
    budgets: [{ kind: { type: 'spending', asset: COIN }, amount: 500_000n }],
    counterparties: [],
    version: (await current.getGrantStatus(seller.account)).value.version,
  });
  assert(result.status === 'applied' && result.created.type === 'grant');
  const signer = wallet.createScopedSigner(seller.account, result.created.id);
  const unsent = await current.signOperation(signer, TRANSFER, { expiry: 1 });
  expect((await current.sendTransaction(unsent)).status).toBe('expired');
});

// It is last, because it replaces the key of `seller`.
describe('after a key change', () => {
  beforeAll(async () => {
    const wallet = Wallet.generate();
    const operation = { type: 'change_key', publicKey: wallet.publicKey } as const;
    const result = await current.executeOperation(seller, operation, { cosigners: [wallet] });
    expect(result.status).toBe('applied');
  });

  test('an applied payment of a replaced chain does not expire', async () => {
    const { transaction } = first.payment;
    expect((await current.sendTransaction(transaction)).status).toBe('unknown');
    expect(
      await current.sendTransaction(transaction, { signedChainId: first.chainId }),
    ).toMatchObject({
      status: 'unknown',
      cause: { message: expect.stringContaining('a replaced chain may have') as string },
    });
  });

  test('a payment of the new chain expires only with its chain ID', async () => {
    const unsent = await current.signOperation(seller, TRANSFER, { expiry: 1 });
    expect((await current.sendTransaction(unsent)).status).toBe('unknown');
    const results = [
      await current.sendTransaction(unsent, { signedChainId: current.chainId }),
      await current.executeOperation(seller, TRANSFER, { expiry: 1, precheck: false }),
    ];
    expect(results).toMatchObject([{ status: 'expired' }, { status: 'expired' }]);
  });
});
