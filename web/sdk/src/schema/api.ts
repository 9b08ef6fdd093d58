/**
 * The responses that carry no proof. An enum value that a later release adds is `other`.
 *
 * Generated from the OpenAPI document. Do not edit; run `npx vitest run api-types --update`.
 */

import { HEADER, type Header, STATE_STATEMENT, type StateStatement } from './chain.js';
import * as codec from './codec.js';
import { MAX_PRIZE_COUNT, PRIZE, type Prize, type Winner, WINNERS } from './draw.js';
import { MEMO } from './transaction.js';

/** The protocol versions of the chain and the node, and the progress of an upgrade. */
export interface ProtocolStatus {
  /** Version of the newest final block. */
  version: number;
  /** Highest version whose rules the node has. */
  supportedVersion: number;
  /** Release of the node's software. */
  softwareVersion: string;
  /** Number of validators in the set that have signalled readiness for the next version. */
  signalCount: number;
  /** Number of signals that schedules that version. */
  requiredSignalCount: number;
  /** First height of that version, once it is scheduled. */
  activationHeight: number | null;
  /** Number of active groups that version 1 sampled. Faulty validators could steer those samples. */
  version_1GroupCount: number;
}

export const PROTOCOL_STATUS = codec.defineRecord<ProtocolStatus>({
  version: codec.U32,
  supportedVersion: codec.U32,
  softwareVersion: codec.TEXT,
  signalCount: codec.U32,
  requiredSignalCount: codec.U32,
  activationHeight: codec.defineOptional(codec.U53),
  version_1GroupCount: codec.U32,
});

/** A sample that has closed with a quorum of signers. */
export interface CountedSample {
  /** The sampled height. */
  height: number;
  /** Number of validators whose commit vote it holds. */
  signerCount: number;
  /** That number minus the quorum. It is an upper bound on the further failures that the chain tolerates. */
  margin: number;
}

export const COUNTED_SAMPLE = codec.defineRecord<CountedSample>({
  height: codec.U53,
  signerCount: codec.U32,
  margin: codec.U32,
});

/** The fees that have entered the validators' pool, and that no owner has withdrawn. */
export interface IncomeTotals {
  /** The coins that the end of the epoch distributes. */
  pool: bigint;
  /** The coins that validators have earned, and that their owners can withdraw. */
  unpaid: bigint;
  /** The parts that no validator has earned. Nobody can spend these coins. */
  burned: bigint;
  /** What one validator has earned for its votes if it has qualified in every epoch. */
  fullPay: bigint;
}

export const INCOME_TOTALS = codec.defineRecord<IncomeTotals>({
  pool: codec.U64,
  unpaid: codec.U64,
  burned: codec.U64,
  fullPay: codec.U64,
});

/** The participation of all validators. */
export interface ChainParticipation {
  /** The newest counted sample. */
  sample: CountedSample | null;
  /** Number of counted samples since the pool was last distributed. */
  sampleCount: number;
  /** Number of validators of the set that have voted recently, and can get a role. */
  liveCount: number;
  /** The coins of the pool and of the validators' income. */
  income: IncomeTotals;
}

export const CHAIN_PARTICIPATION = codec.defineRecord<ChainParticipation>({
  sample: codec.defineOptional(COUNTED_SAMPLE),
  sampleCount: codec.U32,
  liveCount: codec.U32,
  income: INCOME_TOTALS,
});

/** The votes and the income of one validator. */
export interface ValidatorParticipation {
  /** Whether it is in the validator set and has voted recently, so that it can get a role. */
  live: boolean;
  /** Highest height at which a block shows its commit vote, or 0. */
  lastVoteHeight: number;
  /** Height of the newest counted sample that lacks its vote. */
  lastMissedHeight: number | null;
  /** Number of counted samples since the pool was last distributed. */
  sampleCount: number;
  /** Number of those that hold its vote. Half of them earn the epoch's pay. */
  signedSampleCount: number;
  /** The coins that its owner can withdraw. */
  unpaidIncome: bigint;
  /** All coins that it has earned from the pool. */
  totalIncome: bigint;
}

