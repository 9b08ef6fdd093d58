//! Verification and installation of a peer's snapshot.

use std::fs;
use std::sync::Arc;

use dervanta_chain::{
    ChainError, ChainRuntime, VerifiedSnapshot, is_disk_full, open_chain_with, prune_full_disk,
};
use dervanta_crypto::{Hash, Sampler, hash_bytes};
use dervanta_index::ChainSource;
use dervanta_log_capture::capture_events;
use dervanta_state::{SnapshotError, State};
use dervanta_storage::{HeightLog, SnapshotManifest};
use dervanta_types::*;

use crate::support::*;

const SNAPSHOT_HEIGHT: Height = Height(90);
const OLD_HEIGHT: usize = 45;

/// A peer's chain, and a node that has stopped at `OLD_HEIGHT`.
struct Scenario {
    fixture: Fixture,
    blocks: Vec<FinalBlock>,
    /// The whole snapshot, which is one chunk.
    payload: Vec<u8>,
}

impl Scenario {
    async fn create() -> Self {
        let mut fixture = Fixture::new();
        let mut peer = fixture.start_node().await;
        let blocks: Vec<_> = (1..=SNAPSHOT_HEIGHT.0 + 2)
            .map(|height| peer.commit_transactions(&[fixture.sign_transfer(0, height + 3, 1)]))
            .collect();
        let payload = peer.chain.stored.read_snapshot_chunk(SNAPSHOT_HEIGHT, 0).unwrap();
        peer.stop_node().await;
        fs::remove_dir_all(&fixture.options.data_directory).unwrap();
        fixture.options.is_archive = false;
        fixture.options.retained_block_count = 100;
        let mut node = fixture.start_node().await;
        blocks[..OLD_HEIGHT].iter().for_each(|block| node.apply_block(block));
        node.stop_node().await;
        Self { fixture, blocks, payload }
    }

    fn get_anchor(&self) -> &Header {
        &self.blocks[SNAPSHOT_HEIGHT.0 as usize].block.header
    }
}

pub fn verify_payload(
    node: &Node,
    payload: &[u8],
    anchor: &Header,
) -> Result<VerifiedSnapshot, ChainError> {
    let chunk_hashes = vec![hash_bytes(&[payload]).0];
    let manifest = SnapshotManifest { size_bytes: payload.len() as u64, chunk_hashes };
    let mut download =
        node.chain.stored.begin_download(anchor.height.get_previous().unwrap(), manifest).unwrap();
    assert!(download.write_chunk(0, payload).unwrap());
    node.chain.stored.verify_download(download, anchor)
}

/// Installs the snapshot that is the one chunk `payload`.
pub fn install_snapshot(node: &mut Node, payload: &[u8], anchor: &Header) {
    let snapshot = verify_payload(node, payload, anchor).unwrap();
    assert!(node.writer.install_snapshot(snapshot).unwrap());
}

/// Runs an installation until it fails to replace or remove `file_name`, and stops `node`.
async fn interrupt_installation(
    fixture: &Fixture,
    mut node: Node,
    snapshot: VerifiedSnapshot,
    file_name: &str,
) {
    let path = fixture.get_data_path(file_name);
    let bytes = fs::read(&path).ok().inspect(|_| fs::remove_file(&path).unwrap());
    fs::create_dir(&path).unwrap();
    node.writer.install_snapshot(snapshot).expect_err(file_name);
    node.stop_node().await;
    fs::remove_dir(&path).unwrap();
    bytes.inspect(|bytes| fs::write(&path, bytes).unwrap());
}

#[tokio::test]
async fn rejects_snapshot_that_differs_from_its_anchor_and_publishes_nothing() {
    let scenario = Scenario::create().await;
    let (payload, anchor) = (&scenario.payload, scenario.get_anchor());
    let node = scenario.fixture.start_node().await;
    let check_rejection = |payload: &[u8], anchor: &Header| {
        let error = verify_payload(&node, payload, anchor).err();
        assert!(matches!(error, Some(ChainError::InvalidSnapshot { .. })), "{error:?}");
    };
    for offset in (1..payload.len()).step_by(37) {
        let mut altered_payload = payload.clone();
        altered_payload[offset] ^= 1;
        check_rejection(&altered_payload, anchor);
        check_rejection(&payload[..offset], anchor);
    }
    check_rejection(payload, &Header { parent_id: BlockId([1; 32]), ..anchor.clone() });
    check_rejection(payload, &Header { parent_state_root: Hash([1; 32]), ..anchor.clone() });
    let parent_receipt_root = scenario.blocks[5].block.header.parent_receipt_root;
    check_rejection(payload, &Header { parent_receipt_root, ..anchor.clone() });
    assert_eq!(node.chain.stored.list_snapshot_heights(), [Height(30), Height(40)]);
}

