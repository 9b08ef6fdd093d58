/** What `/sign` says about a request that another party has composed. */

import { setTimeout as sleep } from 'node:timers/promises';

import { decodeTransaction, type GroupStep, type Transaction } from '@dervanta/sdk';
import { assert, expect, test } from 'vitest';

import { expectText, PHONE, registerSite, type Visitor } from './support/browser.js';
import {
  applyOperations,
  connectClient,
  createRecord,
  defineDraw,
  deriveSigner,
  readVersions,
} from './support/ledger.js';
import {
  createPlayer,
  executeForm,
  expectReceipt,
  getActivity,
  getAddress,
  getRequestPath,
} from './support/player.js';

const site = registerSite();

async function signRequest(steps: GroupStep[], options = {}): Promise<Transaction> {
  const client = await connectClient(site.devnet);
  const versions = await readVersions(client, steps);
  return client.signGroup(steps, { validForMs: 3_600_000, ...versions, ...options });
}

async function openRequest({ page }: Visitor, transaction: Transaction): Promise<void> {
  await page.goto(getRequestPath(site, transaction));
}

async function acceptRequest(visitor: Visitor): Promise<void> {
  await visitor.page.getByLabel('I have checked').check();
  await visitor.clickButton('Sign and send');
}

/** Returns a player who owns the genesis `item`, and the signer of the account that gave it. */
async function createParties(item: number) {
  const player = await createPlayer(site, PHONE);
  await applyOperations(site.devnet, item, [
    { type: 'transfer_item', item, recipient: player.account },
  ]);
  return { player, other: deriveSigner(site.devnet, item) };
}

test('a sale shows what remains after the royalty and the commission', async () => {
  const { player, other } = await createParties(1);
  const { index: collection } = await createRecord(site.devnet, 1, {
    type: 'create_collection',
    name: 'Bait',
    supplyCap: 1,
    metadata: { uri: '', hash: '00'.repeat(32) },
    royaltyPpm: 900_000,
  });
  const [mint] = await applyOperations(site.devnet, 1, [
    { type: 'mint_editions', collection, count: 1, recipient: player.account },
  ]);
  assert(mint?.created.type === 'items');
  const sale = { item: mint.created.firstItem, asset: 0, price: 50_000n };
  await openRequest(
    player,
    await signRequest([
      {
        signer: player.account,
        operation: { type: 'list_item', ...sale, commission: { recipient: 3, sharePpm: 100_000 } },
      },
      { signer: other, operation: { type: 'buy_item', ...sale } },
    ]),
  );
  await player.expectSection(
    'Your signature',
    /You give Bait #0 .* You receive Nothing after a royalty of 45,000 coins and a commission of 5,000 coins/,
  );
  await player.checkPage('sign-sale');
});

test('a request has one total, and offers no consent before it shows both sides', async () => {
  const { player, other } = await createParties(30);
  const sale = { item: 30, price: 500n };
  const transaction = await signRequest([
    { signer: other, operation: { type: 'transfer', recipient: player.account, amount: 40n } },
    { signer: player.account, operation: { type: 'list_item', ...sale } },
    { signer: other, operation: { type: 'buy_item', ...sale } },
    { signer: player.account, operation: { type: 'transfer', recipient: 30, amount: 900n } },
  ]);
  await player.page.route('**/v1/items/30?*', (route) => sleep(300).then(() => route.continue()));
  await openRequest(player, transaction);
  const section = player.getSection('Your signature');
  await player.page.getByLabel('I have checked').waitFor();
  const text = (await section.innerText()).replace(/\s+/g, ' ');
  expect(text).toMatch(/You give 360 coins .*Item 30 by .* Total 360 coins/);
  expect(text).not.toMatch(/900|Loading/);
});

test('an item that the request takes back is not shown as received', async () => {
  const { player, other } = await createParties(2);
  const steps: GroupStep[] = [
    { signer: other, operation: { type: 'transfer_item', item: 102, recipient: player.account } },
    { signer: player.account, operation: { type: 'transfer_item', item: 2, recipient: 2 } },
    { signer: player.account, operation: { type: 'list_item', item: 102, price: 0n } },
    { signer: other, operation: { type: 'buy_item', item: 102, price: 0n } },
  ];
  await openRequest(player, await signRequest(steps));
  await player.expectSection('Your signature', /You give .*Item 2 by .* You receive Nothing/);
  expect(await player.getSection('What it does').innerText()).not.toContain('You receive');
  await openRequest(player, await signRequest(steps.slice(0, 3)));
  await player.expectSection(
    'Your signature',
    /You list .*Item 102 by .* Anybody can then buy it for 0 coins/,
  );
});

