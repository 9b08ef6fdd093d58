//! Protocol version 3 on a new chain, and by signal on one that the release of version 2 started.

use std::ops::Range;

use dervanta_client::NodeClient;
use dervanta_devnet::testing::{create_test_options, find_events, poll_until_some};
use dervanta_devnet::{ChainFlags, Devnet};
use dervanta_types::Height;
use serde_json::Value;

use crate::stored_devnet::{DEVNET, StoredDevnet};
use crate::support::Workspace;

const PORTS: Range<u16> = 28_981..28_993;
/// The node that misses the activation.
const LAGGING_INDEX: usize = 3;

/// Signs a change of the recovery key of `account` into a file, and then sets and removes that key.
/// Returns the command that sends the file.
fn supersede_recovery_key(workspace: &Workspace, account: u32) -> String {
    let options = format!("{DEVNET} --wallet devnet/wallets/account-{account}.json");
    let wallet_name = format!("recovery-{account}.json");
    let wallet = workspace.run_command(&format!("wallet new --wallet {wallet_name} --no-password"));
    let command = format!("account set-recovery-key {}", wallet["public_key"].as_str().unwrap());
    // The command line itself protects a wallet that has stored the delayed transaction.
    let wallet_path = workspace.get_path(&format!("devnet/wallets/account-{account}.json"));
    std::fs::copy(wallet_path, workspace.get_path(&format!("copy-{account}.json"))).unwrap();
    workspace.run_command(&format!(
        "{command} --valid-for 1h --output delayed-{account}.json --wallet copy-{account}.json {DEVNET}"
    ));
    workspace.run_command(&format!("{command} {options}"));
    workspace.run_command(&format!(
        "account set-recovery-key --remove --cosigner {wallet_name} {options}"
    ));
    format!("transaction send delayed-{account}.json {DEVNET}")
}

fn get_recovery_key(workspace: &Workspace, account: u32) -> Value {
    let account = workspace.run_command(&format!("account show {account} {DEVNET}"));
    account["key_change"]["recovery_key"].clone()
}

fn connect_node(devnet: &Devnet, index: usize) -> NodeClient {
    NodeClient::new(&devnet.get_manifest().nodes[index].api_url)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_chain_has_version_3_from_its_first_block() {
    let workspace = Workspace::new();
    let executable = env!("CARGO_BIN_EXE_dervanta");
    let options = create_test_options(&workspace.get_path(""), executable, ChainFlags::default());
    let devnet = Devnet::start(&options).await.unwrap();
    let node = connect_node(&devnet, 0);
    assert_eq!(node.get_block(Height(1)).await.unwrap().header.unwrap().version, 3);
    // Clients of version 2 refuse a genesis with a higher number.
    assert_eq!(node.get_genesis().await.unwrap().version, 2);
    assert_eq!(find_events(&devnet, 0, "signal_missing"), []);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn activates_version_3_by_signal_without_one_validator() {
    let mut chain = StoredDevnet::open_archive(2, "signal-devnet.tar.gz", PORTS).await;
    chain.start_nodes(0..4).await;
    assert_eq!(find_events(&chain.devnet, 0, "signal_missing").len(), 1);
    chain.workspace.run_command(&supersede_recovery_key(&chain.workspace, 1));
    assert!(get_recovery_key(&chain.workspace, 1).is_string(), "version 2 applies the delayed key");
    let node = connect_node(&chain.devnet, 0);
    let protocol = node.get_status().await.unwrap().protocol;
    assert_eq!((protocol.version, protocol.signal_count), (2, 0));

    for index in 0..LAGGING_INDEX {
        chain.devnet.edit_node_command(index, |command| command.push("--signal-version=3".into()));
        chain.start_nodes(index..index + 1).await;
    }
    chain.devnet.kill_node(LAGGING_INDEX);
    poll_until_some("version 3", async || {
        (node.get_status().await.unwrap().protocol.version == 3).then_some(())
    })
    .await;
    let send_command = supersede_recovery_key(&chain.workspace, 2);

    // Node 1 restarts from a snapshot with a key history, and the quorum then needs the lagging node.
    let height = node.get_status().await.unwrap().height;
    poll_until_some("two snapshots", async || {
        (node.get_status().await.unwrap().height.0 > height.0 + 34).then_some(())
    })
    .await;
    chain.start_nodes(LAGGING_INDEX..LAGGING_INDEX + 1).await;
    chain.start_nodes(1..2).await;
    chain.devnet.kill_node(2);
    chain.workspace.assert_failure(&send_command, "recovery key");
    assert_eq!(get_recovery_key(&chain.workspace, 2), Value::Null);
}
