//! Admission control: while the lanes are full, a node admits transactions as fast as they take its
//! earlier ones.
//!
//! The *backlog* is what the node holds and no lane covers. It is limited to what the lanes
//! took from the node in a fixed time, which by Little's law bounds the wait at the producers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dervanta_types::{Batch, LANE_COUNT, SPACE_UNIT_BYTES, TransactionId};
use foldhash::HashMap;

use super::coverage::Coverage;
use crate::Action;
use crate::admission_limit::{
    AdmissionLimit, CLASS_COUNT, HeavySenders, LIGHT_CLASS_COUNT, MAX_LIGHT_BYTES, get_class,
};
use crate::environment::Environment;

/// A sender is heavy if fewer senders than this, with its bytes in one period, would fill the lanes.
const MIN_LIGHT_SENDER_COUNT: usize = 16_384;
/// The time that an entry may wait for a lane, in network delays.
const WAIT_DELAY_COUNT: u32 = 5;
/// The part of a limit that the retries of clients may use while the lanes are full, and otherwise.
const SATURATED_RETRY_SHARE: f64 = 0.2;
const RETRY_SHARE: f64 = 0.6;
/// Rates are measured over a round, and at least over this many network delays.
const PERIOD_DELAY_COUNT: u32 = 8;
/// The share of the lanes' capacity from which light senders wait at the producers. A flood of the
/// other size leaves them a half.
const MIN_CROWDED_SHARE: f64 = 0.4;
/// A full backlog prolongs the crowding for this many periods, the longest that an entry counts in
/// it. A few accounts can keep it full, but cannot fill the lanes again.
const MAX_CROWDING_PERIOD_COUNT: u32 = 3;
/// A backlog of more windows than this is limited even if the lanes are not full. A node forwards
/// that much in one round.
const MAX_UNLIMITED_WINDOW_COUNT: usize = 2;
/// Refused retries prolong the limit for this time after an overload, which is twice the default
/// timeout of a send. Any client can cause a refusal, so they must not prolong it forever.
const MAX_RETRY_PROLONGATION: Duration = Duration::from_secs(120);

fn get_period(env: &Environment) -> Duration {
    env.limits.round_interval.max(PERIOD_DELAY_COUNT * env.limits.delay)
}

/// An entry that joined the backlog at `time`.
struct WaitingEntry {
    time: Duration,
    sender_index: u64,
    weight: usize,
}

/// Exponentially weighted measures of the lanes' recent use.
#[derive(Default)]
struct LaneUsage {
    light_bytes: [f64; LIGHT_CLASS_COUNT],
    total_bytes: f64,
    /// The fraction of the time in which the lanes were full.
    saturation: f64,
    update_time: Duration,
    /// For each light class, when it last filled the lanes.
    filling_times: [Option<Duration>; LIGHT_CLASS_COUNT],
    /// For each light class, the time until which it counts as crowded.
    crowding_end_times: [Duration; LIGHT_CLASS_COUNT],
}

impl LaneUsage {
    fn advance_time(&mut self, env: &Environment, is_saturated: bool) {
        let elapsed = env.get_time() - std::mem::replace(&mut self.update_time, env.get_time());
        let decay = (2 * elapsed).div_duration_f64(get_period(env)).min(1.0);
        self.light_bytes = self.light_bytes.map(|weight| weight * (1.0 - decay));
        self.total_bytes *= 1.0 - decay;
        self.saturation += decay * (f64::from(is_saturated) - self.saturation);
        // Short bursts fill the lanes with few bytes, so the light share alone is no evidence.
        for (weight, time) in self.light_bytes.iter().zip(&mut self.filling_times) {
            if weight * self.saturation > MIN_CROWDED_SHARE * self.total_bytes {
                *time = Some(env.get_time());
            }
        }
    }

    /// Returns whether the light `class` has filled the lanes within a period, or has done so
    /// recently and was `is_full` at this node within a period.
    ///
    /// In an overload, a node can see too few full lanes for seconds. The allowances have no common
    /// bound, so a node that restored them then would admit every client that the others refuse.
    fn update_crowding(&mut self, env: &Environment, class: usize, is_full: bool) -> bool {
        let (now, period) = (env.get_time(), get_period(env));
        if let Some(time) = self.filling_times[class] {
            let is_prolonged = is_full && now < time + MAX_CROWDING_PERIOD_COUNT * period;
            let end_time = &mut self.crowding_end_times[class];
            *end_time = (*end_time).max(if is_prolonged { now } else { time } + period);
        }
        now < self.crowding_end_times[class]
    }
}

