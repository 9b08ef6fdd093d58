//! On-chain DKGs on real processes.

mod polling;

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use dervanta_client::NodeClient;
use dervanta_devnet::{ChainFlags, Devnet, DevnetOptions, find_free_base_port};
use dervanta_types::{GroupId, Height};

use crate::polling::{WAIT_TIMEOUT, wait_until};

const NODE_COUNT: u16 = 4;
const GENESIS_GROUP_COUNT: u32 = 2;
const WIPED_INDEX: usize = 3;

fn read_log(devnet: &Devnet, index: usize) -> String {
    fs::read_to_string(devnet.get_log_path(index)).unwrap()
}

async fn wait_for_log_message(devnet: &Devnet, index: usize, message: &str) {
    wait_until(message, async || read_log(devnet, index).contains(message)).await;
}

/// Returns whether node `index` has the file or directory `groups/<relative_path>`.
fn has_group_file(devnet: &Devnet, index: usize, relative_path: &str) -> bool {
    devnet.get_manifest().nodes[index].data_directory.join("groups").join(relative_path).exists()
}

/// Returns the groups that sign the next `count` beacons.
async fn list_next_signers(node: &NodeClient, count: u64) -> BTreeSet<GroupId> {
    // The beacon after the tip is signed by a group that the tip may have retired.
    let first_height = node.get_status().await.unwrap().height.0 + 2;
    let mut group_ids = BTreeSet::new();
    for height in (first_height..first_height + count).map(Height) {
        wait_until("a block", async || node.get_status().await.unwrap().height >= height).await;
        group_ids.insert(node.get_beacon(height).await.unwrap().group_id);
    }
    group_ids
}

/// Group 2 is the first on-chain group. One node loses its disk after the first dealing, and
/// returns after qualification. In the end the threshold of 3 needs that node's shares.
#[tokio::test]
async fn replaces_genesis_groups_and_recovers_node_wiped_in_mid_dkg() {
    let directory = tempfile::tempdir().unwrap();
    let options = DevnetOptions {
        directory: directory.path().join("devnet"),
        chain: ChainFlags {
            nodes: Some(NODE_COUNT.into()),
            base_port: Some(find_free_base_port(NODE_COUNT).unwrap()),
            accounts: Some(8),
            items: Some(8),
            round_interval: Some(Duration::from_millis(400)),
            group_count: Some(GENESIS_GROUP_COUNT),
            epoch_length: Some(60),
            group_lifetime: Some(40),
            activation_delay: Some(4),
            dkg_phase_length: Some(6),
            ..ChainFlags::default()
        },
        startup_timeout: Some(WAIT_TIMEOUT),
        node_executable: Some(env!("CARGO_BIN_EXE_dervanta").into()),
        ..DevnetOptions::default()
    };
    let mut devnet = Devnet::start(&options).await.unwrap();
    let node = NodeClient::new(&devnet.get_manifest().nodes[0].api_url);

    wait_until("the first dealing", async || has_group_file(&devnet, WIPED_INDEX, "2")).await;
    devnet.kill_node(WIPED_INDEX);
    fs::remove_dir_all(&devnet.get_manifest().nodes[WIPED_INDEX].data_directory).unwrap();
    wait_for_log_message(&devnet, 0, "group 2 qualified").await;
    devnet.restart_node(WIPED_INDEX).unwrap();
    wait_for_log_message(&devnet, WIPED_INDEX, "matches the group's polynomial group=2").await;
    devnet.wait_until_ready([WIPED_INDEX], WAIT_TIMEOUT).await.unwrap();

    for group_id in 0..GENESIS_GROUP_COUNT {
        wait_for_log_message(&devnet, 0, &format!("group {group_id} retired")).await;
    }
    devnet.kill_node(2);
    let group_ids = list_next_signers(&node, 10).await;
    assert!(group_ids.iter().all(|id| *id >= GroupId(GENESIS_GROUP_COUNT)), "{group_ids:?}");

    wait_for_log_message(&devnet, 0, "group 2 retired").await;
    wait_until("the deletion of group 2", async || !has_group_file(&devnet, 0, "2")).await;
    for index in 0..NODE_COUNT.into() {
        let log = read_log(&devnet, index);
        assert!(!log.contains("slashed") && !log.contains("banning"), "node {index}: {log}");
    }
}
