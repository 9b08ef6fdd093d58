//! Runs the fault schedules that need no Byzantine node, on real processes.
//!
//! Rounds are short, the rate is low and the limits are generous: benchmarks check speed.

use std::process::{Command, Output};

use serde_json::Value;
use tempfile::TempDir;

const VIOLATIONS_EXIT_CODE: i32 = 9;

fn run_faults(arguments: &str) -> (Output, TempDir) {
    let directory = TempDir::new().unwrap();
    let output = Command::new(env!("CARGO_BIN_EXE_dervanta"))
        .args("faults --json --seed 1 --rate 20 --timeout-factor 4".split(' '))
        .args("--round-interval 600ms --accounts 200 --items 200 --group-count 4".split(' '))
        .arg("--directory")
        .arg(directory.path())
        .args(arguments.split(' '))
        .output()
        .unwrap();
    (output, directory)
}

fn parse_report(output: &Output) -> Value {
    let report: Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|error| panic!("{error}: {}", String::from_utf8_lossy(&output.stderr)));
    report["schedules"][0].clone()
}

fn check_schedule(name: &str, node_count: usize, expected_resume_count: usize) {
    // The turnover schedule sets its own, shorter periods.
    let periods = if name == "turnover" { "" } else { " --epoch-length 60 --ejection-timeout 720" };
    let (output, directory) =
        run_faults(&format!("--schedule {name} --nodes {node_count}{periods}"));
    let report = parse_report(&output);
    assert!(output.status.success(), "{report:#}\nlogs are in {}", directory.keep().display());
    assert!(report["bench"]["applied"].as_u64().unwrap() > 0, "{report:#}");
    assert_eq!(report["resume_ms"].as_array().unwrap().len(), expected_resume_count);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

macro_rules! define_schedule_tests {
    ($($test:ident: $name:literal, $node_count:literal, $resume_count:literal;)*) => {$(
        #[test]
        fn $test() {
            check_schedule($name, $node_count, $resume_count);
        }
    )*};
}

define_schedule_tests! {
    keeps_promises_without_faults: "healthy", 4, 0;
    advances_while_minority_is_down: "kill-minority", 7, 0;
    pauses_without_quorum_and_resumes: "kill-quorum", 4, 1;
    advances_through_rolling_restart: "rolling-kill", 4, 0;
    tolerates_sigstop: "pause", 4, 1;
    catches_up_from_old_data: "old-data", 5, 0;
    catches_up_from_empty_data: "empty-data", 5, 0;
    restores_lost_archives_from_pruning_nodes: "lost-archives", 7, 0;
    restores_lost_archives_from_published_history: "published-history", 7, 0;
    rejoins_with_old_safety_log: "old-safety-log", 7, 0;
    rejoins_after_two_starts_without_safety_log: "missing-safety-log", 4, 0;
    pauses_on_lost_logs_until_recovery: "lost-logs-recovery", 4, 1;
    resumes_after_mass_restart: "restart-all", 4, 2;
    slashes_no_producer_that_restarts_in_its_term: "restart-producers", 5, 0;
    admits_late_genesis_validator: "late-genesis-validator", 4, 0;
    pauses_in_even_partition_and_resumes: "partition-50", 4, 1;
    advances_on_larger_side_of_partition: "partition-70", 4, 1;
    advances_with_small_groups: "small-groups", 7, 0;
    withholds_beacon_below_group_threshold: "group-at-threshold", 7, 1;
    charges_resubmitted_failure_once: "resubmit", 4, 1;
    outlives_every_genesis_validator_and_group: "turnover", 4, 0;
}

/// The same file is valid for a testnet.
#[test]
fn runs_a_plan_file_with_timed_phases() {
    check_schedule("tests/fixtures/empty-disk.toml", 4, 0);
}

/// No chain reaches a p99 of 1 ms, since a receipt waits for the end of a round.
#[test]
fn fails_and_keeps_directory_after_missed_limit() {
    let (output, _directory) = run_faults("--schedule healthy --max-p99 1ms");
    let report = parse_report(&output);
    assert_eq!(output.status.code(), Some(VIOLATIONS_EXIT_CODE));
    assert!(report["failures"][0].as_str().unwrap().contains("--max-p99"), "{report:#}");
    let directory = std::path::Path::new(report["directory"].as_str().unwrap());
    assert!(directory.join("nodes/0/node.log").is_file());
}

#[test]
fn lists_schedules_without_running_them() {
    let (output, directory) = run_faults("--schedule all --list");
    assert_eq!(parse_report(&output), "healthy");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn rejects_invalid_arguments_before_it_creates_devnet() {
    for (arguments, expected_text) in [
        ("--schedule healthy,unknown-name", "unknown-name"),
        ("--schedule liars:unknown-name", "unknown-name"),
        ("--schedule ../../../plans/reference.toml", "sets churn_per_hour"),
        ("--schedule healthy --nodes 3", "--nodes"),
        ("--schedule liars --byzantine-executable missing-file", "missing-file"),
    ] {
        let (output, directory) = run_faults(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected_text), "{message}");
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }
}
