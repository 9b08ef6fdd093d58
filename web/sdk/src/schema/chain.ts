/** Genesis, blocks, beacons, certified states and group keys. */

import {
  BLS_PUBLIC_KEY,
  BLS_SIGNATURE,
  BYTES,
  defineList,
  defineOptional,
  defineRecord,
  defineVariant,
  defineWrapper,
  HASH,
  type Hex,
  U32,
  U53,
  U64,
} from './codec.js';

/** Version of the protocol rules, and of the genesis and checkpoint formats. */
export const PROTOCOL_VERSION = 1;

/** More keys than this do not fit in a response. */
const MAX_KEY_COUNT = 2 ** 16;
const MAX_BATCH_COUNT = 256;

/** A commitment to a list of leaves. The count fixes the shape of the tree. */
export interface MerkleRoot {
  leafCount: number;
  hash: Hex;
}

export const MERKLE_ROOT = defineRecord<MerkleRoot>({ leafCount: U53, hash: HASH });

/** Commitment to the whole ledger. */
export interface LedgerSummary {
  accountCount: number;
  itemCount: number;
  drawCount: number;
  accounts: MerkleRoot;
  items: MerkleRoot;
  draws: MerkleRoot;
  /** Root over one entry for each block. */
  history: MerkleRoot;
  replaySetHash: Hex;
  bonds: { bonded: bigint; forfeited: bigint };
}

export const LEDGER_SUMMARY = defineRecord<LedgerSummary>({
  accountCount: U32,
  itemCount: U32,
  drawCount: U32,
  accounts: MERKLE_ROOT,
  items: MERKLE_ROOT,
  draws: MERKLE_ROOT,
  history: MERKLE_ROOT,
  replaySetHash: HASH,
  bonds: defineRecord({ bonded: U64, forfeited: U64 }),
});

/** The preimage of a state root. */
export interface StateSummary {
  ledger: LedgerSummary;
  /** Head of the hash chain of key changes. */
  groupKeysHash: Hex;
  membershipHash: Hex;
}

export const STATE_SUMMARY = defineRecord<StateSummary>({
  ledger: LEDGER_SUMMARY,
  groupKeysHash: HASH,
  membershipHash: HASH,
});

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

export const CERTIFIED_STATE = defineRecord<CertifiedState>({
  certificate: defineRecord({ statement: STATE_STATEMENT, groupId: U32, signature: BLS_SIGNATURE }),
  summary: STATE_SUMMARY,
});

/** The threshold public key of a group. */
export interface GroupKey {
  groupId: number;
  publicKey: Hex;
}

export const GROUP_KEYS = defineList(
  defineRecord<GroupKey>({ groupId: U32, publicKey: BLS_PUBLIC_KEY }),
  MAX_KEY_COUNT,
);

/** Protocol constants of one chain. Lengths, lifetimes and delays without a unit are in heights. */
export interface ChainParameters {
  roundIntervalMs: number;
  networkDelayMs: number;
  maxBlockBytes: number;
  transactionFee: bigint;
  groupSize: number;
  groupCount: number;
  epochLength: number;
  groupLifetime: number;
  activationDelay: number;
  dkgPhaseLength: number;
  maxKeySetupBytes: number;
  bond: bigint;
  evidencePeriod: number;
  ejectionTimeout: number;
  ejectionPenalty: bigint;
}

/** The root of trust of a chain, and the preimage of its chain ID. */
export interface Genesis {
  version: number;
  parameters: ChainParameters;
  timestampMs: number;
  genesisDealerCount: number;
  groupKeys: GroupKey[];
  state: StateSummary;
}

export const GENESIS = defineRecord<Genesis>({
  version: U32,
  parameters: defineRecord<ChainParameters>({
    roundIntervalMs: U53,
    networkDelayMs: U53,
    maxBlockBytes: U32,
    transactionFee: U64,
    groupSize: U32,
    groupCount: U32,
    epochLength: U53,
    groupLifetime: U53,
    activationDelay: U53,
    dkgPhaseLength: U53,
    maxKeySetupBytes: U32,
    bond: U64,
    evidencePeriod: U53,
    ejectionTimeout: U53,
    ejectionPenalty: U64,
  }),
  timestampMs: U53,
  genesisDealerCount: U32,
  groupKeys: GROUP_KEYS,
  state: STATE_SUMMARY,
});

/** The difference between the active keys after the block of `height` and before it. */
export interface KeyChange {
  height: number;
  previousHeight: number;
  previousHash: Hex;
  added: GroupKey[];
  removed: GroupKey[];
}

export const KEY_CHANGE = defineRecord<KeyChange>({
  height: U53,
  previousHeight: U53,
  previousHash: HASH,
  added: GROUP_KEYS,
  removed: GROUP_KEYS,
});

/** Consecutive changes, with a state that commits to the last of them. */
export interface KeyUpdate {
  state: CertifiedState;
  changes: KeyChange[];
}

export const KEY_UPDATE = defineRecord<KeyUpdate>({
  state: CERTIFIED_STATE,
  changes: defineList(KEY_CHANGE, MAX_KEY_COUNT),
});

/**
 * The active keys at a recent height: a root of trust that replaces the genesis keys. Nothing
 * authenticates a checkpoint. Like a chain ID, it must come from a trusted source.
 */
export interface Checkpoint {
  version: number;
  chainId: Hex;
  height: number;
  timestampMs: number;
  /** Height of the newest key change up to `height`, or 0. */
  changeHeight: number;
  groupKeysHash: Hex;
  groupKeys: GroupKey[];
}

export const CHECKPOINT = defineRecord<Checkpoint>({
  version: U32,
  chainId: HASH,
  height: U53,
  timestampMs: U53,
  changeHeight: U53,
  groupKeysHash: HASH,
  groupKeys: GROUP_KEYS,
});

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

/** A block header, the preimage of the block's ID. */
export interface Header {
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
  batches: { id: Hex; sizeBytes: number }[];
}

export const HEADER = defineRecord<Header>({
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
  batches: defineList(defineRecord({ id: HASH, sizeBytes: U32 }), MAX_BATCH_COUNT),
});
