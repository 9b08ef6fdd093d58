/** The shared vectors of groups, keys, collections, draw rules, ticket proofs and addresses. */

import { expect, test } from 'vitest';
import { SigningKey } from '../src/crypto/ed25519.js';
import { hashLeaf } from '../src/crypto/merkle.js';
import {
  computeOddsAtCap,
  computeTransactionId,
  decodeTransaction,
  describeBody,
  encodeTransaction,
  formatAddress,
  FormatError,
  formatTransaction,
  listAwardedPrizes,
  parseAddress,
  parseTransaction,
  type TransactionBody,
  Wallet,
} from '../src/index.js';
import { LEDGER_SUMMARY } from '../src/schema/chain.js';
import { encodeValue } from '../src/schema/codec.js';
import { PRIZE, TICKET_LEAF } from '../src/schema/draw.js';
import { RECEIPT } from '../src/schema/history.js';
import { defineLeafProof, type Table, TABLES } from '../src/schema/proofs.js';
import { TRANSACTION_BODY } from '../src/schema/transaction.js';
import { createBody } from '../src/transaction/body.js';
import { quoteBody } from '../src/transaction/fees.js';
import { createUnsignedTransaction } from '../src/transaction/group.js';
import { addSignature } from '../src/transaction/signer.js';
import { verifyAccountPurchases } from '../src/verify/account-tickets.js';
import { verifyRecord } from '../src/verify/proofs.js';
import { VECTORS } from './support/vectors.js';

const { chain_id: chainId, ...vectors } = VECTORS.marketplace;
// The two parts of a fee occupy separate digits.
const CONTEXT = { height: 0, roundIntervalMs: 5000, prices: { spaceUnit: 1n, stateByte: 1000n } };

/** Builds a body anew from the description of `body`. */
function rebuildBody(body: TransactionBody): TransactionBody {
  const { steps, signers, payer, preconditions } = describeBody(body);
  const cosignerKeys = signers.flatMap((signer) => (signer.type === 'key' ? signer.publicKey : []));
  return createBody({ steps, sponsor: payer, cosignerKeys }, CONTEXT, {
    ...body,
    channel: preconditions.flatMap((entry) =>
      entry.type === 'channel' ? { channel: entry.channel, number: entry.number } : [],
    )[0],
    itemVersions: preconditions.flatMap((entry) =>
      entry.type === 'item' ? { item: entry.item, versions: entry.versions } : [],
    ),
    recoveryVersions: preconditions.flatMap((entry) =>
      entry.type === 'recovery' ? { account: entry.account, version: entry.version } : [],
    ),
  });
}

function verifyVector<R>(table: Table<R>, id: number, proof: unknown): R {
  const ledger = LEDGER_SUMMARY.parse(vectors.ledger);
  return verifyRecord(
    { ledger, extension: null },
    table,
    id,
    defineLeafProof(table.leaf).parse(proof),
  ) as R;
}

test.each(vectors.transactions)(
  'builds, signs, encodes and prices transaction %#',
  async (vector) => {
    const body = TRANSACTION_BODY.parse(vector.body);
    expect(computeTransactionId(chainId, rebuildBody(body))).toBe(vector.id);
    let transaction = createUnsignedTransaction(body);
    for (const [index, signer] of describeBody(body).signers.entries()) {
      const key = new SigningKey(Buffer.alloc(32, vector.seed_bytes[index]));
      transaction = await addSignature(chainId, transaction, signer, key);
    }
    expect(encodeTransaction(transaction)).toBe(vector.encoding);
    expect(decodeTransaction(vector.encoding)).toEqual(transaction);
    expect(quoteBody(body, CONTEXT).fee).toBe(
      BigInt(Math.ceil(vector.size_bytes / 128) + 1000 * vector.state_bytes),
    );
    expect(hashLeaf(encodeValue(RECEIPT, RECEIPT.parse(vector.receipt)))).toBe(
      vector.receipt_leaf_hash,
    );
  },
);

test('reads the transaction files of the Rust SDK, and writes the same bytes', async () => {
  const texts = vectors.transaction_files.slice(0, 1);
  for (const [index, account] of [2, 1].entries()) {
    const signer = Wallet.importSeed(
      Buffer.alloc(32, account).toString('hex'),
      account,
    ).createSigner();
    const transaction = parseTransaction(chainId, vectors.transaction_files[index] ?? '');
    texts.push(formatTransaction(chainId, await signer.signTransaction(chainId, transaction)));
  }
  expect(texts).toEqual(vectors.transaction_files);
});

// The SDK cannot express a repeated signer, since it assigns the indices itself.
test.each(
  vectors.malformed_bodies.filter(({ error }) => !error.includes('equals an earlier signer')),
)('rejects a body for which $error', ({ body }) => {
  expect(() => rebuildBody(TRANSACTION_BODY.parse(body))).toThrow(FormatError);
});

test.each(vectors.addresses)('formats and parses the address of account %i', (account, address) => {
  expect([formatAddress(chainId, account), parseAddress(chainId, address)]).toEqual([
    address,
    account,
  ]);
});

test('verifies each kind of record, the prizes of tiers, and a ticket proof', () => {
  expect(verifyVector(TABLES.account, 1, vectors.account).keyChange?.height).toBe(2);
  expect(verifyVector(TABLES.item, 2, vectors.item).edition).toEqual({ collection: 0, serial: 2 });
  expect(verifyVector(TABLES.collection, 0, vectors.collection).mintedCount).toBe(3);
  expect(verifyVector(TABLES.draw, 1, vectors.refunded_draw).status.type).toBe('refunded');
  const draw = verifyVector(TABLES.draw, 0, vectors.settled_draw);
  expect(listAwardedPrizes(draw, draw.ticketCount)).toEqual(
    vectors.awarded_prizes.map((json) => PRIZE.parse(json)),
  );
  expect(computeOddsAtCap(draw, 2)).toEqual({
    winProbability: vectors.odds_of_two_tickets.win_probability,
    totalPrizeCoins: BigInt(vectors.odds_of_two_tickets.total_prize_coins),
    expectedCoins: vectors.odds_of_two_tickets.expected_coins,
  });
  const leaves = vectors.ticket_proof.map((json) => defineLeafProof(TICKET_LEAF).parse(json));
  expect(verifyAccountPurchases(draw, 20, leaves).purchases).toMatchObject([
    { firstTicket: 0, ticketCount: 6 },
  ]);
});
