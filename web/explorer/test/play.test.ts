/** What visitors do with a browser-held key. */

import { describe, expect, test } from 'vitest';

import { formatCoins } from '../src/text/format.js';
import {
  createDeadline,
  DESKTOP,
  expectText,
  PHONE,
  registerSite,
  Visitor,
} from './support/browser.js';
import { applyOperations, connectClient, createRecord, defineDraw } from './support/ledger.js';
import {
  confirmTransaction,
  createPlayer,
  executeForm,
  getActivity,
  getAddress,
  getConfirmation,
} from './support/player.js';

const site = registerSite();

describe.each([DESKTOP, PHONE])('on a $name', (viewport) => {
  test('one visitor creates a draw, and another buys its tickets and wins', async () => {
    const [creator, buyer] = await Promise.all([
      createPlayer(site, viewport),
      Visitor.create(site, viewport),
    ]);
    await creator.page.goto('/draws/new');
    await creator.submitForm('Create the draw', {
      'Draw name': 'Summer fair',
      'Number of tickets': '0',
    });
    await creator.expectContent('Number of tickets must be at least 1.');
    await creator.checkPage('create-draw');
    await executeForm(creator, 'Create the draw', 'Create the draw', { 'Number of tickets': 3 });
    await creator.page.waitForURL(/\/draw\/\d+$/);

    await buyer.page.goto(creator.page.url());
    await buyer.clickButton('Get free coins');
    await executeForm(buyer, 'Buy 1 ticket', 'Buy tickets');
    await creator.expectSection('Terms', '1 of 3');
    await buyer.expectSection('Purchases', '(you) 1 ticket');
    await buyer.checkPage('draw-ticket');
    await executeForm(buyer, 'Buy 2 tickets', 'Buy tickets', { 'Number of tickets': 2 });
    await buyer.expectSection('Purchases', '(you) 2 tickets');
    await buyer.expectSection('Winners', /100 coins account \d+ \(you\)/);
    await buyer.expectSection('Proof of the result', 'The winners are correct');
    await creator.expectSection('Proof of the result', 'The winners are correct');

    // The grant, the prize, three tickets and two fees.
    await buyer.page.goto('/wallet?list=history');
    await buyer.expectContent('100,048 coins', 'Won 100 coins');
    await buyer.checkPage('wallet');
  });

  test('two visitors trade an item', async () => {
    const [seller, buyer] = await Promise.all([
      createPlayer(site, viewport),
      createPlayer(site, viewport),
    ]);
    const name = `Sword for a ${viewport.name}`;
    await executeForm(seller, 'Mint', 'Mint', { 'Item name': name });
    await seller.clickButton('Dismiss');
    await seller.getSection('Items and activity').getByRole('link', { name }).click();
    await executeForm(seller, 'List item \\d+ for 900', 'List for sale', { Price: 900 });
    await seller.checkPage('item-owner');
    await executeForm(seller, 'Cancel any listing', 'Cancel the listing');
    await seller.expectSection('Ownership', 'Not for sale');
    await executeForm(seller, 'List item \\d+ for 1,500', 'List for sale', {
      Price: '1,500',
    });

    await buyer.page.getByRole('link', { name: 'Market' }).click();
    await buyer.page.getByRole('link', { name }).click();
    await executeForm(buyer, 'Buy item', 'Buy for 1,500 coins');
    await buyer.expectSection('Ownership', `Owner account ${buyer.account} (you)`);
    await expectText(buyer.page.getByRole('banner'), '98,499 coins');
    // The grant, the price, four base fees, and the state of the item.
    await expectText(
      seller.page.getByRole('banner'),
      formatCoins(101_496n - 32n - BigInt(name.length)),
    );

    buyer.allowsFailedRequests = true;
    await buyer.submitForm('Transfer the item', { 'Recipient address': getAddress(site, 999_999) });
    await buyer.expectSection('Transfer', 'Account 999999 does not exist. Nothing was sent.');
    await executeForm(buyer, 'Transfer item', 'Transfer the item', {
      'Recipient address': getAddress(site, seller.account),
    });
    await expectText(buyer.page.getByRole('banner'), '98,498 coins');
    await seller.expectSection('Ownership', `Owner account ${seller.account} (you)`);
  });
});

