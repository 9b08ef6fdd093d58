//! The open-loop schedule: send times never depend on responses.

use std::ops::Range;
use std::time::Duration;

use dervanta_types::clock::get_unix_time_ms;
use tokio::time::sleep_until;
use tokio_util::sync::CancellationToken;

use crate::chain_view::ChainView;
use crate::sender::{ScheduledRequest, Sender};
use crate::{RateProfile, TraceEntry};

/// Time between batches.
const BATCH_INTERVAL: Duration = Duration::from_millis(10);
/// Each pending batch holds connections. During a pause the batch interval doubles each time that
/// this many more are pending, which bounds the connections and leaves the offered rate unchanged.
/// A full batch does not wait.
const PENDING_BATCHES_PER_DOUBLING: usize = 800;
const MAX_DOUBLING_COUNT: usize = 10;
/// Below the sender's limit, so that a late timer does not split a batch.
const FULL_BATCH_LENGTH: u64 = 112;

/// The source of requests and of their send times.
pub enum Schedule {
    /// Requests of the workload.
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

    /// Returns the requests with `indices`. `start_ms` is the Unix time of offset 0.
    fn create_requests(
        &self,
        indices: Range<u64>,
        view: &ChainView,
        start_ms: u64,
    ) -> Vec<ScheduledRequest> {
        let offsets = indices.filter_map(|index| Some((index as usize, self.get_offset(index)?)));
        match self {
            Self::Generated(_) => {
                let mut workload = view.workload.lock();
                let workload = workload.as_mut().expect("the setup creates the workload");
                let generate_request = |(_, offset): (_, Duration)| {
                    let request = workload.generate_request(get_unix_time_ms());
                    ScheduledRequest::from_workload(workload, start_ms, offset, request)
                };
                offsets.map(generate_request).collect()
            }
            Self::Trace(entries) => {
                let model = view.history.read_model();
                let copy_request = |(index, offset): (usize, _)| {
                    let request = entries[index].request.clone().with_current_versions(&model);
                    let seed = (view.keyring.find_seed(&model, request.sender))
                        .expect("the setup checks each sender");
                    ScheduledRequest::new(offset, request, seed)
                };
                offsets.map(copy_request).collect()
            }
        }
    }

    /// Sends every request at its time, or until `stop` is cancelled.
    pub(super) async fn send_requests(
        &self,
        sender: &mut Sender<'_>,
        view: &ChainView,
        stop: &CancellationToken,
    ) {
        let (start, start_ms) = sender.get_clock_origin();
        let mut index = 0;
        loop {
            let (first_index, elapsed) = (index, start.elapsed());
            while self.get_offset(index).is_some_and(|offset| offset <= elapsed) {
                index += 1;
            }
            sender.send_requests(self.create_requests(first_index..index, view, start_ms));
            if stop.is_cancelled() || self.get_offset(index).is_none() {
                return;
            }
            let doubling_count = sender.count_pending_batches() / PENDING_BATCHES_PER_DOUBLING;
            let interval = BATCH_INTERVAL * (1 << doubling_count.min(MAX_DOUBLING_COUNT));
            let full_offset = self.get_offset(index + FULL_BATCH_LENGTH).unwrap_or(Duration::MAX);
            let next_offset = full_offset.clamp(elapsed + BATCH_INTERVAL, elapsed + interval);
            stop.run_until_cancelled(sleep_until(start + next_offset)).await;
        }
    }
}
