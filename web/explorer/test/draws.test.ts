/** Draws with rules, and a player's tickets and their proof. */

import { execFile } from 'node:child_process';
import { createHash } from 'node:crypto';
import { promisify } from 'node:util';

import { type GroupStep, MAX_GROUP_LENGTH, verifyPlayerProof } from '@dervanta/sdk';
import type { Route } from 'playwright-core';
import { expect, test } from 'vitest';

import { BINARY_PATH } from '../../sdk/test/support/devnet.js';
import {
  ACTION_TIMEOUT_MS,
  createDeadline,
  DESKTOP,
  expectText,
  modifyResponse,
  PHONE,
  registerSite,
  Visitor,
} from './support/browser.js';
import {
  applyOperations,
  connectClient,
  createRecord,
  defineDraw,
  deriveSigner,
} from './support/ledger.js';
import {
  confirmTransaction,
  createPlayer,
  executeForm,
  expectReceipt,
  getActivity,
  getAddress,
  getConfirmation,
} from './support/player.js';

const MARKUP_URI = 'javascript:alert(1)//<img src=x>\u202e';
const RULES_TEXT = 'Adults only.';

const site = registerSite();

/** Answers a request for a ticket proof with only its first `leafCount` leaves. */
function truncateLeaves(route: Route, leafCount: number): Promise<void> {
  return modifyResponse(route, (text) => {
    const json = JSON.parse(text) as { proof: { leaves: unknown[] } };
    json.proof.leaves.length = leafCount;
    return JSON.stringify(json);
  });
}

test.each([DESKTOP, PHONE])(
  'a draw with rules is created, shown and limited on a $name',
  async (viewport) => {
    const player = await createPlayer(site, viewport);
    const { page, account } = player;
    const item = viewport === PHONE ? 0 : 100;
    await applyOperations(site.devnet, 0, [{ type: 'transfer_item', item, recipient: account }]);
    await page.goto('/draws/new');
    await page.getByRole('checkbox', { name: `Item ${item} by` }).check();
    await page.getByLabel('Wait for the full duration').check();
    await player.clickButton('Add a tier');
    await page.getByText('Limits and rules').click();
    await player.chooseFile('Rules file', RULES_TEXT);
    await player.submitForm('Create the draw', {
      'Draw name': 'Harvest lottery',
      'Number of tickets': 1000,
      'Percent of sales': '12.5',
      'Tier 2 prizes': 248,
      'Tier 2 amount each': 20,
      'Tickets per account': 3,
      'Minimum tickets sold': 50,
      'Rules URI': MARKUP_URI,
    });
    await expectText(
      getConfirmation(player),
      'after 5 minutes, even if sold out earlier',
      'in 250 prizes',
      '1 winner: 100 coins, plus 12.5% of the sales 248 winners: 20 coins each',
      'Limit 3 tickets for each account Minimum 50 tickets',
      'Rules javascript:',
      'Prizes 5,060 coins Fee',
    );
    await player.checkPage('create-tiered-draw');
    const [, total = ''] = /Total\s+([\d,]+)/.exec(await getConfirmation(player).innerText()) ?? [];
    await confirmTransaction(player, 'Create the draw');
    const client = await connectClient(site.devnet);
    await expect
      .poll(async () => (await client.getAccount(account)).value.balance, {
        timeout: ACTION_TIMEOUT_MS,
      })
      .toBe(100_000n - BigInt(total.replace(',', '')));

    await player.expectSection(
      'Prizes',
      `item ${item}`,
      '100 coins, plus 12.5% of the sales 1 winner',
      '20 coins each 248 winners',
    );
    await player.expectSection(
      'Terms',
      'even if sold out earlier Fixed date',
      'Limit 3 tickets',
      'Minimum 50 tickets',
    );
    await player.expectSection(
      'Odds',
      'beyond the limit with other accounts',
      'If fewer than 50 sell',
      '1 in 4',
      '6.31 coins for 10 paid',
    );
    await player.expectSection(
      'Rules document',
      MARKUP_URI.replace('\u202e', '\ufffd'),
      createHash('sha256').update(RULES_TEXT).digest('hex'),
    );
    expect(await player.getSection('Rules document').locator('a, img').count()).toBe(0);
    await page.getByText('Check a copy').click();
    for (const [content, message] of [
      ['Anybody.', 'The file differs'],
      [RULES_TEXT, 'The file is the original'],
    ] as const) {
      await player.chooseFile('Your copy', content);
      await player.clickButton('Compare');
      await player.expectSection('Rules document', message);
    }

    await player.clickButton('Dismiss');
    await player.submitForm('Buy tickets', { 'Number of tickets': 2 });
    await expectText(getConfirmation(player), '1 in 2.29', 'Payment 20 coins', 'Total 55 coins');
    await player.checkPage('draw-rules');
    await confirmTransaction(player, 'Buy 2 tickets');
    await player.expectSection('Your tickets', 'Reported', 'Tickets 0 to 1');
    const receiptPath = await getActivity(player)
      .getByRole('link', { name: 'Receipt' })
      .getAttribute('href');
    expect(
      (await client.getTransactionBody(receiptPath?.slice(-64) ?? '')).operation,
    ).toMatchObject({ total: 20n });
    await player.clickButton('Buy tickets');
    await player.expectSection(
      'Buy tickets',
      'at most 3 tickets, and a node reports that you have 2',
    );
  },
);

