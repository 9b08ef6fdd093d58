//! Request and response bodies of the HTTP API, shared by the server and the Rust SDK.

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::MerkleRoot;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use crate::beacon::BeaconResponse;
pub use crate::diagnosis::*;
use crate::encoding::serde_bytes;
pub use crate::public_roles::RolesResponse;
use crate::schema::build_record_proof_schema;
use crate::*;

/// Maximum number of transactions or receipt queries in one request.
pub const MAX_REQUEST_ENTRY_COUNT: usize = 1000;
/// Maximum number of purchases in one page of a ticket list.
pub const MAX_PAGE_SIZE: usize = 10_000;
/// Maximum number of leaves in one [`TicketProof`].
pub const MAX_TICKET_LEAF_COUNT: usize = 200;
/// Maximum time for which a request may wait for receipts.
pub const MAX_WAIT_MS: u64 = 30_000;

/// Stable identifier of an error.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// 400: the path, query or body cannot be parsed, or exceeds a limit.
    InvalidRequest,
    /// 400: the transaction cannot be decoded, or breaks a limit that does not depend on state.
    MalformedTransaction,
    /// 400: the signature is not the sender's on this chain.
    InvalidSignature,
    /// 400: the sender's account does not exist at the stated height.
    UnknownSender,
    /// 400: the expiry is too far ahead of the stated height.
    ExpiryTooFar,
    /// 400: the sender's balance does not cover the fees of its pending transactions.
    InsufficientFee,
    /// 400: the maximum fee is below the current price.
    FeeTooLow,
    /// 400: the purchase arrived after the draw's close time.
    DrawClosed,
    /// 404: no such route or record.
    NotFound,
    /// 404: the height is not final at this node yet.
    NotFinal,
    /// 405: the route does not take this method.
    MethodNotAllowed,
    /// 410: this node does not retain the height.
    Pruned,
    /// 413: the body is too large.
    BodyTooLarge,
    /// 429: the node is at capacity; see `Retry-After`.
    Overloaded,
    /// 501: the node runs without the marketplace index.
    NotIndexed,
    /// 503: the node is not synced.
    NotSynced,
    /// 503: the node has not reached `min_height`, or its index lags.
    HeightNotReached,
    /// 503: the node holds no certified state yet, or is repairing the data.
    Unavailable,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}

/// Body of every error response.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message} (node height {height})")]
pub struct ApiError {
    /// Stable identifier.
    pub code: ErrorCode,
    /// Description that names the cause.
    pub message: String,
    /// Certified height of the node.
    pub height: Height,
    /// If an index answers `pruned`: the first height that it covers.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub first_height: Option<Height>,
}

impl ApiError {
    /// Returns an error without a `first_height`.
    pub fn new(code: ErrorCode, message: String, height: Height) -> Self {
        Self { code, message, height, first_height: None }
    }
}

/// Query parameters of every read of current state.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReadOptions {
    /// Waits briefly for this height, then fails.
    pub min_height: Height,
    /// Answers even if the node is not synced.
    pub allow_stale: bool,
    /// Adds a proof.
    pub proof: bool,
}

/// `GET /v1/status`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatusResponse {
    /// The chain.
    pub chain_id: ChainId,
    /// Newest block that has a state certificate. Reads, receipts and events end there.
    pub height: Height,
    /// ID of that block.
    pub block_id: BlockId,
    /// Timestamp of that block.
    pub timestamp_ms: u64,
    /// State root after that block.
    pub state_root: Hash,
    /// The newest final block, for monitoring. It has no proof while it is above `height`.
    pub executed_tip: StateStatement,
    /// The node's own time, by which it judges whether that block is recent.
    #[serde(default)]
    #[schema(required = true)]
    pub clock_ms: u64,
    /// Whether the node has caught up and its newest block is recent.
    pub synced: bool,
    /// Whether the node's restart fence is final.
    pub voting: bool,
    /// Size of the current validator set.
    pub validator_count: u32,
    /// Number of groups that can be selected.
    pub active_group_count: u32,
    /// Number of dealers in each genesis group's ceremony.
    pub genesis_dealer_count: u16,
    /// Lowest height whose block the node retains.
    pub oldest_height: Height,
    /// Whether the node serves the marketplace routes.
    pub indexed: bool,
    /// Newest height in the index's history; `None` while the node has none.
    pub indexed_height: Option<Height>,
    /// The protocol versions of the chain and the node.
    #[serde(default)]
    #[schema(required = true)]
    pub protocol: ProtocolStatus,
    /// The margin and the validators' income, as of `height`.
    #[serde(default)]
    #[schema(required = true)]
    pub chain_participation: ChainParticipation,
    /// The votes and the income of the node's validator, if it is registered.
    pub own_participation: Option<ValidatorParticipation>,
    /// The node's location and its connection to the network.
    #[serde(default)]
    #[schema(required = true)]
    pub access: AccessStatus,
    /// The verification shards of the height in progress. A node before version 6 omits them.
    #[serde(default)]
    pub shards: ShardStatus,
}

