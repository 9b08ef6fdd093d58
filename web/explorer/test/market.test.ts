/** Collections, swaps, statements, wallet files and keys. */

import { execFile } from 'node:child_process';
import { readFile, writeFile } from 'node:fs/promises';
import { join } from 'node:path';
import { promisify } from 'node:util';

import { type Operation, Wallet } from '@dervanta/sdk';
import { expect, test } from 'vitest';

import { BINARY_PATH } from '../../sdk/test/support/devnet.js';
import { DESKTOP, expectText, PHONE, registerSite, Visitor } from './support/browser.js';
import {
  applyOperations,
  connectClient,
  createRecord,
  deriveSigner,
  readVersions,
} from './support/ledger.js';
import {
  confirmTransaction,
  createPlayer,
  executeForm,
  expectReceipt,
  getAddress,
  getConfirmation,
  getRequestPath,
} from './support/player.js';

const PASSWORD = ' pâss word ';
const NEW_PASSWORD_VALUES = { 'New password': PASSWORD, 'Repeat the password': PASSWORD };

const site = registerSite();

/** Runs the CLI with the wallet `fileName` in the devnet's directory, and returns its output. */
async function runCli(fileName: string, ...commandArguments: string[]): Promise<string> {
  const { directory } = site.devnet;
  await writeFile(join(directory, 'password.txt'), PASSWORD);
  const env = {
    DERVANTA_DEVNET: 'devnet.json',
    DERVANTA_WALLET: fileName,
    DERVANTA_PASSWORD_FILE: 'password.txt',
    XDG_STATE_HOME: directory,
  };
  return (await promisify(execFile)(BINARY_PATH, commandArguments, { cwd: directory, env })).stdout;
}

function sendCoins(visitor: Visitor, amount: number) {
  return executeForm(visitor, `Send ${amount} coins`, 'Send', {
    'Recipient address': getAddress(site, 0),
    Amount: amount,
  });
}

