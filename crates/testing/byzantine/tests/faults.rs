//! Runs the extended mix under kills, a partition and a liar.

use clap::Parser;
use dervanta_faults::{FaultOptions, run_faults};

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    options: FaultOptions,
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn keeps_promises_for_groups_keys_collections_and_refunds() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "faults --schedule marketplace --seed 1 --rate 30 --timeout-factor 4 \
        --round-interval 600ms --accounts 200 --items 200 --group-count 4 --epoch-length 60 \
        --ejection-timeout 720";
    let executable = Some(env!("CARGO_BIN_EXE_dervanta-byzantine").into());
    let options = FaultOptions {
        directory: directory.path().into(),
        node_executable: executable.clone(),
        byzantine_executable: executable,
        ..Arguments::parse_from(arguments.split_whitespace()).options
    };
    let report = run_faults(&options, |_| Ok(())).await.unwrap().schedules.remove(0);
    assert!(report.passed, "{:#?}\nlogs are in {}", report.failures, directory.keep().display());
    let bench = report.measurements.bench.unwrap();
    println!("{bench}");
    assert!(bench.counts.applied > bench.counts.offered / 2, "{bench}");
}
