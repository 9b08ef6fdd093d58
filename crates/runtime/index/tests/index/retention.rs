//! A history that retains only recent heights.

use std::fs;
use std::num::NonZeroU64;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, Barrier};
use std::thread;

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
        node.wait_for_history();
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

#[test]
fn stalled_query_keeps_its_partitions_and_does_not_block_the_index() {
    let (chain, directory) = (TestChain::new(5), TempDir::new().unwrap());
    let count_partitions =
        || fs::read_dir(directory.path().join("index/keyspaces")).unwrap().count() - 1;
    let node = Node::start_with_retention(&chain, directory.path(), RETENTION);
    node.execute_random_blocks(1);
    node.check_history(Height(1));
    let (index, barrier) = (node.index.clone(), Arc::new(Barrier::new(2)));
    *chain.lookup_barrier.lock() = Some(barrier.clone());
    let query =
        thread::spawn(move || index.read_transaction(TransactionId([1; 32]), None, Height(0)));
    barrier.wait();
    // After a failure, the index could not stop while the query is stalled.
    let result = catch_unwind(AssertUnwindSafe(|| {
        node.execute_random_blocks(24);
        node.wait_until(|| node.index.get_history_height() == Some(Height(25)));
        node.check_history(Height(9));
        assert_eq!(count_partitions(), 13, "no partition is deleted or reused");
    }));
    barrier.wait();
    result.unwrap();
    assert_eq!(get_error_code(query.join().unwrap()), ErrorCode::HeightNotReached);

    node.execute_random_blocks(2);
    node.wait_until(|| node.index.get_history_height() == Some(Height(27)));
    node.check_history(Height(11));
    node.wait_until(|| count_partitions() == 9);
}

#[test]
fn restart_hides_the_expired_partitions_that_a_query_has_kept() {
    let (chain, directory) = (TestChain::new(5), TempDir::new().unwrap());
    let node = Node::start_with_retention(&chain, directory.path(), RETENTION);
    node.execute_random_blocks(1);
    node.check_history(Height(1));
    let (index, barrier) = (node.index.clone(), Arc::new(Barrier::new(2)));
    *chain.lookup_barrier.lock() = Some(barrier.clone());
    let query =
        thread::spawn(move || index.read_transaction(TransactionId([1; 32]), None, Height(0)));
    barrier.wait();
    let result = catch_unwind(AssertUnwindSafe(|| {
        node.execute_random_blocks(24);
        node.wait_for_history();
    }));
    barrier.wait();
    result.unwrap();
    query.join().unwrap().unwrap_err();
    assert_eq!(node.get_first_height(), Height(9));
    drop(node);

    Node::start_with_retention(&chain, directory.path(), RETENTION).check_history(Height(9));
}
