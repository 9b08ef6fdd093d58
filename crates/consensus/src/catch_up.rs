//! Fetches final blocks from peers that claim to be ahead. Claims are unverified, so a peer that
//! does not deliver is asked last from then on.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_types::{FinalBlock, Height, ValidatorId};

use crate::environment::Environment;
use crate::{Message, Status};

/// Number of heights that are requested or buffered at once.
const WINDOW_LENGTH: u64 = 8;
const MAX_REQUESTS_PER_PEER: usize = 2;
/// A full block takes this long on a slow link, however short the network delay is.
const MIN_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// Every faulty validator can send a claim, but only 30% of the peers that the node chose are
/// faulty. Any other peer therefore ranks as if it had this many timeouts more.
const UNSOLICITED_CLAIM_PENALTY: u32 = 8;

struct Claim {
    /// Whether the peer is a neighbour or a source.
    is_solicited: bool,
    oldest_height: Height,
    height: Height,
    /// From this time the peer is asked for blocks.
    request_time: Duration,
}

#[derive(Default)]
pub(crate) struct CatchUp {
    claims: BTreeMap<ValidatorId, Claim>,
    requests: BTreeMap<Height, (ValidatorId, Duration)>,
    /// Unverified, since the validator set of a later height is not known yet.
    blocks: BTreeMap<Height, (ValidatorId, FinalBlock)>,
    timeout_counts: BTreeMap<ValidatorId, u32>,
}

impl CatchUp {
    /// Records that `peer` is above `local_height`.
    pub fn record_claim(
        &mut self,
        env: &Environment,
        peer: ValidatorId,
        status: &Status,
        local_height: Height,
    ) {
        // A peer that is one height ahead has usually just finished what this node is about to.
        let is_near = status.height == local_height.get_next();
        let delay = if is_near { 2 * env.timing.network_delay } else { Duration::ZERO };
        let earlier_time = self.claims.get(&peer).map_or(Duration::MAX, |claim| claim.request_time);
        let request_time = earlier_time.min(env.clock.get_time() + delay);
        let Status { oldest_height, height, .. } = *status;
        let is_solicited = env.is_neighbour(peer) || env.sources.contains_peer(peer);
        self.claims.insert(peer, Claim { is_solicited, oldest_height, height, request_time });
    }

    /// Buffers a block that was requested from `peer`, or a late answer for `local_height`.
    pub fn add_block(&mut self, peer: ValidatorId, block: FinalBlock, local_height: Height) {
        let height = block.get_height();
        let is_requested = self.requests.get(&height).is_some_and(|request| request.0 == peer);
        if is_requested || (height == local_height && self.timeout_counts.contains_key(&peer)) {
            self.blocks.entry(height).or_insert((peer, block));
        }
        if is_requested {
            self.requests.remove(&height);
        }
    }

    pub fn take_block(&mut self, height: Height) -> Option<(ValidatorId, FinalBlock)> {
        self.blocks.remove(&height)
    }

    pub fn start_height(&mut self, height: Height) {
        self.claims.retain(|_, claim| claim.height > height);
        self.requests = self.requests.split_off(&height);
        self.blocks = self.blocks.split_off(&height);
    }

    /// Keeps the window that starts at `first_height` requested.
    pub fn request_blocks(&mut self, env: &mut Environment, first_height: Height) {
        self.requests.retain(|_, (peer, deadline)| {
            let is_expired = env.clock.has_reached(*deadline);
            if is_expired {
                *self.timeout_counts.entry(*peer).or_default() += 1;
                self.claims.remove(peer);
            }
            !is_expired
        });
        for height in (first_height.0..first_height.0 + WINDOW_LENGTH).map(Height) {
            if self.requests.contains_key(&height) || self.blocks.contains_key(&height) {
                continue;
            }
            let Some(peer) = self.choose_peer(env, height) else { return };
            let timeout = MIN_REQUEST_TIMEOUT.max(6 * env.timing.network_delay);
            self.requests.insert(height, (peer, env.clock.schedule_after(timeout)));
            env.send_message(&[peer], Message::FinalBlockRequest(height));
        }
    }

    fn choose_peer(&self, env: &mut Environment, height: Height) -> Option<ValidatorId> {
        let mut candidates: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (&peer, claim) in &self.claims {
            let request_count = self.requests.values().filter(|request| request.0 == peer).count();
            if (claim.oldest_height..claim.height).contains(&height)
                && request_count < MAX_REQUESTS_PER_PEER
                && !env.is_banned(peer)
                && env.clock.has_reached(claim.request_time)
            {
                let penalty = if claim.is_solicited { 0 } else { UNSOLICITED_CLAIM_PENALTY };
                let timeout_count = self.timeout_counts.get(&peer).copied().unwrap_or(0) + penalty;
                candidates.entry((timeout_count, request_count)).or_default().push(peer);
            }
        }
        env.sample_peers(candidates.first_key_value()?.1, 1).pop()
    }
}
