/** The commitment to the ticket list of a draw that finished under protocol version 1. */

import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { encodeDomain } from '../crypto/hash.js';
import type { Hex } from '../schema/codec.js';
import type { Purchase } from '../schema/draw.js';
import { MAX_PURCHASE_BYTES, type TicketHasher, writePurchase } from '../verify/ticket-hash.js';

const CHAIN_DOMAIN = encodeDomain('dervanta/ticket-list');
const PURCHASE_OFFSET = CHAIN_DOMAIN.length + sha256.outputLen;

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
