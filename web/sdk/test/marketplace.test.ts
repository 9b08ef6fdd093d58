/** Collections, draw rules, statements and the events of accounts, on a devnet. */

import { assert, describe, expect, test } from 'vitest';
import { type Client, computeOddsAtCap, type Operation, verifyPlayerProof } from '../src/index.js';
import {
  collectElements,
  describeCollection,
  describeDraw,
  selectCloseTimeMs,
  startFixture,
  TRANSFER,
} from './support/fixture.js';
import { changeField, type ProxyHandler, startProxy } from './support/proxy.js';

const {
  devnet,
  nodeUrl,
  client,
  seller,
  buyer,
  applyOperation,
  connectClient,
  createAccount,
  createRecord,
  runCli,
} = await startFixture();
const { unverified } = client;

const TIERED_DRAW = {
  ...describeDraw(130),
  closeTimeMs: 2n ** 50n,
  rules: [
    { type: 'prize_tier', winnerCount: 3, amount: 7n, revenueSharePpm: 500_000 },
    { type: 'prize_tier', winnerCount: 70, amount: 1n, revenueSharePpm: 0 },
    { type: 'account_limit', ticketCount: 100 },
    { type: 'document', uri: 'https://game.example/règles', hash: '01'.repeat(32) },
  ],
} satisfies Operation;

// The player holds 65 of the 130 tickets, and so wins at least 9 of the 74 prizes.
const [player, tieredDraw] = await Promise.all([
  createAccount(5000n),
  createRecord(seller, TIERED_DRAW),
]);
const startHeight = client.highestHeight;
const PURCHASE = { type: 'buy_tickets', draw: tieredDraw, ticketCount: 1, total: 10n } as const;
await client.sendTransactions(
  await Promise.all(
    Array.from({ length: 130 }, (_, index) =>
      client.signOperation(index % 2 === 0 ? player.signer : buyer, PURCHASE),
    ),
  ),
);
// The last leaf has 2 purchases, so their order decides whether the player has one in each leaf.
const LEAF_COUNT = 3;
const { height: settledHeight } = await client.waitForDraw(tieredDraw);

