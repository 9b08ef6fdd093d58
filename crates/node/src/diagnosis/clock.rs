//! Names a wrong clock.

use dervanta_types::api::{DiagnosisResponse, NodeState};

use crate::clock::ClockReading;

/// A block of a running chain arrives within this time of its timestamp.
const MAX_BLOCK_DELAY_MS: i64 = 5000;

pub(super) fn add_clock_faults(
    diagnosis: &mut DiagnosisResponse,
    clock: ClockReading,
    is_synced: bool,
) {
    // Unless blocks arrive as they become final, an old one says nothing about the clock.
    let is_ahead = diagnosis.state == NodeState::Running
        && !is_synced
        && clock.arrival_age_ms > MAX_BLOCK_DELAY_MS;
    diagnosis.clock_error_ms = (is_ahead || clock.is_behind).then_some(clock.arrival_age_ms);
    diagnosis.ignored_clock_step_ms = Some(clock.ignored_step_ms).filter(|&step_ms| step_ms != 0);
}

pub(super) fn describe_clock_error(error_ms: i64) -> String {
    let (seconds, relation) = describe_offset(error_ms);
    format!(
        "This node's clock is about {seconds} s {relation} the chain's time, so it is not synced."
    )
}

pub(super) fn describe_ignored_step(step_ms: i64) -> String {
    let (seconds, relation) = describe_offset(step_ms);
    format!(
        "The system clock has stepped {seconds} s {relation} this node's, which ignores the step."
    )
}

pub(super) fn choose_clock_advice(diagnosis: &DiagnosisResponse) -> Option<String> {
    let advice = match (diagnosis.ignored_clock_step_ms, diagnosis.clock_error_ms) {
        (Some(_), _) => "Correct the system clock. If it is correct, restart the node.",
        (None, Some(_)) => "Correct the system clock. The node follows it without a restart.",
        (None, None) => return None,
    };
    Some(advice.to_owned())
}

fn describe_offset(offset_ms: i64) -> (u64, &'static str) {
    ((offset_ms.unsigned_abs() + 500) / 1000, if offset_ms < 0 { "behind" } else { "ahead of" })
}
