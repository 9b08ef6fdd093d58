//! The cost of filling an archive's gap.

use std::path::Path;

use dervanta_types::Height;

use crate::history_leaves::PeerArchive;
use crate::support::*;
use crate::transfer::install_snapshot;

const SNAPSHOT_HEIGHT: u64 = 40;

/// Returns the size of a file, or of the files in a directory.
fn sum_file_bytes(path: &Path) -> u64 {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| sum_file_bytes(&entry.unwrap().path())).sum(),
        Err(_) => path.metadata().unwrap().len(),
    }
}

/// Returns the bytes that this thread has passed to write calls.
fn read_written_bytes() -> u64 {
    let text = std::fs::read_to_string("/proc/thread-self/io").unwrap();
    text.lines().find_map(|line| line.strip_prefix("wchar: ")).unwrap().parse().unwrap()
}

/// Each write below the tip copies its segment into a new file.
#[tokio::test]
async fn rebuild_of_an_archive_copies_each_segment_once() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = true;
    let mut archive = fixture.start_node().await;
    let anchor = archive.commit_empty_blocks(SNAPSHOT_HEIGHT as usize + 1).pop().unwrap();
    fixture.options.data_directory.set_file_name("new-data");
    let mut node = fixture.start_node().await;
    let payload = archive.chain.stored.read_snapshot_chunk(Height(SNAPSHOT_HEIGHT), 0).unwrap();
    install_snapshot(&mut node, &payload, &anchor.block.header);
    node.apply_block(&anchor);
    let (stored, start_bytes) = (&node.chain.stored, read_written_bytes());
    while let Some(gap) = stored.list_block_gaps().pop() {
        let source = PeerArchive(&archive.chain.stored);
        assert!(stored.backfill_heights(&source, Height(*gap.end()), usize::MAX).unwrap() > 0);
    }
    let backfill_bytes = read_written_bytes() - start_bytes;
    assert!(stored.recompute_records(&mut Vec::new()).unwrap());
    let replay_bytes = read_written_bytes() - start_bytes - backfill_bytes;
    for (written_bytes, names) in
        [(backfill_bytes, ["blocks", "history"]), (replay_bytes, ["results", "results-digests"])]
    {
        let stored_bytes: u64 =
            names.map(|name| sum_file_bytes(&fixture.get_data_path(name))).iter().sum();
        assert!(
            written_bytes <= 3 * stored_bytes,
            "{written_bytes} bytes for {stored_bytes} of {names:?}"
        );
    }
    for height in (1..=SNAPSHOT_HEIGHT).map(Height) {
        let [actual, expected] = [stored, &archive.chain.stored].map(|chain| {
            (
                chain.load_final_block(height),
                chain.read_history_record(height),
                chain.read_results_record(height),
            )
        });
        assert_eq!(actual, expected, "height {height}");
    }
}
