/** The verifying client. */

import { BeaconSampler } from './beacon-sampler.js';
import { checkAcceptedVersions } from './calls/accepted-versions.js';
import { getBalances, getStatements } from './calls/accounting.js';
import { type ChainBinding, checkChainBinding } from './calls/chain-binding.js';
import {
  exportPlayerProof,
  verifyAccountTickets,
  verifyDraw,
  verifyDrawProofOnline,
  verifyPlayerProofOnline,
  waitForDraw,
} from './calls/draws.js';
import type { SignedSendOptions } from './calls/expiries.js';
import {
  type Acceptance,
  findBestOffer,
  getAssetBalance,
  getAssetStatement,
  getGrant,
  getGrantStatus,
  getPlayableTable,
  type PlayOptions,
  type PlayPurchase,
  selectOffer,
  waitForPlay,
} from './calls/market.js';
import {
  type OrderedOperation,
  type OrderedOptions,
  type OrderedResult,
  OrderedSend,
} from './calls/ordered-sender.js';
import type { GroupStep } from './calls/parties.js';
import { type PredictedFailure, predictEffect } from './calls/precheck.js';
import { Reader } from './calls/reader.js';
import { getMintableCount } from './calls/reservations.js';
import { type ExecuteOptions, Sender, type SignOptions } from './calls/sender.js';
import { prefetchStartHeight } from './calls/stream-start.js';
import { getWalletAccount } from './calls/wallets.js';
import { ChainView, type FreshnessOptions } from './chain-view.js';
import { requireField } from './errors.js';
import { type ChainEvent, EventStream, type StreamOptions, type Topic } from './events.js';
import { type EndpointOptions, Endpoints } from './network/endpoints.js';
import { fetchGenesis } from './reads/genesis.js';
import { fetchHeader, findRecentBlock } from './reads/history.js';
import { fetchAccountsByKey } from './reads/records.js';
import type { Statement, StatementPeriod } from './reads/statements.js';
import { checkExpiry, fetchReceipt, fetchTransactionBody } from './reads/transactions.js';
import type { CertifiedState, GroupKey } from './schema/chain.js';
import {
  checkArgument,
  defineInteger,
  ED25519_PUBLIC_KEY,
  HASH,
  type Hex,
  U32,
  U53,
} from './schema/codec.js';
import type { Collection } from './schema/collection.js';
import type { Draw } from './schema/draw.js';
import type { Genesis } from './schema/genesis.js';
import type { Account, Channel, Item, KeyHistory } from './schema/ledger.js';
import type { Asset, Grant, GrantStatus, Offer, PrizeTable } from './schema/market.js';
import { MARKET_TABLES } from './schema/market-proofs.js';
import type { WithId } from './schema/marketplace.js';
import type { Operation } from './schema/operation.js';
import {
  ACCOUNT_TABLE,
  CHANNEL_TABLE,
  COLLECTION_TABLE,
  DRAW_TABLE,
  ITEM_TABLE,
  KEY_HISTORY_TABLE,
} from './schema/proofs.js';
import type { Transaction, TransactionBody } from './schema/transaction.js';
import { checkOptions, copyOptions } from './schema/unknown-keys.js';
import type { SendResult } from './send/send.js';
import type { CallOptions } from './timing.js';
import { copyData } from './transaction/copy.js';
import type { AccountEffect } from './transaction/effects.js';
import { computeTransactionId } from './transaction/encoding.js';
import type { Quote } from './transaction/fees.js';
import type { Signer } from './transaction/signer.js';
import { type Checkpoint, convertCheckpointOption } from './trust/checkpoint.js';
import { checkKeyList } from './trust/key-path.js';
import { fetchKeyPath, type TrustOptions, TrustRoot } from './trust/trust-root.js';
import { UnverifiedReader } from './unverified.js';
import type { VerifiedTickets } from './verify/account-tickets.js';
import type { VerifiedBeacon } from './verify/beacon.js';
import type { DrawOptions, VerifiedDraw } from './verify/draw.js';
import type { VerifiedHeader } from './verify/header.js';
import type { VerifiedPlay } from './verify/play.js';
import type { Verified, VerifiedReceipt } from './verify/proofs.js';
import type { PublicWallet } from './wallet.js';

