/** The proof that leads from a checkpoint to the keys of younger groups. */

import {
  type CertifiedState,
  GROUP_KEY,
  GROUP_KEYS,
  type GroupKey,
  MAX_KEY_COUNT,
  MERKLE_ROOT,
  type MerkleRoot,
  STATE_CERTIFICATE,
  STATE_SUMMARY,
  type StateSummary,
} from './chain.js';
import {
  BYTES,
  defineList,
  defineRecord,
  defineVariant,
  defineWrapper,
  HASH,
  type Hex,
  U53,
} from './codec.js';
import { defineLeafProof, type LeafProof } from './proofs.js';

const MAX_STEP_COUNT = 16_384;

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

/** The preimage of a state root. That of protocol version 1 commits to a hash chain of changes. */
export type StatePreimage =
  | { type: 'summary'; summary: StateSummary }
  | { type: 'version1'; ledger: Hex; changes: KeyChange[]; membershipHash: Hex };

/** A state that an already trusted group certified, normally late in its lifetime. */
export interface KeyStep {
  signer: LeafProof<GroupKey>;
  certificate: CertifiedState['certificate'];
  preimage: StatePreimage;
}

/** Steps from the keys of a checkpoint to `groupKeys`. */
export interface KeyPath {
  startKeys: MerkleRoot;
  steps: KeyStep[];
  groupKeys: GroupKey[];
}

const KEY_STEP = defineRecord<KeyStep>({
  signer: defineLeafProof(GROUP_KEY),
  certificate: STATE_CERTIFICATE,
  preimage: defineVariant<StatePreimage>({
    summary: defineWrapper('summary', STATE_SUMMARY),
    version1: defineRecord({
      ledger: BYTES,
      changes: defineList(KEY_CHANGE, MAX_KEY_COUNT),
      membershipHash: HASH,
    }),
  }),
});

export const KEY_PATH = defineRecord<KeyPath>({
  startKeys: MERKLE_ROOT,
  steps: defineList(KEY_STEP, MAX_STEP_COUNT),
  groupKeys: GROUP_KEYS,
});
