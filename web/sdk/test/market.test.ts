/** Assets, prize tables, offers and scoped keys on a devnet. */

import { assert, expect, test } from 'vitest';
import {
  buildPlay,
  COIN,
  computeTableOdds,
  describeBody,
  findTopPrizeStock,
  formatUnits,
  getProtocolVersion,
  listProtectedOutcomes,
  type Operation,
  parseUnits,
  type PrizeTable,
  type TableOutcome,
  Wallet,
} from '../src/index.js';
import {
  defineHoldingTable,
  defineMarketResponse,
  MARKET_TABLES,
  type MarketTable,
  PLAY_RESPONSE,
} from '../src/schema/market-proofs.js';
import { verifyMarketRecord } from '../src/verify/market.js';
import { sampleOutcomes, verifyPendingPlay, verifySettledPlay } from '../src/verify/play.js';
import {
  collectElements,
  describeCollection,
  describeDraw,
  selectCloseTimeMs,
  startFixture,
} from './support/fixture.js';
import { startProxy } from './support/proxy.js';

const NEVER_MS = 2 ** 52;
const COMMISSION = { recipient: 3, sharePpm: 50_000 };

const {
  devnet,
  client,
  nodeUrl,
  seller,
  buyer,
  connectClient,
  createAccount,
  createRecord,
  applyOperation,
  readVersions,
} = await startFixture();
const asset = await createRecord(seller, { type: 'create_asset', name: 'Gems', decimals: 2 });
const collection = await createRecord(seller, describeCollection(1000));
for (const { account } of [seller, buyer])
  await applyOperation(seller, { type: 'mint_asset', asset, amount: 100_000n, recipient: account });
const outcomes: TableOutcome[] = [
  { weight: 6, prize: { type: 'nothing' } },
  { weight: 1, prize: { type: 'edition', collection } },
  { weight: 3, prize: { type: 'amount', asset, amount: 40n } },
];
const describeTable = (kind: 'series' | 'fixed_odds') =>
  ({ type: 'create_table', name: 'Box', kind, asset, price: 25n, outcomes }) as const;
const getBalance = async (account: number) => (await client.getAssetBalance(account, asset)).value;
const fetchJson = async (path: string): Promise<unknown> =>
  (await fetch(`${nodeUrl}/v1/${path}`)).json();

async function mintItem(recipient: number) {
  const { created } = await applyOperation(seller, {
    type: 'mint_editions',
    collection,
    count: 1,
    recipient,
  });
  assert(created.type === 'items');
  return created.firstItem;
}

test('converts amounts exactly', () => {
  expect([5n, -1250n].map((amount) => formatUnits(amount, 2))).toEqual(['0.05', '-12.50']);
  expect(parseUnits('18.446744073709551615', 18)).toBe(2n ** 64n - 1n);
  expect([' 12.5 ', '0.5', '1.50'].map((text) => parseUnits(text, 2))).toEqual([1250n, 50n, 150n]);
  for (const text of [
    '',
    '.',
    '.5',
    '1.005',
    '1.000',
    '1 000',
    "1'000",
    '-1',
    '1e3',
    '1,5',
    '184467440737095516.16',
  ])
    expect(() => parseUnits(text, 2), text).toThrow('expected');
  for (const text of ['250.000', '5.0'])
    expect(() => parseUnits(text, 0), text).toThrow('whole number');
});

test.each([
  ['fixed_odds', '2112221122'],
  ['series', '2112120222'],
] as const)('samples the specified example with %s', (kind, expected) => {
  const remainingCounts = [1, 3, 6];
  const table = {
    remainingCounts,
    terms: { kind, outcomes: remainingCounts.map((weight) => ({ weight })) },
  } as PrizeTable;
  expect(
    sampleOutcomes('01'.repeat(32), table, {
      table: 7,
      recipient: 0,
      firstPosition: 0,
      count: 10,
    }).join(''),
  ).toBe(expected);
});

