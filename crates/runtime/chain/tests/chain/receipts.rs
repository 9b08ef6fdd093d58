//! Receipts, expiry proofs and long polls.

use dervanta_types::api::TransactionStatus::*;
use dervanta_types::api::*;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use serde::Serialize;
use tokio::task::JoinSet;

use crate::support::*;

fn check_leaf<T: Serialize>(proof: &LeafProof<T>, root: &dervanta_crypto::merkle::MerkleRoot) {
    assert!(proof.path.verify_leaf(hash_leaf_value(&proof.leaf), root));
}

/// Checks every proof against the response's state, and returns the statuses.
fn verify_response(response: &ReceiptsResponse) -> Vec<TransactionStatus> {
    for ReceiptResult { id, status, receipt_proof, expiry_proof, cause, .. } in &response.results {
        match status {
            Pending => assert_eq!(*cause, Some(UnknownCause::NotIncluded)),
            _ => assert_eq!(cause.is_some(), *status == Unknown),
        }
        assert_eq!(receipt_proof.is_some(), matches!(status, Applied | Failed));
        assert_eq!(expiry_proof.is_some(), *status == Expired);
        if let Some(ReceiptProof { receipt, history }) = receipt_proof {
            check_leaf(history, &response.state.unwrap().summary.history);
            assert!(
                receipt
                    .path
                    .verify_leaf(receipt.leaf.compute_leaf_hash(), &history.leaf.receipt_root)
            );
            assert_eq!(receipt.leaf.transaction_id, *id);
        }
        if let Some(ExpiryProof { predecessor, successor, history }) = expiry_proof {
            let root = &history.leaf.retired_root;
            check_leaf(history, &response.state.unwrap().summary.history);
            predecessor.iter().chain(successor).for_each(|proof| check_leaf(proof, root));
            assert!(predecessor.as_ref().is_none_or(|proof| proof.leaf < *id));
            assert!(successor.as_ref().is_none_or(|proof| proof.leaf > *id));
            assert_eq!(
                predecessor.as_ref().map_or(0, |proof| proof.path.leaf_index + 1),
                successor.as_ref().map_or(root.leaf_count, |proof| proof.path.leaf_index),
            );
        }
    }
    response.results.iter().map(|result| result.status).collect()
}

#[tokio::test]
async fn proves_outcomes_in_old_blocks_and_after_a_restart() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let transactions = [1, u64::MAX, 3].map(|amount| fixture.sign_transfer(0, 40, amount));
    let queries = transactions.each_ref().map(|transaction| fixture.create_query(transaction));
    let query_without_expiry = [ReceiptQuery { expiry: None, ..queries[0] }];
    node.commit_transactions(&transactions[..2]);
    assert_eq!(
        verify_response(&node.api.get_receipts(&queries, 0).await),
        [Applied, Failed, Unknown]
    );
    node.commit_empty_blocks(38);
    assert_eq!(verify_response(&node.api.get_receipts(&queries[2..], 10).await), [Unknown]);

    // The receipts are in the index at height 40, and only on the disk at height 140.
    for (block_count, expected_without_expiry) in [(1, Applied), (100, Unknown)] {
        node.commit_empty_blocks(block_count);
        for _ in 0..2 {
            let response = node.api.get_receipts(&queries, 0).await;
            assert_eq!(verify_response(&response), [Applied, Failed, Expired]);
            let response = node.api.get_receipts(&query_without_expiry, 0).await;
            assert_eq!(verify_response(&response), [expected_without_expiry]);
            node.stop_node().await;
            node = fixture.start_node().await;
            node.certify_state();
        }
    }
    let path = format!("/v1/receipts/{}?expiry=40", queries[1].id);
    assert_eq!(verify_response(&node.api.get_json(&path).await), [Failed]);
}

