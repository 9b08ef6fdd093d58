//! When a transaction goes to further nodes. The tests produce each block, and a round and a
//! request timeout last an hour, so only the rule under test can cause a resend.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use dervanta_client::*;
use dervanta_types::api::{EncodedTransaction, ReceiptsRequest};
use dervanta_types::*;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

use crate::mock::Fault::*;
use crate::mock::*;
use crate::send::{TRANSFER, is_applied, send_all, sign_transfers};

const HOUR: Duration = Duration::from_secs(3600);
const NETWORK_DELAY: Duration = Duration::from_millis(200);
const TEST_TIMEOUT: Duration = Duration::from_secs(25);

struct Fixture {
    chain: SharedChain,
    client: Client,
    endpoints: Vec<String>,
    exchanges: Arc<Mutex<Vec<Exchange>>>,
    /// Whether [`Self::start_send`] uses [`send_alone`].
    is_exclusive: bool,
}

struct PendingSend {
    transaction: Transaction,
    task: JoinHandle<SendOutcome>,
}

/// Sends `transaction` in a chunk of its own, however many other sends run.
async fn send_alone(
    client: &Client,
    transaction: &Transaction,
    options: SendOptions,
) -> SendOutcome {
    let mut result = None;
    let record_outcome = |event| {
        if let SendEvent::Resolved { outcome, .. } = event {
            result = Some(outcome);
        }
    };
    client.send_with_events(std::slice::from_ref(transaction), options, record_outcome).await;
    result.unwrap()
}

impl Fixture {
    async fn start_nodes(faults: &[Fault]) -> Self {
        Self::start_with_timing(faults, HOUR, NETWORK_DELAY).await
    }

    /// The client has verified height 3, unless a node fails reads.
    async fn start_with_timing(
        faults: &[Fault],
        round_interval: Duration,
        network_delay: Duration,
    ) -> Self {
        let mut chain = create_chain_with_delay(
            round_interval.as_millis() as u64,
            network_delay.as_millis() as u64,
        );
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
        if !faults
            .iter()
            .any(|fault| matches!(fault, Stall | RetryLater | ProxyDelay | ProxyDate | Overloaded))
        {
            client.get_state().await.unwrap();
        }
        exchanges.lock().clear();
        Self { chain, client, endpoints, exchanges, is_exclusive: false }
    }

    fn start_send(&self, first_endpoint_index: Option<usize>) -> PendingSend {
        self.start_send_with_expiry(first_endpoint_index, Height(50))
    }

    fn start_send_with_expiry(
        &self,
        first_endpoint_index: Option<usize>,
        expiry: Height,
    ) -> PendingSend {
        let transaction =
            create_signer(1).sign_operation(&self.client.get_chain_id(), expiry, TRANSFER);
        let (client, copy) = (self.client.clone(), transaction.clone());
        let options = SendOptions { timeout: TEST_TIMEOUT, first_endpoint_index };
        let is_exclusive = self.is_exclusive;
        let task = tokio::spawn(async move {
            if is_exclusive {
                send_alone(&client, &copy, options).await
            } else {
                client.send_transaction(&copy, options).await
            }
        });
        PendingSend { transaction, task }
    }

