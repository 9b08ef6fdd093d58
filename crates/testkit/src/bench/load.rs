//! The open-loop schedule: send times never depend on responses.

use std::sync::Arc;
use std::time::Duration;

use dervanta_types::clock::get_unix_time_ms;
use parking_lot::Mutex;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::sender::Sender;
use super::{RateProfile, Request, Session, TraceEntry, Workload};

/// Time between batches.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// Each pending batch holds a connection. During a pause the batch interval doubles each time that
/// this many more are pending, which bounds the connections and leaves the offered rate unchanged.
const PENDING_BATCHES_PER_DOUBLING: usize = 800;
const MAX_DOUBLING_COUNT: usize = 10;

/// The workload, once the replay has caught up. It is locked after the model.
pub(super) type SharedWorkload = Arc<Mutex<Option<Workload>>>;

/// The source of requests and of their send times.
pub(crate) enum Schedule {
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

    fn create_request(&self, index: u64, session: &Session) -> Request {
        match self {
            Self::Generated(_) => {
                let model = session.history.read_model();
                let mut workload = session.workload.lock();
                let workload = workload.as_mut().expect("the setup creates the workload");
                workload.generate_request(&model, get_unix_time_ms())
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
        let mut index = 0;
        loop {
            let elapsed = start.elapsed();
            let mut requests = Vec::new();
            while let Some(offset) = self.get_offset(index).filter(|&offset| offset <= elapsed) {
                requests.push((start + offset, self.create_request(index, session)));
                index += 1;
            }
            sender.send_requests(requests);
            if stop.is_cancelled() || self.get_offset(index).is_none() {
                return;
            }
            let doubling_count = sender.count_pending_batches() / PENDING_BATCHES_PER_DOUBLING;
            let interval = BATCH_INTERVAL * (1 << doubling_count.min(MAX_DOUBLING_COUNT));
            stop.run_until_cancelled(sleep(interval)).await;
        }
    }
}
