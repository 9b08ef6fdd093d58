//! The ordered sender.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use dervanta_client::*;
use dervanta_types::*;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;

use crate::mock::*;

const TREASURY: AccountId = AccountId(1);
const POSITION: ChannelPosition = ChannelPosition { channel: ChannelId(3), first_number: 0 };

/// Returns a chain whose blocks have the pending transactions in the order that `arrange` leaves.
fn start_arranged_chain(
    arrange: impl FnMut(&mut Vec<Transaction>) + Send + 'static,
) -> SharedChain {
    let chain = create_chain(60_000);
    start_blocks(&chain, arrange);
    chain
}

fn start_blocks(
    chain: &SharedChain,
    mut arrange: impl FnMut(&mut Vec<Transaction>) + Send + 'static,
) {
    let weak_chain = Arc::downgrade(chain);
    tokio::spawn(async move {
        while let Some(chain) = weak_chain.upgrade() {
            tokio::time::sleep(Duration::from_millis(20)).await;
            let mut chain = chain.lock();
            let mut transactions = Vec::from_iter(chain.pending.drain().map(|(_, value)| value));
            transactions.sort_by_key(|transaction| transaction.body.get_channel_number());
            if !transactions.is_empty() {
                arrange(&mut transactions);
                chain.produce_block(&transactions);
            }
        }
    });
}

fn build_payouts(amounts: impl IntoIterator<Item = u64>) -> Vec<TransactionBuilder> {
    let build_transfer =
        |amount| Operation::Transfer { recipient: AccountId(2), amount: Amount(amount) };
    amounts
        .into_iter()
        .map(|amount| TransactionBuilder::new(TREASURY, build_transfer(amount)))
        .collect()
}

fn get_paid_amount(chain: &SharedChain) -> u64 {
    chain.lock().ledger.get_account(AccountId(2)).unwrap().balance.0 - INITIAL_BALANCE
}

/// Sends `payouts` with a new client. Returns the result, and for each reported index whether this
/// call applied it.
async fn send_payouts(
    chain: &SharedChain,
    payouts: &[TransactionBuilder],
) -> (Result<(), ClientError>, Vec<bool>) {
    let client = connect_client(chain, &[Fault::DropPending, Fault::Honest]).await;
    let mut reports = Vec::new();
    let record_report = |index, execution: Option<Execution>| {
        assert_eq!(index, reports.len());
        let number =
            execution.and_then(|execution| execution.transaction.body.get_channel_number());
        assert!(number.is_none_or(|(_, number)| number == index as u64));
        reports.push(number.is_some());
    };
    (client.send_in_order(&create_signer(1), POSITION, payouts, record_report).await, reports)
}

