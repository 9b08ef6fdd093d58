/** Copies of the records that a transaction names, with the changes that several operations make. */

import { quoteText } from '../errors.js';
import { formatCount } from '../plural.js';
import { dividePrice, type PriceShares } from '../sale.js';
import type { StateStatement, StateSummary } from '../schema/chain.js';
import { MAX_U64 } from '../schema/codec.js';
import type { Collection } from '../schema/collection.js';
import type { Draw } from '../schema/draw.js';
import type { Account, Channel, Item, KeyHistory, Owner } from '../schema/ledger.js';
import type { Listing } from '../schema/listing.js';
import {
  type Asset,
  type Budget,
  COIN,
  type Grant,
  type GrantStatus,
  type HoldingKey,
  INITIAL_GRANT_STATUS,
  type Offer,
  type PrizeTable,
} from '../schema/market.js';
import type { Failure } from '../schema/outcome.js';
import { formatUnits } from '../units.js';
import { STATE_BYTES } from './fees.js';
import type { IdKind } from './references.js';
import { RoyaltyGuard, type Sale } from './royalty-guard.js';
import { compareBudgetKinds } from './scope.js';

export interface RecordByKind {
  account: Account;
  item: Item;
  draw: Draw;
  collection: Collection;
  channels: Channel[];
  keyHistory: KeyHistory;
  asset: Asset;
  table: PrizeTable;
  offer: Offer;
  grant: Grant;
  grantStatus: GrantStatus;
}

/** Records by ID. A simulation changes them, and treats an absent one as nonexistent. */
export type Records = { [Kind in keyof RecordByKind]: Map<number, RecordByKind[Kind]> } & {
  /**
   * A balance is `null` if the holding does not exist. A simulation adds each further one that it uses,
   * with the highest balance, so a first run tells which to read.
   */
  holdings: (HoldingKey & { balance: bigint | null })[];
  /** By collection, a lower bound on the items that its open series have reserved. */
  reservedCounts: Map<number, number>;
};

export type FinalBlock = Pick<StateStatement, 'height' | 'timestampMs'> &
  Pick<StateSummary, 'extension'> & {
    confirmedTimeMs: number;
    roundIntervalMs: number;
  };

/** An asset or a collection from which units are minted. */
export interface PrizeSource {
  kind: 'asset' | 'collection';
  id: number;
}

export class Rejection extends Error {
  constructor(
    readonly code: Failure,
    message: string,
  ) {
    super(message);
  }
}

export class SimulatedState {
  /** The division of the price of each sale. */
  readonly sales: (PriceShares & { seller: number; asset: number })[] = [];
  /** The items that a step lists. */
  readonly listedItems = new Set<number>();
  /** The current owner of each item that a step buys before any lists it. No signature binds this seller. */
  readonly publicSellerByItem = new Map<number, number>();
  /** The owners of the existing offers and tables with which a step trades. */
  readonly escrowOwners = new Set<number>();
  readonly plays: { recipient: number; table: number; count: number }[] = [];
  /** The parts of the credits that other parties can remove before the execution. */
  readonly unboundCredits: (HoldingKey & { amount: bigint })[] = [];
  /** The collections whose remaining supply a step needs. */
  readonly sourceCollections = new Set<number>();
  /** The assets with a cap of which a step has minted or reserved supply. */
  readonly cappedSourceAssets = new Set<number>();
  readonly royaltyGuard = new RoyaltyGuard();
  /** The size of the records so far whose creation depends on the state. */
  meteredBytes = 0;
  /** What the steps reserve for prize tables. */
  readonly #reservations: (PrizeSource & { unitCount: bigint })[] = [];

  /** `block` is the newest final one. */
  constructor(
    readonly records: Records,
    readonly block: FinalBlock,
  ) {}

  /** A lower bound on the timestamp of the block that includes the transaction. */
  get nextTimestampMs(): number {
    return this.block.timestampMs + this.block.roundIntervalMs;
  }

  getRecord<Kind extends IdKind | 'grant'>(kind: Kind, id: number): RecordByKind[Kind] {
    const record = this.records[kind].get(id) as RecordByKind[Kind] | undefined;
    if (record) return record;
    throw new Rejection(`unknown_${kind}`, `${kind} ${id} does not exist`);
  }

  getItem(id: number): Item {
    const item = this.getRecord('item', id);
    if (item.owner.type !== 'burned') return item;
    throw new Rejection('unknown_item', `item ${id} is burned`);
  }

  getOwnedItem(owner: number, id: number): Item {
    const item = this.getItem(id);
    if (item.owner.type === 'account' && item.owner.id === owner) return item;
    throw new Rejection('not_item_owner', `account ${owner} does not own item ${id}`);
  }

