//! A debug event for each final height, with the time and the process's counters at each stage.
//!
//! `testnet start --plan` enables it. Otherwise the node reads no counter and writes no line.

use dervanta_types::Height;
use rustix::time::{ClockId, clock_gettime};
use tracing::{Level, debug, enabled};

/// The directive of `RUST_LOG` that enables the event.
pub const DIRECTIVE: &str = concat!(module_path!(), "=debug");
/// The event's name. Its fields are `height`, the block's `timestamp_ms`, and `stages`, which is the
/// JSON text of a [`StageCounters`].
pub const EVENT_NAME: &str = "height_stages";
/// The stages of the event, in the order of the critical path.
pub const STAGES: [&str; 6] =
    ["header", "body", "prepare", "commit", "execution", "state_certificate"];

/// For each of [`STAGES`] that the node saw: the Unix time in ms, and the process's CPU time and
/// fsync time since its start, both in µs.
pub type StageCounters = [Option<[u64; 3]>; STAGES.len()];

#[derive(Default)]
pub(crate) struct StageLog(StageCounters);

impl StageLog {
    pub fn record_stage(&mut self, stage: &str, unix_ms: u64) {
        if enabled!(Level::DEBUG)
            && let Some(index) = STAGES.iter().position(|&name| name == stage)
        {
            let cpu_time = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
            let times = [cpu_time, dervanta_storage::get_fsync_time()];
            let [cpu_us, fsync_us] = times.map(|time| time.as_micros() as u64);
            self.0[index] = Some([unix_ms, cpu_us, fsync_us]);
        }
    }

    pub fn write_event(&self, height: Height, timestamp_ms: u64) {
        debug!(
            event = EVENT_NAME,
            height = height.0,
            timestamp_ms,
            stages = serde_json::to_string(&self.0).unwrap_or_default(),
            "finished a height",
        );
    }
}
