/** The verifying client. */

import { BeaconSampler } from './beacon-sampler.js';
import { ChainView, type FreshnessOptions } from './chain-view.js';
import { ClientError, requireField, WalletError } from './errors.js';
import { type ChainEvent, EventStream, type StreamOptions, type Topic } from './events.js';
import { streamBeacon } from './future-beacon.js';
import { type EndpointOptions, Endpoints, type ReadOptions } from './network/endpoints.js';
import type { Attempt } from './reads/attempt.js';
import { fetchGenesis } from './reads/genesis.js';
import { fetchBeacon, fetchFinishedDraw, fetchHeader, findRecentBlock } from './reads/history.js';
import { fetchAccountsByKey, fetchRecord, fetchTicketPages } from './reads/records.js';
import { fetchReceipt, fetchTransactionBody } from './reads/transactions.js';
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
import type { Genesis } from './schema/genesis.js';
import type { Account, Draw, Item } from './schema/ledger.js';
import type { WithId } from './schema/marketplace.js';
import type { Operation } from './schema/operation.js';
import { ACCOUNT_TABLE, DRAW_TABLE, ITEM_TABLE, type Table } from './schema/proofs.js';
import { MISSING_SIGNATURE, type Transaction, type TransactionBody } from './schema/transaction.js';
import { Pacing } from './send/pacing.js';
import { type SendOptions, type SendResult, sendTransactions } from './send/send.js';
import type { CallOptions } from './timing.js';
import { type BodyContext, type BodyOptions, createBody } from './transaction/body.js';
import { type Quote, quoteBody } from './transaction/fees.js';
import type { Signer } from './transaction/signer.js';
import type { Checkpoint } from './trust/checkpoint.js';
import { checkKeyList } from './trust/key-path.js';
import { fetchKeyPath, type TrustOptions, TrustRoot } from './trust/trust-root.js';
import { UnverifiedReader } from './unverified.js';
import type { VerifiedBeacon } from './verify/beacon.js';
import {
  type DrawOptions,
  getBeaconHeight,
  type VerifiedDraw,
  verifyTickets,
  verifyWinners,
} from './verify/draw.js';
import { checkClaims, openDrawProof } from './verify/draw-proof.js';
import type { VerifiedHeader } from './verify/header.js';
import type { Verified, VerifiedReceipt } from './verify/proofs.js';
import type { Wallet } from './wallet.js';

/** Timeout of a read that may download every header of protocol version 1. */
const HEADER_CHAIN_TIMEOUT_MS = 600_000;
/** Time that each purchase adds to the read timeout of a ticket list: enough for 3 Mbit/s. */
const PURCHASE_TIMEOUT_MS = 0.1;
const SEARCHED_BLOCK_COUNT = defineInteger(1, 1000);
const BLOCK_HEIGHT = defineInteger(1, Number.MAX_SAFE_INTEGER - 1);

/** Settings of a {@link Client}. Its only trusted inputs are `chainId` and the {@link TrustOptions}. */
export interface ClientOptions
  extends EndpointOptions, FreshnessOptions, TrustOptions, CallOptions {
  chainId: Hex;
}

/** Verified access to one chain through untrusted nodes, with failover. */
export class Client {
  /** The reads whose answers have no proof. */
  readonly unverified: UnverifiedReader;
  readonly #view: ChainView;
  readonly #endpoints: Endpoints;
  readonly #pacing: Pacing;

  private constructor(view: ChainView, endpoints: Endpoints) {
    this.unverified = new UnverifiedReader(view, endpoints);
    this.#view = view;
    this.#endpoints = endpoints;
    this.#pacing = new Pacing(view.keys.genesis.parameters);
  }

  /** Downloads the genesis header that hashes to `options.chainId`, and selects a root of trust. */
  static async connect(options: ClientOptions): Promise<Client> {
    const chainId = checkArgument('chainId', HASH, options.chainId);
    const endpoints = new Endpoints(options);
    const { genesis, prefetch } = await endpoints.readWithFailover(
      (node, signal) => fetchGenesis(chainId, node, signal),
      { signal: options.signal },
    );
    const keys = new TrustRoot(chainId, genesis, options);
    await keys.selectRoot(options.signal);
    return new Client(new ChainView(keys, options, prefetch), endpoints);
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

  /** Returns the current state's roots and record counts, with their certificate. */
  async getState(options: CallOptions = {}): Promise<Verified<CertifiedState>> {
    const state = await this.#read(
      ({ view, node, signal }) => view.fetchState(node, signal),
      options,
    );
    return { height: state.certificate.statement.height, value: state };
  }

