/** The ledger's rules for market operations and scoped keys, in the order of its checks. */

import { getNextExpiryStatus } from '../expiry.js';
import { countUnsoldPlays, listProtectedOutcomes, sumStock } from '../prize-table.js';
import { coversItem, findListing } from '../sale.js';
import { MAX_SHARE_PPM } from '../schema/collection.js';
import type { Listing } from '../schema/listing.js';
import {
  COIN,
  MAX_LIVE_GRANT_COUNT,
  type OfferTarget,
  type PrizeTable,
  type TableTerms,
} from '../schema/market.js';
import type { MarketOperation } from '../schema/market-operation.js';
import { findRoot, MARKET_TABLES } from '../schema/market-proofs.js';
import type { Operation } from '../schema/operation.js';
import { STATE_BYTES } from './fees.js';
import { listIds } from './references.js';
import { getGrantUsage } from './scope.js';
import { type PrizeSource, Rejection, type SimulatedState } from './simulated-state.js';

type OperationOf<Type> = Extract<MarketOperation, { type: Type }>;

/** A record that `operation` creates gets `newId`. */
export function applyMarketOperation(
  state: SimulatedState,
  signer: number,
  operation: Exclude<MarketOperation, { type: 'buy_tickets' }>,
  newId: number,
): void {
  switch (operation.type) {
    case 'create_asset':
      state.records.asset.set(newId, { issuer: signer, terms: operation, supply: 0n });
      break;
    case 'mint_asset': {
      const { asset, amount, recipient } = operation;
      state.checkIssuance(signer, { kind: 'asset', id: asset }, amount);
      state.getRecord('account', recipient);
      state.getRecord('asset', asset).supply += amount;
      state.royaltyGuard.recordTransfer(recipient, amount);
      state.creditAsset(recipient, asset, amount);
      break;
    }
    case 'transfer_asset':
      checkAsset(state, operation.asset);
      state.transferAsset(signer, operation.recipient, operation.asset, operation.amount);
      break;
    case 'burn_asset':
      state.getRecord('asset', operation.asset).supply -= operation.amount;
      state.debitAsset(signer, operation.asset, operation.amount);
      break;
    case 'list_item':
      listItem(state, signer, operation);
      break;
    case 'buy_item':
      buyItem(state, signer, operation);
      break;
    case 'create_table':
      createTable(state, signer, operation, newId);
      break;
    case 'play':
      buyPlays(state, signer, operation);
      break;
    case 'close_table':
      if (state.getRecord('table', operation.table).creator !== signer)
        throw new Rejection(
          'not_table_creator',
          `account ${signer} did not create table ${operation.table}`,
        );
      getOpenTable(state, operation.table).status = 'closing';
      break;
    case 'create_offer': {
      const { asset, price, quantity } = operation;
      checkSaleTerms(state, operation, getTargetRoyaltyPpm(state, operation.target));
      state.debitAsset(signer, asset, price * BigInt(quantity));
      state.records.offer.set(newId, {
        bidder: signer,
        terms: operation,
        itemCount: Infinity,
        remainingQuantity: quantity,
      });
      break;
    }
    case 'accept_offer':
      acceptOffer(state, signer, operation);
      break;
    case 'cancel_offer': {
      const { bidder, terms, remainingQuantity } = state.getRecord('offer', operation.offer);
      if (bidder !== signer)
        throw new Rejection(
          'not_bidder',
          `account ${signer} did not make offer ${operation.offer}`,
        );
      state.creditAsset(bidder, terms.asset, terms.price * BigInt(remainingQuantity));
      // Other sellers can fill all but one item of an existing offer first.
      const amount = terms.price * BigInt(operation.offer < 0 ? 0 : remainingQuantity - 1);
      state.unboundCredits.push({ account: bidder, asset: terms.asset, amount });
      state.records.offer.delete(operation.offer);
      break;
    }
    case 'create_grant':
      createGrant(state, signer, operation);
      break;
    case 'revoke_grant':
      revokeGrant(state, signer, operation.grant);
      break;
    case 'revoke_all_grants':
      state.endGrants(signer);
      replaceGrantVersion(state, signer);
      break;
    default:
      operation satisfies never;
  }
}

function checkAsset(state: SimulatedState, asset: number): void {
  if (asset !== COIN) state.getRecord('asset', asset);
}

function checkExpiry(
  { block, nextTimestampMs }: SimulatedState,
  { expiryTimeMs }: Pick<Listing, 'expiryTimeMs'>,
): void {
  const status = getNextExpiryStatus(expiryTimeMs, block);
  if (status === 'unexpired') return;
  if (status === 'suspended')
    throw new Rejection(
      'sales_suspended',
      `expiryTimeMs ${expiryTimeMs ?? 0} has passed by the chain's unconfirmed time`,
    );
  throw new Rejection(
    'expiry_time_passed',
    `expiryTimeMs is ${expiryTimeMs ?? 0}; the next block's time is at least ${nextTimestampMs}`,
  );
}

