/** Verified IDs of blocks of protocol version 1, from which a later walk of parent IDs can start. */

import type { Hex } from './schema/codec.js';

/** The cache keeps every ID at a multiple of this height, and this many of the last IDs added. */
const SAMPLE_INTERVAL = 1024;

/** A final block. */
export interface BlockReference {
  height: number;
  blockId: Hex;
}

export class AncestorIds {
  readonly #sampledIds = new Map<number, Hex>();
  readonly #recentIds = new Map<number, Hex>();

  addBlock({ height, blockId }: BlockReference): void {
    if (height % SAMPLE_INTERVAL === 0) this.#sampledIds.set(height, blockId);
    const [oldestHeight = height] = this.#recentIds.set(height, blockId).keys();
    if (this.#recentIds.size > SAMPLE_INTERVAL) this.#recentIds.delete(oldestHeight);
  }

  /** Returns the lowest known block from `minHeight` up to `descendant`. */
  findLowestBlock(minHeight: number, descendant: BlockReference): BlockReference {
    let lowest = descendant;
    for (const [height, blockId] of [...this.#sampledIds, ...this.#recentIds]) {
      if (minHeight <= height && height < lowest.height) lowest = { height, blockId };
    }
    return lowest;
  }
}
