//! The interface between the HTTP server and the chain.

use std::sync::Arc;

use dervanta_types::api::*;
use dervanta_types::market_api::*;
use dervanta_types::*;
use serde::Deserialize;
use tokio::sync::watch;
use utoipa::IntoParams;

/// The values that a request can wait for.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    /// Height of the newest certified state, up to which clients see the chain.
    pub height: Height,
    /// Height of the newest final, durable block.
    pub executed_height: Height,
    /// Whether the node holds the state of `height`. A peer's snapshot replaces it.
    pub has_state: bool,
    /// Whether any state certificate has arrived. The genesis has none.
    pub has_certificate: bool,
}

/// What a read may wait for. The server tries the variants in order, so that most record reads need
/// no thread switch, and a queue of disk reads never delays a read of recent data.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Access {
    /// The read runs on an I/O thread, and fails with [`ReadError::WouldBlock`] instead of waiting.
    NonBlocking,
    /// The read fails with [`ReadError::RequiresDisk`] if its data is not in memory.
    MemoryOnly,
    /// The read may use the disk.
    Disk,
    /// The read may also decode a large record, which one read does at a time.
    LargeRecords,
    /// The read may also use the history stores.
    Remote,
}

impl Access {
    /// Fails unless the read may use the disk.
    pub fn require_disk(self) -> ReadResult<()> {
        if matches!(self, Self::Disk | Self::LargeRecords | Self::Remote) {
            Ok(())
        } else {
            Err(ReadError::RequiresDisk)
        }
    }

    /// Fails unless the read may decode a large record.
    pub fn require_large_records(self) -> ReadResult<()> {
        self.require_disk()?;
        if self == Self::Disk { Err(ReadError::RequiresLargeRecords) } else { Ok(()) }
    }
}

/// Reason that a read has no result.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ReadError {
    /// The read must be repeated with [`Access::MemoryOnly`].
    WouldBlock,
    /// The read must be repeated with [`Access::Disk`].
    RequiresDisk,
    /// The read must be repeated with [`Access::LargeRecords`].
    RequiresLargeRecords,
    /// The read fails with this error, unless it is repeated with [`Access::Remote`].
    RequiresRemote(ApiError),
    /// The error to send to the client.
    Api(ApiError),
}

impl From<ApiError> for ReadError {
    fn from(error: ApiError) -> Self {
        Self::Api(error)
    }
}

/// Result of a read.
pub type ReadResult<T> = Result<T, ReadError>;

/// Query parameters of a proof of tickets.
#[derive(Debug, Clone, Copy, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct TicketProofQuery {
    /// Holder of the tickets.
    pub account: AccountId,
    /// The least index of a leaf.
    #[serde(default)]
    pub cursor: u32,
    /// Maximum number of leaves.
    #[param(minimum = 1, maximum = 200, default = 200)]
    pub limit: Option<usize>,
}

impl TicketProofQuery {
    /// Returns `limit` or its default.
    pub fn get_limit(&self) -> usize {
        self.limit.unwrap_or(MAX_TICKET_LEAF_COUNT)
    }
}

/// The sources of the API's data, by subject. Their `read_` methods may block.
#[derive(Clone)]
pub struct Backend {
    /// What the node reports about itself.
    pub status: Arc<dyn StatusSource>,
    /// What a client needs to trust the group keys.
    pub keys: Arc<dyn KeySource>,
    /// The validators, groups and DKGs of the current state.
    pub membership: Arc<dyn MembershipSource>,
    /// The records of the current ledger.
    pub records: Arc<dyn RecordSource>,
    /// The records of the market, and the results of plays.
    pub market: Arc<dyn MarketSource>,
    /// Past blocks, beacons and draws.
    pub history: Arc<dyn HistorySource>,
    /// The submission of transactions, and their outcomes.
    pub transactions: Arc<dyn TransactionService>,
}

/// What the node reports about itself. Every method returns at once.
pub trait StatusSource: Send + Sync {
    /// Returns the node's status.
    fn get_status(&self) -> StatusResponse;

