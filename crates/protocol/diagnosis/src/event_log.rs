//! Logs each change of state, and repeats a lasting one at a low rate.

use std::time::Duration;

use dervanta_types::api::{DiagnosisResponse, NodeState};
use tracing::{info, warn};

use super::explanation::{add_explanation, get_label};

/// Minimum time between two events of one state, and the period of sync progress.
const MIN_INTERVAL: Duration = Duration::from_secs(5);
/// Period at which a pause or a disconnection is repeated while nothing about it changes.
const REPEAT_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct EventLog {
    last_event: Option<(Duration, DiagnosisResponse)>,
    /// Whether a pause was logged, and its end was not. The node may sync before it runs again.
    is_pause_open: bool,
    next_clock_warning_time: Duration,
}

impl EventLog {
    pub fn record_diagnosis(&mut self, now: Duration, diagnosis: &DiagnosisResponse) {
        if let Some(error_ms) = diagnosis.clock_error_ms
            && now >= self.next_clock_warning_time
        {
            self.next_clock_warning_time = now + REPEAT_INTERVAL;
            warn!(error_ms, "the system clock differs from the chain's time");
        }
        if self.is_due(now, diagnosis) {
            write_event(&add_explanation(diagnosis.clone()), self.is_pause_open);
            self.is_pause_open |= diagnosis.state == NodeState::Paused;
            self.is_pause_open &= diagnosis.state != NodeState::Running;
            self.last_event = Some((now, diagnosis.clone()));
        }
    }

    fn is_due(&self, now: Duration, diagnosis: &DiagnosisResponse) -> bool {
        let Some((time, last)) = &self.last_event else { return true };
        let has_changed =
            (last.reason, &last.shortfalls) != (diagnosis.reason, &diagnosis.shortfalls);
        match diagnosis.state {
            state if state != last.state => true,
            NodeState::Running => false,
            NodeState::Syncing => now >= *time + MIN_INTERVAL,
            _ => now >= *time + if has_changed { MIN_INTERVAL } else { REPEAT_INTERVAL },
        }
    }
}

/// Returns the labels of all steps that lack signatures, separated by commas.
fn format_shortfalls(diagnosis: &DiagnosisResponse) -> String {
    let labels = diagnosis.shortfalls.iter().map(|shortfall| get_label(shortfall.step));
    labels.collect::<Vec<_>>().join(",")
}

fn write_event(diagnosis: &DiagnosisResponse, is_pause_open: bool) {
    let (height, sync) = (diagnosis.height.0, diagnosis.sync.unwrap_or_default());
    let shortfall = diagnosis.shortfalls.first();
    match diagnosis.state {
        NodeState::Running => {
            if is_pause_open {
                info!(event = "chain_resumed", height, "the chain has resumed");
            }
            info!(event = "chain_followed", height, "the node follows the chain");
        }
        NodeState::Syncing => info!(
            height,
            stage = get_label(sync.stage),
            target_height = sync.target_height.map(|target| target.0),
            received_chunk_count = sync.snapshot.map(|snapshot| snapshot.received_chunk_count),
            chunk_count = sync.snapshot.map(|snapshot| snapshot.chunk_count),
            received_bytes = sync.snapshot.map(|snapshot| snapshot.received_bytes),
            size_bytes = sync.snapshot.map(|snapshot| snapshot.size_bytes),
            "the node is syncing"
        ),
        NodeState::Paused => warn!(
            event = "chain_paused",
            height,
            view = diagnosis.view.0,
            reason = get_label(diagnosis.reason),
            missing_role = get_label(diagnosis.missing_role),
            shortfalls = format_shortfalls(diagnosis),
            group = shortfall.and_then(|shortfall| shortfall.group_id).map(|id| id.0),
            required_count = shortfall.map(|shortfall| shortfall.required_count),
            missing_count =
                shortfall.and_then(|shortfall| Some(shortfall.tally.as_ref()?.missing_count)),
            shard = diagnosis.iter_blocking_shards().next().map(|tally| tally.shard),
            detail = diagnosis.message,
            "the chain is paused"
        ),
        NodeState::Other => {}
        NodeState::Disconnected => {
            warn!(
                event = "disconnected",
                height,
                neighbour_count = diagnosis.neighbour_count,
                "the node is disconnected"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use dervanta_log_capture::capture_events;
    use dervanta_types::api::NodeState::{Paused, Running, Syncing};

    use super::*;

    #[test]
    fn logs_the_end_of_a_pause_once_even_if_the_node_syncs_first() {
        let mut log = EventLog::default();
        let events = capture_events(|| {
            for state in [Paused, Syncing, Running, Syncing, Running] {
                let diagnosis = DiagnosisResponse { state, ..DiagnosisResponse::default() };
                log.record_diagnosis(Duration::ZERO, &diagnosis);
            }
        });
        let names = Vec::from_iter(events.iter().filter_map(|event| event["event"].as_str()));
        assert_eq!(names, ["chain_paused", "chain_resumed", "chain_followed", "chain_followed"]);
    }
}
