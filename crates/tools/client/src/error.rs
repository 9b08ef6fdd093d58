//! Errors of one check, of one node, and of an operation over all nodes.

use std::time::Duration;

use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::api::{ApiError, ErrorCode};
use dervanta_types::*;

/// Reason that an answer is not what the chain certifies.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum VerificationError {
    #[error("the genesis header hashes to chain_id {actual}; expected {expected}")]
    ChainIdMismatch { expected: ChainId, actual: ChainId },
    #[error(transparent)]
    Trust(#[from] TrustError),
    #[error("the state has height {height}, below min_height {min_height}")]
    HeightBelowMinimum { height: Height, min_height: Height },
    #[error(
        "the state at height {height} is {age_ms} ms old by the local clock, and max_state_age is \
         {max_age_ms} ms; either the local clock is ahead, or it is over 10 s slow after a pause \
         of the chain, or the node serves old state"
    )]
    StaleState { height: Height, age_ms: u64, max_age_ms: u64 },
    #[error(
        "the local clock is {lag_ms} ms behind the certified timestamp of height {height}; either \
         that clock is slow, or the validators' clocks are ahead"
    )]
    ClockBehind { height: Height, lag_ms: u64 },
    #[error("the header of height {0} is not an ancestor of the recorded block")]
    DisconnectedHeader(Height),
    #[error("the answer has height {actual}; expected {expected}")]
    HeightMismatch { expected: Height, actual: Height },
    #[error("the beacon names group {actual}, but the previous beacon selects group {expected}")]
    WrongGroup { expected: GroupId, actual: GroupId },
    #[error("the beacon at height {height} has an invalid {field}")]
    InvalidBeacon { height: Height, field: &'static str },
    #[error("the response has no {0}")]
    MissingField(&'static str),
    #[error("the Merkle path of the {0} does not lead to the certified root")]
    InvalidPath(&'static str),
    #[error("the proof's leaf {leaf_index} does not hold record {record_index}")]
    WrongLeaf { record_index: u64, leaf_index: u64 },
    #[error(transparent)]
    InvalidRecord(#[from] InvalidRecordProof),
    #[error("the receipt belongs to transaction {actual}; expected {expected}")]
    WrongTransaction { expected: TransactionId, actual: TransactionId },
    #[error("the proof does not exclude transaction {0} from the included IDs")]
    ExclusionNotProven(TransactionId),
    #[error("the number of entries in the response is {actual}; expected {expected}")]
    EntryCountMismatch { expected: usize, actual: usize },
    #[error("the summary does not hash to the state root of height {0}")]
    PastStateMismatch(Height),
    #[error("row {index} of height {height} does not continue the statement")]
    InvalidStatementRow { height: Height, index: u32 },
    #[error("the statement's rows sum to {sum}, but the proven balance is {balance}")]
    StatementMismatch { sum: Amount, balance: Amount },
    #[error("the ticket list does not hash to the certified ticket_list_hash")]
    TicketListMismatch,
    #[error("draw {0} is {status}, so it has no winners", status = describe_status(.1))]
    DrawNotClosed(DrawId, DrawStatus),
    #[error("the settled winners of draw {0} differ from the recomputed winners")]
    WinnersMismatch(DrawId),
    #[error("winners[{prize_index}] differs from the winner that the beacon selects")]
    FalseWinner { prize_index: usize },
    #[error("the proof's record of draw {0} differs from the final one")]
    FalseDrawRecord(DrawId),
    #[error("the proof's beacon differs from the final beacon of height {0}")]
    FalseBeacon(Height),
    #[error(
        "the proof is not anchored: no unexpired root of trust of this verifier confirms it, so it \
         is neither verified nor forged; verify it with a current checkpoint and an archive node"
    )]
    NotAnchored,
    #[error("genesis version {0} is not supported; expected at most {RELAUNCH_GENESIS_VERSION}")]
    UnsupportedVersion(u32),
}

/// Reason that one node gave no usable answer.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum NodeError {
    /// No connection was established, so the node did not receive the request.
    #[error("cannot connect: {0}")]
    Connect(String),
    /// The request failed or timed out. The node may have received it.
    #[error("request failed: {0}")]
    Transport(String),
    /// The response exceeds the size limit or is not the route's JSON body.
    #[error("invalid response: {0}")]
    InvalidResponse(String),
    /// The node answered with an error, which is not verifiable.
    #[error("HTTP {status}: {error}")]
    Api {
        /// HTTP status.
        status: u16,
        /// Body of the response.
        error: ApiError,
        /// Value of the `Retry-After` header.
        retry_after: Option<Duration>,
    },
    /// The response has an error status without the API's body, as from a proxy. The node may have
    /// received the request.
    #[error("HTTP {status} without an error body")]
    Http {
        /// HTTP status.
        status: u16,
        /// Value of the `Retry-After` header.
        retry_after: Option<Duration>,
    },
    /// The node has no receipt for the transaction. A block above the height that it states may have one.
    #[error(
        "the node has no receipt for transaction {0} up to height {1}; a later block may include it"
    )]
    NoReceipt(TransactionId, Height),
    /// The node cannot forward transactions or prove their outcomes until it has caught up.
    #[error("the node has height {height}, but height {verified_height} is final")]
    Lagging {
        /// Height that the node stated.
        height: Height,
        /// Highest verified height.
        verified_height: Height,
    },
    /// The node had not answered a submission when other nodes proved its outcomes, or it delays a retry.
    #[error("{0} transactions are still pending")]
    StillPending(usize),
    /// The node refused a transaction that a final block then included.
    #[error("the node refused transaction {0}, which is final")]
    FalseRefusal(TransactionId),
    /// The answer failed verification.
    #[error("verification failed: {0}")]
    Verification(#[from] VerificationError),
}

