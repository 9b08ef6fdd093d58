//! Damage costs only the damaged records, and an archive fills every gap from blocks alone.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use dervanta_chain::{ChainError, load_final_state};
use dervanta_crypto::{Sampler, hash_bytes};
use dervanta_storage::HeightLog;
use dervanta_types::api::ErrorCode::*;
use dervanta_types::*;

use crate::marketplace::{start_index, wait_for_history};
use crate::support::*;
use crate::transfer::install_snapshot;

const LOG_NAMES: [&str; 3] = ["blocks", "results", "history"];
/// Four segments of each log, and snapshots at the heights 80 and 100.
const BLOCK_COUNT: u64 = 105;

/// The intact records, by the name of their log and their height.
type Records = BTreeMap<(&'static str, u64), Vec<u8>>;

/// A stopped archive, with everything that it has stored.
struct Archive {
    fixture: Fixture,
    blocks: Vec<FinalBlock>,
    records: Records,
    files: BTreeMap<PathBuf, Vec<u8>>,
}

impl Archive {
    /// Draw 0 finishes at height 1, and leaves the state.
    async fn create() -> Self {
        let mut fixture =
            Fixture::with_parameters(Parameters { recent_draw_bytes: 0, ..Default::default() });
        fixture.options.snapshot_interval = 20;
        let terms = DrawTerms {
            name: "draw".into(),
            ticket_price: Amount(1),
            ticket_cap: 2,
            close_time_ms: u64::MAX,
            prizes: vec![Prize::Coins(Amount(5))],
        };
        let operations =
            [Operation::CreateDraw(Box::new(terms)), Operation::CancelDraw { draw: DrawId(0) }];
        let mut node = fixture.start_node().await;
        let mut blocks = vec![node.commit_transactions(
            &operations.map(|operation| fixture.sign_operation(0, 1, operation)),
        )];
        for height in 2..=BLOCK_COUNT {
            blocks.push(node.commit_transactions(&[fixture.sign_transfer(0, height + 3, 1)]));
        }
        node.stop_node().await;
        // A start makes the unsynced records durable.
        fixture.start_node().await.stop_node().await;
        let files = read_all_files(&fixture.options.data_directory);
        Self { records: read_records(&fixture), files, fixture, blocks }
    }

    fn restore_files(&self) {
        fs::remove_dir_all(&self.fixture.options.data_directory).unwrap();
        for (path, bytes) in &self.files {
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, bytes).unwrap();
        }
    }

    fn get_segment_path(&self, log_name: &str, first_height: u64) -> PathBuf {
        self.fixture.get_data_path(&format!("{log_name}/{first_height:020}.segment"))
    }

    /// Replaces the directory with one that has skipped the heights 26 to 80 by a snapshot sync.
    async fn sync_with_gap(&self) {
        let peer = self.fixture.start_node().await;
        let payload = peer.chain.stored.read_snapshot_chunk(Height(80), 0).unwrap();
        peer.stop_node().await;
        fs::remove_dir_all(&self.fixture.options.data_directory).unwrap();
        let mut node = self.fixture.start_node().await;
        self.blocks[..25].iter().for_each(|block| node.apply_block(block));
        install_snapshot(&mut node, &payload, &self.blocks[80].block.header);
        self.blocks[80..].iter().for_each(|block| node.apply_block(block));
        node.stop_node().await;
    }

    /// Supplies blocks as a peer does, until the node lacks nothing.
    fn fill_gaps(&self, node: &mut Node) -> Result<(), ChainError> {
        while let Some(block) = self.blocks.get(node.chain.head.get_height().0 as usize) {
            node.writer.apply_block(block)?;
            node.writer.run_maintenance()?;
            node.writer.wait_for_snapshot()?;
        }
        // The reads of the scrub find the damage.
        node.chain.stored.find_lost_records();
        for height in (1..=BLOCK_COUNT).map(Height) {
            node.chain.stored.read_final_block(height);
            node.chain.stored.is_history_damaged(height);
            node.chain.stored.scrub_results(height)?;
        }
        while let Some(height) = node.chain.stored.get_damaged_heights().pop() {
            node.writer.repair_block(&self.blocks[height.0 as usize - 1])?;
        }
        let mut excluded_heights = Vec::new();
        while node.chain.stored.recompute_records(&mut excluded_heights)? {}
        Ok(())
    }

    async fn assert_complete_after_repair(&self, mut node: Node, context: &str) {
        self.fill_gaps(&mut node).expect(context);
        node.certify_state();
        node.api.get_json::<serde_json::Value>("/v1/draws/0?allow_stale=true").await;
        node.stop_node().await;
        self.assert_contains(&self.records, context);
    }

    #[track_caller]
    fn assert_contains(&self, expected_records: &Records, context: &str) {
        let records = read_records(&self.fixture);
        let is_lost = |key: &&(&str, u64)| records.get(*key) != expected_records.get(*key);
        let lost_keys = Vec::from_iter(expected_records.keys().filter(is_lost));
        assert!(lost_keys.is_empty(), "{context}: lost {lost_keys:?}");
    }
}

