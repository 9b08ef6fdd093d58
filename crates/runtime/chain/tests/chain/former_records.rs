//! The upgrade keeps only verified records in the store, and the others return once hashes link them.

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use dervanta_chain::*;
use dervanta_crypto::hash_bytes;
use dervanta_index::Indexer;
use dervanta_memory_storage::MemoryFileSystem;
use dervanta_storage::{HeightLog, StoragePath, create_directory, write_file_atomically};
use dervanta_sync::PinnedBlock;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::marketplace::{AccountHistoryEntry, ListPage};
use dervanta_types::*;

use crate::marketplace::{start_index, wait_for_history};
use crate::support::*;
use crate::transfer::install_snapshot;

/// The last height that the true and the forged chain share.
const FORK_HEIGHT: u64 = 5;
const OLD_HEIGHT: u64 = 25;
const SNAPSHOT_HEIGHT: u64 = 100;
const LOG_NAMES: [&str; 3] = ["blocks", "results", "history"];
const HISTORY_PATH: &str = "/v1/accounts/1/history?limit=200&allow_stale=true";
/// A time at which every block has expired.
const LATE_TIME_MS: u64 = u64::MAX;

/// The true chain, whose genesis has expired.
struct Scenario {
    fixture: Fixture,
    blocks: Vec<FinalBlock>,
    checkpoints: Vec<Checkpoint>,
    history_records: Vec<Arc<HistoryRecord>>,
    payload: Vec<u8>,
}

impl Scenario {
    async fn create() -> Self {
        let mut fixture = Fixture::new();
        fixture.limits.read_wait_timeout = Duration::from_millis(20);
        let mut peer = fixture.start_node().await;
        let (mut blocks, mut checkpoints, mut history_records) = (vec![], vec![], vec![]);
        for height in 1..=SNAPSHOT_HEIGHT + 1 {
            blocks.push(peer.commit_transactions(&[fixture.sign_transfer(0, height + 3, 1)]));
            checkpoints.push(peer.chain.head.read_state().create_checkpoint());
            history_records.push(peer.chain.stored.read_history_record(Height(height)).unwrap());
        }
        let payload = peer.chain.stored.read_snapshot_chunk(Height(SNAPSHOT_HEIGHT), 0).unwrap();
        peer.stop_node().await;
        fs::remove_dir_all(fixture.get_data_path("")).unwrap();
        Self { fixture, blocks, checkpoints, history_records, payload }
    }

    /// Returns a node that has executed true or forged blocks up to [`OLD_HEIGHT`].
    async fn execute_old_blocks(&self, is_forged: bool) -> Node {
        let mut node = self.fixture.start_node().await;
        for height in 1..=OLD_HEIGHT {
            match is_forged && height > FORK_HEIGHT {
                true => _ = node.commit_transactions(&[self.fixture.sign_transfer(0, height, 777)]),
                false => node.apply_block(&self.blocks[height as usize - 1]),
            }
        }
        node
    }

    fn sync_from_snapshot(&self, node: &mut Node) {
        let anchor = &self.blocks[SNAPSHOT_HEIGHT as usize];
        install_snapshot(node, &self.payload, &anchor.block.header);
        node.apply_block(anchor);
        node.certify_state();
    }

    /// Stops `node`, and leaves its directory as an earlier release would have.
    async fn downgrade_directory(&self, node: Node) {
        node.stop_node().await;
        // A start makes the unsynced records durable.
        self.fixture.start_node().await.stop_node().await;
        let mut marker = encoding::encode_with_version(2, &self.fixture.genesis.chain_id);
        marker.extend(hash_bytes(&[&marker]).0);
        fs::write(self.fixture.get_data_path("chain-id"), marker).unwrap();
        fs::remove_dir_all(self.fixture.get_data_path("history-leaves")).unwrap();
    }

