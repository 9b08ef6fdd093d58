//! What the data path and the replica tell each other. The host passes both on unchanged, in order.

use std::sync::Arc;

use dervanta_types::{
    Batch, Entry, Height, LaneBatch, LaneBatchId, LaneSegment, SliceSet, TermId, TransactionId,
    ValidatorId,
};

use crate::FraudProof;

/// From the data path to the replica.
#[derive(Debug, Clone)]
pub enum LaneEvent {
    /// The node has announced a batch and verified these slices of it. Its predecessor is final or was
    /// reported before. A second branch of a term is reported only after [`LaneRequest::FetchSegments`].
    ///
    /// The data path may have learned of the batch's term one block before the replica does.
    BatchVerified(LaneBatchId, Arc<LaneBatch>, SliceSet),
    /// Replaces the sequence number of the term's first batch for which a fraud proof holds.
    FraudProven(TermId, Option<u32>),
    /// The producer of a term has signed two batches with one sequence number, and the proof is on
    /// its way to every node.
    Equivocated(TermId),
    /// Replaces the verified entries that the local validator adds to its proposal of a height, if
    /// it gets a rank. Another validator's proposal may name the same batch.
    ProposerBatch(Height, Arc<Batch>),
    /// Whether the node holds batches whose verification it has postponed. A proposer gets them
    /// within milliseconds of [`LaneRequest::SetProposers`].
    VerificationDeferred(bool),
    /// Whether the data path has received no message for so long that no member could probably
    /// fetch a batch that the node proposes.
    Isolated(bool),
}

/// From the replica, or from the host, to the data path.
#[derive(Debug, Clone)]
pub enum LaneRequest {
    /// Routes verified entries until they are final or expired.
    Submit(Vec<(TransactionId, Entry)>),
    /// Stops routing entries.
    Withdraw(Vec<TransactionId>),
    /// Pulls and verifies the missing batches of a proposal at once, and retries until the height is final.
    FetchSegments {
        /// The lane segments of the proposal.
        segments: Vec<LaneSegment>,
        /// Peers that probably hold them.
        holders: Vec<ValidatorId>,
        /// Whether the block is notarized or has a certificate, so that the height may depend on it.
        is_chosen: bool,
    },
    /// Reports the batches of segments without a verification, since their block has a certificate.
    WaiveVerification(Vec<LaneSegment>),
    /// The replica has found an invalid entry outside the slices that the data path has verified.
    ReportFraud(FraudProof),
    /// Passes on the term's fraud proof, since a proposal names its batch.
    RelayFraudProof(TermId),
    /// The replica holds the likely block of this height, and needs no batch during the votes.
    DeferVerification(Height),
    /// Serves the batches of a prepared block from the safety log.
    RestoreBatches(Vec<Arc<LaneBatch>>),
    /// Names the validators that propose in the current view. They get the entries that no lane
    /// takes.
    SetProposers {
        /// Height in progress.
        height: Height,
        /// The best ranks, best first.
        proposers: Vec<ValidatorId>,
    },
    /// The restart fence is final at this height. The node produces only in terms that start at or
    /// after it.
    SetFenceHeight(Height),
    /// The safety log shows that the block of this height was built after the start. The node may
    /// open standby terms from then on, without a final fence.
    SetStandbyHeight(Height),
    /// Replaces the peers through which a node outside the validator set follows the chain.
    SetSources(Vec<ValidatorId>),
}
