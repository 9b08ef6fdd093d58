//! Standby terms: short terms of producers that select themselves while scheduled lanes fail.
//!
//! Anybody can disable a scheduled producer, because the state names it in advance. A standby
//! producer is unknown until it reveals its ticket, and has published its entries 4 network delays
//! later. `journal/standby-lanes.md` compares the alternatives.

use std::time::Duration;

use dervanta_crypto::{BlsSignature, Hash};
use dervanta_overlay::BanCause;
use dervanta_types::encoding::hash_value;
use dervanta_types::{Height, TermId, ValidatorId};

use crate::environment::Environment;

/// Mean number of tickets that qualify for each network delay of a height.
const TICKETS_PER_DELAY: f64 = 2.0;
/// Upper bound on the mean number of tickets that qualify at one height.
const MAX_MEAN_TICKET_COUNT: usize = 16;

/// Returns what the producer of the standby term `id` signs with its vote key.
fn compute_ticket_message(env: &Environment, id: TermId) -> Hash {
    hash_value("dervanta/standby-ticket", &(env.chain_id, id))
}

/// Returns the time from the term's start until its producer reveals `ticket`, or `None` if the
/// ticket does not qualify. The times are uniform over the usual duration of a height.
fn compute_ticket_delay(env: &Environment, ticket: &BlsSignature) -> Option<Duration> {
    let hash = hash_value("dervanta/standby-ticket-value", ticket);
    let value = u32::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"));
    let height_duration = env.limits.round_interval + env.limits.delay;
    let ticket_count = (TICKETS_PER_DELAY * height_duration.div_duration_f64(env.limits.delay))
        .min(MAX_MEAN_TICKET_COUNT as f64);
    let odds = (env.tip.topology.get_members().len() as f64 / ticket_count).max(1.0);
    let fraction = odds * f64::from(value) / f64::from(u32::MAX);
    (fraction <= 1.0).then(|| height_duration.mul_f64(fraction))
}

/// Returns whether `ticket` from `peer` opens the standby term `id`, and is new to this node.
pub(crate) fn check_ticket(
    env: &mut Environment,
    peer: ValidatorId,
    id: TermId,
    ticket: &BlsSignature,
) -> bool {
    let Some(producer) = id.get_standby_producer() else { return false };
    let max_distance = (2 * env.limits.delay).div_duration_f64(env.limits.round_interval).ceil();
    // Faulty validators can choose keys whose tickets all qualify at one height.
    let held_ids = env.ticket_times.keys().filter(|held| held.start_height == id.start_height);
    if env.ticket_times.contains_key(&id)
        || id.start_height.0.abs_diff(env.tip.height.0) > max_distance as u64
        || held_ids.count() >= 2 * MAX_MEAN_TICKET_COUNT
        || env.tip.topology.get_region(producer).is_none()
        || compute_ticket_delay(env, ticket).is_none()
    {
        return false;
    }
    let is_valid = env.tip.keys.verify_ticket(producer, &compute_ticket_message(env, id), ticket);
    if !is_valid {
        env.ban_peer(peer, BanCause::InvalidStandbyTicket(id));
    }
    is_valid
}

/// The local validator's ticket for the standby term that starts at the tip.
#[derive(Default)]
pub(crate) struct LocalTicket {
    height: Height,
    /// The ticket and its delay, while it qualifies and is not revealed.
    pending: Option<(BlsSignature, Duration)>,
}

impl LocalTicket {
    /// Returns the ticket once it is due. It is computed only while standby terms are needed.
    pub fn poll_ticket(&mut self, env: &mut Environment) -> Option<(TermId, BlsSignature)> {
        if !env.needs_standby_terms() || env.tip.topology.get_region(env.tip.local_id).is_none() {
            return None;
        }
        let id = TermId::from_standby_producer(env.tip.local_id, env.tip.height);
        if std::mem::replace(&mut self.height, env.tip.height) != env.tip.height {
            let ticket = env.tip.keys.sign_ticket(&compute_ticket_message(env, id));
            self.pending = compute_ticket_delay(env, &ticket).map(|delay| (ticket, delay));
        }
        let tip_time = env.tip_time;
        let (ticket, _) =
            self.pending.take_if(|(_, delay)| env.clock.has_reached(tip_time + *delay))?;
        Some((id, ticket))
    }
}
