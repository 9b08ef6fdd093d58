/** What the browser keeps across crashes, reloads and releases. */

import { mkdtemp, readFile, rm } from 'node:fs/promises';
import { tmpdir } from 'node:os';
import { join } from 'node:path';

import { computeTransactionId, Wallet } from '@dervanta/sdk';
import { chromium } from 'playwright-core';
import { assert, expect, onTestFinished, test } from 'vitest';

import { formatValue } from '../src/wallet/submission-store.js';
import {
  ACTION_TIMEOUT_MS,
  expectText,
  getLaunchOptions,
  registerSite,
  Visitor,
} from './support/browser.js';
import { connectClient, createWallet } from './support/ledger.js';
import {
  createPlayer,
  executeForm,
  expectReceipt,
  getActivity,
  getAddress,
} from './support/player.js';

/** Chromium lists short-lived utility processes too, which may have exited. */
function signalProcess(id: number, signal: string): void {
  try {
    process.kill(id, signal);
  } catch (error) {
    if ((error as NodeJS.ErrnoException).code !== 'ESRCH') throw error;
  }
}

const site = registerSite();

test('a key change is sent only after strict commits of its key and its transaction', async () => {
  const player = await createPlayer(site);
  await player.page.addInitScript(() => {
    const events: string[] = [];
    Object.assign(globalThis, { events });
    const { put } = Object.getOwnPropertyDescriptors(IDBObjectStore.prototype);
    IDBObjectStore.prototype.put = function (...parameters) {
      const { transaction } = this;
      const event = `${transaction.db.name.split('/')[1]} ${transaction.durability}`;
      transaction.addEventListener('complete', () => events.push(event));
      return put.value?.apply(this, parameters) as IDBRequest<IDBValidKey>;
    };
    const originalFetch = fetch;
    globalThis.fetch = (input, options) => {
      if (input instanceof URL && input.pathname === '/v1/transactions') events.push('send');
      return originalFetch(input, options);
    };
  });
  await player.page.goto('/keys');
  await executeForm(player, 'Change the account’s key', 'Change the key');
  const events = await player.page.evaluate(
    () => (globalThis as unknown as { events: string[] }).events,
  );
  expect(events.slice(0, 3)).toEqual(['wallet strict', 'outbox strict', 'send']);
});

test('nothing is sent if the new key cannot be stored', async () => {
  const player = await createPlayer(site);
  await player.page.goto('/keys');
  await player.clickButton('Change the key');
  await player.page.evaluate(() => {
    IDBObjectStore.prototype.put = function () {
      this.transaction.abort();
      return {} as IDBRequest<IDBValidKey>;
    };
  });
  await player.clickButton('Confirm');
  await player.expectSection('Change the key', 'storage failed');
  expect(await getActivity(player).innerText()).toBe('');
});

test('the wallets and the outbox of the previous release move out of localStorage', async () => {
  const { chainId } = site.devnet;
  const [visitor, client, wallet, otherWallet] = await Promise.all([
    Visitor.create(site),
    connectClient(site.devnet),
    createWallet(site.devnet),
    createWallet(site.devnet),
  ]);
  const payment = { type: 'transfer', recipient: 0, amount: 7n } as const;
  const transaction = await client.signOperation(wallet.createSigner(), payment);
  const id = computeTransactionId(chainId, transaction.body);
  const submission = {
    id,
    sequence: 1,
    transaction,
    outcome: { status: 'unknown' },
    isDismissed: false,
  };
  const entries = {
    [`dervanta/wallet/${chainId}`]: await wallet.exportFile(),
    [`dervanta/wallet/${chainId}/${otherWallet.account}/${otherWallet.publicKey}`]:
      await otherWallet.exportFile(),
    [`dervanta/outbox/v2/${chainId}/${id}`]: formatValue(submission),
  };
  await visitor.page.goto('/');
  await visitor.page.evaluate((entries) => void Object.assign(localStorage, entries), entries);
  await visitor.page.goto('/wallet');
  await visitor.expectContent(`account ${wallet.account} (you)`, '992 coins');
  await expectReceipt(visitor, 'Send 7 coins');
  expect(await visitor.page.evaluate(() => Object.keys(localStorage).join())).not.toMatch(
    /wallet|outbox/,
  );
  await visitor.page.goto('/keys');
  await visitor.clickButton(`Switch to account ${otherWallet.account}`);
  await visitor.expectContent(`account ${otherWallet.account} (you)`);
});

