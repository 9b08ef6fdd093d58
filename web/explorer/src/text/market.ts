/** Amounts of any asset, and the terms of listings, sales and grants. */

import {
  type Budget,
  COIN,
  formatUnits,
  type GrantTerms,
  type PriceShares,
  type Reference,
  type TradeEntry,
} from '@dervanta/sdk';

import { findAsset } from '../chain/assets.js';
import { formatCoins, formatCount, formatNumber, formatShare, formatTimestamp } from './format.js';
import { sanitizeName } from './sanitize.js';

type Id = number | Reference;

interface SaleTerms {
  asset?: Id;
  price: bigint;
  expiryTimeMs?: number | null;
  commission?: { recipient: Id; sharePpm: number } | null;
}

function formatRecord(noun: string, id: Id): string {
  return typeof id === 'number'
    ? `${noun} ${formatNumber(id)}`
    : `the ${noun} from step ${id.createdBy + 1}`;
}

/** Formats `amount` exactly, with thousands separators. */
export function formatDecimal(amount: bigint, decimals: number): string {
  return formatUnits(amount, decimals).replace(/\d+/, (digits) => formatNumber(BigInt(digits)));
}

/** Names are not unique, so the ID and the issuer follow. The isolate characters replace `<bdi>`. */
export function formatAsset(asset: number): string {
  if (asset === COIN) return 'coins';
  const [identity, id] = [findAsset(asset), formatRecord('asset', asset)];
  return identity
    ? `“\u2068${sanitizeName(identity.terms.name)}\u2069” (${id} by ${formatRecord('account', identity.issuer)})`
    : id;
}

/** Until the asset's decimals are verified, it shows the smallest units. */
export function formatAmount(asset: Id, amount: bigint): string {
  if (asset === COIN) return formatCoins(amount);
  const identity = typeof asset === 'number' && findAsset(asset);
  if (!identity) return `${formatCount(amount, 'base unit')} of ${formatRecord('asset', asset)}`;
  return `${formatDecimal(amount, identity.terms.decimals)} ${formatAsset(asset)}`;
}

export function describeListing({
  asset = COIN,
  price,
  expiryTimeMs,
  commission,
}: SaleTerms): string {
  const parts = [
    formatAmount(asset, price),
    commission &&
      `including a commission of ${formatShare(commission.sharePpm)} for ${formatRecord('account', commission.recipient)}`,
    typeof expiryTimeMs === 'number' && `until ${formatTimestamp(expiryTimeMs)}`,
  ];
  return parts.filter(Boolean).join(', ');
}

/** Returns the royalty and the commission, or the empty string if both are 0. */
export function describeDeductions(asset: Id, shares: Omit<PriceShares, 'proceeds'>): string {
  return (['royalty', 'commission'] as const)
    .filter((name) => shares[name] > 0n)
    .map((name) => `a ${name} of ${formatAmount(asset, shares[name])}`)
    .join(' and ');
}

function describeShares(
  preposition: string,
  asset: number,
  shares: Omit<PriceShares, 'proceeds'>,
): string {
  const deductions = describeDeductions(asset, shares);
  return deductions && `, ${preposition} ${deductions}`;
}

export function describePayment(payment: NonNullable<TradeEntry['payment']>): string {
  return (
    formatAmount(payment.asset, payment.price) + describeShares('including', payment.asset, payment)
  );
}

export function describeProceeds(asset: number, shares: PriceShares): string {
  return formatAmount(asset, shares.proceeds) + describeShares('after', asset, shares);
}

function describeBudget({ kind, amount }: Budget): string {
  switch (kind.type) {
    case 'spending':
      return `spend ${formatAmount(kind.asset, amount)}`;
    case 'items':
      return `give up ${formatCount(amount, 'item')}`;
    case 'minting':
      return `mint ${formatAmount(kind.asset, amount)}`;
    case 'editions':
      return `mint ${formatCount(amount, 'item')} of ${formatRecord('collection', kind.collection)}`;
  }
}

export function describeGrant({
  permissions,
  budgets,
  counterparties,
  expiryTimeMs,
}: GrantTerms): string {
  const formatList = (texts: string[]) => texts.join(', ') || 'none';
  return [
    `Permissions: ${formatList(permissions).replaceAll('_', ' ')}`,
    `Budgets: ${formatList(budgets.map(describeBudget))}`,
    `Counterparties: ${formatList(counterparties.map((id) => formatRecord('account', id)))}`,
    `Until ${formatTimestamp(expiryTimeMs)}`,
  ].join('. ');
}
