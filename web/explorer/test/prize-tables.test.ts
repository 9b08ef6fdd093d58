/** Passkeys, assets, prize tables, offers and grants. */

import { Wallet } from '@dervanta/sdk';
import { expect, test } from 'vitest';

import {
  DESKTOP,
  expectText,
  PHONE,
  registerSite,
  type Viewport,
  Visitor,
} from './support/browser.js';
import { applyOperations, connectClient, createRecord } from './support/ledger.js';
import {
  confirmTransaction,
  createPlayer,
  executeForm,
  getAddress,
  getConfirmation,
} from './support/player.js';

const site = registerSite();

/** WebAuthn refuses an IP address as the domain of a passkey. */
async function createPasskeyVisitor(viewport: Viewport, hasPrf: boolean) {
  const visitor = await Visitor.create(
    { ...site, url: site.url.replace('127.0.0.1', 'localhost') },
    viewport,
  );
  visitor.proxyUrls.push(new URL(site.url).origin);
  const session = await visitor.page.context().newCDPSession(visitor.page);
  await session.send('WebAuthn.enable');
  const { authenticatorId } = await session.send('WebAuthn.addVirtualAuthenticator', {
    options: {
      protocol: 'ctap2',
      ctap2Version: 'ctap2_1',
      transport: 'internal',
      hasResidentKey: true,
      hasUserVerification: true,
      isUserVerified: true,
      hasPrf,
    },
  });
  await visitor.page.goto('/wallet');
  return Object.assign(visitor, { session, authenticatorId });
}

test.each([PHONE, DESKTOP])(
  'on a $name, a player signs up with a passkey, opens a box and sells the prize',
  async (viewport) => {
    const { index: collection } = await createRecord(site.devnet, 0, {
      type: 'create_collection',
      name: 'Relics',
      supplyCap: 100,
      metadata: { uri: '', hash: '00'.repeat(32) },
      royaltyPpm: 100_000,
    });
    const name = `Box for a ${viewport.name}`;
    await createRecord(site.devnet, 0, {
      type: 'create_table',
      name,
      kind: 'fixed_odds',
      asset: 0,
      price: 50n,
      outcomes: [1, 3].map((weight) => ({ weight, prize: { type: 'edition', collection } })),
    });
    const player = await createPasskeyVisitor(viewport, true);
    const { page } = player;
    // A wait for a result that times out has the status 404.
    player.allowsFailedRequests = true;
    await player.checkPage('sign-up');
    await player.clickButton('Sign up with a passkey');
    await player.expectSection('Balance', '100,000 coins');
    const accountText = await page.getByRole('link', { name: '(you)' }).innerText();

    await page.getByRole('link', { name: 'Boxes' }).click();
    await player.expectContent(name);
    await player.checkPage('tables');
    await page.getByRole('link', { name }).click();
    await player.expectSection('Odds', 'Verified', 'Relics', '1 in 4', '75%', /As of block \d/);
    await executeForm(player, 'Buy 1 play of table \\d+ for 50 coins', 'Play');
    await player.expectSection('Your last result', 'Verified', 'Won', 'Relics #0');
    await player.clickButton('Dismiss');
    await player.checkPage('table');

    const offer = {
      type: 'create_offer',
      target: { type: 'collection', id: collection },
      asset: 0,
      quantity: 1,
      expiryTimeMs: Date.now() + 3_600_000,
    } as const;
    await applyOperations(site.devnet, 1, [{ ...offer, price: 1000n }]);
    await applyOperations(site.devnet, 2, [
      { ...offer, price: 1100n, commission: { recipient: 3, sharePpm: 200_000 } },
    ]);
    await player.getSection('Your last result').getByRole('link', { name: /^item/ }).click();
    await player.expectSection('Best offers', 'You receive 900 coins', 'a commission of 20%');
    await player.clickButton('Sell to the best offer');
    await expectText(getConfirmation(player), '900 coins, after a royalty of 100 coins');
    await player.checkPage('item-offers');
    await confirmTransaction(player, 'Sell item');
    await player.expectSection('Ownership', 'Owner account 1 ');

    // Chromium exports no PRF secret, so an emptied profile stands in for a second device.
    const { origin } = new URL(page.url());
    await page.goto('about:blank');
    await player.session.send('Storage.clearDataForOrigin', { origin, storageTypes: 'all' });
    await page.goto('/wallet?list=plays');
    await player.clickButton('Sign in with a passkey');
    await player.expectContent(accountText);
    await page.getByRole('link', { name: 'Verify', exact: true }).click();
    await player.expectSection('Result', 'Verified', 'Relics #0');
  },
);

test('the browser stores no secret of a passkey, and signs only with it after a reload', async () => {
  const player = await createPasskeyVisitor(PHONE, true);
  const { page, session, authenticatorId } = player;
  await player.clickButton('Sign up with a passkey');
  await player.expectContent('Your passkey holds the key');
  await page.reload();
  await executeForm(player, 'Mint', 'Mint', { 'Item name': 'Sword' });

  await page.reload();
  await session.send('WebAuthn.setUserVerified', { authenticatorId, isUserVerified: false });
  await player.submitForm('Mint', { 'Item name': 'Crown' });
  await player.clickButton('Confirm');
  await player.expectContent('passkey request was cancelled');
});

test('without the PRF extension, the page says so and offers a key in the browser', async () => {
  const player = await createPasskeyVisitor(PHONE, false);
  await player.clickButton('Sign up with a passkey');
  await player.expectContent('Passkeys do not work here', 'PRF');
  await player.clickButton('Get free coins');
  await player.expectSection('Balance', '100,000 coins');
});

