//! Upgrades what the release of protocol version 3 stored in `fixtures/version-3`.

use std::ops::Range;

use dervanta_client::NodeClient;
use dervanta_devnet::testing::{create_test_options, find_events, poll_until_some};
use dervanta_devnet::{ChainFlags, Devnet};
use dervanta_types::Height;
use serde_json::Value;

use crate::stored_answers::compare_answers;
use crate::stored_devnet::{DEVNET, StoredDevnet};
use crate::support::Workspace;
use crate::version2::{
    check_proofs_and_checkpoints, check_receipts, check_wallets_and_transaction_files,
};

pub const PORTS: Range<u16> = 18_701..18_713;
const SCHEDULED_PORTS: Range<u16> = 28_981..28_993;
/// Node 1 has executed this block, nodes 0 and 2 have prepared it, and node 3 lacks its ancestors.
const LAST_VERSION3_HEIGHT: Height = Height(84);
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

#[tokio::test]
async fn continues_from_different_tips_with_every_stored_format() {
    let mut chain = StoredDevnet::open_archive(3, "devnet.tar.xz", PORTS).await;
    chain.start_nodes(0..4).await;
    chain.assert_upgrade_after(LAST_VERSION3_HEIGHT, 3).await;
    compare_answers(&chain, "devnet.tar.xz", "answers.jsonl").await;
    check_receipts(&chain);
    check_proofs_and_checkpoints(
        &chain,
        &format!("checkpoints/{}", chain.devnet.get_manifest().chain_id),
    );
    chain.run_command("account show 0 --checkpoint-directory checkpoints");
    check_wallets_and_transaction_files(&chain, 22);

    chain.workspace.assert_failure(
        &format!("transaction inspect revoked-listing.json {DEVNET}"),
        "would fail: the transaction does not state the version",
    );
    chain.run_command("item list 1 --price 40 --wallet devnet/wallets/account-1.json");
    assert_eq!(chain.run_command("item show 1")["price"], "40");
}

#[tokio::test]
async fn finishes_the_prepared_block_without_the_node_that_executed_it() {
    let mut chain = StoredDevnet::open_archive(3, "devnet.tar.xz", PORTS).await;
    chain.start_nodes([0, 2, 3]).await;
    chain.start_nodes([1]).await;
    chain.assert_upgrade_after(LAST_VERSION3_HEIGHT, 3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn replaces_a_scheduled_version_3_without_one_validator() {
    let mut chain = StoredDevnet::open_archive(3, "scheduled-devnet.tar.xz", SCHEDULED_PORTS).await;
    chain.devnet.edit_node_command(0, |command| command.push("--signal-version=3".into()));
    chain.start_nodes(0..LAGGING_INDEX).await;
    assert_eq!(find_events(&chain.devnet, 1, "signal_missing"), []);
    let node = connect_node(&chain.devnet, 0);
    let protocol = node.get_status().await.unwrap().protocol;
    assert_eq!((protocol.version, protocol.signal_count, protocol.activation_height), (6, 0, None));
    let send_command = supersede_recovery_key(&chain.workspace, 1);

    // Node 1 restarts from a snapshot with a key history, and the quorum then needs the lagging node.
    let height = node.get_status().await.unwrap().height;
    poll_until_some("two snapshots", async || {
        (node.get_status().await.unwrap().height.0 > height.0 + 34).then_some(())
    })
    .await;
    chain.start_nodes(LAGGING_INDEX..LAGGING_INDEX + 1).await;
    chain.start_nodes(1..2).await;
    chain.devnet.kill_node(2);
    chain.workspace.assert_failure(&format!("{send_command} --no-precheck"), "final and failed");
    assert_eq!(get_recovery_key(&chain.workspace, 1), Value::Null);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_chain_has_version_6_from_its_first_block() {
    let workspace = Workspace::new();
    let executable = env!("CARGO_BIN_EXE_dervanta");
    let options = create_test_options(&workspace.get_path(""), executable, ChainFlags::default());
    let devnet = Devnet::start(&options).await.unwrap();
    let block = connect_node(&devnet, 0).get_block(Height(1)).await.unwrap();
    assert_eq!(block.header.unwrap().version, 6);
    assert_eq!(find_events(&devnet, 0, "signal_missing"), []);
}
