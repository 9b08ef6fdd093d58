/** Each proof of the shared vectors, and each modified copy, gets the Rust verifier's verdict. */

import { describe, expect, test } from 'vitest';
import { DervantaError, type DrawProgress, verifyDrawProof } from '../src/index.js';
import { CHECKPOINT, LEDGER_SUMMARY } from '../src/schema/chain.js';
import { defineOptional, HASH, U32, U53 } from '../src/schema/codec.js';
import {
  ACCOUNT_TABLE,
  defineLeafProof,
  EXPIRY_PROOF,
  ITEM_TABLE,
  RECEIPT_PROOF,
  type Table,
} from '../src/schema/proofs.js';
import { verifyExpiry, verifyReceipt, verifyRecord } from '../src/verify/proofs.js';
import { modifyJson, mutateScalar } from './support/json.js';
import { type ProofCase, VECTORS } from './support/vectors.js';

type Input = ProofCase['input'];

const LEDGER = LEDGER_SUMMARY.parse(VECTORS.proofs.ledger);

function verifyTableInput<R>(table: Table<R>, { index, proof }: Input) {
  return verifyRecord(LEDGER, table, U32.parse(index), defineLeafProof(table.leaf).parse(proof));
}

const VERIFIERS = {
  account: (input: Input) => verifyTableInput(ACCOUNT_TABLE, input),
  item: (input: Input) => verifyTableInput(ITEM_TABLE, input),
  receipt: ({ id, proof }: Input) =>
    verifyReceipt(LEDGER, HASH.parse(id), RECEIPT_PROOF.parse(proof)),
  expiry: ({ id, expiry, proof }: Input) =>
    verifyExpiry(LEDGER, HASH.parse(id), U53.parse(expiry), EXPIRY_PROOF.parse(proof)),
  draw: (input: Input) =>
    verifyDrawProof(JSON.stringify(input.proof), {
      chainId: HASH.parse(input.chain_id),
      checkpoint: defineOptional(CHECKPOINT).parse(input.checkpoint) ?? undefined,
    }),
};

describe.each(Object.keys(VERIFIERS) as (keyof typeof VERIFIERS)[])('%s proof', (kind) => {
  const { input, mutations, variants } = VECTORS.proofs[kind];

  async function getVerdict(modify: (input: Input) => void): Promise<string> {
    const copy = structuredClone(input);
    modify(copy);
    try {
      await VERIFIERS[kind](copy);
      return 'valid';
    } catch (error) {
      if (error instanceof DervantaError) return error.code as string;
      throw error;
    }
  }

  test('accepts the valid input', async () => {
    expect(await getVerdict(() => undefined)).toBe('valid');
  });

  test.each(Object.entries(mutations))(
    'judges a mutation of %s as %s',
    async (pointer, verdict) => {
      expect(await getVerdict((copy) => modifyJson(copy, pointer, mutateScalar))).toBe(verdict);
    },
  );

  test.each(Object.entries(variants))(
    'judges the variant: %s',
    async (_name, { patch, verdict }) => {
      const applyPatch = (copy: Input) => {
        for (const [pointer, value] of Object.entries(patch))
          modifyJson(copy, pointer, () => value);
      };
      expect(await getVerdict(applyPatch)).toBe(verdict);
    },
  );
});

describe('verifyDrawProof', () => {
  const { chain_id, proof } = VECTORS.proofs.draw.input;
  const [chainId, text] = [HASH.parse(chain_id), JSON.stringify(proof, null, 2)];

  test('reads a file with a byte order mark and CRLF, and reports each stage', async () => {
    const stages: DrawProgress[] = [];
    const savedText = `\ufeff${text.replaceAll('\n', '\r\n')}`;
    const { draw, tickets } = await verifyDrawProof(savedText, {
      chainId,
      onProgress: (progress) => stages.push(progress),
    });
    expect(draw.terms.closeTimeMs).toBe(2n ** 64n - 1n);
    expect([...tickets].map((purchase) => purchase.firstTicket)).toEqual([0, 1, 4]);
    expect(stages).toEqual([
      { stage: 'record' },
      { stage: 'beacon' },
      { stage: 'tickets', hashedCount: 0, purchaseCount: 3 },
      { stage: 'tickets', hashedCount: 3, purchaseCount: 3 },
      { stage: 'winners' },
    ]);
  });

  test('reads a ticket list that spans several chunks, before the other fields', async () => {
    const { purchases, ...fields } = proof as { purchases: unknown[] };
    const pairs = purchases.map((pair) => ' '.repeat(200_000) + JSON.stringify(pair));
    const paddedText = `{"purchases": [${pairs.join(' ,')} ], ${JSON.stringify(fields).slice(1)}`;
    expect((await verifyDrawProof(paddedText, { chainId })).tickets.purchaseCount).toBe(3);
  });

  describe.each(['[[9, 9]]', '[]', '[0]'])('with the false purchases %s', (falseList) => {
    const { purchases, ...fields } = proof as { purchases: unknown[] };
    const trueField = `"purchases": ${JSON.stringify(purchases)}`;

    test.each([
      ['a repeated key', trueField],
      ['an unknown field', `"extra": {${trueField}}`],
    ])('rejects the true ones in %s', async (_name, prefix) => {
      const falseText = `{${prefix}, "purchases": ${falseList}, ${JSON.stringify(fields).slice(1)}`;
      await expect(verifyDrawProof(falseText, { chainId })).rejects.toThrow(/^purchases\b/);
    });
  });

  test.each(['', '[]', '{"purchases": [[1, 2]', '{"purchases": []}'])(
    'rejects the text %j',
    async (otherText) => {
      await expect(verifyDrawProof(otherText, { chainId })).rejects.toMatchObject({
        code: 'invalid_format',
      });
    },
  );

  test('yields to the event loop, so that an abort takes effect', async () => {
    const controller = new AbortController();
    const verification = verifyDrawProof(text, { chainId, signal: controller.signal });
    controller.abort(new Error('aborted by the test'));
    await expect(verification).rejects.toThrow('aborted by the test');
  });
});