#[derive(Default)]
pub(super) struct Backlog {
    waiting_entries: HashMap<TransactionId, WaitingEntry>,
    /// The time, class, sender and weight of each entry that reached a lane in the last period.
    served_entries: VecDeque<(Duration, usize, u64, usize)>,
    usage: LaneUsage,
    /// Each sender's bytes in the lanes during the period that lasts until `period_end`.
    lane_bytes: HashMap<u64, usize>,
    period_end: Duration,
    heavy_senders: Arc<HeavySenders>,
    /// A period after the lanes were last full. `None` while they set no limit.
    limit_end: Option<Duration>,
    /// When the lanes were last full, or the backlog too long.
    overload_time: Duration,
    /// Whether admission holds a limit.
    has_admission_limit: bool,
    next_update_time: Duration,
}

impl Backlog {
    /// A limited backlog awaits every batch, because its limit follows the use of all lanes.
    pub fn awaits_every_batch(&self) -> bool {
        self.is_limited() && !self.waiting_entries.is_empty()
    }

    pub fn has_waiting_entry(&self, env: &Environment, batch: &Batch) -> bool {
        let is_waiting = |id| self.waiting_entries.contains_key(id);
        !self.waiting_entries.is_empty()
            && batch.get_entry_ids(&env.chain_id).iter().any(is_waiting)
    }

    /// Prolongs the limit, since without it all the retries that wait at clients would enter at once.
    pub fn record_refused_retry(&mut self, env: &Environment) {
        if let Some(end_time) = &mut self.limit_end
            && env.get_time() < self.overload_time + MAX_RETRY_PROLONGATION
        {
            *end_time = env.get_time() + get_period(env);
        }
    }

    pub fn is_limited(&self) -> bool {
        self.limit_end.is_some()
    }

    pub fn add_entry(
        &mut self,
        time: Duration,
        id: TransactionId,
        sender_index: u64,
        weight: usize,
    ) {
        self.waiting_entries.insert(id, WaitingEntry { time, sender_index, weight });
    }

    /// Records that a lane or a block holds the entry `id`.
    pub fn remove_entry(&mut self, time: Duration, id: &TransactionId) {
        if let Some(WaitingEntry { sender_index, weight, .. }) = self.waiting_entries.remove(id) {
            let class = get_class(&self.heavy_senders, sender_index, weight);
            self.served_entries.push_back((time, class, sender_index, weight));
        }
    }

    /// Removes an entry that no lane has taken, and that must therefore raise no limit.
    pub fn discard_entry(&mut self, id: &TransactionId) {
        self.waiting_entries.remove(id);
    }

    /// Records that a lane holds each entry that `is_covered`.
    pub fn remove_covered_entries(
        &mut self,
        env: &Environment,
        is_covered: impl Fn(&TransactionId) -> bool,
    ) {
        let ids = self.waiting_entries.keys().filter(|id| is_covered(id));
        Vec::from_iter(ids.copied()).iter().for_each(|id| self.remove_entry(env.get_time(), id));
    }

    /// Finds the heavy senders. A flood that is spread over all nodes shows only in the lanes.
    pub fn record_batch(&mut self, env: &Environment, batch: &Batch) {
        if !self.is_limited() {
            return;
        }
        let max_bytes = (LANE_COUNT * env.limits.compute_lane_bytes(get_period(env))
            / MIN_LIGHT_SENDER_COUNT)
            .max(SPACE_UNIT_BYTES as usize);
        for transaction in batch.iter_entries().filter_map(|entry| entry.into_transaction()) {
            let (sender_index, weight) =
                (transaction.body.get_queue_index(), transaction.body.get_weight());
            let class = get_class(&self.heavy_senders, sender_index, weight);
            self.usage.total_bytes += weight as f64;
            if let Some(light_bytes) = self.usage.light_bytes.get_mut(class) {
                *light_bytes += weight as f64;
            }
            let total_bytes = self.lane_bytes.entry(sender_index).or_default();
            if *total_bytes <= max_bytes {
                *total_bytes += weight;
                if *total_bytes > max_bytes {
                    self.mark_heavy(env, sender_index);
                }
            }
        }
    }

