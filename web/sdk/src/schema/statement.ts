/** Account statements, and proofs of past balances. */

import { FormatError } from '../errors.js';
import { STATE_SUMMARY } from './chain.js';
import {
  type Codec,
  defineOpenEnum,
  defineList,
  defineOptional,
  defineRecord,
  HASH,
  type Hex,
  type Parser,
  U32,
  U53,
  U64,
} from './codec.js';
import { ACCOUNT_TABLE, defineLeafProof } from './proofs.js';
import { MEMO } from './transaction.js';

/** Maximum number of accounts in one request for balances. */
export const MAX_BALANCE_COUNT = 1000;

const BALANCE_CAUSES = [
  'genesis',
  'opening_balance',
  'fee',
  'transfer',
  'account_creation',
  'item_sale',
  'royalty',
  'ticket_purchase',
  'ticket_refund',
  'prize',
  'draw_escrow',
  'draw_deposit',
  'draw_revenue',
  'bond',
  'proposer_reward',
] as const;

/** Reason for a change of a balance. The first two carry the balance from before a statement. */
export type BalanceCause = (typeof BALANCE_CAUSES)[number] | 'other';

/** One change of an account's balance. */
export interface StatementRow {
  account: number;
  height: number;
  /** With `height`, it identifies the row on every node. */
  index: number;
  timestampMs: number;
  cause: BalanceCause;
  /** The whole change, including `fee`. A debit is negative. */
  amount: bigint;
  fee: bigint;
  /** The balance after the change. */
  balance: bigint;
  /** The account that paid or received the coins. */
  counterparty: number | null;
  item: number | null;
  draw: number | null;
  /** `null` for a change that the block itself made, such as a prize. */
  transactionId: Hex | null;
  memo: string | null;
}

const SIGNED_AMOUNT: Parser<bigint> = {
  parse(json) {
    if (typeof json === 'string' && /^-?\d{1,20}$/.test(json)) return BigInt(json);
    throw new FormatError('expected a signed decimal string');
  },
};

export const STATEMENT_ROW: Parser<StatementRow> = defineRecord<StatementRow>({
  account: U32,
  height: U53,
  index: U32,
  timestampMs: U53,
  cause: defineOpenEnum(BALANCE_CAUSES, 'other'),
  // A row is never encoded.
  amount: SIGNED_AMOUNT as Codec<bigint>,
  fee: U64,
  balance: U64,
  counterparty: defineOptional(U32),
  item: defineOptional(U53),
  draw: defineOptional(U53),
  transactionId: defineOptional(HASH),
  memo: defineOptional(MEMO),
});

export const BALANCES_RESPONSE = defineRecord({
  summary: STATE_SUMMARY,
  proofs: defineList(defineLeafProof(ACCOUNT_TABLE.leaf), MAX_BALANCE_COUNT),
});
