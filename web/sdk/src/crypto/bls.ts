/** BLS12-381 signatures in G1, with keys in G2. */

import { bls12_381 } from '@noble/curves/bls12-381.js';
import { hexToBytes } from '@noble/hashes/utils.js';
import type { Hex } from '../schema/codec.js';

const DOMAIN_SEPARATION_TAG = 'BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_';
/** Each takes about 40 kB. */
const MAX_CACHED_KEY_COUNT = 64;
/** Each takes about 400 bytes. */
const MAX_CACHED_SIGNATURE_COUNT = 1024;

const { G1, G2, fields, shortSignatures, utils } = bls12_381;

/** The coefficients of a point of G2 in the Miller loop. */
type Lines = ReturnType<typeof utils.calcPairingPrecomputes>;

let generatorLines: Lines | undefined;
const linesByKey = new Map<Hex, Lines>();
/** The arguments of the newest valid checks, oldest first. Every stream checks the same beacons. */
const validChecks = new Set<string>();

/**
 * Returns whether `signature` is that of `publicKey` on `message`.
 *
 * A beacon's randomness is the hash of these bytes, so only one encoding may pass: the canonical
 * one, of a point of G1 that is not the identity.
 */
export function isSignatureValid(publicKey: Hex, message: Hex, signature: Hex): boolean {
  const check = JSON.stringify([publicKey, message, signature]);
  if (validChecks.has(check)) return true;
  if (!isPairingValid(publicKey, message, signature)) return false;
  const [oldestCheck = check] = validChecks.add(check);
  if (validChecks.size > MAX_CACHED_SIGNATURE_COUNT) validChecks.delete(oldestCheck);
  return true;
}

function isPairingValid(publicKey: Hex, message: Hex, signature: Hex): boolean {
  try {
    const point = G1.Point.fromHex(signature);
    if (point.is0() || point.toHex(true) !== signature) return false;
    const messagePoint = shortSignatures.hash(hexToBytes(message), DOMAIN_SEPARATION_TAG);
    const [left, right] = [messagePoint.negate().toAffine(), point.toAffine()];
    // `pairingBatch` would repeat the subgroup checks of decoding, and check the generator too.
    const product = bls12_381.millerLoopBatch([
      [getKeyLines(publicKey), left.x, left.y],
      [(generatorLines ??= utils.calcPairingPrecomputes(G2.Point.BASE)), right.x, right.y],
    ]);
    return fields.Fp12.eql(fields.Fp12.finalExponentiate(product), fields.Fp12.ONE);
  } catch {
    // Decoding throws for bytes that are not a point of the subgroup.
    return false;
  }
}

function getKeyLines(publicKey: Hex): Lines {
  const cachedLines = linesByKey.get(publicKey);
  if (cachedLines) return cachedLines;
  const key = G2.Point.fromHex(publicKey);
  if (key.is0()) throw new RangeError('publicKey is the identity');
  const lines = utils.calcPairingPrecomputes(key);
  const [oldestKey = publicKey] = linesByKey.set(publicKey, lines).keys();
  if (linesByKey.size > MAX_CACHED_KEY_COUNT) linesByKey.delete(oldestKey);
  return lines;
}
