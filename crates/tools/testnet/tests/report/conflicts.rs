//! Conflicts that no single machine can see, planted in otherwise consistent records.

use dervanta_crypto::{BlsSignature, Hash};
use dervanta_history::{Violation, ViolationKind};
use dervanta_testnet::Observation;
use dervanta_types::{BlockId, Height, View};

use crate::fixture::TestRun;

/// Takes the kind and the start of the description of each expected violation.
#[track_caller]
fn assert_violations(expected: &[(&str, &str)], plant: impl FnOnce(&mut TestRun)) {
    let mut run = TestRun::new();
    plant(&mut run);
    let report = run.merge_records().unwrap();
    let details = report["violation_details"].as_array().unwrap();
    assert_eq!(report["violations"], expected.len(), "{details:?}");
    assert_eq!(details.len(), expected.len());
    for (detail, (kind, prefix)) in details.iter().zip(expected) {
        assert_eq!(detail["kind"], *kind);
        assert!(detail["description"].as_str().unwrap().starts_with(prefix), "{detail}");
        assert!(run.read_output("report.md").contains(prefix));
    }
}

#[test]
fn accepts_differences_that_are_not_conflicts() {
    assert_violations(&[], |run| {
        run.loads[0].blocks.truncate(7);
        run.loads[0].blocks[6].state_root = None;
        run.loads[1].blocks[2].view = View(1);
        run.loads[1].blocks[2].first_seen_ms += 500;
    });
}

#[test]
fn detects_conflicts_between_load_machines() {
    assert_violations(&[("conflicting_beacon", "load machine 1: Beacon of height 4")], |run| {
        run.loads[1].blocks[3].beacon = BlsSignature([99; _]);
    });
    assert_violations(&[("conflicting_block", "load machine 1: BlockId of height 9")], |run| {
        run.loads[1].blocks[8].block_id = BlockId([99; 32]);
    });
    assert_violations(&[("conflicting_block", "load machine 1: Timestamp of height 2")], |run| {
        run.loads[1].blocks[1].timestamp_ms += 1;
    });
    assert_violations(&[("conflicting_state", "load machine 1: StateRoot of height 1")], |run| {
        run.loads[1].blocks[0].state_root = Some(Hash::ZERO);
    });
}

#[test]
fn detects_conflicts_between_host_and_replay() {
    assert_violations(&[("conflicting_block", "host 0: BlockId of height 5")], |run| {
        run.hosts.truncate(1);
        run.hosts[0].observations[4].block_id = BlockId([99; 32]);
    });
    assert_violations(&[("conflicting_state", "host 2: StateRoot of height 5")], |run| {
        run.hosts[2].observations[4].state_root = Hash::ZERO;
    });
}

#[test]
fn detects_conflicts_of_hosts_above_every_replay() {
    let create_head = |byte| Observation {
        height: Height(10),
        block_id: BlockId([byte; 32]),
        state_root: Hash::ZERO,
        node_count: 1,
    };
    for host_index in [1, 3] {
        let prefix = format!("host {host_index}: BlockId of height 10");
        assert_violations(&[("conflicting_block", &prefix)], |run| {
            run.hosts[1].observations.push(create_head(1));
            run.hosts[host_index].observations.push(create_head(2));
        });
    }
}

#[test]
fn includes_violations_of_each_load_machine() {
    assert_violations(&[("stale_answer", "load machine 1: node 3")], |run| {
        let description = "node 3: served an old height".to_owned();
        run.loads[1].violations.push(Violation { kind: ViolationKind::StaleAnswer, description });
        run.loads[1].violation_count = 1;
    });
}

/// The first report of a value is the reference, and is itself compared with nothing.
#[test]
fn counts_only_values_that_were_compared() {
    for (load_count, host_count, expected) in [(1, 0, 0), (2, 0, 9 * 4), (1, 3, 3 * 9 * 2)] {
        let mut run = TestRun::new();
        run.loads.truncate(load_count);
        run.hosts.truncate(host_count);
        assert_eq!(run.merge_records().unwrap()["compared_value_count"], expected);
    }
}
