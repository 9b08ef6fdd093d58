//! The outcomes of sends, and failover from each fault.

use std::sync::Arc;
use std::time::Duration;

use dervanta_client::*;
use dervanta_types::api::ErrorCode;
use dervanta_types::*;
use parking_lot::Mutex;

use crate::mock::Fault::*;
use crate::mock::*;

const LONG_TIMEOUT: Duration = Duration::from_secs(30);
const SHORT_TIMEOUT: Duration = Duration::from_secs(2);
pub const TRANSFER: Operation = Operation::Transfer { recipient: AccountId(2), amount: Amount(10) };

pub fn sign_transfers(client: &Client, sender: u8, expiry: u64, count: usize) -> Vec<Transaction> {
    let signer = create_signer(sender);
    (0..count)
        .map(|_| signer.sign_operation(&client.get_chain_id(), Height(expiry), TRANSFER))
        .collect()
}

/// Starts at endpoint 0, and asserts that each transaction gets exactly one outcome.
pub async fn send_all(
    client: &Client,
    transactions: &[Transaction],
    timeout: Duration,
) -> Vec<SendOutcome> {
    let mut outcomes = vec![None; transactions.len()];
    let options = SendOptions { timeout, first_endpoint_index: Some(0) };
    let on_outcome = |index: usize, outcome| assert_eq!(outcomes[index].replace(outcome), None);
    client.send_transactions(transactions, options, on_outcome).await;
    outcomes.into_iter().map(Option::unwrap).collect()
}

pub fn is_applied(outcome: &SendOutcome) -> bool {
    matches!(outcome, SendOutcome::Final { outcome: Outcome::Applied(Created::Nothing), .. })
}

/// Returns the outcome of `transaction`, and the code of its last refusal.
async fn send_with_code(
    client: &Client,
    transaction: &Transaction,
    timeout: Duration,
) -> (SendOutcome, Option<ErrorCode>) {
    let options = SendOptions { timeout, first_endpoint_index: None };
    let (outcome, last_refusal) = client.send_with_cause(transaction, options).await;
    (outcome, last_refusal.map(|error| error.code))
}

async fn check_failover(fault: Fault) {
    // The hedge delay exceeds the request timeout, so the first node's fault always shows.
    let chain = start_chain_with_delay(200, 2200);
    let mut config = create_config(&chain, &[fault, Honest]).await;
    let (faulty_endpoint, exchanges) =
        (config.endpoints[0].clone(), Arc::new(Mutex::new(Vec::new())));
    let recorded = exchanges.clone();
    config.observer =
        Some(Arc::new(move |exchange: &Exchange| recorded.lock().push(exchange.clone())));
    let client = Client::connect(config).await.unwrap();

    let outcomes = send_all(&client, &sign_transfers(&client, 1, 60, 3), LONG_TIMEOUT).await;
    assert!(outcomes.iter().all(is_applied), "{fault:?}: {outcomes:?}");
    let balance = client.get_account(AccountId(2)).await.unwrap().value.balance;
    assert_eq!(balance, Amount(INITIAL_BALANCE + 30), "{fault:?}");

    // Nothing proves that a node dropped a transaction, so that endpoint stays in use.
    if !matches!(fault, DropPending | DropUnknown) {
        exchanges.lock().clear();
        let outcomes = send_all(&client, &sign_transfers(&client, 1, 60, 1), LONG_TIMEOUT).await;
        assert!(is_applied(&outcomes[0]), "{fault:?}: {outcomes:?}");
        assert_ne!(*exchanges.lock()[0].endpoint, faulty_endpoint, "{fault:?} is not avoided");
    }
}

/// Each transfer executes exactly once, whatever the first node does.
#[tokio::test]
async fn fails_over_from_each_fault_and_avoids_the_endpoint() {
    let faults = [
        Dead,
        Stall,
        Overloaded,
        NotSynced,
        OversizedResponse,
        ForgedCertificate,
        ForgedContent,
        ProofOfOther,
        FalseExpiry,
        FalseRefusal,
        DropPending,
        DropUnknown,
    ];
    futures::future::join_all(faults.map(check_failover)).await;
}

#[tokio::test]
async fn reports_each_rejection_and_one_overload_for_a_response() {
    let chain = start_chain(200);
    let client = connect_client(&chain, &[Overloaded]).await.reset_endpoints();
    let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
    let transactions = sign_transfers(&client, 1, 60, 2);
    let options = SendOptions { timeout: LONG_TIMEOUT, first_endpoint_index: None };
    let send = client.send_with_events(&transactions, options, |event| _ = sender.send(event));
    let mut events = Vec::new();
    tokio::select! {
        () = send => panic!("the send ended without an event"),
        _ = receiver.recv_many(&mut events, 3) => {}
    }
    let [first, second] =
        [0, 1].map(|index| SendEvent::Rejected { index, code: ErrorCode::Overloaded });
    assert_eq!(events, [first, second, SendEvent::Overloaded]);
}

