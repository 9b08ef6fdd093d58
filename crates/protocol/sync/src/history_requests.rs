//! Searches for a peer that has a missing history record or run of leaves, or a block below a lost one.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use dervanta_types::{Height, ValidatorId};

use crate::environment::Environment;
use crate::message::SyncRequest;

const MIN_INTERVAL: Duration = Duration::from_secs(1);
/// Every node of a chain may lack the same leaves for ever, and all of them ask the same seeds.
const MAX_INTERVAL: Duration = Duration::from_secs(600);
/// The interval is this fraction of the time for which the same data has been missing.
const INTERVAL_DIVISOR: u32 = 32;
/// Few validators are archives, so each attempt asks several.
const SAMPLE_SIZE: usize = 4;
/// Each false claim can cost one turn of the block repair.
const MAX_CLAIM_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct HistoryRequests {
    requests: Vec<SyncRequest>,
    change_time: Duration,
    last_attempt_time: Option<Duration>,
    /// The peers that have yet to answer the last [`SyncRequest::LastBlock`].
    pending_peers: BTreeSet<ValidatorId>,
    /// Peers with the height of a block that they claim to store, the newest claim first.
    pub claims: VecDeque<(ValidatorId, Height)>,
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
        let peers = env.sample_peers_with_seeds(SAMPLE_SIZE);
        peers.iter().for_each(|&peer| env.send_request(peer, request));
        if matches!(request, SyncRequest::LastBlock(_)) {
            self.pending_peers = peers;
        }
    }

    /// Records that `peer` claims the block of `height`, and requests the record that names it.
    pub fn handle_claim(&mut self, env: &mut Environment, peer: ValidatorId, height: Height) {
        if self.pending_peers.remove(&peer) {
            self.claims.retain(|&claim| claim != (peer, height));
            self.claims.push_front((peer, height));
            self.claims.truncate(MAX_CLAIM_COUNT);
            env.send_request(peer, SyncRequest::HistoryRecord(height));
        }
    }
}