    /// Returns the index of each endpoint that has answered a submission of `transaction`.
    fn list_submissions(&self, transaction: &Transaction) -> Vec<usize> {
        let text = serde_json::to_string(&EncodedTransaction::from(transaction)).unwrap();
        let is_submission = |exchange: &&Exchange| {
            str::from_utf8(&exchange.request_body).is_ok_and(|body| body.contains(&text))
        };
        (self.exchanges.lock().iter().filter(is_submission))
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

/// The first five nodes of a send are all silent with probability 3/7.
#[tokio::test]
async fn submits_to_eight_nodes_while_none_answers() {
    for is_exclusive in [false, true] {
        let mut fixture = Fixture::start_nodes(&[Honest]).await;
        fixture.is_exclusive = is_exclusive;
        fixture.endpoints.extend(create_config(&fixture.chain, &[Stall; 7]).await.endpoints);
        fixture.client = fixture.client.with_endpoints(fixture.endpoints.clone()).unwrap();
        for send in Vec::from_iter((0..20).map(|_| fixture.start_send(Some(1)))) {
            assert_eq!(fixture.complete_send(send, 1).await, [0]);
        }
    }
}

#[tokio::test]
async fn starts_at_the_node_of_the_last_read() {
    let fixture = Fixture::start_with_timing(&[Honest; 12], HOUR, HOUR).await;
    for _ in 0..5 {
        fixture.client.get_state().await.unwrap();
        let read_endpoint = fixture.exchanges.lock().last().unwrap().endpoint.clone();
        let endpoint_indices = fixture.complete_send(fixture.start_send(None), 1).await;
        assert_eq!(fixture.endpoints[endpoint_indices[0]], *read_endpoint);
    }
}

/// Puts the first `near_count` nodes into one region. The only node of the other region is down,
/// and the remaining nodes state no region.
async fn start_regions(near_fault: Fault, near_count: usize, network_delay: Duration) -> Fixture {
    let faults = [vec![near_fault; near_count], vec![Dead], vec![Honest; 6]].concat();
    let mut fixture = Fixture::start_with_timing(&faults, network_delay, network_delay).await;
    let mut urls = fixture.endpoints.clone();
    urls[..near_count].iter_mut().for_each(|url| *url += "#region=3");
    urls[near_count] += "/#region=0";
    fixture.client = fixture.client.with_endpoints(urls).unwrap();
    fixture
}

#[tokio::test]
async fn submits_to_five_nodes_of_the_nearest_region_at_once() {
    let fixture = start_regions(Honest, 7, HOUR).await;
    for _ in 0..3 {
        let indices = BTreeSet::from_iter(fixture.complete_send(fixture.start_send(None), 5).await);
        assert_eq!([indices.len(), indices.range(..7).count()], [5, 5]);
    }
}

#[tokio::test]
async fn leaves_a_nearest_region_that_censors() {
    let fixture = start_regions(DropPending, 5, NETWORK_DELAY).await;
    let indices = fixture.complete_send(fixture.start_send(None), 8).await;
    assert!(indices.iter().any(|&index| index > 5), "{indices:?}");
}

#[test]
fn accepts_only_a_region_as_the_fragment_of_an_endpoint() {
    let find_error =
        |fragment| EndpointUrl::parse_text(&format!("http://node.invalid/#{fragment}")).err();
    assert_eq!(["region=0", "region=15"].map(find_error), [None, None]);
    for fragment in ["", "region=", "region=16", "region=+1", "zone=1"] {
        assert_eq!(find_error(fragment), Some(EndpointError::InvalidRegion));
    }
}

#[tokio::test]
async fn leaves_lagging_node_at_once() {
    let fixture = Fixture::start_with_timing(&[Lagging, Honest], HOUR, HOUR).await;
    assert_eq!(fixture.complete_send(fixture.start_send(Some(0)), 2).await, [0, 1]);
}

#[tokio::test]
async fn leaves_a_node_whose_poll_lags_at_once() {
    let fixture = Fixture::start_with_timing(&[CutOff, Honest], HOUR, HOUR).await;
    assert_eq!(fixture.complete_send(fixture.start_send(Some(0)), 2).await, [0, 1]);
}

#[tokio::test]
async fn reaches_the_next_block_and_its_receipt_with_one_correct_node_of_five() {
    for fault in [DropPending, WithheldReceipts] {
        let fixture = Fixture::start_nodes(&[fault, fault, fault, fault, Honest]).await;
        assert_eq!(fixture.complete_send(fixture.start_send(Some(0)), 5).await.len(), 5);
    }
}

/// The sends need more redundant attempts than the client has permits.
#[tokio::test]
async fn gives_each_of_many_concurrent_sends_to_five_nodes() {
    for is_exclusive in [false, true] {
        let mut fixture =
            Fixture::start_nodes(&[DropPending, DropPending, DropPending, DropPending, Honest])
                .await;
        fixture.is_exclusive = is_exclusive;
        let sends: Vec<_> = (0..120).map(|_| fixture.start_send(Some(0))).collect();
        for send in &sends {
            fixture.wait_for_submissions(send, 5).await;
        }
        fixture.include_transactions(&sends);
        for send in sends {
            assert!(is_applied(&send.task.await.unwrap()));
            assert_eq!(fixture.list_submissions(&send.transaction).len(), 5);
        }
    }
}

#[tokio::test]
async fn sends_that_share_a_chunk_reach_the_correct_node_of_five() {
    let fixture =
        Fixture::start_nodes(&[DropPending, DropPending, DropPending, DropPending, Honest]).await;
    let transactions = sign_transfers(&fixture.client, 1, 50, 250);
    let sends = transactions.chunks(1).map(|chunk| send_all(&fixture.client, chunk, TEST_TIMEOUT));
    let produce_block = async {
        while fixture.chain.lock().pending.len() < transactions.len() {
            sleep(Duration::from_millis(5)).await;
        }
        fixture.chain.lock().produce_block(&transactions);
    };
    let (outcomes, _) = tokio::join!(join_all(sends), timeout(TEST_TIMEOUT, produce_block));
    assert!(outcomes.iter().flatten().all(is_applied));
}

#[tokio::test]
async fn gets_every_receipt_of_a_large_chunk_from_a_standby_node() {
    let fixture = Fixture::start_nodes(&[WithheldReceipts, Honest]).await;
    let transactions = sign_transfers(&fixture.client, 1, 50, 100);
    let produce_block = async {
        while fixture.exchanges.lock().len() < 2 {
            sleep(Duration::from_millis(5)).await;
        }
        fixture.chain.lock().produce_block(&transactions);
    };
    let (outcomes, ()) =
        tokio::join!(send_all(&fixture.client, &transactions, TEST_TIMEOUT), produce_block);
    assert!(outcomes.iter().all(is_applied));
    let count_queries = |exchange: &Exchange| {
        serde_json::from_slice::<ReceiptsRequest>(&exchange.request_body).unwrap().queries.len()
    };
    assert_eq!(
        fixture.exchanges.lock()[2..].iter().map(count_queries).collect::<Vec<_>>(),
        [8, 92]
    );
}

#[tokio::test]
async fn uses_five_distinct_nodes_until_the_pending_timeout() {
    let fixture = Fixture::start_with_timing(&[Honest; 12], 2 * NETWORK_DELAY, NETWORK_DELAY).await;
    let timeout_time = SystemTime::now() + 6 * NETWORK_DELAY;
    let endpoint_indices = fixture.complete_send(fixture.start_send(None), 6).await;
    assert_eq!(BTreeSet::from_iter(&endpoint_indices[..5]).len(), 5);
    let is_early_submission = |exchange: &&Exchange| {
        exchange.path == "/v1/transactions" && exchange.start_time < timeout_time
    };
    assert!(fixture.exchanges.lock().iter().filter(is_early_submission).count() <= 5);
}

#[tokio::test]
async fn replaces_a_node_after_the_pending_timeout() {
    let fixture = Fixture::start_with_timing(&[Honest; 12], NETWORK_DELAY, NETWORK_DELAY).await;
    let endpoint_indices = fixture.complete_send(fixture.start_send(None), 6).await;
    assert_eq!(BTreeSet::from_iter(&endpoint_indices[..6]).len(), 6);
}

/// The client has not verified the block that the node lacks, so only time reveals the lag.
#[tokio::test]
async fn repeats_a_refused_submission_after_the_node_could_catch_up() {
    let fixture = Fixture::start_with_timing(&[Honest], HOUR, HOUR).await;
    let send = fixture.start_send_with_expiry(None, Height(4 + MAX_EXPIRY_DISTANCE));
    fixture.wait_for_submissions(&send, 1).await;
    assert_eq!(fixture.exchanges.lock()[0].status, Ok(400));
    fixture.include_transactions([]);
    while fixture.chain.lock().pending.is_empty() {
        assert!(!send.task.is_finished());
        sleep(Duration::from_millis(5)).await;
    }
    fixture.complete_send(send, 2).await;
}

#[tokio::test]
async fn respects_retry_after_from_a_node_or_a_proxy() {
    let check_fault = async |fault| {
        let fixture = Fixture::start_nodes(&[fault]).await;
        fixture.wait_for_submissions(&fixture.start_send(None), 3).await;
        for pair in fixture.exchanges.lock().windows(2) {
            assert!(
                pair[1].start_time >= pair[0].end_time + Duration::from_millis(990),
                "{fault:?}"
            );
        }
    };
    join_all([RetryLater, ProxyDelay, ProxyDate].map(check_fault)).await;
}

#[tokio::test]
async fn backs_off_after_five_nodes_have_reported_an_overload() {
    let fixture = Fixture::start_with_timing(&[Overloaded; 12], HOUR, HOUR).await;
    fixture.wait_for_submissions(&fixture.start_send(None), 7).await;
    for pair in fixture.exchanges.lock()[4..].windows(2) {
        assert!(pair[1].start_time >= pair[0].end_time + Duration::from_millis(490));
    }
}

/// Four hedges are refused, and each pending timeout then adds one. The second ends after 15 delays.
#[tokio::test]
async fn keeps_its_node_and_replaces_no_hedge_in_an_overload() {
    let faults = [[Honest].as_slice(), &[Overloaded; 11]].concat();
    let fixture = Fixture::start_with_timing(&faults, NETWORK_DELAY, NETWORK_DELAY).await;
    let timeout_time = SystemTime::now() + 15 * NETWORK_DELAY;
    let endpoint_indices = fixture.complete_send(fixture.start_send(Some(0)), 7).await;
    assert_eq!(endpoint_indices.iter().filter(|&&index| index == 0).count(), 1);
    let is_early_submission = |exchange: &&Exchange| {
        exchange.path == "/v1/transactions" && exchange.start_time < timeout_time
    };
    assert!(fixture.exchanges.lock().iter().filter(is_early_submission).count() <= 6);
}

/// Sends 200 transactions that first fail, and expects `expected_count` of them to be retried.
async fn check_retry_count(is_included: bool, expected_count: usize) {
    let fixture = Fixture::start_with_timing(&[Overloaded, WithheldReceipts], HOUR, HOUR).await;
    let transactions = sign_transfers(&fixture.client, 1, 50, 200);
    if is_included {
        fixture.chain.lock().produce_block(&transactions);
    }
    let client = &fixture.client;
    let options = SendOptions { timeout: TEST_TIMEOUT, first_endpoint_index: Some(0) };
    let sends = join_all(transactions.iter().map(|held| send_alone(client, held, options)));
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
        while fixture.exchanges.lock().len() < transactions.len() + expected_count {
            sleep(Duration::from_millis(5)).await;
        }
        // This send fails after all others and has its own budget, so its retry is due last.
        let (client, transaction) =
            (client.clone().reset_endpoints(), sign_transfers(client, 1, 50, 1).remove(0));
        let copy = transaction.clone();
        let task = tokio::spawn(async move { client.send_transaction(&copy, options).await });
        fixture.wait_for_submissions(&PendingSend { transaction, task }, 2).await;
    };
    tokio::select! {
        _ = sends => panic!("found {} retries; expected {expected_count}", count_retries()),
        () = wait_for_retries => assert_eq!(count_retries(), expected_count + 1),
    }
}

#[tokio::test]
async fn limits_retries_whose_receipts_a_node_is_slow_to_serve() {
    check_retry_count(true, 128).await;
}

/// Sends that share their chunks need fewer permits than the limit, so none waits.
#[tokio::test]
async fn retries_every_concurrent_send_within_the_limit() {
    let fixture = Fixture::start_with_timing(&[Overloaded, WithheldReceipts], HOUR, HOUR).await;
    let sends = Vec::from_iter((0..200).map(|_| fixture.start_send(Some(0))));
    // A chunk that starts after the first failure skips the overloaded node.
    let wait_for_second_node = async {
        for send in &sends {
            while !fixture.list_submissions(&send.transaction).contains(&1) {
                sleep(Duration::from_millis(5)).await;
            }
        }
    };
    timeout(TEST_TIMEOUT, wait_for_second_node).await.expect("expected more submissions");
    let is_retry = |exchange: &&Exchange| {
        *exchange.endpoint == *fixture.endpoints[1] && exchange.path.starts_with("/v1/transactions")
    };
    assert!(fixture.exchanges.lock().iter().filter(is_retry).count() <= 128);
}

#[tokio::test]
async fn repeats_a_refused_transaction_while_its_chunk_polls_every_node() {
    let fixture = Fixture::start_with_timing(&[Honest], HOUR, HOUR).await;
    let chain_id = fixture.client.get_chain_id();
    let transactions = [1, 1_000_000].map(|account| {
        let key = dervanta_crypto::ed25519::SigningKey::from_seed(&[1; 32]);
        Signer::new(AccountId(account), key).sign_operation(&chain_id, Height(50), TRANSFER)
    });
    let (client, transaction) = (fixture.client.clone(), transactions[1].clone());
    let task = tokio::spawn(async move { send_all(&client, &transactions, HOUR).await.remove(1) });
    fixture.wait_for_submissions(&PendingSend { transaction, task }, 3).await;
    assert_eq!(fixture.chain.lock().pending.len(), 1);
}

#[tokio::test]
async fn does_not_limit_retries_that_wait_for_a_block() {
    check_retry_count(false, 200).await;
}

/// The first node fails, so the second gets a retry, and keeps its permit with a false claim.
#[tokio::test]
async fn avoids_a_node_that_holds_a_retry_permit() {
    let check_fault = async |fault| {
        let fixture = Fixture::start_nodes(&[Overloaded, fault]).await;
        let held_send = fixture.start_send(Some(0));
        fixture.wait_for_submissions(&held_send, 2).await;
        // A send starts at the requested node unless that is avoided, and is cancelled at once.
        let wait_for_avoidance = async {
            loop {
                let send = fixture.start_send(Some(1));
                fixture.wait_for_submissions(&send, 1).await;
                send.task.abort();
                if fixture.list_submissions(&send.transaction)[0] == 0 {
                    break;
                }
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(TEST_TIMEOUT / 2, wait_for_avoidance).await.expect("the node is not avoided");
    };
    join_all([FalseOutcome, WithheldOutcome].map(check_fault)).await;
}
