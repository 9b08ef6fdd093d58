//! Publication to a directory, and nodes that have no other source than true and forged stores.

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use dervanta_history_store::{HistoryStore, HistoryStoreError, ObjectSource, RecordKind};
use dervanta_log_capture::capture_events;
use dervanta_storage::{StorageError, StoragePath};
use dervanta_sync::PinnedBlock;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{Checkpoint, Height};

use super::tip_trust::{configure_checkpoint, configure_pin, start_sources};
use super::trust::{Fixture, LOG_NAMES, YEAR_MS};
use crate::sync::GapFiller;
use crate::sync::history_download::{HistoryDownloader, TipUpdate};
use crate::sync::publication::HistoryPublisher;

fn create_publisher(node: &Fixture) -> HistoryPublisher {
    HistoryPublisher::new(&node.chain, node.get_path("history").into(), "test")
}

fn publish_objects(publisher: &mut HistoryPublisher, node: &Fixture, seconds: u64) {
    while publisher.run_step(&node.chain, Duration::from_secs(seconds)).is_zero() {}
}

fn open_store(node: &Fixture) -> HistoryStore {
    HistoryStore::new(StoragePath::from(node.get_path("history")), node.genesis.chain_id)
}

/// Applies blocks up to `last_height`, each `offset_ms` after its round's start, with their snapshots.
fn extend_chain(node: &mut Fixture, last_height: u64, offset_ms: u64) {
    for height in node.chain.stored.get_height().0 + 1..=last_height {
        node.apply_block(node.genesis.header.timestamp_ms + 5000 * height + offset_ms);
        node.write_snapshot();
    }
}

/// Returns an archive that has published 128 heights and the snapshot of height 70, with the
/// checkpoint of height 100.
fn publish_chain(node: &Fixture, offset_ms: u64) -> (Fixture, Checkpoint) {
    let mut archive = node.create_peer();
    let mut publisher = create_publisher(&archive);
    let checkpoints = [75, 100, 135].map(|height| {
        extend_chain(&mut archive, height, offset_ms);
        publish_objects(&mut publisher, &archive, 0);
        archive.chain.head.read_state().create_checkpoint()
    });
    (archive, checkpoints[1])
}

fn download_history(node: &mut Fixture, sources: &[&Fixture], checkpoint: Option<Checkpoint>) {
    let stores = sources.iter().map(|source| open_store(source)).collect();
    let pinned_block = node.chain.head.get_pending_checkpoints().pinned_block;
    let mut downloader = HistoryDownloader::new(node.chain.clone(), stores, pinned_block);
    loop {
        match downloader.run_step(Duration::from_secs(60), checkpoint, u64::MAX).unwrap() {
            (Some(TipUpdate::Block(block)), _) => _ = node.writer.apply_block(&block).unwrap(),
            (Some(TipUpdate::Snapshot(snapshot)), _) => {
                _ = node.writer.install_snapshot(*snapshot).unwrap()
            }
            (None, Duration::ZERO) => {}
            (None, _) => return,
        }
    }
}

fn assert_blocks(node: &Fixture, peer: &Fixture, first_height: u64, last_height: u64) {
    let [node, peer] = [node, peer].map(|fixture| &fixture.chain.stored);
    assert_eq!((node.get_first_block_height().0, node.get_height().0), (first_height, last_height));
    for height in (first_height..=last_height).map(Height) {
        assert_eq!(node.load_final_block(height), peer.load_final_block(height), "height {height}");
    }
}

#[test]
fn node_without_a_responsive_peer_syncs_from_the_true_store_and_takes_nothing_from_a_forged_one() {
    for (is_archive, first_height) in [(false, 70), (true, 1)] {
        let mut node = Fixture::with_options(YEAR_MS, is_archive);
        let ((peer, checkpoint), (forger, _)) = (publish_chain(&node, 0), publish_chain(&node, 1));
        download_history(&mut node, &[&peer], None);
        let events = capture_events(|| download_history(&mut node, &[&forger], Some(checkpoint)));
        assert_eq!(events[0]["event"], "history_url_failed");
        assert_eq!(node.chain.stored.get_height(), Height(0));

        download_history(&mut node, &[&forger, &peer], Some(checkpoint));
        assert_blocks(&node, &peer, first_height, 100);
    }
}

