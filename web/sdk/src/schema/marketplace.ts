/** Entries of the lists that indexed nodes serve. They carry no proof. */

import {
  type Codec,
  defineEnum,
  defineOpenEnum,
  defineList,
  defineOptional,
  defineRecord,
  HASH,
  type Hex,
  mergeRecords,
  type Parser,
  U32,
  U53,
  U64,
} from './codec.js';
import { MAX_PRIZE_COUNT, PRIZE, type Prize } from './draw.js';
import { GROUP_OUTCOME, type GroupOutcome, OUTCOME, type Outcome } from './outcome.js';
import { TRANSACTION_BODY, type TransactionBody } from './transaction.js';

/** A record with its index. */
export type WithId<R> = { id: number } & R;

export function defineWithId<R>(record: Codec<R>): Codec<WithId<R>> {
  return mergeRecords(defineRecord({ id: U53 }), record);
}

/** Consecutive tickets that one transaction bought. */
export interface TicketEntry {
  draw: number;
  firstTicket: number;
  ticketCount: number;
  height: number;
  transactionId: Hex;
  /** `open` until the draw is settled or refunded. */
  result: 'open' | 'won' | 'lost' | 'refunded' | 'other';
  prizeCount: number;
  wonCoins: bigint;
  wonItems: number[];
}

export const TICKET_ENTRY = defineRecord<TicketEntry>({
  draw: U53,
  firstTicket: U32,
  ticketCount: U32,
  height: U53,
  transactionId: HASH,
  result: defineOpenEnum(['open', 'won', 'lost', 'refunded'], 'other'),
  prizeCount: U32,
  wonCoins: U64,
  wonItems: defineList(U53, MAX_PRIZE_COUNT),
});

/** A change of an item's owner. */
export interface TradeEntry {
  height: number;
  timestampMs: number;
  kind: 'sale' | 'transfer' | 'prize' | 'other';
  previousOwner: number;
  owner: number;
  /** In a sale: the price, and the part of it that went to the issuer. */
  price: bigint | null;
  royalty: bigint | null;
  /** The draw that awarded the item. */
  draw: number | null;
  transactionId: Hex | null;
}

export const TRADE_ENTRY = defineRecord<TradeEntry>({
  height: U53,
  timestampMs: U53,
  kind: defineOpenEnum(['sale', 'transfer', 'prize'], 'other'),
  previousOwner: U32,
  owner: U32,
  price: defineOptional(U64),
  royalty: defineOptional(U64),
  draw: defineOptional(U53),
  transactionId: defineOptional(HASH),
});

/** An included transaction. */
export interface TransactionEntry extends TransactionBody {
  id: Hex;
  height: number;
  outcome: Outcome;
  /** `null` in a block of protocol version 1. */
  fee: bigint | null;
  /** Present if the transaction has several operations, and reached the first. */
  group: GroupOutcome | null;
}

const INCLUSION = defineRecord({
  id: HASH,
  height: U53,
  outcome: OUTCOME,
  fee: defineOptional(U64),
  group: defineOptional(GROUP_OUTCOME),
});

export const TRANSACTION_ENTRY: Parser<TransactionEntry> = {
  parse: (json) => ({ ...INCLUSION.parse(json), ...TRANSACTION_BODY.parse(json) }),
};

/** A transaction that concerns an account, or a prize that it won. */
export type HistoryEntry =
  | ({ kind: 'transaction' } & TransactionEntry)
  | { kind: 'prize'; height: number; draw: number; ticket: number; prize: Prize };

const ENTRY_KIND = defineRecord({ kind: defineEnum(['transaction', 'prize']) });
const PRIZE_ENTRY = defineRecord({ height: U53, draw: U53, ticket: U32, prize: PRIZE });

export const HISTORY_ENTRY: Parser<HistoryEntry> = {
  parse(json) {
    const { kind } = ENTRY_KIND.parse(json);
    return kind === 'prize'
      ? { kind, ...PRIZE_ENTRY.parse(json) }
      : { kind, ...TRANSACTION_ENTRY.parse(json) };
  },
};
