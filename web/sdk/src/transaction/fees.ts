/** What a transaction uses, and the fee for it. */

import { utf8ToBytes } from '@noble/hashes/utils.js';
import { countPrizes, filterRules } from '../draw.js';
import type { Prices } from '../schema/chain.js';
import { encodeValue, MAX_U64 } from '../schema/codec.js';
import type { DrawRule } from '../schema/draw.js';
import { COIN, MAX_PRIZE_SOURCE_COUNT } from '../schema/market.js';
import { isMarketOperation } from '../schema/market-operation.js';
import type { Operation } from '../schema/operation.js';
import {
  findExtension,
  listPreconditions,
  TRANSACTION_BODY,
  type TransactionBody,
} from '../schema/transaction.js';
import { describeBody, listSigners } from './group.js';
import type { KnownTables } from './known-tables.js';
import { countSettlements } from './market-form.js';
import { isReference } from './references.js';

/** The greatest distance from a block to the expiry of a transaction of format 1. */
export const FORMAT_1_EXPIRY_DISTANCE = 60;
export const MAX_VALIDITY_MS = 24 * 3_600_000;
const DEFAULT_VALIDITY_MS = 60_000;
const [MIN_DEFAULT_EXPIRY_DISTANCE, MAX_DEFAULT_EXPIRY_DISTANCE] = [12, 120];
/** Block space is sold in units of this size. */
const SPACE_UNIT_BYTES = 128;
const SIGNATURE_BYTES = 64;
/** The weights of a purchase of plays, and of the settlement of each play. */
const [PLAY_PURCHASE_BYTES, SETTLEMENT_BYTES] = [256, 128];
/** Sizes in the state, without names and URIs. */
export const STATE_BYTES = {
  account: 48,
  key: 128,
  channel: 128,
  item: 32,
  collection: 256,
  draw: 512,
  prize: 24,
  rule: 64,
  purchase: 10,
  buyer: 24,
  replayEntry: 40,
  asset: 256,
  holding: 64,
  listing: 24,
  table: 512,
  outcome: 64,
  offer: 192,
  grant: 256,
  budget: 24,
  counterparty: 4,
  grantStatus: 128,
};
/** Factors by which the prices may rise before the default maximum fee is too low. */
const PRICE_MARGINS: Prices = { spaceUnit: 4n, stateByte: 2n };

/** The newest known block, with the prices of the next. */
export interface PriceContext {
  height: number;
  roundIntervalMs: number;
  prices: Prices;
  /** Whether the item prizes after the first are free, which only a fixed maximum fee assumes. */
  omitsPrizeSurcharge?: boolean;
  /**
   * If set, the default maximum fee follows these prices, and covers a distant expiry at any height. It
   * is part of the ID that a repeated call must reproduce, so no release may change its formula.
   */
  fixedPrices?: Prices;
  /** The play of any other table has the maximum fee of the most expensive one. */
  knownTables?: KnownTables;
}

type DrawRules = ReadonlyMap<number, { rules: readonly DrawRule[] }>;

/** What an operation costs, besides the amounts that it names. */
export interface Quote {
  /** The fee at the current prices. */
  fee: bigint;
  /** The default limit on the fee, which allows for rising prices. */
  maxFee: bigint;
  /** Always 0, since a draw needs no deposit from protocol version 4. */
  deposit: bigint;
}

/** Returns the distance from a final height to the default expiry: about a minute. */
export function getDefaultExpiryDistance(roundIntervalMs: number): number {
  const roundCount = Math.ceil(DEFAULT_VALIDITY_MS / roundIntervalMs);
  return Math.min(Math.max(roundCount, MIN_DEFAULT_EXPIRY_DISTANCE), MAX_DEFAULT_EXPIRY_DISTANCE);
}

/** Returns the greatest distance from a block to an expiry of format 2. */
export function getMaxExpiryDistance(roundIntervalMs: number): number {
  return Math.max(Math.ceil(MAX_VALIDITY_MS / roundIntervalMs), FORMAT_1_EXPIRY_DISTANCE);
}

/**
 * Returns the cost of `body` in the block after that of `context`, whatever `body.maxFee` is.
 * `draws` has the existing draws of its purchases. Without it, `fee` is an upper bound.
 * `fee` includes `meteredBytes` of records that depend on the state, and `maxFee` the most there can be.
 */