/// Most fields are variable-length integers, or start with a tag or a length. Each case replaces up to
/// three of them, close to each other, with extreme values.
#[tokio::test]
async fn snapshot_with_several_forged_fields_is_rejected_without_a_panic() {
    const CASES_PER_OFFSET: u64 = 40;
    let scenario = Scenario::create().await;
    let (chain_id, payload, anchor) =
        (scenario.fixture.genesis.chain_id, &scenario.payload, scenario.get_anchor());
    let state = State::read_snapshot(chain_id, &payload[..]).unwrap();
    let preamble_end = 8 + u64::from_le_bytes(*payload.first_chunk().unwrap()) as usize;
    let check_forgery = |forgery: &[u8]| {
        let result = State::read_peer_snapshot(chain_id, anchor, forgery);
        if let Some(other) = result.ok().filter(|other| other.check_header(anchor).is_ok()) {
            assert_eq!(other.get_statement(), state.get_statement());
        }
    };

    let upgrade = encoding::encode(state.membership.get_upgrade());
    let offsets = (0..payload.len()).filter(|&offset| payload[offset..].starts_with(&upgrade));
    for offset in offsets {
        // The highest version, no signal, and an activation at height 0.
        let (mut forgery, fields) = (payload.clone(), (u32::MAX, 0u8, Some(0u64)));
        forgery.splice(offset..offset + upgrade.len(), encoding::encode(&fields));
        check_forgery(&forgery);
    }

    let values = [0, 1, 2, u16::MAX.into(), u32::MAX.into(), u64::MAX - 1, u64::MAX];
    let mut sampler = Sampler::new(hash_bytes(&[b"forged fields"]));
    for offset in (8..payload.len() - 8).filter(|&offset| payload[offset] < 8) {
        for _ in 0..CASES_PER_OFFSET {
            let mut forgery = payload.clone();
            let [first, second] = [0, 4].map(|start| start + 1 + sampler.sample_below(3) as usize);
            for distance in [second, first, 0].into_iter().skip(sampler.sample_below(2) as usize) {
                let value = values[sampler.sample_below(values.len() as u64) as usize];
                let bytes = match sampler.sample_below(3) {
                    0 => encoding::encode(&Some(value)),
                    _ => encoding::encode(&value),
                };
                forgery.splice(offset + distance..=offset + distance, bytes);
            }
            if offset < preamble_end {
                let size_bytes = (preamble_end - 8 + forgery.len() - payload.len()) as u64;
                forgery[..8].copy_from_slice(&size_bytes.to_le_bytes());
            }
            check_forgery(&forgery);
        }
    }
}

#[tokio::test]
async fn installation_that_stops_before_its_manifest_still_raises_oldest_height() {
    let scenario = Scenario::create().await;
    let node = scenario.fixture.start_node().await;
    let snapshot = verify_payload(&node, &scenario.payload, scenario.get_anchor()).unwrap();
    interrupt_installation(&scenario.fixture, node, snapshot, "manifest").await;
    let node = scenario.fixture.start_node().await;
    assert_eq!(node.chain.stored.get_oldest_height(), SNAPSHOT_HEIGHT.get_next());
}

#[tokio::test]
async fn logs_that_end_below_the_own_snapshot_do_not_raise_oldest_height() {
    let mut fixture = Fixture::new();
    (fixture.options.is_archive, fixture.options.retained_block_count) = (false, 1000);
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(45);
    node.stop_node().await;
    for log_name in ["blocks", "results"] {
        fs::remove_file(fixture.get_data_path(&format!("{log_name}/{:020}.segment", 33))).unwrap();
    }
    let node = fixture.start_node().await;
    assert_eq!(node.chain.head.get_height(), Height(40));
    assert_eq!(node.chain.stored.get_oldest_height(), Height(1));
    assert!(node.chain.stored.get_importable_heights().contains(&33));
}

