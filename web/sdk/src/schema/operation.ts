/** The operations that an account can sign. */

import {
  BATCH_REFERENCE,
  type BatchReference,
  TERM_ID,
  type TermId,
  VOTE_KIND,
  type VoteKind,
} from './chain.js';
import {
  BLS_PUBLIC_KEY,
  BLS_SIGNATURE,
  convertField,
  defineByteArray,
  defineInteger,
  defineOptional,
  definePair,
  defineRecord,
  defineString,
  defineVariant,
  defineWrapper,
  ED25519_PUBLIC_KEY,
  ED25519_SIGNATURE,
  HASH,
  type Hex,
  mapCodec,
  U32,
  U53,
  U64,
  type VariantCodecs,
} from './codec.js';
import { COLLECTION_TERMS, type CollectionTerms, MAX_MINT_COUNT } from './collection.js';
import { DRAW_RULES, DRAW_TERMS, type DrawRule, type DrawTerms, TICKET_COUNT } from './draw.js';
import { NAME } from './ledger.js';
import { isMarketOperation, MARKET_OPERATION, type MarketOperation } from './market-operation.js';

/** A 253-byte DNS name, a colon and a port. */
export const ADDRESS = defineString(259);

/** A node's consent to be bonded by one account. The node's operator creates it with the CLI. */
export interface BondRequest {
  identityKey: Hex;
  voteKey: Hex;
  networkKey: Hex;
  encryptionKey: Hex;
  /** The `host:port` that peers dial. */
  address: string;
  possessionProof: Hex;
  signature: Hex;
}

export const BOND_REQUEST = defineRecord<BondRequest>({
  identityKey: ED25519_PUBLIC_KEY,
  voteKey: BLS_PUBLIC_KEY,
  networkKey: defineByteArray(32),
  encryptionKey: defineByteArray(32),
  address: ADDRESS,
  possessionProof: BLS_SIGNATURE,
  signature: ED25519_SIGNATURE,
});

/** What a producer signs for one batch of its lane. */
export interface LaneBatchHeader {
  term: TermId;
  sequence: number;
  previousId: Hex;
  /** An offender chooses it, so it can exceed 2^53. */
  checkHeight: bigint;
  payload: BatchReference;
}

/** Two conflicting messages, each with its signature. A proposal is named by its block ID. */
export type Conflict =
  | { type: 'proposals'; messages: [[Hex, Hex], [Hex, Hex]] }
  | { type: 'votes'; messages: [[VoteKind, Hex], [VoteKind, Hex]] }
  | { type: 'batches'; messages: [[LaneBatchHeader, Hex], [LaneBatchHeader, Hex]] };

/** A slashable offence in one view. */
export interface Evidence {
  /** The validator that signed both messages. */
  offender: number;
  /** Height of both messages. The offender chooses it, so it can exceed 2^53. */
  height: bigint;
  view: number;
  conflict: Conflict;
}

const SIGNED_PROPOSAL = definePair(HASH, ED25519_SIGNATURE);
const SIGNED_VOTE = definePair(VOTE_KIND, BLS_SIGNATURE);
const SIGNED_BATCH = definePair(
  defineRecord<LaneBatchHeader>({
    term: TERM_ID,
    sequence: U32,
    previousId: HASH,
    checkHeight: U64,
    payload: BATCH_REFERENCE,
  }),
  ED25519_SIGNATURE,
);

export const EVIDENCE = defineRecord<Evidence>({
  offender: U32,
  height: U64,
  view: U32,
  conflict: defineVariant<Conflict>({
    proposals: defineWrapper('messages', definePair(SIGNED_PROPOSAL, SIGNED_PROPOSAL)),
    votes: defineWrapper('messages', definePair(SIGNED_VOTE, SIGNED_VOTE)),
    batches: defineWrapper('messages', definePair(SIGNED_BATCH, SIGNED_BATCH)),
  }),
});

/** The effect that a transaction requests. A purchase with `total` fails at any other cost. */
export type Operation = PlainOperation | MarketOperation;

