//! Sends typed messages to validators over the transport.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use dervanta_network::{Network, PeerId};
use dervanta_types::ValidatorId;
use tracing::{info, warn};

use crate::extension::Extension;
use crate::metrics::Metrics;
use crate::wire::PeerMessage;

const PARTITION_POLL_INTERVAL: Duration = Duration::from_millis(200);

fn to_peer_ids(validators: &[ValidatorId]) -> Vec<PeerId> {
    validators.iter().map(|validator| PeerId(validator.0)).collect()
}

#[derive(Clone)]
pub(crate) struct Peers {
    pub network: Network,
    pub metrics: Arc<Metrics>,
    pub extension: Arc<dyn Extension>,
}

impl Peers {
    pub fn send_message(&self, recipients: &[ValidatorId], message: &PeerMessage) {
        let Some(message) = self.extension.filter_message(message) else { return };
        let bytes = message.encode();
        self.metrics.record_sent(message.get_kind(), bytes.len(), recipients.len());
        for recipient in recipients {
            if message.expects_bulk_response() {
                self.network.expect_bulk_messages(PeerId(recipient.0));
            }
            self.network.send(PeerId(recipient.0), message.get_priority(), bytes.clone());
        }
    }

    pub fn set_neighbours(&self, neighbours: &[ValidatorId]) {
        self.network.set_persistent_peers(to_peer_ids(neighbours));
    }

    /// Returns the current ID of each seed.
    pub fn list_seeds(&self) -> Vec<ValidatorId> {
        self.network.list_seed_ids().into_iter().map(|id| ValidatorId(id.0)).collect()
    }

    pub fn prepare_links(&self, peers: &[ValidatorId]) {
        self.network.prepare_links(&to_peer_ids(peers));
    }

    pub fn ban_peer(&self, peer: ValidatorId, duration: Duration, cause: &str) {
        warn!(peer = peer.0, cause, "banning a peer");
        self.metrics.bans.inc();
        self.network.ban_peer(PeerId(peer.0), duration);
    }

    /// Emulates the partition that the file at `path` describes, for as long as the node runs.
    pub async fn follow_partition_file(self, path: PathBuf) {
        let mut blocked_peers: Vec<ValidatorId> = Vec::new();
        loop {
            let text = std::fs::read(&path).unwrap_or_else(|_| b"[]".to_vec());
            match serde_json::from_slice::<Vec<ValidatorId>>(&text) {
                Ok(peers) if peers == blocked_peers => {}
                Ok(peers) => {
                    info!(unreachable_count = peers.len(), "the emulated partition changed");
                    self.network.set_blocked_peers(to_peer_ids(&peers));
                    blocked_peers = peers;
                }
                Err(error) => warn!(path = %path.display(), %error, "invalid partition file"),
            }
            tokio::time::sleep(PARTITION_POLL_INTERVAL).await;
        }
    }
}
