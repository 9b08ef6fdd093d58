//! Unverified records below a snapshot stay stored, and are served only once they are linked.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use dervanta_chain::ChainError;
use dervanta_index::Indexer;
use dervanta_storage::HeightLog;
use dervanta_sync::{LocalChain, PinnedBlock};
use dervanta_types::api::ErrorCode::*;
use dervanta_types::marketplace::{AccountHistoryEntry, ListPage};
use dervanta_types::*;

use crate::marketplace::{start_index, wait_for_history};
use crate::support::*;
use crate::transfer::{
    format_snapshot_name, install_snapshot, interrupt_installation, verify_payload,
};

const EXPIRED_HEIGHT: u64 = 5;
const OLD_HEIGHT: u64 = 25;
const SNAPSHOT_HEIGHT: u64 = 100;
const HISTORY_PATH: &str = "/v1/accounts/1/history?limit=200&allow_stale=true";

/// The true chain, whose snapshot has no history record of [`OLD_HEIGHT`].
struct Scenario {
    fixture: Fixture,
    blocks: Vec<FinalBlock>,
    history_records: Vec<Arc<HistoryRecord>>,
    payload: Vec<u8>,
}

impl Scenario {
    async fn create() -> Self {
        let mut fixture = Fixture::new();
        fixture.limits.read_wait_timeout = Duration::from_millis(20);
        let mut peer = fixture.start_node().await;
        let heights = 1..=SNAPSHOT_HEIGHT + 1;
        let blocks = (heights.clone())
            .map(|height| peer.commit_transactions(&[fixture.sign_transfer(0, height + 3, 1)]))
            .collect();
        let history_records = heights
            .map(|height| peer.chain.stored.read_history_record(Height(height)).unwrap())
            .collect();
        let payload = peer.chain.stored.read_snapshot_chunk(Height(SNAPSHOT_HEIGHT), 0).unwrap();
        peer.stop_node().await;
        fs::remove_dir_all(&fixture.options.data_directory).unwrap();
        Self { fixture, blocks, history_records, payload }
    }

    fn get_anchor(&self) -> &Header {
        &self.blocks[SNAPSHOT_HEIGHT as usize].block.header
    }

    /// Returns a node that has executed true or forged blocks from its expired tip to [`OLD_HEIGHT`].
    async fn extend_expired_tip(&self, is_forged: bool) -> Node {
        let mut node = self.fixture.start_node().await;
        self.blocks[..EXPIRED_HEIGHT as usize].iter().for_each(|block| node.apply_block(block));
        node.chain.stored.set_expired_height(Some(Height(EXPIRED_HEIGHT)));
        for height in EXPIRED_HEIGHT + 1..=OLD_HEIGHT {
            match is_forged {
                true => _ = node.commit_transactions(&[self.fixture.sign_transfer(0, height, 777)]),
                false => node.apply_block(&self.blocks[height as usize - 1]),
            }
        }
        node
    }

    fn install_snapshot(&self, node: &mut Node) {
        install_snapshot(node, &self.payload, self.get_anchor());
        node.chain.stored.set_expired_height(None);
    }

    fn supply_blocks(&self, node: &mut Node) {
        node.chain.stored.find_lost_records();
        while let Some(height) = node.chain.stored.get_damaged_heights().pop() {
            node.writer.repair_block(&self.blocks[height.0 as usize - 1]).unwrap();
        }
    }

    fn supply_history_records(&self, node: &mut Node) {
        node.chain.stored.find_lost_records();
        while let Some(height) = node.chain.stored.list_repairable_history_heights().pop() {
            let record = &self.history_records[height.0 as usize - 1];
            assert!(node.chain.stored.repair_history_record(record).unwrap());
        }
    }

    fn truncate_logs(&self, last_heights: [(&str, u64); 2]) {
        for (log_name, height) in last_heights {
            let log = HeightLog::open(self.fixture.get_data_path(log_name)).unwrap();
            log.truncate_after(height).unwrap();
        }
    }

    /// Flips one bit of `record`, which is in the first segment of its log.
    fn damage_record(&self, log_name: &str, record: &[u8]) {
        let path = self.fixture.get_data_path(&format!("{log_name}/{:020}.segment", 1));
        let mut bytes = fs::read(&path).unwrap();
        let offset = bytes.windows(record.len()).position(|window| window == record).unwrap();
        bytes[offset] ^= 1;
        fs::write(path, bytes).unwrap();
    }

    async fn restart_without_snapshots(&self, node: Node) -> Node {
        node.stop_node().await;
        fs::remove_dir_all(self.fixture.get_data_path("snapshots")).unwrap();
        self.fixture.start_node().await
    }