test('a play protects all tied item prizes', () => {
  const prizes = [{ type: 'nothing' }, { type: 'item', id: 7 }, { type: 'item', id: 8 }];
  const terms = { price: 1n, outcomes: prizes.map((prize) => ({ weight: 1, prize })) };
  const table = { terms, remainingCounts: [1, 1, 1] } as PrizeTable;
  const minStock = buildPlay(0, table, 0).minStock ?? expect.unreachable();
  expect([listProtectedOutcomes(table, minStock), minStock.count]).toEqual([[1, 2], 2]);
  const firstStock = { outcomeIndex: 1, count: 1 };
  expect(findTopPrizeStock({ ...table, remainingCounts: [1, 1, 0] })).toEqual(firstStock);
});

test('a rare small amount does not displace the top prize', () => {
  const outcomes = [
    { weight: 1, prize: { type: 'amount', asset: COIN, amount: 1n } },
    { weight: 3, prize: { type: 'amount', asset: COIN, amount: 5000n } },
    { weight: 4, prize: { type: 'amount', asset, amount: 9000n } },
  ];
  const getMinStock = (remainingCounts: number[]) =>
    buildPlay(0, { terms: { price: 1n, outcomes }, remainingCounts } as PrizeTable, 0).minStock;
  expect(getMinStock([1, 3, 4])).toEqual({ outcomeIndex: 1, count: 3 });
  expect(getMinStock([1, 0, 4])).toEqual({ outcomeIndex: 0, count: 1 });
});

test.each<[string, Operation]>([
  ['decimals', { type: 'create_asset', name: '', decimals: 19 }],
  ['supplyCap', { type: 'create_asset', name: '', decimals: 0, supplyCap: 0n }],
  [
    'outcomes.0',
    { ...describeTable('fixed_odds'), outcomes: [{ weight: 1, prize: { type: 'item', id: 0 } }] },
  ],
  [
    'outcomes',
    {
      ...describeTable('series'),
      outcomes: [...Array(9).keys()].map((collection) => ({
        weight: 1,
        prize: { type: 'edition', collection },
      })),
    },
  ],
  ['count', { type: 'play', table: 0, count: 33, asset, total: 0n, recipient: 0, minStock: null }],
  [
    'quantity',
    {
      type: 'create_offer',
      target: { type: 'item', id: 0 },
      asset,
      price: 1n,
      quantity: 2,
      expiryTimeMs: 1,
    },
  ],
  ['asset', { type: 'list_item', item: 0, price: 1n, commission: COMMISSION }],
])('refuses an invalid %s before signing', (field, operation) => {
  expect(() => seller.signOperation(client.chainId, 1, operation)).toThrow(`operation.${field}: `);
});

test.each(['series', 'fixed_odds'] as const)(
  'the sampled results of %s are those that the ledger pays',
  async (kind) => {
    const id = await createRecord(seller, describeTable(kind));
    const { value: table } = await client.getPrizeTable(id);
    expect(computeTableOdds(table)[1]).toMatchObject({ count: 1, totalCount: 10 });
    const [operation, balance] = [
      buildPlay(id, table, buyer.account, 10),
      await getBalance(buyer.account),
    ];
    expect(operation.minStock).toEqual(kind === 'series' ? { outcomeIndex: 1, count: 1 } : null);
    const quote = await client.quoteOperation(buyer.account, operation);
    const result = await applyOperation(buyer, operation);
    expect(result.fee).toBe(quote.fee);
    // It covers 13 units of space, one holding and 10 items.
    expect(result.transaction.body.maxFee).toBe(4n * 13n + 2n * (64n + 320n));
    const [play, settled] = await Promise.all([
      client.waitForPlay(result),
      client.waitForPlay(result, { settled: true }),
    ]);
    const indices = settled.results.map(({ outcomeIndex }) => outcomeIndex);
    expect(play.results.map(({ outcomeIndex }) => outcomeIndex)).toEqual(indices);
    const { randomness } = await client.getBeacon(result.height + 1);
    expect(sampleOutcomes(randomness, table, { ...operation, firstPosition: 0 })).toEqual(indices);
    const statement = await client.getAssetStatement(buyer.account, asset);
    expect(statement.closingBalance).toBe(
      balance - 250n + 40n * BigInt(indices.filter((index) => index === 2).length),
    );
    const entry = { height: result.height, playIndex: play.playIndex, table: id };
    expect(await collectElements(client.unverified.listTablePlays(id))).toMatchObject([entry]);
    const events = client.streamEvents({
      topics: ['holding', 'play'],
      accounts: [buyer.account],
      after: result.height - 1,
    });
    expect((await events.next()).value).toMatchObject({
      type: 'holding',
      unverifiedRow: { asset, amount: -250n },
    });
    for await (const event of events) {
      if (event.type !== 'play') continue;
      expect(event.unverifiedPlay).toMatchObject(entry);
      break;
    }
    await expect(client.waitForPlay({ height: result.height, playIndex: 9 })).rejects.toMatchObject(
      { cause: { code: 'not_found' } },
    );
  },
);

