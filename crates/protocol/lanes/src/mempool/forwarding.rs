//! Carries entries over the grid to one validator. Each hop verifies what it passes on, so a forged
//! entry proves that its sender is faulty, and never competes for a producer's time.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_overlay::{TokenBucket, is_guest};
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{Entry, Height, TransactionId, ValidatorId};

use super::fair_queue::FairQueue;
use crate::environment::Environment;
use crate::{Action, Content};

/// One relay suffices on a whole grid. An observer and a detour need one more each.
pub(super) const MAX_RELAY_COUNT: u8 = 3;
/// Size at which a message, or a check, takes no further entry.
const MAX_CHUNK_BYTES: usize = 64 * 1024;
const MAX_UNCHECKED_BYTES: usize = 1024 * 1024;
/// The node relays for all validators at the rate of this many lanes, and so it serves all guests.
const RELAY_LANE_COUNT: u32 = 2;

/// Where an entry goes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Route {
    pub target: ValidatorId,
    /// Number of relays that may still pass it on.
    pub relay_count: u8,
    /// Number of next hops, if the target is not connected.
    pub path_count: usize,
}

/// Entries to send, merged into few messages.
#[derive(Default)]
pub(super) struct Outbox {
    /// The chunks of each route, with their sizes.
    chunks: BTreeMap<Route, Vec<(usize, Vec<Entry>)>>,
}

impl Outbox {
    pub fn add_entry(&mut self, route: Route, entry: Entry) {
        let (chunks, entry_bytes) =
            (self.chunks.entry(route).or_default(), get_encoded_size(&entry));
        match chunks.last_mut().filter(|(size_bytes, _)| *size_bytes < MAX_CHUNK_BYTES) {
            Some((size_bytes, entries)) => {
                *size_bytes += entry_bytes;
                entries.push(entry);
            }
            None => chunks.push((entry_bytes, vec![entry])),
        }
    }

    pub fn send_entries(&mut self, env: &mut Environment, check_height: Height) {
        for (route @ Route { target, relay_count, .. }, chunks) in std::mem::take(&mut self.chunks)
        {
            for (_, entries) in chunks {
                let next_hops = choose_next_hops(env, route);
                env.send_message(
                    &next_hops,
                    Vec::new(),
                    Content::Forward { target, relay_count, check_height, entries },
                );
            }
        }
    }
}

fn choose_next_hops(env: &mut Environment, route: Route) -> Vec<ValidatorId> {
    if env.is_reachable(route.target) || route.relay_count == 0 {
        return vec![route.target];
    }
    let mut relays = env.tip.topology.list_relays(env.tip.local_id, route.target);
    relays.retain(|&relay| env.is_reachable(relay));
    let mut next_hops = env.sample_peers(&relays, route.path_count);
    if next_hops.len() < route.path_count && route.relay_count > 1 {
        let detours = list_detours(env, &relays);
        next_hops.extend(env.sample_peers(&detours, route.path_count - next_hops.len()));
    }
    next_hops
}

/// Returns the connected grid peers, mesh peers, sources and fallback relays outside `relays`. Every
/// faulty validator can connect, so other registered peers are returned only if there are none.
fn list_detours(env: &Environment, relays: &[ValidatorId]) -> Vec<ValidatorId> {
    let (neighbours, other_peers): (Vec<_>, Vec<_>) = (env.connected_peers.iter().copied())
        .filter(|&peer| !is_guest(peer) && !relays.contains(&peer))
        .partition(|&peer| {
            env.is_neighbour(peer)
                || env.fallback_relays.peers.contains(&peer)
                || env.tip.topology.shares_grid_line(env.tip.local_id, peer)
        });
    if neighbours.is_empty() { other_peers } else { neighbours }
}

/// Who delivered an entry, and where it goes once it is checked.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub peer: ValidatorId,
    pub route: Route,
    /// The peer's height, if it may know a key that the local state lacks.
    pub later_height: Option<Height>,
}

/// Unchecked entries, whose peers take turns.
#[derive(Default)]
struct IntakeQueue {
    entries: FairQueue<ValidatorId, (Origin, (TransactionId, Entry))>,
    /// Limits the rate of checks.
    bucket: TokenBucket,
}

/// The entries that wait for the host's check.
#[derive(Default)]
pub(super) struct Intake {
    /// From validators, for the local producer or proposer. Only this queue has no rate limit.
    local_queue: IntakeQueue,
    /// From validators, for other targets.
    relay_queue: IntakeQueue,
    guest_queue: IntakeQueue,
    /// The entries of the check in progress, and their origins.
    checked_entries: Arc<Vec<(TransactionId, Entry)>>,
    checked_origins: Vec<Origin>,
    /// Height of the tip at the start of the last check.
    pub check_height: Height,
}

impl Intake {
    pub fn add_entry(
        &mut self,
        env: &Environment,
        origin: Origin,
        id: TransactionId,
        entry: Entry,
    ) {
        let IntakeQueue { entries, .. } = if is_guest(origin.peer) {
            &mut self.guest_queue
        } else if origin.route.target == env.tip.local_id {
            &mut self.local_queue
        } else {
            &mut self.relay_queue
        };
        entries.push_value(origin.peer, 0, entry.get_weight(), (origin, (id, entry)));
        while entries.evict_value(MAX_UNCHECKED_BYTES).is_some() {}
    }

