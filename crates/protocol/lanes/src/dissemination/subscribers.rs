//! The peers to which the node pushes each lane, within a share of its uplink.

use std::collections::BTreeMap;

use dervanta_overlay::is_guest;
use dervanta_types::{LANE_COUNT, ValidatorId};

use crate::environment::Environment;

/// Upload for the mesh's subscriptions and for the node's own lane: 56 Mbit/s.
const UPLOAD_BYTES_PER_SECOND: f64 = 7e6;
/// Copies of its lane that a producer sends into eight regions.
const PRODUCER_COPY_COUNT: u32 = 17;
/// Bounds on the lanes that all mesh peers together may subscribe to. The mean need is 8.
const MIN_MESH_SUBSCRIPTION_COUNT: u32 = 4;
const MAX_MESH_SUBSCRIPTION_COUNT: u32 = 28;

pub(super) struct Subscribers {
    /// The lanes of each subscriber, as a bit mask.
    lanes: BTreeMap<ValidatorId, u8>,
    max_mesh_count: u32,
    /// Size of the batches announced since the last block.
    announced_bytes: u64,
}

impl Subscribers {
    pub fn new() -> Self {
        Self {
            lanes: BTreeMap::new(),
            max_mesh_count: MAX_MESH_SUBSCRIPTION_COUNT,
            announced_bytes: 0,
        }
    }

    /// Counts a batch of `size_bytes` toward the lanes' rate, and returns the peers that get it.
    pub fn route_batch(&mut self, lane: u8, size_bytes: u32) -> Vec<ValidatorId> {
        self.announced_bytes += u64::from(size_bytes);
        let subscribers = self.lanes.iter().filter(|&(_, lanes)| lanes & (1 << lane) != 0);
        subscribers.map(|(&peer, _)| peer).collect()
    }

    /// Replaces the lanes of `peer`.
    pub fn handle_subscription(&mut self, env: &Environment, peer: ValidatorId, lanes: u8) {
        self.lanes.insert(peer, lanes);
        self.enforce_limit(env, peer);
    }

    pub fn remove_peer(&mut self, peer: ValidatorId) {
        self.lanes.remove(&peer);
    }

    /// Fits the mesh's limit to the lanes' rate during the last round.
    pub fn follow_tip(&mut self, env: &Environment) {
        let lane_bytes = std::mem::take(&mut self.announced_bytes) / LANE_COUNT as u64;
        let upload_bytes = UPLOAD_BYTES_PER_SECOND * env.limits.round_interval.as_secs_f64();
        let terms = env.tip.schedule.get_terms().iter();
        let own_terms = terms
            .filter(|term| term.producer == env.tip.local_id && env.tip.height < term.end_height);
        self.max_mesh_count = ((upload_bytes / lane_bytes.max(1) as f64) as u32)
            .saturating_sub(PRODUCER_COPY_COUNT * own_terms.count() as u32)
            .clamp(MIN_MESH_SUBSCRIPTION_COUNT, MAX_MESH_SUBSCRIPTION_COUNT);
        if let Some(&peer) = env.mesh_peers.first() {
            self.enforce_limit(env, peer);
        }
    }

    /// While the class of `peer` exceeds its limit, whoever has most lanes loses one; `peer` first.
    fn enforce_limit(&mut self, env: &Environment, peer: ValidatorId) {
        let get_class = |peer| (env.mesh_peers.contains(&peer), is_guest(peer));
        let max_count = match get_class(peer) {
            (true, _) => self.max_mesh_count,
            // Guests have this limit, and so have the registered peers outside the mesh.
            (false, _) => self.max_mesh_count / 2,
        };
        let class = self.lanes.iter_mut().filter(|(id, _)| get_class(**id) == get_class(peer));
        let mut class: Vec<_> = class.collect();
        let count: u32 = class.iter().map(|(_, lanes)| lanes.count_ones()).sum();
        for _ in max_count..count {
            let largest =
                class.iter_mut().max_by_key(|(id, lanes)| (lanes.count_ones(), **id == peer));
            let (_, lanes) = largest.expect("the class exceeds its limit");
            **lanes &= **lanes - 1;
        }
        self.lanes.retain(|_, lanes| *lanes != 0);
    }
}
