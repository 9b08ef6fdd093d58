//! Clients' reads of pruned heights, from true, false and unresponsive history stores.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use dervanta_chain::{BlockArchive, Chain, PublishedArchive};
use dervanta_types::api::*;
use dervanta_types::*;
use parking_lot::RwLock;
use serde_json::Value;

use crate::history_leaves::PeerArchive;
use crate::stored_chains::unpack_devnet;
use crate::support::*;
use crate::transfer::install_snapshot;

const SNAPSHOT_HEIGHT: Height = Height(300);

/// The records of an archive, with false certificates.
#[derive(Clone)]
pub struct TestStore {
    chain: Arc<Chain>,
    /// Whether it alters every record.
    is_false: bool,
    /// Reads block while this is locked for writing.
    stall_lock: Arc<RwLock<()>>,
    /// The reads of this height's block and results fail, unless it is 0.
    failing_height: Arc<AtomicU64>,
    failure_count: Arc<AtomicU64>,
    /// What it states as the height of every bond.
    pub bond_height: Option<Height>,
}

impl TestStore {
    pub fn new(archive: &Node) -> Self {
        Self {
            chain: archive.chain.clone(),
            is_false: false,
            stall_lock: Arc::default(),
            failing_height: Arc::default(),
            failure_count: Arc::default(),
            bond_height: None,
        }
    }

    fn check_availability(&self, height: Height) -> Option<()> {
        let is_failing = self.failing_height.load(Ordering::Relaxed) == height.0;
        self.failure_count.fetch_add(is_failing.into(), Ordering::Relaxed);
        (!is_failing).then_some(())
    }

    fn open_archive(&self) -> PeerArchive<'_> {
        drop(self.stall_lock.read());
        PeerArchive(&self.chain.stored)
    }
}

impl BlockArchive for TestStore {
    fn read_block(&self, height: Height) -> Option<FinalBlock> {
        self.check_availability(height)?;
        let mut stored = self.open_archive().read_block(height)?;
        if self.is_false && stored.block.batches.pop().is_none() {
            Arc::make_mut(&mut stored.block.header).timestamp_ms += 1;
        }
        Some(stored)
    }

    fn read_results(&self, height: Height) -> Option<BlockResults> {
        self.check_availability(height)?;
        let record = self.open_archive().0.read_results_record(height)?;
        let mut results: BlockResults = encoding::decode_versioned(&record).unwrap();
        if self.is_false {
            results.settled_draws.iter_mut().for_each(|list| list.purchases.clear());
            if results.settled_draws.is_empty() {
                (results.receipts, results.retired_ids) = Default::default();
            }
        }
        Some(results)
    }

    fn read_history_record(&self, height: Height) -> Option<HistoryRecord> {
        let mut record = self.open_archive().read_history_record(height)?;
        record.entry.retired_groups.extend(self.is_false.then_some(GroupId(0)));
        Some(record)
    }
}

impl PublishedArchive for TestStore {
    fn read_results_bytes(&self, height: Height, _: usize) -> Option<Vec<u8>> {
        Some(encoding::encode_versioned(&self.read_results(height)?))
    }

    fn read_draw_height(&self, id: DrawId) -> Option<Height> {
        let stored = self.open_archive().0;
        let mut heights = (1..=SNAPSHOT_HEIGHT.0).map(Height);
        heights.find(|&height| {
            self.is_false || stored.list_indexed_ids(height).unwrap_or_default().0.contains(&id)
        })
    }

    fn read_bond_height(&self, _: ValidatorId) -> Option<Height> {
        self.bond_height
    }

    fn get_failure_count(&self) -> u64 {
        self.failure_count.load(Ordering::Relaxed)
    }

    fn report_false_record(&self, record_name: &str, height: Height) {
        assert!(self.is_false, "the true {record_name} of height {height} was rejected");
    }
}

/// Extends `archive`, and returns a pruning node that has only its snapshot and the next block.
pub async fn start_new_node(fixture: &mut Fixture, archive: &mut Node) -> Node {
    let block_count = SNAPSHOT_HEIGHT.0 + 1 - archive.chain.head.get_height().0;
    let anchor = archive.commit_empty_blocks(block_count as usize).pop().unwrap();
    fixture.options.data_directory.set_file_name("new-data");
    fixture.options.is_archive = false;
    let mut node = fixture.start_node().await;
    let payload = archive.chain.stored.read_snapshot_chunk(SNAPSHOT_HEIGHT, 0).unwrap();
    install_snapshot(&mut node, &payload, &anchor.block.header);
    // This read finds no certified state, and waits for the next one.
    let request = node.api.build_get("/v1/accounts/0?allow_stale=true");
    let account = tokio::spawn(send_request::<RecordResponse<Account>>(request));
    yield_to_requests().await;
    node.apply_block(&anchor);
    node.certify_state();
    assert_eq!(account.await.unwrap().unwrap().height, SNAPSHOT_HEIGHT.get_next());
    node
}

