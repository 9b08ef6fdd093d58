/** Visitors who have an account. */

import { encodeTransaction, formatAddress, type Transaction } from '@dervanta/sdk';

import { DESKTOP, expectText, type Site, type Viewport, Visitor } from './browser.js';

export function getAddress({ devnet }: Site, account: number): string {
  return formatAddress(devnet.chainId, account);
}

/** Returns the path of the link to the request `transaction`. */
export function getRequestPath({ devnet }: Site, transaction: Transaction): string {
  return `/sign?chain=${devnet.chainId}&transaction=${encodeTransaction(transaction)}`;
}

/** Returns a visitor whom the faucet has funded, on the wallet's page. */
export async function createPlayer(site: Site, viewport: Viewport = DESKTOP) {
  const visitor = await Visitor.create(site, viewport);
  await visitor.page.goto('/wallet');
  await visitor.clickButton('Get free coins');
  await visitor.expectSection('Balance', 'Verified', '100,000 coins');
  const link = await visitor.page.getByRole('link', { name: '(you)' }).innerText();
  return Object.assign(visitor, { account: Number(/\d+/.exec(link)?.[0]) });
}

export function getActivity({ page }: Pick<Visitor, 'page'>) {
  return page.getByRole('complementary', { name: 'Your transactions' });
}

export function getConfirmation({ page }: Pick<Visitor, 'page'>) {
  return page.getByRole('group', { name: 'Confirmation' });
}

/** Waits for the verified receipt of the operation with `summary`. */
export async function expectReceipt(visitor: Visitor, summary: string) {
  await expectText(
    getActivity(visitor),
    new RegExp(`Final ${summary}.* Receipt in block [\\d,]+ Verified`),
  );
}

/** Confirms the operation with `summary`, and waits for its receipt. */
export async function confirmTransaction(visitor: Visitor, summary: string, label = 'Confirm') {
  await visitor.clickButton(label);
  await expectReceipt(visitor, summary);
}

/** Submits a form, and performs {@link confirmTransaction}. */
export async function executeForm(
  visitor: Visitor,
  summary: string,
  ...form: Parameters<Visitor['submitForm']>
) {
  await visitor.submitForm(...form);
  await confirmTransaction(visitor, summary);
}
