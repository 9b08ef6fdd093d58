/** Passkeys, assets, prize tables, offers and grants. */

import { buildPlay, type TableOutcome, Wallet } from '@dervanta/sdk';
import { expect, test } from 'vitest';

import {
  createDeadline,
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
  getActivity,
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
    if (viewport === PHONE)
      expect((await getActivity(player).boundingBox())?.height).toBeLessThan(viewport.height / 6);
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
    await expectText(getActivity(player), /^$/);
    await player.clickButton('Sell to the best offer');
    await expectText(getConfirmation(player), '900 coins, after a royalty of 100 coins');
    await applyOperations(site.devnet, 1, [{ ...offer, price: 2000n }]);
    await player.expectSection('Best offers', 'You receive 1,800 coins');
    expect(await getConfirmation(player).count()).toBe(0);
    await expectText(getActivity(player), /Not sent Sell item .* 900 coins/);
    await player.clickButton('Sell to the best offer');
    await expectText(getConfirmation(player), '1,800 coins, after a royalty of 200 coins');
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

test('a sign-up survives a transient error, and works with a provider that omits the result', async () => {
  const player = await createPasskeyVisitor(PHONE, true);
  await player.page.evaluate(() => {
    const { credentials } = navigator;
    const createCredential = credentials.create.bind(credentials);
    credentials.create = () => {
      credentials.create = async (options) =>
        Object.assign((await createCredential(options)) as PublicKeyCredential, {
          getClientExtensionResults: () => ({ prf: {} }),
        });
      return Promise.reject(new DOMException('set by the test', 'UnknownError'));
    };
  });
  await player.clickButton('Sign up with a passkey');
  await player.expectContent('failed with UnknownError');
  await player.clickButton('Sign up with a passkey');
  await player.expectSection('Balance', '100,000 coins');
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
    await studio.submitForm('Create the asset', {
      'Asset name': 'Gems',
      Decimals: 2,
      'Maximum supply': 0,
    });
    await studio.expectContent('Maximum supply must be above 0');
    await executeForm(studio, 'Create the asset', 'Create the asset', { 'Maximum supply': 2000 });
    await studio.page.waitForURL('/asset/1');
    const formatGems = (amount: string) =>
      `${amount} “\u2068Gems\u2069” (asset 1 by account ${studio.account})`;
    await studio.submitForm('Mint', { 'Amount to mint': '1.005' });
    await studio.expectContent('at most 2 decimals');
    await studio.submitForm('Mint', { 'Amount to mint': '1,5' });
    await studio.expectContent('is ambiguous');
    await studio.submitForm('Mint', { 'Amount to mint': '1.000' });
    await studio.expectContent('at most 2 decimals');
    await studio.submitForm('Mint', { 'Amount to mint': '1,200' });
    await studio.expectContent('is ambiguous');
    await executeForm(studio, 'Mint 1,200.50', 'Mint', { 'Amount to mint': '1,200.5' });
    await studio.submitForm('Send', {
      'Recipient address': getAddress(site, studio.account),
      Amount: '.5',
    });
    await studio.expectSection('Send units', 'Recipient address is your own');
    await studio.submitForm('Send', { Amount: '0.00' });
    await studio.expectSection('Send units', 'Amount must be above 0');
    await executeForm(studio, 'Send 100.07', 'Send', {
      'Recipient address': getAddress(site, player.account),
      Amount: '100.07',
    });
    await studio.expectSection('Your balance', 'Verified', '1,100.43');
    await studio.checkPage('asset');
    await studio.submitForm('Send', { Amount: 1500 });
    await studio.expectSection(
      'Send units',
      'needs 1500.00 "Gems" (asset 1), and has 1100.43 left',
    );

    await studio.submitForm('Burn', { 'Amount to burn': '.5' });
    await confirmTransaction(studio, 'Burn 0.50', 'Destroy them');

    await studio.page.goto('/tables/new');
    await studio.page.getByLabel('Kind').selectOption('fixed_odds');
    for (const [amount, message] of [
      ['0', 'Amount 1 must be above 0'],
      ['800.01', 'Prize 1 exceeds the supply that can still be minted'],
    ] as const) {
      await studio.submitForm('Create the table', {
        'Table name': 'Box',
        'Amount 1': amount,
        'Asset number 1': 1,
      });
      await studio.expectContent(message);
    }

    await studio.page.goto('/tables/new');
    await studio.submitForm('Create the table', {
      'Table name': 'Cards',
      'Price of a play': '0.25',
      'Asset number': 1,
      'Amount 1': '1.5',
      'Asset number 1': 1,
      'Weight 2': 3,
    });
    await expectText(
      getConfirmation(studio),
      `Prizes ${formatGems('1.50')}`,
      `Each play pays you ${formatGems('0.25')}`,
      '1 of 4 left',
    );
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
    await studio.submitForm('List for sale', {
      Price: '9.99',
      'Asset number': 1,
      'Duration in hours': 1,
      'Commission address': getAddress(site, 3),
      'Commission in percent': 2.5,
    });
    await expectText(getConfirmation(studio), `A sale pays you ${formatGems('9.75')}`);
    await confirmTransaction(studio, 'List item');
    await studio.page.reload();
    await studio.submitForm('Change the price', { Price: 20 });
    await expectText(
      getConfirmation(studio),
      `for ${formatGems('20.00')}, including a commission of 2.5% for account 3, until`,
    );
    await confirmTransaction(studio, 'List item \\d+ for 20.00');
    await player.page.goto('/listings');
    await player.expectContent('No item is for sale in coins', 'For sale in', 'Crown');
    await player.checkPage('listings-assets');
    await player.page.getByRole('link', { name: 'See all' }).click();
    await player.submitForm('Apply the filter', { 'Maximum price': '19.99' });
    await player.expectContent('matches the filter');
    await player.submitForm('Apply the filter', { 'Maximum price': 20 });
    await player.page.getByRole('link', { name: 'Crown' }).click();
    await executeForm(player, 'Buy item \\d+ for 20.00', 'Buy the item');
    await player.expectSection('Trade history', `a commission of ${formatGems('0.50')}`);

    await studio.page.getByRole('link', { name: 'Make an offer' }).click();
    await executeForm(studio, 'Offer to buy item', 'Make the offer', {
      'Price of each item': 7,
      'Asset number': 1,
    });
    await player.page.reload();
    await player.expectSection('Best offers', `You receive ${formatGems('7.00')}`);
    await studio.clickButton('Cancel the offer');
    await expectText(getConfirmation(studio), `The offer returns ${formatGems('7.00')}`);
    await confirmTransaction(studio, 'Cancel offer');
    await studio.expectSection('Not open', 'Verified');
    await studio.page.goto('/wallet?list=statement&asset=1');
    await studio.expectContent(
      'Price held by an offer',
      'Price returned by an offer',
      /Burn [^+]* -0\.50/,
    );
    await studio.page.goto('/search?q=1');
    await studio.expectContent('Asset 1', 'Prize table 1');
    await studio.page.goto('/asset/0');
    await studio.expectContent('Asset 0 is the coin');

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
  for (const label of ['Transfer', 'Sell', 'Mint'])
    await player.page.getByLabel(label, { exact: true }).check();
  await player.page.getByText('Further budgets').click();
  for (const [values, message] of [
    [{ 'Public key': wallet.publicKey }, 'allows nothing without a counterparty'],
    [{ 'Counterparty addresses': getAddress(site, 2) }, '“Sell” needs a budget of items'],
    [{ 'Items to give up': 2, 'Coins, with fees': '' }, '“Transfer” needs a budget of coins'],
    [{ 'Coins, with fees': 1000 }, '“Mint” needs a budget'],
    [{ 'Asset number': 1 }, 'An asset number needs'],
  ] as const) {
    await player.submitForm('Create the grant', values);
    await player.expectSection('New grant', message);
  }
  await player.submitForm('Create the grant', {
    'Asset number': '',
    'Collection number': 0,
    'Items to mint': 1,
  });
  await expectText(
    getConfirmation(player),
    'It can list 2 items',
    'outlives the grant',
    'cancel all of your listings',
    'mint its budgets for any account',
  );
  await confirmTransaction(player, 'Let the key');
  const signer = wallet.createScopedSigner(player.account, 0);
  const sendCoins = () =>
    client.executeOperation(signer, { type: 'transfer', recipient: 2, amount: 99n });
  expect(await sendCoins()).toMatchObject({ status: 'applied' });
  await player.expectSection('Your grants', 'spend 900 coins');
  await player.checkPage('grants');
  await player.clickButton('Revoke grant 0');
  await expectText(getConfirmation(player), 'stays until you cancel it');
  await confirmTransaction(player, 'Revoke grant 0');
  await player.expectSection('Your grants', 'The account has no grant');
});

function createTable(kind: 'series' | 'fixed_odds', outcomes: TableOutcome[]) {
  return createRecord(site.devnet, 0, {
    type: 'create_table',
    name: 'Cards',
    kind,
    asset: 0,
    price: 10n,
    outcomes,
  });
}

test('a confirmation protects the top prize, names its ties, and follows the stock', async () => {
  const outcomes = [10n, 5000n].map((amount): TableOutcome => ({
    weight: 1,
    prize: { type: 'amount', asset: 0, amount },
  }));
  const [player, client, { index }] = await Promise.all([
    createPlayer(site),
    connectClient(site.devnet),
    createTable('series', outcomes),
  ]);
  await player.page.goto(`/table/${index}`);
  await player.clickButton('Play');
  await expectText(
    getConfirmation(player),
    '5,000 coins 50%',
    'Top prize: 5,000 coins',
    'as rare: 10 coins',
  );
  const [purchase] = await applyOperations(site.devnet, 1, [
    buildPlay(index, (await client.getPlayableTable(index)).value, 1),
  ]);
  const { results } = await client.waitForPlay(purchase ?? expect.unreachable());
  await expectText(
    getConfirmation(player),
    results[0]?.outcomeIndex === 1
      ? /5,000 coins 0% .* Somebody has won a top prize.* Cancel$/
      : /5,000 coins 100% .* Confirm$/,
  );
});

test('a confirmation protects each of two tied prizes', async () => {
  const item = await createRecord(site.devnet, 0, { type: 'mint_item', name: 'Crown' });
  const [player, client, { index }] = await Promise.all([
    createPlayer(site),
    connectClient(site.devnet),
    createTable('series', [
      { weight: 1, prize: { type: 'amount', asset: 0, amount: 5000n } },
      { weight: 1, prize: { type: 'item', id: item.index } },
    ]),
  ]);
  await player.page.goto(`/table/${index}`);
  await player.clickButton('Play');
  await expectText(getConfirmation(player), 'Top prizes: 5,000 coins,', 'wins any of them');
  expect(await getConfirmation(player).innerText()).not.toContain('as rare');
  await applyOperations(site.devnet, 1, [
    buildPlay(index, (await client.getPlayableTable(index)).value, 1),
  ]);
  await expectText(getConfirmation(player), /Somebody has won a top prize.* Cancel$/);
});

test('the history of a creator has the prizes that a closed table returns', async () => {
  const [player, { index: table }] = await Promise.all([
    createPlayer(site),
    createRecord(site.devnet, 41, {
      type: 'create_table',
      name: 'Unsold',
      kind: 'series',
      asset: 0,
      price: 10n,
      outcomes: [{ weight: 3, prize: { type: 'amount', asset: 0, amount: 4n } }],
    }),
  ]);
  await applyOperations(site.devnet, 41, [{ type: 'close_table', table }]);
  // The block after the closure returns the prizes, and an open list does not follow the chain.
  const readHistory = async () => {
    await player.page.goto('/address/41?list=history');
    await player.page.locator('a[href^="/tx/"]').first().waitFor();
    return player.page.getByRole('main').innerText();
  };
  await expect.poll(readHistory, { timeout: 60_000 }).toMatch(/Got\s+12\scoins\s+back from/);
});

test('each play of a series follows the last without a warning or a failure', async () => {
  const [player, { index }] = await Promise.all([
    createPlayer(site),
    createTable('series', [
      { weight: 9, prize: { type: 'amount', asset: 0, amount: 5n } },
      { weight: 1, prize: { type: 'nothing' } },
    ]),
  ]);
  const { index: box } = await createTable('series', [{ weight: 9, prize: { type: 'nothing' } }]);
  player.allowsFailedRequests = true;
  for (const table of [index, box]) {
    await player.page.goto(`/table/${table}`);
    for (const soldCount of [1, 2]) {
      await executeForm(player, 'Buy 1 play', 'Play');
      await player.expectSection('Terms', `Plays sold ${soldCount}`);
    }
  }
});

test('on a phone, the result of a play is in view above a long list of plays', async () => {
  const [player, client, { index }] = await Promise.all([
    createPlayer(site, PHONE),
    connectClient(site.devnet),
    createTable(
      'fixed_odds',
      Array.from({ length: 12 }, () => ({ weight: 1, prize: { type: 'nothing' } })),
    ),
  ]);
  player.allowsFailedRequests = true;
  const table = (await client.getPlayableTable(index)).value;
  await applyOperations(
    site.devnet,
    1,
    Array.from({ length: 12 }, (_, playIndex) => buildPlay(index, table, 1, playIndex + 1)),
  );
  await player.page.goto(`/table/${index}`);
  await player.expectSection('Recent plays', '12 plays');
  await executeForm(player, 'Buy 1 play', 'Play');
  await player.expectSection('Your last result', 'No prize');
  const box = await player.getSection('Your last result').boundingBox();
  expect(box?.y).toBeGreaterThan(-1);
  expect(box?.y).toBeLessThan(PHONE.height / 2);
});

test('the supply that a series has reserved is shown, and offered to no mint or box', async () => {
  const studio = await createPlayer(site);
  await executeForm(studio, 'Mint', 'Mint', { 'Item name': 'Cup' });
  const item =
    /\d+/.exec(
      (await studio.page.getByRole('link', { name: 'Cup' }).getAttribute('href')) ?? '',
    )?.[0] ?? '';
  await studio.page.goto('/collections/new');
  await executeForm(studio, 'Create the collection', 'Create the collection', {
    'Collection name': 'Rare',
    'Maximum supply': 3,
  });
  await studio.page.waitForURL(/collection\/\d/);
  const collectionUrl = studio.page.url();
  const values = {
    'Table name': 'Box',
    'Collection number 1': collectionUrl.split('/').at(-1) ?? '',
    'Weight 1': 3,
  };

  await studio.page.goto('/tables/new');
  await studio.page.getByLabel('Kind').selectOption('fixed_odds');
  await studio.submitForm('Create the table', { 'Table name': 'Box', 'Amount 1': 5 });
  await studio.expectContent('nobody can mint coins');
  await studio.page.getByLabel('Prize 1').selectOption('edition');
  await executeForm(studio, 'Create the prize table', 'Create the table', values);
  await studio.expectSection('Odds', '75%');
  const boxUrl = studio.page.url();

  await studio.page.goto('/tables/new');
  for (const label of ['Prize 1', 'Prize 2'])
    await studio.page.getByLabel(label).selectOption('item');
  await studio.submitForm('Create the table', {
    'Table name': 'Box',
    'Item number 1': item,
    'Item number 2': item,
  });
  await studio.expectContent('Item number 2 repeats the item of prize 1');
  await studio.page.getByLabel('Prize 1').selectOption('edition');
  await studio.submitForm('Create the table', { ...values, 'Item number 2': item, 'Weight 2': 2 });
  await studio.expectContent('Prize 2 is an item, which can be won only once');
  await studio.submitForm('Create the table', { 'Weight 2': 1 });
  await expectText(getConfirmation(studio), /Total 1 item and 3 new items and \d/);
  await confirmTransaction(studio, 'Create the prize table');
  await studio.clickButton('Close the table');
  await expectText(getConfirmation(studio), 'returns every remaining prize');
  await studio.page.goto(collectionUrl);
  await studio.expectSection('Terms', 'Minted 0 of at most 3 Reserved 3');
  expect(await studio.getSection('Mint items').count()).toBe(0);
  await studio.page.goto(boxUrl);
  await studio.expectContent('The table cannot be played');
  expect(await studio.page.getByRole('main').innerText()).not.toContain('75%');
  await studio.page.goto('/tables');
  await expectText(
    studio.page.locator(`a[href="${new URL(boxUrl).pathname}"].tile`),
    'Not playable',
  );
});

test('an expired listing offers no purchase and shows no price', async () => {
  const player = await createPlayer(site);
  const deadline = createDeadline();
  await applyOperations(site.devnet, 40, [
    { type: 'list_item', item: 40, asset: 0, price: 777n, expiryTimeMs: deadline.timeMs },
  ]);
  await player.page.goto('/item/40');
  await player.expectContent('Buy for 777 coins');
  await deadline.waitForEnd();
  await player.expectSection('Ownership', 'the listing has expired');
  expect(await player.getSection('Buy this item').count()).toBe(0);
  await player.page.goto('/address/40');
  await player.expectContent('The listing has expired');
  expect(await player.page.getByRole('main').innerText()).not.toContain('777');
});

test('an item’s page fits the largest price, and offers no sale to its owner’s offer', async () => {
  const player = await createPlayer(site, PHONE);
  await applyOperations(site.devnet, 42, [{ type: 'list_item', item: 42, price: 2n ** 64n - 1n }]);
  await player.page.goto('/item/42');
  await player.expectContent('Buy for 18,446,744,073,709,551,615 coins');
  await player.checkPage('item-largest-price');
  await player.page.getByRole('link', { name: 'Make an offer' }).click();
  await executeForm(player, 'Offer to buy item', 'Make the offer', { 'Price of each item': 7 });
  await applyOperations(site.devnet, 42, [
    { type: 'transfer_item', item: 42, recipient: player.account },
  ]);
  await player.page.goto('/item/42');
  await player.expectSection('Best offers', 'The best offer is your own');
});

test('a play’s link of another chain shows no result', async () => {
  const visitor = await Visitor.create(site);
  await visitor.page.goto(`/play/5/0?chain=${'11'.repeat(32)}`);
  await visitor.expectContent('The link does not name this chain');
});