    /// Leaves an earlier release's directory with old blocks, a gap and the true snapshot.
    async fn write_directory_with_gap(&self, is_forged: bool) {
        let mut node = self.execute_old_blocks(is_forged).await;
        self.sync_from_snapshot(&mut node);
        self.downgrade_directory(node).await;
    }

    fn trust_checkpoint(&self, height: u64) -> UpgradeTrust {
        let checkpoints = vec![self.checkpoints[height as usize - 1]];
        UpgradeTrust { checkpoints, ..UpgradeTrust::default() }
    }

    fn pin_block(&self, height: u64) -> PinnedBlock {
        let block_id = self.blocks[height as usize - 1].block.header.compute_id();
        PinnedBlock { height: Height(height), block_id }
    }

    /// Returns the heights that the upgrade has moved.
    fn run_upgrade(
        &self,
        trust: &UpgradeTrust,
        now_ms: u64,
    ) -> Result<Vec<RangeInclusive<u64>>, UpgradeError> {
        match prepare_upgrade(&self.fixture.genesis, self.fixture.get_data_path(""), trust, now_ms)
        {
            Err(ChainError::Upgrade(error)) => Err(error),
            upgrade => Ok(upgrade.unwrap().apply_changes().unwrap().unverified_heights),
        }
    }

    fn supply_blocks(&self, node: &mut Node, first_height: u64) {
        let blocks = self.blocks[first_height as usize - 1..].iter().rev();
        blocks.for_each(|block| node.writer.repair_block(block).unwrap());
    }

    async fn start_node(&self) -> Node {
        let node = self.fixture.start_node().await;
        node.chain.stored.find_lost_records();
        node.chain.stored.restore_leaves().unwrap();
        node.chain.stored.import_former_records(None).unwrap();
        node
    }
}

/// Requires that clients and peers get exactly the old records up to `last_height`.
async fn assert_served_until(node: &Node, last_height: u64) {
    node.certify_state();
    let stored = &node.chain.stored;
    for height in (1..=OLD_HEIGHT).map(Height) {
        let expected = height.0 <= last_height;
        let served_records = [
            stored.read_final_block(height).is_some(),
            stored.read_results_record(height).is_some(),
            stored.open_results_record(height).is_some(),
            stored.read_history_record(height).is_some(),
            stored.read_history_leaf(height).is_some(),
        ];
        assert_eq!(served_records, [expected; 5], "height {height}");
        for path in [format!("/v1/blocks/{height}"), format!("/v1/blocks/{height}/body")] {
            let status = node.api.build_get(&path).send().await.unwrap().status();
            assert_eq!(status.is_success(), expected, "{path}");
        }
    }
}

#[tokio::test]
async fn refuses_without_a_change_unless_the_trust_verifies_the_tip() {
    let scenario = Scenario::create().await;
    scenario.downgrade_directory(scenario.execute_old_blocks(true).await).await;
    let directory = scenario.fixture.get_data_path("");
    let expected_files = read_all_files(&directory);
    let pinned_blocks = vec![scenario.pin_block(OLD_HEIGHT)];
    let unverified_tip = || UpgradeError::UnverifiedTip { height: Height(OLD_HEIGHT) };
    for (trust, expected) in [
        (UpgradeTrust::default(), unverified_tip()),
        (scenario.trust_checkpoint(FORK_HEIGHT), unverified_tip()),
        (scenario.trust_checkpoint(SNAPSHOT_HEIGHT), unverified_tip()),
        (scenario.trust_checkpoint(20), UpgradeError::Contradicted { height: Height(20) }),
        (
            UpgradeTrust { pinned_blocks, ..UpgradeTrust::default() },
            UpgradeError::Contradicted { height: Height(OLD_HEIGHT) },
        ),
    ] {
        assert_eq!(scenario.run_upgrade(&trust, LATE_TIME_MS), Err(expected));
        assert!(needs_upgrade(&scenario.fixture.genesis, &directory).unwrap());
        assert!(read_all_files(&directory) == expected_files);
    }
}