test(
  'a studio issues an asset, and sells cards, an item and tickets for it',
  { timeout: 300_000 },
  async () => {
    const [studio, player] = await Promise.all([createPlayer(site), createPlayer(site, PHONE)]);
    player.allowsFailedRequests = true;
    await executeForm(studio, 'Mint', 'Mint', { 'Item name': 'Crown' });
    await studio.page.goto('/assets/new');
    await executeForm(studio, 'Create the asset', 'Create the asset', {
      'Asset name': 'Gems',
      Decimals: 2,
    });
    await studio.page.waitForURL('/asset/1');
    const formatGems = (amount: string) =>
      `${amount} “\u2068Gems\u2069” (asset 1 by account ${studio.account})`;
    await studio.submitForm('Mint', { 'Amount to mint': '1.005' });
    await studio.expectContent('at most 2 decimals');
    await studio.submitForm('Mint', { 'Amount to mint': '1,200' });
    await studio.expectContent('is ambiguous');
    await executeForm(studio, 'Mint 1,200.50', 'Mint', { 'Amount to mint': '1,200.5' });
    await executeForm(studio, 'Send 100.07', 'Send', {
      'Recipient address': getAddress(site, player.account),
      Amount: '100.07',
    });
    await studio.expectSection('Your balance', 'Verified', '1,100.43');
    await studio.checkPage('asset');

    await studio.page.goto('/tables/new');
    await studio.submitForm('Create the table', {
      'Table name': 'Cards',
      'Price of a play': '0.25',
      'Asset number': 1,
      'Amount 1': '1.5',
      'Asset number 1': 1,
      'Weight 2': 3,
    });
    await expectText(getConfirmation(studio), `Prizes ${formatGems('1.50')}`, '1 of 4 left');
    await studio.checkPage('create-table');
    await confirmTransaction(studio, 'Create the prize table');
    await studio.page.waitForURL(/table\/\d/);
    await player.page.goto(studio.page.url());
    await player.submitForm('Play', { 'Number of plays': 4 });
    await expectText(
      getConfirmation(player),
      `Payment ${formatGems('1.00')}`,
      `Top prize: ${formatGems('1.50')}`,
    );
    await player.checkPage('play-confirmation');
    await confirmTransaction(player, 'Buy 4 plays');
    await player.expectSection('Your last result', formatGems('1.50'));
    await player.expectContent('The table is sold out');

    await studio.page.goto('/wallet');
    await studio.page.getByRole('link', { name: 'Crown' }).click();
    await studio.page.getByText('Asset, expiry and commission').click();
    await executeForm(studio, 'List item', 'List for sale', {
      Price: 20,
      'Asset number': 1,
      'Duration in hours': 1,
      'Commission address': getAddress(site, 3),
      'Commission in percent': 2.5,
    });
    await player.page.goto('/listings?asset=1');
    await player.page.getByRole('link', { name: 'Crown' }).click();
    await executeForm(player, 'Buy item \\d+ for 20.00', 'Buy the item');
    await player.expectSection('Trade history', `a commission of ${formatGems('0.50')}`);

    await studio.page.getByRole('link', { name: 'Make an offer' }).click();
    await executeForm(studio, 'Offer to buy item', 'Make the offer', { 'Price of each item': 7 });
    await executeForm(studio, 'Cancel offer', 'Cancel the offer');
    await studio.expectSection('Not open', 'Verified');

    await studio.page.goto('/draws/new');
    await studio.page.getByText('Limits and rules').click();
    await studio.page.getByLabel('Fixed odds').check();
    await executeForm(studio, 'Create the draw', 'Create the draw', {
      'Draw name': 'Gem draw',
      'Number of tickets': 1,
      'Asset number': 1,
    });
    await studio.page.waitForURL(/draw\/\d/);
    await player.page.goto(studio.page.url());
    await player.expectSection('Terms', formatGems('10.00'), 'Fixed odds');
    await executeForm(player, 'Buy 1 ticket', 'Buy tickets');
    await player.expectContent(`You won ${formatGems('100.00')}`, 'The winners are correct');
    await player.page.goto('/wallet?list=statement&asset=1');
    await player.clickButton('Check the sum');
    await player.expectContent(formatGems('170.57'));
    await player.checkPage('asset-statement');
  },
);

test('a player grants a key a budget, sees its use, and revokes it', async () => {
  const [player, client, wallet] = [
    await createPlayer(site, PHONE),
    await connectClient(site.devnet),
    Wallet.generate(),
  ];
  await player.page.getByRole('link', { name: 'Scoped keys' }).click();
  await player.page.getByLabel('Transfer', { exact: true }).check();
  await executeForm(player, 'Let the key', 'Create the grant', {
    'Public key': wallet.publicKey,
    'Counterparty addresses': getAddress(site, 2),
  });
  const signer = wallet.createScopedSigner(player.account, 0);
  const sendCoins = () =>
    client.executeOperation(signer, { type: 'transfer', recipient: 2, amount: 99n });
  expect(await sendCoins()).toMatchObject({ status: 'applied' });
  await player.expectSection('Your grants', 'spend 900 coins');
  await player.checkPage('grants');
  await executeForm(player, 'Revoke grant 0', 'Revoke grant 0');
  await player.expectSection('Your grants', 'The account has no grant');
});
