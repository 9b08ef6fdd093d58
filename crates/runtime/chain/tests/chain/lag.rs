//! Answers of a node that lags, or whose state advances while it answers.

use std::sync::{Arc, Barrier};

use dervanta_api::{Access, ReadError};
use dervanta_types::api::*;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;

use crate::support::*;

#[tokio::test]
async fn denies_a_draw_or_a_group_only_while_synced() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let paths = [
        "/v1/history/draws/0",
        "/v1/draws/0/ticket-proof?account=0",
        "/v1/draws/0/winners",
        "/v1/key-path?from=0&group=99",
    ];
    for expected in [(503, ErrorCode::NotSynced), (404, ErrorCode::NotFound)] {
        for path in paths {
            assert_eq!(node.api.get_refusal(path).await, expected, "{path}");
        }
        node.commit_empty_blocks(1);
    }
}

#[tokio::test]
async fn is_not_synced_at_a_block_whose_child_it_may_have_served_before_its_start() {
    // The clock tolerance is 20 s, so a block from 10 s after the start may have had a served child.
    let (round_interval_ms, network_delay_ms) = (5_000, 10_000);
    let fixture = Fixture::with_parameters(Parameters {
        round_interval_ms,
        network_delay_ms,
        ..Parameters::default()
    });
    let start_ms = get_unix_time_ms();
    let mut node = fixture.start_node().await;
    node.apply_block(&node.build_block(&[], start_ms + 14_000));
    node.certify_state();
    assert!(!node.api.is_synced().await);
    node.apply_block(&node.build_block(&[], get_unix_time_ms() + 16_000));
    assert!(!node.api.is_synced().await, "clients still see the first block");
    node.certify_state();
    assert!(node.api.is_synced().await);
}

/// Every thread of the verification pool is blocked, so blocks arrive between the lookup of the
/// sender and the answer.
#[tokio::test]
async fn refusal_states_the_height_at_which_the_sender_did_not_exist() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(1);
    let pool = &fixture.options.verification_pool;
    let barrier = Arc::new(Barrier::new(pool.current_num_threads() + 1));
    let pool_barrier = barrier.clone();
    pool.spawn_broadcast(move |_| (0..2).for_each(|_| _ = pool_barrier.wait()));
    barrier.wait();

    let (chain, transaction) = (node.chain.clone(), fixture.sign_transfer(4, 40, 1));
    let submission = std::thread::spawn(move || {
        chain
            .create_backend()
            .transactions
            .submit_transactions(&[EncodedTransaction::from(&transaction)], false, Access::Disk)
            .unwrap()
    });
    yield_to_requests().await;
    let (public_key, amount) = (get_account_key(4).get_public_key(), Amount(100_000));
    node.commit_transactions(&[fixture.sign_operation(
        0,
        9,
        Operation::CreateAccount { public_key, amount },
    )]);
    assert!(node.chain.head.read_state().ledger.get_account(AccountId(4)).is_some());
    barrier.wait();

    let error = submission.join().unwrap().results.remove(0).error;
    let refusal = error.map(|error| (error.code, error.height));
    assert!(matches!(refusal, None | Some((ErrorCode::UnknownSender, Height(1)))), "{refusal:?}");
}

#[tokio::test]
async fn reads_state_the_height_that_they_searched_while_blocks_arrive() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    // Block `h` includes the transaction at index `h - 1`, which creates account `h + 3`.
    let transactions = Vec::from_iter((4..54).map(|index| {
        let (public_key, amount) = (get_account_key(index).get_public_key(), Amount(1));
        fixture.sign_operation(0, 55, Operation::CreateAccount { public_key, amount })
    }));
    let queries = Vec::from_iter(transactions.iter().map(|entry| fixture.create_query(entry)));
    let chain = node.chain.clone();
    let check_reads = || {
        let response = chain
            .create_backend()
            .transactions
            .read_receipts(&queries.repeat(20), Access::Disk)
            .unwrap();
        let unknown_index = response.results.iter().position(|result| result.cause.is_some());
        assert_eq!(unknown_index.unwrap_or(queries.len()), response.height.to_index());
        let id = AccountId(response.height.0 as u32 + 4);
        if let Err(ReadError::Api(error)) =
            chain.create_backend().records.read_account(id, false, Access::Disk)
        {
            assert_eq!(error.height, response.height);
        }
    };
    let writer = std::thread::spawn(move || {
        transactions.chunks(1).for_each(|transactions| _ = node.commit_transactions(transactions));
    });
    while !writer.is_finished() {
        check_reads();
    }
    writer.join().unwrap();
}

#[tokio::test]
async fn holds_a_transaction_for_the_free_validity_after_it_has_caught_up() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let height_count = fixture.genesis.header.parameters.get_free_expiry_distance() as usize;
    let transaction = [fixture.sign_transfer(0, 3 * height_count as u64, 1)];
    let query = [fixture.create_query(&transaction[0])];
    assert_eq!(
        node.api.submit_transactions(&transaction).await,
        Ok(vec![TransactionStatus::Pending])
    );
    for _ in 0..height_count + 10 {
        node.apply_block(&node.build_block(&[], get_unix_time_ms() - 3_600_000));
    }
    for (block_count, expected) in
        [(height_count, TransactionStatus::Pending), (1, TransactionStatus::Unknown)]
    {
        node.commit_empty_blocks(block_count);
        assert_eq!(node.api.get_receipts(&query, 0).await.results[0].status, expected);
    }
}

#[tokio::test]
async fn errors_and_refusals_state_a_certified_height() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(2);
    node.apply_block(&node.build_block(&[], clock::get_unix_time_ms()));
    for path in ["/v1/beacons/9", "/v1/history/blocks/1?root_height=9"] {
        let error: ApiError = node.api.build_get(path).send().await.unwrap().json().await.unwrap();
        assert_eq!((error.code, error.height), (ErrorCode::NotFinal, Height(2)), "{path}");
    }
    let transaction = EncodedTransaction::from(&fixture.sign_transfer(4, 9, 1));
    let service = node.chain.create_backend().transactions;
    let response = service.submit_transactions(&[transaction], false, Access::Disk).unwrap();
    assert_eq!(response.results[0].error.as_ref().unwrap().height, Height(2));
}
