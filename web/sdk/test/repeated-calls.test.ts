/** Calls with an explicit salt. */

import { expect, onTestFinished, test, vi } from 'vitest';
import { Reader } from '../src/calls/reader.js';
import { type GroupStep, Wallet } from '../src/index.js';
import { startFixture, TRANSFER } from './support/fixture.js';

const { client, seller, applyOperation, createRecord, readVersions } = await startFixture();
const recoveryKey = Wallet.generate().publicKey;

async function expectOneExecution(
  steps: GroupStep[],
  expiryDistance: number,
  versions = {},
): Promise<void> {
  const options = {
    ...versions,
    salt: 7,
    maxFee: 10_000n,
    expiry: client.highestHeight + expiryDistance,
  };
  const result = await client.executeGroup(steps, options);
  expect(result.status).toBe('applied');
  await applyOperation(seller, TRANSFER);
  expect(await client.executeGroup(steps, options)).toEqual(result);
}

test('creates one account with a recovery key, also with a long validity', async () => {
  const wallet = Wallet.generate();
  const creation = { type: 'create_account', publicKey: wallet.publicKey, amount: 5n } as const;
  await expectOneExecution(
    [
      { signer: seller, operation: creation },
      { signer: wallet, operation: { type: 'set_recovery_key', recoveryKey } },
    ],
    5000,
  );
});

test('pays once beside a listing, a cancellation or a recovery key', async () => {
  const item = await createRecord(seller, { type: 'mint_item', name: 'Shield' });
  for (const operation of [
    { type: 'list_item', item, price: 5n },
    { type: 'cancel_listing', item },
    { type: 'set_recovery_key', recoveryKey },
  ] as const) {
    const steps = [TRANSFER, operation].map((operation) => ({ signer: seller, operation }));
    await expectOneExecution(steps, 5000, await readVersions([item], [seller.account]));
  }
});

test('the default maxFee depends on neither the height nor the prices', async () => {
  const options = { salt: 8, expiry: client.highestHeight + 5000 };
  const contextRead = vi.spyOn(Reader.prototype, 'getRecentContext');
  onTestFinished(() => contextRead.mockRestore());
  const { transaction } = await applyOperation(seller, TRANSFER, options);
  const context = await (contextRead.mock.results[0]?.value as ReturnType<
    Reader['getRecentContext']
  >);
  for (const change of [
    { height: options.expiry - 5 },
    { prices: { spaceUnit: 3n, stateByte: 2n } },
  ]) {
    contextRead.mockResolvedValue({ ...context, ...change });
    expect(await client.signOperation(seller, TRANSFER, options)).toEqual(transaction);
  }
});

test('refuses a salt without an expiry', async () => {
  await expect(client.executeOperation(seller, TRANSFER, { salt: 9 })).rejects.toThrow(
    'needs the option expiry',
  );
});
