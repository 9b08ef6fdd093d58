/** The SDK and the command line on a chain with market operations, which the test encodes itself. */

import { writeFile } from 'node:fs/promises';
import { bytesToHex, concatBytes, hexToBytes } from '@noble/hashes/utils.js';
import { assert, expect, test, vi } from 'vitest';
import { SigningKey } from '../src/crypto/ed25519.js';
import { encodeDomain, hashParts } from '../src/crypto/hash.js';
import { decodeTransaction } from '../src/index.js';
import { writeVarint } from '../src/schema/binary.js';
import { Signer } from '../src/transaction/signer.js';
import { collectElements, describeDraw, startFixture } from './support/fixture.js';

/** An operation whose fields are all integers, tags and empty names. */
type Integers = (number | bigint)[];

const [CREATE_DRAW_WITH_RULES, MARKET] = [20, 22];
const NEVER_MS = 2 ** 52;

const { devnet, client, seller, createRecord, runCli } = await startFixture();
const key = new SigningKey(new Uint8Array(32).fill(7));
const account = await createRecord(seller, {
  type: 'create_account',
  publicKey: key.publicKey,
  amount: 100_000n,
});
const signer = new Signer(account, key);
const mintItem = () => createRecord(signer, { type: 'mint_item', name: 'Sword' });
let salt = 0;

function encodeIntegers(values: Integers): number[] {
  const bytes: number[] = [];
  for (const value of values) writeVarint(value, bytes);
  return bytes;
}

/** Returns the extensions with a precondition for the first version of `item`. */
const requireNewItem = (item: number) => encodeIntegers([1, 3, 1, 1, item, 1, 0]);

/** `suffixBytes` follow `operation` in the body, and end with its extensions. */
async function signOperation(operation: Integers, suffixBytes: number[]) {
  const { height } = await client.getAccount(account);
  const bytes = [
    ...encodeIntegers([account, height + 60, salt++, 2_000, ...operation]),
    ...suffixBytes,
  ];
  const id = hashParts('dervanta/transaction-id/2', devnet.chainId, Uint8Array.from(bytes));
  const signature = await key.signMessage(
    concatBytes(encodeDomain('dervanta/transaction'), hexToBytes(id)),
  );
  return { id, transaction: `02${bytesToHex(Uint8Array.from(bytes))}${signature}` };
}

async function executeOperation(operation: Integers, suffixBytes = [0]) {
  const { id, transaction } = await signOperation(operation, suffixBytes);
  const path = `${devnet.directory}/${id}.json`;
  await writeFile(path, JSON.stringify({ version: 1, chain_id: devnet.chainId, transaction }));
  await runCli('transaction', 'send', path);
  const receipt = await vi.waitFor(() => client.getReceipt(id), 30_000);
  assert(receipt.value.type === 'applied');
  return { id, path, transaction, height: receipt.height, created: receipt.value.created };
}

const creation = await executeOperation([MARKET, 0, 0, 2, 0]);
await executeOperation([MARKET, 1, 1, 1_000, account]);

test('a market operation has a verified receipt, and is neither decoded nor reviewed', async () => {
  expect(creation.created).toEqual({ type: 'asset', id: 1 });
  expect(() => decodeTransaction(creation.transaction)).toThrow('expected one of');
  await expect(client.unverified.getTransaction(creation.id)).rejects.toThrow('unsupported');
  const entries = await collectElements(client.unverified.listBlockTransactions(creation.height));
  expect(entries).toContainEqual({ kind: 'other', height: creation.height, id: creation.id });
  await expect(runCli('transaction', 'inspect', creation.path)).rejects.toThrow('uses the market');
});

test('items verify beside one with a listing and one in a prize table', async () => {
  const [listed, prize, plain] = [await mintItem(), await mintItem(), await mintItem()];
  await executeOperation(
    [MARKET, 5, listed, 1, 200, 1, NEVER_MS, 1, 3, 50_000],
    requireNewItem(listed),
  );
  await executeOperation([MARKET, 7, 0, 0, 0, 5, 1, 1, 2, prize], requireNewItem(prize));
  const commission = { recipient: 3, sharePpm: 50_000 };
  const expected = [
    { price: null, listing: { asset: 1, price: 200n, expiryTimeMs: NEVER_MS, commission } },
    { owner: { type: 'table', id: 0 } },
    { owner: { type: 'account', id: account }, price: null },
  ];
  const items = await Promise.all([listed, prize, plain].map((id) => client.getItem(id)));
  expect(items.map(({ value }) => value)).toMatchObject(expected);
  expect(await runCli('item', 'show', String(listed))).toMatch(
    /listing.commission.share_ppm +50000/,
  );

  const { created } = await executeOperation([MARKET, 8, 0, 1, 0, 5, 2, 0]);
  expect(created).toEqual({ type: 'plays', playIndex: 0 });
  await executeOperation([MARKET, 6, listed, 1, 200]);
  expect((await client.getItem(prize)).value.owner).toEqual({ type: 'account', id: 2 });
  expect(await collectElements(client.unverified.listItemTrades(listed))).toMatchObject([
    { kind: 'market_sale', price: null, payment: { asset: 1, price: 200n, commission: 10n } },
  ]);
  expect(await runCli('account', 'statement', String(account))).toContain('play_purchase');
});

test('a draw with an asset and fixed odds is refused, and does not break its list', async () => {
  const plainDraw = await createRecord(signer, describeDraw(5));
  await executeOperation([CREATE_DRAW_WITH_RULES, 0, 10, 9, NEVER_MS, 1, 2, 1, 50, 2, 7, 1, 8]);
  const draw = plainDraw + 1;
  await expect(client.getDraw(draw)).rejects.toThrow('unsupported');
  const page = await client.unverified.listDraws().getPage();
  expect(page).toMatchObject({ entries: [{ id: plainDraw }], unsupportedIds: [draw] });
  await expect(runCli('draw', 'odds', String(draw))).rejects.toThrow('sells tickets for asset 1');
  await executeOperation([MARKET, 4, draw, 9, 1, 90]);
  expect(await runCli('draw', 'verify', String(draw))).toMatch(/prize.asset.amount +50/);
});

test('a transfer by a scoped key applies, and is not shown as one by the account key', async () => {
  // The permission `transfer`, a budget of 50 coins, account 2, the version 0 and no extension.
  const suffix = [
    ...hexToBytes(key.publicKey),
    ...encodeIntegers([NEVER_MS, 1, 0, 1, 0, 0, 50, 1, 2, 0, 0]),
  ];
  expect((await executeOperation([MARKET, 13], suffix)).created).toEqual({ type: 'grant', id: 0 });
  const { id, height, transaction } = await executeOperation(
    [1, 2, 5],
    [1, 4, 0, ...hexToBytes(key.publicKey)],
  );
  expect(() => decodeTransaction(transaction)).toThrow('expected one of');
  const entries = await collectElements(client.unverified.listBlockTransactions(height));
  expect(entries).toContainEqual({ kind: 'other', height, id });
});