#[tokio::test]
async fn pays_once_across_a_crash_with_a_window_in_flight() {
    let (chain, payouts) = (start_arranged_chain(|_| ()), build_payouts(1..=2_500));
    let wait_for_second_window = async {
        while get_paid_amount(&chain) == 0 || chain.lock().pending.is_empty() {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        result = send_payouts(&chain, &payouts) => panic!("the first sender finished: {:?}", result.0),
        () = wait_for_second_window => {}
    }
    let (result, reports) = send_payouts(&chain, &payouts).await;
    assert_eq!((result, reports.len(), reports[0], reports[2_499]), (Ok(()), 2_500, false, true));
    assert_eq!(send_payouts(&chain, &payouts).await, (Ok(()), vec![false; 2_500]));
    assert_eq!(get_paid_amount(&chain), 2_500 * 2_501 / 2);
}

fn build_list(operations: impl IntoIterator<Item = Operation>) -> Vec<TransactionBuilder> {
    operations.into_iter().map(|operation| TransactionBuilder::new(TREASURY, operation)).collect()
}

fn build_item_transfer(item: u64, recipient: AccountId) -> Operation {
    Operation::TransferItem { item: ItemId(item), recipient }
}

#[tokio::test]
async fn transfers_new_and_traded_items_in_full_windows_without_stated_versions() {
    let chain = start_arranged_chain(|_| ());
    let mint = Operation::MintItem { name: String::new() };
    let mints = (0..500).flat_map(|item| [mint.clone(), build_item_transfer(item, TREASURY)]);
    let gifts = (0..500).map(|item| build_item_transfer(item, AccountId(2)));
    // The gift of item 0 depends on the version that this transfer leaves.
    let payouts = build_list(mints.chain([build_item_transfer(0, TREASURY)]).chain(gifts));
    let start_height = chain.lock().get_height();
    assert_eq!(send_payouts(&chain, &payouts).await, (Ok(()), vec![true; 1_501]));
    assert_eq!(chain.lock().get_height().0 - start_height.0, 3);
}

#[tokio::test]
async fn reads_no_new_version_of_an_item_that_has_left_and_returned() {
    let chain = create_chain(60_000);
    let [first_client, client] = [
        connect_client(&chain, &[Fault::Honest]).await,
        connect_client(&chain, &[Fault::Honest]).await,
    ];
    let execute_operation = async |sender, operation| {
        let transaction = client.sign_operation(&create_signer(sender), operation).await.unwrap();
        chain.lock().produce_block(&[transaction]);
    };
    execute_operation(1, Operation::MintItem { name: String::new() }).await;
    let (signer, payouts) = (create_signer(1), build_list([build_item_transfer(0, AccountId(0))]));
    let mut call = Box::pin(first_client.send_in_order(&signer, POSITION, &payouts, |_, _| ()));
    let take_pending = async {
        loop {
            if let Some((_, transaction)) = chain.lock().pending.drain().next() {
                return transaction;
            }
            tokio::task::yield_now().await;
        }
    };
    let delayed = tokio::select! {
        result = &mut call => panic!("the sender finished: {result:?}"),
        transaction = take_pending => transaction,
    };
    execute_operation(1, build_item_transfer(0, AccountId(2))).await;
    execute_operation(2, build_item_transfer(0, TREASURY)).await;
    while chain.lock().get_height() <= delayed.body.expiry {
        chain.lock().produce_block(&[]);
    }
    start_blocks(&chain, |_| ());
    let (channel, failure) = (POSITION.channel, Failure::PreconditionRequired);
    assert_eq!(call.await, Err(ClientError::ChannelStopped { channel, number: 0, failure }));
}

#[tokio::test]
async fn concurrent_senders_pay_once_although_every_block_is_shuffled() {
    let mut rng = StdRng::seed_from_u64(0);
    let chain = start_arranged_chain(move |transactions| transactions.shuffle(&mut rng));
    let payouts = build_payouts((0..12).map(|index| 1 << (2 * index)));
    let results = futures::future::join_all([(); 3].map(|()| send_payouts(&chain, &payouts))).await;
    for index in 0..payouts.len() {
        let senders = results.iter().filter(|(result, reports)| result.is_ok() && reports[index]);
        assert_eq!(senders.count(), 1, "{results:?}");
    }
    assert_eq!(get_paid_amount(&chain), 0x55_5555);
}

#[tokio::test]
async fn stops_at_a_payout_that_fails_and_continues_with_its_replacement() {
    let chain = start_arranged_chain(|_| ());
    let (channel, failure) = (POSITION.channel, Failure::InsufficientBalance);
    assert_eq!(
        send_payouts(&chain, &build_payouts([1, 2, INITIAL_BALANCE, 4])).await,
        (Err(ClientError::ChannelStopped { channel, number: 2, failure }), vec![true; 2])
    );
    assert_eq!(get_paid_amount(&chain), 3);
    let expected = (Ok(()), vec![false, false, true, true]);
    assert_eq!(send_payouts(&chain, &build_payouts([1, 2, 0, 4])).await, expected);
    assert_eq!(get_paid_amount(&chain), 7);
}

#[tokio::test]
async fn repeated_call_pays_one_fee_for_the_payout_that_stopped_the_list() {
    let (chain, mut payouts) = (start_arranged_chain(|_| ()), build_payouts([1; 200]));
    let operation = Operation::Transfer { recipient: AccountId(999_999), amount: Amount(1) };
    payouts[1] = TransactionBuilder::new(TREASURY, operation);
    let (channel, failure) = (POSITION.channel, Failure::UnknownAccount);
    let mut balances = Vec::new();
    for _ in 0..2 {
        let (result, _) = send_payouts(&chain, &payouts).await;
        assert_eq!(result, Err(ClientError::ChannelStopped { channel, number: 1, failure }));
        balances.push(chain.lock().ledger.get_account(TREASURY).unwrap().balance.0);
    }
    assert_eq!(balances[0] - balances[1], 1);
}

#[tokio::test]
async fn sends_nothing_after_the_payout_that_empties_the_account() {
    let chain = start_arranged_chain(|_| ());
    let amounts = [INITIAL_BALANCE - 500, 1_000].into_iter().chain([1; 900]);
    let (channel, failure) = (POSITION.channel, Failure::InsufficientBalance);
    assert_eq!(
        send_payouts(&chain, &build_payouts(amounts)).await,
        (Err(ClientError::ChannelStopped { channel, number: 1, failure }), vec![true])
    );
    let balance = chain.lock().ledger.get_account(TREASURY).unwrap().balance;
    assert_eq!(balance, Amount(500 - CHANNEL_STATE_BYTES - 2));
}

#[tokio::test]
async fn sends_nothing_for_a_gap_an_invalid_entry_or_a_wrong_key() {
    let chain = create_chain(60_000);
    let (client, payouts) = (connect_client(&chain, &[Fault::Honest]).await, build_payouts([1]));
    let append_entry = |builder| vec![payouts[0].clone(), builder];
    let wrong_signer = Wallet::from_seed([2; 32], Some(TREASURY)).create_signer().unwrap();
    for (signer, first_number, builders, expected_message) in [
        (create_signer(1), 1, payouts.clone(), "below first_number 1"),
        (
            create_signer(1),
            0,
            append_entry(payouts[0].clone().with_memo("m".repeat(257))),
            "transaction 1 of the list: memo",
        ),
        (
            create_signer(1),
            0,
            append_entry(payouts[0].clone().with_sponsor(AccountId(4))),
            "signature of account 4",
        ),
        (wrong_signer, 0, payouts.clone(), "nodes would refuse"),
    ] {
        let position = ChannelPosition { first_number, ..POSITION };
        let result = client
            .send_in_order(&signer, position, &builders, |index, _| panic!("index {index} applied"))
            .await;
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected_message), "{message}");
    }
    assert!(chain.lock().pending.is_empty());
}