test('a request that cannot be revoked, computed or verified is not offered', async () => {
  const { player, other } = await createParties(3);
  const sale = await signRequest([
    { signer: player.account, operation: { type: 'list_item', item: 3, price: 5n } },
    { signer: 3, operation: { type: 'buy_item', item: 3, price: 5n } },
  ]);
  const { version } = (await (await connectClient(site.devnet)).getItem(3)).value;
  const extensions = sale.body.extensions?.with(-1, {
    type: 'preconditions',
    preconditions: [{ type: 'item', item: 3, versions: [version, version + 1n] }],
  });
  const dependentGroup = await signRequest([
    { signer: other, operation: { type: 'mint_item', name: 'New' } },
    { signer: player.account, operation: { type: 'buy_item', item: { createdBy: 0 }, price: 5n } },
  ]);
  const gift = await signRequest([
    { signer: 3, operation: { type: 'transfer', recipient: player.account, amount: 5n } },
  ]);
  // The player can sell the item to a third account after signing, and the request still applies.
  const publicSale = { item: 103, price: 5n };
  await applyOperations(site.devnet, 3, [
    { type: 'transfer_item', item: 103, recipient: player.account },
  ]);
  await player.page.goto('/item/103');
  await executeForm(player, 'List item', 'List for sale', { Price: 5 });
  const unboundSale = await signRequest([
    { signer: other, operation: { type: 'buy_item', ...publicSale } },
    { signer: player.account, operation: { type: 'transfer_item', item: 3, recipient: 3 } },
  ]);
  const channelPayment = await signRequest(
    [{ signer: player.account, operation: { type: 'transfer', recipient: 3, amount: 0n } }],
    { channel: { channel: 0, number: 0 } },
  );
  for (const [transaction, message] of [
    [channelPayment, 'one of your payment channels'],
    [unboundSale, 'cannot compute what you would give'],
    [{ ...sale, body: { ...sale.body, extensions } }, 'no cancellation could revoke'],
    [dependentGroup, 'is not for sale'],
    [{ ...gift, signature: '11'.repeat(64) }, 'The signature is not that of account 3'],
  ] as const) {
    await openRequest(player, transaction);
    await player.expectContent(message);
    expect(
      await player.page
        .getByRole('main')
        .getByRole('button', { name: /Sign|Send/ })
        .count(),
    ).toBe(0);
  }
});

test('an executed request is not called expired while no node proves its outcome', async () => {
  const [player, client] = await Promise.all([createPlayer(site), connectClient(site.devnet)]);
  const expiry = (await client.getState()).height + 15;
  const payment = { type: 'transfer', recipient: player.account, amount: 5n } as const;
  const result = await client.executeOperation(deriveSigner(site.devnet, 4), payment, { expiry });
  expect(result.status).toBe('applied');
  await client.waitForBeacon(expiry + 1);
  await player.page.route('**/v1/receipts', (route) =>
    route.fulfill({
      headers: { 'access-control-allow-origin': '*' },
      json: { height: expiry, results: [{ status: 'unknown' }] },
    }),
  );
  await openRequest(player, result.transaction);
  await player.expectContent('The outcome is unknown');
  await player.page.unrouteAll();
  await player.expectContent('The request is complete');
});

test('a request that repeats a payment warns first, and its signer sees no fee of another', async () => {
  const player = await createPlayer(site);
  const payment = { type: 'transfer', recipient: 2, amount: 5000n } as const;
  const sponsor = deriveSigner(site.devnet, 5);
  await executeForm(player, 'Send 5,000 coins', 'Send', {
    'Recipient address': getAddress(site, 2),
    Amount: 5000,
  });
  const steps = [{ signer: player.account, operation: payment }];
  await openRequest(player, await signRequest(steps, { sponsor }));
  await player.expectSection('Your signature', 'You already sent this', 'You give 5,000 coins');
  await acceptRequest(player);
  await expectText(player.page.getByRole('banner'), '89,999 coins');
  await expectReceipt(player, 'Send 5,000 coins');
  expect(await getActivity(player).innerText()).not.toContain('Fee:');

  // A further step does not hide the repeat.
  await openRequest(
    player,
    await signRequest([{ signer: sponsor, operation: { ...payment, amount: 0n } }, ...steps]),
  );
  await player.expectSection('Your signature', 'You already sent this');
});

test('a repeat warns after another transaction', async () => {
  const player = await createPlayer(site);
  for (const amount of [5, 6])
    await executeForm(player, `Send ${amount} coins`, 'Send', {
      'Recipient address': getAddress(site, 2),
      Amount: amount,
    });
  await player.submitForm('Send', { Amount: 5 });
  await player.expectSection('Send coins', 'You already sent this');
});

