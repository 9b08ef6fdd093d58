//! Submission of transactions, and the checks that consensus calls.

use dervanta_api::{Access, ReadError};
use dervanta_chain::MAX_PENDING_BYTES;
use dervanta_lanes::EntryVerdict;
use dervanta_types::api::ErrorCode::*;
use dervanta_types::api::TransactionStatus::*;
use dervanta_types::api::*;
use dervanta_types::*;
use serde_json::json;

use crate::support::*;

fn corrupt_signature(mut transaction: Transaction) -> Transaction {
    transaction.signature.0[40] ^= 1;
    transaction
}

#[tokio::test]
async fn returns_the_current_status_for_a_resubmission() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(1);
    let transactions = [1, u64::MAX, 3].map(|amount| fixture.sign_transfer(0, 3, amount));
    let forged_copy = [corrupt_signature(transactions[0].clone())];
    for _ in 0..2 {
        assert_eq!(node.api.submit_transactions(&transactions).await, Ok(vec![Pending; 3]));
        assert_eq!(node.api.submit_transactions(&forged_copy).await, Err((400, InvalidSignature)));
    }
    let expected_ids = transactions.each_ref().map(|entry| fixture.create_query(entry).id);
    assert_eq!(*node.submitted_ids.lock(), expected_ids);

    node.commit_transactions(&transactions[..2]);
    assert_eq!(
        node.api.submit_transactions(&transactions).await,
        Ok(vec![Applied, Failed, Pending])
    );
    node.commit_empty_blocks(9);
    node.stop_node().await;
    let mut node = fixture.start_node().await;
    assert_eq!(
        node.api.submit_transactions(&transactions).await,
        Ok(vec![Applied, Failed, Expired])
    );
    assert_eq!(node.api.submit_transactions(&forged_copy).await, Err((503, NotSynced)));
    node.commit_empty_blocks(1);
    assert_eq!(node.api.submit_transactions(&forged_copy).await, Err((400, InvalidSignature)));
    assert!(node.submitted_ids.lock().is_empty());
}

#[tokio::test]
async fn refuses_with_not_synced_only_if_lag_could_be_the_cause() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let empty_purchase = Operation::BuyTickets { draw: DrawId(0), ticket_count: 0 };
    let cases = [
        (fixture.sign_operation(0, 5, empty_purchase), MalformedTransaction, false),
        (corrupt_signature(fixture.sign_transfer(0, 5, 1)), InvalidSignature, true),
        (fixture.sign_transfer(9, 5, 1), UnknownSender, true),
        (fixture.sign_transfer(0, 1_443, 1), ExpiryTooFar, true),
        (fixture.sign_transfer(3, 5, 0), InsufficientFee, true),
    ];
    for is_synced in [false, true] {
        for (transaction, code, depends_on_state) in cases.clone() {
            let expected =
                if depends_on_state && !is_synced { (503, NotSynced) } else { (400, code) };
            assert_eq!(node.api.submit_transactions(&[transaction]).await, Err(expected));
        }
        let mut batch: Vec<_> = cases.iter().map(|case| case.0.clone()).collect();
        batch.push(fixture.sign_transfer(0, 61 + u64::from(is_synced), 1));
        let expected_statuses = [vec![Refused; 5], vec![Pending]].concat();
        assert_eq!(node.api.submit_transactions(&batch).await, Ok(expected_statuses));
        node.commit_empty_blocks(1);
    }
}

#[tokio::test]
async fn reserves_fees_until_inclusion_or_expiry() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(1);
    let transactions = [2, 3, 4].map(|expiry| fixture.sign_transfer(2, expiry, 0));
    let statuses = node.api.submit_transactions(&transactions).await;
    assert_eq!(statuses, Ok(vec![Pending, Pending, Refused]));
    node.commit_empty_blocks(1);
    let statuses = node.api.submit_transactions(&transactions).await;
    assert_eq!(statuses, Ok(vec![Expired, Pending, Pending]));
}

