//! The wall clock of a planned run, and the output that each of its commands writes.

use std::io::{self, Write};
use std::path::Path;
use std::time::Duration;
use std::{fmt, fs};

use anyhow::{Context, Result};
use dervanta_types::clock::get_unix_time_ms;
use serde::Serialize;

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

/// Replaces the file at `path` atomically with compact JSON.
pub(super) fn write_compact_json(path: &Path, value: &impl Serialize) -> Result<()> {
    replace_file(path, &serde_json::to_vec(value)?)
}

/// Replaces the file at `path` atomically. There is no fsync, which would delay the plan's next
/// action for as long as the nodes keep the disk busy.
pub(super) fn replace_file(path: &Path, bytes: &[u8]) -> Result<()> {
    let temporary_path = path.with_added_extension("tmp");
    (fs::write(&temporary_path, bytes).and_then(|()| fs::rename(&temporary_path, path)))
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Prints a line to stderr. Unlike `eprintln!` it does not end the run if that disk is full.
pub(super) fn print_progress(offset_ms: i64, message: impl fmt::Display) {
    let _ = writeln!(io::stderr(), "{:>+5}s {message}", offset_ms / 1000);
}
