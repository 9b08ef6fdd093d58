//! Signs and sends batches, and records their outcomes.

use std::sync::Arc;
use std::time::Duration;

use dervanta_client::{Client, Quote, SendEvent, SendOptions, SendOutcome};
use dervanta_devnet::process::raise_open_file_limit;
use dervanta_history::{Rejections, TransactionRecord, TransactionTags};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{Cosigner, Height, MAX_EXPIRY_DISTANCE};
use futures::future::OptionFuture;
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::Instant;

use crate::chain_view::ChainView;
use crate::endpoint_list::EndpointList;
use crate::keyring::KeyCache;
use crate::{PlayerOptions, RecordLog, Request, Workload};

/// Greatest distance from the known height to the expiry, which bounds the wait for an outcome.
pub const EXPIRY_DISTANCE: u64 = MAX_EXPIRY_DISTANCE - 10;
/// Longer than any run: [`Sender::drain_batches`] decides when a batch is abandoned.
const SEND_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 60 * 60);
/// The SDK sends this many transactions in one request, so a batch needs one set of connections.
const MAX_BATCH_LENGTH: usize = 128;
/// A send holds five connections. The sixth allows for those that it is closing.
const DESCRIPTORS_PER_PLAYER: u64 = 6;
/// The part of the open file limit that new players may use. The rest is for the shared client,
/// the monitor, the replay and floods.
const PLAYER_DESCRIPTOR_PERCENT: u64 = 75;
/// The part for the first connections of diverted batches. In a stall, further ones wait.
const DIVERTED_DESCRIPTOR_PERCENT: u64 = 10;

/// A request with all that is needed to sign it.
pub(crate) struct ScheduledRequest {
    /// Send time after the sender's start.
    offset: Duration,
    request: Request,
    /// Seed of the sender's signing key, or of its scoped key.
    seed: [u8; 32],
    cosigner_seeds: Vec<[u8; 32]>,
    /// For a purchase, the close time of its draw.
    close_time_ms: Option<u64>,
    is_closing_purchase: bool,
}

impl ScheduledRequest {
    /// Takes a `request` without a group, and the `seed` of its sender.
    pub fn new(offset: Duration, request: Request, seed: [u8; 32]) -> Self {
        let (cosigner_seeds, close_time_ms, is_closing_purchase) = Default::default();
        Self { offset, request, seed, cosigner_seeds, close_time_ms, is_closing_purchase }
    }

    /// Takes a `request` that `workload` has just generated. `start_ms` is the Unix time of offset 0.
    pub fn from_workload(
        workload: &Workload,
        start_ms: u64,
        offset: Duration,
        request: Request,
    ) -> Self {
        let cosigners = request.group.iter().flat_map(|group| &group.cosigners);
        let time_ms = start_ms + offset.as_millis() as u64;
        let signer = request
            .scoped_key
            .map_or(Cosigner::Account(request.sender), |key| Cosigner::Key(key.public_key));
        Self {
            offset,
            seed: workload.get_seed(signer),
            cosigner_seeds: cosigners.map(|&signer| workload.get_seed(signer)).collect(),
            close_time_ms: workload.find_close_time_ms(&request.operation),
            is_closing_purchase: workload.is_closing_purchase(&request.operation, time_ms),
            request,
        }
    }
}

/// The sender of the setup or of the load.
pub struct Sender<'a> {
    view: &'a ChainView,
    client: &'a Client,
    players: PlayerOptions,
    /// One reading of both clocks. Send times derive from it, so they never decrease.
    clock_origin: (Instant, u64),
    records: Arc<RecordLog>,
    keys: Arc<KeyCache>,
    batches: JoinSet<()>,
    /// One for each further new player that the open file limit allows.
    player_permits: Arc<Semaphore>,
    /// Sends the batches without such a permit. It keeps no idle connection, of which it would
    /// otherwise have one to every node.
    diversion_client: Client,
    diversion_permits: Arc<Semaphore>,
    /// Present if the players are new.
    endpoint_list: Option<EndpointList>,
}

impl<'a> Sender<'a> {
    /// Returns a sender that appends to `records`, and whose clock starts now.
    pub(crate) fn new(
        view: &'a ChainView,
        client: &'a Client,
        players: PlayerOptions,
        api_urls: Vec<String>,
        records: Arc<RecordLog>,
    ) -> Self {
        let file_limit = raise_open_file_limit();
        let player_count = file_limit * PLAYER_DESCRIPTOR_PERCENT / 100 / DESCRIPTORS_PER_PLAYER;
        let diverted_count = (file_limit * DIVERTED_DESCRIPTOR_PERCENT).div_ceil(100);
        Self {
            view,
            client,
            players,
            clock_origin: (Instant::now(), get_unix_time_ms()),
            records,
            keys: Arc::default(),
            batches: JoinSet::new(),
            endpoint_list: players
                .new_players
                .then(|| EndpointList::start_updates(client, api_urls)),
            player_permits: Arc::new(Semaphore::new(player_count as usize)),
            diversion_client: client.clone().reset_endpoints(),
            diversion_permits: Arc::new(Semaphore::new(diverted_count as usize)),
        }
    }