/// Sends `payouts` with `signer`, and returns the result with the number of reported indices.
async fn send_signed_payouts(
    chain: &SharedChain,
    signer: &Signer,
    payouts: &[TransactionBuilder],
) -> (Result<(), ClientError>, usize) {
    let (client, mut count) = (connect_client(chain, &[Fault::Honest]).await, 0);
    (client.send_in_order(signer, POSITION, payouts, |_, _| count += 1).await, count)
}

/// Starts `call`, and cancels it once a node has its window. Returns that window.
async fn intercept_window(chain: &SharedChain, call: impl Future) -> Vec<Transaction> {
    let take_pending = async {
        while chain.lock().pending.is_empty() {
            tokio::task::yield_now().await;
        }
        Vec::from_iter(chain.lock().pending.drain().map(|(_, transaction)| transaction))
    };
    tokio::select! {
        _ = call => panic!("the sender finished"),
        window = take_pending => window,
    }
}

fn create_mismatch(index: usize) -> Result<(), ClientError> {
    Err(ClientError::ListMismatch { index, channel: POSITION.channel, number: index as u64 })
}

#[tokio::test]
async fn reports_receipts_before_a_read_that_fails_and_repeats_that_read() {
    let chain = start_arranged_chain(|_| ());
    let (shared_chain, refusal_count) = (chain.clone(), std::sync::atomic::AtomicUsize::new(0));
    let reported_count = Arc::new(std::sync::atomic::AtomicUsize::new(0));
    let shared_count = reported_count.clone();
    // The overload starts with the first submission, and outlasts several reads.
    let observer = move |exchange: &Exchange| {
        let mut chain = shared_chain.lock();
        if exchange.path.starts_with("/v1/transactions") && refusal_count.load(Relaxed) == 0 {
            chain.has_overloaded_accounts = true;
        } else if exchange.path.starts_with("/v1/accounts") && chain.has_overloaded_accounts {
            assert_eq!(shared_count.load(Relaxed), 1_000);
            chain.has_overloaded_accounts = refusal_count.fetch_add(1, Relaxed) < 14;
        }
    };
    let config = create_config(&chain, &[Fault::Honest]).await;
    let config = ClientConfig { observer: Some(Arc::new(observer)), ..config };
    let (client, payouts) = (Client::connect(config).await.unwrap(), build_payouts([1; 1_001]));
    let count_receipt = |_, execution: Option<Execution>| {
        reported_count.fetch_add(execution.is_some().into(), Relaxed);
    };
    let result = client.send_in_order(&create_signer(1), POSITION, &payouts, count_receipt).await;
    assert_eq!((result, reported_count.load(Relaxed)), (Ok(()), 1_001));
}