#[tokio::test]
async fn refuses_a_low_maximum_fee_and_quotes_the_price() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    node.commit_empty_blocks(1);
    let quote: PricesResponse = send_request(node.api.build_get("/v1/prices")).await.unwrap();
    assert_eq!(quote.prices, fixture.genesis.header.parameters.get_base_prices());
    for (max_fee, expected) in [
        (Some(0), Err((400, FeeTooLow))),
        (Some(1), Ok(vec![Pending])),
        (None, Err((400, MalformedTransaction))),
    ] {
        let body =
            TransactionBody { max_fee: max_fee.map(Amount), ..fixture.sign_transfer(0, 5, 1).body };
        let transaction = body.sign(&fixture.genesis.chain_id, &get_account_key(0));
        assert_eq!(node.api.submit_transactions(&[transaction]).await, expected);
    }
}

#[tokio::test]
async fn refuses_a_purchase_after_the_close_time_but_names_the_cause_only_if_synced() {
    let fixture = Fixture::with_round_interval(1_000);
    let mut node = fixture.start_node().await;
    let now_ms = clock::get_unix_time_ms();
    let creations =
        [now_ms - 20_000, now_ms + 3_600_000].map(|time_ms| sign_draw(&fixture, time_ms));
    node.apply_block(&node.build_block(&creations, now_ms - 30_000));
    let [late, timely] = [0, 1].map(|draw| [sign_purchase(&fixture, DrawId(draw))]);
    assert_eq!(node.api.submit_transactions(&late).await, Err((503, NotSynced)));
    assert_eq!(node.api.submit_transactions(&timely).await, Ok(vec![Pending]));
    node.commit_empty_blocks(1);
    assert_eq!(node.api.submit_transactions(&late).await, Err((400, DrawClosed)));
}

/// The true time may be past the close time, which the ledger does not check after a stall.
#[tokio::test]
async fn admits_no_purchase_while_the_clock_is_behind_the_tip() {
    let fixture = Fixture::with_round_interval(1_000);
    let mut node = fixture.start_node().await;
    let time_ms = clock::get_unix_time_ms() + 3_600_000;
    node.apply_block(&node.build_block(&[sign_draw(&fixture, time_ms + 10_000)], time_ms));
    let (purchase, transfer) = (sign_purchase(&fixture, DrawId(0)), fixture.sign_transfer(0, 5, 1));
    assert_eq!(node.api.submit_transactions(&[purchase]).await, Err((503, NotSynced)));
    assert_eq!(node.api.submit_transactions(&[transfer]).await, Ok(vec![Pending]));
}

pub fn sign_draw(fixture: &Fixture, close_time_ms: u64) -> Transaction {
    let (name, prizes) = (String::new(), vec![Prize::Coins(Amount(1))]);
    let terms = DrawTerms { name, ticket_price: Amount(1), ticket_cap: 9, close_time_ms, prizes };
    fixture.sign_operation(0, 5, Operation::CreateDraw(terms.into()))
}

pub fn sign_purchase(fixture: &Fixture, draw: DrawId) -> Transaction {
    fixture.sign_operation(1, 5, Operation::BuyTickets { draw, ticket_count: 1 })
}

/// The API answers 429 if such a request finds the disk queue full.
#[tokio::test]
async fn admits_nothing_if_the_status_of_an_old_transaction_requires_the_disk() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let old = fixture.sign_transfer(0, 5, 1);
    node.commit_transactions(std::slice::from_ref(&old));
    node.commit_empty_blocks(140);
    let batch = [old, fixture.sign_transfer(0, 150, 2)];
    let encoded = batch.each_ref().map(EncodedTransaction::from);

    let result = node.chain.create_backend().transactions.submit_transactions(
        &encoded,
        false,
        Access::MemoryOnly,
    );
    assert!(matches!(result, Err(ReadError::RequiresDisk)), "{result:?}");
    assert!(node.submitted_ids.lock().is_empty());
    assert_eq!(node.api.submit_transactions(&batch).await, Ok(vec![Applied, Pending]));
}

