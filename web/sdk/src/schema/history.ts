/** The history tree, which proves everything that was ever final from any later state. */

import {
  GROUP_KEY,
  GROUP_KEYS,
  type GroupKey,
  HEADER,
  type Header,
  MAX_KEY_COUNT,
  MERKLE_ROOT,
  type MerkleRoot,
} from './chain.js';
import {
  BLS_SIGNATURE,
  type Codec,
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
import { DRAW, type Draw, TICKET_LEAF } from './draw.js';
import { GROUP_OUTCOME, type GroupOutcome, OUTCOME, type Outcome } from './outcome.js';
import { defineLeafProof, type LeafProof } from './proofs.js';

/** Maximum number of entries in one page. */
export const MAX_PAGE_SIZE = 200;

/** The identity of a final block, and the group that its beacon selects. */
export interface BlockRecord {
  blockId: Hex;
  timestampMs: number;
  beacon: Hex;
  /** The group that signs the state of this height, and the next beacon. */
  group: GroupKey;
  activeGroupCount: number;
}

/** The leaf of the history tree. Height `h` has index `h - 1`. */
export interface HistoryLeaf {
  /** A block of protocol version 1 is proven as an ancestor of that version's last block. */
  block: ({ type: 'recorded' } & BlockRecord) | { type: 'ancestor_of'; height: number };
  receiptRoot: MerkleRoot;
  retiredRoot: MerkleRoot;
  drawRoot: MerkleRoot;
  activatedKeys: GroupKey[];
  retiredGroups: number[];
}

export const HISTORY_LEAF = defineRecord<HistoryLeaf>({
  block: defineVariant<HistoryLeaf['block']>({
    recorded: defineRecord<BlockRecord>({
      blockId: HASH,
      timestampMs: U53,
      beacon: BLS_SIGNATURE,
      group: GROUP_KEY,
      activeGroupCount: U32,
    }),
    ancestor_of: defineWrapper('height', U53),
  }),
  receiptRoot: MERKLE_ROOT,
  retiredRoot: MERKLE_ROOT,
  drawRoot: MERKLE_ROOT,
  activatedKeys: GROUP_KEYS,
  retiredGroups: defineList(U32, MAX_KEY_COUNT),
});

export const HISTORY_PROOF = defineLeafProof(HISTORY_LEAF);

/** The leaf of a block's receipt tree. `fee` is `null` in a block of protocol version 1. */
export interface Receipt {
  transactionId: Hex;
  outcome: Outcome;
  fee: bigint | null;
  group: GroupOutcome | null;
}

/** Defines a trailing field that has no bytes if it is `null`. */
function defineTrailing<T>(codec: Codec<T>): Codec<T | null> {
  const optional = defineOptional(codec);
  return {
    ...optional,
    write(value, output) {
      if (value !== null) optional.write(value, output);
    },
  };
}

export const RECEIPT = defineRecord<Receipt>({
  transactionId: HASH,
  outcome: OUTCOME,
  fee: defineTrailing(U64),
  group: defineTrailing(GROUP_OUTCOME),
});

/** Proof that a transaction has a receipt in a final block. */
export interface ReceiptProof {
  receipt: LeafProof<Receipt>;
  history: LeafProof<HistoryLeaf>;
}

export const RECEIPT_PROOF = defineRecord<ReceiptProof>({
  receipt: defineLeafProof(RECEIPT),
  history: HISTORY_PROOF,
});

/** Proof that a transaction was never included and no longer can be. */
export interface ExpiryProof {
  /** The greatest retired ID below the transaction's, if there is one. */
  predecessor: LeafProof<Hex> | null;
  /** The least retired ID above the transaction's, if there is one. */
  successor: LeafProof<Hex> | null;
  history: LeafProof<HistoryLeaf>;
}

const NEIGHBOR_FIELDS = {
  predecessor: defineOptional(defineLeafProof(HASH)),
  successor: defineOptional(defineLeafProof(HASH)),
};

export const ABSENCE_PROOF = defineRecord(NEIGHBOR_FIELDS);
export const EXPIRY_PROOF = defineRecord<ExpiryProof>({
  ...NEIGHBOR_FIELDS,
  history: HISTORY_PROOF,
});

export const DRAW_RECORD = defineRecord({ drawId: U53, draw: DRAW });

/** Proof that a draw was settled or cancelled in a final block. */
export interface FinishedDrawProof {
  record: LeafProof<{ drawId: number; draw: Draw }>;
  history: LeafProof<HistoryLeaf>;
}

export const FINISHED_DRAW_PROOF = defineRecord<FinishedDrawProof>({
  record: defineLeafProof(DRAW_RECORD),
  history: HISTORY_PROOF,
});

/** A page of the leaves of a finished draw's ticket list that concern one account. */
export const TICKET_PROOF = defineRecord({
  draw: FINISHED_DRAW_PROOF,
  leaves: defineList(defineLeafProof(TICKET_LEAF), MAX_PAGE_SIZE),
  nextCursor: defineOptional(U53),
});

/** Proof of the key and the message of a beacon. */
export interface BeaconProof {
  /** The entry of the height before the beacon's, or else that of the last of `headers`. */
  history: LeafProof<HistoryLeaf>;
  /** For a beacon of protocol version 1: the headers from its height to the last of that version. */
  headers: Header[];
}

export const BEACON_PROOF = defineRecord<BeaconProof>({
  history: HISTORY_PROOF,
  headers: defineList(HEADER, Number.MAX_SAFE_INTEGER),
});
