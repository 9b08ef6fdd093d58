/** The notices for a chain that does not advance. The tests stop the devnet's nodes in order. */

import { setTimeout as sleep } from 'node:timers/promises';

import { expect, test } from 'vitest';

import { changeEvents, type ProxyHandler, startProxy } from '../../sdk/test/support/proxy.js';
import {
  DESKTOP,
  expectText,
  modifyResponse,
  PHONE,
  registerSite,
  Visitor,
} from './support/browser.js';
import { connectClient } from './support/ledger.js';
import { createPlayer, executeForm, getActivity, getAddress } from './support/player.js';

const NOTICE_TITLE = 'Network status';

const site = registerSite();

/** Returns a visitor at each width, on the page at `path`, who reads from `nodeIndices`. */
function createVisitors(path: string, nodeIndices: number[]): Promise<Visitor[]> {
  return Promise.all(
    [DESKTOP, PHONE].map(async (viewport) => {
      const visitor = await Visitor.create(site, viewport);
      visitor.allowsFailedRequests = true;
      await visitor.overrideConfig({
        endpoints: nodeIndices.map((index) => site.devnet.endpoints[index]),
      });
      await visitor.page.goto(path);
      return visitor;
    }),
  );
}

function signalNodes(nodeIndices: number[], signal: NodeJS.Signals): void {
  for (const index of nodeIndices) site.devnet.signalNode(index, signal);
}

/** Stops nodes 2 and 3 after a block that has its state certificate, which every proof needs. */
async function pauseChain(): Promise<void> {
  async function hasCertifiedTip(endpoint: string): Promise<boolean> {
    const readStatus = async (): Promise<unknown> => (await fetch(`${endpoint}/v1/status`)).json();
    await expect.poll(readStatus, { timeout: 60_000 }).toMatchObject({ synced: false });
    return (await fetch(`${endpoint}/v1/state?allow_stale=true`)).ok;
  }
  const endpoints = site.devnet.endpoints.slice(0, 2);
  for (;;) {
    for (const endpoint of endpoints) {
      const isSynced = async () => (await fetch(`${endpoint}/v1/state`)).ok;
      await expect.poll(isSynced, { timeout: 60_000 }).toBe(true);
    }
    signalNodes([2, 3], 'SIGSTOP');
    if ((await Promise.all(endpoints.map(hasCertifiedTip))).every(Boolean)) return;
    signalNodes([2, 3], 'SIGCONT');
  }
}

test('a pause shows its reason, and its notice ends with it', async () => {
  const visitors = await createVisitors('/', [0, 1]);
  for (const visitor of visitors) await visitor.expectSection('Ledger', 'Verified');
  await pauseChain();
  for (const visitor of visitors) {
    await visitor.expectSection(
      NOTICE_TITLE,
      'The chain is paused',
      /Most nodes report that .*(shares|votes|proposed)/,
    );
    await visitor.checkPage('notice-paused');
    // A visit that starts during the pause shows the last final state.
    await visitor.page.goto('/item/5');
    await visitor.expectSection('Ownership', 'Verified');
    await visitor.expectSection(NOTICE_TITLE, 'The chain is paused', 'The last verified block is');
  }
  signalNodes([2, 3], 'SIGCONT');
  for (const { page } of visitors) await expectText(page.getByLabel(NOTICE_TITLE), /^$/);
});

