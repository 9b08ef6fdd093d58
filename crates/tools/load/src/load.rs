//! The open-loop schedule: send times never depend on responses.

use std::sync::Arc;
use std::time::Duration;

use dervanta_types::clock::get_unix_time_ms;
use parking_lot::Mutex;
use tokio::time::sleep_until;
use tokio_util::sync::CancellationToken;

use super::sender::Sender;
use super::{RateProfile, Request, Session, TraceEntry, Workload};

/// Time between batches.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// Each pending batch holds a connection. During a pause the batch interval doubles each time that
/// this many more are pending, which bounds the connections and leaves the offered rate unchanged.
const PENDING_BATCHES_PER_DOUBLING: usize = 800;
const MAX_DOUBLING_COUNT: usize = 10;
/// Upper bound on the time by which a request is generated before it is sent.
const MAX_LOOKAHEAD: Duration = Duration::from_secs(4);

/// The workload, once the replay has caught up. It is locked after the model.
pub(super) type SharedWorkload = Arc<Mutex<Option<Workload>>>;

/// The source of requests and of their send times.
pub enum Schedule {
    /// Requests of the default mix.
    Generated(RateProfile),
    /// A trace in order of send time.
    Trace(Vec<TraceEntry>),
}

impl Schedule {
    /// Returns the send time of request `index` after the start, or `None` past the last request.
    fn get_offset(&self, index: u64) -> Option<Duration> {
        match self {
            Self::Generated(profile) => profile.get_offset(index),
            Self::Trace(entries) => {
                Some(Duration::from_millis(entries.get(index as usize)?.offset_ms))
            }
        }
    }

    fn create_request(&self, index: u64, session: &Session, send_time_ms: u64) -> Request {
        match self {
            Self::Generated(_) => {
                let model = session.history.read_model();
                let mut workload = session.workload.lock();
                let workload = workload.as_mut().expect("the setup creates the workload");
                workload.generate_request(&model, send_time_ms)
            }
            Self::Trace(entries) => entries[index as usize].request.clone(),
        }
    }

    /// Sends every request at its time, or until `stop` is cancelled.
    pub(super) async fn send_requests(
        &self,
        sender: &mut Sender<'_>,
        session: &Session,
        stop: &CancellationToken,
    ) {
        let start = sender.get_start_time();
        let (mut index, mut lookahead, mut horizon) = (0, Duration::ZERO, Duration::ZERO);
        let mut interval = BATCH_INTERVAL;
        loop {
            let elapsed = start.elapsed();
            horizon = elapsed.max((horizon + interval).min(elapsed + lookahead));
            let mut requests = Vec::new();
            while let Some(offset) = self.get_offset(index).filter(|&offset| offset <= horizon) {
                let lead_ms = offset.saturating_sub(start.elapsed()).as_millis() as u64;
                let request = self.create_request(index, session, get_unix_time_ms() + lead_ms);
                requests.push((start + offset, request));
                index += 1;
            }
            sender.send_requests(requests);
            if stop.is_cancelled() || self.get_offset(index).is_none() {
                return;
            }
            // The replay of a large block locks the model for a second or more. Players do not
            // wait for each other, so their requests for that time are generated before it.
            if sender.has_new_players() {
                lookahead = lookahead.max(start.elapsed() - elapsed).min(MAX_LOOKAHEAD);
            }
            let doubling_count = sender.count_pending_batches() / PENDING_BATCHES_PER_DOUBLING;
            interval = BATCH_INTERVAL * (1 << doubling_count.min(MAX_DOUBLING_COUNT));
            let next_time = start + (horizon + interval).saturating_sub(lookahead);
            stop.run_until_cancelled(sleep_until(next_time)).await;
        }
    }
}
