//! The results of fault schedules.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use dervanta_load::BenchReport;
use serde::Serialize;

/// The results of one run of the command.
#[derive(Debug, Clone, Serialize)]
pub struct FaultReport {
    /// Version of the report format.
    pub version: u32,
    /// One result for each schedule, in order.
    pub schedules: Vec<ScheduleReport>,
}

impl FaultReport {
    pub(super) const VERSION: u32 = 1;
}

/// The result of one schedule.
#[derive(Debug, Clone, Serialize)]
pub struct ScheduleReport {
    /// Name of the schedule.
    pub name: String,
    /// Whether `failures` is empty.
    pub passed: bool,
    /// The first violations, missed limits and errors.
    pub failures: Vec<String>,
    /// Seed of the workload and of the choice of faulty nodes.
    pub seed: u64,
    /// Time from the creation of the devnet to the last check.
    pub duration_ms: u64,
    /// What was measured before the schedule ended or failed.
    #[serde(flatten)]
    pub measurements: Measurements,
    /// The devnet directory, if it was kept.
    pub directory: Option<PathBuf>,
}

/// The figures of one schedule.
#[derive(Debug, Clone, Default, Serialize)]
pub struct Measurements {
    /// Time from each repair to the verified receipt of a new transaction.
    pub resume_ms: Vec<u64>,
    /// Number of heights that were committed in each view.
    pub view_counts: BTreeMap<u64, u64>,
    /// Highest resident memory of any correct node.
    pub peak_memory_mib: Option<u64>,
    /// Observed effects of the faults.
    pub evidence: Vec<String>,
    /// The load and its history, if their checks were completed.
    pub bench: Option<BenchReport>,
}

impl fmt::Display for ScheduleReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, seed, duration_ms, measurements, .. } = self;
        let verdict = if self.passed { "PASS" } else { "FAIL" };
        write!(formatter, "{verdict} {name} ({}, seed {seed})", format_seconds(*duration_ms))?;
        let mut write_row = |label: &str, values: Vec<String>| {
            if values.is_empty() {
                return Ok(());
            }
            write!(formatter, "\n  {label:<14}{}", values.join(", "))
        };
        if let Some(BenchReport { counts, latency_ms, .. }) = &measurements.bench {
            let percentiles =
                [("p50", latency_ms.p50), ("p99", latency_ms.p99)].map(|(name, ms)| {
                    format!("{name} {}", ms.map_or("infinite".to_owned(), format_seconds))
                });
            write_row("Transactions", vec![counts.to_string()])?;
            write_row("Latency", percentiles.to_vec())?;
        }
        write_row("Resume", measurements.resume_ms.iter().copied().map(format_seconds).collect())?;
        let views = measurements.view_counts.iter();
        write_row(
            "Blocks",
            views.map(|(view, count)| format!("{count} in view {view}")).collect(),
        )?;
        let memory = measurements.peak_memory_mib.iter();
        write_row("Peak memory", memory.map(|mib| format!("{mib} MiB")).collect())?;
        for (label, lines) in [("Evidence", &measurements.evidence), ("Failure", &self.failures)] {
            lines.iter().try_for_each(|line| write_row(label, vec![line.clone()]))?;
        }
        write_row(
            "Directory",
            self.directory.iter().map(|path| path.display().to_string()).collect(),
        )
    }
}

fn format_seconds(milliseconds: u64) -> String {
    format!("{:.2} s", milliseconds as f64 / 1000.0)
}
