//! The times and node sets that a testnet plan determines.

use std::collections::BTreeSet;

use dervanta_testnet::{ChurnKind, Conditions, Plan};

const NODE_COUNT: usize = 10_000;
const PLAN: &str = r#"
version = 1
rate = 3000
phases = [
    { name = "churn", duration = "45s", churn_per_hour = 200 },
    { name = "crash", duration = "90s", action = { kill = { fraction = 0.3 } } },
    { name = "restart", duration = "1m", action = { restart = { empty_disk_fraction = 0.1 } } },
    { name = "partition", duration = "5s", action = { partition = { fraction = 0.5 } } },
    { name = "heal", duration = "45s", churn_per_hour = 200, action = "heal" },
    { name = "lie", duration = "5s", action = { lie = { fraction = 0.3, behaviours = "random" } } },
    { name = "honest", duration = "5s", action = "honest" },
]
"#;

#[test]
fn selects_one_faulty_set_over_all_hosts() {
    let plan = Plan::parse_text(PLAN).unwrap();
    let conditions = plan.list_conditions(NODE_COUNT);
    let count_nodes = |Conditions { stopped, restarted, emptied, isolated, lying, .. }: &_| {
        [stopped, restarted, emptied, isolated, lying].map(BTreeSet::len)
    };
    let expected = [
        [0; 5],
        [3000, 0, 0, 0, 0],
        [0, 3000, 300, 0, 0],
        [0, 0, 0, 5000, 0],
        [0; 5],
        [0, 0, 0, 0, 3000],
        [0; 5],
    ];
    assert_eq!(conditions.iter().map(count_nodes).collect::<Vec<_>>(), expected);
    let faulty_nodes = plan.list_faulty_nodes(NODE_COUNT);
    assert_eq!(faulty_nodes.len(), 3000);
    assert!(conditions[2].emptied.is_subset(&faulty_nodes));
    assert!(faulty_nodes.union(&conditions[3].isolated).all(|&node| node >= 2));
    assert_eq!(faulty_nodes.iter().map(|node| node / 40).collect::<BTreeSet<_>>().len(), 250);
    assert_ne!(Plan { seed: 1, ..plan }.list_faulty_nodes(NODE_COUNT), faulty_nodes);
}

#[test]
fn alternates_joins_and_exits_and_carries_interval_over_phases() {
    let plan = Plan::parse_text(PLAN).unwrap();
    let requests = plan.list_churn_requests(NODE_COUNT).unwrap();
    let seconds = requests.iter().map(|request| request.offset.as_secs_f64().round() as u64);
    assert_eq!(seconds.collect::<Vec<_>>(), [0, 18, 36, 209, 227]);
    let (joins, exits): (Vec<_>, Vec<_>) =
        requests.into_iter().partition(|request| request.kind == ChurnKind::Join);
    assert_eq!(joins.iter().map(|join| join.node).collect::<Vec<_>>(), [10_000, 10_001, 10_002]);
    let exit_nodes: BTreeSet<_> = exits.iter().map(|exit| exit.node).collect();
    assert_eq!((&exit_nodes - &plan.list_faulty_nodes(NODE_COUNT)).len(), 2);
    let message = plan.list_churn_requests(3).unwrap_err().to_string();
    assert!(message.contains("more exits than the 1 eligible"), "{message}");
}

#[test]
fn rejects_invalid_values_by_name() {
    for (old_text, new_text, expected_text) in [
        ("version = 1", "version = 2", "version is 2"),
        ("\"crash\"", "\"churn\"", "two phases have the name"),
        ("\"crash\"", "\"<b>\"", "ASCII letters"),
        ("90s", "0s", "duration is 0ns"),
        ("0.5", "nan", "the fraction is NaN"),
        ("= 200 }", "= 99999 }", "churn_per_hour is 99999"),
        ("kill", "stop", "unknown variant `stop`"),
        ("empty_disk_fraction", "fraction", "fraction"),
    ] {
        let error = Plan::parse_text(&PLAN.replace(old_text, new_text)).unwrap_err();
        assert!(format!("{error:#}").contains(expected_text), "{error:#}");
    }
}