#[tokio::test]
async fn names_a_checkpoint_of_version_1_as_the_cause() {
    let scenario = Scenario::create().await;
    scenario.downgrade_directory(scenario.execute_old_blocks(false).await).await;
    let mut trust = scenario.trust_checkpoint(3);
    trust.checkpoints[0].history_hash = None;
    let expected = UpgradeError::Version1Checkpoint { height: Height(OLD_HEIGHT) };
    assert_eq!(scenario.run_upgrade(&trust, LATE_TIME_MS), Err(expected));
}

#[tokio::test]
async fn keeps_every_block_of_a_young_chain_a_pinned_tip_or_an_unexpired_checkpoints_descendant() {
    let scenario = Scenario::create().await;
    let mut node = scenario.execute_old_blocks(false).await;
    let pinned_blocks = vec![scenario.pin_block(OLD_HEIGHT)];
    for (trust, now_ms) in [
        (UpgradeTrust::default(), scenario.fixture.genesis.header.timestamp_ms),
        (UpgradeTrust { pinned_blocks, ..UpgradeTrust::default() }, LATE_TIME_MS),
        (scenario.trust_checkpoint(3), get_unix_time_ms()),
    ] {
        scenario.downgrade_directory(node).await;
        assert_eq!(scenario.run_upgrade(&trust, now_ms), Ok(vec![]));
        assert!(!scenario.fixture.get_data_path("import").exists());
        node = scenario.start_node().await;
        assert_served_until(&node, OLD_HEIGHT).await;
    }
}

/// The node has checked no certificate of the heights that a snapshot's history entries name.
#[tokio::test]
async fn checkpoint_verifies_no_snapshot_that_a_peer_supplied_at_or_above_it() {
    let scenario = Scenario::create().await;
    let tip_height = Height(SNAPSHOT_HEIGHT + 1);
    for (height, is_backfilled) in [(90, false), (90, true), (SNAPSHOT_HEIGHT, false)] {
        let mut node = scenario.execute_old_blocks(false).await;
        scenario.sync_from_snapshot(&mut node);
        if is_backfilled {
            scenario.supply_blocks(&mut node, 1);
            assert!(node.chain.stored.recompute_records(&mut Vec::new()).unwrap());
            let marker_path = scenario.fixture.get_data_path("installed-snapshot");
            fs::write(marker_path, SNAPSHOT_HEIGHT.to_string()).unwrap();
        }
        scenario.downgrade_directory(node).await;
        let mut trust = scenario.trust_checkpoint(height);
        trust.pinned_blocks.push(scenario.pin_block(OLD_HEIGHT));
        let expected = UpgradeError::UnverifiedTip { height: tip_height };
        assert_eq!(scenario.run_upgrade(&trust, get_unix_time_ms()), Err(expected), "{height}");

        trust.allows_rollback = true;
        let moved_heights = scenario.run_upgrade(&trust, get_unix_time_ms());
        assert_eq!(moved_heights, Ok(vec![height + 1..=tip_height.0]));
        let node = scenario.start_node().await;
        assert!(!node.chain.stored.list_snapshot_heights().contains(&Height(SNAPSHOT_HEIGHT)));
        assert_eq!(
            node.chain.stored.get_height().0,
            if is_backfilled { height } else { OLD_HEIGHT }
        );
        node.stop_node().await;
        fs::remove_dir_all(scenario.fixture.get_data_path("")).unwrap();
    }
}