/// Protocol version 1 also executed draws with more prizes than tickets, which are malformed now.
#[tokio::test]
async fn refuses_format_1_but_reports_its_outcome() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let (name, prizes) = (String::new(), vec![Prize::Coins(Amount(1)); 3]);
    let terms =
        DrawTerms { name, ticket_price: Amount(1), ticket_cap: 2, close_time_ms: 0, prizes };
    let batch = [
        fixture.sign_transfer(0, 2, 1),
        fixture.sign_operation(0, 2, Operation::CreateDraw(terms.into())),
    ]
    .map(|transaction| TransactionBody { max_fee: None, ..transaction.body })
    .map(|body| body.sign(&fixture.genesis.chain_id, &get_account_key(0)));
    for expected in [Err((503, NotSynced)), Err((400, MalformedTransaction)), Ok(vec![Expired; 2])]
    {
        assert_eq!(node.api.submit_transactions(&batch).await, expected);
        node.commit_empty_blocks(1);
    }
    assert!(node.submitted_ids.lock().is_empty());
}

#[tokio::test]
async fn accepts_the_single_transaction_form() {
    let fixture = Fixture::new();
    let node = fixture.start_node().await;
    let transaction = fixture.sign_transfer(0, 5, 1);
    let body = json!({ "transaction": EncodedTransaction::from(&transaction) });
    let response: SubmitResponse =
        send_request(node.api.build_post("/v1/transactions").json(&body)).await.unwrap();
    assert_eq!(response.results[0].id, Some(fixture.create_query(&transaction).id));
}

#[tokio::test]
async fn refuses_transactions_while_the_pending_set_is_full() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let sign_large_transaction = |index: usize, expiry| {
        let terms = DrawTerms {
            name: format!("{index:08}"),
            ticket_price: Amount(1),
            ticket_cap: 256,
            close_time_ms: 0,
            prizes: vec![Prize::Coins(Amount(u64::MAX)); MAX_PRIZE_COUNT],
        };
        fixture.sign_operation(0, expiry, Operation::CreateDraw(terms.into()))
    };
    let capacity = MAX_PENDING_BYTES / encoding::get_encoded_size(&sign_large_transaction(0, 1));
    let transactions: Vec<_> =
        (0..capacity).map(|index| sign_large_transaction(index, 1)).collect();
    for chunk in transactions.chunks(300) {
        assert_eq!(node.api.submit_transactions(chunk).await, Ok(vec![Pending; chunk.len()]));
    }
    // These take the bytes that no further large transaction fits.
    let fillers = Vec::from_iter((1..=60).map(|amount| fixture.sign_transfer(0, 1, amount)));
    _ = node.api.submit_transactions(&fillers).await;
    let excess = [sign_large_transaction(0, 9)];
    assert_eq!(node.api.submit_transactions(&excess).await, Err((429, Overloaded)));
    let transfers = Vec::from_iter((1..=10).map(|amount| fixture.sign_transfer(1, 9, amount)));
    assert_eq!(node.api.submit_transactions(&transfers).await, Ok(vec![Pending; 10]));
    node.commit_empty_blocks(1);
    assert_eq!(node.api.submit_transactions(&excess).await, Ok(vec![Pending]));
}

#[tokio::test]
async fn refuses_only_new_transactions_beyond_the_limit_and_before_their_signatures() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let [included, pending, mut excess] =
        [1, 2, 3].map(|amount| [fixture.sign_transfer(0, 9, amount)]);
    node.commit_transactions(&included);
    assert_eq!(node.api.submit_transactions(&pending).await, Ok(vec![Pending]));

    node.chain.mempool.set_admission_limit(Some(Default::default()));
    excess[0].signature.0[0] ^= 1;
    assert_eq!(node.api.submit_transactions(&excess).await, Err((429, Overloaded)));
    assert_eq!(node.api.submit_transactions(&pending).await, Ok(vec![Pending]));
    assert_eq!(node.api.submit_transactions(&included).await, Ok(vec![Applied]));
    assert_eq!(node.chain.mempool.count_overload_refusals(), 1);
    node.chain.mempool.set_admission_limit(None);
    assert_eq!(node.api.submit_transactions(&excess).await, Err((400, InvalidSignature)));
}

