/** Signing and encoding of transactions. */

import { ed25519 } from '@noble/curves/ed25519.js';
import { bytesToHex, concatBytes, hexToBytes } from '@noble/hashes/utils.js';
import { encodeDomain, hashParts } from './crypto/hash.js';
import {
  checkArgument,
  ED25519_SIGNATURE,
  encodeValue,
  HASH,
  type Hex,
  U32,
} from './schema/codec.js';
import { type Operation, TRANSACTION_BODY, type TransactionBody } from './schema/operation.js';
import { type BodyOptions, createBody } from './transaction-body.js';

const TRANSACTION_NAMESPACE = encodeDomain('dervanta/transaction');
/** The values of a chain with the default parameters. */
const DEFAULT_CONTEXT = { roundIntervalMs: 5000, prices: { spaceUnit: 1n, stateByte: 1n } };

/** A signed transaction. `structuredClone` and IndexedDB preserve it. */
export interface Transaction {
  body: TransactionBody;
  signature: Hex;
}

/** Returns the ID of `body` on the chain `chainId`. */
export function computeTransactionId(chainId: Hex, body: TransactionBody): Hex {
  checkArgument('chainId', HASH, chainId);
  const domain =
    body.maxFee === undefined ? 'dervanta/transaction-id' : 'dervanta/transaction-id/2';
  return hashParts(domain, chainId, encodeValue(TRANSACTION_BODY, body));
}

/** Returns the bytes that a node accepts for `transaction`. */
export function encodeTransaction({ body, signature }: Transaction): Hex {
  const encodedBody = bytesToHex(encodeValue(TRANSACTION_BODY, body));
  const format = body.maxFee === undefined ? '01' : '02';
  return format + encodedBody + checkArgument('signature', ED25519_SIGNATURE, signature);
}

/** Signs `body` with the key of the Ed25519 `seed`. */
export function signBody(chainId: Hex, body: TransactionBody, seed: Uint8Array): Transaction {
  const message = concatBytes(
    TRANSACTION_NAMESPACE,
    hexToBytes(computeTransactionId(chainId, body)),
  );
  return { body: structuredClone(body), signature: bytesToHex(ed25519.sign(message, seed)) };
}

/** Signs for one account. `Wallet.createSigner` returns one. */
export class Signer {
  readonly account: number;
  readonly #seed: Uint8Array;

  constructor(account: number, seed: Uint8Array) {
    this.account = checkArgument('account', U32, account);
    this.#seed = seed;
  }

  /** Signs `body`, whose sender must be this account. */
  signBody(chainId: Hex, body: TransactionBody): Transaction {
    return signBody(chainId, body, this.#seed);
  }

  /**
   * Signs `operation` offline. The default maximum fee assumes that both prices are 1. Listings are
   * ordered by `expiry`, which for them may be at most 60 above the next height.
   */
  signOperation(
    chainId: Hex,
    expiry: number,
    operation: Operation,
    options: Omit<BodyOptions, 'expiry'> = {},
  ): Transaction {
    const context = { ...DEFAULT_CONTEXT, height: expiry };
    return this.signBody(
      chainId,
      createBody(this.account, operation, context, { ...options, expiry }),
    );
  }
}