export const VALIDATOR_PARTICIPATION = codec.defineRecord<ValidatorParticipation>({
  live: codec.BOOLEAN,
  lastVoteHeight: codec.U53,
  lastMissedHeight: codec.defineOptional(codec.U53),
  sampleCount: codec.U32,
  signedSampleCount: codec.U32,
  unpaidIncome: codec.U64,
  totalIncome: codec.U64,
});

/** What a node has measured of its connection to the network, and what it has declared. */
export interface AccessStatus {
  /** The validator's declared region, or 0 if it has none. It is `null` on an observer. */
  region: number | null;
  /** The validator's declared capacity. Below 50 it declines roles. */
  capacity: number | null;
  /** The estimated rate of the uplink; `null` until the node has executed a block. */
  uplinkMbitPerSecond: number | null;
  /** Whether validators can dial the registered address; `null` until that is tested. */
  dialable: boolean | null;
}

export const ACCESS_STATUS = codec.defineRecord<AccessStatus>({
  region: codec.defineOptional(codec.U32),
  capacity: codec.defineOptional(codec.U32),
  uplinkMbitPerSecond: codec.defineOptional(codec.U32),
  dialable: codec.defineOptional(codec.BOOLEAN),
});

/** The shards among which the validators divide the account signatures. */
export interface ShardStatus {
  /** The number of shards: 1, 2, 4 or 8. */
  count: number;
  /** The shard of the node's validator, from 0. It is `null` outside the validator set. */
  ownIndex: number | null;
}

export const SHARD_STATUS = codec.defineRecord<ShardStatus>({
  count: codec.U32,
  ownIndex: codec.defineOptional(codec.U32),
});

/** `GET /v1/status` */
export interface NodeStatus {
  /** The chain. */
  chainId: codec.Hex;
  /** Newest block that has a state certificate. Reads, receipts and events end there. */
  height: number;
  /** ID of that block. */
  blockId: codec.Hex;
  /** Timestamp of that block. */
  timestampMs: number;
  /** State root after that block. */
  stateRoot: codec.Hex;
  /** The newest final block, for monitoring. It has no proof while it is above `height`. */
  executedTip: StateStatement;
  /** The node's own time, by which it judges whether that block is recent. */
  clockMs: number;
  /** Whether the node has caught up and its newest block is recent. */
  synced: boolean;
  /** Whether the node's restart fence is final. */
  voting: boolean;
  /** Size of the current validator set. */
  validatorCount: number;
  /** Number of groups that can be selected. */
  activeGroupCount: number;
  /** Number of dealers in each genesis group's ceremony. */
  genesisDealerCount: number;
  /** Lowest height whose block the node retains. */
  oldestHeight: number;
  /** Whether the node serves the marketplace routes. */
  indexed: boolean;
  /** Newest height in the index's history; `null` while the node has none. */
  indexedHeight: number | null;
  /** The protocol versions of the chain and the node. */
  protocol: ProtocolStatus;
  /** The margin and the validators' income, as of `height`. */
  chainParticipation: ChainParticipation;
  /** The votes and the income of the node's validator, if it is registered. */
  ownParticipation: ValidatorParticipation | null;
  /** The node's location and its connection to the network. */
  access: AccessStatus;
  /** The verification shards of the height in progress. A node before version 6 omits them. */
  shards: ShardStatus | null;
}

export const NODE_STATUS = codec.defineRecord<NodeStatus>({
  chainId: codec.defineByteArray(32),
  height: codec.U53,
  blockId: codec.defineByteArray(32),
  timestampMs: codec.U53,
  stateRoot: codec.defineByteArray(32),
  executedTip: STATE_STATEMENT,
  clockMs: codec.U53,
  synced: codec.BOOLEAN,
  voting: codec.BOOLEAN,
  validatorCount: codec.U32,
  activeGroupCount: codec.U32,
  genesisDealerCount: codec.U32,
  oldestHeight: codec.U53,
  indexed: codec.BOOLEAN,
  indexedHeight: codec.defineOptional(codec.U53),
  protocol: PROTOCOL_STATUS,
  chainParticipation: CHAIN_PARTICIPATION,
  ownParticipation: codec.defineOptional(VALIDATOR_PARTICIPATION),
  access: ACCESS_STATUS,
  shards: codec.defineOptional(SHARD_STATUS),
});