function checkSaleTerms(state: SimulatedState, terms: Listing, royaltyPpm: number): void {
  checkAsset(state, terms.asset);
  checkExpiry(state, terms);
  if (!terms.commission) return;
  const { recipient, sharePpm } = terms.commission;
  state.getRecord('account', recipient);
  if (sharePpm + royaltyPpm <= MAX_SHARE_PPM) return;
  throw new Rejection(
    'commission_too_high',
    `sharePpm ${sharePpm} and royaltyPpm ${royaltyPpm} exceed ${MAX_SHARE_PPM}`,
  );
}

function listItem(state: SimulatedState, owner: number, operation: OperationOf<'list_item'>): void {
  const { asset, price, expiryTimeMs = null, commission = null } = operation;
  const item = state.getOwnedItem(owner, operation.item);
  checkSaleTerms(state, operation, state.getRoyaltyPpm(item, owner));
  if (!item.listing) state.meteredBytes += STATE_BYTES.listing;
  [item.price, item.listing] = [null, { asset, price, expiryTimeMs, commission }];
  state.listedItems.add(operation.item);
}

function buyItem(
  state: SimulatedState,
  buyer: number,
  { item, asset, price }: OperationOf<'buy_item'>,
): void {
  const listing = findListing(state.getItem(item));
  if (!listing) throw new Rejection('item_not_listed', `item ${item} is not for sale`);
  checkExpiry(state, listing);
  state.checkPayment(`the price of item ${item}`, [asset, price], [listing.asset, listing.price]);
  state.buyListing(item, buyer, listing);
}

/** Returns each distinct source of the prizes, with the most that one play takes from it. */
function listSources({ outcomes }: TableTerms) {
  const sources: (PrizeSource & { unitCount: bigint })[] = [];
  for (const { prize } of outcomes) {
    if (prize.type === 'nothing' || prize.type === 'item') continue;
    const source =
      prize.type === 'amount'
        ? { kind: 'asset' as const, id: prize.asset, unitCount: prize.amount }
        : { kind: 'collection' as const, id: prize.collection, unitCount: 1n };
    const known = sources.find(({ kind, id }) => kind === source.kind && id === source.id);
    if (!known) sources.push(source);
    else if (source.unitCount > known.unitCount) known.unitCount = source.unitCount;
  }
  return sources;
}

function createTable(state: SimulatedState, creator: number, terms: TableTerms, id: number): void {
  checkAsset(state, terms.asset);
  state.openHolding(creator, terms.asset);
  const stock = terms.kind === 'series' ? terms.outcomes : [];
  if (terms.kind === 'fixed_odds')
    for (const source of listSources(terms)) state.checkIssuance(creator, source, 0n);
  for (const { weight, prize } of stock) {
    if (prize.type === 'item') state.escrowItem(creator, prize.id, { type: 'table', id });
    else if (prize.type === 'edition')
      state.reserveSupply(creator, { kind: 'collection', id: prize.collection }, BigInt(weight));
    else if (prize.type === 'amount') {
      checkAsset(state, prize.asset);
      state.debitAsset(creator, prize.asset, prize.amount * BigInt(weight));
    }
  }
  if (terms.outcomes.some(({ prize }) => prize.type === 'amount'))
    state.royaltyGuard.recordAmountPrize(creator);
  state.records.table.set(id, {
    creator,
    terms,
    status: 'open',
    remainingCounts: stock.map(({ weight }) => weight),
    settledCount: 0,
    pendingCount: 0,
    previousBeacon: null,
  });
}

function getOpenTable(state: SimulatedState, id: number): PrizeTable {
  const table = state.getRecord('table', id);
  if (table.status === 'open') return table;
  throw new Rejection('table_not_open', `table ${id} is ${table.status}`);
}

