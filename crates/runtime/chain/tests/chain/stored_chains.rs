//! Reads of the chains that earlier releases stored.

use std::process::Command;
use std::sync::Arc;

use dervanta_chain::genesis::Genesis;
use dervanta_chain::{UpgradeTrust, prepare_upgrade};
use dervanta_state::{SnapshotError, State};
use dervanta_types::api::{BeaconResponse, ErrorCode};
use dervanta_types::*;
use tempfile::TempDir;

use crate::support::*;

/// Returns a fixture with the data of node 0 of the stored devnet of protocol `version`.
pub fn unpack_devnet(version: u32) -> (Fixture, TempDir) {
    let (directory, mut fixture) = (TempDir::new().unwrap(), Fixture::new());
    let extension = if version < 3 { "gz" } else { "xz" };
    let archive_path = format!(
        "{}/../../../fixtures/version-{version}/devnet.tar.{extension}",
        env!("CARGO_MANIFEST_DIR")
    );
    let status = Command::new("tar").args(["-xf", &archive_path]).current_dir(&directory).status();
    assert!(status.unwrap().success());
    fixture.genesis = Arc::new(Genesis::open(directory.path().join("devnet/genesis")).unwrap());
    fixture.options.data_directory = directory.path().join("devnet/nodes/0/data");
    let trust = UpgradeTrust { trusts_stored_chain: true, ..UpgradeTrust::default() };
    let upgrade = prepare_upgrade(&fixture.genesis, &fixture.options.data_directory, &trust, 0);
    upgrade.unwrap().apply_changes().unwrap();
    (fixture, directory)
}

/// Checks the beacons from `first_height` against the groups that an execution from genesis selects.
async fn check_beacons(node: &Node, first_height: Height, expected: &[(Header, GroupKey)]) {
    for (header, group) in expected.iter().filter(|(header, _)| header.height >= first_height) {
        let beacon: BeaconResponse =
            node.api.get_json(&format!("/v1/beacons/{}", header.height)).await;
        assert_eq!((beacon.signature, beacon.group_id), (header.beacon, group.group_id));
    }
}

#[tokio::test]
async fn serves_retained_beacons_of_version_1_before_the_upgrade_and_after_pruning() {
    let (fixture, _directory) = unpack_devnet(1);
    let mut node = fixture.start_node().await;
    let mut state: State = fixture.genesis.load_state().unwrap();
    let expected = Vec::from_iter((1..=node.chain.head.get_height().0).map(|height| {
        let (block, group) = (
            node.chain.stored.load_final_block(Height(height)).unwrap(),
            state.tip.group.get_key(),
        );
        state.execute_block(&block);
        (Header::clone(&block.block.header), group)
    }));
    check_beacons(&node, Height(1), &expected).await;
    assert_eq!(node.api.get_refusal("/v1/history/blocks/1").await, (503, ErrorCode::Unavailable));

    // Pruning removes the first history records, which hold the earliest changes of keys.
    node.commit_empty_blocks(40);
    node.stop_node().await;
    let history = dervanta_storage::HeightLog::open(fixture.get_data_path("history")).unwrap();
    history.prune_before(33).unwrap();
    let first_height = Height(*history.get_range().unwrap().start());
    assert!(
        Height(1) < first_height && first_height.to_index() + 1 < expected.len(),
        "{first_height} {}",
        expected.len()
    );
    drop(history);
    check_beacons(&fixture.start_node().await, first_height.get_next(), &expected).await;
}

/// Peers combine the chunks of one snapshot from nodes of different releases.
#[tokio::test]
async fn snapshots_of_version_2_keep_their_stored_bytes() {
    let (fixture, _directory) = unpack_devnet(2);
    let chain = &fixture.start_node().await.chain;
    let mut state = fixture.genesis.load_state().unwrap();
    let heights = chain.stored.list_snapshot_heights();
    assert!(!heights.is_empty());
    for height in heights {
        while state.tip.height < height {
            state.execute_block(
                &chain.stored.load_final_block(state.tip.height.get_next()).unwrap(),
            );
        }
        let mut bytes = Vec::new();
        state.write_snapshot(&mut bytes).unwrap();
        let chunk_count = chain.stored.read_snapshot_manifest(height).unwrap().chunk_hashes.len();
        let chunks = (0..chunk_count)
            .flat_map(|index| chain.stored.read_snapshot_chunk(height, index).unwrap());
        assert!(chunks.eq(bytes), "the snapshot of height {height} has other bytes");
    }
}

pub fn copy_blocks(server: &Node, node: &mut Node, last_height: Height) {
    for height in node.chain.head.get_height().0 + 1..=last_height.0 {
        node.apply_block(&server.chain.stored.load_final_block(Height(height)).unwrap());
    }
}

/// That format can be verified only once it is loaded.
#[tokio::test]
async fn rejects_even_a_true_snapshot_of_version_1_from_a_peer() {
    let (fixture, _directory) = unpack_devnet(1);
    let chain = &fixture.start_node().await.chain;
    let payload = chain.stored.read_snapshot_chunk(Height(48), 0).unwrap();
    let anchor = chain.stored.load_final_block(Height(49)).unwrap().block.header;
    let error = State::read_peer_snapshot(fixture.genesis.chain_id, &anchor, &payload[..]).err();
    assert!(matches!(error, Some(SnapshotError::Decode(_))), "{error:?}");
}
