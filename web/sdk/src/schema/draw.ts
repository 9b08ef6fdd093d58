/** Draws and their ticket lists. */

import { BEACON, type Beacon } from './chain.js';
import {
  defineEnum,
  defineInteger,
  defineList,
  defineRecord,
  defineVariant,
  defineWrapper,
  ED25519_PUBLIC_KEY,
  HASH,
  type Hex,
  U32,
  U53,
  U64,
} from './codec.js';
import { DOCUMENT_REFERENCE, type DocumentReference, SHARE_PPM } from './collection.js';
import { ID, NAME } from './ledger.js';

/** Maximum number of prizes that the terms of a draw list. Tiers add to them. */
export const MAX_PRIZE_COUNT = 256;
/** Maximum number of prizes of one draw, including those of its tiers. */
export const MAX_WINNER_COUNT = 12_000;
/** A draw with this number of purchases is sold out. */
export const MAX_PURCHASE_COUNT = 10_000_000;
export const PURCHASES_PER_LEAF = 64;
const MAX_RULE_COUNT = 32;
/** Maximum of a minimum ticket count, which bounds the refunds of one draw. */
const MAX_REFUND_COUNT = 1_000_000;

export const TICKET_COUNT = defineInteger(1, 2 ** 32 - 1);

/** One prize of a draw. */
export type Prize =
  | { type: 'coins'; amount: bigint }
  | { type: 'item'; id: number }
  | { type: 'asset'; asset: number; amount: bigint };

export const PRIZE = defineVariant<Prize>({
  coins: defineWrapper('amount', U64),
  item: ID,
  asset: defineRecord({ asset: U32, amount: U64 }),
});

/** The terms that every draw has, fixed at its creation. */
export interface DrawTerms {
  /** Display name, which any user can choose. */
  name: string;
  ticketPrice: bigint;
  /** Sales end with the purchase that reaches this number of tickets. */
  ticketCap: number;
  /** Sales end at this time. It can exceed 2^53. */
  closeTimeMs: bigint;
  /** Prizes in the order in which they are drawn. A ticket wins at most one. */
  prizes: Prize[];
}

export const DRAW_TERMS = defineRecord<DrawTerms>({
  name: NAME,
  ticketPrice: U64,
  ticketCap: TICKET_COUNT,
  closeTimeMs: U64,
  prizes: defineList(PRIZE, MAX_PRIZE_COUNT),
});

/** Equal prizes, drawn after those of the terms and of earlier tiers. */
export interface PrizeTier {
  winnerCount: number;
  /** Units of the draw's asset from the creator's balance for each winner. */
  amount: bigint;
  /** Millionths of the ticket revenue that the tier's winners also share equally. */
  revenueSharePpm: number;
}

/**
 * An optional rule of a draw. Only `prize_tier` may repeat.
 *
 * - `account_limit`: the most tickets that one account can buy.
 * - `min_ticket_count`: with fewer tickets, the close refunds every buyer.
 * - `fixed_date`: the draw waits for its close time even if it is sold out.
 * - `admission_key`: a key that must cosign each purchase.
 * - `document`: the promoter's rules.
 * - `previous_beacon`: the deciding beacon. Only a relaunch sets it, and no transaction can.
 * - `asset`: replaces the coin in the ticket price, the tiers and refunds.
 * - `fixed_odds`: the winners are sampled among `ticketCap` tickets, and the unsold ones are the creator's.
 */
export type DrawRule =
  | ({ type: 'prize_tier' } & PrizeTier)
  | { type: 'account_limit'; ticketCount: number }
  | { type: 'min_ticket_count'; ticketCount: number }
  | { type: 'fixed_date' }
  | { type: 'admission_key'; publicKey: Hex }
  | ({ type: 'document' } & DocumentReference)
  | ({ type: 'previous_beacon' } & PreviousBeacon)
  | { type: 'asset'; asset: number }
  | { type: 'fixed_odds' };

/** The beacon that decides a draw, if the chain `chainId` published it before a relaunch. */
export interface PreviousBeacon {
  chainId: Hex;
  /** Its height and its group are those of that chain. */
  beacon: Beacon;
}