    async fn restart_node(&self, node: Node) -> Node {
        node.stop_node().await;
        self.fixture.start_node().await
    }
}

/// Tries to link, and requires that clients and peers get exactly the records up to `last_height`.
async fn assert_served_until(node: &Node, last_height: u64) {
    node.certify_state();
    let chain = &*node.chain;
    chain.stored.link_ranges(None).unwrap();
    for height in (1..=OLD_HEIGHT).map(Height) {
        let expected = height.0 <= last_height;
        let served_records = [
            chain.stored.read_final_block(height).is_some(),
            chain.stored.read_results_record(height).is_some(),
            chain.stored.open_results_record(height).is_some(),
            chain.stored.read_history_record(height).is_some(),
            chain.stored.load_height_digests(height).is_some(),
        ];
        assert_eq!(served_records, [expected; 5], "height {height}");
        for path in [format!("/v1/blocks/{height}"), format!("/v1/beacons/{height}")] {
            let status = node.api.build_get(&path).send().await.unwrap().status();
            assert_eq!(status, if expected { 200 } else { 503 }, "{path}");
        }
    }
    assert_eq!(LocalChain::list_snapshot_heights(chain).contains(&Height(20)), last_height >= 20);
}

#[tokio::test]
async fn serves_blocks_below_a_snapshot_only_if_a_block_or_a_history_record_links_them() {
    for is_forged in [false, true] {
        for supply_records in [Scenario::supply_blocks, Scenario::supply_history_records] {
            let scenario = Scenario::create().await;
            let mut node = scenario.extend_expired_tip(is_forged).await;
            scenario.install_snapshot(&mut node);
            for last_height in [EXPIRED_HEIGHT, if is_forged { EXPIRED_HEIGHT } else { OLD_HEIGHT }]
            {
                assert_served_until(&node, last_height).await;
                node = scenario.restart_node(node).await;
                assert_served_until(&node, last_height).await;
                supply_records(&scenario, &mut node);
            }
        }
    }
}

#[tokio::test]
async fn recomputes_the_results_of_a_gap_and_continues_the_index_once_the_blocks_are_linked() {
    let scenario = Scenario::create().await;
    let mut node = scenario.extend_expired_tip(false).await;
    let (indexer, api) = start_index(&scenario.fixture, &node).await;
    node.certify_state();
    wait_for_history(&indexer, OLD_HEIGHT).await;
    scenario.install_snapshot(&mut node);
    scenario.supply_blocks(&mut node);
    assert!(!node.chain.stored.recompute_records(&mut Vec::new()).unwrap());
    node.chain.stored.link_ranges(None).unwrap();
    assert!(node.chain.stored.recompute_records(&mut Vec::new()).unwrap());
    assert!(node.chain.stored.read_results_record(Height(SNAPSHOT_HEIGHT)).is_some());
    node.certify_state();
    wait_for_history(&indexer, SNAPSHOT_HEIGHT).await;
    let page: ListPage<AccountHistoryEntry> = api.get_json(HISTORY_PATH).await;
    assert_eq!(page.entries.len(), SNAPSHOT_HEIGHT as usize);
}

#[tokio::test]
async fn index_serves_no_forged_row_and_continues_above_the_forgery() {
    let scenario = Scenario::create().await;
    let mut node = scenario.extend_expired_tip(true).await;
    let (indexer, api) = start_index(&scenario.fixture, &node).await;
    node.certify_state();
    wait_for_history(&indexer, OLD_HEIGHT).await;
    scenario.install_snapshot(&mut node);
    node.apply_block(&scenario.blocks[SNAPSHOT_HEIGHT as usize]);
    node.certify_state();
    let query = scenario.fixture.create_query(&scenario.fixture.sign_transfer(0, 20, 777));
    let transaction_path = format!("/v1/transactions/{}?allow_stale=true", query.id);
    for path in [HISTORY_PATH, &transaction_path, "/v1/blocks/20", "/v1/blocks/20/transactions"] {
        assert_eq!(api.get_refusal(path).await.0, 503, "{path}");
    }
    assert_eq!(
        api.get_receipts(&[query], 0).await.results[0].status,
        api::TransactionStatus::Unknown
    );

    scenario.supply_blocks(&mut node);
    node.chain.stored.link_ranges(None).unwrap();
    node.certify_state();
    wait_for_history(&indexer, SNAPSHOT_HEIGHT + 1).await;
    let format_path = |height| format!("{HISTORY_PATH}&from_height={height}");
    assert_eq!(api.get_refusal(&format_path(SNAPSHOT_HEIGHT)).await.0, 410);
    let page: ListPage<AccountHistoryEntry> = api.get_json(&format_path(SNAPSHOT_HEIGHT + 1)).await;
    assert_eq!((page.first_height, page.entries.len()), (Some(Height(SNAPSHOT_HEIGHT + 1)), 1));
}