const SEARCHED_BLOCK_COUNT = defineInteger(1, 1000);
/** The coin has no record. */
const ISSUED_ASSET = defineInteger(1, 2 ** 32 - 1);
const BLOCK_HEIGHT = defineInteger(1, Number.MAX_SAFE_INTEGER - 1);

/** Settings of a {@link Client}. Its only trusted inputs are `chainId` and the {@link TrustOptions}. */
export interface ClientOptions
  extends EndpointOptions, FreshnessOptions, TrustOptions, CallOptions {
  chainId: Hex;
}

const CLIENT_OPTION_KEYS = {
  chainId: true,
  endpoints: true,
  requestTimeoutMs: true,
  readTimeoutMs: true,
  hedgeDelayMs: true,
  onEndpointError: true,
  maxStateAgeMs: true,
  allowStale: true,
  minHeight: true,
  checkpoint: true,
  checkpointUrl: true,
  checkpointStore: true,
} as const;

const BODY_KEYS = {
  sender: true,
  expiry: true,
  salt: true,
  maxFee: true,
  operation: true,
  extensions: true,
} as const;

/** Verified access to one chain through untrusted nodes, with failover. */
export class Client {
  /** The reads whose answers have no proof. */
  readonly unverified: UnverifiedReader;
  readonly #view: ChainView;
  readonly #endpoints: Endpoints;
  readonly #reader: Reader;
  readonly #sender: Sender;

  private constructor(view: ChainView, endpoints: Endpoints) {
    this.unverified = new UnverifiedReader(view, endpoints);
    this.#view = view;
    this.#endpoints = endpoints;
    this.#reader = new Reader(view, endpoints);
    this.#sender = new Sender(this.#reader);
  }

  /** Downloads the genesis header that hashes to `options.chainId`, and selects a root of trust. */
  static async connect(options: ClientOptions): Promise<Client> {
    options = copyOptions(options, CLIENT_OPTION_KEYS);
    options.checkpoint = convertCheckpointOption(options.checkpoint);
    options.checkpointUrl &&= [options.checkpointUrl].flat();
    const chainId = checkArgument('chainId', HASH, options.chainId);
    const endpoints = new Endpoints(options);
    const { genesis, prefetch } = await endpoints.readWithFailover(
      (node, signal) => fetchGenesis(chainId, node, signal),
      { signal: options.signal },
    );
    const keys = new TrustRoot(chainId, genesis, options);
    await keys.selectRoot(options.signal);
    return new Client(new ChainView(keys, options, prefetch, endpoints), endpoints);
  }

  /** The pinned chain ID. */
  get chainId(): Hex {
    return this.#view.keys.chainId;
  }

  /** The verified genesis header, which holds the chain's parameters. */
  get genesis(): Readonly<Genesis> {
    return this.#view.keys.genesis;
  }

  /** Highest height of any verified state. No later read returns a lower one. */
  get highestHeight(): number {
    return this.#view.highestHeight;
  }

  /** The highest block that this client has verified, which can be below `minHeight`. */
  get highestBlock(): ChainView['highestBlock'] {
    return this.#view.highestBlock;
  }

  /** Returns the current state's roots and record counts, with their certificate. */
  async getState(options: CallOptions = {}): Promise<Verified<CertifiedState>> {
    checkOptions(options, {});
    const state = await this.#reader.getState(options);
    return { height: state.certificate.statement.height, value: state };
  }

