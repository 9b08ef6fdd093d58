/** References to files outside the ledger. */

import { hashBytes } from './crypto/hash.js';
import type { Hex } from './schema/codec.js';

/** Returns the `hash` of a `DocumentReference` to a file with `content`. */
export function hashDocument(content: Uint8Array): Hex {
  return hashBytes(content);
}