test('a collection is created, minted and traded, and imitations differ from it', async () => {
  const [issuer, seller, buyer] = await Promise.all([
    createPlayer(site),
    createPlayer(site, PHONE),
    createPlayer(site),
  ]);
  await issuer.page.goto('/collections/new');
  await issuer.chooseFile('Metadata file', '{}');
  await issuer.checkPage('create-collection');
  await executeForm(issuer, 'Create the collection', 'Create the collection', {
    'Collection name': 'Dragons',
    'Royalty in percent': '7.5',
    'Metadata URI': 'https://game.example/dragons.json',
  });
  await executeForm(issuer, 'Mint 8 items of collection 0', 'Mint', {
    'Number of items': 8,
    'Recipient address': getAddress(site, seller.account),
  });
  await issuer.expectContent('Minted 8 of at most 100', 'Royalty 7.5%', 'Dragons #7');
  await issuer.checkPage('collection');

  await seller.page.goto('/collection/0');
  await seller.checkPage('collection');
  await seller.page.getByRole('link', { name: 'Dragons #7' }).click();
  await seller.submitForm('List for sale', { Price: 1000 });
  await expectText(
    getConfirmation(seller),
    'A sale pays you 925 coins, after a royalty of 75 coins',
  );
  await confirmTransaction(seller, 'List item');

  const { terms } = (await (await connectClient(site.devnet)).getCollection(0)).value;
  const [{ index: item }] = await Promise.all([
    createRecord(site.devnet, 2, { type: 'mint_item', name: 'Dragons #7' }),
    createRecord(site.devnet, 2, { type: 'create_collection', ...terms }),
  ]);
  await applyOperations(site.devnet, 2, [
    { type: 'mint_editions', collection: 1, count: 8, recipient: 2 },
  ]);
  await applyOperations(site.devnet, 2, [
    { type: 'list_item', item, price: 10n },
    { type: 'list_item', item: item + 8, price: 500n },
  ]);
  const tileTexts = [
    `Dragons #7 Official collection 0 Item ${item - 1} by account ${issuer.account} 1,000 coins`,
    `Dragons #7 Unofficial collection 1 Item ${item + 8} by account 2 500 coins`,
    `Dragons #7 No collection Item ${item} by account 2 10 coins`,
  ] as const;
  for (const visitor of [seller, buyer]) {
    await visitor.overrideConfig({ official_collections: [0] });
    await visitor.page.goto('/collections');
    await visitor.expectContent('Unofficial collection 1');
    await visitor.checkPage('collections');
    await visitor.page.getByRole('link', { name: 'Market' }).click();
    await visitor.page.getByLabel('Order').selectOption('High price');
    await visitor.clickButton('Apply the filter');
    await visitor.expectSection('For sale', tileTexts.join(' '));
    await visitor.checkPage('listings-imitations');
  }
  await seller.page.goto('/search?q=dragons+%237');
  await seller.expectSection('Collections', 'Official collection 0');
  const expectTile = (text: string) =>
    expectText(buyer.page.locator('.tile'), new RegExp(`^${text}$`));
  await buyer.submitForm('Apply the filter', { 'Minimum price': 11, 'Maximum price': 500 });
  await expectTile(tileTexts[1]);
  await buyer.page.getByLabel('Collection', { exact: true }).selectOption('0');
  await buyer.submitForm('Apply the filter', { 'Minimum price': '', 'Maximum price': '' });
  await expectTile(tileTexts[0]);

  await buyer.page.locator('.tile').click();
  await buyer.clickButton('Buy for 1,000 coins');
  await expectText(getConfirmation(buyer), 'Official collection 0', 'Total 1,001 coins');
  await confirmTransaction(buyer, 'Buy item');
  for (const visitor of [buyer, seller]) {
    await visitor.expectSection(
      'Trade history',
      'Sold for 1,000 coins, including a royalty of 75 coins',
    );
    await visitor.checkPage('item-edition');
    await seller.page.goto(buyer.page.url());
  }
  for (const [visitor, row] of [
    [seller, /Item sale.* Balance 100,924/],
    [issuer, /Royalty.* \+75 Balance/],
  ] as const) {
    await visitor.page.goto('/wallet?list=statement');
    await visitor.expectSection('Items and activity', row);
    await visitor.clickButton('Check the sum');
    await visitor.expectSection('Items and activity', 'The sum is correct');
    await visitor.checkPage('statement');
  }
  // After the false answers, the SDK also asks the nodes without an index.
  issuer.allowsFailedRequests = true;
  await issuer.page.route('**/statement?*', async (route) => {
    const response = await route.fetch();
    await route.fulfill({
      response,
      body: (await response.text()).replace('"amount":"75"', '"amount":"76"'),
    });
  });
  await issuer.clickButton('Check the sum');
  await issuer.getSection('Items and activity').getByRole('alert').waitFor();
  expect(await issuer.page.getByText('The sum is correct').count()).toBe(0);
});

