/** The failures that the client predicts, compared with those of the ledger. */

import { assert, expect, onTestFinished, test, vi } from 'vitest';
import { type Failure, type GroupStep, type Operation, type Signer, Wallet } from '../src/index.js';
import { describeCollection, describeDraw, startFixture, TRANSFER } from './support/fixture.js';

const { client, seller, buyer, applyOperation, createAccount, createRecord, readVersions } =
  await startFixture();
const [otherWallet, absentKey] = [Wallet.generate(), Wallet.generate().publicKey];
const [{ signer: player }, collection, limitedDraw, guardedDraw, cancelledDraw] = await Promise.all(
  [
    createAccount(95n),
    createRecord(seller, describeCollection(5)),
    createRecord(seller, {
      ...describeDraw(50),
      rules: [{ type: 'account_limit', ticketCount: 20 }],
    }),
    createRecord(seller, {
      ...describeDraw(50),
      rules: [{ type: 'admission_key', publicKey: absentKey }],
    }),
    createRecord(seller, describeDraw(50)),
    applyOperation(buyer, { type: 'set_recovery_key', recoveryKey: absentKey }),
  ],
);
const MINT = { type: 'mint_editions', collection, count: 2, recipient: player.account } as const;
const [{ created }] = await Promise.all([
  applyOperation(seller, MINT),
  applyOperation(seller, { type: 'cancel_draw', draw: cancelledDraw }),
]);
assert(created.type === 'items');
const item = created.firstItem;
const { created: sellerEditions } = await applyOperation(buyer, {
  ...MINT,
  collection: await createRecord(buyer, describeCollection(2)),
  recipient: seller.account,
});
assert(sellerEditions.type === 'items');

const PURCHASE = { type: 'buy_tickets', draw: limitedDraw, ticketCount: 1 } as const;
const LISTING = { type: 'list_item', item, price: 100n } as const;
const SALE = { type: 'buy_item', item, price: 100n } as const;
// A sponsor pays, so that the failures leave the player's balance unchanged.
const OPTIONS = {
  ...(await readVersions([1, item, sellerEditions.firstItem], [buyer.account])),
  sponsor: seller,
  cosigners: [otherWallet],
};

function createSteps(pairs: [Signer, Operation][]): GroupStep[] {
  return pairs.map(([signer, operation]) => ({ signer, operation }));
}