function buyPlays(state: SimulatedState, player: number, operation: OperationOf<'play'>): void {
  const { table: id, count, asset, total, recipient, minStock } = operation;
  const table = getOpenTable(state, id);
  const { creator, terms } = table;
  if (count > countUnsoldPlays(table))
    throw new Rejection(
      'sold_out',
      `the stock of table ${id} is ${countUnsoldPlays(table)}, and the purchase needs ${count}`,
    );
  const stockCount = minStock ? sumStock(table, minStock) : 0;
  if (minStock && stockCount < minStock.count)
    throw new Rejection(
      'stock_below_minimum',
      `the stock of outcomes [${listProtectedOutcomes(table, minStock).join(', ')}] of table ${id} is ${stockCount}, below minStock ${minStock.count}`,
    );
  state.checkPayment(
    `the price of the plays of table ${id}`,
    [asset, total],
    [terms.asset, terms.price * BigInt(count)],
  );
  state.getRecord('account', recipient);
  state.debitAsset(player, asset, total);
  state.creditAsset(creator, asset, total);
  for (const source of listSources(terms)) {
    if (terms.kind === 'fixed_odds')
      state.reserveSupply(creator, source, source.unitCount * BigInt(count));
    if (source.kind === 'asset') state.openHolding(recipient, source.id);
  }
  if (terms.outcomes.some(({ prize }) => prize.type === 'edition'))
    state.meteredBytes += STATE_BYTES.item * count;
  table.pendingCount += count;
  if (id >= 0) state.escrowOwners.add(creator);
  state.plays.push({ recipient, table: id, count });
  state.royaltyGuard.recordEntry(creator, player, recipient, total);
  if (recipient !== player) state.royaltyGuard.recordPayment(recipient);
}

function getTargetRoyaltyPpm(state: SimulatedState, { type, id }: OfferTarget): number {
  const collection = type === 'collection' ? id : state.getItem(id).edition?.collection;
  return collection === undefined ? 0 : state.getRecord('collection', collection).terms.royaltyPpm;
}

function acceptOffer(
  state: SimulatedState,
  seller: number,
  operation: OperationOf<'accept_offer'>,
): void {
  const { offer: id, item, asset, proceeds } = operation;
  const offer = state.getRecord('offer', id);
  checkExpiry(state, offer.terms);
  // The IDs of new records fall with each step, so such an item is newer than the offer.
  const isNewer = item < Math.min(id, 0);
  if (!coversItem(offer, item, state.getOwnedItem(seller, item)) || isNewer)
    throw new Rejection('item_not_covered', `offer ${id} does not buy item ${item}`);
  const shares = state.sellItem(item, offer.bidder, offer.terms, true);
  state.checkPayment(
    `what offer ${id} pays the seller`,
    [asset, proceeds],
    [offer.terms.asset, shares.proceeds],
  );
  if (id >= 0) state.escrowOwners.add(offer.bidder);
  if (--offer.remainingQuantity === 0) state.records.offer.delete(id);
}

function createGrant(
  state: SimulatedState,
  account: number,
  terms: OperationOf<'create_grant'>,
): void {
  const status = state.openGrantStatus(account);
  if (status.version !== terms.version)
    throw new Rejection(
      'version_conflict',
      `the grants of account ${account} have changed since version ${terms.version}`,
    );
  checkExpiry(state, terms);
  for (const counterparty of terms.counterparties) state.getRecord('account', counterparty);
  if (status.liveCount++ >= MAX_LIVE_GRANT_COUNT)
    throw new Rejection(
      'grant_limit_exceeded',
      `account ${account} has ${MAX_LIVE_GRANT_COUNT} grants already`,
    );
}

function revokeGrant(state: SimulatedState, account: number, id: number): void {
  const grant = state.records.grant.get(id);
  const isAssigned = id < (findRoot(state.block, MARKET_TABLES.grant)?.leafCount ?? 0);
  if (grant ? grant.account !== account : !isAssigned)
    throw new Rejection('unknown_grant', `account ${account} has no grant ${id}`);
  const status = replaceGrantVersion(state, account);
  if (grant && id >= status.minGrant) status.liveCount--;
}

/** The new version depends on the block's beacon, so no later step can state it. */
function replaceGrantVersion(state: SimulatedState, account: number) {
  return Object.assign(state.openGrantStatus(account), { version: -1n });
}

/** Checks `operation` against the grant `id`, and debits its budget. */
export function useGrant(state: SimulatedState, id: number, operation: Operation): void {
  const { account, terms } = state.getRecord('grant', id);
  const usage = getGrantUsage(operation, account);
  if (!usage || !terms.permissions.includes(usage.permission))
    throw new Rejection('not_permitted', `grant ${id} does not permit ${operation.type}`);
  const { item, draw, table } = state.records;
  for (const entry of listIds(operation)) {
    const recordId = entry.id as number;
    let counterparty: number | undefined;
    if (entry.kind === 'account' && usage.permission.startsWith('transfer'))
      counterparty = recordId;
    if (entry.kind === 'item' && item.get(recordId)?.owner.type !== 'burned')
      counterparty = item.get(recordId)?.issuer;
    if (entry.kind === 'draw') counterparty = draw.get(recordId)?.creator;
    if (entry.kind === 'table') counterparty = table.get(recordId)?.creator;
    if (counterparty !== undefined && !terms.counterparties.includes(counterparty))
      throw new Rejection(
        'not_permitted',
        `account ${counterparty} is not among the counterparties of grant ${id}`,
      );
  }
  state.debitBudget(id, usage);
}
