/** The responses that verified reads and sends use. */

import type { ApiError } from '../errors.js';
import { CERTIFIED_STATE, type CertifiedState } from './chain.js';
import {
  type Codec,
  defineOpenEnum,
  defineList,
  defineOptional,
  defineRecord,
  defineString,
  TEXT,
  U53,
} from './codec.js';
import { ABSENCE_PROOF, EXPIRY_PROOF, RECEIPT_PROOF } from './history.js';
import { PURCHASE } from './draw.js';
import { defineLeafProof, type Table } from './proofs.js';

/** Maximum number of purchases in one page of a ticket list. */
export const TICKET_PAGE_SIZE = 10_000;
const MAX_RESULT_COUNT = 1000;

export const API_ERROR = defineRecord<Required<ApiError>>({
  code: defineString(64),
  message: TEXT,
  height: U53,
  firstHeight: defineOptional(U53),
});

export const STATE_RESPONSE = defineRecord({ state: CERTIFIED_STATE });

/** Defines a record's proof with its state. The unproven copy of the record is ignored. */
export function defineRecordResponse<R>(table: Table<R>) {
  return defineRecord({
    // A draw that has left the state has none.
    proof: defineOptional(
      defineRecord({ state: CERTIFIED_STATE, record: defineLeafProof(table.leaf) }),
    ),
  });
}

/** Defines a proof under the history root of its state. */
export function defineHistoryResponse<Proof>(proof: Codec<Proof>) {
  return defineRecord<{ state: CertifiedState; proof: Proof }>({ state: CERTIFIED_STATE, proof });
}

export const TICKET_PAGE = defineRecord({ purchases: defineList(PURCHASE, TICKET_PAGE_SIZE) });

const TRANSACTION_STATUS = defineOpenEnum(
  ['pending', 'applied', 'failed', 'expired', 'unknown', 'refused'],
  'unknown',
);

export const SUBMIT_RESPONSE = defineRecord({
  height: U53,
  results: defineList(
    defineRecord({ status: TRANSACTION_STATUS, error: defineOptional(API_ERROR) }),
    MAX_RESULT_COUNT,
  ),
});

const RECEIPT_RESULT = defineRecord({
  status: TRANSACTION_STATUS,
  receiptProof: defineOptional(RECEIPT_PROOF),
  expiryProof: defineOptional(EXPIRY_PROOF),
  absenceProof: defineOptional(ABSENCE_PROOF),
  /** Why the node has found no receipt. */
  cause: defineOptional(defineString(64)),
});

export type ReceiptResult = ReturnType<typeof RECEIPT_RESULT.parse>;

export const RECEIPTS_RESPONSE = defineRecord({
  height: U53,
  state: defineOptional(CERTIFIED_STATE),
  results: defineList(RECEIPT_RESULT, MAX_RESULT_COUNT),
});
