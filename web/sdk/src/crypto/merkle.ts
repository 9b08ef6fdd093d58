/** Paths in binary Merkle trees, where an unpaired node moves up unchanged. */

import type { MerkleRoot } from '../schema/chain.js';
import type { MerklePath } from '../schema/proofs.js';
import { hashBytes } from './hash.js';

const LEAF_PREFIX = '00';
const NODE_PREFIX = '01';

/** Returns whether the leaf that holds `data` is at `path.leafIndex` under `root`. */
export function isPathValid(data: Uint8Array, path: MerklePath, root: MerkleRoot): boolean {
  if (path.leafIndex >= root.leafCount) return false;
  let node = hashBytes(LEAF_PREFIX, data);
  let siblingCount = 0;
  let index = path.leafIndex;
  for (let width = root.leafCount; width > 1; width = Math.ceil(width / 2)) {
    const isLeft = index % 2 === 0;
    if (!isLeft || index + 1 < width) {
      const sibling = path.siblings[siblingCount++];
      if (sibling === undefined) return false;
      node = isLeft ? hashBytes(NODE_PREFIX, node, sibling) : hashBytes(NODE_PREFIX, sibling, node);
    }
    index = Math.floor(index / 2);
  }
  return siblingCount === path.siblings.length && node === root.hash;
}
