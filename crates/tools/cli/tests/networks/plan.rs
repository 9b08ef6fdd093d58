//! `testnet start --plan` and `testnet churn`, with loopback addresses as hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;

use dervanta_devnet::find_free_base_port;
use dervanta_devnet::log::find_events;
use dervanta_plan::NodeSets;
use dervanta_testnet::{ChurnOutcome, ChurnRecord, HostRecord, Plan, StartCause};
use dervanta_types::clock::get_unix_time_ms;
use serde::de::DeserializeOwned;

use crate::support::{Workspace, wait_until};

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
const NODE_COUNT: usize = 8;
/// The last phase lasts until the test sends SIGTERM, so no assertion depends on speed.
const PLAN: &str = r#"
version = 1
rate = 0
phases = [
    { name = "churn", duration = "4s", churn_per_hour = 1800 },
    { name = "crash", duration = "2s", action = { kill = { fraction = 0.25 } } },
    { name = "restart", duration = "2s", action = { restart = { empty_disk_fraction = 0.5 } } },
    { name = "partition", duration = "3s", action = { partition = { fraction = 0.5 } } },
    { name = "heal", duration = "2s", action = "heal" },
    { name = "lie", duration = "2s", action = { lie = { fraction = 0.25, behaviours = "random" } } },
    { name = "honest", duration = "10m", action = "honest" },
]
"#;

/// Prepares two hosts with one spare each, and writes `plan.toml`.
fn prepare_workspace(plan: &str) -> Workspace {
    let workspace = Workspace::new();
    workspace.run_command(&format!(
        "testnet prepare --hosts 127.0.0.6,127.0.0.7 --nodes-per-host 4 --spares-per-host 1 \
         --accounts 20 --items 20 --group-count 2 --round-interval 500ms --epoch-length 4 \
         --dkg-phase-length 6 --activation-delay 2 --seed a --directory net --base-port {}",
        find_free_base_port(5).unwrap()
    ));
    fs::write(workspace.get_path("plan.toml"), plan).unwrap();
    for (target, name) in [(env!("CARGO_BIN_EXE_dervanta"), "dervanta"), (FIXTURES, "fixtures")] {
        std::os::unix::fs::symlink(target, workspace.get_path(name)).unwrap();
    }
    workspace
}

fn format_plan_flags(start_time: u64) -> String {
    format!("--directory net --plan plan.toml --start-time {start_time}")
}

fn format_start_command(host_index: usize, start_time: u64) -> String {
    format!(
        "testnet start {} --host-index {host_index} --state-directory state --threads 1 \
         --output host-{host_index}.json --node-executable fixtures/verbose-node.sh \
         --byzantine-executable fixtures/marked-node.sh",
        format_plan_flags(start_time)
    )
}

fn read_record<T: DeserializeOwned>(workspace: &Workspace, file_name: &str) -> Option<T> {
    Some(serde_json::from_slice(&fs::read(workspace.get_path(file_name)).ok()?).unwrap())
}

