import { ClientError, DervantaError, FormatError, VerificationError } from '@dervanta/sdk';

/** The causes of a failed read that a page distinguishes. */
export type FailureKind =
  | 'absent'
  | 'unknown'
  | 'not_final'
  | 'pruned'
  | 'not_indexed'
  | 'false_answer'
  | 'trust_expired'
  | 'invalid_input'
  | 'unavailable';

const KIND_BY_CODE = new Map<string, FailureKind>([
  ['not_found', 'unknown'],
  ['no_receipt', 'unknown'],
  ['not_final', 'not_final'],
  ['pruned', 'pruned'],
  ['unknown_keys', 'pruned'],
  ['not_indexed', 'not_indexed'],
  ['trust_expired', 'trust_expired'],
  ['invalid_request', 'invalid_input'],
]);

/** The failed checks that an honest node can cause, by lag or by pruning. */
const BENIGN_CODES = [
  'stale_state',
  'height_below_minimum',
  'obsolete_state',
  'unknown_keys',
  'trust_expired',
];

/** Returns whether `error` shows that an answer contradicts the chain. */
export function isFalseAnswer(error: unknown): boolean {
  return error instanceof VerificationError && !BENIGN_CODES.includes(error.code);
}

/** Returns the most informative error of a read that failed at every endpoint. */
export function getRootCause(error: unknown): unknown {
  return error instanceof ClientError ? (error.cause ?? error) : error;
}

export function classifyFailure(error: unknown): FailureKind {
  if (error instanceof ClientError && error.code === 'not_found') return 'absent';
  const cause = getRootCause(error);
  if (isFalseAnswer(cause)) return 'false_answer';
  if (error instanceof FormatError) return 'invalid_input';
  if (!(cause instanceof DervantaError)) return 'unavailable';
  return KIND_BY_CODE.get(String(cause.code)) ?? 'unavailable';
}
