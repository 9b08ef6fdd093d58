/** A verifying client of the Dervanta ledger. `Client.connect` is the entry point. */

export { formatAddress, parseAddress } from './address.js';
export { BeaconSampler } from './beacon-sampler.js';
export type { SignedSendOptions } from './calls/expiries.js';
export type { Acceptance, PlayOptions, PlayPurchase } from './calls/market.js';
export type { OrderedOperation, OrderedOptions, OrderedResult } from './calls/ordered-sender.js';
export type { PredictedFailure } from './calls/precheck.js';
export type { ExecuteOptions, SignOptions } from './calls/sender.js';
export { Client, type ClientOptions } from './client.js';
export { isWeakKey } from './crypto/ed25519.js';
export type { Sample } from './crypto/sampler.js';
export { hashDocument } from './document.js';
export {
  computeEscrow,
  computeLowestOdds,
  computeOddsAtCap,
  countPrizes,
  type DrawDefinition,
  filterRules,
  getDrawAsset,
  hasFixedOdds,
  isDrawActive,
  isValuablePrize,
  listAwardedPrizes,
  listEscrows,
  type LowestOdds,
  type Odds,
} from './draw.js';
export {
  type ApiError,
  ClientError,
  DervantaError,
  FormatError,
  NodeError,
  NotAnchoredError,
  redactUrl,
  RefusalError,
  ResponseError,
  VerificationError,
  WalletError,
} from './errors.js';
export type { ChainEvent, StreamOptions, Topic } from './events.js';
export { type ExpiryStatus, getExpiryStatus } from './expiry.js';
export { parseBondRequest, parseEvidence } from './files.js';
export type { HistoryOptions, ListOptions, Page, PagedList } from './paged-list.js';
export { createPasskeyWallet, openPasskeyWallet, type PasskeyOptions } from './passkey.js';
export {
  buildPlay,
  computeTableOdds,
  convertSettledPrize,
  countUnsoldPlays,
  findTopPrizeStock,
  listProtectedOutcomes,
  type OutcomeOdds,
  type TableStock,
} from './prize-table.js';
export { getProtocolVersion } from './schema/protocol-version.js';
export type { Statement, StatementPeriod } from './reads/statements.js';
export { dividePrice, findListing, type PriceShares } from './sale.js';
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
export {
  type Collection,
  type CollectionTerms,
  computeShare,
  type DocumentReference,
  MAX_MINT_COUNT,
  MAX_SHARE_PPM,
  MAX_URI_BYTES,
} from './schema/collection.js';
export type { ChainParameters, Genesis, PreviousChainEnd } from './schema/genesis.js';
export { MAX_PRIZE_COUNT, MAX_WINNER_COUNT } from './schema/draw.js';
export { MAX_NAME_BYTES } from './schema/ledger.js';
export { isUnsupported } from './network/read-failures.js';
export type { Commission, Listing } from './schema/listing.js';
export {
  COIN,
  MAX_DECIMALS,
  MAX_OUTCOME_COUNT,
  MAX_PLAY_COUNT,
  PERMISSIONS,
} from './schema/market.js';
export type {
  Asset,
  AssetTerms,
  Budget,
  BudgetKind,
  Grant,
  GrantStatus,
  GrantTerms,
  Holding,
  Offer,
  OfferTarget,
  OfferTerms,
  Permission,
  PlayEntry,
  PlayId,
  PrizeTable,
  TableOutcome,
  TablePrize,
  TableTerms,
} from './schema/market.js';
export type { MarketOperation, MinStock, PlayRequest } from './schema/market-operation.js';
export type {
  Draw,
  DrawRule,
  DrawStatus,
  DrawTerms,
  PreviousBeacon,
  Prize,
  PrizeTier,
  Purchase,
  Winner,
} from './schema/draw.js';
export type {
  Account,
  AccountKeyChange,
  Channel,
  Edition,
  Item,
  KeyHistory,
  Owner,
} from './schema/ledger.js';
export type { Created, Failure, GroupOutcome, Outcome } from './schema/outcome.js';
export type {
  BlockEntry,
  HistoryEntry,
  OtherEntry,
  ReturnEntry,
  TransactionEntry,
  WithId,
} from './schema/marketplace.js';
export type { BondRequest, Conflict, Evidence, Operation } from './schema/operation.js';
export {
  listPreconditions,
  MAX_ACCEPTED_VERSION_COUNT,
  MAX_GROUP_LENGTH,
} from './schema/transaction.js';
export type {
  AtomicGroup,
  Precondition,
  ScopedKey,
  SignerId,
  Transaction,
  TransactionBody,
  TransactionExtension,
} from './schema/transaction.js';
export type {
  BalanceCause,
  Block,
  Diagnosis,
  Dkg,
  DrawChange,
  Group,
  NodeStatus,
  PauseReason,
  Shortfall,
  StatementRow,
  SyncProgress,
  Tally,
  TicketEntry,
  TradeEntry,
  Validator,
} from './schema/api.js';
export { convertReceipt, type SendOutcome } from './send/entry.js';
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
export type { AccountEffect, Mint } from './transaction/effects.js';
export type { Quote } from './transaction/fees.js';
export {
  type BodyDescription,
  describeBody,
  listMissingSigners,
  type Step,
} from './transaction/group.js';
export { getListingVersion } from './transaction/own-listings.js';
export type { GroupStep, PartyOptions } from './calls/parties.js';
export {
  type ItemVersion,
  listRequiredPreconditions,
  type PreconditionKey,
  type PreconditionOptions,
} from './transaction/preconditions.js';
export type { Reference, StepOperation } from './transaction/references.js';
export type { Signer } from './transaction/signer.js';
export {
  type Checkpoint,
  formatCheckpoint,
  formatCheckpointText,
  getConfirmedTimeMs,
  parseCheckpoint,
} from './trust/checkpoint.js';
export type { CheckpointStore } from './trust/checkpoint-store.js';
export type { TrustOptions } from './trust/trust-root.js';
export { formatUnits, parseUnits } from './units.js';
export type { ListingFilter, NodeOptions, UnverifiedReader } from './unverified.js';
export { PreviousChain, type PreviousChainOptions } from './previous-chain.js';
export type { VerifiedTickets } from './verify/account-tickets.js';
export type { GroupSelection, VerifiedBeacon } from './verify/beacon.js';
export type { DrawOptions, DrawProgress, VerifiedDraw, VerifiedWinner } from './verify/draw.js';
export { type DrawProofOptions, verifyDrawProof, verifyPlayerProof } from './verify/draw-proof.js';
export type { VerifiedHeader } from './verify/header.js';
export type { VerifiedPlay } from './verify/play.js';
export type { Verified, VerifiedReceipt } from './verify/proofs.js';
export type { NumberedPurchase, TicketList } from './verify/ticket-list.js';
export { type PublicWallet, Wallet } from './wallet.js';
