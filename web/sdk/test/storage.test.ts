/** Transactions that are stored, or signed away from the client. */

import { ed25519 } from '@noble/curves/ed25519.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { afterEach, describe, expect, test, vi } from 'vitest';
import { SigningKey } from '../src/crypto/ed25519.js';
import {
  decodeTransaction,
  encodeTransaction,
  FormatError,
  formatTransaction,
  parseTransaction,
} from '../src/index.js';
import { startFixture, TRANSFER } from './support/fixture.js';
import { changeField, startProxy } from './support/proxy.js';

const { nodeUrl, client, seller, buyer, connectClient } = await startFixture();
const { chainId } = client;

test('executes a stored transaction once, however often it is loaded and sent', async () => {
  const operation = { ...TRANSFER, recipient: 40 };
  const { balance } = (await client.getAccount(40)).value;
  const text = formatTransaction(chainId, await client.signOperation(seller, operation));
  const result = await client.sendTransaction(parseTransaction(chainId, text));
  const restartedClient = await connectClient();
  const loaded = parseTransaction(chainId, `\ufeff${text}\r\n`);
  expect(await restartedClient.sendTransaction(loaded)).toEqual(result);
  expect((await restartedClient.getAccount(40)).value.balance).toBe(balance + operation.amount);
});

test('signs a prepared transaction offline, with a memo and a validity of a day', async () => {
  const options = { memo: '\ufeffinvoice 4', validForMs: 24 * 3_600_000 };
  const text = formatTransaction(chainId, await client.prepareOperation(0, TRANSFER, options));
  const unsigned = parseTransaction(chainId, text);
  expect(unsigned.body.expiry).toBeGreaterThan(172_800);
  await expect(buyer.signTransaction(chainId, unsigned)).rejects.toThrow('not a signer');
  const result = await client.sendTransaction(await seller.signTransaction(chainId, unsigned));
  expect(result.status).toBe('applied');
  const { extensions } = await client.getTransactionBody(result.id);
  expect(extensions).toEqual([{ type: 'memo', text: options.memo }]);
});

test('offers the fee of a long validity when it signs without a client', async () => {
  const transaction = seller.signOperation(chainId, 100_000, TRANSFER);
  expect((await client.sendTransaction(transaction)).status).toBe('applied');
});

test('does not take its prices from a false state that arrives with the genesis header', async () => {
  const raisePrice = changeField('/state/summary/ledger/prices/space_unit', () => '999');
  const endpoints = [await startProxy(nodeUrl, /state\?allow_stale=true/, raisePrice)];
  const { body } = await (await connectClient({ endpoints })).signOperation(seller, TRANSFER);
  expect(body.maxFee).toBe(4n * client.genesis.parameters.transactionFee);
});

test('rejects a file of another chain, and bytes that are truncated, extended or not canonical', () => {
  const transaction = seller.signOperation(chainId, 5, TRANSFER);
  const text = formatTransaction(chainId, transaction);
  expect(() => parseTransaction('00'.repeat(32), text)).toThrow(`belongs to chain ${chainId}`);
  expect(() => parseTransaction(chainId, text.padEnd(70_000))).toThrow('at most 65536 characters');
  const bytes = encodeTransaction(transaction);
  const prefixes = Array.from({ length: bytes.length }, (_, length) => bytes.slice(0, length));
  for (const invalid of [...prefixes, `${bytes}00`, bytes.replace(/^0200/, '028000')]) {
    expect(() => decodeTransaction(invalid)).toThrow(FormatError);
  }
});

describe('signing', () => {
  const [seed, message] = [new Uint8Array(32).fill(7), Uint8Array.of(1, 2, 3)];
  const expectedSignature = bytesToHex(ed25519.sign(message, seed));
  afterEach(() => vi.restoreAllMocks());

  test('uses the native module of Node.js', () => {
    const spy = vi.spyOn(process.getBuiltinModule('node:crypto'), 'sign');
    expect(new SigningKey(seed).signMessageSync(message)).toBe(expectedSignature);
    expect(spy).toHaveBeenCalledOnce();
  });

  test.each([1, 0])('uses WebCrypto elsewhere, if that has Ed25519: %i', async (callCount) => {
    const { publicKey } = new SigningKey(seed);
    vi.spyOn(process, 'getBuiltinModule').mockReturnValue(undefined);
    if (callCount === 0) vi.spyOn(crypto.subtle, 'importKey').mockRejectedValue(new Error());
    const [key, spy] = [new SigningKey(seed), vi.spyOn(crypto.subtle, 'sign')];
    expect([key.publicKey, await key.signMessage(message)]).toEqual([publicKey, expectedSignature]);
    expect(spy).toHaveBeenCalledTimes(callCount);
  });
});
