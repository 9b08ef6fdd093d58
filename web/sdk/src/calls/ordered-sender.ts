/**
 * Applies operations in order and exactly once, with the numbers of a channel.
 *
 * The ledger applies each number at most once, so signing one again is always safe. The proven next
 * number is the only progress. The local record of signed numbers only detects a list that has changed.
 */

import { ClientError, FormatError } from '../errors.js';
import { checkArgument, convertField, U53 } from '../schema/codec.js';
import type { Channel } from '../schema/ledger.js';
import { COIN } from '../schema/market.js';
import type { Operation } from '../schema/operation.js';
import type { Failure } from '../schema/outcome.js';
import { ACCOUNT_TABLE, CHANNEL_TABLE } from '../schema/proofs.js';
import { CHANNEL, type Transaction, type TransactionBody } from '../schema/transaction.js';
import { copyOptions } from '../schema/unknown-keys.js';
import { DEFAULT_TIMEOUT_MS, type SendResult } from '../send/send.js';
import { checkDuration, Deadline } from '../timing.js';
import { createBody, OFFLINE_CONTEXT } from '../transaction/body.js';
import { ChannelLog, computeRequestDigest } from '../transaction/channel-log.js';
import { copyData } from '../transaction/copy.js';
import { computeTransactionId } from '../transaction/encoding.js';
import { measureTransaction } from '../transaction/fees.js';
import { isReference, listIds } from '../transaction/references.js';
import type { Signer } from '../transaction/signer.js';
import {
  hasOwner,
  listUnversionedItems,
  omitInitialVersions,
  readItems,
  type ReadVersion,
  readOwnedItems,
  selectVersions,
} from './item-versions.js';
import { ListCheck } from './list-check.js';
import { createPlan } from './parties.js';
import type { Reader } from './reader.js';
import type { Sender, SignOptions } from './sender.js';

/** One request holds a whole window, so that it reaches a block in order. */
const MAX_WINDOW_LENGTH = 1000;
/** As hex, this fits a request body of 2 MiB. */
const MAX_WINDOW_BYTES = 1_000_000;
/** Each item costs a read of its record and of its log, and a window is signed within one timeout. */
const MAX_WINDOW_ITEM_COUNT = 8192;
/** The failures that a new transaction with the same number may not have. */
const TRANSIENT_FAILURES: Failure[] = [
  'channel_number_early',
  'channel_number_used',
  'block_limit_exceeded',
  'verification_limit_exceeded',
];
const ENTRY_KEYS = {
  operation: true,
  memo: true,
  itemVersions: true,
  recoveryVersions: true,
} as const;
const OPTION_KEYS = {
  channel: true,
  firstNumber: true,
  maxFee: true,
  timeoutMs: true,
  onProgress: true,
} as const;

/** An operation of an ordered list, with the settings of its transaction. */
export type OrderedOperation = { operation: Operation } & Pick<
  SignOptions,
  'memo' | 'itemVersions' | 'recoveryVersions'
>;

/** Settings of an ordered list. */
export interface OrderedOptions {
  /** One of the signer's channels, from 0 to 255. */
  channel: number;
  /** The number of the first operation. A number must stand for the same operation in every call. */
  firstNumber: number;
  /** The highest fee of each transaction. */
  maxFee?: bigint;
  /** Time without progress after which the status is `unknown`. Default: 60 s. */
  timeoutMs?: number;
  /** Ends the call like the timeout. */
  signal?: AbortSignal;
  /** Called whenever more operations are proven to have applied. */
  onProgress?: (appliedCount: number) => void;
}

/**
 * What became of an ordered list. The same call is safe after each status, and after an exception.
 *
 * - `applied`: every operation has applied once.
 * - `stopped`: the operation at `appliedCount` has the failed or refused `result`.
 * - `unknown`: later operations may have applied, or still may. `cause` is the code of the last error.
 */
export type OrderedResult = {
  /** Number of leading operations that are proven to have applied, in this call or another. */
  appliedCount: number;
  /** Their results, or `undefined` for one whose receipt this call has not seen. */
  results: (Extract<SendResult, { status: 'applied' }> | undefined)[];
} & OrderedStatus;

