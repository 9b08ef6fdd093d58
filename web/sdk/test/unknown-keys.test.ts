/** Misspelled keys, which no compiler detects in plain JavaScript. */

import { expect, onTestFinished, test, vi } from 'vitest';
import {
  decodeTransaction,
  encodeTransaction,
  type Operation,
  parseEvidence,
  verifyDrawProof,
  verifyPlayerProof,
} from '../src/index.js';
import { describeCollection, describeDraw, startFixture, TRANSFER } from './support/fixture.js';

const { client, seller, buyer, connectClient } = await startFixture();
const { chainId, unverified } = client;
const PURCHASE = { type: 'buy_tickets', draw: 0, ticketCount: 1 } as const;
const [DRAW, COLLECTION] = [describeDraw(5), describeCollection(5)];

async function expectRejection(path: string, call: () => unknown) {
  const signTransaction = vi.spyOn(buyer, 'signTransaction');
  onTestFinished(() => signTransaction.mockRestore());
  await expect(Promise.resolve().then(call)).rejects.toThrow(`${path}: unknown key; expected`);
  expect(signTransaction).not.toHaveBeenCalled();
}

test.each<[string, object]>([
  ['totl', { ...PURCHASE, totl: 1n }],
  ['rule', { ...DRAW, rule: [{ type: 'fixed_date' }] }],
  ['rules.0.timeMs', { ...DRAW, rules: [{ type: 'fixed_date', timeMs: 1n }] }],
  ['prizes.0.count', { ...DRAW, prizes: [{ type: 'coins', amount: 1n, count: 2 }] }],
  ['metadata.url', { ...COLLECTION, metadata: { ...COLLECTION.metadata, url: '' } }],
  ['memo', { ...TRANSFER, memo: 'an option' }],
  ['offset', { type: 'burn_item', item: { createdBy: 0, offset: 1 } }],
])('rejects an operation with %s', (path, operation) =>
  expectRejection(`operation.${path}`, () => client.executeOperation(buyer, operation as never)),
);

test('rejects an option in a step', () =>
  expectRejection('steps.0.sponsor', () =>
    client.executeGroup([{ signer: buyer, operation: TRANSFER, sponsor: seller } as never]),
  ));

test.each<[string, (options: object) => unknown]>([
  ['sponser', (options) => client.executeOperation(buyer, TRANSFER, options)],
  ['max_fee', (options) => client.signOperation(buyer, TRANSFER, options)],
  ['cosigner', (options) => client.quoteOperation(1, TRANSFER, options)],
  ['max_fee', (options) => buyer.signOperation(chainId, 50, TRANSFER, options)],
  ['validForMs', (options) => buyer.signOperation(chainId, 50, TRANSFER, options)],
  ['sponsor', (options) => client.sendTransactions([], options)],
  ['checkpointURL', (options) => connectClient(options)],
  ['height', (options) => client.getAccount(0, options)],
  ['from', (options) => client.getStatements([0], options)],
  ['account', (options) => client.streamEvents(options)],
  ['max_price', (options) => unverified.listListings(options)],
  ['state', (options) => unverified.listDraws(options)],
  ['url', (options) => unverified.getStatus(options)],
  ['checkPoint', (options) => verifyDrawProof('', { chainId, ...options })],
  ['checkpointUrl', (options) => verifyPlayerProof('', { chainId, ...options })],
])('rejects the option %s', (key, call) =>
  expectRejection(`options.${key}`, () => call({ [key]: 1 })),
);

test.each<[string, object]>([
  ['max_fee', { max_fee: 1n }],
  ['extensions', { extensions: [{ type: 'memo', text: 'needs maxFee' }] }],
  ['operation.totl', { operation: { ...PURCHASE, totl: 1n } }],
])('does not sign a body with %s', async (path, fields) => {
  const body = { sender: 1, expiry: 50, salt: 0, operation: TRANSFER, ...fields };
  const message = `body.${path}: unknown key`;
  expect(() => buyer.signBody(chainId, body)).toThrow(message);
  await expect(
    buyer.signTransaction(chainId, { body, signature: '00'.repeat(64) }),
  ).rejects.toThrow(message);
});

test.each<object>([
  { ...PURCHASE, total: undefined },
  { ...PURCHASE, total: 10n },
  { ...DRAW, rules: undefined },
  { ...DRAW, rules: [] },
  { ...DRAW, rules: [{ type: 'fixed_date' }, { type: 'account_limit', ticketCount: 1 }] },
  COLLECTION,
])('signs valid operation %#, also after decoding it', async (operation) => {
  const transaction = await client.signOperation(buyer, operation as Operation);
  const { body } = decodeTransaction(encodeTransaction(transaction));
  expect((await client.signOperation(buyer, body.operation)).body.operation).toEqual(operation);
});

test('rejects an unknown key in a file of evidence', () => {
  const message = ['01'.repeat(32), '00'.repeat(64)];
  const evidence = { offender: 0, height: 1, view: 0, conflict: { proposals: [message, message] } };
  expect(parseEvidence(JSON.stringify(evidence))).toMatchObject({ offender: 0, height: 1n });
  expect(() => parseEvidence(JSON.stringify({ ...evidence, memo: '' }))).toThrow(
    'memo: unknown key',
  );
});