#[tokio::test]
async fn withholds_the_unverified_records_above_a_damaged_block() {
    for (is_forged, last_height) in [(false, OLD_HEIGHT), (true, EXPIRED_HEIGHT)] {
        let scenario = Scenario::create().await;
        let node = scenario.extend_expired_tip(is_forged).await;
        let record = node.chain.stored.read_final_block(Height(22)).unwrap();
        // A start makes the unsynced records durable.
        scenario.restart_node(node).await.stop_node().await;
        scenario.damage_record("blocks", &record);

        let mut node = scenario.fixture.start_node().await;
        assert_eq!(node.chain.head.get_height(), Height(21));
        node.chain.stored.set_expired_height(Some(Height(EXPIRED_HEIGHT)));
        scenario.install_snapshot(&mut node);
        assert_served_until(&node, EXPIRED_HEIGHT).await;
        // The damaged block is requested once the range above it is linked.
        for _ in 0..2 {
            scenario.supply_blocks(&mut node);
            node.chain.stored.link_ranges(None).unwrap();
        }
        assert_served_until(&node, last_height).await;
    }
}

/// Returns a node at the genesis that stores the true block above the snapshot.
async fn start_node_below_true_blocks(scenario: &Scenario) -> Node {
    let mut node = scenario.fixture.start_node().await;
    scenario.install_snapshot(&mut node);
    node.apply_block(&scenario.blocks[SNAPSHOT_HEIGHT as usize]);
    scenario.restart_without_snapshots(node).await
}

/// Returns a node with true blocks above the snapshot and forged ones below it. It has installed the
/// snapshot after damage to heights 22 and 23 of each of `log_names`.
async fn install_snapshot_between_two_chains(scenario: &Scenario, log_names: &[&str]) -> Node {
    start_node_below_true_blocks(scenario).await.stop_node().await;
    let node = scenario.extend_expired_tip(true).await;
    scenario.restart_node(node).await.stop_node().await;
    for log_name in log_names {
        let log = HeightLog::open(scenario.fixture.get_data_path(log_name)).unwrap();
        for height in [22, 23] {
            scenario.damage_record(log_name, &log.read(height).unwrap().unwrap());
        }
    }
    let mut node = scenario.fixture.start_node().await;
    assert_eq!(node.chain.head.get_height(), Height(21));
    node.chain.stored.set_expired_height(Some(Height(EXPIRED_HEIGHT)));
    scenario.install_snapshot(&mut node);
    node
}

#[tokio::test]
async fn withholds_forged_records_between_a_damaged_block_and_true_ones() {
    let scenario = Scenario::create().await;
    let node = install_snapshot_between_two_chains(&scenario, &["blocks"]).await;
    assert_served_until(&node, EXPIRED_HEIGHT).await;
    assert_served_until(&scenario.restart_node(node).await, EXPIRED_HEIGHT).await;
}