/** Whether a node advances. */
export type NodeState = 'running' | 'paused' | 'syncing' | 'disconnected' | 'other';

export const NODE_STATE = codec.defineOpenEnum(
  ['running', 'paused', 'syncing', 'disconnected'],
  'other',
);

/** A step of a height that has not completed. */
export type PauseReason =
  | 'beacon'
  | 'proposal'
  | 'notarization'
  | 'prepare'
  | 'commit'
  | 'skip'
  | 'block_download'
  | 'local_work'
  | 'checkpoint_required'
  | 'lanes'
  | 'other';

export const PAUSE_REASON = codec.defineOpenEnum(
  [
    'beacon',
    'proposal',
    'notarization',
    'prepare',
    'commit',
    'skip',
    'block_download',
    'local_work',
    'checkpoint_required',
    'lanes',
  ],
  'other',
);

/** A role that too few validators perform. */
export type MissingRole =
  'proposers' | 'members' | 'voters' | 'aggregators' | 'collectors' | 'other';

export const MISSING_ROLE = codec.defineOpenEnum(
  ['proposers', 'members', 'voters', 'aggregators', 'collectors'],
  'other',
);

/** The prepare votes of a verification shard that lacks its majority. */
export interface ShardTally {
  /** Index of the shard. */
  shard: number;
  /** The number of its validators that at least half of the collectors have heard from. */
  seenCount: number;
  /** The lowest number that is over half of the shard. */
  requiredCount: number;
  /** The first 256 of its other validators, ascending. */
  absentValidators: number[];
}

export const SHARD_TALLY = codec.defineRecord<ShardTally>({
  shard: codec.U32,
  seenCount: codec.U32,
  requiredCount: codec.U32,
  absentValidators: codec.defineList(codec.U32, 256),
});

/** The signatures that collectors claim to hold. */
export interface Tally {
  /** The number of available signers that at least half of the collectors have heard from. */
  seenCount: number;
  /** `required_count` minus `seen_count`, or 0. */
  missingCount: number;
  /** The lowest count. */
  minSeenCount: number;
  /** The highest count. */
  maxSeenCount: number;
  /** Collectors that answered. */
  collectorCount: number;
  /** The first 256 signers that `seen_count` omits, ascending. */
  absentValidators: number[];
  /** The shards that lack their majority, ascending. Only prepare votes of views 0 and 1 need one. The field is absent if there is no such shard. */
  blockedShards: ShardTally[] | null;
}

export const TALLY = codec.defineRecord<Tally>({
  seenCount: codec.U32,
  missingCount: codec.U32,
  minSeenCount: codec.U32,
  maxSeenCount: codec.U32,
  collectorCount: codec.U32,
  absentValidators: codec.defineList(codec.U32, 256),
  blockedShards: codec.defineOptional(codec.defineList(SHARD_TALLY, 256)),
});

/** A threshold signature or a certificate that does not exist yet. */
export interface Shortfall {
  /** The step that needs it. */
  step: PauseReason;
  /** The group that signs; absent for votes, which all validators sign. */
  groupId: number | null;
  /** Size of the group or of the validator set. */
  signerCount: number;
  /** The threshold or the quorum. */
  requiredCount: number;
  /** Absent until a collector has answered. */
  tally: Tally | null;
}

export const SHORTFALL = codec.defineRecord<Shortfall>({
  step: PAUSE_REASON,
  groupId: codec.defineOptional(codec.U32),
  signerCount: codec.U32,
  requiredCount: codec.U32,
  tally: codec.defineOptional(TALLY),
});

/** Whether a node votes, or why it does not. */
export type Participation =
  | 'voting'
  | 'fallback'
  | 'awaiting_fence'
  | 'incomplete_log'
  | 'pending_checkpoint'
  | 'observer'
  | 'other';

export const PARTICIPATION = codec.defineOpenEnum(
  ['voting', 'fallback', 'awaiting_fence', 'incomplete_log', 'pending_checkpoint', 'observer'],
  'other',
);

