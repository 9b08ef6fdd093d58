//! Verified reads against faulty nodes.

use std::time::Duration;

use dervanta_client::VerificationError as Error;
use dervanta_client::{Client, ClientConfig, ClientError, NodeError};
use dervanta_crypto::ed25519::SigningKey;
use dervanta_types::api::{ErrorCode, MAX_PAGE_SIZE};
use dervanta_types::*;
use futures::future::join_all;

use crate::load_balancer::{connect_endpoints, create_error, start_proxy};
use crate::mock::Fault::*;
use crate::mock::*;

fn extract_node_error<T>(result: Result<T, ClientError>) -> NodeError {
    match result.err() {
        Some(ClientError::Exhausted { error, .. }) => error,
        other => panic!("expected ClientError::Exhausted, found {other:?}"),
    }
}

#[tokio::test]
async fn rejects_genesis_of_another_chain() {
    let config = create_config(&create_chain(5000), &[WrongGenesis]).await;
    let error = extract_node_error(Client::connect(config).await);
    assert!(matches!(error, NodeError::Verification(Error::ChainIdMismatch { .. })), "{error}");
}

#[tokio::test]
async fn rejects_false_records_without_raising_highest_height() {
    let chain = create_chain(5000);
    for (fault, expected_error) in [
        (ForgedCertificate, TrustError::InvalidCertificate(Height(1001)).into()),
        (ForgedContent, Error::InvalidPath("record")),
        (ProofOfOther, Error::WrongLeaf { record_index: 3, leaf_index: 1 }),
        (FalseNotFound, Error::MissingField("proof of a record that exists")),
    ] {
        let client = connect_client(&chain, &[fault]).await;
        let error = extract_node_error(client.get_account(AccountId(3)).await);
        assert_eq!(error, expected_error.into(), "{fault:?}");
        assert!(client.get_highest_height() <= Height(1), "{fault:?}");
    }
}

#[tokio::test]
async fn reads_from_the_only_honest_node() {
    let chain = create_chain(5000);
    let faults = [Dead, Stall, Overloaded, ForgedContent, ProofOfOther, FalseNotFound, Honest];
    let client = connect_client(&chain, &faults).await;
    for account in (0..10).map(AccountId) {
        let record = client.get_account(account).await.unwrap();
        assert_eq!(record.height, Height(1));
        assert_eq!(Some(record.value), chain.lock().ledger.get_account(account));
    }
}

/// `request_timeout` exceeds `read_timeout`, so only a concurrent attempt can succeed.
#[tokio::test]
async fn hedges_reads_of_unresponsive_nodes() {
    let chain = create_chain(5000);
    let config = create_config(&chain, &[Stall, Stall, Stall, ForgedContent, Honest]).await;
    let config = ClientConfig { request_timeout: 2 * config.read_timeout, ..config };
    let client = Client::connect(config).await.unwrap();
    let results = join_all((0..16).map(|_| client.get_account(AccountId(3)))).await;
    for result in results {
        assert_eq!(Some(result.unwrap().value), chain.lock().ledger.get_account(AccountId(3)));
    }
}

#[tokio::test]
async fn hedging_does_not_cancel_a_slow_honest_node() {
    let config = create_config(&create_chain(5000), &[SlowResponse, Stall, Overloaded]).await;
    let config = ClientConfig { request_timeout: 2 * config.read_timeout, ..config };
    let client = Client::connect(config).await.unwrap();
    for result in join_all((0..16).map(|_| client.get_state())).await {
        assert_eq!(result.unwrap().height, Height(1));
    }
}

#[tokio::test]
async fn proves_absence_from_certified_count() {
    let client = connect_client(&create_chain(5000), &[Honest]).await;
    let index = ACCOUNT_COUNT.into();
    let expected_error = ClientError::NotFound { kind: "account", index, height: Height(1) };
    assert_eq!(client.get_account(AccountId(index as u32)).await, Err(expected_error));
}

#[tokio::test]
async fn rejects_state_below_highest_height() {
    let chain = create_chain(5000);
    chain.lock().produce_block(&[]);
    let client = connect_client(&chain, &[StaleReplay]).await;
    assert_eq!(client.get_account(AccountId(0)).await.unwrap().height, Height(2));
    let expected_error = Error::HeightBelowMinimum { height: Height(1), min_height: Height(2) };
    assert_eq!(extract_node_error(client.get_state().await), expected_error.into());
}

#[tokio::test]
async fn accepts_old_state_only_with_allow_stale() {
    let chain = create_chain(5000);
    chain.lock().clock_lag = Duration::from_secs(3600);
    chain.lock().produce_block(&[]);
    let config = create_config(&chain, &[Honest]).await;
    let error =
        extract_node_error(Client::connect(config.clone()).await.unwrap().get_state().await);
    assert!(matches!(error, NodeError::Verification(Error::StaleState { .. })), "{error}");
    let client = Client::connect(ClientConfig { allow_stale: true, ..config }).await.unwrap();
    assert_eq!(client.get_state().await.unwrap().height, Height(2));
}

#[tokio::test]
async fn does_not_report_an_absent_draw_from_a_lagging_state() {
    let chain = create_chain(500);
    chain.lock().clock_lag = Duration::from_secs(60);
    chain.lock().produce_block(&[]);
    let (read_timeout, max_state_age) = (Duration::from_secs(5), Some(Duration::from_secs(3600)));
    let config =
        ClientConfig { read_timeout, max_state_age, ..create_config(&chain, &[Honest]).await };
    let client = Client::connect(config).await.unwrap();
    assert_eq!(client.verify_draw(DrawId(0)).await.err(), Some(ClientError::Timeout(read_timeout)));
}