test('a wallet of the chain before a relaunch is used if it has its account’s key', async () => {
  const [visitor, wallet] = await Promise.all([Visitor.create(site), createWallet(site.devnet)]);
  const foreignWallet = Object.assign(Wallet.generate(), { account: 0 });
  const entries = {
    [`dervanta/wallet/${'11'.repeat(32)}`]: await foreignWallet.exportFile(),
    [`dervanta/wallet/${'22'.repeat(32)}`]: await wallet.exportFile(),
  };
  await visitor.page.goto('/');
  await visitor.page.evaluate((entries) => void Object.assign(localStorage, entries), entries);
  await visitor.page.goto('/wallet');
  await visitor.expectContent(`account ${wallet.account} (you)`, '1,000 coins');
  await visitor.page.goto('/keys');
  await visitor.expectContent('Export the wallet');
  expect(await visitor.page.getByText('Switch to account').count()).toBe(0);
});

test('the account of an interrupted faucet request is found without the faucet', async () => {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  let account = NaN;
  await visitor.page.route('**/faucet', async (route) => {
    ({ account } = (await (await route.fetch()).json()) as { account: number });
    await route.abort();
  });
  await visitor.page.goto('/wallet');
  await visitor.clickButton('Get free coins');
  await visitor.expectContent('the coins may still arrive');
  const { height } = await (await connectClient(site.devnet)).getState();
  await (await connectClient(site.devnet)).waitForBeacon(height + 2);
  await visitor.page.reload();
  await visitor.expectContent(`account ${account} (you)`, '100,000 coins');
});

test('a wallet is not exported while its key change is pending', async () => {
  const player = await createPlayer(site);
  player.allowsFailedRequests = true;
  await player.page.route('**/v1/transactions', (route) => route.abort());
  await player.page.goto('/keys');
  await player.clickButton('Change the key');
  await player.clickButton('Confirm');
  await expectText(getActivity(player), 'Change the account’s key');
  for (const label of ['New password', 'Repeat the password'])
    await player.getSection('Export the wallet').getByLabel(label).fill('secret');
  await player.clickButton('Download the wallet file');
  await player.expectSection('Export the wallet', 'A key change is pending');
});

test('a payment that nodes refuse stays in the outbox, and executes once they accept it', async () => {
  const player = await createPlayer(site);
  player.allowsFailedRequests = true;
  await player.page.route('**/v1/transactions', (route) =>
    route.fulfill({
      status: 400,
      headers: { 'access-control-allow-origin': '*' },
      json: { code: 'insufficient_fee', message: '', height: 10 ** 9 },
    }),
  );
  await player.submitForm('Send', { 'Recipient address': getAddress(site, 0), Amount: 5 });
  await player.clickButton('Confirm');
  await expectText(getActivity(player), 'does not cover the fee. It may still execute');
  await player.page.unrouteAll();
  await expectReceipt(player, 'Send 5 coins');
});

test('a reload rejects a true state from before the last receipt', async () => {
  const player = await createPlayer(site);
  const { height } = await (await connectClient(site.devnet)).getState();
  const path = `/v1/accounts/${player.account}`;
  const response = await fetch(
    `${site.devnet.endpoints[0]}${path}?proof=true&min_height=${height}`,
  );
  const oldText = await response.text();
  await executeForm(player, 'Send 5 coins', 'Send', {
    'Recipient address': getAddress(site, 0),
    Amount: 5,
  });
  const receiptHeight = Number(/block (\d+)/.exec(await getActivity(player).innerText())?.[1]);
  await player.page.goto('about:blank');
  const minHeights: number[] = [];
  // No state arrives before the first answer about the account.
  await player.page.route('**/v1/state?*', async (route) => {
    await expect.poll(() => minHeights.length, { timeout: 45_000 }).toBeGreaterThan(0);
    await route.continue();
  });
  await player.page.route(`**${path}?*`, (route) => {
    const minHeight = Number(new URL(route.request().url()).searchParams.get('min_height'));
    const headers = { 'access-control-allow-origin': '*' };
    return minHeights.push(minHeight) === 1
      ? route.fulfill({ headers, body: oldText })
      : route.continue();
  });
  await player.page.goto('/wallet');
  await player.expectSection('Balance', '99,994 coins');
  expect(Math.min(...minHeights)).toBeGreaterThanOrEqual(receiptHeight);
});

test('a stored height is replaced after the chain has resumed from an earlier copy', async () => {
  const visitor = await Visitor.create(site);
  const { page } = visitor;
  visitor.allowsFailedRequests = true;
  const key = `dervanta/height/${site.devnet.chainId}`;
  await page.goto('/item/1');
  await expect
    .poll(() => page.evaluate((key) => localStorage.getItem(key), key), { timeout: 45_000 })
    .not.toBeNull();
  await page.goto('/config.json');
  await page.evaluate(
    (key) =>
      localStorage.setItem(key, (localStorage.getItem(key) ?? '').replace(/^\d+/, '1000000')),
    key,
  );
  await page.goto('/item/1');
  await visitor.expectContent('Item type 1');
});