/** The activity of a node that is catching up. */
export type SyncStage =
  'waiting' | 'blocks' | 'snapshot_download' | 'snapshot_verification' | 'other';

export const SYNC_STAGE = codec.defineOpenEnum(
  ['waiting', 'blocks', 'snapshot_download', 'snapshot_verification'],
  'other',
);

/** The download of one snapshot. */
export interface SnapshotProgress {
  /** Height of the snapshot. */
  height: number;
  /** Chunks that have been verified and written. */
  receivedChunkCount: number;
  /** All chunks. */
  chunkCount: number;
  /** Size of the received chunks. */
  receivedBytes: number;
  /** Size of all chunks. */
  sizeBytes: number;
}

export const SNAPSHOT_PROGRESS = codec.defineRecord<SnapshotProgress>({
  height: codec.U53,
  receivedChunkCount: codec.U32,
  chunkCount: codec.U32,
  receivedBytes: codec.U53,
  sizeBytes: codec.U53,
});

/** How far a node has caught up. */
export interface SyncProgress {
  /** The current activity. */
  stage: SyncStage;
  /** Final height that the neighbours report, if it is above the node's. */
  targetHeight: number | null;
  /** Set in the two snapshot stages. */
  snapshot: SnapshotProgress | null;
}

export const SYNC_PROGRESS = codec.defineRecord<SyncProgress>({
  stage: SYNC_STAGE,
  targetHeight: codec.defineOptional(codec.U53),
  snapshot: codec.defineOptional(SNAPSHOT_PROGRESS),
});

/** `GET /v1/diagnosis` */
export interface Diagnosis {
  /** Newest final block. */
  height: number;
  /** Whether the node advances. */
  state: NodeState;
  /** The other fields in English. */
  message: string;
  /** What the operator should do, if anything. */
  advice: string | null;
  /** Time since the timestamp of the newest final block. */
  blockAgeMs: number;
  /** View of the height in progress. */
  view: number;
  /** The step that the height waits for; set in the state `paused`. */
  reason: PauseReason | null;
  /** The role whose holders do not act in the step of `reason`, once that is known. */
  missingRole: MissingRole | null;
  /** The signatures that the height lacks: those of `reason`, then overdue skip votes. */
  shortfalls: Shortfall[];
  /** Whether a query to the collectors is under way, so that a tally is old or absent. */
  querying: boolean;
  /** Whether the node votes. */
  participation: Participation;
  /** Whether the node is a validator that sends neither votes nor shares until it has a current checkpoint, or its operator confirms the pause. */
  checkpointRequired: boolean;
  /** Peers to which the node tries to stay connected. */
  neighbourCount: number;
  /** Those of them that are connected. */
  connectedNeighbourCount: number;
  /** Whether validators can dial the registered address; `null` until that is tested. */
  dialable: boolean | null;
  /** Set in the state `syncing`. */
  sync: SyncProgress | null;
  /** Set if the node is not synced because of its clock: roughly how far that is ahead of the chain's time. It is negative if the clock is behind. */
  clockErrorMs: number | null;
}

export const DIAGNOSIS = codec.defineRecord<Diagnosis>({
  height: codec.U53,
  state: NODE_STATE,
  message: codec.TEXT,
  advice: codec.defineOptional(codec.TEXT),
  blockAgeMs: codec.U53,
  view: codec.U32,
  reason: codec.defineOptional(PAUSE_REASON),
  missingRole: codec.defineOptional(MISSING_ROLE),
  shortfalls: codec.defineList(SHORTFALL, 256),
  querying: codec.BOOLEAN,
  participation: PARTICIPATION,
  checkpointRequired: codec.BOOLEAN,
  neighbourCount: codec.U32,
  connectedNeighbourCount: codec.U32,
  dialable: codec.defineOptional(codec.BOOLEAN),
  sync: codec.defineOptional(SYNC_PROGRESS),
  clockErrorMs: codec.defineOptional(codec.I53),
});

