//! Sends typed messages to validators over the transport.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use dervanta_consensus::Input;
use dervanta_network::{Handler, Network, PeerId, Priority};
use dervanta_node_core::{
    ConsensusInput, Extension, LinkOwner, PeerMessage, Throttle, TrafficLimits, TrafficMeter,
};
use dervanta_overlay::{BAN_DURATION, BanCause};
use dervanta_types::ValidatorId;
use parking_lot::Mutex;
use tracing::{info, warn};

use crate::json_file::read_json_file;
use crate::logging::log_ban;
use crate::mailbox::{LaneMailbox, Mailbox};
use crate::metrics::Metrics;

const PARTITION_POLL_INTERVAL: Duration = Duration::from_millis(200);

fn to_peer_ids(validators: &[ValidatorId]) -> Vec<PeerId> {
    validators.iter().map(|validator| PeerId(validator.0)).collect()
}

/// Passes the transport's events to the thread that handles them, so that no vote waits for a batch.
pub(crate) struct FrameRouter {
    pub replica: Arc<Mailbox>,
    pub lanes: Arc<LaneMailbox>,
}

impl Handler for FrameRouter {
    fn handle_message(&self, from: PeerId, priority: Priority, bytes: Bytes) {
        if PeerMessage::is_lane_frame(&bytes) {
            self.lanes.post_frame(ValidatorId(from.0), priority, bytes);
        } else if PeerMessage::is_artifact_frame(&bytes)
            && priority == Priority::Control
            && from < PeerId::FIRST_GUEST
        {
            self.replica.post_artifact(ValidatorId(from.0), bytes);
        } else {
            self.replica.post_frame(ValidatorId(from.0), priority, bytes);
        }
    }

    fn handle_link_change(&self, peer: PeerId, is_connected: bool) {
        let peer = ValidatorId(peer.0);
        self.replica.post_input(ConsensusInput::Replica(Input::LinkChanged { peer, is_connected }));
        self.lanes.post_input(dervanta_lanes::Input::LinkChanged { peer, is_connected });
    }
}

#[derive(Clone)]
pub(crate) struct Peers {
    pub network: Network,
    pub metrics: Arc<Metrics>,
    pub extension: Arc<dyn Extension>,
    /// Indexed by [`LinkOwner`].
    persistent_peers: Arc<Mutex<[Vec<PeerId>; 2]>>,
    limits: TrafficLimits,
    meter: Arc<Mutex<TrafficMeter>>,
    /// The origin of the times of `meter`.
    start_time: Instant,
}

impl Peers {
    pub fn new(network: Network, extension: Arc<dyn Extension>, limits: TrafficLimits) -> Self {
        let peers = Self {
            network,
            metrics: Arc::new(Metrics::new()),
            extension,
            persistent_peers: Arc::default(),
            limits,
            meter: Arc::new(Mutex::new(TrafficMeter::new(limits))),
            start_time: Instant::now(),
        };
        let sender = peers.clone();
        (peers.extension)
            .attach_sender(Box::new(move |ids, message| sender.send_message(ids, message)));
        peers
    }

    /// Decodes and counts a frame. It bans `peer` if the frame is malformed or exceeds its rate.
    pub fn decode_frame(
        &self,
        peer: ValidatorId,
        priority: Priority,
        bytes: &[u8],
    ) -> Option<PeerMessage> {
        let now = self.start_time.elapsed();
        let result = PeerMessage::decode(bytes, priority).and_then(|message| {
            self.metrics.record_received(message.get_kind(), bytes.len());
            self.meter.lock().charge_sender(peer, &message, bytes.len(), now).map(|()| message)
        });
        let message = result.map_err(|cause| self.ban_peer(peer, cause)).ok()?;
        if priority == Priority::Bulk && self.meter.lock().is_unsolicited(peer, now) {
            self.record_discard(peer, bytes.len());
        }
        Some(message)
    }

