//! The figures of each phase.

use dervanta_history::{OutcomeKind, Rejections};
use dervanta_testnet::*;
use dervanta_types::Failure;
use dervanta_types::api::ErrorCode;
use serde_json::{Value, json};

use crate::fixture::TestRun;

/// Returns the value at `pointer` in each phase.
#[track_caller]
fn list_values(report: &Value, pointer: &str) -> Value {
    let phases = report["phases"].as_array().unwrap().iter();
    phases.map(|phase| phase.pointer(pointer).cloned().unwrap_or_default()).collect()
}

#[test]
fn assigns_transactions_by_send_time_and_blocks_by_finality() {
    let report = TestRun::new().merge_records().unwrap();
    assert_eq!(report["gaps"], json!([]));
    for (pointer, expected) in [
        ("/offered", json!([200, 200, 200])),
        ("/latency_ms/max", json!([25_000, 23_000, 6000])),
        ("/trimmed_latency_ms/max", json!([6000, 23_000, 6000])),
        ("/send_lag_ms/p99", json!([5, 5, 5])),
        ("/resume_ms", json!([4000, 23_000, 3000])),
        ("/blocks/count", json!([4, 0, 4])),
        ("/view_counts", json!([{"0": 4}, {}, {"0": 3, "3": 1}])),
        ("/first_block_ms", json!([4000, null, 3000])),
        ("/longest_gap_ms", json!([5000, 20_000, 5000])),
        ("/membership/added_validator_count", json!([1, 0, 0])),
        ("/membership/active_group_count", json!([1, 1, 2])),
        ("/membership/activated_group_count", json!([0, 0, 1])),
        ("/membership/on_chain_beacon_count", json!([0, 0, 2])),
        ("/blocks/on_chain_signer_count", json!([0, 0, 1])),
    ] {
        assert_eq!(list_values(&report, pointer), expected, "{pointer}");
    }
    assert_eq!(
        report["phases"][1]["latency_ms"],
        json!({"p50": 13_000, "p99": 22_800, "max": 23_000})
    );
    assert_eq!(report["total"]["longest_gap_ms"], 24_000);
    assert_eq!(report["generators"][1]["peak_cpu_cores"], 0.25);

    let timeline = report["timeline"].as_array().unwrap();
    let receipt_counts: Value =
        timeline.iter().map(|interval| interval["applied"].clone()).collect();
    assert_eq!(receipt_counts, json!([80, 100, 0, 0, 290, 100, 30]));
    assert!(timeline.iter().all(|interval| interval["hosts"]["running_count"] == 4));
}

#[test]
fn counts_transaction_without_receipt_as_infinitely_late() {
    let mut run = TestRun::new();
    let outcomes = [OutcomeKind::Refused, OutcomeKind::Expired, OutcomeKind::Unknown];
    for (transaction, outcome) in run.loads[1].transactions[200..].iter_mut().zip(outcomes) {
        (transaction.outcome, transaction.receipt) = (outcome, None);
    }
    run.loads[0].transactions[250].outcome = OutcomeKind::Failed;
    let phase = &run.merge_records().unwrap()["phases"][2];
    let counts = ["applied", "failed", "refused", "expired", "unknown"].map(|name| &phase[name]);
    assert_eq!(json!(counts), json!([196, 1, 1, 1, 1]));
    assert!(phase["latency_ms"]["p50"].is_u64());
    assert!(phase["latency_ms"]["p99"].is_null() && phase["latency_ms"]["max"].is_null());
    assert!(run.read_output("report.md").contains("| infinite | infinite |"));
}