test('an export that starts in the first seconds of a pause succeeds', async () => {
  const player = await createPlayer(site);
  const { page, account } = player;
  player.allowsFailedRequests = true;
  await page.goto('/keys');
  await expectText(page.getByRole('main'), 'You have none');
  for (const label of ['New password', 'Repeat the password'])
    await page.getByLabel(label, { exact: true }).first().fill('secret');
  await page.route(/\/v1\/(state|events|diagnosis)/, (route) => route.abort());
  // This error ends a read at once, before the monitor detects the stall.
  await page.route(`**/v1/accounts/${account}?*`, (route) =>
    route.request().url().includes('allow_stale=true')
      ? route.continue()
      : route.fulfill({
          status: 400,
          headers: { 'access-control-allow-origin': '*' },
          json: { code: 'invalid_request', message: 'no current state', height: 0 },
        }),
  );
  // This ends the open event stream.
  await page.evaluate(() => window.stop());
  const [download] = await Promise.all([
    page.waitForEvent('download'),
    page.getByRole('button', { name: 'Download the wallet file' }).click(),
  ]);
  const wallet = await Wallet.importFile(await readFile(await download.path(), 'utf8'), 'secret');
  expect(wallet.account).toBe(account);
});

test('a tab whose node lags behind a key change exports the new key', async () => {
  const [player, client] = await Promise.all([createPlayer(site), connectClient(site.devnet)]);
  const path = `/v1/accounts/${player.account}`;
  const secondTab = await player.page.context().newPage();
  // The tab verifies no later state than that of `oldText`.
  await secondTab.route(/\/v1\/(state|events)/, (route) => route.abort());
  let oldText: string | undefined;
  let staleAnswerCount = Infinity;
  await secondTab.route(`**${path}?*`, async (route) => {
    const response = await route.fetch().catch(() => undefined);
    if (!response?.ok()) return route.abort();
    const text = await response.text();
    oldText ??= text;
    return route.fulfill({ response, body: staleAnswerCount-- > 0 ? oldText : text });
  });
  await secondTab.goto('/keys');
  await expectText(secondTab.getByRole('main'), 'You have none');
  for (const label of ['New password', 'Repeat the password'])
    await secondTab.getByLabel(label, { exact: true }).first().fill('secret');
  await player.page.goto('/keys');
  await executeForm(player, 'Change the account’s key', 'Change the key');

  staleAnswerCount = 1;
  const [download] = await Promise.all([
    secondTab.waitForEvent('download'),
    secondTab.getByRole('button', { name: 'Download the wallet file' }).click(),
  ]);
  await secondTab.unrouteAll({ behavior: 'ignoreErrors' });
  const wallet = await Wallet.importFile(await readFile(await download.path(), 'utf8'), 'secret');
  expect((await client.getWalletAccount(wallet)).value.keyChange?.height).toBeGreaterThan(0);
});

test('a pending payment survives a killed browser, shows while no node answers, and executes once', async () => {
  const directory = await mkdtemp(join(tmpdir(), 'dervanta-profile-'));
  onTestFinished(() => rm(directory, { recursive: true }));
  async function openWallet(blockedPattern: string) {
    const context = await chromium.launchPersistentContext(directory, {
      ...getLaunchOptions(),
      baseURL: site.url,
    });
    onTestFinished(() => context.close());
    context.setDefaultTimeout(ACTION_TIMEOUT_MS);
    const page = await context.newPage();
    await page.route(blockedPattern, (route) => route.abort());
    await page.goto('/wallet');
    return page;
  }
  let page = await openWallet('**/v1/transactions');
  await page.getByRole('button', { name: 'Get free coins' }).click();
  await page.getByLabel('Recipient address').fill(getAddress(site, 0));
  await page.getByLabel('Amount').fill('1000');
  await page.keyboard.press('Enter');
  const session = await page.context().browser()?.newBrowserCDPSession();
  assert(session);
  const { processInfo } = await session.send('SystemInfo.getProcessInfo');
  await Promise.all([
    page.waitForRequest('**/v1/transactions'),
    page.getByRole('button', { name: 'Confirm' }).click(),
  ]);
  const closed = page.context().waitForEvent('close');
  for (const signal of ['SIGSTOP', 'SIGKILL'])
    for (const { id } of processInfo.toReversed()) signalProcess(id, signal);
  await closed;

  page = await openWallet('**/v1/**');
  await expectText(page.getByRole('main'), 'No node answers');
  await expectText(getActivity({ page }), 'No receipt yet Send 1,000 coins to account 0');
  await page.unrouteAll();
  await expectText(getActivity({ page }), 'Final Send 1,000 coins');
  await expectText(page.getByRole('banner'), '98,999 coins');
});