#[tokio::test]
async fn upgraded_node_trusts_no_forged_block_and_takes_any_snapshot() {
    let scenario = Scenario::create().await;
    scenario.downgrade_directory(scenario.execute_old_blocks(true).await).await;
    let trust = UpgradeTrust { allows_rollback: true, ..scenario.trust_checkpoint(FORK_HEIGHT) };
    assert_eq!(scenario.run_upgrade(&trust, LATE_TIME_MS), Ok(vec![FORK_HEIGHT + 1..=OLD_HEIGHT]));
    let mut node = scenario.start_node().await;
    assert_eq!(node.chain.stored.get_height(), Height(FORK_HEIGHT));
    assert_eq!(node.chain.stored.list_snapshot_heights(), []);
    assert_eq!(node.chain.head.get_newest_certified_state(), None);
    assert_served_until(&node, FORK_HEIGHT).await;

    scenario.sync_from_snapshot(&mut node);
    assert_served_until(&node, FORK_HEIGHT).await;
    // No digest of forged results remains to accept a peer's copy.
    assert_eq!(node.chain.stored.list_damaged_results(), []);
    scenario.supply_blocks(&mut node, 1);
    assert!(node.chain.stored.recompute_records(&mut Vec::new()).unwrap());
    assert_served_until(&node, OLD_HEIGHT).await;
    assert_eq!(node.chain.stored.load_final_block(Height(20)).unwrap(), scenario.blocks[19]);
}

#[tokio::test]
async fn blocks_below_a_gap_return_only_if_a_block_a_history_record_or_a_pin_names_the_last_one() {
    let link_functions: [fn(&Scenario, &mut Node) -> Option<PinnedBlock>; 3] = [
        |scenario, node| {
            scenario.supply_blocks(node, OLD_HEIGHT + 1);
            None
        },
        |scenario, node| {
            for record in scenario.history_records[OLD_HEIGHT as usize..].iter().rev() {
                node.chain.stored.repair_history_record(record).unwrap();
            }
            None
        },
        |scenario, _| Some(scenario.pin_block(OLD_HEIGHT)),
    ];
    let scenario = Scenario::create().await;
    for is_forged in [false, true] {
        for link_gap in link_functions {
            scenario.write_directory_with_gap(is_forged).await;
            let trust = scenario.trust_checkpoint(SNAPSHOT_HEIGHT + 1);
            assert_eq!(scenario.run_upgrade(&trust, LATE_TIME_MS), Ok(vec![1..=OLD_HEIGHT]));
            let mut node = scenario.start_node().await;
            assert_served_until(&node, 0).await;
            let pinned_block = link_gap(&scenario, &mut node);
            node.chain.stored.import_former_records(pinned_block).unwrap();
            assert_served_until(&node, if is_forged { 0 } else { OLD_HEIGHT }).await;
            node.stop_node().await;
            fs::remove_dir_all(scenario.fixture.get_data_path("")).unwrap();
        }
    }
}

#[tokio::test]
async fn forged_records_above_a_wholly_lost_height_are_not_served() {
    let scenario = Scenario::create().await;
    for (log_names, lost_heights) in [
        (&["blocks"][..], 22..=23),
        (&["blocks"], 6..=OLD_HEIGHT),
        (&["blocks", "history"], 22..=23),
        (&LOG_NAMES, 22..=23),
    ] {
        scenario.write_directory_with_gap(true).await;
        for name in log_names {
            let log = HeightLog::open(scenario.fixture.get_data_path(name)).unwrap();
            log.erase_records(lost_heights.clone()).unwrap();
        }
        let pinned_blocks = vec![scenario.pin_block(FORK_HEIGHT)];
        let trust =
            UpgradeTrust { pinned_blocks, ..scenario.trust_checkpoint(SNAPSHOT_HEIGHT + 1) };
        scenario.run_upgrade(&trust, LATE_TIME_MS).unwrap();
        let node = scenario.start_node().await;
        assert_served_until(&node, FORK_HEIGHT).await;
        assert_eq!(node.chain.stored.list_snapshot_heights(), [Height(SNAPSHOT_HEIGHT)]);
        node.stop_node().await;
        fs::remove_dir_all(scenario.fixture.get_data_path("")).unwrap();
    }
}

