/** A draw's ticket list: its hash chain, and the holder of each ticket. */

import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex } from '@noble/hashes/utils.js';
import { encodeDomain } from '../crypto/hash.js';
import type { Hex } from '../schema/codec.js';
import type { Purchase } from '../schema/ledger.js';

const DOMAIN = encodeDomain('dervanta/ticket-list');
const PURCHASE_OFFSET = DOMAIN.length + sha256.outputLen;
const MAX_PURCHASE_BYTES = 10;

/** A purchase with its position in the ticket list. */
export interface NumberedPurchase extends Purchase {
  purchaseIndex: number;
  firstTicket: number;
}

/** The purchases of a draw in order, at two integers each. */
export class TicketList implements Iterable<NumberedPurchase> {
  readonly #buyers: number[] = [];
  /** For each purchase, the number of tickets up to and including it. */
  readonly #endTickets: number[] = [];
  /** The next link of the chain: the domain, the current hash, and space for a purchase. */
  readonly #preimage = new Uint8Array(PURCHASE_OFFSET + MAX_PURCHASE_BYTES);

  constructor() {
    this.#preimage.set(DOMAIN);
  }

  get purchaseCount(): number {
    return this.#buyers.length;
  }

  get ticketCount(): number {
    return this.#endTickets.at(-1) ?? 0;
  }

  /** Head of the hash chain over the purchases. */
  get hash(): Hex {
    return bytesToHex(this.#preimage.subarray(DOMAIN.length, PURCHASE_OFFSET));
  }

  /** Appends `purchases`, and extends the hash chain. */
  appendPurchases(purchases: readonly Purchase[]): void {
    const preimage = this.#preimage;
    let endTicket = this.ticketCount;
    for (const { buyer, ticketCount } of purchases) {
      const length = writeVarint(
        preimage,
        writeVarint(preimage, PURCHASE_OFFSET, buyer),
        ticketCount,
      );
      preimage.set(sha256(preimage.subarray(0, length)), DOMAIN.length);
      this.#buyers.push(buyer);
      this.#endTickets.push((endTicket += ticketCount));
    }
  }

  /** Returns the purchase at `purchaseIndex`. */
  getPurchase(purchaseIndex: number): NumberedPurchase {
    const [buyer, endTicket] = [this.#buyers[purchaseIndex], this.#endTickets[purchaseIndex]];
    if (buyer === undefined || endTicket === undefined) {
      throw new RangeError(
        `purchaseIndex ${purchaseIndex} is out of range for purchaseCount ${this.purchaseCount}`,
      );
    }
    const firstTicket = this.#endTickets[purchaseIndex - 1] ?? 0;
    return { purchaseIndex, buyer, firstTicket, ticketCount: endTicket - firstTicket };
  }

  /** Returns the purchase that holds `ticket`. */
  findPurchase(ticket: number): NumberedPurchase {
    let [low, high] = [0, this.purchaseCount];
    while (low < high) {
      const middle = Math.floor((low + high) / 2);
      if ((this.#endTickets[middle] ?? 0) <= ticket) low = middle + 1;
      else high = middle;
    }
    return this.getPurchase(low);
  }

  *[Symbol.iterator](): Iterator<NumberedPurchase> {
    for (let index = 0; index < this.purchaseCount; index++) yield this.getPurchase(index);
  }
}

/** Writes the u32 `value` at `offset` without allocating, and returns the next offset. */
function writeVarint(buffer: Uint8Array, offset: number, value: number): number {
  for (; value >= 0x80; value >>>= 7) buffer[offset++] = value | 0x80;
  buffer[offset] = value;
  return offset + 1;
}
