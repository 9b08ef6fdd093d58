/** Why a transaction has failed, or would fail, in a player's terms. */

import type { Failure, PredictedFailure } from '@dervanta/sdk';

import { formatIdentifier } from './format.js';
import { sanitizeMessage } from './sanitize.js';

/** The failures of a player's operations. The others concern validators, and appear by name. */
const REASON_BY_FAILURE: Partial<Record<Failure, string>> = {
  insufficient_fee: 'The balance does not cover the fee',
  insufficient_balance: 'The balance is too low',
  unknown_account: 'The account does not exist',
  unknown_item: 'The item does not exist',
  unknown_draw: 'The draw does not exist',
  not_item_owner: 'The account that offers the item does not own it',
  item_not_listed: 'The item is not for sale',
  price_mismatch: 'The asking price has changed',
  draw_not_open: 'The draw is not open',
  sold_out: 'Too few tickets or plays remain',
  close_time_passed: 'The closing time has passed',
  not_draw_creator: 'The sender did not create the draw',
  draw_has_tickets: 'The draw has already sold a ticket',
  weak_public_key: 'The key is invalid, or the account replaced it within the last day',
  fee_below_price: 'The price of the block exceeded the maximum fee',
  stale_listing: 'A newer listing or cancellation of the item is already final',
  state_full: 'The ledger has no space for a new record',
  block_limit_exceeded: 'The block had reached its limit of such operations',
  recovery_key_required: 'The account’s recovery key has not signed since its last use',
  unknown_collection: 'The collection does not exist',
  not_collection_issuer: 'The sender is not the issuer of the collection',
  supply_cap_exceeded: 'The collection or asset would exceed its maximum supply',
  royalty_bypassed: 'An item with a royalty can be exchanged for coins only in a sale',
  admission_key_required: 'The promoter has not approved the purchase',
  account_limit_exceeded: 'The account would exceed the draw’s ticket limit',
  version_conflict: 'The record changed after this was signed',
  precondition_required: 'The transaction does not state the version of a record that it changes',
  channel_number_used: 'The channel has already applied this number',
  channel_number_early: 'The channel has not applied all lower numbers yet',
  key_change_limit_exceeded: 'The account has reached its daily limit of key changes',
  sales_suspended: 'The chain’s time is past the close or the expiry, but is not confirmed yet',
  unknown_asset: 'The asset does not exist',
  not_asset_issuer: 'The sender is not the issuer of the asset',
  asset_mismatch: 'The price is in another asset',
  unknown_table: 'The prize table does not exist',
  table_not_open: 'The prize table is no longer open',
  not_table_creator: 'The sender did not create the prize table',
  stock_below_minimum: 'Somebody has won a top prize since its odds were shown',
  expiry_time_passed: 'The listing or offer has expired',
  commission_too_high: 'The royalty and the commission exceed the price',
  unknown_offer: 'The offer does not exist, or is filled or refunded',
  not_bidder: 'The sender did not create the offer',
  item_not_covered: 'The offer does not buy this item',
  unknown_grant: 'The sender has no such grant',
  grant_limit_exceeded: 'The account has the maximum number of grants',
  not_permitted: 'The grant does not permit this operation',
  budget_exceeded: 'The operation exceeds a budget of the grant',
};

/** The predictions whose own messages name a program's parameters. */
const REASON_BY_PREDICTION: Partial<Record<PredictedFailure['code'], string>> = {
  commission_too_high: REASON_BY_FAILURE.commission_too_high,
  stock_below_minimum: REASON_BY_FAILURE.stock_below_minimum,
  sales_suspended: REASON_BY_FAILURE.sales_suspended,
  expiry_time_passed: 'The listing, offer or grant has expired',
  close_time_passed: REASON_BY_FAILURE.close_time_passed,
  key_change_limit_exceeded: REASON_BY_FAILURE.key_change_limit_exceeded,
  royalty_bypassed: REASON_BY_FAILURE.royalty_bypassed,
  fee_below_price: 'The fee is above its maximum',
  fee_too_low: 'The fee is above its maximum',
  expiry_too_far: 'It stays valid for longer than a day',
  draw_closed: 'Ticket sales have ended',
};

export function describeFailure(failure: Failure): string {
  return REASON_BY_FAILURE[failure] ?? formatIdentifier(failure);
}

/** Returns one sentence. */
export function describePrediction({ code, message }: PredictedFailure): string {
  return sanitizeMessage(REASON_BY_PREDICTION[code] ?? message);
}