test('a creator cancels a draw, and the faucet tops up the same account', async () => {
  const player = await createPlayer(site);
  await player.clickButton('Get more coins');
  await player.expectContent('200,000 coins', `account ${player.account} (you)`);
  await player.page.goto('/draws/new');
  await executeForm(player, 'Create the draw', 'Create the draw', { 'Draw name': 'Mistake' });
  await executeForm(player, 'Cancel draw', 'Cancel the draw');
  await player.expectContent('Cancelled', 'Returned to the creator');
});

test('a draw that is still open after its close time offers no ticket', async () => {
  const player = await createPlayer(site);
  player.allowsFailedRequests = true;
  const deadline = createDeadline();
  const closeTimeMs = BigInt(deadline.timeMs);
  const { index } = await createRecord(site.devnet, 0, defineDraw({ closeTimeMs }));
  await player.page.goto(`/draw/${index}`);
  await player.expectSection('Buy tickets', '100 left');
  // The page keeps the open record while the chain advances, as if the closing budget were used up.
  await player.page.route(`**/v1/draws/${index}?*`, (route) => route.abort());
  expect(Date.now()).toBeLessThan(closeTimeMs);
  await deadline.waitForEnd();
  await player.expectContent('Ticket sales have ended');
  await player.expectSection('Terms', 'Status Open');
  expect(await player.getSection('Buy tickets').count()).toBe(0);
  await player.checkPage('draw-waiting');
});

test('a timeout and a reload resend the same bytes, which execute once', async () => {
  const player = await createPlayer(site, PHONE);
  player.allowsFailedRequests = true;
  const bodies = new Set<string | null>();
  player.page.on('request', (request) => {
    if (request.url().endsWith('/v1/transactions')) bodies.add(request.postData());
  });
  // The nodes receive the transaction, and the browser never receives its receipt.
  await player.page.route('**/v1/receipts', (route) => route.abort());
  await player.submitForm('Send', { 'Recipient address': getAddress(site, 0), Amount: 1000 });
  await player.clickButton('Confirm');
  await expectText(getActivity(player), 'Pending Send 1,000 coins', 'No receipt yet');
  await player.checkPage('transaction-timeout');
  await player.page.reload();
  await expectText(getActivity(player), 'Send 1,000 coins');
  await player.page.unroute('**/v1/receipts');
  await expectText(getActivity(player), 'Final Send 1,000 coins');

  expect(bodies.size).toBe(1);
  const client = await connectClient(site.devnet);
  expect((await client.getAccount(player.account)).value.balance).toBe(98_999n);
});

test('an unreadable wallet makes the explorer read-only, and is kept', async () => {
  const visitor = await Visitor.create(site);
  const key = `dervanta/wallet/${site.devnet.chainId}`;
  await visitor.page.goto('/wallet');
  await visitor.page.evaluate((name) => localStorage.setItem(name, '{"version": 2}'), key);
  await visitor.page.reload();
  await visitor.expectContent('read-only');
  expect(await visitor.page.evaluate((name) => localStorage.getItem(name), key)).toBe(
    '{"version": 2}',
  );
});

test('an account that the faucet names must have the key of the visitor', async () => {
  const visitor = await Visitor.create(site);
  await visitor.page.route('**/faucet', (route) =>
    route.fulfill({ json: { account: 0, amount: '1', height: 1 } }),
  );
  await visitor.page.goto('/wallet');
  await visitor.clickButton('Get free coins');
  await visitor.expectContent('account 0, which has another key');
});

test('a purchase never signs a price that the buyer has not accepted', async () => {
  const listItem = (price: bigint) =>
    applyOperations(site.devnet, 3, [{ type: 'list_item', item: 3, price }]);
  const [buyer] = await Promise.all([createPlayer(site), listItem(100n)]);
  await buyer.page.goto('/item/3');
  await buyer.page.getByRole('button', { name: 'Buy for 100 coins' }).hover();
  await buyer.page.mouse.down();
  await listItem(30_000n);
  await buyer.expectSection('Ownership', '30,000 coins');
  await buyer.page.mouse.up();
  await buyer.expectSection('Buy this item', 'The seller now asks 30,000 coins');
  await buyer.checkPage('item-repriced');

  // The accepted price also survives the removal of the form.
  await applyOperations(site.devnet, 3, [{ type: 'cancel_listing', item: 3 }]);
  await buyer.expectSection('Ownership', 'Not for sale');
  await listItem(200n);
  await buyer.expectSection('Buy this item', 'Buy for 100 coins', 'The seller now asks 200 coins');
  await buyer.clickButton('Use the new price');
  await executeForm(buyer, 'Buy item 3 for 200 coins', 'Buy for 200 coins');
  await expectText(buyer.page.getByRole('banner'), '99,799 coins');
});

