/** Genesis, blocks, beacons, certified states and group keys. */

import {
  BLS_PUBLIC_KEY,
  BLS_SIGNATURE,
  BYTES,
  type Codec,
  defineList,
  defineOptional,
  defineRecord,
  defineVariant,
  defineWrapper,
  HASH,
  type Hex,
  mergeRecords,
  U32,
  U53,
  U64,
} from './codec.js';

/** More keys than this do not fit in a response. */
export const MAX_KEY_COUNT = 2 ** 16;
const MAX_BATCH_COUNT = 256;
const MAX_LANE_COUNT = 2048;

/** A commitment to a list of leaves. The count fixes the shape of the tree. */
export interface MerkleRoot {
  leafCount: number;
  hash: Hex;
}

export const MERKLE_ROOT = defineRecord<MerkleRoot>({ leafCount: U53, hash: HASH });

/** The prices of the next block. */
export interface Prices {
  /** Price of each started 128 bytes of a transaction: the fee of a purchase, trade or transfer. */
  spaceUnit: bigint;
  /** Price of each byte of new state. */
  stateByte: bigint;
}

/** The part of the ledger's commitment that every protocol version has. */
export interface LedgerTables {
  accountCount: number;
  itemCount: number;
  drawCount: number;
  accounts: MerkleRoot;
  items: MerkleRoot;
  draws: MerkleRoot;
}

export const LEDGER_TABLE_FIELDS = {
  accountCount: U32,
  itemCount: U53,
  drawCount: U53,
  accounts: MERKLE_ROOT,
  items: MERKLE_ROOT,
  draws: MERKLE_ROOT,
};

export const BOND_TOTALS = defineRecord({ bonded: U64, forfeited: U64 });

/** Commitment to the whole ledger. */
export interface LedgerSummary extends LedgerTables {
  height: number;
  collections: MerkleRoot;
  replaySetHash: Hex;
  bonds: { bonded: bigint; forfeited: bigint };
  /** Sum of the fees that nobody received. */
  burned: bigint;
  stateBytes: number;
  congestion: number;
  prices: Prices;
}

export const LEDGER_SUMMARY = defineRecord<LedgerSummary>({
  height: U53,
  ...LEDGER_TABLE_FIELDS,
  collections: MERKLE_ROOT,
  replaySetHash: HASH,
  bonds: BOND_TOTALS,
  burned: U64,
  stateBytes: U53,
  congestion: U32,
  prices: defineRecord<Prices>({ spaceUnit: U64, stateByte: U64 }),
});

/** The preimage of a state root. */
export interface StateSummary {
  ledger: LedgerSummary;
  /** Root over one entry for each block. */
  history: MerkleRoot;
  /** Root over the keys of the groups that are active before or after the block. */
  groupKeys: MerkleRoot;
  membershipHash: Hex;
  /** `null` before protocol version 4. */
  extension: SummaryExtension | null;
}

/** The part of a summary that protocol version 4 added. */
export interface SummaryExtension {
  /** The time by which draws close, bonds unlock and keys age. It is 0 in a genesis. */
  confirmedTimeMs: number;
  /** The further trees that are not empty, including kinds that this SDK does not know. */
  roots: { kind: number; root: MerkleRoot }[];
}

const MAX_EXTENSION_ROOT_COUNT = 24;
/** In the binary form, it stands where an older summary has `membershipHash`. */
const EXTENSION_MARKER = 'ff'.repeat(32);

const SUMMARY_EXTENSION = defineRecord<SummaryExtension>({
  confirmedTimeMs: U53,
  roots: defineList(defineRecord({ kind: U32, root: MERKLE_ROOT }), MAX_EXTENSION_ROOT_COUNT),
});
const BASE_SUMMARY = defineRecord<Omit<StateSummary, 'extension'>>({
  ledger: LEDGER_SUMMARY,
  history: MERKLE_ROOT,
  groupKeys: MERKLE_ROOT,
  membershipHash: HASH,
});
const JSON_SUMMARY = mergeRecords(
  BASE_SUMMARY,
  defineRecord({ extension: defineOptional(SUMMARY_EXTENSION) }),
);
const SUMMARY_SUFFIX = defineRecord({ membershipHash: HASH, extension: SUMMARY_EXTENSION });

export const STATE_SUMMARY: Codec<StateSummary> = {
  parse: (json) => JSON_SUMMARY.parse(json),
  write(summary, output) {
    const { membershipHash, extension } = summary;
    if (!extension) {
      BASE_SUMMARY.write(summary, output);
      return;
    }
    BASE_SUMMARY.write({ ...summary, membershipHash: EXTENSION_MARKER }, output);
    SUMMARY_SUFFIX.write({ membershipHash, extension }, output);
  },
  read(input) {
    const base = BASE_SUMMARY.read(input);
    const isExtended = base.membershipHash === EXTENSION_MARKER;
    return { ...base, ...(isExtended ? SUMMARY_SUFFIX.read(input) : { extension: null }) };
  },
};

/** The result of executing a final block. */
export interface StateStatement {
  height: number;
  blockId: Hex;
  timestampMs: number;
  stateRoot: Hex;
}

export const STATE_STATEMENT = defineRecord<StateStatement>({
  height: U53,
  blockId: HASH,
  timestampMs: U53,
  stateRoot: HASH,
});

/** A state root's preimage, with a group's signature on that root. */
export interface CertifiedState {
  certificate: { statement: StateStatement; groupId: number; signature: Hex };
  summary: StateSummary;
}

