//! The causes for which a node disconnects a peer.

use std::time::Duration;

use dervanta_types::encoding::DecodeError;
use dervanta_types::{BlockId, Height, TermId, TransactionId, View, Vote};

/// Time for which a banned peer is refused.
pub const BAN_DURATION: Duration = Duration::from_secs(600);

/// A message that no correct node sends.
#[derive(Debug, Clone, PartialEq, Eq)]
#[expect(missing_docs, reason = "the comment of each variant describes its fields")]
pub enum BanCause {
    /// A frame that does not decode.
    MalformedMessage(DecodeError),
    /// A message of `kind` at another priority than its own, which sets its size limit.
    WrongPriority { kind: &'static str },
    /// More messages of `kind` than a correct node's own limit lets it send.
    ExcessiveRate { kind: &'static str },
    /// A proposal of a validator that has no rank in `view` of `height`.
    UnrankedProposer { height: Height, view: View, block_id: BlockId },
    /// A proposal with an invalid signature or header.
    InvalidProposal { height: Height, view: View, block_id: BlockId },
    /// A requested header that is invalid at `height`.
    InvalidHeader { height: Height, block_id: BlockId },
    /// An invalid share of a group signature of this height.
    InvalidShare(Height),
    /// A share of a group signature of this height, from a validator outside that group.
    NonMemberShare(Height),
    /// A collector's offer without a member's qualifying ticket.
    InvalidOffer(Height),
    /// An invalid beacon, notarization or state certificate of this height.
    InvalidGroupSignature(Height),
    /// An invalid signature of this vote.
    InvalidVote(Vote),
    /// An invalid aggregate of a row's signatures of this vote.
    InvalidRowAggregate(Vote),
    /// An invalid certificate of this vote.
    InvalidCertificate(Vote),
    /// Batch `sequence` of `term` with a signature or a payload that is not its producer's.
    InvalidLaneBatch { term: TermId, sequence: u32 },
    /// An invalid proof that the producer of this term has equivocated.
    InvalidEquivocationProof(TermId),
    /// A ticket of this standby term with an invalid signature.
    InvalidStandbyTicket(TermId),
    /// A forwarded transaction with an invalid signature.
    ForgedTransaction(TransactionId),
    /// An invalid outline of the final block of this height.
    InvalidBlockOutline(Height),
    /// Part `index` of the final block of `height`, which differs from the block's outline.
    InvalidBlockPart { height: Height, index: usize },
    /// More snapshot offers than the limit, or one whose manifest or height is inconsistent.
    MalformedSnapshotOffer(Height),
    /// An invalid commit certificate for the anchor of the snapshot of this height.
    InvalidSnapshotAnchor(Height),
    /// Chunk `index` of the snapshot of `height`, which differs from the offered manifest.
    InvalidSnapshotChunk { height: Height, index: usize },
    /// The offer of a snapshot of this height, which differs from its anchor.
    InvalidSnapshot(Height),
}

/// The values of a [`BanCause`] as log fields, whose names must be static.
#[derive(Debug, Default)]
#[expect(missing_docs, reason = "`BanCause` describes each value")]
pub struct BanFields {
    pub height: Option<Height>,
    pub view: Option<View>,
    pub block_id: Option<BlockId>,
    pub kind: Option<String>,
    pub term: Option<TermId>,
    pub index: Option<usize>,
    pub transaction_id: Option<TransactionId>,
    pub error: Option<String>,
}

impl BanCause {
    /// Returns the name of the variant in the log.
    pub fn get_label(&self) -> &'static str {
        match self {
            Self::MalformedMessage(_) => "malformed_message",
            Self::WrongPriority { .. } => "wrong_priority",
            Self::ExcessiveRate { .. } => "excessive_rate",
            Self::InvalidOffer(_) => "invalid_offer",
            Self::UnrankedProposer { .. } => "unranked_proposer",
            Self::InvalidProposal { .. } => "invalid_proposal",
            Self::InvalidHeader { .. } => "invalid_header",
            Self::InvalidShare(_) => "invalid_share",
            Self::NonMemberShare(_) => "non_member_share",
            Self::InvalidGroupSignature(_) => "invalid_group_signature",
            Self::InvalidVote(_) => "invalid_vote",
            Self::InvalidRowAggregate(_) => "invalid_row_aggregate",
            Self::InvalidCertificate(_) => "invalid_certificate",
            Self::InvalidLaneBatch { .. } => "invalid_lane_batch",
            Self::InvalidEquivocationProof(_) => "invalid_equivocation_proof",
            Self::InvalidStandbyTicket(_) => "invalid_standby_ticket",
            Self::ForgedTransaction(_) => "forged_transaction",
            Self::InvalidBlockOutline(_) => "invalid_block_outline",
            Self::InvalidBlockPart { .. } => "invalid_block_part",
            Self::MalformedSnapshotOffer(_) => "malformed_snapshot_offer",
            Self::InvalidSnapshotAnchor(_) => "invalid_snapshot_anchor",
            Self::InvalidSnapshotChunk { .. } => "invalid_snapshot_chunk",
            Self::InvalidSnapshot(_) => "invalid_snapshot",
        }
    }

    /// Returns the values of the variant.
    pub fn to_fields(&self) -> BanFields {
        let empty = BanFields::default();
        match *self {
            Self::MalformedMessage(ref error) => {
                BanFields { error: Some(error.to_string()), ..empty }
            }
            Self::WrongPriority { kind } | Self::ExcessiveRate { kind } => {
                BanFields { kind: Some(kind.into()), ..empty }
            }
            Self::UnrankedProposer { height, view, block_id }
            | Self::InvalidProposal { height, view, block_id } => BanFields {
                height: Some(height),
                view: Some(view),
                block_id: Some(block_id),
                ..empty
            },
            Self::InvalidHeader { height, block_id } => {
                BanFields { height: Some(height), block_id: Some(block_id), ..empty }
            }
            Self::InvalidVote(vote)
            | Self::InvalidRowAggregate(vote)
            | Self::InvalidCertificate(vote) => {
                let kind = Some(format!("{:?}", vote.kind));
                BanFields { height: Some(vote.height), view: Some(vote.view), kind, ..empty }
            }
            Self::InvalidLaneBatch { term, sequence } => {
                BanFields { term: Some(term), index: Some(sequence as usize), ..empty }
            }
            Self::InvalidEquivocationProof(term) | Self::InvalidStandbyTicket(term) => {
                BanFields { term: Some(term), ..empty }
            }
            Self::ForgedTransaction(id) => BanFields { transaction_id: Some(id), ..empty },
            Self::InvalidBlockPart { height, index }
            | Self::InvalidSnapshotChunk { height, index } => {
                BanFields { height: Some(height), index: Some(index), ..empty }
            }
            Self::InvalidShare(height)
            | Self::NonMemberShare(height)
            | Self::InvalidOffer(height)
            | Self::InvalidGroupSignature(height)
            | Self::InvalidBlockOutline(height)
            | Self::MalformedSnapshotOffer(height)
            | Self::InvalidSnapshotAnchor(height)
            | Self::InvalidSnapshot(height) => BanFields { height: Some(height), ..empty },
        }
    }
}