  getRoyaltyPpm({ edition, issuer }: Item, seller: number): number {
    return edition && issuer !== seller
      ? this.getRecord('collection', edition.collection).terms.royaltyPpm
      : 0;
  }

  describeSale(item: Item, seller: number): Sale {
    const hasRoyalty = this.getRoyaltyPpm(item, seller) > 0;
    return { seller, collection: hasRoyalty ? item.edition?.collection : undefined };
  }

  moveItem(item: Item, owner: Owner): void {
    item.owner = owner;
    setPrice(item, null);
  }

  /** Gives the item `id` of `creator` to its new draw or table. */
  escrowItem(creator: number, id: number, owner: Owner): void {
    const item = this.getOwnedItem(creator, id);
    this.royaltyGuard.recordPrize(this.describeSale(item, creator));
    this.moveItem(item, owner);
  }

  /** Sells the item `id` on the terms of its `listing`. */
  buyListing(id: number, buyer: number, listing: Listing): void {
    const isNewListing = this.listedItems.has(id);
    // Nobody else can buy an earlier listing in an asset that only the group supplies.
    const isFunded = listing.asset !== COIN && this.royaltyGuard.hasPayment(buyer);
    if (!isNewListing) this.publicSellerByItem.set(id, getSeller(this.getItem(id)));
    this.debitAsset(buyer, listing.asset, listing.price);
    const shares = this.sellItem(id, buyer, listing, isNewListing || isFunded);
    if (isNewListing || !listing.commission) return;
    // A purchase signs only the price, so the seller can list again with another commission.
    const [{ asset }, account] = [listing, listing.commission.recipient];
    this.unboundCredits.push({ account, asset, amount: shares.commission });
  }

  /** Gives the item `id` to `buyer`, and divides the price, which is debited already. */
  sellItem(id: number, buyer: number, terms: Listing, isPrivate: boolean): PriceShares {
    const [item, { asset, price, commission }] = [this.getItem(id), terms];
    const seller = getSeller(item);
    const [sale, shares] = [
      this.describeSale(item, seller),
      dividePrice(terms, this.getRoyaltyPpm(item, seller)),
    ];
    this.royaltyGuard.recordPurchase(sale, buyer, price, isPrivate);
    if (sale.collection !== undefined) this.royaltyGuard.recordShare(item.issuer, buyer, price);
    this.moveItem(item, { type: 'account', id: buyer });
    this.creditAsset(item.issuer, asset, shares.royalty);
    this.creditAsset(seller, asset, shares.proceeds);
    if (commission) {
      this.royaltyGuard.recordShare(commission.recipient, buyer, price);
      this.creditAsset(commission.recipient, asset, shares.commission);
    }
    this.sales.push({ ...shares, seller, asset });
    return shares;
  }

  transferAsset(sender: number, recipient: number, asset: number, amount: bigint): void {
    this.getRecord('account', recipient);
    this.debitAsset(sender, asset, amount);
    this.creditAsset(recipient, asset, amount);
    this.royaltyGuard.recordTransfer(recipient, amount);
  }

  debitAsset(
    account: number,
    asset: number,
    amount: bigint,
    code: Failure = 'insufficient_balance',
  ): void {
    const record =
      asset === COIN ? this.getRecord('account', account) : this.#getHolding(account, asset);
    if ((record.balance ?? 0n) < amount)
      throw new Rejection(
        code,
        `account ${account} needs ${this.formatAmount(asset, amount)}, and has ${this.#formatFigure(asset, record.balance ?? 0n)} left`,
      );
    if (record.balance !== null) record.balance -= amount;
  }

  /** An account that the transaction does not name is absent, and spends nothing in it. */
  creditAsset(account: number, asset: number, amount: bigint): void {
    if (amount === 0n) return;
    this.openHolding(account, asset);
    const record =
      asset === COIN ? this.records.account.get(account) : this.#getHolding(account, asset);
    if (record) record.balance = (record.balance ?? 0n) + amount;
  }

  openHolding(account: number, asset: number): void {
    const holding = asset === COIN ? undefined : this.#getHolding(account, asset);
    if (holding?.balance !== null) return;
    holding.balance = 0n;
    this.meteredBytes += STATE_BYTES.holding;
  }

