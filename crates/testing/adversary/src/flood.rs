//! Floods of every kind of message.
//!
//! They repeat the first message of each kind that the node has sent, so they need no change for a
//! new kind, and no signature in them is invalid.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use dervanta_consensus::Message;
use dervanta_node_core::{MessageSender, PeerMessage, TrafficLimits};
use dervanta_sync::{SyncMessage, SyncRequest};
use dervanta_transfer::{BlockPiece, BlockRequest};
use dervanta_types::{BlockId, Height, ValidatorId};
use parking_lot::Mutex;

use crate::{Behaviour, Control};

/// Time for which [`Behaviour::KindFlood`] stays with one kind.
const TURN_DURATION: Duration = Duration::from_secs(2);
/// Its messages a second, which are half of the transport's limit.
const KIND_FLOOD_RATE: f64 = 10_000.0;
/// The part of each rate that [`Behaviour::LimitFlood`] uses.
const LIMIT_FRACTION: f64 = 0.95;
/// Its messages of one kind a second, at most, so that all kinds fit into the transport's limit.
const MAX_LIMIT_FLOOD_RATE: f64 = 1000.0;

/// The state of [`Behaviour::KindFlood`] and [`Behaviour::LimitFlood`].
pub struct MessageFlood {
    control: Arc<Control>,
    samples: Mutex<BTreeMap<&'static str, PeerMessage>>,
    send_message: OnceLock<MessageSender>,
}

impl MessageFlood {
    /// Starts with the kinds that a node in a healthy network rarely sends.
    pub(crate) fn new(control: Arc<Control>) -> Self {
        let request = BlockRequest::Outline(Height(1));
        let messages = [
            Message::AggregatorOffer,
            Message::Subscribe,
            Message::HeightProofRequest,
            Message::HeaderRequest(BlockId([0; 32])),
            Message::BlockRequest(request),
            Message::BlockResponse(BlockPiece::Unavailable(request)),
        ];
        let sync_messages =
            [SyncMessage::Request(SyncRequest::LastBlock(Height(1))), SyncMessage::LastBlock(None)];
        let messages = (messages.map(PeerMessage::Consensus).into_iter())
            .chain(sync_messages.map(PeerMessage::Sync));
        let samples = Mutex::new(messages.map(|message| (message.get_kind(), message)).collect());
        Self { control, samples, send_message: OnceLock::new() }
    }

    pub(crate) fn attach_sender(&self, send_message: MessageSender) {
        self.send_message.get_or_init(|| send_message);
    }

    pub(crate) fn record_message(&self, message: &PeerMessage) {
        self.samples.lock().entry(message.get_kind()).or_insert_with(|| message.clone());
    }

    /// Returns whether one of the two behaviours is enabled.
    pub fn is_enabled(&self) -> bool {
        [Behaviour::KindFlood, Behaviour::LimitFlood]
            .iter()
            .any(|&held| self.control.is_enabled(held))
    }

    /// Sends `targets` what is due in `interval`, which is measured from the start of the flood.
    pub fn send_messages(
        &self,
        targets: &[ValidatorId],
        limits: TrafficLimits,
        interval: Range<Duration>,
    ) {
        let Some(send_message) = self.send_message.get() else { return };
        let send_at_rate = |message: &PeerMessage, rate: f64| {
            let [first, end] =
                [interval.start, interval.end].map(|time| (time.as_secs_f64() * rate) as u64);
            (first..end).for_each(|_| send_message(targets, message));
        };
        let samples = Vec::from_iter(self.samples.lock().values().cloned());
        if self.control.trigger_action(Behaviour::KindFlood) {
            let turn_index = interval.start.div_duration_f64(TURN_DURATION) as usize;
            send_at_rate(&samples[turn_index % samples.len()], KIND_FLOOD_RATE);
        }
        if self.control.trigger_action(Behaviour::LimitFlood) {
            for message in &samples {
                let cost = limits.compute_receive_cost(message, message.encode().len());
                send_at_rate(
                    message,
                    MAX_LIMIT_FLOOD_RATE.min(LIMIT_FRACTION / cost.as_secs_f64()),
                );
            }
        }
    }
}
