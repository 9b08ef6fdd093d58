/** Transactions and operations whose fields are getters of a prototype. */

import { expect, test } from 'vitest';
import type { Operation } from '../src/index.js';
import { describeDraw, startFixture, TRANSFER } from './support/fixture.js';

const { client, seller, buyer } = await startFixture();

/** Returns an equivalent of `value` whose records have only inherited getters, one of which is no field. */
function convertToGetters<T>(value: T): T {
  if (typeof value !== 'object' || value === null) return value;
  if (Array.isArray(value)) return value.map(convertToGetters) as T;
  const prototype = {
    get label(): never {
      throw new Error('the SDK invoked the getter label');
    },
  };
  for (const [key, field] of Object.entries(value))
    Object.defineProperty(prototype, key, { get: () => convertToGetters<unknown>(field) });
  return Object.create(prototype) as T;
}

test('predicts for a transaction whose fields are getters', async () => {
  const step = { signer: seller, operation: { ...TRANSFER, recipient: buyer.account } };
  const transaction = await client.signGroup([step, step]);
  const instance = convertToGetters(transaction);
  expect(await client.predictEffect(instance, buyer.account)).toMatchObject({
    coins: 2n * TRANSFER.amount,
  });
  expect(await client.predictFailure(instance)).toBeUndefined();
});

test('signs an optional field that is a getter', async () => {
  const rules = [{ type: 'account_limit' as const, ticketCount: 1 }];
  const operation: Operation = Object.assign(convertToGetters({ rules }), describeDraw(10));
  const transaction = await client.signOperation(seller, operation);
  for (const { body } of [
    transaction,
    seller.signOperation(client.chainId, transaction.body.expiry, operation),
    seller.signBody(client.chainId, convertToGetters(transaction.body)),
    await seller.signTransaction(client.chainId, convertToGetters(transaction)),
  ])
    expect(body.operation).toEqual({ ...describeDraw(10), rules });
});

test('executes an operation whose fields are getters, unless it has an unknown key', async () => {
  const operation = convertToGetters(TRANSFER);
  expect(await client.executeOperation(seller, operation)).toMatchObject({ status: 'applied' });
  await expect(
    client.executeOperation(seller, Object.assign(operation, { memo: 'text' })),
  ).rejects.toThrow('operation.memo: unknown key');
});
