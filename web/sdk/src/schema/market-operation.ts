/** The operations on assets, listings with terms, prize tables, offers and grants. */

import {
  type Codec,
  defineOptional,
  defineRecord,
  defineVariant,
  mergeRecords,
  U32,
  U53,
  U64,
  U8,
  type VariantCodecs,
} from './codec.js';
import { TICKET_COUNT } from './draw.js';
import { LISTING, type Listing } from './listing.js';
import {
  ASSET_TERMS,
  type AssetTerms,
  GRANT_TERMS,
  type GrantTerms,
  OFFER_TERMS,
  type OfferTerms,
  PLAY_COUNT,
  TABLE_TERMS,
  type TableTerms,
} from './market.js';

/** A lower bound on the stock of a series. `listProtectedOutcomes` returns the outcomes that count. */
export interface MinStock {
  /** From protocol version 5, an index plus 128 stands for every prize with that outcome's weight. */
  outcomeIndex: number;
  count: number;
}

/** A purchase of plays. `buildPlay` derives it from a table. */
export interface PlayRequest {
  table: number;
  count: number;
  asset: number;
  /** The price of all the plays. */
  total: bigint;
  /** Account that receives the prizes. */
  recipient: number;
  minStock: MinStock | null;
}

/** An operation that names the asset of each amount. */
export type MarketOperation =
  | ({ type: 'create_asset' } & AssetTerms)
  | { type: 'mint_asset'; asset: number; amount: bigint; recipient: number }
  | { type: 'transfer_asset'; asset: number; amount: bigint; recipient: number }
  | { type: 'burn_asset'; asset: number; amount: bigint }
  | { type: 'buy_tickets'; draw: number; ticketCount: number; asset: number; total: bigint }
  | ({ type: 'list_item'; item: number } & Listing)
  | { type: 'buy_item'; item: number; asset: number; price: bigint }
  | ({ type: 'create_table' } & TableTerms)
  | ({ type: 'play' } & PlayRequest)
  | { type: 'close_table'; table: number }
  | ({ type: 'create_offer' } & OfferTerms)
  | { type: 'accept_offer'; offer: number; item: number; asset: number; proceeds: bigint }
  | { type: 'cancel_offer'; offer: number }
  | ({ type: 'create_grant'; version: bigint } & GrantTerms)
  | { type: 'revoke_grant'; grant: number }
  | { type: 'revoke_all_grants' };

/** Defines fields that the JSON nests under `key`, and that the value has directly. */
function defineInlined<T>(key: string, codec: Codec<T>): Codec<T> {
  const parent = defineRecord<Record<string, T>>({ [key]: codec });
  return { ...codec, parse: (json) => parent.parse(json)[key] as T };
}

const ASSET_PAYMENT = defineRecord({ asset: U32, amount: U64, recipient: U32 });

const CODECS: VariantCodecs<MarketOperation> = {
  create_asset: ASSET_TERMS,
  mint_asset: ASSET_PAYMENT,
  transfer_asset: ASSET_PAYMENT,
  burn_asset: defineRecord({ asset: U32, amount: U64 }),
  buy_tickets: defineRecord({ draw: U53, ticketCount: TICKET_COUNT, asset: U32, total: U64 }),
  list_item: mergeRecords(defineRecord({ item: U53 }), defineInlined('listing', LISTING)),
  buy_item: defineRecord({ item: U53, asset: U32, price: U64 }),
  create_table: TABLE_TERMS,
  play: defineRecord<PlayRequest>({
    table: U53,
    count: PLAY_COUNT,
    asset: U32,
    total: U64,
    recipient: U32,
    minStock: defineOptional(defineRecord<MinStock>({ outcomeIndex: U8, count: U32 })),
  }),
  close_table: defineRecord({ table: U53 }),
  create_offer: OFFER_TERMS,
  accept_offer: defineRecord({ offer: U53, item: U53, asset: U32, proceeds: U64 }),
  cancel_offer: defineRecord({ offer: U53 }),
  create_grant: mergeRecords(defineInlined('terms', GRANT_TERMS), defineRecord({ version: U64 })),
  revoke_grant: defineRecord({ grant: U32 }),
  revoke_all_grants: null,
};

export const MARKET_OPERATION = defineVariant<MarketOperation>(CODECS);

/** These have a plain encoding too, which pays coins. */
const SHARED_TYPES = ['buy_tickets', 'list_item', 'buy_item'];

/** Returns whether `operation` is encoded as a market operation. */
export function isMarketOperation(operation: { type: string }): operation is MarketOperation {
  if (!SHARED_TYPES.includes(operation.type)) return Object.hasOwn(CODECS, operation.type);
  const { asset, expiryTimeMs, commission } = operation as Partial<Listing>;
  return [asset, expiryTimeMs, commission].some((value) => value !== undefined);
}
