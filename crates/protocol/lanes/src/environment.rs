//! What both state machines need: the time, the chain's tip, the links and the queue of actions.

use std::collections::BTreeSet;
use std::time::Duration;

use dervanta_crypto::{Ed25519Signature, Hash, Sampler};
use dervanta_overlay::{BanCause, Clock, is_guest};
use dervanta_types::{ChainId, LANE_BATCH_NAMESPACE, LaneBatchId, ValidatorId};

use crate::limits::Limits;
use crate::{Action, ChainTip, Content, Message, Tip};

pub(crate) struct Environment {
    pub chain_id: ChainId,
    pub tip: ChainTip,
    pub limits: Limits,
    pub clock: Clock,
    pub actions: Vec<Action>,
    pub connected_peers: BTreeSet<ValidatorId>,
    /// Empty outside the validator set.
    pub mesh_peers: BTreeSet<ValidatorId>,
    /// The peers through which a node outside the validator set follows the chain.
    pub sources: Vec<ValidatorId>,
    /// When the host reported `tip`.
    tip_time: Duration,
    sampler: Sampler,
}

impl Environment {
    pub fn new(chain_id: ChainId, tip: ChainTip, seed: Hash) -> Self {
        Self {
            chain_id,
            limits: Limits::new(&tip.parameters),
            mesh_peers: tip.topology.list_mesh_peers(tip.local_id),
            tip,
            clock: Clock::default(),
            actions: Vec::new(),
            connected_peers: BTreeSet::new(),
            sources: Vec::new(),
            tip_time: Duration::ZERO,
            sampler: Sampler::new(seed),
        }
    }

    pub fn set_tip(&mut self, tip: ChainTip) {
        let is_same_topology = std::sync::Arc::ptr_eq(&tip.topology, &self.tip.topology);
        if !is_same_topology || tip.local_id != self.tip.local_id {
            self.mesh_peers = tip.topology.list_mesh_peers(tip.local_id);
        }
        self.limits = Limits::new(&tip.parameters);
        (self.tip, self.tip_time) = (tip, self.get_time());
    }

    /// Returns the time by which the wait for the next block exceeds two slow heights.
    pub fn get_pause_duration(&self) -> Duration {
        let height_duration = self.limits.round_interval + 2 * self.limits.delay;
        self.get_time().saturating_sub(self.tip_time + 2 * height_duration)
    }

    /// Returns the time until the next block can be proposed.
    pub fn get_time_to_round_end(&self) -> Duration {
        let end_ms = self.tip.timestamp_ms.saturating_add(self.tip.parameters.round_interval_ms);
        self.clock.get_time_until(end_ms)
    }

    pub fn get_time(&self) -> Duration {
        self.clock.get_time()
    }

    /// Returns whether `peer` is the local validator or connected to it.
    pub fn is_reachable(&self, peer: ValidatorId) -> bool {
        peer == self.tip.local_id || self.connected_peers.contains(&peer)
    }

    /// Returns whether the node takes batches from `peer` on the strength of its tips.
    pub fn is_neighbour(&self, peer: ValidatorId) -> bool {
        self.mesh_peers.contains(&peer) || self.sources.contains(&peer)
    }

    /// Returns whether the node is a validator, and `peer` is not one of its region.
    pub fn is_remote(&self, peer: ValidatorId) -> bool {
        let topology = &self.tip.topology;
        let region = topology.get_region(self.tip.local_id);
        region.is_some() && region != topology.get_region(peer)
    }

    /// Returns the connected mesh peers and sources.
    pub fn list_neighbours(&self) -> Vec<ValidatorId> {
        let sources = self.sources.iter().filter(|peer| !self.mesh_peers.contains(peer));
        let peers = self.mesh_peers.iter().chain(sources);
        peers.filter(|peer| self.connected_peers.contains(peer)).copied().collect()
    }

    /// Returns up to `count` of `peers`, chosen at random.
    pub fn sample_peers(&mut self, peers: &[ValidatorId], count: usize) -> Vec<ValidatorId> {
        let indices = self.sampler.sample_distinct(peers.len() as u64, count);
        indices.into_iter().map(|index| peers[index as usize]).collect()
    }

    pub fn verify_batch_signature(
        &self,
        producer: ValidatorId,
        id: LaneBatchId,
        signature: &Ed25519Signature,
    ) -> bool {
        let payload = id.compute_payload(&self.chain_id);
        self.tip.keys.verify_payload(producer, LANE_BATCH_NAMESPACE, &payload, signature)
    }

    /// Sends to the connected ones among `recipients`, so no message waits for a dial.
    pub fn send_message(&mut self, recipients: &[ValidatorId], tips: Vec<Tip>, content: Content) {
        let recipients = recipients.iter().filter(|peer| self.connected_peers.contains(peer));
        let recipients: Vec<_> = recipients.copied().collect();
        if !recipients.is_empty() {
            self.actions.push(Action::Send { recipients, message: Message { tips, content } });
        }
    }

    /// Cuts off `peer`. A guest would return with a new key, so only its budget limits it.
    pub fn ban_peer(&mut self, peer: ValidatorId, cause: BanCause) {
        if peer != self.tip.local_id && !is_guest(peer) {
            self.actions.push(Action::BanPeer { peer, cause });
        }
    }
}
