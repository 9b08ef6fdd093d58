/** Exact conversion between an amount in an asset's smallest units and its decimal text. */

import { FormatError } from './errors.js';
import { checkArgument, defineInteger, MAX_U64 } from './schema/codec.js';
import { MAX_DECIMALS } from './schema/market.js';

const DECIMALS = defineInteger(0, MAX_DECIMALS);

/** Returns `amount` with exactly `decimals` digits after the point: 1250n at 2 decimals is `12.50`. */
export function formatUnits(amount: bigint, decimals: number): string {
  if (checkArgument('decimals', DECIMALS, decimals) === 0) return String(amount);
  if (amount < 0n) return `-${formatUnits(-amount, decimals)}`;
  const digits = String(amount).padStart(decimals + 1, '0');
  return `${digits.slice(0, -decimals)}.${digits.slice(-decimals)}`;
}

/**
 * The inverse of {@link formatUnits} for an amount from 0. It refuses surplus zeros too,
 * because `250.000` is 250,000 in many countries.
 */
export function parseUnits(text: string, decimals: number): bigint {
  checkArgument('decimals', DECIMALS, decimals);
  const [match, integer = '', fraction = ''] =
    /^(\d{1,40})(?:\.(\d{1,40}))?$/.exec(text.trim()) ?? [];
  if (match === undefined || fraction.length > decimals) {
    throw new FormatError(
      decimals === 0
        ? 'expected a whole number, without a point or a separator'
        : `expected a number with at most ${decimals} digits after a decimal point`,
    );
  }
  const amount = BigInt(integer + fraction.padEnd(decimals, '0'));
  if (amount > MAX_U64) throw new FormatError(`expected at most ${formatUnits(MAX_U64, decimals)}`);
  return amount;
}