#[test]
fn store_compares_a_pinned_block_that_the_tip_has_passed() {
    let mut node = Fixture::with_options(YEAR_MS, false);
    let (peer, checkpoint) = publish_chain(&node, 0);
    download_history(&mut node, &[&peer], Some(checkpoint));
    let block_id = peer.chain.stored.find_block_id(Height(10)).unwrap();
    for (height, is_contained) in [(11, false), (10, true)] {
        let pin = Some(PinnedBlock { height: Height(height), block_id });
        let mut downloader =
            HistoryDownloader::new(node.chain.clone(), vec![open_store(&peer)], pin);
        assert_eq!(downloader.run_step(Duration::ZERO, None, u64::MAX).is_ok(), is_contained);
        let verified_block = node.chain.stored.get_manifest().get_fields().verified_block;
        assert_eq!(verified_block, pin.filter(|_| is_contained));
    }
}

#[test]
fn unexpired_tip_follows_the_commit_certificates_of_a_store() {
    let mut node = Fixture::new(3_600_000);
    let (peer, _) = publish_chain(&node, 0);
    download_history(&mut node, &[&peer], None);
    assert_blocks(&node, &peer, 1, 128);
}

#[test]
fn unexpired_tip_takes_no_certified_fork_below_its_checkpoint_from_a_store() {
    for is_pinned in [false, true] {
        let mut node = Fixture::with_options(3_600_000, true);
        let ((peer, checkpoint), (forger, _)) = (publish_chain(&node, 0), publish_chain(&node, 1));
        let block_id = peer.chain.stored.find_block_id(checkpoint.height).unwrap();
        let pin = PinnedBlock { height: checkpoint.height, block_id };
        let config = if is_pinned { configure_pin(pin) } else { configure_checkpoint(checkpoint) };
        start_sources(&node, config).unwrap();
        download_history(&mut node, &[&forger], None);
        assert_eq!(node.chain.stored.get_height(), Height(0));
        download_history(&mut node, &[&peer], None);
        assert_blocks(&node, &peer, 1, 128);
    }
}

#[test]
fn archive_publishes_its_gap_once_a_store_has_supplied_the_blocks() {
    let mut node = Fixture::with_options(YEAR_MS, true);
    let (peer, _) = publish_chain(&node, 0);
    let (stored, height) = (&peer.chain.stored, Height(130));
    let mut download = node
        .chain
        .stored
        .begin_download(height, stored.read_snapshot_manifest(height).unwrap())
        .unwrap();
    download.write_chunk(0, &stored.read_snapshot_chunk(height, 0).unwrap()).unwrap();
    let anchor = stored.load_final_block(height.get_next()).unwrap();
    let snapshot = node.chain.stored.verify_download(download, &anchor.block.header).unwrap();
    node.writer.install_snapshot(snapshot).unwrap();
    node.writer.apply_block(&anchor).unwrap();

    let mut publisher = create_publisher(&node);
    for (seconds, expected_count) in [(0, 131), (119, 131), (120, 3)] {
        publish_objects(&mut publisher, &node, seconds);
        assert_eq!(node.chain.stored.count_unpublished_heights(), expected_count);
    }
    // Only peers have the blocks above the last segment.
    for height in [130, 129].map(Height) {
        node.writer.repair_block(&stored.load_final_block(height).unwrap()).unwrap();
    }
    download_history(&mut node, &[&peer], None);
    assert!(node.chain.stored.recompute_records(&mut Vec::new()).unwrap());
    publish_objects(&mut publisher, &node, 121);
    for kind in [RecordKind::Block, RecordKind::Results, RecordKind::HistoryRecord] {
        for height in (1..=128).map(Height) {
            let read_record =
                |node| open_store(node).read_record(height, kind, 1 << 20).unwrap().unwrap();
            assert_eq!(read_record(&node), read_record(&peer), "{kind:?} of height {height}");
        }
    }
}

