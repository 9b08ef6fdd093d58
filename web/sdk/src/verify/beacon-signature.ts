/** The checks of a beacon that need no other record. */

import { isSignatureValid } from '../crypto/bls.js';
import { encodeBigEndian, hashBytes } from '../crypto/hash.js';
import { VerificationError } from '../errors.js';
import type { Beacon } from '../schema/chain.js';
import type { Hex } from '../schema/codec.js';

/** Checks that the fields of `beacon` are consistent, and returns the signed message. */
export function verifySignature(chainId: Hex, beacon: Beacon): Hex {
  checkField(beacon, 'randomness', beacon.randomness === hashBytes(beacon.signature));
  const message = hashBytes(chainId, encodeBigEndian(beacon.height), beacon.previousSignature);
  checkField(
    beacon,
    'signature',
    isSignatureValid(beacon.groupPublicKey, message, beacon.signature),
  );
  return message;
}

export function checkField({ height }: Beacon, field: string, isValid: boolean): void {
  if (isValid) return;
  const message = `the beacon at height ${height} has an invalid ${field}`;
  throw new VerificationError('invalid_beacon', message);
}
