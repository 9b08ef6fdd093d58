//! Restarts, crashes between the stores' writes, damage and pruning.

use std::fs;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use dervanta_chain::ChainError;
use dervanta_crypto::{Ed25519Signature, Hash};
use dervanta_state::State;
use dervanta_storage::{HeightLog, SnapshotStore, StorageError};
use dervanta_types::api::ErrorCode::*;
use dervanta_types::api::*;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::encoding::{decode_versioned, encode_versioned};
use dervanta_types::*;

use crate::support::*;

/// Blocks with one transfer each, and the state after each. Height `h` has index `h - 1`.
struct History {
    blocks: Vec<FinalBlock>,
    statements: Vec<StateStatement>,
}

async fn write_history(fixture: &Fixture, block_count: u64) -> History {
    let mut node = fixture.start_node().await;
    let (blocks, statements) = (1..=block_count)
        .map(|height| {
            let block = node.commit_transactions(&[fixture.sign_transfer(0, height + 3, 1)]);
            (block, node.get_statement())
        })
        .unzip();
    node.stop_node().await;
    History { blocks, statements }
}

/// Checks that a node restarts at `expected_height`, takes the missing blocks, and keeps them.
async fn check_recovery(fixture: &Fixture, history: &History, expected_height: usize) -> Node {
    let mut node = fixture.start_node().await;
    assert_eq!(node.chain.head.get_height(), Height(expected_height as u64));
    history.blocks[expected_height..].iter().for_each(|block| node.apply_block(block));
    node.stop_node().await;
    let node = fixture.start_node().await;
    assert_eq!(Some(&node.get_statement()), history.statements.last());
    node.certify_state();
    node
}

async fn check_receipts(fixture: &Fixture, node: &Node, blocks: &[FinalBlock]) {
    let transactions = blocks.iter().flat_map(|block| block.block.iter_transactions());
    let queries: Vec<_> = transactions.map(|entry| fixture.create_query(&entry)).collect();
    let response = node.api.get_receipts(&queries, 0).await;
    assert!(response.results.iter().all(|result| result.status == TransactionStatus::Applied));
}

fn get_snapshot_path(fixture: &Fixture, height: u64) -> PathBuf {
    fixture.get_data_path(&format!("snapshots/{height:020}.snapshot"))
}

/// Flips a bit in the first occurrence of `pattern` in the file.
fn corrupt_file(path: &Path, pattern: &[u8]) {
    let mut bytes = fs::read(path).unwrap();
    let offset = bytes.windows(pattern.len()).position(|window| window == pattern).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
}

fn corrupt_snapshot(fixture: &Fixture, height: u64) {
    corrupt_file(&get_snapshot_path(fixture, height), &fixture.genesis.chain_id.0);
}

fn corrupt_block(fixture: &Fixture, block: &FinalBlock) {
    let first_segment_path = fixture.get_data_path(&format!("blocks/{:020}.segment", 1));
    corrupt_file(&first_segment_path, &encode_versioned(block));
}

#[tokio::test]
async fn recovers_from_a_crash_after_each_write() {
    // Block 20 is followed by its results, and then by its snapshot.
    for (last_result_height, has_snapshot) in [(10, false), (19, false), (20, false), (20, true)] {
        let fixture = Fixture::new();
        let history = write_history(&fixture, 20).await;
        let results = HeightLog::open(fixture.get_data_path("results")).unwrap();
        results.truncate_after(last_result_height).unwrap();
        if !has_snapshot {
            let snapshots = SnapshotStore::open(fixture.get_data_path("snapshots")).unwrap();
            snapshots.remove_snapshot(20).unwrap();
        }
        let node = check_recovery(&fixture, &history, 20).await;
        check_receipts(&fixture, &node, &history.blocks).await;
        let expected_certificate = Some(history.blocks[19].certificate.clone());
        assert_eq!(node.chain.head.read_state().tip.certificate, expected_certificate);
    }
}

