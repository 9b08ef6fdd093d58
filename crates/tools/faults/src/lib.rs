//! `dervanta faults`: fault schedules on a devnet of real processes, under load.
//!
//! A schedule is a plan whose steps are faults, evidence that they happened, and expectations.
//! `docs/testing/fault-testing.md` describes each schedule and the checks that all of them share.

// Replaces the standard print macros, which panic if the stream is a closed pipe.
#[macro_use]
extern crate anstream;

mod audit;
mod cluster;
mod expectations;
mod group_threshold;
mod late_purchases;
mod lost_archives;
mod lost_purchases;
mod node_log;
mod options;
mod participation;
mod probe;
mod producers;
mod report;
mod resubmission;
mod run;
mod runner;
mod schedules;
mod steps;
mod turnover;

use anyhow::{Result, bail};
use tokio::signal::unix::{SignalKind, signal};

pub use self::options::FaultOptions;
pub use self::report::{FaultReport, Measurements, ScheduleReport};

/// Runs each schedule of `options` on a new devnet, and passes its report to `on_report`.
///
/// A failed schedule is a result, not an error. No node outlives this function.
pub async fn run_faults(
    options: &FaultOptions,
    mut on_report: impl FnMut(&ScheduleReport) -> Result<()>,
) -> Result<FaultReport> {
    let schedules = schedules::select_schedules(&options.schedule)?;
    options.check_values(&schedules)?;
    let options = &options.resolve_base_port(&schedules)?;
    let first_seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let mut interrupts = signal(SignalKind::interrupt())?;
    let mut terminations = signal(SignalKind::terminate())?;
    let mut reports = Vec::new();
    for (index, schedule) in (0..).zip(&schedules) {
        let seed = first_seed.wrapping_add(index);
        let report = tokio::select! {
            biased;
            _ = interrupts.recv() => bail!("schedule {} received SIGINT", schedule.name),
            _ = terminations.recv() => bail!("schedule {} received SIGTERM", schedule.name),
            report = run::run_schedule(options, schedule, seed) => report,
        };
        on_report(&report)?;
        reports.push(report);
    }
    Ok(FaultReport { version: FaultReport::VERSION, schedules: reports })
}