  #getHolding(account: number, asset: number) {
    const { holdings } = this.records;
    let holding = holdings.find((entry) => entry.account === account && entry.asset === asset);
    if (!holding)
      holdings.push(
        (holding = { account, asset, balance: account < 0 || asset < 0 ? null : MAX_U64 }),
      );
    return holding;
  }

  /** Fails unless `issuer` can mint `unitCount` from a source. */
  checkIssuance(issuer: number, { kind, id }: PrizeSource, unitCount: bigint): void {
    const record = this.getRecord(kind, id);
    if (record.issuer !== issuer)
      throw new Rejection(
        `not_${kind}_issuer`,
        `account ${issuer} is not the issuer of ${kind} ${id}`,
      );
    if (kind === 'collection' && unitCount > 0n) this.sourceCollections.add(id);
    if (kind === 'asset' && unitCount > 0n && record.terms.supplyCap !== null)
      this.cappedSourceAssets.add(id);
    const reservedCount = kind === 'collection' ? (this.records.reservedCounts.get(id) ?? 0) : 0;
    const remainingCount = this.#reservations
      .filter((entry) => entry.kind === kind && entry.id === id)
      .reduce(
        (count, entry) => count - entry.unitCount,
        BigInt(record.terms.supplyCap ?? MAX_U64) -
          BigInt('supply' in record ? record.supply : record.mintedCount + reservedCount),
      );
    if (unitCount <= remainingCount) return;
    const reason = reservedCount > 0 ? `, since prize tables have reserved ${reservedCount}` : '';
    throw new Rejection(
      'supply_cap_exceeded',
      kind === 'asset'
        ? `the supply cap allows ${this.formatAmount(id, remainingCount)} more, not ${this.#formatFigure(id, unitCount)}`
        : `${kind} ${id} can mint ${formatCount(remainingCount, 'more item')}, not the count of ${unitCount}${reason}`,
    );
  }

  reserveSupply(issuer: number, source: PrizeSource, unitCount: bigint): void {
    this.checkIssuance(issuer, source, unitCount);
    this.#reservations.push({ ...source, unitCount });
  }

  /** Returns the record of the grants of `account`, which its first change creates. */
  openGrantStatus(account: number): GrantStatus {
    let status = this.records.grantStatus.get(account);
    if (!status) {
      this.records.grantStatus.set(account, (status = { ...INITIAL_GRANT_STATUS }));
      this.meteredBytes += STATE_BYTES.grantStatus;
    }
    return status;
  }

  endGrants(account: number): void {
    const status = this.records.grantStatus.get(account);
    if (status) [status.liveCount, status.minGrant] = [0, Infinity];
  }

  debitBudget(grant: number, { kind, amount }: Budget, code: Failure = 'budget_exceeded'): void {
    const { budgets } = this.getRecord('grant', grant).terms;
    const budget = budgets.find((entry) => compareBudgetKinds(entry.kind, kind) === 0) ?? {
      amount: 0n,
    };
    const formatBudget = (value: bigint) =>
      'asset' in kind ? this.formatAmount(kind.asset, value) : formatCount(value, 'item');
    if (budget.amount < amount)
      throw new Rejection(
        code,
        `the transaction needs ${formatBudget(amount)} of the budget ${Object.values(kind).join(' ')}, and grant ${grant} has ${formatBudget(budget.amount)} left`,
      );
    budget.amount -= amount;
  }

  /** Fails unless the `signed` payment is the `expected` one, which `subject` describes. */
  checkPayment(subject: string, signed: Payment, expected: Payment): void {
    if (signed[0] === expected[0] && signed[1] === expected[1]) return;
    throw new Rejection(
      signed[0] === expected[0] ? 'price_mismatch' : 'asset_mismatch',
      `${subject} is ${this.formatAmount(...expected)}, not ${this.formatAmount(...signed)}`,
    );
  }

  /** Formats `amount` in whole units of `asset`, or in its smallest ones if its record is absent. */
  formatAmount(asset: number, amount: bigint): string {
    if (asset === COIN) return formatCount(amount, 'coin');
    const [terms, id] = [
      this.records.asset.get(asset)?.terms,
      asset < 0 ? 'the new asset' : `asset ${asset}`,
    ];
    if (!terms) return `${formatCount(amount, 'smallest unit')} of ${id}`;
    return `${formatUnits(amount, terms.decimals)} ${quoteText(terms.name)} (${id})`;
  }

  #formatFigure(asset: number, amount: bigint): string {
    return formatUnits(amount, this.records.asset.get(asset)?.terms.decimals ?? 0);
  }
}

export function setPrice(item: Item, price: bigint | null): void {
  item.price = price;
  delete item.listing;
}

type Payment = [asset: number, amount: bigint];

/** Only an account can have listed an item, or accept an offer for it. */
function getSeller({ owner }: Item): number {
  return (owner as Extract<Owner, { type: 'account' }>).id;
}