test('a winner and a loser see their results despite omitted leaves, and the proof of the loss verifies', async () => {
  const [{ index }, ...players] = await Promise.all([
    createRecord(site.devnet, 0, defineDraw({ ticketCap: 2 })),
    createPlayer(site),
    createPlayer(site, PHONE),
  ]);
  await Promise.all(
    players.map(async (player) => {
      await player.page.goto(`/draw/${index}`);
      await executeForm(player, 'Buy 1 ticket', 'Buy tickets');
      await player.clickButton('Dismiss');
    }),
  );
  const client = await connectClient(site.devnet);
  await client.waitForDraw(index);
  const { result } = await client.verifyTickets(index, players[0].account);
  const [winner, loser] = result === 'won' ? players : [players[1], players[0]];
  await winner.expectSection('Your tickets', 'Verified You won 500 coins');
  await winner.checkPage('draw-won');
  await loser.expectSection('Your tickets', 'Verified You did not win');
  const proof = await loser.downloadFile('Download the proof');
  expect(await verifyPlayerProof(proof, { chainId: client.chainId })).toMatchObject({
    account: loser.account,
    result: 'lost',
  });
  await loser.page.route('**/ticket-proof?*', (route) =>
    modifyResponse(route, (text) => {
      const body = text.replace(/"leaves":\[.*\]/s, '"leaves":[]');
      expect(body).toContain('"leaves":[]');
      return body;
    }),
  );
  await loser.page.reload();
  await loser.expectSection('Your tickets', 'Verified You did not win');
  await loser.page.goto('/proof');
  await loser.chooseFile('Proof file', proof.replace(/"leaves":.*/s, '"leaves":[]}'));
  await loser.clickButton('Check the proof');
  await loser.expectSection('File', 'proves no result');
  await loser.page.goto('/wallet?list=tickets');
  await loser.expectSection(
    'Items and activity',
    `of draw ${index} Receipt Verify the result Lost`,
  );

  await winner.page.goto('/proof');
  await winner.chooseFile(
    'Proof file',
    proof.replace(`"buyer":${winner.account}`, `"buyer":${loser.account}`),
  );
  await winner.clickButton('Check the proof');
  await winner.expectSection('File', 'Merkle path');
  await winner.chooseFile('Proof file', proof);
  await winner.clickButton('Check the proof');
  await winner.expectSection('Result', 'Verified', `Account ${loser.account} did not win`);
  await winner.checkPage('player-proof');
  const environment = { DERVANTA_DEVNET: 'devnet.json', XDG_STATE_HOME: site.devnet.directory };
  const { stdout } = await promisify(execFile)(BINARY_PATH, ['draw', 'export', String(index)], {
    cwd: site.devnet.directory,
    env: environment,
  });
  await winner.chooseFile('Proof file', stdout);
  await winner.clickButton('Check the proof');
  await winner.expectSection('Result', 'Verified', `1 winner of draw ${index}`);

  // Every node omits the winning ticket.
  await winner.page.route('**/ticket-proof?*', (route) => truncateLeaves(route, 0));
  await winner.page.goto(`/draw/${index}`);
  await winner.expectSection('Your tickets', 'Verification failed', 'omits a winning ticket');
});