#[tokio::test]
async fn falls_back_to_the_older_snapshot_or_genesis() {
    for corrupt_heights in [&[20][..], &[20, 10]] {
        let fixture = Fixture::new();
        let history = write_history(&fixture, 25).await;
        corrupt_heights.iter().for_each(|&height| corrupt_snapshot(&fixture, height));
        let node = check_recovery(&fixture, &history, 25).await;
        check_receipts(&fixture, &node, &history.blocks).await;
        let file_count = fs::read_dir(fixture.get_data_path("snapshots")).unwrap().count();
        assert_eq!(file_count, 2 - corrupt_heights.len());
    }
}

#[tokio::test]
async fn stops_the_replay_at_a_corrupt_block_in_the_replay_range() {
    let fixture = Fixture::new();
    let history = write_history(&fixture, 15).await;
    corrupt_block(&fixture, &history.blocks[12]);
    let node = check_recovery(&fixture, &history, 12).await;
    check_receipts(&fixture, &node, &history.blocks).await;
}

#[track_caller]
fn assert_stops_without_a_change(fixture: &Fixture, expected_text: &str) {
    // Opening a log makes its unsynced records durable, which updates the header of its tail.
    for log_name in ["results", "history"] {
        HeightLog::open(fixture.get_data_path(log_name)).unwrap();
    }
    let expected_files = read_all_files(&fixture.options.data_directory);
    let message = fixture.get_open_error().to_string();
    assert!(message.contains(expected_text), "{message}");
    assert!(read_all_files(&fixture.options.data_directory) == expected_files, "{message}");
}

#[tokio::test]
async fn stops_without_a_change_at_an_unusable_block_with_a_valid_checksum() {
    let fixture = Fixture::new();
    let mut block = write_history(&fixture, 15).await.blocks.remove(12);
    Arc::make_mut(&mut block.block.header).parent_state_root = Hash::ZERO;
    // Not even a damaged snapshot or a missing marker is dealt with.
    corrupt_snapshot(&fixture, 10);
    fs::remove_file(fixture.get_data_path("chain-id")).unwrap();
    let other_root = encode_versioned(&block);
    for record in [&other_root[..], &other_root[..40], &[99]] {
        HeightLog::open(fixture.get_data_path("blocks")).unwrap().repair(13, record).unwrap();
        assert_stops_without_a_change(&fixture, "block of height 13 has a valid checksum");
    }
}

#[tokio::test]
async fn stops_without_a_change_at_an_unusable_snapshot_with_a_valid_checksum() {
    let fixture = Fixture::new();
    write_history(&fixture, 25).await;
    let snapshots = SnapshotStore::open(fixture.get_data_path("snapshots")).unwrap();
    let mut other_root = Vec::new();
    snapshots.open_snapshot(20).unwrap().read_to_end(&mut other_root).unwrap();
    let state = State::read_snapshot(fixture.genesis.chain_id, &other_root[..]).unwrap();
    let root_hash = state.summary.unwrap().group_keys.hash;
    let offset = other_root.windows(32).position(|window| window == root_hash.0).unwrap();
    other_root[offset] ^= 1;
    for payload in [&other_root[..], &other_root[..40], &[1, 0, 0, 0, 0, 0, 0, 0, 99]] {
        let mut writer = snapshots.begin_snapshot(20).unwrap();
        writer.write_all(payload).unwrap();
        writer.finish().unwrap();
        assert_stops_without_a_change(&fixture, "snapshot of height 20 has a valid checksum");
    }
}

#[tokio::test]
async fn keeps_the_data_of_another_chain_whose_marker_is_lost() {
    let (fixture, mut other_fixture) = (Fixture::new(), Fixture::with_round_interval(7));
    write_history(&fixture, 5).await;
    fs::remove_file(fixture.get_data_path("chain-id")).unwrap();
    other_fixture.options = fixture.options.clone();
    assert_stops_without_a_change(&other_fixture, "block 1 has parent_id");
}

