/** Deep copies of a caller's transactions and operations, which may be class instances. */

import type { Transaction } from '../schema/transaction.js';
import type { Reference } from './references.js';

type NestedKey<T> = T extends readonly (infer Element)[]
  ? NestedKey<Element>
  : T extends object
    ? { [Key in keyof T]-?: Key | NestedKey<T[Key]> }[keyof T]
    : never;

type FieldKey = NestedKey<Transaction | Reference>;

/** The key of every field of a transaction, at any depth. The type check keeps the list complete. */
// prettier-ignore
const FIELD_KEYS = Object.keys({
  account: 0, address: 0, amount: 0, beacon: 0, blockId: 0, body: 0, chainId: 0, checkHeight: 0,
  closeTimeMs: 0, collection: 0, conflict: 0, cosignatures: 0, cosigners: 0, count: 0, createdBy: 0,
  draw: 0, encryptionKey: 0, expiry: 0, extensions: 0, groupId: 0, groupPublicKey: 0, hash: 0,
  height: 0, id: 0, identityKey: 0, item: 0, lane: 0, maxFee: 0, messages: 0, metadata: 0, name: 0,
  networkKey: 0, offender: 0, operation: 0, operations: 0, payerIndex: 0, payload: 0,
  possessionProof: 0, previousId: 0, previousSignature: 0, price: 0, prizes: 0, publicKey: 0,
  randomness: 0, recipient: 0, recoveryKey: 0, referenceMask: 0, revenueSharePpm: 0, royaltyPpm: 0,
  rules: 0, salt: 0, sender: 0, sequence: 0, signature: 0, signerIndex: 0, sizeBytes: 0, surcharge: 0,
  startHeight: 0, supplyCap: 0, term: 0, text: 0, ticketCap: 0, ticketCount: 0, ticketPrice: 0,
  total: 0, type: 0, uri: 0, validator: 0, view: 0, voteKey: 0, winnerCount: 0,
  channel: 0, number: 0, preconditions: 0, versions: 0, version: 0, asset: 0, budgets: 0,
  commission: 0, counterparties: 0, decimals: 0, expiryTimeMs: 0, grant: 0, kind: 0, minStock: 0,
  offer: 0, outcomeIndex: 0, outcomes: 0, permissions: 0, prize: 0, proceeds: 0, quantity: 0,
  sharePpm: 0, table: 0, target: 0, weight: 0,
} satisfies Record<FieldKey, 0>);

/**
 * Returns a copy with the own enumerable properties of `value`, and with each of `FIELD_KEYS` that it
 * inherits, such as a getter of its class. Other getters are not invoked. Unlike `structuredClone`,
 * it accepts proxies and functions, so validation names an invalid field.
 */
export function copyData<T>(value: T, copies = new Map<object, object>()): T {
  if (typeof value !== 'object' || value === null) return value;
  let copy = copies.get(value);
  if (!copy) {
    copy = Array.isArray(value) ? new Array<unknown>(value.length) : {};
    copies.set(value, copy);
    for (const key of new Set([
      ...Object.keys(value),
      ...FIELD_KEYS.filter((key) => key in value),
    ])) {
      const field = (value as Record<string, unknown>)[key];
      // An assignment to the key `__proto__` would hide it from validation.
      const descriptor = { writable: true, enumerable: true, configurable: true };
      Object.defineProperty(copy, key, { ...descriptor, value: copyData(field, copies) });
    }
  }
  return copy as T;
}
