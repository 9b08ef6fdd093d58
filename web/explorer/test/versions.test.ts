/** No delayed listing or offer of a visitor undoes a later decision. */

import { decodeTransaction, type Operation, type Transaction, Wallet } from '@dervanta/sdk';
import { expect, test } from 'vitest';

import { expectText, PHONE, registerSite, Visitor } from './support/browser.js';
import {
  applyOperations,
  connectClient,
  createWallet,
  deriveSigner,
  readVersions,
} from './support/ledger.js';
import {
  createPlayer,
  executeForm,
  getActivity,
  getAddress,
  getConfirmation,
} from './support/player.js';

const VERSION_CONFLICT = { status: 'failed', failure: 'version_conflict' };

const site = registerSite();

/** Returns a player on the page of the genesis `item`, which it owns. */
async function createOwner(item: number) {
  const player = await createPlayer(site, PHONE);
  await applyOperations(site.devnet, item, [
    { type: 'transfer_item', item, recipient: player.account },
  ]);
  await player.page.goto(`/item/${item}`);
  return player;
}

/**
 * Fails every submission of `player`, and passes its transactions to `onTransaction`. A route would
 * let through a request that the page starts while it unloads.
 */
async function blockSubmissions(
  { page }: Visitor,
  onTransaction?: (transaction: Transaction) => void,
) {
  await page.exposeFunction('reportSubmission', (body: string) => {
    for (const hex of (JSON.parse(body) as { transactions: string[] }).transactions)
      onTransaction?.(decodeTransaction(hex));
  });
  await page.addInitScript(() => {
    const scope = globalThis as typeof globalThis & { reportSubmission(body: unknown): void };
    const sendRequest = fetch.bind(globalThis);
    scope.fetch = (input, options) => {
      if (!(input instanceof URL) || input.pathname !== '/v1/transactions')
        return sendRequest(input, options);
      scope.reportSubmission(options?.body);
      return Promise.reject(new TypeError('the test blocks submissions'));
    };
  });
  await page.reload();
}

test.each([
  ['before', 1],
  ['after', 2],
])('a cancellation after a reload revokes a listing that arrives %s it', async (order, item) => {
  const [player, client] = await Promise.all([createOwner(item), connectClient(site.devnet)]);
  const transactions = new Map<string, Transaction>();
  player.allowsFailedRequests = true;
  await blockSubmissions(player, (sent) => transactions.set(sent.body.operation.type, sent));
  for (const [index, label] of ['List for sale', 'Cancel the listing'].entries()) {
    await player.submitForm(label, { Price: 1 });
    await player.clickButton('Confirm');
    await expect.poll(() => transactions.size, { timeout: 45_000 }).toBe(index + 1);
    await player.page.reload();
  }
  const [arrivals, results] = [[...transactions.values()], [] as unknown[]];
  for (const transaction of order === 'before' ? arrivals : arrivals.toReversed())
    results.push(await client.sendTransaction(transaction));
  const applied = { status: 'applied' };
  expect(results).toMatchObject([applied, order === 'before' ? applied : VERSION_CONFLICT]);
  expect((await client.getItem(item)).value.price).toBeNull();
});

test('an item has no more pending listings than a cancellation can revoke', async () => {
  const player = await createOwner(6);
  player.allowsFailedRequests = true;
  await blockSubmissions(player);
  for (const price of [1, 2, 3]) {
    await player.submitForm(price === 1 ? 'List for sale' : 'Change the price', {
      Price: price,
    });
    await player.clickButton('Confirm');
    await expectText(getActivity(player), `List item 6 for ${price} coin`);
    await player.page.reload();
  }
  await player.submitForm('Change the price', { Price: 4 });
  await player.expectSection('Sell', '3 listings of this item are pending');
});

