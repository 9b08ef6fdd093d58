/** Construction of a transaction's body: its expiry, salt, preconditions and maximum fee. */

import { randomBytes } from '@noble/hashes/utils.js';
import { checkArgument, defineInteger } from '../schema/codec.js';
import { MEMO, type TransactionBody, type TransactionExtension } from '../schema/transaction.js';
import { getDefaultExpiryDistance, MAX_VALIDITY_MS, type PriceContext, quoteBody } from './fees.js';
import { checkPlan, checkSize } from './form.js';
import { packPlan, type Plan } from './group.js';
import {
  checkPreconditionForm,
  createMissingVersionError,
  createPreconditions,
  listMissingPreconditions,
  type PreconditionOptions,
} from './preconditions.js';

const SALT_MODULUS = 2 ** 53;
const VALIDITY_MS = defineInteger(1, MAX_VALIDITY_MS);
/** A chain with the default parameters. From height 0, any expiry that can be distant is. */
export const OFFLINE_CONTEXT = {
  height: 0,
  roundIntervalMs: 5000,
  prices: { spaceUnit: 1n, stateByte: 1n },
};

/**
 * Equal bodies are one transaction. All signers therefore share one counter, which cannot repeat;
 * its random start separates processes that share an account.
 */
let nextSalt = Number(new DataView(randomBytes(8).buffer).getBigUint64(0) % BigInt(SALT_MODULUS));

/** Settings of a new transaction. */
export interface BodyOptions extends PreconditionOptions {
  /** The highest fee. Default: the fee at 4 times the price of space and twice that of state. */
  maxFee?: bigint;
  /** Last height at which it may execute, at most a day ahead. Default: about a minute ahead. */
  expiry?: number;
  /** Sets `expiry` to the height this much time ahead, at most a day. */
  validForMs?: number;
  /**
   * Calls with this value and otherwise equal arguments execute once. It requires `expiry`, and the
   * default `maxFee` then follows the base prices. Default: unique.
   */
  salt?: number;
  /** Public text of at most 256 UTF-8 bytes. */
  memo?: string;
}

/** Returns the body that requests `plan` after the block of `context`. */
export function createBody(
  plan: Plan,
  context: PriceContext,
  options: BodyOptions,
): TransactionBody {
  const { height, roundIntervalMs } = context;
  const { sender, operation, group } = packPlan(plan);
  checkPlan(plan, group !== undefined, options.channel !== undefined);
  const extensions: TransactionExtension[] = [];
  if (options.memo !== undefined)
    extensions.push({ type: 'memo', text: checkArgument('memo', MEMO, options.memo) });
  if (group) extensions.push({ type: 'group', ...group });
  const preconditions = createPreconditions(sender, options);
  checkPreconditionForm(preconditions, [{ type: 'account', id: sender }]);
  const [missingKey] = listMissingPreconditions(plan.steps, group !== undefined, preconditions);
  if (missingKey) throw createMissingVersionError(missingKey);
  if (preconditions.length > 0) extensions.push({ type: 'preconditions', preconditions });
  if (plan.scopedKey) extensions.push({ type: 'scoped_key', ...plan.scopedKey });
  const expiry = options.expiry ?? height + getExpiryDistance(roundIntervalMs, options.validForMs);
  const body = { sender, expiry, salt: options.salt ?? generateSalt(), operation, extensions };
  // The quote encodes the body, which validates each field.
  const fixedPrices =
    options.salt === undefined ? undefined : (context.fixedPrices ?? context.prices);
  const { maxFee } = quoteBody(body, { ...context, fixedPrices });
  const completeBody = { ...body, maxFee: options.maxFee ?? maxFee };
  checkSize(completeBody);
  return completeBody;
}

function getExpiryDistance(roundIntervalMs: number, validForMs: number | undefined): number {
  if (validForMs === undefined) return getDefaultExpiryDistance(roundIntervalMs);
  return Math.max(
    Math.floor(checkArgument('validForMs', VALIDITY_MS, validForMs) / roundIntervalMs),
    1,
  );
}

function generateSalt(): number {
  return (nextSalt = (nextSalt + 1) % SALT_MODULUS);
}