/// The shards among which the validators divide the account signatures.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ShardStatus {
    /// The number of shards: 1, 2, 4 or 8.
    pub count: u32,
    /// The shard of the node's validator, from 0. It is `None` outside the validator set.
    pub own_index: Option<u32>,
}

impl Default for ShardStatus {
    fn default() -> Self {
        Self { count: 1, own_index: None }
    }
}

/// What a node has measured of its connection to the network, and what it has declared.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccessStatus {
    /// The validator's declared region, or 0 if it has none. It is `None` on an observer.
    pub region: Option<crate::Region>,
    /// The validator's declared capacity. Below 50 it declines roles.
    pub capacity: Option<crate::Capacity>,
    /// The estimated rate of the uplink; `None` until the node has executed a block.
    pub uplink_mbit_per_second: Option<u32>,
    /// Whether validators can dial the registered address; `None` until that is tested.
    pub dialable: Option<bool>,
}

/// The protocol versions of the chain and the node, and the progress of an upgrade.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProtocolStatus {
    /// Version of the newest final block.
    pub version: u32,
    /// Highest version whose rules the node has.
    pub supported_version: u32,
    /// Release of the node's software.
    pub software_version: String,
    /// Number of validators in the set that have signalled readiness for the next version.
    pub signal_count: u32,
    /// Number of signals that schedules that version.
    pub required_signal_count: u32,
    /// First height of that version, once it is scheduled.
    pub activation_height: Option<Height>,
    /// Number of active groups that version 1 sampled. Faulty validators could steer those samples.
    pub version_1_group_count: u32,
}

/// `GET /v1/prices`
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PricesResponse {
    /// Height of the state.
    pub height: Height,
    /// The prices of the next block, whose fields appear at the top level.
    #[serde(flatten)]
    pub prices: Prices,
}

/// `GET /v1/state`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StateResponse {
    /// Height of the state.
    pub height: Height,
    /// The state's roots and record counts, with their certificate.
    pub state: CertifiedState,
}

/// `GET /v1/checkpoint`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CheckpointResponse {
    /// The chain.
    pub chain_id: ChainId,
    /// The checkpoint, whose fields appear at the top level.
    #[serde(flatten)]
    pub checkpoint: Checkpoint,
    /// The same checkpoint as one line.
    pub text: String,
}

impl CheckpointResponse {
    /// Describes `checkpoint` of the chain `chain_id`.
    pub fn new(chain_id: ChainId, checkpoint: Checkpoint) -> Self {
        Self { chain_id, checkpoint, text: checkpoint.to_string() }
    }
}

/// `GET /v1/history/blocks/{height}` and `GET /v1/history/draws/{index}`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryResponse<T> {
    /// Certified height of the node.
    pub height: Height,
    /// The newest certified state; `None` if the request named a `root_height`.
    pub state: Option<CertifiedState>,
    /// The history root of `state` or of `root_height`.
    pub root: MerkleRoot,
    /// The proof under that root.
    pub proof: T,
}

/// `GET /v1/blocks/{height}`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BlockResponse {
    /// Height of the block.
    pub height: Height,
    /// ID of the block.
    pub block_id: BlockId,
    /// ID of its parent; all zeros at height 0.
    pub parent_id: BlockId,
    /// Timestamp of the block.
    pub timestamp_ms: u64,
    /// Number of account transactions in the body.
    pub transaction_count: u32,
    /// Account that received the fees; `None` at height 0, or if unknown for a block from a history store.
    pub fee_recipient: Option<AccountId>,
    /// The preimage of `block_id`; `None` at height 0.
    pub header: Option<Header>,
}

/// A record's proof with the state that it refers to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ProvenRecord<R> {
    /// The state at the response's height.
    pub state: CertifiedState,
    /// The leaf that holds the record.
    #[schema(schema_with = build_record_proof_schema::<R>, required)]
    pub record: RecordProof<R>,
}

/// `GET /v1/accounts/{index}`, `GET /v1/items/{index}` and `GET /v1/draws/{index}`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordResponse<R> {
    /// Height of the state that was read.
    pub height: Height,
    /// The record, whose fields appear at the top level.
    #[serde(flatten)]
    pub record: R,
    /// Present if the request had `proof=true`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(inline, nullable = false)]
    pub proof: Option<ProvenRecord<R>>,
}

/// `GET /v1/draws/{index}/tickets?cursor=N&limit=N`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TicketPage {
    /// Certified height of the node.
    pub height: Height,
    /// Entries of the ticket list, from index `cursor`.
    pub purchases: Vec<Purchase>,
    /// Cursor of the next page; `None` on the last. It is below 2^53.
    pub next_cursor: Option<u64>,
}

/// The proof in `GET /v1/draws/{index}/ticket-proof`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TicketProof {
    /// The finished draw, whose status names any winners.
    pub draw: FinishedDrawProof,
    /// Leaves of its ticket list that hold a purchase of the account, ascending from index `cursor`.
    pub leaves: Vec<LeafProof<TicketLeaf>>,
    /// Cursor of the next page; `None` on the last.
    pub next_cursor: Option<u32>,
}

