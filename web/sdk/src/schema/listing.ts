/** Listings with an asset, an expiry or a commission, and their encoding in an item. */

import { FormatError } from '../errors.js';
import {
  type Codec,
  defineInteger,
  defineOmittable,
  defineOptional,
  defineRecord,
  defineVariant,
  mapCodec,
  U32,
  U53,
  U64,
} from './codec.js';

/** The share of a price that a marketplace receives. */
export interface Commission {
  recipient: number;
  /** Millionths of the price, at least 1. */
  sharePpm: number;
}

export const COMMISSION = defineRecord<Commission>({
  recipient: U32,
  sharePpm: defineInteger(1, 1_000_000),
});

/** The terms on which an item is for sale. */
export interface Listing {
  /** Asset of the price, the royalty and the commission. The coin is 0. */
  asset: number;
  /** In the asset's smallest units. It includes the royalty and the commission. */
  price: bigint;
  /** Time from which nobody can buy. */
  expiryTimeMs?: number | null;
  commission?: Commission | null;
}

/** The fields of an item that state whether it is for sale. At most one is set. */
export interface AskingPrice {
  /** Asking price in coins, if the item is listed without further terms. */
  price: bigint | null;
  /** Present instead of `price` if the item is listed with an asset, an expiry or a commission. */
  listing?: Listing;
}

type EncodedPrice =
  { type: 'unlisted' } | { type: 'coins'; price: bigint } | { type: 'listing'; listing: Listing };

export const LISTING = defineRecord<Listing>({
  asset: U32,
  price: U64,
  expiryTimeMs: defineOmittable(U53),
  commission: defineOmittable(COMMISSION),
});
const JSON_FIELDS = defineRecord({ price: defineOptional(U64), listing: defineOptional(LISTING) });

export const ASKING_PRICE: Codec<AskingPrice> = {
  ...mapCodec(
    defineVariant<EncodedPrice>({
      unlisted: null,
      coins: defineRecord({ price: U64 }),
      listing: defineRecord({ listing: LISTING }),
    }),
    decodePrice,
    encodePrice,
  ),
  parse(json) {
    const { price, listing } = JSON_FIELDS.parse(json);
    if (listing === null) return { price };
    // The hash of a leaf would cover only one of them.
    if (price !== null) throw new FormatError('expected only one of price and listing');
    return { price, listing };
  },
};

function decodePrice(encoded: EncodedPrice): AskingPrice {
  if (encoded.type === 'listing') return { price: null, listing: encoded.listing };
  return { price: encoded.type === 'coins' ? encoded.price : null };
}

function encodePrice({ price, listing }: AskingPrice): EncodedPrice {
  if (listing) return { type: 'listing', listing };
  return price === null ? { type: 'unlisted' } : { type: 'coins', price };
}
