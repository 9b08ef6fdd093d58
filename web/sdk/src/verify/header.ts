/** Verification of a block's header by the state certificate that the next header carries. */

import { isSignatureValid } from '../crypto/bls.js';
import { hashParts } from '../crypto/hash.js';
import { NodeError, VerificationError } from '../errors.js';
import { HEADER, type Header } from '../schema/chain.js';
import { encodeValue, type Hex } from '../schema/codec.js';
import type { VerifiedBeacon } from './beacon.js';
import { hashStateStatement } from './key-history.js';
import { checkHeight } from './proofs.js';

/** The header of a final block, with the block's ID. */
export interface VerifiedHeader extends Header {
  blockId: Hex;
}

/** Returns the ID of the block with `header`. */
export function computeBlockId(header: Header): Hex {
  return hashParts('dervanta/block', encodeValue(HEADER, header));
}

/** Checks that a group certified `header`. The same group signs `nextBeacon`, which names its key. */
export function verifyHeader(
  chainId: Hex,
  header: Header,
  nextHeader: Header,
  nextBeacon: VerifiedBeacon,
): VerifiedHeader {
  const { height, timestampMs } = header;
  checkHeight(height + 1, nextBeacon.height);
  const { parentStateRoot: stateRoot, parentStateSignature: signature } = nextHeader;
  if (signature === null) {
    throw new NodeError('no_certificate', `block ${height + 1} omits its parent's state signature`);
  }
  const blockId = computeBlockId(header);
  const message = hashStateStatement(chainId, { height, blockId, timestampMs, stateRoot });
  if (!isSignatureValid(nextBeacon.groupPublicKey, message, signature)) {
    throw createWrongBlockError(height);
  }
  return { ...header, blockId };
}

export function createWrongBlockError(height: number): VerificationError {
  return new VerificationError(
    'wrong_block',
    `the header of block ${height} is not the certified one`,
  );
}
