//! The times and node sets that a testnet plan determines.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use dervanta_devnet::ChainFlags;
use dervanta_devnet::configuration::Configuration;
use dervanta_plan::{ChurnKind, Conditions, Fleet, NodeSets, Plan};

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
    let (plan, sets) = (Plan::parse_text(PLAN).unwrap(), NodeSets::new(NODE_COUNT, &[], 0));
    let conditions = plan.list_conditions(&sets);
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
    let faulty_nodes = plan.list_faulty_nodes(&sets);
    assert_eq!(faulty_nodes.len(), 3000);
    assert!(conditions[2].emptied.is_subset(&faulty_nodes));
    assert!(faulty_nodes.union(&conditions[3].isolated).all(|&node| node >= 2));
    assert_eq!(faulty_nodes.iter().map(|node| node / 40).collect::<BTreeSet<_>>().len(), 250);
    assert_ne!(plan.list_faulty_nodes(&NodeSets::new(NODE_COUNT, &[], 1)), faulty_nodes);
}

#[test]
fn alternates_joins_and_exits_and_carries_interval_over_phases() {
    let (plan, sets) = (Plan::parse_text(PLAN).unwrap(), NodeSets::new(NODE_COUNT, &[], 0));
    let requests = plan.list_churn_requests(&sets).unwrap();
    let seconds = requests.iter().map(|request| request.offset.as_secs_f64().round() as u64);
    assert_eq!(seconds.collect::<Vec<_>>(), [0, 18, 36, 209, 227]);
    let (joins, exits): (Vec<_>, Vec<_>) =
        requests.into_iter().partition(|request| request.kind == ChurnKind::Join);
    assert_eq!(joins.iter().map(|join| join.node).collect::<Vec<_>>(), [10_000, 10_001, 10_002]);
    let exit_nodes: BTreeSet<_> = exits.iter().map(|exit| exit.node).collect();
    assert_eq!((&exit_nodes - &plan.list_faulty_nodes(&sets)).len(), 2);
    let message = plan.list_churn_requests(&NodeSets::new(3, &[], 0)).unwrap_err().to_string();
    assert!(message.contains("more exits than the 1 eligible"), "{message}");
}

#[test]
fn rejects_invalid_values_by_name() {
    for (old_text, new_text, expected_text) in [
        ("version = 1", "version = 2", "version is 2"),
        ("\"crash\"", "\"churn\"", "two phases have the name"),
        ("\"crash\"", "\"<b>\"", "ASCII letters"),
        ("90s", "0s", "duration is 0ns"),
        ("90s", "10M", "the unit `M` is ambiguous"),
        ("action = \"honest\"", "random = { interval = \"1M\" }", "the unit `M` is ambiguous"),
        ("0.5", "nan", "the fraction is NaN"),
        ("= 200 }", "= 99999 }", "churn_per_hour is 99999"),
        ("kill", "stop", "unknown variant `stop`"),
        ("empty_disk_fraction", "fraction", "fraction"),
        ("{ fraction = 0.5 }", "{ range = [0.5, 0.25] }", "the fraction is -0.25"),
        ("action = \"honest\"", "random = { interval = \"0s\" }", "interval is 0ns"),
        (
            "\"45s\", churn_per_hour = 200 }",
            "\"9h\", random = { interval = \"10s\" } }",
            "6486 phases",
        ),
        ("action = \"honest\"", "action = { turnover = \"start_observers\" }", "out of order"),
    ] {
        let error = Plan::parse_text(&PLAN.replace(old_text, new_text)).unwrap_err();
        assert!(format!("{error:#}").contains(expected_text), "{error:#}");
    }
}

fn get_plan_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../plans")
}

fn create_configuration(host_count: u32, nodes_per_host: u32, region_count: u8) -> Configuration {
    let regions = (0..region_count).collect();
    let flags =
        ChainFlags { nodes: Some(host_count * nodes_per_host), regions, ..Default::default() };
    let hosts = (0..host_count).map(|index| format!("host{index}")).collect();
    Configuration { spares_per_host: 1, ..Configuration::resolve_flags(&flags, hosts).unwrap() }
}

#[test]
fn shipped_plans_fit_a_large_testnet_and_survive_their_record() {
    let configuration = create_configuration(200, 50, 8);
    let paths: Vec<_> =
        get_plan_directory().read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(paths.len() >= 3, "{paths:?}");
    for path in paths {
        let plan = Plan::read_timed(&path).unwrap();
        plan.list_feasible_requests(&configuration).unwrap();
        assert_eq!(Plan::parse_text(&toml::to_string(&plan).unwrap()).unwrap(), plan);
    }
}