describe.concurrent('with correct nodes', () => {
  test('mints a collection, filters and sorts its listings, and lists a sale with its royalty', async () => {
    const collection = await createRecord(seller, describeCollection(1000));
    const { created } = await applyOperation(seller, {
      type: 'mint_editions',
      collection,
      count: 300,
      recipient: 1,
    });
    assert(created.type === 'items');
    const item = created.firstItem;
    const { value } = await client.getCollection(collection);
    expect(value).toMatchObject({ issuer: 0, mintedCount: 300 });
    expect(await collectElements(unverified.listCollections({ issuer: 0 }))).toEqual([
      { id: collection, ...value },
    ]);
    const items = await collectElements(unverified.listCollectionItems(collection));
    expect(items.map(({ edition }) => edition?.serial)).toEqual([...Array(300).keys()]);

    await Promise.all(
      [30n, 10n, 40n, 20n].map((price, index) =>
        applyOperation(buyer, { type: 'list_item', item: item + index, price }),
      ),
    );
    const listings = unverified.listListings({
      collection,
      minPrice: 20n,
      maxPrice: 30n,
      sort: 'price_descending',
      limit: 1,
    });
    expect((await collectElements(listings)).map(({ price }) => price)).toEqual([30n, 20n]);
    expect(() => unverified.listListings({ minPrice: -1n })).toThrow('minPrice: expected a bigint');
    const collector = await createAccount(100n);
    await applyOperation(collector.signer, { type: 'buy_item', item, price: 30n });
    expect(await collectElements(unverified.listItemTrades(item))).toMatchObject([
      { kind: 'sale', previousOwner: 1, owner: collector.id, price: 30n, royalty: 3n },
    ]);
  });

  test.each([
    [TIERED_DRAW, 35n],
    [describeDraw(5), 11n],
  ])('quotes the fees of a draw and of its purchase, case %#', async (draw, expectedFee) => {
    const { fee } = await client.quoteOperation(0, draw);
    const result = await applyOperation(seller, draw);
    assert(result.created.type === 'draw');
    expect([result.fee, (await client.getDraw(result.created.id)).value.deposit]).toEqual([
      fee,
      0n,
    ]);
    const purchase = { ...PURCHASE, draw: result.created.id };
    expect(await client.quoteOperation(0, purchase)).toMatchObject({
      fee: expectedFee,
      maxFee: 72n,
    });
    expect((await applyOperation(seller, purchase)).fee).toBe(expectedFee);
  });

  test("verifies a tiered draw, and a player's own tickets, with the prizes that the ledger paid", async () => {
    const { draw, beacon, tickets, winners, closingTimeMs } = await client.verifyDraw(tieredDraw);
    expect(closingTimeMs).toBe((await client.getHeader(beacon.height - 1)).timestampMs);
    const amounts = [500n, ...Array<bigint>(3).fill(7n + 216n), ...Array<bigint>(70).fill(1n)];
    expect(winners.map(({ prize }) => prize)).toEqual(
      amounts.map((amount) => ({ type: 'coins', amount })),
    );
    expect(computeOddsAtCap(draw, 1).totalPrizeCoins).toBe(1239n);

    const { purchases, prizes, result } = await client.verifyTickets(tieredDraw, player.id);
    expect(result).toBe('won');
    expect(purchases).toEqual([...tickets].filter((purchase) => purchase.buyer === player.id));
    const wonCoins = prizes.reduce((sum, { prizeIndex }) => sum + (amounts[prizeIndex] ?? 0n), 0n);
    expect((await client.getAccount(player.id)).value.balance).toBe(5000n - 65n * 45n + wonCoins);
    const entries = await collectElements(unverified.listAccountTickets(player.id));
    expect(entries.reduce((sum, entry) => sum + entry.wonCoins, 0n)).toBe(wonCoins);
    expect((await client.verifyTickets(tieredDraw, 7)).result).toBe('no_tickets');
  });

  test("verifies a player's proof offline, unless it is changed or not anchored", async () => {
    const file = JSON.parse(await runCli('draw', 'export', String(tieredDraw))) as {
      anchor: object;
    };
    const response = await fetch(
      `${nodeUrl}/v1/draws/${tieredDraw}/ticket-proof?account=${player.id}`,
    );
    const { leaves } = ((await response.json()) as { proof: { leaves: object[] } }).proof;
    const proof = {
      ...file,
      version: undefined,
      winners: undefined,
      purchases: undefined,
      account: player.id,
      leaves,
    };
    const verifyProof = (changes: object) =>
      verifyPlayerProof(JSON.stringify({ ...proof, ...changes }), { chainId: client.chainId });
    expect(await verifyProof({})).toEqual({
      ...(await client.verifyTickets(tieredDraw, player.id)),
      isComplete: leaves.length === LEAF_COUNT,
    });
    await expect(verifyProof({ leaves: [] })).rejects.toThrow('omits a winning ticket');
    await expect(
      verifyProof({ anchor: { ...file.anchor, certification: null } }),
    ).rejects.toMatchObject({ code: 'not_anchored' });
  });

  test("exports a player's proof with the fields of the CLI's, and verifies it online", async () => {
    const text = await client.exportPlayerProof(tieredDraw, player.id);
    // The file lacks the leaves without a purchase of the player.
    const expectedTickets = {
      ...(await client.verifyTickets(tieredDraw, player.id)),
      isComplete: (JSON.parse(text) as { leaves: object[] }).leaves.length === LEAF_COUNT,
    };
    expect(await verifyPlayerProof(text, { chainId: client.chainId })).toEqual(expectedTickets);
    type ProofFile = { genesis: object; beacon: object; anchor: object };
    const proof = JSON.parse(text) as ProofFile;
    const { genesis, beacon, anchor } = JSON.parse(
      await runCli('draw', 'export', String(tieredDraw)),
    ) as ProofFile;
    expect([proof.genesis, proof.beacon, Object.keys(proof.anchor)]).toEqual([
      genesis,
      beacon,
      Object.keys(anchor),
    ]);

    const uncertifiedText = JSON.stringify({
      ...proof,
      anchor: { ...proof.anchor, certification: null },
    }).replace(/("close_time_ms":)\d+/, `$1${expectedTickets.draw.terms.closeTimeMs}`);
    await expect(
      verifyPlayerProof(uncertifiedText, { chainId: client.chainId }),
    ).rejects.toMatchObject({ code: 'not_anchored' });
    expect(await client.verifyPlayerProof(uncertifiedText)).toEqual(expectedTickets);
    await expect(
      client.verifyPlayerProof(text.replace('"creator":0', '"creator":1')),
    ).rejects.toMatchObject({ code: 'invalid_path' });
  });

  test('proves a loss', async () => {
    const draw = await createRecord(seller, describeDraw(2));
    await Promise.all(
      [seller, buyer].map((signer) => applyOperation(signer, { ...PURCHASE, draw })),
    );
    await client.waitForDraw(draw);
    const proofs = await Promise.all([0, 1].map((account) => client.verifyTickets(draw, account)));
    expect(proofs.map(({ result }) => result).sort()).toEqual(['lost', 'won']);
    const text = await client.exportPlayerProof(draw, 0);
    expect(text).toContain(`"close_time_ms":${2n ** 64n - 1n}`);
    expect(await verifyPlayerProof(text, { chainId: client.chainId })).toEqual(proofs[0]);
  });

  test('proves the refund of a draw below its minimum', async () => {
    const { id, signer } = await createAccount(30n);
    const closeTimeMs = selectCloseTimeMs();
    const result = await client.executeGroup([
      {
        signer: seller,
        operation: {
          ...describeDraw(9),
          closeTimeMs,
          rules: [{ type: 'min_ticket_count', ticketCount: 4 }],
        },
      },
      { signer, operation: { type: 'buy_tickets', draw: { createdBy: 0 }, ticketCount: 3 } },
    ]);
    assert(result.status === 'applied' && result.created.type === 'draw');
    const draw = result.created.id;
    expect((await client.waitForDraw(draw)).value.status.type).toBe('refunded');
    expect(await client.verifyTickets(draw, id)).toMatchObject({
      result: 'refunded',
      purchases: [{ ticketCount: 3 }],
    });
    expect((await client.getStatements([id]))[0]?.rows).toMatchObject([
      { cause: 'account_creation', amount: 30n },
      { cause: 'ticket_purchase', amount: -30n },
      { cause: 'ticket_refund', amount: 30n },
    ]);
  });

  test('reconciles the statements of a creator, a player and a validator, also for a period', async () => {
    const { id, height } = await applyOperation(
      seller,
      { ...TRANSFER, recipient: 60 },
      { memo: 'invoice 4' },
    );
    const statements = await client.getStatements([0, player.id, 100]);
    for (const { account, toHeight, rows, closingBalance } of statements) {
      expect(rows.reduce((sum, { amount }) => sum + amount, 0n)).toBe(closingBalance);
      expect(
        await collectElements(unverified.listStatementRows(account, { toHeight, limit: 7 })),
      ).toEqual(rows);
    }
    const [statement] = await client.getStatements([60], { fromHeight: height, toHeight: height });
    expect(statement?.rows).toMatchObject([
      { cause: 'opening_balance' },
      { cause: 'transfer', amount: 5n, counterparty: 0, transactionId: id, memo: 'invoice 4' },
    ]);
  });

  test('proves 2,500 balances at one past height, and 0 for a later account', async () => {
    const accounts = Array.from({ length: 2500 }, (_, index) => (index % 2 === 0 ? player.id : 70));
    const { balance } = (await client.getAccount(70)).value;
    expect(await client.getBalances(accounts, { height: startHeight })).toEqual({
      height: startHeight,
      value: accounts.map((account) => (account === 70 ? balance : 5000n)),
    });
    expect((await client.getBalances([player.id, 70], { height: 0 })).value).toEqual([0n, balance]);
    await expect(client.getBalances([99_999])).rejects.toThrow('account 99999 does not exist');
    await expect(client.getBalances([0], { height: 99_999 })).rejects.toThrow(
      'height 99999 is not final',
    );
  });

  test('streams the events of one account from an indexed node, and resumes after one', async () => {
    const options = { accounts: [player.id], after: startHeight };
    const [statement] = await client.getStatements([player.id], { toHeight: settledHeight });
    const rows = statement?.rows.slice(1) ?? [];
    const events = await collectElements(client.streamEvents(options), 65 + 1 + rows.length);
    expect(
      events.flatMap((event) => (event.type === 'balance' ? [event.unverifiedRow] : [])),
    ).toEqual(rows);
    expect(events.filter(({ type }) => type === 'transaction')).toHaveLength(65);
    const resumedEvents = client.streamEvents({ ...options, lastEventId: events[9]?.id });
    expect(await collectElements(resumedEvents, events.length - 10)).toEqual(events.slice(10));

    const other = await connectClient({ endpoints: devnet.endpoints.slice(2) });
    await expect(other.streamEvents(options).next()).rejects.toMatchObject({
      cause: { code: 'not_indexed' },
    });
    expect(() => client.streamEvents({ topics: ['balance'] })).toThrow('need the option accounts');
  });
});