    /// Counts `size_bytes` from `peer` that had no effect, and stops reading from it above its budget.
    pub fn record_discard(&self, peer: ValidatorId, size_bytes: usize) {
        self.metrics.discarded_bytes.inc_by(size_bytes as u64);
        let Some(throttle) =
            self.meter.lock().charge_discard(peer, size_bytes, self.start_time.elapsed())
        else {
            return;
        };
        self.metrics.throttles.inc();
        match throttle {
            Throttle::Pause(duration) => self.network.pause_peer(PeerId(peer.0), duration),
            Throttle::Suspend(duration) => {
                warn!(
                    event = "peer_suspended",
                    peer = peer.0,
                    duration_ms = duration.as_millis() as u64,
                    "suspending a peer whose messages were discarded"
                );
                self.network.ban_peer(PeerId(peer.0), duration);
            }
        }
    }

    /// Sends `message` to each of `recipients` for which it is within the rate of its kind.
    pub fn send_message(&self, recipients: &[ValidatorId], message: &PeerMessage) {
        let Some(message) = self.extension.filter_message(message) else { return };
        let (bytes, kind) = (message.encode(), message.get_kind());
        let peers = if self.extension.obeys_traffic_limits() {
            let now = self.start_time.elapsed();
            to_peer_ids(&self.meter.lock().admit_recipients(recipients, &message, bytes.len(), now))
        } else {
            to_peer_ids(recipients)
        };
        if peers.len() < recipients.len() {
            self.metrics.record_rate_limited(kind, recipients.len() - peers.len());
        }
        self.metrics.record_sent(kind, bytes.len(), peers.len());
        if message.expects_bulk_response() {
            peers.iter().for_each(|&peer| self.network.expect_bulk_messages(peer));
        }
        let lifetime = self.limits.get_lifetime(&message);
        self.network.send_within(&peers, message.get_priority(), bytes, lifetime);
    }

    /// Returns the size of the `Bulk` messages that are queued for `peer`.
    pub fn get_unsent_bulk_bytes(&self, peer: ValidatorId) -> usize {
        self.network.get_queued_bytes(PeerId(peer.0), Priority::Bulk)
    }

    /// Names the current validator set to the transport.
    pub fn set_validators(&self, validators: &[ValidatorId]) {
        self.network.set_validators(to_peer_ids(validators));
    }

    /// Replaces the peers that stay connected for `owner`.
    pub fn set_persistent_peers(&self, owner: LinkOwner, peers: &[ValidatorId]) {
        let mut persistent_peers = self.persistent_peers.lock();
        persistent_peers[owner as usize] = to_peer_ids(peers);
        self.network.set_persistent_peers(persistent_peers.concat());
    }

    /// Returns the current ID of each seed.
    pub fn list_seeds(&self) -> Vec<ValidatorId> {
        self.network.list_seed_ids().into_iter().map(|id| ValidatorId(id.0)).collect()
    }

    pub fn prepare_links(&self, peers: &[ValidatorId]) {
        self.network.prepare_links(&to_peer_ids(peers));
    }

    pub fn ban_peer(&self, peer: ValidatorId, cause: BanCause) {
        log_ban(peer, &cause);
        self.metrics.bans.inc();
        self.network.ban_peer(PeerId(peer.0), BAN_DURATION);
    }

    /// Emulates the partition that the file at `path` describes, for as long as the node runs.
    pub async fn follow_partition_file(self, path: PathBuf) {
        let mut blocked_peers: Vec<ValidatorId> = Vec::new();
        loop {
            let result = read_json_file::<Vec<ValidatorId>>(&path);
            match result.or_else(|error| if path.exists() { Err(error) } else { Ok(Vec::new()) }) {
                Ok(peers) if peers == blocked_peers => {}
                Ok(peers) => {
                    info!(
                        event = "partition_changed",
                        unreachable_count = peers.len(),
                        "the emulated partition changed"
                    );
                    self.network.set_blocked_peers(to_peer_ids(&peers));
                    blocked_peers = peers;
                }
                Err(error) => warn!(error = format!("{error:#}"), "invalid partition file"),
            }
            tokio::time::sleep(PARTITION_POLL_INTERVAL).await;
        }
    }
}
