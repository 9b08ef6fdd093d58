//! Messages between replicas.

use std::sync::Arc;

use dervanta_crypto::{BlsSignature, Ed25519Signature};
use dervanta_transfer::{BlockPiece, BlockRequest};
use dervanta_types::encoding::{Versioned, deserialize_bounded_list};
use dervanta_types::{
    Batch, BatchReference, Bitmap, BlockId, Certificate, Header, Height, MAX_SHARD_COUNT,
    StateCertificate, ValidatorId, View, Vote,
};
use serde::{Deserialize, Serialize};

use crate::Ticket;

/// A ranked validator's offer of a block in one view.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proposal {
    /// The view.
    pub view: View,
    /// The header's proposer, unless the proposal repeats a prepared block.
    pub signer: ValidatorId,
    /// The block.
    pub header: Arc<Header>,
    /// Identity signature on [`compute_proposal_payload`](dervanta_types::compute_proposal_payload).
    pub signature: Ed25519Signature,
    /// Proves the signer's rank, unless that is public.
    pub ticket: Option<Ticket>,
}

/// A group's choice of a block in one view.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notarization {
    /// The height.
    pub height: Height,
    /// The view.
    pub view: View,
    /// The chosen block.
    pub block_id: BlockId,
    /// Threshold signature of the height's group.
    pub signature: BlsSignature,
}

/// A member's offer to collect the shares of its group, and the votes of that group's height.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CollectorOffer {
    /// Height in progress.
    pub height: Height,
    /// The height that selected the group: `height` or its parent's.
    pub group_height: Height,
    /// Unix time in units of two network delays.
    pub period: u64,
    /// The member.
    pub collector: ValidatorId,
    /// Its ticket for `period`.
    pub ticket: Ticket,
}

/// What a group signs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// The beacon of a height.
    Beacon(Height),
    /// The state after the block of a height.
    State(Height),
    /// A block in a view of a height.
    Notarization(Height, View, BlockId),
}

impl Subject {
    pub(crate) fn get_height(self) -> Height {
        let (Self::Beacon(height) | Self::State(height) | Self::Notarization(height, ..)) = self;
        height
    }

    /// Returns the height that selected the group which signs the subject.
    pub fn get_group_height(self) -> Height {
        match self {
            Self::Beacon(height) => height.get_previous().unwrap_or_default(),
            Self::State(height) | Self::Notarization(height, ..) => height,
        }
    }
}

/// A self-authenticating object that every node needs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Artifact {
    /// The beacon of a height.
    Beacon(Height, BlsSignature),
    /// The group's signature on the state after a height. Each node computes the statement.
    State(Height, BlsSignature),
    /// A proposal.
    Proposal(Proposal),
    /// A notarization.
    Notarization(Notarization),
    /// A certificate that counts by itself.
    Certificate(Certificate),
    /// A prepare certificate of view 0, with the signature that notarizes its block in that view.
    NotarizedCertificate(Certificate, BlsSignature),
    /// A volunteer collector.
    CollectorOffer(CollectorOffer),
}

impl Artifact {
    pub(crate) fn from_certificate(
        certificate: Certificate,
        notarization: Option<BlsSignature>,
    ) -> Self {
        match notarization {
            Some(signature) => Self::NotarizedCertificate(certificate, signature),
            None => Self::Certificate(certificate),
        }
    }
}

/// Where the recipient of an artifact relays it, if it is new there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    /// Along its row and down its column.
    Row,
    /// Down its column.
    Column,
    /// Nowhere.
    Leaf,
}

/// Recipients of an artifact, with the route that they get.
pub(crate) type Hop = (Route, Vec<ValidatorId>);

/// A node's position in the protocol. A peer answers with what the sender lacks.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Height in progress.
    pub height: Height,
    /// Lowest height whose block the node serves.
    pub oldest_height: Height,
    /// Current view.
    pub view: View,
    /// The node holds a skip certificate for each view from this one up to `view`.
    pub skip_floor: View,
    /// Whether it holds a prepare certificate for the view below `skip_floor`.
    pub has_prepared_block: bool,
    /// Whether it holds the certificate of the state after the previous height.
    pub has_state_certificate: bool,
    /// Whether it holds the beacon of `height`.
    pub has_beacon: bool,
    /// Whether it holds a commit certificate for `height`.
    pub has_commit_certificate: bool,
    /// Number of proposals that it holds for each rank index of `view`.
    pub proposal_counts: [u8; crate::RANK_COUNT],
    /// Number of notarizations that it holds for `view`.
    pub notarization_count: u8,
}

/// A message on an authenticated link.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// One hop of a broadcast over the grid.
    Artifact(Route, Artifact),
    /// The sender's threshold share, for a collector in the group. It is never relayed.
    Share(Subject, BlsSignature),
    /// The sender's vote, for an aggregator in its row.
    Vote(Vote, BlsSignature),
    /// All votes that the sender has verified in its row, for a collector.
    RowAggregate {
        /// The vote.
        vote: Vote,
        /// Columns of the signers.
        columns: Bitmap,
        /// Sum of their signatures.
        signature: BlsSignature,
        /// If the certificate needs the shards' majorities and the signers are of several shards, the
        /// sum of each of those, ascending by shard.
        #[serde(deserialize_with = "deserialize_bounded_list::<MAX_SHARD_COUNT, _, _>")]
        shard_signatures: Vec<BlsSignature>,
    },
    /// The sender's position.
    Status(Status),
    /// Asks for a header that a notarization or certificate names.
    HeaderRequest(BlockId),
    /// Answers [`Message::HeaderRequest`].
    Header(Arc<Header>),
    /// The sender holds a proposer's batch of this height.
    BatchAnnouncement(Height, BatchReference),
    /// Asks for a proposer's batch.
    BatchRequest(BatchReference),
    /// Answers [`Message::BatchRequest`].
    Batch(Arc<Batch>),
    /// Asks for a piece of a final block.
    BlockRequest(BlockRequest),
    /// Answers [`Message::BlockRequest`].
    BlockResponse(BlockPiece),
    /// Asks for new artifacts and batch announcements, for one stall timeout.
    Subscribe,
    /// Asks a peer that claims to be ahead for proof.
    HeightProofRequest,
    /// Answers [`Message::HeightProofRequest`].
    HeightProof(Box<HeightProof>),
    /// The sender aggregates the votes of its row, for four network delays.
    AggregatorOffer,
    /// The sender's commit vote, which the recipient only keeps for a sample.
    SampleVote(Vote, BlsSignature),
    /// The commit votes of one row at a sampled height, for a certifier.
    SampleSum {
        /// The vote.
        vote: Vote,
        /// Row of the signers.
        row: u32,
        /// Columns of the signers.
        columns: Bitmap,
        /// Sum of their signatures.
        signature: BlsSignature,
    },
}

/// The certificates of a node's newest block. Either proves its height to a node that knows the signers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeightProof {
    /// The block's commit certificate.
    pub commit_certificate: Option<Certificate>,
    /// The certificate of the state after it.
    pub state_certificate: Option<StateCertificate>,
}

impl Versioned for Message {
    const FORMAT_VERSION: u8 = 5;
}
