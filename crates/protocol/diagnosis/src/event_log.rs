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
            let previous_state = self.last_event.as_ref().map(|(_, last)| last.state);
            write_event(&add_explanation(diagnosis.clone()), previous_state);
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

fn write_event(diagnosis: &DiagnosisResponse, previous_state: Option<NodeState>) {
    let (height, sync) = (diagnosis.height.0, diagnosis.sync.unwrap_or_default());
    let shortfall = diagnosis.shortfalls.first();
    match diagnosis.state {
        NodeState::Running if previous_state == Some(NodeState::Paused) => {
            info!(event = "chain_resumed", height, "the chain has resumed");
        }
        NodeState::Running => info!(event = "chain_followed", height, "the node follows the chain"),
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
