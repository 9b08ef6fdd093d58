//! The maximum fee, the expiry and the sequence number of new transactions.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use dervanta_client::{
    Client, ClientConfig, ClientError, Quote, SendOptions, TransactionBuilder, Wallet,
};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Barrier;

use crate::mock::*;
use crate::send::TRANSFER;

#[test]
fn maximum_fee_follows_the_quoted_prices_and_the_validity() {
    let prices = Prices { space_unit: Amount(7), state_byte: Amount(3) };
    let quote = Quote {
        height: Height(100),
        timestamp_ms: 0,
        prices,
        state_bytes: 0,
        parameters: Parameters::default(),
    };
    assert_eq!(quote.get_default_expiry(), Height(112));
    for (expiry, operation, state_bytes) in [
        (112, TRANSFER, 0),
        (9_000, TRANSFER, 40),
        (112, Operation::MintItem { name: "sword".to_owned() }, 37),
    ] {
        let body = quote.create_body(AccountId(1), Height(expiry), operation);
        assert_eq!(quote.compute_fee(&body), Amount(7 + 3 * state_bytes));
        assert_eq!(body.max_fee, Some(Amount(4 * 7 + 2 * 3 * state_bytes)));
    }
}

#[tokio::test]
async fn exact_fee_of_a_purchase_follows_the_account_limit_of_its_draw() {
    let chain = start_chain(1_000);
    close_draw(&chain, 10);
    let mut draw = chain.lock().ledger.get_draw(DrawId(0)).unwrap();
    let mut quote = connect_client(&chain, &[Fault::Honest]).await.get_quote().await.unwrap();
    quote.prices = Parameters::default().get_base_prices();
    let purchase = Operation::BuyTickets { draw: DrawId(0), ticket_count: 3 };
    let body = quote.create_body(AccountId(0), quote.get_default_expiry(), purchase);
    assert_eq!((quote.compute_fee(&body), body.max_fee), (Amount(35), Some(Amount(72))));
    for (rules, expected_fee) in [(vec![], 11), (vec![DrawRule::AccountLimit(3)], 35)] {
        draw.rules = rules;
        let draws = [(DrawId(0), draw.clone())].into();
        assert_eq!(quote.compute_exact_fee(&body, &draws), Amount(expected_fee));
    }
}

#[tokio::test]
async fn listing_that_arrives_after_a_later_one_fails() {
    let chain = create_chain(60_000);
    let (client, signer) = (connect_client(&chain, &[Fault::Honest]).await, create_signer(1));
    let sign_listing = |price| {
        client
            .sign_operation(&signer, Operation::ListItem { item: ItemId(0), price: Amount(price) })
    };
    let mint = client.sign_operation(&signer, Operation::MintItem { name: String::new() }).await;
    let (earlier, later) = (sign_listing(1).await, sign_listing(1_000).await);
    chain.lock().produce_block(&[mint, later, earlier].map(Result::unwrap));
    assert_eq!(client.get_item(ItemId(0)).await.unwrap().value.price, Some(Amount(1_000)));
}

/// Two processes can sign at the same height and millisecond, and so with one sequence number.
#[test]
fn listings_with_one_sequence_number_have_distinct_ids() {
    let parameters = Parameters::default();
    let quote = Quote {
        height: Height(1),
        timestamp_ms: 0,
        prices: parameters.get_base_prices(),
        state_bytes: 0,
        parameters,
    };
    let item = ItemId(0);
    for operation in
        [Operation::ListItem { item, price: Amount(1) }, Operation::CancelListing { item }]
    {
        let [first, mut second] =
            [(); 2].map(|()| quote.create_body(AccountId(1), Height(9), operation.clone()));
        second.extensions.clone_from(&first.extensions);
        assert_ne!(first.compute_id(&ChainId([0; 32])), second.compute_id(&ChainId([0; 32])));
    }
}

