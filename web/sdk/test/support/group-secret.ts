/** Recovers a group's secret key on a devnet of one node, which is the only dealer and member. */

import { readFile } from 'node:fs/promises';
import { join } from 'node:path';
import { bls12_381 } from '@noble/curves/bls12-381.js';
import { ristretto255 } from '@noble/curves/ed25519.js';
import { bytesToNumberBE, bytesToNumberLE, hexToBytes } from '@noble/curves/utils.js';
import { hashParts } from '../../src/crypto/hash.js';
import { encodeValue, type Hex, U32 } from '../../src/schema/codec.js';
import type { Devnet } from './devnet.js';

const [DEALER_INDEX, THRESHOLD, CONSTANT_TERM_INDEX] = ['0000', '0001', '0000'];

function hashToWideBytes(domain: string, ...parts: Hex[]): Uint8Array {
  const digest = hashParts(domain, ...parts);
  return hexToBytes(
    ['00', '01'].map((index) => hashParts('dervanta/expand', digest, index)).join(''),
  );
}

/** Returns the secret key of the group `groupId`, if `randomness` started its DKG. */
export async function deriveGroupSecret(
  devnet: Devnet,
  groupId: number,
  randomness: Hex,
): Promise<Uint8Array> {
  const identityText = await readFile(join(devnet.directory, 'nodes/0/keys/identity.key'), 'utf8');
  const { seed } = JSON.parse(identityText) as { seed: Hex };
  const [{ Point }, { Fr }] = [ristretto255, bls12_381.fields];
  const decryptionBytes = hashToWideBytes(
    'dervanta/dkg/decryption-key',
    hashParts('dervanta/identity/dkg', seed),
  );
  const encryptionKey = Point.BASE.multiply(Point.Fn.create(bytesToNumberLE(decryptionBytes)));
  const context = hashParts('dervanta/dkg', devnet.chainId, encodeValue(U32, groupId), randomness);
  const dealingSeed = hashParts(
    'dervanta/dkg/dealing-seed',
    hashParts('dervanta/identity/dealing', seed),
    hashParts('dervanta/dkg/dealer', context, DEALER_INDEX),
    THRESHOLD,
    encryptionKey.toBytes(),
  );
  const secretBytes = hashToWideBytes('dervanta/dkg/coefficient', dealingSeed, CONSTANT_TERM_INDEX);
  return Fr.toBytes(Fr.create(bytesToNumberBE(secretBytes)));
}
