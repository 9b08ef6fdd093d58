//! Submission of transactions, and the wait for their proven outcomes.
//!
//! Each attempt submits the same bytes to one node and long-polls that node. A transaction ID
//! executes at most once, so failover is always safe.

use std::time::Duration;

use dervanta_types::api::*;
use dervanta_types::*;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use crate::VerificationError::{self, MissingField};
use crate::admission::{Admission, submit_batch};
use crate::read::check_entry_count;
use crate::{Client, NodeError, VerifiedState};

/// Maximum number of transactions in one request. At [`MAX_TRANSACTION_BYTES`] each, their hex
/// encoding takes 1 MiB.
const MAX_CHUNK_LENGTH: usize = 128;
/// Minimum time between polls that bring no outcome, in case a node ignores `wait_ms`.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Settings of one [`Client::send_transactions`] call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SendOptions {
    /// Time after which the remaining transactions get [`SendOutcome::Unknown`].
    pub timeout: Duration,
    /// Endpoint to try first, unless it failed recently. `None` selects one at random.
    pub first_endpoint_index: Option<usize>,
}

/// What became of a transaction.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum SendOutcome {
    /// Proven: a final block includes the transaction.
    Final {
        /// Height of that block.
        height: Height,
        /// Content of the receipt.
        outcome: Outcome,
    },
    /// Proven: the transaction was never included and no longer can be. It is safe to sign again.
    Expired,
    /// The transaction is malformed, or enough nodes refused it and none may have accepted it.
    Refused(ApiError),
    /// The timeout elapsed. The transaction may still execute: send it again, and do not sign again.
    Unknown,
}

/// A transaction without an outcome.
struct Unresolved<'a> {
    index: usize,
    id: TransactionId,
    transaction: &'a Transaction,
    /// Once set, the transaction is never reported as refused.
    is_possibly_accepted: bool,
    /// Distinct endpoints that refused the transaction.
    refusing_endpoints: Vec<usize>,
    /// Whether the current node holds the transaction.
    is_polled: bool,
}

/// Transactions that share their requests.
struct Chunk<'a, F> {
    client: &'a Client,
    entries: Vec<Unresolved<'a>>,
    on_outcome: &'a Mutex<F>,
}

impl Client {
    /// Sends `transaction` and returns its outcome; see [`Self::send_transactions`].
    pub async fn send_transaction(
        &self,
        transaction: &Transaction,
        options: SendOptions,
    ) -> SendOutcome {
        let mut result = SendOutcome::Unknown;
        let transactions = std::slice::from_ref(transaction);
        self.send_transactions(transactions, options, |_, outcome| result = outcome).await;
        result
    }

    /// Sends `transactions` until each has an outcome or `options.timeout` elapses.
    ///
    /// Calls `on_outcome` exactly once for each index, as soon as the outcome is known.
    pub async fn send_transactions(
        &self,
        transactions: &[Transaction],
        options: SendOptions,
        mut on_outcome: impl FnMut(usize, SendOutcome),
    ) {
        let mut entries = Vec::with_capacity(transactions.len());
        for (index, transaction) in transactions.iter().enumerate() {
            match self.resolve_locally(&transaction.body) {
                Some(outcome) => on_outcome(index, outcome),
                None => entries.push(Unresolved {
                    index,
                    id: transaction.body.compute_id(&self.config.chain_id),
                    transaction,
                    is_possibly_accepted: false,
                    refusing_endpoints: Vec::new(),
                    is_polled: false,
                }),
            }
        }
        let on_outcome = Mutex::new(on_outcome);
        let mut chunks = Vec::new();
        let mut entries = entries.into_iter();
        while entries.len() > 0 {
            let entries = entries.by_ref().take(MAX_CHUNK_LENGTH).collect();
            chunks.push(Chunk { client: self, entries, on_outcome: &on_outcome }.send(options));
        }
        join_all(chunks).await;
    }

    /// Returns the outcome of a transaction that no block can include.
    fn resolve_locally(&self, body: &TransactionBody) -> Option<SendOutcome> {
        if let Err(error) = body.operation.check_form() {
            return Some(SendOutcome::Refused(ApiError {
                code: ErrorCode::MalformedTransaction,
                message: error.to_string(),
                height: self.get_highest_height(),
            }));
        }
        // Genesis holds no transactions, and has no history entry to prove that.
        (body.expiry == Height(0)).then_some(SendOutcome::Expired)
    }

    /// Returns the time for which a node may leave a transaction pending: the wait for the next
    /// block, and the delays of forwarding, finalization and certification. It allows for no missed
    /// block, since a needless failover costs one request and a late one costs a round.
    fn get_failover_timeout(&self) -> Duration {
        let network_delay = Duration::from_millis(self.get_genesis().parameters.network_delay_ms);
        self.get_round_interval().saturating_add(network_delay.saturating_mul(4))
    }
}

