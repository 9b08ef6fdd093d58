//! What each scheduled lane has lately done, over all of its terms.

use std::ops::Range;
use std::time::Duration;

use dervanta_types::{Height, LANE_COUNT, LaneBatchHeader};

use crate::environment::Environment;

/// A lane is stable once it has published for this many network delays without falling silent.
const STABLE_DELAY_COUNT: u32 = 5;
/// Time constant of an average load, in network delays.
const LOAD_DELAY_COUNT: u32 = 4;
/// Once this part of the lanes' load is duplicates, no node prefers its region for the given number of
/// network delays.
const MAX_REGIONAL_DUPLICATE_FRACTION: f64 = 1.0 / 32.0;
const DIVERGENCE_DELAY_COUNT: u32 = 60;

/// A moving average of the part of a lane's rate that some batches use.
#[derive(Clone, Copy, Default)]
struct Load {
    value: f64,
    update_time: Duration,
}

impl Load {
    fn get_value(&self, env: &Environment) -> f64 {
        let period = LOAD_DELAY_COUNT * env.limits.delay;
        self.value * period.div_duration_f64(period + (env.get_time() - self.update_time))
    }

    fn add_weight(&mut self, env: &Environment, weight: usize) {
        let period = LOAD_DELAY_COUNT * env.limits.delay;
        let value =
            self.get_value(env) + env.limits.compute_lane_time(weight).div_duration_f64(period);
        *self = Self { value, update_time: env.get_time() };
    }
}

#[derive(Default)]
struct Lane {
    /// The first and the last arrival of a batch since the lane was last silent.
    active_period: Range<Duration>,
    load: Load,
    /// The entries that another lane had first, also those in the standby terms of the lane's tree.
    duplicate_load: Load,
    /// The check height of its newest batch.
    check_height: Height,
    /// Timestamp of the last block that named it.
    named_timestamp_ms: u64,
}

#[derive(Default)]
pub(super) struct Activity {
    lanes: [Lane; LANE_COUNT],
    /// A height that the producers of most lanes have executed.
    pub check_height: Height,
    /// Until when it is recent that final blocks omitted most lanes.
    omission_end_time: Duration,
    /// Timestamp of the last block that named any term.
    named_timestamp_ms: u64,
    /// Until when it is recent that many copies of entries took different lanes.
    divergence_end_time: Duration,
}

impl Activity {
    /// Records the batch of `header`, of whose weight other lanes hold `duplicate_weight`.
    pub fn record_batch(
        &mut self,
        env: &Environment,
        header: &LaneBatchHeader,
        duplicate_weight: usize,
    ) {
        let lane = &mut self.lanes[usize::from(header.term.get_tree_index())];
        lane.duplicate_load.add_weight(env, duplicate_weight);
        if !header.term.is_standby() {
            lane.load.add_weight(env, header.get_weight() as usize);
            lane.check_height = header.check_height;
            let mut heights = self.lanes.each_ref().map(|lane| lane.check_height);
            heights.sort_unstable();
            self.check_height = heights[LANE_COUNT / 2 - 1];
        }
        let compute_excess = |lane: &Lane| {
            lane.duplicate_load.get_value(env)
                - MAX_REGIONAL_DUPLICATE_FRACTION * lane.load.get_value(env)
        };
        if duplicate_weight > 0 && self.lanes.iter().map(compute_excess).sum::<f64>() > 0.0 {
            self.divergence_end_time = env.get_time() + DIVERGENCE_DELAY_COUNT * env.limits.delay;
        }
    }

    /// Returns whether many copies of entries have lately taken different lanes. All nodes see the
    /// same batches, so they agree on it.
    pub fn have_copies_diverged(&self, env: &Environment) -> bool {
        env.get_time() < self.divergence_end_time
    }