#[tokio::test]
async fn reports_unknown_for_an_included_transaction_whose_receipt_is_lost() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let transaction = [fixture.sign_transfer(0, 15, 1)];
    node.commit_transactions(&transaction);
    node.commit_empty_blocks(9);
    node.stop_node().await;
    std::fs::remove_dir_all(fixture.get_data_path("results")).unwrap();

    let mut node = fixture.start_node().await;
    let query = [fixture.create_query(&transaction[0])];
    for block_count in [1, 10] {
        node.commit_empty_blocks(block_count);
        let response = node.api.get_receipts(&query, 0).await;
        assert_eq!(verify_response(&response), [Unknown]);
        assert_eq!(response.results[0].cause, Some(UnknownCause::Unavailable));
        assert_eq!(node.api.submit_transactions(&transaction).await, Ok(vec![Unknown]));
    }
    assert!(node.submitted_ids.lock().is_empty());
}

#[tokio::test]
async fn outcomes_of_an_uncertified_block_are_pending() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(1);
    // The first is included, the second is in the pending set, and the third expires in that block.
    let transactions = [9, 8, 2].map(|expiry| fixture.sign_transfer(0, expiry, 1));
    let queries = transactions.each_ref().map(|transaction| fixture.create_query(transaction));
    assert_eq!(node.api.submit_transactions(&transactions[1..2]).await, Ok(vec![Pending]));
    node.apply_block(&node.build_block(&transactions[..1], get_unix_time_ms()));
    let response = node.api.get_receipts(&queries, 0).await;
    assert_eq!(verify_response(&response), [Pending; 3]);
    assert_eq!(response.height, Height(1));
    assert_eq!(node.api.submit_transactions(&transactions).await, Ok(vec![Pending; 3]));
    node.certify_state();
    assert_eq!(
        verify_response(&node.api.get_receipts(&queries, 0).await),
        [Applied, Pending, Expired]
    );
}

#[tokio::test]
async fn completes_concurrent_long_polls_when_the_certificate_arrives() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let transactions: Vec<_> =
        (0..3000).map(|index| fixture.sign_transfer(0, 9, 600_000 + index)).collect();
    let queries: Vec<_> = transactions.iter().map(|entry| fixture.create_query(entry)).collect();
    let mut polls = JoinSet::new();
    for queries in queries.chunks(30) {
        let (api, queries) = (node.api.clone(), queries.to_vec());
        polls.spawn(async move { api.get_receipts(&queries, MAX_WAIT_MS).await });
    }
    yield_to_requests().await;
    node.apply_block(&node.build_block(&transactions, get_unix_time_ms()));
    assert_eq!(verify_response(&node.api.get_receipts(&queries[..1], 0).await), [Pending]);
    assert!(polls.try_join_next().is_none());
    node.certify_state();

    let statuses: Vec<_> = polls.join_all().await.iter().flat_map(verify_response).collect();
    assert_eq!(statuses.iter().filter(|status| matches!(status, Applied | Failed)).count(), 3000);
}

#[tokio::test]
async fn finds_a_receipt_that_is_far_below_its_expiry_before_and_after_that() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let transaction = [fixture.sign_transfer(0, 90, 1)];
    node.commit_transactions(&transaction);
    let query = [fixture.create_query(&transaction[0])];
    for block_count in [1, 90] {
        node.commit_empty_blocks(block_count);
        assert_eq!(verify_response(&node.api.get_receipts(&query, 0).await), [Applied]);
    }
}

#[tokio::test]
async fn keeps_proving_final_outcomes_while_the_newest_block_has_no_certificate() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let transactions = [1, 2].map(|amount| fixture.sign_transfer(0, 1, amount));
    let queries = transactions.each_ref().map(|transaction| fixture.create_query(transaction));
    node.commit_transactions(&transactions[..1]);
    node.apply_block(&node.build_block(&[], get_unix_time_ms()));
    let response = node.api.get_receipts(&queries, 0).await;
    assert_eq!(verify_response(&response), [Applied, Expired]);
    assert_eq!((response.height, response.state.unwrap().get_height()), (Height(1), Height(1)));

    // After a restart, the only certificates are those in the headers.
    let mut block = node.build_block(&[], get_unix_time_ms());
    std::sync::Arc::make_mut(&mut block.block.header).parent_state_signature =
        Some(create_beacon(0));
    node.apply_block(&block);
    node.stop_node().await;
    let node = fixture.start_node().await;
    assert_eq!(verify_response(&node.api.get_receipts(&queries, 0).await), [Applied, Expired]);
}

