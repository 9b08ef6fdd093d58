//! The intervals and sizes that follow from the chain's parameters.

use std::time::Duration;

use dervanta_types::{
    LANE_BATCH_OVERHEAD_BYTES, LANE_COUNT, MAX_BATCH_BYTES, MAX_LANE_BATCH_COUNT, Parameters,
};

/// Maximum number of a correct producer's batches that are not final.
pub(crate) const WINDOW_BATCH_COUNT: u32 = (MAX_LANE_BATCH_COUNT / LANE_COUNT / 2) as u32;
/// A node accepts this many windows, because the producer may have executed one block more.
pub(crate) const ACCEPTED_WINDOW_COUNT: u32 = 2;
/// Maximum number of batches in a standby term.
const STANDBY_BATCH_COUNT: u32 = 24;
/// Mean number of standby tickets that become due in a network delay.
const TICKETS_PER_DELAY: u32 = 2;
/// Upper bound on the mean number of tickets in a height of the usual duration.
const MAX_MEAN_TICKET_COUNT: u32 = 16;
/// Evidence for standby terms lasts for a round and this many network delays.
const EVIDENCE_DELAY_COUNT: u32 = 20;

/// Largest batch that crosses between regions whole: seven packets.
pub(crate) const MAX_WHOLE_BATCH_BYTES: u32 = 10_000;
/// A complete proposal covers what a member verified this many network delays before the round's end.
pub(crate) const INCLUSION_DELAY_COUNT: u32 = 3;

/// A larger validator set is *large*: its lanes send fewer messages, since each reaches so many nodes.
pub(crate) const MAX_SMALL_SET_COUNT: usize = 100;

/// Shorter network delays would only add messages.
const MIN_DELAY: Duration = Duration::from_millis(200);

#[derive(Debug, Clone, Copy)]
pub(crate) struct Limits {
    /// The network delay, which is the unit of the timers.
    pub delay: Duration,
    pub round_interval: Duration,
    /// Minimum time between the batches of a lane.
    pub batch_interval: Duration,
    /// Time after which a producer without entries publishes an empty batch.
    pub idle_interval: Duration,
    /// Time without a batch after which a lane gets no entries.
    pub silence_timeout: Duration,
    /// Time for which an entry may wait at the producer of a full lane before it is sent again.
    pub queue_timeout: Duration,
    /// A longer height is *slow*: it shows that the lanes carry more than a quorum processes.
    pub slow_height_duration: Duration,
    /// A longer height is *overdue*. Faulty proposers cause that only if a view fails.
    pub overdue_height_duration: Duration,
    /// Mean time between the standby tickets that become due in the whole set.
    pub ticket_interval: Duration,
    /// A lane's share of a full block.
    pub window_bytes: usize,
    /// Maximum weight of a correct batch's payload.
    pub max_payload_bytes: usize,
    /// Bytes after which a lane takes no more of a class with a limited share, until the next block.
    pub class_bytes: usize,
}

impl Limits {
    pub fn new(parameters: &Parameters) -> Self {
        let delay = Duration::from_millis(parameters.network_delay_ms).max(MIN_DELAY);
        let round_interval = Duration::from_millis(parameters.round_interval_ms);
        let idle_interval = delay.max(2 * MIN_DELAY);
        let block_bytes = parameters.max_block_bytes as usize;
        let overhead_bytes = LANE_BATCH_OVERHEAD_BYTES as usize;
        let max_payload_bytes = MAX_BATCH_BYTES.min(block_bytes.saturating_sub(overhead_bytes));
        // Long rounds must not use up the window's batches.
        let min_interval = round_interval * 4 / WINDOW_BATCH_COUNT;
        let slow_height_duration = (round_interval + 2 * delay).max(5 * delay);
        Self {
            delay,
            round_interval,
            batch_interval: (delay * 2 / 5).min(round_interval / 4).max(min_interval),
            idle_interval: idle_interval.max(min_interval),
            silence_timeout: idle_interval.max(min_interval) * 5 / 2,
            queue_timeout: round_interval.max(6 * delay),
            slow_height_duration,
            overdue_height_duration: slow_height_duration + 6 * delay,
            ticket_interval: (delay / TICKETS_PER_DELAY)
                .max((round_interval + delay) / MAX_MEAN_TICKET_COUNT),
            window_bytes: (block_bytes / LANE_COUNT).max(max_payload_bytes + overhead_bytes),
            max_payload_bytes,
            class_bytes: parameters.get_key_setup_budget() as usize / 4,
        }
    }

    /// Returns the time for which a failure of the scheduled lanes counts as recent.
    pub fn get_evidence_duration(&self) -> Duration {
        self.round_interval + EVIDENCE_DELAY_COUNT * self.delay
    }

    /// Returns the time in which a lane carries `size_bytes`, at one window in each round.
    pub fn compute_lane_time(&self, size_bytes: usize) -> Duration {
        self.round_interval.mul_f64(size_bytes as f64 / self.window_bytes as f64)
    }

    /// Returns whether a standby term has no further batch after `batch_count` of `total_bytes`.
    pub fn is_standby_term_exhausted(&self, batch_count: u32, total_bytes: usize) -> bool {
        batch_count >= STANDBY_BATCH_COUNT || total_bytes > self.compute_lane_bytes(2 * self.delay)
    }

    /// Returns the bytes that a lane carries in `duration`.
    pub fn compute_lane_bytes(&self, duration: Duration) -> usize {
        (self.window_bytes as f64 * duration.div_duration_f64(self.round_interval)) as usize
    }
}
