/** The records of the ledger, and the outcomes of transactions. */

import {
  appendReservedFields,
  defineEnum,
  defineInteger,
  defineList,
  defineOptional,
  defineRecord,
  defineString,
  defineVariant,
  defineWrapper,
  ED25519_PUBLIC_KEY,
  HASH,
  type Hex,
  U32,
  U53,
  U64,
} from './codec.js';

/** Maximum length of an item or draw name, in UTF-8 bytes. */
export const MAX_NAME_BYTES = 128;
/** Maximum number of prizes in one draw. */
export const MAX_PRIZE_COUNT = 256;
/** A draw with this number of purchases is sold out. */
export const MAX_PURCHASE_COUNT = 10_000_000;

export const NAME = defineString(MAX_NAME_BYTES);
export const TICKET_COUNT = defineInteger(1, 2 ** 32 - 1);

/** An account. */
export interface Account {
  /** Key that signs the account's transactions. It never changes. */
  publicKey: Hex;
  /** Spendable coins. */
  balance: bigint;
}

export const ACCOUNT = appendReservedFields(
  defineRecord<Account>({ publicKey: ED25519_PUBLIC_KEY, balance: U64 }),
  1,
);

/** The holder of an item: an account, a draw that holds it in escrow as a prize, or nobody. */
export type Owner =
  { type: 'account'; id: number } | { type: 'draw'; id: number } | { type: 'burned' };

/** A game item. */
export interface Item {
  owner: Owner;
  /** Account that minted the item. */
  issuer: number;
  /** Asking price, if the item is listed. */
  price: bigint | null;
  /** Display name, which any user can choose. */
  name: string;
  /** A listing or a cancellation with a lower sequence number fails. */
  listingSequence: number;
}

const ID = defineWrapper('id', U53);

export const ITEM = appendReservedFields(
  defineRecord<Item>({
    owner: defineVariant<Owner>({ account: ID, draw: ID, burned: null }),
    issuer: U32,
    price: defineOptional(U64),
    name: NAME,
    listingSequence: U53,
  }),
  1,
);

export const BURNED_ITEM: Item = {
  owner: { type: 'burned' },
  issuer: 0,
  price: null,
  name: '',
  listingSequence: 0,
};

/** One prize of a draw. */
export type Prize = { type: 'coins'; amount: bigint } | { type: 'item'; id: number };

export const PRIZE = defineVariant<Prize>({ coins: defineWrapper('amount', U64), item: ID });

/** The rules of a draw, fixed at its creation. */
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
  prizes: defineList(PRIZE, MAX_PRIZE_COUNT, 1),
});

/** One entry of a ticket list. Tickets are numbered from 0 in order of purchase. */
export interface Purchase {
  buyer: number;
  ticketCount: number;
}

export const PURCHASE = defineRecord<Purchase>({ buyer: U32, ticketCount: U32 });

/** The winner of the prize with the same index. */
export interface Winner {
  ticket: number;
  account: number;
}

export const WINNERS = defineList(
  defineRecord<Winner>({ ticket: U32, account: U32 }),
  MAX_PRIZE_COUNT,
);

/** Stage of a draw. The beacon of `closingHeight + 1` decides the winners. */
export type DrawStatus =
  | { type: 'open' }
  | { type: 'closed'; closingHeight: number }
  | { type: 'settled'; closingHeight: number; winners: Winner[] }
  | { type: 'cancelled' };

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
}

export const DRAW = appendReservedFields(
  defineRecord<Draw>({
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
    }),
    ticketListFormat: defineEnum(['chain', 'tree']),
    statusHeight: U53,
    openTimeMs: U53,
    deposit: U64,
  }),
  1,
);

const FAILURES = [
  'insufficient_fee',
  'insufficient_balance',
  'unknown_account',
  'unknown_item',
  'unknown_draw',
  'not_item_owner',
  'item_not_listed',
  'price_mismatch',
  'draw_not_open',
  'sold_out',
  'close_time_passed',
  'not_draw_creator',
  'draw_has_tickets',
  'weak_public_key',
  'capacity_exceeded',
  'unknown_validator',
  'not_validator_owner',
  'invalid_bond_request',
  'key_already_registered',
  'already_leaving',
  'bond_locked',
  'already_withdrawn',
  'already_slashed',
  'evidence_expired',
  'invalid_evidence',
  'verification_limit_exceeded',
  'fee_below_price',
  'stale_listing',
  'state_full',
  'block_limit_exceeded',
] as const;

/** Reason that an included transaction had no effect beyond its fee. */
export type Failure = (typeof FAILURES)[number];

/** What an applied transaction created. */
export type Created =
  | { type: 'nothing' }
  | { type: 'account'; id: number }
  | { type: 'item'; id: number }
  | { type: 'draw'; id: number }
  | { type: 'tickets'; firstTicket: number }
  | { type: 'validator'; id: number };

/** The outcome of an included transaction. */
export type Outcome = { type: 'applied'; created: Created } | { type: 'failed'; failure: Failure };

const CREATED = defineVariant<Created>({
  nothing: null,
  account: ID,
  item: ID,
  draw: ID,
  tickets: defineRecord({ firstTicket: U32 }),
  validator: ID,
});

export const OUTCOME = defineVariant<Outcome>({
  applied: defineWrapper('created', CREATED),
  failed: defineWrapper('failure', defineEnum(FAILURES)),
});
