//! Reads from the nodes that have an index.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use dervanta_client::{Client, ClientConfig, ClientError, List};
use dervanta_crypto::Ed25519PublicKey;
use dervanta_types::AccountId;
use dervanta_types::api::ErrorCode;
use dervanta_types::marketplace::ListOptions;

use crate::mock::Fault::*;
use crate::mock::*;

fn get_account_key(chain: &SharedChain, account: u32) -> Ed25519PublicKey {
    chain.lock().ledger.get_account(AccountId(account)).unwrap().public_key
}

/// There are more endpoints than a read has attempts.
#[tokio::test]
async fn finds_the_one_indexed_endpoint_and_returns_to_it() {
    let (chain, request_count) = (create_chain(5000), Arc::new(AtomicUsize::new(0)));
    let mut faults = [NotIndexed; 100];
    faults[40] = Honest;
    let counter = request_count.clone();
    let config = ClientConfig {
        observer: Some(Arc::new(move |_| _ = counter.fetch_add(1, Ordering::Relaxed))),
        ..create_config(&chain, &faults).await
    };
    let client = Client::connect(config).await.unwrap();
    let list = List::for_public_key(&get_account_key(&chain, 5));
    request_count.store(0, Ordering::Relaxed);
    for _ in 0..20 {
        let page = client.get_unverified_list(&list, ListOptions::default()).await.unwrap();
        assert_eq!(page.entries[0].id, 5);
    }
    assert!(request_count.load(Ordering::Relaxed) <= 20 + 99);
}

#[tokio::test]
async fn asks_each_endpoint_once_if_none_has_an_index() {
    let client = connect_client(&create_chain(5000), &[NotIndexed; 3]).await;
    let result = client.get_unverified_list(&List::for_listings(), ListOptions::default()).await;
    let Err(ClientError::Exhausted { attempt_count, error, .. }) = result else {
        panic!("expected ClientError::Exhausted, found {result:?}");
    };
    assert_eq!((attempt_count, error.get_code()), (3, Some(ErrorCode::NotIndexed)));
}

#[tokio::test]
async fn verifies_the_key_of_an_indexed_account() {
    let chain = create_chain(5000);
    let key = get_account_key(&chain, 5);
    for (fault, expected) in [(Honest, Some(AccountId(5))), (FalseIndex, None)] {
        let client = connect_client(&chain, &[fault]).await;
        assert_eq!(client.find_indexed_account(&key).await, Ok(expected), "{fault:?}");
    }
}

#[tokio::test]
async fn page_with_a_successor_raises_the_height_of_later_reads() {
    let chain = create_chain(5000);
    let client = connect_client(&chain, &[Honest]).await;
    client.get_state().await.unwrap();
    chain.lock().produce_block(&[]);
    let list = List::for_public_key(&get_account_key(&chain, 5));
    let page =
        client.get_unverified_list(&list, ListOptions { cursor: None, limit: 1 }).await.unwrap();
    assert!(page.next_cursor.is_some());
    assert_eq!(client.get_highest_height(), page.height);
}
