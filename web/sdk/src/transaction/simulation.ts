/**
 * Predicts the failure of a transaction from copies of the records that it names. It misses those
 * that depend on a buyer's earlier tickets, on validators or on the limits of a block.
 */

import { filterRules, getDrawAsset, isDrawActive, listEscrows } from '../draw.js';
import { formatCount } from '../plural.js';
import type { Hex } from '../schema/codec.js';
import type { Draw } from '../schema/draw.js';
import {
  BURNED_ITEM,
  type Channel,
  type Item,
  MAX_KEY_CHANGE_COUNT,
  MAX_RECOVERY_COUNT,
} from '../schema/ledger.js';
import { COIN } from '../schema/market.js';
import { isMarketOperation } from '../schema/market-operation.js';
import type { Operation } from '../schema/operation.js';
import type { Failure } from '../schema/outcome.js';
import type { Precondition } from '../schema/transaction.js';
import { areSignersEqual, type BodyDescription } from './group.js';
import { applyMarketOperation, useGrant } from './market-simulation.js';
import { listMissingPreconditions } from './preconditions.js';
import { type Reference, resolveReferences } from './references.js';
import {
  type FinalBlock,
  type Records,
  Rejection,
  setPrice,
  SimulatedState,
} from './simulated-state.js';

const RECOVERY_MARKER = '00'.repeat(8);

/** The fee before the first step, and the terms on which each step pays for its metered bytes. */
export interface FeeTerms {
  fee: bigint;
  maxFee: bigint;
  stateBytePrice: bigint;
}

const NO_FEE: FeeTerms = { fee: 0n, maxFee: 0n, stateBytePrice: 0n };

type OperationOf<Type> = Extract<Operation, { type: Type }>;

/** Why a transaction would fail. */
export interface SimulatedFailure {
  code: Failure;
  message: string;
  /** `null` if the fee or a precondition is the cause. */
  operationIndex: number | null;
}

/** Returns the ID of what the step at `index` creates. It is negative, so no operation can name it. */
function getNewId(index: number): number {
  return -1 - index;
}

/** Returns `id`, or the reference to the step that creates its record. */
export function describeId(id: number): number | Reference {
  return id < 0 ? { createdBy: -1 - id } : id;
}

/** Returns why an account with `channels` cannot apply a transaction with a channel's number. */
export function findChannelRejection(
  { account, channel, number }: Extract<Precondition, { type: 'channel' }>,
  channels: readonly Channel[],
): Rejection | undefined {
  const { nextNumber = 0 } = channels.find((entry) => entry.channel === channel) ?? {};
  if (number === nextNumber) return undefined;
  return new Rejection(
    number < nextNumber ? 'channel_number_used' : 'channel_number_early',
    `channel ${channel} of account ${account} has the next number ${nextNumber}, not ${number}`,
  );
}

export class Simulation extends SimulatedState {
  /** Whether {@link findFailure} has applied every step. */
  isComplete = false;
  /** The account that requests each step. */
  readonly requesters: number[] = [];
  /** The number of items that each new item record represents. */
  readonly mintCountByItem = new Map<number, number>();
  /** The prizes that a cancellation returns. The transaction does not name their records. */
  readonly returnedPrizes: { item: number; creator: number }[] = [];
  readonly purchases: { buyer: number; draw: number; ticketCount: number }[] = [];
  readonly #accountByAssignedKey = new Map<Hex, number>();

  constructor(
    private readonly description: BodyDescription,
    records: Records,
    block: FinalBlock,
  ) {
    super(records, block);
  }

  /** Charges `fee` and applies the steps, until one fails. */
  findFailure({ fee, maxFee, stateBytePrice } = NO_FEE): SimulatedFailure | undefined {
    let operationIndex: number | null = null;
    try {
      this.#debitFee(fee, 'insufficient_fee');
      this.#checkPreconditions();
      for (const [index, step] of this.description.steps.entries()) {
        operationIndex = index;
        const signer =
          step.signer.type === 'key'
            ? this.#accountByAssignedKey.get(step.signer.publicKey)
            : step.signer.id;
        if (signer === undefined) return undefined;
        this.requesters.push(signer);
        const operation = resolveReferences(step.operation, getNewId);
        const [{ scopedKey }, paidBytes] = [this.description, this.meteredBytes];
        if (scopedKey) useGrant(this, scopedKey.grant, operation);
        if (!this.#applyOperation(signer, operation, getNewId(index))) return undefined;
        const meteredFee = stateBytePrice * BigInt(this.meteredBytes - paidBytes);
        fee += meteredFee;
        if (fee > maxFee)
          throw new Rejection('fee_below_price', `maxFee ${maxFee} is below the fee ${fee}`);
        this.#debitFee(meteredFee, 'budget_exceeded');
        if (this.description.steps.length > 1) this.#checkRoyalties();
      }
      this.isComplete = true;
      return undefined;
    } catch (error) {
      if (!(error instanceof Rejection)) throw error;
      return { code: error.code, message: error.message, operationIndex };
    }
  }

  #debitFee(amount: bigint, budgetCode: Failure): void {
    const {
      payer,
      scopedKey,
      signers: [sender],
    } = this.description;
    this.debitAsset(payer, COIN, amount, 'insufficient_fee');
    if (scopedKey && sender?.type === 'account' && sender.id === payer)
      this.debitBudget(
        scopedKey.grant,
        { kind: { type: 'spending', asset: COIN }, amount },
        budgetCode,
      );
  }