test('refuses the proof of another play, and a changed beacon or result', async () => {
  const table = await createRecord(seller, describeTable('fixed_odds'));
  const operation = buildPlay(table, (await client.getPrizeTable(table)).value, buyer.account);
  // A node serves the pending form only until the next block.
  for (let hasPendingForm = false; !hasPendingForm;) {
    const id = { height: (await applyOperation(buyer, operation)).height, playIndex: 0 };
    for (const isSettled of [false, true]) {
      const {
        state: { summary },
        proof: { pending, settled },
      } = PLAY_RESPONSE.parse(
        await fetchJson(`plays/${id.height}/0?wait_ms=30000&settled=${String(isSettled)}`),
      );
      const verifyPlay = (change = {}) =>
        pending
          ? verifyPendingPlay(client.chainId, summary, { ...id, ...change }, pending)
          : settled && verifySettledPlay(summary, { ...id, ...change }, settled);
      expect(verifyPlay()).toMatchObject({ table });
      expect(() => verifyPlay({ playIndex: 1 })).toThrow();
      expect(() => verifyPlay({ height: id.height - 1 })).toThrow('height');
      if (pending?.history.leaf.block.type === 'recorded')
        pending.beacon = pending.history.leaf.block.beacon;
      for (const result of settled?.play.leaf[0]?.results ?? []) result.outcomeIndex++;
      expect(verifyPlay).toThrow(pending ? 'invalid signature' : 'Merkle path');
      hasPendingForm ||= pending !== null;
    }
  }
});

test('proves absences, and refuses a false one', async () => {
  expect(await getBalance(4)).toBe(0n);
  for (const read of [
    () => client.getAsset(99),
    () => client.getPrizeTable(99),
    () => client.getOffer(99),
    () => client.getGrant(99),
    () => client.getAssetBalance(0, 99),
  ])
    await expect(read()).rejects.toMatchObject({ code: 'not_found' });
  const holdings = defineHoldingTable(asset);
  const { proof } = defineMarketResponse(holdings).parse(
    await fetchJson(`${holdings.getPath(4)}?proof=true`),
  );
  for (const table of [holdings, MARKET_TABLES.asset] as MarketTable<unknown>[])
    expect(() => verifyMarketRecord(proof.state.summary, table, 1, null)).toThrow('neither');
  proof.record?.leaf.pop();
  expect(() => verifyMarketRecord(proof.state.summary, holdings, 1, proof.record)).toThrow(
    'Merkle path',
  );
});

test('a listing pays its commission, and the best offer is that with the highest proceeds', async () => {
  const item = await mintItem(seller.account);
  await applyOperation(seller, {
    type: 'list_item',
    item,
    asset,
    price: 200n,
    commission: COMMISSION,
  });
  expect(await collectElements(client.unverified.listListings({ asset }))).toMatchObject([
    { id: item },
  ]);
  await applyOperation(buyer, { type: 'buy_item', item, asset, price: 200n });
  expect(await getBalance(COMMISSION.recipient)).toBe(10n);

  const offer = { type: 'create_offer', asset, quantity: 1, expiryTimeMs: NEVER_MS } as const;
  await applyOperation(seller, {
    ...offer,
    target: { type: 'item', id: item },
    price: 1020n,
    commission: COMMISSION,
  });
  const bestId = await createRecord(seller, {
    ...offer,
    target: { type: 'collection', id: collection },
    price: 1000n,
  });
  expect(await client.findBestOffer(item, COIN)).toBeUndefined();
  expect(await client.findAcceptance(await mintItem(buyer.account), bestId)).toBeUndefined();
  const [best, balance] = [
    await client.findBestOffer(item, asset),
    await getBalance(buyer.account),
  ];
  assert(best);
  expect(best).toMatchObject({ operation: { offer: bestId }, proceeds: 900n, royalty: 100n });
  await applyOperation(buyer, best.operation, { itemVersions: best.itemVersions });
  expect(await getBalance(buyer.account)).toBe(balance + 900n);
  await expect(client.getOffer(bestId)).rejects.toMatchObject({ code: 'not_found' });
});

