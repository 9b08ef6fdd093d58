/** The history records no beacon of protocol version 1, so headers link one to that version's last block. */

import { VerificationError } from '../errors.js';
import type { Beacon, Header } from '../schema/chain.js';
import type { Hex } from '../schema/codec.js';
import type { VerifiedBeacon } from '../verify/beacon.js';
import { checkField, verifySignature } from '../verify/beacon-signature.js';
import { verifyHeader } from '../verify/header.js';
import { checkHeight } from '../verify/proofs.js';

/**
 * Checks a `beacon` of protocol version 1 against the proven `header` of its height. Nobody can find
 * a second key or message under which the true signature verifies.
 */
export function verifyBeaconByHeader(chainId: Hex, header: Header, beacon: Beacon): VerifiedBeacon {
  checkVersion1(header);
  checkHeight(beacon.height, header.height);
  checkField(beacon, 'signature', beacon.signature === header.beacon);
  return {
    ...beacon,
    selection: null,
    previousTimestampMs: null,
    message: verifySignature(chainId, beacon),
  };
}

/** Checks that `headers` are consecutive, and that the last has the proven `lastBlockId`. */
export function verifyAncestors(lastBlockId: Hex, headers: readonly Header[]): void {
  headers.forEach(checkVersion1);
  headers.reduceRight((blockId, header) => verifyHeader(blockId, header).parentId, lastBlockId);
}

/** The history proves the group of every later beacon, which a header does not. */
function checkVersion1({ version, height }: Header): void {
  if (version === 1) return;
  const message = `the header of block ${height} has version ${version}; expected 1`;
  throw new VerificationError('wrong_block', message);
}