#[test]
fn applies_every_action_and_records_one_chain() {
    let workspace = prepare_workspace(PLAN);
    let start_time = get_unix_time_ms() / 1000 + 5;
    let commands = [
        format_start_command(0, start_time),
        format_start_command(1, start_time),
        format!("testnet churn {} --output churn.json", format_plan_flags(start_time)),
    ];
    let processes = commands.map(|command| workspace.spawn_command(&command));
    let read_hosts = || -> Vec<HostRecord> {
        ["host-0.json", "host-1.json"]
            .iter()
            .flat_map(|name| read_record(&workspace, name))
            .collect()
    };
    let plan = Plan::parse_text(PLAN).unwrap();
    wait_until("the join has voted and the exit is effective", || {
        read_record::<ChurnRecord>(&workspace, "churn.json").is_some_and(|record| {
            let [join, exit] = &record.requests[..] else { panic!("{record:?}") };
            join.last_vote_height.is_some() && exit.effective_offset_ms.is_some()
        })
    });
    wait_until("every node is honest and synced in the last phase", || {
        read_hosts().iter().all(|host| {
            let sample = host.samples.last().filter(|_| host.phases.len() == plan.phases.len() - 1);
            sample.is_some_and(|sample| sample.synced_count == sample.running_count)
        })
    });
    drop(processes);

    let churn: ChurnRecord = read_record(&workspace, "churn.json").unwrap();
    assert!(churn.requests.iter().all(|request| request.outcome == ChurnOutcome::Succeeded));
    let hosts = read_hosts();
    let mut heads = BTreeMap::new();
    for host in &hosts {
        assert_eq!((host.is_complete, host.phases.len()), (false, plan.phases.len()));
        assert_eq!((&host.errors[..], host.unexpected_exit_count), (&[][..], 0));
        let last_phase = host.phases.last().unwrap();
        assert!(last_phase.nodes.iter().all(|node| node.resident_mib > 0 && !node.has_lied));
        assert!(host.phases.iter().any(|phase| phase.summed_block_count > 0));
        let mut heights = host.time.phases.iter().flat_map(|phase| phase.heights.values());
        assert!(heights.any(|stages| stages.iter().all(|times_ms| !times_ms.is_empty())));
        let mut main_threads =
            host.time.phases.iter().filter_map(|phase| phase.threads.get("main"));
        assert!(!cfg!(target_os = "linux") || main_threads.any(|thread| thread.running_us > 0));
        for observation in &host.observations {
            let head = (observation.block_id, observation.state_root);
            assert_eq!(*heads.entry(observation.height).or_insert(head), head);
        }
    }
    assert!(heads.len() > 1);

    let conditions = plan.list_conditions(&NodeSets::new(NODE_COUNT, &[], plan.seed));
    let list_started_nodes = |cause| -> BTreeSet<usize> {
        let starts = hosts.iter().flat_map(|host| &host.starts);
        starts.filter(|start| start.cause == cause).map(|start| start.node).collect()
    };
    let (faulty_nodes, emptied_nodes) = (&conditions[1].stopped, &conditions[2].emptied);
    assert_eq!(list_started_nodes(StartCause::Spare), [NODE_COUNT].into());
    assert_eq!(list_started_nodes(StartCause::EmptyDisk), *emptied_nodes);
    assert_eq!(list_started_nodes(StartCause::Restart), faulty_nodes - emptied_nodes);
    let get_log_path = |node| workspace.get_path(&format!("state/nodes/{node}/node.log"));
    let find_node_events = |node, name| find_events(&get_log_path(node), name).unwrap();
    let list_logging_nodes = |name| -> BTreeSet<usize> {
        (0..=NODE_COUNT).filter(|&node| !find_node_events(node, name).is_empty()).collect()
    };
    assert_eq!(list_logging_nodes("marked_node"), *faulty_nodes);
    assert_eq!(list_logging_nodes("safety_log_lost"), *emptied_nodes);
    for node in [0, 1] {
        let changes = find_node_events(node, "partition_changed");
        let counts: Vec<_> =
            changes.iter().map(|event| event.fields["unreachable_count"].clone()).collect();
        assert_eq!(counts, [4, 0]);
    }
}

#[test]
fn completes_plan_and_records_exits_when_every_node_fails() {
    let workspace = prepare_workspace(
        "version = 1\nrate = 0\nphases = [{ name = \"churn\", duration = \"3s\", churn_per_hour = 1 }]",
    );
    let start_time = get_unix_time_ms() / 1000 + 5;
    let _processes = [
        format!("{} --stop-delay 0s -- --unknown-flag", format_start_command(1, start_time)),
        format!("testnet churn {} --output churn.json", format_plan_flags(start_time)),
    ]
    .map(|command| workspace.spawn_command(&command));
    let read_host = || read_record::<HostRecord>(&workspace, "host-1.json");
    let read_churn = || read_record::<ChurnRecord>(&workspace, "churn.json");
    wait_until("both records are complete", || {
        read_host().is_some_and(|host| host.is_complete)
            && read_churn().is_some_and(|churn| churn.is_complete)
    });
    let exits = read_host().unwrap().unexpected_exits;
    assert_eq!(exits.iter().map(|exit| exit.node).collect::<BTreeSet<_>>(), [4, 5, 6, 7].into());
    assert!(exits.iter().all(|exit| exit.last_log_line.contains("--help")), "{exits:?}");
    assert_eq!(read_churn().unwrap().requests[0].outcome, ChurnOutcome::Pending);
}

#[test]
fn rejects_infeasible_plan_before_starting_nodes() {
    let workspace = prepare_workspace(PLAN);
    workspace.assert_failure(&format_start_command(0, 1), "the plan has already ended");
    let command = format_start_command(0, get_unix_time_ms() / 1000);
    for (old_text, new_text, expected_text) in [
        ("1800", "4500", "the plan has 3 joins, but --spares-per-host gave 2 spares"),
        ("random", "unknown-name", "rejects the plan's behaviours"),
    ] {
        fs::write(workspace.get_path("plan.toml"), PLAN.replace(old_text, new_text)).unwrap();
        workspace.assert_failure(&command, expected_text);
    }
    assert!(!workspace.get_path("state").exists());
}
