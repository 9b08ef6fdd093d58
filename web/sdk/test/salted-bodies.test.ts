/** A repeated call with an explicit salt executes once only if every release builds the same body. */

import { expect, test } from 'vitest';
import { computeTransactionId, type Operation, Wallet } from '../src/index.js';
import { createBody } from '../src/transaction/body.js';
import { KnownTables } from '../src/transaction/known-tables.js';

const CHAIN_ID = '00'.repeat(32);
const signer = Wallet.importSeed('01'.repeat(32), 1).createSigner();
const OPTIONS = { salt: 4711, itemVersions: [{ item: 3, version: 0n }] };
const [KEY, EXPIRY] = [signer.publicKey, 5000];
const TABLE = {
  name: 'Cards',
  kind: 'series' as const,
  asset: 0,
  price: 2n,
  outcomes: [{ weight: 9, prize: { type: 'nothing' as const } }],
};

/** The start of the ID that the release of protocol version 4 gives each operation. Never update these. */
const CASES: [string, Operation][] = [
  ['6bf230b1ad2b', { type: 'transfer', recipient: 2, amount: 5n }],
  ['00be6f2bb044', { type: 'create_account', publicKey: KEY, amount: 5n }],
  ['a8d616b2dacd', { type: 'mint_item', name: 'Sword' }],
  ['24660cea7088', { type: 'mint_editions', collection: 1, count: 9, recipient: 2 }],
  ['105563e1d102', { type: 'transfer_item', item: 3, recipient: 2 }],
  ['cdc0f7dc2499', { type: 'list_item', item: 3, price: 5n }],
  ['18a6db1a8240', { type: 'list_item', item: 3, asset: 1, price: 5n }],
  ['1fb076cd7396', { type: 'buy_item', item: 3, price: 5n }],
  ['820222657ff3', { type: 'buy_item', item: 3, asset: 0, price: 5n }],
  ['cb87eea76978', { type: 'buy_tickets', draw: 1, ticketCount: 5 }],
  ['37dec3ca626e', { type: 'buy_tickets', draw: 1, ticketCount: 5, asset: 1, total: 5n }],
  [
    'a0ffa30d6ec1',
    {
      type: 'create_draw',
      name: 'Draw',
      ticketPrice: 1n,
      ticketCap: 9,
      closeTimeMs: 9n,
      prizes: [{ type: 'coins', amount: 5n }],
    },
  ],
  ['e3e5b6b4935f', { type: 'mint_asset', asset: 1, amount: 5n, recipient: 2 }],
  ['a7880527292c', { type: 'transfer_asset', asset: 1, amount: 5n, recipient: 2 }],
  ['d924d2e24f52', { type: 'create_table', ...TABLE }],
  [
    '89bbd31e7573',
    { type: 'play', table: 2, count: 3, asset: 0, total: 6n, recipient: 1, minStock: null },
  ],
  [
    '323c96efd6ad',
    {
      type: 'create_offer',
      target: { type: 'item', id: 3 },
      asset: 0,
      price: 5n,
      quantity: 1,
      expiryTimeMs: 9,
    },
  ],
  ['bbca7f3a1c3a', { type: 'accept_offer', offer: 1, item: 3, asset: 0, proceeds: 5n }],
];

test.each(CASES)(
  'the ID %s of a salted call is that of the last release',
  (idPrefix, operation) => {
    const knownTables = new KnownTables();
    knownTables.addTable(2, TABLE);
    const context = {
      height: 900,
      roundIntervalMs: 5000,
      prices: { spaceUnit: 7n, stateByte: 3n },
      fixedPrices: { spaceUnit: 1n, stateByte: 1n },
      knownTables,
    };
    const steps = [{ signer: { type: 'account', id: 1 } as const, operation }];
    for (const body of [
      signer.signOperation(CHAIN_ID, EXPIRY, operation, OPTIONS).body,
      createBody({ steps }, context, { ...OPTIONS, expiry: EXPIRY }),
    ])
      expect(computeTransactionId(CHAIN_ID, body).slice(0, 12), operation.type).toBe(idPrefix);
  },
);
