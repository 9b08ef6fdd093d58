/** Checks of records, receipts and expiries against the roots of a verified state. */

import { isPathValid } from '../crypto/merkle.js';
import { VerificationError } from '../errors.js';
import type { MerkleRoot } from '../schema/chain.js';
import { type Codec, encodeValue, HASH, type Hex } from '../schema/codec.js';
import {
  DRAW_RECORD,
  type ExpiryProof,
  type FinishedDrawProof,
  HISTORY_LEAF,
  type HistoryLeaf,
  RECEIPT,
  type ReceiptProof,
} from '../schema/history.js';
import type { Draw } from '../schema/draw.js';
import type { GroupOutcome, Outcome } from '../schema/outcome.js';
import type { LeafProof, Table, TableRoots } from '../schema/proofs.js';

/** A proven value. */
export interface Verified<T> {
  /** Height of the state that holds the value, or of the block that holds the receipt. */
  height: number;
  value: T;
}

/** The outcome of an included transaction, with the height of its block. */
export interface VerifiedReceipt extends Verified<Outcome> {
  /** The fee that was paid; `null` in a block of protocol version 1. */
  fee: bigint | null;
  /** Present if the transaction has several operations, and reached the first. */
  group?: GroupOutcome;
}

/** Returns the record at `recordIndex` in `table`, or `undefined` if it has left the state. */
export function verifyRecord<R>(
  summary: TableRoots,
  table: Table<R>,
  recordIndex: number,
  proof: LeafProof<R[]>,
): R | undefined {
  verifyLeaf(table.kind, table.leaf, proof, table.getRoot(summary));
  const record = proof.leaf[recordIndex % table.recordsPerLeaf];
  const { leafIndex } = proof.path;
  const isRemoved = proof.leaf.length === 0 && recordIndex < table.getCount(summary.ledger);
  if (
    (record === undefined && !isRemoved) ||
    leafIndex !== Math.floor(recordIndex / table.recordsPerLeaf)
  ) {
    const message = `the proof's leaf ${leafIndex} does not hold ${table.kind} ${recordIndex}`;
    throw new VerificationError('wrong_leaf', message);
  }
  return record ?? structuredClone(table.removedRecord);
}

/** Returns the final record of the draw `drawId`. */
export function verifyFinishedDraw(
  historyRoot: MerkleRoot,
  drawId: number,
  { record, history }: FinishedDrawProof,
): Draw {
  verifyHistory(historyRoot, history);
  verifyLeaf('finished draw', DRAW_RECORD, record, history.leaf.drawRoot);
  if (record.leaf.drawId === drawId) return record.leaf.draw;
  throw new VerificationError(
    'wrong_leaf',
    `the proof holds draw ${record.leaf.drawId}; expected ${drawId}`,
  );
}

/** Returns the outcome of the transaction `id`, with the height of the block that included it. */
export function verifyReceipt(
  historyRoot: MerkleRoot,
  id: Hex,
  proof: ReceiptProof,
): VerifiedReceipt {
  const { transactionId, outcome, fee, group } = proof.receipt.leaf;
  if (transactionId !== id) {
    const message = `the receipt belongs to transaction ${transactionId}; expected ${id}`;
    throw new VerificationError('wrong_transaction', message);
  }
  const height = verifyHistory(historyRoot, proof.history);
  verifyLeaf('receipt', RECEIPT, proof.receipt, proof.history.leaf.receiptRoot);
  return { height, value: outcome, fee, ...(group && { group }) };
}

/**
 * Checks that the transaction `id` was never included and no longer can be. `expiry` must come
 * from the transaction's body: every other height also excludes the ID.
 */
export function verifyExpiry(
  historyRoot: MerkleRoot,
  id: Hex,
  expiry: number,
  { history, ...neighbors }: ExpiryProof,
): void {
  checkHeight(expiry, verifyHistory(historyRoot, history));
  verifyExclusion(history.leaf.retiredRoot, id, neighbors);
}

/** Checks that `id` is not among the ascending IDs under `root`. */
export function verifyExclusion(
  root: MerkleRoot,
  id: Hex,
  { predecessor, successor }: Omit<ExpiryProof, 'history'>,
): void {
  for (const neighbor of [predecessor, successor]) {
    if (neighbor) verifyLeaf('retired ID', HASH, neighbor, root);
  }
  // The IDs ascend, so `id` is absent if it sorts between two adjacent leaves. Lowercase
  // hex strings of equal length sort like their bytes.
  const isAdjacent =
    (predecessor?.path.leafIndex ?? -1) + 1 === (successor?.path.leafIndex ?? root.leafCount);
  const isBetween = (!predecessor || predecessor.leaf < id) && (!successor || id < successor.leaf);
  if (!isAdjacent || !isBetween) {
    const message = `the proof does not exclude transaction ${id} from the included IDs`;
    throw new VerificationError('exclusion_not_proven', message);
  }
}

/** Fails unless a response has the `expected` height. */
export function checkHeight(expected: number, actual: number): void {
  if (actual !== expected) {
    const message = `the response has height ${actual}; expected ${expected}`;
    throw new VerificationError('height_mismatch', message);
  }
}

/** Returns the height whose entry `proof` holds. */
export function verifyHistory(historyRoot: MerkleRoot, proof: LeafProof<HistoryLeaf>): number {
  verifyLeaf('history entry', HISTORY_LEAF, proof, historyRoot);
  return proof.path.leafIndex + 1;
}

/** Fails unless `proof` leads to `root`. */
export function verifyLeaf<T>(
  leafName: string,
  codec: Codec<T>,
  proof: LeafProof<T>,
  root: MerkleRoot,
) {
  if (!isPathValid(encodeValue(codec, proof.leaf), proof.path, root)) {
    const message = `the Merkle path of the ${leafName} does not lead to the certified root`;
    throw new VerificationError('invalid_path', message);
  }
}
