/** Transactions, in formats 1 and 2. */

import {
  type Codec,
  convertField,
  defineInteger,
  defineList,
  defineOptional,
  defineRecord,
  defineString,
  defineVariant,
  defineWrapper,
  ED25519_PUBLIC_KEY,
  ED25519_SIGNATURE,
  type Hex,
  U32,
  U53,
  U64,
  U8,
} from './codec.js';
import { OPERATION, type Operation } from './operation.js';

/** Maximum length of a memo, in UTF-8 bytes. */
export const MAX_MEMO_BYTES = 256;

/** Maximum number of signers, and of operations, in one transaction. */
export const MAX_GROUP_LENGTH = 16;

export const MEMO = defineString(MAX_MEMO_BYTES);

/** A signer of a transaction: an account with its current key, or a key by itself. */
export type SignerId = { type: 'account'; id: number } | { type: 'key'; publicKey: Hex };

/** The signers and operations from index 1. `describeBody` resolves the indices. */
export interface AtomicGroup {
  cosigners: SignerId[];
  /** The signer that pays the fee. */
  payerIndex: number;
  /** Bit `i` of `referenceMask` makes the `i`-th ID in `operation` the index of an earlier operation. */
  operations: { signerIndex: number; operation: Operation; referenceMask: number }[];
}

const SIGNER_ID = defineVariant<SignerId>({
  account: defineWrapper('id', U32),
  key: defineWrapper('publicKey', ED25519_PUBLIC_KEY),
});
const GROUP_OPERATION = defineRecord({ signerIndex: U8, operation: OPERATION, referenceMask: U32 });

/** Maximum number of versions that the precondition of an item accepts. */
export const MAX_ACCEPTED_VERSION_COUNT = 4;
export const MAX_PRECONDITION_COUNT = 256;
export const CHANNEL = defineInteger(0, 255);

/** A condition on the state before a transaction's first operation. */
export type Precondition =
  | { type: 'channel'; account: number; channel: number; number: number }
  | { type: 'item'; item: number; versions: bigint[] }
  | { type: 'recovery'; account: number; version: bigint };

const PRECONDITION = defineVariant<Precondition>({
  channel: defineRecord({ account: U32, channel: CHANNEL, number: U53 }),
  item: defineRecord({ item: U53, versions: defineList(U64, MAX_ACCEPTED_VERSION_COUNT, 1) }),
  recovery: defineRecord({ account: U32, version: U64 }),
});

/** The grant under which a transaction is signed, instead of with its sender's key. */
export interface ScopedKey {
  grant: number;
  publicKey: Hex;
}

/** An optional part of a transaction. A body has each at most once, in this order. Only old ones have the first. */
export type TransactionExtension =
  | { type: 'listing_sequence'; sequence: number }
  | { type: 'memo'; text: string }
  | ({ type: 'group' } & AtomicGroup)
  | { type: 'preconditions'; preconditions: Precondition[] }
  | ({ type: 'scoped_key' } & ScopedKey);

const EXTENSION = defineVariant<TransactionExtension>({
  listing_sequence: defineWrapper('sequence', U53),
  memo: defineWrapper('text', MEMO),
  group: defineRecord<AtomicGroup>({
    cosigners: defineList(SIGNER_ID, MAX_GROUP_LENGTH - 1),
    payerIndex: U8,
    operations: defineList(GROUP_OPERATION, MAX_GROUP_LENGTH - 1),
  }),
  preconditions: defineWrapper(
    'preconditions',
    defineList(PRECONDITION, MAX_PRECONDITION_COUNT, 1),
  ),
  scoped_key: defineRecord<ScopedKey>({ grant: U32, publicKey: ED25519_PUBLIC_KEY }),
});

/** The part of a transaction that its ID and signature cover. */
export interface TransactionBody {
  /** Account that requests `operation`. It pays the fee unless a group names another payer. */
  sender: number;
  /** Last height at which the transaction may execute. */
  expiry: number;
  /** Distinguishes transactions that are otherwise equal. */
  salt: number;
  /** The most that the sender pays. Format 1 has none, and accepts only the uncongested price. */
  maxFee?: bigint;
  operation: Operation;
  /** Present if `maxFee` is. */
  extensions?: TransactionExtension[];
}

/** Returns the extension of `body` that has `type`. */
export function findExtension<Type extends TransactionExtension['type']>(
  body: TransactionBody,
  type: Type,
) {
  return body.extensions?.find(
    (extension): extension is Extract<TransactionExtension, { type: Type }> =>
      extension.type === type,
  );
}

/** Returns the preconditions of `body`, in the order in which the ledger checks them. */
export function listPreconditions(body: TransactionBody): Precondition[] {
  return findExtension(body, 'preconditions')?.preconditions ?? [];
}

const FORMAT_1_BODY = defineRecord({ sender: U32, expiry: U53, salt: U32, operation: OPERATION });
const FORMAT_2_BODY = defineRecord({
  sender: U32,
  expiry: U53,
  salt: U53,
  maxFee: U64,
  operation: OPERATION,
  extensions: defineList(EXTENSION, 5),
});
const MAX_FEE_FIELD = defineRecord({ maxFee: defineOptional(U64) });

function selectCodec(maxFee: bigint | undefined): Codec<TransactionBody> {
  return maxFee === undefined ? FORMAT_1_BODY : FORMAT_2_BODY;
}

/** A body's bytes do not name its format, so only {@link TRANSACTION} reads them. */
export const TRANSACTION_BODY: Omit<Codec<TransactionBody>, 'read'> = {
  parse: (json) => selectCodec(MAX_FEE_FIELD.parse(json).maxFee ?? undefined).parse(json),
  write: (body, output) => selectCodec(body.maxFee).write(body, output),
};

/** A body with its signatures. `formatTransaction` stores it as text. */
export interface Transaction {
  body: TransactionBody;
  /** The sender's. */
  signature: Hex;
  /** One for each cosigner; present if `body` has a group. */
  cosignatures?: Hex[];
}

/** The value of a signature that its signer has not added yet. */
export const MISSING_SIGNATURE = '00'.repeat(64);

const FORMAT = defineInteger(1, 2);
const SIGNATURE_FIELD = defineRecord({ signature: ED25519_SIGNATURE });

export const TRANSACTION: Omit<Codec<Transaction>, 'parse'> = {
  write(transaction, output) {
    FORMAT.write(transaction.body.maxFee === undefined ? 1 : 2, output);
    TRANSACTION_BODY.write(transaction.body, output);
    SIGNATURE_FIELD.write(transaction, output);
    for (const index of findExtension(transaction.body, 'group')?.cosigners.keys() ?? []) {
      convertField('cosignatures', () =>
        ED25519_SIGNATURE.write(transaction.cosignatures?.[index] ?? '', output),
      );
    }
  },
  read(input) {
    const format = convertField('format', () => FORMAT.read(input));
    const body = (format === 1 ? FORMAT_1_BODY : FORMAT_2_BODY).read(input);
    const { signature } = SIGNATURE_FIELD.read(input);
    const cosignatures = findExtension(body, 'group')?.cosigners.map(() =>
      ED25519_SIGNATURE.read(input),
    );
    return { body, signature, ...(cosignatures && { cosignatures }) };
  },
};