test('a second click after the receipt pays only with a confirmation', async () => {
  const player = await createPlayer(site, PHONE);
  await executeForm(player, 'Send 1,000 coins', 'Send', {
    'Recipient address': getAddress(site, 0),
    Amount: 1000,
  });
  await player.clickButton('Dismiss');
  await player.page.getByRole('button', { name: 'Send', exact: true }).dblclick({ delay: 250 });
  await player.expectSection('Send coins', 'You already sent this');
  await player.checkPage('transaction-repeat');
  await player.clickButton('Cancel');
  await player.clickButton('Send');
  await confirmTransaction(player, 'Send 1,000 coins', 'Repeat it');
  await expectText(player.page.getByRole('banner'), '97,998 coins');
});

test('concurrent requests for coins create one account', async () => {
  const visitor = await Visitor.create(site);
  const pages = [visitor.page, await visitor.page.context().newPage()];
  const requests = Promise.all(pages.map((page) => page.waitForRequest('**/faucet')));
  await visitor.page.context().route('**/faucet', (route) => requests.then(() => route.continue()));
  for (const page of pages) {
    await page.goto('/wallet');
    await page.getByRole('button', { name: 'Get free coins' }).click();
  }
  const grants = await Promise.all(
    (await requests).map(
      async (request) => (await (await request.response())?.json()) as { account: number },
    ),
  );
  expect(grants[1]).toEqual(grants[0]);
  for (const page of pages) {
    await expectText(
      page.getByRole('main'),
      `account ${grants[0]?.account ?? NaN} (you)`,
      '100,000 coins',
    );
  }
});

test('a lost answer of the faucet is not called a refusal, and its account is linked later', async () => {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  let account = NaN;
  await visitor.page.route(
    '**/faucet',
    async (route) => {
      ({ account } = (await (await route.fetch()).json()) as { account: number });
      await route.fulfill({ status: 503, json: { message: 'set by the test' } });
    },
    { times: 1 },
  );
  await visitor.page.goto('/wallet');
  await visitor.clickButton('Get free coins');
  await visitor.expectContent('the coins may still arrive');
  await visitor.clickButton('Get free coins');
  await visitor.expectContent(`account ${account} (you)`);
});

test('a fee above the base fee is shown before it is signed, and in the receipt', async () => {
  const player = await createPlayer(site);
  await player.page.goto('/draws/new');
  await player.submitForm('Create the draw', { 'Draw name': 'Fair' });
  await expectText(
    getConfirmation(player),
    'Prizes 100 coins Fee',
    'Fee 541 coins at most 1,084 coins',
    'Total 641 coins',
  );
  await player.checkPage('fee-question');
  await player.clickButton('Confirm');
  await expectText(player.page.getByRole('banner'), '99,359 coins');
  await expectText(getActivity(player), 'Fee: 541 coins');
  await player.page.waitForURL(/\/draw\/\d+$/);
  await getActivity(player).getByRole('link', { name: 'Receipt' }).click();
  await player.expectContent('Maximum fee 1,084 coins', 'Fee 541 coins');
});

test('an owner burns an item after a confirmation', async () => {
  const player = await createPlayer(site);
  await applyOperations(site.devnet, 2, [
    { type: 'transfer_item', item: 2, recipient: player.account },
  ]);
  await player.page.goto('/item/2');
  await player.clickButton('Burn the item');
  await player.expectSection('Burn', 'This destroys the item');
  await player.checkPage('item-burn-question');
  await confirmTransaction(player, 'Burn item 2', 'Destroy it');
  await player.expectSection('Burned', 'Verified');
  await player.checkPage('item-burned');
});

