//! The tables that show where the time went.

use dervanta_history::BlockStatistics;
use dervanta_load::BlockUsage;
use dervanta_testnet::*;
use dervanta_types::Height;
use serde_json::{Value, json};

use crate::fixture::{START_MS, TestRun};

const RATES_PLAN: &str = r#"
version = 1
rate = 10
phases = [
    { name = "light", duration = "20s" },
    { name = "heavy", duration = "10s" },
    { name = "backlog", duration = "10s" },
    { name = "killed", duration = "10s", action = { kill = { fraction = 0.25 } } },
    { name = "still-killed", duration = "10s" },
]
"#;

/// Host `index` has 25 validators, which reach stage `s` of height `h` after `1000 s + 100 h` ms,
/// plus 1 ms for each validator of a lower index.
fn create_phase_time(index: usize, heights: &[u64], running_ms: u64) -> PhaseTime {
    let create_times = |height: u64| {
        std::array::from_fn(|stage| {
            let first_ms = (1000 * stage + 100 * height as usize + 25 * index) as i32;
            (first_ms..first_ms + 25).collect()
        })
    };
    let thread = ThreadTime {
        running_us: running_ms * 250_000,
        kernel_us: 500_000,
        queued_us: 50_000_000,
        slice_count: 5000,
    };
    PhaseTime {
        elapsed_ms: 20_000,
        machine: MachineCounters {
            user_ms: 40_000,
            kernel_ms: 8000,
            idle_ms: 32_000 - 8000 * index as u64,
            stolen_ms: 8000 * index as u64,
            sent_segment_count: 20_000,
            retransmitted_segment_count: 200,
            new_connection_count: 40,
        },
        node_ms: 500_000,
        threads: [("main".into(), thread), ("peers".into(), thread)].into(),
        interval_count: 10,
        intervals: [[1000, 50_000, 20_000]; 6],
        heights: heights.iter().map(|&height| (Height(height), create_times(height))).collect(),
    }
}

fn set_phase_times(run: &mut TestRun, create_phases: impl Fn(usize) -> Vec<PhaseTime>) {
    for (index, host) in run.hosts.iter_mut().enumerate() {
        let phases = create_phases(index);
        host.time = TimeRecord { processor: "A <b> CPU".into(), has_ifma: index > 0, phases };
    }
}

#[track_caller]
fn check_rows(run: &TestRun, rows: &[&str]) {
    let text = run.read_output("report.md");
    for row in rows {
        assert!(text.replace(' ', "").contains(&row.replace(' ', "")), "{row} is not in {text}");
    }
}

#[test]
fn ranks_the_validators_of_all_hosts_and_names_the_slowest_host() {
    let mut run = TestRun::new();
    let heights: [&[u64]; 3] = [&[1, 2, 4], &[], &[5]];
    set_phase_times(&mut run, |index| {
        heights.map(|list| create_phase_time(index, list, 50)).into()
    });
    let report = run.merge_records().unwrap();
    let phase = &report["time"]["phases"][0];
    let expected = json!({
        "name": "commit",
        "finished_ms": [3249, 3289, 3298, 3299],
        "validator_count": 100,
        "interval_ms": [100.0, 5.0, 2.0],
    });
    assert_eq!(phase["stages"][3], expected);
    assert_eq!(phase["slow_counts"], json!({"3": {"slowest_tenth": 30, "slowest_hundredth": 3}}));
    // One phase is free of faults, which is too few for a fit.
    assert_eq!(report["time"]["cpu_fit"], Value::Null);
    check_rows(
        &run,
        &[
            "| header | 249 / 289 / 298 / 299 (100) | - | 549 / 589 / 598 / 599 (100) |",
            "| On disk, in fsyncs | 12.0 | - | 12.0 |",
            "| (all) | 50.0 / 2.0 / 200 (20) |",
            "| Stolen (%) | 15 (0 to 30; 30) |",
            "| healthy | The tenth with most stolen time | 1 | 100% | 100% | 50 | 10 | 10 | 30 |",
            "| healthy | Without IFMA | 1 | 0% | 0% |",
            r"| 2 | A \<b\> CPU | 4 | yes | 50 | 10 | 20 | 20 | 1000 | 10 | 2 |",
        ],
    );
}

#[test]
fn omits_heights_that_only_a_lagging_host_has_sampled() {
    let mut run = TestRun::new();
    // A plan of three phases samples 106 heights in each.
    let mut heights: Vec<u64> = (1..=233).collect();
    heights.sort_by_key(|height| height.wrapping_mul(0x9e37_79b9_7f4a_7c15));
    set_phase_times(&mut run, |index| {
        let range = if index == 0 { 100..206 } else { 0..106 };
        vec![create_phase_time(index, &heights[range], 50)]
    });
    let phase = &run.merge_records().unwrap()["time"]["phases"][0];
    assert_eq!(phase["sampled_height_count"], 106);
    assert_eq!(phase["stages"][0]["validator_count"], 75);
}

#[test]
fn fits_the_cpu_time_of_the_fault_free_phases() {
    let mut run = TestRun::new();
    let plan = Plan::parse_text(RATES_PLAN).unwrap();
    run.churn = None;
    run.hosts.iter_mut().for_each(|host| host.plan_hash = plan.compute_hash());
    for load in &mut run.loads {
        // A block every second, with 500 receipts in the first phase and 2,000 in the others.
        let (block, usage) = (load.blocks[0], load.block_usages[0]);
        (load.plan, load.blocks, load.block_usages) = (plan.clone(), Vec::new(), Vec::new());
        for index in 0..70 {
            let timestamp_ms = START_MS + 1000 * index;
            let (height, first_seen_ms) = (Height(index + 1), timestamp_ms + 500);
            load.blocks.push(BlockStatistics { height, timestamp_ms, first_seen_ms, ..block });
            let applied_count = if index < 20 { 500 } else { 2000 };
            load.block_usages.push(BlockUsage { applied_count, ..usage });
        }
        for transaction in &mut load.transactions {
            let is_in_backlog = (30_000..40_000).contains(&(transaction.scheduled_ms - START_MS));
            transaction.receipt.as_mut().unwrap().latency_ms =
                if is_in_backlog { 2100 } else { 1000 };
        }
    }
    let running_ms = [50, 80, 500, 500, 500];
    set_phase_times(&mut run, |index| {
        running_ms.map(|ms| create_phase_time(index, &[], ms)).into()
    });
    run.hosts.iter_mut().for_each(|host| host.observations.clear());
    let fit = &run.merge_records().unwrap()["time"]["cpu_fit"];
    assert_eq!(fit["phases"], json!(["light", "heavy"]));
    check_rows(
        &run,
        &[
            "**40.0 ms for each height and 20.0 us for each transaction**",
            "| 1.00 | 2000 | 500 | 80.0 | 0 |",
            "| main | 25.0 / 100 | 40.0 / 100 |",
            "or the round's end | 875 | 860 |",
        ],
    );
}

#[test]
fn reads_a_host_record_of_an_earlier_release() {
    let mut run = TestRun::new();
    let mut host = json!(run.hosts.pop().unwrap());
    host.as_object_mut().unwrap().remove("time").unwrap();
    run.write_input("earlier.json", host.to_string());
    let report = run.merge_records().unwrap();
    assert_eq!((&report["gaps"], &report["time"]["hosts"][3]["usage"]), (&json!([]), &Value::Null));
    assert!(!run.read_output("report.md").contains("Time: when the validators finished"));
}
