/** The net effect of a transaction on one account. */

import { dividePrice, findListing } from '../sale.js';
import type { Hex } from '../schema/codec.js';
import type { Account, Item } from '../schema/ledger.js';
import { COIN } from '../schema/market.js';
import type { Operation } from '../schema/operation.js';
import type { BodyDescription } from './group.js';
import { isReference, type Reference } from './references.js';
import type { FinalBlock, Records } from './simulated-state.js';
import { describeId, Simulation } from './simulation.js';

const COMMITMENTS: Operation['type'][] = [
  'mint_asset',
  'create_table',
  'close_table',
  'create_offer',
  'cancel_offer',
  'cancel_draw',
  'create_grant',
  'revoke_grant',
  'revoke_all_grants',
];

/** The `count` items that the step at the index `createdBy` mints. */
export interface Mint extends Reference {
  count: number;
}

/**
 * The difference that all steps together make to one account, without the fee. Each amount is the
 * lowest that other parties can cause before the execution.
 */
export interface AccountEffect {
  /** Change of the balance, after royalties. */
  coins: bigint;
  /** The same for each other asset whose balance changes. */
  assets: { asset: number | Reference; amount: bigint }[];
  /** The royalties that are deducted from the account's sales in coins. */
  royalty: bigint;
  /** What is deducted from its sales, for each asset that has a deduction. */
  deductions: { asset: number | Reference; royalty: bigint; commission: bigint }[];
  /** The existing items that it owns only before, and only after. */
  givenItems: number[];
  receivedItems: number[];
  /** Its publicly listed items that a step buys. Their sale is part of the effect, unless another buyer is first. */
  publicSales: number[];
  /** The new items that it mints and does not own afterwards. */
  givenMints: Mint[];
  /** The new items that it owns afterwards. */
  receivedMints: Mint[];
  /** Its purchases, in the order of the steps. */
  tickets: { draw: number | Reference; ticketCount: number }[];
  /** The plays whose prizes it receives. */
  plays: { table: number | Reference; count: number }[];
  /**
   * The items that a step lists, and that it owns afterwards. `proceeds` is what a later sale pays it.
   * Without `asset`, both amounts are coins.
   */
  listings: {
    item: number | Reference;
    asset?: number | Reference;
    price: bigint;
    proceeds: bigint;
  }[];
  /**
   * The indices of its steps that mint units, cancel a draw, or create or end a table, an offer or a grant. They commit
   * it to more than the other fields show, so a signer must read them.
   */
  commitments: number[];
  /** The items that it keeps, and that are no longer for sale. */
  unlistedItems: number[];
  /** Its key afterwards, if that differs. */
  publicKey?: Hex;
  /** Its recovery key afterwards, if that differs. */
  recoveryKey?: Hex | null;
}

/**
 * Returns `undefined` if the simulation fails or cannot apply every step, or if `account` requests a
 * step while one uses its public listing, or its existing offer or table. Anybody can do that without
 * the account's signature, so it is no return for a step. It changes `records`.
 */