fn read_records(fixture: &Fixture) -> Records {
    let mut records = Records::new();
    for log_name in LOG_NAMES {
        let Ok(log) = HeightLog::open_read_only(fixture.get_data_path(log_name)) else { continue };
        for height in log.get_range().into_iter().flatten() {
            records
                .extend(log.read(height).ok().flatten().map(|bytes| ((log_name, height), bytes)));
        }
    }
    records
}

fn flip_bit(path: &Path, offset: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Makes each read of `path` fail with EIO, since a process maps nothing at its lowest addresses.
fn make_unreadable(path: &Path) {
    fs::remove_file(path).unwrap();
    std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
}

#[tokio::test]
async fn keeps_every_intact_record_and_restores_the_others_under_seeded_faults() {
    let archive = Archive::create().await;
    let (fixture, paths) = (&archive.fixture, Vec::from_iter(archive.files.keys()));
    // Each file has each fault once, together with two random faults of other files.
    for seed in 0..4 * paths.len() as u64 {
        archive.restore_files();
        let mut sampler = Sampler::new(hash_bytes(&[&seed.to_le_bytes()]));
        let mut faults = BTreeMap::new();
        for _ in 0..2 {
            let index = sampler.sample_below(paths.len() as u64);
            faults.insert(paths[index as usize], sampler.sample_below(4));
        }
        faults.insert(paths[seed as usize / 4], seed % 4);
        let context = format!("seed {seed}, faults {faults:?}");
        for (&path, fault) in &faults {
            let bytes = &archive.files[path];
            let offset = sampler.sample_below(bytes.len().max(1) as u64) as usize;
            // The small files are written in place.
            let is_read_only = path.extension().is_some();
            match fault {
                0 if !bytes.is_empty() => flip_bit(path, offset),
                1 => fs::write(path, &bytes[..offset]).unwrap(),
                2 if is_read_only && cfg!(target_os = "linux") => make_unreadable(path),
                _ => fs::remove_file(path).unwrap(),
            }
        }
        let intact_records = read_records(fixture);

        // A directory at a temporary file's path makes the repair of that segment fail.
        let mut node = fixture.start_node().await;
        let blocked_path = (archive.get_segment_path(LOG_NAMES[seed as usize % 3], 33))
            .with_added_extension("tmp");
        archive.assert_contains(&intact_records, &context);
        fs::create_dir(&blocked_path).unwrap();
        if let Err(error) = archive.fill_gaps(&mut node) {
            assert!(error.to_string().contains(".segment.tmp"), "{context}: {error}");
        }
        node.stop_node().await;
        fs::remove_dir(blocked_path).unwrap();
        archive.assert_contains(&intact_records, &context);
        archive.assert_complete_after_repair(fixture.start_node().await, &context).await;
    }
}

#[tokio::test]
async fn salvages_the_true_records_behind_a_destroyed_header_without_a_peer() {
    let archive = Archive::create().await;
    // A false block 40 with a valid checksum replaces the true one.
    let mut false_block = archive.blocks[39].clone();
    std::sync::Arc::make_mut(&mut false_block.block.header).timestamp_ms += 1;
    let log = HeightLog::open(archive.fixture.get_data_path("blocks")).unwrap();
    log.repair(40, &encoding::encode_versioned(&false_block)).unwrap();
    for log_name in LOG_NAMES {
        let path = archive.get_segment_path(log_name, 33);
        let mut bytes = fs::read(&path).unwrap();
        bytes[..4100].fill(0);
        fs::write(path, bytes).unwrap();
    }
    let node = archive.fixture.start_node().await;
    node.chain.stored.find_lost_records();
    assert_eq!(node.chain.stored.list_block_gaps(), [33..=64]);
    node.chain.stored.salvage_records().unwrap();
    let missing_heights = node.chain.stored.list_restorable_heights().into_iter();
    let missing_heights =
        missing_heights.map(|heights| Vec::from_iter(heights.into_iter().flatten()));
    assert_eq!(Vec::from_iter(missing_heights), [vec![33, 40], vec![33], vec![33]]);
    // Only the missing block 40 has the certificate of block 39.
    node.certify_state();
    assert_eq!(node.api.get_refusal("/v1/blocks/39/body").await, (503, Unavailable));
    node.api.get_json::<api::BlockResponse>("/v1/blocks/39").await;
    archive.assert_complete_after_repair(node, "after the salvage").await;
}

#[tokio::test]
async fn keeps_older_records_if_a_log_ends_below_the_newest_snapshot() {
    let archive = Archive::create().await;
    for log_name in LOG_NAMES {
        archive.restore_files();
        for first_height in [33, 65, 97] {
            fs::remove_file(archive.get_segment_path(log_name, first_height)).unwrap();
        }
        let intact_records = read_records(&archive.fixture);
        let node = archive.fixture.start_node().await;
        archive.assert_contains(&intact_records, log_name);
        assert_eq!(node.chain.stored.list_snapshot_heights(), [Height(80), Height(100)]);
        archive.assert_complete_after_repair(node, log_name).await;
    }
}

#[tokio::test]
async fn keeps_the_blocks_above_a_damaged_one_and_serves_none_before_it_is_executed() {
    let archive = Archive::create().await;
    fs::remove_dir_all(archive.fixture.get_data_path("snapshots")).unwrap();
    flip_bit(&archive.get_segment_path("blocks", 33), 4200);
    let mut node = archive.fixture.start_node().await;
    assert_eq!(node.chain.head.get_height(), Height(32));
    assert_eq!(node.api.get_refusal("/v1/blocks/34").await, (404, NotFinal));
    assert_eq!(node.chain.stored.load_unexecuted_block(), None);
    node.apply_block(&archive.blocks[32]);
    while let Some(block) = node.chain.stored.load_unexecuted_block() {
        node.apply_block(&block);
    }
    assert_eq!(node.chain.head.get_height(), Height(BLOCK_COUNT));
    node.stop_node().await;
    archive.assert_contains(&archive.records, "after the repair");
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn starts_from_the_older_snapshot_and_keeps_an_unreadable_one() {
    let archive = Archive::create().await;
    let path = archive.fixture.get_data_path(&format!("snapshots/{:020}.snapshot", 100));
    make_unreadable(&path);
    let node = archive.fixture.start_node().await;
    assert_eq!(node.chain.head.get_height(), Height(BLOCK_COUNT));
    assert_eq!(node.chain.stored.list_snapshot_heights(), [Height(80)]);
    assert!(path.is_symlink());
}

#[tokio::test]
async fn archive_keeps_its_history_across_a_snapshot_sync_and_fills_the_gap() {
    let archive = Archive::create().await;
    archive.sync_with_gap().await;
    let node = archive.fixture.start_node().await;
    node.chain.stored.find_lost_records();
    assert_eq!(node.chain.stored.list_block_gaps(), [26..=80]);
    // The gap's results are recomputed from the snapshot below it.
    assert_eq!(node.chain.stored.list_snapshot_heights(), [20, 80, 100].map(Height));
    assert!(node.chain.stored.read_final_block(Height(25)).is_some());
    node.certify_state();
    for path in ["/v1/blocks/26", "/v1/history/blocks/26?root_height=26"] {
        assert_eq!(node.api.get_refusal(path).await, (503, Unavailable));
    }
    archive.assert_complete_after_repair(node, "after the backfill").await;
}

#[tokio::test]
async fn index_waits_at_a_gap_and_skips_it_once_no_peer_supplies_its_blocks() {
    let archive = Archive::create().await;
    archive.sync_with_gap().await;
    let mut node = archive.fixture.start_node().await;
    node.chain.stored.find_lost_records();
    node.commit_empty_blocks(35);
    assert_eq!(node.chain.stored.list_snapshot_heights(), [20, 80, 120, 140].map(Height));
    let (indexer, _) = start_index(&archive.fixture, &node).await;
    wait_for_history(&indexer, 25).await;
    node.chain.stored.set_unavailable_height(Some(Height(80)));
    wait_for_history(&indexer, 140).await;
}

#[tokio::test]
async fn archive_prunes_only_after_its_digests_are_deleted_and_can_become_complete_again() {
    let mut archive = Archive::create().await;
    archive.fixture.options.is_archive = false;
    for expected_oldest_height in [1, 97] {
        let mut node = archive.fixture.start_node().await;
        archive.blocks.extend(node.commit_empty_blocks(20));
        assert_eq!(node.chain.stored.get_oldest_height(), Height(expected_oldest_height));
        node.stop_node().await;
        _ = fs::remove_file(archive.fixture.get_data_path("results-digests"));
    }
    fs::remove_file(archive.fixture.get_data_path("draw-heights")).unwrap();
    archive.fixture.options.is_archive = true;
    let node = archive.fixture.start_node().await;
    node.certify_state();
    assert_eq!(node.api.get_refusal("/v1/draws/0?allow_stale=true").await, (503, Unavailable));
    archive.assert_complete_after_repair(node, "after the backfill").await;
}

#[tokio::test]
async fn new_archive_indexes_the_draws_that_finished_before() {
    let mut archive = Archive::create().await;
    fs::remove_dir_all(&archive.fixture.options.data_directory).unwrap();
    archive.fixture.options.is_archive = false;
    let mut node = archive.fixture.start_node().await;
    archive.blocks[..25].iter().for_each(|block| node.apply_block(block));
    node.stop_node().await;
    archive.fixture.options.is_archive = true;
    let node = archive.fixture.start_node().await;
    node.chain.stored.index_earlier_results().unwrap();
    node.certify_state();
    node.api.get_json::<serde_json::Value>("/v1/draws/0?allow_stale=true").await;
}

#[tokio::test]
async fn reading_the_final_state_changes_no_file_and_fails_below_the_newest_block() {
    let archive = Archive::create().await;
    let (genesis, directory) = (&archive.fixture.genesis, &archive.fixture.options.data_directory);
    fs::remove_file(archive.get_segment_path("results", 97)).unwrap();
    flip_bit(&archive.fixture.get_data_path(&format!("snapshots/{:020}.snapshot", 100)), 4200);
    let expected_files = read_all_files(directory);
    assert_eq!(load_final_state(genesis, directory).unwrap().tip.height, Height(BLOCK_COUNT));
    assert!(read_all_files(directory) == expected_files);

    flip_bit(&archive.get_segment_path("blocks", 97), 4200);
    let expected_files = read_all_files(directory);
    let error = load_final_state(genesis, directory).err();
    assert!(matches!(error, Some(ChainError::IncompleteChain { .. })), "{error:?}");
    assert!(read_all_files(directory) == expected_files);
}

#[tokio::test]
async fn lists_the_highest_heights_of_a_gap_of_any_length() {
    let archive = Archive::create().await;
    let mut node = archive.fixture.start_node().await;
    // The next snapshot would only cost time.
    for _ in BLOCK_COUNT..4300 {
        node.writer.apply_block(&node.build_block(&[], u64::MAX / 2)).unwrap();
    }
    for first_height in (33..=4225).step_by(32) {
        fs::remove_file(archive.get_segment_path("blocks", first_height)).unwrap();
    }
    (1..=4300).for_each(|height| _ = node.chain.stored.read_final_block(Height(height)));
    assert_eq!(node.chain.stored.get_damaged_heights().last(), Some(&Height(4256)));
}

/// A large block ends a segment of the block log early, which a moved boundary stands for here.
#[tokio::test]
async fn prunes_no_record_of_a_height_whose_block_it_retains() {
    let mut archive = Archive::create().await;
    let blocks_directory = archive.fixture.get_data_path("blocks");
    fs::remove_dir_all(&blocks_directory).unwrap();
    let log = HeightLog::open(blocks_directory).unwrap();
    (27..=BLOCK_COUNT)
        .for_each(|height| log.append(height, &archive.records[&("blocks", height)]).unwrap());
    fs::remove_file(archive.fixture.get_data_path("results-digests")).unwrap();
    (archive.fixture.options.is_archive, archive.fixture.options.retained_block_count) = (false, 5);
    let mut node = archive.fixture.start_node().await;
    node.commit_empty_blocks(15);
    assert_eq!(node.chain.stored.get_oldest_height(), Height(91));
    assert!(node.chain.stored.read_results_record(Height(91)).is_some());
    for path in ["/v1/history/blocks/90", "/v1/history/blocks/91"] {
        node.api.get_json::<serde_json::Value>(path).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn serves_imported_results_without_draw_events_until_their_blocks_arrive() {
    let archive = Archive::create().await;
    for (log_name, heights) in [("blocks", 1..=1), ("results", 1..=70)] {
        let log = HeightLog::open(archive.fixture.get_data_path(log_name)).unwrap();
        log.erase_records(heights).unwrap();
    }
    for name in ["results-digests", "draw-heights"] {
        fs::remove_file(archive.fixture.get_data_path(name)).unwrap();
    }
    let node = archive.fixture.start_node().await;
    let stored = node.chain.stored.clone();
    stored.find_lost_records();
    stored.set_unavailable_height(Some(Height(1)));
    for height in (30..=70).chain(1..30) {
        let import_record = |source_height| {
            stored
                .import_results(Height(height), &archive.records[&("results", source_height)])
                .unwrap()
        };
        assert_eq!([height + 1, height, height].map(import_record), [false, true, false]);
    }
    drop(stored);
    node.stop_node().await;

    let mut node = archive.fixture.start_node().await;
    node.certify_state();
    node.api.get_json::<serde_json::Value>("/v1/draws/0?allow_stale=true").await;
    let results: BlockResults =
        encoding::decode_versioned(&archive.records[&("results", 5)]).unwrap();
    let query =
        api::ReceiptQuery { id: results.receipts[0].transaction_id, expiry: Some(Height(8)) };
    let response = node.api.get_receipts(&[query], 0).await;
    assert_eq!(
        response.results[0].receipt_proof.as_ref().unwrap().receipt.leaf,
        results.receipts[0]
    );
    let count_events = |node: &Node| {
        let page = node.chain.create_backend().history.read_draw_events(
            Height(1),
            0,
            10,
            dervanta_api::Access::Disk,
        );
        page.ok().map(|page| page.events.len())
    };
    assert_eq!(count_events(&node), None);
    archive.fill_gaps(&mut node).unwrap();
    assert_eq!(count_events(&node), Some(2));
    archive.assert_complete_after_repair(node, "after the import").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_node_imports_the_results_that_it_has_lost() {
    for is_whole_log_lost in [false, true] {
        let mut fixture = Fixture::new();
        (fixture.options.is_archive, fixture.options.retained_block_count) = (false, 40);
        let mut node = fixture.start_node().await;
        let transaction = fixture.sign_transfer(0, 5, 1);
        node.commit_empty_blocks(1);
        node.commit_transactions(std::slice::from_ref(&transaction));
        node.commit_empty_blocks(20);
        node.stop_node().await;
        fixture.start_node().await.stop_node().await;
        let (records, path) = (read_records(&fixture), fixture.get_data_path("results"));
        if is_whole_log_lost {
            fs::remove_dir_all(path).unwrap();
        } else {
            let path = path.join(format!("{:020}.segment", 1));
            let (mut bytes, record) = (fs::read(&path).unwrap(), &records[&("results", 2)]);
            let offset = bytes.windows(record.len()).position(|window| window == record).unwrap();
            bytes[offset + record.len() / 2] ^= 1;
            fs::write(path, bytes).unwrap();
        }

        let node = fixture.start_node().await;
        node.certify_state();
        let stored = node.chain.stored.clone();
        stored.scrub_results(Height(2)).unwrap();
        assert!(stored.get_importable_heights().contains(&2));
        assert!(!stored.import_results(Height(2), &records[&("results", 3)]).unwrap());
        for height in stored.get_importable_heights().into_iter().flatten() {
            stored.repair_results(Height(height), &records[&("results", height)]).unwrap();
        }
        assert!(stored.get_importable_heights().is_empty());
        let response = node.api.get_receipts(&[fixture.create_query(&transaction)], 0).await;
        assert!(response.results[0].receipt_proof.is_some(), "{response:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn imported_receipt_with_a_distant_expiry_is_found() {
    let mut fixture = Fixture::with_parameters(Parameters::default());
    fixture.options.snapshot_interval = 20;
    let mut node = fixture.start_node().await;
    node.commit_transactions(&[]);
    node.commit_transactions(&[fixture.sign_transfer(0, 65, 1)]);
    (3..=2 * BLOCK_COUNT).for_each(|_| _ = node.commit_transactions(&[]));
    node.stop_node().await;
    fixture.start_node().await.stop_node().await;
    let records = read_records(&fixture);
    for (log_name, heights) in [("blocks", 1..=1), ("results", 1..=70)] {
        HeightLog::open(fixture.get_data_path(log_name)).unwrap().erase_records(heights).unwrap();
    }
    let node = fixture.start_node().await;
    node.certify_state();
    node.chain.stored.find_lost_records();
    node.chain.stored.set_unavailable_height(Some(Height(1)));
    for height in 1..=70 {
        let record = &records[&("results", height)];
        assert!(node.chain.stored.import_results(Height(height), record).unwrap());
    }
    let results: BlockResults = encoding::decode_versioned(&records[&("results", 2)]).unwrap();
    let query =
        api::ReceiptQuery { id: results.receipts[0].transaction_id, expiry: Some(Height(65)) };
    let result = node.api.get_receipts(&[query], 0).await.results.remove(0);
    assert!(result.expiry_proof.is_none());
    assert!(result.receipt_proof.is_some());
}

#[tokio::test(flavor = "multi_thread")]
async fn finds_a_receipt_whose_expiry_block_is_lost_or_states_a_false_inclusion_height() {
    const EXPIRY: u64 = 400;
    for claimed_distance in [None, Some(0), Some(7), Some(EXPIRY as u32 - 1), Some(u32::MAX)] {
        let mut fixture = Fixture::with_parameters(Parameters::default());
        fixture.options.snapshot_interval = 110;
        let mut node = fixture.start_node().await;
        let transaction = [fixture.sign_transfer(0, EXPIRY, 1)];
        let query = [fixture.create_query(&transaction[0])];
        node.commit_transactions(&[]);
        node.commit_transactions(&transaction);
        node.commit_empty_blocks(560);
        node.stop_node().await;
        let open_log = |name| HeightLog::open(fixture.get_data_path(name)).unwrap();
        let read_results = |height| open_log("results").read(height).unwrap().unwrap();
        let receipt_record = read_results(2);
        let mut results: BlockResults = encoding::decode_versioned(&read_results(EXPIRY)).unwrap();
        for log_name in ["blocks", "results"] {
            for heights in [1..=2, EXPIRY..=EXPIRY] {
                open_log(log_name).erase_records(heights).unwrap();
            }
        }
        let node = fixture.start_node().await;
        let stored = &node.chain.stored;
        node.certify_state();
        stored.find_lost_records();
        stored.set_unavailable_height(Some(Height(EXPIRY)));
        assert!(stored.import_results(Height(2), &receipt_record).unwrap());
        if let Some(distance) = claimed_distance {
            results.inclusion_distances = vec![distance];
            assert!(
                stored
                    .import_results(Height(EXPIRY), &encoding::encode_versioned(&results))
                    .unwrap()
            );
        }

        let result = node.api.get_receipts(&query, 0).await.results.remove(0);
        assert_eq!(result.cause, Some(api::UnknownCause::ReadLimit), "{claimed_distance:?}");
        let result = node.api.get_receipts(&query, api::MAX_WAIT_MS).await.results.remove(0);
        assert_eq!(result.receipt_proof.unwrap().receipt.leaf.transaction_id, query[0].id);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn pruning_node_repairs_its_first_history_segment() {
    let mut fixture = Fixture::new();
    (fixture.options.is_archive, fixture.options.retained_block_count) = (false, 1000);
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(100);
    let read_record = |height| node.chain.stored.read_history_record(Height(height)).unwrap();
    let records = Vec::from_iter((1..=32).map(read_record));
    node.stop_node().await;
    fs::remove_file(fixture.get_data_path(&format!("history/{:020}.segment", 1))).unwrap();

    let node = fixture.start_node().await;
    let stored = &node.chain.stored;
    stored.find_lost_records();
    assert_eq!(stored.get_oldest_height(), Height(1));
    for record in records.iter().rev() {
        assert_eq!(stored.list_repairable_history_heights(), [record.get_height()]);
        assert!(stored.repair_history_record(record).unwrap());
    }
    assert_eq!(stored.list_repairable_history_heights(), []);
}
