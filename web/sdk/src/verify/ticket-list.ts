/** A draw's ticket list: its commitment, and the holder of each ticket. */

import type { Hex } from '../schema/codec.js';
import type { Purchase, TicketListFormat } from '../schema/draw.js';
import { ChainHasher, type TicketHasher, TreeHasher } from './ticket-hash.js';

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
  readonly #hasher: TicketHasher;

  constructor(format: TicketListFormat) {
    this.#hasher = format === 'chain' ? new ChainHasher() : new TreeHasher();
  }

  get purchaseCount(): number {
    return this.#buyers.length;
  }

  get ticketCount(): number {
    return this.#endTickets.at(-1) ?? 0;
  }

  /** The commitment to the purchases. */
  get hash(): Hex {
    return this.#hasher.computeHash();
  }

  /** Appends `purchases`, and extends the commitment. */
  appendPurchases(purchases: readonly Purchase[]): void {
    let endTicket = this.ticketCount;
    for (const purchase of purchases) {
      this.#hasher.appendPurchase(purchase, endTicket);
      this.#buyers.push(purchase.buyer);
      this.#endTickets.push((endTicket += purchase.ticketCount));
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
