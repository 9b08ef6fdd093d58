/** What the explorer shows when nodes send false answers or its configuration differs. */

import { formatCheckpoint } from '@dervanta/sdk';
import type { Route } from 'playwright-core';
import { beforeAll, expect, test } from 'vitest';

import { DESKTOP, expectText, PHONE, registerSite, Visitor } from './support/browser.js';
import { applyOperations, connectClient, createRecord, defineDraw } from './support/ledger.js';

const TICKETS_ROUTE = '**/v1/draws/0/tickets?*';

const site = registerSite();
let transactionId: string;

beforeAll(async () => {
  transactionId = (await createRecord(site.devnet, 0, defineDraw({ ticketCap: 5 }))).id;
  await applyOperations(site.devnet, 1, [{ type: 'buy_tickets', draw: 0, ticketCount: 5 }]);
});

/** Answers with the node's own response, after replacing `pattern` in its body. */
async function tamperResponse(route: Route, pattern: RegExp, replacement: string): Promise<void> {
  const response = await route.fetch();
  await route.fulfill({ response, body: (await response.text()).replace(pattern, replacement) });
}

const tamperBuyer = (route: Route) => tamperResponse(route, /"buyer":1/g, '"buyer":2');

test.each([DESKTOP, PHONE])(
  'a changed ticket list fails verification on a $name',
  async (viewport) => {
    const visitor = await Visitor.create(site, viewport);
    // The list is withheld until the progress bar is seen, which a fast failure would remove first.
    const progress = visitor.getSection('Proof of the result').getByRole('progressbar').waitFor();
    await visitor.page.route(TICKETS_ROUTE, (route) => progress.then(() => tamperBuyer(route)));
    await visitor.page.goto('/draw/0');
    await progress;
    await visitor.expectSection(
      'Proof of the result',
      'Verification failed',
      'ticket list does not hash',
    );
    expect(await visitor.getSection('Proof of the result').innerText()).not.toContain('Verified');
    await visitor.checkPage('draw-tampered');

    await visitor.page.unroute(TICKETS_ROUTE);
    await visitor.clickButton('Try again');
    await visitor.expectSection('Proof of the result', 'The winners are correct');
  },
);

test('one false ticket list is discarded for that of another node', async () => {
  const visitor = await Visitor.create(site);
  // Only the verification asks for exactly the list's length.
  await visitor.page.route(/\/tickets\?.*limit=1(&|$)/, tamperBuyer, { times: 1 });
  await visitor.page.goto('/draw/0');
  await visitor.expectSection(
    'Proof of the result',
    'The winners are correct',
    'A false answer was discarded',
  );
});