#[tokio::test]
async fn index_serves_no_forged_row_and_replaces_them_once_the_true_blocks_arrive() {
    let scenario = Scenario::create().await;
    let mut node = scenario.execute_old_blocks(true).await;
    // The API of `start_index` would keep the data directory locked.
    let index_directory = scenario.fixture.get_data_path("index");
    let indexer = Indexer::start(node.chain.clone(), index_directory, None, || {}).unwrap();
    wait_for_history(&indexer, OLD_HEIGHT).await;
    drop(indexer);
    scenario.sync_from_snapshot(&mut node);
    scenario.downgrade_directory(node).await;
    scenario.run_upgrade(&scenario.trust_checkpoint(SNAPSHOT_HEIGHT + 1), LATE_TIME_MS).unwrap();

    let mut node = scenario.start_node().await;
    let (indexer, api) = start_index(&scenario.fixture, &node).await;
    wait_for_history(&indexer, OLD_HEIGHT).await;
    let query = scenario.fixture.create_query(&scenario.fixture.sign_transfer(0, 20, 777));
    let transaction_path = format!("/v1/transactions/{}?allow_stale=true", query.id);
    for path in [HISTORY_PATH, &transaction_path, "/v1/blocks/20", "/v1/blocks/20/transactions"] {
        assert_eq!(api.get_refusal(path).await.0, 503, "{path}");
    }

    scenario.supply_blocks(&mut node, 1);
    wait_for_history(&indexer, SNAPSHOT_HEIGHT + 1).await;
    assert_eq!(api.get_refusal(&transaction_path).await.0, 404);
    let page: ListPage<AccountHistoryEntry> = api.get_json(HISTORY_PATH).await;
    assert_eq!(page.entries.len() as u64, SNAPSHOT_HEIGHT + 1);
}

/// Returns every intact record of the store and of `import/`, and the names of their snapshots.
fn read_content(directory: &StoragePath) -> Vec<(String, u64, Vec<u8>)> {
    let mut content = Vec::new();
    for directory in [directory.clone(), directory.join("import")] {
        for path in LOG_NAMES.map(|name| directory.join(name)) {
            let log = HeightLog::open_read_only(&path).unwrap();
            for height in log.get_range().into_iter().flatten() {
                let record = log.read(height).ok().flatten();
                content.extend(record.map(|record| (path.to_string(), height, record)));
            }
        }
        let paths = directory.join("snapshots").list_directory().unwrap();
        content.extend(paths.iter().map(|path| (path.to_string(), 0, Vec::new())));
    }
    content
}

#[tokio::test]
async fn power_loss_at_any_write_of_the_upgrade_changes_nothing_in_its_result() {
    let scenario = Scenario::create().await;
    scenario.downgrade_directory(scenario.execute_old_blocks(true).await).await;
    let (genesis, path) = (&scenario.fixture.genesis, scenario.fixture.get_data_path(""));
    let files = read_all_files(&path);
    let trust = UpgradeTrust { allows_rollback: true, ..scenario.trust_checkpoint(FORK_HEIGHT) };
    let mut contents = Vec::new();
    for write_count in 0.. {
        let file_system = MemoryFileSystem::new(write_count);
        let directory = file_system.get_path(Path::new("/data"));
        for (file_path, bytes) in &files {
            let file_path = directory.join(file_path.strip_prefix(&path).unwrap());
            create_directory(file_path.get_parent()).unwrap();
            write_file_atomically(file_path, bytes, 0o644).unwrap();
        }
        let run_upgrade =
            || prepare_upgrade(genesis, &directory, &trust, LATE_TIME_MS)?.apply_changes();
        file_system.stop_at_write(write_count);
        let is_complete = run_upgrade().is_ok();
        file_system.lose_power();
        assert_eq!(run_upgrade().unwrap().height, Height(FORK_HEIGHT), "write_count {write_count}");
        assert!(!needs_upgrade(genesis, &directory).unwrap());
        contents.push(read_content(&directory));
        if is_complete {
            break;
        }
    }
    let expected = contents.last().unwrap();
    assert_eq!(expected.len() as u64, 3 * OLD_HEIGHT + 2);
    assert_eq!(contents.iter().position(|content| content != expected), None);
}
