/** Submission to one node, and the classification of its answer. */

import { type DervantaError, NodeError, requireField, ResponseError } from '../errors.js';
import type { Hex } from '../schema/codec.js';
import { type ApiError, SUBMIT_RESPONSE } from '../schema/responses.js';
import { checkEntryCount } from '../verify/proofs.js';
import { type NodeClient, requireNodeFault } from './node-client.js';

/** The API errors that call a transaction invalid. */
const REFUSAL_CODES = [
  'malformed_transaction',
  'invalid_signature',
  'unknown_sender',
  'expiry_too_far',
  'insufficient_fee',
];

/** One node's answer to the submission of one transaction. `failed` is no verdict on it. */
export type Admission =
  | { type: 'accepted' }
  | { type: 'refused'; error: ApiError }
  | { type: 'failed'; error: DervantaError };

/** Returns whether the node may hold the transaction. */
export function isPossiblyAccepted(admission: Admission): boolean {
  if (admission.type !== 'failed') return admission.type === 'accepted';
  const { error } = admission;
  return !(
    error instanceof ResponseError ||
    (error instanceof NodeError && error.code === 'connect')
  );
}

/** Returns the admission of each of `transactions`, in order. */
export async function submitBatch(
  node: NodeClient,
  transactions: Hex[],
  signal: AbortSignal,
): Promise<Admission[]> {
  try {
    const request = { path: 'transactions', body: { transactions } };
    const { results } = await node.fetchJson(SUBMIT_RESPONSE, request, signal);
    checkEntryCount(transactions.length, results.length);
    return results.map(({ status, error }) =>
      status === 'refused'
        ? classifyError(new ResponseError(200, requireField(error, 'error')))
        : { type: 'accepted' },
    );
  } catch (error) {
    signal.throwIfAborted();
    const admission = classifyError(requireNodeFault(error));
    if (admission.type !== 'refused') return transactions.map(() => admission);
    // A node that refuses a whole batch names only the first transaction's cause.
    const admissions: Admission[] = [admission];
    for (const other of transactions.slice(1)) {
      admissions.push(...(await submitBatch(node, [other], signal)));
    }
    return admissions;
  }
}

function classifyError(error: DervantaError): Admission {
  const isRefusal = error instanceof ResponseError && REFUSAL_CODES.includes(error.code);
  return isRefusal ? { type: 'refused', error: error.body } : { type: 'failed', error };
}
