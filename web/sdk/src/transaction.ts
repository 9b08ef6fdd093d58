/** Signing and encoding of transactions. */

import { ed25519 } from '@noble/curves/ed25519.js';
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from '@noble/hashes/utils.js';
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

const FORMAT_VERSION = '01';
const TRANSACTION_NAMESPACE = encodeDomain('dervanta/transaction');
/** Salts below this value take at most 3 bytes as a varint. */
const SALT_MODULUS = 2 ** 21;

/** A signed transaction. `structuredClone` and IndexedDB preserve it. */
export interface Transaction {
  body: TransactionBody;
  signature: Hex;
}

/** Returns the ID of `body` on the chain `chainId`. */
export function computeTransactionId(chainId: Hex, body: TransactionBody): Hex {
  checkArgument('chainId', HASH, chainId);
  return hashParts('dervanta/transaction-id', chainId, encodeValue(TRANSACTION_BODY, body));
}

/** Returns the bytes that a node accepts for `transaction`. */
export function encodeTransaction({ body, signature }: Transaction): Hex {
  const encodedBody = bytesToHex(encodeValue(TRANSACTION_BODY, body));
  return FORMAT_VERSION + encodedBody + checkArgument('signature', ED25519_SIGNATURE, signature);
}

/** Signs `body` with the key of the Ed25519 `seed`. */
export function signBody(chainId: Hex, body: TransactionBody, seed: Uint8Array): Transaction {
  const message = concatBytes(
    TRANSACTION_NAMESPACE,
    hexToBytes(computeTransactionId(chainId, body)),
  );
  return { body: structuredClone(body), signature: bytesToHex(ed25519.sign(message, seed)) };
}

/**
 * Signs for one account. `Wallet.createSigner` returns one.
 *
 * Equal bodies are one transaction. The salt is therefore a counter, which cannot repeat within
 * 2^21 transactions; its random start separates signers that share an account.
 */
export class Signer {
  readonly account: number;
  readonly #seed: Uint8Array;
  #nextSalt = new DataView(randomBytes(4).buffer).getUint32(0);

  constructor(account: number, seed: Uint8Array) {
    this.account = checkArgument('account', U32, account);
    this.#seed = seed;
  }

  /** Signs `operation` with the next salt. Each call creates a distinct transaction. */
  signOperation(chainId: Hex, expiry: number, operation: Operation): Transaction {
    const salt = this.#nextSalt++ % SALT_MODULUS;
    return signBody(chainId, { sender: this.account, expiry, salt, operation }, this.#seed);
  }
}
