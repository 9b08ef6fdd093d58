/** Signing of transactions. Nothing here contacts a node. */

import { concatBytes, hexToBytes } from '@noble/hashes/utils.js';
import type { SigningKey } from '../crypto/ed25519.js';
import { encodeDomain } from '../crypto/hash.js';
import { WalletError } from '../errors.js';
import { checkArgument, type Hex, U32 } from '../schema/codec.js';
import type { Operation } from '../schema/operation.js';
import type { Transaction, TransactionBody } from '../schema/transaction.js';
import { type BodyOptions, createBody } from './body.js';
import { computeTransactionId } from './encoding.js';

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
  readonly #key: SigningKey;

  constructor(account: number, key: SigningKey) {
    this.account = checkArgument('account', U32, account);
    this.#key = key;
  }

  /** Returns a copy of `transaction` with this account's signature. */
  async signTransaction(chainId: Hex, transaction: Transaction): Promise<Transaction> {
    const body = structuredClone(transaction.body);
    if (body.sender !== this.account) {
      throw new WalletError(
        'wrong_account',
        `account ${this.account} is not a signer of the transaction`,
      );
    }
    return { body, signature: await this.#key.signMessage(createMessage(chainId, body)) };
  }

  /** Signs `body`, whose sender must be this account. */
  signBody(chainId: Hex, body: TransactionBody): Transaction {
    const signature = this.#key.signMessageSync(createMessage(chainId, body));
    return { body: structuredClone(body), signature };
  }

  /**
   * Signs `operation` offline. The default maximum fee assumes that both prices are 1. Listings are
   * ordered by `expiry`, which for them may be at most 60 above the next height.
   */
  signOperation(
    chainId: Hex,
    expiry: number,
    operation: Operation,
    options: Omit<BodyOptions, 'expiry' | 'validForMs'> = {},
  ): Transaction {
    const body = createBody(this.account, operation, OFFLINE_CONTEXT, { ...options, expiry });
    return this.signBody(chainId, body);
  }
}

function createMessage(chainId: Hex, body: TransactionBody) {
  return concatBytes(TRANSACTION_NAMESPACE, hexToBytes(computeTransactionId(chainId, body)));
}