    /// Returns the time of offset 0, and the same in Unix milliseconds.
    pub(crate) fn get_clock_origin(&self) -> (Instant, u64) {
        self.clock_origin
    }

    /// Returns the number of batches that still lack an outcome.
    pub(crate) fn count_pending_batches(&mut self) -> usize {
        while self.batches.try_join_next().is_some() {}
        self.batches.len()
    }

    /// Signs and sends `requests` in the background.
    pub(crate) fn send_requests(&mut self, requests: Vec<ScheduledRequest>) {
        let batch_length = self.players.batch_length.map_or(usize::MAX, usize::from);
        let (quote, mut requests) = (self.get_quote(), requests.into_iter());
        while requests.len() > 0 {
            self.send_batch(&quote, requests.by_ref().take(batch_length.min(MAX_BATCH_LENGTH)));
        }
    }

    /// Waits up to `timeout` for outcomes, and abandons the batches that still lack one.
    pub async fn drain_batches(mut self, timeout: Duration) {
        let join_all = async { while self.batches.join_next().await.is_some() {} };
        let _ = tokio::time::timeout(timeout, join_all).await;
        self.batches.shutdown().await;
    }

    /// A player reads the prices just before it signs. Receipts bring the same certified state,
    /// even while the replay is behind; the replay brings it while no transaction gets a receipt.
    fn get_quote(&self) -> Quote {
        let replayed = self.view.quote.lock().clone();
        self.client
            .get_known_quote()
            .filter(|quote| quote.height > replayed.height)
            .unwrap_or(replayed)
    }

    fn send_batch(&mut self, quote: &Quote, requests: impl Iterator<Item = ScheduledRequest>) {
        let chain_id = self.client.get_chain_id();
        let expiry = quote.get_default_expiry().min(Height(quote.height.0 + EXPIRY_DISTANCE));
        let (origin, origin_ms) = self.clock_origin;
        let permit = (self.players.new_players)
            .then(|| self.player_permits.clone().try_acquire_owned().ok())
            .flatten();
        let is_diverted = self.players.new_players && permit.is_none();
        let (mut new_records, mut scheduled_times, mut bodies) = (vec![], vec![], vec![]);
        for scheduled in requests {
            let ScheduledRequest { offset, request, is_closing_purchase, .. } = scheduled;
            let is_tracked = self.players.tracked_sender == Some(request.sender);
            let expiry = (scheduled.close_time_ms)
                .map_or(expiry, |time_ms| quote.compute_purchase_expiry(time_ms).min(expiry));
            let body = request.create_body(quote, expiry);
            new_records.push(TransactionRecord {
                id: body.compute_id(&chain_id),
                scheduled_ms: origin_ms + offset.as_millis() as u64,
                send_lag: Duration::ZERO,
                close_time_ms: scheduled.close_time_ms,
                outcome: SendOutcome::Unknown,
                latency: None,
                tags: TransactionTags { is_closing_purchase, is_tracked, is_diverted },
                rejections: Rejections::default(),
            });
            scheduled_times.push(origin + offset);
            bodies.push((body, scheduled.seed, scheduled.cosigner_seeds));
        }
        let first_index = self.records.append_records(new_records);

        let endpoint_list = self.endpoint_list.as_ref().filter(|_| permit.is_some());
        let shared_client = if is_diverted { &self.diversion_client } else { self.client };
        let client = endpoint_list.map_or_else(|| shared_client.clone(), EndpointList::get_client);
        let diversion = is_diverted.then(|| self.diversion_permits.clone().acquire_owned());
        let (records, keys) = (self.records.clone(), self.keys.clone());
        self.batches.spawn(async move {
            let client = if permit.is_some() { client.reset_endpoints() } else { client };
            let _diversion_permit = OptionFuture::from(diversion).await;
            let transactions: Vec<_> = (bodies.into_iter())
                .map(|(body, seed, cosigner_seeds)| {
                    let mut transaction = body.sign(&chain_id, &keys.get_key(&seed));
                    for (signer_index, seed) in (1..).zip(&cosigner_seeds) {
                        transaction.sign_as(&chain_id, signer_index, &keys.get_key(seed));
                    }
                    transaction
                })
                .collect();
            records.set_send_lags(first_index, scheduled_times.iter().map(Instant::elapsed));
            // In an overload each transaction is rejected every second, mostly with the same code.
            let mut last_codes = vec![None; transactions.len()];
            let record_event = |event| match event {
                SendEvent::Resolved { index, outcome, .. } => {
                    records.set_outcome(
                        first_index + index,
                        outcome,
                        scheduled_times[index].elapsed(),
                    );
                }
                SendEvent::Rejected { index, code } => {
                    if last_codes[index].replace(code) != Some(code) {
                        records.record_rejection(first_index + index, code);
                    }
                }
                SendEvent::Overloaded => records.count_overload_response(first_index),
            };
            let options = SendOptions { timeout: SEND_TIMEOUT, first_endpoint_index: None };
            client.send_with_events(&transactions, options, record_event).await;
            drop(permit);
        });
    }
}