type OrderedStatus =
  | { status: 'applied' }
  | { status: 'stopped'; result: Extract<SendResult, { status: 'failed' | 'refused' }> }
  | { status: 'unknown'; cause?: string };

/** One call of `Client.sendInOrder`. */
export class OrderedSend {
  readonly #operations: OrderedOperation[];
  readonly #options: OrderedOptions;
  readonly #timeoutMs: number;
  readonly #results = new Map<number, OrderedResult['results'][number]>();
  /** The item versions that each entry has left to this call. Each is read once. */
  readonly #versionsByEntry = new Map<OrderedOperation, ReadVersion[]>();
  readonly #log: ChannelLog;
  readonly #listCheck: ListCheck;
  #appliedCount = 0;
  /** The height at which the channel was last read. */
  #readHeight = 0;
  #cause: string | undefined;

  constructor(
    private readonly reader: Reader,
    private readonly sender: Sender,
    private readonly signer: Signer,
    operations: readonly OrderedOperation[],
    options: OrderedOptions,
  ) {
    this.#options = copyOptions(options, OPTION_KEYS);
    checkArgument('channel', CHANNEL, options.channel);
    checkArgument('firstNumber', U53, options.firstNumber);
    this.#timeoutMs = checkDuration('timeoutMs', options.timeoutMs ?? DEFAULT_TIMEOUT_MS);
    const copies = operations.map((entry, index) =>
      convertField(index, () => copyOperation(signer, entry)),
    );
    this.#operations = copies.map(({ copy }) => copy);
    this.#log = new ChannelLog(reader.view.keys.chainId, signer.account, options.channel);
    this.#listCheck = new ListCheck(
      reader,
      this.#log,
      (reader.view.keys.genesis.previousChains ?? []).map(
        ({ chainId }) => new ChannelLog(chainId, signer.account, options.channel),
      ),
      options.firstNumber,
      copies.map(({ digest }) => digest),
    );
  }

  async sendOperations(): Promise<OrderedResult> {
    const deadline = new Deadline(this.#timeoutMs, this.#options.signal);
    const status = await this.#sendWindows(deadline)
      .catch((error: unknown): OrderedStatus => {
        if (!deadline.signal.aborted) throw error;
        return { status: 'unknown', cause: this.#cause };
      })
      .finally(() => deadline.release());
    const results = Array.from({ length: this.#appliedCount }, (_, index) =>
      this.#results.get(index),
    );
    return { ...status, appliedCount: results.length, results };
  }

  async #sendWindows(deadline: Deadline): Promise<OrderedStatus> {
    const { signal } = deadline;
    let windowLength = MAX_WINDOW_LENGTH;
    await this.#readProgress(deadline);
    while (this.#appliedCount < this.#operations.length) {
      const startIndex = this.#appliedCount;
      const results = await this.#sendNextWindow(windowLength, signal);
      for (const [offset, result] of results.entries()) {
        if (result.status === 'applied') this.#results.set(startIndex + offset, result);
      }
      const lastOffset = results.findLastIndex(({ status }) => status === 'applied');
      await this.#recordProgress(startIndex + lastOffset + 1, deadline);
      const [first] = results;
      this.#cause =
        first?.status === 'failed'
          ? first.failure
          : first && 'cause' in first
            ? first.cause?.code
            : undefined;
      // A transaction of an earlier call may have applied the number of one that failed.
      await this.#readProgress(deadline);
      if (this.#appliedCount === this.#operations.length) break;
      const result = results[this.#appliedCount - startIndex];
      const isStopped =
        result?.status === 'refused' ||
        (result?.status === 'failed' && !this.#isTransient(result.failure));
      if (isStopped) return { status: 'stopped', result };
      // Each transaction after a gap pays the fee of a failure.
      windowLength = result
        ? Math.ceil(results.length / 2)
        : Math.min(2 * windowLength, MAX_WINDOW_LENGTH);
    }
    return { status: 'applied' };
  }

  /** The default maximum fee follows the prices, and the caller's does not. */
  #isTransient(code: string): boolean {
    if (code === 'fee_below_price') return this.#options.maxFee === undefined;
    return TRANSIENT_FAILURES.includes(code as Failure);
  }

  /** Signs and sends up to `maxLength` operations, and records the outcome of each signature. */
  async #sendNextWindow(maxLength: number, signal: AbortSignal): Promise<SendResult[]> {
    const [{ chainId }, startIndex] = [this.reader.view.keys, this.#appliedCount];
    const startNumber = this.#options.firstNumber + startIndex;
    const endIndex = Math.min(startIndex + maxLength, this.#operations.length);
    await this.#listCheck.checkOpenEntries(startIndex, endIndex, this.#readHeight, signal);
    const signedTransactions: Transaction[] = [];
    // A transaction without a result has not left this call.
    let results: { status: SendResult['status'] }[] = [];
    try {
      const transactions = await this.#signWindow(maxLength, signedTransactions, signal);
      const refusals = await this.#checkWindow(transactions, signal);
      if (refusals) return refusals;
      this.#log.flushRecords(startNumber, startNumber + transactions.length);
      results = transactions.map(() => ({ status: 'unknown' }));
      const options = { timeoutMs: Infinity, signal, signedChainId: chainId };
      const sendResults = await this.sender.sendTransactions(
        transactions,
        options,
        transactions.length,
      );
      results = sendResults;
      return sendResults;
    } finally {
      this.#log.storeOutcomes(
        signedTransactions.flatMap(({ body }, offset) => {
          const status = results[offset]?.status;
          if (status === 'unknown') return [];
          const [id, digest] = [computeTransactionId(chainId, body), computeRequestDigest(body)];
          return { number: startNumber + offset, id, digest, isApplied: status === 'applied' };
        }),
      );
    }
  }

  /** Reads a state that includes the blocks of all verified receipts. */
  async #readProgress(deadline: Deadline): Promise<void> {
    const [{ channel, firstNumber }, { signal }] = [this.#options, deadline];
    const getNextNumber = (channels: Channel[]) =>
      channels.find((entry) => entry.channel === channel)?.nextNumber ?? 0;
    const { account } = this.signer;
    const read = () =>
      this.reader.getValue(
        CHANNEL_TABLE,
        account,
        { signal },
        (channels) => getNextNumber(channels) >= firstNumber,
      );
    const { height, value } = await this.#retryRead(read, signal);
    const nextNumber = getNextNumber(value);
    this.#readHeight = height;
    if (nextNumber < firstNumber) {
      const reason = `expected at most ${nextNumber}, the next number of channel ${channel} of account ${account}`;
      throw new FormatError(reason, ['firstNumber']);
    }
    await this.#recordProgress(
      Math.min(nextNumber - firstNumber, this.#operations.length),
      deadline,
    );
  }

  async #recordProgress(appliedCount: number, deadline: Deadline): Promise<void> {
    if (appliedCount <= this.#appliedCount) return;
    await this.#listCheck.checkAppliedEntries(this.#appliedCount, appliedCount, deadline.signal);
    this.#appliedCount = appliedCount;
    deadline.restart(this.#timeoutMs);
    this.#options.onProgress?.(appliedCount);
  }

  #retryRead<T>(read: () => Promise<T>, signal: AbortSignal): Promise<T> {
    const recordCause = (error: unknown) => {
      if (error instanceof ClientError) this.#cause = (error.cause ?? error).code;
      throw error;
    };
    return this.reader.retryRead(() => read().catch(recordCause), signal);
  }

  /**
   * Reads the missing item versions of the next `maxLength` operations. Returns the leading ones whose
   * versions cannot depend on an unapplied operation, and at least one.
   */
  async #readVersions(maxLength: number, signal: AbortSignal): Promise<OrderedOperation[]> {
    const signer = { type: 'account', id: this.signer.account } as const;
    const namedItems = new Set<number>();
    const candidates: { entry: OrderedOperation; items: number[] }[] = [];
    for (const entry of this.#operations.slice(
      this.#appliedCount,
      this.#appliedCount + maxLength,
    )) {
      const { operation, itemVersions } = entry;
      const items = this.#versionsByEntry.has(entry)
        ? []
        : listUnversionedItems([{ signer, operation }], itemVersions);
      if (namedItems.size >= MAX_WINDOW_ITEM_COUNT || items.some((item) => namedItems.has(item)))
        break;
      candidates.push({ entry, items });
      for (const { kind, id } of listIds(operation))
        if (kind === 'item' && !isReference(id)) namedItems.add(id);
    }
    const [firstItems = [], ...laterItems] = candidates.map(({ items }) => items);
    const firstRecords = await readOwnedItems(this.reader, firstItems, signer.id, { signal });
    const laterRecords = await readItems(this.reader, laterItems.flat(), { signal });
    const entries: OrderedOperation[] = [];
    for (const { entry, items } of candidates) {
      const records = entries.length === 0 ? firstRecords : laterRecords;
      // An item that does not exist yet will have version 0.
      const existingRecords = items.flatMap((item) => records.get(item) ?? []);
      if (entries.length > 0 && !existingRecords.every((item) => hasOwner(item, signer.id))) break;
      const versions = this.#versionsByEntry.get(entry) ?? selectVersions(items, records);
      this.#versionsByEntry.set(entry, versions);
      const statedVersions = omitInitialVersions(this.reader.view.keys.chainId, versions);
      entries.push({ ...entry, itemVersions: [...(entry.itemVersions ?? []), ...statedVersions] });
    }
    return entries;
  }

  /**
   * It ends where the balance may, since nodes drop a transaction whose sender cannot pay its fee.
   * `signedTransactions` also receives those that it does not return.
   */
  async #signWindow(
    maxLength: number,
    signedTransactions: Transaction[],
    signal: AbortSignal,
  ): Promise<Transaction[]> {
    const [{ channel, firstNumber, maxFee }, { signer }] = [this.#options, this];
    const transactions: Transaction[] = [];
    const readAccount = () => this.reader.getValue(ACCOUNT_TABLE, signer.account, { signal });
    let { balance } = (await this.#retryRead(readAccount, signal)).value;
    let byteCount = 0;
    const entries = await this.#retryRead(() => this.#readVersions(maxLength, signal), signal);
    for (const { operation, ...options } of entries) {
      const number = firstNumber + this.#appliedCount + transactions.length;
      const transaction = await this.#retryRead(
        () =>
          this.sender.signVersionedSteps([{ signer, operation }], {
            ...options,
            maxFee,
            channel: { channel, number },
            signal,
          }),
        signal,
      );
      signedTransactions.push(transaction);
      balance -= estimateCost(transaction.body);
      if (balance < 0n && transactions.length > 0) break;
      transactions.push(transaction);
      byteCount += measureTransaction(transaction.body);
      if (byteCount >= MAX_WINDOW_BYTES) break;
    }
    return transactions;
  }

  /** Returns the results if the first of `transactions` would fail, since all others would pay a fee too. */
  async #checkWindow(
    transactions: Transaction[],
    signal: AbortSignal,
  ): Promise<SendResult[] | undefined> {
    const { reader, sender } = this;
    const transaction = transactions[0] as Transaction;
    const findFailure = async () => {
      const check = [transaction.body, [this.signer], { precheck: true, signal }] as const;
      return sender.recheckAfterPrizes(await sender.findPersistentFailure(...check), ...check);
    };
    const error = await this.#retryRead(findFailure, signal);
    // Another call has advanced the channel, which the next read shows.
    if (error?.code === 'channel_number_used') return [];
    if (!error || this.#isTransient(error.code)) return undefined;
    const { chainId } = reader.view.keys;
    const id = computeTransactionId(chainId, transaction.body);
    return [{ id, chainId, transaction, status: 'refused', error }];
  }
}

/** Returns a copy of `entry` with its digest, and fails if its transaction could not be signed. */
function copyOperation(signer: Signer, entry: OrderedOperation) {
  const copy = copyData(copyOptions(entry, ENTRY_KEYS));
  const body = createBody(
    createPlan([{ signer, operation: copy.operation }], {}),
    OFFLINE_CONTEXT,
    copy,
  );
  return { copy, digest: computeRequestDigest(body) };
}

/** Returns the highest fee of `body`, plus the coins that its operation states. */
function estimateCost({ maxFee = 0n, operation }: TransactionBody): bigint {
  if ('asset' in operation && operation.asset !== COIN) return maxFee;
  if (operation.type === 'buy_item') return maxFee + operation.price;
  if ('total' in operation) return maxFee + (operation.total ?? 0n);
  return maxFee + ('amount' in operation ? operation.amount : 0n);
}
