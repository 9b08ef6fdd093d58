//! Measures the critical path: the time from a block's timestamp to each stage at this node.

use std::collections::BTreeMap;

use dervanta_consensus::{Action, SafetyRecord, Status};
use dervanta_types::{Height, View};

use crate::metrics::Metrics;
use crate::stage_log::StageLog;

#[derive(Default)]
struct Timeline {
    /// Known once the block is final, like `timestamp_ms`.
    height: Height,
    timestamp_ms: Option<u64>,
    /// Wall-clock time at which each stage was first seen.
    stage_times_ms: BTreeMap<&'static str, u64>,
    log: StageLog,
}

/// Derives the stages from the replica's status and actions, so the replica needs no probes.
#[derive(Default)]
pub(crate) struct StageTimer {
    height: Height,
    current: Timeline,
    parent: Timeline,
}

impl StageTimer {
    /// Records the stages that one poll has reached.
    pub fn observe_poll(
        &mut self,
        unix_ms: u64,
        status: &Status,
        actions: &[Action],
        metrics: &Metrics,
    ) {
        if status.height != self.height {
            self.height = status.height;
            let finished = std::mem::replace(&mut self.parent, std::mem::take(&mut self.current));
            finished.report_stages(metrics);
        }
        let mut has_body = false;
        for action in actions {
            match action {
                Action::AppendSafetyRecord(SafetyRecord::Block(..)) => has_body = true,
                Action::Execute(final_block) => {
                    self.current.height = final_block.get_height();
                    self.current.timestamp_ms = Some(final_block.block.header.timestamp_ms)
                }
                _ => {}
            }
        }
        self.current.mark_stages(
            unix_ms,
            [
                ("header", status.proposal_counts.iter().any(|&count| count > 0)),
                ("body", has_body),
                ("notarization", status.notarization_count > 0),
                ("prepare", status.view > View(0) && status.has_prepared_block),
                ("commit", status.has_commit_certificate),
            ],
        );
        self.parent.mark_stages(
            unix_ms,
            [
                ("execution", true),
                ("state_certificate", status.has_state_certificate),
                ("next_beacon", status.has_beacon),
            ],
        );
    }
}

impl Timeline {
    fn mark_stages<const N: usize>(&mut self, unix_ms: u64, stages: [(&'static str, bool); N]) {
        for (stage, _) in stages.into_iter().filter(|&(_, is_reached)| is_reached) {
            self.stage_times_ms.entry(stage).or_insert_with(|| {
                self.log.record_stage(stage, unix_ms);
                unix_ms
            });
        }
    }

    fn report_stages(self, metrics: &Metrics) {
        if let Some(timestamp_ms) = self.timestamp_ms {
            self.log.write_event(self.height, timestamp_ms);
        }
        // A height that was fetched while catching up says nothing about the critical path.
        if let Some(timestamp_ms) = self.timestamp_ms
            && self.stage_times_ms.contains_key("header")
        {
            let get_time_ms = |stage| self.stage_times_ms.get(stage).copied();
            if let Some((commit_ms, beacon_ms)) =
                get_time_ms("commit").zip(get_time_ms("next_beacon"))
            {
                metrics
                    .commit_to_beacon
                    .observe(beacon_ms.saturating_sub(commit_ms) as f64 / 1000.0);
            }
            for (stage, time_ms) in self.stage_times_ms {
                metrics.record_stage(stage, time_ms.saturating_sub(timestamp_ms) as f64 / 1000.0);
            }
        }
    }
}
