/** Signing of transactions. Nothing here contacts a node. */

import { concatBytes, hexToBytes } from '@noble/hashes/utils.js';
import { type SigningKey, verifySignature } from '../crypto/ed25519.js';
import { encodeDomain } from '../crypto/hash.js';
import { WalletError } from '../errors.js';
import {
  checkArgument,
  convertField,
  encodeValue,
  type Hex,
  U32,
  U53,
  U64,
} from '../schema/codec.js';
import type { Operation } from '../schema/operation.js';
import {
  MISSING_SIGNATURE,
  type SignerId,
  type Transaction,
  type TransactionBody,
} from '../schema/transaction.js';
import { checkEncodedKeys, checkOptions } from '../unknown-keys.js';
import { type BodyOptions, createBody } from './body.js';
import { copyData } from './copy.js';
import { computeTransactionId, decodeTransaction, encodeTransaction } from './encoding.js';
import {
  areSignersEqual,
  createUnsignedTransaction,
  describeBody,
  formatSigner,
  listSigners,
} from './group.js';
import {
  checkSequence,
  generateOfflineSequence,
  getFirstSequence,
  hasOperation,
} from './listing-order.js';

const TRANSACTION_NAMESPACE = encodeDomain('dervanta/transaction');
/** A chain with the default parameters. From height 0, any expiry that can be distant is. */
const OFFLINE_CONTEXT = {
  height: 0,
  roundIntervalMs: 5000,
  prices: { spaceUnit: 1n, stateByte: 1n },
};

/** Signs for one account. `Wallet.createSigner` returns one. */
export class Signer {
  readonly account: number;
  readonly publicKey: Hex;
  readonly #id: SignerId;
  readonly #key: SigningKey;

  constructor(account: number, key: SigningKey) {
    this.account = checkArgument('account', U32, account);
    this.#id = { type: 'account', id: account };
    this.publicKey = key.publicKey;
    this.#key = key;
  }

  /**
   * Returns a copy of `transaction` with this account's signature, which authorizes each of its
   * steps and any fee. Check another party's transaction with `describeBody` first. It refuses a
   * listing or a change of the recovery key that no later one could revoke, which is exact with the
   * current `options.height`. A process without a client of the chain needs that option for those.
   */
  async signTransaction(
    chainId: Hex,
    transaction: Transaction,
    options: { height?: number } = {},
  ): Promise<Transaction> {
    return addCheckedSignature(chainId, transaction, this.#id, this.#key, options);
  }

  /** Signs `transaction` only if that can cost this account nothing but a fee of at most `maxFee`. */
  async sponsorTransaction(
    chainId: Hex,
    transaction: Transaction,
    maxFee: bigint,
  ): Promise<Transaction> {
    convertField('maxFee', () => encodeValue(U64, maxFee));
    const { body } = transaction;
    const ownStep = describeBody(body).steps.find(({ signer }) =>
      areSignersEqual(signer, this.#id),
    );
    if (ownStep) {
      const message = `the transaction requests ${ownStep.operation.type} in the name of the sponsor, account ${this.account}`;
      throw new WalletError('sponsorship_refused', message);
    }
    if (body.maxFee !== undefined && body.maxFee > maxFee) {
      throw new WalletError(
        'sponsorship_refused',
        `the transaction has maxFee ${body.maxFee}; expected at most ${maxFee}`,
      );
    }
    return this.signTransaction(chainId, transaction);
  }

  /** Signs `body`, whose sender must be this account. */
  signBody(chainId: Hex, body: TransactionBody): Transaction {
    checkBodyKeys(body);
    const signature = this.#key.signMessageSync(createMessage(chainId, body, 0));
    return { ...createUnsignedTransaction(copyData(body)), signature };
  }

  /**
   * Signs `operation` offline. The default maximum fee assumes that both prices are 1. A listing is
   * ordered by `expiry`, which then may be at most 60 above the next height, or by the last block that
   * a client of this process has verified, if that is later. A `set_recovery_key` counts as signed at
   * height 0, so that it undoes no other; it fails if the account has set a recovery key before.
   */
  signOperation(
    chainId: Hex,
    expiry: number,
    operation: Operation,
    options: Omit<BodyOptions, 'expiry' | 'validForMs'> = {},
  ): Transaction {
    checkOptions(options, { maxFee: true, salt: true, memo: true });
    const plan = { steps: [{ signer: this.#id, operation: copyData(operation) }] };
    // An explicit salt requests the same body each time.
    const listingSequence =
      options.salt === undefined && hasOperation(plan, 'list_item')
        ? generateOfflineSequence(chainId, expiry)
        : hasOperation(plan, 'set_recovery_key')
          ? getFirstSequence(0)
          : undefined;
    const context = { ...OFFLINE_CONTEXT, listingSequence };
    return this.signBody(chainId, createBody(plan, context, { ...options, expiry }));
  }
}

/** Performs {@link addSignature}, unless `signer` could not revoke a step that it authorizes. */
export async function addCheckedSignature(
  chainId: Hex,
  transaction: Transaction,
  signer: SignerId,
  key: SigningKey,
  options: { height?: number },
): Promise<Transaction> {
  checkOptions(options, { height: true });
  if (options.height !== undefined) checkArgument('height', U53, options.height);
  // The caller may change its transaction during a read.
  const copy = copyData(transaction);
  await checkSequence(chainId, copy.body, signer, options.height);
  return addSignature(chainId, copy, signer, key);
}

/** Returns a copy of `transaction` that `key` has signed in the role of `signer`. */
export async function addSignature(
  chainId: Hex,
  transaction: Transaction,
  signer: SignerId,
  key: SigningKey,
): Promise<Transaction> {
  const copy = copyData(transaction);
  checkBodyKeys(copy.body);
  const signerIndex = listSigners(copy.body).findIndex((other) => areSignersEqual(other, signer));
  if (signerIndex < 0) {
    throw new WalletError(
      'not_a_signer',
      `${formatSigner(signer)} is not a signer of the transaction`,
    );
  }
  const signature = await key.signMessage(createMessage(chainId, copy.body, signerIndex));
  if (signerIndex === 0) return { ...copy, signature };
  return { ...copy, cosignatures: copy.cosignatures?.with(signerIndex - 1, signature) };
}

/** Returns whether the signature at `signerIndex` is present, and is not that of `publicKey`. */
export function hasInvalidSignature(
  chainId: Hex,
  { body, signature, cosignatures = [] }: Transaction,
  signerIndex: number,
  publicKey: Hex,
): boolean {
  const value = [signature, ...cosignatures][signerIndex] ?? MISSING_SIGNATURE;
  return (
    value !== MISSING_SIGNATURE &&
    !verifySignature(publicKey, createMessage(chainId, body, signerIndex), value)
  );
}

/** Fails if `body` has a key that its signature would not cover. */
function checkBodyKeys(body: TransactionBody): void {
  const decoded = decodeTransaction(encodeTransaction(createUnsignedTransaction(body)));
  convertField('body', () => checkEncodedKeys(body, decoded.body));
}

/** A cosigner's message has its index, which limits the signature to one of the roles of its key. */
function createMessage(chainId: Hex, body: TransactionBody, signerIndex: number) {
  const id = hexToBytes(computeTransactionId(chainId, body));
  return concatBytes(
    TRANSACTION_NAMESPACE,
    id,
    Uint8Array.from(signerIndex > 0 ? [signerIndex] : []),
  );
}
