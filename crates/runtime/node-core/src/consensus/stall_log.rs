//! Logs what a collector holds during a stall, which shows afterwards whose signatures were missing.

use std::time::Duration;

use dervanta_consensus::{Grid, HeldSignatures, Replica, RoundProgress, StepRoles};
use dervanta_types::Bitmap;
use dervanta_types::api::PauseReason;
use tracing::warn;

const LOG_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct StallLog {
    next_log_time: Duration,
}

impl StallLog {
    pub fn log_collection(&mut self, replica: &Replica, now: Duration) {
        let progress = replica.get_progress();
        if !progress.is_stalled || now < self.next_log_time {
            return;
        }
        self.next_log_time = now + LOG_INTERVAL;
        let HeldSignatures { beacon, notarization, prepare, commit, skip } =
            replica.list_held_signatures();
        for (step, signers) in [
            (PauseReason::Beacon, beacon),
            (PauseReason::Notarization, notarization),
            (PauseReason::Prepare, prepare),
            (PauseReason::Commit, commit),
            (PauseReason::Skip, skip),
        ] {
            if let Some(roles) = replica.get_step_roles(step) {
                log_step(&progress, step, &roles, &signers);
            }
        }
    }
}

/// Logs the open step at each of its collectors, and the skip votes wherever there are some.
fn log_step(progress: &RoundProgress, step: PauseReason, roles: &StepRoles, signers: &Bitmap) {
    let held_count = signers.count_positions();
    let is_collector = roles.collectors.contains(&progress.local_id);
    let is_due = match step {
        _ if step == progress.step => is_collector || held_count > 0,
        PauseReason::Skip => held_count > 0,
        _ => false,
    };
    if is_due {
        let missing_rows = (roles.group_id.is_none())
            .then(|| describe_missing_rows(Grid::new(roles.signers.len()), signers));
        warn!(
            event = "collection_stalled",
            height = progress.height.0,
            view = progress.view.0,
            ?step,
            held_count,
            required_count = roles.required_count,
            missing_rows,
            "this collector has no certificate in a stall"
        );
    }
}

/// Returns `ROW:COUNT` for each row of `grid` of which `signers` lacks `COUNT` positions.
fn describe_missing_rows(grid: Grid, signers: &Bitmap) -> String {
    let missing_positions = grid.iter_rows().filter(|&position| !signers.contains(position));
    let rows = Vec::from_iter(missing_positions.map(|position| grid.get_row(position)));
    let counts = rows.chunk_by(usize::eq).map(|run| format!("{}:{}", run[0], run.len()));
    Vec::from_iter(counts).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_the_missing_signers_of_each_incomplete_row() {
        let grid = Grid::new(100);
        let is_held = |&position: &usize| grid.get_row(position) != 7 && position != 12;
        assert_eq!(describe_missing_rows(grid, &(0..100).filter(is_held).collect()), "2:1 7:10");
    }
}
