/** Builds, signs, checks and sends new transactions. */

import { ClientError, FormatError, RefusalError } from '../errors.js';
import type { StateStatement } from '../schema/chain.js';
import type { Transaction, TransactionBody } from '../schema/transaction.js';
import { Semaphore } from '../semaphore.js';
import { Pacing } from '../send/pacing.js';
import { type SendOptions, type SendResult, sendTransactions } from '../send/send.js';
import { type CallOptions, waitUntil } from '../timing.js';
import { type BodyOptions, createBody } from '../transaction/body.js';
import { computeTransactionId } from '../transaction/encoding.js';
import { getDefaultExpiryDistance, type Quote, quoteBody } from '../transaction/fees.js';
import {
  createUnsignedTransaction,
  describeBody,
  listSigners,
  type Plan,
} from '../transaction/group.js';
import {
  createPlan,
  type GroupStep,
  listParties,
  type Party,
  type PartyOptions,
  signAsParties,
} from '../transaction/parties.js';
import {
  createSequenceGenerator,
  deriveRepeatableSequence,
  getFirstSequence,
  hasOperation,
  needsSigningHeight,
  selectCancellationSequence,
} from '../transaction/listing-order.js';
import type { KeyCheck } from '../transaction/refusals.js';
import { hasInvalidSignature, Signer } from '../transaction/signer.js';
import { copyOptions } from '../unknown-keys.js';
import { ListingSequencer } from './listing-sequencer.js';
import {
  needsSimulation,
  type PrecheckScope,
  type PredictedFailure,
  predictFailure,
} from './precheck.js';
import type { Reader } from './reader.js';

/** Settings of a new transaction. */
export type SignOptions = BodyOptions & PartyOptions & CallOptions;

/** Settings of a transaction that is signed and sent in one call. */
export interface ExecuteOptions extends BodyOptions, PartyOptions, SendOptions {
  /**
   * Whether to read the state first, and to return `refused` if the transaction would fail. By
   * default, a plain purchase, trade or transfer is checked only for what nodes would refuse. A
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
} as const;
const EXECUTE_OPTION_KEYS = { ...SIGN_OPTION_KEYS, timeoutMs: true, precheck: true } as const;

/** In an overload, thousands of reads at once would all time out. */
const MAX_CONCURRENT_PRECHECK_COUNT = 128;
const MAX_REFUSED_SENDER_COUNT = 4096;
/** A transaction is built on a known state only if its validity is this multiple of the state's age. */
const MIN_VALIDITY_TO_AGE_RATIO = 4;

export class Sender {
  readonly #precheckPermits = new Semaphore(MAX_CONCURRENT_PRECHECK_COUNT);
  readonly #pacing: Pacing;
  readonly #sequencer: ListingSequencer;
  /** The senders of which a transaction has expired after a refusal, and none has passed a check since. */
  readonly #refusedSenders = new Set<number>();

  /** With `isSequenceStored`, the last listing's sequence number is kept between runs. */
  constructor(
    private readonly reader: Reader,
    private readonly isSequenceStored: boolean,
  ) {
    this.#pacing = new Pacing(reader.view.keys.genesis.parameters);
    this.#sequencer = new ListingSequencer(reader, this.#precheckPermits, isSequenceStored);
  }

  async quoteSteps(steps: readonly GroupStep[], options: SignOptions): Promise<Quote> {
    // A caller can quote a transaction with the options that will execute it.
    options = copyOptions(options, EXECUTE_OPTION_KEYS);
    const plan = createPlan(steps, options);
    const context = await this.#getContext(options);
    const listingSequence = getFirstSequence(context.height);
    return quoteBody(createBody(plan, { ...context, listingSequence }, options), context);
  }

  /** `isReplacementChecked` ends a caller's loop that signs again after each expiry. */
  async signSteps(
    steps: readonly GroupStep[],
    options: SignOptions,
    isReplacementChecked = false,
  ): Promise<Transaction> {
    options = copyOptions(options, SIGN_OPTION_KEYS);
    const [plan, parties] = [createPlan(steps, options), listParties(steps, options)];
    const { body, context } = await this.#createBody(plan, options);
    if (isReplacementChecked && this.#refusedSenders.has(body.sender)) {
      const failure = await this.#findPersistentFailure(body, parties, options, false);
      if (failure) throw new RefusalError(failure.code, failure.message);
      this.#refusedSenders.delete(body.sender);
    }
    return this.#signBody(body, context, parties, options);
  }

  predictFailure(
    transaction: Transaction,
    options: CallOptions,
  ): Promise<PredictedFailure | undefined> {
    const checkKey: KeyCheck = (signerIndex, publicKey) =>
      !hasInvalidSignature(this.reader.view.keys.chainId, transaction, signerIndex, publicKey);
    return this.#runPrecheck(transaction.body, { checkKey, isSimulated: true }, options);
  }

