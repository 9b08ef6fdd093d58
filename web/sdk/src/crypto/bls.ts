/** BLS12-381 signatures in G1, with keys in G2. */

import { bls12_381 } from '@noble/curves/bls12-381.js';
import { hexToBytes } from '@noble/hashes/utils.js';
import type { Hex } from '../schema/codec.js';

const DOMAIN_SEPARATION_TAG = 'BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_';
/**
 * A copy of the generator. The first subgroup check of the library's own instance builds a
 * multiplication table, which takes over 100 ms and only benefits key derivation.
 */
const G2_GENERATOR = bls12_381.G2.Point.fromAffine(bls12_381.G2.Point.BASE.toAffine());

/**
 * Returns whether `signature` is that of `publicKey` on `message`.
 *
 * A beacon's randomness is the hash of these bytes, so only one encoding may pass: the canonical
 * one, of a point of G1 that is not the identity.
 */
export function isSignatureValid(publicKey: Hex, message: Hex, signature: Hex): boolean {
  const { G1, G2, fields, shortSignatures } = bls12_381;
  try {
    const [key, point] = [G2.Point.fromHex(publicKey), G1.Point.fromHex(signature)];
    if (key.is0() || point.is0() || point.toHex(true) !== signature) return false;
    const messagePoint = shortSignatures.hash(hexToBytes(message), DOMAIN_SEPARATION_TAG);
    const product = bls12_381.pairingBatch([
      { g1: messagePoint, g2: key.negate() },
      { g1: point, g2: G2_GENERATOR },
    ]);
    return fields.Fp12.eql(product, fields.Fp12.ONE);
  } catch {
    // Decoding throws for bytes that are not a point of the subgroup.
    return false;
  }
}