export function quoteBody(
  body: TransactionBody,
  context: PriceContext,
  draws?: DrawRules,
  meteredBytes = 0,
): Quote {
  const maxFee = context.fixedPrices
    ? computeFixedMaxFee(body, context.roundIntervalMs, context.fixedPrices)
    : computeFee(
        { ...body, maxFee: MAX_U64 },
        { ...context, prices: addPriceMargins(context.prices) },
        getMaxMeteredBytes(body, context.knownTables),
      );
  return {
    fee: computeFee({ ...body, maxFee }, context, meteredBytes, draws),
    maxFee,
    deposit: 0n,
  };
}

function addPriceMargins({ spaceUnit, stateByte }: Prices): Prices {
  return {
    spaceUnit: PRICE_MARGINS.spaceUnit * spaceUnit,
    stateByte: PRICE_MARGINS.stateByte * stateByte,
  };
}

/** It omits the surcharge of item prizes, unless it would then miss the base fee. */
function computeFixedMaxFee(body: TransactionBody, roundIntervalMs: number, basePrices: Prices) {
  const computeLimit = (prices: Prices, omitsPrizeSurcharge = false) =>
    computeFee(
      { ...body, maxFee: MAX_U64 },
      { height: 0, roundIntervalMs, prices, omitsPrizeSurcharge },
      sumOverOperations(body, measureMeteredLimit),
    );
  const maxFee = computeLimit(addPriceMargins(basePrices), true);
  return maxFee >= computeLimit(basePrices) ? maxFee : computeLimit(addPriceMargins(basePrices));
}

function computeFee(
  body: TransactionBody,
  { height, roundIntervalMs, prices, omitsPrizeSurcharge }: PriceContext,
  meteredBytes: number,
  draws?: DrawRules,
): bigint {
  const sizeBytes =
    measureTransaction(body) +
    measureGroupSurcharge(body) +
    (omitsPrizeSurcharge ? 0 : measurePrizeSurcharge(body)) +
    sumOverOperations(body, measureSettlement);
  const freeDistance = Math.max(
    Math.floor((getDefaultExpiryDistance(roundIntervalMs) * 5) / 4),
    FORMAT_1_EXPIRY_DISTANCE,
  );
  const replayBytes = body.expiry - (height + 1) > freeDistance ? STATE_BYTES.replayEntry : 0;
  const fee =
    BigInt(Math.ceil(sizeBytes / SPACE_UNIT_BYTES)) * prices.spaceUnit +
    BigInt(
      replayBytes +
        meteredBytes +
        measureNewChannels(body) +
        measureTickets(body, draws) +
        sumOverOperations(body, measureNewState),
    ) *
      prices.stateByte;
  return fee < MAX_U64 ? fee : MAX_U64;
}

/** Returns the size of `body` with its format byte and all its signatures. */
export function measureTransaction(body: TransactionBody): number {
  return (
    1 + encodeValue(TRANSACTION_BODY, body).length + SIGNATURE_BYTES * listSigners(body).length
  );
}

/** Returns the bytes with which each further operation and signature costs a unit of space. */
function measureGroupSurcharge(body: TransactionBody): number {
  const { operations = [], cosigners = [] } = findExtension(body, 'group') ?? {};
  return (
    SPACE_UNIT_BYTES * operations.length + (SPACE_UNIT_BYTES - SIGNATURE_BYTES) * cosigners.length
  );
}

/** Returns the bytes with which each item prize after the first costs a unit of space. */
function measurePrizeSurcharge(body: TransactionBody): number {
  const prizeCount = sumOverOperations(body, (operation) => {
    if (operation.type === 'create_draw')
      return operation.prizes.filter(({ type }) => type === 'item').length;
    return operation.type === 'create_table'
      ? operation.outcomes.filter(({ prize }) => prize.type === 'item').length
      : 0;
  });
  return SPACE_UNIT_BYTES * Math.max(prizeCount - 1, 0);
}

function sumOverOperations(
  body: TransactionBody,
  measure: (operation: Operation, referenceMask: number) => number,
): number {
  const { operations = [] } = findExtension(body, 'group') ?? {};
  return operations.reduce(
    (sum, { operation, referenceMask }) => sum + measure(operation, referenceMask),
    measure(body.operation, 0),
  );
}

function measureNewChannels(body: TransactionBody): number {
  const firstUses = listPreconditions(body).filter(
    (entry) => entry.type === 'channel' && entry.number === 0,
  );
  return STATE_BYTES.channel * firstUses.length;
}