    /// Records that the scheduled `lane` publishes.
    pub fn record_arrival(&mut self, env: &Environment, lane: usize) {
        let was_silent = lane < LANE_COUNT && self.is_silent(env, lane);
        if let Some(Lane { active_period, .. }) = self.lanes.get_mut(lane) {
            let start_time = if was_silent { env.get_time() } else { active_period.start };
            *active_period = start_time..env.get_time();
        }
    }

    /// Counts the scheduled `lane` as publishing, because its producer has a reason to wait.
    pub fn extend_active_period(&mut self, env: &Environment, lane: usize) {
        self.lanes[lane].active_period.end = env.get_time();
    }

    /// Starts the timeouts of every lane, because its producer may only now get its fence.
    pub fn restart_timeouts(&mut self, env: &Environment) {
        for lane in 0..LANE_COUNT {
            self.record_arrival(env, lane);
            self.lanes[lane].named_timestamp_ms = env.tip.timestamp_ms;
        }
        (self.omission_end_time, self.named_timestamp_ms) = (Duration::ZERO, env.tip.timestamp_ms);
    }

    pub fn follow_tip(&mut self, env: &Environment) {
        // A node that has just started has seen no block pass without a term.
        if !env.tip.segments.is_empty() || self.named_timestamp_ms == 0 {
            self.named_timestamp_ms = env.tip.timestamp_ms;
        }
        for segment in &env.tip.segments {
            if let Some(lane) = self.lanes.get_mut(segment.term.lane as usize) {
                lane.named_timestamp_ms = env.tip.timestamp_ms;
            }
        }
        let omitted_lanes = self.lanes.iter().filter(|lane| {
            let age_ms = env.tip.timestamp_ms.saturating_sub(lane.named_timestamp_ms);
            Duration::from_millis(age_ms) >= env.limits.silence_timeout
        });
        if omitted_lanes.count() > LANE_COUNT / 2 {
            self.omission_end_time = env.get_time() + env.limits.get_evidence_duration();
        }
    }

    /// Returns whether final blocks have lately omitted most lanes.
    pub fn have_blocks_omitted_lanes(&self, env: &Environment) -> bool {
        env.get_time() < self.omission_end_time
    }

    /// Returns whether final blocks have named no term for longer than standby terms need to start.
    pub fn have_blocks_omitted_all_terms(&self, env: &Environment) -> bool {
        let age_ms = env.tip.timestamp_ms.saturating_sub(self.named_timestamp_ms);
        self.named_timestamp_ms > 0
            && Duration::from_millis(age_ms) >= env.limits.get_evidence_duration()
    }

    /// Returns whether the scheduled `lane` has stopped publishing.
    pub fn is_silent(&self, env: &Environment, lane: usize) -> bool {
        self.lanes[lane].active_period.end + env.limits.silence_timeout <= env.get_time()
    }

    /// Returns whether `lane` is a scheduled one, and has run for longer than an attacker needs to
    /// disable its producer.
    pub fn is_stable(&self, env: &Environment, lane: usize) -> bool {
        self.lanes.get(lane).is_some_and(|Lane { active_period, .. }| {
            active_period.end - active_period.start >= STABLE_DELAY_COUNT * env.limits.delay
        })
    }

    /// Returns the part of its rate that the scheduled `lane` has lately used.
    pub fn get_load(&self, env: &Environment, lane: usize) -> f64 {
        self.lanes[lane].load.get_value(env)
    }

    /// Returns the part of its rate that `lane` has lately spent on entries that another lane had.
    pub fn get_duplicate_load(&self, env: &Environment, lane: usize) -> f64 {
        self.lanes[lane].duplicate_load.get_value(env)
    }

    /// Returns the capacity that the scheduled lanes leave unused, in multiples of a lane's rate.
    pub fn sum_unused_capacity(&self, env: &Environment) -> f64 {
        let fraction = env.get_capacity_fraction();
        let get_load =
            |lane| if self.is_silent(env, lane) { 0.0 } else { self.get_load(env, lane) };
        (0..LANE_COUNT).map(|lane| (fraction - get_load(lane)).max(0.0)).sum()
    }
}
