//! Signs and sends batches, and records their outcomes.

use std::sync::Arc;
use std::time::Duration;

use dervanta_client::{Client, SendOptions, SendOutcome};
use dervanta_crypto::ed25519::SigningKey;
use dervanta_types::api::MAX_REQUEST_ENTRY_COUNT;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{ChainId, Height, MAX_EXPIRY_DISTANCE, TransactionBody};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::{Keyring, Request};
use crate::history::{History, TransactionRecord};

/// Distance from the known height to the expiry. A node that lags by the remainder still accepts it.
const EXPIRY_DISTANCE: u64 = MAX_EXPIRY_DISTANCE - 10;
/// Longer than any run: [`Sender::drain_batches`] decides when a batch is abandoned.
const SEND_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 60 * 60);

/// The records of one phase, in order of scheduled send time.
pub(super) type SharedRecords = Arc<Mutex<Vec<TransactionRecord>>>;

pub(super) struct Sender {
    client: Client,
    chain_id: ChainId,
    node_count: usize,
    history: Arc<History>,
    keyring: Arc<Keyring>,
    /// Starts at random and not from the seed, so that a repeated seed or trace gives new IDs.
    next_salt: u32,
    /// One reading of both clocks. Send times derive from it, so they never decrease.
    clock_origin: (Instant, u64),
    records: SharedRecords,
    batches: JoinSet<()>,
}

impl Sender {
    pub fn new(
        client: Client,
        chain_id: ChainId,
        node_count: usize,
        history: Arc<History>,
        keyring: Arc<Keyring>,
    ) -> Self {
        let (next_salt, records, batches) = (rand::random(), Arc::default(), JoinSet::new());
        let clock_origin = (Instant::now(), get_unix_time_ms());
        Self {
            client,
            chain_id,
            node_count,
            history,
            keyring,
            next_salt,
            clock_origin,
            records,
            batches,
        }
    }

    /// Returns the current time, from which the following send times are rounded to milliseconds.
    pub fn restart_clock(&mut self) -> Instant {
        self.clock_origin = (Instant::now(), get_unix_time_ms());
        self.clock_origin.0
    }

    pub fn get_records(&self) -> SharedRecords {
        self.records.clone()
    }

    /// Returns the number of batches that still lack an outcome.
    pub fn count_pending_batches(&mut self) -> usize {
        while self.batches.try_join_next().is_some() {}
        self.batches.len()
    }

    /// Sends `requests`, each with its scheduled send time, without waiting. The keyring must hold
    /// the key of every sender.
    pub fn send_requests(&mut self, mut requests: Vec<(Instant, Request)>) {
        while !requests.is_empty() {
            let remainder = requests.split_off(requests.len().min(MAX_REQUEST_ENTRY_COUNT));
            self.send_batch(std::mem::replace(&mut requests, remainder));
        }
    }

    /// Waits up to `timeout` for outcomes, and returns the records since the previous call.
    pub async fn drain_batches(&mut self, timeout: Duration) -> Vec<TransactionRecord> {
        let join_all = async { while self.batches.join_next().await.is_some() {} };
        let _ = tokio::time::timeout(timeout, join_all).await;
        self.batches.shutdown().await;
        std::mem::take(&mut self.records.lock())
    }

    fn send_batch(&mut self, requests: Vec<(Instant, Request)>) {
        let model = self.history.read_model();
        let height = model.get_height().max(self.client.get_highest_height());
        let expiry = Height(height.0 + EXPIRY_DISTANCE);
        let (origin, origin_ms) = self.clock_origin;
        let mut records = self.records.lock();
        let first_index = records.len();
        let (mut scheduled_times, mut bodies) = (Vec::new(), Vec::new());
        for (scheduled_time, Request { sender, operation }) in requests {
            self.next_salt = self.next_salt.wrapping_add(1);
            let body = TransactionBody { sender, expiry, salt: self.next_salt, operation };
            records.push(TransactionRecord {
                id: body.compute_id(&self.chain_id),
                scheduled_ms: origin_ms + (scheduled_time - origin).as_millis() as u64,
                outcome: SendOutcome::Unknown,
                latency: None,
            });
            let seed = self.keyring.find_seed(&model, sender).expect("the keyring has the sender");
            scheduled_times.push(scheduled_time);
            bodies.push((body, seed));
        }

        let (client, chain_id, records) =
            (self.client.clone(), self.chain_id, self.records.clone());
        let first_endpoint_index = Some(rand::random_range(0..self.node_count));
        self.batches.spawn(async move {
            let transactions: Vec<_> = (bodies.into_iter())
                .map(|(body, seed)| body.sign(&chain_id, &SigningKey::from_seed(&seed)))
                .collect();
            let record_outcome = |index: usize, outcome: SendOutcome| {
                let has_receipt = matches!(outcome, SendOutcome::Final { .. });
                let latency = has_receipt.then(|| scheduled_times[index].elapsed());
                let record = &mut records.lock()[first_index + index];
                (record.outcome, record.latency) = (outcome, latency);
            };
            let options = SendOptions { timeout: SEND_TIMEOUT, first_endpoint_index };
            client.send_transactions(&transactions, options, record_outcome).await;
        });
    }
}
