//! On-chain DKGs on real processes.

use std::collections::BTreeSet;
use std::fs;

use dervanta_client::NodeClient;
use dervanta_devnet::testing::{WAIT_TIMEOUT, create_test_options, find_events, wait_until};
use dervanta_devnet::{ChainFlags, Devnet};
use dervanta_types::{GroupId, Height};

const NODE_COUNT: u16 = 4;
const GENESIS_GROUP_COUNT: u32 = 2;
const WIPED_INDEX: usize = 3;

async fn wait_for_group_event(devnet: &Devnet, index: usize, name: &str, group_id: u32) {
    let is_logged = async || {
        find_events(devnet, index, name).iter().any(|event| event.fields["group"] == group_id)
    };
    wait_until(name, is_logged).await;
}

/// Returns whether node `index` has the file or directory `groups/<relative_path>`.
fn has_group_file(devnet: &Devnet, index: usize, relative_path: &str) -> bool {
    devnet.get_manifest().nodes[index].data_directory.join("groups").join(relative_path).exists()
}

/// Returns the groups that sign the next `count` beacons.
async fn list_next_signers(node: &NodeClient, count: u64) -> BTreeSet<GroupId> {
    // The beacon after the tip is signed by a group that the tip may have retired.
    let first_height = node.get_status().await.unwrap().executed_tip.height.0 + 2;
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
    let flags = ChainFlags {
        group_count: Some(GENESIS_GROUP_COUNT),
        epoch_length: Some(60),
        group_lifetime: Some(40),
        activation_delay: Some(4),
        dkg_phase_length: Some(6),
        ..ChainFlags::default()
    };
    let options = create_test_options(directory.path(), env!("CARGO_BIN_EXE_dervanta"), flags);
    let mut devnet = Devnet::start(&options).await.unwrap();
    let node = NodeClient::new(&devnet.get_manifest().nodes[0].api_url);

    wait_until("the first dealing", async || has_group_file(&devnet, WIPED_INDEX, "2")).await;
    devnet.kill_node(WIPED_INDEX);
    fs::remove_dir_all(&devnet.get_manifest().nodes[WIPED_INDEX].data_directory).unwrap();
    wait_for_group_event(&devnet, 0, "group_qualified", 2).await;
    devnet.restart_node(WIPED_INDEX).unwrap();
    wait_for_group_event(&devnet, WIPED_INDEX, "share_verified", 2).await;
    devnet.wait_until_ready([WIPED_INDEX], WAIT_TIMEOUT).await.unwrap();

    for group_id in 0..GENESIS_GROUP_COUNT {
        wait_for_group_event(&devnet, 0, "group_retired", group_id).await;
    }
    devnet.kill_node(2);
    let group_ids = list_next_signers(&node, 10).await;
    assert!(group_ids.iter().all(|id| *id >= GroupId(GENESIS_GROUP_COUNT)), "{group_ids:?}");

    wait_for_group_event(&devnet, 0, "group_retired", 2).await;
    wait_until("the deletion of group 2", async || !has_group_file(&devnet, 0, "2")).await;
    for index in 0..NODE_COUNT.into() {
        for name in ["validator_slashed", "peer_banned"] {
            assert_eq!(find_events(&devnet, index, name), [], "node {index}");
        }
    }
}