#[tokio::test]
async fn full_disk_is_pruned_to_the_retention_before_a_start() {
    let mut fixture = Fixture::new();
    (fixture.options.is_archive, fixture.options.retained_block_count) = (false, 1000);
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(100);
    node.stop_node().await;
    let prune_disk = |fixture: &Fixture, free_bytes| {
        prune_full_disk(&fixture.genesis.chain_id, &fixture.options, free_bytes).unwrap();
        HeightLog::open_read_only(fixture.get_data_path("blocks")).unwrap().get_range().unwrap()
    };
    let directory = &fixture.options.data_directory;
    assert_eq!([0, u64::MAX].map(|bytes| is_disk_full(directory, bytes)), [true, false]);
    assert_eq!(prune_disk(&fixture, 0), 1..=100);
    fixture.options.retained_block_count = 1;
    assert_eq!(prune_disk(&fixture, u64::MAX), 1..=100);
    assert_eq!(prune_disk(&fixture, 0), 65..=100);
    assert_eq!(fixture.start_node().await.chain.head.get_height(), Height(100));
}

#[tokio::test]
async fn full_disk_is_pruned_above_the_snapshot_of_a_stalled_index() {
    let mut fixture = Fixture::new();
    (fixture.options.is_archive, fixture.options.retained_block_count) = (false, 1);
    let mut node = fixture.start_node().await;
    node.chain.retain_blocks_after(Height(20));
    node.commit_empty_blocks(100);
    assert_eq!(node.chain.stored.list_snapshot_heights()[0], Height(20));
    node.stop_node().await;
    prune_full_disk(&fixture.genesis.chain_id, &fixture.options, 0).unwrap();
    let stored = &fixture.start_node().await.chain.stored;
    assert_eq!((stored.get_first_block_height(), stored.get_height()), (Height(65), Height(100)));
    assert!(stored.list_snapshot_heights()[0] >= Height(64));
}

#[tokio::test]
async fn reads_nothing_beyond_a_preamble_with_a_false_root_or_membership_size() {
    let scenario = Scenario::create().await;
    let (chain_id, payload) = (scenario.fixture.genesis.chain_id, &scenario.payload);
    let state = State::read_snapshot(chain_id, &payload[..]).unwrap();
    let preamble_end = 8 + u64::from_le_bytes(*payload.first_chunk().unwrap()) as usize;
    let accounts_hash = state.summary.unwrap().ledger.accounts.hash;
    for field in [accounts_hash.0.to_vec(), encoding::encode(&state.membership.compute_summary())] {
        let mut forgery = payload.clone();
        forgery[payload.windows(field.len()).position(|window| window == field).unwrap()] ^= 1;
        let mut reader = &forgery[..];
        let result = State::read_peer_snapshot(chain_id, scenario.get_anchor(), &mut reader);
        assert!(matches!(result, Err(SnapshotError::Mismatch(_))));
        assert_eq!(reader.len(), payload.len() - preamble_end);
    }
}

#[tokio::test]
async fn stops_at_a_snapshot_of_a_later_protocol_version_instead_of_blaming_peers() {
    let scenario = Scenario::create().await;
    let node = scenario.fixture.start_node().await;
    let anchor = Header { version: PROTOCOL_VERSION + 1, ..scenario.get_anchor().clone() };
    let error = verify_payload(&node, &[99; 64], &anchor).err();
    assert!(matches!(error, Some(ChainError::UnsupportedVersion(_))), "{error:?}");
}

