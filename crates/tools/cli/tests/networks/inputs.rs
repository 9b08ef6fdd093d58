//! The files that users write for the test networks.

use std::fs;

use crate::support::Workspace;

const PREPARE: &str = "testnet prepare --nodes-per-host 1 --accounts 4 --items 0 --seed s";

#[test]
fn refuses_each_endless_input_file() {
    let workspace = Workspace::new();
    let load = "testnet load --directory net --start-time 1 --output load.bin --plan";
    for (command, max_mib) in [
        (&*format!("{PREPARE} --directory net --hosts-file"), 4),
        (load, 1),
        ("bench --devnet", 64),
        ("status --devnet", 64),
        ("bench --devnet devnet.json --trace", 256),
    ] {
        workspace.assert_failure(
            &format!("{command} /dev/zero"),
            &format!("exceeds {} bytes", max_mib << 20),
        );
    }
}

/// A redirection in Windows PowerShell writes such a file.
#[test]
fn reads_a_hosts_file_in_utf16() {
    let workspace = Workspace::new();
    let bytes: Vec<_> = "\u{feff}Alpha\r\n\r\n# spare\rbeta\r\n"
        .encode_utf16()
        .flat_map(u16::to_le_bytes)
        .collect();
    fs::write(workspace.get_path("hosts.txt"), bytes).unwrap();
    let [actual, expected] = ["a --hosts-file hosts.txt", "b --hosts alpha,beta"]
        .map(|flags| workspace.run_command(&format!("{PREPARE} --directory {flags}")));
    assert_eq!(actual["chain_id"].as_str().unwrap(), expected["chain_id"]);
}

#[test]
fn reports_an_empty_chain_id_file_as_damaged() {
    let workspace = Workspace::new();
    workspace.run_command(&format!("{PREPARE} --directory net --hosts 127.0.0.1"));
    fs::create_dir_all(workspace.get_path("state/nodes/0")).unwrap();
    fs::write(workspace.get_path("state/nodes/0/chain-id"), "").unwrap();
    let start = "testnet start --directory net --host-index 0 --state-directory state";
    workspace.assert_failure(start, "chain-id is damaged");
}

#[test]
fn replaces_only_a_bond_request_of_the_same_node() {
    let workspace = Workspace::new();
    workspace.run_command(
        "testnet prepare --hosts 127.0.0.8 --nodes-per-host 1 --accounts 8 --items 0 --seed init \
         --directory net",
    );
    workspace.run_command("wallet new --no-password --wallet wallet.json");
    let init = "init --genesis net/genesis --address 127.0.0.8:1 --key-directory";
    for owner in [1, 2] {
        workspace.run_command(&format!("{init} keys --owner {owner}"));
    }
    for (key_directory, name) in [("keys", "wallet.json"), ("other-keys", "bond-request.json")] {
        let content = std::fs::read(workspace.get_path(name)).unwrap();
        let command = format!("{init} {key_directory} --owner 1 --output {name}");
        workspace.assert_failure(&command, "left unchanged");
        assert_eq!(std::fs::read(workspace.get_path(name)).unwrap(), content);
    }
}
