//! Signs and sends batches, and records their outcomes.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use dervanta_client::{Client, SendOptions, SendOutcome};
use dervanta_crypto::ed25519::SigningKey;
use dervanta_history::replay::Model;
use dervanta_history::{TransactionRecord, TransactionTags};
use dervanta_types::api::MAX_REQUEST_ENTRY_COUNT;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{Height, MAX_EXPIRY_DISTANCE, Operation};
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::{PlayerOptions, RecordLog, Request, Session};

/// Greatest distance from the known height to the expiry, which bounds the wait for an outcome.
pub const EXPIRY_DISTANCE: u64 = MAX_EXPIRY_DISTANCE - 10;
/// Time from a closing purchase to its draw's close.
const CLOSING_LEAD_MS: Range<u64> = 10_000..15_000;
/// Longer than any run: [`Sender::drain_batches`] decides when a batch is abandoned.
const SEND_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 60 * 60);

/// The sender of the setup or of the load.
pub struct Sender<'a> {
    session: &'a Session,
    client: &'a Client,
    players: PlayerOptions,
    /// One reading of both clocks. Send times derive from it, so they never decrease.
    clock_origin: (Instant, u64),
    records: Arc<RecordLog>,
    batches: JoinSet<()>,
}

impl<'a> Sender<'a> {
    /// Returns a sender that appends to `records`, and whose clock starts now.
    pub(super) fn new(
        session: &'a Session,
        client: &'a Client,
        players: PlayerOptions,
        records: Arc<RecordLog>,
    ) -> Self {
        let clock_origin = (Instant::now(), get_unix_time_ms());
        Self { session, client, players, clock_origin, records, batches: JoinSet::new() }
    }

    /// Returns the time from which send times are rounded to milliseconds.
    pub(super) fn get_start_time(&self) -> Instant {
        self.clock_origin.0
    }

    pub(super) fn has_new_players(&self) -> bool {
        self.players.new_players
    }

    /// Returns the number of batches that still lack an outcome.
    pub(super) fn count_pending_batches(&mut self) -> usize {
        while self.batches.try_join_next().is_some() {}
        self.batches.len()
    }

    /// Sends `requests` in the background, none before its scheduled send time. The keyring must
    /// hold the key of every sender.
    pub(super) fn send_requests(&mut self, requests: Vec<(Instant, Request)>) {
        let batch_length = self.players.batch_length.map_or(usize::MAX, usize::from);
        let batch_length = batch_length.min(MAX_REQUEST_ENTRY_COUNT);
        let mut requests = requests.into_iter();
        while requests.len() > 0 {
            self.send_batch(requests.by_ref().take(batch_length).collect());
        }
    }

    /// Waits up to `timeout` for outcomes, and abandons the batches that still lack one.
    pub async fn drain_batches(mut self, timeout: Duration) {
        let join_all = async { while self.batches.join_next().await.is_some() {} };
        let _ = tokio::time::timeout(timeout, join_all).await;
        self.batches.shutdown().await;
    }

    fn send_batch(&mut self, requests: Vec<(Instant, Request)>) {
        let Session { history, keyring, manifest, .. } = self.session;
        let (model, chain_id) = (history.read_model(), manifest.chain_id);
        let mut quote = self.session.create_quote(&model);
        quote.height = quote.height.max(self.client.get_highest_height());
        let expiry = quote.get_default_expiry().min(Height(quote.height.0 + EXPIRY_DISTANCE));
        let (origin, origin_ms) = self.clock_origin;
        let (mut new_records, mut scheduled_times, mut bodies) = (vec![], vec![], vec![]);
        for (scheduled_time, Request { sender, operation }) in requests {
            let body = quote.create_body(sender, expiry, operation);
            let scheduled_ms = origin_ms + (scheduled_time - origin).as_millis() as u64;
            let tags = TransactionTags {
                is_closing_purchase: is_closing_purchase(&model, &body.operation, scheduled_ms),
                is_tracked: self.players.tracked_sender == Some(sender),
            };
            new_records.push(TransactionRecord {
                id: body.compute_id(&chain_id),
                scheduled_ms,
                send_lag: Duration::ZERO,
                outcome: SendOutcome::Unknown,
                latency: None,
                tags,
            });
            let seed = keyring.find_seed(&model, sender).expect("the keyring has the sender");
            scheduled_times.push(scheduled_time);
            bodies.push((body, seed));
        }
        let first_index = self.records.append_records(new_records);

        let (client, records) = (self.client.clone(), self.records.clone());
        let is_new_player = self.players.new_players;
        self.batches.spawn(async move {
            if let Some(&time) = scheduled_times.last().filter(|&&time| time > Instant::now()) {
                tokio::time::sleep_until(time).await;
            }
            let client = if is_new_player { client.reset_endpoints() } else { client };
            let transactions: Vec<_> = (bodies.into_iter())
                .map(|(body, seed)| body.sign(&chain_id, &SigningKey::from_seed(&seed)))
                .collect();
            records.set_send_lags(first_index, scheduled_times.iter().map(Instant::elapsed));
            let record_outcome = |index: usize, outcome| {
                records.set_outcome(first_index + index, outcome, scheduled_times[index].elapsed());
            };
            let options = SendOptions { timeout: SEND_TIMEOUT, first_endpoint_index: None };
            client.send_transactions(&transactions, options, record_outcome).await;
        });
    }
}

fn is_closing_purchase(model: &Model, operation: &Operation, scheduled_ms: u64) -> bool {
    let Operation::BuyTickets { draw, .. } = operation else { return false };
    (model.draws.get_record(draw.to_index())).is_some_and(|draw| {
        CLOSING_LEAD_MS.contains(&draw.terms.close_time_ms.saturating_sub(scheduled_ms))
    })
}