#[test]
fn archive_takes_and_publishes_the_blocks_below_those_that_a_store_lacks() {
    let origin = Fixture::new(YEAR_MS);
    let [mut node, first_peer, second_peer] = [10..=190, 51..=150, 5..=6].map(|lost_heights| {
        let mut archive = origin.create_peer();
        extend_chain(&mut archive, 270, 0);
        archive.lose_records(&LOG_NAMES, lost_heights)
    });
    let [mut publisher, ..] = [&node, &first_peer, &second_peer].map(|archive| {
        let mut publisher = create_publisher(archive);
        for seconds in [0, 120] {
            publish_objects(&mut publisher, archive, seconds);
        }
        publisher
    });
    download_history(&mut node, &[&first_peer], None);
    assert_eq!(node.chain.stored.list_block_gaps(), [51..=150]);
    for (seconds, expected_count) in [(121, 9), (241, 50)] {
        publish_objects(&mut publisher, &node, seconds);
        assert_eq!(open_store(&node).list_block_heights(Height(1)).unwrap().len(), expected_count);
    }

    // Block 51 restores the certificate of block 50.
    download_history(&mut node, &[&second_peer], None);
    for height in (7..=270).map(Height) {
        let [block, expected] =
            [&node, &second_peer].map(|node| node.chain.stored.load_final_block(height).unwrap());
        assert_eq!(block, expected, "height {height}");
    }
}

#[test]
fn archive_imports_the_results_above_a_lost_block_from_a_store_and_publishes_none_of_them() {
    let origin = Fixture::new(YEAR_MS);
    let [node, peer] = [(); 2].map(|()| {
        let mut archive = origin.create_peer();
        extend_chain(&mut archive, 135, 0);
        archive.lose_records(&LOG_NAMES, 20..=22)
    });
    let mut node = node.lose_records(&["results"], 23..=100);
    let publish_with_gaps = |archive| {
        let mut publisher = create_publisher(archive);
        for seconds in [0, 120] {
            publish_objects(&mut publisher, archive, seconds);
        }
    };
    publish_with_gaps(&peer);
    download_history(&mut node, &[&peer], None);
    assert_eq!(node.chain.stored.read_results_record(Height(23)), None);

    node.chain.stored.set_unavailable_height(Some(Height(22)));
    download_history(&mut node, &[&peer], None);
    publish_with_gaps(&node);
    for height in (23..=100).map(Height) {
        let expected = peer.chain.stored.read_results_record(height).unwrap();
        assert_eq!(node.chain.stored.read_results_record(height), Some(expected));
        let is_published =
            |kind| open_store(&node).read_record(height, kind, 1 << 20).unwrap().is_some();
        assert_eq!([RecordKind::Block, RecordKind::Results].map(is_published), [true, false]);
    }
}

#[test]
fn pruning_waits_for_a_failing_directory_while_the_disk_has_space() {
    let mut node = Fixture::new(0);
    fs::write(node.get_path("history"), []).unwrap();
    let mut publisher = create_publisher(&node);
    for (free_bytes, expected_height) in [(4 << 30, 1), (4 << 30, 1), (0, 193)] {
        node.chain.stored.set_free_bytes(free_bytes);
        let events = capture_events(|| publish_objects(&mut publisher, &node, 0));
        assert_eq!(events.last().unwrap()["event"], "history_publication_failed");
        for _ in 0..70 {
            node.apply_block(get_unix_time_ms());
            node.write_snapshot();
        }
        assert_eq!(node.chain.stored.get_first_block_height(), Height(expected_height));
    }
}

#[test]
fn nearly_full_disk_costs_only_the_oldest_unpublished_segment() {
    let mut node = Fixture::new(YEAR_MS);
    let _blocked_publisher = create_publisher(&node);
    extend_chain(&mut node, 190, 0);
    node.chain.stored.set_free_bytes((4 << 30) - 1);
    extend_chain(&mut node, 200, 0);
    assert_eq!(node.chain.stored.get_first_block_height(), Height(33));
    assert_eq!(node.chain.stored.count_unpublished_heights(), 200);
}

/// Each read adds `latency_ms` to the virtual time.
struct DelayedSource {
    directory: StoragePath,
    latency_ms: u64,
    time_ms: Arc<AtomicU64>,
}