test('a ticket count names the first block of a pruned index', async () => {
  const player = await createPlayer(site);
  const { index } = await createRecord(site.devnet, 0, defineDraw({}));
  player.allowsFailedRequests = true;
  await player.page.route('**/v1/accounts/*/tickets?*', async (route) => {
    const json = { height: 9, first_height: 2 };
    await route.fulfill(
      route.request().url().includes('from_height=2')
        ? { json: { ...json, entries: [] } }
        : { status: 410, json: { ...json, code: 'pruned', message: '' } },
    );
  });
  await player.page.goto(`/draw/${index}`);
  await executeForm(player, 'Buy 1 ticket', 'Buy tickets');
  await player.expectSection(
    'Your tickets',
    '0 tickets in this draw since block 2',
    'may have more',
  );
  await player.page.unrouteAll({ behavior: 'ignoreErrors' });
});

test('a draw below its minimum shows the refund', async () => {
  const player = await createPlayer(site, PHONE);
  const deadline = createDeadline();
  const closeTimeMs = BigInt(deadline.timeMs);
  const { index } = await createRecord(
    site.devnet,
    0,
    defineDraw({ closeTimeMs, rules: [{ type: 'min_ticket_count', ticketCount: 5 }] }),
  );
  await player.page.goto(`/draw/${index}`);
  await executeForm(player, 'Buy 3 tickets', 'Buy tickets', { 'Number of tickets': 3 });
  await deadline.waitForEnd();
  await player.expectSection('Your tickets', 'Verified You got a refund', '30 coins');
  await player.checkPage('draw-refunded');
  await player.page.goto('/wallet?list=tickets');
  await player.expectContent('99,989 coins', 'Refunded');
});

test('a purchase passes from the player to the promoter and to a sponsor', async () => {
  const [player, promoter, sponsor] = await Promise.all([
    createPlayer(site),
    createPlayer(site),
    createPlayer(site, PHONE),
  ]);
  const client = await connectClient(site.devnet);
  const publicKey = await promoter.page.getByText(/^[0-9a-f]{64}$/).innerText();
  const [{ index }] = await Promise.all([
    createRecord(
      site.devnet,
      0,
      defineDraw({ ticketPrice: 0n, rules: [{ type: 'admission_key', publicKey }] }),
    ),
    executeForm(player, 'Send', 'Send', {
      'Recipient address': getAddress(site, 0),
      Amount: 99_999,
    }),
  ]);
  await player.page.goto(`/draw/${index}`);
  await player.expectSection('Terms', `Admission key ${publicKey}`);
  await player.page.getByText('Let a sponsor pay the fee').click();
  await player.submitForm('Buy tickets', { 'Sponsor address': getAddress(site, sponsor.account) });
  await expectText(getConfirmation(player), `Paid by account ${sponsor.account} Total 0 coins`);
  await player.clickButton('Confirm');
  await player.expectSection('Pass it on', `account ${sponsor.account}, key`);

  await promoter.page.goto(player.page.url());
  await promoter.page.getByLabel('I have checked').check();
  await promoter.clickButton('Sign');
  await sponsor.page.goto('/sign');
  await sponsor.chooseFile('Request file', await promoter.downloadFile('Download the request'));
  await sponsor.clickButton('Inspect the request');
  await sponsor.expectSection('Your signature', 'You are the sponsor');
  await sponsor.checkPage('sign-sponsor');
  await sponsor.page.getByLabel('I have checked').check();
  await sponsor.clickButton('Sign and send');
  await expectReceipt(sponsor, 'Buy 1 ticket');
  await player.expectContent('The request is complete');
  await expectText(
    getActivity(player),
    `Final Buy 1 ticket`,
    `The fee was paid by account ${sponsor.account}`,
  );
  await player.page.goto('/wallet');
  await player.expectSection('Balance', 'Verified');
  expect(await player.getSection('Requests that you signed').count()).toBe(0);
  expect(await client.unverified.getPurchases(index, 0, 2)).toEqual([
    { buyer: player.account, ticketCount: 1 },
  ]);
});