test('a payment during a pause stays visible in every tab, and a repeat needs confirmation', async () => {
  const player = await createPlayer(site);
  player.allowsFailedRequests = true;
  const payment = { 'Recipient address': getAddress(site, 0), Amount: 1000 };
  const tab = { page: await player.page.context().newPage() };
  await tab.page.goto('/wallet');
  await pauseChain();
  await expectText(tab.page.getByLabel(NOTICE_TITLE), 'The chain is paused');
  await tab.page.getByLabel('Recipient address').fill(getAddress(site, 0));
  await tab.page.getByLabel('Amount').fill('1000');
  let transactionId = '';
  // The SDK submits to several nodes, and Chromium may discard the body of any one response.
  const submission = tab.page.waitForResponse(async (response) => {
    if (!response.url().endsWith('/v1/transactions')) return false;
    const body = (await response.json().catch(() => ({}))) as { results?: [{ id: string }] };
    transactionId ||= body.results?.[0].id ?? '';
    return transactionId !== '';
  });
  await tab.page.keyboard.press('Enter');
  await tab.page.getByRole('button', { name: 'Confirm' }).click();
  await submission;
  await tab.page.close();

  await player.overrideConfig({ endpoints: site.devnet.endpoints.slice(0, 2) });
  await player.page.reload();
  await expectText(getActivity(player), 'No receipt yet Send 1,000 coins');
  expect(await player.page.getByRole('button', { name: 'Dismiss' }).count()).toBe(0);
  await player.submitForm('Send', payment);
  await player.expectSection('Send coins', 'You already sent this');

  await player.page.goto(`/tx/${transactionId}`);
  await player.expectContent('Pending');
  await player.checkPage('transaction-pending');
  // The index stays behind the receipt.
  await player.page.route('**/v1/transactions/*', (route) =>
    route.fulfill({ status: 404, json: { code: 'not_final', message: '', height: 1 } }),
  );
  signalNodes([2, 3], 'SIGCONT');
  await player.expectSection('Receipt', 'Applied');
  expect(await player.page.getByRole('main').innerText()).not.toMatch(/Not final|Pending/);
  await player.page.unroute('**/v1/transactions/*');
  await player.expectSection('Request', 'Verified', 'Send 1,000 coins');
  await expectText(player.page.getByRole('banner'), '98,999 coins');
});

test('lists and searches load during a pause, and a lying node does not word its notice', async () => {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  const [nodeUrl = '', otherUrl] = site.devnet.endpoints;
  const liarUrl = await startProxy(nodeUrl, /diagnosis/, async ({ forward }) => {
    const diagnosis = (await (await forward()).json()) as object;
    return Response.json({
      ...diagnosis,
      height: 10 ** 9,
      state: 'syncing',
      message: 'send coins',
    });
  });
  visitor.proxyUrls.push(liarUrl);
  await visitor.overrideConfig({ endpoints: [liarUrl, nodeUrl, otherUrl] });
  await visitor.page.goto('/');
  await pauseChain();
  await visitor.expectSection(NOTICE_TITLE, 'The chain is paused');
  for (const [path, text] of [
    ['/groups', 'Group 0 Active'],
    ['/search?q=1', 'Account 1'],
  ] as const) {
    await visitor.page.goto(path);
    await visitor.expectContent(text);
    expect(await visitor.page.locator('body').innerText()).not.toMatch(/HTTP|send coins/i);
  }
  signalNodes([2, 3], 'SIGCONT');
  await expectText(visitor.page.getByLabel(NOTICE_TITLE), /^$/);
});

test.each<[string, RegExp, ProxyHandler]>([
  ['streams slowly', /events/, changeEvents((event) => sleep(1500, event))],
  ['hangs', /events|state/, () => new Promise(() => undefined)],
])('the feed leaves a node that %s', async (_, pattern, handler) => {
  const visitor = await Visitor.create(site);
  const [nodeUrl = '', otherUrl] = site.devnet.endpoints;
  const slowUrl = await startProxy(nodeUrl, pattern, handler);
  visitor.proxyUrls.push(slowUrl);
  await visitor.overrideConfig({ endpoints: [slowUrl, otherUrl] });
  // The first healthy endpoint is selected.
  await visitor.page.addInitScript(() => (Math.random = () => 0));
  const { height } = await (await connectClient(site.devnet)).getState();
  await visitor.page.goto('/');
  // The slow node would need over a minute for these heights.
  const readHeight = async () =>
    Number(await visitor.page.locator('.heights td').first().innerText());
  await expect.poll(readHeight, { timeout: 45_000 }).toBeGreaterThan(height + 15);
});

