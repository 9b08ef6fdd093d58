//! The part of a lane's rate that a quorum can receive, verify and execute.
//!
//! Heights end at the pace of a quorum, so every node measures it. A faulty proposer can make a height
//! slow too, but cannot keep a node busy without sending it work. A slow height thus lowers the rate
//! freely only at a node that was busy. `journal/lane-capacity.md` compares the alternatives.

use std::collections::VecDeque;
use std::time::Duration;

use dervanta_types::{LANE_COUNT, LaneSegment};

use crate::limits::Limits;

/// The lanes' recent throughput is the highest of this many heights, so one failed view lowers nothing.
const SAMPLE_COUNT: usize = 3;
/// A node is *busy* in a height if one of its resources is in use for this part of it.
const MIN_BUSY_FRACTION: f64 = 1.0 / 3.0;
/// Verification and execution together count for at most this multiple of the verification.
const MAX_COMPUTATION_RATIO: u32 = 4;
/// A slow height leaves this part of the recent throughput, so that the backlog shrinks.
const DECREASE_FACTOR: f64 = 7.0 / 8.0;
/// The growth after a timely height, at a node that was busy all the time and at an idle one.
const MIN_INCREASE_FACTOR: f64 = 9.0 / 8.0;
const MAX_INCREASE_FACTOR: f64 = 2.0;
/// Faulty proposers can make two of three heights overdue, so that leaves room for the recent load.
const OVERDUE_LOAD_FACTOR: f64 = 5.0 / 4.0;
/// While a block is overdue, each lane may carry this much more, since half of them may be cut off.
const PAUSE_LOAD_FACTOR: f64 = 2.0;
/// A lane carries at most this many times as much as most others, while those have a backlog.
const MAX_LOAD_RATIO: f64 = 4.0;
/// A producer's estimate may be this many times as high as that of a node which verifies its batches.
const MAX_ESTIMATE_RATIO: f64 = 2.0;
/// A busy node has room for retries if it executes a block within this part of a slow height.
const MAX_SPARE_AGE_FRACTION: f64 = 0.5;
/// The lowest rate, and the lowest that heights cause in which the node is not busy.
const MIN_FRACTION: f64 = 1.0 / 256.0;
const MIN_IDLE_FRACTION: f64 = 1.0 / 16.0;

struct Sample {
    /// The part of its rate that the block took from each lane in use.
    throughput: f64,
    busy_fraction: f64,
    is_overdue: bool,
}

/// The resources that are in use between two polls.
#[derive(Clone, Copy, Default)]
pub(crate) struct Usage {
    /// Whether a verification of batches is in progress.
    pub is_verifying: bool,
    /// Whether the execution of a block is in progress, which includes its waits for the disk.
    pub is_executing: bool,
    /// Whether the upload budget is used up.
    pub is_uploading: bool,
}

/// The time for which each resource was in use during the current height.
#[derive(Default)]
struct BusyDurations {
    verification: Duration,
    /// Verification or execution.
    computation: Duration,
    upload: Duration,
    /// For each scheduled lane, the longest wait for batches that a proposal named, and that then arrived.
    downloads: [Duration; LANE_COUNT],
}

impl BusyDurations {
    fn get_longest(&self) -> Duration {
        // A faulty producer can delay its own batches, so the wait must affect most lanes.
        let mut downloads = self.downloads;
        downloads.sort_unstable();
        // A load of entries takes both, and a stalled disk delays only the execution.
        let computation = self.computation.min(MAX_COMPUTATION_RATIO * self.verification);
        computation.max(self.upload).max(downloads[LANE_COUNT / 2 - 1])
    }
}

pub(crate) struct Capacity {
    fraction: f64,
    /// Whether the rate is what a quorum was measured to process, so that it also limits the backlog.
    is_measured: bool,
    samples: VecDeque<Sample>,
    /// When the previous block was executed, if the node has executed one.
    start_time: Option<Duration>,
    busy_durations: BusyDurations,
    usage: (Usage, Duration),
}

impl Capacity {
    pub fn new() -> Self {
        let (samples, start_time, busy_durations, usage) = Default::default();
        Self { fraction: 1.0, is_measured: false, samples, start_time, busy_durations, usage }
    }