/// Returns an archive with a settled draw, and queries for two receipts and an expiry.
async fn start_archive(fixture: &mut Fixture) -> (Node, Vec<ReceiptQuery>) {
    configure_fixture(fixture);
    let mut archive = fixture.start_node().await;
    let terms = DrawTerms {
        name: "draw".into(),
        ticket_price: Amount(1),
        ticket_cap: 2,
        close_time_ms: u64::MAX,
        prizes: vec![Prize::Coins(Amount(5))],
    };
    let purchase = Operation::BuyTickets { draw: DrawId(0), ticket_count: 2 };
    let mut queries = vec![fixture.create_query(&fixture.sign_transfer(0, 9, 1))];
    for (operation, expiry) in [(Operation::CreateDraw(terms.into()), 200), (purchase, 500)] {
        let transaction = fixture.sign_operation(0, expiry, operation);
        queries.push(fixture.create_query(&transaction));
        archive.commit_transactions(&[transaction]);
    }
    (archive, queries)
}

/// Its finished draws leave the state at once.
fn create_fixture() -> Fixture {
    Fixture::with_parameters(Parameters {
        round_interval_ms: 60_000,
        recent_draw_bytes: 0,
        ..Parameters::default()
    })
}

pub fn configure_fixture(fixture: &mut Fixture) {
    fixture.options.snapshot_interval = 100;
    fixture.limits.read_wait_timeout = std::time::Duration::from_secs(25);
}

async fn assert_same_responses(nodes: [&Node; 2], paths: impl IntoIterator<Item = String>) {
    for path in paths {
        let mut bodies = Vec::new();
        for node in nodes {
            let response = node.api.build_get(&path).send().await.unwrap();
            assert_eq!(response.status(), 200, "{path}: {:?}", response.text().await);
            bodies.push(response.bytes().await.unwrap());
        }
        assert_eq!(bodies[0], bodies[1], "{path}");
    }
}

fn list_paths(heights: &[u64]) -> impl Iterator<Item = String> {
    let list_height_paths = |height| {
        ["blocks", "beacons", "history/blocks"].map(|route| format!("/v1/{route}/{height}"))
    };
    let draw_paths =
        ["history/draws/0", "draws/0?allow_stale=true", "draws/0/tickets?allow_stale=true"];
    heights.iter().flat_map(list_height_paths).chain(draw_paths.map(|path| format!("/v1/{path}")))
}

