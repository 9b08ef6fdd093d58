/** The checks of a certified state that need no root of trust. */

import { isSignatureValid } from '../crypto/bls.js';
import { hashParts } from '../crypto/hash.js';
import { VerificationError } from '../errors.js';
import {
  type CertifiedState,
  type GroupKey,
  STATE_STATEMENT,
  STATE_SUMMARY,
  type StateStatement,
  type StateSummary,
} from '../schema/chain.js';
import { encodeValue, type Hex } from '../schema/codec.js';

type StateCertificate = CertifiedState['certificate'];

export function computeStateRoot(summary: StateSummary): Hex {
  return hashParts('dervanta/state-summary', encodeValue(STATE_SUMMARY, summary));
}

/** Returns the message of the state certificate with `statement`. */
export function hashStateStatement(chainId: Hex, statement: StateStatement): Hex {
  return hashParts('dervanta/state', chainId, encodeValue(STATE_STATEMENT, statement));
}

/** Fails unless `statement` has `stateRoot`. */
export function checkStateRoot(
  statement: Pick<StateStatement, 'height' | 'stateRoot'>,
  stateRoot: Hex | undefined,
): void {
  if (stateRoot === statement.stateRoot) return;
  const message = `the state summary does not hash to the certified state_root at height ${statement.height}`;
  throw new VerificationError('state_root_mismatch', message);
}

/** Fails unless `signer` signed `certificate` on the chain `chainId`. */
export function checkCertificate(
  chainId: Hex,
  { statement, signature }: StateCertificate,
  signer: GroupKey,
): void {
  if (isSignatureValid(signer.publicKey, hashStateStatement(chainId, statement), signature)) return;
  const message = `the state certificate at height ${statement.height} has an invalid signature`;
  throw new VerificationError('invalid_certificate', message);
}

export function createUntrustedGroupError({
  groupId,
  statement,
}: StateCertificate): VerificationError {
  const message = `group ${groupId} is not a trusted group at height ${statement.height}`;
  return new VerificationError('untrusted_group', message);
}