function measureNewState(operation: Operation): number {
  switch (operation.type) {
    case 'create_account':
      return STATE_BYTES.account;
    case 'change_key':
    case 'set_recovery_key':
      return STATE_BYTES.key;
    case 'mint_item':
      return STATE_BYTES.item + measureText(operation.name);
    case 'mint_editions':
      return STATE_BYTES.item * operation.count;
    case 'create_collection':
      return STATE_BYTES.collection + measureText(operation.name + operation.metadata.uri);
    case 'create_draw': {
      const { name, prizes, rules = [] } = operation;
      const [document] = filterRules(rules, 'document');
      return (
        STATE_BYTES.draw +
        measureText(name + (document?.uri ?? '')) +
        STATE_BYTES.prize * countPrizes(prizes, rules) +
        STATE_BYTES.holding * prizes.filter(({ type }) => type === 'asset').length +
        STATE_BYTES.rule * rules.length
      );
    }
    case 'create_asset':
      return STATE_BYTES.asset + measureText(operation.name);
    case 'create_table':
      return (
        STATE_BYTES.table +
        measureText(operation.name) +
        STATE_BYTES.outcome * operation.outcomes.length
      );
    case 'create_offer':
      return STATE_BYTES.offer;
    case 'create_grant':
      return (
        STATE_BYTES.grant +
        STATE_BYTES.budget * operation.budgets.length +
        STATE_BYTES.counterparty * operation.counterparties.length
      );
    default:
      return 0;
  }
}

function measureSettlement(operation: Operation): number {
  return (
    (operation.type === 'play' ? PLAY_PURCHASE_BYTES : 0) +
    SETTLEMENT_BYTES * countSettlements(operation)
  );
}

/** Returns an upper bound on the size of the records that `body` creates only in some states. */
export function getMaxMeteredBytes(body: TransactionBody, knownTables?: KnownTables): number {
  return sumOverOperations(body, (operation, referenceMask) => {
    // A reference can have the value of the coin or of a known table.
    if (referenceMask !== 0 || !isMarketOperation(operation)) return measureMeteredLimit(operation);
    const isSale = operation.type === 'buy_item' || operation.type === 'accept_offer';
    if (isSale && operation.asset === COIN) return 0;
    const records = operation.type === 'play' && knownTables?.findPlayRecords(operation.table);
    if (!records) return measureMeteredLimit(operation);
    return (
      records.holdingCount * STATE_BYTES.holding +
      (records.hasEdition ? STATE_BYTES.item * operation.count : 0)
    );
  });
}

/** Returns that bound for `operation` with any asset and any table. */
function measureMeteredLimit(operation: Operation): number {
  const { holding, listing, item, grantStatus } = STATE_BYTES;
  if (operation.type === 'create_draw')
    return holding * filterRules(operation.rules ?? [], 'asset').length;
  if (!isMarketOperation(operation)) return 0;
  switch (operation.type) {
    case 'mint_asset':
    case 'transfer_asset':
    case 'buy_tickets':
    case 'create_table':
      return holding;
    case 'list_item':
      return listing;
    case 'buy_item':
    case 'accept_offer':
      // The seller, the issuer and the recipient of the commission.
      return 3 * holding;
    case 'play':
      return MAX_PRIZE_SOURCE_COUNT * holding + item * operation.count;
    case 'create_grant':
    case 'revoke_grant':
    case 'revoke_all_grants':
      return grantStatus;
    case 'create_asset':
    case 'burn_asset':
    case 'close_table':
    case 'create_offer':
    case 'cancel_offer':
      return 0;
  }
}

/** Returns the size of the entries that the purchases of `body` add to ticket lists. */
function measureTickets(body: TransactionBody, draws?: DrawRules): number {
  const { purchase, buyer } = STATE_BYTES;
  if (!draws)
    return sumOverOperations(body, ({ type }) => (type === 'buy_tickets' ? purchase + buyer : 0));
  const operations = describeBody(body).steps.map(({ operation }) => operation);
  const newRules = operations.flatMap((operation) =>
    operation.type === 'create_draw' ? (operation.rules ?? []) : [],
  );
  return operations.reduce((sum, operation) => {
    if (operation.type !== 'buy_tickets') return sum;
    const draw = isReference(operation.draw) ? undefined : draws.get(operation.draw);
    const hasLimit = (draw?.rules ?? newRules).some(({ type }) => type === 'account_limit');
    return sum + purchase + (hasLimit ? buyer : 0);
  }, 0);
}

function measureText(text: string): number {
  return utf8ToBytes(text).length;
}
