//! When a transaction goes to further nodes. The tests produce each block, and a round and a
//! request timeout last an hour, so only the rule under test can cause a resend.

use std::sync::Arc;
use std::time::Duration;

use dervanta_client::*;
use dervanta_types::api::{EncodedTransaction, SubmitRequest};
use dervanta_types::*;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::mock::Fault::*;
use crate::mock::*;
use crate::send::{TRANSFER, is_applied};

const HOUR: Duration = Duration::from_secs(3600);
const NETWORK_DELAY: Duration = Duration::from_secs(1);
/// Shorter than the longest poll, whose end would reveal the node's height.
const TEST_TIMEOUT: Duration = Duration::from_secs(25);

struct Fixture {
    chain: SharedChain,
    client: Client,
    endpoints: Vec<String>,
    exchanges: Arc<Mutex<Vec<Exchange>>>,
}

struct PendingSend {
    transaction: Transaction,
    task: JoinHandle<SendOutcome>,
}

impl Fixture {
    async fn start_nodes(faults: &[Fault]) -> Self {
        Self::start_with_timing(faults, HOUR, Duration::ZERO).await
    }

    /// The client has verified height 3, whose timestamp is `block_age` old.
    async fn start_with_timing(
        faults: &[Fault],
        round_interval: Duration,
        block_age: Duration,
    ) -> Self {
        let mut chain = create_chain_with_delay(
            round_interval.as_millis() as u64,
            NETWORK_DELAY.as_millis() as u64,
        );
        chain.clock_lag = block_age;
        (0..3).for_each(|_| chain.produce_block(&[]));
        let chain = Arc::new(Mutex::new(chain));
        let exchanges = Arc::new(Mutex::new(Vec::new()));
        let recorded = exchanges.clone();
        let config = ClientConfig {
            observer: Some(Arc::new(move |exchange| recorded.lock().push(exchange.clone()))),
            request_timeout: HOUR,
            ..create_config(&chain, faults).await
        };
        let endpoints = config.endpoints.clone();
        let client = Client::connect(config).await.unwrap();
        // A stalled node would hold the read for the request timeout, and one that fails it would
        // be avoided.
        if !faults.iter().any(|fault| matches!(fault, Stall | RetryLater | Overloaded)) {
            client.get_state().await.unwrap();
        }
        exchanges.lock().clear();
        Self { chain, client, endpoints, exchanges }
    }

    fn start_send(&self, first_endpoint_index: Option<usize>) -> PendingSend {
        let transaction =
            create_signer(1).sign_operation(&self.client.get_chain_id(), Height(50), TRANSFER);
        let (client, copy) = (self.client.clone(), transaction.clone());
        let options = SendOptions { timeout: TEST_TIMEOUT, first_endpoint_index };
        let task = tokio::spawn(async move { client.send_transaction(&copy, options).await });
        PendingSend { transaction, task }
    }

    /// Returns the index of each endpoint that has answered a submission of `transaction`.
    fn list_submissions(&self, transaction: &Transaction) -> Vec<usize> {
        let transactions = vec![EncodedTransaction::from(transaction)];
        let body = serde_json::to_vec(&SubmitRequest { transactions }).unwrap();
        (self.exchanges.lock().iter().filter(|exchange| exchange.request_body == body))
            .filter_map(|exchange| self.endpoints.iter().position(|url| *url == *exchange.endpoint))
            .collect()
    }

    async fn wait_for_submissions(&self, send: &PendingSend, count: usize) {
        let poll_submissions = async {
            while self.list_submissions(&send.transaction).len() < count {
                sleep(Duration::from_millis(5)).await;
            }
        };
        timeout(TEST_TIMEOUT, poll_submissions).await.expect("expected more submissions");
    }

    /// Produces a block with the transactions of `sends`, which a node must have forwarded.
    fn include_transactions<'a>(&self, sends: impl IntoIterator<Item = &'a PendingSend>) {
        let mut chain = self.chain.lock();
        let ids: Vec<_> = sends
            .into_iter()
            .map(|send| send.transaction.body.compute_id(&chain.chain_id))
            .collect();
        let transactions: Vec<_> = ids.iter().map(|id| chain.pending.remove(id).unwrap()).collect();
        chain.produce_block(&transactions);
    }

    /// Includes `send` after `submission_count` submissions, and returns all their endpoints.
    async fn complete_send(&self, send: PendingSend, submission_count: usize) -> Vec<usize> {
        self.wait_for_submissions(&send, submission_count).await;
        self.include_transactions([&send]);
        assert!(is_applied(&send.task.await.unwrap()));
        self.list_submissions(&send.transaction)
    }
}

#[tokio::test]
async fn hedges_unanswered_submission() {
    let fixture = Fixture::start_nodes(&[Stall, Honest]).await;
    assert_eq!(fixture.complete_send(fixture.start_send(Some(0)), 1).await, [1]);
}

#[tokio::test]
async fn leaves_lagging_node_before_the_next_block() {
    let fixture = Fixture::start_nodes(&[Lagging, Honest]).await;
    assert_eq!(fixture.complete_send(fixture.start_send(Some(0)), 2).await, [0, 1]);
}

/// The node never answers the poll, so only the other transaction's receipt reveals the block.
#[tokio::test]
async fn fetches_late_receipt_from_another_node() {
    let fixture = Fixture::start_nodes(&[WithheldReceipts, Honest]).await;
    let sends = [fixture.start_send(Some(0)), fixture.start_send(Some(1))];
    for send in &sends {
        fixture.wait_for_submissions(send, 1).await;
    }
    fixture.include_transactions(&sends);
    for send in sends {
        assert!(is_applied(&send.task.await.unwrap()));
    }
}