  /**
   * Returns the chain's current time, from which to compute a close time. It is the local time,
   * limited to the round that follows the current state, so it fails while the chain is paused.
   */
  async getChainTimeMs(options: CallOptions = {}): Promise<number> {
    checkOptions(options, {});
    const { certificate } = await this.#reader.readWithFailover(
      ({ view, node, signal }) =>
        view.fetchState(node, signal, { ...view.getReadQuery(), allow_stale: false }),
      options,
    );
    const { timestampMs } = certificate.statement;
    return Math.min(this.#view.nowMs, timestampMs + this.genesis.parameters.roundIntervalMs);
  }

  /** Returns the current value of the account `id`. */
  async getAccount(id: number, options: CallOptions = {}): Promise<Verified<Account>> {
    checkOptions(options, {});
    return this.#reader.getValue(ACCOUNT_TABLE, id, options);
  }

  /** Returns the recovery version and the recently replaced keys of `account`. */
  async getKeyHistory(account: number, options: CallOptions = {}): Promise<Verified<KeyHistory>> {
    checkOptions(options, {});
    return this.#reader.getValue(KEY_HISTORY_TABLE, account, options);
  }

  /** Returns the channels of `account` that have applied a transaction. */
  async getChannels(account: number, options: CallOptions = {}): Promise<Verified<Channel[]>> {
    checkOptions(options, {});
    return this.#reader.getValue(CHANNEL_TABLE, account, options);
  }

