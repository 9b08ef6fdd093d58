//! Carries entries over the grid to one validator. Each hop verifies what it passes on, so a forged
//! entry proves that its sender is faulty, and never competes for a producer's time.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_overlay::{FIRST_GUEST_ID, is_guest};
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{Entry, TransactionId, ValidatorId};

use super::fair_queue::FairQueue;
use crate::environment::Environment;
use crate::{Action, Content};

/// One relay suffices on a whole grid. An observer and a detour need one more each.
pub(super) const MAX_RELAY_COUNT: u8 = 3;
/// Size at which a message, or a check, takes no further entry.
const MAX_CHUNK_BYTES: usize = 64 * 1024;
const MAX_UNCHECKED_BYTES: usize = 1024 * 1024;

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

    pub fn send_entries(&mut self, env: &mut Environment) {
        for (route @ Route { target, relay_count, .. }, chunks) in std::mem::take(&mut self.chunks)
        {
            for (_, entries) in chunks {
                let next_hops = choose_next_hops(env, route);
                env.send_message(
                    &next_hops,
                    Vec::new(),
                    Content::Forward { target, relay_count, entries },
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
        let peers = env.connected_peers.iter().copied();
        let detours: Vec<_> =
            peers.filter(|&peer| !is_guest(peer) && !relays.contains(&peer)).collect();
        next_hops.extend(env.sample_peers(&detours, route.path_count - next_hops.len()));
    }
    next_hops
}

/// Who delivered an entry, and where it goes once it is checked.
#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub peer: ValidatorId,
    pub route: Route,
}

/// The entries that wait for the host's check. Peers take turns, and all guests share one turn.
#[derive(Default)]
pub(super) struct Intake {
    queue: FairQueue<ValidatorId, (Origin, (TransactionId, Entry))>,
    /// The entries of the check in progress, and their origins.
    checked_entries: Arc<Vec<(TransactionId, Entry)>>,
    checked_origins: Vec<Origin>,
}

impl Intake {
    pub fn add_entry(&mut self, origin: Origin, id: TransactionId, entry: Entry) {
        let party = origin.peer.min(FIRST_GUEST_ID);
        self.queue.push_value(party, 0, get_encoded_size(&entry), (origin, (id, entry)));
        while self.queue.evict_value(MAX_UNCHECKED_BYTES).is_some() {}
    }

    /// Starts a check, unless one is in progress. Under load, checks thus grow and get cheaper.
    pub fn start_check(&mut self, env: &mut Environment) {
        if !self.checked_origins.is_empty() || self.queue.get_size_bytes() == 0 {
            return;
        }
        let (mut entries, mut total_bytes) = (Vec::new(), 0);
        while total_bytes < MAX_CHUNK_BYTES
            && let Some((size_bytes, (origin, entry))) = self.queue.pop_value()
        {
            total_bytes += size_bytes;
            self.checked_origins.push(origin);
            entries.push(entry);
        }
        self.checked_entries = Arc::new(entries);
        env.actions.push(Action::CheckEntries(self.checked_entries.clone()));
    }

    /// Returns the entries of the check that has ended.
    pub fn finish_check(
        &mut self,
    ) -> impl Iterator<Item = (Origin, (TransactionId, Entry))> + use<> {
        let entries = Arc::unwrap_or_clone(std::mem::take(&mut self.checked_entries));
        std::mem::take(&mut self.checked_origins).into_iter().zip(entries)
    }
}