#[tokio::test]
async fn verifies_batches_and_filters_candidates() {
    let fixture = Fixture::new();
    let chain_id = &fixture.genesis.chain_id;
    let mut node = fixture.start_node().await;
    let included = fixture.sign_transfer(0, 5, 1);
    node.commit_transactions(std::slice::from_ref(&included));
    let sign_heartbeat = |signer_index| {
        let operation = ValidatorOperation::Heartbeat { nonce: [7; 16] };
        let body = ValidatorTransactionBody {
            validator: ValidatorId(1),
            signed_height: Height(2),
            operation,
        };
        let signature = (get_identity(signer_index).signing_key)
            .sign(VALIDATOR_TRANSACTION_NAMESPACE, &body.compute_id(chain_id).0);
        Entry::Validator(ValidatorTransaction { body, signature }.into())
    };
    let sign_transfer = |sender, expiry| Entry::Account(fixture.sign_transfer(sender, expiry, 0));
    let executable = [sign_heartbeat(1), sign_transfer(2, 2), sign_transfer(2, 62)];
    let not_executable = [Entry::Account(included), sign_transfer(0, 1), sign_transfer(0, 1_443)];
    let invalid = [
        sign_heartbeat(2),
        sign_transfer(9, 5),
        Entry::Account(corrupt_signature(fixture.sign_transfer(0, 5, 2))),
        Entry::Account(fixture.sign_operation(0, 5, Operation::MintItem { name: "x".repeat(129) })),
    ];

    let entries = [&executable[..], &not_executable].concat();
    let expected_ids: Vec<_> = entries.iter().map(|entry| entry.compute_id(chain_id)).collect();
    let batch = Batch::from_entries(&entries);
    assert!(node.chain.verifier.verify_batch(&batch, Height(0)));
    assert_eq!(batch.get_entry_ids(&node.chain.head.read_state().chain_id), expected_ids);
    for entry in invalid.clone() {
        let entries = [entries.clone(), vec![entry]].concat();
        assert!(!node.chain.verifier.verify_batch(&Batch::from_entries(&entries), Height(0)));
    }
    let check_entry = |entry: &Entry| {
        node.chain.verifier.check_entries(&[(entry.compute_id(chain_id), entry.clone())], Height(0))
            [0]
    };
    assert!(executable.iter().all(|entry| matches!(check_entry(entry), EntryVerdict::Valid(_))));
    assert!(not_executable.iter().all(|entry| check_entry(entry) == EntryVerdict::Unusable));
    // An unknown sender can come from a correct node at another height.
    assert_eq!(check_entry(&invalid[1]), EntryVerdict::Unusable);
    assert_eq!(check_entry(&invalid[2]), EntryVerdict::Forged);
}

/// Every thread of the verification pool is blocked, so the submission waits inside its check.
#[tokio::test]
async fn applies_blocks_while_a_bond_request_awaits_its_verification() {
    use std::sync::{Arc, Barrier, mpsc};
    use std::time::Duration;

    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let request = get_identity(9).create_bond_request(
        &fixture.genesis.chain_id,
        AccountId(0),
        "node9.test:7000".into(),
    );
    let bond =
        EncodedTransaction::from(&fixture.sign_operation(0, 40, Operation::Bond(request.into())));
    let pool = &fixture.options.verification_pool;
    let barrier = Arc::new(Barrier::new(pool.current_num_threads() + 1));
    let pool_barrier = barrier.clone();
    pool.spawn_broadcast(move |_| (0..2).for_each(|_| _ = pool_barrier.wait()));
    barrier.wait();

    let (chain, (sender, receiver)) = (node.chain.clone(), mpsc::channel());
    let submission = std::thread::spawn(move || {
        chain.create_backend().transactions.submit_transactions(&[bond], false, Access::Disk).ok()
    });
    std::thread::spawn(move || sender.send(node.commit_empty_blocks(20).len()));
    assert_eq!(receiver.recv_timeout(Duration::from_secs(60)), Ok(20));
    assert!(!submission.is_finished());
    barrier.wait();
    let response = submission.join().unwrap().unwrap();
    assert_eq!(response.results[0].status, Pending, "{response:?}");
}