test('a mistyped address, a bare number and an excessive amount cost no fee', async () => {
  const player = await createPlayer(site);
  for (const [address, amount, message] of [
    [getAddress(site, 12).replace('dv12', 'dv21'), 5, 'Recipient address is mistyped'],
    ['12', 5, 'must have the form'],
    [getAddress(site, 12), 100_000, 'needs 100000 coins, and has 99999 left'],
  ] as const) {
    await player.submitForm('Send', { 'Recipient address': address, Amount: amount });
    await player.expectSection('Send coins', message);
  }
  await player.submitForm('Send', { Amount: 7 });
  await expectText(getConfirmation(player), 'Payment 7 coins Fee 1 coin', 'Total 8 coins');
  // An edit discards the confirmation of the previous values.
  await executeForm(player, 'Send 9 coins to account 12', 'Send', {
    'Recipient address': ` ${getAddress(site, 12).toUpperCase()} `,
    Amount: 9,
  });
  await expectText(player.page.getByRole('banner'), '99,990 coins');
});

test.each([DESKTOP, PHONE])(
  'a purchase that fails after its precheck shows its cause on a $name',
  async (viewport) => {
    const [buyer] = await Promise.all([
      createPlayer(site, viewport),
      applyOperations(site.devnet, 1, [{ type: 'list_item', item: 1, price: 50n }]),
    ]);
    await buyer.page.goto('/item/1');
    await buyer.clickButton('Buy for 50 coins');
    await expectText(getConfirmation(buyer), 'Total 51 coins');
    // The price changes while the signed purchase is on its way to a node.
    let priceChange: Promise<unknown> | undefined;
    await buyer.page.route('**/v1/transactions', async (route) => {
      await (priceChange ??= applyOperations(site.devnet, 1, [
        { type: 'list_item', item: 1, price: 5000n },
      ]));
      await route.continue();
    });
    await buyer.clickButton('Confirm');
    await expectText(getActivity(buyer), /Failed .* The asking price has changed.* Verified/);
    await expectText(buyer.page.getByRole('banner'), '99,999 coins');
    await buyer.checkPage('transaction-failed');
  },
);

test('an open confirmation offers no purchase after a price change', async () => {
  const setPrice = (price: bigint) =>
    applyOperations(site.devnet, 21, [{ type: 'list_item', item: 21, price }]);
  const [buyer] = await Promise.all([createPlayer(site, PHONE), setPrice(50n)]);
  await buyer.page.goto('/item/21');
  await buyer.clickButton('Buy for 50 coins');
  await expectText(getConfirmation(buyer), 'Total 51 coins');
  await setPrice(60n);
  await expectText(getConfirmation(buyer), /This would fail now Item 21 costs 60 coins.* Cancel$/);
  await buyer.checkPage('confirmation-outdated');
  await buyer.clickButton('Use the new price');
  await executeForm(buyer, 'Buy item 21 for 60 coins', 'Buy for 60 coins');
});

test('a confirmation that loses the last ticket says so, and a sold-out draw has no odds', async () => {
  const [buyer, { index: draw }] = await Promise.all([
    createPlayer(site, PHONE),
    createRecord(site.devnet, 0, defineDraw({ ticketCap: 1, rules: [{ type: 'fixed_date' }] })),
  ]);
  await buyer.page.goto(`/draw/${draw}`);
  await buyer.clickButton('Buy tickets');
  await expectText(getConfirmation(buyer), 'Payment 10 coins');
  await applyOperations(site.devnet, 22, [{ type: 'buy_tickets', draw, ticketCount: 1 }]);
  await expectText(
    getActivity(buyer),
    /Not sent Buy 1 ticket .* has 0 tickets left.* It cost nothing/,
  );
  await buyer.expectContent('Ticket sales have ended');
  expect(await buyer.getSection('Odds').count()).toBe(0);
  await buyer.checkPage('confirmation-interrupted');
});

test('a listing after its cancellation is no repeat', async () => {
  const seller = await createPlayer(site);
  await applyOperations(site.devnet, 23, [
    { type: 'transfer_item', item: 23, recipient: seller.account },
  ]);
  await seller.page.goto('/item/23');
  for (const label of ['List for sale', 'Cancel the listing', 'List for sale'])
    await executeForm(seller, label.slice(0, 4), label, { Price: 5 });
  await seller.expectSection('Ownership', 'Price 5 coins');
});