#[tokio::test]
async fn resolves_old_receipts_with_distinct_distant_expiries_in_two_requests() {
    let mut fixture = Fixture::new();
    fixture.options.snapshot_interval = 0;
    let mut node = fixture.start_node().await;
    let mut queries = Vec::from_iter((0..70).map(|index| {
        let transaction = fixture.sign_transfer(0, 151 + index, 1);
        let query = fixture.create_query(&transaction);
        node.commit_transactions(&[transaction]);
        query
    }));
    node.commit_empty_blocks(280);

    let response = node.api.get_receipts(&queries, 0).await;
    assert_eq!(verify_response(&response)[6..], [Applied; 64]);
    let causes = Vec::from_iter(response.results.iter().filter_map(|result| result.cause));
    assert_eq!(causes, [UnknownCause::ReadLimit; 6]);
    queries.truncate(6);
    assert_eq!(verify_response(&node.api.get_receipts(&queries, 0).await), [Applied; 6]);
}

#[tokio::test]
async fn states_the_cause_of_each_unknown_outcome() {
    let mut fixture = Fixture::new();
    fixture.options.is_archive = false;
    let mut node = fixture.start_node().await;
    // The expiries are pruned, retained and in the future.
    let included = [5, 135, 200].map(|expiry| fixture.sign_transfer(0, expiry, 1));
    node.commit_transactions(&included);
    node.commit_empty_blocks(139);
    let mut queries = Vec::from_iter(included.iter().map(|entry| fixture.create_query(entry)));
    let absent_query = fixture.create_query(&fixture.sign_transfer(0, 150, 2));
    queries.extend([absent_query, ReceiptQuery { expiry: None, ..absent_query }]);

    let response = node.api.get_receipts(&queries, 0).await;
    let causes = Vec::from_iter(response.results.iter().filter_map(|result| result.cause));
    use UnknownCause::{NoExpiry, NotIncluded, Pruned};
    assert_eq!(causes, [Pruned, Pruned, Pruned, NotIncluded, NoExpiry]);
}

#[tokio::test]
async fn query_without_expiry_reports_a_pruned_block_among_the_last_128() {
    use UnknownCause::{NoExpiry, Pruned};
    for (is_archive, expected_causes) in
        [(true, [None, Some(NoExpiry)]), (false, [Some(Pruned); 2])]
    {
        let mut fixture = Fixture::new();
        fixture.options.is_archive = is_archive;
        let mut node = fixture.start_node().await;
        let transactions = [1, 2].map(|amount| fixture.sign_transfer(0, 50, amount));
        node.commit_transactions(&transactions[..1]);
        node.commit_empty_blocks(127);
        node.stop_node().await;

        let node = fixture.start_node().await;
        node.certify_state();
        let queries =
            transactions.map(|entry| ReceiptQuery { expiry: None, ..fixture.create_query(&entry) });
        let response = node.api.get_receipts(&queries, 0).await;
        let causes = Vec::from_iter(response.results.iter().map(|result| result.cause));
        assert_eq!(causes, expected_causes, "is_archive is {is_archive}");
        assert_eq!(verify_response(&response)[0] == Applied, is_archive);
    }
}

#[tokio::test]
async fn completes_a_long_poll_when_a_header_carries_the_certificate() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let transaction = [fixture.sign_transfer(0, 9, 1)];
    node.apply_block(&node.build_block(&transaction, get_unix_time_ms()));
    let (api, query) = (node.api.clone(), [fixture.create_query(&transaction[0])]);
    let poll = tokio::spawn(async move { api.get_receipts(&query, MAX_WAIT_MS).await });
    yield_to_requests().await;
    let mut block = node.build_block(&[], get_unix_time_ms());
    std::sync::Arc::make_mut(&mut block.block.header).parent_state_signature =
        Some(create_beacon(0));
    node.apply_block(&block);

    // A poll that misses the header returns only after `MAX_WAIT_MS`.
    let timeout = std::time::Duration::from_millis(MAX_WAIT_MS / 2);
    let response = tokio::time::timeout(timeout, poll).await.unwrap().unwrap();
    assert_eq!(verify_response(&response), [Applied]);
}