#[tokio::test]
async fn signer_with_an_old_state_replaces_a_delayed_listing() {
    let item = ItemId(0);
    for (operation, expected_price) in [
        (Operation::CancelListing { item }, None),
        (Operation::ListItem { item, price: Amount(1_000) }, Some(Amount(1_000))),
    ] {
        let (chain, signer) = (create_chain(60_000), create_signer(1));
        let client = connect_client(&chain, &[Fault::Honest]).await;
        let mint =
            client.sign_operation(&signer, Operation::MintItem { name: String::new() }).await;
        chain.lock().produce_block(&[mint.unwrap()]);

        // Another process knows a block that `client` has not read.
        let listing = Operation::ListItem { item, price: Amount(1) };
        let mut body = TransactionBody::new(AccountId(1), Height(9), 0, Amount(99), listing);
        let sequence = get_first_listing_sequence(chain.lock().get_height());
        chain.lock().produce_block(&[]);
        body.extensions.push(TransactionExtension::ListingSequence(sequence));
        let delayed = signer.sign_body(&client.get_chain_id(), body);
        let later = client.sign_operation(&signer, operation).await.unwrap();
        chain.lock().produce_block(&[later]);
        chain.lock().produce_block(&[delayed]);
        assert_eq!(client.get_item(item).await.unwrap().value.price, expected_price);
    }
}

/// Signs a cancellation from a quote that is `age_round_count` rounds old, and executes it after a
/// listing that is signed `height_distance` above that quote. Returns whether the listing remains.
async fn execute_cancellation_after_listing(
    version: u32,
    age_round_count: i64,
    height_distance: u64,
) -> bool {
    const ROUND_INTERVAL_MS: i64 = 600_000;
    let (chain, signer, item) =
        (create_chain(ROUND_INTERVAL_MS as u64), create_signer(1), ItemId(0));
    chain.lock().version = version;
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let mint = client.sign_operation(&signer, Operation::MintItem { name: String::new() }).await;
    chain.lock().produce_block(&[mint.unwrap()]);
    let mut quote = client.select_quote(true).await.unwrap();
    quote.timestamp_ms =
        quote.timestamp_ms.saturating_add_signed(-age_round_count * ROUND_INTERVAL_MS);
    let body = quote.create_body(AccountId(1), Height(50), Operation::CancelListing { item });
    (0..height_distance).for_each(|_| chain.lock().produce_block(&[]));
    let listing =
        client.sign_operation(&signer, Operation::ListItem { item, price: Amount(7) }).await;
    chain.lock().produce_block(&[listing.unwrap()]);

    let prediction = client.predict_failure(&body).await.unwrap();
    chain.lock().produce_block(&[signer.sign_body(&client.get_chain_id(), body)]);
    let is_listed = client.get_item(item).await.unwrap().value.price.is_some();
    assert_eq!(
        prediction.map(|prediction| prediction.failure),
        is_listed.then_some(Failure::StaleListing)
    );
    is_listed
}

#[tokio::test]
async fn delayed_cancellation_keeps_a_later_listing_from_version_3() {
    assert!(execute_cancellation_after_listing(3, 0, 2).await);
    assert!(!execute_cancellation_after_listing(2, 0, 2).await);
}

#[tokio::test]
async fn cancellation_from_a_lagging_state_or_a_slow_clock_removes_the_listing() {
    assert!(!execute_cancellation_after_listing(3, 10, 11).await);
    assert!(!execute_cancellation_after_listing(3, -1, 11).await);
}

/// An earlier listing has the same number if the node and the clock of the cancellation lag slightly.
#[tokio::test]
#[should_panic(
    expected = "known issue: a delayed cancellation removes a listing of the next height"
)]
async fn known_issue_delayed_cancellation_removes_a_listing_of_the_next_height() {
    assert!(
        execute_cancellation_after_listing(3, 0, 1).await,
        "known issue: a delayed cancellation removes a listing of the next height"
    );
}