export const PREVIOUS_BEACON = defineRecord<PreviousBeacon>({ chainId: HASH, beacon: BEACON });

const DRAW_RULE = defineVariant<DrawRule>({
  prize_tier: defineRecord<PrizeTier>({
    winnerCount: defineInteger(1, MAX_WINNER_COUNT),
    amount: U64,
    revenueSharePpm: SHARE_PPM,
  }),
  account_limit: defineWrapper('ticketCount', TICKET_COUNT),
  min_ticket_count: defineWrapper('ticketCount', defineInteger(1, MAX_REFUND_COUNT)),
  fixed_date: null,
  admission_key: defineWrapper('publicKey', ED25519_PUBLIC_KEY),
  document: DOCUMENT_REFERENCE,
  previous_beacon: PREVIOUS_BEACON,
  asset: defineWrapper('asset', U32),
  fixed_odds: null,
});

export const DRAW_RULES = defineList(DRAW_RULE, MAX_RULE_COUNT);

/** One entry of a ticket list. Tickets are numbered from 0 in order of purchase. */
export interface Purchase {
  buyer: number;
  ticketCount: number;
}

export const PURCHASE = defineRecord<Purchase>({ buyer: U32, ticketCount: U32 });

/** A leaf of a ticket list's tree. With its path, it proves who holds each of its tickets. */
export interface TicketLeaf {
  firstTicket: number;
  purchases: Purchase[];
}

export const TICKET_LEAF = defineRecord<TicketLeaf>({
  firstTicket: U53,
  purchases: defineList(PURCHASE, PURCHASES_PER_LEAF),
});

/** The winner of the prize with the same index. */
export interface Winner {
  ticket: number;
  account: number;
}

export const WINNERS = defineList(
  defineRecord<Winner>({ ticket: U32, account: U32 }),
  MAX_WINNER_COUNT,
);

/** Stage of a draw. The beacon of `closingHeight + 1`, or a `previous_beacon` rule, decides the winners. */
export type DrawStatus =
  | { type: 'open' }
  | { type: 'closed'; closingHeight: number }
  | { type: 'settled'; closingHeight: number; winners: Winner[] }
  | { type: 'cancelled' }
  | { type: 'refunded'; closingHeight: number };

/** A Merkle tree, or a hash chain if the draw finished under protocol version 1. */
export type TicketListFormat = 'chain' | 'tree';

/** A draw as the state commits to it. */
export interface Draw {
  /** Account that escrowed the prizes, and that receives the ticket revenue. */
  creator: number;
  terms: DrawTerms;
  /** Number of tickets sold. */
  ticketCount: number;
  /** Number of entries in the ticket list. */
  purchaseCount: number;
  /** Commitment to the ticket list. */
  ticketListHash: Hex;
  status: DrawStatus;
  ticketListFormat: TicketListFormat;
  /** Height of the block that set `status`, or that took the draw over from protocol version 1. */
  statusHeight: number;
  /** Timestamp of the block that created the draw, or 0 if that has protocol version 1. */
  openTimeMs: number;
  /** Coins that reserve the ticket list. The creator gets them back when the draw finishes. */
  deposit: bigint;
  rules: DrawRule[];
}

export const DRAW = defineRecord<Draw>({
  creator: U32,
  terms: DRAW_TERMS,
  ticketCount: U32,
  purchaseCount: U32,
  ticketListHash: HASH,
  status: defineVariant<DrawStatus>({
    open: null,
    closed: defineRecord({ closingHeight: U53 }),
    settled: defineRecord({ closingHeight: U53, winners: WINNERS }),
    cancelled: null,
    refunded: defineRecord({ closingHeight: U53 }),
  }),
  ticketListFormat: defineEnum(['chain', 'tree']),
  statusHeight: U53,
  openTimeMs: U53,
  deposit: U64,
  // A relaunch can add `previous_beacon` to the creator's rules.
  rules: defineList(DRAW_RULE, MAX_RULE_COUNT + 1),
});