#[tokio::test]
async fn refuses_a_list_whose_applied_entries_have_changed() {
    let (chain, signer) = (start_arranged_chain(|_| ()), create_signer(1));
    let send_amounts = async |amounts: &[u64]| {
        send_signed_payouts(&chain, &signer, &build_payouts(amounts.iter().copied())).await
    };
    let original = [1, 2, INITIAL_BALANCE, 4, 8];
    assert_eq!(send_amounts(&original).await.1, 2);
    assert_eq!(send_amounts(&[1, 4, 2, 8, 0]).await, (create_mismatch(1), 1));
    assert_eq!(send_amounts(&[2, 4, 8]).await, (create_mismatch(0), 0));
    assert_eq!(get_paid_amount(&chain), 3);
    // The entries that have not applied may change.
    assert_eq!(send_amounts(&[1, 2, 8, 4]).await, (Ok(()), 4));
    assert_eq!(send_amounts(&original).await, (create_mismatch(2), 2));
    assert_eq!(get_paid_amount(&chain), 15);
}

#[tokio::test]
async fn sends_no_list_while_another_entry_can_take_one_of_its_numbers() {
    let (chain, signer) = (create_chain(60_000), create_signer(1));
    let [original, replacement] = [[1, 2, 4], [1, 8, 4]].map(build_payouts);
    let window = intercept_window(&chain, send_signed_payouts(&chain, &signer, &original)).await;
    let (channel, expiry) = (POSITION.channel, window[0].body.expiry);
    let error = ClientError::NumberPending { index: 1, channel, number: 1, expiry };
    assert_eq!(send_signed_payouts(&chain, &signer, &replacement).await, (Err(error), 0));
    assert!(chain.lock().pending.is_empty());

    while chain.lock().get_height() < expiry {
        chain.lock().produce_block(&[]);
    }
    let window = intercept_window(&chain, send_signed_payouts(&chain, &signer, &replacement)).await;
    assert_eq!(window.len(), 3);
}

#[tokio::test]
async fn receipt_decides_between_two_entries_that_were_signed_for_one_number() {
    let (chain, signer) = (create_chain(60_000), create_signer(1));
    let [original, replacement] = [1, 2].map(|amount| build_payouts([amount]));
    let window = intercept_window(&chain, send_signed_payouts(&chain, &signer, &original)).await;
    let builder = replacement[0].clone().with_channel_number(POSITION.channel, 0);
    connect_client(&chain, &[Fault::Honest]).await.sign_builder(&signer, builder).await.unwrap();
    chain.lock().produce_block(&window);
    assert_eq!(send_signed_payouts(&chain, &signer, &replacement).await, (create_mismatch(0), 0));
    assert_eq!(send_signed_payouts(&chain, &signer, &original).await, (Ok(()), 1));
}

