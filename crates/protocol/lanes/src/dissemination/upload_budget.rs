//! Limits what peers can request, singly and together.

use std::collections::HashMap;

use dervanta_overlay::{RequestBudget, UNREGISTERED_ID, is_guest};
use dervanta_types::{Height, LaneBatchHeader, ValidatorId};

use super::pull::Position;
use crate::environment::{Environment, UploadClass};

/// Least that a request costs in the budget of its peer.
const MIN_REQUEST_BYTES: usize = 2048;
/// One peer gets the rate of this many lanes.
const PEER_LANE_COUNT: u32 = 2;
/// All guests together get the rate of this many lanes, and so do the validators outside the mesh.
const CLASS_LANE_COUNT: u32 = 4;
/// A batch costs this multiple of its size if the same mesh peer has been sent it before.
const REPEAT_COST_FACTOR: usize = 8;
/// A batch is normally served during this many heights.
const SERVED_HEIGHT_COUNT: u64 = 3;

pub(super) struct UploadBudget {
    peer_budget: RequestBudget,
    guest_budget: RequestBudget,
    non_neighbour_budget: RequestBudget,
    /// The height of the last response to each mesh peer with each batch.
    response_heights: HashMap<(ValidatorId, Position), Height>,
}

impl UploadBudget {
    pub fn new(env: &Environment) -> Self {
        let [peer_budget, guest_budget, non_neighbour_budget] =
            [env.limits.delay; 3].map(RequestBudget::new);
        Self { peer_budget, guest_budget, non_neighbour_budget, response_heights: HashMap::new() }
    }

    /// Charges `peer` for `size_bytes`, and returns whether it is within its own budget.
    pub fn charge_peer(&mut self, env: &Environment, peer: ValidatorId, size_bytes: usize) -> bool {
        let cost = env.limits.compute_lane_time(size_bytes.max(MIN_REQUEST_BYTES));
        self.peer_budget.charge_peer(peer, cost / PEER_LANE_COUNT, env.get_time())
    }

    /// Charges for the batch of `header`, and returns whether `peer` may be sent it.
    pub fn charge_response(
        &mut self,
        env: &Environment,
        peer: ValidatorId,
        header: &LaneBatchHeader,
    ) -> bool {
        let size_bytes = header.get_size_bytes() as usize;
        let key = (peer, (header.term, header.sequence));
        let factor = if self.response_heights.contains_key(&key) { REPEAT_COST_FACTOR } else { 1 };
        let is_mesh_peer = env.mesh_peers.contains(&peer);
        let class = if is_mesh_peer { UploadClass::MeshResponse } else { UploadClass::OutsideMesh };
        if !env.may_upload(class) || !self.charge_peer(env, peer, factor * size_bytes) {
            return false;
        }
        if is_mesh_peer {
            self.response_heights.insert(key, env.tip.height);
            return true;
        }
        let budget =
            if is_guest(peer) { &mut self.guest_budget } else { &mut self.non_neighbour_budget };
        let cost = env.limits.compute_lane_time(size_bytes) / CLASS_LANE_COUNT;
        budget.charge_peer(UNREGISTERED_ID, cost, env.get_time())
    }

    pub fn follow_tip(&mut self, env: &Environment) {
        self.response_heights.retain(|_, height| env.tip.height.0 < height.0 + SERVED_HEIGHT_COUNT);
    }

    /// Forgets a guest, whose ID is never used again.
    pub fn remove_peer(&mut self, peer: ValidatorId) {
        if is_guest(peer) {
            self.peer_budget.remove_peer(peer);
        }
    }
}
