//! Searches for a peer that has a missing history record or run of leaves.

use std::time::Duration;

use crate::environment::Environment;
use crate::message::SyncRequest;

const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// Every node of a chain may lack the same leaves for ever, and all of them ask the same seeds.
const MAX_INTERVAL: Duration = Duration::from_secs(600);
/// The interval is this fraction of the time for which the same data has been missing.
const INTERVAL_DIVISOR: u32 = 32;
/// Few validators are archives, so each attempt asks several.
const SAMPLE_SIZE: usize = 4;

#[derive(Default)]
pub(crate) struct HistoryRequests {
    requests: Vec<SyncRequest>,
    change_time: Duration,
    last_attempt_time: Option<Duration>,
}

impl HistoryRequests {
    /// Sends one of `requests` to the seeds and a few validators, if that is due.
    pub fn poll_requests(&mut self, env: &mut Environment, requests: Vec<SyncRequest>) {
        if self.requests != requests {
            (self.requests, self.change_time) = (requests, env.now);
        }
        let interval =
            ((env.now - self.change_time) / INTERVAL_DIVISOR).clamp(MIN_INTERVAL, MAX_INTERVAL);
        if self.requests.is_empty()
            || self.last_attempt_time.is_some_and(|time| env.now < time + interval)
        {
            return;
        }
        self.last_attempt_time = Some(env.now);
        // Data that no peer holds must not delay the rest for ever.
        let request = self.requests[env.sample_seed() as usize % self.requests.len()];
        for peer in env.sample_peers_with_seeds(SAMPLE_SIZE) {
            env.send_request(peer, request);
        }
    }
}