const CASES: [Failure, ...[Signer, Operation][]][] = [
  ['unknown_account', [buyer, { ...TRANSFER, recipient: 99_999 }]],
  ['unknown_item', [buyer, { ...SALE, item: 99_999 }]],
  ['unknown_draw', [buyer, { ...PURCHASE, draw: 99 }]],
  ['unknown_collection', [seller, { ...MINT, collection: 99 }]],
  ['insufficient_balance', [player, { ...PURCHASE, ticketCount: 10 }]],
  ['insufficient_balance', [player, describeDraw(5)]],
  // The sale leaves the player 95 + 90 coins, after the royalty.
  [
    'insufficient_balance',
    [player, LISTING],
    [buyer, SALE],
    [player, { ...TRANSFER, amount: 186n }],
  ],
  ['not_item_owner', [buyer, LISTING]],
  [
    'not_item_owner',
    [buyer, { ...describeDraw(5), prizes: [{ type: 'item', id: 1 }] }],
    [buyer, { ...LISTING, item: 1 }],
  ],
  ['unknown_item', [player, { type: 'burn_item', item }], [player, LISTING]],
  ['item_not_listed', [player, LISTING], [player, { type: 'cancel_listing', item }], [buyer, SALE]],
  ['price_mismatch', [player, LISTING], [buyer, { ...SALE, price: 99n }]],
  ['price_mismatch', [buyer, { ...PURCHASE, total: 2n }]],
  [
    'royalty_bypassed',
    [player, { type: 'transfer_item', item, recipient: 1 }],
    [buyer, { ...TRANSFER, recipient: player.account }],
  ],
  [
    'royalty_bypassed',
    [player, { type: 'transfer_item', item, recipient: 1 }],
    [buyer, { type: 'transfer_item', item: 1, recipient: player.account }],
    [player, { ...LISTING, item: 1 }],
    [buyer, { ...SALE, item: 1 }],
  ],
  [
    'royalty_bypassed',
    [player, { type: 'transfer_item', item, recipient: 1 }],
    [seller, describeDraw(5)],
    [player, PURCHASE],
  ],
  [
    'royalty_bypassed',
    [seller, { type: 'transfer_item', item: sellerEditions.firstItem, recipient: 1 }],
    [player, LISTING],
    [buyer, SALE],
  ],
  ['not_collection_issuer', [buyer, MINT]],
  ['supply_cap_exceeded', [seller, { ...MINT, count: 1 }], [seller, { ...MINT, count: 3 }]],
  ['sold_out', [buyer, { ...PURCHASE, ticketCount: 51 }]],
  ['draw_not_open', [buyer, { ...PURCHASE, draw: cancelledDraw }]],
  ['account_limit_exceeded', [buyer, { ...PURCHASE, ticketCount: 21 }]],
  ['admission_key_required', [buyer, { ...PURCHASE, draw: guardedDraw }]],
  ['close_time_passed', [seller, { ...describeDraw(5), closeTimeMs: 1_800_000_000n }]],
  ['not_draw_creator', [buyer, { type: 'cancel_draw', draw: limitedDraw }]],
  ['draw_has_tickets', [buyer, PURCHASE], [seller, { type: 'cancel_draw', draw: limitedDraw }]],
  ['recovery_key_required', [buyer, { type: 'set_recovery_key', recoveryKey: null }]],
  [
    'recovery_key_required',
    [seller, { type: 'recover_account', account: 1, publicKey: otherWallet.publicKey }],
  ],
];

test.concurrent.each(CASES)(
  'refuses without a fee what the ledger fails with %s',
  async (failure, ...pairs) => {
    const operationIndex = pairs.length - 1;
    const result = await client.executeGroup(createSteps(pairs), OPTIONS);
    expect(result).toMatchObject({ status: 'refused', error: { code: failure, operationIndex } });
    const refusalHeight = client.highestHeight;
    const sentResult = await client.sendTransaction(result.transaction);
    expect(sentResult).toMatchObject({
      status: 'failed',
      failure,
      operationIndex: operationIndex || null,
    });
    expect('height' in sentResult && sentResult.height).toBeGreaterThan(refusalHeight);
  },
);

test('accepts a group that spends exactly what its earlier steps earn', async () => {
  const steps = createSteps([
    [player, LISTING],
    [buyer, SALE],
    [player, { ...TRANSFER, amount: 185n }],
  ]);
  expect((await client.executeGroup(steps, OPTIONS)).status).toBe('applied');
});

test('reads only the signer before a plain transfer, unless its recipient may not exist', async () => {
  const fetchSpy = vi.spyOn(globalThis, 'fetch');
  onTestFinished(() => fetchSpy.mockRestore());
  await applyOperation(seller, TRANSFER);
  const paths = fetchSpy.mock.calls.map(([url]) => (url as URL).pathname);
  expect(new Set(paths.filter((path) => path.includes('accounts')))).toEqual(
    new Set(['/v1/accounts/0']),
  );
  expect(await client.executeOperation(seller, { ...TRANSFER, recipient: 99_999 })).toMatchObject({
    error: { code: 'unknown_account', message: 'account 99999 does not exist' },
  });
});

test('names the status of a draw whose tickets have no result', async () => {
  await expect(client.verifyTickets(guardedDraw, 0)).rejects.toThrow('is open, so its tickets');
  await expect(client.verifyTickets(cancelledDraw, 0)).rejects.toThrow('is cancelled, so its');
});