#[test]
fn mixed_fleet_has_uneven_regions_and_independent_classes() {
    let plan = Plan::read_timed(&get_plan_directory().join("mixed-fleet.toml")).unwrap();
    let mut node_counts = [0; 8];
    for region in plan.fleet.list_regions(NODE_COUNT) {
        node_counts[usize::from(region)] += 1;
    }
    assert_eq!(node_counts, [1500, 800, 200, 4000, 2500, 200, 500, 300]);
    assert_eq!(Fleet::default().list_regions(10), [0, 1, 2, 3, 4, 5, 6, 7, 0, 1]);

    let sets = NodeSets::new(NODE_COUNT, &[], 0);
    let profiles = plan.fleet.list_profiles(&sets);
    let is_slow = |index: &usize| {
        profiles[*index].list_node_arguments() == ["--fsync-delay-ms=20", "--reference-verifier"]
    };
    let slow_nodes: BTreeSet<_> = (0..NODE_COUNT).filter(is_slow).collect();
    let blocked_nodes: BTreeSet<_> =
        (0..NODE_COUNT).filter(|&index| profiles[index].is_inbound_blocked).collect();
    assert_eq!([slow_nodes.len(), blocked_nodes.len()], [3334, 1000]);
    for nodes in [blocked_nodes, plan.list_faulty_nodes(&sets)] {
        let slow_percent = 100 * (&nodes & &slow_nodes).len() / nodes.len();
        assert!((28..39).contains(&slow_percent), "slow_percent is {slow_percent}");
    }
}

#[test]
fn reference_plan_kills_during_the_burst_and_cuts_off_two_whole_regions() {
    let plan = Plan::read_timed(&get_plan_directory().join("reference.toml")).unwrap();
    let configuration = create_configuration(200, 50, 8);
    let conditions = plan.list_conditions(&plan.resolve_nodes(&configuration).unwrap());
    let kill_index = conditions.iter().position(|phase| phase.stopped.len() == 3000).unwrap();
    assert!(plan.list_rates()[kill_index - 1..=kill_index].iter().all(|&rate| rate > plan.rate));
    let isolated = &conditions.iter().find(|phase| !phase.isolated.is_empty()).unwrap().isolated;
    let regions: BTreeSet<_> =
        isolated.iter().map(|&node| configuration.get_region(node)).collect();
    assert_eq!((isolated.len(), regions.len()), (2500, 2));
    let message = plan.resolve_nodes(&create_configuration(200, 50, 0)).unwrap_err().to_string();
    assert!(message.contains("--regions put no node"), "{message}");
}

#[test]
fn reference_plan_states_the_spare_count_that_it_needs() {
    let path = get_plan_directory().join("reference.toml");
    let requests =
        Plan::read_timed(&path).unwrap().list_feasible_requests(&create_configuration(200, 50, 8));
    let join_count = requests.unwrap().iter().filter(|held| held.kind == ChurnKind::Join).count();
    assert!(std::fs::read_to_string(path).unwrap().contains(&format!(" {join_count} spares.")));
}

#[test]
fn random_faults_fill_two_hours_within_the_tolerance_and_spare_some_nodes() {
    let plan = Plan::read_timed(&get_plan_directory().join("random-faults.toml")).unwrap();
    assert_eq!(plan.get_duration(), Duration::from_hours(2));
    let conditions =
        plan.list_conditions(&plan.resolve_nodes(&create_configuration(3, 8, 0)).unwrap());
    for Conditions { stopped, paused, lying, .. } in &conditions {
        assert!(stopped.len() + paused.len() + lying.len() <= 7);
    }
    let names = plan.phases.iter().filter_map(|phase| phase.name.splitn(3, '-').nth(2));
    assert_eq!(names.collect::<BTreeSet<_>>().len(), 8);
    let killed_nodes: BTreeSet<_> = conditions.iter().flat_map(|phase| &phase.stopped).collect();
    assert!((8..=14).contains(&killed_nodes.len()), "{killed_nodes:?}");
    let Conditions { stopped, paused, isolated, lying, .. } = conditions.last().unwrap();
    assert_eq!([stopped, paused, isolated, lying].map(BTreeSet::len), [0; 4]);
}

#[test]
fn refuses_an_endless_file() {
    let error = Plan::read(Path::new("/dev/zero")).unwrap_err();
    assert!(format!("{error:#}").contains("exceeds 1048576 bytes"), "{error:#}");
}
