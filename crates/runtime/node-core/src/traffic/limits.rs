//! The table of message rates, and every other value that the defence against floods uses.
//!
//! A message costs one *unit*, and one more for each whole KiB. A *period* is the shortest of the
//! round interval, the network delay and [`MAX_PERIOD`], so the rates follow a fast chain.

use std::time::Duration;

use dervanta_consensus::{Artifact, Message};
use dervanta_diagnosis::DiagnosisMessage;
use dervanta_lanes::Content;
use dervanta_sync::SyncMessage;
use dervanta_types::Parameters;

use crate::wire::PeerMessage;

const UNIT_BYTES: usize = 1024;
/// Synchronization, the diagnosis and the data path have timers that no parameter stretches.
const MAX_PERIOD: Duration = Duration::from_millis(500);
/// The rate of the kinds that carry transactions or stored data. It is at least that of the transport.
const DATA_UNIT_COUNT: u32 = 16_384;

/// A sender may run this far ahead of each rate. A guest gets a new ID at most every 5 s.
pub(super) const SENDER_BURST: Duration = Duration::from_secs(4);
/// The part of that burst which a process has at its start.
pub(super) const INITIAL_SENDER_BURST: Duration = Duration::from_secs(1);
/// A receiver tolerates this multiple of a sender's rate, which covers restarts and clock drift.
pub(super) const RECEIVER_RATE_FACTOR: u32 = 2;
/// Exceeds the time for which a sender writes to a stopped receiver, and that in which it fills its
/// part of the receiver's input queue.
const BASE_TRANSIT_DURATION: Duration = Duration::from_secs(120);
/// The ping timeout grows with the network delay.
const TRANSIT_DELAY_COUNT: u32 = 16;
/// A message of consensus outlives a dial and its backoff, however short the round is.
const MIN_CONSENSUS_LIFETIME: Duration = Duration::from_secs(5);

/// Discarded bytes that each peer may cause in a discard period, whatever the others do. The late
/// shares and votes of one height and the unanswered statuses take about half of it.
pub(super) const PEER_DISCARD_BYTES: u32 = 2 << 10;
/// Further discarded bytes in a discard period, for all peers together.
pub(super) const SHARED_DISCARD_BYTES: u32 = 16 << 10;
/// A peer saves its own allowance for this long, and for at least [`DISCARD_BURST_PERIOD_COUNT`].
const MIN_DISCARD_BURST: Duration = Duration::from_secs(32);
const DISCARD_BURST_PERIOD_COUNT: u32 = 16;
/// A longer pause would end the connection by a timeout, and each new one fills a socket buffer.
pub(super) const MAX_PAUSE_DURATION: Duration = Duration::from_secs(2);
pub(super) const MIN_SUSPENSION_DURATION: Duration = Duration::from_secs(60);
/// A `Bulk` message is unsolicited if no request has gone to its sender for this long.
pub(super) const BULK_RESPONSE_TIMEOUT: Duration = Duration::from_secs(600);