/** `GET /v1/blocks/{height}` */
export interface Block {
  /** Height of the block. */
  height: number;
  /** ID of the block. */
  blockId: codec.Hex;
  /** ID of its parent; all zeros at height 0. */
  parentId: codec.Hex;
  /** Timestamp of the block. */
  timestampMs: number;
  /** Number of account transactions in the body. */
  transactionCount: number;
  /** Account that received the fees; `null` at height 0, or if unknown for a block from a history store. */
  feeRecipient: number | null;
  /** The preimage of `block_id`; `null` at height 0. */
  header: Header | null;
}

export const BLOCK = codec.defineRecord<Block>({
  height: codec.U53,
  blockId: codec.defineByteArray(32),
  parentId: codec.defineByteArray(32),
  timestampMs: codec.U53,
  transactionCount: codec.U32,
  feeRecipient: codec.defineOptional(codec.U32),
  header: codec.defineOptional(HEADER),
});

/** The stage of a validator's life cycle. */
export type ValidatorStage =
  'pending' | 'active' | 'exiting' | 'exited' | 'ejected' | 'slashed' | 'withdrawn' | 'other';

export const VALIDATOR_STAGE = codec.defineOpenEnum(
  ['pending', 'active', 'exiting', 'exited', 'ejected', 'slashed', 'withdrawn'],
  'other',
);

/** What a requested exit waits for. */
export type ExitWaitReason =
  | 'epoch_end'
  | 'earlier_exits'
  | 'too_few_groups'
  | 'too_few_validators'
  | 'pending_join'
  | 'too_few_voters'
  | 'other';

export const EXIT_WAIT_REASON = codec.defineOpenEnum(
  [
    'epoch_end',
    'earlier_exits',
    'too_few_groups',
    'too_few_validators',
    'pending_join',
    'too_few_voters',
  ],
  'other',
);

/** A registered validator. */
export interface Validator {
  /** The stage at the next height. */
  stage: ValidatorStage;
  /** The coins that are still bonded. */
  bond: bigint;
  /** First height in the validator set, once that is fixed. */
  joinHeight: number | null;
  /** First height outside the validator set, once that is fixed. */
  exitHeight: number | null;
  /** First height at which the bond can be withdrawn, once `exit_height` is fixed and `group_count` is zero. */
  unlockHeight: number | null;
  /** Least timestamp of a block that can withdraw the bond, once the validator has left the set and `group_count` is zero. A withdrawal needs both this and `unlock_height`. */
  unlockTimestampMs: number | null;
  /** Number of pending and active groups that the validator is a member of. */
  groupCount: number;
  /** Highest height of its signature in a header's certificate or on a heartbeat, and at least `join_height`. */
  lastSeenHeight: number;
  /** The validator. */
  validator: number;
  /** Why its requested exit has no `exit_height` yet. */
  exitWaitReason: ExitWaitReason | null;
  /** Its votes and its income. */
  participation: ValidatorParticipation;
  /** Account that owns the bond. */
  owner: number;
  /** The `host:port` that peers dial. */
  address: string;
  /** The region that it has declared last, or 0. */
  region: number;
  /** Verifies its proposals and transactions. */
  identityKey: codec.Hex;
  /** Authenticates its connections. */
  networkKey: codec.Hex;
}

export const VALIDATOR = codec.defineRecord<Validator>({
  stage: VALIDATOR_STAGE,
  bond: codec.U64,
  joinHeight: codec.defineOptional(codec.U53),
  exitHeight: codec.defineOptional(codec.U53),
  unlockHeight: codec.defineOptional(codec.U53),
  unlockTimestampMs: codec.defineOptional(codec.U53),
  groupCount: codec.U32,
  lastSeenHeight: codec.U53,
  validator: codec.U32,
  exitWaitReason: codec.defineOptional(EXIT_WAIT_REASON),
  participation: VALIDATOR_PARTICIPATION,
  owner: codec.U32,
  address: codec.TEXT,
  region: codec.U32,
  identityKey: codec.defineByteArray(32),
  networkKey: codec.defineByteArray(32),
});

/** The stage of a group's life cycle after its DKG. */
export type GroupStage = 'qualified' | 'active' | 'retired' | 'other';

