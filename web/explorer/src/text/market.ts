/** Amounts of any asset, and the terms of listings and sales that have one. */

import type { Listing, TradeEntry } from '@dervanta/sdk';

import { formatCoins, formatCount, formatNumber, formatShare, formatTimestamp } from './format.js';

/** The explorer does not read an asset's decimals, so it shows the smallest units. */
export function formatAmount(asset: number, amount: bigint): string {
  if (asset === 0) return formatCoins(amount);
  return `${formatCount(amount, 'base unit')} of asset ${formatNumber(asset)}`;
}

export function describeListing({ asset, price, expiryTimeMs, commission }: Listing): string {
  const parts = [
    formatAmount(asset, price),
    commission &&
      `including a commission of ${formatShare(commission.sharePpm)} for account ${formatNumber(commission.recipient)}`,
    expiryTimeMs !== null && `until ${formatTimestamp(expiryTimeMs)}`,
  ];
  return parts.filter(Boolean).join(', ');
}

export function describePayment(payment: NonNullable<TradeEntry['payment']>): string {
  const shares = (['royalty', 'commission'] as const)
    .filter((name) => payment[name] > 0n)
    .map((name) => `a ${name} of ${formatAmount(payment.asset, payment[name])}`);
  const suffix = shares.length > 0 ? `, including ${shares.join(' and ')}` : '';
  return formatAmount(payment.asset, payment.price) + suffix;
}
