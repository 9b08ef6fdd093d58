/** Checks the vectors that the Rust test `vectors` of `dervanta-client` generates. */

import { bytesToHex } from '@noble/hashes/utils.js';
import { describe, expect, test } from 'vitest';
import { isSignatureValid } from '../src/crypto/bls.js';
import { hashParts } from '../src/crypto/hash.js';
import { isPathValid } from '../src/crypto/merkle.js';
import { Sampler } from '../src/crypto/sampler.js';
import {
  BeaconSampler,
  computeTransactionId,
  decodeTransaction,
  encodeTransaction,
  FormatError,
  Wallet,
} from '../src/index.js';
import { MERKLE_ROOT } from '../src/schema/chain.js';
import { encodeValue } from '../src/schema/codec.js';
import { PURCHASE } from '../src/schema/draw.js';
import { OUTCOME } from '../src/schema/outcome.js';
import { OPERATION } from '../src/schema/operation.js';
import { MERKLE_PATH } from '../src/schema/proofs.js';
import { TRANSACTION_BODY } from '../src/schema/transaction.js';
import { selectWinners } from '../src/verify/draw.js';
import { TicketList } from '../src/verify/ticket-list.js';
import { VECTORS } from './support/vectors.js';

test.each(VECTORS.hashes)('hashes $parts.length parts', ({ domain, parts, hash }) => {
  expect(hashParts(domain, ...parts)).toBe(hash);
});

test.each(VECTORS.merkle_trees)(
  'accepts each path only for its own leaf, among $paths.length',
  (tree) => {
    const root = MERKLE_ROOT.parse(tree.root);
    for (const path of tree.paths.map((json) => MERKLE_PATH.parse(json))) {
      const data = Uint8Array.of(path.leafIndex);
      for (let leafIndex = 0; leafIndex <= root.leafCount; leafIndex++) {
        expect(isPathValid(data, { ...path, leafIndex }, root)).toBe(leafIndex === path.leafIndex);
      }
      expect(isPathValid(data, { ...path, siblings: [...path.siblings, root.hash] }, root)).toBe(
        false,
      );
    }
  },
);

test.each(VECTORS.samples)('samples below $bound', ({ seed, bound, values }) => {
  const sampler = new Sampler(seed);
  expect(values.map(() => String(sampler.sampleBelow(BigInt(bound)).value))).toEqual(values);
});

test.each(VECTORS.beacon_samples)('samples from a beacon with the context $context', (vector) => {
  const [sampler, { below, distinct, weighted }] = [
    new BeaconSampler(vector, vector.context),
    vector,
  ];
  expect(sampler.sampleBelow(below.bound)).toBe(below.value);
  expect(sampler.sampleDistinct(distinct.population, distinct.count)).toEqual(distinct.values);
  expect(sampler.sampleWeighted(weighted.weights)).toBe(weighted.index);
});

test.each(VECTORS.winners)('selects the winners of draw $draw_id', (vector) => {
  const [tickets, chainedTickets] = [new TicketList('tree'), new TicketList('chain')];
  const purchases = vector.purchases.map((json) => PURCHASE.parse(json));
  for (const list of [tickets, chainedTickets]) list.appendPurchases(purchases);
  expect([tickets.hash, chainedTickets.hash]).toEqual([
    vector.ticket_list_root,
    vector.ticket_list_hash,
  ]);
  const { winners } = selectWinners(vector.randomness, vector.draw_id, tickets, vector.prize_count);
  expect(winners).toMatchObject(vector.winners);
});

test.each(VECTORS.bls_signatures)('judges the BLS case $name', (vector) => {
  expect(isSignatureValid(vector.public_key, vector.message, vector.signature)).toBe(
    vector.is_valid,
  );
});

describe('transactions', () => {
  const { chain_id: chainId, seed, public_key: publicKey, cases } = VECTORS.transactions;

  test('derives the public key', () => {
    expect(Wallet.importSeed(seed).publicKey).toBe(publicKey);
  });

  test.each(cases)('signs and encodes $body.operation', (vector) => {
    const body = TRANSACTION_BODY.parse(vector.body);
    expect(computeTransactionId(chainId, body)).toBe(vector.id);
    const transaction = Wallet.importSeed(seed, body.sender).createSigner().signBody(chainId, body);
    expect(encodeTransaction(transaction)).toBe(vector.encoding);
    expect(decodeTransaction(vector.encoding)).toEqual(transaction);
  });

  test.each(VECTORS.malformed_operations)('rejects malformed operation %#', (operation) => {
    const signer = Wallet.importSeed(seed, 0).createSigner();
    expect(() => signer.signOperation(chainId, 1, OPERATION.parse(operation))).toThrow(FormatError);
  });

  test.each(VECTORS.outcomes)('encodes the outcome $outcome', ({ outcome, encoding }) => {
    expect(bytesToHex(encodeValue(OUTCOME, OUTCOME.parse(outcome)))).toBe(encoding);
  });
});