export const GROUP_STAGE = codec.defineOpenEnum(['qualified', 'active', 'retired'], 'other');

/** A group that has qualified and was not discarded. */
export interface Group {
  /** Height at which its lifetime ends. */
  expiryHeight: number | null;
  /** Number of members that are slashed, or whose exit or ejection is fixed. */
  departedCount: number | null;
  /** Number of further members that are at the head of the exit queue. */
  exitingCount: number | null;
  /** The `departed_count` at which it retires. */
  departureLimit: number | null;
  /** The members, ascending. */
  members: number[] | null;
  /** The group. */
  groupId: number;
  /** Its stage at the next height. */
  stage: GroupStage;
  /** Its threshold public key. */
  publicKey: codec.Hex;
  /** It is active after the block of this height. */
  activationHeight: number;
  /** The block that retired it, if one has. */
  retirementHeight: number | null;
}

export const GROUP = codec.defineRecord<Group>({
  expiryHeight: codec.defineOptional(codec.U53),
  departedCount: codec.defineOptional(codec.U53),
  exitingCount: codec.defineOptional(codec.U53),
  departureLimit: codec.defineOptional(codec.U53),
  members: codec.defineOptional(codec.defineList(codec.U32, 2 ** 16)),
  groupId: codec.U32,
  stage: GROUP_STAGE,
  publicKey: codec.defineByteArray(96),
  activationHeight: codec.U53,
  retirementHeight: codec.defineOptional(codec.U53),
});

/** What the next block accepts for a DKG. */
export type DkgPhase = 'deal' | 'report' | 'judge' | 'other';

export const DKG_PHASE = codec.defineOpenEnum(['deal', 'report', 'judge'], 'other');

/** A DKG in progress. */
export interface Dkg {
  /** The group that it creates. */
  groupId: number;
  /** Its phase at the next height. */
  phase: DkgPhase;
  /** The block that started it. */
  startHeight: number;
  /** Last height that accepts a dealing. */
  dealDeadline: number;
  /** Last height that accepts a report. */
  reportDeadline: number;
  /** Number of dealers. */
  dealerCount: number;
  /** Number of accepted dealings that are not excluded. */
  dealingCount: number;
  /** The `dealing_count` that qualifies the group. */
  requiredDealingCount: number;
  /** Number of members. */
  memberCount: number;
  /** Number of members that have reported. */
  reportCount: number;
  /** The `report_count` that qualifies the group. */
  requiredReportCount: number;
}

export const DKG = codec.defineRecord<Dkg>({
  groupId: codec.U32,
  phase: DKG_PHASE,
  startHeight: codec.U53,
  dealDeadline: codec.U53,
  reportDeadline: codec.U53,
  dealerCount: codec.U53,
  dealingCount: codec.U53,
  requiredDealingCount: codec.U53,
  memberCount: codec.U53,
  reportCount: codec.U53,
  requiredReportCount: codec.U53,
});

/** A `DrawStatus` without its fields. */
export type DrawStage = 'open' | 'closed' | 'settled' | 'cancelled' | 'refunded' | 'other';

export const DRAW_STAGE = codec.defineOpenEnum(
  ['open', 'closed', 'settled', 'cancelled', 'refunded'],
  'other',
);

/** A change of a draw's status. */
export interface DrawChange {
  /** Height of the block that made the change. */
  height: number;
  /** The draw. */
  draw: number;
  /** Its new status. */
  status: DrawStage;
  /** Winners in prize order; present if the status is `settled`. */
  winners: Winner[] | null;
}

export const DRAW_CHANGE = codec.defineRecord<DrawChange>({
  height: codec.U53,
  draw: codec.U53,
  status: DRAW_STAGE,
  winners: codec.defineOptional(WINNERS),
});

/** `GET /v1/draws/{index}/winners`: available as soon as the deciding beacon is. */
export interface WinnersResponse {
  /** Certified height of the node. */
  height: number;
  /** Height of the deciding beacon. */
  beaconHeight: number;
  /** The chain of that beacon, if it precedes a relaunch. The draw's `rules` then hold the beacon. */
  previousChainId: codec.Hex | null;
  /** Winners in prize order. */
  winners: Winner[];
}