test('the best offer is found behind empty pages', async () => {
  const item = await mintItem(seller.account);
  const offer = await createRecord(buyer, {
    type: 'create_offer',
    target: { type: 'item', id: item },
    asset: COIN,
    price: 90n,
    quantity: 1,
    expiryTimeMs: NEVER_MS,
  });
  const proxyUrl = await startProxy(nodeUrl, /items\/\d+\/offers/, async ({ url, forward }) => {
    const page = (await (await forward(url.replace(/&cursor=\w+/, ''))).json()) as object;
    if (url.includes('cursor=third')) return Response.json(page);
    const cursor = url.includes('cursor=second') ? 'third' : 'second';
    return Response.json({ ...page, entries: [], next_cursor: cursor });
  });
  const proxiedClient = await connectClient({
    endpoints: [proxyUrl],
    minHeight: client.highestHeight,
  });
  expect(await proxiedClient.findBestOffer(item, COIN)).toMatchObject({ operation: { offer } });

  let pageCount = 0;
  const endlessUrl = await startProxy(nodeUrl, /items\/\d+\/offers/, () =>
    Promise.resolve(
      Response.json({
        height: client.highestHeight,
        entries: [],
        next_cursor: String(++pageCount),
      }),
    ),
  );
  const mixedClient = await connectClient({
    endpoints: [endlessUrl, nodeUrl],
    minHeight: client.highestHeight,
  });
  expect(await mixedClient.findBestOffer(item, COIN)).toMatchObject({ operation: { offer } });
  expect(pageCount).toBeLessThanOrEqual(2 * 128);
});

test('with fixed odds, the unsold tickets return their prizes and win nothing', async () => {
  const closeTimeMs = selectCloseTimeMs();
  const draw = await createRecord(seller, {
    ...describeDraw(3),
    closeTimeMs,
    prizes: [],
    rules: [
      { type: 'prize_tier', winnerCount: 3, amount: 50n, revenueSharePpm: 0 },
      { type: 'asset', asset },
      { type: 'fixed_odds' },
    ],
  });
  await applyOperation(buyer, { type: 'buy_tickets', draw, ticketCount: 1, asset, total: 10n });
  await client.waitForDraw(draw);
  const { winners } = await client.verifyDraw(draw);
  expect(winners.map(({ account }) => account).sort()).toEqual([
    seller.account,
    seller.account,
    buyer.account,
  ]);
  expect((await client.verifyTickets(draw, buyer.account)).prizes).toMatchObject([
    { prize: { type: 'asset', asset, amount: 50n } },
  ]);
  expect(await client.verifyTickets(draw, seller.account)).toMatchObject({
    result: 'no_tickets',
    prizes: [],
  });
});

test('a scoped key signs within its budget until its revocation', async () => {
  const wallet = Wallet.generate();
  const grant = await createRecord(seller, {
    type: 'create_grant',
    publicKey: wallet.publicKey,
    expiryTimeMs: NEVER_MS,
    permissions: ['mint'],
    budgets: [
      { kind: { type: 'spending', asset: COIN }, amount: 500n },
      { kind: { type: 'minting', asset }, amount: 100n },
    ],
    counterparties: [],
    version: (await client.getGrantStatus(seller.account)).value.version,
  });
  const signer = wallet.createScopedSigner(seller.account, grant);
  const mint = { type: 'mint_asset', asset, amount: 60n, recipient: 2 } as const;
  const { transaction } = await applyOperation(signer, mint);
  expect(describeBody(transaction.body).scopedKey).toMatchObject({ grant });
  await expect(seller.signTransaction(client.chainId, transaction)).rejects.toMatchObject({
    code: 'not_a_signer',
  });
  expect((await client.getGrant(grant)).value.terms.budgets[1]?.amount).toBe(40n);
  expect(await client.executeOperation(signer, mint)).toMatchObject({
    status: 'refused',
    error: { code: 'budget_exceeded' },
  });
  await expect(client.executeOperation(signer, { type: 'revoke_all_grants' })).rejects.toThrow(
    'no grant permits',
  );
  await applyOperation(seller, { type: 'revoke_all_grants' });
  await expect(client.getGrant(grant)).rejects.toMatchObject({ code: 'not_found' });
  expect(await client.executeOperation(signer, { ...mint, amount: 1n })).toMatchObject({
    status: 'refused',
    error: { code: 'invalid_signature' },
  });
});

