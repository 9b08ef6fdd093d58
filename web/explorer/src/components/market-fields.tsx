/** The fields for an asset, an amount of it, an expiry and a commission, with their readers. */

import {
  type Client,
  COIN,
  type Commission,
  formatAddress,
  formatUnits,
  type Hex,
  parseUnits,
} from '@dervanta/sdk';

import { getAsset } from '../chain/assets.js';
import { useExplorer } from '../context.js';
import { formatCount } from '../text/format.js';
import { completeDecimal, parseInteger } from '../text/parse.js';
import { Field } from './form.js';
import {
  hasValue,
  MAX_U32,
  readAddress,
  readAmount,
  readCount,
  readShare,
  readText,
} from './form-values.js';

const ASSET_LABEL = 'Asset number';
export const DURATION_LABEL = 'Duration in hours';
const HOUR_MS = 3_600_000;
const MAX_DURATION_HOURS = 365 * 24;

export function AssetField({ defaultValue }: { defaultValue?: string }) {
  return (
    <Field
      label={ASSET_LABEL}
      hint="Optional. Its units replace the coins."
      defaultValue={defaultValue}
      isNumeric
    />
  );
}

/** An empty field is the coin. */
export function readAsset(values: FormData, label = ASSET_LABEL): number {
  return hasValue(values, label) ? readCount(values, label, 0, MAX_U32) : COIN;
}

/** Whether an amount may be 0. */
type AmountRange = 'non_negative' | 'positive';

/** Returns a decimal amount of `asset` in its smallest units. It fails instead of rounding. */
export async function readUnits(
  values: FormData,
  label: string,
  asset: number,
  range?: AmountRange,
): Promise<bigint> {
  const decimals = asset === COIN ? 0 : (await getAsset(asset)).terms.decimals;
  return readDecimal(values, label, decimals, range);
}

export function readDecimal(
  values: FormData,
  label: string,
  decimals: number,
  range: AmountRange = 'non_negative',
): bigint {
  const amount = decimals === 0 ? readAmount(values, label) : readFraction(values, label, decimals);
  if (amount === 0n && range === 'positive') throw new Error(`${label} must be above 0.`);
  return amount;
}

function readFraction(values: FormData, label: string, decimals: number): bigint {
  const text = completeDecimal(readText(values, label));
  // Many keyboards offer a comma as the decimal separator.
  if (/^[^.,]*,[^.,]*$/.test(text))
    throw new Error(`${label} is ambiguous. Omit the comma, or use a decimal point.`);
  try {
    return parseUnits(
      text.replace(/^[^.]+/, (digits) => String(parseInteger(digits) ?? digits)),
      decimals,
    );
  } catch (cause) {
    throw new Error(
      `${label} must be a number with at most ${formatCount(decimals, 'decimal')}, and below 2^64 base units.`,
      { cause },
    );
  }
}

export async function readExpiry(values: FormData, client: Client): Promise<number> {
  return (
    HOUR_MS * readCount(values, DURATION_LABEL, 1, MAX_DURATION_HOURS) +
    (await client.getChainTimeMs())
  );
}

export function CommissionFields({ commission }: { commission?: Commission | null }) {
  const { chainId } = useExplorer().client;
  return (
    <>
      <Field
        label="Commission address"
        hint="Optional: a marketplace that gets a share of the price."
        defaultValue={commission ? formatAddress(chainId, commission.recipient) : ''}
      />
      <Field
        label="Commission in percent"
        defaultValue={
          commission ? formatUnits(BigInt(commission.sharePpm), 4).replace(/\.?0+$/, '') : ''
        }
      />
    </>
  );
}

export function readCommission(values: FormData, chainId: Hex): Commission | null {
  const sharePpm = readShare(values, 'Commission in percent');
  if (sharePpm > 0)
    return { recipient: readAddress(values, 'Commission address', chainId), sharePpm };
  if (hasValue(values, 'Commission address'))
    throw new Error('Commission in percent must be above 0.');
  return null;
}