export const WINNERS_RESPONSE = codec.defineRecord<WinnersResponse>({
  height: codec.U53,
  beaconHeight: codec.U53,
  previousChainId: codec.defineOptional(codec.defineByteArray(32)),
  winners: WINNERS,
});

/** The purchase of the play that won a prize. */
export interface WinningPlay {
  /** The prize table. */
  table: number;
  /** Height of the purchase. */
  height: number;
  /** Index among the purchases of that block. */
  playIndex: number;
}

export const WINNING_PLAY = codec.defineRecord<WinningPlay>({
  table: codec.U53,
  height: codec.U53,
  playIndex: codec.U32,
});

/** A prize that a ticket or a play won. */
export interface PrizeEntry {
  /** Height of the block that settled the draw or the play. */
  height: number;
  /** The draw. For a play it is 2^53 - 1, which no draw has. */
  draw: number;
  /** Number of the winning ticket, or index of the winning play among the `results` of its purchase. */
  ticket: number;
  /** The prize. */
  prize: Prize;
  /** Present if a play won the prize. */
  play: WinningPlay | null;
}

export const PRIZE_ENTRY = codec.defineRecord<PrizeEntry>({
  height: codec.U53,
  draw: codec.U53,
  ticket: codec.U32,
  prize: PRIZE,
  play: codec.defineOptional(WINNING_PLAY),
});

/** Reason that coins or units of an asset entered or left an account. */
export type BalanceCause =
  | 'fee'
  | 'transfer'
  | 'account_creation'
  | 'item_sale'
  | 'royalty'
  | 'ticket_purchase'
  | 'ticket_refund'
  | 'prize'
  | 'draw_escrow'
  | 'draw_deposit'
  | 'draw_revenue'
  | 'bond'
  | 'proposer_reward'
  | 'genesis'
  | 'opening_balance'
  | 'commission'
  | 'offer_escrow'
  | 'play_purchase'
  | 'play_prize'
  | 'table_escrow'
  | 'issuance'
  | 'validator_income'
  | 'other';

export const BALANCE_CAUSE = codec.defineOpenEnum(
  [
    'fee',
    'transfer',
    'account_creation',
    'item_sale',
    'royalty',
    'ticket_purchase',
    'ticket_refund',
    'prize',
    'draw_escrow',
    'draw_deposit',
    'draw_revenue',
    'bond',
    'proposer_reward',
    'genesis',
    'opening_balance',
    'commission',
    'offer_escrow',
    'play_purchase',
    'play_prize',
    'table_escrow',
    'issuance',
    'validator_income',
  ],
  'other',
);

/** One change of an account's balance. */
export interface StatementRow {
  /** The account. */
  account: number;
  /** The asset of `amount` and `balance`; 0 for the coin. */
  asset: number;
  /** Height of the block. */
  height: number;
  /** Position among the block's rows of coins, or among those of other assets; 4294967295 for an opening balance. */
  index: number;
  /** Timestamp of the block. */
  timestampMs: number;
  /** Reason for the change. */
  cause: BalanceCause;
  /** The whole change, including `fee`. */
  amount: bigint;
  /** The transaction's fee, in one of its payer's rows; otherwise 0. */
  fee: bigint;
  /** The balance after the change. */
  balance: bigint;
  /** The account that paid or received the coins. */
  counterparty: number | null;
  /** The item that was sold. */
  item: number | null;
  /** The draw that paid or received the coins. */
  draw: number | null;
  /** The transaction; `null` for a change that the block itself made. */
  transactionId: codec.Hex | null;
  /** The memo of that transaction. */
  memo: string | null;
}

export const STATEMENT_ROW = codec.defineRecord<StatementRow>({
  account: codec.U32,
  asset: codec.U32,
  height: codec.U53,
  index: codec.U32,
  timestampMs: codec.U53,
  cause: BALANCE_CAUSE,
  amount: codec.SIGNED_AMOUNT,
  fee: codec.U64,
  balance: codec.U64,
  counterparty: codec.defineOptional(codec.U32),
  item: codec.defineOptional(codec.U53),
  draw: codec.defineOptional(codec.U53),
  transactionId: codec.defineOptional(codec.defineByteArray(32)),
  memo: codec.defineOptional(MEMO),
});

