/** Proofs that tie a record or a receipt to a certified state. */

import { type LedgerSummary, MERKLE_ROOT, type MerkleRoot } from './chain.js';
import {
  type Codec,
  defineList,
  defineOptional,
  defineRecord,
  HASH,
  type Hex,
  U53,
} from './codec.js';
import { ACCOUNT, DRAW, ITEM, OUTCOME, type Outcome } from './ledger.js';

const MAX_TREE_DEPTH = 64;

/** The index of a leaf and its sibling hashes, from the bottom up. */
export interface MerklePath {
  leafIndex: number;
  siblings: Hex[];
}

export const MERKLE_PATH = defineRecord<MerklePath>({
  leafIndex: U53,
  siblings: defineList(HASH, MAX_TREE_DEPTH),
});

/** A leaf's content with its Merkle path. */
export interface LeafProof<T> {
  leaf: T;
  path: MerklePath;
}

export function defineLeafProof<T>(leaf: Codec<T>): Codec<LeafProof<T>> {
  return defineRecord<LeafProof<T>>({ leaf, path: MERKLE_PATH });
}

/** One of the state's tables. Leaf `i` is the list of the records from `i * recordsPerLeaf`. */
export interface Table<R> {
  kind: 'account' | 'item' | 'draw';
  recordsPerLeaf: number;
  leaf: Codec<R[]>;
  getRoot(ledger: LedgerSummary): MerkleRoot;
  getCount(ledger: LedgerSummary): number;
}

function defineTable<R>(
  kind: Table<R>['kind'],
  record: Codec<R>,
  recordsPerLeaf: number,
): Table<R> {
  return {
    kind,
    recordsPerLeaf,
    leaf: defineList(record, recordsPerLeaf),
    getRoot: (ledger) => ledger[`${kind}s`],
    getCount: (ledger) => ledger[`${kind}Count`],
  };
}

export const ACCOUNT_TABLE = defineTable('account', ACCOUNT, 8);
export const ITEM_TABLE = defineTable('item', ITEM, 16);
export const DRAW_TABLE = defineTable('draw', DRAW, 1);

/** The leaf of the state's history tree. Height `h` has index `h - 1`. */
export interface BlockRoots {
  receiptRoot: MerkleRoot;
  retiredRoot: MerkleRoot;
}

export const BLOCK_ROOTS = defineRecord<BlockRoots>({
  receiptRoot: MERKLE_ROOT,
  retiredRoot: MERKLE_ROOT,
});
export const RECEIPT = defineRecord({ transactionId: HASH, outcome: OUTCOME });

/** Proof that a transaction has a receipt in a final block. */
export interface ReceiptProof {
  receipt: LeafProof<{ transactionId: Hex; outcome: Outcome }>;
  history: LeafProof<BlockRoots>;
}

export const RECEIPT_PROOF = defineRecord<ReceiptProof>({
  receipt: defineLeafProof(RECEIPT),
  history: defineLeafProof(BLOCK_ROOTS),
});

/** Proof that a transaction was never included and no longer can be. */
export interface ExpiryProof {
  /** The greatest retired ID below the transaction's, if there is one. */
  predecessor: LeafProof<Hex> | null;
  /** The least retired ID above the transaction's, if there is one. */
  successor: LeafProof<Hex> | null;
  history: LeafProof<BlockRoots>;
}

export const EXPIRY_PROOF = defineRecord<ExpiryProof>({
  predecessor: defineOptional(defineLeafProof(HASH)),
  successor: defineOptional(defineLeafProof(HASH)),
  history: defineLeafProof(BLOCK_ROOTS),
});
