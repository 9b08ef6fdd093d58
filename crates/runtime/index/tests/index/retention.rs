//! A history that retains only recent heights.

use std::fs;
use std::num::NonZeroU64;
use std::sync::{Arc, Barrier};
use std::time::Duration;

use dervanta_api::IndexBackend;
use dervanta_types::api::ErrorCode;
use dervanta_types::{Height, TransactionId};
use tempfile::TempDir;

use crate::chain::TestChain;
use crate::support::{Node, get_error_code};

/// Each partition has two heights.
const RETENTION: Option<NonZeroU64> = NonZeroU64::new(16);

#[test]
fn deletes_old_heights_and_keeps_the_sellers_of_their_listings() {
    let (chain, directory) = (TestChain::new(5), TempDir::new().unwrap());
    let node = Node::start(&chain, directory.path());
    node.execute_random_blocks(20);
    node.check_history(Height(1));
    drop(node);

    // The first 20 heights are one partition, which stays until all of them have expired.
    for (block_count, expected_first_height) in [(15, 1), (2, 21), (20, 41)] {
        let node = Node::start_with_retention(&chain, directory.path(), RETENTION);
        node.execute_random_blocks(block_count);
        node.check_history(Height(expected_first_height));
    }
    let node = Node::start_with_retention(&chain, directory.path(), NonZeroU64::new(1000));
    node.check_history(Height(41));
    let request = node.create_request(None);
    let result = node.read_when_ready(|index| index.read_block_transactions(Height(40), request));
    assert_eq!(get_error_code(result), ErrorCode::Pruned);
    // Nine partitions, and the database's own keyspace.
    assert_eq!(fs::read_dir(directory.path().join("index/keyspaces")).unwrap().count(), 10);
}

/// The writer's lock of the partitions waits for the query, and all later queries wait for the writer.
#[test]
#[should_panic(expected = "known issue")]
fn known_issue_stalled_query_blocks_an_index_with_retention() {
    let (chain, directory) = (TestChain::new(5), TempDir::new().unwrap());
    let node = Node::start_with_retention(&chain, directory.path(), RETENTION);
    node.execute_random_blocks(1);
    node.check_history(Height(1));
    let (index, barrier) = (node.index.clone(), Arc::new(Barrier::new(2)));
    *chain.lookup_barrier.lock() = Some(barrier.clone());
    std::thread::spawn(move || index.read_transaction(TransactionId([1; 32]), None, Height(0)));
    barrier.wait();
    node.execute_random_blocks(2);
    std::thread::sleep(Duration::from_secs(3));
    let height = node.index.get_history_height();
    barrier.wait();
    assert_eq!(height, Some(Height(3)), "known issue: the index waited for a stalled query");
}