#[tokio::test]
async fn offline_listing_with_the_greatest_expiry_follows_a_final_cancellation() {
    let (chain, signer, item) = (create_chain(60_000), create_signer(1), ItemId(0));
    let client = connect_client(&chain, &[Fault::Honest]).await;
    for operation in [
        Operation::MintItem { name: String::new() },
        Operation::CancelListing { item },
        Operation::ListItem { item, price: Amount(7) },
    ] {
        let expiry = Height(chain.lock().get_height().0 + 1 + MAX_EXPIRY_DISTANCE);
        let transaction = signer.sign_operation(&client.get_chain_id(), expiry, operation);
        chain.lock().produce_block(&[transaction]);
    }
    assert_eq!(client.get_item(item).await.unwrap().value.price, Some(Amount(7)));
}

#[tokio::test]
async fn known_state_is_not_used_if_its_age_consumes_the_validity() {
    for (round_interval_ms, validity) in [(100, None), (1_000, Some(Duration::from_secs(5)))] {
        let chain = create_chain(round_interval_ms);
        let client = connect_client(&chain, &[Fault::Honest]).await;
        chain.lock().produce_block(&[]);
        let known_state = client.get_state().await.unwrap();
        let min_time_ms = known_state.value.get_statement().timestamp_ms + 3_100;
        while get_unix_time_ms() < min_time_ms {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        chain.lock().produce_block(&[]);
        let builder = TransactionBuilder::new(AccountId(1), TRANSFER);
        let builder = validity.into_iter().fold(builder, TransactionBuilder::with_validity);
        client.prepare_transaction(builder).await.unwrap();
        assert_eq!(client.get_highest_height(), known_state.height.get_next());
    }
}

#[tokio::test]
async fn delayed_offline_recovery_key_does_not_return_after_its_removal() {
    let (chain, signer) = (create_chain(60_000), create_signer(1));
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let (chain_id, wallet) = (client.get_chain_id(), Wallet::from_seed([50; 32], None));
    let key = wallet.get_public_key();
    let read_recovery_key = async || {
        client.get_account(AccountId(1)).await.unwrap().value.key_change.unwrap().recovery_key
    };
    let [applied, delayed] = [(); 2].map(|()| {
        let operation = Operation::SetRecoveryKey { recovery_key: Some(key) };
        signer.sign_operation(&chain_id, Height(1_000), operation)
    });
    chain.lock().produce_block(&[applied]);
    assert_eq!(read_recovery_key().await, Some(key));

    let mut removal =
        TransactionBuilder::new(AccountId(1), Operation::SetRecoveryKey { recovery_key: None })
            .add_cosigning_key(key)
            .build_transaction(&client.select_quote(true).await.unwrap())
            .unwrap();
    signer.sign_transaction(&chain_id, &mut removal).unwrap();
    wallet.cosign_transaction(&chain_id, &mut removal).unwrap();
    chain.lock().produce_block(&[removal]);
    chain.lock().produce_block(&[delayed]);
    assert_eq!(read_recovery_key().await, None);
}

#[tokio::test]
async fn signs_no_listing_from_a_lagging_state() {
    let (chain, signer) = (create_chain(600_000), create_signer(1));
    chain.lock().clock_lag = Duration::from_secs(601);
    chain.lock().produce_block(&[]);
    let (read_timeout, max_state_age) = (Duration::from_secs(5), Some(Duration::from_secs(3600)));
    let config = create_config(&chain, &[Fault::Honest]).await;
    let client =
        Client::connect(ClientConfig { read_timeout, max_state_age, ..config }).await.unwrap();
    let listing = Operation::ListItem { item: ItemId(0), price: Amount(1) };
    let results = tokio::join!(
        client.sign_operation(&signer, listing.clone()),
        client.prepare_transaction(TransactionBuilder::new(AccountId(1), listing.clone()))
    );
    for result in <[_; 2]>::from(results) {
        assert_eq!(result.err(), Some(ClientError::Timeout(read_timeout)));
    }
    client.sign_operation(&signer, Operation::CancelListing { item: ItemId(0) }).await.unwrap();

    chain.lock().clock_lag = Duration::ZERO;
    chain.lock().produce_block(&[]);
    let body = client.sign_operation(&signer, listing).await.unwrap().body;
    assert_eq!(get_signing_height(body.get_listing_sequence()), chain.lock().get_height());
}

/// Starts a listing of item 0, and returns its task once that has read a lagging state.
async fn start_waiting_listing(
    chain: &SharedChain,
    timeout_seconds: u64,
) -> tokio::task::JoinHandle<Transaction> {
    let max_state_age = Some(Duration::from_secs(3600));
    let config = create_config(chain, &[Fault::Honest]).await;
    let config = ClientConfig {
        read_timeout: Duration::from_secs(timeout_seconds),
        max_state_age,
        ..config
    };
    let (client, signer) = (Client::connect(config).await.unwrap(), create_signer(1));
    let mint = client.sign_operation(&signer, Operation::MintItem { name: String::new() }).await;
    chain.lock().clock_lag = Duration::from_secs(700);
    chain.lock().produce_block(&[mint.unwrap()]);
    chain.lock().clock_lag = Duration::from_secs(100);
    let (task_client, listing) =
        (client.clone(), Operation::ListItem { item: ItemId(0), price: Amount(5) });
    let task =
        tokio::spawn(async move { task_client.sign_operation(&signer, listing).await.unwrap() });
    while client.get_highest_height() < Height(2) {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    task
}

#[tokio::test]
async fn waiting_listing_does_not_replace_a_later_call() {
    let item = ItemId(0);
    for (operation, expected_price) in [
        (Operation::CancelListing { item }, None),
        (Operation::ListItem { item, price: Amount(900) }, Some(Amount(900))),
    ] {
        let chain = create_chain(600_000);
        let client = connect_client(&chain, &[Fault::Honest]).await;
        let (task, signer) = (start_waiting_listing(&chain, 60).await, create_signer(1));
        let later = if expected_price.is_some() {
            chain.lock().produce_block(&[]);
            chain.lock().clock_lag = Duration::ZERO;
            client.sign_operation(&signer, operation).await.unwrap()
        } else {
            // Its block's timestamp precedes the listing's call, as it does for a fast local clock.
            signer.sign_operation(&client.get_chain_id(), Height(9), operation)
        };
        chain.lock().produce_block(&[later]);
        let listing = task.await.unwrap();
        chain.lock().produce_block(&[listing]);
        assert_eq!(client.get_item(item).await.unwrap().value.price, expected_price);
    }
}

#[tokio::test]
async fn waiting_listing_states_the_last_height_before_its_call() {
    for (earlier_count, later_count) in [(1, 2), (0, 9), (2, 1), (6, 20), (13, 3)] {
        let chain = create_chain(600_000);
        let task = start_waiting_listing(&chain, 60).await;
        (0..earlier_count).for_each(|_| chain.lock().produce_block(&[]));
        chain.lock().fixed_timestamp_ms = Some(get_unix_time_ms() + 1);
        (0..later_count).for_each(|_| chain.lock().produce_block(&[]));
        let sequence = task.await.unwrap().body.get_listing_sequence();
        assert_eq!(get_signing_height(sequence), Height(2 + earlier_count));
    }
}

#[tokio::test]
async fn fast_clock_does_not_block_a_listing() {
    let chain = create_chain(600_000);
    let task = start_waiting_listing(&chain, 5).await;
    chain.lock().clock_lag = Duration::from_secs(650);
    chain.lock().produce_block(&[]);
    assert_eq!(get_signing_height(task.await.unwrap().body.get_listing_sequence()), Height(3));
}

/// Returns the price after a listing whose first read includes the block of a cancellation.
/// With `is_same_client`, the listing's client starts a cancellation during that read.
async fn execute_listing_with_slow_first_read(is_same_client: bool) -> Option<Amount> {
    let (chain, signer, item) = (create_chain(600_000), create_signer(1), ItemId(0));
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let mint = client.sign_operation(&signer, Operation::MintItem { name: String::new() }).await;
    chain.lock().produce_block(&[mint.unwrap()]);
    // The runtime has one thread, so the node answers no request before this task yields.
    let mut listing =
        Box::pin(client.sign_operation(&signer, Operation::ListItem { item, price: Amount(5) }));
    let cancellation = Operation::CancelListing { item };
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    assert!(listing.as_mut().poll(&mut context).is_pending());
    if is_same_client {
        let call = std::pin::pin!(client.sign_operation(&signer, cancellation.clone()));
        assert!(call.poll(&mut context).is_pending());
    }
    let cancellation = signer.sign_operation(&client.get_chain_id(), Height(9), cancellation);
    chain.lock().produce_block(&[cancellation]);
    let listing = listing.await.unwrap();
    chain.lock().produce_block(&[listing]);
    client.get_item(item).await.unwrap().value.price
}

#[tokio::test]
async fn slow_first_read_does_not_replace_a_later_cancellation() {
    assert_eq!(execute_listing_with_slow_first_read(true).await, None);
}

/// Starts a listing of item 0, whose first request a proxy blocks until a wait on the returned barrier.
async fn start_blocked_listing(
    chain: &SharedChain,
) -> (Client, tokio::task::JoinHandle<Transaction>, Arc<Barrier>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let config = ClientConfig {
        endpoints: vec![format!("http://{}", listener.local_addr().unwrap())],
        request_timeout: Duration::from_secs(120),
        read_timeout: Duration::from_secs(120),
        ..create_config(chain, &[]).await
    };
    let node_address = start_node(chain, Fault::Honest).await.replace("http://", "");
    let (is_blocking, barrier) = (Arc::new(AtomicBool::new(false)), Arc::new(Barrier::new(2)));
    let proxy_state = (is_blocking.clone(), barrier.clone());
    tokio::spawn(async move {
        loop {
            let (mut reader, mut writer) = listener.accept().await.unwrap().0.into_split();
            let (mut node_reader, mut node_writer) =
                TcpStream::connect(&node_address).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut node_reader, &mut writer).await });
            let (is_blocking, barrier) = proxy_state.clone();
            tokio::spawn(async move {
                let mut buffer = [0; 4096];
                while let Ok(byte_count @ 1..) = reader.read(&mut buffer).await {
                    if is_blocking.swap(false, Ordering::SeqCst) {
                        barrier.wait().await;
                        barrier.wait().await;
                    }
                    node_writer.write_all(&buffer[..byte_count]).await.unwrap();
                }
            });
        }
    });
    let client = Client::connect(config).await.unwrap();
    client.get_state().await.unwrap();
    is_blocking.store(true, Ordering::SeqCst);
    let task = spawn_listing(&client, ItemId(0));
    barrier.wait().await;
    (client, task, barrier)
}