#[tokio::test]
async fn drops_the_newest_transactions_that_a_balance_no_longer_covers() {
    let fixture = Fixture::new();
    let mut node = fixture.start_node().await;
    let transactions =
        [(0, 1), (0, 2), (2, 1)].map(|(sender, amount)| fixture.sign_transfer(sender, 9, amount));
    let ids = transactions.each_ref().map(|transaction| fixture.create_query(transaction).id);
    assert_eq!(node.api.submit_transactions(&transactions).await, Ok(vec![Pending; 3]));
    node.commit_empty_blocks(1);
    assert_eq!(node.drop_unusable_transactions(), []);

    for (fee_count, expected_id) in [(1, ids[1]), (0, ids[0])] {
        let state = node.chain.head.read_state();
        let charge = state.ledger.check_transaction(
            state.get_next_rules(),
            state.get_parameters(),
            &ids[0],
            &transactions[0],
        );
        let (fee, balance) = charge.map(|charge| (charge.fee.0, charge.balance.0)).unwrap();
        drop(state);
        node.commit_transactions(&[fixture.sign_transfer(0, 9, balance - (1 + fee_count) * fee)]);
        assert_eq!(node.drop_unusable_transactions(), [expected_id]);
    }

    let operation = Operation::Transfer { recipient: AccountId(0), amount: Amount(100) };
    node.commit_transactions(&[fixture.sign_operation(1, 9, operation)]);
    assert_eq!(node.api.submit_transactions(&transactions).await, Ok(vec![Pending; 3]));
    assert_eq!(node.submitted_ids.lock()[3..], ids[..2], "a dropped transaction is routed again");
}

/// The blocks that a lagging node executes precede the submission, so a later one may hold a deposit.
#[tokio::test]
async fn drops_no_transaction_for_a_block_that_is_older_than_its_admission() {
    let fixture = Fixture::with_round_interval(1);
    let mut node = fixture.start_node().await;
    let (start_ms, transaction) =
        (dervanta_types::clock::get_unix_time_ms(), fixture.sign_transfer(0, 9, 1));
    node.commit_empty_blocks(1);
    let tip_ms = node.chain.head.read_state().tip.timestamp_ms.max(start_ms);
    while dervanta_types::clock::get_unix_time_ms() < tip_ms + 10 {
        tokio::task::yield_now().await;
    }
    assert_eq!(
        node.api.submit_transactions(std::slice::from_ref(&transaction)).await,
        Ok(vec![Pending])
    );
    let (state, id) = (node.chain.head.read_state(), fixture.create_query(&transaction).id);
    let charge = state
        .ledger
        .check_transaction(state.get_next_rules(), state.get_parameters(), &id, &transaction)
        .unwrap();
    drop(state);
    let transfer = fixture.sign_transfer(0, 9, charge.balance.0 - charge.fee.0);
    node.apply_block(&node.build_block(&[transfer], tip_ms + 1));
    assert_eq!(node.drop_unusable_transactions(), []);
    node.commit_empty_blocks(1);
    assert_eq!(node.drop_unusable_transactions(), [id]);
}

#[tokio::test]
async fn reports_that_the_limit_has_refused_a_retry() {
    let fixture = Fixture::new();
    let node = fixture.start_node().await;
    node.chain.mempool.set_admission_limit(Some(Default::default()));
    for (amount, path) in [(1, "/v1/transactions"), (2, "/v1/transactions?retry=true")] {
        let request =
            SubmitRequest { transactions: vec![(&fixture.sign_transfer(0, 9, amount)).into()] };
        let response =
            send_request::<SubmitResponse>(node.api.build_post(path).json(&request)).await;
        assert_eq!(response.err(), Some((429, Overloaded)));
        assert_eq!(node.chain.mempool.take_retry_refusal(), amount == 2);
    }
}