test('a confirmation names the listing that it ends, and is outdated by a later one', async () => {
  const player = await createOwner(3);
  await executeForm(player, 'List item', 'List for sale', { Price: 70 });
  await player.submitForm('Change the price', { Price: 1 });
  await expectText(getConfirmation(player), 'This ends the listing of item 3 for 70 coins');
  const page = await player.page.context().newPage();
  await page.goto('/item/3');
  await page.getByLabel('Price').fill('900');
  await page.keyboard.press('Enter');
  await page.getByRole('button', { name: 'Confirm' }).click();
  await expectText(getActivity({ page }), 'Final List item 3 for 900 coins');
  await expectText(getConfirmation(player), /This would fail now Item 3 .* Cancel$/);
});

test.each([
  ['is withdrawn', 4],
  ['loses its item, which then returns', 5],
])('a swap offer that %s never executes', async (event, item) => {
  const [player, client] = await Promise.all([createOwner(item), connectClient(site.devnet)]);
  const { page, account } = player;
  await page.goto('/swap');
  await player.submitForm('Show their items', { 'Other player’s address': getAddress(site, item) });
  for (const id of [item, item + 100])
    await page.getByRole('checkbox', { name: `Item ${id} by` }).check();
  await player.clickButton('Create the offer');
  await player.clickButton('Confirm');
  await player.expectContent('Pass it on', 'Withdraw the offer');
  const link = new URL(page.url());
  if (event === 'is withdrawn') {
    await page.goto('/wallet');
    await player.expectSection('Requests that you signed', 'Withdraw the offer');
    await player.checkPage('wallet-offer');
    await executeForm(player, 'Cancel any listing or signed swap', 'Withdraw the offer');
  } else {
    await page.goto(`/item/${item}`);
    await executeForm(player, 'Transfer item', 'Transfer the item', {
      'Recipient address': getAddress(site, item),
    });
    await applyOperations(site.devnet, item, [{ type: 'transfer_item', item, recipient: account }]);
  }
  await page.goto(link.href);
  await player.expectContent(
    event === 'is withdrawn' ? 'The request is withdrawn' : 'cannot execute',
    'can move nothing',
    'you pay its fee of at most',
  );
  await player.checkPage('sign-withdrawn');
  const offer = decodeTransaction(link.searchParams.get('transaction') ?? '');
  const signed = await deriveSigner(site.devnet, item).signTransaction(client.chainId, offer);
  expect(await client.sendTransaction(signed)).toMatchObject(VERSION_CONFLICT);
  await expectText(getActivity(player), /Failed Transfer item .* Fee: \d+ coins/);
  await player.expectContent(`It was paid by account ${account}`);
});

test('a swap can be withdrawn in another browser, and is not listed for another account', async () => {
  const [{ visitor, account, walletFile }, otherVisitor] = await Promise.all([
    createSharedAccount(),
    Visitor.create(site),
  ]);
  await applyOperations(site.devnet, 11, [{ type: 'transfer_item', item: 11, recipient: account }]);
  await visitor.page.goto('/swap');
  await visitor.submitForm('Show their items', { 'Other player’s address': getAddress(site, 11) });
  for (const id of [11, 111])
    await visitor.page.getByRole('checkbox', { name: `Item ${id} by` }).check();
  await visitor.clickButton('Create the offer');
  await visitor.clickButton('Confirm');
  await visitor.expectContent('Pass it on');
  const link = visitor.page.url();

  await importWallet(visitor, await (await createWallet(site.devnet)).exportFile());
  expect(await visitor.getSection('Requests that you signed').count()).toBe(0);
  await importWallet(otherVisitor, walletFile);
  await otherVisitor.page.goto(link);
  await executeForm(otherVisitor, 'Cancel any listing', 'Withdraw the offer');
  await otherVisitor.expectContent('The request is withdrawn');
});

async function importWallet(visitor: Visitor, walletFile: string): Promise<void> {
  await visitor.page.goto('/keys');
  await visitor.chooseFile('Wallet file', walletFile);
  await visitor.clickButton('Import the wallet');
  await visitor.expectSection('Balance', 'Verified');
}