export function computeEffect(
  description: BodyDescription,
  records: Records,
  block: FinalBlock,
  account: number,
): AccountEffect | undefined {
  const before = structuredClone(records);
  const simulation = new Simulation(description, records, block);
  if (simulation.findFailure() || !simulation.isComplete) return undefined;
  const publicSales = [...simulation.publicSellerByItem]
    .flatMap(([item, seller]) => (seller === account ? [item] : []))
    .sort(compareNumbers);
  const hasPublicTrade = publicSales.length > 0 || simulation.escrowOwners.has(account);
  if (hasPublicTrade && simulation.requesters.includes(account)) return undefined;
  for (const credit of simulation.unboundCredits) {
    const record =
      credit.asset === COIN
        ? records.account.get(credit.account)
        : records.holdings.find(
            (other) => other.account === credit.account && other.asset === credit.asset,
          );
    if (typeof record?.balance === 'bigint') record.balance -= credit.amount;
  }
  const getBalance = (state: Records) => state.account.get(account)?.balance ?? 0n;
  const isOwned = (item: Item | undefined) =>
    item?.owner.type === 'account' && item.owner.id === account;
  const deductions = sumDeductions(simulation, account);
  const effect: AccountEffect = {
    coins: getBalance(records) - getBalance(before),
    assets: compareHoldings(before, records, account),
    royalty: deductions.find(({ asset }) => asset === COIN)?.royalty ?? 0n,
    deductions,
    givenItems: [],
    receivedItems: simulation.returnedPrizes.flatMap(({ item, creator }) =>
      creator === account ? [item] : [],
    ),
    publicSales,
    givenMints: [],
    receivedMints: [],
    tickets: simulation.purchases.flatMap(({ buyer, draw, ticketCount }) =>
      buyer === account ? [{ draw: describeId(draw), ticketCount }] : [],
    ),
    plays: simulation.plays.flatMap(({ recipient, table, count }) =>
      recipient === account ? [{ table: describeId(table), count }] : [],
    ),
    listings: [],
    commitments: description.steps.flatMap(({ operation }, index) =>
      simulation.requesters[index] === account && COMMITMENTS.includes(operation.type)
        ? [index]
        : [],
    ),
    unlistedItems: [],
    ...compareKeys(before.account.get(account), records.account.get(account)),
  };
  // The map has the new items last, in the order of their steps.
  const items = [...records.item].sort(([left], [right]) =>
    left < 0 || right < 0 ? Number(left < 0) - Number(right < 0) : left - right,
  );
  for (const [id, item] of items) {
    const [name, oldItem, listing] = [describeId(id), before.item.get(id), findListing(item)];
    if (isReference(name)) {
      const mint = { ...name, count: simulation.mintCountByItem.get(id) ?? 1 };
      if (isOwned(item)) effect.receivedMints.push(mint);
      else if (item.issuer === account) effect.givenMints.push(mint);
    } else if (isOwned(item) !== isOwned(oldItem)) {
      (isOwned(item) ? effect.receivedItems : effect.givenItems).push(id);
    }
    if (!isOwned(item)) continue;
    if (!listing) {
      if (oldItem && isOwned(oldItem) && findListing(oldItem)) effect.unlistedItems.push(id);
    } else if (simulation.listedItems.has(id)) {
      const { proceeds } = dividePrice(listing, simulation.getRoyaltyPpm(item, account));
      effect.listings.push({
        item: name,
        ...(item.listing && { asset: describeId(listing.asset) }),
        price: listing.price,
        proceeds,
      });
    }
  }
  effect.receivedItems.sort(compareNumbers);
  return effect;
}

function sumDeductions({ sales }: Simulation, account: number): AccountEffect['deductions'] {
  const totalByAsset = new Map<number, AccountEffect['deductions'][number]>();
  for (const { seller, asset, royalty, commission } of sales) {
    if (seller !== account || royalty + commission === 0n) continue;
    const total = totalByAsset.get(asset);
    totalByAsset.set(asset, {
      asset: describeId(asset),
      royalty: royalty + (total?.royalty ?? 0n),
      commission: commission + (total?.commission ?? 0n),
    });
  }
  return [...totalByAsset.values()];
}

function compareHoldings(
  before: Records,
  after: Records,
  account: number,
): AccountEffect['assets'] {
  const getBalance = ({ holdings }: Records, asset: number) =>
    holdings.find((holding) => holding.account === account && holding.asset === asset)?.balance ??
    0n;
  return after.holdings
    .filter((holding) => holding.account === account)
    .map(({ asset }) => ({
      asset: describeId(asset),
      amount: getBalance(after, asset) - getBalance(before, asset),
    }))
    .filter(({ amount }) => amount !== 0n);
}

function compareNumbers(left: number, right: number): number {
  return left - right;
}

/** Returns the keys of `account` that differ from those of `oldAccount`. */
function compareKeys(oldAccount: Account | undefined, account: Account | undefined) {
  if (!oldAccount || !account) return {};
  const [oldRecoveryKey, recoveryKey = null] = [oldAccount, account].map(
    ({ keyChange }) => keyChange?.recoveryKey ?? null,
  );
  return {
    ...(account.publicKey !== oldAccount.publicKey && { publicKey: account.publicKey }),
    ...(recoveryKey !== oldRecoveryKey && { recoveryKey }),
  };
}