#[tokio::test]
async fn keeps_a_snapshot_above_a_shortened_log_and_the_log() {
    let fixture = Fixture::new();
    let history = write_history(&fixture, 25).await;
    HeightLog::open(fixture.get_data_path("blocks")).unwrap().truncate_after(15).unwrap();
    let node = check_recovery(&fixture, &history, 20).await;
    node.chain.stored.find_lost_records();
    assert_eq!(node.chain.stored.get_oldest_height(), Height(1));
    assert_eq!(node.chain.stored.list_block_gaps(), [16..=20]);
}

#[tokio::test]
async fn restarts_from_the_snapshot_if_the_log_is_lost() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = false;
    let history = write_history(&fixture, 25).await;
    fs::remove_dir_all(fixture.get_data_path("blocks")).unwrap();
    let mut node = fixture.start_node().await;
    assert_eq!(node.chain.stored.get_damaged_heights(), [Height(20)]);
    node.writer.repair_block(&history.blocks[19]).unwrap();
    assert!(node.chain.head.read_state().tip.certificate.is_some());
    node.stop_node().await;
    assert_eq!(
        check_recovery(&fixture, &history, 20).await.chain.stored.get_oldest_height(),
        Height(20)
    );
}

#[tokio::test]
async fn withholds_a_corrupt_old_block_until_it_is_repaired() {
    let fixture = Fixture::new();
    let history = write_history(&fixture, 12).await;
    corrupt_block(&fixture, &history.blocks[2]);
    let mut node = check_recovery(&fixture, &history, 12).await;
    assert_eq!(node.chain.stored.read_final_block(Height(3)), None);
    for path in ["/v1/blocks/3", "/v1/blocks/3/body"] {
        assert_eq!(node.api.get_refusal(path).await, (503, Unavailable));
    }
    let beacon: api::BeaconResponse = node.api.get_json("/v1/beacons/3").await;
    assert_eq!(beacon.signature, history.blocks[2].block.header.beacon);
    assert_eq!(node.chain.stored.get_damaged_heights(), [Height(3)]);
    node.writer.repair_block(&history.blocks[2]).unwrap();
    assert_eq!(node.chain.stored.get_damaged_heights(), []);
    assert_eq!(
        node.chain.stored.read_final_block(Height(3)),
        Some(encode_versioned(&history.blocks[2]))
    );
}

#[tokio::test]
async fn prunes_only_below_the_older_snapshot() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = false;
    fixture.options.snapshot_interval = 40;
    let history = write_history(&fixture, 81).await;
    corrupt_snapshot(&fixture, 80);
    let node = check_recovery(&fixture, &history, 81).await;
    assert_eq!(node.api.get_json::<StatusResponse>("/v1/status").await.oldest_height, Height(33));
    assert_eq!(node.api.get_refusal("/v1/blocks/32").await, (410, Pruned));
    check_receipts(&fixture, &node, &history.blocks[32..]).await;
    let query = fixture.create_query(&fixture.sign_transfer(0, 4, 1));
    let response = node.api.get_receipts(&[query], 0).await;
    assert_eq!(response.results[0].status, TransactionStatus::Unknown);
    node.stop_node().await;

    // The pruned log does not connect to genesis.
    corrupt_snapshot(&fixture, 40);
    check_recovery(&fixture, &history, 0).await;
}

#[tokio::test]
async fn writes_identical_snapshots_under_different_commit_certificates() {
    let mut fixture = Fixture::new();
    let mut history = write_history(&fixture, 10).await;
    let expected_bytes = fs::read(get_snapshot_path(&fixture, 10)).unwrap();
    fixture.options.data_directory.set_file_name("second-node");
    history.blocks[9].certificate.signers = (1..4).collect();
    check_recovery(&fixture, &history, 0).await;
    assert_eq!(fs::read(get_snapshot_path(&fixture, 10)).unwrap(), expected_bytes);
}