impl ObjectSource for DelayedSource {
    fn read_range(
        &self,
        name: &str,
        offset: u64,
        size_bytes: usize,
    ) -> Result<Option<Vec<u8>>, HistoryStoreError> {
        self.time_ms.fetch_add(self.latency_ms, Ordering::Relaxed);
        self.directory.read_range(name, offset, size_bytes)
    }
}

#[test]
fn slow_store_supplies_only_one_height_beside_a_fast_one() {
    let mut node = Fixture::with_options(YEAR_MS, true);
    let (peer, _) = publish_chain(&node, 0);
    extend_chain(&mut node, 135, 0);
    let (node, time_ms) = (node.lose_records(&["blocks"], 2..=101), Arc::new(AtomicU64::new(0)));
    let stores = [900, 1].map(|latency_ms| {
        let source = DelayedSource {
            directory: peer.get_path("history").into(),
            latency_ms,
            time_ms: time_ms.clone(),
        };
        HistoryStore::new(source, node.genesis.chain_id)
    });
    let mut downloader = HistoryDownloader::new(node.chain.clone(), stores.into(), None);
    for _ in 0..100 {
        downloader
            .run_step(Duration::from_millis(time_ms.load(Ordering::Relaxed)), None, 0)
            .unwrap();
    }
    assert_eq!(node.chain.stored.list_block_gaps(), []);
    // Each store's manifest takes one read, and each height two.
    assert_eq!(time_ms.load(Ordering::Relaxed), 3 * 900 + 1 + 2 * 99);
}

/// Each read for which `is_failing` holds fails, and costs a timeout of virtual time.
struct FailingSource<F> {
    directory: StoragePath,
    is_failing: F,
    time_ms: Arc<AtomicU64>,
}

impl<F: Fn(&str, u64) -> bool + Send + Sync> ObjectSource for FailingSource<F> {
    fn read_range(
        &self,
        name: &str,
        offset: u64,
        size_bytes: usize,
    ) -> Result<Option<Vec<u8>>, HistoryStoreError> {
        if !(self.is_failing)(name, self.time_ms.load(Ordering::Relaxed)) {
            return self.directory.read_range(name, offset, size_bytes);
        }
        self.time_ms.fetch_add(10_000, Ordering::Relaxed);
        let cause = std::io::ErrorKind::TimedOut.into();
        Err(StorageError::Io { path: name.into(), operation: "read", cause }.into())
    }
}

/// Runs a downloader until `is_finished`, and returns the virtual seconds that this takes. Each of
/// `faults` selects the failing reads of one copy of the store of `peer`, by name and time in ms.
fn download_with_faults(
    node: &mut Fixture,
    (peer, checkpoint): &(Fixture, Checkpoint),
    faults: &[fn(&str, u64) -> bool],
    is_finished: impl Fn(&Fixture) -> bool,
) -> u64 {
    let time_ms = Arc::new(AtomicU64::new(0));
    let stores = faults.iter().map(|&is_failing| {
        let (directory, time_ms) = (peer.get_path("history").into(), time_ms.clone());
        HistoryStore::new(FailingSource { directory, is_failing, time_ms }, node.genesis.chain_id)
    });
    let mut downloader = HistoryDownloader::new(node.chain.clone(), stores.collect(), None);
    while !is_finished(node) {
        let now = Duration::from_millis(time_ms.load(Ordering::Relaxed));
        assert!(now.as_secs() < 3600, "the node is at height {}", node.chain.stored.get_height());
        match downloader.run_step(now, Some(*checkpoint), u64::MAX).unwrap() {
            (Some(TipUpdate::Block(block)), _) => _ = node.writer.apply_block(&block).unwrap(),
            (Some(TipUpdate::Snapshot(snapshot)), _) => {
                _ = node.writer.install_snapshot(*snapshot).unwrap()
            }
            (None, delay) => _ = time_ms.fetch_add(delay.as_millis() as u64, Ordering::Relaxed),
        }
    }
    time_ms.load(Ordering::Relaxed) / 1000
}

