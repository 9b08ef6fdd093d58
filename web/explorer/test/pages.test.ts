/** The read-only pages, on a ledger that the SDK prepares. */

import { formatAddress, type Operation } from '@dervanta/sdk';
import { beforeAll, describe, expect, test } from 'vitest';

import { DESKTOP, expectText, PHONE, registerSite, Visitor } from './support/browser.js';
import { applyOperations, connectClient, createRecord, defineDraw } from './support/ledger.js';

const MARKUP_NAME = '<img src=x onerror=alert(1)>\u202egnp\n\x1b[31m';
const LONG_NAME = 'W'.repeat(128);
const MAX_AMOUNT = 2n ** 64n - 1n;
const UNKNOWN_HASH = 'ab'.repeat(32);
/** Genesis gives account 3 these items. */
const [LISTED_ITEM, PRIZE_ITEM] = [3, 103];
/** More than one page. */
const LISTING_COUNT = 30;

const site = registerSite();
let records: Awaited<ReturnType<typeof createRecords>>;

async function createRecords() {
  const { devnet } = site;
  const prizes = [
    { type: 'item', id: PRIZE_ITEM },
    { type: 'coins', amount: 2500n },
    { type: 'coins', amount: 500n },
  ] as const;
  const names = ['Dragon shield', 'Ember staff', 'Moonlit bow', 'Frost amulet', 'Ranger’s cloak'];
  const mints = Array.from({ length: LISTING_COUNT - 2 }, (_, index): Operation => ({
    type: 'mint_item',
    name: names[index % names.length] ?? '',
  }));
  const [settledDraw, openDraw, markupDraw, markupItem, longItem, items] = await Promise.all([
    createRecord(
      devnet,
      3,
      defineDraw({ name: 'Launch party', ticketCap: 40, prizes: [...prizes] }),
    ),
    createRecord(devnet, 0, defineDraw({})),
    createRecord(
      devnet,
      2,
      defineDraw({
        name: MARKUP_NAME,
        ticketPrice: MAX_AMOUNT,
        ticketCap: 2 ** 32 - 1,
        closeTimeMs: MAX_AMOUNT,
      }),
    ),
    createRecord(devnet, 2, { type: 'mint_item', name: MARKUP_NAME }),
    createRecord(devnet, 2, { type: 'mint_item', name: LONG_NAME }),
    applyOperations(devnet, 1, mints),
  ]);
  const buyTickets = (draw: number, ticketCount: number): Operation => ({
    type: 'buy_tickets',
    draw,
    ticketCount,
  });
  const listings = items.flatMap(({ created }, index): Operation[] =>
    'id' in created
      ? [{ type: 'list_item', item: created.id, price: BigInt(40 + 35 * index) }]
      : [],
  );
  await Promise.all([
    applyOperations(devnet, 0, [buyTickets(settledDraw.index, 10)]),
    applyOperations(devnet, 1, [
      buyTickets(settledDraw.index, 25),
      buyTickets(openDraw.index, 35),
      ...listings,
    ]),
    applyOperations(devnet, 2, [
      buyTickets(settledDraw.index, 5),
      { type: 'list_item', item: longItem.index, price: MAX_AMOUNT },
    ]),
  ]);
  // This follows the block that closes the draw, so the draw is settled once it is final.
  await applyOperations(devnet, 3, [{ type: 'list_item', item: LISTED_ITEM, price: 1200n }]);
  return { settledDraw, openDraw, markupDraw, markupItem, longItem };
}

beforeAll(async () => {
  records = await createRecords();
});

