/** Builds, signs, checks and sends new transactions. */

import { ClientError, FormatError, RefusalError } from '../errors.js';
import type { Transaction, TransactionBody } from '../schema/transaction.js';
import { copyOptions } from '../schema/unknown-keys.js';
import { Semaphore } from '../semaphore.js';
import { Pacing } from '../send/pacing.js';
import { SendQueue } from '../send/queue.js';
import { type SendOptions, type SendResult, sendTransactions } from '../send/send.js';
import { SharedReads } from '../shared-reads.js';
import { type CallOptions, waitUntil } from '../timing.js';
import { type BodyOptions, createBody, OFFLINE_CONTEXT } from '../transaction/body.js';
import { computeTransactionId } from '../transaction/encoding.js';
import {
  getDefaultExpiryDistance,
  getMaxMeteredBytes,
  type Quote,
  quoteBody,
} from '../transaction/fees.js';
import { createUnsignedTransaction, listSigners, type Plan } from '../transaction/group.js';
import { addOwnListings, signInCallOrder } from '../transaction/own-listings.js';
import { copyPreconditionOptions, PRECONDITION_OPTION_KEYS } from '../transaction/preconditions.js';
import type { KeyCheck } from '../transaction/refusals.js';
import { hasInvalidSignature, Signer } from '../transaction/signer.js';
import { confirmExpiry, type SignedSendOptions } from './expiries.js';
import {
  listUnversionedItems,
  omitInitialVersions,
  readOwnedItems,
  selectVersions,
} from './item-versions.js';
import {
  createPlan,
  type GroupStep,
  listParties,
  type Party,
  type PartyOptions,
  signAsParties,
} from './parties.js';
import { canPrizeRemoveFailure, waitForNextBlock } from './pending-prizes.js';
import {
  fetchPurchasedDraws,
  needsSimulation,
  type PrecheckScope,
  type PredictedFailure,
  predictFailure,
  predictMeteredBytes,
} from './precheck.js';
import { checkPendingRecoveries } from './pending-recoveries.js';
import type { Reader } from './reader.js';

/** Settings of a new transaction. */
export type SignOptions = BodyOptions & PartyOptions & CallOptions;

/** Settings of a transaction that is signed and sent in one call. */
export interface ExecuteOptions extends BodyOptions, PartyOptions, SendOptions {
  /**
   * Whether to read the state first, and to return `refused` if the transaction would fail. By
   * default, a plain purchase of tickets, trade or transfer is checked only for what nodes would refuse. A
   * transaction with an explicit `salt` is never checked, since an equal one may have been sent.
   */
  precheck?: boolean;
}

const SIGN_OPTION_KEYS = {
  maxFee: true,
  expiry: true,
  validForMs: true,
  salt: true,
  memo: true,
  sponsor: true,
  cosigners: true,
  ...PRECONDITION_OPTION_KEYS,
} as const;
const EXECUTE_OPTION_KEYS = { ...SIGN_OPTION_KEYS, timeoutMs: true, precheck: true } as const;

/** In an overload, thousands of reads at once would all time out. */
const MAX_CONCURRENT_PRECHECK_COUNT = 128;
/** Calls that build a transaction or await its admission. Each has its own reads. */
const MAX_CONCURRENT_SUBMISSION_COUNT = 128;
/** While this many sent calls have outlasted a round, new ones wait, or they would starve the polls. */
const MAX_OVERDUE_CALL_COUNT = 512;
const MAX_REFUSED_SENDER_COUNT = 4096;
/** A transaction is built on a known state only if its validity is this multiple of the state's age. */
const MIN_VALIDITY_TO_AGE_RATIO = 4;

