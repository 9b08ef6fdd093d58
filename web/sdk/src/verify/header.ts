/** Verification of a block's header by its ID. */

import { hashParts } from '../crypto/hash.js';
import { VerificationError } from '../errors.js';
import { HEADER, type Header } from '../schema/chain.js';
import { encodeValue, type Hex } from '../schema/codec.js';

/** The header of a final block, with the block's ID. */
export interface VerifiedHeader extends Header {
  blockId: Hex;
}

/** Returns the ID of the block with `header`. */
export function computeBlockId(header: Header): Hex {
  const encoding = encodeValue(HEADER, header);
  // Version 1 had neither the first field nor the last, each of which takes one byte here.
  return header.version === 1 && header.lanes.length === 0
    ? hashParts('dervanta/block', encoding.subarray(1, -1))
    : hashParts('dervanta/header', encoding);
}

/** Checks that `header` has the proven `blockId`. */
export function verifyHeader(blockId: Hex, header: Header): VerifiedHeader {
  if (computeBlockId(header) === blockId) return { ...header, blockId };
  const message = `the header of block ${header.height} is not the certified one`;
  throw new VerificationError('wrong_block', message);
}