  /**
   * Returns the account of `wallet`, and fails if it has another key, as after a key change. It sees
   * every change that was final before the call, and may wait for a block to be sure of that.
   */
  async getWalletAccount(
    wallet: PublicWallet,
    options: CallOptions = {},
  ): Promise<Verified<Account>> {
    checkOptions(options, {});
    return getWalletAccount(this.#reader, wallet, options);
  }

  /**
   * Returns the accounts with `publicKey`, ascending by ID. Each is proven, but the list is not
   * proven complete, so it combines the answers of several indexed nodes.
   */
  async findAccounts(publicKey: Hex, options: CallOptions = {}): Promise<WithId<Account>[]> {
    checkOptions(options, {});
    checkArgument('publicKey', ED25519_PUBLIC_KEY, publicKey);
    const lists = await this.#endpoints.surveyIndexes(
      (node, signal) => fetchAccountsByKey({ view: this.#view, node, signal }, publicKey),
      ({ length }) => length >= this.#endpoints.confirmationCount,
      { ...options, isHedged: false },
    );
    const accounts = new Map(lists.flat().map((account) => [account.id, account]));
    return [...accounts.values()].sort((left, right) => left.id - right.id);
  }

  /** Returns the current value of the item `id`, which includes its owner. */
  async getItem(id: number, options: CallOptions = {}): Promise<Verified<Item>> {
    checkOptions(options, {});
    return this.#reader.getValue(ITEM_TABLE, id, options);
  }

  /** Returns the current value of the draw `id`. */
  async getDraw(id: number, options: CallOptions = {}): Promise<Verified<Draw>> {
    checkOptions(options, {});
    return this.#reader.getValue(DRAW_TABLE, id, options);
  }

  /** Returns the draw `id` once it is settled, refunded or cancelled. */
  async waitForDraw(id: number, options: CallOptions = {}): Promise<Verified<Draw>> {
    checkOptions(options, {});
    return waitForDraw(this.#reader, id, options);
  }

  /** Returns the current value of the collection `id`. */
  async getCollection(id: number, options: CallOptions = {}): Promise<Verified<Collection>> {
    checkOptions(options, {});
    return this.#reader.getValue(COLLECTION_TABLE, id, options);
  }

  /** Returns the most items that the collection `id` can still mint, after the reservations of series. */
  async getMintableCount(id: number, options: CallOptions = {}): Promise<Verified<number>> {
    checkOptions(options, {});
    return getMintableCount(this.#reader, id, options);
  }

  /** Returns the current value of the asset `id`, which is not the coin. */
  async getAsset(id: number, options: CallOptions = {}): Promise<Verified<Asset>> {
    checkOptions(options, {});
    return this.#reader.getValue(
      MARKET_TABLES.asset,
      checkArgument('id', ISSUED_ASSET, id),
      options,
    );
  }

  /** Returns the units of `asset` that `account` has. The coin is asset 0. */
  async getAssetBalance(
    account: number,
    asset: number,
    options: CallOptions = {},
  ): Promise<Verified<bigint>> {
    checkOptions(options, {});
    return getAssetBalance(this.#reader, account, asset, options);
  }

  /** Returns the statement of `account` in `asset`, reconciled with the proven current balance. */
  async getAssetStatement(
    account: number,
    asset: number,
    options: CallOptions & { fromHeight?: number } = {},
  ): Promise<Statement> {
    checkOptions(options, { fromHeight: true });
    return getAssetStatement(this.#reader, account, asset, options);
  }

  /** Returns the current value of the prize table `id`. */
  async getPrizeTable(id: number, options: CallOptions = {}): Promise<Verified<PrizeTable>> {
    checkOptions(options, {});
    return this.#reader.getValue(MARKET_TABLES.table, id, options);
  }

  /** Returns the prize table `id` without the prizes that its pending plays win. Show and play this one. */
  async getPlayableTable(id: number, options: CallOptions = {}): Promise<Verified<PrizeTable>> {
    checkOptions(options, {});
    return getPlayableTable(this.#reader, id, options);
  }

  /**
   * Returns the results of an applied `play`, as soon as the next beacon exists. Only `options.signal`
   * limits the wait. An old purchase needs an indexed node.
   */
  async waitForPlay(purchase: PlayPurchase, options: PlayOptions = {}): Promise<VerifiedPlay> {
    checkOptions(options, { settled: true });
    return waitForPlay(this.#reader, purchase, options);
  }

  /** Returns the offer `id`. One that is filled, cancelled or refunded is `not_found`. */
  async getOffer(id: number, options: CallOptions = {}): Promise<Verified<Offer>> {
    checkOptions(options, {});
    return this.#reader.getValue(MARKET_TABLES.offer, id, options);
  }

  /** Returns the sale of `item` to `offer`, unless that has ended or does not buy the item. */
  async findAcceptance(
    item: number,
    offer: number,
    options: CallOptions = {},
  ): Promise<Acceptance | undefined> {
    checkOptions(options, {});
    return selectOffer(this.#reader, item, [offer], options);
  }

  /**
   * Returns the sale of `item` with the highest proceeds in `asset`. The offer is proven, but not that it
   * is the best, so the call combines the answers of several indexed nodes.
   */
  async findBestOffer(
    item: number,
    asset: number,
    options: CallOptions = {},
  ): Promise<Acceptance | undefined> {
    checkOptions(options, {});
    return findBestOffer(this.#reader, item, asset, options);
  }

  /** Returns the grant `id` with its remaining budgets. One that is revoked is `not_found`. */
  async getGrant(id: number, options: CallOptions = {}): Promise<Verified<Grant>> {
    checkOptions(options, {});
    return getGrant(this.#reader, id, options);
  }

  /** Returns the record whose `version` a `create_grant` of `account` must state. */
  async getGrantStatus(account: number, options: CallOptions = {}): Promise<Verified<GrantStatus>> {
    checkOptions(options, {});
    return getGrantStatus(this.#reader, account, options);
  }

  /**
   * Returns the balances of `accounts` after one block, by default the current one, from an indexed
   * node. An account that did not exist yet has 0.
   */
  async getBalances(
    accounts: readonly number[],
    options: CallOptions & { height?: number } = {},
  ): Promise<Verified<bigint[]>> {
    checkOptions(options, { height: true });
    return getBalances(this.#reader, accounts, options);
  }

  /** Returns the statements of `accounts` up to one height, each reconciled with the proven balance. */
  async getStatements(
    accounts: readonly number[],
    options: CallOptions & StatementPeriod = {},
  ): Promise<Statement[]> {
    checkOptions(options, { fromHeight: true, toHeight: true });
    return getStatements(this.#reader, accounts, options);
  }

  /** Returns the keys of the groups that are active before or after the current block. */
  async getGroupKeys(options: CallOptions = {}): Promise<Verified<GroupKey[]>> {
    checkOptions(options, {});
    return this.#reader.readWithFailover(async ({ view, node, signal }) => {
      const { certificate, summary } = await view.fetchState(node, signal);
      const { height } = certificate.statement;
      const path = await fetchKeyPath(node, height, certificate.groupId, signal);
      const { groupKeys } = requireField(path, 'key path');
      checkKeyList(groupKeys, summary.groupKeys, height);
      return { height, value: groupKeys };
    }, options);
  }

  /** Returns the beacon of `height`. */
  async getBeacon(height: number, options: CallOptions = {}): Promise<VerifiedBeacon> {
    checkOptions(options, {});
    checkArgument('height', U53, height);
    return this.#reader.beacons.reads.getValue(height, options.signal);
  }

  /** Returns the beacon of `height` as soon as it exists. Only `options.signal` limits the wait. */
  async waitForBeacon(height: number, options: CallOptions = {}): Promise<VerifiedBeacon> {
    checkOptions(options, {});
    checkArgument('height', BLOCK_HEIGHT, height);
    return this.#reader.beacons.waits.getValue(height, options.signal);
  }

  /**
   * Returns the randomness of a final transaction: a sampler of the first beacon that nobody could
   * know before its block was final, with its ID as the context.
   */
  async waitForSampler(
    result: { id: Hex; height: number } & ChainBinding,
    options: CallOptions = {},
  ): Promise<BeaconSampler> {
    checkOptions(options, {});
    const id = checkArgument('id', HASH, result.id);
    const height = checkArgument('height', BLOCK_HEIGHT, result.height);
    checkChainBinding(this.#view.keys, result);
    return new BeaconSampler(await this.waitForBeacon(height + 1, options), id);
  }

  /** Returns the header of `height`. */
  async getHeader(height: number, options: CallOptions = {}): Promise<VerifiedHeader> {
    checkOptions(options, {});
    checkArgument('height', BLOCK_HEIGHT, height);
    return this.#reader.readHistory((attempt) => fetchHeader(attempt, height), options);
  }

  /** Returns the height of `blockId`, or proves that none of the newest `blockCount` blocks has it. */
  async findRecentBlock(
    blockId: Hex,
    blockCount: number,
    options: CallOptions = {},
  ): Promise<number | undefined> {
    checkOptions(options, {});
    checkArgument('blockId', HASH, blockId);
    checkArgument('blockCount', SEARCHED_BLOCK_COUNT, blockCount);
    return this.#reader.readWithFailover(
      (attempt) => findRecentBlock(attempt, blockId, blockCount),
      options,
    );
  }

  /**
   * Returns the body that hashes to `id`, from an indexed node. Only a receipt proves that its
   * sender signed it.
   */
  async getTransactionBody(id: Hex, options: CallOptions = {}): Promise<TransactionBody> {
    checkOptions(options, {});
    checkArgument('id', HASH, id);
    return this.#reader.readWithFailover((attempt) => fetchTransactionBody(attempt, id), {
      ...options,
      needsIndex: true,
    });
  }

  /**
   * Returns the outcome of the included transaction `id`, with the height of its block. Without
   * `options.expiry`, the transaction's own, nodes search only their last 128 blocks.
   */
  async getReceipt(
    id: Hex,
    options: CallOptions & { expiry?: number } = {},
  ): Promise<VerifiedReceipt> {
    // A transaction's body can serve as `options`, since it has the expiry.
    checkOptions<Partial<TransactionBody>>(options, BODY_KEYS);
    checkArgument('id', HASH, id);
    const { expiry } = options;
    return this.#reader.readWithFailover((attempt) => fetchReceipt(attempt, id, expiry), options);
  }

  /**
   * Fails unless a node proves that no block includes the transaction with `body`. It sends nothing.
   * After a relaunch it needs `options.signedChainId`, since a replaced chain may have included the body.
   */
  async verifyExpiry(
    body: TransactionBody,
    options: CallOptions & { signedChainId?: Hex } = {},
  ): Promise<void> {
    checkOptions(options, { signedChainId: true });
    checkChainBinding(this.#view.keys, { chainId: options.signedChainId }, 'signedChainId');
    const [id, expiry] = [computeTransactionId(this.chainId, body), body.expiry];
    // Genesis holds no transactions, and has no history entry to prove that.
    if (expiry === 0) return;
    await this.#reader.readWithFailover((attempt) => checkExpiry(attempt, id, expiry), options);
  }

  /** Recomputes the winners of a closed or settled draw from its ticket list and its beacon. */
  async verifyDraw(
    drawId: number,
    options: DrawOptions = {},
  ): Promise<VerifiedDraw & { state: CertifiedState }> {
    checkOptions(options, { onProgress: true });
    return verifyDraw(this.#reader, drawId, options);
  }

  /** Proves the tickets of `account` in a settled or refunded draw, and whether they won. */
  async verifyTickets(
    drawId: number,
    account: number,
    options: CallOptions = {},
  ): Promise<VerifiedTickets> {
    checkOptions(options, {});
    checkArgument('drawId', U53, drawId);
    checkArgument('account', U32, account);
    return verifyAccountTickets(this.#reader, drawId, account, options);
  }

  /** Returns the text of a file that proves the tickets and the result of `account` in a settled draw. */
  async exportPlayerProof(
    drawId: number,
    account: number,
    options: CallOptions = {},
  ): Promise<string> {
    checkOptions(options, {});
    checkArgument('drawId', U53, drawId);
    checkArgument('account', U32, account);
    return exportPlayerProof(this.#reader, drawId, account, options);
  }

  /** Verifies the `text` of one player's proof against the current state, whatever its own anchor. */
  async verifyPlayerProof(text: string, options: CallOptions = {}): Promise<VerifiedTickets> {
    checkOptions(options, {});
    return verifyPlayerProofOnline(this.#reader, text, options);
  }

  /**
   * Verifies the `text` of a draw proof of any age or format version against the current state,
   * whatever its own anchor. An old draw needs an archive node among the endpoints.
   */
  async verifyDrawProof(text: string, options: DrawOptions = {}): Promise<VerifiedDraw> {
    checkOptions(options, { onProgress: true });
    return verifyDrawProofOnline(this.#reader, text, options);
  }

  /** Follows the keys to the current state, and returns them as a root of trust. */
  async exportCheckpoint(options: CallOptions = {}): Promise<Checkpoint> {
    checkOptions(options, {});
    await this.getState(options);
    return { ...this.#view.keys.checkpoint };
  }

  /** Returns what `operation` costs at the verified current prices. */
  quoteOperation(sender: number, operation: Operation, options: SignOptions = {}): Promise<Quote> {
    return this.quoteGroup([{ signer: sender, operation }], options);
  }

  /** Returns the transaction of `operation` without the signature of `sender`, whose key is elsewhere. */
  prepareOperation(
    sender: number,
    operation: Operation,
    options: SignOptions = {},
  ): Promise<Transaction> {
    return this.signGroup([{ signer: sender, operation }], options);
  }

  /**
   * Signs `operation` without sending it. It reads the state if no recent one is known. After a
   * transaction of `signer` has expired with a refusal, it fails if nodes would refuse this one too.
   */
  signOperation(
    signer: Signer,
    operation: Operation,
    options: SignOptions = {},
  ): Promise<Transaction> {
    return this.#sender.signSteps([{ signer, operation }], options, true);
  }

  /** Signs `operation` once, sends it and waits. An exception means that nothing was sent. */
  executeOperation(
    signer: Signer,
    operation: Operation,
    options: ExecuteOptions = {},
  ): Promise<SendResult> {
    return this.executeGroup([{ signer, operation }], options);
  }

  /** Returns what the group of `steps` costs at the verified current prices. */
  quoteGroup(steps: readonly GroupStep[], options: SignOptions = {}): Promise<Quote> {
    return this.#sender.quoteSteps(steps, options);
  }

  /**
   * Returns one transaction whose 1 to 16 `steps` apply together or not at all. It has the signature
   * of each `Signer` and `Wallet`, and lacks that of each party that is only named.
   */
  signGroup(steps: readonly GroupStep[], options: SignOptions = {}): Promise<Transaction> {
    return this.#sender.signSteps(steps, options);
  }

  /** Performs {@link executeOperation} for a group whose keys are all present. */
  executeGroup(steps: readonly GroupStep[], options: ExecuteOptions = {}): Promise<SendResult> {
    return this.#sender.executeSteps(steps, options);
  }

  /**
   * Returns why `transaction` would fail or be refused in the current state, if the client can tell.
   * It verifies the signatures that are present. It does not tell whether the transaction has executed.
   */
  async predictFailure(
    transaction: Transaction,
    options: CallOptions = {},
  ): Promise<PredictedFailure | undefined> {
    checkOptions(options, {});
    return this.#sender.predictFailure(copyData(transaction), options);
  }

  /**
   * Returns the net change that `transaction` makes to `account` in the current state. It is
   * `undefined` if a step would fail or concerns a validator, or if `account` requests a step beside
   * the purchase of its public listing, whose seller can change before the execution.
   */
  async predictEffect(
    { body }: Transaction,
    account: number,
    options: CallOptions = {},
  ): Promise<AccountEffect | undefined> {
    checkOptions(options, {});
    return predictEffect(this.#reader, copyData(body), account, options);
  }

  /**
   * Fails if another party's `transaction` could take an item of `account` after a cancellation. That
   * is so unless it accepts only the item's current version, and its recorded listings.
   */
  async checkAcceptedVersions(
    { body }: Transaction,
    account: number,
    options: CallOptions = {},
  ): Promise<void> {
    checkOptions(options, {});
    checkArgument('account', U32, account);
    return checkAcceptedVersions(this.#reader, copyData(body), account, options);
  }

  /**
   * Applies `operations` in order, each exactly once, with up to 1,000 in flight. After a crash, repeat
   * the call with the same arguments: you need no record of what was signed or sent.
   */
  async sendInOrder(
    signer: Signer,
    operations: readonly OrderedOperation[],
    options: OrderedOptions,
  ): Promise<OrderedResult> {
    return new OrderedSend(
      this.#reader,
      this.#sender,
      signer,
      operations,
      options,
    ).sendOperations();
  }

  /** Sends `transactions` in shared requests, and returns their results in the same order. */
  async sendTransactions(
    transactions: readonly Transaction[],
    options: SignedSendOptions = {},
  ): Promise<SendResult[]> {
    checkOptions(options, { timeoutMs: true, signedChainId: true });
    return this.#sender.sendTransactions(transactions, options);
  }

  /** Sends `transaction` until it has an outcome. It assumes that an earlier call may have sent it too. */
  async sendTransaction(
    transaction: Transaction,
    options: SignedSendOptions = {},
  ): Promise<SendResult> {
    checkOptions(options, { timeoutMs: true, signedChainId: true });
    return this.#sender.sendTransaction(transaction, options);
  }

  /**
   * Yields events in order, without a gap or a duplicate. It reconnects and fails over until the
   * consumer leaves its loop or `options.signal` aborts.
   */
  streamEvents<T extends Topic = Topic>(
    options: StreamOptions<T> = {},
  ): AsyncGenerator<Extract<ChainEvent, { type: T }>, void> {
    checkOptions(options, { topics: true, accounts: true, after: true, lastEventId: true });
    const stream = new EventStream(this.#view, this.#endpoints, options);
    const events = stream.hasPosition
      ? stream.readEvents(options.signal)
      : stream.readEventsAfter(prefetchStartHeight(this.#reader, options), options.signal);
    return events as AsyncGenerator<Extract<ChainEvent, { type: T }>, void>;
  }
}
