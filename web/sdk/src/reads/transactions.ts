/** Reads of included transactions. */

import { NodeError, requireField, VerificationError } from '../errors.js';
import type { Hex } from '../schema/codec.js';
import { TRANSACTION_BODY, type TransactionBody } from '../schema/transaction.js';
import { type ReceiptResult, RECEIPTS_RESPONSE, STATE_RESPONSE } from '../schema/responses.js';
import { computeTransactionId } from '../transaction/encoding.js';
import { type VerifiedReceipt, verifyExpiry, verifyReceipt } from '../verify/proofs.js';
import type { Attempt } from './attempt.js';

/** Time for which a read of a receipt waits for a state certificate. */
const CERTIFICATE_WAIT_MS = 1000;

/** Returns the body that hashes to the transaction ID `id`. */
export async function fetchTransactionBody(
  { view, node, signal }: Attempt,
  id: Hex,
): Promise<TransactionBody> {
  const request = { path: `transactions/${id}`, query: view.getReadQuery() };
  const body = await node.fetchJson(TRANSACTION_BODY, request, signal);
  if (computeTransactionId(view.keys.chainId, body) !== id) {
    throw new VerificationError('wrong_transaction', `the body does not hash to transaction ${id}`);
  }
  return body;
}

/** Returns the status of the transaction `id`. A proxy passes the second route to its archives. */
async function fetchStatus({ node, signal }: Attempt, id: Hex, expiry: number | undefined) {
  const request = { path: 'receipts', body: { queries: [{ id, expiry }], wait_ms: 0 } };
  const response = await node.fetchJson(RECEIPTS_RESPONSE, request, signal);
  if (response.results[0]?.cause !== 'pruned') return response;
  return node.fetchJson(RECEIPTS_RESPONSE, { path: `receipts/${id}`, query: { expiry } }, signal);
}

/** Fails unless the node proves that no block includes the transaction `id` with `expiry`. */
export async function checkExpiry(attempt: Attempt, id: Hex, expiry: number): Promise<void> {
  const { view, node, signal } = attempt;
  const response = await fetchStatus(attempt, id, expiry);
  const proof = response.results[0]?.expiryProof;
  if (!proof) throw explainMissingProof(`expiry proof for transaction ${id}`, response, expiry);
  const state = requireField(response.state, 'state');
  await view.acceptState(node, state, signal);
  verifyExpiry(state.summary.history, id, expiry, proof);
}

/** Returns the proven outcome of the included transaction `id`. */
export async function fetchReceipt(
  { view, node, signal }: Attempt,
  id: Hex,
  expiry: number | undefined,
): Promise<VerifiedReceipt> {
  const fetchProof = () => fetchReceiptProof({ view, node, signal }, id, expiry);
  const { state, proof } = await fetchProof().catch(async (error: unknown) => {
    if (!(error instanceof ReceiptDenialError)) throw error;
    // A denial describes current state, but `/v1/receipts` takes no `ReadQuery`.
    const request = { path: 'state', query: view.getReadQuery() };
    const { height } = (await node.fetchJson(STATE_RESPONSE, request, signal)).state.certificate
      .statement;
    if (error.height >= height) throw error;
    return fetchProof().catch((error: unknown) => {
      // A node's height never decreases, so a proxy has chosen another, lagging node.
      if (!(error instanceof ReceiptDenialError) || error.height >= height) throw error;
      throw new NodeError(
        'lagging',
        `the node has height ${error.height}, but height ${height} is final`,
      );
    });
  });
  await view.acceptState(node, state, signal);
  return verifyReceipt(state.summary.history, id, proof);
}

/** A node has no receipt in the blocks up to `height`. */
class ReceiptDenialError extends NodeError {
  constructor(
    message: string,
    readonly height: number,
  ) {
    super('no_receipt', message);
  }
}

/** Returns the unverified receipt proof of the transaction `id`, and the state that it refers to. */
async function fetchReceiptProof(attempt: Attempt, id: Hex, expiry: number | undefined) {
  const { node, signal } = attempt;
  const fetchResponse = (waitMs: number) => {
    const body = { queries: [{ id, expiry }], wait_ms: waitMs };
    return node.fetchJson(RECEIPTS_RESPONSE, { path: 'receipts', body, waitMs }, signal);
  };
  const subject = `receipt for transaction ${id}`;
  let response = await fetchStatus(attempt, id, expiry);
  // A receipt of the newest block is `pending` until that block's state certificate arrives.
  if (response.results[0]?.status === 'pending') {
    const longPoll = fetchResponse(CERTIFICATE_WAIT_MS);
    const polledProof = (await longPoll.catch(() => undefined))?.results[0]?.receiptProof;
    // Without a `cause`, a final block may include the transaction. Only a proof replaces that
    // response, because a proxy can route `longPoll` to a node that lacks the block.
    if (response.results[0].cause !== null || polledProof || signal.aborted)
      response = await longPoll;
  }
  const proof = response.results[0]?.receiptProof;
  if (!proof) throw explainMissingProof(subject, response, expiry);
  return { state: requireField(response.state, 'state'), proof };
}

/** Returns the error of a `response` without the proof `subject`, for a query with `expiry`. */
function explainMissingProof(
  subject: string,
  { height, results: [result] }: { height: number; results: ReceiptResult[] },
  expiry: number | undefined,
): NodeError {
  const [message, cause] = [`the node has no ${subject} up to height ${height}`, result?.cause];
  const describeGap = (reason: string) =>
    `the node cannot prove any ${subject}: it ${reason} a block of its validity window`;
  if (cause === 'pruned') return new NodeError('pruned', describeGap('has pruned'));
  if (cause === 'unavailable' || cause === 'read_limit')
    return new NodeError('pruned', describeGap('cannot read'));
  if (result?.status === 'pending' && cause === null)
    return new NodeError('not_final', describeGap('has no state certificate for'));
  const mayHavePruned = result?.status === 'unknown' && cause === null && expiry !== undefined;
  if (mayHavePruned) return new NodeError('pruned', describeGap('may have pruned'));
  return new ReceiptDenialError(message, height);
}