test.each([
  [DESKTOP, PHONE, 0],
  [PHONE, DESKTOP, 1],
])('two players swap items (%#)', async (firstViewport, secondViewport, item) => {
  const [proposer, partner] = await Promise.all([
    createPlayer(site, firstViewport),
    createPlayer(site, secondViewport),
  ]);
  // Genesis gives account i the items i and i + 100.
  await applyOperations(site.devnet, item, [
    { type: 'transfer_item', item, recipient: proposer.account },
    { type: 'transfer_item', item: item + 100, recipient: partner.account },
  ]);
  await proposer.page.getByRole('link', { name: 'Swap items' }).click();
  await proposer.submitForm('Show their items', {
    'Other player’s address': getAddress(site, partner.account),
  });
  await proposer.page.getByRole('checkbox', { name: `Item ${item} by` }).check();
  await proposer.clickButton('Create the offer');
  await proposer.expectSection('Offer', 'Choose at least one item under “You receive”');
  await proposer.page.getByRole('checkbox', { name: `Item ${item + 100} by` }).check();
  await proposer.clickButton('Create the offer');
  await getConfirmation(proposer).waitFor();
  await proposer.checkPage('swap');
  await proposer.clickButton('Confirm');
  const link = await proposer.getSection('Pass it on').locator('.hex code').innerText();
  await proposer.checkPage('sign-export');

  await partner.page.goto(link.slice(0, -2));
  await partner.expectContent('The link is incomplete or damaged Copy all of it');
  await partner.page.goto('/sign');
  await partner.submitForm('Inspect the request', { 'Link or text': link.slice(0, -2) });
  await partner.expectContent('The request is incomplete or damaged. Copy all of it');
  await partner.submitForm('Inspect the request', { 'Link or text': link });
  await partner.expectSection(
    'What it does',
    `You receive Transfer item ${item} `,
    `You give Transfer item ${item + 100} `,
  );
  await partner.expectSection(
    'Your signature',
    new RegExp(`You give .*Item ${item + 100} by .* You receive .*Item ${item} by`),
    'Total 0 coins',
  );
  await partner.checkPage('sign-swap');
  await partner.page.getByLabel('I have checked').check();
  await partner.clickButton('Sign and send');
  await expectReceipt(partner, `Transfer item ${item} .* Transfer item ${item + 100} `);
  await proposer.page.getByRole('link', { name: 'See the receipt' }).click();
  await proposer.expectContent(
    'Step 2',
    `Also signed by account ${partner.account}`,
    'All 2 steps applied',
  );
  await proposer.checkPage('transaction-group');
  for (const [player, index] of [
    [proposer, item + 100],
    [partner, item],
  ] as const) {
    await player.page.goto(`/item/${index}`);
    await player.expectSection('Ownership', `Owner account ${player.account} (you)`);
  }
});

test('a request that takes over the account, would fail or has expired cannot be signed', async () => {
  const [player, client] = await Promise.all([createPlayer(site), connectClient(site.devnet)]);
  const gift = {
    signer: deriveSigner(site.devnet, 3),
    operation: { type: 'transfer_item', item: 3, recipient: player.account },
  } as const;
  const cases: [Operation, number | undefined, string][] = [
    [
      { type: 'set_recovery_key', recoveryKey: Wallet.generate().publicKey },
      undefined,
      'control of your account',
    ],
    [{ type: 'mint_item', name: 'Spam' }, undefined, 'not a trade'],
    [{ type: 'transfer_item', item: 50, recipient: 3 }, undefined, 'does not own item 50'],
    [{ type: 'transfer', amount: 1n, recipient: 3 }, 1, 'The request has expired'],
  ];
  for (const [operation, expiry, message] of cases) {
    const steps = [gift, { signer: player.account, operation }];
    const transaction = await client.signGroup(steps, {
      ...(await readVersions(client, steps)),
      expiry,
      memo: '<b>Free</b>',
    });
    await player.page.goto(getRequestPath(site, transaction));
    await player.expectContent(message, '<b>Free</b>');
    expect(await player.page.getByRole('button', { name: 'Sign' }).count()).toBe(0);
  }
});

