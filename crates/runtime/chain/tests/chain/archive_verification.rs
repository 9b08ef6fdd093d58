//! An archive verifies every signature of the final blocks of heights with several shards.

use std::sync::Arc;

use dervanta_chain::{ArchiveVerificationCounts, Task, TaskThread, verify_block_entries};
use dervanta_crypto::Ed25519Signature;
use dervanta_log_capture::capture_events;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use parking_lot::Mutex;
use serde_json::{Value, json};

use crate::support::*;
use crate::transfer::install_snapshot;

/// A thread that runs its tasks only when the test asks for that.
#[derive(Default)]
struct ManualThread(Mutex<Vec<Task<'static>>>);

impl TaskThread for ManualThread {
    fn queue_task(&self, task: Task<'static>) {
        self.0.lock().push(task);
    }

    fn run_task(&self, _task: Task<'_>) {
        panic!("execution must not wait for the verification");
    }
}

impl ManualThread {
    /// Runs the queued tasks, and returns their log events.
    fn run_queued_tasks(&self) -> Vec<Value> {
        capture_events(|| std::mem::take(&mut *self.0.lock()).into_iter().for_each(|task| task()))
    }
}

/// Returns a node, the thread of its verification, and the log events of that one's start.
async fn start_archive(fixture: &Fixture) -> (Node, Arc<ManualThread>, Vec<Value>) {
    let (node, thread) = (fixture.start_node().await, Arc::new(ManualThread::default()));
    let events = capture_events(|| node.chain.start_archive_verification(thread.clone()));
    (node, thread, events)
}

/// Returns the numbers of valid, forged and unverified blocks.
fn get_counts(node: &Node) -> [u64; 3] {
    let ArchiveVerificationCounts { valid_count, forged_count, unverified_count } =
        node.chain.get_archive_verification_counts().unwrap();
    [valid_count, forged_count, unverified_count]
}

fn list_unverified_ranges(events: &[Value]) -> Value {
    let events = events.iter().filter(|event| event["event"] == "blocks_unverified");
    events
        .map(|event| json!([event["first_height"], event["last_height"], event["cause"]]))
        .collect()
}

/// Returns a change of account 0's key, which only the new key has signed.
fn forge_key_change(fixture: &Fixture) -> Transaction {
    let (key, chain_id) = (get_account_key(9), &fixture.genesis.chain_id);
    let public_key = key.get_public_key();
    let cosigners = vec![Cosigner::Key(public_key)];
    let group = AtomicGroup { cosigners, payer_index: 0, operations: Vec::new() };
    let body = fixture.sign_operation(0, 9, Operation::ChangeKey { public_key }).body;
    let mut transaction = body.with_group(group).sign(chain_id, &key);
    transaction.sign_as(chain_id, 1, &key);
    transaction
}

/// Returns the next block, whose lane batches of `term` each hold one list of `transactions`.
fn build_lane_block(node: &Node, term: TermId, transactions: &[&[Transaction]]) -> FinalBlock {
    let (mut block, mut previous_id) =
        (node.build_block(&[], get_unix_time_ms()), LaneBatchId::ZERO);
    for (sequence, transactions) in (0..).zip(transactions) {
        let entries = Vec::from_iter(transactions.iter().cloned().map(Entry::Account));
        let (payload, check_height) = (Batch::from_entries(&entries), node.chain.head.get_height());
        let header = LaneBatchHeader {
            term,
            sequence,
            previous_id,
            check_height,
            payload: payload.compute_reference(),
        };
        previous_id = header.compute_id();
        let signature = Ed25519Signature([0; 64]);
        block.block.lane_batches.push(Arc::new(LaneBatch { header, signature, payload }));
    }
    let segment = LaneSegment::from_batches(&block.block.lane_batches).unwrap();
    Arc::make_mut(&mut block.block.header).lanes = vec![segment];
    block
}

#[tokio::test]
async fn reports_a_forged_key_change_that_is_stale_at_the_tip() {
    let fixture = Fixture::with_min_shard_size(1);
    let (mut node, thread, _) = start_archive(&fixture).await;
    node.commit_transactions(&[fixture.sign_transfer(0, 9, 1)]);
    let term = node.chain.head.read_state().membership.get_lane_schedule().get_terms()[3];
    let [first, second, third] = [1, 2, 3].map(|amount| fixture.sign_transfer(1, 9, amount));
    let forgery = forge_key_change(&fixture);
    let transaction_id = fixture.create_query(&forgery).id;
    let block = build_lane_block(&node, term.id, &[&[first], &[second, third, forgery]]);
    node.apply_block(&block);
    let tip = node.chain.head.read_state();
    assert_eq!(tip.ledger.get_public_key(AccountId(0)), Some(get_account_key(9).get_public_key()));
    assert!(verify_block_entries(&tip, &block.block));

    assert_eq!(get_counts(&node), [0, 0, 0]);
    let expected = json!({
        "message": "a final block holds a forged entry",
        "event": "forgery_finalized",
        "height": 2,
        "block_id": block.block.header.compute_id(),
        "lane": term.id.lane,
        "term_start_height": term.id.start_height,
        "sequence": 1,
        "producer": term.producer,
        "entry_index": 2,
        "transaction_id": transaction_id,
    });
    assert_eq!(thread.run_queued_tasks(), [expected]);
    assert_eq!(get_counts(&node), [1, 1, 0]);
}

#[tokio::test]
async fn names_the_proposer_for_a_forgery_in_its_own_batch() {
    let fixture = Fixture::with_min_shard_size(1);
    let (mut node, thread, _) = start_archive(&fixture).await;
    let block = node.commit_transactions(&[forge_key_change(&fixture)]);
    let [event] = thread.run_queued_tasks().try_into().unwrap();
    assert_eq!(event["producer"], json!(block.block.header.proposer));
    assert_eq!((&event["entry_index"], event.get("lane")), (&json!(0), None));
}

#[tokio::test]
async fn verifies_nothing_with_one_shard() {
    let fixture = Fixture::new();
    let (mut node, thread, _) = start_archive(&fixture).await;
    node.commit_transactions(&[forge_key_change(&fixture)]);
    assert!(thread.0.lock().is_empty());
    node.stop_node().await;
    let (node, _, events) = start_archive(&fixture).await;
    assert_eq!((get_counts(&node), events), ([0, 0, 0], Vec::new()));
}

#[tokio::test]
async fn reports_the_blocks_beyond_its_queue_and_then_continues() {
    let fixture = Fixture::with_min_shard_size(1);
    let (mut node, thread, _) = start_archive(&fixture).await;
    node.commit_empty_blocks(70);
    assert_eq!((thread.0.lock().len(), get_counts(&node)), (64, [0, 0, 6]));
    assert_eq!(list_unverified_ranges(&thread.run_queued_tasks()), json!([[65, 70, "lag"]]));
    node.commit_empty_blocks(1);
    assert_eq!(list_unverified_ranges(&thread.run_queued_tasks()), json!([]));
    assert_eq!(get_counts(&node), [65, 0, 6]);
}

#[tokio::test]
async fn reports_once_the_blocks_that_were_queued_at_a_stop() {
    let fixture = Fixture::with_min_shard_size(1);
    let (mut node, thread, _) = start_archive(&fixture).await;
    node.commit_empty_blocks(2);
    thread.run_queued_tasks();
    node.commit_empty_blocks(3);
    node.stop_node().await;
    for (expected_ranges, expected_count) in [(json!([[3, 5, "restart"]]), 3), (json!([]), 0)] {
        let (node, thread, events) = start_archive(&fixture).await;
        assert_eq!(list_unverified_ranges(&events), expected_ranges);
        assert_eq!(get_counts(&node), [0, 0, expected_count]);
        thread.run_queued_tasks();
        node.stop_node().await;
    }
}

#[tokio::test]
async fn reports_the_blocks_below_an_installed_snapshot() {
    let mut fixture = Fixture::with_min_shard_size(1);
    let mut source = fixture.start_node().await;
    let blocks = source.commit_empty_blocks(5);
    let mut payload = Vec::new();
    source.chain.head.read_state().write_snapshot(&mut payload).unwrap();
    let anchor = source.commit_transactions(&[]);

    fixture.options.data_directory.set_file_name("other-data");
    let (mut node, thread, _) = start_archive(&fixture).await;
    node.apply_block(&blocks[0]);
    let events = capture_events(|| install_snapshot(&mut node, &payload, &anchor.block.header));
    assert_eq!(list_unverified_ranges(&events), json!([[2, 5, "snapshot"]]));
    node.apply_block(&anchor);
    thread.run_queued_tasks();
    assert_eq!(get_counts(&node), [2, 0, 4]);
}