    /// Returns why the node does not advance, and starts a query for new tallies if one is due.
    fn get_diagnosis(&self) -> DiagnosisResponse;

    /// Returns the public roles of the newest view.
    fn get_roles(&self) -> RolesResponse;

    /// Returns the preimage of the chain ID.
    fn get_genesis_header(&self) -> &GenesisHeader;

    /// Returns a receiver of every change of [`Progress`].
    fn subscribe_progress(&self) -> watch::Receiver<Progress>;

    /// Returns a receiver of the position up to which events can be read: the end of the certified
    /// height, or the next height's beacon.
    fn subscribe_newest_event(&self) -> watch::Receiver<EventId>;
}

/// What a client needs to trust the group keys.
pub trait KeySource: Send + Sync {
    /// Reads the path from the group keys of the final `start_height` towards `group_id`.
    fn read_key_path(&self, start_height: Height, group_id: GroupId) -> ReadResult<KeyPath>;

    /// Reads the checkpoint of the executed tip.
    fn read_checkpoint(&self) -> ReadResult<CheckpointResponse>;
}

/// The validators, groups and DKGs of the current state.
pub trait MembershipSource: Send + Sync {
    /// Reads at most `limit` validators, from the ID `cursor`.
    fn read_validators(&self, cursor: u32, limit: usize) -> ReadResult<ViewPage<ValidatorView>>;

    /// Reads at most `limit` groups in `stage` or in any stage, from the ID `cursor`.
    fn read_groups(
        &self,
        stage: Option<GroupStage>,
        cursor: u32,
        limit: usize,
    ) -> ReadResult<ViewPage<GroupView>>;

    /// Reads at most `limit` DKGs, from the ID `cursor`.
    fn read_dkgs(&self, cursor: u32, limit: usize) -> ReadResult<ViewPage<DkgView>>;
}

/// The records of the current ledger.
pub trait RecordSource: Send + Sync {
    /// Reads the current state's summary and certificate.
    fn read_certified_state(&self) -> ReadResult<StateResponse>;

