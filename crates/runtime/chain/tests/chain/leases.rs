//! What a node retains for a peer on a slow link.

use dervanta_chain::SnapshotLeases;
use dervanta_types::{Amount, Height, Operation};

use crate::support::*;

#[tokio::test]
async fn requests_for_every_snapshot_end_no_reserved_lease() {
    let fixture = Fixture::new();
    let (mut node, mut leases) = (fixture.start_node().await, SnapshotLeases::default());
    let mut served_heights = Vec::new();
    for _ in 0..27 {
        node.commit_empty_blocks(10);
        leases.remove_expired(&node.chain.stored);
        served_heights.push(node.chain.head.get_height());
        served_heights.retain(|&height| leases.read_chunk(&node.chain.stored, height, 0).is_some());
    }
    // Two shared leases, those of 16 and 4 intervals, and the stored snapshots.
    assert_eq!(served_heights, [10, 20, 160, 240, 260, 270].map(Height));
}

#[tokio::test]
async fn estimates_the_bytes_of_retained_blocks() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(40);
    let block = node.commit_transactions(&vec![fixture.sign_transfer(0, 50, 1); 10_000]);
    node.commit_empty_blocks(23);
    let estimate_bytes = |base_height, last_height| {
        node.chain.stored.estimate_block_bytes(Height(base_height), Height(last_height))
    };
    let block_bytes = dervanta_types::encoding::get_encoded_size(&block) as u64;
    assert!((block_bytes..block_bytes * 11 / 10).contains(&estimate_bytes(0, 64).unwrap()));
    assert!(estimate_bytes(0, 32).unwrap() < block_bytes / 20);
    assert_eq!([estimate_bytes(64, 64), estimate_bytes(u64::MAX, 64)], [None; 2]);
}

#[tokio::test]
async fn serves_a_replaced_snapshot_and_its_blocks_until_the_requests_end() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = false;
    let mut node = fixture.start_node().await;
    // The state must outweigh the blocks that are retained for it.
    let public_key = get_account_key(0).get_public_key();
    let creations = (0..1000).map(|amount| {
        let operation = Operation::CreateAccount { public_key, amount: Amount(amount) };
        fixture.sign_operation(0, 9, operation)
    });
    node.commit_transactions(&Vec::from_iter(creations));
    node.commit_empty_blocks(39);
    let (height, mut leases) = (node.chain.head.get_height(), SnapshotLeases::default());
    let chunk = node.chain.stored.read_snapshot_chunk(height, 0).unwrap();
    for _ in 0..6 {
        assert!(leases.read_chunk(&node.chain.stored, height, 0).as_ref() == Some(&chunk));
        node.commit_empty_blocks(10);
        leases.remove_expired(&node.chain.stored);
    }
    assert!(!node.chain.stored.list_snapshot_heights().contains(&height));
    assert!(node.chain.stored.get_oldest_height() <= height);

    node.commit_empty_blocks(10);
    leases.remove_expired(&node.chain.stored);
    assert!(node.chain.stored.get_oldest_height() > height);
    assert!(leases.read_chunk(&node.chain.stored, height, 0).is_none());
}

#[tokio::test]
async fn endless_requests_do_not_prevent_pruning() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = false;
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(10);
    let (height, mut leases) = (node.chain.head.get_height(), SnapshotLeases::default());
    while leases.read_chunk(&node.chain.stored, height, 0).is_some() {
        assert!(node.chain.head.get_height().0 < 500, "the lease has not ended");
        node.commit_empty_blocks(10);
        leases.remove_expired(&node.chain.stored);
    }
    assert!(node.chain.stored.get_oldest_height() > height);
}
