/** Each proof of the shared vectors, and each modified copy, gets the Rust verifier's verdict. */

import { readFileSync } from 'node:fs';
import { afterEach, assert, beforeEach, describe, expect, test, vi } from 'vitest';
import {
  DervantaError,
  type DrawProgress,
  formatCheckpointText,
  verifyDrawProof,
  verifyPlayerProof,
} from '../src/index.js';
import { BEACON, CERTIFIED_STATE, LEDGER_SUMMARY, MERKLE_ROOT } from '../src/schema/chain.js';
import { HASH, U32, U53 } from '../src/schema/codec.js';
import { GENESIS } from '../src/schema/genesis.js';
import { BEACON_PROOF, EXPIRY_PROOF, RECEIPT_PROOF } from '../src/schema/history.js';
import { KEY_PATH } from '../src/schema/key-path.js';
import { ACCOUNT_TABLE, defineLeafProof, ITEM_TABLE, type Table } from '../src/schema/proofs.js';
import {
  CHECKPOINT,
  createGenesisCheckpoint,
  createStateCheckpoint,
} from '../src/trust/checkpoint.js';
import { TrustedKeys } from '../src/trust/trusted-keys.js';
import { verifyBeaconProof } from '../src/verify/beacon.js';
import { checkFacts, openAnchor, openDrawProof } from '../src/verify/draw-proof.js';
import { computeChainId } from '../src/verify/genesis.js';
import { checkHeight, verifyExpiry, verifyReceipt, verifyRecord } from '../src/verify/proofs.js';
import { modifyJson, mutateScalar } from './support/json.js';
import { type ProofCase, VECTORS } from './support/vectors.js';

type Input = ProofCase['input'];

/** The codes that have another name in the Rust SDK. */
const RUST_CODES = new Map([
  ['trust_expired', 'expired'],
  ['wrong_block', 'disconnected_header'],
]);
const LEDGER = LEDGER_SUMMARY.parse(VECTORS.proofs.ledger);
const HISTORY_ROOT = MERKLE_ROOT.parse(VECTORS.proofs.history_root);
const TRUST_GENESIS = GENESIS.parse(VECTORS.trust.genesis);
const TRUST_CHAIN_ID = computeChainId(TRUST_GENESIS);

afterEach(() => void vi.useRealTimers());

function verifyTableInput<R>(table: Table<R>, { index, proof }: Input) {
  return verifyRecord(
    { ledger: LEDGER, extension: null },
    table,
    U32.parse(index),
    defineLeafProof(table.leaf).parse(proof),
  );
}

const VERIFIERS = {
  account: (input: Input) => verifyTableInput(ACCOUNT_TABLE, input),
  item: (input: Input) => verifyTableInput(ITEM_TABLE, input),
  receipt: ({ id, proof }: Input) =>
    verifyReceipt(HISTORY_ROOT, HASH.parse(id), RECEIPT_PROOF.parse(proof)),
  expiry: ({ id, expiry, proof }: Input) =>
    verifyExpiry(HISTORY_ROOT, HASH.parse(id), U53.parse(expiry), EXPIRY_PROOF.parse(proof)),
  draw(input: Input) {
    vi.setSystemTime(U53.parse(input.now_ms));
    return verifyDrawProof(JSON.stringify(input.proof), {
      chainId: HASH.parse(input.chain_id),
      checkpoint: input.checkpoint === null ? undefined : CHECKPOINT.parse(input.checkpoint),
    });
  },
  async key_path(input: Input) {
    const [checkpoint, nowMs] = [CHECKPOINT.parse(input.checkpoint), U53.parse(input.now_ms)];
    const keys = new TrustedKeys(TRUST_CHAIN_ID, TRUST_GENESIS, checkpoint);
    await keys.applyKeyPath(checkpoint, KEY_PATH.parse(input.path), nowMs);
    keys.verifyState(CERTIFIED_STATE.parse(input.state), nowMs);
  },
  version1_beacon(input: Input) {
    const [beacon, proof] = [BEACON.parse(input.beacon), BEACON_PROOF.parse(input.proof)];
    checkHeight(U53.parse(input.height), beacon.height);
    const root = MERKLE_ROOT.parse(VECTORS.trust.version1_beacon.history_root);
    return verifyBeaconProof(TRUST_CHAIN_ID, root, proof, beacon);
  },
};