  async sendTransactions(
    transactions: readonly Transaction[],
    options: SendOptions,
  ): Promise<SendResult[]> {
    const { view, endpoints } = this.reader;
    const results = await sendTransactions(
      { view, endpoints, pacing: this.#pacing },
      transactions,
      options,
      // A cancellation may have been signed without this client.
      ({ body }) => this.#sequencer.recordCancellations(describeBody(body)),
    );
    for (const result of results) {
      if (result.status !== 'expired' || !result.cause) continue;
      if (this.#refusedSenders.size === MAX_REFUSED_SENDER_COUNT) this.#refusedSenders.clear();
      this.#refusedSenders.add(result.transaction.body.sender);
    }
    return results;
  }

  async sendTransaction(transaction: Transaction, options: SendOptions): Promise<SendResult> {
    const [result] = await this.sendTransactions([transaction], options);
    return result as SendResult;
  }

  async executeSteps(steps: readonly GroupStep[], options: ExecuteOptions): Promise<SendResult> {
    options = copyOptions(options, EXECUTE_OPTION_KEYS);
    const [plan, parties] = [createPlan(steps, options), listParties(steps, options)];
    const { body, context } = await this.#createBody(plan, options);
    // The precheck reads the draws, whose close times then limit the expiry.
    const error = await this.#findPersistentFailure(body, parties, options);
    const transaction = await this.#signBody(body, context, parties, options);
    if (!error) return this.sendTransaction(transaction, options);
    const id = computeTransactionId(this.reader.view.keys.chainId, transaction.body);
    return { id, transaction, status: 'refused', error };
  }

  /** The default `maxFee` is part of the ID, so with an explicit salt it must not depend on the state. */
  async #getContext(options: SignOptions, maxAgeMs?: number) {
    const { transactionFee, stateBytePrice = 1n } = this.reader.view.keys.genesis.parameters;
    const basePrices = { spaceUnit: transactionFee, stateByte: stateBytePrice };
    const context = await this.reader.getRecentContext(options, maxAgeMs);
    return { ...context, ...(options.salt !== undefined && { fixedPrices: basePrices }) };
  }

  async #createBody(plan: Plan, options: SignOptions) {
    const isOrdered = needsSigningHeight(plan) || hasOperation(plan, 'cancel_listing');
    if (options.salt !== undefined && options.expiry === undefined) {
      throw new FormatError(
        'an explicit salt needs the option expiry; with the default, a repeated call would execute again',
      );
    }
    this.#sequencer.recordCancellations(plan);
    let listingSequence: number | undefined;
    if (hasOperation(plan, 'list_item')) {
      listingSequence = await this.#sequencer.selectSequence(plan, options);
    } else if (isOrdered) {
      // A cached state could order this transaction before one that another client signed earlier.
      const releasePermit = await this.#precheckPermits.acquirePermit(options.signal);
      await this.reader.getState(options).finally(releasePermit);
    }
    // The expiry counts from the state's height, so the age of that state shortens the validity.
    const { roundIntervalMs } = this.reader;
    const validityMs =
      options.validForMs ?? getDefaultExpiryDistance(roundIntervalMs) * roundIntervalMs;
    const maxAgeMs = isOrdered ? Infinity : validityMs / MIN_VALIDITY_TO_AGE_RATIO;
    const context = await this.#getContext(options, maxAgeMs);
    // An explicit salt requests the same body each time.
    const sequences =
      options.salt === undefined
        ? {
            listingSequence: needsSigningHeight(plan)
              ? (listingSequence ??
                createSequenceGenerator(
                  this.reader.view.keys.chainId,
                  this.isSequenceStored,
                )(context))
              : undefined,
            cancellationSequence: selectCancellationSequence(context),
          }
        : { listingSequence: deriveRepeatableSequence(plan, context, options.expiry) };
    return { body: createBody(plan, { ...context, ...sequences }, options), context };
  }

  #signBody(
    body: TransactionBody,
    statement: StateStatement,
    parties: readonly Party[],
    options: SignOptions,
  ): Promise<Transaction> {
    const { view, closeTimes } = this.reader;
    const finalBody =
      options.expiry === undefined ? closeTimes.limitExpiry(body, statement, view.nowMs) : body;
    return signAsParties(view.keys.chainId, createUnsignedTransaction(finalBody), parties);
  }

  async #findPersistentFailure(
    body: TransactionBody,
    parties: readonly Party[],
    options: ExecuteOptions,
    isSimulated = options.precheck,
  ) {
    if (options.precheck === false || options.salt !== undefined) return undefined;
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
    const { ledger } = await this.reader.getRecentContext(options);
    const scope = { checkKey, isSimulated: isSimulated ?? needsSimulation(body, ledger) };
    const findFailure = () =>
      this.#runPrecheck(body, scope, options).catch((error: unknown) => {
        // Nodes that serve no read at the moment may still admit a plain operation.
        if (scope.isSimulated || !(error instanceof ClientError)) throw error;
        return undefined;
      });
    if (!(await findFailure())) return undefined;
    // Until then, a node may lack a block that the caller knows of through another client.
    await waitUntil(performance.now() + this.#pacing.spreadDelayMs, options.signal);
    return findFailure();
  }

  async #runPrecheck(body: TransactionBody, scope: PrecheckScope, options: CallOptions) {
    const releasePermit = await this.#precheckPermits.acquirePermit(options.signal);
    return predictFailure(this.reader, body, scope, options).finally(releasePermit);
  }
}
