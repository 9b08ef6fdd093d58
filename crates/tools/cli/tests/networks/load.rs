//! `testnet load` and `testnet report`, with loopback addresses as hosts.

use std::fs;

use dervanta_crypto::Hash;
use dervanta_devnet::find_free_base_port;
use dervanta_history::OutcomeKind;
use dervanta_testnet::{LoadRecord, LoadStep};
use dervanta_types::clock::get_unix_time_ms;
use serde_json::Value;

use crate::support::{Workspace, wait_until};

const REPORT_COMMAND: &str = "testnet report --directory net --output-directory report records";
/// The load buys until 500 ms before a close, and nodes admit purchases until 300 ms after it.
const REFUSAL_DELAY_MS: u32 = 800;

/// Prepares one host with four nodes, and a plan with one phase of `duration`.
fn prepare_workspace(duration: &str) -> Workspace {
    let workspace = Workspace::new();
    workspace.run_command(&format!(
        "testnet prepare --hosts 127.0.0.8 --nodes-per-host 4 --accounts 200 --items 200 \
         --group-count 2 --round-interval 500ms --seed load --directory net --base-port {}",
        find_free_base_port(4).unwrap()
    ));
    let plan = format!(r#"phases = [{{ name = "healthy", duration = "{duration}" }}]"#);
    fs::write(workspace.get_path("plan.toml"), format!("version = 1\nrate = 101\n{plan}")).unwrap();
    fs::create_dir(workspace.get_path("records")).unwrap();
    workspace
}

fn format_load_command(index: u32, start_time: u64) -> String {
    format!(
        "testnet load --directory net --plan plan.toml --start-time {start_time} \
         --load-index {index} --load-count 2 --output records/load-{index}.bin"
    )
}

fn read_record(workspace: &Workspace, index: u32) -> Option<LoadRecord> {
    let bytes = fs::read(workspace.get_path(&format!("records/load-{index}.bin"))).ok()?;
    Some(LoadRecord::decode_record(&bytes).unwrap())
}

/// Counts the refusals and expiries at times when a nearby receipt also took [`REFUSAL_DELAY_MS`].
fn count_late_purchases(record: &LoadRecord) -> u64 {
    let is_slow_at = |time_ms: u64| {
        record.transactions.iter().any(|other| {
            other.scheduled_ms.abs_diff(time_ms) <= 100
                && other.receipt.is_some_and(|receipt| receipt.latency_ms >= REFUSAL_DELAY_MS)
        })
    };
    (record.transactions.iter())
        .filter(|sent| matches!(sent.outcome, OutcomeKind::Refused | OutcomeKind::Expired))
        .filter(|sent| is_slow_at(sent.scheduled_ms))
        .count() as u64
}

fn read_report(workspace: &Workspace) -> Value {
    serde_json::from_slice(&fs::read(workspace.get_path("report/report.json")).unwrap()).unwrap()
}

#[test]
fn merges_two_shards_and_detects_planted_conflict() {
    let workspace = prepare_workspace("10s");
    let _host = workspace.spawn_command(
        "testnet start --directory net --host-index 0 --state-directory state --threads 1",
    );
    workspace.run_command("testnet status --directory net --wait --timeout 2m");
    let start_time = get_unix_time_ms() / 1000 + 4;
    let summaries = std::thread::scope(|scope| {
        let workspace = &workspace;
        let run_shard = |index| {
            scope.spawn(move || workspace.run_command(&format_load_command(index, start_time)))
        };
        [0, 1].map(run_shard).map(|thread| thread.join().unwrap())
    });

    let report = workspace.run_command(REPORT_COMMAND);
    let get_count = |value: &Value, name: &str| value[name].as_u64().unwrap();
    let (phase, offered) =
        (&report["phases"][0], summaries.iter().map(|s| get_count(s, "offered")).sum::<u64>());
    assert_eq!((get_count(phase, "offered"), get_count(&report, "violations")), (offered, 0));
    for outcome in ["refused", "expired"] {
        let causes = phase["causes"][outcome].as_object().unwrap();
        assert!(causes.keys().all(|cause| cause == "draw_closed"), "{phase}");
    }
    let records = [0, 1].map(|index| read_record(&workspace, index).unwrap());
    let expected_count = offered - records.iter().map(count_late_purchases).sum::<u64>();
    assert_eq!(get_count(phase, "applied") + get_count(phase, "failed"), expected_count, "{phase}");
    assert!(get_count(phase, "applied") * 10 > expected_count * 9 && offered <= 1010, "{phase}");
    assert_eq!(report["gaps"][0], "hosts without a record: 0");

    let mut record = read_record(&workspace, 1).unwrap();
    assert_eq!(record.step, LoadStep::Complete);
    record.blocks[0].state_root = Some(Hash::ZERO);
    fs::write(workspace.get_path("records/load-1.bin"), record.encode_record()).unwrap();
    workspace.assert_failure(REPORT_COMMAND, r#""code":"violations""#);
    assert_eq!(read_report(&workspace)["violation_details"][0]["kind"], "conflicting_state");
}

#[test]
fn keeps_latencies_after_late_start_and_signal() {
    let workspace = prepare_workspace("1h");
    let load = workspace.spawn_command(&format_load_command(0, get_unix_time_ms() / 1000 - 100));
    wait_until("the load waits for the network", || read_record(&workspace, 0).is_some());
    let _host = workspace.spawn_command(
        "testnet start --directory net --host-index 0 --state-directory state --threads 1",
    );
    wait_until("the record has a receipt", || {
        let record = read_record(&workspace, 0).unwrap();
        record.transactions.iter().any(|transaction| transaction.receipt.is_some())
    });
    drop(load);

    let report = workspace.run_command(REPORT_COMMAND);
    assert!(report["phases"][0]["resume_ms"].as_u64().unwrap() > 100_000);
    let gaps = report["gaps"].to_string();
    for text in ["load machines without a record: 1", " s late", "during the load", "a signal"] {
        assert!(gaps.contains(text), "{gaps}");
    }
}

#[test]
fn records_plan_during_which_no_node_runs() {
    let workspace = prepare_workspace("8s");
    workspace.assert_failure(&format_load_command(0, 1), "the plan has already ended");
    let start_time = get_unix_time_ms() / 1000;
    workspace.assert_failure(&format_load_command(2, start_time), "load index is 2");
    workspace.assert_failure(&format_load_command(0, start_time), "the chain was not live");
    let report = workspace.run_command(REPORT_COMMAND);
    assert_eq!(report["total"]["offered"], 0);
    assert!(report["gaps"].to_string().contains("before its first transaction"), "{report}");
}
