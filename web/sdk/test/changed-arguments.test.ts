/** Reads whose caller changes an argument after the start of the call. */

import { expect, test } from 'vitest';
import { Client } from '../src/index.js';
import { collectElements, startFixture, TRANSFER } from './support/fixture.js';

const { client, devnet, seller, buyer, applyOperation } = await startFixture();

test('proves no expiry of an applied transaction whose body changes during the call', async () => {
  const { transaction, height } = await applyOperation(seller, TRANSFER);
  const body = structuredClone(transaction.body);
  const verification = client.verifyExpiry(body, { signal: AbortSignal.timeout(3000) });
  body.expiry = height - 1;
  await expect(verification).rejects.toThrow();
});

test('reads the accounts and the period that a call had at its start', async () => {
  const { height } = await applyOperation(seller, TRANSFER);
  const readAccounts = (accounts: number[], period: { toHeight: number }) =>
    Promise.all([
      client.getBalances(accounts, { height }),
      client.getStatements(accounts, period),
      collectElements(client.unverified.listStatementRows(seller.account, period)),
    ]);
  const expected = await readAccounts([seller.account], { toHeight: height });
  const [accounts, period] = [[seller.account], { toHeight: height }];
  const [reads, rows] = [
    readAccounts(accounts, period),
    client.unverified.listStatementRows(seller.account, period),
  ];
  [accounts[0], period.toHeight] = [buyer.account, height - 1];
  expect(await reads).toEqual(expected);
  expect(await collectElements(rows)).toEqual(expected[2]);
});

test('predicts for the transaction that a call had at its start', async () => {
  const transaction = await client.signOperation(seller, TRANSFER);
  const expectedEffect = await client.predictEffect(transaction, seller.account);
  const predictions = Promise.all([
    client.predictFailure(transaction),
    client.predictEffect(transaction, seller.account),
  ]);
  Object.assign(transaction.body.operation, { amount: 2n ** 62n });
  expect(await predictions).toEqual([undefined, expectedEffect]);
});

test('connects with the options that the call had at its start', async () => {
  const options = { chainId: devnet.chainId, endpoints: devnet.endpoints, minHeight: 1_000_000 };
  const connection = Client.connect(options);
  options.minHeight = 0;
  expect((await connection).highestHeight).toBe(1_000_000);
});

test('lists a history with the limit that the call had at its start', async () => {
  await Promise.all([applyOperation(seller, TRANSFER), applyOperation(seller, TRANSFER)]);
  const options = { limit: 2 };
  const history = client.unverified.listAccountHistory(seller.account, options);
  options.limit = 1;
  expect((await history.getPage()).entries).toHaveLength(2);
});