#[tokio::test]
async fn resends_when_the_node_itself_reports_the_due_block() {
    let block_age = HOUR - 3 * NETWORK_DELAY;
    let fixture = Fixture::start_with_timing(&[DropPending, Honest], HOUR, block_age).await;
    let send = fixture.start_send(Some(0));
    fixture.wait_for_submissions(&send, 1).await;
    fixture.include_transactions([]);
    assert_eq!(fixture.complete_send(send, 2).await, [0, 1]);
}

#[tokio::test]
async fn widens_after_each_of_two_missed_blocks() {
    let fixture = Fixture::start_nodes(&[Honest; 12]).await;
    let send = fixture.start_send(None);
    for submission_count in [1, 3, 6] {
        fixture.wait_for_submissions(&send, submission_count).await;
        fixture.complete_send(fixture.start_send(None), 1).await;
    }
    sleep(3 * NETWORK_DELAY).await;
    let mut endpoint_indices = fixture.complete_send(send, 6).await;
    assert_eq!(endpoint_indices.len(), 6);
    endpoint_indices.sort_unstable();
    endpoint_indices.dedup();
    assert_eq!(endpoint_indices.len(), 6);
}

#[tokio::test]
async fn submits_and_polls_once_on_a_healthy_chain() {
    let fixture = Fixture::start_nodes(&[Honest; 5]).await;
    for _ in 0..3 {
        let send = fixture.start_send(None);
        sleep(NETWORK_DELAY * 3 / 2).await;
        fixture.complete_send(send, 1).await;
    }
    let paths: Vec<_> = fixture.exchanges.lock().iter().map(|value| value.path.clone()).collect();
    assert_eq!(paths, ["/v1/transactions", "/v1/receipts"].repeat(3));
}

/// The pending timeouts are 4.1 s and then 8.2 s.
#[tokio::test]
async fn resends_once_early_in_a_pause() {
    let round_interval = Duration::from_millis(100);
    let fixture = Fixture::start_with_timing(&[Honest; 8], round_interval, Duration::ZERO).await;
    let send = fixture.start_send(None);
    fixture.wait_for_submissions(&send, 3).await;
    sleep(5 * NETWORK_DELAY).await;
    assert_eq!(fixture.complete_send(send, 3).await.len(), 3);
}

#[tokio::test]
async fn respects_retry_after() {
    let fixture = Fixture::start_nodes(&[RetryLater]).await;
    fixture.wait_for_submissions(&fixture.start_send(None), 3).await;
    for pair in fixture.exchanges.lock().windows(2) {
        assert!(pair[1].start_time >= pair[0].end_time + Duration::from_millis(990));
    }
}

/// Without the preference, 90 of 100 random choices would be among three of five nodes with a
/// probability below `10^-10`. With it, each choice is another node with probability 1/320.
#[tokio::test]
async fn prefers_endpoints_that_delivered_receipts() {
    let fixture = Fixture::start_nodes(&[Honest; 5]).await;
    for endpoint_index in 0..3 {
        fixture.complete_send(fixture.start_send(Some(endpoint_index)), 1).await;
    }
    let mut counts = [0; 5];
    for _ in 0..100 {
        let send = fixture.start_send(None);
        fixture.wait_for_submissions(&send, 1).await;
        send.task.abort();
        counts[fixture.list_submissions(&send.transaction)[0]] += 1;
    }
    assert!(counts[3] + counts[4] <= 10 && !counts[..3].contains(&0), "{counts:?}");
}

/// Sends 200 transactions that first fail, and expects `expected_count` of them to be retried.
async fn check_retry_count(is_included: bool, expected_count: usize) {
    let fixture = Fixture::start_nodes(&[Overloaded, WithheldReceipts]).await;
    let chain_id = fixture.client.get_chain_id();
    let sign_transfer = |_| create_signer(1).sign_operation(&chain_id, Height(50), TRANSFER);
    let transactions: Vec<_> = (0..200).map(sign_transfer).collect();
    if is_included {
        fixture.chain.lock().produce_block(&transactions);
    }
    let client = &fixture.client;
    let options = SendOptions { timeout: TEST_TIMEOUT, first_endpoint_index: Some(0) };
    let sends = join_all(transactions.iter().map(|held| client.send_transaction(held, options)));
    let count_retries = || {
        let exchanges = fixture.exchanges.lock();
        let is_retry = |exchange: &&Exchange| {
            *exchange.endpoint == *fixture.endpoints[1] && !exchange.request_body.is_empty()
        };
        exchanges.iter().filter(is_retry).count()
    };
    let wait_for_retries = async {
        while count_retries() < expected_count {
            sleep(Duration::from_millis(5)).await;
        }
        sleep(NETWORK_DELAY / 2).await;
    };
    tokio::select! {
        _ = sends => panic!("found {} retries; expected {expected_count}", count_retries()),
        () = wait_for_retries => assert_eq!(count_retries(), expected_count),
    }
}

#[tokio::test]
async fn limits_retries_whose_receipts_a_node_is_slow_to_serve() {
    check_retry_count(true, 128).await;
}

#[tokio::test]
async fn does_not_limit_retries_that_wait_for_a_block() {
    check_retry_count(false, 200).await;
}