/// Returns the units of the kind of `message` that a node may send to one peer in a period.
///
/// Each is several times what any role needs, since a lagging receiver does not know the roles.
fn get_unit_count(message: &PeerMessage) -> u32 {
    match message {
        PeerMessage::Consensus(message) => match message {
            Message::AggregatorOffer => 16,
            Message::Share(..)
            | Message::Vote(..)
            | Message::SampleVote(..)
            | Message::SampleSum { .. }
            | Message::Subscribe
            | Message::HeightProofRequest => 32,
            Message::Artifact(_, artifact) => match artifact {
                Artifact::Beacon(..)
                | Artifact::State(..)
                | Artifact::Notarization(_)
                | Artifact::CollectorOffer(_) => 64,
                Artifact::Proposal(_) => 256,
                // Two repairs of 128 certificates, each with 10,000 signers.
                Artifact::Certificate(_) | Artifact::NotarizedCertificate(..) => 512,
            },
            Message::Status(_) | Message::HeaderRequest(_) => 64,
            Message::RowAggregate { .. }
            | Message::HeightProof(_)
            | Message::BatchAnnouncement(..)
            | Message::BatchRequest(_) => 128,
            Message::Header(_) => 256,
            Message::BlockRequest(_) => 1024,
            Message::Batch(_) | Message::BlockResponse(_) => DATA_UNIT_COUNT,
        },
        PeerMessage::Lane(message) => match message.content {
            Content::Subscription(_) | Content::Equivocation(_) => 64,
            Content::StandbyTicket(..) | Content::FraudProof(_) => 128,
            Content::Status | Content::StatusRequest => 256,
            Content::BatchRequest(..) | Content::BranchRequest { .. } => 1024,
            Content::Push(_)
            | Content::Response(_)
            | Content::Stripe(_)
            | Content::RelayedStripe(_)
            | Content::Forward { .. } => DATA_UNIT_COUNT,
        },
        PeerMessage::Sync(message) => match message {
            SyncMessage::Request(_) => 1024,
            SyncMessage::Offers(_)
            | SyncMessage::Chunk(..)
            | SyncMessage::Dealing(_)
            | SyncMessage::HistoryRecord(_)
            | SyncMessage::ResultsChunk(..)
            | SyncMessage::HistoryLeaves(_)
            | SyncMessage::BlockProofs(_)
            | SyncMessage::LastBlock(_) => DATA_UNIT_COUNT,
        },
        PeerMessage::Diagnosis(message) => match message {
            DiagnosisMessage::Query(_)
            | DiagnosisMessage::LinkQuery(_)
            | DiagnosisMessage::Links(_) => 64,
            DiagnosisMessage::Report(_) => 256,
        },
    }
}

/// The limits on the messages between two nodes of one chain.
#[derive(Debug, Clone, Copy)]
pub struct TrafficLimits {
    round_interval: Duration,
    network_delay: Duration,
}

impl TrafficLimits {
    /// Takes the two parameters that no protocol version changes.
    pub fn new(parameters: &Parameters) -> Self {
        let [round_interval, network_delay] =
            [parameters.round_interval_ms, parameters.network_delay_ms].map(Duration::from_millis);
        Self { round_interval, network_delay }
    }

    /// Returns the time for which `message` may wait in a send queue. Consensus has then left the
    /// height of the message, or has repeated it.
    pub fn get_lifetime(&self, message: &PeerMessage) -> Duration {
        match message {
            PeerMessage::Lane(message) => message.content.get_lifetime(),
            PeerMessage::Consensus(Message::Batch(_) | Message::BlockResponse(_))
            | PeerMessage::Sync(_)
            | PeerMessage::Diagnosis(_) => Duration::MAX,
            PeerMessage::Consensus(_) => {
                MIN_CONSENSUS_LIFETIME.max(self.round_interval + 4 * self.network_delay)
            }
        }
    }

    /// Returns the shortest interval at which a receiver tolerates `message`, of `size_bytes`.
    pub fn compute_receive_cost(&self, message: &PeerMessage, size_bytes: usize) -> Duration {
        self.compute_send_cost(message, size_bytes) / RECEIVER_RATE_FACTOR
    }

    /// Returns the time that `message`, of `size_bytes`, takes at the rate of its kind.
    pub(super) fn compute_send_cost(&self, message: &PeerMessage, size_bytes: usize) -> Duration {
        self.convert_units(message, 1 + size_bytes / UNIT_BYTES)
    }

    /// Returns how far the messages of a kind can be ahead of their rate when they arrive: the
    /// sender's burst, its whole send queue, and the buffers between the two nodes.
    pub(super) fn compute_receiver_burst(&self, message: &PeerMessage) -> Duration {
        let queue = self.convert_units(message, message.get_priority().get_max_queued_count());
        SENDER_BURST
            + queue.min(self.get_lifetime(message))
            + BASE_TRANSIT_DURATION
            + TRANSIT_DELAY_COUNT * self.network_delay
    }

    /// A height lasts at least a round, and a stalled one repeats its messages every 3 delays.
    pub(super) fn get_discard_period(&self) -> Duration {
        self.round_interval.min(4 * self.network_delay)
    }

    pub(super) fn get_discard_burst(&self) -> Duration {
        MIN_DISCARD_BURST.max(DISCARD_BURST_PERIOD_COUNT * self.get_discard_period())
    }

    fn convert_units(&self, message: &PeerMessage, unit_count: usize) -> Duration {
        let period = MAX_PERIOD.min(self.round_interval).min(self.network_delay);
        period * unit_count as u32 / get_unit_count(message)
    }
}