#[tokio::test]
async fn reports_no_refusal_of_a_payout_that_an_earlier_call_has_just_applied() {
    let chain = create_chain(200);
    let payouts = build_payouts([INITIAL_BALANCE - CHANNEL_STATE_BYTES - 1]);
    let window = intercept_window(&chain, send_payouts(&chain, &payouts)).await;
    let (shared_chain, window) = (chain.clone(), parking_lot::Mutex::new(Some(window)));
    let observer = move |exchange: &Exchange| {
        if let Some(window) = window.lock().take_if(|_| exchange.path.contains("/channels")) {
            shared_chain.lock().produce_block(&window);
        }
    };
    let config = create_config(&chain, &[Fault::Honest]).await;
    let config = ClientConfig { observer: Some(Arc::new(observer)), ..config };
    let client = Client::connect(config).await.unwrap();
    assert_eq!(
        client.send_in_order(&create_signer(1), POSITION, &payouts, |_, _| ()).await,
        Ok(())
    );
    assert_eq!(chain.lock().ledger.get_account(TREASURY).unwrap().balance, Amount(0));

    let builder = payouts[0].clone().with_channel_number(POSITION.channel, 0);
    let result = client.execute_builder(&create_signer(1), builder).await;
    let Err(ClientError::WouldFail(prediction)) = result else { panic!("{result:?}") };
    assert_eq!(prediction.failure, Failure::ChannelNumberUsed);
}

#[tokio::test]
async fn sends_nothing_whose_stated_maximum_does_not_cover_a_new_holding() {
    use dervanta_ledger_fixture::market::{build_asset, build_asset_mint, build_asset_transfer};

    let (chain, signer) = (start_arranged_chain(|_| ()), create_signer(1));
    let mut payouts = build_list([build_asset(None), build_asset_mint(1, 9, 1)]);
    assert_eq!(send_signed_payouts(&chain, &signer, &payouts).await, (Ok(()), 2));
    let transfer = TransactionBuilder::new(TREASURY, build_asset_transfer(1, 1, 2));
    payouts.push(transfer.with_max_fee(Amount(10)));
    let (height, channel, failure) =
        (chain.lock().get_height(), POSITION.channel, Failure::FeeBelowPrice);
    let expected = (Err(ClientError::ChannelStopped { channel, number: 2, failure }), 2);
    assert_eq!(send_signed_payouts(&chain, &signer, &payouts).await, expected);
    assert_eq!(chain.lock().get_height(), height);
}

#[tokio::test]
async fn list_and_its_precheck_run_in_a_spawned_task() {
    let chain = start_arranged_chain(|_| ());
    let client = connect_client(&chain, &[Fault::Honest]).await;
    let task = tokio::spawn(async move {
        let (signer, payouts) = (create_signer(1), build_payouts([1, 2]));
        client.send_in_order(&signer, POSITION, &payouts, |_, _| ()).await?;
        client.get_unverified_list(&List::for_grants(AccountId(1)), Default::default()).await?;
        client.execute_builder(&signer, payouts[0].clone()).await
    });
    task.await.unwrap().unwrap();
    assert_eq!(get_paid_amount(&chain), 4);
}

#[tokio::test]
async fn repeats_a_list_on_a_test_chain_that_has_started_anew() {
    let parameters = Parameters { round_interval_ms: 60_000, ..Default::default() };
    let (signer, genesis_time_ms) = (create_signer(1), clock::get_unix_time_ms());
    for amount in [1, 7] {
        let mut chain = create_chain_from_genesis(parameters.clone(), genesis_time_ms);
        chain.produce_block(&[]);
        let chain: SharedChain = Arc::new(chain.into());
        start_blocks(&chain, |_| {});
        let (client, payouts) =
            (connect_client(&chain, &[Fault::Honest]).await, build_payouts([amount]));
        for _ in 0..2 {
            assert_eq!(client.send_in_order(&signer, POSITION, &payouts, |_, _| {}).await, Ok(()));
        }
        assert_eq!(get_paid_amount(&chain), amount);
    }
}