#[tokio::test]
async fn reports_a_failure_of_the_snapshot_thread() {
    let fixture = Fixture::new();
    write_history(&fixture, 10).await;
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(9);
    // A directory under the name of the next snapshot makes its final rename fail.
    fs::create_dir(get_snapshot_path(&fixture, 20)).unwrap();
    node.writer.apply_block(&node.build_block(&[], get_unix_time_ms())).unwrap();
    let error = loop {
        match node.writer.run_maintenance() {
            Ok(()) => tokio::task::yield_now().await,
            Err(error) => break error,
        }
    };
    assert!(matches!(error, ChainError::Storage(StorageError::Io { .. })), "{error}");
}

#[tokio::test]
async fn refuses_a_locked_directory_and_that_of_another_chain() {
    let fixture = Fixture::new();
    let node = fixture.start_node().await;
    assert!(matches!(fixture.get_open_error(), ChainError::Storage(StorageError::Locked { .. })));
    node.stop_node().await;
    // A damaged marker is rewritten, and is not mistaken for another chain's.
    corrupt_file(&fixture.get_data_path("chain-id"), &fixture.genesis.chain_id.0);
    fixture.start_node().await.stop_node().await;

    let mut other_fixture = Fixture::with_round_interval(7);
    other_fixture.options = fixture.options.clone();
    assert!(matches!(other_fixture.get_open_error(), ChainError::WrongChain { .. }));
}

#[tokio::test]
async fn does_not_store_a_block_that_does_not_extend_the_state() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let valid_block = node.build_block(&[], get_unix_time_ms());
    let edits: [fn(&mut Header); 5] = [
        |header| header.height = Height(2),
        |header| header.parent_id.0[0] ^= 1,
        |header| header.parent_state_root = Hash::ZERO,
        |header| header.parent_receipt_root.leaf_count = 1,
        |header| header.proposer = ValidatorId(4),
    ];
    let fields = ["height", "parent_id", "parent_state_root", "parent_receipt_root", "proposer"];
    for (edit_header, field) in edits.into_iter().zip(fields) {
        let mut block = valid_block.clone();
        edit_header(Arc::make_mut(&mut block.block.header));
        let message = node.writer.apply_block(&block).unwrap_err().to_string();
        assert!(message.contains(field), "{message}");
    }
    node.apply_block(&valid_block);
    assert_eq!(node.chain.stored.read_final_block(Height(1)), Some(encode_versioned(&valid_block)));
}

#[tokio::test]
async fn neither_stores_nor_serves_the_signatures_of_lane_batches() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let empty_block = node.build_block(&[], get_unix_time_ms());
    let [false_block, expected_block] = [7, 0].map(|signature_byte| {
        let create_batch = |lane: u32| {
            let transaction = fixture.sign_transfer(0, 5, lane.into());
            let payload = Batch::from_entries(&[Entry::Account(transaction)]);
            let header = LaneBatchHeader {
                term: TermId { lane, start_height: Height(1) },
                sequence: 0,
                previous_id: LaneBatchId::ZERO,
                check_height: Height(0),
                payload: payload.compute_reference(),
            };
            let signature = Ed25519Signature([signature_byte; 64]);
            Arc::new(LaneBatch { header, signature, payload })
        };
        let mut block = empty_block.clone();
        block.block.lane_batches = vec![create_batch(0), create_batch(1)];
        let segments = block.block.lane_batches.chunks(1).flat_map(LaneSegment::from_batches);
        Arc::make_mut(&mut block.block.header).lanes = segments.collect();
        block
    });
    node.apply_block(&false_block);
    node.certify_state();
    node.stop_node().await;
    let (log, expected_record) = (
        HeightLog::open(fixture.get_data_path("blocks")).unwrap(),
        encode_versioned(&expected_block),
    );
    assert_eq!(log.read(1).unwrap().unwrap(), expected_record);

    // An earlier release has stored what a faulty peer sent.
    log.repair(1, &encode_versioned(&false_block)).unwrap();
    let node = fixture.start_node().await;
    let response = node.api.build_get("/v1/blocks/1/body").send().await.unwrap();
    assert_eq!(response.bytes().await.unwrap(), expected_record);
}

