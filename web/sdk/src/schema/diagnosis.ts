/** A node's explanation of why it does not advance. None of it is verifiable. */

import {
  defineOpenEnum,
  defineList,
  defineOptional,
  defineRecord,
  TEXT,
  U32,
  U53,
} from './codec.js';

const MAX_ABSENT_VALIDATOR_COUNT = 256;
const NODE_STATES = ['running', 'paused', 'syncing', 'disconnected'] as const;
const PAUSE_REASONS = [
  'beacon',
  'proposal',
  'notarization',
  'prepare',
  'commit',
  'skip',
  'block_download',
  'local_work',
  'checkpoint_required',
] as const;
const PARTICIPATIONS = [
  'voting',
  'fallback',
  'awaiting_fence',
  'incomplete_log',
  'observer',
] as const;
const SYNC_STAGES = ['waiting', 'blocks', 'snapshot_download', 'snapshot_verification'] as const;

/** A step of a height that has not completed. */
export type PauseReason = (typeof PAUSE_REASONS)[number] | 'other';

/** The signatures that collectors claim to hold. */
export interface Tally {
  /** The median of the collectors' counts. */
  seenCount: number;
  missingCount: number;
  minSeenCount: number;
  maxSeenCount: number;
  collectorCount: number;
  /** The first 256 signers that the median collector has nothing from. */
  absentValidators: number[];
}

/** A threshold signature or a certificate that does not exist yet. */
export interface Shortfall {
  step: PauseReason;
  /** The group that signs; `null` for votes, which all validators sign. */
  groupId: number | null;
  signerCount: number;
  requiredCount: number;
  /** `null` until a collector has answered. */
  tally: Tally | null;
}

/** How far a node has caught up. */
export interface SyncProgress {
  stage: (typeof SYNC_STAGES)[number] | 'other';
  targetHeight: number | null;
  snapshot: { height: number; receivedBytes: number; sizeBytes: number } | null;
}

/** Whether a node advances, and why not. */
export interface Diagnosis {
  height: number;
  state: (typeof NODE_STATES)[number] | 'other';
  /** The other fields in English. */
  message: string;
  /** What the operator should do, if anything. */
  advice: string | null;
  blockAgeMs: number;
  view: number;
  /** Set in the state `paused`. */
  reason: PauseReason | null;
  shortfalls: Shortfall[];
  participation: (typeof PARTICIPATIONS)[number] | 'other';
  neighbourCount: number;
  connectedNeighbourCount: number;
  /** Set in the state `syncing`. */
  sync: SyncProgress | null;
}

const TALLY = defineRecord<Tally>({
  seenCount: U32,
  missingCount: U32,
  minSeenCount: U32,
  maxSeenCount: U32,
  collectorCount: U32,
  absentValidators: defineList(U32, MAX_ABSENT_VALIDATOR_COUNT),
});

const SHORTFALL = defineRecord<Shortfall>({
  step: defineOpenEnum(PAUSE_REASONS, 'other'),
  groupId: defineOptional(U32),
  signerCount: U32,
  requiredCount: U32,
  tally: defineOptional(TALLY),
});

const SYNC_PROGRESS = defineRecord<SyncProgress>({
  stage: defineOpenEnum(SYNC_STAGES, 'other'),
  targetHeight: defineOptional(U53),
  snapshot: defineOptional(defineRecord({ height: U53, receivedBytes: U53, sizeBytes: U53 })),
});

export const DIAGNOSIS = defineRecord<Diagnosis>({
  height: U53,
  state: defineOpenEnum(NODE_STATES, 'other'),
  message: TEXT,
  advice: defineOptional(TEXT),
  blockAgeMs: U53,
  view: U32,
  reason: defineOptional(defineOpenEnum(PAUSE_REASONS, 'other')),
  shortfalls: defineList(SHORTFALL, PAUSE_REASONS.length),
  participation: defineOpenEnum(PARTICIPATIONS, 'other'),
  neighbourCount: U32,
  connectedNeighbourCount: U32,
  sync: defineOptional(SYNC_PROGRESS),
});
