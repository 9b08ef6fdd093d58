//! The `bench` and `faults` commands, whose exit code reports violations.

use anyhow::Result;
use dervanta_faults::{FaultOptions, ScheduleReport, run_faults};
use dervanta_load::{BenchOptions, run_bench};

use crate::exit::Failure;
use crate::options::GlobalOptions;
use crate::output::print_line;
use crate::runtime::run_parallel;

pub fn report_bench(bench: BenchOptions, options: &GlobalOptions) -> Result<()> {
    let report = run_parallel(run_bench(bench))?;
    options.print_report(&report)?;
    match report.violations {
        0 => Ok(()),
        violation_count => Err(Failure::Violations(violation_count).into()),
    }
}

pub fn report_faults(faults: &FaultOptions, options: &GlobalOptions) -> Result<()> {
    if faults.list {
        let names = faults.list_schedule_names()?;
        return if options.json {
            options.print_result(&serde_json::json!({ "schedules": names }))
        } else {
            print_line(names.join("\n"))
        };
    }
    let print_report = |report: &ScheduleReport| {
        if options.json { Ok(()) } else { print_line(report) }
    };
    let report = run_parallel(run_faults(faults, print_report))?;
    if options.json {
        options.print_result(&report)?;
    }
    match report.schedules.iter().filter(|schedule| !schedule.passed).count() {
        0 => Ok(()),
        failed_count => Err(Failure::Schedules(failed_count).into()),
    }
}
