/** The records of the ledger, and the outcomes of transactions. */

import {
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

export const ACCOUNT = defineRecord<Account>({ publicKey: ED25519_PUBLIC_KEY, balance: U64 });

/** The holder of an item: an account, or a draw that holds it in escrow as a prize. */
export type Owner = { type: 'account'; id: number } | { type: 'draw'; id: number };

/** A game item. */
export interface Item {
  owner: Owner;
  /** Account that minted the item. */
  issuer: number;
  /** Asking price, if the item is listed. */
  price: bigint | null;
  /** Display name, which any user can choose. */
  name: string;
}

const ID = defineWrapper('id', U32);

export const ITEM = defineRecord<Item>({
  owner: defineVariant<Owner>({ account: ID, draw: ID }),
  issuer: U32,
  price: defineOptional(U64),
  name: NAME,
});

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
  /** Sales end after the first block with at least this timestamp. It can exceed 2^53. */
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

/** A draw as the state commits to it. */
export interface Draw {
  /** Account that escrowed the prizes, and that receives the ticket revenue. */
  creator: number;
  terms: DrawTerms;
  /** Number of tickets sold. */
  ticketCount: number;
  /** Number of entries in the ticket list. */
  purchaseCount: number;
  /** Head of the hash chain over the ticket list. */
  ticketListHash: Hex;
  status: DrawStatus;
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
  }),
});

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
