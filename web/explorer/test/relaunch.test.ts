/** What the explorer says about links, submissions and tickets of the chain before a relaunch. */

import { computeTransactionId, encodeTransaction, type Transaction, Wallet } from '@dervanta/sdk';
import { expect, test, vi } from 'vitest';

import { fetchReportedPurchases } from '../src/pages/draw-tickets.js';
import { formatValue } from '../src/wallet/submission-store.js';
import { expectText, PHONE, registerSite, Visitor } from './support/browser.js';
import {
  applyOperations,
  connectClient,
  createRecord,
  createWallet,
  defineDraw,
  deriveSigner,
} from './support/ledger.js';
import { getActivity, getAddress, getConfirmation, getRequestPath } from './support/player.js';

const PREVIOUS_CHAIN_ID = '22'.repeat(32);
const PAYMENT = { type: 'transfer', recipient: 2, amount: 7n } as const;

const site = registerSite();

/** Returns the `localStorage` entries of `wallet` and of one submission on the chain `chainId`. */
async function createEntries(
  chainId: string,
  wallet: Wallet,
  transaction: Transaction,
  status: string,
) {
  const id = computeTransactionId(chainId, transaction.body);
  return {
    [`dervanta/wallet/${chainId}`]: await wallet.exportFile(),
    [`dervanta/outbox/v2/${chainId}/${id}`]: formatValue({
      id,
      sequence: 1,
      transaction,
      outcome: { status },
      isDismissed: false,
    }),
  };
}

/** Returns a visitor with `entries` in `localStorage`, once the explorer has adopted a wallet. */
async function createVisitor(entries: Record<string, string>): Promise<Visitor> {
  const visitor = await Visitor.create(site, PHONE);
  await visitor.page.goto('/');
  await visitor.page.evaluate((entries) => void Object.assign(localStorage, entries), entries);
  await visitor.page.goto('/wallet');
  await visitor.expectContent('(you)', '1,000 coins');
  return visitor;
}

async function createUnsignedPayment() {
  const [client, wallet] = await Promise.all([
    connectClient(site.devnet),
    createWallet(site.devnet),
  ]);
  const steps = [{ signer: wallet.createSigner().account, operation: PAYMENT }];
  return { wallet, transaction: await client.signGroup(steps, { validForMs: 3_600_000 }) };
}

test('a wallet of the previous chain is adopted once a node proves its account', async () => {
  const [visitor, wallet] = await Promise.all([Visitor.create(site), createWallet(site.devnet)]);
  const { page } = visitor;
  visitor.allowsFailedRequests = true;
  await page.goto('/');
  const entries = { [`dervanta/wallet/${PREVIOUS_CHAIN_ID}`]: await wallet.exportFile() };
  await page.evaluate((entries) => void Object.assign(localStorage, entries), entries);
  // With one endpoint, a read fails after 6 requests.
  await visitor.overrideConfig({ endpoints: site.devnet.endpoints.slice(0, 1) });
  let requestCount = 0;
  await page.route(`**/v1/accounts/${wallet.account}*`, (route) =>
    ++requestCount > 6 ? route.continue() : route.abort(),
  );
  await page.goto('/wallet');
  await visitor.expectContent('(you)', '1,000 coins');
});

test('no other wallet becomes active while the previous one is unproven', async () => {
  const [visitor, wallet, otherWallet] = await Promise.all([
    Visitor.create(site),
    createWallet(site.devnet),
    createWallet(site.devnet),
  ]);
  const { page } = visitor;
  visitor.allowsFailedRequests = true;
  await page.goto('/');
  const key = `dervanta/wallet/${PREVIOUS_CHAIN_ID}`;
  await page.evaluate((entries) => void Object.assign(localStorage, entries), {
    [key]: await wallet.exportFile(),
    [`${key}/${otherWallet.account}/${otherWallet.publicKey}`]: await otherWallet.exportFile(),
  });
  const pattern = new RegExp(`/v1/accounts/${wallet.account}\\b`);
  await page.route(pattern, (route) => route.abort());
  await page.goto('/wallet');
  await visitor.clickButton('Get free coins');
  await visitor.expectContent('a wallet of an earlier chain');
  await page.unroute(pattern);
  await visitor.expectContent(getAddress(site, wallet.createSigner().account), '1,000 coins');
});

