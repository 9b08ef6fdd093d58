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

use crate::environment::{Environment, get_next_epoch};
use crate::limits::Limits;

/// A height that outlasts its round by this many network delays has no further tickets.
const MAX_OVERRUN_DELAY_COUNT: u32 = 8;
/// Bounds the terms that start at one height.
const MAX_HEIGHT_TICKET_COUNT: usize = 48;

/// Returns what the producer of the standby term `id` signs with its vote key, unless the randomness
/// of its epoch is unknown. That follows the key's registration, so no choice of a key wins tickets.
fn compute_ticket_message(env: &Environment, id: TermId) -> Option<Hash> {
    let randomness = env.epoch_randomness.get(&get_next_epoch(&env.tip, id.start_height))?;
    Some(hash_value("dervanta/standby-ticket", &(env.chain_id, id, randomness)))
}

/// Returns the time from the term's start until its producer reveals `ticket`, unless the next
/// block is final by then. The result is `None` if the ticket does not qualify.
fn compute_ticket_delay(env: &Environment, ticket: &BlsSignature) -> Option<Duration> {
    let Limits { round_interval, delay, ticket_interval, .. } = env.limits;
    let hash = hash_value("dervanta/standby-ticket-value", ticket);
    let value = u32::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"));
    let height_duration = round_interval + delay;
    let range = height_duration.max(ticket_interval * env.tip.topology.get_members().len() as u32);
    Some(range.mul_f64(f64::from(value) / f64::from(u32::MAX)))
        .filter(|&ticket_delay| ticket_delay <= round_interval + MAX_OVERRUN_DELAY_COUNT * delay)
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
    // Faulty validators must not use the tickets for which the height was too short.
    let height_duration = if id.start_height < env.tip.height {
        env.parent_duration
    } else {
        env.get_time() - env.tip_time
    };
    // A node that executes blocks faster than they are made has not seen how long their heights took.
    let is_catching_up =
        !env.parent_duration.is_zero() && env.parent_duration < env.limits.round_interval / 2;
    let max_delay = if is_catching_up {
        Duration::MAX
    } else {
        height_duration.max(env.limits.round_interval) + env.limits.delay
    };
    let held_ids = env.ticket_times.keys().filter(|held| held.start_height == id.start_height);
    if env.ticket_times.contains_key(&id)
        || id.start_height.0.abs_diff(env.tip.height.0) > max_distance as u64
        || held_ids.count() >= MAX_HEIGHT_TICKET_COUNT
        || env.tip.topology.get_region(producer).is_none()
        || compute_ticket_delay(env, ticket).is_none_or(|delay| delay > max_delay)
    {
        return false;
    }
    let Some(message) = compute_ticket_message(env, id) else { return false };
    let is_valid = env.tip.keys.verify_ticket(producer, &message, ticket);
    if !is_valid {
        env.ban_peer(peer, BanCause::InvalidStandbyTicket(id));
    }
    is_valid
}

/// The evidence that the scheduled lanes fail.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LaneFailure {
    /// The node has observed it, which its own slowness could explain.
    Observed,
    /// Final blocks show it too.
    Final,
}

/// The local validator's ticket for the standby term that starts at the tip.
#[derive(Default)]
pub(crate) struct LocalTicket {
    height: Height,
    /// The ticket and its delay, while it qualifies and is not revealed.
    pending: Option<(BlsSignature, Duration)>,
}

impl LocalTicket {
    /// Returns the ticket once it is due and `confirm_evidence` holds. That is first called half a
    /// network delay earlier, so that it can ask peers.
    pub fn poll_ticket(
        &mut self,
        env: &mut Environment,
        confirm_evidence: impl FnOnce(&mut Environment) -> bool,
    ) -> Option<(TermId, BlsSignature)> {
        env.tip.topology.get_region(env.tip.local_id)?;
        let id = TermId::from_standby_producer(env.tip.local_id, env.tip.height);
        if std::mem::replace(&mut self.height, env.tip.height) != env.tip.height {
            let message =
                compute_ticket_message(env, id).expect("the tip has its epoch's randomness");
            let ticket = env.tip.keys.sign_ticket(&message);
            self.pending = compute_ticket_delay(env, &ticket).map(|delay| (ticket, delay));
        }
        let due_time = env.tip_time + self.pending?.1;
        let is_due = env.clock.has_reached(due_time.saturating_sub(env.limits.delay / 2))
            && confirm_evidence(env)
            && env.clock.has_reached(due_time);
        Some((id, self.pending.take_if(|_| is_due)?.0))
    }
}
