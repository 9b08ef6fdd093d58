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

/** Number of blocks by which a node may trail the verified height and still forward transactions. */
const MAX_LAG_BLOCK_COUNT = 1;

/** One node's answer to a batch. */
export interface Submission {
  /** The height that the node stated, if it gave a result for each transaction. */
  height?: number | undefined;
  /** One admission for each transaction, in order. */
  admissions: Admission[];
}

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

/** Submits `transactions` to `node`, which fails if it is far below `verifiedHeight`. */
export async function submitBatch(
  node: NodeClient,
  transactions: Hex[],
  verifiedHeight: number,
  signal: AbortSignal,
): Promise<Submission> {
  try {
    const request = { path: 'transactions', body: { transactions } };
    const { height, results } = await node.fetchJson(SUBMIT_RESPONSE, request, signal);
    checkEntryCount(transactions.length, results.length);
    if (height + MAX_LAG_BLOCK_COUNT < verifiedHeight) {
      const message = `the node has height ${height}, but height ${verifiedHeight} is final`;
      throw new NodeError('lagging', message);
    }
    const admissions = results.map(({ status, error }): Admission =>
      status === 'refused'
        ? classifyError(new ResponseError(200, requireField(error, 'error')))
        : { type: 'accepted' },
    );
    return { height, admissions };
  } catch (error) {
    signal.throwIfAborted();
    const admission = classifyError(requireNodeFault(error));
    if (admission.type !== 'refused') return { admissions: transactions.map(() => admission) };
    // A node that refuses a whole batch names only the first transaction's cause.
    const submission: Submission = { admissions: [admission] };
    for (const other of transactions.slice(1)) {
      const { height, admissions } = await submitBatch(node, [other], verifiedHeight, signal);
      submission.height = height ?? submission.height;
      submission.admissions.push(...admissions);
    }
    return submission;
  }
}

function classifyError(error: DervantaError): Admission {
  const isRefusal = error instanceof ResponseError && REFUSAL_CODES.includes(error.code);
  return isRefusal ? { type: 'refused', error: error.body } : { type: 'failed', error };
}
