/** The net effect of a transaction on one account. */

import { computeShare } from '../schema/collection.js';
import type { Item } from '../schema/ledger.js';
import type { BodyDescription } from './group.js';
import { type Records, Simulation } from './simulation.js';

/** The difference that all steps together make to one account, without the fee. */
export interface AccountEffect {
  /** Change of the balance, after royalties. */
  coins: bigint;
  /** The royalties that are deducted from the account's sales. */
  royalty: bigint;
  /** The existing items that it owns only before, and only after. */
  givenItems: number[];
  receivedItems: number[];
  /** The items that a step lists, and that it owns afterwards. `proceeds` is what a later sale pays it. */
  listings: { item: number; price: bigint; proceeds: bigint }[];
  /** The items that it keeps, and that are no longer for sale. */
  unlistedItems: number[];
}

/**
 * Returns `undefined` if the simulation fails or cannot apply every step, or if the effect depends on
 * `account` still owning an item at execution. It changes `records`.
 */
export function computeEffect(
  description: BodyDescription,
  records: Records,
  { timestampMs, stateBytePrice }: { timestampMs: number; stateBytePrice: bigint },
  account: number,
): AccountEffect | undefined {
  const before = structuredClone(records);
  const simulation = new Simulation(description, records, timestampMs, stateBytePrice);
  if (simulation.findFailure(0n) || !simulation.isComplete) return undefined;
  if (simulation.publicSellers.has(account)) return undefined;
  const getBalance = (state: Records) => state.account.get(account)?.balance ?? 0n;
  const isOwned = (item: Item | undefined) =>
    item?.owner.type === 'account' && item.owner.id === account;
  const effect: AccountEffect = {
    coins: getBalance(records) - getBalance(before),
    royalty: simulation.royaltyBySeller.get(account) ?? 0n,
    givenItems: [],
    receivedItems: [],
    listings: [],
    unlistedItems: [],
  };
  for (const [id, item] of [...records.item].sort(([left], [right]) => left - right)) {
    const [oldItem, { price }] = [before.item.get(id), item];
    if (isOwned(item) !== isOwned(oldItem)) {
      (isOwned(item) ? effect.receivedItems : effect.givenItems).push(id);
    }
    if (!isOwned(item)) continue;
    if (price === null) {
      if (isOwned(oldItem) && oldItem?.price !== null) effect.unlistedItems.push(id);
    } else if (simulation.listedItems.has(id)) {
      const royalty = computeShare(price, simulation.getRoyaltyPpm(item, account));
      effect.listings.push({ item: id, price, proceeds: price - royalty });
    }
  }
  return effect;
}
