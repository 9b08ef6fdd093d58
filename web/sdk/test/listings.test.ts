/** What a party sees before it signs a trade. */

import { assert, expect, test } from 'vitest';
import type { GroupStep } from '../src/index.js';
import { describeCollection, startFixture, TRANSFER } from './support/fixture.js';

const { client, seller, buyer, applyOperation, createRecord, readVersions } = await startFixture();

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
  const transaction = await client.signGroup(
    [
      { signer: 1, operation: { type: 'transfer_item', item: soldItem, recipient: 2 } },
      { signer: 1, operation: { type: 'transfer_item', item: listedItem, recipient: 2 } },
      { signer: 2, operation: { type: 'list_item', item: soldItem, price: 1000n } },
      { signer: 2, operation: { type: 'list_item', item: listedItem, price: 50n } },
      { signer: 1, operation: { type: 'buy_item', item: soldItem, price: 1000n } },
      { signer: 2, operation: { type: 'transfer_item', item: 2, recipient: 1 } },
    ],
    await readVersions([2, soldItem, listedItem]),
  );
  expect(await client.predictEffect(transaction, 2)).toEqual({
    coins: 900n,
    assets: [],
    plays: [],
    commitments: [],
    royalty: 100n,
    deductions: [{ asset: 0, royalty: 100n, commission: 0n }],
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

test('the net effect does not depend on a public listing of the account', async () => {
  const item = await createRecord(seller, { type: 'mint_item', name: 'Lance' });
  const listing = { signer: 0, operation: { type: 'list_item', item, price: 500n } } as const;
  await applyOperation(seller, listing.operation);
  const purchase = { type: 'buy_item', item, price: 500n } as const;
  const predictEffect = async (account: number, ...steps: GroupStep[]) =>
    client.predictEffect(await client.signGroup(steps, await readVersions([item])), account);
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
