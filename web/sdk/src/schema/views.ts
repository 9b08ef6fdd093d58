/** Descriptions of nodes, blocks, validators and groups. They carry no proof. */

import { HEADER, type Header } from './chain.js';
import {
  BLS_PUBLIC_KEY,
  BOOLEAN,
  defineByteArray,
  defineOpenEnum,
  defineList,
  defineOptional,
  defineRecord,
  ED25519_PUBLIC_KEY,
  HASH,
  type Hex,
  TEXT,
  U32,
  U53,
  U64,
} from './codec.js';
import { ADDRESS } from './operation.js';

const MAX_GROUP_SIZE = 2 ** 16;

/** The protocol version of the chain and of a node, and the progress of the next upgrade. */
export interface ProtocolStatus {
  version: number;
  supportedVersion: number;
  softwareVersion: string;
  signalCount: number;
  requiredSignalCount: number;
  /** First height of the next version, once enough validators have signalled it. */
  activationHeight: number | null;
}

const PROTOCOL_STATUS = defineRecord<ProtocolStatus>({
  version: U32,
  supportedVersion: U32,
  softwareVersion: TEXT,
  signalCount: U32,
  requiredSignalCount: U32,
  activationHeight: defineOptional(U53),
});

/** What one node says about itself. */
export interface NodeStatus {
  chainId: Hex;
  /** Newest final block. */
  height: number;
  blockId: Hex;
  timestampMs: number;
  stateRoot: Hex;
  /** Whether the node has caught up and its newest block is recent. */
  synced: boolean;
  voting: boolean;
  /** Whether the node serves the marketplace lists. */
  indexed: boolean;
  validatorCount: number;
  activeGroupCount: number;
  genesisDealerCount: number;
  /** Lowest height whose block the node retains. */
  oldestHeight: number;
  protocol: ProtocolStatus;
}

export const NODE_STATUS = defineRecord<NodeStatus>({
  chainId: HASH,
  height: U53,
  blockId: HASH,
  timestampMs: U53,
  stateRoot: HASH,
  synced: BOOLEAN,
  voting: BOOLEAN,
  indexed: BOOLEAN,
  validatorCount: U32,
  activeGroupCount: U32,
  genesisDealerCount: U32,
  oldestHeight: U53,
  protocol: PROTOCOL_STATUS,
});

/** A final block without its body. */
export interface Block {
  height: number;
  blockId: Hex;
  parentId: Hex;
  timestampMs: number;
  /** Number of account transactions in the body. */
  transactionCount: number;
  /** Account that received the fees; `null` at height 0. */
  feeRecipient: number | null;
  /** `null` at height 0. */
  header: Header | null;
}

export const BLOCK = defineRecord<Block>({
  height: U53,
  blockId: HASH,
  parentId: HASH,
  timestampMs: U53,
  transactionCount: U32,
  feeRecipient: defineOptional(U32),
  header: defineOptional(HEADER),
});

const VALIDATOR_STAGES = [
  'pending',
  'active',
  'exiting',
  'exited',
  'ejected',
  'slashed',
  'withdrawn',
] as const;

const EXIT_WAIT_REASONS = [
  'epoch_end',
  'earlier_exits',
  'too_few_groups',
  'too_few_validators',
  'pending_join',
] as const;

/** A registered validator. */
export interface Validator {
  validator: number;
  stage: (typeof VALIDATOR_STAGES)[number] | 'other';
  bond: bigint;
  joinHeight: number | null;
  exitHeight: number | null;
  /** Why a requested exit has no `exitHeight` yet. */
  exitWaitReason: (typeof EXIT_WAIT_REASONS)[number] | 'other' | null;
  unlockHeight: number | null;
  /** Number of pending and active groups that it is a member of. */
  groupCount: number;
  lastSeenHeight: number;
  /** Account that owns the bond. */
  owner: number;
  address: string;
  identityKey: Hex;
  networkKey: Hex;
}

export const VALIDATOR = defineRecord<Validator>({
  validator: U32,
  stage: defineOpenEnum(VALIDATOR_STAGES, 'other'),
  bond: U64,
  joinHeight: defineOptional(U53),
  exitHeight: defineOptional(U53),
  exitWaitReason: defineOptional(defineOpenEnum(EXIT_WAIT_REASONS, 'other')),
  unlockHeight: defineOptional(U53),
  groupCount: U32,
  lastSeenHeight: U53,
  owner: U32,
  address: ADDRESS,
  identityKey: ED25519_PUBLIC_KEY,
  networkKey: defineByteArray(32),
});

/** A threshold group. The fields from `expiryHeight` on are `null` once it has retired. */
export interface Group {
  groupId: number;
  stage: 'qualified' | 'active' | 'retired' | 'other';
  publicKey: Hex;
  activationHeight: number;
  retirementHeight: number | null;
  expiryHeight: number | null;
  departedCount: number | null;
  exitingCount: number | null;
  /** The `departedCount` at which it retires. */
  departureLimit: number | null;
  members: number[] | null;
}

export const GROUP = defineRecord<Group>({
  groupId: U32,
  stage: defineOpenEnum(['qualified', 'active', 'retired'], 'other'),
  publicKey: BLS_PUBLIC_KEY,
  activationHeight: U53,
  retirementHeight: defineOptional(U53),
  expiryHeight: defineOptional(U53),
  departedCount: defineOptional(U32),
  exitingCount: defineOptional(U32),
  departureLimit: defineOptional(U32),
  members: defineOptional(defineList(U32, MAX_GROUP_SIZE)),
});

/** A distributed key generation in progress. */
export interface Dkg {
  groupId: number;
  phase: 'deal' | 'report' | 'judge' | 'other';
  startHeight: number;
  dealDeadline: number;
  reportDeadline: number;
  dealerCount: number;
  dealingCount: number;
  requiredDealingCount: number;
  memberCount: number;
  reportCount: number;
  requiredReportCount: number;
}

export const DKG = defineRecord<Dkg>({
  groupId: U32,
  phase: defineOpenEnum(['deal', 'report', 'judge'], 'other'),
  startHeight: U53,
  dealDeadline: U53,
  reportDeadline: U53,
  dealerCount: U32,
  dealingCount: U32,
  requiredDealingCount: U32,
  memberCount: U32,
  reportCount: U32,
  requiredReportCount: U32,
});
