//! Gives the restart fences of the scheduled producers to every validator while few lanes run.
//!
//! Only a proposer's batch can carry them then. A node that holds them can propose them at any rank,
//! and builds the same batch as such a proposer, so it needs no download before it votes.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_types::{Entry, Height, LANE_COUNT, TransactionId, ValidatorId, ValidatorOperation};

use super::coverage::Coverage;
use super::forwarding::{Outbox, Route};
use crate::environment::Environment;

/// A producer without a final fence signs another one, so a heartbeat is kept for few blocks.
const RETAINED_HEIGHT_COUNT: u64 = 4;

struct Heartbeat {
    id: TransactionId,
    entry: Entry,
    signed_height: Height,
    check_height: Height,
    /// The mesh peers that it has been sent to. After a start, their links come up one by one.
    recipients: BTreeSet<ValidatorId>,
}

fn has_scheduled_term(env: &Environment, validator: ValidatorId) -> bool {
    env.tip.schedule.get_scheduled_terms().iter().any(|term| term.producer == validator)
}

/// Returns whether fewer than half of the scheduled lanes are live.
pub(super) fn lacks_lanes(env: &Environment, coverage: &Coverage) -> bool {
    let terms = coverage.list_live_terms(env);
    2 * terms.iter().filter(|term| !term.id.is_standby()).count() < LANE_COUNT
}

/// The newest verified heartbeat of each scheduled producer, and of each validator that the next
/// block may make one.
#[derive(Default)]
pub(super) struct ProducerFences {
    heartbeats: BTreeMap<ValidatorId, Heartbeat>,
}

impl ProducerFences {
    /// Keeps `entry` if it is such a heartbeat. `is_ahead` states that its sender may know terms
    /// which the local state lacks. Returns whether the entry is new.
    pub fn add_entry(
        &mut self,
        env: &Environment,
        id: TransactionId,
        entry: &Entry,
        is_ahead: bool,
    ) -> bool {
        let Entry::Validator(transaction) = entry else { return false };
        let (validator, signed_height) =
            (transaction.body.validator, transaction.body.signed_height);
        let is_new = matches!(transaction.body.operation, ValidatorOperation::Heartbeat { .. })
            && (is_ahead || validator == env.tip.local_id || has_scheduled_term(env, validator))
            && self
                .heartbeats
                .get(&validator)
                .is_none_or(|held| held.signed_height < signed_height);
        if is_new {
            let (entry, check_height) = (entry.clone(), env.tip.height);
            let heartbeat =
                Heartbeat { id, entry, signed_height, check_height, recipients: BTreeSet::new() };
            self.heartbeats.insert(validator, heartbeat);
        }
        is_new
    }

    pub fn remove_entries(&mut self, ids: &[TransactionId]) {
        self.heartbeats.retain(|_, held| !ids.contains(&held.id));
    }

    pub fn follow_tip(&mut self, env: &Environment, included_ids: &[TransactionId]) {
        self.heartbeats.retain(|&validator, held| {
            let is_recent = env.tip.height.0 < held.check_height.0 + RETAINED_HEIGHT_COUNT;
            held.entry.get_expiry() > env.tip.height
                && (validator == env.tip.local_id
                    || is_recent && has_scheduled_term(env, validator))
        });
        self.remove_entries(included_ids);
    }

    /// Sends each producer's heartbeat to each mesh peer once, if the node [`lacks_lanes`].
    pub fn relay_entries(&mut self, env: &Environment, coverage: &Coverage, outbox: &mut Outbox) {
        for term in env.tip.schedule.get_scheduled_terms() {
            let Some(held) = self.heartbeats.get_mut(&term.producer) else { continue };
            let peers = env.mesh_peers.intersection(&env.connected_peers);
            let due_peers = Vec::from_iter(peers.filter(|peer| !held.recipients.contains(peer)));
            if due_peers.is_empty() || !lacks_lanes(env, coverage) {
                continue;
            }
            for &target in due_peers {
                held.recipients.insert(target);
                let route = Route { target, relay_count: 0, path_count: 1 };
                outbox.add_entry(route, held.entry.clone());
            }
        }
    }

    /// Returns the producers' heartbeats that no lane covers, ascending by validator.
    pub fn list_entries(&self, env: &Environment, coverage: &Coverage) -> Vec<Entry> {
        let heartbeats = self.heartbeats.iter().filter(|(validator, held)| {
            has_scheduled_term(env, **validator)
                && !coverage.covers_entry(env, &held.id, &held.entry)
        });
        heartbeats.map(|(_, held)| held.entry.clone()).collect()
    }
}