test('a draw with 10,000 winners has a small document, and reaches each winner', async () => {
  const ticketCount = 20_000;
  const { index } = await createRecord(
    site.devnet,
    0,
    defineDraw({
      ticketCap: ticketCount,
      prizes: [],
      rules: [{ type: 'prize_tier', winnerCount: 10_000, amount: 1n, revenueSharePpm: 500_000 }],
    }),
  );
  await applyOperations(site.devnet, 1, [{ type: 'buy_tickets', draw: index, ticketCount }]);
  const client = await connectClient(site.devnet);
  await client.waitForDraw(index);
  const { ticket } = (await client.verifyDraw(index)).winners.at(-1) ?? expect.unreachable();
  const visitor = await Visitor.create(site, PHONE);
  await visitor.page.goto(`/draw/${index}?account=1`);
  await visitor.expectContent('Account 1 won 110,000 coins', 'The winners are correct');
  await visitor.page.getByLabel('Page of winners').fill('1000');
  await visitor.page.getByLabel('Prize to explain').fill('10000');
  await visitor.expectSection(
    'Winners',
    `11 coins account 1 with ticket ${ticket.toLocaleString('en-US')} Prize 10,000`,
  );
  await visitor.expectSection(
    'Proof of the result',
    `holds ticket ${ticket.toLocaleString('en-US')}`,
  );
  expect(await visitor.page.locator('main *').count()).toBeLessThan(1000);
  await visitor.checkPage('draw-large');
});

test('a prize of 0 coins cannot be created here, and is not shown as a win', async () => {
  const [player, { index }] = await Promise.all([
    createPlayer(site),
    createRecord(
      site.devnet,
      0,
      defineDraw({ ticketCap: 1, prizes: [{ type: 'coins', amount: 0n }] }),
    ),
  ]);
  await player.page.goto(`/draw/${index}`);
  await player.expectSection('Odds', 'Chance to win 0%');
  await executeForm(player, 'Buy 1 ticket', 'Buy tickets');
  await player.expectSection('Your tickets', 'You did not win');
  await player.expectSection('Winners', 'did not win');
  await player.page.goto('/wallet?list=history');
  await player.expectSection('Items and activity', 'Did not win: the prize was 0 coins');
  await player.page.goto('/wallet?list=tickets');
  await player.expectSection('Items and activity', 'Lost');
  await player.page.goto('/draws/new');
  await player.submitForm('Create the draw', { 'Draw name': 'Empty', 'Amount per prize': 0 });
  await player.expectContent('These prizes would be empty');
});