/** The result of tickets. */
export type TicketResult = 'open' | 'won' | 'lost' | 'refunded' | 'other';

export const TICKET_RESULT = codec.defineOpenEnum(['open', 'won', 'lost', 'refunded'], 'other');

/** An amount of one asset. */
export interface AssetAmount {
  /** The asset. */
  asset: number;
  /** Number of its smallest units. */
  amount: bigint;
}

export const ASSET_AMOUNT = codec.defineRecord<AssetAmount>({
  asset: codec.U32,
  amount: codec.U64,
});

/** An applied purchase of tickets. */
export interface TicketEntry {
  /** The draw. */
  draw: number;
  /** Number of the first ticket. */
  firstTicket: number;
  /** Number of consecutive tickets. */
  ticketCount: number;
  /** Height of the purchase. */
  height: number;
  /** ID of the purchase. */
  transactionId: codec.Hex;
  /** The result of these tickets. */
  result: TicketResult;
  /** Number of prizes that they won. */
  prizeCount: number;
  /** Total of the coin prizes among those. */
  wonCoins: bigint;
  /** The item prizes among those. */
  wonItems: number[];
  /** Total of each other asset among those. */
  wonAssets: AssetAmount[];
}

export const TICKET_ENTRY = codec.defineRecord<TicketEntry>({
  draw: codec.U53,
  firstTicket: codec.U32,
  ticketCount: codec.U32,
  height: codec.U53,
  transactionId: codec.defineByteArray(32),
  result: TICKET_RESULT,
  prizeCount: codec.U32,
  wonCoins: codec.U64,
  wonItems: codec.defineList(codec.U53, MAX_PRIZE_COUNT),
  wonAssets: codec.defineList(ASSET_AMOUNT, MAX_PRIZE_COUNT + 1),
});

/** The way in which an item changed its owner. */
export type TradeKind = 'sale' | 'transfer' | 'prize' | 'market_sale' | 'play_prize' | 'other';

export const TRADE_KIND = codec.defineOpenEnum(
  ['sale', 'transfer', 'prize', 'market_sale', 'play_prize'],
  'other',
);

/** The price of a sale, and the parts of it that the seller does not receive. */
export interface SalePayment {
  /** Asset of all three amounts. */
  asset: number;
  /** What the buyer paid. */
  price: bigint;
  /** The part of `price` that the issuer received. */
  royalty: bigint;
  /** The part of `price` that the marketplace received. */
  commission: bigint;
}

export const SALE_PAYMENT = codec.defineRecord<SalePayment>({
  asset: codec.U32,
  price: codec.U64,
  royalty: codec.U64,
  commission: codec.U64,
});

/** One change of an item's owner. */
export interface TradeEntry {
  /** Height of the block. */
  height: number;
  /** Timestamp of the block. */
  timestampMs: number;
  /** The way in which the owner changed. */
  kind: TradeKind;
  /** The owner before the change. */
  previousOwner: number;
  /** The owner after it. */
  owner: number;
  /** In a sale: the coins that the buyer paid. */
  price: bigint | null;
  /** In a sale: the part of `price` that was a royalty. */
  royalty: bigint | null;
  /** In a market sale: what the buyer paid, and to whom. */
  payment: SalePayment | null;
  /** For a prize: the draw. */
  draw: number | null;
  /** The transaction; `null` for a prize. */
  transactionId: codec.Hex | null;
}

export const TRADE_ENTRY = codec.defineRecord<TradeEntry>({
  height: codec.U53,
  timestampMs: codec.U53,
  kind: TRADE_KIND,
  previousOwner: codec.U32,
  owner: codec.U32,
  price: codec.defineOptional(codec.U64),
  royalty: codec.defineOptional(codec.U64),
  payment: codec.defineOptional(SALE_PAYMENT),
  draw: codec.defineOptional(codec.U53),
  transactionId: codec.defineOptional(codec.defineByteArray(32)),
});
