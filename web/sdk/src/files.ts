/** The small JSON files that the CLI reads and writes. */

import { parseJson } from './schema/codec.js';
import { BOND_REQUEST, type BondRequest, EVIDENCE, type Evidence } from './schema/operation.js';
import { rejectUnreadKeys } from './schema/unknown-keys.js';

/** Parses the file that `dervanta init --owner` writes, for a `bond` operation. */
export function parseBondRequest(text: string): BondRequest {
  return parseJson(rejectUnreadKeys(BOND_REQUEST), text);
}

/** Parses the file that `dervanta evidence submit` reads, for a `submit_evidence` operation. */
export function parseEvidence(text: string): Evidence {
  return parseJson(rejectUnreadKeys(EVIDENCE), text);
}