test('an effect counts no credit that another party can remove before the execution', async () => {
  const [item, price] = [await mintItem(seller.account), 1000n];
  const listItem = (commission: typeof COMMISSION | null) =>
    applyOperation(seller, { type: 'list_item', item, asset, price, commission });
  await listItem({ recipient: buyer.account, sharePpm: 900_000 });
  const target = { type: 'collection', id: collection } as const;
  const soldItems = [await mintItem(seller.account), await mintItem(seller.account)];
  const offer = await createRecord(buyer, {
    type: 'create_offer',
    target,
    asset,
    price: 70n,
    quantity: 3,
    expiryTimeMs: NEVER_MS,
  });
  const transaction = await client.signGroup(
    [
      { signer: buyer, operation: { type: 'buy_item', item, asset, price } },
      { signer: buyer, operation: { type: 'cancel_offer', offer } },
    ],
    { validForMs: 600_000 },
  );
  const effect = await client.predictEffect(transaction, buyer.account);

  await listItem(null);
  for (const item of soldItems)
    await applyOperation(seller, { type: 'accept_offer', offer, item, asset, proceeds: 70n });
  const balance = await getBalance(buyer.account);
  expect((await client.sendTransaction(transaction)).status).toBe('applied');
  expect(await getBalance(buyer.account)).toBe(balance - 930n);
  expect(effect?.assets).toEqual([{ asset, amount: -930n }]);
});

test("the use of the account's offer or table is no return for its step", async () => {
  const item = await mintItem(seller.account);
  const [offer, table] = await Promise.all([
    createRecord(buyer, {
      type: 'create_offer',
      target: { type: 'item', id: item },
      asset,
      price: 70n,
      quantity: 1,
      expiryTimeMs: NEVER_MS,
    }),
    createRecord(buyer, {
      ...describeTable('series'),
      outcomes: [{ weight: 1, prize: { type: 'amount', asset, amount: 40n } }],
    }),
  ]);
  const play = buildPlay(table, (await client.getPlayableTable(table)).value, seller.account);
  const payment = { type: 'transfer', recipient: seller.account, amount: 8n } as const;
  for (const operation of [
    { type: 'accept_offer', offer, item, asset, proceeds: 70n } as const,
    play,
  ]) {
    const transaction = await client.signGroup(
      [
        { signer: seller, operation },
        { signer: buyer, operation: payment },
      ],
      await readVersions(operation === play ? [] : [item]),
    );
    expect(await client.predictEffect(transaction, seller.account)).toMatchObject({ coins: 8n });
    expect(await client.predictEffect(transaction, buyer.account)).toBeUndefined();
  }
  const ownPlay = await client.signOperation(buyer, play);
  expect(await client.predictFailure(ownPlay)).toBeUndefined();
  expect(await client.predictEffect(ownPlay, buyer.account)).toBeUndefined();
});

test('a precheck passes the sale to an offer that pays its seller a commission', async () => {
  const item = await mintItem(buyer.account);
  const offer = await createRecord(seller, {
    type: 'create_offer',
    target: { type: 'item', id: item },
    asset,
    price: 100n,
    quantity: 1,
    expiryTimeMs: NEVER_MS,
    commission: { ...COMMISSION, recipient: buyer.account },
  });
  await applyOperation(buyer, { type: 'accept_offer', offer, item, asset, proceeds: 85n });
});

test('a precheck refuses what the reservation of a series leaves no supply for', async () => {
  const id = await createRecord(seller, describeCollection(3));
  const createTable = (kind: 'series' | 'fixed_odds') =>
    createRecord(seller, {
      ...describeTable(kind),
      outcomes: [{ weight: 2, prize: { type: 'edition', collection: id } }],
    });
  const [box] = [await createTable('fixed_odds'), await createTable('series')];
  const mint = { type: 'mint_editions', collection: id, count: 2, recipient: 1 } as const;
  const play = buildPlay(box, (await client.getPlayableTable(box)).value, seller.account, 2);
  const unindexedClient = await connectClient({
    endpoints: devnet.endpoints.slice(2),
    minHeight: client.highestHeight,
  });
  for (const other of [client, unindexedClient]) {
    expect((await other.getMintableCount(id)).value).toBe(1);
    for (const operation of [mint, play])
      expect(await other.executeOperation(seller, operation)).toMatchObject({
        status: 'refused',
        error: { code: 'supply_cap_exceeded' },
      });
  }
  await applyOperation(seller, { ...mint, count: 1 });
});

