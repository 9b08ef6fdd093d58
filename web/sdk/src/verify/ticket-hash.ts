/** The commitment to a ticket list. It allocates little, since a list can have millions of entries. */

import { concatBytes } from '@noble/hashes/utils.js';
import { hashLeaf, MerkleFrontier } from '../crypto/merkle.js';
import { definePair, encodeValue, type Hex, U53 } from '../schema/codec.js';
import { type Purchase, PURCHASES_PER_LEAF } from '../schema/draw.js';

export const MAX_PURCHASE_BYTES = 10;
/** The first ticket of a leaf, and its number of purchases. */
const LEAF_HEADER = definePair(U53, U53);

/** Computes the commitment to the purchases that it has received. */
export interface TicketHasher {
  appendPurchase(purchase: Purchase, firstTicket: number): void;
  computeHash(): Hex;
}

/** The Merkle tree whose leaves hold 64 purchases each. */
export class TreeHasher implements TicketHasher {
  readonly #frontier = new MerkleFrontier();
  readonly #buffer = new Uint8Array(PURCHASES_PER_LEAF * MAX_PURCHASE_BYTES);
  /** The last leaf while it is incomplete. Its purchases are in `#buffer`. */
  #openLeaf: { firstTicket: number; purchaseCount: number; byteCount: number } | undefined;

  appendPurchase(purchase: Purchase, firstTicket: number): void {
    const leaf = (this.#openLeaf ??= { firstTicket, purchaseCount: 0, byteCount: 0 });
    leaf.byteCount = writePurchase(this.#buffer, leaf.byteCount, purchase);
    const leafHash = ++leaf.purchaseCount === PURCHASES_PER_LEAF ? this.#hashOpenLeaf() : undefined;
    if (leafHash === undefined) return;
    this.#frontier.appendLeaf(leafHash);
    this.#openLeaf = undefined;
  }

  computeHash(): Hex {
    return this.#frontier.computeRoot(this.#hashOpenLeaf()).hash;
  }

  #hashOpenLeaf(): Hex | undefined {
    if (!this.#openLeaf) return undefined;
    const { firstTicket, purchaseCount, byteCount } = this.#openLeaf;
    const header = encodeValue(LEAF_HEADER, [firstTicket, purchaseCount]);
    return hashLeaf(concatBytes(header, this.#buffer.subarray(0, byteCount)));
  }
}

/** Writes `purchase` at `offset`, and returns the next offset. */
export function writePurchase(buffer: Uint8Array, offset: number, purchase: Purchase): number {
  return writeVarint(buffer, writeVarint(buffer, offset, purchase.buyer), purchase.ticketCount);
}

/** Writes the u32 `value` at `offset`, and returns the next offset. */
function writeVarint(buffer: Uint8Array, offset: number, value: number): number {
  for (; value >= 0x80; value >>>= 7) buffer[offset++] = value | 0x80;
  buffer[offset] = value;
  return offset + 1;
}
