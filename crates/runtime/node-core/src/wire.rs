//! The envelope of peer messages, and the priority at which each travels.

use bytes::Bytes;
use dervanta_consensus::{Artifact, Message};
use dervanta_diagnosis::DiagnosisMessage;
use dervanta_network::Priority;
use dervanta_overlay::BanCause;
use dervanta_types::encoding::{Versioned, decode_versioned, encode_versioned};
use serde::{Deserialize, Serialize};

use dervanta_sync::SyncMessage;

/// The format of [`PeerMessage`].
pub const WIRE_VERSION: u8 = PeerMessage::FORMAT_VERSION;

/// A message between two nodes.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum PeerMessage {
    /// For the replica.
    Consensus(Message),
    /// For snapshot synchronization and block repair.
    Sync(SyncMessage),
    /// For the diagnosis of a pause.
    Diagnosis(DiagnosisMessage),
    /// For the data path.
    Lane(dervanta_lanes::Message),
}

/// The variant index of [`PeerMessage::Lane`], which follows the version byte.
const LANE_TAG: u8 = 3;
/// The variant indices of [`PeerMessage::Consensus`] and [`Message::Artifact`].
const ARTIFACT_TAGS: [u8; 2] = [0, 0];

impl Versioned for PeerMessage {
    const FORMAT_VERSION: u8 = Message::FORMAT_VERSION;
}

impl PeerMessage {
    /// Returns the versioned encoding.
    pub fn encode(&self) -> Bytes {
        encode_versioned(self).into()
    }

    /// Returns whether `bytes` can only decode to [`PeerMessage::Lane`].
    pub fn is_lane_frame(bytes: &[u8]) -> bool {
        bytes.get(1) == Some(&LANE_TAG)
    }

    /// Returns whether `bytes` can only decode to [`Message::Artifact`].
    pub fn is_artifact_frame(bytes: &[u8]) -> bool {
        bytes.get(1..3) == Some(&ARTIFACT_TAGS)
    }

    /// Decodes bytes that arrived with `priority`.
    pub fn decode(bytes: &[u8], priority: Priority) -> Result<Self, BanCause> {
        let message: Self = decode_versioned(bytes).map_err(BanCause::MalformedMessage)?;
        if message.get_priority() != priority {
            return Err(BanCause::WrongPriority { kind: message.get_kind() });
        }
        Ok(message)
    }

    /// Returns the priority: transactions yield to votes, and catching up yields to both.
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Consensus(Message::BlockResponse(_)) => Priority::Bulk,
            Self::Consensus(Message::Batch(_)) | Self::Lane(_) => Priority::Normal,
            Self::Consensus(_) => Priority::Control,
            Self::Sync(SyncMessage::Request(_)) => Priority::Control,
            Self::Sync(_) => Priority::Bulk,
            Self::Diagnosis(_) => Priority::Normal,
        }
    }

    /// Returns whether the recipient answers with [`Priority::Bulk`].
    pub fn expects_bulk_response(&self) -> bool {
        matches!(
            self,
            Self::Consensus(Message::BlockRequest(_)) | Self::Sync(SyncMessage::Request(_))
        )
    }

    /// Returns the label of the message in metrics and logs.
    pub fn get_kind(&self) -> &'static str {
        let message = match self {
            Self::Consensus(message) => message,
            Self::Lane(message) => return message.content.get_kind(),
            Self::Sync(message) => return message.get_kind(),
            Self::Diagnosis(DiagnosisMessage::Query(_) | DiagnosisMessage::LinkQuery(_)) => {
                return "diagnosis_query";
            }
            Self::Diagnosis(DiagnosisMessage::Report(_)) => return "diagnosis_report",
            Self::Diagnosis(DiagnosisMessage::Links(_)) => return "diagnosis_links",
        };
        match message {
            Message::Artifact(_, Artifact::Beacon(..)) => "beacon",
            Message::Artifact(_, Artifact::State(..)) => "state_certificate",
            Message::Artifact(_, Artifact::Proposal(_)) => "proposal",
            Message::Artifact(_, Artifact::Notarization(_)) => "notarization",
            Message::Artifact(_, Artifact::Certificate(_) | Artifact::NotarizedCertificate(..)) => {
                "certificate"
            }
            Message::Artifact(_, Artifact::CollectorOffer(_)) => "collector_offer",
            Message::AggregatorOffer => "aggregator_offer",
            Message::Share(..) => "share",
            Message::Vote(..) => "vote",
            Message::SampleVote(..) => "sample_vote",
            Message::SampleSum { .. } => "sample_sum",
            Message::RowAggregate { .. } => "row_aggregate",
            Message::Status(_) => "status",
            Message::HeightProofRequest => "height_proof_request",
            Message::HeightProof(_) => "height_proof",
            Message::Subscribe => "subscribe",
            Message::HeaderRequest(_) => "header_request",
            Message::Header(_) => "header",
            Message::BatchAnnouncement(..) => "batch_announcement",
            Message::BatchRequest(_) => "batch_request",
            Message::Batch(_) => "batch",
            Message::BlockRequest(_) => "final_block_request",
            Message::BlockResponse(_) => "final_block",
        }
    }
}
