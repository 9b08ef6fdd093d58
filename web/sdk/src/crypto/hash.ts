/** SHA-256, the only hash function in the protocol. */

import { sha256 } from '@noble/hashes/sha2.js';
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from '@noble/hashes/utils.js';
import type { Hex } from '../schema/codec.js';

/** Returns the digest of the concatenation of `parts`, with no domain separation. */
export function hashBytes(...parts: (Uint8Array | Hex)[]): Hex {
  const arrays = parts.map((part) => (typeof part === 'string' ? hexToBytes(part) : part));
  return bytesToHex(sha256(concatBytes(...arrays)));
}

/** Returns the length of `domain`, which is below 128, followed by its bytes. */
export function encodeDomain(domain: string): Uint8Array {
  return Uint8Array.of(domain.length, ...utf8ToBytes(domain));
}

/** Returns the digest of `parts` in `domain`. At most one part may vary in length. */
export function hashParts(domain: string, ...parts: (Uint8Array | Hex)[]): Hex {
  return hashBytes(encodeDomain(domain), ...parts);
}

/** Returns `value` as a big-endian u64. */
export function encodeBigEndian(value: number): Hex {
  return value.toString(16).padStart(16, '0');
}