test.each([
  ['winner', '/draw/0', '**/v1/draws/0?*', /"account":1/g, '"account":2', 'Merkle path'],
  ['balance', '/address/3', '**/v1/accounts/3?*', /"balance":"5/g, '"balance":"6', 'Merkle path'],
  [
    'beacon',
    '/beacon/1',
    '**/v1/beacons/1',
    /"randomness":"\w{16}/,
    `"randomness":"${'0'.repeat(16)}`,
    'invalid randomness',
  ],
])('a changed %s fails verification', async (_, path, url, pattern, replacement, reason) => {
  const visitor = await Visitor.create(site);
  await visitor.page.route(url, (route) => tamperResponse(route, pattern, replacement));
  await visitor.page.goto(path);
  await visitor.expectContent('Verification failed', reason);
});

test('the home page does not call a lying node behind', async () => {
  const visitor = await Visitor.create(site, PHONE);
  await visitor.page.route(/\/v1\/state\b/, (route) =>
    tamperResponse(route, /"account_count":/, '"account_count":1'),
  );
  await visitor.page.goto('/');
  await visitor.expectSection('Network status', /^Verification failed A node sends data/);
  await visitor.checkPage('notice-false-answer');
  await visitor.page.unrouteAll({ behavior: 'ignoreErrors' });
  await visitor.expectSection('Ledger', 'Verified');
  await expectText(visitor.page.getByLabel('Network status'), /^$/);
});

test('a changed transaction fails verification', async () => {
  const visitor = await Visitor.create(site);
  // After the indexes have lied, the page also asks the other nodes.
  visitor.allowsFailedRequests = true;
  await visitor.page.route('**/v1/transactions/*', (route) =>
    tamperResponse(route, /"sender":0/, '"sender":2'),
  );
  await visitor.page.goto(`/tx/${transactionId}`);
  await visitor.expectContent('Verification failed', 'does not hash to transaction');
});

test('a header is verified by the history, and a changed one fails', async () => {
  const client = await connectClient(site.devnet);
  const height = 2;
  const visitor = await Visitor.create(site);
  await visitor.page.goto(`/block/${height}`);
  await visitor.expectSection(
    'Header',
    'Verified',
    (await client.unverified.getBlock(height)).blockId,
  );
  await visitor.page.route(`**/v1/blocks/${height}`, (route) =>
    tamperResponse(route, /"proposer":\d/, '"proposer":9'),
  );
  await visitor.page.reload();
  await visitor.expectContent('Verification failed', 'is not the certified one');
});

test('nodes of another chain are refused', async () => {
  const visitor = await Visitor.create(site);
  await visitor.overrideConfig({ chain_id: '0'.repeat(64) });
  await visitor.page.goto('/');
  await visitor.expectContent('Verification failed');
});

test('an invalid configuration names its key', async () => {
  const visitor = await Visitor.create(site);
  await visitor.overrideConfig({ endpoints: [] });
  await visitor.page.goto('/');
  await visitor.expectContent('The explorer cannot start', 'endpoints must be');
});

test('a site with a checkpoint, no faucet and no index still verifies records', async () => {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  const checkpoint: unknown = JSON.parse(
    formatCheckpoint(await (await connectClient(site.devnet)).exportCheckpoint()),
  );
  await visitor.overrideConfig({
    endpoints: site.devnet.endpoints.slice(2),
    faucet_url: undefined,
    checkpoint,
  });
  await visitor.page.goto('/listings');
  await visitor.expectContent('Not indexed');
  expect(await visitor.page.getByRole('link', { name: 'Wallet' }).count()).toBe(0);
  // Without an index the expiry is unknown, so nodes find a receipt only in their last 128 blocks.
  const { id, index } = await createRecord(site.devnet, 0, defineDraw({}));
  await visitor.page.goto(`/tx/${id}`);
  await visitor.expectSection('Receipt', 'Verified', `Created draw ${index}`);
});

test('the content security policy blocks inline scripts and unlisted nodes', async () => {
  const visitor = await Visitor.create(site);
  const [listedEndpoint, unlistedEndpoint = ''] = site.devnet.endpoints;
  await visitor.overrideConfig({ endpoints: [listedEndpoint] });
  // A page of its own, since each violation is a console error.
  const page = await visitor.page.context().newPage();
  await page.goto('/');
  await page.getByRole('searchbox').waitFor();
  await expect(page.addScriptTag({ content: 'document.title = ""' })).rejects.toThrow();
  await expect(page.evaluate((url) => fetch(`${url}/v1/status`), unlistedEndpoint)).rejects.toThrow(
    'Failed to fetch',
  );
});

function answerWithError(status: number, code: string) {
  return (route: Route) =>
    route.fulfill({ status, json: { code, message: 'set by the test', height: 1 } });
}

/** Returns a pattern for the requests to `path` at the nodes with `nodeIndices`. */
function matchNodes(nodeIndices: number[], path: string): RegExp {
  return new RegExp(
    `^(${nodeIndices.map((index) => site.devnet.endpoints[index]).join('|')})/v1/${path}`,
  );
}

test('a block is not called pruned while the archives are down, and appears when they return', async () => {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  const archiveRoute = matchNodes([0, 1], '');
  await visitor.page.route(matchNodes([2, 3], 'blocks/1$'), answerWithError(410, 'pruned'));
  await visitor.page.route(archiveRoute, (route) => route.abort());
  await visitor.page.goto('/block/1');
  await visitor.expectContent('No usable answer');
  await visitor.checkPage('error-unavailable');
  await visitor.page.unroute(archiveRoute);
  await visitor.expectSection('Header', 'Block ID');
});

test.each([
  ['no index', [2, 3], 'Transactions: no node of this site keeps the index'],
  [
    'one lying and one unreachable index',
    [0, 1, 2, 3],
    'Transactions: a node gave no usable answer',
  ],
])('a search with %s does not claim that nothing matches', async (_, nodeIndices, text) => {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  await visitor.overrideConfig({
    endpoints: nodeIndices.map((index) => site.devnet.endpoints[index]),
  });
  await visitor.page.route('**/v1/receipts', (route) =>
    route.fulfill({ json: { height: 1, results: [{ status: 'unknown' }] } }),
  );
  await visitor.page.route(matchNodes([0], 'transactions/'), answerWithError(404, 'not_found'));
  await visitor.page.route(matchNodes([1], ''), (route) => route.abort());
  await visitor.page.goto(`/search?q=${transactionId}`);
  await visitor.expectContent('The search is incomplete', text);
  await visitor.checkPage('search-incomplete');
});

test.each([
  ['omits the account', []],
  ['names the account of another key', [{ id: 3, public_key: '00'.repeat(32), balance: '0' }]],
])('a key is found although the first node %s', async (_, entries) => {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  const { publicKey } = (await (await connectClient(site.devnet)).getAccount(2)).value;
  await visitor.page.route(
    '**/v1/accounts?*',
    (route) => route.fulfill({ json: { height: 1, entries } }),
    { times: 1 },
  );
  await visitor.page.goto(`/search?q=${publicKey}`);
  await visitor.page.waitForURL('/address/2');
});
