//! The peers to which the node pushes each lane, within a share of its uplink.

use std::collections::BTreeMap;

use dervanta_overlay::is_guest;
use dervanta_types::{LaneBatchHeader, ValidatorId};

use super::regions::count_duty_copies;
use crate::environment::{Environment, PUSH_FRACTION, UploadClass};

/// Bounds on the lanes that all mesh peers together may subscribe to. The mean need is 8.
const MIN_MESH_SUBSCRIPTION_COUNT: u32 = 1;
const MAX_MESH_SUBSCRIPTION_COUNT: u32 = 28;

pub(super) struct Subscribers {
    /// The lanes of each subscriber, as a bit mask.
    lanes: BTreeMap<ValidatorId, u8>,
    max_mesh_count: u32,
    /// Size of the largest batch since the last block, and in the height before it.
    peak_batch_bytes: [u32; 2],
}

impl Subscribers {
    pub fn new() -> Self {
        Self {
            lanes: BTreeMap::new(),
            max_mesh_count: MAX_MESH_SUBSCRIPTION_COUNT,
            peak_batch_bytes: [0; 2],
        }
    }

    /// Fits the limit to the batch of `header`, and returns the peers that get it.
    pub fn route_batch(&mut self, env: &Environment, header: &LaneBatchHeader) -> Vec<ValidatorId> {
        if header.get_size_bytes() > self.peak_batch_bytes[0] {
            self.peak_batch_bytes[0] = header.get_size_bytes();
            self.update_limit(env);
        }
        let subscribers = self.lanes.iter().filter(|&(peer, lanes)| {
            let class = if env.mesh_peers.contains(peer) {
                UploadClass::MeshPush
            } else {
                UploadClass::OutsideMesh
            };
            lanes & (1 << header.term.get_tree_index()) != 0 && env.may_upload(class)
        });
        subscribers.map(|(&peer, _)| peer).collect()
    }

    /// Returns each subscriber with the bit mask of its lanes.
    pub fn iter_lanes(&self) -> impl Iterator<Item = (ValidatorId, u8)> {
        self.lanes.iter().map(|(&peer, &lanes)| (peer, lanes))
    }

    /// Returns whether the node's duties take all of its upload.
    pub fn is_upload_exhausted(&self) -> bool {
        self.max_mesh_count == MIN_MESH_SUBSCRIPTION_COUNT
    }

    /// Replaces the lanes of `peer`.
    pub fn handle_subscription(&mut self, env: &Environment, peer: ValidatorId, lanes: u8) {
        self.lanes.insert(peer, lanes);
        self.enforce_limit(env, peer);
    }

    pub fn remove_peer(&mut self, peer: ValidatorId) {
        self.lanes.remove(&peer);
    }

    pub fn follow_tip(&mut self, env: &Environment) {
        self.peak_batch_bytes = [0, self.peak_batch_bytes[0]];
        self.update_limit(env);
    }

    /// Fits the mesh's limit to the peak rate of the busiest lane. The mean rate would be too low,
    /// since lanes that have waited for a block all run at their highest rate afterwards.
    fn update_limit(&mut self, env: &Environment) {
        let (interval, [new_bytes, old_bytes]) = (env.limits.batch_interval, self.peak_batch_bytes);
        let lane_bytes =
            env.limits.compute_lane_bytes(interval).min(new_bytes.max(old_bytes) as usize);
        let upload_bytes =
            PUSH_FRACTION * env.get_upload_bytes_per_second() * interval.as_secs_f64();
        self.max_mesh_count = ((upload_bytes / lane_bytes.max(1) as f64) as u32)
            .saturating_sub(count_duty_copies(env))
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
            (false, _) => MAX_MESH_SUBSCRIPTION_COUNT / 2,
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
