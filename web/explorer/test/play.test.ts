/** What visitors do with a browser-held key. */

import { describe, expect, test } from 'vitest';

import {
  DESKTOP,
  expectText,
  PHONE,
  registerSite,
  type Viewport,
  Visitor,
} from './support/browser.js';
import { connectClient, createRecord, defineDraw } from './support/ledger.js';

/** Covers the creation of a draw and the first load of its page. */
const SHORT_DRAW_DURATION_MS = 15_000;

const site = registerSite();

/** Returns a visitor whom the faucet has funded, on the wallet's page. */
async function createPlayer(viewport: Viewport = DESKTOP) {
  const visitor = await Visitor.create(site, viewport);
  await visitor.page.goto('/wallet');
  await visitor.clickButton('Get free coins');
  await visitor.expectSection('Balance', 'Verified', '100,000 coins');
  const link = await visitor.page.getByRole('link', { name: '(you)' }).innerText();
  return Object.assign(visitor, { account: Number(/\d+/.exec(link)?.[0]) });
}

function getActivity({ page }: Visitor) {
  return page.getByRole('complementary', { name: 'Your transactions' });
}

/** Submits a form, and waits for the verified receipt of the operation with `summary`. */
async function executeForm(
  visitor: Visitor,
  summary: string,
  ...form: Parameters<Visitor['submitForm']>
) {
  await visitor.submitForm(...form);
  await expectText(
    getActivity(visitor),
    new RegExp(`Final ${summary}.* Receipt in block [\\d,]+ Verified`),
  );
}

describe.each([DESKTOP, PHONE])('on a $name', (viewport) => {
  test('one visitor creates a draw, and another buys its tickets and wins', async () => {
    const [creator, buyer] = await Promise.all([
      createPlayer(viewport),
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
    await buyer.expectContent('100,068 coins', 'Won 100 coins');
    await buyer.checkPage('wallet');
  });

  test('two visitors trade an item', async () => {
    const [seller, buyer] = await Promise.all([createPlayer(viewport), createPlayer(viewport)]);
    const name = `Sword for a ${viewport.name}`;
    await executeForm(seller, 'Mint', 'Mint', { 'Item name': name });
    await seller.clickButton('Dismiss');
    await seller.getSection('Items and activity').getByRole('link', { name }).click();
    await executeForm(seller, 'List item \\d+ for 900', 'List for sale', { 'Price in coins': 900 });
    await seller.checkPage('item-owner');
    await executeForm(seller, 'Cancel the listing', 'Cancel the listing');
    await seller.expectSection('Ownership', 'Not for sale');
    await executeForm(seller, 'List item \\d+ for 1,500', 'List for sale', {
      'Price in coins': '1,500',
    });

    await buyer.page.getByRole('link', { name: 'Market' }).click();
    await buyer.page.getByRole('link', { name }).click();
    await executeForm(buyer, 'Buy item', 'Buy for 1,500 coins');
    await buyer.expectSection('Ownership', `Owner account ${buyer.account} (you)`);
    await expectText(buyer.page.getByRole('banner'), '98,499 coins');
    await expectText(seller.page.getByRole('banner'), '101,496 coins');

    await buyer.submitForm('Transfer the item', { 'Recipient account': 999_999 });
    await expectText(getActivity(buyer), /Failed .* The account does not exist.* Verified/);
    await buyer.checkPage('transaction-failed');
    await executeForm(buyer, 'Transfer item', 'Transfer the item', {
      'Recipient account': seller.account,
    });
    await seller.expectSection('Ownership', `Owner account ${seller.account} (you)`);
  });
});

test('a creator cancels a draw, and the faucet tops up the same account', async () => {
  const player = await createPlayer();
  await player.clickButton('Get more coins');
  await player.expectContent('200,000 coins', `account ${player.account} (you)`);
  await player.page.goto('/draws/new');
  await executeForm(player, 'Create the draw', 'Create the draw', { 'Draw name': 'Mistake' });
  await executeForm(player, 'Cancel draw', 'Cancel the draw');
  await player.expectContent('Cancelled', 'Returned to the creator');
});

test('a draw that is still open after its close time offers no ticket', async () => {
  const player = await createPlayer();
  player.allowsFailedRequests = true;
  const closeTimeMs = BigInt(Date.now() + SHORT_DRAW_DURATION_MS);
  const { index } = await createRecord(site.devnet, 0, defineDraw({ closeTimeMs }));
  await player.page.goto(`/draw/${index}`);
  await player.expectSection('Buy tickets', '100 left');
  // The page keeps the open record while the chain advances, as if the closing budget were used up.
  await player.page.route(`**/v1/draws/${index}?*`, (route) => route.abort());
  await player.expectContent('Ticket sales have ended');
  await player.expectSection('Terms', 'Status Open');
  expect(await player.getSection('Buy tickets').count()).toBe(0);
  await player.checkPage('draw-waiting');
});

test('a timeout and a reload resend the same bytes, which execute once', async () => {
  const player = await createPlayer(PHONE);
  player.allowsFailedRequests = true;
  const bodies = new Set<string | null>();
  player.page.on('request', (request) => {
    if (request.url().endsWith('/v1/transactions')) bodies.add(request.postData());
  });
  // The nodes receive the transaction, and the browser never receives its receipt.
  await player.page.route('**/v1/receipts', (route) => route.abort());
  await player.submitForm('Send', { 'Recipient account': 0, Amount: 1000 });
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
