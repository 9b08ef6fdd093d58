/** What a transaction uses, and the fee for it. */

import { utf8ToBytes } from '@noble/hashes/utils.js';
import type { Prices } from '../schema/chain.js';
import { encodeValue, MAX_U64 } from '../schema/codec.js';
import { MAX_PURCHASE_COUNT } from '../schema/ledger.js';
import type { Operation } from '../schema/operation.js';
import { TRANSACTION_BODY, type TransactionBody } from '../schema/transaction.js';

/** The greatest distance from a block to the expiry of a transaction of format 1. */
export const FORMAT_1_EXPIRY_DISTANCE = 60;
const DEFAULT_VALIDITY_MS = 60_000;
const [MIN_DEFAULT_EXPIRY_DISTANCE, MAX_DEFAULT_EXPIRY_DISTANCE] = [12, 120];
/** Block space is sold in units of this size. */
const SPACE_UNIT_BYTES = 128;
/** The format byte and the signature. */
const ENVELOPE_BYTES = 65;
/** Sizes in the state, without names. */
const STATE_BYTES = { account: 48, item: 32, draw: 512, prize: 24, purchase: 10, replayEntry: 40 };
/** Factors by which the prices may rise before the default maximum fee is too low. */
const PRICE_MARGINS: Prices = { spaceUnit: 4n, stateByte: 2n };

/** The newest known block, with the prices of the next. */
export interface PriceContext {
  height: number;
  roundIntervalMs: number;
  prices: Prices;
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

/** Returns the cost of `body` in the block after that of `context`, whatever `body.maxFee` is. */
export function quoteBody(body: TransactionBody, context: PriceContext): Quote {
  const [{ operation }, { prices }] = [body, context];
  const maxPrices = {
    spaceUnit: PRICE_MARGINS.spaceUnit * prices.spaceUnit,
    stateByte: PRICE_MARGINS.stateByte * prices.stateByte,
  };
  const maxFee = computeFee({ ...body, maxFee: MAX_U64 }, { ...context, prices: maxPrices });
  const purchaseCount =
    operation.type === 'create_draw' ? Math.min(operation.ticketCap, MAX_PURCHASE_COUNT) : 0;
  const deposit = BigInt(STATE_BYTES.purchase * purchaseCount) * prices.stateByte;
  return { fee: computeFee({ ...body, maxFee }, context), maxFee, deposit };
}

function computeFee(
  body: TransactionBody,
  { height, roundIntervalMs, prices }: PriceContext,
): bigint {
  const sizeBytes = encodeValue(TRANSACTION_BODY, body).length + ENVELOPE_BYTES;
  const freeDistance = Math.max(
    Math.floor((getDefaultExpiryDistance(roundIntervalMs) * 5) / 4),
    FORMAT_1_EXPIRY_DISTANCE,
  );
  const replayBytes = body.expiry - (height + 1) > freeDistance ? STATE_BYTES.replayEntry : 0;
  const fee =
    BigInt(Math.ceil(sizeBytes / SPACE_UNIT_BYTES)) * prices.spaceUnit +
    BigInt(replayBytes + measureNewState(body.operation)) * prices.stateByte;
  return fee < MAX_U64 ? fee : MAX_U64;
}

function measureNewState(operation: Operation): number {
  switch (operation.type) {
    case 'create_account':
      return STATE_BYTES.account;
    case 'mint_item':
      return STATE_BYTES.item + utf8ToBytes(operation.name).length;
    case 'create_draw':
      return (
        STATE_BYTES.draw +
        utf8ToBytes(operation.name).length +
        STATE_BYTES.prize * operation.prizes.length
      );
    default:
      return 0;
  }
}