  /**
   * Returns the chain's current time, from which to compute a close time. It is the local time,
   * limited to the round that follows the current state, so it fails while the chain is paused.
   */
  async getChainTimeMs(options: CallOptions = {}): Promise<number> {
    const { certificate } = await this.#read(
      ({ view, node, signal }) =>
        view.fetchState(node, signal, { ...view.getReadQuery(), allow_stale: false }),
      options,
    );
    const { timestampMs } = certificate.statement;
    return Math.min(this.#view.nowMs, timestampMs + this.genesis.parameters.roundIntervalMs);
  }

  /** Returns the current value of the account `id`. */
  getAccount(id: number, options: CallOptions = {}): Promise<Verified<Account>> {
    return this.#getValue(ACCOUNT_TABLE, id, options);
  }

  /** Returns the account of `wallet`, and fails if it has another key, as on another chain. */
  async getWalletAccount(wallet: Wallet, options: CallOptions = {}): Promise<Verified<Account>> {
    const id = wallet.createSigner().account;
    const account = await this.getAccount(id, options);
    if (account.value.publicKey === wallet.publicKey) return account;
    const message = `account ${id} of chain ${this.chainId} does not have the wallet's key; the wallet belongs to another chain or account`;
    throw new WalletError('wrong_account', message);
  }

