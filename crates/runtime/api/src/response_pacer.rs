//! Fits responses into the part of the uplink that peers leave.
//!
//! The receipts of a block are due at once, together with the votes on the next. Unpaced, they delay
//! those votes, so that the next block is larger and has more receipts.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes, HttpBody};
use axum::extract::State;
use axum::http::header::CONTENT_LENGTH;
use axum::response::Response;
use dervanta_network::Network;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use crate::quota::{Connection, Pool};

/// A longer body takes several turns.
const MAX_PART_BYTES: usize = 32 << 10;
/// The HTTP headers of a response, and the TCP segments that open and close its connection.
const OVERHEAD_BYTES: usize = 500;
/// A response of at most this size does not wait behind its client's larger ones.
const MAX_SHORT_BYTES: usize = 1024;
/// The bytes of this much time are sent at once.
const BURST_DURATION: Duration = Duration::from_millis(10);
/// Send time of the events that may be in the [`Backlog`], for short and for long events each.
/// Further ones wait outside it, so that an event for all streams delays no response by more.
const MAX_EVENT_BACKLOG_MICROS: u32 = 100_000;

/// The link that responses share with the node's votes and batches.
pub trait Uplink: Send + Sync {
    /// Returns the rate that is left for clients, or `None` if the link has shown no limit.
    fn get_spare_bytes_per_second(&self) -> Option<u64>;

    /// Records that clients have been sent `size_bytes`.
    fn record_client_bytes(&self, size_bytes: usize);
}

impl Uplink for Network {
    fn get_spare_bytes_per_second(&self) -> Option<u64> {
        Network::get_spare_bytes_per_second(self)
    }

    fn record_client_bytes(&self, size_bytes: usize) {
        Network::record_client_bytes(self, size_bytes);
    }
}

/// Marks the response to a request that has had an effect, which a 429 would deny.
#[derive(Clone)]
pub(crate) struct HasEffect;

/// The bytes that wait for their turn.
#[derive(Default)]
struct Backlog {
    client_bytes: HashMap<IpAddr, usize>,
    total_bytes: usize,
}

/// Counts toward the [`Backlog`] until it is dropped.
struct QueuedBytes {
    pacer: Arc<ResponsePacer>,
    client: IpAddr,
    size_bytes: usize,
}

impl Drop for QueuedBytes {
    fn drop(&mut self) {
        let mut backlog = self.pacer.backlog.lock();
        backlog.total_bytes -= self.size_bytes;
        let client_bytes = backlog.client_bytes.remove(&self.client).unwrap_or(0);
        if client_bytes > self.size_bytes {
            backlog.client_bytes.insert(self.client, client_bytes - self.size_bytes);
        }
    }
}

pub(crate) struct ResponsePacer {
    uplink: Arc<dyn Uplink>,
    backlog: Mutex<Backlog>,
    /// When the released bytes will have left. The lock is granted in the order of arrival.
    idle_time: tokio::sync::Mutex<Instant>,
    /// The unused microseconds of [`MAX_EVENT_BACKLOG_MICROS`].
    short_event_time: Semaphore,
    long_event_time: Semaphore,
}

impl ResponsePacer {
    pub fn new(uplink: Arc<dyn Uplink>) -> Arc<Self> {
        Arc::new(Self {
            uplink,
            backlog: Mutex::default(),
            idle_time: Instant::now().into(),
            short_event_time: Semaphore::new(MAX_EVENT_BACKLOG_MICROS as usize),
            long_event_time: Semaphore::new(MAX_EVENT_BACKLOG_MICROS as usize),
        })
    }

    /// Returns how long a further response to `client` would wait, or with `None` to one without
    /// earlier responses. Clients take turns, so one with a long queue delays the others by little.
    pub fn estimate_delay(&self, client: Option<IpAddr>) -> Duration {
        let Some(rate) = self.uplink.get_spare_bytes_per_second() else { return Duration::ZERO };
        let backlog = self.backlog.lock();
        let own_bytes = client.and_then(|client| backlog.client_bytes.get(&client));
        let turn_bytes = own_bytes.unwrap_or(&0) + MAX_PART_BYTES;
        let earlier_bytes = backlog.total_bytes.min(turn_bytes * backlog.client_bytes.len());
        compute_send_time(earlier_bytes, rate)
    }

