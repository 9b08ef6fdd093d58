/** Detection of a group that exchanges an item for coins without its royalty. */

/** An account, and the collection to which its sale pays a royalty, if any. */
export interface Sale {
  seller: number;
  collection: number | undefined;
}

export class RoyaltyGuard {
  /** The accounts that gave or sold an item with a royalty. */
  readonly #sellers = new Set<number>();
  /** The recipients of transfers of coins. */
  readonly #payees = new Set<number>();
  readonly #listedItems = new Set<number>();
  /** The item prizes of new draws. */
  readonly #prizes: Sale[] = [];
  /** The creators of new draws with a coin prize. */
  readonly #coinPrizeCreators = new Set<number>();
  /** The items that left their owners on the group's own terms. */
  readonly #privateSales: Sale[] = [];
  readonly #payments: Sale[] = [];

  recordTransfer(recipient: number, amount: bigint): void {
    if (amount === 0n) return;
    this.#payees.add(recipient);
    this.#payments.push({ seller: recipient, collection: undefined });
  }

  recordListing(item: number): void {
    this.#listedItems.add(item);
  }

  recordGift(sale: Sale): void {
    if (sale.collection !== undefined) this.#sellers.add(sale.seller);
    this.#privateSales.push(sale);
  }

  recordPurchase(sale: Sale, buyer: number, item: number, price: bigint): void {
    if (sale.collection !== undefined) this.#sellers.add(sale.seller);
    if (buyer === sale.seller) return;
    if (this.#listedItems.has(item)) this.#privateSales.push(sale);
    if (price > 0n) this.#payments.push(sale);
  }

  recordRoyalty({ collection }: Sale, issuer: number, buyer: number, price: bigint): void {
    if (collection !== undefined && issuer !== buyer && price > 0n)
      this.#payments.push({ seller: issuer, collection: undefined });
  }

  recordCoinPrize(creator: number): void {
    this.#coinPrizeCreators.add(creator);
  }

  recordPrize(sale: Sale): void {
    this.#prizes.push(sale);
  }

  recordTickets(creator: number, buyer: number, cost: bigint): void {
    if (buyer === creator) return;
    this.#privateSales.push(...this.#prizes.filter(({ seller }) => seller === creator));
    if (this.#coinPrizeCreators.has(creator))
      this.#payments.push({ seller: buyer, collection: undefined });
    if (cost > 0n) this.#payments.push({ seller: creator, collection: undefined });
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