  /**
   * Returns the accounts with `publicKey`, ascending by ID. Each is proven, but the list is not
   * proven complete, so it combines the answers of several indexed nodes.
   */
  async findAccounts(publicKey: Hex, { signal }: CallOptions = {}): Promise<WithId<Account>[]> {
    checkArgument('publicKey', ED25519_PUBLIC_KEY, publicKey);
    const lists = await this.#endpoints.readFromSeveralNodes(
      (node, signal) => fetchAccountsByKey({ view: this.#view, node, signal }, publicKey),
      { signal, needsIndex: true },
    );
    const accounts = new Map(lists.flat().map((account) => [account.id, account]));
    return [...accounts.values()].sort((left, right) => left.id - right.id);
  }

  /** Returns the current value of the item `id`, which includes its owner. */
  getItem(id: number, options: CallOptions = {}): Promise<Verified<Item>> {
    return this.#getValue(ITEM_TABLE, id, options);
  }

  /** Returns the current value of the draw `id`. */
  getDraw(id: number, options: CallOptions = {}): Promise<Verified<Draw>> {
    return this.#getValue(DRAW_TABLE, id, options);
  }

  /** Returns the keys of the groups that are active before or after the current block. */
  getGroupKeys(options: CallOptions = {}): Promise<Verified<GroupKey[]>> {
    return this.#read(async ({ view, node, signal }) => {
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
    checkArgument('height', U53, height);
    return this.#readHistory((attempt) => fetchBeacon(attempt, height), options);
  }

  /** Returns the beacon of `height` as soon as it exists. Only `options.signal` limits the wait. */
  async waitForBeacon(height: number, options: CallOptions = {}): Promise<VerifiedBeacon> {
    checkArgument('height', BLOCK_HEIGHT, height);
    const beacon = await streamBeacon(this.#view, this.#endpoints, height, options.signal);
    return beacon ?? this.getBeacon(height, options);
  }

  /**
   * Returns the randomness of a final transaction: a sampler of the first beacon that nobody could
   * know before its block was final, with its ID as the context.
   */
  async waitForSampler(
    { id, height }: { id: Hex; height: number },
    options: CallOptions = {},
  ): Promise<BeaconSampler> {
    checkArgument('id', HASH, id);
    checkArgument('height', BLOCK_HEIGHT, height);
    return new BeaconSampler(await this.waitForBeacon(height + 1, options), id);
  }

  /** Returns the header of `height`. */
  async getHeader(height: number, options: CallOptions = {}): Promise<VerifiedHeader> {
    checkArgument('height', BLOCK_HEIGHT, height);
    return this.#readHistory((attempt) => fetchHeader(attempt, height), options);
  }

  /** Returns the height of `blockId`, or proves that none of the newest `blockCount` blocks has it. */
  async findRecentBlock(
    blockId: Hex,
    blockCount: number,
    options: CallOptions = {},
  ): Promise<number | undefined> {
    checkArgument('blockId', HASH, blockId);
    checkArgument('blockCount', SEARCHED_BLOCK_COUNT, blockCount);
    return this.#read((attempt) => findRecentBlock(attempt, blockId, blockCount), options);
  }

  /**
   * Returns the body that hashes to `id`, from an indexed node. Only a receipt proves that its
   * sender signed it.
   */
  async getTransactionBody(id: Hex, { signal }: CallOptions = {}): Promise<TransactionBody> {
    checkArgument('id', HASH, id);
    return this.#read((attempt) => fetchTransactionBody(attempt, id), { signal, needsIndex: true });
  }

  /**
   * Returns the outcome of the included transaction `id`, with the height of its block. Without
   * `options.expiry`, the transaction's own, nodes search only their last 128 blocks.
   */
  async getReceipt(
    id: Hex,
    options: CallOptions & { expiry?: number } = {},
  ): Promise<VerifiedReceipt> {
    checkArgument('id', HASH, id);
    return this.#read((attempt) => fetchReceipt(attempt, id, options.expiry), options);
  }

  /** Recomputes the winners of a closed or settled draw from its ticket list and its beacon. */
  async verifyDraw(
    drawId: number,
    options: DrawOptions = {},
  ): Promise<VerifiedDraw & { state: CertifiedState }> {
    const facts = await this.#getDrawFacts(drawId, options);
    const [{ draw }, { signal, onProgress }] = [facts, options];
    const tickets = await this.#read(
      (attempt) =>
        verifyTickets(draw, fetchTicketPages(attempt, drawId, draw), { ...attempt, onProgress }),
      {
        signal,
        timeoutMs: this.#endpoints.readTimeoutMs + PURCHASE_TIMEOUT_MS * draw.purchaseCount,
        isHedged: false,
      },
    );
    onProgress?.({ stage: 'winners' });
    return verifyWinners({ ...facts, drawId, tickets });
  }

  /**
   * Verifies the `text` of a draw proof of any age or format version against the current state,
   * whatever its own anchor. An old draw needs an archive node among the endpoints.
   */
  async verifyDrawProof(text: string, options: DrawOptions = {}): Promise<VerifiedDraw> {
    const proof = openDrawProof(this.chainId, text);
    const facts = await this.#getDrawFacts(proof.drawId, options);
    if (proof.anchor && facts.draw.status.type === 'closed') {
      // The file holds the settled record, and the node may be one block behind that.
      const { state, record } = await this.#read(
        (attempt) => fetchFinishedDraw(attempt, proof.drawId),
        options,
      );
      Object.assign(facts, { height: state.certificate.statement.height, state, draw: record });
    }
    return checkClaims(proof, facts, options);
  }

