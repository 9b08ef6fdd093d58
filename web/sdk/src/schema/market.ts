/** Assets, prize tables, plays, offers and grants. */

import { FormatError } from '../errors.js';
import {
  type Codec,
  defineEnum,
  defineInteger,
  defineList,
  defineOmittable,
  defineOptional,
  defineRecord,
  defineVariant,
  defineWrapper,
  ED25519_PUBLIC_KEY,
  type Hex,
  U32,
  U53,
  U64,
  U8,
} from './codec.js';
import { PREVIOUS_BEACON, type PreviousBeacon, PRIZE, type Prize } from './draw.js';
import { ID, NAME } from './ledger.js';
import { COMMISSION, type Commission } from './listing.js';

/** The ID of the coin as an asset. It has no {@link Asset} record. */
export const COIN = 0;
export const MAX_DECIMALS = 18;
export const MAX_OUTCOME_COUNT = 64;
/** Maximum number of distinct assets and collections among the prizes of a table. */
export const MAX_PRIZE_SOURCE_COUNT = 8;
/** Maximum number of plays that one transaction buys. */
export const MAX_PLAY_COUNT = 32;
export const MAX_LIVE_GRANT_COUNT = 32;
const MAX_GRANT_LIST_LENGTH = 16;

const POSITIVE_U32 = defineInteger(1, 2 ** 32 - 1);
const POSITIVE_U64: Codec<bigint> = {
  ...U64,
  write(value, output) {
    if (value === 0n) throw new FormatError('expected at least 1');
    U64.write(value, output);
  },
};

/** The properties of an asset, fixed at its creation. */
export interface AssetTerms {
  /** Display name, which any user can choose. Show it with the asset's ID and issuer. */
  name: string;
  /** Number of digits of an amount that a display puts after the decimal point. */
  decimals: number;
  /** Maximum supply. Burned units can be minted again. */
  supplyCap?: bigint | null;
}

export const ASSET_TERMS = defineRecord<AssetTerms>({
  name: NAME,
  // Below 128, a varint equals the byte.
  decimals: defineInteger(0, MAX_DECIMALS),
  supplyCap: defineOmittable(POSITIVE_U64),
});

/** A fungible token. */
export interface Asset {
  /** The only account that can mint. */
  issuer: number;
  terms: AssetTerms;
  supply: bigint;
}

export const ASSET = defineRecord<Asset>({ issuer: U32, terms: ASSET_TERMS, supply: U64 });

export interface HoldingKey {
  account: number;
  asset: number;
}

/** An account's balance of an asset other than the coin. */
export interface Holding {
  key: HoldingKey;
  balance: bigint;
  /** The next greater key in the state, or the least one after the greatest. */
  nextKey: HoldingKey;
}

const HOLDING_KEY = defineRecord<HoldingKey>({ account: U32, asset: U32 });
export const HOLDING = defineRecord<Holding>({
  key: HOLDING_KEY,
  balance: U64,
  nextKey: HOLDING_KEY,
});

/** What one play wins. An `edition` is a new item of a collection. */
export type TablePrize =
  | { type: 'nothing' }
  | { type: 'amount'; asset: number; amount: bigint }
  | { type: 'item'; id: number }
  | { type: 'edition'; collection: number };

export interface TableOutcome {
  /** In a series, the initial number of plays with this outcome. Otherwise its relative odds. */
  weight: number;
  prize: TablePrize;
}

/** The properties of a prize table, fixed at its creation. */
export interface TableTerms {
  /** Display name, which any user can choose. */
  name: string;
  /** A series samples without replacement, from escrowed prizes. Fixed odds mint each prize. */
  kind: 'series' | 'fixed_odds';
  /** The asset of `price`. */
  asset: number;
  price: bigint;
  outcomes: TableOutcome[];
}

const TABLE_OUTCOME = defineRecord<TableOutcome>({
  weight: POSITIVE_U32,
  prize: defineVariant<TablePrize>({
    nothing: null,
    amount: defineRecord({ asset: U32, amount: POSITIVE_U64 }),
    item: ID,
    edition: defineWrapper('collection', U53),
  }),
});

export const TABLE_TERMS = defineRecord<TableTerms>({
  name: NAME,
  kind: defineEnum(['series', 'fixed_odds']),
  asset: U32,
  price: U64,
  outcomes: defineList(TABLE_OUTCOME, MAX_OUTCOME_COUNT, 1),
});

/** A loot box or a series of scratch cards. The block after a play's purchase pays its prize. */
export interface PrizeTable {
  /** Account that supplies the prizes, and that receives each price. */
  creator: number;
  terms: TableTerms;
  status: 'open' | 'closing' | 'closed';
  /** For each outcome of a series that is not closed, the number that no settled play has taken. */
  remainingCounts: number[];
  settledCount: number;
  /** Number of plays that the last block sold. */
  pendingCount: number;
  /** After a relaunch, the beacon that decides the pending plays. */
  previousBeacon: PreviousBeacon | null;
}

export const PRIZE_TABLE = defineRecord<PrizeTable>({
  creator: U32,
  terms: TABLE_TERMS,
  status: defineEnum(['open', 'closing', 'closed']),
  remainingCounts: defineList(U32, MAX_OUTCOME_COUNT),
  settledCount: U53,
  pendingCount: U53,
  previousBeacon: defineOptional(PREVIOUS_BEACON),
});