test('a play right after the win of a top prize signs the new stock, and the old one is refused for free', async () => {
  const prize = { type: 'amount', asset, amount: 40n } as const;
  const id = await createRecord(seller, {
    ...describeTable('series'),
    outcomes: [{ weight: 9, prize }],
  });
  const { value: oldTable } = await client.getPlayableTable(id);
  let table = oldTable;
  for (let remainingCount = 8; remainingCount > 4; remainingCount--) {
    await applyOperation(buyer, buildPlay(id, table, buyer.account));
    const [result, playableTable] = await Promise.all([
      client.executeOperation(buyer, buildPlay(id, table, buyer.account)),
      client.getPlayableTable(id),
    ]);
    table = playableTable.value;
    expect(result).toMatchObject({ status: 'refused', error: { code: 'stock_below_minimum' } });
    expect(table).toMatchObject({ remainingCounts: [remainingCount], pendingCount: 0 });
  }
});

test('a precheck right after a play counts its prizes, which the next block pays first', async () => {
  const token = await createRecord(seller, { type: 'create_asset', name: 'Tokens', decimals: 0 });
  const relics = await createRecord(seller, describeCollection(1));
  const createPlay = async (prize: TableOutcome['prize']) => {
    const outcomes = [{ weight: 1, prize }];
    const id = await createRecord(seller, { ...describeTable('fixed_odds'), outcomes });
    return buildPlay(id, (await client.getPlayableTable(id)).value, buyer.account);
  };
  const tokenPlay = await createPlay({ type: 'amount', asset: token, amount: 100n });
  const burn = await client.signOperation(buyer, {
    type: 'burn_asset',
    asset: token,
    amount: 100n,
  });
  await applyOperation(buyer, tokenPlay);
  expect(await client.predictFailure(burn)).toBeUndefined();

  const relicPlay = await createPlay({ type: 'edition', collection: relics });
  const secondPlay = await client.signOperation(buyer, relicPlay);
  await applyOperation(buyer, relicPlay);
  expect(await client.predictFailure(secondPlay)).toMatchObject({ code: 'supply_cap_exceeded' });
});

test.each(['edition', 'amount'] as const)(
  'a precheck counts the %s that a pending play of another table has won',
  async (type) => {
    const cappedAsset = { type: 'create_asset', name: 'Rare', decimals: 0, supplyCap: 1n } as const;
    const source = await createRecord(
      seller,
      type === 'edition' ? describeCollection(1) : cappedAsset,
    );
    const prize =
      type === 'edition' ? { type, collection: source } : { type, asset: source, amount: 1n };
    const createPlay = async () => {
      const outcomes = [{ weight: 1, prize }];
      const id = await createRecord(seller, { ...describeTable('fixed_odds'), outcomes });
      return buildPlay(id, (await client.getPlayableTable(id)).value, buyer.account);
    };
    const [play, otherPlay] = await Promise.all([createPlay(), createPlay()]);
    const transaction = await client.signOperation(buyer, otherPlay);
    expect(await client.predictFailure(transaction)).toBeUndefined();
    await applyOperation(buyer, play);
    expect(await client.predictFailure(transaction)).toMatchObject({ code: 'supply_cap_exceeded' });
  },
);

test('a play is refused once either of two tied items is won', async () => {
  expect(getProtocolVersion((await client.getState()).value.summary)).toBe(6);
  const ids = await Promise.all(
    ['Sword', 'Shield'].map((name) => createRecord(seller, { type: 'mint_item', name })),
  );
  const id = await createRecord(seller, {
    ...describeTable('series'),
    outcomes: ids.map((id) => ({ weight: 1, prize: { type: 'item', id } })),
  });
  const play = buildPlay(id, (await client.getPlayableTable(id)).value, buyer.account);
  await applyOperation(buyer, play);
  expect(await client.executeOperation(buyer, play)).toMatchObject({
    status: 'refused',
    error: { code: 'stock_below_minimum' },
  });
  expect(await client.executeOperation(buyer, play, { precheck: false })).toMatchObject({
    status: 'failed',
    failure: 'stock_below_minimum',
  });
});

