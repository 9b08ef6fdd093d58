/**
 * Ed25519 keys. The platform signs about 20 times faster than JavaScript: Node.js synchronously, and
 * a browser through WebCrypto, which exists only in secure contexts.
 */

import { ed25519 } from '@noble/curves/ed25519.js';
import { bytesToHex, concatBytes, hexToBytes } from '@noble/hashes/utils.js';
import { getNodeModule, type NodeKey } from '../platform.js';
import type { Hex } from '../schema/codec.js';

/** The DER encoding of a private key is this prefix and the seed (RFC 8410). */
const PKCS8_PREFIX = hexToBytes('302e020100300506032b657004220420');
const PUBLIC_KEY_BYTES = 32;

/** A secret key. Its fields are private, so that neither logging nor `JSON.stringify` reveals them. */
export class SigningKey {
  readonly publicKey: Hex;
  readonly #seed: Uint8Array;
  readonly #nodeCrypto = getNodeModule('node:crypto');
  readonly #nodeKey: NodeKey | undefined;
  #webKey: Promise<CryptoKey | undefined> | undefined;

  constructor(seed: Uint8Array) {
    this.#seed = seed;
    const key = concatBytes(PKCS8_PREFIX, seed);
    this.#nodeKey = this.#nodeCrypto?.createPrivateKey({ key, format: 'der', type: 'pkcs8' });
    const nodePublicKey = this.#nodeKey && this.#nodeCrypto?.createPublicKey(this.#nodeKey);
    this.publicKey = bytesToHex(
      nodePublicKey?.export({ format: 'der', type: 'spki' }).subarray(-PUBLIC_KEY_BYTES) ??
        ed25519.getPublicKey(seed),
    );
  }

  exportSeed(): Hex {
    return bytesToHex(this.#seed);
  }

  /** Signs natively in Node.js, and in JavaScript elsewhere. */
  signMessageSync(message: Uint8Array): Hex {
    const signature = this.#nodeKey && this.#nodeCrypto?.sign(null, message, this.#nodeKey);
    return bytesToHex(signature ?? ed25519.sign(message, this.#seed));
  }

  /** Signs natively wherever the platform has Ed25519. */
  async signMessage(message: Uint8Array<ArrayBuffer>): Promise<Hex> {
    const webKey = !this.#nodeKey && (await (this.#webKey ??= importWebKey(this.#seed)));
    if (!webKey) return this.signMessageSync(message);
    return bytesToHex(new Uint8Array(await crypto.subtle.sign('Ed25519', webKey, message)));
  }
}

async function importWebKey(seed: Uint8Array): Promise<CryptoKey | undefined> {
  try {
    const key = concatBytes(PKCS8_PREFIX, seed);
    return await crypto.subtle.importKey('pkcs8', key, 'Ed25519', false, ['sign']);
  } catch {
    return undefined;
  }
}

/** Returns whether `publicKey` signed `message`, by the rules of ZIP 215, which nodes use too. */
export function verifySignature(publicKey: Hex, message: Uint8Array, signature: Hex): boolean {
  return ed25519.verify(hexToBytes(signature), message, hexToBytes(publicKey), { zip215: true });
}

/** Returns whether nobody can sign for `publicKey`, or anybody can. */
export function isWeakKey(publicKey: Hex): boolean {
  try {
    return ed25519.Point.fromBytes(hexToBytes(publicKey), true).isSmallOrder();
  } catch {
    return true;
  }
}