    /// Starts a check, unless one is in progress. Under load, checks thus grow and get cheaper.
    pub fn start_check(&mut self, env: &mut Environment) {
        if !self.checked_origins.is_empty() {
            return;
        }
        let mut entries = Vec::new();
        for (queue, is_limited) in [
            (&mut self.local_queue, false),
            (&mut self.relay_queue, true),
            (&mut self.guest_queue, true),
        ] {
            if !env.clock.has_reached(queue.bucket.get_ready_time(env.limits.delay)) {
                continue;
            }
            let mut total_bytes = 0;
            while total_bytes < MAX_CHUNK_BYTES
                && let Some((weight, (origin, entry))) = queue.entries.pop_value()
            {
                total_bytes += weight;
                self.checked_origins.push(origin);
                entries.push(entry);
            }
            if is_limited && total_bytes > 0 {
                let cost = env.limits.compute_lane_time(total_bytes) / RELAY_LANE_COUNT;
                queue.bucket.charge_cost(cost, env.get_time());
            }
        }
        if !entries.is_empty() {
            self.check_height = env.tip.height;
            self.checked_entries = Arc::new(entries);
            env.actions.push(Action::CheckEntries(self.checked_entries.clone()));
        }
    }

    /// Returns the entries of the check that has ended.
    pub fn finish_check(
        &mut self,
    ) -> impl Iterator<Item = (Origin, (TransactionId, Entry))> + use<> {
        let entries = Arc::unwrap_or_clone(std::mem::take(&mut self.checked_entries));
        std::mem::take(&mut self.checked_origins).into_iter().zip(entries)
    }
}

#[cfg(test)]
mod tests {
    use dervanta_crypto::{BlsSignature, Ed25519Signature, Hash};
    use dervanta_types::{ChainId, LaneSchedule, Parameters, Region};

    use super::*;
    use crate::{ChainTip, LaneKeys, Topology};

    const ROUTE: Route = Route { target: ValidatorId(9999), relay_count: 2, path_count: 2 };

    struct UnusedKeys;

    impl LaneKeys for UnusedKeys {
        fn sign_payload(&self, _: &[u8], _: &Hash) -> Ed25519Signature {
            unreachable!("choose_next_hops signs no payload")
        }

        fn sign_ticket(&self, _message: &Hash) -> BlsSignature {
            unreachable!("choose_next_hops signs no ticket")
        }

        fn verify_ticket(
            &self,
            _producer: ValidatorId,
            _message: &Hash,
            _ticket: &BlsSignature,
        ) -> bool {
            unreachable!("choose_next_hops verifies no ticket")
        }

        fn verify_payload(&self, _: ValidatorId, _: &[u8], _: &Hash, _: &Ed25519Signature) -> bool {
            unreachable!("choose_next_hops verifies no payload")
        }
    }

    /// Returns the environment of position 0 in a grid of 100 by 100. It is connected to 3,000
    /// validators outside its row, column and mesh.
    fn create_environment() -> Environment {
        let members = (0..10_000).map(|id| (ValidatorId(id), Region(0))).collect();
        let tip = ChainTip {
            epoch_randomness: [None; 2],
            has_weights: true,
            height: Height(1),
            timestamp_ms: 0,
            segments: Vec::new(),
            parameters: Parameters::default(),
            local_id: ValidatorId(0),
            slices: dervanta_types::SliceSet::ALL,
            schedule: LaneSchedule::default(),
            topology: Arc::new(Topology::new(members)),
            keys: Arc::new(UnusedKeys),
        };
        let mut env = Environment::new(ChainId([0; 32]), tip, Hash::ZERO);
        let peers = (100..).filter(|id| id % 100 != 0).map(ValidatorId);
        env.connected_peers =
            peers.filter(|peer| !env.mesh_peers.contains(peer)).take(3000).collect();
        env
    }

    #[test]
    fn samples_detours_from_the_grid_and_mesh_despite_3000_other_connections() {
        let mut env = create_environment();
        let mesh_peer =
            *env.mesh_peers.iter().find(|peer| peer.0 > 100 && peer.0 % 100 != 0).unwrap();
        let expected_hops = [ValidatorId(1), ValidatorId(100), mesh_peer];
        env.connected_peers.extend(expected_hops);
        let mut next_hops = choose_next_hops(&mut env, Route { path_count: 3, ..ROUTE });
        next_hops.sort_unstable();
        assert_eq!(next_hops, expected_hops);
    }

    #[test]
    fn samples_detours_from_other_peers_if_no_neighbour_is_connected() {
        assert_eq!(choose_next_hops(&mut create_environment(), ROUTE).len(), ROUTE.path_count);
    }

    #[test]
    fn observer_samples_detours_from_its_sources_despite_3000_other_connections() {
        let mut env = create_environment();
        env.set_tip(ChainTip { local_id: dervanta_overlay::UNREGISTERED_ID, ..env.tip.clone() });
        env.sources = vec![ValidatorId(1), ValidatorId(2)];
        env.connected_peers.extend(&env.sources);
        let mut next_hops = choose_next_hops(&mut env, ROUTE);
        next_hops.sort_unstable();
        assert_eq!(next_hops, env.sources);
    }
}