/** The plays that one operation bought. */
export interface PendingPlay {
  table: number;
  recipient: number;
  /** Number of plays that the table had sold earlier in the same block. */
  firstPosition: number;
  count: number;
}

export const PLAY_COUNT = defineInteger(1, MAX_PLAY_COUNT);
export const PENDING_PLAY = defineRecord<PendingPlay>({
  table: U53,
  recipient: U32,
  firstPosition: U53,
  count: PLAY_COUNT,
});

/** What the ledger paid for one play. An edition appears as its new item. */
export interface SettledResult {
  outcomeIndex: number;
  prize: Prize | null;
}

const SETTLED_RESULTS = defineList(
  defineRecord<SettledResult>({ outcomeIndex: U8, prize: defineOptional(PRIZE) }),
  MAX_PLAY_COUNT,
);
export const SETTLED_PLAY = defineRecord({ play: PENDING_PLAY, results: SETTLED_RESULTS });

/** Identifies a purchase of plays. */
export interface PlayId {
  /** Height of the purchase. */
  height: number;
  /** The value in the receipt's `created`. */
  playIndex: number;
}

/** A settled purchase in a list or an event. `Client.waitForPlay` verifies it. */
export interface PlayEntry extends PlayId {
  table: number;
  recipient: number;
  results: SettledResult[];
}

export const PLAY_ENTRY = defineRecord<PlayEntry>({
  height: U53,
  playIndex: U32,
  table: U53,
  recipient: U32,
  results: SETTLED_RESULTS,
});

/** One item, or any item of a collection that was minted before the offer. */
export type OfferTarget = { type: 'item'; id: number } | { type: 'collection'; id: number };

/** The properties of an offer, fixed at its creation. */
export interface OfferTerms {
  target: OfferTarget;
  asset: number;
  /** What the bidder pays for one item. It includes the royalty and the commission. */
  price: bigint;
  /** Number of items; 1 if the target is an item. */
  quantity: number;
  expiryTimeMs: number;
  commission?: Commission | null;
}

export const OFFER_TARGET = defineVariant<OfferTarget>({ item: ID, collection: ID });
export const OFFER_TERMS = defineRecord<OfferTerms>({
  target: OFFER_TARGET,
  asset: U32,
  price: U64,
  quantity: POSITIVE_U32,
  expiryTimeMs: U53,
  commission: defineOmittable(COMMISSION),
});

/** An escrowed bid. It leaves the state once it is filled or refunded. */
export interface Offer {
  bidder: number;
  terms: OfferTerms;
  /** Number of items that the ledger had minted at its creation. */
  itemCount: number;
  remainingQuantity: number;
}

export const OFFER = defineRecord<Offer>({
  bidder: U32,
  terms: OFFER_TERMS,
  itemCount: U53,
  remainingQuantity: U32,
});

export const PERMISSIONS = [
  'transfer',
  'transfer_item',
  'sell',
  'buy',
  'buy_tickets',
  'play',
  'burn',
  'mint',
] as const;

/** A kind of operation that a scoped key may sign. */
export type Permission = (typeof PERMISSIONS)[number];

/** What a budget limits. The coin's `spending` includes fees. */
export type BudgetKind =
  | { type: 'spending'; asset: number }
  | { type: 'items' }
  | { type: 'minting'; asset: number }
  | { type: 'editions'; collection: number };

export interface Budget {
  kind: BudgetKind;
  /** A number of units or items. In a {@link Grant}, what remains of it. */
  amount: bigint;
}

/** What a scoped key may do. */
export interface GrantTerms {
  publicKey: Hex;
  expiryTimeMs: number;
  permissions: Permission[];
  /** In the order of {@link BudgetKind}, and then ascending by ID. Any other kind has the limit 0. */
  budgets: Budget[];
  /** The creators of draws and tables, issuers of items and recipients of transfers that it accepts. */
  counterparties: number[];
}

const BUDGET = defineRecord<Budget>({
  kind: defineVariant<BudgetKind>({
    spending: defineWrapper('asset', U32),
    items: null,
    minting: defineWrapper('asset', U32),
    editions: defineWrapper('collection', U53),
  }),
  amount: U64,
});

export const GRANT_TERMS = defineRecord<GrantTerms>({
  publicKey: ED25519_PUBLIC_KEY,
  expiryTimeMs: U53,
  permissions: defineList(defineEnum(PERMISSIONS), MAX_GRANT_LIST_LENGTH, 1),
  budgets: defineList(BUDGET, MAX_GRANT_LIST_LENGTH),
  counterparties: defineList(U32, MAX_GRANT_LIST_LENGTH),
});

/** An account's consent that a scoped key signs for it. */
export interface Grant {
  account: number;
  /** The terms, with the remaining budgets. */
  terms: GrantTerms;
}

export const GRANT = defineRecord<Grant>({ account: U32, terms: GRANT_TERMS });

/** What applies to all grants of one account. */
export interface GrantStatus {
  /** The value that a new grant must state. Each revocation replaces it. */
  version: bigint;
  /** The account's grants with a lower ID have ended. */
  minGrant: number;
  liveCount: number;
  createdCount: number;
}

export const GRANT_STATUS = defineRecord<GrantStatus>({
  version: U64,
  minGrant: U32,
  liveCount: U32,
  createdCount: U32,
});
export const INITIAL_GRANT_STATUS: Readonly<GrantStatus> = {
  version: 0n,
  minGrant: 0,
  liveCount: 0,
  createdCount: 0,
};
