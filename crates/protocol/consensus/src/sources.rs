//! The peers through which an observer follows the chain.
//!
//! A source stays only while it is sometimes the first to deliver something valid. That one rule
//! replaces sources that are dead, slow, full, faulty, or downstream of this node.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_overlay::{Clock, Retry};
use dervanta_types::ValidatorId;

use crate::timing::Timing;

/// With 30% faulty, all of a random choice are faulty with probability 0.8%.
pub(crate) const SOURCE_COUNT: usize = 4;
/// Covers a dial, however short the network delay is.
const MIN_CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

struct Source {
    /// When the source is replaced.
    deadline: Duration,
    has_delivered: bool,
    /// `None` while the source is not connected.
    renewal: Option<Retry>,
}

#[derive(Default)]
pub(crate) struct Sources {
    peers: BTreeMap<ValidatorId, Source>,
}

impl Sources {
    pub fn iter_peers(&self) -> impl Iterator<Item = &ValidatorId> {
        self.peers.keys()
    }

    pub fn contains_peer(&self, peer: ValidatorId) -> bool {
        self.peers.contains_key(&peer)
    }

    pub fn is_full(&self) -> bool {
        self.peers.len() >= SOURCE_COUNT
    }

    /// Returns whether some current source has delivered something.
    pub fn has_useful_source(&self) -> bool {
        self.peers.values().any(|source| source.has_delivered)
    }

    /// Adds `peer`, unless it is a source already or there is no capacity.
    pub fn add_peer(
        &mut self,
        peer: ValidatorId,
        is_connected: bool,
        timing: &Timing,
        now: Duration,
    ) {
        if self.is_full() || self.contains_peer(peer) {
            return;
        }
        let deadline = now + MIN_CONNECT_TIMEOUT.max(4 * timing.network_delay);
        self.peers.insert(peer, Source { deadline, has_delivered: false, renewal: None });
        if is_connected {
            self.handle_link_change(peer, true, timing, now);
        }
    }

    pub fn handle_link_change(
        &mut self,
        peer: ValidatorId,
        is_connected: bool,
        timing: &Timing,
        now: Duration,
    ) {
        if let Some(source) = self.peers.get_mut(&peer) {
            source.deadline = if is_connected { now + timing.stall_timeout } else { now };
            source.renewal = is_connected.then(Retry::default);
        }
    }

    /// Records that `peer` was the first to deliver a valid artifact or block.
    pub fn record_delivery(&mut self, peer: ValidatorId, timing: &Timing, now: Duration) {
        if let Some(source) = self.peers.get_mut(&peer) {
            (source.deadline, source.has_delivered) = (now + timing.stall_timeout, true);
        }
    }

    pub fn remove_expired_peers(&mut self, clock: &mut Clock) {
        self.peers.retain(|_, source| !clock.has_reached(source.deadline));
    }

    /// Returns the connected sources whose subscription is due.
    pub fn poll_renewals(&mut self, clock: &mut Clock, timing: &Timing) -> Vec<ValidatorId> {
        let interval = timing.stall_timeout / 3;
        let mut poll_renewal =
            |source: &mut Source| source.renewal.as_mut()?.poll_attempt(clock, interval);
        self.peers
            .iter_mut()
            .filter_map(|(&peer, source)| poll_renewal(source).map(|_| peer))
            .collect()
    }
}
