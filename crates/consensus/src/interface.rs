//! The boundary between a replica and its host.

use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::{BlsSignature, Hash};
use dervanta_types::{
    Batch, BatchReference, ChainId, Entry, Evidence, FinalBlock, Height, Parameters,
    StateCertificate, TransactionId, ValidatorId,
};

use crate::{
    CombineJob, CombineResult, Group, HeightContext, Message, Overlay, SafetyRecord, Signer,
};

/// What stays constant while a replica runs.
pub struct ReplicaConfig {
    /// The chain.
    pub chain_id: ChainId,
    /// Its protocol constants.
    pub parameters: Parameters,
    /// The local validator, or [`UNREGISTERED_ID`](crate::UNREGISTERED_ID).
    pub local_id: ValidatorId,
    /// Its secret keys.
    pub signer: Box<dyn Signer>,
    /// Source of random choices. It must be new at each start: the restart fence derives from it.
    pub seed: Hash,
}

/// Where forwarded transactions go once they are verified.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Destination {
    /// Into the block that the local validator is building.
    LocalBlock,
    /// On to another proposer.
    Relay {
        /// The proposer.
        target: ValidatorId,
        /// Number of further relays that may pass them on.
        relay_count: u8,
    },
}

/// Identifies a request to check forwarded transactions.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CandidateOrigin {
    /// The forwarding peer.
    pub peer: ValidatorId,
    /// Where the valid entries go.
    pub destination: Destination,
    pub(crate) height: Height,
    pub(crate) entry_count: usize,
}

/// The result of checking forwarded transactions.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Candidates {
    /// The entries that the next block should include.
    pub entries: Vec<(TransactionId, Entry)>,
    /// Whether the signature of a known signer was invalid. A signer's key never changes, so a
    /// correct node cannot have passed that entry on, whatever its height.
    pub has_forgery: bool,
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
    /// Clients submitted these transactions, and the host has checked them.
    Submitted(Vec<(TransactionId, Entry)>),
    /// These submitted transactions are of no use any more.
    Withdrawn(Vec<TransactionId>),
    /// The chain has not seen the local validator for long, so it should send a heartbeat.
    HeartbeatRequested,
    /// Answers [`Action::VerifyBatch`].
    BatchVerified {
        /// Height of the request.
        height: Height,
        /// The batch.
        reference: BatchReference,
        /// IDs of its entries, or `None` if it is invalid.
        ids: Option<Vec<TransactionId>>,
    },
    /// Answers [`Action::FilterCandidates`].
    CandidatesFiltered(CandidateOrigin, Candidates),
    /// Answers [`Action::CombineShares`].
    SharesCombined(CombineResult),
    /// The host's durable state has advanced, through [`Action::Execute`] or from a snapshot.
    Executed {
        /// The next height.
        context: Box<HeightContext>,
        /// Transactions that got a receipt, and the validator transactions of the block.
        included_ids: Vec<TransactionId>,
    },
}

/// An effect that the host carries out.
///
/// The host takes actions in order, and completes [`Action::SyncSafetyLog`] before it starts the
/// next, so that a restart cannot lose the record of a signature that has left the node. Actions
/// that have an answer may complete at any later time.
pub enum Action {
    /// Sends a message, with no guarantee of delivery.
    Send {
        /// Peers other than the local validator.
        recipients: Vec<ValidatorId>,
        /// The message.
        message: Message,
    },
    /// Sends [`Message::FinalBlock`] from the block log, if the host holds it.
    SendFinalBlock {
        /// The requesting peer.
        recipient: ValidatorId,
        /// Height of the block.
        height: Height,
    },
    /// Replaces the set of peers that stay connected.
    SetNeighbours(Vec<ValidatorId>),
    /// Connects to peers that this height will need.
    PrepareLinks(Vec<ValidatorId>),
    /// Calls [`prepare_share_checks`](crate::GroupKeys::prepare_share_checks) in the background,
    /// for a group whose shares the node is about to collect. The host may ignore it.
    PrepareShareChecks(Arc<Group>),
    /// Cuts off a peer that sent what no correct node sends.
    BanPeer {
        /// The peer.
        peer: ValidatorId,
        /// Length of the ban.
        duration: Duration,
        /// What the peer sent.
        cause: &'static str,
    },
    /// Appends to the safety log.
    AppendSafetyRecord(SafetyRecord),
    /// Makes the safety log durable.
    SyncSafetyLog,
    /// Checks the form and signatures of a batch against the newest state.
    VerifyBatch {
        /// Height in progress.
        height: Height,
        /// Hash and size of `batch`.
        reference: BatchReference,
        /// The batch.
        batch: Arc<Batch>,
    },
    /// Checks transactions that a peer forwarded. The host may drop a request for a relay.
    FilterCandidates {
        /// To be returned with the answer.
        origin: CandidateOrigin,
        /// Unverified entries.
        entries: Vec<Entry>,
    },
    /// Runs [`CombineJob::combine_shares`], which takes milliseconds to a second.
    CombineShares(CombineJob),
    /// Stores a final block durably and executes it.
    Execute(FinalBlock),
    /// Submits verified evidence against a validator.
    ReportEvidence(Box<Evidence>),
    /// Shows clients the verified beacon of the height in progress.
    PublishBeacon(Height, BlsSignature),
    /// Shows clients the verified certificate of the newest state.
    PublishStateCertificate(StateCertificate),
}
