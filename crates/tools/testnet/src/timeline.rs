//! The wall clock of a planned run.

use std::fmt;
use std::io::{self, Write};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use dervanta_plan::Plan;
use dervanta_types::clock::get_unix_time_ms;

/// Time between the samples of a time series, and between progress lines.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// A sleep is split at this length, so that it follows a step of the wall clock.
const MAX_SLEEP: Duration = Duration::from_secs(1);

/// Measures offsets from the start of a plan's first phase.
#[derive(Debug, Clone, Copy)]
pub(super) struct Timeline {
    /// The start of the first phase, in Unix seconds.
    pub start_time: u64,
}

impl Timeline {
    /// Returns the current offset, which is negative before the first phase.
    pub fn get_offset_ms(self) -> i64 {
        let start_ms = self.start_time.saturating_mul(1000);
        get_unix_time_ms().checked_signed_diff(start_ms).unwrap_or(i64::MIN)
    }

    /// Returns the Unix times of each phase of `plan`.
    pub fn list_periods_ms(self, plan: &Plan) -> Vec<Range<u64>> {
        let get_time_ms = |offset: Duration| {
            self.start_time.saturating_mul(1000).saturating_add(offset.as_millis() as u64)
        };
        let ranges = plan.list_phase_ranges().into_iter();
        ranges.map(|range| get_time_ms(range.start)..get_time_ms(range.end)).collect()
    }

    /// Fails if `end_ms`, the offset at which a command ends, has passed.
    pub fn check_remaining_time(self, end_ms: i64) -> Result<()> {
        ensure!(
            self.get_offset_ms() < end_ms,
            "the plan has already ended for --start-time {}",
            self.start_time
        );
        Ok(())
    }

    pub async fn sleep_until(self, offset_ms: i64) {
        while let Ok(remaining_ms @ 1..) = offset_ms.saturating_sub(self.get_offset_ms()).try_into()
        {
            tokio::time::sleep(Duration::from_millis(remaining_ms).min(MAX_SLEEP)).await;
        }
    }
}

pub(super) fn convert_to_offset_ms(duration: Duration) -> i64 {
    duration.as_millis().try_into().unwrap_or(i64::MAX)
}

/// Prints a line to stderr. Unlike `eprintln!` it does not end the run if that disk is full.
pub(super) fn print_progress(offset_ms: i64, message: impl fmt::Display) {
    let _ = writeln!(io::stderr(), "{:>+5}s {message}", offset_ms / 1000);
}