describe.each([DESKTOP, PHONE])('on a $name', (viewport) => {
  test('the home page follows the chain', async () => {
    const visitor = await Visitor.create(site, viewport);
    await visitor.page.goto('/');
    await visitor.expectSection('Open draws', 'Reported', 'Weekend draw', '35 of 100 sold');
    await visitor.expectSection('For sale', 'Item type 3', '1,200 coins');
    const client = await connectClient(site.devnet);
    const height = (await client.getState()).height + 2;
    const row = visitor.page
      .getByRole('row')
      .filter({ has: visitor.page.locator(`[href="/block/${height}"]`) });
    await row.waitFor();
    const links = await row.getByRole('link').allInnerTexts();
    const { randomness, groupId } = await client.getBeacon(height);
    expect(links).toEqual([
      String(height),
      expect.stringContaining(randomness.slice(0, 6)),
      String(groupId),
    ]);
    await visitor.checkPage('home');
  });

  test('each kind of record has a page', async () => {
    const visitor = await Visitor.create(site, viewport);
    const client = await connectClient(site.devnet);
    const { id, height } = records.settledDraw;
    const [block, beacon] = [
      await client.unverified.getBlock(height),
      await client.getBeacon(height),
    ];
    const { publicKey } = (await client.getAccount(1)).value;
    const pages = [
      ['block', `/block/${height}`, block.blockId, beacon.randomness, 'Transactions Reported'],
      ['genesis', '/block/0', 'Genesis Verified', client.chainId],
      ['beacon', `/beacon/${height}`, 'Beacon Verified', beacon.signature],
      [
        'group',
        `/group/${beacon.groupId}`,
        'Key Verified',
        beacon.groupPublicKey,
        'Membership Reported',
      ],
      ['validator', '/validator/2', 'Registration Reported Stage Active'],
      ['groups', '/groups', 'Group 7 Active'],
      [
        'transaction',
        `/tx/${id}`,
        'Request Verified',
        'Receipt Verified',
        `Created draw ${records.settledDraw.index}`,
        'Launch party',
      ],
      ['account', '/address/1', 'Balance Verified', publicKey, 'Dragon shield'],
      [
        'account-tickets',
        '/address/1?list=tickets',
        `Tickets 0 to 34 of draw ${records.openDraw.index}`,
      ],
      ['account-history', '/address/1?list=history', /List item \d+ for/],
      ['item', `/item/${LISTED_ITEM}`, 'Ownership Verified Owner account 3 Price 1,200 coins'],
      ['draws', '/draws?status=settled', 'Launch party', '3,000 coins and 1 item'],
      [
        'draw-open',
        `/draw/${records.openDraw.index}`,
        'Terms Verified Status Open',
        'account 1 35 tickets',
      ],
      ['listings', '/listings', 'Item type 3'],
      ['search', '/search?q=1', 'Draw 1 Item 1 Account 1 Block 1 Beacon 1 Group 1 Validator 1'],
    ] as const;
    for (const [name, path, ...texts] of pages) {
      await visitor.page.goto(path);
      await visitor.expectContent(...texts);
      await visitor.checkPage(name);
    }
  });

  test('a draw shows each step to its winners', async () => {
    const visitor = await Visitor.create(site, viewport);
    const { index } = records.settledDraw;
    const { beacon, seed, tickets, winners } = await (
      await connectClient(site.devnet)
    ).verifyDraw(index);
    await visitor.page.goto(`/draw/${index}`);
    const steps = [beacon.groupPublicKey, beacon.signature, beacon.randomness, seed, tickets.hash];
    await visitor.expectSection(
      'Proof of the result',
      'The winners are correct',
      new RegExp(steps.join('.*')),
    );
    expect(winners).toHaveLength(3);
    for (const [prizeIndex, { ticket, account, sample }] of winners.entries()) {
      await visitor.page.getByLabel('Prize to explain').selectOption({ index: prizeIndex });
      const texts = [
        new RegExp(`holds ticket ${ticket}[,.].* The winner is account ${account},`),
        `${sample.word} mod ${40 - prizeIndex}`,
      ];
      await visitor.expectSection('Proof of the result', ...texts);
      await visitor.expectSection(
        'Winners',
        `account ${account} with ticket ${ticket} Prize ${prizeIndex + 1}`,
      );
    }
    await visitor.checkPage('draw-settled');
  });

  test('hostile names stay text and fit the page', async () => {
    const visitor = await Visitor.create(site, viewport);
    const sanitizedName = '<img src=x onerror=alert(1)>\ufffdgnp\ufffd\ufffd[31m';
    const pages = [
      ['hostile-item', `/item/${records.markupItem.index}`, sanitizedName],
      ['hostile-long-item', `/item/${records.longItem.index}`, LONG_NAME],
      ['hostile-draw', `/draw/${records.markupDraw.index}`, sanitizedName],
      ['hostile-history', '/address/2?list=history', sanitizedName],
    ] as const;
    for (const [name, path, text] of pages) {
      await visitor.page.goto(path);
      await visitor.expectContent(text);
      expect(await visitor.page.locator('main img').count()).toBe(0);
      await visitor.checkPage(name);
    }
  });

  test('unknown, future and pruned data have different messages', async () => {
    const visitor = await Visitor.create(site, viewport);
    visitor.allowsFailedRequests = true;
    await visitor.page.route('**/v1/blocks/1', (route) =>
      route.fulfill({ status: 410, json: { code: 'pruned', message: 'pruned', height: 9 } }),
    );
    const pages = [
      ['error-absent', '/item/999999', 'Does not exist'],
      ['error-unknown', `/tx/${UNKNOWN_HASH}`, 'Unknown'],
      ['error-not-final', '/block/999999', 'Not final yet'],
      ['error-pruned', '/block/1', 'Pruned'],
      ['error-route', '/item/sword', 'Page not found'],
      ['empty', '/draws?status=cancelled', 'No recent draw is cancelled'],
    ] as const;
    for (const [name, path, text] of pages) {
      await visitor.page.goto(path);
      await visitor.expectContent(text);
      await visitor.checkPage(name);
    }
  });

  test('the search field finds every kind of identifier', async () => {
    const visitor = await Visitor.create(site, viewport);
    visitor.allowsFailedRequests = true;
    const client = await connectClient(site.devnet);
    const height = (await client.getState()).height - 5;
    const searches = [
      [` 0x${records.openDraw.id.toUpperCase()} `, `/tx/${records.openDraw.id}`],
      [(await client.unverified.getBlock(height)).blockId, `/block/${height}`],
      [(await client.getAccount(2)).value.publicKey, '/address/2'],
      ['Draw #1', '/draw/1'],
      ['group 3', '/group/3'],
      [`“${records.openDraw.id}”,`, `/tx/${records.openDraw.id}`],
      [new URL('/address/1?list=tickets', site.url).href, '/address/1?list=tickets'],
      [(await client.unverified.getGroup(2)).publicKey, '/group/2'],
      [formatAddress(client.chainId, 7), '/address/7'],
    ] as const;
    await visitor.page.goto('/');
    const searchText = async (text: string) => {
      await visitor.page.getByRole('searchbox').fill(text);
      await visitor.page.keyboard.press('Enter');
    };
    for (const [text, path] of searches) {
      await searchText(text);
      await visitor.page.waitForURL(path);
    }
    await searchText('ember STAFF');
    await visitor.expectSection('Items', 'Ember staff No collection');
    await visitor.checkPage('search-name');
    await searchText(UNKNOWN_HASH);
    await visitor.expectContent('Nothing matches');
  });
});

