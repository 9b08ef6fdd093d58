/** Entries of the lists that indexed nodes serve. They carry no proof. */

import { PRIZE_ENTRY, type PrizeEntry } from './api.js';
import {
  type Codec,
  defineEnum,
  defineOptional,
  defineRecord,
  HASH,
  type Hex,
  isUnknownName,
  mergeRecords,
  type Parser,
  U53,
  U64,
} from './codec.js';
import { PRIZE, type Prize } from './draw.js';
import { GROUP_OUTCOME, type GroupOutcome, OUTCOME, type Outcome } from './outcome.js';
import { TRANSACTION_BODY, type TransactionBody } from './transaction.js';

/** A record with its index. */
export type WithId<R> = { id: number } & R;

export function defineWithId<R>(record: Codec<R>): Codec<WithId<R>> {
  return mergeRecords(defineRecord({ id: U53 }), record);
}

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

/** An entry with a kind, an operation or an outcome that a later release has added. */
export interface OtherEntry {
  kind: 'other';
  height: number;
  id: Hex | null;
}

/** A transaction in a block's list or in an event. */
export type BlockEntry = ({ kind: 'transaction' } & TransactionEntry) | OtherEntry;

/** A prize that nobody won, and that a block returned to the creator of its draw or table. */
export interface ReturnEntry {
  height: number;
  draw: number | null;
  table: number | null;
  prize: Prize;
}

/** A transaction that concerns an account, a prize that it won, or its own prize that it got back. */
export type HistoryEntry =
  BlockEntry | ({ kind: 'prize' } & PrizeEntry) | ({ kind: 'return' } & ReturnEntry);

const RETURN_ENTRY = defineRecord<ReturnEntry>({
  height: U53,
  draw: defineOptional(U53),
  table: defineOptional(U53),
  prize: PRIZE,
});
const ENTRY_KIND = defineRecord({ kind: defineEnum(['transaction', 'prize', 'return']) });
const OTHER_ENTRY = defineRecord({ height: U53, id: defineOptional(HASH) });

function defineOpenEntry<T>(parse: Parser<T>['parse']): Parser<T | OtherEntry> {
  return {
    parse(json) {
      try {
        return parse(json);
      } catch (error) {
        if (!isUnknownName(error)) throw error;
        return { kind: 'other', ...OTHER_ENTRY.parse(json) };
      }
    },
  };
}

export const BLOCK_ENTRY = defineOpenEntry<BlockEntry>((json) => ({
  kind: 'transaction',
  ...TRANSACTION_ENTRY.parse(json),
}));

export const HISTORY_ENTRY = defineOpenEntry<HistoryEntry>((json) => {
  const { kind } = ENTRY_KIND.parse(json);
  if (kind === 'return') return { kind, ...RETURN_ENTRY.parse(json) };
  return kind === 'prize' ? { kind, ...PRIZE_ENTRY.parse(json) } : BLOCK_ENTRY.parse(json);
});