    /// Records that `usage` applies from `now`.
    pub fn record_usage(&mut self, now: Duration, usage: Usage) {
        let (previous_usage, time) = std::mem::replace(&mut self.usage, (usage, now));
        let Usage { is_verifying, is_executing, is_uploading } = previous_usage;
        self.busy_durations.verification += (now - time) * u32::from(is_verifying);
        self.busy_durations.computation += (now - time) * u32::from(is_verifying || is_executing);
        self.busy_durations.upload += (now - time) * u32::from(is_uploading);
    }

    /// Records that the batches of a proposal's `segment` have arrived `duration` after the proposal.
    pub fn record_download(&mut self, segment: &LaneSegment, duration: Duration) {
        if let Some(longest) = self.busy_durations.downloads.get_mut(segment.term.lane as usize) {
            *longest = duration.max(*longest);
        }
    }

    /// Adjusts the rate after the execution of a block with `segments`. `chain_duration` is the longer
    /// of the block's age and the time between its timestamp and its parent's. If the block
    /// `omits_old_batches`, its group is behind, even if the node is not.
    pub fn record_block(
        &mut self,
        limits: &Limits,
        now: Duration,
        segments: &[LaneSegment],
        chain_duration: Duration,
        omits_old_batches: bool,
    ) {
        self.record_usage(now, self.usage.0);
        let busy_duration = std::mem::take(&mut self.busy_durations).get_longest();
        let Some(elapsed) = self.start_time.replace(now).map(|time| now - time) else { return };
        let busy_fraction = busy_duration.div_duration_f64(elapsed.max(limits.round_interval));
        // A larger block delays its own execution even if it ends within the round, and a timestamp
        // can be wrong. So neither duration suffices.
        let (duration, is_busy) = (elapsed.min(chain_duration), busy_fraction > MIN_BUSY_FRACTION);
        let is_overdue = duration > limits.overdue_height_duration;
        let lane_time = limits.compute_lane_time(compute_lane_weight(segments));
        let throughput = lane_time.div_duration_f64(duration.max(limits.round_interval));
        self.samples.truncate(SAMPLE_COUNT - 1);
        let busy_fraction = if omits_old_batches { 1.0 } else { busy_fraction };
        self.samples.push_front(Sample { throughput, busy_fraction, is_overdue });

        // Lanes that carry less than their lowest rate are not what keeps the node busy.
        let is_busy = is_busy && self.get_throughput() > MIN_FRACTION;
        let is_slow = duration > limits.slow_height_duration;
        let overdue_count = self.samples.iter().filter(|sample| sample.is_overdue).count();
        let get_idle_limit = |factor: f64| (factor * self.get_throughput()).max(MIN_IDLE_FRACTION);
        let (fraction, is_measured) = match (is_slow, is_busy, overdue_count) {
            (true, true, _) => (self.fraction.min(DECREASE_FACTOR * self.get_throughput()), true),
            (true, false, _) if omits_old_batches || overdue_count == SAMPLE_COUNT => {
                (self.fraction.min(get_idle_limit(DECREASE_FACTOR)), true)
            }
            (true, false, 2) => {
                (self.fraction.min(get_idle_limit(OVERDUE_LOAD_FACTOR)), self.is_measured)
            }
            (true, false, _) => (MIN_INCREASE_FACTOR * self.fraction, self.is_measured),
            (false, ..) => {
                // A small block between large ones shows no room.
                let fractions = self.samples.iter().map(|sample| sample.busy_fraction);
                let max_fraction = fractions.fold(0.0, f64::max);
                let factor =
                    max_fraction.sqrt().recip().clamp(MIN_INCREASE_FACTOR, MAX_INCREASE_FACTOR);
                // An excess shows only after a slow height's time, however short the heights are.
                let exponent = duration.div_duration_f64(limits.slow_height_duration);
                let factor =
                    if max_fraction > MIN_BUSY_FRACTION { factor.powf(exponent) } else { factor };
                (factor * self.fraction, self.is_measured)
            }
        };
        self.fraction = fraction.clamp(MIN_FRACTION, 1.0);
        self.is_measured = is_measured && self.is_limited();
    }

