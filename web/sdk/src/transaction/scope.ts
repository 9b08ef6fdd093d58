/** What an operation needs of the grant of the scoped key that signs it. */

import { type Budget, type BudgetKind, COIN, type Permission } from '../schema/market.js';
import type { Operation } from '../schema/operation.js';

const BUDGET_TYPES: BudgetKind['type'][] = ['spending', 'items', 'minting', 'editions'];

export type GrantUsage = Budget & { permission: Permission };

/** Compares two kinds in the order of a grant's budgets. */
export function compareBudgetKinds(left: BudgetKind, right: BudgetKind): number {
  const getId = (kind: BudgetKind) =>
    'asset' in kind ? kind.asset : 'collection' in kind ? kind.collection : 0;
  return (
    BUDGET_TYPES.indexOf(left.type) - BUDGET_TYPES.indexOf(right.type) || getId(left) - getId(right)
  );
}

/** Returns `undefined` if no grant of `account` permits `operation`. */
export function getGrantUsage(operation: Operation, account: number): GrantUsage | undefined {
  const asset = ('asset' in operation ? operation.asset : undefined) ?? COIN;
  const spendUnits = (permission: Permission, amount: bigint): GrantUsage => ({
    permission,
    kind: { type: 'spending', asset },
    amount,
  });
  const spendItems = (permission: Permission, amount = 1n): GrantUsage => ({
    permission,
    kind: { type: 'items' },
    amount,
  });
  switch (operation.type) {
    case 'transfer':
    case 'transfer_asset':
      return spendUnits('transfer', operation.amount);
    case 'transfer_item':
      return spendItems('transfer_item');
    case 'list_item':
      return 'commission' in operation && operation.commission ? undefined : spendItems('sell');
    case 'accept_offer':
      return spendItems('sell');
    case 'cancel_listing':
      return spendItems('sell', 0n);
    case 'buy_item':
      return spendUnits('buy', operation.price);
    case 'buy_tickets':
      return operation.total === undefined ? undefined : spendUnits('buy_tickets', operation.total);
    case 'play':
      return operation.recipient === account ? spendUnits('play', operation.total) : undefined;
    case 'burn_item':
      return spendItems('burn');
    case 'burn_asset':
      return spendUnits('burn', operation.amount);
    case 'mint_asset':
      return { permission: 'mint', kind: { type: 'minting', asset }, amount: operation.amount };
    case 'mint_editions':
      return {
        permission: 'mint',
        kind: { type: 'editions', collection: operation.collection },
        amount: BigInt(operation.count),
      };
    default:
      return undefined;
  }
}