test('computes the checkpoint of genesis', () => {
  expect(formatCheckpointText(createGenesisCheckpoint(TRUST_CHAIN_ID, TRUST_GENESIS))).toBe(
    VECTORS.trust.genesis_checkpoint,
  );
});

test('dates a checkpoint by the confirmed time, if its state has one', () => {
  const state = CERTIFIED_STATE.parse(VECTORS.trust.key_path.input.state);
  const { timestampMs } = state.certificate.statement;
  const timesMs = [null, { confirmedTimeMs: timestampMs - 40_000, roots: [] }].map((extension) => {
    const summary = { ...state.summary, extension };
    return createStateCheckpoint(TRUST_CHAIN_ID, { ...state, summary }).timestampMs;
  });
  expect(timesMs).toEqual([timestampMs, timestampMs - 40_000]);
});

test('dates a checkpoint of protocol version 5 by its timestamp', () => {
  const state = CERTIFIED_STATE.parse(VECTORS.trust.key_path.input.state);
  const { timestampMs } = state.certificate.statement;
  const roots = [{ kind: 3, root: { ...state.summary.history, leafCount: 1 } }];
  const summary = { ...state.summary, extension: { confirmedTimeMs: timestampMs - 40_000, roots } };
  const checkpoint = createStateCheckpoint(TRUST_CHAIN_ID, { ...state, summary });
  expect(checkpoint.timestampMs).toBe(timestampMs);
});

describe.each(Object.keys(VERIFIERS) as (keyof typeof VERIFIERS)[])('%s proof', (kind) => {
  const { input, mutations, variants } = { ...VECTORS.proofs, ...VECTORS.trust }[kind];

  async function getVerdict(modify: (input: Input) => void): Promise<string> {
    const copy = structuredClone(input);
    modify(copy);
    try {
      await VERIFIERS[kind](copy);
      return 'valid';
    } catch (error) {
      if (error instanceof DervantaError)
        return RUST_CODES.get(String(error.code)) ?? String(error.code);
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
  const { chain_id, now_ms, proof } = VECTORS.proofs.draw.input;
  beforeEach(() => void vi.setSystemTime(U53.parse(now_ms)));
  const [chainId, text] = [HASH.parse(chain_id), JSON.stringify(proof, null, 2)];

  test('compares the group of a beacon of the previous chain in a file without an anchor', () => {
    const file = VECTORS.proofs.draw.variants['decided before a relaunch']?.patch['/proof'] as {
      chain_id: string;
    };
    const stated = openDrawProof(HASH.parse(file.chain_id), JSON.stringify(file));
    assert(stated.anchor);
    const facts = openAnchor(stated, stated.anchor);
    stated.anchor = null;
    checkFacts(stated, facts);
    stated.beacon.groupId++;
    expect(() => {
      checkFacts(stated, facts);
    }).toThrow("the proof's beacon is not that of height");
  });

  test('reads a close time above 2^53 with white space around its colon', async () => {
    const savedText = text.replace(/: "(18446744073709551615)"/, ' \t\r\n:\n$1');
    expect(savedText).not.toBe(text);
    const { draw } = await verifyDrawProof(savedText, { chainId });
    expect(draw.terms.closeTimeMs).toBe(2n ** 64n - 1n);
  });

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

  test.each(['"chain_id"', '"history_root"'])('rejects an unknown field beside %s', async (key) => {
    await expect(
      verifyDrawProof(text.replace(key, `"extra": 1, ${key}`), { chainId }),
    ).rejects.toThrow('extra: unknown key');
  });

  test('yields to the event loop, so that an abort takes effect', async () => {
    const controller = new AbortController();
    const verification = verifyDrawProof(text, { chainId, signal: controller.signal });
    controller.abort(new Error('aborted by the test'));
    await expect(verification).rejects.toThrow('aborted by the test');
  });
});

test('verifies the proofs that the release of protocol version 2 wrote', async () => {
  const readProof = (name: string) =>
    readFileSync(
      new URL(`../../../fixtures/version-2/${name}-proof.json`, import.meta.url),
      'utf8',
    );
  const text = readProof('draw');
  const file = JSON.parse(text) as { genesis: unknown; winners: object[] };
  const genesis = GENESIS.parse(file.genesis);
  vi.setSystemTime(genesis.timestampMs);
  const options = { chainId: computeChainId(genesis) };
  expect((await verifyDrawProof(text, options)).winners).toMatchObject(file.winners);
  expect((await verifyPlayerProof(readProof('player'), options)).purchases).not.toEqual([]);
});