test('past its expiry, a proposal counts as a repeat only if another party sent it', async () => {
  const [player, client] = await Promise.all([createPlayer(site), connectClient(site.devnet)]);
  const sponsor = deriveSigner(site.devnet, 5);
  const createPayment = (amount: bigint, expiry?: number) =>
    signRequest(
      [{ signer: player.account, operation: { type: 'transfer', recipient: 2, amount } }],
      { sponsor: sponsor.account, expiry },
    );
  const expiry = (await client.getState()).height + 60;
  for (const amount of [5n, 6n]) {
    await openRequest(player, await createPayment(amount, expiry));
    await player.page.getByLabel('I have checked').check();
    await player.clickButton('Sign');
    await player.expectSection('Pass it on', 'It still needs');
  }
  const { searchParams } = new URL(player.page.url());
  await player.page.goto('/wallet');
  await player.expectSection('Requests that you signed', 'Send 5 coins', 'Send 6 coins');
  const proposal = decodeTransaction(searchParams.get('transaction') ?? '');
  const result = await client.sendTransaction(
    await sponsor.sponsorTransaction(client.chainId, proposal, 1000n),
  );
  expect(result.status).toBe('applied');
  await client.waitForBeacon(expiry + 1);
  await player.getSection('Requests that you signed').waitFor({ state: 'detached' });

  await openRequest(player, await createPayment(6n));
  await player.expectSection('Your signature', 'You already sent this');
  await openRequest(player, await createPayment(5n));
  expect(await player.getSection('Your signature').innerText()).not.toContain(
    'You already sent this',
  );
  expect(searchParams.get('chain')).toBe(client.chainId);
});

test('a sponsor sees the sale of its own listing, which no earlier notice covers', async () => {
  const { player, other } = await createParties(6);
  await player.page.goto('/item/6');
  await executeForm(player, 'List item', 'List for sale', { Price: 40 });
  const steps: GroupStep[] = [
    { signer: other, operation: { type: 'buy_item', item: 6, price: 40n } },
  ];
  await openRequest(player, await signRequest(steps, { sponsor: player.account }));
  await player.expectSection(
    'Your signature',
    /you pay the fee\. .* You give .*Item 6 by .* You receive 40 coins from your public listing/,
  );
  const [noticeBox, formBox] = await Promise.all(
    [getActivity(player), player.getSection('Your signature')].map((part) => part.boundingBox()),
  );
  assert(noticeBox && formBox);
  expect(noticeBox.height).toBeGreaterThan(0);
  expect(noticeBox.y).toBeGreaterThan(formBox.y + formBox.height);
  await player.checkPage('sign-sponsored-sale');
  await acceptRequest(player);
  await player.expectContent('The request is complete');
});

test('new items and tickets are shown as received, and the history has both sides', async () => {
  const { player, other } = await createParties(7);
  const [{ index: collection }, { index: draw }] = await Promise.all([
    createRecord(site.devnet, 7, {
      type: 'create_collection',
      name: 'Capes',
      supplyCap: 9,
      metadata: { uri: '', hash: '00'.repeat(32) },
      royaltyPpm: 0,
    }),
    createRecord(site.devnet, 0, defineDraw({})),
  ]);
  const purchase = { type: 'buy_tickets', draw, ticketCount: 5, total: 50n } as const;
  await openRequest(
    player,
    await signRequest([{ signer: player.account, operation: purchase }], { sponsor: other }),
  );
  await player.expectSection(
    'Your signature',
    `You give 50 coins You receive 5 tickets in draw ${draw}`,
  );

  await openRequest(
    player,
    await signRequest([
      { signer: player.account, operation: { type: 'transfer_item', item: 7, recipient: 7 } },
      { signer: player.account, operation: { type: 'transfer', amount: 5000n, recipient: 7 } },
      {
        signer: other,
        operation: { type: 'mint_editions', collection, count: 2, recipient: player.account },
      },
    ]),
  );
  await player.expectSection(
    'Your signature',
    /You give 5,000 coins .*Item 7 by/,
    new RegExp(`You receive 2 new items by account 7 Capes .*ollection ${collection}`),
  );
  await player.checkPage('sign-mint');
  await acceptRequest(player);
  await player.expectContent('The request is complete');
  await player.page.goto('/wallet?list=history');
  await player.expectSection(
    'Items and activity',
    /Transfer item 7 to account 7, by .* Send 5,000 coins to account 7, by .* Mint 2 items/,
  );
  await player.checkPage('history-group');
});
