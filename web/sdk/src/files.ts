/** The small JSON files that the CLI reads and writes. */

import { CHECKPOINT, type Checkpoint } from './schema/chain.js';
import { convertToSnakeCase, parseJson } from './schema/codec.js';
import { BOND_REQUEST, type BondRequest, EVIDENCE, type Evidence } from './schema/operation.js';

/** Parses a checkpoint in the JSON form of the CLI and the API. */
export function parseCheckpoint(text: string): Checkpoint {
  return parseJson(CHECKPOINT, text);
}

/** Returns `checkpoint` in the JSON form of the CLI and the API. */
export function formatCheckpoint(checkpoint: Checkpoint): string {
  // Every string value is lowercase hex, so the conversion changes only field names.
  return convertToSnakeCase(JSON.stringify(checkpoint));
}

/** Parses the file that `dervanta init --owner` writes, for a `bond` operation. */
export function parseBondRequest(text: string): BondRequest {
  return parseJson(BOND_REQUEST, text);
}

/** Parses the file that `dervanta evidence submit` reads, for a `submit_evidence` operation. */
export function parseEvidence(text: string): Evidence {
  return parseJson(EVIDENCE, text);
}
