/** Visitors who have an account. */

import { DESKTOP, expectText, type Site, type Viewport, Visitor } from './browser.js';

/** The forms whose fee exceeds the base fee, and needs a confirmation. */
const STATE_CREATING_LABELS = ['Mint', 'Create the draw'];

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

/** Submits a form, and waits for the verified receipt of the operation with `summary`. */
export async function executeForm(
  visitor: Visitor,
  summary: string,
  ...form: Parameters<Visitor['submitForm']>
) {
  await visitor.submitForm(...form);
  if (STATE_CREATING_LABELS.includes(form[0])) await visitor.clickButton('Pay the fee');
  await expectText(
    getActivity(visitor),
    new RegExp(`Final ${summary}.* Receipt in block [\\d,]+ Verified`),
  );
}