export const STATE_CERTIFICATE = defineRecord({
  statement: STATE_STATEMENT,
  groupId: U32,
  signature: BLS_SIGNATURE,
});

export const CERTIFIED_STATE = defineRecord<CertifiedState>({
  certificate: STATE_CERTIFICATE,
  summary: STATE_SUMMARY,
});

/** The threshold public key of a group. */
export interface GroupKey {
  groupId: number;
  publicKey: Hex;
}

export const GROUP_KEY = defineRecord<GroupKey>({ groupId: U32, publicKey: BLS_PUBLIC_KEY });
export const GROUP_KEYS = defineList(GROUP_KEY, MAX_KEY_COUNT);

/** The random beacon of one height. */
export interface Beacon {
  height: number;
  signature: Hex;
  /** The previous beacon, or the chain ID at height 1. */
  previousSignature: Hex;
  /** SHA-256 of `signature`. */
  randomness: Hex;
  groupId: number;
  groupPublicKey: Hex;
}

export const BEACON = defineRecord<Beacon>({
  height: U53,
  signature: BLS_SIGNATURE,
  previousSignature: BYTES,
  randomness: HASH,
  groupId: U32,
  groupPublicKey: BLS_PUBLIC_KEY,
});

/** The content of a finality vote within its height and view. */
export type VoteKind =
  { type: 'prepare'; blockId: Hex } | { type: 'commit'; blockId: Hex } | { type: 'skip' };

const BLOCK_ID = defineWrapper('blockId', HASH);
export const VOTE_KIND = defineVariant<VoteKind>({
  prepare: BLOCK_ID,
  commit: BLOCK_ID,
  skip: null,
});

/** A quorum of one vote. */
export interface Certificate {
  vote: { height: number; view: number; kind: VoteKind };
  /** Bitmap of the signers' positions in the validator set. */
  signers: Hex;
  signature: Hex;
}

/** The hash and the size of a batch of transactions. */
export interface BatchReference {
  id: Hex;
  sizeBytes: number;
  /** What the atomic groups of the batch weigh beyond their bytes. Absent if it is 0. */
  surcharge?: number;
}

const BATCH_FIELDS = defineRecord({ id: HASH, sizeBytes: U32, surcharge: defineOptional(U32) });
/** The binary form has one integer, whose upper 32 bits are the surcharge. */
const PACKED_BATCH = defineRecord({ id: HASH, sizes: U64 });

function createBatchReference(
  id: Hex,
  sizeBytes: number,
  surcharge: number | null,
): BatchReference {
  return surcharge ? { id, sizeBytes, surcharge } : { id, sizeBytes };
}

export const BATCH_REFERENCE: Codec<BatchReference> = {
  parse(json) {
    const { id, sizeBytes, surcharge } = BATCH_FIELDS.parse(json);
    return createBatchReference(id, sizeBytes, surcharge);
  },
  write({ id, sizeBytes, surcharge = 0 }, output) {
    const sizes = (BigInt(U32.parse(surcharge)) << 32n) | BigInt(U32.parse(sizeBytes));
    PACKED_BATCH.write({ id, sizes }, output);
  },
  read(input) {
    const { id, sizes } = PACKED_BATCH.read(input);
    return createBatchReference(id, Number(BigInt.asUintN(32, sizes)), Number(sizes >> 32n));
  },
};

/** The period in which one validator produces the batches of one lane. */
export interface TermId {
  lane: number;
  /** An offender chooses the one in evidence, so it can exceed 2^53. */
  startHeight: bigint;
}

export const TERM_ID = defineRecord<TermId>({ lane: U32, startHeight: U64 });

/** The consecutive batches of one term that a block includes. */
export interface LaneSegment {
  term: TermId;
  firstSequence: number;
  batchCount: number;
  sizeBytes: number;
  tipId: Hex;
}

const LANE_SEGMENT = defineRecord<LaneSegment>({
  term: TERM_ID,
  firstSequence: U32,
  batchCount: U32,
  sizeBytes: U32,
  tipId: HASH,
});

/** A block header, the preimage of the block's ID. */
export interface Header {
  /** The protocol version whose rules apply to the block. */
  version: number;
  height: number;
  parentId: Hex;
  timestampMs: number;
  /** Validator that built the block. */
  proposer: number;
  beacon: Hex;
  parentCertificate: Certificate | null;
  parentStateRoot: Hex;
  parentStateSignature: Hex | null;
  parentReceiptRoot: MerkleRoot;
  /** The proposer's own batches. */
  batches: BatchReference[];
  lanes: LaneSegment[];
}

export const HEADER = defineRecord<Header>({
  version: U32,
  height: U53,
  parentId: HASH,
  timestampMs: U53,
  proposer: U32,
  beacon: BLS_SIGNATURE,
  parentCertificate: defineOptional(
    defineRecord<Certificate>({
      vote: defineRecord({ height: U53, view: U32, kind: VOTE_KIND }),
      signers: BYTES,
      signature: BLS_SIGNATURE,
    }),
  ),
  parentStateRoot: HASH,
  parentStateSignature: defineOptional(BLS_SIGNATURE),
  parentReceiptRoot: MERKLE_ROOT,
  batches: defineList(BATCH_REFERENCE, MAX_BATCH_COUNT),
  lanes: defineList(LANE_SEGMENT, MAX_LANE_COUNT),
});