#[tokio::test]
async fn reports_unknown_when_no_proof_verifies() {
    let chain = &start_chain(200);
    let check_fault = async |fault| {
        let client = connect_client(chain, &[fault]).await;
        let outcomes = send_all(&client, &sign_transfers(&client, 1, 60, 2), SHORT_TIMEOUT).await;
        assert_eq!(outcomes, [SendOutcome::Unknown, SendOutcome::Unknown], "{fault:?}");
    };
    let faults = [Stall, ForgedCertificate, ForgedContent, ProofOfOther, FalseExpiry, DropPending];
    futures::future::join_all(faults.map(check_fault)).await;
}

#[tokio::test]
async fn reports_proven_expiry() {
    let client = connect_client(&start_chain(50), &[DropPending]).await;
    let transactions =
        [sign_transfers(&client, 1, 4, 1), sign_transfers(&client, 1, 0, 1)].concat();
    let outcomes = send_all(&client, &transactions, LONG_TIMEOUT).await;
    assert_eq!(outcomes, [SendOutcome::Expired, SendOutcome::Expired]);
}

#[tokio::test]
async fn refuses_only_a_malformed_transaction_and_proves_the_expiry_of_others() {
    let client = connect_client(&start_chain(100), &[Honest, Dead, Honest, Honest]).await;
    let mut transaction = sign_transfers(&client, 99, 40, 1).remove(0);
    assert_eq!(
        send_with_code(&client, &transaction, LONG_TIMEOUT).await,
        (SendOutcome::Expired, Some(ErrorCode::UnknownSender))
    );
    transaction.body.operation = Operation::BuyTickets { draw: DrawId(0), ticket_count: 0 };
    let (outcome, _) = send_with_code(&client, &transaction, LONG_TIMEOUT).await;
    assert!(
        matches!(&outcome, SendOutcome::Refused(error) if error.code == ErrorCode::MalformedTransaction),
        "{outcome:?}"
    );
}

#[tokio::test]
async fn finds_the_receipt_of_a_transaction_that_every_node_refuses() {
    for fault in [RefusalAfterAdmission, FalseRefusal] {
        let chain = start_chain(100);
        let client = connect_client(&chain, &[fault; 3]).await;
        let transaction = sign_transfers(&client, 1, 60, 1).remove(0);
        if fault == FalseRefusal {
            chain.lock().produce_block(std::slice::from_ref(&transaction));
        }
        let (outcome, code) = send_with_code(&client, &transaction, LONG_TIMEOUT).await;
        assert!(is_applied(&outcome) && code.is_none(), "{fault:?}: {outcome:?}");
    }
}

#[tokio::test]
async fn finds_the_receipt_of_a_copy_that_lacks_a_signature() {
    let chain = start_chain(100);
    let client = connect_client(&chain, &[Honest]).await;
    let chain_id = client.get_chain_id();
    let builder = TransactionBuilder::new(AccountId(1), TRANSFER).with_sponsor(AccountId(3));
    let mut transaction = client.prepare_transaction(builder).await.unwrap();
    create_signer(1).sign_transaction(&chain_id, &mut transaction).unwrap();
    let incomplete_copy = transaction.clone();
    create_signer(3).sign_transaction(&chain_id, &mut transaction).unwrap();
    chain.lock().produce_block(&[transaction]);
    for client in [client, connect_client(&chain, &[Honest, Dead]).await] {
        let (outcome, _) = send_with_code(&client, &incomplete_copy, LONG_TIMEOUT).await;
        assert!(is_applied(&outcome), "{outcome:?}");
    }
}

/// Protocol version 1 accepted a draw with more prizes than tickets.
#[tokio::test]
async fn requires_a_proof_for_a_malformed_transaction_of_format_1() {
    let client = connect_client(&start_chain(100), &[Honest]).await;
    let (name, prizes) = (String::new(), vec![Prize::Coins(Amount(1)); 3]);
    let terms =
        DrawTerms { name, ticket_price: Amount(1), ticket_cap: 2, close_time_ms: 1 << 50, prizes };
    let operation = Operation::CreateDraw(terms.into());
    let body = TransactionBody::new(AccountId(1), Height(5), 0, Amount(0), operation);
    let body = TransactionBody { max_fee: None, ..body };
    let transaction = create_signer(1).sign_body(&client.get_chain_id(), body);
    assert_eq!(
        send_with_code(&client, &transaction, LONG_TIMEOUT).await,
        (SendOutcome::Expired, Some(ErrorCode::MalformedTransaction))
    );
}

