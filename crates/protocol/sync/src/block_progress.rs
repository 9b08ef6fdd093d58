//! Measures whether blocks arrive fast enough for the node to catch up without a snapshot.

use std::time::Duration;

use dervanta_types::Height;

/// The slowest catch-up, as a multiple of one block per round.
const MIN_RATE_FACTOR: f64 = 1.25;
/// Blocks are too slow once they are this far behind the schedule of [`MIN_RATE_FACTOR`].
const MAX_DEFICIT: Duration = Duration::from_secs(60);
/// A longer interval between samples means that the node was suspended or disconnected, which says
/// nothing about the peers that serve blocks.
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(8);

/// The progress of the tip between surveys that found a snapshot above it.
#[derive(Default)]
pub(crate) struct BlockProgress {
    last_sample: Option<(Duration, Height)>,
    /// The sampled time since the tip last advanced.
    pub stall_duration: Duration,
    deficit: Duration,
}

impl BlockProgress {
    pub fn record_sample(&mut self, now: Duration, height: Height, round_interval: Duration) {
        let Some((last_time, last_height)) = self.last_sample.replace((now, height)) else {
            return;
        };
        let interval = (now - last_time).min(MAX_SAMPLE_INTERVAL);
        let block_count = u32::try_from(height.0.saturating_sub(last_height.0)).unwrap_or(u32::MAX);
        self.stall_duration =
            if block_count == 0 { self.stall_duration + interval } else { Duration::ZERO };
        self.deficit = (self.deficit + interval.mul_f64(MIN_RATE_FACTOR))
            .saturating_sub(round_interval.saturating_mul(block_count));
    }

    pub fn is_too_slow(&self) -> bool {
        self.deficit >= MAX_DEFICIT
    }
}