  #checkPreconditions(): void {
    const { steps, signers, preconditions } = this.description;
    for (const precondition of preconditions) this.#checkPrecondition(precondition);
    const isGroup = steps.length > 1 || signers.length > 1;
    const key =
      listMissingPreconditions(steps, isGroup, preconditions)[0] ??
      listMissingPreconditions(steps, true, preconditions).find(
        (key) => key.type === 'item' && this.#needsVersion(key.item),
      );
    if (!key) return;
    const subject =
      key.type === 'item' ? `item ${key.item}` : `the recovery key of account ${key.account}`;
    throw new Rejection(
      'precondition_required',
      `the transaction does not state the version of ${subject}`,
    );
  }

  /** Returns whether a plain transaction that gives up the item `id` must state its version. */
  #needsVersion(id: number): boolean {
    const { owner, version } = this.records.item.get(id) ?? BURNED_ITEM;
    return owner.type === 'account' && owner.id === this.description.payer && version !== 0n;
  }

  #checkPrecondition(precondition: Precondition): void {
    if (precondition.type === 'item') {
      if (precondition.versions.includes(this.getItem(precondition.item).version)) return;
      const message = `item ${precondition.item} has been listed, withdrawn or moved since the transaction was made`;
      throw new Rejection('version_conflict', message);
    }
    const { account } = precondition;
    this.getRecord('account', account);
    if (precondition.type === 'recovery') {
      if (precondition.version === this.records.keyHistory.get(account)?.recoveryVersion) return;
      const message = `the recovery key of account ${account} has been used or set since the transaction was made`;
      throw new Rejection('version_conflict', message);
    }
    const rejection = findChannelRejection(precondition, this.records.channels.get(account) ?? []);
    if (rejection) throw rejection;
  }

  /** Returns `false` if the effect depends on the validators. A record that it creates gets `newId`. */
  #applyOperation(signer: number, operation: Operation, newId: number): boolean {
    const account = this.getRecord('account', signer);
    if (operation.type !== 'buy_tickets' && isMarketOperation(operation)) {
      applyMarketOperation(this, signer, operation, newId);
      return true;
    }
    switch (operation.type) {
      case 'create_account': {
        const { publicKey, amount } = operation;
        this.debitAsset(signer, COIN, amount);
        this.records.account.set(newId, { publicKey, balance: amount, keyChange: null });
        this.#accountByAssignedKey.set(publicKey, newId);
        break;
      }
      case 'mint_item':
        this.#mintItems(newId, 1, signer, { issuer: signer, name: operation.name });
        break;
      case 'create_collection':
        this.records.collection.set(newId, { issuer: signer, terms: operation, mintedCount: 0 });
        break;
      case 'change_key':
        this.#changeKey(signer, operation);
        break;
      case 'transfer':
        this.transferAsset(signer, operation.recipient, COIN, operation.amount);
        break;
      case 'transfer_item': {
        const item = this.getOwnedItem(signer, operation.item);
        this.royaltyGuard.recordGift(this.describeSale(item, signer));
        this.moveItem(item, { type: 'account', id: operation.recipient });
        this.getRecord('account', operation.recipient);
        break;
      }
      case 'list_item':
        this.listedItems.add(operation.item);
        setPrice(this.getOwnedItem(signer, operation.item), operation.price);
        break;
      case 'cancel_listing':
        setPrice(this.getOwnedItem(signer, operation.item), null);
        break;
      case 'burn_item':
        this.getOwnedItem(signer, operation.item).owner = { type: 'burned' };
        break;
      case 'buy_item':
        this.#buyItem(signer, operation);
        break;
      case 'create_draw':
        this.#createDraw(signer, operation, newId);
        break;
      case 'buy_tickets':
        this.#buyTickets(signer, operation);
        break;
      case 'cancel_draw':
        this.#cancelDraw(signer, operation.draw);
        break;
      case 'set_recovery_key':
        if (account.keyChange?.recoveryKey) this.#checkRecoveryKey(signer);
        account.keyChange = { height: 0, recoveryKey: operation.recoveryKey };
        break;
      case 'recover_account':
        this.#checkRecoveryKey(operation.account);
        this.#changeKey(operation.account, operation);
        break;
      case 'mint_editions':
        this.#mintEditions(signer, operation, newId);
        break;
      case 'bond':
      case 'exit':
      case 'withdraw':
      case 'withdraw_income':
      case 'submit_evidence':
        return false;
      default:
        operation satisfies never;
    }
    return true;
  }

  #changeKey(id: number, { type, publicKey }: OperationOf<'change_key' | 'recover_account'>): void {
    const account = this.getRecord('account', id);
    if (publicKey !== account.publicKey) {
      const history = this.records.keyHistory.get(id) ?? { recoveryVersion: 0n, replacedKeys: [] };
      const prefixes = history.replacedKeys
        .filter(({ lastHeight }) => this.block.height < lastHeight)
        .map(({ keyPrefix }) => keyPrefix);
      if (prefixes.some((prefix) => publicKey.startsWith(prefix)))
        throw new Rejection(
          'weak_public_key',
          `account ${id} has replaced the key ${publicKey} within a day`,
        );
      const isRecovery = type === 'recover_account';
      const [count, maxCount] = isRecovery
        ? [prefixes.filter((prefix) => prefix === RECOVERY_MARKER).length, MAX_RECOVERY_COUNT]
        : [prefixes.length - 1 - prefixes.lastIndexOf(RECOVERY_MARKER), MAX_KEY_CHANGE_COUNT];
      if (count >= maxCount)
        throw new Rejection(
          'key_change_limit_exceeded',
          `account ${id} has reached its daily limit of ${maxCount} ${type} operations`,
        );
      for (const keyPrefix of [account.publicKey, ...(isRecovery ? [RECOVERY_MARKER] : [])])
        history.replacedKeys.push({ keyPrefix, lastHeight: Infinity });
      this.records.keyHistory.set(id, history);
    }
    account.publicKey = publicKey;
    this.#accountByAssignedKey.set(publicKey, id);
  }

  #mintItems(id: number, count: number, owner: number, fields: Partial<Item>): void {
    this.records.item.set(id, { ...BURNED_ITEM, owner: { type: 'account', id: owner }, ...fields });
    this.mintCountByItem.set(id, count);
  }

  #buyItem(buyer: number, { item: id, price }: OperationOf<'buy_item'>): void {
    const item = this.getItem(id);
    if (item.price === null) {
      const reason = item.listing
        ? 'has a listing with terms, so the purchase must name its asset'
        : 'is not for sale';
      throw new Rejection('item_not_listed', `item ${id} ${reason}`);
    }
    if (item.price !== price)
      throw new Rejection(
        'price_mismatch',
        `item ${id} costs ${formatCount(item.price, 'coin')}, not the price of ${price}`,
      );
    this.buyListing(id, buyer, { asset: COIN, price });
  }

  #createDraw(creator: number, operation: OperationOf<'create_draw'>, id: number): void {
    const { closeTimeMs, prizes, rules = [] } = operation;
    if (closeTimeMs <= this.nextTimestampMs) {
      throw new Rejection(
        'close_time_passed',
        `closeTimeMs is ${closeTimeMs}; the chain's time is ${this.block.timestampMs}`,
      );
    }
    for (const prize of prizes) {
      if (prize.type === 'item') this.escrowItem(creator, prize.id, { type: 'draw', id });
      if (prize.type === 'asset') this.getRecord('asset', prize.asset);
    }
    for (const { asset } of filterRules(rules, 'asset')) {
      this.getRecord('asset', asset);
      this.openHolding(creator, asset);
    }
    const escrows = listEscrows(prizes, rules);
    if (
      escrows.length > 0 ||
      filterRules(rules, 'prize_tier').some((tier) => tier.revenueSharePpm > 0)
    )
      this.royaltyGuard.recordAmountPrize(creator);
    for (const { asset, amount } of escrows) this.debitAsset(creator, asset, amount);
    this.records.draw.set(id, {
      creator,
      terms: operation,
      ticketCount: 0,
      purchaseCount: 0,
      ticketListHash: '',
      status: { type: 'open' },
      ticketListFormat: 'tree',
      statusHeight: 0,
      openTimeMs: this.block.timestampMs,
      deposit: 0n,
      rules,
    });
  }

  #buyTickets(buyer: number, operation: OperationOf<'buy_tickets'>): void {
    const { draw: id, ticketCount, total } = operation;
    const asset = isMarketOperation(operation) ? operation.asset : COIN;
    const draw = this.getRecord('draw', id);
    const remainingCount = draw.terms.ticketCap - draw.ticketCount;
    if (remainingCount > 0) this.#checkSale(id, draw);
    if (ticketCount > remainingCount) {
      throw new Rejection(
        'sold_out',
        `draw ${id} has ${formatCount(remainingCount, 'ticket')} left, and the purchase needs ${ticketCount}`,
      );
    }
    const cost = draw.terms.ticketPrice * BigInt(ticketCount);
    this.checkPayment(
      `the price of ${formatCount(ticketCount, 'ticket')} of draw ${id}`,
      [asset, total ?? cost],
      [getDrawAsset(draw.rules), cost],
    );
    const [admission] = filterRules(draw.rules, 'admission_key');
    if (admission && !this.#isCosigner(admission.publicKey)) {
      throw new Rejection(
        'admission_key_required',
        `draw ${id} needs the cosigner ${admission.publicKey}`,
      );
    }
    const [limit] = filterRules(draw.rules, 'account_limit');
    const heldCount = this.purchases
      .filter((purchase) => purchase.buyer === buyer && purchase.draw === id)
      .reduce((sum, purchase) => sum + purchase.ticketCount, 0);
    if (limit && heldCount + ticketCount > limit.ticketCount) {
      throw new Rejection(
        'account_limit_exceeded',
        `draw ${id} sells an account at most ${formatCount(limit.ticketCount, 'ticket')}`,
      );
    }
    this.debitAsset(buyer, asset, cost);
    this.openHolding(buyer, asset);
    draw.ticketCount += ticketCount;
    this.purchases.push({ buyer, draw: id, ticketCount });
    this.royaltyGuard.recordEntry(draw.creator, buyer, buyer, cost);
  }

  #cancelDraw(signer: number, id: number): void {
    const draw = this.getRecord('draw', id);
    if (draw.creator !== signer)
      throw new Rejection('not_draw_creator', `account ${signer} did not create draw ${id}`);
    this.#checkSale(id, draw);
    if (draw.ticketCount > 0)
      throw new Rejection('draw_has_tickets', `draw ${id} has sold tickets`);
    for (const { asset, amount } of listEscrows(draw.terms.prizes, draw.rules))
      this.creditAsset(signer, asset, amount);
    for (const prize of draw.terms.prizes) {
      if (prize.type !== 'item') continue;
      const item = this.records.item.get(prize.id);
      if (item) item.owner = { type: 'account', id: signer };
      else this.returnedPrizes.push({ item: prize.id, creator: signer });
    }
  }

  #mintEditions(
    signer: number,
    { collection: id, count, recipient }: OperationOf<'mint_editions'>,
    newId: number,
  ): void {
    const collection = this.getRecord('collection', id);
    this.checkIssuance(signer, { kind: 'collection', id }, BigInt(count));
    this.getRecord('account', recipient);
    const edition = { collection: id, serial: collection.mintedCount };
    this.#mintItems(newId, count, recipient, { issuer: signer, edition });
    collection.mintedCount += count;
  }

  #checkSale(id: number, draw: Draw): void {
    if (isDrawActive(draw, this.block.timestampMs)) return;
    if (isDrawActive(draw, this.block.confirmedTimeMs))
      throw new Rejection(
        'sales_suspended',
        `draw ${id} is past its close time by the chain's unconfirmed time`,
      );
    throw new Rejection('draw_not_open', `the sales of draw ${id} have ended`);
  }

  #checkRecoveryKey(id: number): void {
    const key = this.getRecord('account', id).keyChange?.recoveryKey;
    if (key && this.#isCosigner(key)) return;
    const message = key
      ? `account ${id} needs its recovery key ${key} as a cosigner`
      : `account ${id} has no recovery key`;
    throw new Rejection('recovery_key_required', message);
  }

  #checkRoyalties(): void {
    const seller = this.royaltyGuard.findBypassingSeller();
    if (seller === undefined) return;
    const message = `account ${seller} gives an item with a royalty and receives another payment; use list_item and buy_item`;
    throw new Rejection('royalty_bypassed', message);
  }

  #isCosigner(publicKey: string): boolean {
    return this.description.signers.some((signer) =>
      areSignersEqual(signer, { type: 'key', publicKey }),
    );
  }
}