  /** Follows the keys to the current state, and returns them as a root of trust. */
  async exportCheckpoint(options: CallOptions = {}): Promise<Checkpoint> {
    await this.getState(options);
    return { ...this.#view.keys.checkpoint };
  }

  /** Returns what `operation` costs `sender` at the verified current prices. */
  async quoteOperation(
    sender: number,
    operation: Operation,
    options: BodyOptions & CallOptions = {},
  ): Promise<Quote> {
    const context = await this.#getBodyContext(options);
    return quoteBody(createBody(sender, operation, context, options), context);
  }

  /** Returns the transaction of `operation` without a signature, for a signer that is elsewhere. */
  async prepareOperation(
    sender: number,
    operation: Operation,
    options: BodyOptions & CallOptions = {},
  ): Promise<Transaction> {
    const body = createBody(sender, operation, await this.#getBodyContext(options), options);
    return { body, signature: MISSING_SIGNATURE };
  }

  /** Signs `operation` without sending it. It reads the state if no recent one is known. */
  async signOperation(
    signer: Signer,
    operation: Operation,
    options: BodyOptions & CallOptions = {},
  ): Promise<Transaction> {
    const transaction = await this.prepareOperation(signer.account, operation, options);
    return signer.signTransaction(this.chainId, transaction);
  }

  /** Sends `transactions` in shared requests, and returns their results in the same order. */
  sendTransactions(
    transactions: readonly Transaction[],
    options: SendOptions = {},
  ): Promise<SendResult[]> {
    const context = { view: this.#view, endpoints: this.#endpoints, pacing: this.#pacing };
    return sendTransactions(context, transactions, options);
  }

  /** Sends `transaction` until it has an outcome. Sending it again is always safe. */
  async sendTransaction(transaction: Transaction, options: SendOptions = {}): Promise<SendResult> {
    const [result] = await this.sendTransactions([transaction], options);
    return result as SendResult;
  }

  /** Signs `operation` once, sends it and waits. An exception means that nothing was sent. */
  async executeOperation(
    signer: Signer,
    operation: Operation,
    options: BodyOptions & SendOptions = {},
  ): Promise<SendResult> {
    return this.sendTransaction(await this.signOperation(signer, operation, options), options);
  }

  /**
   * Yields events in order, without a gap or a duplicate. It reconnects and fails over until the
   * consumer leaves its loop or `options.signal` aborts.
   */
  streamEvents<T extends Topic = Topic>(
    options: StreamOptions<T> = {},
  ): AsyncGenerator<Extract<ChainEvent, { type: T }>, void> {
    const events = new EventStream(this.#view, this.#endpoints, options).readEvents(options.signal);
    return events as AsyncGenerator<Extract<ChainEvent, { type: T }>, void>;
  }

  async #getValue<R>(table: Table<R>, id: number, options: CallOptions): Promise<Verified<R>> {
    const minHeight = this.highestHeight;
    const { state, record } = await this.#getRecord(table, id, options);
    // Only a finished draw can have a lower state, and it has the same value at every later height.
    return { height: Math.max(state.certificate.statement.height, minHeight), value: record };
  }

  async #getRecord<R>(table: Table<R>, id: number, options: CallOptions) {
    checkArgument('id', table.kind === 'account' ? U32 : U53, id);
    const { state, record } = await this.#read(
      (attempt) => fetchRecord(attempt, table, id),
      options,
    );
    if (record !== undefined) return { state, record };
    const { height } = state.certificate.statement;
    throw new ClientError('not_found', `${table.kind} ${id} does not exist at height ${height}`);
  }

  /** Proves the record and the beacon of a closed or settled draw. */
  async #getDrawFacts(drawId: number, { signal, onProgress }: DrawOptions) {
    onProgress?.({ stage: 'record' });
    const { state, record: draw } = await this.#getRecord(DRAW_TABLE, drawId, { signal });
    const beaconHeight = getBeaconHeight(drawId, draw);
    onProgress?.({ stage: 'beacon' });
    const beacon = await this.getBeacon(beaconHeight, { signal });
    return { height: state.certificate.statement.height, state, draw, beacon };
  }

  async #getBodyContext({ signal }: CallOptions): Promise<BodyContext> {
    signal?.throwIfAborted();
    const state = (await this.#view.findRecentState()) ?? (await this.getState({ signal })).value;
    const { roundIntervalMs } = this.genesis.parameters;
    return { ...state.certificate.statement, roundIntervalMs, prices: state.summary.ledger.prices };
  }

  #readHistory<T>(read: (attempt: Attempt) => Promise<T>, { signal }: CallOptions): Promise<T> {
    const hasVersion1Blocks = this.genesis.version === 1;
    return this.#read(read, {
      signal,
      ...(hasVersion1Blocks && { timeoutMs: HEADER_CHAIN_TIMEOUT_MS, isHedged: false }),
    });
  }

  #read<T>(read: (attempt: Attempt) => Promise<T>, options: ReadOptions): Promise<T> {
    return this.#endpoints.readWithFailover(
      (node, signal) => read({ view: this.#view, node, signal }),
      options,
    );
  }
}
