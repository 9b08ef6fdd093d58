/** Signing of transactions. Nothing here contacts a node. */

import { concatBytes, hexToBytes } from '@noble/hashes/utils.js';
import { type SigningKey, verifySignature } from '../crypto/ed25519.js';
import { encodeDomain } from '../crypto/hash.js';
import { WalletError } from '../errors.js';
import { checkArgument, convertField, encodeValue, type Hex, U32, U64 } from '../schema/codec.js';
import type { Operation } from '../schema/operation.js';
import {
  findExtension,
  MISSING_SIGNATURE,
  type ScopedKey,
  type SignerId,
  type Transaction,
  type TransactionBody,
} from '../schema/transaction.js';
import { checkEncodedKeys, copyOptions } from '../schema/unknown-keys.js';
import { type BodyOptions, createBody, OFFLINE_CONTEXT } from './body.js';
import { recordChannelNumbers } from './channel-log.js';
import { copyData } from './copy.js';
import { computeTransactionId, decodeTransaction, encodeTransaction } from './encoding.js';
import {
  areSignersEqual,
  createUnsignedTransaction,
  describeBody,
  formatSigner,
  listSigners,
} from './group.js';
import { addOwnListings, recordSignedItems } from './own-listings.js';
import { PRECONDITION_OPTION_KEYS } from './preconditions.js';
import { recordRecoveries } from './recovery-log.js';

const TRANSACTION_NAMESPACE = encodeDomain('dervanta/transaction');

/** Signs for one account. `Wallet.createSigner` and `Wallet.createScopedSigner` return one. */
export class Signer {
  readonly account: number;
  readonly publicKey: Hex;
  /** Present if it signs under a grant, and not with the account's own key. */
  readonly scopedKey: Readonly<ScopedKey> | undefined;
  readonly #id: SignerId;
  readonly #key: SigningKey;

  constructor(account: number, key: SigningKey, grant?: number) {
    this.account = checkArgument('account', U32, account);
    this.#id = { type: 'account', id: account };
    this.publicKey = key.publicKey;
    this.scopedKey = grant === undefined ? undefined : { grant, publicKey: key.publicKey };
    this.#key = key;
  }

  /**
   * Returns a copy of `transaction` with this account's signature, which authorizes each of its
   * steps and any fee. Check another party's transaction with `describeBody` first.
   */
  async signTransaction(chainId: Hex, transaction: Transaction): Promise<Transaction> {
    this.#checkScope(transaction.body);
    return addSignature(chainId, transaction, this.#id, this.#key);
  }

  /** Signs `transaction` only if that can cost this account nothing but a fee of at most `maxFee`. */
  async sponsorTransaction(
    chainId: Hex,
    transaction: Transaction,
    maxFee: bigint,
  ): Promise<Transaction> {
    convertField('maxFee', () => encodeValue(U64, maxFee));
    const { body } = transaction;
    const { steps, preconditions } = describeBody(body);
    const ownStep = steps.find(({ signer }) => areSignersEqual(signer, this.#id));
    if (ownStep) {
      const message = `the transaction requests ${ownStep.operation.type} in the name of the sponsor, account ${this.account}`;
      throw new WalletError('sponsorship_refused', message);
    }
    if (preconditions.some((entry) => entry.type === 'channel' && entry.account === this.account)) {
      const message = `the transaction advances a channel of the sponsor, account ${this.account}`;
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
    this.#checkScope(body);
    recordSignature(chainId, body, this.#id);
    const signature = this.#key.signMessageSync(createMessage(chainId, body, 0));
    return { ...createUnsignedTransaction(copyData(body)), signature };
  }

  /** Signs `operation` offline. The default maximum fee assumes that both prices are 1. */
  signOperation(
    chainId: Hex,
    expiry: number,
    operation: Operation,
    options: Omit<BodyOptions, 'expiry' | 'validForMs'> = {},
  ): Transaction {
    options = copyOptions(options, {
      maxFee: true,
      salt: true,
      memo: true,
      ...PRECONDITION_OPTION_KEYS,
    });
    const plan = {
      steps: [{ signer: this.#id, operation: copyData(operation) }],
      scopedKey: this.scopedKey,
    };
    const itemVersions = addOwnListings(chainId, options);
    return this.signBody(
      chainId,
      createBody(plan, OFFLINE_CONTEXT, { ...options, expiry, itemVersions }),
    );
  }

  /** Fails if `body` needs this account's signature under another grant, or under none. */
  #checkScope(body: TransactionBody): void {
    const required = body.sender === this.account ? findExtension(body, 'scoped_key') : undefined;
    if (required?.grant === this.scopedKey?.grant) return;
    const formatKey = (key?: ScopedKey) => (key ? `the key of grant ${key.grant}` : 'its own key');
    const message = `account ${this.account} must sign the transaction with ${formatKey(required)}, not ${formatKey(this.scopedKey)}`;
    throw new WalletError('not_a_signer', message);
  }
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
  recordSignature(chainId, copy.body, signer);
  const signature = await key.signMessage(createMessage(chainId, copy.body, signerIndex));
  if (signerIndex === 0) return { ...copy, signature };
  return { ...copy, cosignatures: copy.cosignatures?.with(signerIndex - 1, signature) };
}

/** Stores what later transactions must know about `body`, before its signature exists. */
function recordSignature(chainId: Hex, body: TransactionBody, signer: SignerId): void {
  recordSignedItems(chainId, body, signer);
  recordChannelNumbers(chainId, body, signer);
  recordRecoveries(chainId, body);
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
