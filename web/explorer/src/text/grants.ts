/** What the permissions of a grant allow with its budgets and counterparties. */

import { type BudgetKind, COIN, type GrantTerms, type Permission } from '@dervanta/sdk';

import { formatCount, formatIdentifier } from './format.js';

type Scope = Pick<GrantTerms, 'permissions' | 'budgets' | 'counterparties'>;

function hasBudget({ budgets }: Scope, isMatch: (kind: BudgetKind) => boolean): boolean {
  return budgets.some(({ kind, amount }) => amount > 0n && isMatch(kind));
}

function getItemBudget({ budgets }: Scope): bigint {
  return budgets.find(({ kind }) => kind.type === 'items')?.amount ?? 0n;
}

/** Returns what `permission` lacks in `scope`, as the predicate of a sentence. */
function findDeficiency(scope: Scope, permission: Permission): string | undefined {
  if (permission === 'mint')
    return hasBudget(scope, ({ type }) => type === 'minting' || type === 'editions')
      ? undefined
      : 'needs a budget of units or items to mint';
  if (
    permission === 'burn' &&
    hasBudget(scope, (kind) => kind.type === 'spending' && kind.asset !== COIN)
  )
    return undefined;
  if (scope.counterparties.length === 0) return 'allows nothing without a counterparty address';
  if (permission === 'transfer_item' || permission === 'sell' || permission === 'burn')
    return getItemBudget(scope) > 0n ? undefined : 'needs a budget of items to give up';
  return hasBudget(scope, ({ type }) => type === 'spending')
    ? undefined
    : 'needs a budget of coins or units to spend';
}

/** Returns a sentence for each permission that lacks a budget or a counterparty. */
export function listDeficiencies(scope: Scope): string[] {
  return scope.permissions.flatMap((permission) => {
    const deficiency = findDeficiency(scope, permission);
    return deficiency ? `“${formatIdentifier(permission)}” ${deficiency}.` : [];
  });
}

/** Returns sentences on what the key can do that its counterparties do not limit, and on what it cannot. */
export function listGrantWarnings(scope: Scope): string[] {
  const isUsable = (permission: Permission) =>
    scope.permissions.includes(permission) && !findDeficiency(scope, permission);
  const warnings = [
    isUsable('sell') &&
      `It can list ${formatCount(getItemBudget(scope), 'item')} of yours that a counterparty has issued, at any price and for any buyer, or accept any offer instead. Such a listing outlives the grant.`,
    // A cancellation takes nothing from the budget of items.
    scope.permissions.includes('sell') &&
      scope.counterparties.length > 0 &&
      'It can cancel all of your listings of a counterparty’s items.',
    isUsable('buy') &&
      'It can buy a counterparty’s items from any seller, at any price within its budgets.',
    isUsable('mint') && 'It can mint its budgets for any account.',
    ...listDeficiencies(scope),
    !hasBudget(scope, (kind) => kind.type === 'spending' && kind.asset === COIN) &&
      'It has no coins for fees, so it can act only if a sponsor pays them.',
  ];
  return warnings.filter((warning) => warning !== false);
}
