/** What is known about one transaction, and the outcomes that follow from it. */

import { type ApiError, FormatError, requireField } from '../errors.js';
import type { Admission } from '../network/admission.js';
import type { Endpoint } from '../network/endpoints.js';
import type { CertifiedState } from '../schema/chain.js';
import type { Hex } from '../schema/codec.js';
import type { Created, Failure } from '../schema/outcome.js';
import type { ReceiptResult } from '../schema/responses.js';
import type { Transaction } from '../schema/transaction.js';
import {
  computeTransactionId,
  decodeTransaction,
  encodeTransaction,
} from '../transaction/encoding.js';
import { findFormError } from '../transaction/form.js';
import { formatSigner, listMissingSigners } from '../transaction/group.js';
import { type VerifiedReceipt, verifyExpiry, verifyReceipt } from '../verify/proofs.js';
import { FULL_WIDTH } from './pacing.js';

/**
 * What became of a transaction.
 *
 * - `applied`, `failed`: proven to be in the final block of `height`. `allCreated` has an element for
 *   each operation, and `created` is the first. `operationIndex` is the one that failed among several.
 * - `expired`: proven never to be included. It is safe to sign again.
 * - `refused`: it was not sent, because no block can include it, or because it was just signed and
 *   its precheck failed. No answer of a node has this result.
 * - `unknown`: it may have executed, or still may. Send the same transaction again, and do not sign again.
 *   A transaction of a replaced chain has this result too; look it up with `PreviousChain`.
 *
 * `cause` is the last refusal by a node, if there was one. It is not proven.
 */
export type SendOutcome =
  | {
      status: 'applied';
      height: number;
      created: Created;
      allCreated: Created[];
      fee: bigint | null;
    }
  | {
      status: 'failed';
      height: number;
      failure: Failure;
      operationIndex: number | null;
      fee: bigint | null;
    }
  | { status: 'expired'; cause?: ApiError }
  | { status: 'refused'; error: ApiError }
  | { status: 'unknown'; cause?: ApiError };

/** Returns the outcome that a send reports for the transaction of `receipt`. */
export function convertReceipt({ height, value, fee, group }: VerifiedReceipt): SendOutcome {
  if (value.type === 'failed') {
    const operationIndex = group?.type === 'failed' ? group.operationIndex : null;
    return { status: 'failed', height, failure: value.failure, operationIndex, fee };
  }
  const allCreated = group?.type === 'applied' ? group.created : [value.created];
  return { status: 'applied', height, created: value.created, allCreated, fee };
}

export class Entry {
  readonly id: Hex;
  readonly expiry: number;
  readonly bytes: Hex;
  outcome: SendOutcome;
  /** Whether its send has ended, so that a shared chunk makes no further request for it. */
  isAbandoned = false;
  /** Whether a node has claimed to hold the transaction. */
  isAccepted = false;
  /** Number of nodes that accepted it from an attempt that then ended without a poll. */
  unpolledCount = 0;
  /** Number of answers that reported an overload, at most {@link FULL_WIDTH}. */
  overloadCount = 0;
  /** The nodes that refused the transaction. */
  readonly refusingNodes = new Set<Endpoint>();

  constructor(
    chainId: Hex,
    readonly transaction: Transaction,
  ) {
    this.id = computeTransactionId(chainId, transaction.body);
    this.expiry = transaction.body.expiry;
    this.bytes = encodeTransaction(transaction);
    const missingSigners = listMissingSigners(transaction).map(formatSigner);
    if (missingSigners.length > 0) {
      throw new FormatError(
        `transaction ${this.id} lacks the signature of ${missingSigners.join(' and ')}, so this copy was not sent; a complete copy may have been`,
      );
    }
    // Genesis holds no transactions, and has no history entry to prove that.
    this.outcome = { status: this.expiry === 0 ? 'expired' : 'unknown' };
    const { message } = findFormError(decodeTransaction(this.bytes).body) ?? {};
    if (message !== undefined) {
      const error = { code: 'malformed_transaction', message, height: 0 };
      this.outcome = { status: 'refused', error };
    }
  }

  get isResolved(): boolean {
    return this.outcome.status !== 'unknown' || this.isAbandoned;
  }

  /** Whether more answers have reported an overload than faulty nodes are likely to give. */
  get isThrottled(): boolean {
    return this.overloadCount === FULL_WIDTH;
  }

  recordOverload(): void {
    this.overloadCount = Math.min(this.overloadCount + 1, FULL_WIDTH);
  }

  /** Restores one attempt that an overload has removed, and returns whether there was one. */
  restoreAttempt(): boolean {
    const removedCount = Math.min(this.overloadCount, FULL_WIDTH - 1);
    this.overloadCount = Math.max(removedCount - 1, 0);
    return removedCount > 0;
  }

  recordAdmission(node: Endpoint, admission: Admission): void {
    if (admission.type === 'accepted') this.isAccepted = true;
    if (admission.type !== 'refused') return;
    this.refusingNodes.add(node);
    if (!this.isResolved) this.outcome = { status: 'unknown', cause: admission.error };
  }

  /** Returns whether `confirmationCount` nodes refused the transaction, and none accepted it. */
  hasEnoughRefusals(confirmationCount: number): boolean {
    return !this.isAccepted && this.refusingNodes.size >= confirmationCount;
  }

  /** Records the outcome that `result` proves under the verified `state`, if it claims one. */
  recordResult(state: CertifiedState | null, result: ReceiptResult): void {
    const getHistoryRoot = () => requireField(state, 'state').summary.history;
    if (result.status === 'expired') {
      const proof = requireField(result.expiryProof, 'expiry_proof');
      verifyExpiry(getHistoryRoot(), this.id, this.expiry, proof);
      this.outcome = { ...this.outcome, status: 'expired' };
    } else if (result.status === 'applied' || result.status === 'failed') {
      const proof = requireField(result.receiptProof, 'receipt_proof');
      this.outcome = convertReceipt(verifyReceipt(getHistoryRoot(), this.id, proof));
    }
  }
}
