//! Collectors and aggregators that select themselves while the primary ones do not answer.
//!
//! An attacker can disable any holder of a role that it can predict. A volunteer is unknown until
//! its offer, and a new set replaces it before an attacker has reacted.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_overlay::Retry;
use dervanta_types::{Height, ValidatorId};

use crate::environment::Environment;
use crate::suspicion::Suspicion;
use crate::{CollectorOffer, Message, Recipients, backoff};

/// Mean number of a group's members whose ticket for one period qualifies. With 30% faulty, one
/// period in 16 has no correct volunteer.
pub(crate) const EXPECTED_COLLECTOR_COUNT: usize = 4;

/// Periods follow the wall clock, on which nodes agree even after restarts during a pause.
pub(crate) fn get_period(env: &Environment) -> u64 {
    env.clock.get_unix_ms() / env.timing.volunteer_period.as_millis() as u64
}

struct HeldOffer {
    period: u64,
    expiry: Duration,
}

/// The offers that a node holds, and the timers of its own.
#[derive(Default)]
pub(crate) struct Volunteers {
    suspicion: Suspicion,
    /// The heights of the groups for which the node has made an offer.
    offered_heights: BTreeSet<Height>,
    /// By the height that selected the group, and by collector.
    collector_offers: BTreeMap<(Height, ValidatorId), HeldOffer>,
    /// By the height that selected the group.
    collector_draws: BTreeMap<Height, Retry>,
    /// The offers in the local row. Those of primary aggregators show that they are running.
    aggregator_expiries: BTreeMap<ValidatorId, Duration>,
    aggregator_draw: Retry,
}

impl Volunteers {
    /// Records since when a share or vote is unanswered, and starts the suspicion at its timeout.
    pub fn record_wait(&mut self, env: &mut Environment, start_time: Option<Duration>) {
        let has_offers = !self.collector_offers.is_empty() || !self.aggregator_expiries.is_empty();
        self.suspicion.record_wait(&mut env.clock, &env.timing, start_time, has_offers);
    }

    pub fn suspects_primaries(&self, env: &Environment) -> bool {
        self.suspicion.is_active(env.clock.get_time())
    }

    /// Returns whether correct nodes may have volunteered. Their timers can be ahead of the local one.
    pub fn expects_volunteers(&self, env: &Environment) -> bool {
        self.suspects_primaries(env)
            || self.suspicion.has_waited(env.clock.get_time(), env.timing.volunteer_period / 2)
    }

    /// Returns whether the node has offered to collect for the group of `group_height`. It does so
    /// beyond the offer's lifetime, since the dials of its senders can take that long.
    pub fn has_offered(&self, group_height: Height) -> bool {
        self.offered_heights.contains(&group_height)
    }

    /// Returns whether the node draws a ticket for the group of `group_height` now.
    pub fn poll_collector_draw(&mut self, env: &mut Environment, group_height: Height) -> bool {
        self.suspects_primaries(env)
            && (self.collector_draws.entry(group_height).or_default())
                .poll_attempt(&mut env.clock, env.timing.volunteer_period)
                .is_some()
            && self.is_period_used(env, get_period(env))
    }

    fn is_period_used(&self, env: &Environment, period: u64) -> bool {
        backoff::has_volunteers(env, self.suspicion.get_wait(env.clock.get_time()), period)
    }

    /// Offers to aggregate the local row. On average one validator does so for each silent primary,
    /// and for every primary while a message is overdue, since a faulty one can send offers too.
    pub fn offer_aggregation(&mut self, env: &mut Environment, aggregators: &Recipients) {
        let (period, primary_ids) = (env.timing.volunteer_period, aggregators.get_primary_ids());
        let other_count = env.count_row_members().saturating_sub(primary_ids.len()) as u64;
        if other_count == 0
            || !self.suspects_primaries(env)
            || self.aggregator_draw.poll_attempt(&mut env.clock, period).is_none()
            || !self.is_period_used(env, get_period(env))
        {
            return;
        }
        let timeout = self.suspicion.get_timeout(&env.timing);
        let is_overdue = self.suspicion.has_waited(env.clock.get_time(), timeout);
        let is_missing =
            |id: &&ValidatorId| is_overdue || !self.aggregator_expiries.contains_key(id);
        let missing_count = primary_ids.iter().filter(is_missing).count() as u64;
        if primary_ids.contains(&env.local_id)
            || env.sampler.sample_below(other_count) < missing_count
        {
            env.send_to_row(Message::AggregatorOffer);
        }
    }

    pub fn add_aggregator(&mut self, env: &Environment, id: ValidatorId) {
        self.aggregator_expiries.insert(id, env.clock.get_time() + env.timing.offer_lifetime);
    }

    /// Returns whether `offer` is for a later period than the held one of its collector.
    pub fn is_offer_new(&self, offer: &CollectorOffer) -> bool {
        let held = self.collector_offers.get(&(offer.group_height, offer.collector));
        held.is_none_or(|held| held.period < offer.period)
    }

    pub fn add_collector(&mut self, env: &Environment, offer: &CollectorOffer) {
        let expiry = env.clock.get_time() + env.timing.offer_lifetime;
        let held = HeldOffer { period: offer.period, expiry };
        self.collector_offers.insert((offer.group_height, offer.collector), held);
        self.offered_heights
            .extend((offer.collector == env.local_id).then_some(offer.group_height));
    }

    /// Drops the expired offers, and the timers of groups that `height` does not need.
    pub fn prune_offers(&mut self, now: Duration, height: Height) {
        self.collector_offers.retain(|_, held| now < held.expiry);
        self.aggregator_expiries.retain(|_, expiry| now < *expiry);
        self.collector_draws.retain(|group_height, _| group_height.get_next() >= height);
        self.offered_heights.retain(|group_height| group_height.get_next() >= height);
    }

    /// Returns the volunteers in the group of `group_height`.
    pub fn list_collectors(&self, env: &Environment, group_height: Height) -> Vec<ValidatorId> {
        let offers = self.collector_offers.iter().filter(|((height, _), held)| {
            *height == group_height && self.is_period_used(env, held.period)
        });
        offers.map(|(&(_, id), _)| id).collect()
    }

    /// Returns the volunteers in the local row. They have no tickets, so they count only during a
    /// suspicion, and faulty ones cannot add to the traffic of a healthy height.
    pub fn list_aggregators(&self, env: &Environment) -> Vec<ValidatorId> {
        self.aggregator_expiries.keys().copied().filter(|_| self.suspects_primaries(env)).collect()
    }
}
