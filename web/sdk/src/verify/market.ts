/** Checks of the market's records against the roots of a verified state. */

import { requireField, VerificationError } from '../errors.js';
import { findRoot, type MarketTree } from '../schema/market-proofs.js';
import type { LeafProof, TableRoots } from '../schema/proofs.js';
import { verifyLeaf } from './proofs.js';

/** Returns the record `id` of `tree`, or `undefined` if it is proven absent. */
export function verifyMarketRecord<R>(
  summary: TableRoots,
  tree: MarketTree<R>,
  id: number,
  proof: LeafProof<R[]> | null,
): R | undefined {
  const root = findRoot(summary, tree);
  if (proof)
    verifyLeaf(tree.kind, tree.leaf, proof, requireField(root, `root of the ${tree.kind}`));
  const record = tree.selectRecord(id, proof, root?.leafCount ?? 0);
  if (record !== undefined) return record ?? undefined;
  throw new VerificationError(
    'wrong_leaf',
    `the proof shows neither ${tree.kind} ${id} nor its absence`,
  );
}
