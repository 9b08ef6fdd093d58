/** What a transaction uses, and the fee for it. */

import { utf8ToBytes } from '@noble/hashes/utils.js';
import { countPrizes, filterRules } from '../draw.js';
import type { Prices } from '../schema/chain.js';
import { encodeValue, MAX_U64 } from '../schema/codec.js';
import { MAX_PURCHASE_COUNT } from '../schema/draw.js';
import type { Operation } from '../schema/operation.js';
import {
  findExtension,
  listPreconditions,
  TRANSACTION_BODY,
  type TransactionBody,
} from '../schema/transaction.js';
import { listSigners } from './group.js';

/** The greatest distance from a block to the expiry of a transaction of format 1. */
export const FORMAT_1_EXPIRY_DISTANCE = 60;
export const MAX_VALIDITY_MS = 24 * 3_600_000;
const DEFAULT_VALIDITY_MS = 60_000;
const [MIN_DEFAULT_EXPIRY_DISTANCE, MAX_DEFAULT_EXPIRY_DISTANCE] = [12, 120];
/** Block space is sold in units of this size. */
const SPACE_UNIT_BYTES = 128;
const SIGNATURE_BYTES = 64;
/** Sizes in the state, without names and URIs. */
const STATE_BYTES = {
  account: 48,
  key: 128,
  channel: 128,
  item: 32,
  collection: 256,
  draw: 512,
  prize: 24,
  rule: 64,
  purchase: 10,
  holding: 24,
  replayEntry: 40,
};
/** Factors by which the prices may rise before the default maximum fee is too low. */
const PRICE_MARGINS: Prices = { spaceUnit: 4n, stateByte: 2n };
const MAX_PRICE_MULTIPLIER = 65_536n;

/** The newest known block, with the prices of the next. */
export interface PriceContext {
  height: number;
  roundIntervalMs: number;
  prices: Prices;
  /** The price of a byte that a new draw reserves. Default: `prices.stateByte`. */
  depositBytePrice?: bigint;
  /** If set, the default maximum fee follows these prices, and covers a distant expiry at any height. */
  fixedPrices?: Prices;
}

/** What an operation costs, besides the amounts that it names. */
export interface Quote {
  /** The fee at the current prices. */
  fee: bigint;
  /** The default limit on the fee, which allows for rising prices. */
  maxFee: bigint;
  /** The coins that a new draw holds until it finishes. */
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
 * Returns the price of a reserved byte in a state of `stateBytes`. Unlike that of records, it counts
 * unused reservations. The defaults are the parameters of a chain with a genesis of version 1.
 */
export function computeDepositBytePrice(
  stateBytes: number,
  {
    stateBytePrice = 1n,
    maxStateBytes = 16n << 30n,
  }: { stateBytePrice?: bigint; maxStateBytes?: bigint },
): bigint {
  const freeBytes = maxStateBytes - BigInt(stateBytes);
  const multiplier = freeBytes > 0n ? maxStateBytes ** 2n / freeBytes ** 2n : MAX_PRICE_MULTIPLIER;
  return stateBytePrice * (multiplier < MAX_PRICE_MULTIPLIER ? multiplier : MAX_PRICE_MULTIPLIER);
}

/** Returns the cost of `body` in the block after that of `context`, whatever `body.maxFee` is. */
export function quoteBody(body: TransactionBody, context: PriceContext): Quote {
  const { prices, depositBytePrice = prices.stateByte, fixedPrices } = context;
  const maxPrices = {
    spaceUnit: PRICE_MARGINS.spaceUnit * (fixedPrices ?? prices).spaceUnit,
    stateByte: PRICE_MARGINS.stateByte * (fixedPrices ?? prices).stateByte,
  };
  const height = fixedPrices ? 0 : context.height;
  const maxFee = computeFee(
    { ...body, maxFee: MAX_U64 },
    { ...context, height, prices: maxPrices },
  );
  const deposit = BigInt(sumOverOperations(body, measureReservedState)) * depositBytePrice;
  return { fee: computeFee({ ...body, maxFee }, context), maxFee, deposit };
}

function computeFee(
  body: TransactionBody,
  { height, roundIntervalMs, prices }: PriceContext,
): bigint {
  const sizeBytes = measureTransaction(body) + measureGroupSurcharge(body);
  const freeDistance = Math.max(
    Math.floor((getDefaultExpiryDistance(roundIntervalMs) * 5) / 4),
    FORMAT_1_EXPIRY_DISTANCE,
  );
  const replayBytes = body.expiry - (height + 1) > freeDistance ? STATE_BYTES.replayEntry : 0;
  const fee =
    BigInt(Math.ceil(sizeBytes / SPACE_UNIT_BYTES)) * prices.spaceUnit +
    BigInt(replayBytes + measureNewChannels(body) + sumOverOperations(body, measureNewState)) *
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

function sumOverOperations(
  body: TransactionBody,
  measure: (operation: Operation) => number,
): number {
  const { operations = [] } = findExtension(body, 'group') ?? {};
  return operations.reduce(
    (sum, { operation }) => sum + measure(operation),
    measure(body.operation),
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
        STATE_BYTES.rule * rules.length
      );
    }
    default:
      return 0;
  }
}

/** Returns the size of the longest ticket list of a new draw. */
export function measureReservedState(operation: Operation): number {
  if (operation.type !== 'create_draw') return 0;
  const hasLimit = operation.rules?.some(({ type }) => type === 'account_limit');
  return (
    (STATE_BYTES.purchase + (hasLimit ? STATE_BYTES.holding : 0)) *
    Math.min(operation.ticketCap, MAX_PURCHASE_COUNT)
  );
}

function measureText(text: string): number {
  return utf8ToBytes(text).length;
}
