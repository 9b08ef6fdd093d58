/** The explorer on a chain that is several evidence periods old. */

import { formatCheckpointText, parseCheckpoint } from '@dervanta/sdk';
import { afterAll, expect, test } from 'vitest';

import { startOldChain } from '../../sdk/test/support/forgery.js';
import { EXPLORER_DIRECTORY, launchBrowser, Visitor } from './support/browser.js';

const chain = await startOldChain({ 'explorer-directory': EXPLORER_DIRECTORY });
const { devnet } = chain;
const site = { devnet, browser: await launchBrowser(), url: devnet.manifest.explorer_url ?? '' };
afterAll(() => site.browser.close());

/** Returns a new visitor of a site whose only root of trust is a current checkpoint. */
async function createVisitor(endpoint: string): Promise<Visitor> {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  visitor.proxyUrls.push(endpoint);
  const checkpoint = formatCheckpointText(await chain.client.exportCheckpoint());
  await visitor.overrideConfig({ endpoints: [endpoint], checkpoint, checkpoint_url: null });
  return visitor;
}

test.each([
  ['draw', '/draw/0', ['account 1 with ticket 0', 'The winners are correct']],
  ['beacon', `/beacon/${chain.beacon.height}`, ['Beacon Verified', chain.beacon.randomness]],
  ['receipt', `/tx/${chain.transfer.id}`, ['Request Verified', 'Receipt Verified']],
])('a new visitor verifies an early %s', async (_, path, texts) => {
  const visitor = await createVisitor(chain.nodeUrl);
  await visitor.page.goto(path);
  await visitor.expectContent(...texts);
});

test.each([
  ['draw', '/draw/0'],
  ['beacon', `/beacon/${chain.beacon.height}`],
  ['receipt', `/tx/${chain.transfer.id}`],
])('a %s that retired groups have forged fails verification', async (_, path) => {
  const visitor = await createVisitor(await chain.startForgingNode());
  await visitor.page.goto(path);
  await visitor.expectContent('Verification failed');
  expect(await visitor.page.getByRole('main').innerText()).not.toContain('Verified');
});

test('a visitor gets a checkpoint from the URL once, and then renews the stored one', async () => {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  const key = `dervanta/checkpoint/${devnet.chainId}`;
  const readHeight = async () =>
    parseCheckpoint(await visitor.page.evaluate((key) => localStorage.getItem(key) ?? '', key))
      .height;
  await visitor.page.goto('/');
  await visitor.expectSection('Ledger', 'Verified');
  await visitor.page.route('**/checkpoint.json', (route) => route.abort());
  await expect.poll(readHeight, { timeout: 45_000 }).toBeGreaterThan((await readHeight()) + 5);
  await visitor.page.goto('/address/1');
  await visitor.expectSection('Balance', 'Verified');
});

test('a site without a current checkpoint verifies nothing, and says why', async () => {
  const visitor = await Visitor.create(site);
  await visitor.overrideConfig({ checkpoint_url: null });
  await visitor.page.goto('/draw/0');
  await visitor.expectContent('The trusted keys are too old', 'no current checkpoint');
  await visitor.checkPage('error-trust-expired');
});

test('the active groups come first, and the key of a retired one is found', async () => {
  const visitor = await createVisitor(chain.nodeUrl);
  await visitor.page.goto('/groups');
  const badges = visitor.page.locator('.tile .badge');
  await badges.first().waitFor();
  expect(new Set(await badges.allInnerTexts())).toEqual(new Set(['Active']));
  await visitor.page.getByRole('link', { name: 'Retired' }).click();
  await visitor.expectSection('Retired groups', /Group \d+ Retired/);
  const { entries } = await chain.client.unverified.listGroups({ stage: 'retired' }).getPage();
  const { groupId, publicKey } = entries.at(-1) ?? expect.unreachable();
  await visitor.page.goto(`/search?q=${publicKey}`);
  await visitor.page.waitForURL(`/group/${groupId}`);
});

test('the proof of early tickets is exported and verified after the genesis keys have expired', async () => {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  await visitor.page.goto('/draw/0?account=1');
  const proof = await visitor.downloadFile('Download the proof');
  await visitor.page.goto('/proof');
  await visitor.chooseFile('Proof file', proof);
  await visitor.clickButton('Check the proof');
  await visitor.expectSection('Result', 'Verified', 'Account 1 won');
});