/// A round outlasts the send, so each of the 8 chunks stops once enough nodes have refused it.
#[tokio::test]
async fn submits_a_refused_batch_once_in_a_round_and_reports_the_cause() {
    let request_count = Arc::new(Mutex::new(0));
    let mut config = create_config(&create_chain(600_000), &[Honest; 4]).await;
    let counter = request_count.clone();
    config.observer = Some(Arc::new(move |_| *counter.lock() += 1));
    config.request_timeout = LONG_TIMEOUT;
    let client = Client::connect(config).await.unwrap();
    let (transactions, mut results) = (sign_transfers(&client, 1, 1 << 40, 1000), Vec::new());
    let options = SendOptions { timeout: 3 * SHORT_TIMEOUT, first_endpoint_index: None };
    let record_result = |event| {
        if let SendEvent::Resolved { outcome, last_refusal, .. } = event {
            results.push((outcome, last_refusal.map(|error| error.code)));
        }
    };
    client.send_with_events(&transactions, options, record_result).await;
    assert_eq!(results, vec![(SendOutcome::Unknown, Some(ErrorCode::ExpiryTooFar)); 1000]);
    assert!(*request_count.lock() < 200, "{request_count:?}");
}

#[tokio::test]
async fn does_not_believe_a_refusal_from_below_the_verified_height() {
    let client = connect_client(&create_chain(5000), &[OneBlockBehind]).await;
    client.get_state().await.unwrap();
    let outcomes = send_all(&client, &sign_transfers(&client, 1, 60, 1), SHORT_TIMEOUT).await;
    assert_eq!(outcomes, [SendOutcome::Unknown]);
}

#[tokio::test]
async fn leaves_the_outcome_unknown_after_refusals() {
    let chain = &create_chain(200);
    let check_faults = async |faults: &[Fault]| {
        let client = connect_client(chain, faults).await;
        let outcomes = send_all(&client, &sign_transfers(&client, 1, 60, 1), SHORT_TIMEOUT).await;
        assert_eq!(outcomes, [SendOutcome::Unknown], "{faults:?}");
    };
    futures::join!(
        check_faults(&[FalseRefusal, FalseRefusal]),
        check_faults(&[FalseRefusal, Dead]),
        check_faults(&[Stall, FalseRefusal, FalseRefusal]),
        check_faults(&[DropUnknown, FalseRefusal, FalseRefusal]),
    );
}

#[tokio::test]
async fn resends_large_batch_without_second_execution() {
    let chain = start_chain(200);
    let client = connect_client(&chain, &[Honest]).await;
    let transactions = sign_transfers(&client, 1, 60, 1500);
    let outcomes = send_all(&client, &transactions, LONG_TIMEOUT).await;
    assert!(outcomes.iter().all(is_applied));
    assert_eq!(send_all(&client, &transactions, LONG_TIMEOUT).await, outcomes);
    let balance = chain.lock().ledger.get_account(AccountId(2)).unwrap().balance;
    assert_eq!(balance, Amount(INITIAL_BALANCE + 15_000));
}

#[tokio::test]
async fn executes_operation_and_finds_its_failure_receipt() {
    let client = connect_client(&start_chain(100), &[Honest]).await;
    let operation = Operation::Transfer { recipient: AccountId(2), amount: Amount(u64::MAX) };
    let execution = client.execute_operation(&create_signer(1), operation).await.unwrap();
    let Verified { height, value: outcome } = client.get_receipt(execution.id, None).await.unwrap();
    assert_eq!(outcome, Outcome::Failed(Failure::InsufficientBalance));
    assert_eq!(
        execution.outcome,
        SendOutcome::Final { height, outcome, fee: Some(Amount(1)), group: None }
    );
    assert!(client.get_highest_height() >= height);
}

#[tokio::test]
async fn waits_for_state_certificate_of_final_receipt() {
    let client = connect_client(&start_chain(100), &[LateCertificate]).await;
    let execution = client.execute_operation(&create_signer(1), TRANSFER).await.unwrap();
    let Verified { height, value: outcome } = client.get_receipt(execution.id, None).await.unwrap();
    assert_eq!(
        execution.outcome,
        SendOutcome::Final { height, outcome, fee: Some(Amount(1)), group: None }
    );
}
