/** A verifying client of the Dervanta ledger. `Client.connect` is the entry point. */

export { BeaconSampler } from './beacon-sampler.js';
export { Client, type ClientOptions } from './client.js';
export type { Sample } from './crypto/sampler.js';
export { isDrawActive } from './draw.js';
export {
  ClientError,
  DervantaError,
  FormatError,
  NodeError,
  NotAnchoredError,
  redactUrl,
  ResponseError,
  VerificationError,
  WalletError,
} from './errors.js';
export type { ChainEvent, DrawChange, StreamOptions, Topic } from './events.js';
export { parseBondRequest, parseEvidence } from './files.js';
export type { ListOptions, Page, PagedList } from './paged-list.js';
export type {
  Beacon,
  Certificate,
  CertifiedState,
  GroupKey,
  Header,
  LedgerSummary,
  MerkleRoot,
  Prices,
  StateStatement,
  StateSummary,
  VoteKind,
} from './schema/chain.js';
export type { Hex } from './schema/codec.js';
export type { Diagnosis, PauseReason, Shortfall, SyncProgress, Tally } from './schema/diagnosis.js';
export type { ChainParameters, Genesis } from './schema/genesis.js';
export { MAX_NAME_BYTES, MAX_PRIZE_COUNT } from './schema/ledger.js';
export type {
  Account,
  Created,
  Draw,
  DrawStatus,
  DrawTerms,
  Failure,
  Item,
  Outcome,
  Owner,
  Prize,
  Purchase,
  Winner,
} from './schema/ledger.js';
export type { HistoryEntry, TicketEntry, TransactionEntry, WithId } from './schema/marketplace.js';
export type { BondRequest, Conflict, Evidence, Operation } from './schema/operation.js';
export type { ApiError } from './schema/responses.js';
export type { Transaction, TransactionBody, TransactionExtension } from './schema/transaction.js';
export type { Block, Dkg, Group, NodeStatus, Validator } from './schema/views.js';
export type { SendOutcome } from './send/entry.js';
export type { SendOptions, SendResult } from './send/send.js';
export type { CallOptions } from './timing.js';
export {
  computeTransactionId,
  decodeTransaction,
  encodeTransaction,
  formatTransaction,
  parseTransaction,
} from './transaction/encoding.js';
export type { BodyOptions } from './transaction/body.js';
export type { Quote } from './transaction/fees.js';
export type { Signer } from './transaction/signer.js';
export {
  type Checkpoint,
  formatCheckpoint,
  formatCheckpointText,
  parseCheckpoint,
} from './trust/checkpoint.js';
export type { CheckpointStore } from './trust/checkpoint-store.js';
export type { TrustOptions } from './trust/trust-root.js';
export type { NodeOptions, UnverifiedReader } from './unverified.js';
export type { GroupSelection, VerifiedBeacon } from './verify/beacon.js';
export type { DrawOptions, DrawProgress, VerifiedDraw, VerifiedWinner } from './verify/draw.js';
export { type DrawProofOptions, verifyDrawProof } from './verify/draw-proof.js';
export type { VerifiedHeader } from './verify/header.js';
export type { Verified, VerifiedReceipt } from './verify/proofs.js';
export type { NumberedPurchase, TicketList } from './verify/ticket-list.js';
export { Wallet } from './wallet.js';
