/** Playing at the default round interval of 5 s, with one endpoint and with faulty ones. */

import { setTimeout as sleep } from 'node:timers/promises';

import { expect, test } from 'vitest';

import { answerWithError, changeField, startProxy } from '../../sdk/test/support/proxy.js';
import { expectText, registerSite } from './support/browser.js';
import { createRecord, defineDraw } from './support/ledger.js';
import { createPlayer, executeForm, getActivity, getAddress } from './support/player.js';

/** Twice the number of connections that Chromium opens to one host. */
const SEND_COUNT = 12;
const MAX_HOLD_MS = 250;

const site = registerSite({ 'round-interval': '5s' });

test('12 concurrent sends are signed by WebCrypto, and share one poll', async () => {
  const player = await createPlayer(site);
  const { page } = player;
  let [maxPollCount, maxQueryCount, signatureCount] = [0, 0, 0];
  let isWithholding = true;
  // A node that still lacks the receipts keeps all sends open, however slowly the test fills the form.
  const proxyUrl = await startProxy(
    site.devnet.endpoints[0] ?? '',
    /receipts/,
    async ({ body, forward }) => {
      const { queries, wait_ms: waitMs } = JSON.parse(body) as {
        queries: unknown[];
        wait_ms: number;
      };
      maxQueryCount = Math.max(maxQueryCount, queries.length);
      // Such a node holds a long poll. After an immediate answer, each send would pause by itself.
      const [response] = await Promise.all([forward(), sleep(Math.min(waitMs, MAX_HOLD_MS))]);
      if (!isWithholding) return response;
      return Response.json({
        ...((await response.json()) as object),
        results: queries.map(() => ({ status: 'pending' })),
      });
    },
  );
  player.proxyUrls.push(proxyUrl);
  await player.overrideConfig({ endpoints: [proxyUrl] });
  await page.exposeFunction('countSignature', () => signatureCount++);
  await page.addInitScript(() => {
    const sign = crypto.subtle.sign.bind(crypto.subtle);
    const { countSignature } = globalThis as unknown as { countSignature: () => void };
    crypto.subtle.sign = (...parameters) => sign(...parameters).finally(countSignature);
  });
  // Chromium's network events can report a new poll before the cancellation of earlier ones.
  await page.exposeFunction('recordPollCount', (count: number) => {
    maxPollCount = Math.max(maxPollCount, count);
  });
  await page.addInitScript(() => {
    const { recordPollCount } = globalThis as unknown as {
      recordPollCount: (count: number) => void;
    };
    const originalFetch = fetch;
    let pollCount = 0;
    globalThis.fetch = (input, options) => {
      const response = originalFetch(input, options);
      if (input instanceof Request || !input.toString().endsWith('/receipts')) return response;
      recordPollCount(++pollCount);
      return response.finally(() => pollCount--);
    };
  });

  await page.goto('/groups');
  for (let index = 0; index < SEND_COUNT; index++) {
    // A form sends one transaction at a time, so each send opens the page again.
    await page.locator('.wallet-link').click();
    await player.submitForm('Send', { 'Recipient address': getAddress(site, index), Amount: 10 });
    await player.clickButton('Confirm');
    await expectText(getActivity(player), `to account ${index} `);
    await page.goBack();
  }
  await expect.poll(() => maxQueryCount, { timeout: 45_000 }).toBe(SEND_COUNT);
  isWithholding = false;
  await expect
    .poll(() => getActivity(player).getByText('Final', { exact: true }).count(), {
      timeout: 45_000,
    })
    .toBe(SEND_COUNT);
  await expectText(page.getByRole('banner'), '99,868 coins');
  expect(signatureCount).toBe(SEND_COUNT);
  expect(maxPollCount).toBe(1);
});

test('a player wins a draw beside a hanging, a lying and a refusing node, without a notice', async () => {
  const [player, { index }] = await Promise.all([
    createPlayer(site),
    createRecord(site.devnet, 0, defineDraw({ ticketCap: 1 })),
  ]);
  player.allowsFailedRequests = true;
  const [nodeUrl = '', otherUrl] = site.devnet.endpoints;
  player.proxyUrls.push(
    await startProxy(nodeUrl, /./, () => new Promise(() => undefined)),
    await startProxy(
      nodeUrl,
      /state|accounts|draws|receipts/,
      changeField('/state/summary/ledger/account_count'),
    ),
    await startProxy(nodeUrl, /transactions$/, answerWithError(400, 'insufficient_fee', 10 ** 9)),
  );
  await player.overrideConfig({ endpoints: [...player.proxyUrls, otherUrl] });
  // The first healthy endpoint is selected.
  await player.page.addInitScript(() => (Math.random = () => 0));
  await player.page.goto(`/draw/${index}`);
  await executeForm(player, 'Buy 1 ticket', 'Buy tickets');
  await player.expectSection('Your tickets', 'Verified You won 500 coins');
  await expectText(player.page.getByRole('banner'), '100,479 coins');
  expect(await player.page.getByLabel('Network status').innerText()).toBe('');
});