const changeList = (pointer: string, modify: (list: unknown[]) => unknown[]) =>
  changeField(pointer, (list) => modify(list as unknown[]));
const getStatement = (other: Client) => other.getStatements([player.id]);
const getBalance = (other: Client) => other.getBalances([0], { height: startHeight });
const verifyTickets = (other: Client) => other.verifyTickets(tieredDraw, player.id);

test.each<[string, string, ProxyHandler, (other: Client) => Promise<unknown>]>([
  [
    'a changed amount',
    'statement_mismatch',
    changeField('/entries/1/amount', () => '-1'),
    getStatement,
  ],
  [
    'an omitted row',
    'statement_mismatch',
    changeList('/entries', (rows) => rows.toSpliced(1, 1)),
    getStatement,
  ],
  [
    'an omitted last row',
    'statement_mismatch',
    changeList('/entries', (rows) => rows.slice(0, -1)),
    getStatement,
  ],
  [
    'a changed balance',
    'invalid_path',
    changeField('/proofs/0/leaf/0/balance', () => '1'),
    getBalance,
  ],
  [
    'a changed summary',
    'state_root_mismatch',
    changeField('/summary/ledger/accounts/hash'),
    getBalance,
  ],
  [
    'a changed ticket',
    'invalid_path',
    changeField('/proof/leaves/0/leaf/first_ticket'),
    verifyTickets,
  ],
  [
    'a repeated leaf',
    'wrong_leaf',
    changeList('/proof/leaves', (leaves) => [leaves[0], ...leaves]),
    verifyTickets,
  ],
  [
    'omitted winning tickets',
    'missing_field',
    changeList('/proof/leaves', () => []),
    verifyTickets,
  ],
])('rejects %s as %s', async (_name, code, handler, read) => {
  const endpoints = [await startProxy(nodeUrl, /statement|balances|ticket-proof/, handler)];
  await expect(read(await connectClient({ endpoints }))).rejects.toMatchObject({ cause: { code } });
});
