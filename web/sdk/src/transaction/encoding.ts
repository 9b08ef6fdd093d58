/** A transaction's ID, its bytes, and the file that stores it. */

import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';
import { hashParts } from '../crypto/hash.js';
import { FormatError } from '../errors.js';
import {
  BYTES,
  checkArgument,
  decodeValue,
  defineInteger,
  defineRecord,
  encodeValue,
  HASH,
  type Hex,
  parseJson,
} from '../schema/codec.js';
import {
  TRANSACTION,
  TRANSACTION_BODY,
  type Transaction,
  type TransactionBody,
} from '../schema/transaction.js';

const FILE_VERSION = 1;
const MAX_FILE_LENGTH = 64 * 1024;
const TRANSACTION_FILE = defineRecord({
  version: defineInteger(FILE_VERSION, FILE_VERSION),
  chainId: HASH,
  transaction: BYTES,
});

/** Returns the ID of `body` on the chain `chainId`. */
export function computeTransactionId(chainId: Hex, body: TransactionBody): Hex {
  checkArgument('chainId', HASH, chainId);
  const domain =
    body.maxFee === undefined ? 'dervanta/transaction-id' : 'dervanta/transaction-id/2';
  return hashParts(domain, chainId, encodeValue(TRANSACTION_BODY, body));
}

/** Returns the bytes that a node accepts for `transaction`. */
export function encodeTransaction(transaction: Transaction): Hex {
  return bytesToHex(encodeValue(TRANSACTION, transaction));
}

/** The inverse of {@link encodeTransaction}. It does not verify the signatures. */
export function decodeTransaction(bytes: Hex): Transaction {
  return decodeValue(TRANSACTION, hexToBytes(checkArgument('bytes', BYTES, bytes)));
}

/** Returns the text that stores `transaction`, which may still lack signatures. It has one line. */
export function formatTransaction(chainId: Hex, transaction: Transaction): string {
  return JSON.stringify({
    version: FILE_VERSION,
    chain_id: checkArgument('chainId', HASH, chainId),
    transaction: encodeTransaction(transaction),
  });
}

/** The inverse of {@link formatTransaction}. It fails if `text` belongs to another chain. */
export function parseTransaction(chainId: Hex, text: string): Transaction {
  if (text.length > MAX_FILE_LENGTH) {
    throw new FormatError(`expected at most ${MAX_FILE_LENGTH} characters`);
  }
  const file = parseJson(TRANSACTION_FILE, text);
  if (file.chainId === chainId) return decodeTransaction(file.transaction);
  const reason = `the transaction belongs to chain ${file.chainId}; expected ${chainId}`;
  throw new FormatError(reason, ['chain_id']);
}