test('a wallet moves to the CLI and to another browser, and a key change disables the copy', async () => {
  const [player, visitor] = await Promise.all([createPlayer(site), Visitor.create(site, PHONE)]);
  await player.page.getByRole('link', { name: 'Backup and keys' }).click();
  await player.checkPage('keys');
  for (const [label, value] of Object.entries(NEW_PASSWORD_VALUES))
    await player.getSection('Export the wallet').getByLabel(label).fill(value);
  const file = await player.downloadFile('Download the wallet file');
  await writeFile(join(site.devnet.directory, 'exported.json'), file, { mode: 0o600 });
  await runCli('exported.json', 'item', 'mint', 'From the CLI');

  await visitor.page.goto('/keys');
  await visitor.chooseFile('Wallet file', file);
  await visitor.clickButton('Import the wallet');
  await visitor.expectContent('needs a password');
  await visitor.submitForm('Import the wallet', { 'Wallet file password': 'other' });
  await visitor.expectContent('Wallet file password is incorrect.');
  await visitor.submitForm('Import the wallet', { 'Wallet file password': PASSWORD });
  await visitor.expectContent(`account ${player.account} (you)`, 'From the CLI');

  // The page that sent the key change never sees its receipt.
  player.allowsFailedRequests = true;
  await player.clickButton('Change the key');
  await getConfirmation(player).waitFor();
  await player.page.route(/v1\/(receipts|accounts)/, (route) => route.abort());
  await player.clickButton('Confirm');
  await visitor.expectContent('This account has another key now', 'holds only an earlier key');
  expect(await visitor.page.getByRole('main').innerText()).not.toMatch(
    /holds the key|Get more coins/,
  );
  await visitor.submitForm('Mint', { 'Item name': 'Stolen' });
  await visitor.expectSection('Mint an item', 'Your account has another key now');
  await player.page.goto('/wallet?list=history');
  await player.page.unrouteAll();
  await sendCoins(player, 5);
  await player.page
    .getByRole('main')
    .getByRole('listitem')
    .filter({ hasText: 'Change the account’s key' })
    .getByRole('link')
    .first()
    .click();
  const { publicKey } = (await (await connectClient(site.devnet)).getAccount(player.account)).value;
  await player.expectSection('Request', 'Verified', `New key ${publicKey}`);
  await player.checkPage('transaction-key-change');
});

test('a wallet of the CLI is linked on import, and the previous account is kept', async () => {
  const [player, output] = await Promise.all([
    createPlayer(site),
    runCli('new.json', 'wallet', 'new', '--json'),
  ]);
  const { public_key: publicKey } = JSON.parse(output) as { public_key: string };
  const { index } = await createRecord(site.devnet, 0, {
    type: 'create_account',
    publicKey,
    amount: 77n,
  });
  await player.page.goto('/keys');
  await player.chooseFile(
    'Wallet file',
    await Object.assign(Wallet.generate(), { account: 5 }).exportFile(),
  );
  await player.clickButton('Import the wallet');
  await player.expectContent('belongs to another chain or account');
  await player.chooseFile(
    'Wallet file',
    await readFile(join(site.devnet.directory, 'new.json'), 'utf8'),
  );
  await player.submitForm('Import the wallet', { 'Wallet file password': PASSWORD });
  await player.expectContent(`account ${index} (you)`, '77 coins');
  await player.page.goto('/keys');
  await player.clickButton(`Switch to account ${player.account}`);
  await player.expectSection('Balance', '100,000 coins');
});

/** Creates a file with the download form of the section with `title`. */
async function downloadRecoveryFile(visitor: Visitor, title: string, submitLabel: string) {
  for (const [label, value] of Object.entries(NEW_PASSWORD_VALUES))
    await visitor.getSection(title).getByLabel(label, { exact: true }).fill(value);
  return visitor.downloadFile(submitLabel);
}

/** Recovers `account` with the recovery `file`, and returns the file that replaces it. */
async function recoverAccount(visitor: Visitor, account: number, file: string) {
  await visitor.page.goto('/keys');
  const newFile = await downloadRecoveryFile(
    visitor,
    'Recover an account',
    'Download a replacement file',
  );
  await visitor.chooseFile('Recovery file', file);
  await visitor.chooseFile('Replacement file', newFile);
  await executeForm(visitor, `Recover account ${account}`, 'Recover the account', {
    'Recovery file password': PASSWORD,
    'Replacement file password': PASSWORD,
  });
  await visitor.expectContent(`account ${account} (you)`, 'Key changed in');
  await sendCoins(visitor, 5);
  return newFile;
}