    /// Returns whether more load would probably not make a height slow. `block_age` is that of the
    /// newest block at its execution.
    pub fn has_room(&self, limits: &Limits, block_age: Duration) -> bool {
        block_age < limits.slow_height_duration.mul_f64(MAX_SPARE_AGE_FRACTION)
            || self.samples.front().is_none_or(|sample| sample.busy_fraction <= MIN_BUSY_FRACTION)
    }

    /// Returns whether recent heights have lowered the rate.
    pub fn is_limited(&self) -> bool {
        self.fraction < 1.0
    }

    /// Returns the part of its rate that each lane may use at `now`. While a block is overdue, the
    /// lanes go on with their recent load, and a burst waits.
    pub fn get_fraction(&self, limits: &Limits, now: Duration) -> f64 {
        if self.start_time.is_none_or(|time| now < time + limits.overdue_height_duration) {
            return self.fraction;
        }
        self.fraction.min((PAUSE_LOAD_FACTOR * self.get_throughput()).max(MIN_IDLE_FRACTION))
    }

    /// Returns [`Self::get_fraction`] for a producer with `pending_bytes` outside final blocks, which
    /// are meant for the block in progress and the next. It is lowest if the producer `is_behind`,
    /// and while the height in progress is already slow and busy.
    ///
    /// Most lanes may have a backlog at `full_lane_load`. Their producers are a sample of the validators,
    /// so a faster one must not take over their whole excess.
    pub fn get_producer_fraction(
        &self,
        limits: &Limits,
        now: Duration,
        pending_bytes: usize,
        is_behind: bool,
        full_lane_load: Option<f64>,
    ) -> f64 {
        let max_bytes = limits.compute_lane_bytes(2 * limits.slow_height_duration) as f64;
        let is_full = self.is_measured && pending_bytes as f64 > self.fraction * max_bytes;
        let elapsed = self.start_time.map_or(Duration::ZERO, |time| now - time);
        let is_overloaded = elapsed > limits.slow_height_duration
            && self.busy_durations.get_longest() > elapsed.mul_f64(MIN_BUSY_FRACTION);
        if is_behind || is_full || is_overloaded {
            return MIN_FRACTION;
        }
        let max_fraction = full_lane_load.map_or(1.0, |load| {
            (MAX_LOAD_RATIO * load).max(self.compute_min_lane_fraction(limits, elapsed))
        });
        self.get_fraction(limits, now).min(max_fraction)
    }

    /// Returns the rate below which the backlogs of other lanes do not hold a producer, `elapsed` into
    /// a height. Faulty producers can state any backlog, so the node's own evidence determines it.
    fn compute_min_lane_fraction(&self, limits: &Limits, elapsed: Duration) -> f64 {
        if self.is_limited() || elapsed > limits.slow_height_duration {
            return MIN_IDLE_FRACTION;
        }
        let busy_fraction =
            self.busy_durations.get_longest().div_duration_f64(elapsed.max(limits.round_interval));
        let previous_fraction = self.samples.front().map_or(0.0, |sample| sample.busy_fraction);
        if busy_fraction.max(previous_fraction) <= MIN_BUSY_FRACTION {
            return 1.0;
        }
        (MIN_INCREASE_FACTOR * self.get_throughput()).max(MIN_IDLE_FRACTION)
    }

    /// Returns more than a correct producer has outside final blocks, if the rate is measured.
    pub fn compute_max_pending_weight(&self, limits: &Limits) -> Option<usize> {
        let max_bytes = limits.compute_lane_bytes(2 * limits.slow_height_duration) as f64;
        let fraction = MAX_ESTIMATE_RATIO * self.fraction.max(MIN_IDLE_FRACTION);
        self.is_measured.then_some((fraction * max_bytes) as usize)
    }

    fn get_throughput(&self) -> f64 {
        self.samples.iter().map(|sample| sample.throughput).fold(0.0, f64::max)
    }
}

/// Returns the weight of `segments` for each lane in use. Standby terms count as one lane in each tree.
fn compute_lane_weight(segments: &[LaneSegment]) -> usize {
    let mut weights = [0; LANE_COUNT];
    for segment in segments {
        weights[usize::from(segment.term.get_tree_index())] += segment.weight as usize;
    }
    let total_weight: usize = weights.iter().sum();
    total_weight / weights.iter().filter(|&&weight| 4 * LANE_COUNT * weight >= total_weight).count()
}
