//! Messages between data paths. They share one traffic class, so each link delivers them in order.

use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::{BlsSignature, Ed25519Signature, Hash, hash_parts};
use dervanta_types::encoding::{encode, serde_bytes};
use dervanta_types::{
    ChainId, Entry, Height, LaneBatch, LaneBatchHeader, LaneBatchId, TermId, ValidatorId,
};
use serde::{Deserialize, Serialize};

/// By this time the recipient has pulled a batch elsewhere, or the entry node has tried other paths.
const DATA_LIFETIME: Duration = Duration::from_secs(2);

/// How much of a term a node holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TermTip {
    /// The term.
    pub term: TermId,
    /// Sequence number of the last batch that the node holds without a gap.
    pub sequence: u32,
    /// The start of that batch's ID, by which nodes on different branches notice each other.
    pub id_prefix: [u8; 8],
}

/// One erasure-coded part of an encoded batch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stripe {
    /// Term of the batch.
    pub term: TermId,
    /// Its sequence number.
    pub sequence: u32,
    /// Length of its encoding.
    pub batch_bytes: u32,
    /// Index of the stripe.
    pub index: u8,
    /// The coded bytes.
    #[serde(with = "serde_bytes")]
    pub data: Vec<u8>,
    /// The producer's signature on [`Stripe::compute_payload`].
    pub signature: Ed25519Signature,
}

impl Stripe {
    /// Ed25519 namespace of stripes.
    pub const NAMESPACE: &[u8] = b"dervanta/stripe";

    /// Returns what the producer signs.
    pub fn compute_payload(&self, chain_id: &ChainId) -> Hash {
        let fields = (chain_id, self.term, self.sequence, self.batch_bytes, self.index);
        hash_parts("dervanta/stripe", &[&encode(&fields), &self.data])
    }
}

/// Names an entry that makes its batch invalid. A key change can end that, so a proof that does not
/// hold is no offence.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FraudProof {
    /// Term of the batch.
    pub term: TermId,
    /// The batch.
    pub batch_id: LaneBatchId,
    /// Index of the entry in the batch.
    pub entry_index: u32,
}

/// What a [`Message`] carries besides the tips.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Nothing.
    Status,
    /// Asks a peer outside the mesh for [`Content::Status`].
    StatusRequest,
    /// Replaces the lanes that the recipient pushes to the sender. Bit `i` stands for lane `i`.
    Subscription(u8),
    /// A batch from a parent or from its producer.
    Push(Arc<LaneBatch>),
    /// Asks for a batch by its sequence number.
    BatchRequest(TermId, u32),
    /// Asks for a batch and its predecessors, newest first.
    BranchRequest {
        /// The term.
        term: TermId,
        /// The newest batch.
        tip_id: LaneBatchId,
        /// Number of batches.
        batch_count: u32,
    },
    /// Answers either request.
    Response(Arc<LaneBatch>),
    /// A stripe from its producer, which the recipient passes to the roots of its region.
    Stripe(Arc<Stripe>),
    /// A stripe from a gateway, for a root.
    RelayedStripe(Arc<Stripe>),
    /// Two batches with one term and sequence number.
    Equivocation(Box<[(LaneBatchHeader, Ed25519Signature); 2]>),
    /// Entries on their way to a producer or a proposer.
    Forward {
        /// The destination.
        target: ValidatorId,
        /// Number of relays that may still pass the entries on.
        relay_count: u8,
        /// Upper bound on the heights of the states whose keys verified the entries.
        check_height: Height,
        /// Entries whose signatures the sender has verified.
        entries: Vec<Entry>,
    },
    /// The ticket with which a validator opens a standby term.
    StandbyTicket(TermId, BlsSignature),
    /// A proof that holds at the sender.
    FraudProof(FraudProof),
}

impl Content {
    /// Returns the time for which the message may wait in a send queue.
    pub fn get_lifetime(&self) -> Duration {
        match self {
            Self::Subscription(_) | Self::Equivocation(_) => Duration::MAX,
            _ => DATA_LIFETIME,
        }
    }

    /// Returns the label of the message in metrics and logs.
    pub fn get_kind(&self) -> &'static str {
        match self {
            Self::Status | Self::StatusRequest => "lane_status",
            Self::Subscription(_) => "lane_subscription",
            Self::Push(_) => "lane_push",
            Self::BatchRequest(..) | Self::BranchRequest { .. } => "lane_request",
            Self::Response(_) => "lane_response",
            Self::Stripe(_) | Self::RelayedStripe(_) => "lane_stripe",
            Self::Equivocation(_) => "lane_equivocation",
            Self::Forward { .. } => "forward",
            Self::StandbyTicket(..) => "lane_ticket",
            Self::FraudProof(_) => "lane_fraud_proof",
        }
    }
}

/// A message on an authenticated link.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    /// What the sender holds beyond the final blocks. Stripes and forwarded entries carry none.
    pub tips: Vec<TermTip>,
    /// The rest.
    pub content: Content,
}