/** An operation whose amounts are coins. */
type PlainOperation =
  | { type: 'create_account'; publicKey: Hex; amount: bigint }
  | { type: 'transfer'; recipient: number; amount: bigint }
  | { type: 'mint_item'; name: string }
  | { type: 'transfer_item'; item: number; recipient: number }
  | { type: 'list_item'; item: number; price: bigint }
  | { type: 'cancel_listing'; item: number }
  | { type: 'buy_item'; item: number; price: bigint }
  | ({ type: 'create_draw'; rules?: DrawRule[] } & DrawTerms)
  | { type: 'buy_tickets'; draw: number; ticketCount: number; total?: bigint }
  | { type: 'cancel_draw'; draw: number }
  | ({ type: 'bond' } & BondRequest)
  | { type: 'exit'; validator: number }
  | { type: 'withdraw'; validator: number }
  | { type: 'withdraw_income'; validator: number }
  | ({ type: 'submit_evidence' } & Evidence)
  | { type: 'burn_item'; item: number }
  | { type: 'change_key'; publicKey: Hex }
  | { type: 'set_recovery_key'; recoveryKey: Hex | null }
  | { type: 'recover_account'; account: number; publicKey: Hex }
  | ({ type: 'create_collection' } & CollectionTerms)
  | { type: 'mint_editions'; collection: number; count: number; recipient: number };

/** In the encoding, each optional field of an operation makes another variant. */
type EncodedOperation =
  | PlainOperation
  | { type: 'market'; operation: MarketOperation }
  | { type: 'create_draw_with_rules'; terms: DrawTerms; rules: DrawRule[] }
  | { type: 'buy_tickets_with_total'; draw: number; ticketCount: number; total: bigint };

const OPERATION_CODECS: VariantCodecs<EncodedOperation> = {
  create_account: defineRecord({ publicKey: ED25519_PUBLIC_KEY, amount: U64 }),
  transfer: defineRecord({ recipient: U32, amount: U64 }),
  mint_item: defineRecord({ name: NAME }),
  transfer_item: defineRecord({ item: U53, recipient: U32 }),
  list_item: defineRecord({ item: U53, price: U64 }),
  cancel_listing: defineRecord({ item: U53 }),
  buy_item: defineRecord({ item: U53, price: U64 }),
  create_draw: DRAW_TERMS,
  buy_tickets: defineRecord({ draw: U53, ticketCount: TICKET_COUNT }),
  cancel_draw: defineRecord({ draw: U53 }),
  bond: BOND_REQUEST,
  exit: defineRecord({ validator: U32 }),
  withdraw: defineRecord({ validator: U32 }),
  submit_evidence: EVIDENCE,
  burn_item: defineRecord({ item: U53 }),
  change_key: defineRecord({ publicKey: ED25519_PUBLIC_KEY }),
  set_recovery_key: defineRecord({ recoveryKey: defineOptional(ED25519_PUBLIC_KEY) }),
  recover_account: defineRecord({ account: U32, publicKey: ED25519_PUBLIC_KEY }),
  create_collection: COLLECTION_TERMS,
  mint_editions: defineRecord({
    collection: U53,
    count: defineInteger(1, MAX_MINT_COUNT),
    recipient: U32,
  }),
  create_draw_with_rules: {
    ...defineRecord({ terms: DRAW_TERMS, rules: DRAW_RULES }),
    // The caller's operation has no field `terms` for an error to name.
    write({ terms, rules }, output) {
      DRAW_TERMS.write(terms, output);
      convertField('rules', () => DRAW_RULES.write(rules, output));
    },
  },
  buy_tickets_with_total: defineRecord({ draw: U53, ticketCount: TICKET_COUNT, total: U64 }),
  market: {
    ...defineWrapper('operation', MARKET_OPERATION),
    write: ({ operation }, output) => MARKET_OPERATION.write(operation, output),
  },
  withdraw_income: defineRecord({ validator: U32 }),
};
const ENCODED_OPERATION = defineVariant<EncodedOperation>(OPERATION_CODECS);

export const OPERATION = mapCodec(ENCODED_OPERATION, mergeVariants, selectVariant);

function mergeVariants(encoded: EncodedOperation): Operation {
  if (encoded.type === 'market') return encoded.operation;
  if (encoded.type === 'buy_tickets_with_total') return { ...encoded, type: 'buy_tickets' };
  if (encoded.type !== 'create_draw_with_rules') return encoded;
  return { type: 'create_draw', ...encoded.terms, rules: encoded.rules };
}

function selectVariant(operation: Operation): EncodedOperation {
  if (isMarketOperation(operation)) return { type: 'market', operation };
  if (operation.type === 'buy_tickets' && operation.total !== undefined) {
    return { ...operation, type: 'buy_tickets_with_total', total: operation.total };
  }
  if (operation.type !== 'create_draw' || operation.rules === undefined) return operation;
  return { type: 'create_draw_with_rules', terms: operation, rules: operation.rules };
}

/** Returns the key that `operation` gives to an account. */
export function getAssignedKey(operation: {
  type: Operation['type'];
  publicKey?: Hex;
}): Hex | undefined {
  return operation.type === 'create_grant' ? undefined : operation.publicKey;
}
