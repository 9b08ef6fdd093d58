//! `testnet emulate`, with real namespaces.

use std::fs::{self, File};
use std::process::Command;

use crate::support::Workspace;

const PLAN: &str = r#"
version = 1
rate = 10
tracked_sender = 0
phases = [
    { name = "lossy", duration = "3s", loss_percent = 5 },
    { name = "partition", duration = "3s", action = { partition = { fraction = 0.25 } } },
    { name = "burst", duration = "3s", rate = 30, action = "heal" },
    { name = "flood", duration = "7s", flood = { account_count = 1, rate = 10 } },
]
"#;
const FLEET_PLAN: &str = r#"
version = 1
rate = 10
phases = [{ name = "healthy", duration = "20s" }]
fleet.region_weights = [0, 0, 0, 3, 1, 0, 0, 0]
fleet.configured_regions = false
fleet.classes = [
    { name = "slow", fraction = 0.25, fsync_delay_ms = 20, reference_verifier = true },
    { name = "unreachable", fraction = 0.5, inbound_blocked = true },
]
"#;
/// A quorum needs every correct node, and each liar offers each collector 1.8 Mbit/s.
const FLOOD_PLAN: &str = r#"
version = 1
rate = 4
phases = [
    { name = "withhold", duration = "6s", action = { lie = { fraction = 0.3, behaviours = "withhold" } } },
    { name = "onset", duration = "15s", action = { lie = { fraction = 0.3, behaviours = "share-flood,withhold" } } },
    { name = "flood", duration = "10s" },
]
"#;
const FLOOD_COMMAND: &str = "testnet emulate --plan plan.toml --output-directory run --nodes 10 \
    --nodes-per-host 5 --downlink-mbit-per-second 0.8 --load-count 1 --loss-percent 0 --accounts 100 \
    --items 100 --group-count 2 --round-interval 1s --threads 1 --start-delay 14s --drain-timeout 1m";
const COMMAND: &str = "testnet emulate --plan plan.toml --output-directory run --nodes 4 \
    --load-count 1 --loss-percent 0 --accounts 100 --items 100 --group-count 2 --round-interval 1s \
    --threads 1 --start-delay 10s --drain-timeout 2m";

fn create_workspace(plan: &str) -> Workspace {
    let workspace = Workspace::new();
    fs::write(workspace.get_path("plan.toml"), plan).unwrap();
    workspace
}

fn can_create_machines() -> bool {
    Command::new("unshare").args(["--net", "true"]).status().is_ok_and(|status| status.success())
        && File::open("/dev/net/tun").is_ok()
}

#[test]
fn applies_each_phase_to_packets_or_names_the_missing_privilege() {
    let workspace = create_workspace(PLAN);
    if !can_create_machines() {
        return workspace.assert_failure(COMMAND, "cannot create a ");
    }
    let report = workspace.run_command(COMMAND);
    let total = &report["total"];
    assert_eq!(
        [&report["violations"], &total["unknown"], &report["unexpected_exit_count"]],
        [0; 3]
    );
    assert!(total["applied"].as_u64() > Some(0), "{total}");
    assert!(total["tracked_sender"]["offered"].as_u64() > Some(0), "{total}");
    assert!(report["phases"][3]["flood"]["accepted"].as_u64() > Some(0));
    assert!(total["blocks"]["mean_bytes"].as_u64() > Some(0), "{total}");
    let list_affected_phases = |field: &str| {
        [0, 1, 2].map(|index| report["phases"][index]["network"][field].as_u64().unwrap() > 0)
    };
    assert_eq!(list_affected_phases("lost_count"), [true, false, false]);
    assert_eq!(list_affected_phases("blocked_count"), [false, true, false]);
    assert!(workspace.get_path("run/state/nodes/0/node.log").exists());
    assert!(!workspace.get_path("run/state/nodes/0/data").exists());
    workspace.assert_failure(COMMAND, "--output-directory run is not empty");
}

#[test]
fn applies_the_classes_of_a_fleet_or_names_the_missing_privilege() {
    let workspace = create_workspace(FLEET_PLAN);
    if !can_create_machines() {
        return workspace.assert_failure(COMMAND, "cannot create a ");
    }
    let report = workspace.run_command(COMMAND);
    assert_eq!([&report["violations"], &report["unexpected_exit_count"]], [0; 2]);
    assert!(report["total"]["applied"].as_u64() > Some(0), "{report}");
    // The two blocked nodes keep dialling each other.
    assert!(report["phases"][0]["network"]["blocked_count"].as_u64() > Some(0));
}

/// Without the defences against floods, the downlinks overflow until the end, and the chain all but halts.
///
/// The liars run `dervanta-byzantine`, which `cargo test --workspace` builds beside `dervanta`.
#[test]
fn finalizes_during_a_share_flood_on_shared_downlinks_or_names_the_missing_privilege() {
    let workspace = create_workspace(FLOOD_PLAN);
    if !can_create_machines() {
        return workspace.assert_failure(FLOOD_COMMAND, "cannot create a ");
    }
    let report = workspace.run_command(FLOOD_COMMAND);
    let [onset, flood] = [1, 2].map(|index| &report["phases"][index]);
    println!("{} {}\n{} {}", onset["network"], onset["blocks"], flood["network"], flood["blocks"]);
    assert_eq!(
        [&report["violations"], &report["unexpected_exit_count"], &report["total"]["unknown"]],
        [0; 3]
    );
    assert!(onset["network"]["overflow_count"].as_u64() > Some(0), "{}", onset["network"]);
    let [overflow_count, sent_count] =
        ["overflow_count", "sent_count"].map(|field| flood["network"][field].as_u64().unwrap());
    assert!(20 * overflow_count < sent_count, "{}", flood["network"]);
    assert!(flood["blocks"]["count"].as_u64() > Some(0), "{}", flood["network"]);
}

#[test]
fn rejects_invalid_settings_before_creating_anything() {
    for (plan, flags, expected_text) in [
        (PLAN, "--uplink-mbit-per-second 0", "uplink_mbit_per_second is 0"),
        (PLAN, "--downlink-mbit-per-second 0", "--downlink-mbit-per-second is 0"),
        (PLAN, "--nodes-per-host 3", "expected a multiple of --nodes-per-host 3"),
        (PLAN, "--nodes-per-host 2", "partitions, fleet classes and --silent-crashes need 1"),
        (PLAN, "--wan", "--wan would add its delays"),
        (&PLAN.replace("loss_percent = 5", "loss_percent = 101"), "", "loss_percent is 101"),
        (&PLAN.replace("loss_percent", "churn_per_hour"), "", "no spare nodes"),
        (&PLAN.replace("rate = 30", "rate = 0"), "", "the plan's rate 0"),
        (&FLEET_PLAN.replace("0.25", "25"), "", "fraction is 25"),
        (&FLEET_PLAN.replace("3, 1", "0, 0"), "", "each of region_weights is 0"),
        (&FLEET_PLAN.replace("unreachable", "slow"), "", "two classes have the name"),
    ] {
        let workspace = create_workspace(plan);
        workspace.assert_failure(&format!("{COMMAND} {flags}"), expected_text);
        assert!(!workspace.get_path("run").exists());
    }
}