impl<F: FnMut(usize, SendOutcome)> Chunk<'_, F> {
    async fn send(mut self, options: SendOptions) {
        if timeout(options.timeout, self.resolve_entries(options)).await.is_err() {
            for entry in &self.entries {
                (self.on_outcome.lock())(entry.index, SendOutcome::Unknown);
            }
        }
    }

    async fn resolve_entries(&mut self, options: SendOptions) {
        let endpoints = &self.client.endpoints;
        let mut rotation = endpoints.start_rotation(options.first_endpoint_index);
        while !self.entries.is_empty() {
            let endpoint_index = rotation.select_endpoint().await;
            self.submit_entries(endpoint_index).await;
            if let Err(error) = self.poll_entries(endpoint_index).await {
                endpoints.record_failure(endpoint_index, &error);
            }
        }
    }

    async fn submit_entries(&mut self, endpoint_index: usize) {
        let endpoints = &self.client.endpoints;
        let transactions = self.entries.iter().map(|entry| entry.transaction.into()).collect();
        let admissions = submit_batch(endpoints.get_node(endpoint_index), transactions).await;
        let mut admissions = admissions.into_iter();
        let mut failure = None;
        self.entries.retain_mut(|entry| {
            let admission = admissions.next().expect("each transaction has one admission");
            entry.is_possibly_accepted |= admission.is_possibly_accepted();
            entry.is_polled = matches!(admission, Admission::Accepted);
            match admission {
                Admission::Accepted => {}
                Admission::Failed(error) => failure = Some(error),
                Admission::Refused(_) if entry.is_possibly_accepted => {}
                Admission::Refused(error) => {
                    if !entry.refusing_endpoints.contains(&endpoint_index) {
                        entry.refusing_endpoints.push(endpoint_index);
                    }
                    if entry.refusing_endpoints.len() >= endpoints.get_confirmation_count() {
                        (self.on_outcome.lock())(entry.index, SendOutcome::Refused(error));
                        return false;
                    }
                }
            }
            true
        });
        if let Some(error) = failure {
            endpoints.record_failure(endpoint_index, &error);
        }
    }

    /// Long-polls one node until it has answered for every transaction that it holds.
    async fn poll_entries(&mut self, endpoint_index: usize) -> Result<(), NodeError> {
        let node = self.client.endpoints.get_node(endpoint_index);
        let deadline = Instant::now() + self.client.get_failover_timeout();
        loop {
            let queries: Vec<_> = (self.entries.iter().filter(|entry| entry.is_polled))
                .map(|entry| ReceiptQuery {
                    id: entry.id,
                    expiry: Some(entry.transaction.body.expiry),
                })
                .collect();
            let (query_count, start_time) = (queries.len(), Instant::now());
            if query_count == 0 {
                return Ok(());
            }
            if start_time >= deadline {
                return Err(NodeError::StillPending(query_count));
            }
            let wait_ms = ((deadline - start_time).as_millis() as u64 + 1).min(MAX_WAIT_MS);
            let response = node.get_receipts(&ReceiptsRequest { queries, wait_ms }).await?;
            check_entry_count(query_count, response.results.len())?;
            let entry_count = self.entries.len();
            // An outcome never changes, so the state need not be current.
            let state = match &response.state {
                Some(state) => Some(self.client.accept_state(node, state).await?),
                None => None,
            };
            self.apply_receipts(&response, state)?;
            if self.entries.len() < entry_count {
                self.client.endpoints.record_success(endpoint_index);
            } else {
                sleep_until(start_time + MIN_POLL_INTERVAL).await;
            }
        }
    }

    /// Reports each proven outcome in `response`, which has one result for each polled entry.
    fn apply_receipts(
        &mut self,
        response: &ReceiptsResponse,
        state: Option<VerifiedState>,
    ) -> Result<(), VerificationError> {
        let client = self.client;
        let mut results = response.results.iter();
        let mut verdict = Ok(());
        self.entries.retain_mut(|entry| {
            let Some(result) = entry.is_polled.then(|| results.next()).flatten() else {
                return true;
            };
            match verify_result(client, state.as_ref(), entry, result) {
                Ok(None) => entry.is_polled = result.status == TransactionStatus::Pending,
                Ok(Some(outcome)) => {
                    if matches!(outcome, SendOutcome::Final { .. }) {
                        let error = NodeError::FalseRefusal(entry.id);
                        for &endpoint_index in &entry.refusing_endpoints {
                            client.endpoints.record_failure(endpoint_index, &error);
                        }
                    }
                    (self.on_outcome.lock())(entry.index, outcome);
                    return false;
                }
                Err(error) => verdict = Err(error),
            }
            true
        });
        verdict
    }
}

/// Returns the outcome that `result` proves for `entry`, or `None` if it claims none.
fn verify_result(
    client: &Client,
    state: Option<&VerifiedState>,
    entry: &Unresolved<'_>,
    result: &ReceiptResult,
) -> Result<Option<SendOutcome>, VerificationError> {
    let state = state.ok_or(MissingField("state"));
    match result.status {
        TransactionStatus::Applied | TransactionStatus::Failed => {
            let proof = result.receipt_proof.as_ref().ok_or(MissingField("receipt_proof"))?;
            let (height, outcome) = client.verifier.verify_receipt(state?, &entry.id, proof)?;
            Ok(Some(SendOutcome::Final { height, outcome }))
        }
        TransactionStatus::Expired => {
            let proof = result.expiry_proof.as_ref().ok_or(MissingField("expiry_proof"))?;
            let expiry = entry.transaction.body.expiry;
            client.verifier.verify_expiry(state?, &entry.id, expiry, proof)?;
            Ok(Some(SendOutcome::Expired))
        }
        TransactionStatus::Pending | TransactionStatus::Unknown | TransactionStatus::Refused => {
            Ok(None)
        }
    }
}
