/** What follows from the terms of a listing or an offer. */

import { computeShare } from './schema/collection.js';
import type { Item } from './schema/ledger.js';
import type { AskingPrice, Listing } from './schema/listing.js';
import { COIN, type Offer } from './schema/market.js';

/** The parts of a sale's price. */
export interface PriceShares {
  royalty: bigint;
  commission: bigint;
  /** What the seller receives. */
  proceeds: bigint;
}

/** Returns the terms on which an item is for sale, whether it has a plain `price` or a `listing`. */
export function findListing({ price, listing }: AskingPrice): Listing | undefined {
  return price === null ? listing : { asset: COIN, price, expiryTimeMs: null, commission: null };
}

/** Divides the price of a listing or an offer. `royaltyPpm` is 0 if the issuer sells. */
export function dividePrice(
  terms: Pick<Listing, 'price' | 'commission'>,
  royaltyPpm: number,
): PriceShares {
  const royalty = computeShare(terms.price, royaltyPpm);
  const commission = computeShare(terms.price, terms.commission?.sharePpm ?? 0);
  return { royalty, commission, proceeds: terms.price - royalty - commission };
}

/** Returns whether an offer buys the item `id`. */
export function coversItem(
  { terms: { target }, itemCount }: Offer,
  id: number,
  { edition }: Item,
): boolean {
  return target.type === 'item'
    ? target.id === id
    : id < itemCount && edition?.collection === target.id;
}
