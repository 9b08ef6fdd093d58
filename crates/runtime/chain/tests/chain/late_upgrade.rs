//! What a node proves of the heights before an upgrade, if no archive has the heights after them.

use dervanta_storage::HeightLog;
use dervanta_types::*;
use tempfile::TempDir;

use crate::history_leaves::PeerArchive;
use crate::marketplace::{start_index, wait_for_history};
use crate::published::TestStore;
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
        let (mut fixture, directory) = unpack_devnet(version);
        let mut peer = fixture.start_node().await;
        let old_height = Height(peer.chain.head.get_height().0 - lag_height_count);
        peer.commit_empty_blocks((SNAPSHOT_HEIGHT.0 + 1 - peer.chain.head.get_height().0) as usize);
        fixture.options.data_directory.set_file_name("archive-data");
        let mut archive = fixture.start_node().await;
        copy_blocks(&peer, &mut archive, old_height);
        let payload = peer.chain.stored.read_snapshot_chunk(SNAPSHOT_HEIGHT, 0).unwrap();
        let anchor = peer.chain.stored.load_final_block(SNAPSHOT_HEIGHT.get_next()).unwrap();
        install_snapshot(&mut archive, &payload, &anchor.block.header);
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

/// The draws of version 1 enter the history in the first blocks of a later version.
#[tokio::test]
async fn late_archive_proves_a_draw_of_version_1_after_a_backfill_from_any_archive() {
    let mut scenario = Scenario::create(1, 0).await;
    scenario.supply_history_records();
    assert!(scenario.has_proof("/v1/history/blocks/1").await);
    let Scenario { archive, peer, old_height, .. } = &mut scenario;
    copy_blocks(peer, archive, SNAPSHOT_HEIGHT.get_next());
    let (stored, source) = (&archive.chain.stored, PeerArchive(&peer.chain.stored));
    for height in (old_height.0 + 1..=SNAPSHOT_HEIGHT.0).rev() {
        assert!(stored.backfill_height(&source, Height(height)).unwrap());
    }
    assert!(stored.recompute_records(&mut Vec::new()).unwrap());
    assert!(scenario.has_proof("/v1/history/draws/0").await);
}

#[tokio::test]
async fn gap_without_history_records_breaks_no_earlier_proof() {
    let scenario = Scenario::create(2, 0).await;
    let (archive, peer) = (&scenario.archive.chain.stored, &scenario.peer.chain.stored);
    for height in archive.list_repairable_leaf_heights() {
        assert!(archive.repair_leaves(peer.read_leaf_run(height).unwrap()).unwrap());
    }
    assert!(scenario.has_proof("/v1/history/blocks/1").await);
}

#[tokio::test]
async fn upgraded_index_describes_a_pruned_block_from_a_history_store() {
    let (archive_fixture, _archive_directory) = unpack_devnet(2);
    let archive = archive_fixture.start_node().await;
    let (mut fixture, _directory) = unpack_devnet(2);
    fixture.options.is_archive = false;
    _ = std::fs::remove_file(fixture.get_data_path("results-digests"));
    HeightLog::open(fixture.get_data_path("blocks")).unwrap().prune_before(33).unwrap();
    let node = fixture.start_node().await;
    node.chain.stored.set_published_archives(vec![Box::new(TestStore::new(&archive))]);
    let (indexer, api) = start_index(&fixture, &node).await;
    wait_for_history(&indexer, node.chain.head.get_height().0).await;
    api.get_json::<serde_json::Value>("/v1/blocks/5/transactions").await;
    let status = api.build_get("/v1/blocks/5").send().await.unwrap().status();
    assert_eq!(status, 200);
}
