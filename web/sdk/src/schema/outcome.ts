/** The outcomes of transactions. */

import {
  defineEnum,
  defineList,
  defineRecord,
  defineVariant,
  defineWrapper,
  U32,
  U53,
  U8,
} from './codec.js';
import { ID } from './ledger.js';
import { MAX_GROUP_LENGTH } from './transaction.js';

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
  'recovery_key_required',
  'unknown_collection',
  'not_collection_issuer',
  'supply_cap_exceeded',
  'royalty_bypassed',
  'admission_key_required',
  'account_limit_exceeded',
  'version_conflict',
  'precondition_required',
  'channel_number_used',
  'channel_number_early',
  'sales_suspended',
  'key_change_limit_exceeded',
  'unknown_asset',
  'not_asset_issuer',
  'asset_mismatch',
  'unknown_table',
  'table_not_open',
  'not_table_creator',
  'stock_below_minimum',
  'expiry_time_passed',
  'commission_too_high',
  'unknown_offer',
  'not_bidder',
  'item_not_covered',
  'unknown_grant',
  'grant_limit_exceeded',
  'not_permitted',
  'budget_exceeded',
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
  | { type: 'validator'; id: number }
  | { type: 'collection'; id: number }
  | { type: 'items'; firstItem: number }
  | { type: 'asset'; id: number }
  | { type: 'table'; id: number }
  | { type: 'plays'; playIndex: number }
  | { type: 'offer'; id: number }
  | { type: 'grant'; id: number };

/** The outcome of an included transaction. */
export type Outcome = { type: 'applied'; created: Created } | { type: 'failed'; failure: Failure };

const CREATED = defineVariant<Created>({
  nothing: null,
  account: ID,
  item: ID,
  draw: ID,
  tickets: defineRecord({ firstTicket: U32 }),
  validator: ID,
  collection: ID,
  items: defineRecord({ firstItem: U53 }),
  asset: ID,
  table: ID,
  plays: defineRecord({ playIndex: U32 }),
  offer: ID,
  grant: ID,
});

export const OUTCOME = defineVariant<Outcome>({
  applied: defineWrapper('created', CREATED),
  failed: defineWrapper('failure', defineEnum(FAILURES)),
});

/** What each operation of a group created, or the index of the one that failed. */
export type GroupOutcome =
  { type: 'applied'; created: Created[] } | { type: 'failed'; operationIndex: number };

export const GROUP_OUTCOME = defineVariant<GroupOutcome>({
  applied: defineWrapper('created', defineList(CREATED, MAX_GROUP_LENGTH)),
  failed: defineRecord({ operationIndex: U8 }),
});