test('pagination visits each listing once, and the back button returns', async () => {
  const { page } = await Visitor.create(site);
  const readLinks = () =>
    page.locator('.tile').evaluateAll((tiles) => tiles.map((tile) => tile.getAttribute('href')));
  await page.goto('/listings');
  await page.getByRole('link', { name: 'Next page' }).waitFor();
  const firstLinks = await readLinks();
  await page.getByRole('link', { name: 'Next page' }).click();
  await page.getByRole('link', { name: 'First page' }).waitFor();
  const links = [...firstLinks, ...(await readLinks())];
  expect([links.length, new Set(links).size]).toEqual([LISTING_COUNT, LISTING_COUNT]);
  await page.goBack();
  await expect.poll(readLinks, { timeout: 30_000 }).toEqual(firstLinks);
});

test.each([
  ['/item/%E0', 'Page not found'],
  ['/address/99999999999', 'Invalid request'],
  ['/listings?cursor=zz', 'Invalid request'],
])('the malformed address %s gets a message', async (path, text) => {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  await visitor.page.goto(path);
  await visitor.expectContent(text);
});

test('a future block appears once it is final', async () => {
  const visitor = await Visitor.create(site);
  visitor.allowsFailedRequests = true;
  const height = (await (await connectClient(site.devnet)).getState()).height + 8;
  await visitor.page.goto(`/block/${height}`);
  await visitor.expectContent('The block has no transactions');
});