#[tokio::test(flavor = "multi_thread")]
async fn new_pruning_node_answers_like_an_archive_despite_a_false_store() {
    let mut fixture = create_fixture();
    let (mut archive, queries) = start_archive(&mut fixture).await;
    let node = start_new_node(&mut fixture, &mut archive).await;
    assert!(node.chain.head.read_state().ledger.get_draw(DrawId(0)).is_none());
    let store = TestStore::new(&archive);
    let false_store = TestStore { is_false: true, ..store.clone() };
    node.chain.stored.set_published_archives(vec![Box::new(false_store), Box::new(store)]);
    let files = read_all_files(&fixture.options.data_directory);

    let response = node.api.get_receipts(&queries, 0).await;
    assert!(response.results.iter().all(|result| result.cause.is_none()), "{response:?}");
    assert_eq!(response, archive.api.get_receipts(&queries, 0).await);
    let paths = ["/v1/blocks/1/body", "/v1/draws/0/ticket-proof?account=0"].map(String::from);
    assert_same_responses([&archive, &node], list_paths(&[1, 2, 150, 300]).chain(paths)).await;
    assert!(read_all_files(&fixture.options.data_directory) == files);
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_read_of_a_store_yields_neither_410_nor_a_placeholder_certificate() {
    let mut fixture = create_fixture();
    let (mut archive, queries) = start_archive(&mut fixture).await;
    let node = start_new_node(&mut fixture, &mut archive).await;
    let store = TestStore::new(&archive);
    node.chain.stored.set_published_archives(vec![Box::new(store.clone())]);
    store.failing_height.store(2, Ordering::Relaxed);
    let paths = ["/v1/blocks/1/body", "/v1/blocks/2"].map(String::from);
    for path in &paths {
        assert_eq!(node.api.get_refusal(path).await, (503, ErrorCode::Unavailable), "{path}");
    }
    let results = node.api.get_receipts(&queries[2..], 0).await.results;
    assert_eq!(results[0].cause, Some(UnknownCause::Unavailable));
    store.failing_height.store(0, Ordering::Relaxed);
    assert_same_responses([&archive, &node], paths).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn serves_nothing_from_a_false_store() {
    let mut fixture = create_fixture();
    let (mut archive, queries) = start_archive(&mut fixture).await;
    archive.commit_empty_blocks(290);
    // The snapshot has the history record of this block, so only its other records are false.
    let transaction = fixture.sign_transfer(0, 295, 1);
    let queries = [queries, vec![fixture.create_query(&transaction)]].concat();
    archive.commit_transactions(&[transaction]);
    let node = start_new_node(&mut fixture, &mut archive).await;
    let stored = &node.chain.stored;
    stored.set_published_archives(vec![Box::new(TestStore {
        is_false: true,
        ..TestStore::new(&archive)
    })]);
    for has_leaves in [false, true] {
        for height in stored.list_repairable_leaf_heights().into_iter().filter(|_| has_leaves) {
            assert!(
                stored.repair_leaves(archive.chain.stored.read_leaf_run(height).unwrap()).unwrap()
            );
        }
        for path in list_paths(&[1, 150]).chain(["/v1/blocks/293/body".into()]) {
            assert_eq!(node.api.get_refusal(&path).await, (410, ErrorCode::Pruned), "{path}");
        }
        // The empty results are true, so the last validity window takes two requests.
        assert_eq!(node.api.get_receipts(&queries, 0).await.state, None);
        let results = node.api.get_receipts(&queries, 0).await.results;
        assert!(
            results.iter().all(|result| result.cause == Some(UnknownCause::Pruned)),
            "{results:?}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn proves_the_published_heights_of_upgraded_chains() {
    for version in 1..=3 {
        let (mut fixture, _directory) = unpack_devnet(version);
        configure_fixture(&mut fixture);
        let mut archive = fixture.start_node().await;
        // The stored DKG of version 3 activates a group, whose key path needs a signature in a header.
        for _ in 0..if version == 3 { 40 } else { 0 } {
            let mut block = archive.build_block(&[], clock::get_unix_time_ms());
            let header = Arc::make_mut(&mut block.block.header);
            header.parent_state_signature = Some(header.beacon);
            block.certificate.vote.kind = VoteKind::Commit(header.compute_id());
            archive.apply_block(&block);
        }
        let node = start_new_node(&mut fixture, &mut archive).await;
        node.chain.stored.set_published_archives(vec![Box::new(TestStore::new(&archive))]);
        assert_same_responses([&archive, &node], list_paths(&[1, 2, 20])).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[expect(clippy::await_holding_lock, reason = "the lock stalls the store")]
async fn unresponsive_store_delays_only_the_requests_that_need_it() {
    let mut fixture = create_fixture();
    let (mut archive, _) = start_archive(&mut fixture).await;
    fixture.limits.max_queued_remote_read_count = 40;
    let mut node = start_new_node(&mut fixture, &mut archive).await;
    let store = TestStore::new(&archive);
    node.chain.stored.set_published_archives(vec![Box::new(store.clone())]);
    let guard = store.stall_lock.write();
    let mut requests = tokio::task::JoinSet::new();
    for height in 1..=41 {
        requests.spawn(send_request::<Value>(node.api.build_get(&format!("/v1/blocks/{height}"))));
    }
    // The refusal shows that all other requests wait for the store.
    assert_eq!(requests.join_next().await.unwrap().unwrap(), Err((429, ErrorCode::Overloaded)));

    let transactions = [310, 9].map(|expiry| fixture.sign_transfer(0, expiry, 5));
    let statuses = node.api.submit_transactions(&transactions).await.unwrap();
    assert_eq!(statuses, [TransactionStatus::Pending, TransactionStatus::Unknown]);
    node.commit_transactions(&transactions[..1]);
    let response = node.api.get_receipts(&[fixture.create_query(&transactions[0])], 0).await;
    assert_eq!(response.results[0].status, TransactionStatus::Applied);
    assert_eq!(node.api.build_get("/v1/blocks/301/body").send().await.unwrap().status(), 200);
    drop(guard);
    assert!(requests.join_all().await.iter().all(Result::is_ok));
}
