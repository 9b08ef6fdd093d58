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
use crate::admission_limit::{AdmissionLimit, CLASS_COUNT, HeavySenders, get_class};
use crate::environment::Environment;

/// A sender is *heavy* with more than this in one node's backlog.
const MAX_LIGHT_BYTES: usize = 4096;
/// It is also heavy if fewer senders than this, with its bytes in one period, would fill the lanes.
const MIN_LIGHT_SENDER_COUNT: usize = 16_384;
/// The time that an entry may wait for a lane, in network delays.
const WAIT_DELAY_COUNT: u32 = 5;
/// Rates are measured over a round, and at least over this many network delays.
const PERIOD_DELAY_COUNT: u32 = 8;

fn get_period(env: &Environment) -> Duration {
    env.limits.round_interval.max(PERIOD_DELAY_COUNT * env.limits.delay)
}

/// An entry that joined the backlog at `time`.
struct WaitingEntry {
    time: Duration,
    sender_index: u32,
    size_bytes: usize,
}

#[derive(Default)]
pub(super) struct Backlog {
    waiting_entries: HashMap<TransactionId, WaitingEntry>,
    /// The time, class and size of each entry that reached a lane in the last period, oldest first.
    served_entries: VecDeque<(Duration, usize, usize)>,
    /// Each sender's bytes in the lanes during the period that lasts until `period_end`.
    lane_bytes: HashMap<u32, usize>,
    period_end: Duration,
    heavy_senders: Arc<HeavySenders>,
    /// A period after the lanes were last full. `None` while admission has no limit.
    limit_end: Option<Duration>,
    next_update_time: Duration,
}

impl Backlog {
    pub fn is_empty(&self) -> bool {
        self.waiting_entries.is_empty()
    }

    pub fn is_limited(&self) -> bool {
        self.limit_end.is_some()
    }

    pub fn add_entry(
        &mut self,
        time: Duration,
        id: TransactionId,
        sender_index: u32,
        size_bytes: usize,
    ) {
        self.waiting_entries.insert(id, WaitingEntry { time, sender_index, size_bytes });
    }

    /// Records that a lane or a block holds the entry `id`.
    pub fn remove_entry(&mut self, time: Duration, id: &TransactionId) {
        if let Some(WaitingEntry { sender_index, size_bytes, .. }) = self.waiting_entries.remove(id)
        {
            let class = get_class(&self.heavy_senders, sender_index, size_bytes);
            self.served_entries.push_back((time, class, size_bytes));
        }
    }

    /// Removes the entries that a new block has brought within the window of their lane.
    pub fn remove_covered_entries(&mut self, env: &Environment, coverage: &Coverage) {
        let ids = self.waiting_entries.keys().filter(|id| coverage.covers_entry(env, id));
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
            let sender_index = transaction.body.get_payer().0;
            let total_bytes = self.lane_bytes.entry(sender_index).or_default();
            if *total_bytes <= max_bytes {
                *total_bytes += transaction.body.get_signed_size();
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
        if coverage.is_saturated(env) {
            self.limit_end = Some(now + period);
        }
        if self.is_limited() {
            self.limit_end.take_if(|end_time| *end_time <= now);
            let limit = self.is_limited().then(|| self.compute_limit(env));
            env.actions.push(Action::SetAdmissionLimit(limit));
        }
    }

    fn compute_limit(&mut self, env: &Environment) -> AdmissionLimit {
        let mut sender_bytes = HashMap::<u32, usize>::default();
        for entry in self.waiting_entries.values() {
            *sender_bytes.entry(entry.sender_index).or_default() += entry.size_bytes;
        }
        sender_bytes.retain(|_, size_bytes| *size_bytes > MAX_LIGHT_BYTES);
        sender_bytes.into_keys().for_each(|sender_index| self.mark_heavy(env, sender_index));

        // A node that has sent nothing gets its part of an eighth of a block.
        let member_count = env.tip.topology.get_members().len().max(1);
        let min_bytes = (env.limits.window_bytes / member_count).max(MAX_LIGHT_BYTES);
        let factor = (WAIT_DELAY_COUNT * env.limits.delay).div_duration_f64(get_period(env));
        let [mut served_bytes, mut waiting_bytes] = [[0; CLASS_COUNT]; 2];
        for &(_, class, size_bytes) in &self.served_entries {
            served_bytes[class] += size_bytes;
        }
        for &WaitingEntry { sender_index, size_bytes, .. } in self.waiting_entries.values() {
            waiting_bytes[get_class(&self.heavy_senders, sender_index, size_bytes)] += size_bytes;
        }
        let free_bytes = std::array::from_fn(|class| {
            let max_bytes = min_bytes + (factor * served_bytes[class] as f64) as usize;
            max_bytes.saturating_sub(waiting_bytes[class])
        });
        AdmissionLimit { free_bytes, heavy_senders: self.heavy_senders.clone() }
    }

    fn mark_heavy(&mut self, env: &Environment, sender_index: u32) {
        let end_time = env.get_time() + 2 * get_period(env);
        Arc::make_mut(&mut self.heavy_senders).insert(sender_index, end_time);
    }
}