#[tokio::test]
async fn installs_snapshot_once_and_continues_from_it() {
    let scenario = Scenario::create().await;
    let mut node = scenario.fixture.start_node().await;
    for expected_is_installed in [true, false] {
        let snapshot = verify_payload(&node, &scenario.payload, scenario.get_anchor()).unwrap();
        assert_eq!(node.writer.install_snapshot(snapshot).unwrap(), expected_is_installed);
    }
    scenario.blocks[SNAPSHOT_HEIGHT.0 as usize..].iter().for_each(|block| node.apply_block(block));
    assert_eq!(node.chain.stored.get_oldest_height(), SNAPSHOT_HEIGHT.get_next());
    node.certify_state();
    assert_eq!(node.api.get_refusal("/v1/blocks/50").await, (410, api::ErrorCode::Pruned));
    node.api.get_json::<api::BlockResponse>("/v1/blocks/45").await;
    let statement = node.get_statement();
    node.stop_node().await;
    assert_eq!(scenario.fixture.start_node().await.get_statement(), statement);
}

#[tokio::test]
async fn restart_warns_of_damaged_results_and_not_of_those_that_a_snapshot_skipped() {
    let scenario = Scenario::create().await;
    let Scenario { fixture, blocks, payload } = &scenario;
    let mut node = fixture.start_node().await;
    // Recovery then also replays from this state toward the snapshot.
    node.certify_state();
    install_snapshot(&mut node, payload, scenario.get_anchor());
    node.apply_block(&blocks[SNAPSHOT_HEIGHT.to_index()]);
    let record = node.chain.stored.read_results_record(Height(40)).unwrap();
    node.stop_node().await;
    let list_warning_heights = || {
        let (genesis, options) = (fixture.genesis.clone(), fixture.options.clone());
        // Recovery logs on the ledger thread.
        let pool = Arc::new(rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap());
        let runtime =
            ChainRuntime { ledger_thread: pool.clone(), ..ChainRuntime::start_threads().unwrap() };
        let restart = || drop(open_chain_with(genesis, options, runtime, Box::new(drop)).unwrap());
        let events = pool.install(|| capture_events(restart));
        let warnings = events.iter().filter(|event| event.get("error").is_some());
        Vec::from_iter(warnings.map(|event| event["height"].as_u64().unwrap()))
    };
    assert_eq!(list_warning_heights(), [0; 0]);

    let path = fixture.get_data_path(&format!("results/{:020}.segment", 33));
    let mut bytes = fs::read(&path).unwrap();
    let offset = bytes.windows(record.len()).position(|window| window == record).unwrap();
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
    assert_eq!(list_warning_heights(), [40]);
}

/// Stops an installation at each of its files.
#[tokio::test]
async fn crash_during_installation_recovers_the_old_tip_or_the_snapshot_with_every_block() {
    for (file_name, expected_height) in [
        ("history-leaves/incomplete-pages".to_owned(), 45),
        (format!("snapshots/{:020}.snapshot", 90), 45),
        ("manifest".to_owned(), 90),
        (format!("blocks/{:020}.segment", 90), 90),
        (format!("results/{:020}.segment", 90), 90),
        (format!("history/{:020}.segment", 58), 90),
    ] {
        let scenario = Scenario::create().await;
        let Scenario { fixture, blocks, payload } = &scenario;
        let node = fixture.start_node().await;
        let snapshot = verify_payload(&node, payload, scenario.get_anchor()).unwrap();
        interrupt_installation(fixture, node, snapshot, &file_name).await;

        let mut node = fixture.start_node().await;
        let stored = &node.chain.stored;
        assert_eq!(stored.get_height(), Height(expected_height), "{file_name}");
        stored.find_lost_records();
        assert_eq!(
            stored.list_block_gaps(),
            Vec::from_iter((expected_height == 90).then_some(46..=90))
        );
        assert_eq!(stored.load_final_block(Height(1)).as_ref(), blocks.first());
        node.apply_block(&blocks[expected_height as usize]);
    }
}

/// A backup of a running node can copy the logs before the newest snapshot exists.
#[tokio::test]
async fn keeps_logs_that_all_end_below_a_snapshot_of_the_node_itself() {
    let Scenario { fixture, .. } = Scenario::create().await;
    for name in ["blocks", "results", "history"] {
        HeightLog::open(fixture.get_data_path(name)).unwrap().truncate_after(35).unwrap();
    }
    let node = fixture.start_node().await;
    assert!(node.chain.stored.load_final_block(Height(35)).is_some());
    assert_eq!(node.chain.stored.list_snapshot_heights(), [Height(30), Height(40)]);
    assert_eq!(node.chain.stored.list_block_gaps(), [36..=40]);
}
