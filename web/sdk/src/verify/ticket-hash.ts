/** The two commitments to a ticket list. They allocate little, since a list can have millions of entries. */

import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, concatBytes } from '@noble/hashes/utils.js';
import { encodeDomain } from '../crypto/hash.js';
import { hashLeaf, MerkleFrontier } from '../crypto/merkle.js';
import { definePair, encodeValue, type Hex, U53 } from '../schema/codec.js';
import { type Purchase, PURCHASES_PER_LEAF } from '../schema/draw.js';

const CHAIN_DOMAIN = encodeDomain('dervanta/ticket-list');
const PURCHASE_OFFSET = CHAIN_DOMAIN.length + sha256.outputLen;
const MAX_PURCHASE_BYTES = 10;
/** The first ticket of a leaf, and its number of purchases. */
const LEAF_HEADER = definePair(U53, U53);

/** Computes the commitment to the purchases that it has received. */
export interface TicketHasher {
  appendPurchase(purchase: Purchase, firstTicket: number): void;
  computeHash(): Hex;
}

/** The hash chain of protocol version 1. */
export class ChainHasher implements TicketHasher {
  /** The next link of the chain: the domain, the current hash, and space for a purchase. */
  readonly #preimage = new Uint8Array(PURCHASE_OFFSET + MAX_PURCHASE_BYTES);

  constructor() {
    this.#preimage.set(CHAIN_DOMAIN);
  }

  appendPurchase(purchase: Purchase): void {
    const length = writePurchase(this.#preimage, PURCHASE_OFFSET, purchase);
    this.#preimage.set(sha256(this.#preimage.subarray(0, length)), CHAIN_DOMAIN.length);
  }

  computeHash(): Hex {
    return bytesToHex(this.#preimage.subarray(CHAIN_DOMAIN.length, PURCHASE_OFFSET));
  }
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

function writePurchase(buffer: Uint8Array, offset: number, purchase: Purchase): number {
  return writeVarint(buffer, writeVarint(buffer, offset, purchase.buyer), purchase.ticketCount);
}

/** Writes the u32 `value` at `offset`, and returns the next offset. */
function writeVarint(buffer: Uint8Array, offset: number, value: number): number {
  for (; value >= 0x80; value >>>= 7) buffer[offset++] = value | 0x80;
  buffer[offset] = value;
  return offset + 1;
}
