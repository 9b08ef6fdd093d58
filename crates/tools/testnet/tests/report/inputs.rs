//! Missing, partial, damaged and foreign records, and the format of a load record.

use dervanta_crypto::Hash;
use dervanta_history::{OutcomeKind, ReceiptTiming, TransactionSummary};
use dervanta_load::Shard;
use dervanta_testnet::{LoadRecord, LoadStep};
use dervanta_types::{ChainId, Height};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::fixture::{PLAN, START_MS, TestRun};

#[track_caller]
fn assert_refusal(expected_text: &str, modify: impl FnOnce(&mut TestRun)) {
    let mut run = TestRun::new();
    modify(&mut run);
    let message = format!("{:#}", run.merge_records().unwrap_err());
    assert!(message.contains(expected_text), "{message}");
}

#[test]
fn refuses_record_of_another_run() {
    assert_refusal("its chain is", |run| run.loads[1].chain_id = ChainId([1; 32]));
    assert_refusal("host2/host.json is of another run", |run| {
        run.hosts[2].chain_id = ChainId([1; 32])
    });
    assert_refusal("its plan hash is", |run| run.loads[1].plan.phases[2].churn_per_hour = 1);
    assert_refusal("its plan hash is", |run| run.hosts[0].plan_hash = Hash::ZERO);
    assert_refusal("its plan hash is", |run| run.churn.as_mut().unwrap().plan_hash = Hash::ZERO);
    assert_refusal("its start time is", |run| run.hosts[3].start_time += 1);
    assert_refusal("its load count is 3", |run| run.loads[1].shard = Shard::new(1, 3).unwrap());
}

#[test]
fn refuses_input_that_is_absent_or_no_record() {
    assert_refusal("cannot read input absent", |run| run.options.inputs.push("absent".into()));
    assert_refusal("is not a record", |run| {
        let path = run.write_input("node.log", "text");
        run.options.inputs.push(path);
    });
}

#[test]
fn names_missing_machines_and_partial_records() {
    let mut run = TestRun::new();
    run.hosts.truncate(2);
    run.hosts[1].is_complete = false;
    run.hosts[1].phases.truncate(1);
    run.churn = None;
    run.loads.truncate(1);
    run.loads[0].step = LoadStep::Checking;
    run.loads[0].error = Some("timeout".to_owned());
    run.loads[0].transactions.drain(..25);
    let report = run.merge_records().unwrap();
    let expected = json!([
        "hosts without a record: 2-3",
        "hosts whose record ends before the plan: 1",
        "load machines without a record: 1",
        "load machine 0 started 5.0 s late",
        "the record of load machine 0 ends at 70 s, with all latencies, but without the final check: timeout",
        "the plan has churn, and there is no churn record",
    ]);
    assert_eq!(report["gaps"], expected);
    assert_eq!(report["phases"][2]["latency_ms"]["max"], 6000);
}

#[test]
fn names_running_nodes_without_metrics() {
    let mut run = TestRun::new();
    run.hosts[2..].iter_mut().for_each(|host| host.phases[1].nodes.clear());
    let expected = "the node figures of phase partition omit 2 nodes without metrics, on hosts 2-3";
    assert_eq!(run.merge_records().unwrap()["gaps"], json!([expected]));
}

#[test]
fn reports_hosts_without_any_load_record() {
    assert_refusal("--plan is required", |run| run.loads.clear());
    let mut run = TestRun::new();
    run.loads.clear();
    run.options.plan = Some(run.write_input("plan.toml", PLAN));
    let report = run.merge_records().unwrap();
    assert_eq!(report["gaps"], json!(["there is no load record"]));
    assert_eq!(report["phases"][0]["nodes"]["resident_mib"]["max"], 400.0);
    assert!(report["phases"][0]["longest_gap_ms"].is_null());
}

#[test]
fn skips_damaged_files_and_older_copies() {
    let mut run = TestRun::new();
    let expected = run.merge_records().unwrap();
    let (mut old_load, mut old_host) = (run.loads[0].clone(), run.hosts[0].clone());
    old_load.samples.pop();
    old_load.transactions.truncate(10);
    (old_host.is_complete, old_host.phases) = (false, Vec::new());
    for directory in ["a", "z"] {
        run.write_input(&format!("{directory}/load.bin"), old_load.encode_record());
        run.write_input(&format!("{directory}/host.json"), serde_json::to_vec(&old_host).unwrap());
    }
    run.write_input("node.log", [0xff, 0xfe]);
    run.write_input("other.json", "{}");
    assert_eq!(run.merge_records().unwrap(), expected);

    let bytes = run.loads[1].encode_record();
    run.write_input("truncated.bin", &bytes[..bytes.len() - 1]);
    run.write_input("truncated.json", "{\"host_index\":");
    run.hosts[3].version = 1;
    let gaps = run.merge_records().unwrap()["gaps"].to_string();
    for text in ["truncated.bin", "truncated.json", "has version 1", "hosts without a record: 3"] {
        assert!(gaps.contains(text), "{gaps}");
    }
}

/// Batches of 8 transactions, with independent random times, are what a shard of 750 a second sends.
#[test]
fn stores_transaction_in_under_four_bytes() {
    let mut record = TestRun::new().loads.remove(0);
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    record.transactions.clear();
    for batch_index in 0..5000 {
        let sent_ms = START_MS + 11 * (batch_index + 1);
        let (delay_ms, height) = (rng.random_range(1000..30_000), Height(rng.random_range(1..300)));
        record.transactions.extend((0..8).rev().map(|rank| {
            let (send_lag_ms, has_receipt) = (rank * 4 / 3, rng.random_bool(0.99));
            TransactionSummary {
                failure: None,
                rejections: Default::default(),
                tags: Default::default(),
                scheduled_ms: sent_ms - u64::from(send_lag_ms),
                send_lag_ms,
                outcome: if has_receipt { OutcomeKind::Applied } else { OutcomeKind::Unknown },
                receipt: has_receipt
                    .then(|| ReceiptTiming { height, latency_ms: send_lag_ms + delay_ms }),
            }
        }));
    }
    let mut bytes = record.encode_record();
    assert!(bytes.len() < 4 * record.transactions.len(), "{} bytes", bytes.len());
    assert_eq!(LoadRecord::decode_record(&bytes).unwrap(), record);

    bytes[1000] ^= 1;
    assert!(LoadRecord::decode_record(&bytes).is_err());
    bytes["dervanta-load".len()] = 3;
    let message = LoadRecord::decode_record(&bytes).unwrap_err().to_string();
    assert_eq!(message, "the load record has version 3; expected 2");
}