    fn queue_bytes(self: &Arc<Self>, size_bytes: usize) -> QueuedBytes {
        let (client, mut backlog) = (Connection::get_current().get_address(), self.backlog.lock());
        *backlog.client_bytes.entry(client).or_default() += size_bytes;
        backlog.total_bytes += size_bytes;
        QueuedBytes { pacer: self.clone(), client, size_bytes }
    }

    /// Returns when the calling client may be sent `size_bytes`. A client that disconnects before,
    /// because another node was faster, costs nothing.
    async fn wait_for_turn(self: &Arc<Self>, pool: Pool, size_bytes: usize) {
        if let Some(rate) = self.uplink.get_spare_bytes_per_second() {
            let event_time = match pool {
                Pool::ShortEvent => Some(&self.short_event_time),
                Pool::LongEvent => Some(&self.long_event_time),
                _ => None,
            };
            let _queued_response = event_time.is_none().then(|| self.queue_bytes(size_bytes));
            let _turn = Connection::get_current().wait_for_turn(pool).await;
            let _queued_event = match event_time {
                Some(event_time) => {
                    let micros = compute_send_time(size_bytes, rate).as_micros();
                    let micros = micros.min(MAX_EVENT_BACKLOG_MICROS.into()) as u32;
                    Some((event_time.acquire_many(micros).await, self.queue_bytes(size_bytes)))
                }
                None => None,
            };
            let mut idle_time = self.idle_time.lock().await;
            if *idle_time > Instant::now() + BURST_DURATION {
                sleep_until(*idle_time - BURST_DURATION).await;
            }
            let rate = self.uplink.get_spare_bytes_per_second().unwrap_or(rate);
            *idle_time = Instant::now().max(*idle_time) + compute_send_time(size_bytes, rate);
        }
        self.uplink.record_client_bytes(size_bytes);
    }

    /// A part enters the [`Backlog`] only once the reader has taken the previous one.
    fn pace_chunk(self: Arc<Self>, pool: Pool, chunk: Bytes) -> impl Stream<Item = Bytes> {
        stream::unfold((self, pool, chunk), async |(pacer, pool, mut chunk)| {
            if chunk.is_empty() {
                return None;
            }
            let part = chunk.split_to(chunk.len().min(MAX_PART_BYTES));
            pacer.wait_for_turn(pool, part.len()).await;
            Some((part, (pacer, pool, chunk)))
        })
    }
}

fn compute_send_time(size_bytes: usize, bytes_per_second: u64) -> Duration {
    Duration::from_secs_f64(size_bytes as f64 / bytes_per_second.max(1) as f64)
}

/// Delays `response`, or each part of a long one, until the uplink has room for it.
pub(crate) async fn pace_response(
    State(pacer): State<Option<Arc<ResponsePacer>>>,
    mut response: Response,
) -> Response {
    let Some(pacer) = pacer else { return response };
    match response.body().size_hint().exact().map(|size_bytes| size_bytes as usize) {
        Some(size_bytes) if pacer.uplink.get_spare_bytes_per_second().is_none() => {
            pacer.uplink.record_client_bytes(size_bytes + OVERHEAD_BYTES);
            response
        }
        Some(size_bytes @ ..=MAX_PART_BYTES) => {
            // A client whose submission has no answer sends it to further nodes.
            let is_urgent =
                size_bytes <= MAX_SHORT_BYTES || response.extensions().get::<HasEffect>().is_some();
            let pool = if is_urgent { Pool::UrgentResponse } else { Pool::LongResponse };
            pacer.wait_for_turn(pool, size_bytes + OVERHEAD_BYTES).await;
            response
        }
        size_bytes => {
            response.headers_mut().extend(size_bytes.map(|size| (CONTENT_LENGTH, size.into())));
            let pace_chunk = move |chunk: Bytes| {
                // Only an event stream has no size.
                let pool = match size_bytes {
                    Some(_) => Pool::LongResponse,
                    None if chunk.len() <= MAX_SHORT_BYTES => Pool::ShortEvent,
                    None => Pool::LongEvent,
                };
                pacer.clone().pace_chunk(pool, chunk).map(Ok::<_, axum::Error>)
            };
            response.map(|body| {
                Body::from_stream(body.into_data_stream().map_ok(pace_chunk).try_flatten())
            })
        }
    }
}

#[cfg(test)]
mod tests;