test('a recovery works in another browser and in the one that lost its key, and revokes earlier ones', async () => {
  const [player, successor, client] = await Promise.all([
    createPlayer(site, PHONE),
    Visitor.create(site),
    connectClient(site.devnet),
  ]);
  const { account } = player;
  await player.page.goto('/keys');
  const file = await downloadRecoveryFile(player, 'Recovery key', 'Download a recovery file');
  await player.chooseFile('New recovery file', file);
  await executeForm(player, 'Set the recovery key', 'Set the recovery key', {
    'New recovery file password': PASSWORD,
  });
  await player.expectSection('Recovery key', 'Yours is', 'Current recovery file');
  await player.checkPage('keys');
  await player.clickButton('Change the key');
  await expectText(getConfirmation(player), 'A recovery that was signed earlier can still replace');
  await player.clickButton('Cancel');
  const abandonedWallet = Wallet.generate();
  const delayedRecovery = await client.signOperation(
    deriveSigner(site.devnet, 0),
    { type: 'recover_account', account, publicKey: abandonedWallet.publicKey },
    {
      cosigners: [await Wallet.importFile(file, PASSWORD), abandonedWallet],
      recoveryVersions: [
        { account, version: (await client.getKeyHistory(account)).value.recoveryVersion },
      ],
      validForMs: 3_600_000,
    },
  );

  const newFile = await recoverAccount(successor, account, file);
  expect(await client.sendTransaction(delayedRecovery)).toMatchObject({
    failure: 'version_conflict',
  });
  await player.page.goto('/wallet');
  await player.expectContent('This account has another key now');
  await recoverAccount(player, account, newFile);
});

test('a recovery needs no coins of an account that a thief has emptied without changing its key', async () => {
  const [wallet, recoveryWallet] = [Wallet.generate(), Wallet.generate()];
  const creation = { type: 'create_account', publicKey: wallet.publicKey, amount: 1000n } as const;
  const { index: account } = await createRecord(site.devnet, 0, creation);
  wallet.account = account;
  const [visitor, client] = await Promise.all([Visitor.create(site), connectClient(site.devnet)]);
  const applyOperation = async (operation: Operation) =>
    expect(
      (
        await client.executeOperation(
          wallet.createSigner(),
          operation,
          await readVersions(client, [{ signer: wallet, operation }]),
        )
      ).status,
    ).toBe('applied');
  await applyOperation({ type: 'set_recovery_key', recoveryKey: recoveryWallet.publicKey });
  const { balance } = (await client.getAccount(account)).value;
  await applyOperation({ type: 'transfer', recipient: 0, amount: balance - 10n });
  await visitor.page.goto('/keys');
  await visitor.chooseFile('Wallet file', await wallet.exportFile());
  await visitor.clickButton('Import the wallet');
  await visitor.expectContent(`account ${account} (you)`);
  await recoverAccount(visitor, account, await recoveryWallet.exportFile(PASSWORD));
});

test('the checked rows of a statement replace false ones, and name a purchase', async () => {
  const [player] = await Promise.all([
    createPlayer(site),
    applyOperations(site.devnet, 9, [{ type: 'list_item', item: 9, price: 50n }]),
  ]);
  await player.page.goto('/item/9');
  await executeForm(player, 'Buy item', 'Buy for 50 coins');
  // Only the page that is displayed has this limit.
  await player.page.route(/statement\?.*limit=24(&|$)/, async (route) => {
    const response = await route.fetch();
    const body = (await response.text()).replace('"amount":"100000"', '"amount":"900000"');
    await route.fulfill({ response, body });
  });
  await player.page.goto('/wallet?list=statement');
  await player.expectSection(
    'Items and activity',
    '+900,000',
    'Item purchase, item 9, paid to account 9',
  );
  await player.clickButton('Check the sum');
  await player.expectSection('Items and activity', 'The sum is correct', '+100,000');
  expect(await player.getSection('Items and activity').innerText()).not.toContain('900,000');
  await executeForm(player, 'Mint', 'Mint', { 'Item name': 'Ring' });
  await player.expectSection('Items and activity', /Fee Mint .?Ring/, 'The total of 3 rows');
});
