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
  ED25519_SIGNATURE,
  type Hex,
  U32,
  U53,
  U64,
} from './codec.js';
import { OPERATION, type Operation } from './operation.js';

/** Maximum length of a memo, in UTF-8 bytes. */
export const MAX_MEMO_BYTES = 256;

/** An optional part of a transaction. A body has each at most once, in this order. */
export type TransactionExtension =
  { type: 'listing_sequence'; sequence: number } | { type: 'memo'; text: string };

const EXTENSION = defineVariant<TransactionExtension>({
  listing_sequence: defineWrapper('sequence', U53),
  memo: defineWrapper('text', defineString(MAX_MEMO_BYTES)),
});

/** The part of a transaction that its ID and signature cover. */
export interface TransactionBody {
  /** Account that signs and pays the fee. */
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

const FORMAT_1_BODY = defineRecord({ sender: U32, expiry: U53, salt: U32, operation: OPERATION });
const FORMAT_2_BODY = defineRecord({
  sender: U32,
  expiry: U53,
  salt: U53,
  maxFee: U64,
  operation: OPERATION,
  extensions: defineList(EXTENSION, 2),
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

/** A body with its signature. `formatTransaction` stores it as text. */
export interface Transaction {
  body: TransactionBody;
  signature: Hex;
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
  },
  read(input) {
    const format = convertField('format', () => FORMAT.read(input));
    const body = (format === 1 ? FORMAT_1_BODY : FORMAT_2_BODY).read(input);
    return { body, ...SIGNATURE_FIELD.read(input) };
  },
};
