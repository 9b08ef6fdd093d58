//! The cost of filling an archive's gap.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;

use dervanta_types::Height;

use crate::history_leaves::PeerArchive;
use crate::support::*;
use crate::transfer::install_snapshot;

const SNAPSHOT_HEIGHT: u64 = 40;

/// Returns the size of each file of the block log, by its inode.
fn list_block_files(fixture: &Fixture) -> BTreeMap<u64, u64> {
    let entries = std::fs::read_dir(fixture.get_data_path("blocks")).unwrap();
    let files = entries.map(|entry| entry.unwrap().metadata().unwrap());
    files.map(|metadata| (metadata.ino(), metadata.len())).collect()
}

/// Each record that is written below the tip copies its segment into a new file.
#[tokio::test]
#[should_panic(expected = "known issue: the rebuild rewrites segments")]
async fn known_issue_rebuild_of_an_archive_copies_a_segment_for_each_block() {
    let mut fixture = Fixture::new();
    let mut archive = fixture.start_node().await;
    let anchor = archive.commit_empty_blocks(SNAPSHOT_HEIGHT as usize + 1).pop().unwrap();
    fixture.options.data_directory.set_file_name("new-data");
    let mut node = fixture.start_node().await;
    let payload = archive.chain.stored.read_snapshot_chunk(Height(SNAPSHOT_HEIGHT), 0).unwrap();
    install_snapshot(&mut node, &payload, &anchor.block.header);
    node.apply_block(&anchor);
    let (mut files, mut written_bytes) = (list_block_files(&fixture), 0);
    for height in (1..=SNAPSHOT_HEIGHT).rev().map(Height) {
        assert!(
            node.chain.stored.backfill_height(&PeerArchive(&archive.chain.stored), height).unwrap()
        );
        let old_files = std::mem::replace(&mut files, list_block_files(&fixture));
        for (inode, size_bytes) in &files {
            written_bytes += size_bytes.saturating_sub(*old_files.get(inode).unwrap_or(&0));
        }
    }
    let stored_bytes: u64 = files.values().sum();
    assert!(
        written_bytes <= 3 * stored_bytes,
        "known issue: the rebuild rewrites segments: {written_bytes} bytes for {stored_bytes}"
    );
}
