//! What a node proves of the heights before an upgrade, if no archive has the heights after them.

use std::sync::Arc;
use std::time::Duration;

use dervanta_storage::HeightLog;
use dervanta_types::*;
use tempfile::TempDir;

use crate::marketplace::{start_index, wait_for_history};
use crate::stored_chains::{copy_blocks, unpack_devnet};
use crate::support::*;
use crate::transfer::install_snapshot;

const SNAPSHOT_HEIGHT: Height = Height(200);

/// An archive that has skipped from the heights of an earlier release to a snapshot of `peer`.
struct Scenario {
    archive: Node,
    peer: Node,
    /// The archive's last height below its gap.
    old_height: Height,
    _directory: TempDir,
}

impl Scenario {
    /// The archive lacks the last `lag_height_count` blocks of the stored devnet of `version`.
    async fn create(version: u32, lag_height_count: u64) -> Self {
        Self::with_expired_height(version, lag_height_count, None).await
    }

    async fn with_expired_height(
        version: u32,
        lag_height_count: u64,
        expired_height: Option<Height>,
    ) -> Self {
        let (mut fixture, directory) = unpack_devnet(version);
        let mut peer = fixture.start_node().await;
        let old_height = Height(peer.chain.head.get_height().0 - lag_height_count);
        peer.commit_empty_blocks((SNAPSHOT_HEIGHT.0 + 1 - peer.chain.head.get_height().0) as usize);
        fixture.options.data_directory.set_file_name("archive-data");
        let mut archive = fixture.start_node().await;
        copy_blocks(&peer, &mut archive, old_height);
        let payload = peer.chain.stored.read_snapshot_chunk(SNAPSHOT_HEIGHT, 0).unwrap();
        let anchor = peer.chain.stored.load_final_block(SNAPSHOT_HEIGHT.get_next()).unwrap();
        archive.chain.stored.set_expired_height(expired_height);
        install_snapshot(&mut archive, &payload, &anchor.block.header);
        archive.chain.stored.set_expired_height(None);
        archive.chain.stored.find_lost_records();
        archive.chain.stored.recompute_records(&mut Vec::new()).unwrap();
        assert!(!archive.chain.stored.recompute_records(&mut Vec::new()).unwrap());
        Self { archive, peer, old_height, _directory: directory }
    }

    fn supply_history_records(&self) {
        let (archive, peer) = (&self.archive.chain, &self.peer.chain);
        while let Some(height) = archive.stored.list_repairable_history_heights().pop() {
            assert!(
                archive
                    .stored
                    .repair_history_record(&peer.stored.read_history_record(height).unwrap())
                    .unwrap()
            );
        }
    }

    /// Returns whether the archive serves the proof at `path`, as the peer does.
    async fn has_proof(&self, path: &str) -> bool {
        let path = format!("{path}?root_height={SNAPSHOT_HEIGHT}");
        self.peer.api.get_json::<serde_json::Value>(&path).await;
        self.archive.api.build_get(&path).send().await.unwrap().status() == 200
    }
}