#[tokio::test]
async fn bounds_response_size_and_read_time() {
    let chain = create_chain(5000);
    let client = connect_client(&chain, &[OversizedResponse]).await;
    let expected_error = NodeError::InvalidResponse("the body exceeds 8388608 bytes".to_owned());
    assert_eq!(extract_node_error(client.get_state().await), expected_error);

    let (read_timeout, request_timeout) = (Duration::from_secs(1), Duration::from_secs(60));
    let config =
        ClientConfig { read_timeout, request_timeout, ..create_config(&chain, &[Stall]).await };
    let result = Client::connect(config).await.unwrap().get_state().await;
    assert_eq!(result, Err(ClientError::Timeout(read_timeout)));
}

#[tokio::test]
async fn rejects_beacon_of_another_group_or_height() {
    let chain = create_chain(5000);
    chain.lock().produce_block(&[]);
    let result = connect_client(&chain, &[WrongGroup]).await.get_beacon(Height(2)).await;
    let error = extract_node_error(result);
    assert!(matches!(error, NodeError::Verification(Error::WrongGroup { .. })), "{error}");
    let result = connect_client(&chain, &[ProofOfOther]).await.get_beacon(Height(2)).await;
    let expected_error = Error::HeightMismatch { expected: Height(2), actual: Height(1) };
    assert_eq!(extract_node_error(result), expected_error.into());
}

#[tokio::test]
async fn verifies_draw_before_and_after_settlement() {
    let chain = create_chain(5000);
    close_draw(&chain, MAX_PAGE_SIZE as u32 + 1);
    let client = connect_client(&chain, &[Honest]).await;
    let error = extract_node_error(client.verify_draw(DrawId(0)).await);
    assert_eq!(error.get_code(), Some(ErrorCode::NotFinal));

    chain.lock().produce_beacon();
    let closed = client.verify_draw(DrawId(0)).await.unwrap();
    assert_eq!(closed.draw.status, DrawStatus::Closed { closing_height: Height(2) });
    assert_eq!((closed.winners.len(), closed.purchases.len()), (3, MAX_PAGE_SIZE + 1));

    chain.lock().produce_block(&[]);
    let client = connect_client(&chain, &[ForgedContent, WrongGroup]).await;
    let settled = client.verify_draw(DrawId(0)).await.unwrap();
    let expected_status =
        DrawStatus::Settled { closing_height: Height(2), winners: closed.winners };
    assert_eq!(settled.draw.status, expected_status);
}

/// The node serves the first page only once, and refuses the second twice.
#[tokio::test]
async fn continues_a_ticket_list_at_the_refused_page() {
    let chain = create_chain(5000);
    close_draw(&chain, MAX_PAGE_SIZE as u32 + 1);
    chain.lock().produce_beacon();
    let (mut first_page_count, mut refusal_count) = (0, 0);
    let url = start_proxy(&chain, move |path| {
        if !path.contains("/tickets") {
            return None;
        }
        if path.contains("cursor=0") {
            first_page_count += 1;
            return (first_page_count > 1).then(|| create_error(429, "overloaded"));
        }
        refusal_count += 1;
        (refusal_count <= 2).then(|| create_error(429, "overloaded"))
    });
    let client = connect_endpoints(&chain, vec![url.await]).await;
    let draw = client.verify_draw(DrawId(0)).await.unwrap();
    assert_eq!(draw.purchases.len(), MAX_PAGE_SIZE + 1);
}

#[tokio::test]
async fn rejects_false_ticket_list_beacon_and_winners() {
    let chain = create_chain(5000);
    close_draw(&chain, 10);
    chain.lock().produce_block(&[]);
    let client = connect_client(&chain, &[ForgedContent]).await;
    let error = extract_node_error(client.verify_draw(DrawId(0)).await);
    assert_eq!(error, Error::TicketListMismatch.into());

    let mut result = connect_client(&chain, &[Honest]).await.verify_draw(DrawId(0)).await.unwrap();
    let DrawStatus::Settled { winners, .. } = &mut result.draw.status else {
        panic!("expected a settled draw");
    };
    winners.swap(0, 1);
    let verify_draw = |beacon| {
        client.get_verifier().verify_draw(DrawId(0), &result.draw, &result.purchases, beacon)
    };
    assert_eq!(verify_draw(&result.beacon), Err(Error::WinnersMismatch(DrawId(0))));
    let closing_beacon = client.get_beacon(Height(2)).await.unwrap();
    let expected_error = Error::HeightMismatch { expected: Height(3), actual: Height(2) };
    assert_eq!(verify_draw(&closing_beacon), Err(expected_error));
}

#[tokio::test]
async fn finds_account_by_key_within_search_limit() {
    let client = connect_client(&create_chain(5000), &[Honest]).await;
    let key = SigningKey::from_seed(&[5; 32]).get_public_key();
    assert_eq!(client.find_account(&key, 100).await, Ok(Some(AccountId(5))));
    assert_eq!(client.find_account(&key, 8).await, Ok(None));
}

/// There are more endpoints than a read has attempts.
#[tokio::test]
async fn finds_the_one_archive_among_pruned_endpoints() {
    let chain = create_chain(5000);
    chain.lock().produce_block(&[]);
    let mut faults = [PrunedBeacons; 100];
    let error =
        extract_node_error(connect_client(&chain, &faults).await.get_beacon(Height(1)).await);
    assert_eq!(error.get_code(), Some(ErrorCode::Pruned));

    faults[40] = Honest;
    let client = connect_client(&chain, &faults).await;
    for _ in 0..5 {
        assert_eq!(client.get_beacon(Height(1)).await.unwrap().height, Height(1));
    }
}
