/** Roots and paths of binary Merkle trees, where an unpaired node moves up unchanged. */

import type { MerkleRoot } from '../schema/chain.js';
import type { Hex } from '../schema/codec.js';
import type { MerklePath } from '../schema/proofs.js';
import { hashBytes } from './hash.js';

const LEAF_PREFIX = '00';
const NODE_PREFIX = '01';
const EMPTY_HASH = '00'.repeat(32);

/** Returns the hash of the leaf that holds `data`. */
export function hashLeaf(data: Uint8Array): Hex {
  return hashBytes(LEAF_PREFIX, data);
}

/** Computes a root from its leaves in order, and keeps only the roots of complete subtrees. */
export class MerkleFrontier {
  /** Largest subtree first. */
  readonly #subtreeHashes: Hex[] = [];
  #leafCount = 0;

  appendLeaf(leafHash: Hex): void {
    const hashes = this.#subtreeHashes;
    hashes.push(leafHash);
    for (let count = ++this.#leafCount; count % 2 === 0; count /= 2) {
      hashes.push(hashBytes(NODE_PREFIX, ...hashes.splice(-2)));
    }
  }

  /** Returns the root over the appended leaves, followed by `lastLeafHash` if that is given. */
  computeRoot(lastLeafHash?: Hex): MerkleRoot {
    const extraHashes = lastLeafHash === undefined ? [] : [lastLeafHash];
    const hashes = [...this.#subtreeHashes, ...extraHashes];
    const rightmostHash = hashes.pop() ?? EMPTY_HASH;
    return {
      leafCount: this.#leafCount + extraHashes.length,
      hash: hashes.reduceRight((right, left) => hashBytes(NODE_PREFIX, left, right), rightmostHash),
    };
  }
}

export function areRootsEqual(left: MerkleRoot, right: MerkleRoot): boolean {
  return left.leafCount === right.leafCount && left.hash === right.hash;
}

/** Returns whether the leaf that holds `data` is at `path.leafIndex` under `root`. */
export function isPathValid(data: Uint8Array, path: MerklePath, root: MerkleRoot): boolean {
  return computeRootHash(data, path, root.leafCount) === root.hash;
}

/** Returns the root hash to which `path` leads, if it fits a tree of `leafCount` leaves. */
export function computeRootHash(
  data: Uint8Array,
  path: MerklePath,
  leafCount: number,
): Hex | undefined {
  if (path.leafIndex >= leafCount) return undefined;
  let node = hashLeaf(data);
  let siblingCount = 0;
  let index = path.leafIndex;
  for (let width = leafCount; width > 1; width = Math.ceil(width / 2)) {
    const isLeft = index % 2 === 0;
    if (!isLeft || index + 1 < width) {
      const sibling = path.siblings[siblingCount++];
      if (sibling === undefined) return undefined;
      node = isLeft ? hashBytes(NODE_PREFIX, node, sibling) : hashBytes(NODE_PREFIX, sibling, node);
    }
    index = Math.floor(index / 2);
  }
  return siblingCount === path.siblings.length ? node : undefined;
}

/** Converts a `path` in a tree of `leafCount` leaves to the path in the prefix that ends at its leaf. */
export function removeRightSiblings(path: MerklePath, leafCount: number): MerklePath {
  const isLeftSibling: boolean[] = [];
  let index = path.leafIndex;
  for (let width = leafCount; width > 1; width = Math.ceil(width / 2)) {
    const isRight = index % 2 === 1;
    if (isRight || index + 1 < width) isLeftSibling.push(isRight);
    index = Math.floor(index / 2);
  }
  return {
    ...path,
    siblings: path.siblings.filter((_, siblingIndex) => isLeftSibling[siblingIndex]),
  };
}
