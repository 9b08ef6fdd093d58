import {
  ClientError,
  DervantaError,
  FormatError,
  VerificationError,
  isUnsupported,
} from '@dervanta/sdk';

/** The causes of a failed read that a page distinguishes. */
export type FailureKind =
  | 'unsupported'
  | 'absent'
  | 'unknown'
  | 'not_final'
  | 'pruned'
  | 'not_indexed'
  | 'false_answer'
  | 'trust_expired'
  | 'wrong_clock'
  | 'invalid_input'
  | 'unavailable';

const KIND_BY_CODE = new Map<string, FailureKind>([
  ['not_found', 'unknown'],
  ['no_receipt', 'unknown'],
  ['not_final', 'not_final'],
  ['pruned', 'pruned'],
  ['not_indexed', 'not_indexed'],
  ['invalid_request', 'invalid_input'],
]);

/** The failed checks that a true answer can cause. */
const KIND_BY_BENIGN_CODE = new Map<string, FailureKind>([
  ['stale_state', 'unavailable'],
  ['height_below_minimum', 'unavailable'],
  ['clock_behind', 'wrong_clock'],
  ['trust_expired', 'trust_expired'],
]);

/** The failures that may end without any action of the visitor. */
const TRANSIENT_KINDS: FailureKind[] = ['unavailable', 'unknown', 'not_final'];

/** Returns whether a later attempt may succeed where one failed with `error`. */
export function isTransientFailure(error: unknown): boolean {
  return TRANSIENT_KINDS.includes(classifyFailure(error));
}

/** Returns whether `error` shows that an answer contradicts the chain. */
export function isFalseAnswer(error: unknown): boolean {
  return error instanceof VerificationError && !KIND_BY_BENIGN_CODE.has(error.code);
}

/** Returns the most informative error of a read that failed at every endpoint. */
export function getRootCause(error: unknown): unknown {
  return error instanceof ClientError ? (error.cause ?? error) : error;
}

export function classifyFailure(error: unknown): FailureKind {
  if (isUnsupported(error)) return 'unsupported';
  if (error instanceof ClientError && error.code === 'not_found') return 'absent';
  const cause = getRootCause(error);
  if (cause instanceof ClientError && cause.code === 'checkpoint_unavailable')
    return 'trust_expired';
  if (error instanceof FormatError) return 'invalid_input';
  // A node chooses the code of its own errors, so it must not be taken for that of a check.
  if (cause instanceof VerificationError)
    return KIND_BY_BENIGN_CODE.get(cause.code) ?? 'false_answer';
  if (!(cause instanceof DervantaError)) return 'unavailable';
  return KIND_BY_CODE.get(String(cause.code)) ?? 'unavailable';
}
