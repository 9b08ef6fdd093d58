//! Names a wrong clock.

use std::time::Duration;

use dervanta_types::Height;
use dervanta_types::api::{DiagnosisResponse, NodeState};

use dervanta_types::clock::ClockReading;

/// A node that follows the chain starts a height at most this long after its proposer.
const MAX_LAG_MS: i64 = 5000;
/// One late start is no evidence, since a slow download causes it too.
const MIN_EARLY_BLOCK_COUNT: u32 = 3;

/// Tells a clock that is ahead from slow finality. Both make a new block look old, but only the
/// clock makes it older than its whole height has lasted.
#[derive(Default)]
pub(super) struct ClockCheck {
    height: Height,
    arrival_time: Duration,
    /// Consecutive blocks whose timestamps were before the start of their heights.
    early_block_count: u32,
}

impl ClockCheck {
    pub fn add_faults(
        &mut self,
        now: Duration,
        diagnosis: &mut DiagnosisResponse,
        clock: ClockReading,
        is_synced: bool,
    ) {
        if diagnosis.height != self.height {
            let height_duration_ms = (now - self.arrival_time).as_millis() as i64;
            let is_early = clock.arrival_age_ms > height_duration_ms + MAX_LAG_MS;
            self.early_block_count = if is_early { self.early_block_count + 1 } else { 0 };
            (self.height, self.arrival_time) = (diagnosis.height, now);
        }
        if diagnosis.state != NodeState::Running {
            self.early_block_count = 0;
        }
        let is_ahead = !is_synced && self.early_block_count >= MIN_EARLY_BLOCK_COUNT;
        diagnosis.clock_error_ms = (is_ahead || clock.is_behind).then_some(clock.arrival_age_ms);
    }
}

/// The node cannot tell which of the two times is true, so the text blames neither.
pub(super) fn describe_clock_error(error_ms: i64) -> String {
    let (seconds, relation) = describe_offset(error_ms);
    format!(
        "This node's clock is about {seconds} s {relation} the chain's time, so it is not synced. \
         Either this clock is wrong, or a quorum has finalized blocks with wrong clocks."
    )
}

pub(super) fn choose_clock_advice(diagnosis: &DiagnosisResponse) -> Option<String> {
    let advice = "Correct the system clock if it is wrong. If it is correct already, keep it: the \
                  validators must correct theirs. Neither needs a restart.";
    diagnosis.clock_error_ms.map(|_| advice.to_owned())
}

fn describe_offset(offset_ms: i64) -> (u64, &'static str) {
    ((offset_ms.unsigned_abs() + 500) / 1000, if offset_ms < 0 { "behind" } else { "ahead of" })
}
