//! The boundary between a replica and its host.

use std::sync::Arc;

use dervanta_crypto::{BlsSignature, Hash};
use dervanta_lanes::{BatchVerdict, LaneEvent, LaneRequest};
use dervanta_overlay::BanCause;
use dervanta_transfer::BlockRequest;
use dervanta_types::{
    Batch, BatchReference, Block, ChainId, Evidence, FinalBlock, Height, LaneBatch, SliceSet,
    StateCertificate, ValidatorId,
};

use crate::{
    CombineJob, CombineResult, HeightContext, Message, Overlay, SafetyRecord, SearchJob,
    SearchResult, ValidatorSigner,
};

/// What stays constant while a replica runs.
pub struct ReplicaConfig {
    /// The chain.
    pub chain_id: ChainId,
    /// The local validator, or [`UNREGISTERED_ID`](crate::UNREGISTERED_ID).
    pub local_id: ValidatorId,
    /// Its secret keys.
    pub signer: Box<dyn ValidatorSigner>,
    /// Source of random choices. It must be new at each start: the restart fence derives from it.
    pub seed: Hash,
}

/// Lane batches of which the replica needs further slices than the data path has verified.
pub struct SliceRequest {
    /// Height in progress.
    pub height: Height,
    /// The batches.
    pub batches: Vec<Arc<LaneBatch>>,
    /// The slices to verify in each.
    pub slices: SliceSet,
}

/// An event that the host reports.
pub enum Input {
    /// An authenticated peer sent a message.
    Message(ValidatorId, Message),
    /// The connection to a peer came up or went down.
    LinkChanged {
        /// The peer.
        peer: ValidatorId,
        /// Whether it is connected now.
        is_connected: bool,
    },
    /// The registry or the next epoch changed. It precedes the [`Input::Executed`] of that state.
    OverlayChanged(Overlay),
    /// The data path reports an event.
    Lane(LaneEvent),
    /// The host has verified that a block of this height is final.
    HeightProven(Height),
    /// The chain has not seen the local validator for long, so it should send a heartbeat.
    HeartbeatRequested,
    /// Answers [`Action::VerifyBatch`].
    BatchVerified {
        /// Height of the request.
        height: Height,
        /// The batch.
        reference: BatchReference,
        /// Whether every entry is well formed and signed.
        is_valid: bool,
    },
    /// Answers [`Action::VerifySlices`], with one verdict for each batch.
    SlicesVerified(SliceRequest, Vec<BatchVerdict>),
    /// Answers [`Action::CombineShares`].
    SharesCombined(CombineResult),
    /// Answers [`Action::SearchAggregates`].
    AggregatesSearched(Box<SearchResult>),
    /// The host's durable state has advanced, through [`Action::Execute`] or from a snapshot.
    /// It holds the context of the next height.
    Executed(Box<HeightContext>),
}

/// An effect that the host carries out.
///
/// After [`Action::SyncSafetyLog`], the host holds each action that can reveal or rest on a logged
/// signature until that sync is complete, so that a restart cannot lose the record of a signature
/// that has left the node. Actions that have an answer may complete at any later time.
pub enum Action {
    /// Sends a message, with no guarantee of delivery.
    Send {
        /// Peers other than the local validator.
        recipients: Vec<ValidatorId>,
        /// The message.
        message: Message,
    },
    /// Sends [`Message::BlockResponse`] from the block log, within the host's budget for `peer`.
    ServeBlock {
        /// The requesting peer.
        peer: ValidatorId,
        /// Its request.
        request: BlockRequest,
    },
    /// Replaces the set of peers that stay connected.
    SetNeighbours(Vec<ValidatorId>),
    /// Connects to peers that this height will need.
    PrepareLinks(Vec<ValidatorId>),
    /// Cuts off a peer that sent what no correct node sends.
    BanPeer {
        /// The peer.
        peer: ValidatorId,
        /// What the peer sent.
        cause: BanCause,
    },
    /// Appends to the safety log.
    AppendSafetyRecord(SafetyRecord),
    /// Makes the safety log durable.
    SyncSafetyLog,
    /// Checks the form and signatures of a proposer's batch against the newest state.
    VerifyBatch {
        /// Height in progress.
        height: Height,
        /// Hash and size of `batch`.
        reference: BatchReference,
        /// The batch.
        batch: Arc<Batch>,
    },
    /// Verifies lane batches against the newest state, as for the data path. At most one such
    /// verification is in progress.
    VerifySlices(SliceRequest),
    /// Passes a request to the data path.
    Lane(LaneRequest),
    /// Runs [`CombineJob::combine_shares`], which takes milliseconds to a second.
    CombineShares(CombineJob),
    /// Runs [`SearchJob::search_aggregates`], which takes up to a pairing for each row.
    SearchAggregates(SearchJob),
    /// Executes the likely block on a private copy of the state, so that [`Action::Execute`] only
    /// has to store it. The host may ignore it, and must reveal nothing of the result.
    PrepareExecution(Block),
    /// Stores a final block durably and executes it.
    Execute(FinalBlock),
    /// Submits verified evidence against a validator.
    ReportEvidence(Box<Evidence>),
    /// Shows clients the verified beacon of the height in progress.
    PublishBeacon(Height, BlsSignature),
    /// Shows clients the verified certificate of the newest state.
    PublishStateCertificate(StateCertificate),
}