test('the active wallet of the newest earlier chain stays active', async () => {
  const [oldWallet, wallet] = await Promise.all([
    createWallet(site.devnet),
    createWallet(site.devnet),
  ]);
  const oldChainId = '11'.repeat(32);
  const visitor = await createVisitor({
    [`dervanta/wallet/${oldChainId}`]: await oldWallet.exportFile(),
    [`dervanta/height/${oldChainId}`]: '900 1000',
    [`dervanta/wallet/${PREVIOUS_CHAIN_ID}`]: await wallet.exportFile(),
    [`dervanta/height/${PREVIOUS_CHAIN_ID}`]: '5 2000',
    [`dervanta/wallet/${'33'.repeat(32)}`]: await oldWallet.exportFile(),
  });
  await visitor.expectContent(getAddress(site, wallet.createSigner().account));
});

test('the active account stays active if its key changed just before the relaunch', async () => {
  const wallets = await Promise.all([createWallet(site.devnet), createWallet(site.devnet)]);
  const key = `dervanta/wallet/${PREVIOUS_CHAIN_ID}`;
  const entries: Record<string, string> = {};
  for (const wallet of wallets)
    entries[`${key}/${wallet.account}/${wallet.publicKey}`] = await wallet.exportFile();
  for (const wallet of wallets) {
    const { account } = wallet.createSigner();
    const replacedWallet = Object.assign(Wallet.generate(), { account });
    const visitor = await createVisitor({ ...entries, [key]: await replacedWallet.exportFile() });
    await visitor.expectContent(getAddress(site, account));
  }
});

test('an open tab reports that the site now serves another chain', async () => {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  // Without a faucet, no configured URL has the site's own origin.
  const fields = { faucet_url: null, checkpoint_url: null };
  await visitor.overrideConfig(fields);
  await visitor.page.goto('/');
  await visitor.expectSection('Ledger', 'Verified');
  await visitor.page.route('**/v1/**', (route) => route.abort());
  await visitor.expectSection('Network status', 'No node answers');
  await visitor.overrideConfig({ ...fields, chain_id: '33'.repeat(32) });
  await visitor.expectSection('Network status', 'This site now serves another chain');
  expect(await visitor.getSection('Network status').innerText()).not.toContain('No node');
  await Promise.all([visitor.page.waitForEvent('load'), visitor.clickButton('Reload the page')]);
  // The startup page cannot connect to that chain, and reloads itself at the next change.
  await visitor.expectContent('No node answers');
  await visitor.page.unroute('**/v1/**');
  await visitor.overrideConfig({});
  await visitor.expectSection('Ledger', 'Verified');
});

test('a request is called expired only if its link or a signature names this chain', async () => {
  const { chainId } = site.devnet;
  const [visitor, client] = await Promise.all([Visitor.create(site), connectClient(site.devnet)]);
  const unsigned = await client.signGroup([{ signer: 1, operation: PAYMENT }], { expiry: 1 });
  const signer = deriveSigner(site.devnet, 1);
  for (const [transaction, prefix, message] of [
    [
      await signer.signTransaction(PREVIOUS_CHAIN_ID, unsigned),
      '',
      'may have executed before a relaunch',
    ],
    [await signer.signTransaction(chainId, unsigned), '', 'The request has expired'],
    [unsigned, '', 'may have executed before a relaunch'],
    [unsigned, `chain=${chainId}&`, 'The request has expired'],
    [unsigned, `chain=${PREVIOUS_CHAIN_ID}&`, 'belongs to another chain'],
  ] as const) {
    const link = new URL(`/sign?${prefix}transaction=${encodeTransaction(transaction)}`, site.url);
    await visitor.page.goto('/sign');
    await visitor.submitForm('Inspect the request', { 'Link or text': link.href });
    await visitor.expectContent(message);
    expect(visitor.page.url()).toBe(link.href);
  }
});

test.each(['pending', 'proposed'])(
  'a %s payment of the previous chain stays visible, and its repeat warns',
  async (status) => {
    const { wallet, transaction } = await createUnsignedPayment();
    const visitor = await createVisitor(
      await createEntries(PREVIOUS_CHAIN_ID, wallet, transaction, status),
    );
    await expectText(getActivity(visitor), 'Outcome unknown Send 7 coins');
    expect(await getActivity(visitor).textContent()).toContain(
      computeTransactionId(PREVIOUS_CHAIN_ID, transaction.body),
    );
    await visitor.checkPage('transaction-orphaned');
    await visitor.submitForm('Send', { 'Recipient address': getAddress(site, 2), Amount: 7 });
    await visitor.expectSection('Send coins', 'You already sent this');
    await visitor.clickButton('Dismiss');
    await expectText(getActivity(visitor), /^$/);
    await visitor.page.reload();
    await visitor.submitForm('Send', { 'Recipient address': getAddress(site, 2), Amount: 7 });
    await visitor.expectSection('Send coins', 'You already sent this');
    await expectText(getActivity(visitor), /^$/);
  },
);