/// One closing budget covers 1,020 of these draws.
#[tokio::test]
async fn settles_4_200_draws_in_bounded_records_across_a_restart() {
    const DRAW_COUNT: u32 = 4_200;
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let terms = DrawTerms {
        name: String::new(),
        ticket_price: Amount(0),
        ticket_cap: 256,
        close_time_ms: u64::MAX,
        prizes: vec![Prize::Coins(Amount(0)); MAX_PRIZE_COUNT],
    };
    // Execution checks no signature.
    let template = fixture.sign_transfer(0, 9, 0);
    let create_transaction = |index: u32, operation| {
        let body = TransactionBody { salt: index.into(), operation, ..template.body.clone() };
        Transaction::new(body, template.signature)
    };
    let create_draw =
        |index| create_transaction(index, Operation::CreateDraw(terms.clone().into()));
    for creations in Vec::from_iter((0..DRAW_COUNT).map(create_draw)).chunks(600) {
        node.commit_transactions(creations);
    }
    let buy_tickets = |index| {
        create_transaction(
            index,
            Operation::BuyTickets { draw: DrawId(index.into()), ticket_count: 256 },
        )
    };
    node.commit_transactions(&Vec::from_iter((0..DRAW_COUNT).map(buy_tickets)));
    node.commit_empty_blocks(1);
    let expected_statement = node.get_statement();
    node.stop_node().await;

    let mut node = fixture.start_node().await;
    assert_eq!(node.get_statement(), expected_statement);
    node.commit_empty_blocks(4);
    node.stop_node().await;
    let log = HeightLog::open(fixture.get_data_path("results")).unwrap();
    let mut settled_ids = Vec::new();
    for height in 9..=13 {
        let record = log.read(height).unwrap().unwrap();
        assert!(record.len() < 8 << 20, "height {height} has {} bytes", record.len());
        let results: BlockResults = decode_versioned(&record).unwrap();
        assert!(results.settled_draws.len() <= 1_020, "height {height}");
        settled_ids.extend(results.settled_draws.iter().map(|settled| settled.draw.0));
    }
    assert!(settled_ids.into_iter().eq(0..DRAW_COUNT.into()));
}

/// The digests of a directory that an earlier release wrote are missing, as they are here.
#[tokio::test]
async fn repairs_results_only_with_the_record_whose_digest_the_scrub_restored() {
    use std::os::unix::fs::FileExt;

    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.commit_transactions(&[fixture.sign_transfer(0, 5, 1)]);
    node.commit_empty_blocks(2);
    let (chain, height) = (&node.chain, Height(1));
    let record = chain.stored.read_results_record(height).unwrap();
    std::fs::write(fixture.get_data_path("results-digests"), []).unwrap();
    assert_eq!(chain.stored.scrub_results(height).unwrap(), record.len());

    let entries = std::fs::read_dir(fixture.get_data_path("results")).unwrap();
    let path = entries.map(|entry| entry.unwrap().path()).min().unwrap();
    let offset =
        std::fs::read(&path).unwrap().windows(record.len()).position(|bytes| bytes == record);
    let file = std::fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&[!record[0]], offset.unwrap() as u64).unwrap();
    let false_record = chain.stored.read_results_record(Height(2)).unwrap();
    for candidate in [&false_record, &record] {
        assert_eq!(chain.stored.read_results_record(height), None);
        assert_eq!(chain.stored.list_damaged_results().len(), 1);
        chain.stored.repair_results(height, candidate).unwrap();
    }
    assert_eq!(chain.stored.read_results_record(height), Some(record));
    assert_eq!(chain.stored.list_damaged_results(), []);
}
