/** Detection of a group that exchanges an item for any asset without its royalty. */

/** An account, and the collection to which its sale pays a royalty, if any. */
export interface Sale {
  seller: number;
  collection: number | undefined;
}

export class RoyaltyGuard {
  /** The accounts that gave or sold an item with a royalty. */
  readonly #sellers = new Set<number>();
  /** The recipients of transfers and mints of any asset. */
  readonly #payees = new Set<number>();
  /** The item prizes of new draws and tables. */
  readonly #prizes: Sale[] = [];
  /** The creators of new draws and tables with an amount as a prize. */
  readonly #amountPrizeCreators = new Set<number>();
  /** The items that left their owners on the group's own terms. */
  readonly #privateSales: Sale[] = [];
  readonly #payments: Sale[] = [];

  recordTransfer(recipient: number, amount: bigint): void {
    if (amount === 0n) return;
    this.#payees.add(recipient);
    this.recordPayment(recipient);
  }

  hasPayment(account: number): boolean {
    return this.#payments.some(({ seller }) => seller === account);
  }

  recordGift(sale: Sale): void {
    if (sale.collection !== undefined) this.#sellers.add(sale.seller);
    this.#privateSales.push(sale);
  }

  recordPurchase(sale: Sale, buyer: number, price: bigint, isPrivate: boolean): void {
    if (sale.collection !== undefined) this.#sellers.add(sale.seller);
    if (buyer === sale.seller) return;
    if (isPrivate) this.#privateSales.push(sale);
    if (price > 0n) this.#payments.push(sale);
  }

  /** Records the royalty or the commission of a sale. */
  recordShare(recipient: number, buyer: number, price: bigint): void {
    if (recipient !== buyer && price > 0n) this.recordPayment(recipient);
  }

  recordPayment(recipient: number): void {
    this.#payments.push({ seller: recipient, collection: undefined });
  }

  recordAmountPrize(creator: number): void {
    this.#amountPrizeCreators.add(creator);
  }

  recordPrize(sale: Sale): void {
    this.#prizes.push(sale);
  }

  /** Records that `payer` buys tickets or plays of `creator`, whose prizes go to `recipient`. */
  recordEntry(creator: number, payer: number, recipient: number, cost: bigint): void {
    this.recordShare(creator, payer, cost);
    if (recipient === creator) return;
    this.#privateSales.push(...this.#prizes.filter(({ seller }) => seller === creator));
    if (this.#amountPrizeCreators.has(creator)) this.recordPayment(recipient);
  }

  /** Returns an account whose steps so far avoid a royalty. */
  findBypassingSeller(): number | undefined {
    const hasOtherPayment = ({ seller, collection }: Sale) =>
      collection !== undefined &&
      this.#payments.some((other) => other.seller === seller && other.collection !== collection);
    return (
      [...this.#sellers].find((seller) => this.#payees.has(seller)) ??
      this.#privateSales.find(hasOtherPayment)?.seller
    );
  }
}