#[tokio::test]
async fn withholds_forged_records_whose_blocks_are_all_lost() {
    let scenario = Scenario::create().await;
    let mut node = start_node_below_true_blocks(&scenario).await;
    node.chain.stored.set_expired_height(Some(Height(0)));
    node.commit_empty_blocks(OLD_HEIGHT as usize);
    scenario.restart_node(node).await.stop_node().await;
    fs::remove_file(scenario.fixture.get_data_path(&format!("blocks/{:020}.segment", 1))).unwrap();
    fs::remove_dir_all(scenario.fixture.get_data_path("snapshots")).unwrap();
    let mut node = scenario.fixture.start_node().await;
    node.chain.stored.set_expired_height(Some(Height(0)));
    scenario.install_snapshot(&mut node);
    node.chain.stored.link_ranges(None).unwrap();
    for height in (1..=OLD_HEIGHT).map(Height) {
        assert!(node.chain.stored.read_results_record(height).is_none(), "results of {height}");
        assert!(node.chain.stored.read_history_record(height).is_none(), "history of {height}");
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: no range covers the records above the damage")]
async fn known_issue_forged_records_above_a_wholly_lost_height_are_served() {
    let scenario = Scenario::create().await;
    let node = install_snapshot_between_two_chains(&scenario, &["blocks", "history"]).await;
    assert!(
        node.chain.stored.read_final_block(Height(24)).is_none(),
        "known issue: no range covers the records above the damage"
    );
}

#[tokio::test]
async fn crash_during_an_installation_leaves_the_forged_blocks_unverified() {
    let mut scenario = Scenario::create().await;
    scenario.fixture.options.is_archive = false;
    let mut node = scenario.extend_expired_tip(true).await;
    // The first attempt stops before the snapshot's publication, and the second just after it.
    for (failing_height, expected_height) in [(SNAPSHOT_HEIGHT, Some(EXPIRED_HEIGHT)), (10, None)] {
        node.chain.stored.set_expired_height(Some(Height(EXPIRED_HEIGHT)));
        let snapshot = verify_payload(&node, &scenario.payload, scenario.get_anchor()).unwrap();
        let file_name = format_snapshot_name(failing_height);
        interrupt_installation(&scenario.fixture, node, snapshot, &file_name).await;
        scenario.fixture.options.is_archive = expected_height.is_none();
        node = scenario.fixture.start_node().await;
        assert_eq!(node.chain.stored.find_height_below_unlinked_tip(), expected_height.map(Height));
    }
    assert_served_until(&node, EXPIRED_HEIGHT).await;
}

#[tokio::test]
async fn refuses_to_start_with_a_damaged_list_of_unlinked_ranges() {
    let scenario = Scenario::create().await;
    let mut node = scenario.extend_expired_tip(true).await;
    scenario.install_snapshot(&mut node);
    node.stop_node().await;
    let path = scenario.fixture.get_data_path("unlinked-ranges");
    let mut bytes = fs::read(&path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    assert!(matches!(scenario.fixture.get_open_error(), ChainError::UnlinkedRanges { .. }));
}

#[tokio::test]
async fn serves_no_certified_state_of_the_unverified_chain_after_a_snapshot() {
    for is_archive in [false, true] {
        let mut scenario = Scenario::create().await;
        scenario.fixture.options.is_archive = is_archive;
        let mut node = scenario.extend_expired_tip(true).await;
        scenario.install_snapshot(&mut node);
        for _ in 0..2 {
            for path in ["/v1/state?", "/v1/accounts/1?proof=true&"] {
                let path = format!("{path}allow_stale=true&min_height=0");
                assert_eq!(node.api.get_refusal(&path).await, (503, Unavailable), "{path}");
            }
            node = scenario.restart_node(node).await;
        }
    }
}

/// A backup of a running node copies the blocks first, then the history records, then the results.
#[tokio::test]
async fn links_logs_that_end_at_different_heights() {
    let scenario = Scenario::create().await;
    scenario.extend_expired_tip(false).await.stop_node().await;
    scenario.truncate_logs([("blocks", 21), ("history", 23)]);
    let mut node = scenario.fixture.start_node().await;
    node.chain.stored.set_expired_height(Some(Height(EXPIRED_HEIGHT)));
    scenario.install_snapshot(&mut node);
    for _ in 0..2 {
        scenario.supply_blocks(&mut node);
        node.chain.stored.link_ranges(None).unwrap();
    }
    // Nothing verifies the old results of the last two heights, nor their digests.
    assert!(node.chain.stored.read_results_record(Height(24)).is_none());
    assert_eq!(node.chain.stored.list_damaged_results(), []);
    assert!(node.chain.stored.recompute_records(&mut Vec::new()).unwrap());
    assert_served_until(&node, OLD_HEIGHT).await;
}

#[tokio::test]
async fn true_blocks_replace_a_forged_range_whose_snapshot_is_lost() {
    let scenario = Scenario::create().await;
    let mut node = scenario.extend_expired_tip(true).await;
    scenario.install_snapshot(&mut node);
    scenario.supply_blocks(&mut node);
    fs::remove_file(scenario.fixture.get_data_path(&format_snapshot_name(SNAPSHOT_HEIGHT)))
        .unwrap();
    // The first attempt ends within the range.
    for last_height in [OLD_HEIGHT - 3, OLD_HEIGHT + 1] {
        node = scenario.restart_node(node).await;
        assert_eq!(node.chain.head.get_height(), Height(EXPIRED_HEIGHT));
        for block in &scenario.blocks[EXPIRED_HEIGHT as usize..last_height as usize] {
            let expected = block.get_height().0 > OLD_HEIGHT;
            assert_eq!(node.chain.stored.load_unexecuted_block().is_some(), expected);
            node.apply_block(block);
        }
    }
    let node = scenario.restart_node(node).await;
    assert_eq!(node.chain.head.get_height(), Height(SNAPSHOT_HEIGHT));
    assert_eq!(
        node.chain.stored.read_history_record(Height(20)).unwrap(),
        scenario.history_records[19]
    );
}

#[tokio::test]
async fn index_discards_its_forged_rows_once_the_chain_has_other_blocks() {
    for is_list_deleted in [false, true] {
        let mut scenario = Scenario::create().await;
        scenario.fixture.options.is_archive = false;
        scenario.fixture.options.retained_block_count = SNAPSHOT_HEIGHT;
        let mut node = scenario.extend_expired_tip(true).await;
        // The API of `start_index` would keep the data directory locked.
        let index_directory = scenario.fixture.get_data_path("index");
        let indexer = Indexer::start(node.chain.clone(), index_directory, None, || {}).unwrap();
        node.certify_state();
        wait_for_history(&indexer, OLD_HEIGHT).await;
        drop(indexer);
        scenario.install_snapshot(&mut node);
        if is_list_deleted {
            fs::remove_file(scenario.fixture.get_data_path("unlinked-ranges")).unwrap();
        }

        let mut node = scenario.restart_without_snapshots(node).await;
        let (indexer, api) = start_index(&scenario.fixture, &node).await;
        node.certify_state();
        wait_for_history(&indexer, OLD_HEIGHT).await;
        let query = scenario.fixture.create_query(&scenario.fixture.sign_transfer(0, 20, 777));
        let transaction_path = format!("/v1/transactions/{}?allow_stale=true", query.id);
        assert_eq!(api.get_refusal(&transaction_path).await.0, 503);

        scenario.blocks[..30].iter().for_each(|block| node.apply_block(block));
        node.chain.stored.link_ranges(None).unwrap();
        node.certify_state();
        wait_for_history(&indexer, 30).await;
        assert_eq!(api.get_refusal(&transaction_path).await.0, 404);
        let page: ListPage<AccountHistoryEntry> = api.get_json(HISTORY_PATH).await;
        assert_eq!((page.first_height, page.entries.len()), (Some(Height(1)), 30));
    }
}

/// A paused chain has no snapshot above the stored blocks.
#[tokio::test]
async fn node_without_a_snapshot_installs_one_that_its_unverified_blocks_extend() {
    let mut scenario = Scenario::create().await;
    scenario.fixture.options.is_archive = false;
    let mut node = scenario.fixture.start_node().await;
    scenario.blocks.iter().for_each(|block| node.apply_block(block));
    let mut node = scenario.restart_without_snapshots(node).await;
    assert_eq!(node.chain.head.get_height(), Height(0));
    node.chain.stored.set_expired_height(Some(Height(0)));
    for (block_id, expected) in [(BlockId([1; 32]), false), (scenario.get_anchor().parent_id, true)]
    {
        let block = PinnedBlock { height: Height(SNAPSHOT_HEIGHT), block_id };
        assert_eq!(node.chain.stored.may_install_snapshot(block), expected);
    }
    scenario.install_snapshot(&mut node);
    assert_eq!(node.chain.stored.find_height_below_unlinked_tip(), None);
    assert!(node.chain.stored.read_final_block(Height(SNAPSHOT_HEIGHT)).is_some());
    assert!(node.chain.stored.load_unexecuted_block().is_some());
}

#[tokio::test]
#[should_panic(expected = "known issue: no stored record names the snapshot's block")]
async fn known_issue_node_refuses_a_snapshot_below_its_unverified_logs() {
    let mut scenario = Scenario::create().await;
    scenario.fixture.options.is_archive = false;
    let mut node = scenario.fixture.start_node().await;
    scenario.blocks.iter().for_each(|block| node.apply_block(block));
    node.commit_empty_blocks(SNAPSHOT_HEIGHT as usize);
    let later_height = Height(2 * SNAPSHOT_HEIGHT);
    let payload = node.chain.stored.read_snapshot_chunk(later_height, 0).unwrap();
    let anchor = node.chain.stored.load_final_block(later_height.get_next()).unwrap();
    node.stop_node().await;
    fs::remove_dir_all(&scenario.fixture.options.data_directory).unwrap();

    let mut node = scenario.fixture.start_node().await;
    install_snapshot(&mut node, &payload, &anchor.block.header);
    node.apply_block(&anchor);
    let node = scenario.restart_without_snapshots(node).await;
    assert_eq!(node.chain.head.get_height(), Height(0));
    node.chain.stored.set_expired_height(Some(Height(0)));
    let block_id = scenario.get_anchor().parent_id;
    assert!(
        node.chain
            .stored
            .may_install_snapshot(PinnedBlock { height: Height(SNAPSHOT_HEIGHT), block_id }),
        "known issue: no stored record names the snapshot's block"
    );
}