/** Returns a visitor whose wallet another device also uses, through `applyOperation`. */
async function createSharedAccount() {
  const [visitor, wallet, client] = await Promise.all([
    Visitor.create(site, PHONE),
    createWallet(site.devnet),
    connectClient(site.devnet),
  ]);
  const signer = wallet.createSigner();
  const walletFile = await wallet.exportFile();
  await importWallet(visitor, walletFile);
  await visitor.expectContent(`account ${signer.account} (you)`);
  async function applyOperation(operation: Operation, cosigners: Wallet[] = []) {
    const versions = await readVersions(client, [{ signer, operation }]);
    const result = await client.executeOperation(signer, operation, { ...versions, cosigners });
    expect(result.status).toBe('applied');
  }
  return { visitor, client, account: signer.account, walletFile, applyOperation };
}

/** Runs `changeRecord` at `moment`, and expects the open confirmation's transaction not to apply. */
async function expectConflict(
  visitor: Visitor,
  moment: string,
  confirmLabel: string,
  changeRecord: () => Promise<void>,
) {
  await expectText(getConfirmation(visitor), confirmLabel);
  if (moment === 'before') {
    await changeRecord();
    await expectText(getConfirmation(visitor), /This would fail now .* Cancel$/);
  } else {
    let change: Promise<void> | undefined;
    visitor.allowsFailedRequests = true;
    await visitor.page.route('**/v1/transactions', async (route) => {
      await (change ??= changeRecord());
      await route.continue();
    });
    await visitor.clickButton(confirmLabel);
    await expectText(getActivity(visitor), /Failed .* changed/);
  }
  await visitor.checkPage(`conflict-${moment}-signing`);
}

test.each([
  ['burn', 'before', 7],
  ['burn', 'after', 8],
  ['prize', 'before', 9],
  ['prize', 'after', 10],
])('a %s does not undo a listing that applies %s its signing', async (action, moment, item) => {
  const { visitor, client, account, applyOperation } = await createSharedAccount();
  await applyOperations(site.devnet, item, [{ type: 'transfer_item', item, recipient: account }]);
  const isBurn = action === 'burn';
  await visitor.page.goto(isBurn ? `/item/${item}` : '/draws/new');
  if (isBurn) await visitor.clickButton('Burn the item');
  else {
    await visitor.page.getByRole('checkbox', { name: `Item ${item} by` }).check();
    await visitor.submitForm('Create the draw', { 'Draw name': 'Sword draw' });
  }
  await expectConflict(visitor, moment, isBurn ? 'Destroy it' : 'Confirm', () =>
    applyOperation({ type: 'list_item', item, price: 900n }),
  );
  expect((await client.getItem(item)).value).toMatchObject({
    owner: { type: 'account', id: account },
    price: 900n,
  });
});

test.each(['before', 'after'])(
  'a recovery fails if its key is set again %s its signing, and the account stays usable',
  async (moment) => {
    const { visitor, account, applyOperation } = await createSharedAccount();
    const recoveryWallet = Wallet.generate();
    const operation = { type: 'set_recovery_key', recoveryKey: recoveryWallet.publicKey } as const;
    await applyOperation(operation);
    await visitor.page.goto('/keys');
    await visitor.chooseFile('Recovery file', await recoveryWallet.exportFile());
    await visitor.chooseFile('Replacement file', await Wallet.generate().exportFile());
    await visitor.clickButton('Recover the account');
    await expectConflict(visitor, moment, 'Confirm', () =>
      applyOperation(operation, [recoveryWallet]),
    );
    await applyOperation({ type: 'transfer', recipient: 0, amount: 1n });
    // The account that the faucet created for the fee has not become the active one.
    await visitor.page.goto('/wallet');
    await visitor.expectContent(`holds the key of account ${account} (you)`);
  },
);