/// Commits blocks until one call of `link_signed_blocks` has seen a current tip.
async fn link_at_current_tip(node: &mut Node) {
    loop {
        node.commit_empty_blocks(1);
        let was_synced = node.api.is_synced().await;
        node.chain.stored.link_signed_blocks().unwrap();
        if was_synced && node.api.is_synced().await {
            return;
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

fn count_served_blocks(node: &Node, last_height: Height) -> u64 {
    (1..=last_height.0)
        .filter_map(|height| node.chain.stored.read_final_block(Height(height)))
        .count() as u64
}

#[tokio::test]
async fn history_record_of_a_peer_links_the_blocks_of_version_1() {
    let scenario = Scenario::with_expired_height(1, 0, Some(Height(0))).await;
    scenario.supply_history_records();
    scenario.archive.chain.stored.link_ranges(None).unwrap();
    assert_eq!(count_served_blocks(&scenario.archive, scenario.old_height), scenario.old_height.0);
}

#[tokio::test]
async fn signature_of_a_bonded_group_verifies_withheld_blocks() {
    let Scenario { archive, old_height, .. } =
        &mut Scenario::with_expired_height(2, 0, Some(Height(0))).await;
    assert_eq!(count_served_blocks(archive, *old_height), 0);
    link_at_current_tip(archive).await;
    assert_eq!(count_served_blocks(archive, *old_height), old_height.0 - 1);
}

#[tokio::test]
async fn signature_verifies_no_other_block_and_none_at_an_old_tip() {
    let (mut fixture, _directory) = unpack_devnet(2);
    let peer = fixture.start_node().await;
    let load_header =
        |height| peer.chain.stored.load_final_block(Height(height)).unwrap().block.header;
    fixture.options.data_directory.set_file_name("archive-data");
    let mut archive = fixture.start_node().await;
    copy_blocks(&peer, &mut archive, Height(10));
    // The forged blocks carry the signatures of the true ones.
    for header in [11, 12, 13].map(load_header) {
        let mut block = archive.build_block(&[], header.timestamp_ms);
        Arc::make_mut(&mut block.block.header).parent_state_signature =
            Some(header.parent_state_signature.unwrap());
        archive.apply_block(&block);
    }
    archive.chain.stored.set_expired_height(Some(Height(0)));
    let payload = peer.chain.stored.read_snapshot_chunk(Height(64), 0).unwrap();
    install_snapshot(&mut archive, &payload, &load_header(65));
    archive.chain.stored.set_expired_height(None);
    assert!(!archive.chain.stored.link_signed_blocks().unwrap());
    assert_eq!(count_served_blocks(&archive, Height(13)), 0);
    link_at_current_tip(&mut archive).await;
    assert_eq!(count_served_blocks(&archive, Height(13)), 10);
}

#[tokio::test]
async fn recomputes_the_history_of_version_1_without_the_first_block_of_version_2() {
    for lag_height_count in [0, 3] {
        let Scenario { archive, peer, old_height, .. } =
            &Scenario::create(1, lag_height_count).await;
        for height in (1..=old_height.0).map(Height) {
            let expected = peer.chain.stored.read_history_record(height).unwrap();
            assert_eq!(archive.chain.stored.read_history_record(height), Some(expected));
        }
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: the draws of version 1 need the first blocks of version 2")]
async fn known_issue_late_archive_proves_no_draw_of_version_1() {
    let scenario = Scenario::create(1, 0).await;
    scenario.supply_history_records();
    assert!(scenario.has_proof("/v1/history/blocks/1").await);
    assert!(
        scenario.has_proof("/v1/history/draws/0").await,
        "known issue: the draws of version 1 need the first blocks of version 2"
    );
}

/// Peers of release d33159a prune each history record with its block.
#[tokio::test]
#[should_panic(expected = "known issue: a proof below a gap needs the gap's history records")]
async fn known_issue_gap_without_history_records_breaks_earlier_proofs() {
    assert!(
        Scenario::create(2, 0).await.has_proof("/v1/history/blocks/1").await,
        "known issue: a proof below a gap needs the gap's history records"
    );
}

#[tokio::test]
#[should_panic(expected = "known issue: earlier releases indexed no header")]
async fn known_issue_upgraded_index_describes_no_block_that_was_pruned() {
    let (mut fixture, _directory) = unpack_devnet(2);
    fixture.options.is_archive = false;
    _ = std::fs::remove_file(fixture.get_data_path("results-digests"));
    HeightLog::open(fixture.get_data_path("blocks")).unwrap().prune_before(33).unwrap();
    let node = fixture.start_node().await;
    let (indexer, api) = start_index(&fixture, &node).await;
    wait_for_history(&indexer, node.chain.head.get_height().0).await;
    api.get_json::<serde_json::Value>("/v1/blocks/5/transactions").await;
    let status = api.build_get("/v1/blocks/5").send().await.unwrap().status();
    assert_eq!(status, 200, "known issue: earlier releases indexed no header");
}

#[tokio::test]
#[should_panic(expected = "known issue: no stored header signs the last block below the gap")]
async fn known_issue_last_block_below_a_gap_stays_withheld() {
    let Scenario { archive, old_height, .. } =
        &mut Scenario::with_expired_height(2, 0, Some(Height(0))).await;
    link_at_current_tip(archive).await;
    assert!(
        archive.chain.stored.read_final_block(*old_height).is_some(),
        "known issue: no stored header signs the last block below the gap"
    );
}