#[test]
fn summarizes_honest_nodes_over_hosts() {
    let mut run = TestRun::new();
    run.hosts[3].phases[2].nodes[0].has_lied = true;
    let report = run.merge_records().unwrap();
    for (pointer, expected) in [
        ("/nodes/cpu_cores/median", json!([0.5, 0.5, 0.5])),
        ("/nodes/cpu_cores/max_node", json!([3, 3, 2])),
        ("/nodes/pruning_usage/resident_mib/mean", json!([350.0, 350.0, 300.0])),
        ("/nodes/archive_usage/resident_mib/max", json!([200.0, 200.0, 200.0])),
        ("/nodes/resident_mib/max", json!([400.0, 400.0, 300.0])),
        ("/nodes/sent_bytes_per_block/max", json!([4000.0, null, 3000.0])),
        ("/nodes/peak_upload_mbit_per_second/max", json!([40.0, 40.0, 30.0])),
    ] {
        assert_eq!(list_values(&report, pointer), expected, "{pointer}");
    }
}

#[test]
fn separates_starts_by_cause_and_counts_requests() {
    let mut run = TestRun::new();
    for (node, cause, offset_ms, voting_ms) in [
        (0, StartCause::Launch, -9000, Some(3000)),
        (1, StartCause::Restart, 40_100, Some(7000)),
        (2, StartCause::EmptyDisk, 40_100, Some(15_000)),
        (3, StartCause::EmptyDisk, 40_100, None),
    ] {
        let start =
            NodeStart { node, cause, offset_ms, responding_ms: None, synced_ms: None, voting_ms };
        run.hosts[node].starts.push(start);
    }
    run.churn.as_mut().unwrap().requests.push(ChurnRequest {
        kind: ChurnKind::Join,
        node: 4,
        validator: None,
        outcome: ChurnOutcome::Succeeded,
        attempt_count: 1,
        error: None,
        scheduled_offset_ms: 0,
        final_offset_ms: Some(4000),
        final_height: None,
        effective_height: None,
        effective_offset_ms: Some(45_000),
        voting_offset_ms: None,
        last_vote_height: None,
    });
    let report = run.merge_records().unwrap();
    assert_eq!(report["initial_starts"]["launch"]["voting_ms"]["max"], 3000);
    let starts = &report["phases"][2]["starts"];
    assert_eq!(starts["restart"]["voting_ms"]["max"], 7000);
    assert_eq!(starts["empty_disk"]["voting_ms"], json!({"p50": 15_000, "p99": null, "max": null}));
    let expected = json!({"scheduled": 1, "succeeded": 1, "effective": 1, "voting": 0});
    assert_eq!(report["phases"][0]["membership"]["joins"], expected);
}

#[test]
fn keeps_log_text_as_text() {
    let mut run = TestRun::new();
    run.hosts[1].unexpected_exit_count = 1;
    run.hosts[1].unexpected_exits.push(NodeExit {
        node: 1,
        offset_ms: 25_000,
        is_lying: false,
        status: "signal: 9".to_owned(),
        last_log_line: "<img src=x>\n# [link](y) \u{1b}[2J".to_owned(),
    });
    let report = run.merge_records().unwrap();
    assert_eq!(list_values(&report, "/unexpected_exit_count"), json!([0, 1, 0]));
    assert!(run.read_output("report.md").contains(r"\<img src=x\>\n# \[link\](y) \u{1b}\[2J"));
}

#[test]
fn marks_phases_in_every_plot() {
    let run = TestRun::new();
    run.merge_records().unwrap();
    for name in ["latency", "throughput", "chain", "nodes", "stages", "resources"] {
        let svg = run.read_output(&format!("{name}.svg"));
        assert!(svg.starts_with("<svg") && svg.contains("\npartition\n"), "{name}");
        assert!(run.read_output("report.md").contains(&format!("({name}.svg)")));
    }
}

/// A block that waits through a pause can be older than the highest bucket of the histograms.
#[test]
fn marks_stage_percentile_above_highest_bucket_as_lower_bound() {
    let mut run = TestRun::new();
    let cumulative_counts = [[100, 198, 200], [100, 190, 200], [0, 50, 200]];
    for (phase, counts) in run.hosts[0].phases.iter_mut().zip(cumulative_counts) {
        let totals = json!({"bounds_seconds": [1.0, 2.0], "counts": [counts]});
        phase.stages = serde_json::from_value(totals).unwrap();
    }
    let report = run.merge_records().unwrap();
    assert_eq!(list_values(&report, "/stages/3/is_above_range"), json!([false, true, true]));
    let text = run.read_output("report.md").replace(' ', "");
    assert!(text.contains("|1000/2000|1000/>2000|>2000/>2000|"), "{text}");
}