    /// Reads an account from the current state.
    fn read_account(
        &self,
        id: AccountId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Account>>;

    /// Reads an account's key history from the current state.
    fn read_key_history(
        &self,
        id: AccountId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<KeyHistory>>;

    /// Reads an account's channels from the current state.
    fn read_channels(
        &self,
        id: AccountId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<AccountChannels>>;

    /// Reads an item from the current state.
    fn read_item(
        &self,
        id: ItemId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Item>>;

    /// Reads a collection from the current state.
    fn read_collection(
        &self,
        id: CollectionId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Collection>>;

    /// Reads a draw from the current state.
    fn read_draw(
        &self,
        id: DrawId,
        with_proof: bool,
        access: Access,
    ) -> ReadResult<RecordResponse<Draw>>;

    /// Reads at most `limit` entries of a draw's ticket list, from index `cursor`.
    fn read_tickets(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        cursor: u32,
        limit: usize,
        access: Access,
    ) -> ReadResult<TicketPage>;

    /// Reads the winners of a draw whose deciding beacon is known.
    fn read_winners(&self, id: DrawId, access: Access) -> ReadResult<WinnersResponse>;
}

/// Past blocks, beacons and draws.
pub trait HistorySource: Send + Sync {
    /// Proves the entry of `height` under the history root of `root_height`, or else of the newest
    /// certified state.
    fn read_history_entry(
        &self,
        height: Height,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<LeafProof<HistoryEntry>>>;

    /// Proves a settled or cancelled draw, under the root that [`Self::read_history_entry`] uses.
    fn read_finished_draw(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<FinishedDrawProof>>;

    /// Performs [`Self::read_finished_draw`], and proves tickets of that draw. It may use the disk, and
    /// hashes the whole ticket list.
    fn read_ticket_proof(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        query: TicketProofQuery,
    ) -> ReadResult<HistoryResponse<TicketProof>>;

    /// Reads the beacon of a final height, or of the next height if it is known.
    fn read_beacon(&self, height: Height, access: Access) -> ReadResult<BeaconResponse>;

    /// Reads the description of a final block.
    fn read_block(&self, height: Height, access: Access) -> ReadResult<BlockResponse>;

    /// Reads the versioned encoding of a [`FinalBlock`].
    fn read_block_body(&self, height: Height, access: Access) -> ReadResult<Vec<u8>>;

    /// Reads the draw events of a final `height`, without the first `offset`. The page ends with the
    /// event that brings its events and winners to `max_entry_count`.
    fn read_draw_events(
        &self,
        height: Height,
        offset: usize,
        max_entry_count: usize,
        access: Access,
    ) -> ReadResult<DrawEventPage>;
}

/// The submission of transactions, and their outcomes.
pub trait TransactionService: Send + Sync {
    /// Reads the current status of each query, with proofs against one state.
    fn read_receipts(
        &self,
        queries: &[ReceiptQuery],
        access: Access,
    ) -> ReadResult<ReceiptsResponse>;

    /// Reads the status of `query`, with its proof under the history root of `root_height`.
    fn read_receipt_at(
        &self,
        query: ReceiptQuery,
        root_height: Height,
        access: Access,
    ) -> ReadResult<ReceiptsResponse>;

    /// Checks `transactions`, and hands the new, valid ones to consensus. Repeating the call is
    /// harmless. Only the status of an old transaction can require the disk. With `is_retry`, they get
    /// only the capacity that new transactions leave.
    fn submit_transactions(
        &self,
        transactions: &[EncodedTransaction],
        is_retry: bool,
        access: Access,
    ) -> ReadResult<SubmitResponse>;

    /// Returns, for each of `transactions`, whether it buys tickets of a draw that is about to close.
    /// It verifies nothing, and does not block.
    fn flag_urgent_purchases(&self, transactions: &[EncodedTransaction]) -> Vec<bool>;
}

/// How a record is read.
#[derive(Debug, Clone, Copy)]
pub struct RecordRead {
    /// Whether the response has a proof.
    pub with_proof: bool,
    /// What the read may wait for.
    pub access: Access,
}

/// Result of a read of a record that may be absent.
pub type MarketResult<R> = ReadResult<MarketRecordResponse<R>>;

/// The proof of a settled play, with the state that it refers to.
#[derive(Debug, Clone)]
pub struct Settlement {
    /// The state after the settling block.
    pub summary: StateSummary,
    /// The play's leaf in that state.
    pub play: RecordProof<SettledPlay>,
    /// The header of the next block, if the source has it. The chain may have pruned that block.
    pub next_header: Option<Header>,
}

/// The market's records in the current state, and the results of recent plays.
pub trait MarketSource: Send + Sync {
    /// Reads an asset.
    fn read_asset(&self, id: AssetId, read: RecordRead) -> MarketResult<Asset>;

    /// Reads a holding.
    fn read_holding(&self, key: HoldingKey, read: RecordRead) -> MarketResult<Holding>;

    /// Reads a prize table.
    fn read_table(&self, id: TableId, read: RecordRead) -> MarketResult<PrizeTable>;

    /// Lists the tables that reserve supply of `source`.
    fn read_reserving_tables(
        &self,
        source: PrizeSource,
        access: Access,
    ) -> ReadResult<ReservingTables>;

    /// Reads an offer.
    fn read_offer(&self, id: OfferId, read: RecordRead) -> MarketResult<Offer>;

    /// Reads a grant.
    fn read_grant(&self, id: GrantId, read: RecordRead) -> MarketResult<Grant>;

    /// Reads what applies to all grants of an account.
    fn read_grant_status(&self, id: AccountId, read: RecordRead) -> MarketResult<AccountGrants>;

    /// Proves the result of a play. It fails with `not_final` until that is known, and with `pruned`
    /// once it has left the memory.
    fn read_play(&self, id: PlayId, is_settled: bool, access: Access) -> ReadResult<PlayResponse>;

    /// Connects `settlement` to the newest certified state.
    fn prove_settlement(&self, settlement: Settlement, access: Access) -> ReadResult<PlayResponse>;
}
