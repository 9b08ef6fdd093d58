//! `dervanta testnet`, with loopback addresses as hosts.

use std::fs;

use dervanta_devnet::find_free_base_port;
use dervanta_devnet::log::find_events;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::support::{BackgroundCommand, Workspace};

const PREPARE: &str = "testnet prepare --nodes-per-host 2 --accounts 200 --items 200 \
    --group-count 2 --round-interval 500ms";

fn start_host(workspace: &Workspace, host_index: usize) -> BackgroundCommand {
    workspace.spawn_command(&format!(
        "testnet start --directory shared --host-index {host_index} --threads 1 \
         --state-directory host-{host_index}"
    ))
}

#[test]
fn derives_chain_from_seed_and_flags_alone() {
    let workspace = Workspace::new();
    let hosts = "\u{feff}127.0.0.2 # first\r\n\r\n127.0.0.3\r\n";
    fs::write(workspace.get_path("hosts"), hosts).unwrap();
    let prepare = |flags| workspace.run_command(&format!("{PREPARE} {flags}"))["chain_id"].clone();
    let expected = prepare("--hosts 127.0.0.2,127.0.0.3 --seed a --directory first");
    assert_eq!(prepare("--hosts-file hosts --seed a --directory first"), expected);
    assert_eq!(prepare("--hosts-file hosts --seed a --directory copy --include-ledger"), expected);
    assert_ne!(prepare("--hosts-file hosts --seed b --directory other"), expected);
    assert!(!workspace.get_path("first/genesis/ledger.bin").exists());
    assert!(workspace.get_path("copy/genesis/ledger.bin").exists());

    for (flags, expected_text) in [
        ("--hosts-file hosts --seed b", "choose another --directory"),
        ("--hosts 127.0.0.2,127.0.0.2 --seed a", "host entry 2 repeats 127.0.0.2"),
        ("--hosts 127.0.0.2:7000 --seed a", "host entry 1 is"),
    ] {
        workspace.assert_failure(&format!("{PREPARE} --directory first {flags}"), expected_text);
    }
    let start = "testnet start --directory first --state-directory state";
    workspace.assert_failure(&format!("{start} --host-index 2"), "out of range for 2 hosts");
    workspace.assert_failure(&format!("{start} --host-index 1 --nodes 1-2"), "--nodes ends at 2");
    workspace.assert_failure("devnet --directory first", "describes a testnet");
}

#[test]
#[cfg(target_os = "linux")]
fn runs_on_four_hosts_and_survives_kill_and_state_loss() {
    let workspace = Workspace::new();
    workspace.run_command(&format!(
        "{PREPARE} --hosts 127.0.0.2,127.0.0.3,127.0.0.4,127.0.0.5 --seed a --directory prepared \
         --base-port {}",
        find_free_base_port(2).unwrap()
    ));
    fs::rename(workspace.get_path("prepared"), workspace.get_path("shared")).unwrap();
    let wait_until_ready = || {
        let status = workspace.run_command("testnet status --directory shared --wait --timeout 2m");
        assert_eq!(status["compared_count"], 8, "{status}");
    };
    let mut hosts: Vec<_> = (0..4).map(|index| start_host(&workspace, index)).collect();
    wait_until_ready();
    workspace.assert_failure(
        "testnet start --directory shared --host-index 1 --state-directory host-1",
        "nodes 2 to 3 are already running",
    );

    let pid = fs::read_to_string(workspace.get_path("host-1/nodes/3/node.pid")).unwrap();
    kill(Pid::from_raw(pid.trim().parse().unwrap()), Signal::SIGKILL).unwrap();
    let report = workspace.run_command("bench --devnet shared/devnet.json --rate 20 --duration 2s");
    for figure in ["cpu_cores", "resident_mib", "peak_resident_mib"] {
        assert_eq!(report["nodes"][figure]["node_count"], 7, "{report}");
        assert!(report["nodes"][figure]["median"].as_f64().unwrap() > 0.0, "{report}");
    }
    let _second_supervisor = start_host(&workspace, 1);
    wait_until_ready();

    hosts.pop();
    fs::remove_dir_all(workspace.get_path("host-3")).unwrap();
    hosts.push(start_host(&workspace, 3));
    wait_until_ready();
    let has_lost_safety_log =
        |path| !find_events(&workspace.get_path(path), "safety_log_lost").unwrap().is_empty();
    assert!(has_lost_safety_log("host-3/nodes/7/node.log"));
    assert!(!has_lost_safety_log("host-1/nodes/3/node.log"));
}