#[test]
fn reports_tagged_transactions_and_floods_separately() {
    let mut run = TestRun::new();
    for load in &mut run.loads {
        load.floods.insert(1, FloodCounts { submitted: 10, accepted: 4 });
        load.transactions[..2].iter_mut().for_each(|entry| entry.tags.is_closing_purchase = true);
    }
    run.loads[0].transactions[0].outcome = OutcomeKind::Failed;
    run.loads[0].transactions[100].tags.is_tracked = true;
    let report = run.merge_records().unwrap();
    for (pointer, expected) in [
        ("/closing_purchases/offered", json!([4, null, null])),
        ("/closing_purchases/applied", json!([3, null, null])),
        ("/tracked_sender/latency_ms/p50", json!([null, 23_000, null])),
        ("/flood/accepted", json!([null, 8, null])),
    ] {
        assert_eq!(list_values(&report, pointer), expected, "{pointer}");
    }
}

#[test]
fn divides_goodput_by_chain_time_and_separates_the_fees_of_floods() {
    let report = TestRun::new().merge_records().unwrap();
    for (pointer, expected) in [
        ("/goodput_per_second", json!([78.0, null, 40.0])),
        ("/space_unit_price", json!([{"min": 10, "max": 40}, null, {"min": 50, "max": 80}])),
        ("/player_fees", json!([1000, 0, 2600])),
        ("/flood_fees", json!([0, 0, 7000])),
        ("/nodes/snapshot_count", json!([10, 10, 10])),
    ] {
        assert_eq!(list_values(&report, pointer), expected, "{pointer}");
    }
}

#[test]
fn counts_overloads_and_the_causes_of_each_outcome() {
    let mut run = TestRun::new();
    let [applied, failed, expired, unknown, ..] = &mut run.loads[0].transactions[..] else {
        unreachable!()
    };
    let last_code = Some(ErrorCode::Overloaded);
    applied.rejections = Rejections { last_code, has_overload: true, overload_response_count: 3 };
    (failed.outcome, failed.failure) = (OutcomeKind::Failed, Some(Failure::FeeBelowPrice));
    (expired.outcome, expired.rejections) = (OutcomeKind::Expired, applied.rejections);
    expired.rejections.last_code = Some(ErrorCode::DrawClosed);
    unknown.outcome = OutcomeKind::Unknown;
    let report = run.merge_records().unwrap();
    assert_eq!(list_values(&report, "/overloaded_count"), json!([2, 0, 0]));
    assert_eq!(list_values(&report, "/overload_response_count"), json!([6, 0, 0]));
    let expected = json!({
        "failed": {"fee_below_price": 1},
        "refused": {},
        "expired": {"draw_closed": 1},
        "unknown": {"none": 1},
    });
    assert_eq!(report["phases"][0]["causes"], expected);
}

#[test]
fn names_the_blocks_that_no_replay_has_reached() {
    let mut run = TestRun::new();
    run.loads[0].blocks.truncate(6);
    assert_eq!(run.merge_records().unwrap()["gaps"], json!([]));
    run.loads[1].blocks.truncate(5);
    let gaps = run.merge_records().unwrap()["gaps"].to_string();
    assert!(gaps.contains("ends at height 6") && gaps.contains("from 53 s"), "{gaps}");
}

#[test]
fn starts_with_a_warning_if_the_generator_was_late() {
    let mut run = TestRun::new();
    assert_eq!(run.merge_records().unwrap()["generator_warnings"], json!([]));
    run.loads[0].transactions[250..260].iter_mut().for_each(|entry| entry.send_lag_ms = 1400);
    let expected = "phase heal: the send lag has p99 1400 ms, above the limit of 300 ms";
    assert_eq!(run.merge_records().unwrap()["generator_warnings"], json!([expected]));
    assert_eq!(run.read_output("report.md").lines().nth(4), Some(&*format!("- {expected}")));
}