    /// Gives admission a new limit, a few times in each network delay.
    pub fn update_limit(&mut self, env: &mut Environment, coverage: &Coverage) {
        let (now, period) = (env.get_time(), get_period(env));
        if now < self.next_update_time {
            return;
        }
        self.next_update_time = now + env.limits.delay / 5;
        while self.served_entries.pop_front_if(|(time, ..)| *time + period < now).is_some() {}
        if now >= self.period_end {
            (self.period_end, self.lane_bytes) = (now + period, HashMap::default());
            Arc::make_mut(&mut self.heavy_senders).retain(|_, end_time| now < *end_time);
            // An entry that no producer takes, such as an unpaid one, must not block others for long.
            self.waiting_entries.retain(|_, entry| now < entry.time + 2 * period);
        }
        let is_saturated = coverage.is_saturated(env);
        self.usage.advance_time(env, is_saturated);
        // One payer's entries share a lane, so they can accumulate while most lanes are idle.
        let waiting_bytes: usize = self.waiting_entries.values().map(|entry| entry.weight).sum();
        if is_saturated || waiting_bytes > MAX_UNLIMITED_WINDOW_COUNT * env.limits.window_bytes {
            (self.limit_end, self.overload_time) = (Some(now + period), now);
        }
        self.limit_end.take_if(|end_time| *end_time <= now);
        let limit = self.is_limited().then(|| self.compute_limit(env, is_saturated));
        if std::mem::replace(&mut self.has_admission_limit, limit.is_some()) || limit.is_some() {
            env.actions.push(Action::SetAdmissionLimit(limit));
        }
    }

    fn compute_limit(&mut self, env: &Environment, is_saturated: bool) -> AdmissionLimit {
        let mut sender_bytes = HashMap::<u64, usize>::default();
        for entry in self.waiting_entries.values() {
            *sender_bytes.entry(entry.sender_index).or_default() += entry.weight;
        }
        for (&sender_index, _) in sender_bytes.iter().filter(|entry| *entry.1 > MAX_LIGHT_BYTES) {
            self.mark_heavy(env, sender_index);
        }

        // A node that has sent nothing gets its part of one lane's round, and at least one entry.
        let member_count = env.tip.topology.get_members().len().max(1);
        let lane_bytes = env.get_capacity_fraction() * env.limits.window_bytes as f64;
        let min_bytes = (lane_bytes as usize / member_count).max(1);
        let factor = (WAIT_DELAY_COUNT * env.limits.delay).div_duration_f64(get_period(env));
        let [mut served_bytes, mut waiting_bytes] = [[0; CLASS_COUNT]; 2];
        let mut served_sender_bytes = HashMap::<u64, usize>::default();
        for &(_, class, sender_index, weight) in &self.served_entries {
            served_bytes[class] += weight;
            if self.heavy_senders.contains_key(&sender_index) {
                *served_sender_bytes.entry(sender_index).or_default() += weight;
                sender_bytes.entry(sender_index).or_default();
            }
        }
        for &WaitingEntry { sender_index, weight, .. } in self.waiting_entries.values() {
            waiting_bytes[get_class(&self.heavy_senders, sender_index, weight)] += weight;
        }
        let max_bytes = served_bytes.map(|bytes| min_bytes + (factor * bytes as f64) as usize);
        let free_bytes: [_; CLASS_COUNT] =
            std::array::from_fn(|class| max_bytes[class].saturating_sub(waiting_bytes[class]));
        let crowded_classes: [_; LIGHT_CLASS_COUNT] = std::array::from_fn(|class| {
            self.usage.update_crowding(env, class, free_bytes[class] == 0)
        });
        self.limit_end = self.limit_end.max(self.usage.crowding_end_times.into_iter().max());
        let retry_share = match env.capacity.has_room(&env.limits, env.get_execution_age()) {
            false => 0.0,
            true if is_saturated => SATURATED_RETRY_SHARE,
            true => RETRY_SHARE,
        };
        let reserved_bytes = max_bytes.map(|bytes| ((1.0 - retry_share) * bytes as f64) as usize);
        // Each request copies the limit. A light sender needs no entry, as its excess makes it heavy.
        sender_bytes.retain(|sender_index, _| self.heavy_senders.contains_key(sender_index));
        let waiting_sender_count = sender_bytes.values().filter(|&&bytes| bytes > 0).count();
        let sender_free_bytes = sender_bytes.into_iter().map(|(sender_index, waiting_bytes)| {
            let served_bytes = *served_sender_bytes.get(&sender_index).unwrap_or(&0);
            let max_bytes = 1 + (factor * served_bytes as f64) as usize;
            (sender_index, max_bytes.saturating_sub(waiting_bytes))
        });
        AdmissionLimit {
            free_bytes,
            reserved_bytes,
            is_for_retries: false,
            heavy_senders: self.heavy_senders.clone(),
            sender_free_bytes: sender_free_bytes.collect(),
            waiting_sender_count,
            has_sender_allowances: crowded_classes.map(|is_crowded| !is_crowded),
            light_sender_bytes: HashMap::default(),
        }
    }

    fn mark_heavy(&mut self, env: &Environment, sender_index: u64) {
        let end_time = env.get_time() + 2 * get_period(env);
        Arc::make_mut(&mut self.heavy_senders).insert(sender_index, end_time);
    }
}