fn spawn_listing(client: &Client, item: ItemId) -> tokio::task::JoinHandle<Transaction> {
    let (client, listing) = (client.clone(), Operation::ListItem { item, price: Amount(5) });
    tokio::spawn(async move { client.sign_operation(&create_signer(1), listing).await.unwrap() })
}

#[tokio::test]
async fn slow_first_read_raises_the_number_of_a_later_listing_only_for_the_same_item() {
    let chain = create_chain(600_000);
    let (client, slow_task, barrier) = start_blocked_listing(&chain).await;
    let start_listing = async |item| {
        chain.lock().produce_block(&[]);
        let (task, height) = (spawn_listing(&client, item), chain.lock().get_height());
        while client.get_highest_height() < height {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        (task, height)
    };
    let (same_item_task, _) = start_listing(ItemId(0)).await;
    let (other_item_task, expected_height) = start_listing(ItemId(1)).await;
    chain.lock().fixed_timestamp_ms = Some(get_unix_time_ms() + 1);
    (0..2).for_each(|_| chain.lock().produce_block(&[]));
    barrier.wait().await;
    let get_sequence = async |task: tokio::task::JoinHandle<Transaction>| {
        task.await.unwrap().body.get_listing_sequence()
    };
    assert!(get_sequence(slow_task).await < get_sequence(same_item_task).await);
    assert_eq!(get_signing_height(get_sequence(other_item_task).await), expected_height);
}

#[tokio::test]
async fn slow_first_read_does_not_replace_an_offline_cancellation_that_its_client_sends() {
    let (chain, signer, item) = (create_chain(600_000), create_signer(1), ItemId(0));
    let chain_id = chain.lock().chain_id;
    let [mint, cancellation] =
        [Operation::MintItem { name: String::new() }, Operation::CancelListing { item }]
            .map(|operation| signer.sign_operation(&chain_id, Height(9), operation));
    chain.lock().produce_block(&[mint]);
    let (client, task, barrier) = start_blocked_listing(&chain).await;
    let options = SendOptions { timeout: Duration::ZERO, first_endpoint_index: None };
    client.send_transaction(&cancellation, options).await;
    chain.lock().produce_block(&[cancellation]);
    barrier.wait().await;
    let listing = task.await.unwrap();
    chain.lock().produce_block(&[listing]);
    assert_eq!(client.get_item(item).await.unwrap().value.price, None);
}

/// Returns the price after a listing during whose first request its client sends a cancellation.
/// The timestamp of the cancellation's block precedes the call. With `is_resend`, that block is final
/// before the call. Otherwise it follows the send, and the local clock is fast.
async fn execute_listing_during_cancellation_send(is_resend: bool) -> Option<Amount> {
    let (chain, signer, item) = (create_chain(600_000), create_signer(1), ItemId(0));
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let [mint, cancellation] =
        [Operation::MintItem { name: String::new() }, Operation::CancelListing { item }]
            .map(|operation| signer.sign_operation(&client.get_chain_id(), Height(9), operation));
    chain.lock().fixed_timestamp_ms = Some(get_unix_time_ms() - 3000);
    chain.lock().produce_block(&[mint]);
    let finalize_cancellation = || chain.lock().produce_block(std::slice::from_ref(&cancellation));
    if is_resend {
        finalize_cancellation();
    }
    let mut listing =
        Box::pin(client.sign_operation(&signer, Operation::ListItem { item, price: Amount(5) }));
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    assert!(listing.as_mut().poll(&mut context).is_pending());
    let options = SendOptions { timeout: Duration::ZERO, first_endpoint_index: None };
    client.send_transaction(&cancellation, options).await;
    if !is_resend {
        finalize_cancellation();
    }
    let listing = listing.await.unwrap();
    chain.lock().produce_block(&[listing]);
    client.get_item(item).await.unwrap().value.price
}

#[tokio::test]
async fn slow_first_read_with_a_fast_clock_does_not_replace_a_sent_cancellation() {
    assert_eq!(execute_listing_during_cancellation_send(false).await, None);
}

#[tokio::test]
#[should_panic(expected = "known issue: a resent cancellation revokes a concurrent listing")]
async fn known_issue_resent_cancellation_revokes_a_concurrent_listing() {
    let price = execute_listing_during_cancellation_send(true).await;
    assert!(price.is_some(), "known issue: a resent cancellation revokes a concurrent listing");
}

/// With a slow local clock, the blocks of an earlier listing seem to follow the start of the call, as
/// those of `known_issue_slow_cancellation_removes_a_later_listing` do.
#[tokio::test]
async fn cancellation_with_a_slow_clock_removes_an_earlier_listing() {
    let (chain, signer, item) = (create_chain(600_000), create_signer(1), ItemId(0));
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let mint = client.sign_operation(&signer, Operation::MintItem { name: String::new() }).await;
    chain.lock().produce_block(&[mint.unwrap()]);
    chain.lock().fixed_timestamp_ms = Some(get_unix_time_ms() + 60_000);
    (0..10).for_each(|_| chain.lock().produce_block(&[]));
    let expiry = Height(chain.lock().get_height().0 + 1 + MAX_EXPIRY_DISTANCE);
    let listing = Operation::ListItem { item, price: Amount(5) };
    chain.lock().produce_block(&[signer.sign_operation(&client.get_chain_id(), expiry, listing)]);
    let cancellation = client.sign_operation(&signer, Operation::CancelListing { item }).await;
    assert_eq!(client.get_item(item).await.unwrap().value.price, Some(Amount(5)));
    chain.lock().produce_block(&[cancellation.unwrap()]);
    assert_eq!(client.get_item(item).await.unwrap().value.price, None);
}

#[tokio::test]
#[should_panic(expected = "known issue: a slow first read outranks another client")]
async fn known_issue_slow_first_read_outranks_another_client() {
    let price = execute_listing_with_slow_first_read(false).await;
    assert_eq!(price, None, "known issue: a slow first read outranks another client");
}

#[tokio::test]
#[should_panic(expected = "known issue: a slow cancellation removes a later listing")]
async fn known_issue_slow_cancellation_removes_a_later_listing() {
    let (chain, signer, item) = (create_chain(600_000), create_signer(1), ItemId(0));
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let mint = client.sign_operation(&signer, Operation::MintItem { name: String::new() }).await;
    chain.lock().produce_block(&[mint.unwrap()]);
    let mut cancellation =
        Box::pin(client.sign_operation(&signer, Operation::CancelListing { item }));
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    assert!(cancellation.as_mut().poll(&mut context).is_pending());
    (0..10).for_each(|_| chain.lock().produce_block(&[]));
    let expiry = Height(chain.lock().get_height().0 + 1 + MAX_EXPIRY_DISTANCE);
    let listing = Operation::ListItem { item, price: Amount(5) };
    chain.lock().produce_block(&[signer.sign_operation(&client.get_chain_id(), expiry, listing)]);
    let cancellation = cancellation.await.unwrap();
    assert_eq!(client.get_item(item).await.unwrap().value.price, Some(Amount(5)));
    chain.lock().produce_block(&[cancellation]);
    let price = client.get_item(item).await.unwrap().value.price;
    assert!(price.is_some(), "known issue: a slow cancellation removes a later listing");
}

/// The lagging node's block seems new, as it does for a slow local clock.
#[tokio::test]
#[should_panic(expected = "known issue: a slow clock conceals a lagging node")]
async fn known_issue_slow_clock_conceals_a_lagging_node() {
    let (chain, signer, item) = (create_chain(600_000), create_signer(1), ItemId(0));
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let lagging_client = connect_client(&chain, &[Fault::StaleReplay]).await;
    let mint = client.sign_operation(&signer, Operation::MintItem { name: String::new() }).await;
    chain.lock().produce_block(&[mint.unwrap()]);
    let build_listing = |price| Operation::ListItem { item, price: Amount(price) };
    let delayed = client.sign_operation(&signer, build_listing(5)).await.unwrap();
    let later = lagging_client.sign_operation(&signer, build_listing(900)).await.unwrap();
    chain.lock().produce_block(&[later, delayed]);
    let price = client.get_item(item).await.unwrap().value.price.unwrap();
    assert_eq!(price, Amount(900), "known issue: a slow clock conceals a lagging node");
}

#[tokio::test]
#[should_panic(expected = "known issue: a prepared listing is ordered by its creation")]
async fn known_issue_prepared_listing_is_ordered_by_its_creation() {
    let (chain, signer, item) = (create_chain(600_000), create_signer(1), ItemId(0));
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let mint = client.sign_operation(&signer, Operation::MintItem { name: String::new() }).await;
    let build_listing = |price| Operation::ListItem { item, price: Amount(price) };
    let builder = TransactionBuilder::new(AccountId(1), build_listing(900));
    let prepared = client.prepare_transaction(builder).await.unwrap();
    let delayed = client.sign_operation(&signer, build_listing(5)).await.unwrap();
    let later = signer.sign_body(&client.get_chain_id(), prepared.body);
    chain.lock().produce_block(&[mint.unwrap(), later]);
    chain.lock().produce_block(&[delayed]);
    let price = client.get_item(item).await.unwrap().value.price.unwrap();
    assert_eq!(price, Amount(900), "known issue: a prepared listing is ordered by its creation");
}