export class Sender {
  readonly #precheckPermits = new Semaphore(MAX_CONCURRENT_PRECHECK_COUNT);
  /** A call takes one before it fixes its expiry, so that a queue does not consume its validity. */
  readonly #buildPermits = new Semaphore(MAX_CONCURRENT_PRECHECK_COUNT);
  readonly #submissionPermits = new Semaphore(MAX_CONCURRENT_SUBMISSION_COUNT);
  readonly #overduePermits = new Semaphore(MAX_OVERDUE_CALL_COUNT);
  readonly #sendQueue = new SendQueue();
  readonly #blockWaits = new SharedReads((height: number, signal) =>
    waitForNextBlock(this.reader, height, { signal }),
  );
  readonly #pacing: Pacing;
  /** The senders of which a transaction has expired after a refusal, and none has passed a check since. */
  readonly #refusedSenders = new Set<number>();

  constructor(private readonly reader: Reader) {
    this.#pacing = new Pacing(reader.view.keys.genesis.parameters);
  }

  async quoteSteps(steps: readonly GroupStep[], options: SignOptions): Promise<Quote> {
    // A caller can quote a transaction with the options that will execute it.
    options = copyOptions(options, EXECUTE_OPTION_KEYS);
    const plan = createPlan(steps, options);
    options = { ...options, ...copyPreconditionOptions(options) };
    if (needsVersionRead(plan, options)) options = await this.#addItemVersions(plan, options);
    options.itemVersions = addOwnListings(this.reader.view.keys.chainId, options);
    const context = await this.#getContext(options);
    const body = createBody(plan, context, options);
    const [draws, meteredBytes] = await Promise.all([
      fetchPurchasedDraws(this.reader, body, options),
      predictMeteredBytes(this.reader, body, options),
    ]);
    return quoteBody(body, context, draws, meteredBytes);
  }

  /** `isReplacementChecked` ends a caller's loop that signs again after each expiry. */
  async signSteps(
    steps: readonly GroupStep[],
    options: SignOptions,
    isReplacementChecked = false,
  ): Promise<Transaction> {
    options = copyOptions(options, SIGN_OPTION_KEYS);
    return this.#createTransaction(steps, options, async (body, parties) => {
      if (!isReplacementChecked || !this.#refusedSenders.has(body.sender)) return;
      const failure = await this.findPersistentFailure(body, parties, options, false);
      if (failure) throw new RefusalError(failure.code, failure.message);
      this.#refusedSenders.delete(body.sender);
    });
  }

  /** Performs {@link signSteps} for a caller that has read the item versions, and has omitted the initial ones. */
  signVersionedSteps(steps: readonly GroupStep[], options: SignOptions): Promise<Transaction> {
    return this.#createTransaction(steps, { ...options, hasReadVersions: true }, () =>
      Promise.resolve(),
    );
  }

  async predictFailure(
    transaction: Transaction,
    options: CallOptions,
  ): Promise<PredictedFailure | undefined> {
    const checkKey: KeyCheck = (signerIndex, publicKey) =>
      !hasInvalidSignature(this.reader.view.keys.chainId, transaction, signerIndex, publicKey);
    const scope = { checkKey, isSimulated: true };
    const findFailure = () => this.#runPrecheck(transaction.body, scope, options);
    const failure = await findFailure();
    return (await this.#waitForPrizes(failure, options)) ? findFailure() : failure;
  }

  async sendTransactions(
    transactions: readonly Transaction[],
    options: SignedSendOptions,
    maxChunkLength?: number,
    onAdmission?: () => void,
  ): Promise<SendResult[]> {
    const { view, endpoints } = this.reader;
    const results = await sendTransactions(
      { view, endpoints, pacing: this.#pacing, onAdmission },
      transactions,
      options,
      maxChunkLength ?? this.#sendQueue,
    );
    for (const result of results) {
      if (result.status !== 'expired' || !result.cause) continue;
      if (this.#refusedSenders.size === MAX_REFUSED_SENDER_COUNT) this.#refusedSenders.clear();
      this.#refusedSenders.add(result.transaction.body.sender);
    }
    return Promise.all(results.map((result) => confirmExpiry(this.reader, result, options)));
  }

  async sendTransaction(
    transaction: Transaction,
    options: SignedSendOptions,
    onAdmission?: () => void,
  ): Promise<SendResult> {
    const [result] = await this.sendTransactions([transaction], options, undefined, onAdmission);
    return result as SendResult;
  }

  async executeSteps(steps: readonly GroupStep[], options: ExecuteOptions): Promise<SendResult> {
    options = copyOptions(options, EXECUTE_OPTION_KEYS);
    let error = undefined as PredictedFailure | undefined;
    let releaseSubmission = undefined as (() => void) | undefined;
    const waitForTurn = async () => {
      releaseSubmission ??= await this.#submissionPermits.acquirePermit(options.signal);
      (await this.#overduePermits.acquirePermit(options.signal))();
    };
    try {
      const transaction = await this.#createTransaction(
        steps,
        options,
        async (body, parties) => {
          error = await this.findPersistentFailure(body, parties, options);
        },
        waitForTurn,
      );
      if (error) {
        // The wait can take a round, so it holds no permit.
        releaseSubmission?.();
        releaseSubmission = undefined;
        error = await this.recheckAfterPrizes(
          error,
          transaction.body,
          listParties(steps, options),
          options,
        );
        if (!error) await waitForTurn();
      }
      const signedChainId = this.reader.view.keys.chainId;
      if (!error) {
        return await this.#countIfOverdue(
          this.sendTransaction(transaction, { ...options, signedChainId }, releaseSubmission),
        );
      }
      const id = computeTransactionId(signedChainId, transaction.body);
      return { id, chainId: signedChainId, transaction, status: 'refused', error };
    } finally {
      releaseSubmission?.();
    }
  }

  /** Returns the result of `send`, which holds an overdue permit from its first pending timeout. */
  async #countIfOverdue(send: Promise<SendResult>): Promise<SendResult> {
    const [overdueTimeMs, end] = [
      performance.now() + this.#pacing.getPendingTimeoutMs(0),
      new AbortController(),
    ];
    const acquisition = waitUntil(overdueTimeMs, end.signal)
      .then(() => this.#overduePermits.acquirePermit(end.signal))
      .catch(() => undefined);
    try {
      return await send;
    } finally {
      end.abort();
      (await acquisition)?.();
    }
  }

  /** The default `maxFee` is part of the ID, so with an explicit salt it must not depend on the state. */
  async #getContext(options: SignOptions, maxAgeMs?: number) {
    const { transactionFee, stateBytePrice = 1n } = this.reader.view.keys.genesis.parameters;
    const basePrices = { spaceUnit: transactionFee, stateByte: stateBytePrice };
    const context = await this.reader.getRecentContext(options, maxAgeMs);
    return { ...context, ...(options.salt !== undefined && { fixedPrices: basePrices }) };
  }

  async #addItemVersions(plan: Plan, options: SignOptions): Promise<SignOptions> {
    const { itemVersions = [] } = options;
    const { sender } = createBody(plan, OFFLINE_CONTEXT, { itemVersions });
    const items = listUnversionedItems(plan.steps, itemVersions);
    const records = await readOwnedItems(this.reader, items, sender, options);
    const readVersions = omitInitialVersions(
      this.reader.view.keys.chainId,
      selectVersions(items, records),
    );
    return { ...options, itemVersions: [...itemVersions, ...readVersions] };
  }

  /** Awaits `waitForTurn`, builds the body of `steps`, awaits `checkBody`, and signs it. */
  async #createTransaction(
    steps: readonly GroupStep[],
    { hasReadVersions, ...options }: SignOptions & { hasReadVersions?: boolean },
    checkBody: (body: TransactionBody, parties: readonly Party[]) => Promise<void>,
    waitForTurn?: () => Promise<void>,
  ): Promise<Transaction> {
    const { view, closeTimes, roundIntervalMs } = this.reader;
    const { chainId } = view.keys;
    const [plan, parties] = [createPlan(steps, options), listParties(steps, options)];
    options = { ...options, ...copyPreconditionOptions(options) };
    if (options.salt !== undefined && options.expiry === undefined) {
      throw new FormatError(
        'an explicit salt needs the option expiry; with the default, a repeated call would execute again',
      );
    }
    if (!hasReadVersions && needsVersionRead(plan, options))
      options = await this.#addItemVersions(plan, options);
    // The expiry counts from the state's height, so the age of that state shortens the validity.
    const validityMs =
      options.validForMs ?? getDefaultExpiryDistance(roundIntervalMs) * roundIntervalMs;
    const buildBody = async (itemVersions: SignOptions['itemVersions']) => {
      const context = await this.#getContext(options, validityMs / MIN_VALIDITY_TO_AGE_RATIO);
      const body = createBody(plan, context, { ...options, itemVersions });
      // A precheck reads the draws, whose close times then limit the expiry.
      await Promise.all([
        checkBody(body, parties),
        checkPendingRecoveries(this.reader, body, options),
      ]);
      return options.expiry === undefined
        ? closeTimes.limitExpiry(body, context, view.nowMs)
        : body;
    };
    return signInCallOrder(chainId, options, async (itemVersions) => {
      await waitForTurn?.();
      const releasePermit = await this.#buildPermits.acquirePermit(options.signal);
      const body = await buildBody(itemVersions).finally(releasePermit);
      return signAsParties(chainId, createUnsignedTransaction(body), parties);
    });
  }

  /** Returns why the new `body` would fail, if two checks agree that it would. */
  async findPersistentFailure(
    body: TransactionBody,
    parties: readonly Party[],
    options: ExecuteOptions,
    isSimulated = options.precheck,
  ) {
    if (options.precheck === false || options.salt !== undefined) return undefined;
    const findFailure = await this.#createCheck(body, parties, options, isSimulated);
    if (!(await findFailure())) return undefined;
    // Until then, a node may lack a block that the caller knows of through another client.
    await waitUntil(performance.now() + this.#pacing.spreadDelayMs, options.signal);
    return findFailure();
  }

  /** Returns `failure` of `body`, or a new prediction if the prizes of pending plays can remove it. */
  async recheckAfterPrizes(
    failure: PredictedFailure | undefined,
    body: TransactionBody,
    parties: readonly Party[],
    options: ExecuteOptions,
  ) {
    if (!(await this.#waitForPrizes(failure, options))) return failure;
    return (await this.#createCheck(body, parties, options, options.precheck))();
  }

  /** Returns whether it has waited for a block whose prizes can remove `failure`. */
  async #waitForPrizes(failure: PredictedFailure | undefined, options: CallOptions) {
    if (!failure || !(await canPrizeRemoveFailure(this.reader, failure, options))) return false;
    await this.#blockWaits.joinRead(failure.height, options.signal);
    return true;
  }

  async #createCheck(
    body: TransactionBody,
    parties: readonly Party[],
    options: ExecuteOptions,
    isSimulated: boolean | undefined,
  ) {
    const signers = listSigners(body);
    const checkKey: KeyCheck = (signerIndex, publicKey) => {
      const signer = signers[signerIndex];
      const account = signer?.type === 'account' ? signer.id : undefined;
      // The last party of an account replaces the signatures of the others.
      const party = parties.findLast(
        (party) => party instanceof Signer && party.account === account,
      );
      return !(party instanceof Signer) || party.publicKey === publicKey;
    };
    const state = await this.reader.getRecentContext(options);
    // Only a simulation tells whether the caller's maximum covers a new holding or listing.
    const mayExceedMaxFee = options.maxFee !== undefined && getMaxMeteredBytes(body) > 0;
    const scope = {
      checkKey,
      isSimulated: isSimulated ?? (mayExceedMaxFee || needsSimulation(body, state)),
    };
    return () =>
      this.#runPrecheck(body, scope, options).catch((error: unknown) => {
        // Nodes that serve no read at the moment may still admit a plain operation.
        if (scope.isSimulated || !(error instanceof ClientError)) throw error;
        return undefined;
      });
  }

  async #runPrecheck(body: TransactionBody, scope: PrecheckScope, options: CallOptions) {
    const releasePermit = await this.#precheckPermits.acquirePermit(options.signal);
    return predictFailure(this.reader, body, scope, options).finally(releasePermit);
  }
}

/** An explicit salt requests the same body each time, so its versions must not depend on the state. */
function needsVersionRead({ steps }: Plan, { salt, itemVersions }: SignOptions): boolean {
  return salt === undefined && listUnversionedItems(steps, itemVersions).length > 0;
}
