//! Reads of the heights of protocol version 1, before and after the first block of version 2.

use std::process::Command;
use std::sync::Arc;

use dervanta_chain::genesis::Genesis;
use dervanta_state::State;
use dervanta_types::api::{BeaconResponse, ErrorCode};
use dervanta_types::*;
use tempfile::TempDir;

use crate::support::*;

/// Checks the beacons from `first_height` against the groups that an execution from genesis selects.
async fn check_beacons(node: &Node, first_height: Height, expected: &[(Header, GroupKey)]) {
    for (header, group) in expected.iter().filter(|(header, _)| header.height >= first_height) {
        let beacon: BeaconResponse =
            node.api.get_json(&format!("/v1/beacons/{}", header.height)).await;
        assert_eq!((beacon.signature, beacon.group_id), (header.beacon, group.group_id));
    }
}

#[tokio::test]
async fn serves_retained_beacons_before_the_upgrade_and_after_pruning() {
    let (directory, mut fixture) = (TempDir::new().unwrap(), Fixture::new());
    let archive_path =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../../fixtures/version-1/devnet.tar.gz");
    let status = Command::new("tar").args(["-xf", archive_path]).current_dir(&directory).status();
    assert!(status.unwrap().success());
    fixture.genesis = Arc::new(Genesis::open(&directory.path().join("devnet/genesis")).unwrap());
    fixture.options.data_directory = directory.path().join("devnet/nodes/0/data");
    let mut node = fixture.start_node().await;
    let mut state: State = fixture.genesis.load_state().unwrap();
    let expected = Vec::from_iter((1..=node.chain.get_height().0).map(|height| {
        let (block, group) =
            (node.chain.load_final_block(Height(height)).unwrap(), state.tip.group.get_key());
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