impl NodeError {
    /// Returns the code of an API error.
    pub fn get_code(&self) -> Option<ErrorCode> {
        match self {
            Self::Api { error, .. } => Some(error.code),
            _ => None,
        }
    }

    /// Returns the first height of an index that lacks some of the requested heights.
    pub fn get_first_height(&self) -> Option<Height> {
        match self {
            Self::Api { error, .. } => error.first_height,
            _ => None,
        }
    }

    /// Returns whether the node says that it lacks the data, as a healthy node also may.
    pub fn is_missing_data(&self) -> bool {
        use ErrorCode::{NotFinal, NotFound, Pruned};
        matches!(self, Self::NoReceipt(..))
            || matches!(self.get_code(), Some(NotFinal | NotFound | Pruned))
    }
}

/// Reason that a transaction would fail in the block after `height`.
#[derive(Debug, Clone, PartialEq, Eq, serde::Serialize, thiserror::Error)]
#[error("{failure} ({message})")]
pub struct PredictedFailure {
    /// The failure that its receipt would have.
    pub failure: Failure,
    /// The values that cause it.
    pub message: String,
    /// The failing operation; `None` if a signer, the fee or a precondition is the cause.
    pub operation_index: Option<u8>,
    /// Height of the newest state that was read.
    pub height: Height,
}

impl PredictedFailure {
    /// Returns the failure of any purchase from `draw`, which is not active after `height`.
    pub fn for_inactive_draw(id: DrawId, draw: &Draw, height: Height) -> Self {
        let is_sold_out = draw.count_remaining_tickets() == 0;
        let status = match &draw.status {
            DrawStatus::Open if is_sold_out => "sold out",
            DrawStatus::Open => "past its close time",
            status => describe_status(status),
        };
        Self {
            failure: if is_sold_out { Failure::SoldOut } else { Failure::DrawNotOpen },
            message: format!("draw {id} is {status} at height {height}"),
            operation_index: Some(0),
            height,
        }
    }
}