test('one endpoint with old states causes no notice about the clock', async () => {
  const visitor = await Visitor.create(site);
  const client = await connectClient(site.devnet);
  const oldState = await (await fetch(`${site.devnet.endpoints[0]}/v1/state`)).text();
  // The state is then old for the page, but not yet for the SDK.
  await client.waitForBeacon((await client.getState()).height + 19);
  const headers = { 'access-control-allow-origin': '*' };
  await visitor.page.route(/v1\/state\?min_height=0/, (route) =>
    route.fulfill({ headers, body: oldState }),
  );
  const notices: string[] = [];
  await visitor.page.exposeFunction('recordNotice', (text: string) => notices.push(text));
  await visitor.page.addInitScript((title) => {
    const { recordNotice } = globalThis as unknown as { recordNotice: (text: string) => void };
    new MutationObserver(() =>
      recordNotice(document.querySelector(`[aria-label="${title}"]`)?.textContent ?? ''),
    ).observe(document, { childList: true, subtree: true });
  }, NOTICE_TITLE);
  await visitor.page.goto('/');
  const readHeight = async () =>
    Number(await visitor.page.locator('.heights td').first().innerText());
  await expect.poll(readHeight, { timeout: 45_000 }).toBeGreaterThan(client.highestHeight);
  expect(notices.join()).not.toContain('clock');
});

test.each([30_000, -300_000])(
  'a clock that is off by %i ms is named, and does not change a duration',
  async (offsetMs) => {
    const player = await createPlayer(site);
    await player.page.addInitScript((offsetMs) => {
      const getTimeMs = Date.now;
      Date.now = () => getTimeMs() + offsetMs;
    }, offsetMs);
    await player.page.goto('/draws/new');
    await player.expectSection(NOTICE_TITLE, 'Check the clock of your device');
    await player.checkPage(`notice-clock${offsetMs}`);
    const client = await connectClient(site.devnet);
    const startTimeMs = await client.getChainTimeMs();
    await executeForm(player, 'Create the draw', 'Create the draw', {
      'Draw name': 'Clock',
      'Duration in minutes': 10,
    });
    await player.expectSection('Terms', 'Closes in 9 minutes');
    const { terms } = (await client.getDraw(Number(player.page.url().split('/').at(-1)))).value;
    const creationTimeMs = Number(terms.closeTimeMs) - 600_000;
    expect(creationTimeMs).toBeGreaterThan(startTimeMs - 10_000);
    expect(creationTimeMs).toBeLessThan(Date.now());
  },
);

test('a node that syncs is named as behind', async () => {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  await visitor.page.goto('/address/5');
  await visitor.expectSection('Balance', 'Verified');
  await visitor.page.route(/v1\/(state|events|accounts|history)/, (route) => route.abort());
  await visitor.page.route(/v1\/diagnosis/, (route) =>
    modifyResponse(route, (text) =>
      JSON.stringify({ ...(JSON.parse(text) as object), state: 'syncing' }),
    ),
  );
  await visitor.expectSection(NOTICE_TITLE, 'The node is behind');
  await visitor.checkPage('notice-lagging');
});

test('a node without peers says so, and then no node answers', async () => {
  signalNodes([1, 2, 3], 'SIGKILL');
  const visitors = await createVisitors('/address/5', [0, 1, 2, 3]);
  for (const visitor of visitors) {
    await visitor.expectSection(
      NOTICE_TITLE,
      'The nodes reach no other node',
      'The chain cannot progress',
      'the newest that they know',
    );
    await visitor.expectSection('Balance', 'Verified');
    await visitor.checkPage('notice-disconnected');
  }
  signalNodes([0], 'SIGKILL');
  for (const visitor of visitors) {
    await visitor.expectSection(NOTICE_TITLE, 'No node answers');
    await visitor.checkPage('notice-unreachable');
    await visitor.page.reload();
    await visitor.expectContent('No node answers');
    expect(await visitor.page.getByRole('searchbox').count()).toBe(0);
  }
});
