/** What is known about one transaction, and the outcomes that follow from it. */

import { FormatError, requireField } from '../errors.js';
import { type Admission, isPossiblyAccepted } from '../network/admission.js';
import type { Endpoint } from '../network/endpoints.js';
import type { CertifiedState } from '../schema/chain.js';
import type { Hex } from '../schema/codec.js';
import type { Created, Failure } from '../schema/outcome.js';
import type { ApiError, ReceiptResult } from '../schema/responses.js';
import type { Transaction } from '../schema/transaction.js';
import { computeTransactionId, encodeTransaction } from '../transaction/encoding.js';
import { formatSigner, listMissingSigners } from '../transaction/group.js';
import { verifyExpiry, verifyReceipt } from '../verify/proofs.js';

/**
 * What became of a transaction.
 *
 * - `applied`, `failed`: proven to be in the final block of `height`. `allCreated` has an element for
 *   each operation, and `created` is the first. `operationIndex` is the one that failed among several.
 * - `expired`: proven never to be included. It is safe to sign again.
 * - `refused`: enough nodes refused it, and none may have accepted it. Or it was not sent,
 *   because its precheck failed.
 * - `unknown`: it may still execute. Send the same transaction again, and do not sign again.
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
  | { status: 'expired' }
  | { status: 'refused'; error: ApiError }
  | { status: 'unknown' };

export class Entry {
  readonly id: Hex;
  readonly expiry: number;
  readonly bytes: Hex;
  outcome: SendOutcome;
  /**
   * Number of submissions, except those that certainly left the transaction with no node. It
   * includes those that are unanswered or cancelled.
   */
  holderCount = 0;
  /** Whether a node has claimed to hold the transaction. */
  isAccepted = false;
  /** Number of nodes that accepted it from an attempt that then ended without a poll. */
  unpolledCount = 0;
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
        `transaction ${this.id} lacks the signature of ${missingSigners.join(' and ')}`,
      );
    }
    // Genesis holds no transactions, and has no history entry to prove that.
    this.outcome = { status: this.expiry === 0 ? 'expired' : 'unknown' };
  }

  get isResolved(): boolean {
    return this.outcome.status !== 'unknown';
  }

  /** Records the answer to a submission that `holderCount` includes. */
  recordAdmission(node: Endpoint, admission: Admission): void {
    if (!isPossiblyAccepted(admission)) this.holderCount--;
    if (admission.type === 'accepted') this.isAccepted = true;
    if (admission.type === 'refused') this.refusingNodes.add(node);
  }

  /** Returns whether `confirmationCount` nodes refused the transaction, and none accepted it. */
  hasEnoughRefusals(confirmationCount: number): boolean {
    return !this.isAccepted && this.refusingNodes.size >= confirmationCount;
  }

  /** Makes `error` the outcome if enough nodes refused the transaction, and none can hold it. */
  confirmRefusal(error: ApiError, confirmationCount: number): void {
    if (this.holderCount === 0 && this.hasEnoughRefusals(confirmationCount)) {
      this.outcome = { status: 'refused', error };
    }
  }

  /** Records the outcome that `result` proves under the verified `state`, if it claims one. */
  recordResult(state: CertifiedState | null, result: ReceiptResult): void {
    const getHistoryRoot = () => requireField(state, 'state').summary.history;
    if (result.status === 'expired') {
      const proof = requireField(result.expiryProof, 'expiry_proof');
      verifyExpiry(getHistoryRoot(), this.id, this.expiry, proof);
      this.outcome = { status: 'expired' };
    } else if (result.status === 'applied' || result.status === 'failed') {
      const proof = requireField(result.receiptProof, 'receipt_proof');
      const { height, value, fee, group } = verifyReceipt(getHistoryRoot(), this.id, proof);
      this.outcome =
        value.type === 'applied'
          ? {
              status: 'applied',
              height,
              created: value.created,
              allCreated: group?.type === 'applied' ? group.created : [value.created],
              fee,
            }
          : {
              status: 'failed',
              height,
              failure: value.failure,
              operationIndex: group?.type === 'failed' ? group.operationIndex : null,
              fee,
            };
    }
  }
}