#[test]
fn takes_a_snapshot_after_its_reads_have_failed() {
    let mut node = Fixture::new(YEAR_MS);
    let source = publish_chain(&node, 0);
    // Only the snapshot leads past the first segment.
    let is_failing = |name: &str, time_ms| {
        name.ends_with("064.segment") || (name.ends_with(".snapshot") && time_ms < 100_000)
    };
    download_with_faults(&mut node, &source, &[is_failing], |node| {
        node.chain.stored.get_height().0 == 100
    });
    assert_eq!(node.chain.stored.get_oldest_height(), Height(71));
}

#[test]
fn silent_store_costs_no_timeout_for_each_block() {
    let mut node = Fixture::new(YEAR_MS);
    let source = publish_chain(&node, 0);
    let is_finished = |node: &Fixture| node.chain.stored.get_height().0 == 100;
    let seconds =
        download_with_faults(&mut node, &source, &[|_, _| false, |_, _| true], is_finished);
    assert_eq!(seconds, 15);
}

#[test]
fn fills_a_gap_below_a_segment_whose_reads_fail() {
    let mut node = Fixture::with_options(YEAR_MS, true);
    let source = publish_chain(&node, 0);
    extend_chain(&mut node, 135, 0);
    let mut node = node.lose_records(&["blocks"], 2..=101);
    download_with_faults(&mut node, &source, &[|name, _| name.ends_with("128.segment")], |node| {
        node.chain.stored.list_block_gaps() == [65..=101]
    });
    assert!(node.chain.stored.load_final_block(Height(2)).is_some());
}

#[test]
fn warns_of_a_store_without_the_chain() {
    let mut node = Fixture::new(YEAR_MS);
    extend_chain(&mut node, 135, 0);
    let empty_peer = node.create_peer();
    let events = capture_events(|| download_history(&mut node, &[&empty_peer], None));
    assert_eq!(events[0]["event"], "history_url_failed");
    assert!(events[0]["error"].as_str().unwrap().contains("no valid manifest.json"), "{events:?}");
}

#[test]
fn pruning_publisher_catches_up_by_blocks_and_not_by_a_snapshot() {
    let mut node = Fixture::new(YEAR_MS);
    let (peer, checkpoint) = publish_chain(&node, 0);
    extend_chain(&mut node, 5, 0);
    let mut node = node.restart_node(|_| {});
    let _publisher = create_publisher(&node);
    download_history(&mut node, &[&peer], Some(checkpoint));
    assert_blocks(&node, &peer, 1, 100);
    assert_eq!(node.chain.stored.get_oldest_height(), Height(1));
}

#[test]
fn restarted_publisher_completes_the_segments_that_it_passed_before() {
    let (mut node, is_block_published) =
        (Fixture::with_options(YEAR_MS, true), |node: &Fixture| {
            open_store(node).read_record(Height(7), RecordKind::Block, 1 << 20).unwrap().is_some()
        });
    extend_chain(&mut node, 135, 0);
    let block = node.chain.stored.load_final_block(Height(7)).unwrap();
    let node = node.lose_records(&["blocks"], 7..=7);
    let mut publisher = create_publisher(&node);
    [0, 120].into_iter().for_each(|seconds| publish_objects(&mut publisher, &node, seconds));
    assert!(!is_block_published(&node));
    node.chain.stored.repair_blocks(vec![block]).unwrap();
    publish_objects(&mut create_publisher(&node), &node, 0);
    assert!(is_block_published(&node));
}

#[test]
fn repeats_a_replay_whose_genesis_was_unreadable() {
    let mut node = Fixture::with_options(YEAR_MS, true);
    extend_chain(&mut node, 10, 0);
    let node = node.lose_records(&["results"], 2..=2);
    let (path, backup_path) = (node.genesis.get_ledger_path(), node.get_path("ledger.bin"));
    let mut gap_filler = GapFiller::new(None);
    let mut run_steps = |seconds: std::ops::Range<u64>| {
        for now in seconds.map(Duration::from_secs) {
            gap_filler.run_step(&node.chain.stored, now).unwrap();
        }
        node.chain.stored.read_results_record(Height(2)).is_some()
    };
    fs::rename(&path, &backup_path).unwrap();
    assert!(!run_steps(0..60));
    fs::rename(&backup_path, &path).unwrap();
    assert!(run_steps(60..120));
}
