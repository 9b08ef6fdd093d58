//! Bodies and filters of the routes of assets, prize tables, plays, offers and grants.

use dervanta_crypto::BlsSignature;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::schema::{
    build_optional_record_proof_schema, build_optional_record_schema, build_record_proof_schema,
};
use crate::*;

/// A record of the market, or its absence.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MarketRecordResponse<R> {
    /// Height of the state that was read.
    pub height: Height,
    /// `None` if the record was never created, or has left the state.
    #[schema(schema_with = build_optional_record_schema::<R>, required)]
    pub record: Option<R>,
    /// Present if the request had `proof=true`.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(inline, nullable = false)]
    pub proof: Option<MarketRecordProof<R>>,
}

/// The proof of a record or of its absence, with the state that it refers to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MarketRecordProof<R> {
    /// The state at the response's height.
    pub state: CertifiedState,
    /// The deciding leaf; `None` if the leaf count of the tree proves the absence.
    #[schema(schema_with = build_optional_record_proof_schema::<R>, required)]
    pub record: Option<RecordProof<R>>,
}

/// Maximum length of [`ReservingTables::tables`].
pub const MAX_RESERVING_TABLE_COUNT: usize = 1_000;

/// The tables that reserve supply of a prize source. No proof covers the list, but one covers each.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReservingTables {
    /// Height of the state that was read.
    pub height: Height,
    /// At most 1,000 IDs: the fixed odds with pending plays, and then the series.
    pub tables: Vec<TableId>,
}

/// Identifies a purchase of plays.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlayId {
    /// Height of the block that sold the plays.
    pub height: Height,
    /// The `play_index` of the receipt.
    pub index: u32,
}

impl PlayId {
    /// Returns the error for a block that has no such purchase.
    pub fn create_absence_error(self, node_height: Height) -> api::ApiError {
        let message = format!("block {} has no play with index {}", self.height, self.index);
        api::ApiError::new(api::ErrorCode::NotFound, message, node_height)
    }
}

/// Query parameters of `GET /v1/plays/{height}/{index}`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub struct PlayOptions {
    /// Time for which the node waits for the result. It is capped at 30,000.
    pub wait_ms: u64,
    /// Requires the `settled` form, which names the new items and takes one more block.
    pub settled: bool,
}

/// `GET /v1/plays/{height}/{index}`
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PlayResponse {
    /// Height of `state`.
    pub height: Height,
    /// The state that the proof refers to.
    pub state: CertifiedState,
    /// The proof of the result.
    pub proof: PlayResultProof,
}

/// The proof of the result of a purchase of plays.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PlayResultProof {
    /// The state is that of the purchase, and the client samples the outcomes.
    Pending(Box<PendingPlayProof>),
    /// The next block has paid the prizes.
    Settled(Box<SettledPlayProof>),
}

/// The inputs of the sampling.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingPlayProof {
    /// The purchase.
    #[schema(schema_with = build_record_proof_schema::<PendingPlay>, required)]
    pub play: RecordProof<PendingPlay>,
    /// Its table.
    #[schema(schema_with = build_record_proof_schema::<PrizeTable>, required)]
    pub table: RecordProof<PrizeTable>,
    /// The entry of the purchase's block, which has the key and the message of `beacon`.
    pub history: LeafProof<HistoryEntry>,
    /// The beacon of the next height.
    pub beacon: BlsSignature,
}

/// The record that the settling block wrote.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SettledPlayProof {
    /// The results, in the state of the settling block.
    #[schema(schema_with = build_record_proof_schema::<SettledPlay>, required)]
    pub play: RecordProof<SettledPlay>,
    /// That state; `None` if it is the certified one.
    pub ancestor: Option<AncestorState>,
}

/// The proof of an earlier state under the history root of a later one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AncestorState {
    /// The preimage of the header's `parent_state_root`.
    pub summary: StateSummary,
    /// The header of the height after that of `summary`.
    pub header: Header,
    /// The entry of the header's block.
    pub history: LeafProof<HistoryEntry>,
}

/// A settled purchase of plays.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PlayEntry {
    /// Height of the purchase. The next block settled it.
    pub height: Height,
    /// Index among the purchases of that block.
    pub play_index: u32,
    /// The table.
    pub table: TableId,
    /// Account that received the prizes.
    pub recipient: AccountId,
    /// The result of each play.
    pub results: Vec<PlayResult>,
}

/// Query parameters that select prize tables.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TableFilter {
    /// Lists only the tables of this account.
    pub creator: Option<AccountId>,
    /// Lists only the tables with this status.
    pub status: Option<TableStatus>,
}

/// Selects a list of plays.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PlayFilter {
    /// The plays whose prizes go to the account.
    Recipient(AccountId),
    /// The plays of the table.
    Table(TableId),
}

/// Selects a list of offers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OfferFilter {
    /// The offers of the account, newest first.
    Bidder(AccountId),
    /// The unexpired offers in the asset that buy the target, with the highest proceeds first.
    Best(OfferTarget, AssetId),
}
