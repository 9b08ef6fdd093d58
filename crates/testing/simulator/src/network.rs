//! Decides whether and when a message arrives.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_consensus::{Artifact, Message, Subject};
use dervanta_lanes::{self as lanes, Content};
use dervanta_node_core::PeerMessage;
use dervanta_types::VoteKind;
use rand::RngExt;

use crate::{NodeIndex, Random};

/// A message on its way from one node to another.
#[derive(Debug, Clone, Copy)]
pub struct Envelope<'a> {
    /// The sending node.
    pub sender: NodeIndex,
    /// The receiving node.
    pub recipient: NodeIndex,
    /// The message.
    pub payload: &'a PeerMessage,
}

impl<'a> Envelope<'a> {
    /// Returns the message if it is for the replica.
    pub fn get_message(&self) -> Option<&'a Message> {
        if let PeerMessage::Consensus(message) = self.payload { Some(message) } else { None }
    }

    /// Returns whether the message is a fraud proof.
    pub fn is_fraud_proof(&self) -> bool {
        matches!(
            self.payload,
            PeerMessage::Lane(lanes::Message { content: Content::FraudProof(_), .. })
        )
    }

    /// Returns the class of the message.
    pub fn get_class(&self) -> MessageClass {
        MessageClass::from_payload(self.payload)
    }
}

/// The step of the protocol that a message serves.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant is a protocol term")]
pub enum MessageClass {
    Beacon,
    StateCertificate,
    Lane,
    Proposal,
    Notarization,
    Prepare,
    Commit,
    Skip,
    Body,
    Forward,
    Repair,
}

impl MessageClass {
    /// Every class.
    pub const ALL: [Self; 11] = [
        Self::Beacon,
        Self::StateCertificate,
        Self::Lane,
        Self::Proposal,
        Self::Notarization,
        Self::Prepare,
        Self::Commit,
        Self::Skip,
        Self::Body,
        Self::Forward,
        Self::Repair,
    ];

    /// A share or vote has the class of what it adds up to.
    pub(crate) fn from_payload(payload: &PeerMessage) -> Self {
        match payload {
            PeerMessage::Consensus(message) => Self::from_message(message),
            PeerMessage::Lane(lanes::Message { content: Content::Forward { .. }, .. }) => {
                Self::Forward
            }
            PeerMessage::Lane(_) => Self::Lane,
            PeerMessage::Sync(_) | PeerMessage::Diagnosis(_) => Self::Repair,
        }
    }

    fn from_message(message: &Message) -> Self {
        let classify_vote = |kind| match kind {
            VoteKind::Prepare(_) => Self::Prepare,
            VoteKind::Commit(_) => Self::Commit,
            VoteKind::Skip => Self::Skip,
        };
        match message {
            Message::Artifact(_, artifact) => match artifact {
                Artifact::Beacon(..) => Self::Beacon,
                Artifact::State(..) => Self::StateCertificate,
                Artifact::Proposal(_) => Self::Proposal,
                Artifact::CollectorOffer(_) => Self::Repair,
                Artifact::Notarization(_) => Self::Notarization,
                Artifact::Certificate(certificate)
                | Artifact::NotarizedCertificate(certificate, _) => {
                    classify_vote(certificate.vote.kind)
                }
            },
            Message::Share(Subject::Beacon(_), _) => Self::Beacon,
            Message::Share(Subject::State(_), _) => Self::StateCertificate,
            Message::Share(Subject::Notarization(..), _) => Self::Notarization,
            Message::Vote(vote, _) | Message::RowAggregate { vote, .. } => classify_vote(vote.kind),
            Message::SampleVote(..) | Message::SampleSum { .. } => Self::Commit,
            Message::Header(_)
            | Message::HeaderRequest(_)
            | Message::BatchAnnouncement(..)
            | Message::BatchRequest(_)
            | Message::Batch(_) => Self::Body,
            Message::Status(_)
            | Message::Subscribe
            | Message::AggregatorOffer
            | Message::HeightProofRequest
            | Message::HeightProof(_)
            | Message::BlockRequest(_)
            | Message::BlockResponse(_) => Self::Repair,
        }
    }
}

/// The conditions on every link. Delays are independent, so messages are also reordered.
#[derive(Debug, Clone, Copy)]
pub struct LinkQuality {
    /// Upper bound of the uniform delay of one hop.
    pub max_delay: Duration,
    /// Probability that a message is lost.
    pub loss_probability: f64,
    /// Probability that a message arrives twice.
    pub duplication_probability: f64,
}

impl LinkQuality {
    /// Returns lossless links on which a broadcast of three hops stays within `network_delay`.
    pub fn create_synchronous(network_delay: Duration) -> Self {
        Self { max_delay: network_delay / 4, loss_probability: 0.0, duplication_probability: 0.0 }
    }
}

pub(crate) type Filter = Box<dyn FnMut(&Envelope<'_>) -> bool>;

pub(crate) struct Network {
    pub quality: LinkQuality,
    /// The nodes on one side of the partition; empty if there is none.
    pub isolated_nodes: BTreeSet<NodeIndex>,
    /// Whether `isolated_nodes` still receive.
    pub is_one_way: bool,
    /// Returns whether a message is delivered.
    pub filter: Option<Filter>,
}

impl Network {
    pub fn new(network_delay: Duration) -> Self {
        let quality = LinkQuality::create_synchronous(network_delay);
        Self { quality, isolated_nodes: BTreeSet::new(), is_one_way: false, filter: None }
    }

    pub fn is_reachable(&self, sender: NodeIndex, recipient: NodeIndex) -> bool {
        let is_sender_isolated = self.isolated_nodes.contains(&sender);
        is_sender_isolated == self.isolated_nodes.contains(&recipient)
            || (self.is_one_way && !is_sender_isolated)
    }

    /// Returns how many copies of a message arrive.
    pub fn sample_copy_count(&mut self, envelope: &Envelope<'_>, random: &mut Random) -> usize {
        let mut sample_event = |probability| probability > 0.0 && random.random_bool(probability);
        let is_delivered = self.filter.as_mut().is_none_or(|filter| filter(envelope))
            && self.is_reachable(envelope.sender, envelope.recipient)
            && !sample_event(self.quality.loss_probability);
        if is_delivered {
            1 + usize::from(sample_event(self.quality.duplication_probability))
        } else {
            0
        }
    }
}

/// Returns a uniform delay up to `max_delay`, in whole microseconds.
pub(crate) fn sample_delay(max_delay: Duration, random: &mut Random) -> Duration {
    Duration::from_micros(random.random_range(0..=max_delay.as_micros() as u64))
}
