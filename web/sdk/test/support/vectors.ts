/** The content of `vectors.json`. Values of type `unknown` are in the JSON form of the API. */

import { readFileSync } from 'node:fs';
import { parseJson } from '../../src/schema/codec.js';

/** A valid input, and the Rust verifier's verdicts on its modified copies. */
export interface ProofCase {
  input: Record<string, unknown>;
  /** The verdict by JSON pointer, after a mutation of the scalar there. */
  mutations: Record<string, string>;
  variants: Record<string, { patch: Record<string, unknown>; verdict: string }>;
}

interface Vectors {
  hashes: { domain: string; parts: string[]; hash: string }[];
  merkle_trees: { root: unknown; paths: unknown[] }[];
  samples: { seed: string; bound: string; values: string[] }[];
  beacon_samples: {
    randomness: string;
    context: string;
    below: { bound: number; value: number };
    distinct: { population: number; count: number; values: number[] };
    weighted: { weights: number[]; index: number };
  }[];
  winners: {
    randomness: string;
    draw_id: number;
    purchases: unknown[];
    prize_count: number;
    ticket_list_hash: string;
    ticket_list_root: string;
    winners: object[];
  }[];
  bls_signatures: {
    name: string;
    public_key: string;
    message: string;
    signature: string;
    is_valid: boolean;
  }[];
  transactions: {
    chain_id: string;
    seed: string;
    public_key: string;
    cases: { body: unknown; id: string; encoding: string }[];
  };
  malformed_operations: object[];
  outcomes: { outcome: unknown; encoding: string }[];
  proofs: Record<'account' | 'item' | 'receipt' | 'expiry' | 'draw', ProofCase> & {
    ledger: unknown;
    history_root: unknown;
  };
  marketplace: Record<
    'ledger' | 'account' | 'item' | 'collection' | 'settled_draw' | 'refunded_draw',
    unknown
  > & {
    chain_id: string;
    addresses: [number, string][];
    transactions: {
      body: unknown;
      seed_bytes: number[];
      id: string;
      encoding: string;
      size_bytes: number;
      state_bytes: number;
      receipt: unknown;
      receipt_leaf_hash: string;
    }[];
    transaction_files: string[];
    odds_of_two_tickets: {
      win_probability: number;
      total_prize_coins: string;
      expected_coins: number;
    };
    malformed_bodies: { body: unknown; error: string }[];
    awarded_prizes: unknown[];
    ticket_proof: unknown[];
  };
  trust: {
    genesis: unknown;
    genesis_checkpoint: string;
    key_path: ProofCase;
    version1_beacon: ProofCase & { history_root: unknown };
  };
}

export const VECTORS = parseJson(
  { parse: (json) => json as Vectors },
  readFileSync(new URL('../vectors.json', import.meta.url), 'utf8'),
);
