//! Records the inputs and actions that the studies evaluate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_consensus::{Action, Artifact, Message, SafetyRecord, Subject};
use dervanta_lanes::Content;
use dervanta_node_core::PeerMessage;
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{BlockId, Height, TermId, ValidatorId, View, VoteKind};

use crate::{MessageClass, NodeIndex};

/// Encoded messages, without the transport's framing.
#[derive(Debug, Clone, Copy, Default)]
pub struct Traffic {
    pub message_count: u64,
    pub byte_count: u64,
}

/// Each time is that of the first occurrence.
#[derive(Default)]
pub struct Recorder {
    pub state_certificate_times: BTreeMap<(NodeIndex, Height), Duration>,
    /// By the period and the collector of an offer.
    pub offer_times: BTreeMap<(u64, ValidatorId), Duration>,
    pub commit_times: BTreeMap<(Height, NodeIndex), Duration>,
    /// Blocks that got a notarization share.
    pub signed_blocks: BTreeMap<(Height, View), BTreeSet<BlockId>>,
    pub notarized_blocks: BTreeMap<(Height, View), BTreeSet<BlockId>>,
    /// Received messages of [`MessageClass::Body`] and [`MessageClass::Lane`].
    pub body_traffic: BTreeMap<NodeIndex, Traffic>,
    /// Number of messages that the replica of each node has received.
    pub consensus_message_counts: BTreeMap<NodeIndex, u64>,
    /// Bytes of shares by the height that selected the group, sender and recipient.
    pub share_bytes: BTreeMap<(Height, NodeIndex, NodeIndex), u64>,
    pub max_share_bytes: u64,
    /// Shares that a node sent although it had received or combined the signature.
    pub late_share_count: u64,
    /// When a node received the ticket of each standby term.
    pub ticket_times: BTreeMap<TermId, Duration>,
    seen_signatures: BTreeSet<(NodeIndex, Subject)>,
}

impl Recorder {
    pub fn record_message(&mut self, time: Duration, index: NodeIndex, message: &PeerMessage) {
        if let PeerMessage::Lane(message) = message
            && let Content::StandbyTicket(term, _) = message.content
        {
            self.ticket_times.entry(term).or_insert(time);
        }
        if matches!(MessageClass::from_payload(message), MessageClass::Body | MessageClass::Lane) {
            let traffic = self.body_traffic.entry(index).or_default();
            traffic.message_count += 1;
            traffic.byte_count += get_encoded_size(message) as u64;
        }
        if matches!(message, PeerMessage::Consensus(_)) {
            *self.consensus_message_counts.entry(index).or_default() += 1;
        }
        if let PeerMessage::Consensus(Message::Artifact(_, artifact)) = message {
            self.record_artifact(index, artifact);
        }
    }

    pub fn record_action(&mut self, time: Duration, index: NodeIndex, action: &Action) {
        match action {
            Action::AppendSafetyRecord(SafetyRecord::Certificate(certificate))
                if matches!(certificate.vote.kind, VoteKind::Commit(_)) =>
            {
                self.commit_times.entry((certificate.vote.height, index)).or_insert(time);
            }
            Action::PublishStateCertificate(certificate) => {
                self.state_certificate_times
                    .entry((index, certificate.statement.height))
                    .or_insert(time);
            }
            Action::Send {
                message: Message::Artifact(_, Artifact::CollectorOffer(offer)), ..
            } => {
                self.offer_times.entry((offer.period, offer.collector)).or_insert(time);
            }
            Action::Send { message: Message::Artifact(_, artifact), .. } => {
                self.record_artifact(index, artifact)
            }
            Action::Send { recipients, message: message @ Message::Share(subject, _) } => {
                if let Subject::Notarization(height, view, block_id) = *subject {
                    self.signed_blocks.entry((height, view)).or_default().insert(block_id);
                }
                let size_bytes = get_encoded_size(message) as u64;
                self.max_share_bytes = self.max_share_bytes.max(size_bytes);
                for recipient in recipients {
                    let link = (subject.get_group_height(), index, recipient.to_index());
                    *self.share_bytes.entry(link).or_default() += size_bytes;
                }
                if self.seen_signatures.contains(&(index, *subject)) {
                    self.late_share_count += recipients.len() as u64;
                }
            }
            _ => {}
        }
    }

    fn record_artifact(&mut self, index: NodeIndex, artifact: &Artifact) {
        let subject = match artifact {
            Artifact::Beacon(height, _) => Subject::Beacon(*height),
            Artifact::State(height, _) => Subject::State(*height),
            Artifact::Notarization(notarization) => {
                self.notarized_blocks
                    .entry((notarization.height, notarization.view))
                    .or_default()
                    .insert(notarization.block_id);
                Subject::Notarization(notarization.height, notarization.view, notarization.block_id)
            }
            Artifact::Proposal(_)
            | Artifact::CollectorOffer(_)
            | Artifact::Certificate(_)
            | Artifact::NotarizedCertificate(..) => return,
        };
        self.seen_signatures.insert((index, subject));
    }
}