/// `GET /v1/draws/{index}/winners`: available as soon as the deciding beacon is.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct WinnersResponse {
    /// Certified height of the node.
    pub height: Height,
    /// Height of the deciding beacon.
    pub beacon_height: Height,
    /// The chain of that beacon, if it precedes a relaunch. The draw's `rules` then hold the beacon.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub previous_chain_id: Option<ChainId>,
    /// Winners in prize order.
    pub winners: Vec<Winner>,
}

/// A transaction in its versioned binary encoding, as hex.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[schema(value_type = String, pattern = "^([0-9a-f]{2})+$")]
pub struct EncodedTransaction(#[serde(with = "serde_bytes")] pub Vec<u8>);

impl From<&Transaction> for EncodedTransaction {
    fn from(transaction: &Transaction) -> Self {
        Self(encoding::encode(transaction))
    }
}

/// `POST /v1/transactions`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SubmitRequest {
    /// One or more transactions.
    #[schema(min_items = 1, max_items = 1000)]
    pub transactions: Vec<EncodedTransaction>,
}

/// State of a transaction at one node.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TransactionStatus {
    /// The node holds the transaction and forwards it. It is not saved.
    Pending,
    /// Final, and the operation took effect.
    Applied,
    /// Final, with a failure receipt.
    Failed,
    /// Never included, and past its expiry.
    Expired,
    /// The node did not accept the transaction.
    Refused,
    /// The node cannot tell. A client reads any value that a later release has added as this.
    #[serde(other)]
    Unknown,
}

/// The answer for one submitted transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubmitResult {
    /// ID of the transaction; `None` if it cannot be decoded.
    pub id: Option<TransactionId>,
    /// Its current status.
    pub status: TransactionStatus,
    /// The cause, if the status is `refused`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub error: Option<ApiError>,
}

/// Response to [`SubmitRequest`]. If every transaction is refused, the response is instead the
/// first one's error, with its HTTP status.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SubmitResponse {
    /// Certified height of the node.
    pub height: Height,
    /// One result for each transaction, in order.
    pub results: Vec<SubmitResult>,
}

/// Names a transaction whose outcome is requested.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReceiptQuery {
    /// ID of the transaction.
    pub id: TransactionId,
    /// Its expiry. Without it the node searches only recent blocks, and never answers `expired`.
    pub expiry: Option<Height>,
}

/// `POST /v1/receipts`, or `GET /v1/receipts/{id}?expiry=H&wait_ms=N` for one transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReceiptsRequest {
    /// The transactions.
    #[schema(min_items = 1, max_items = 1000)]
    pub queries: Vec<ReceiptQuery>,
    /// The node answers as soon as any transaction has a provable outcome, or after this time,
    /// which it caps at 30,000.
    #[serde(default)]
    pub wait_ms: u64,
}

/// The reason that a receipt search has found no provable outcome.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UnknownCause {
    /// No block up to the response's height includes the transaction. A later one may.
    NotIncluded,
    /// The query has no `expiry`, and the last 128 blocks do not include the transaction.
    NoExpiry,
    /// The request has used all of its disk reads. Repeat the query.
    ReadLimit,
    /// The node does not retain a block that the search needs. Ask an archive.
    Pruned,
    /// A record that the search needs is damaged or missing at this node. Ask another node.
    Unavailable,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}

/// The answer for one [`ReceiptQuery`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptResult {
    /// ID of the transaction.
    pub id: TransactionId,
    /// `pending` also covers a final transaction whose state certificate has not arrived.
    pub status: TransactionStatus,
    /// Present if the status is `applied` or `failed`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub receipt_proof: Option<ReceiptProof>,
    /// Present if the status is `expired`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub expiry_proof: Option<ExpiryProof>,
    /// Present if `root_height` is the last height of a stopped chain, and the transaction is neither
    /// included nor expired there. Only an archive has it.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub absence_proof: Option<AbsenceProof>,
    /// Present if the status is `unknown` or `pending`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub cause: Option<UnknownCause>,
}

/// Response to [`ReceiptsRequest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptsResponse {
    /// Certified height of the node.
    pub height: Height,
    /// The state that the proofs refer to; present if any result has a proof.
    pub state: Option<CertifiedState>,
    /// One result for each query, in order.
    pub results: Vec<ReceiptResult>,
}

#[cfg(test)]
mod tests {
    use serde_json::{from_value, json};

    use super::*;

    #[test]
    fn reads_the_status_and_the_error_code_of_a_later_release() {
        let error = json!({ "code": "added_code", "message": "the cause", "height": 3 });
        let result: SubmitResult =
            from_value(json!({ "status": "added", "error": error })).unwrap();
        let expected_error = ApiError::new(ErrorCode::Other, "the cause".into(), Height(3));
        assert_eq!(
            (result.status, result.error),
            (TransactionStatus::Unknown, Some(expected_error))
        );
    }
}