test('a tier without winners and an invalid admission key are refused', async () => {
  const player = await createPlayer(site);
  await player.page.goto('/draws/new');
  await player.clickButton('Add a tier');
  await player.page.getByText('Limits and rules').click();
  for (const [values, message] of [
    [{ 'Draw name': 'Typo', 'Tier 2 amount each': 5000 }, 'or set “Tier 2 amount each” to 0'],
    [{ 'Tier 2 amount each': 0, 'Tier 2 percent': 5 }, 'or set “Tier 2 percent” to 0'],
    [{ 'Tier 2 percent': 0, 'Admission key': '00'.repeat(32) }, 'Admission key is not a valid'],
  ] as const) {
    await player.submitForm('Create the draw', values);
    await player.expectContent(message);
  }
  await player.page.getByLabel('Fixed odds').check();
  await player.submitForm('Create the draw', { 'Admission key': '', 'Percent of sales': 5 });
  await player.expectContent('With fixed odds, no prize can have a percentage');
  for (const label of ['Ticket price', 'Amount per prize'])
    expect(await player.page.getByLabel(label).getAttribute('inputmode')).toBeNull();
});

test('the average win before a purchase omits a tier that the sales may not reach', async () => {
  const terms = defineDraw({
    ticketPrice: 100n,
    ticketCap: 10,
    prizes: [],
    rules: [
      { type: 'prize_tier', winnerCount: 5, amount: 1n, revenueSharePpm: 0 },
      { type: 'prize_tier', winnerCount: 1, amount: 0n, revenueSharePpm: 900_000 },
    ],
  });
  const [player, { index }] = await Promise.all([
    createPlayer(site, PHONE),
    createRecord(site.devnet, 0, terms),
  ]);
  await player.page.goto(`/draw/${index}`);
  await player.expectSection('Odds', 'Average win 1 coin for 100 paid');
  await player.submitForm('Buy tickets', { 'Number of tickets': 5 });
  await expectText(
    getConfirmation(player),
    'Average win 5 coins for 500 paid at sales of 5 tickets, and 452.5 coins if all sell',
  );
  await player.checkPage('draw-lowest-odds');
  // With six tickets sold in all, the second tier certainly has a winner.
  await applyOperations(site.devnet, 1, [{ type: 'buy_tickets', draw: index, ticketCount: 1 }]);
  await expectText(getConfirmation(player), 'Average win 452.5 coins for 500 paid');
});

test('a loss in a ticket list of several pages does not claim that omitted tickets do not exist', async () => {
  const [groupCount, client] = [626, await connectClient(site.devnet)];
  const ticketCap = 1_000_000;
  const { index: draw } = await createRecord(
    site.devnet,
    0,
    defineDraw({ ticketPrice: 0n, ticketCap }),
  );
  const purchase = { type: 'buy_tickets', draw, ticketCount: 1 } as const;
  await applyOperations(site.devnet, 1, [purchase]);
  const step = { signer: deriveSigner(site.devnet, 2), operation: purchase };
  const groups = [];
  for (let index = 0; index < groupCount; index++)
    groups.push(await client.signGroup(Array(MAX_GROUP_LENGTH).fill(step) as GroupStep[]));
  const results = await client.sendTransactions(groups);
  expect(results.filter(({ status }) => status !== 'applied')).toEqual([]);
  await applyOperations(site.devnet, 1, [purchase]);
  const ticketCount = ticketCap - groupCount * MAX_GROUP_LENGTH - 2;
  await applyOperations(site.devnet, 2, [{ ...purchase, ticketCount }]);
  await client.waitForDraw(draw);

  const visitor = await Visitor.create(site, PHONE);
  await visitor.page.goto(`/draw/${draw}?account=1`);
  await visitor.expectSection('Tickets of account 1', 'did not win', 'Ticket 0 Ticket 10,017');
  for (const [leafCount, expected] of [
    [1, /Ticket 0 The account may have further tickets/],
    [0, /Ticket 0 Ticket 10,017 Anybody can/],
  ] as const) {
    await visitor.page.route('**/ticket-proof?*', (route) => truncateLeaves(route, leafCount));
    await visitor.page.reload();
    await visitor.expectSection('Tickets of account 1', 'did not win', expected);
  }
});
