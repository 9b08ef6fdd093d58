/** The root of trust of a client, and its text and JSON forms. */

import { hashParts } from '../crypto/hash.js';
import { hashLeaf, MerkleFrontier } from '../crypto/merkle.js';
import { FormatError } from '../errors.js';
import {
  type CertifiedState,
  GROUP_KEY,
  GROUP_KEYS,
  type GroupKey,
  MERKLE_ROOT,
  type MerkleRoot,
} from '../schema/chain.js';
import {
  convertField,
  convertToSnakeCase,
  defineOptional,
  defineRecord,
  encodeValue,
  HASH,
  type Hex,
  parseJson,
  type Parser,
  U53,
} from '../schema/codec.js';
import type { Genesis } from '../schema/genesis.js';
import { getProtocolVersion } from '../schema/protocol-version.js';

/** Keys expire this fraction of the evidence period early, which allows for a slow local clock. */
const CLOCK_MARGIN_DIVISOR = 32;
const TEXT_FORM = /^(\d{1,15}):(\d{1,15}):([0-9a-f]{64})?:([0-9a-f]{64})$/;

/**
 * A commitment to the history up to one height, and to the group keys that certify later states.
 * Nothing authenticates a checkpoint. Like a chain ID, it must come from a trusted source.
 */
export interface Checkpoint {
  height: number;
  /** Time from which the keys age: the block's timestamp, or its confirmed time under version 4. */
  timestampMs: number;
  /** Hash of the chain ID and the history root; `null` at genesis and under protocol version 1. */
  historyHash: Hex | null;
  /** Hash of the chain ID, the other fields and the root of the group keys. */
  digest: Hex;
}

const BLOCK_FIELDS = { height: U53, timestampMs: U53, historyHash: defineOptional(HASH) };
const DIGEST_PREIMAGE = defineRecord({ chainId: HASH, ...BLOCK_FIELDS, keysRoot: MERKLE_ROOT });
const VERSION_2_OBJECT = defineRecord<Checkpoint>({ ...BLOCK_FIELDS, digest: HASH });
const VERSION_1_OBJECT = defineRecord({
  chainId: HASH,
  height: U53,
  timestampMs: U53,
  groupKeys: GROUP_KEYS,
});

/** The JSON object of a checkpoint. That of format version 1 lists its keys. */
export const CHECKPOINT: Parser<Checkpoint> = {
  parse(json) {
    if (!(typeof json === 'object' && json && 'group_keys' in json))
      return VERSION_2_OBJECT.parse(json);
    const { chainId, groupKeys, ...block } = VERSION_1_OBJECT.parse(json);
    return createCheckpoint(chainId, { ...block, historyHash: null }, computeKeysRoot(groupKeys));
  },
};

/** Parses a checkpoint in the text form or a JSON form of the CLI and the API. */
export function parseCheckpoint(text: string): Checkpoint {
  if (text.trimStart().startsWith('{')) return parseJson(CHECKPOINT, text);
  const [, height, timestampMs, historyHash = null, digest] =
    TEXT_FORM.exec(text.trim().toLowerCase()) ?? [];
  if (digest === undefined) {
    throw new FormatError('expected HEIGHT:TIMESTAMP_MS:HISTORY_HASH:DIGEST, or a JSON object');
  }
  return { height: Number(height), timestampMs: Number(timestampMs), historyHash, digest };
}

/** Validates the option `checkpoint`, which may also be an object of format version 1. */
export function convertCheckpointOption(
  option?: Checkpoint | string | null,
): Checkpoint | undefined {
  if (option === undefined || option === null) return undefined;
  const text = typeof option === 'string' ? option : formatCheckpoint(option);
  return convertField('checkpoint', () => parseCheckpoint(text));
}

/** Returns `checkpoint` in the JSON form that the CLI reads. */
export function formatCheckpoint(checkpoint: Checkpoint): string {
  // Every string value is lowercase hex, so the conversion changes only field names.
  return convertToSnakeCase(JSON.stringify(checkpoint));
}

/** Returns `checkpoint` as one line to paste. */
export function formatCheckpointText({
  height,
  timestampMs,
  historyHash,
  digest,
}: Checkpoint): string {
  return `${height}:${timestampMs}:${historyHash ?? ''}:${digest}`;
}

export function computeKeysRoot(keys: GroupKey[]): MerkleRoot {
  const frontier = new MerkleFrontier();
  for (const key of keys) frontier.appendLeaf(hashLeaf(encodeValue(GROUP_KEY, key)));
  return frontier.computeRoot();
}

export function hashHistoryRoot(chainId: Hex, root: MerkleRoot): Hex {
  return hashParts('dervanta/checkpoint-history', chainId, encodeValue(MERKLE_ROOT, root));
}

/** Returns the checkpoint of the chain `chainId` whose group keys have `keysRoot`. */
export function createCheckpoint(
  chainId: Hex,
  { height, timestampMs, historyHash }: Omit<Checkpoint, 'digest'>,
  keysRoot: MerkleRoot,
): Checkpoint {
  const block = { height, timestampMs, historyHash };
  const preimage = encodeValue(DIGEST_PREIMAGE, { chainId, ...block, keysRoot });
  return { ...block, digest: hashParts('dervanta/checkpoint', preimage) };
}

export function createGenesisCheckpoint(
  chainId: Hex,
  { timestampMs, groupKeys }: Genesis,
): Checkpoint {
  const block = { height: 0, timestampMs, historyHash: null };
  return createCheckpoint(chainId, block, computeKeysRoot(groupKeys));
}

/** Returns the time by which draws close. Unlike the timestamp, it never falls. */
export function getConfirmedTimeMs({ certificate, summary }: CertifiedState): number {
  const { height, timestampMs } = certificate.statement;
  return height > 0 && summary.extension ? summary.extension.confirmedTimeMs : timestampMs;
}

export function createStateCheckpoint(chainId: Hex, state: CertifiedState): Checkpoint {
  const { certificate, summary } = state;
  const block = {
    height: certificate.statement.height,
    // From protocol version 5, bonds stay locked for an evidence period after the timestamp.
    timestampMs:
      getProtocolVersion(summary) >= 5
        ? certificate.statement.timestampMs
        : getConfirmedTimeMs(state),
    historyHash: hashHistoryRoot(chainId, summary.history),
  };
  return createCheckpoint(chainId, block, summary.groupKeys);
}

/**
 * Returns the time after a block for which the bonds of its groups are certainly locked. No protocol
 * version shortens the evidence period, so the value of genesis is always safe.
 */
export function getMaxKeyAgeMs({ parameters }: Genesis): number {
  const periodMs = parameters.evidencePeriod * parameters.roundIntervalMs;
  return periodMs - Math.floor(periodMs / CLOCK_MARGIN_DIVISOR);
}

/** Returns whether a bond of a group that was active at `timestampMs` may be unlocked at `nowMs`. */
export function isExpired(
  { timestampMs }: { timestampMs: number },
  genesis: Genesis,
  nowMs: number,
): boolean {
  return nowMs - timestampMs > getMaxKeyAgeMs(genesis);
}