test('the keyboard skips the header, and a new page takes the focus', async () => {
  const visitor = await Visitor.create(site);
  await visitor.page.goto('/groups');
  await visitor.expectContent('Group 0');
  for (const key of ['Tab', 'Enter', 'Tab', 'Enter']) await visitor.page.keyboard.press(key);
  await visitor.page.waitForURL('/group/0');
  await expectText(visitor.page.locator(':focus'), 'Key Verified');
});

test('the arithmetic and the swaps that a draw shows lead to each winning ticket', async () => {
  // With a prize for each ticket, some winner has moved unless no step swaps, at odds of 1 in 12!.
  const ticketCount = 12;
  const prizes = Array.from(
    { length: ticketCount },
    () => ({ type: 'coins', amount: 1n }) as const,
  );
  const { index } = await createRecord(
    site.devnet,
    0,
    defineDraw({ ticketCap: ticketCount, prizes }),
  );
  await applyOperations(site.devnet, 0, [{ type: 'buy_tickets', draw: index, ticketCount }]);
  const visitor = await Visitor.create(site);
  await visitor.page.goto(`/draw/${index}`);
  const tickets = [...prizes.keys()];
  for (const prizeIndex of prizes.keys()) {
    await visitor.page.getByLabel('Prize to explain').selectOption({ index: prizeIndex });
    const step = visitor.page.locator('.steps > li').last();
    await expectText(step, `${prizeIndex} + (`);
    const text = await step.innerText();
    const [, offset, word = '', bound = '', position] =
      /(\d+) \+ \((\d+) mod (\d+)\) = .* = (\d+)/.exec(text) ?? [];
    expect(Number(offset) + Number(BigInt(word) % BigInt(bound))).toBe(Number(position));
    expect(Number(/holds ticket (\d+)/.exec(text)?.[1])).toBe(tickets[Number(position)]);
    const swap = /moves ticket (\d+) from position \d+ to position (\d+)/.exec(text);
    if (swap) tickets[Number(swap[2])] = Number(swap[1]);
    if (prizeIndex === 7) await visitor.checkPage('draw-swap');
  }
});

test('a repeated search reads the chain again', async () => {
  const visitor = await Visitor.create(site);
  await visitor.page.goto('/');
  await visitor.page.getByRole('searchbox').fill('Late draw');
  await visitor.clickButton('Search');
  await visitor.expectContent('None of those has this name');
  await createRecord(site.devnet, 0, defineDraw({ name: 'Late draw' }));
  await visitor.clickButton('Search');
  await visitor.expectSection('Draws', 'Late draw');
});

test('a validator whose exit is blocked shows the reason', async () => {
  const { owner } = await (await connectClient(site.devnet)).unverified.getValidator(1);
  await applyOperations(site.devnet, owner, [{ type: 'exit', validator: 1 }]);
  const visitor = await Visitor.create(site);
  await visitor.page.goto('/validator/1');
  await visitor.expectSection('Registration', 'Exit waits for Another validator');
  await visitor.expectSection('Participation', 'Unpaid income');
  await visitor.expectSection('All validators', 'of 4 Margin');
});

test('large text on a phone breaks no word of the navigation', async () => {
  const visitor = await Visitor.create(site, PHONE);
  const { page } = visitor;
  const session = await page.context().newCDPSession(page);
  await session.send('Page.setFontSizes', { fontSizes: { standard: 32 } });
  await page.goto('/address/1');
  await visitor.expectSection('Balance', 'Verified');
  const lineCounts = await page.locator('nav a, .brand').evaluateAll((links) =>
    links.map((link) => {
      const range = new Range();
      range.selectNodeContents(link.lastChild ?? link);
      return range.getClientRects().length;
    }),
  );
  expect(await page.evaluate(() => getComputedStyle(document.body).fontSize)).toBe('32px');
  expect(new Set(lineCounts)).toEqual(new Set([1]));
  await visitor.checkPage('large-text');
});