test('a history has the prizes that a closed table returns, unless the node lacks them', async () => {
  const { id: account, signer } = await createAccount(5000n);
  const prize = { type: 'amount', asset: COIN, amount: 4n } as const;
  const table = await createRecord(signer, {
    ...describeTable('series'),
    outcomes: [{ weight: 2, prize }],
  });
  const { height } = await applyOperation(signer, { type: 'close_table', table });
  const readReturns = async ({ unverified }: typeof client) =>
    (await collectElements(unverified.listAccountHistory(account))).filter(
      ({ kind }) => kind === 'return',
    );
  await expect
    .poll(() => readReturns(client), { timeout: 60_000 })
    .toEqual([
      {
        kind: 'return',
        height: height + 1,
        draw: null,
        table,
        prize: { type: 'coins', amount: 8n },
      },
    ]);
});

test('a precheck states amounts in whole units, and compares a new holding with maxFee', async () => {
  const { signer } = await createAccount(1000n);
  await applyOperation(seller, {
    type: 'mint_asset',
    asset,
    amount: 1250n,
    recipient: signer.account,
  });
  const transfer = { type: 'transfer_asset', asset, amount: 1500n, recipient: 77 } as const;
  expect(await client.executeOperation(signer, transfer, { precheck: true })).toMatchObject({
    error: {
      message: `account ${signer.account} needs 15.00 "Gems" (asset ${asset}), and has 12.50 left`,
    },
  });
  const operation = { ...transfer, amount: 1n };
  const refusal = { status: 'refused', error: { code: 'fee_below_price' } };
  expect(await client.executeOperation(signer, operation, { maxFee: 10n })).toMatchObject(refusal);

  await applyOperation(
    signer,
    { type: 'transfer', recipient: 1, amount: 0n },
    { channel: { channel: 0, number: 0 } },
  );
  const { balance } = (await client.getAccount(signer.account)).value;
  const options = { channel: 0, firstNumber: 1, maxFee: 20n };
  expect(await client.sendInOrder(signer, [{ operation }, { operation }], options)).toMatchObject({
    status: 'stopped',
    result: refusal,
  });
  expect((await client.getAccount(signer.account)).value.balance).toBe(balance);
});

test('a settled play is not answered by its pending proof, or for another chain', async () => {
  const id = await createRecord(seller, describeTable('fixed_odds'));
  const operation = buildPlay(id, (await client.getPlayableTable(id)).value, buyer.account);
  const result = await applyOperation(buyer, operation);
  assert(result.created.type === 'plays');
  const text = JSON.stringify(
    await fetchJson(`plays/${result.height}/${result.created.playIndex}?wait_ms=20000`),
  );
  const { results } = await client.waitForPlay(result, { settled: true });
  const other = await connectClient({
    endpoints: [await startProxy(nodeUrl, /plays/, () => new Response(text)), nodeUrl],
  });
  for (let index = 0; index < 4; index++)
    expect(await other.waitForPlay(result, { settled: true })).toMatchObject({
      isSettled: true,
      results,
    });

  const otherHash = '11'.repeat(32);
  for (const change of [{ chainId: otherHash }, { chainId: undefined, id: otherHash }]) {
    await expect(client.waitForPlay({ ...result, ...change })).rejects.toThrow('PreviousChain');
    await expect(client.waitForSampler({ ...result, ...change })).rejects.toThrow('PreviousChain');
  }
});

test('a transaction of a later release is read as other', async () => {
  const { id, height } = await applyOperation(seller, {
    type: 'transfer',
    recipient: 1,
    amount: 1n,
  });
  const proxy = await startProxy(nodeUrl, /transactions\//, async ({ forward }) => {
    const response = await forward();
    return new Response((await response.text()).replace('{"transfer":', '{"added":'), response);
  });
  const other = await connectClient({ endpoints: [proxy], minHeight: height });
  expect(await other.unverified.getTransaction(id)).toEqual({ kind: 'other', id, height });
});
