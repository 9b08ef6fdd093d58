//! What a node retains for a peer on a slow link.

use dervanta_node::chain::SnapshotLeases;
use dervanta_types::{Amount, Operation};

use crate::support::*;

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
    let (height, mut leases) = (node.chain.get_height(), SnapshotLeases::default());
    let chunk = node.chain.read_snapshot_chunk(height, 0).unwrap();
    for _ in 0..6 {
        assert!(leases.read_chunk(&node.chain, height, 0).as_ref() == Some(&chunk));
        node.commit_empty_blocks(10);
        leases.remove_expired(&node.chain);
    }
    assert!(!node.chain.list_snapshot_heights().contains(&height));
    assert!(node.chain.get_oldest_height() <= height);

    node.commit_empty_blocks(10);
    leases.remove_expired(&node.chain);
    assert!(node.chain.get_oldest_height() > height);
    assert!(leases.read_chunk(&node.chain, height, 0).is_none());
}

#[tokio::test]
async fn endless_requests_do_not_prevent_pruning() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = false;
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(10);
    let (height, mut leases) = (node.chain.get_height(), SnapshotLeases::default());
    while leases.read_chunk(&node.chain, height, 0).is_some() {
        assert!(node.chain.get_height().0 < 500, "the lease has not ended");
        node.commit_empty_blocks(10);
        leases.remove_expired(&node.chain);
    }
    assert!(node.chain.get_oldest_height() > height);
}