/// Reason that an operation of [`Client`](crate::Client) failed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum ClientError {
    #[error("endpoints is empty")]
    NoEndpoints,
    #[error("the genesis of chain {0} does not list the requested previous chain")]
    NoPreviousChain(ChainId),
    #[error("the genesis lists {0} previous chains, so the ID of one is required")]
    AmbiguousPreviousChain(usize),
    #[error(
        "the replaced chain {0} may have included the transaction; add an archive of that chain"
    )]
    AbsenceNotProven(ChainId),
    #[error(
        "the play was pending at the relaunch, so it is play {index} of height 0 on chain {chain_id}"
    )]
    PlayOfLaterChain { chain_id: ChainId, index: u32 },
    #[error("genesis version {0} is not supported; expected at most {RELAUNCH_GENESIS_VERSION}")]
    UnsupportedVersion(u32),
    #[error("no endpoint gave a usable answer in {attempt_count} attempts; {endpoint}: {error}")]
    Exhausted { attempt_count: usize, endpoint: String, error: NodeError },
    #[error("no endpoint answered within read_timeout {0:?}")]
    Timeout(Duration),
    /// A certified record count proves the absence.
    #[error("{kind} {index} does not exist at height {height}")]
    NotFound { kind: &'static str, index: u64, height: Height },
    #[error("draw {0} is {status}, so it has no winners", status = describe_status(.1))]
    DrawNotClosed(DrawId, DrawStatus),
    #[error("draw {0} is {status}, so its tickets have no result", status = describe_status(.1))]
    NoTicketResult(DrawId, DrawStatus),
    /// Anybody can create an account for any key, so only its owner can choose among them.
    #[error("accounts {0} and {1} both have the key")]
    AmbiguousKey(AccountId, AccountId),
    #[error("draw {draw} is not settled after {wait_timeout:?}")]
    DrawNotSettled { draw: DrawId, wait_timeout: Duration },
    #[error("no endpoint served the beacon of height {height} within {wait_timeout:?}")]
    BeaconTimeout { height: Height, wait_timeout: Duration },
    #[error("no endpoint proved play {index} of block {height} within {wait_timeout:?}")]
    PlayTimeout { height: Height, index: u32, wait_timeout: Duration },
    #[error("from_height {from_height} is above to_height {to_height}")]
    InvalidPeriod { from_height: Height, to_height: Height },
    #[error("cannot get a checkpoint from the trusted URL: {0}")]
    CheckpointUrl(NodeError),
    #[error("the checkpoint's history does not include draw {0}; supply a newer checkpoint")]
    CheckpointPrecedesDraw(DrawId),
    #[error("the checkpoint's history does not include block {0}; supply a newer checkpoint")]
    CheckpointPrecedesBlock(Height),
    #[error(transparent)]
    InvalidOperation(#[from] FormError),
    #[error(transparent)]
    Signing(#[from] crate::signer::SigningError),
    #[error("the transaction does not state {0}; read it, and pass it to the TransactionBuilder")]
    MissingPrecondition(PreconditionKey),
    #[error(
        "the transaction accepts version {version} of item {item}, which is neither current nor that \
         of a listing of this client"
    )]
    ForeignVersion { item: ItemId, version: RecordVersion },
    #[error("transaction {index} of the list: {cause}")]
    InvalidListEntry { index: usize, cause: Box<ClientError> },
    #[error(
        "channel {channel} has the next number {next_number}, which is below first_number {first_number}"
    )]
    ChannelGap { channel: ChannelId, next_number: u64, first_number: u64 },
    #[error(
        "transaction {index} of the list is not the one that this wallet has signed as number {number} \
         of channel {channel}, which has applied; an applied entry must keep its content and its index"
    )]
    ListMismatch { index: usize, channel: ChannelId, number: u64 },
    #[error(
        "transaction {index} of the list is not the one that this wallet has signed as number {number} \
         of channel {channel}, which can apply until height {expiry}; restore the entry, or wait"
    )]
    NumberPending { index: usize, channel: ChannelId, number: u64, expiry: Height },
    #[error("number {number} of channel {channel} failed, so no later one has applied: {failure}")]
    ChannelStopped { channel: ChannelId, number: u64, failure: Failure },
    #[error(
        "number {number} of channel {channel} has not applied within {timeout:?}; it is safe to send \
         the same list again"
    )]
    ChannelTimeout { channel: ChannelId, number: u64, timeout: Duration },
    #[error("the validity is {round_count} rounds; expected 1 to {max_round_count}")]
    InvalidValidity { round_count: u64, max_round_count: u64 },
    #[error("the transaction would fail: {0}")]
    WouldFail(PredictedFailure),
    #[error("nodes would refuse the transaction: {}", .0.message)]
    WouldBeRefused(ApiError),
    #[error("account {account} has key {actual}; the wallet has {expected}")]
    WrongAccount { account: AccountId, actual: Ed25519PublicKey, expected: Ed25519PublicKey },
    #[error(
        "account {account} changed its key to {actual} at height {height}; the wallet has {expected}"
    )]
    KeyReplaced {
        account: AccountId,
        height: Height,
        actual: Ed25519PublicKey,
        expected: Ed25519PublicKey,
    },
    /// Certified data contradicts itself, which no other endpoint can repair.
    #[error("verification failed: {0}")]
    Verification(VerificationError),
}

// `#[from]` would also make the cause a source, which a printed error chain then repeats.
impl From<VerificationError> for ClientError {
    fn from(error: VerificationError) -> Self {
        Self::Verification(error)
    }
}

impl ClientError {
    /// Returns the failed check, if one caused this error.
    pub fn get_verification_error(&self) -> Option<&VerificationError> {
        match self {
            Self::Verification(error)
            | Self::Exhausted { error: NodeError::Verification(error), .. } => Some(error),
            _ => None,
        }
    }
}

fn describe_status(status: &DrawStatus) -> &'static str {
    match status {
        DrawStatus::Open => "still open",
        DrawStatus::Closed { .. } => "closed and not yet settled",
        DrawStatus::Settled { .. } => "settled",
        DrawStatus::Cancelled => "cancelled",
        DrawStatus::Refunded { .. } => "refunded",
    }
}