test('an unsigned link that was paid on the previous chain warns of the repeat', async () => {
  const { wallet, transaction } = await createUnsignedPayment();
  const visitor = await createVisitor(
    await createEntries(PREVIOUS_CHAIN_ID, wallet, transaction, 'applied'),
  );
  await visitor.page.goto(getRequestPath(site, transaction));
  await visitor.expectContent('You already sent this');
});

test('an unsigned link without a chain is not payable', async () => {
  const { wallet, transaction } = await createUnsignedPayment();
  const visitor = await createVisitor({
    [`dervanta/wallet/${PREVIOUS_CHAIN_ID}`]: await wallet.exportFile(),
  });
  await visitor.page.goto(`/sign?transaction=${encodeTransaction(transaction)}`);
  await visitor.expectContent('The link names no chain');
  expect(await visitor.page.getByRole('main').locator('button, input').count()).toBe(0);
});

test('a payment on an unrelated chain is no repeat', async () => {
  const { wallet, transaction } = await createUnsignedPayment();
  const foreignWallet = Object.assign(Wallet.generate(), { account: wallet.account });
  const visitor = await createVisitor({
    ...(await createEntries('11'.repeat(32), foreignWallet, transaction, 'pending')),
    [`dervanta/wallet/${site.devnet.chainId}`]: await wallet.exportFile(),
  });
  await visitor.submitForm('Send', { 'Recipient address': getAddress(site, 2), Amount: 7 });
  expect(await getConfirmation(visitor).innerText()).not.toContain('You already sent this');
  expect(await getActivity(visitor).innerText()).toBe('');
});

test('a key that was replaced on the previous chain still approves purchases', async () => {
  const [client, wallet] = await Promise.all([
    connectClient(site.devnet),
    createWallet(site.devnet),
  ]);
  const replacedWallet = Object.assign(Wallet.generate(), { account: wallet.account });
  const { account, publicKey } = replacedWallet;
  const { index } = await createRecord(
    site.devnet,
    0,
    defineDraw({ rules: [{ type: 'admission_key', publicKey }] }),
  );
  const visitor = await createVisitor({
    [`dervanta/wallet/${PREVIOUS_CHAIN_ID}`]: await wallet.exportFile(),
    [`dervanta/wallet/${PREVIOUS_CHAIN_ID}/${account}/${publicKey}`]:
      await replacedWallet.exportFile(),
  });
  const purchase = await client.signOperation(
    deriveSigner(site.devnet, 2),
    { type: 'buy_tickets', draw: index, ticketCount: 1, total: 10n },
    { cosigners: [publicKey], validForMs: 3_600_000 },
  );
  await visitor.page.goto(`/sign?transaction=${encodeTransaction(purchase)}`);
  await visitor.page.getByLabel('I have checked').check();
  await visitor.clickButton('Sign and send');
  await visitor.expectContent('The request is complete');
});

test('the tickets of a draw in the genesis are found without the index', async () => {
  const client = await connectClient(site.devnet);
  const { index } = await createRecord(site.devnet, 0, defineDraw({}));
  const buyTickets = (account: number, ticketCount: number) =>
    applyOperations(site.devnet, account, [{ type: 'buy_tickets', draw: index, ticketCount }]);
  const pollPurchases = () =>
    expect.poll(async () => (await fetchReportedPurchases(client, index, 1)).purchases, {
      timeout: 45_000,
    });
  // After a relaunch, the genesis has the draw, and the index lacks its purchases.
  client.genesis.state.ledger.drawCount = index + 1;
  const emptyList = client.unverified.listAccountTickets(9);
  vi.spyOn(client.unverified, 'listAccountTickets').mockReturnValue(emptyList);
  await buyTickets(2, 3);
  await buyTickets(1, 5);
  const firstPurchase = { firstTicket: 3, ticketCount: 5 };
  await pollPurchases().toEqual([firstPurchase]);
  await pollPurchases().toEqual([firstPurchase]);
  await buyTickets(1, 2);
  await pollPurchases().toEqual([firstPurchase, { firstTicket: 8, ticketCount: 2 }]);
});
