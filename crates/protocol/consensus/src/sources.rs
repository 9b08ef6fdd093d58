//! The peers through which an observer follows the chain.
//!
//! A source stays only while it is sometimes the first to deliver something valid. That rule
//! replaces sources that are dead, slow, full, or downstream of this node. Faulty sources can satisfy
//! it for ever, so the oldest source is also replaced whenever the set has long been unchanged.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_overlay::{Clock, Retry};
use dervanta_types::ValidatorId;

use crate::timing::Timing;

/// With 30% faulty, all of a random choice are faulty with probability 0.8%.
pub(crate) const SOURCE_COUNT: usize = 4;
/// Covers a dial, however short the network delay is.
const MIN_CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// The oldest source is replaced once the newest has lasted for this many stall timeouts.
const ROTATION_TIMEOUT_COUNT: u32 = 4;

struct Source {
    added_time: Duration,
    /// When the source is replaced.
    deadline: Duration,
    has_connected: bool,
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
        self.peers.insert(
            peer,
            Source {
                added_time: now,
                deadline,
                has_connected: false,
                has_delivered: false,
                renewal: None,
            },
        );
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
            // Only the first connection extends the deadline, or reconnecting would replace delivering.
            let is_first = is_connected && !std::mem::replace(&mut source.has_connected, true);
            source.deadline = if is_first { now + timing.stall_timeout } else { now };
            source.renewal = is_connected.then(Retry::default);
        }
    }

    /// Records that `peer` was the first to deliver a valid artifact or block.
    pub fn record_delivery(&mut self, peer: ValidatorId, timing: &Timing, now: Duration) {
        if let Some(source) = self.peers.get_mut(&peer) {
            (source.deadline, source.has_delivered) = (now + timing.stall_timeout, true);
        }
    }

    pub fn remove_expired_peers(&mut self, clock: &mut Clock, timing: &Timing) {
        self.peers.retain(|_, source| !clock.has_reached(source.deadline));
        let added_times = self.peers.iter().map(|(&peer, source)| (source.added_time, peer));
        if let Some(((_, oldest_peer), (newest_time, _))) =
            added_times.clone().min().zip(added_times.max())
            && self.is_full()
            && clock.has_reached(newest_time + ROTATION_TIMEOUT_COUNT * timing.stall_timeout)
        {
            self.peers.remove(&oldest_peer);
        }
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

#[cfg(test)]
mod tests {
    use dervanta_overlay::Now;
    use dervanta_types::Parameters;

    use super::*;

    /// Starts with the sources 0 to 3, and adds the next ID whenever a slot is free. It applies
    /// `update_source` to each source every second, and returns the sources after `second_count`.
    fn run_sources(
        second_count: u64,
        update_source: impl Fn(&mut Sources, ValidatorId, &Timing, Duration),
    ) -> Vec<u32> {
        let (timing, mut clock) = (Timing::new(&Parameters::default()), Clock::default());
        let (mut sources, mut new_peers) = (Sources::default(), (0..).map(ValidatorId));
        for now in (0..=second_count).map(Duration::from_secs) {
            clock.set_time(Now { monotonic: now, unix_ms: 0 });
            for peer in Vec::from_iter(sources.iter_peers().copied()) {
                update_source(&mut sources, peer, &timing, now);
            }
            sources.remove_expired_peers(&mut clock, &timing);
            while !sources.is_full() {
                sources.add_peer(new_peers.next().unwrap(), true, &timing, now);
            }
        }
        sources.iter_peers().map(|peer| peer.0).collect()
    }

    #[test]
    fn replaces_one_source_each_minute_although_all_deliver() {
        assert_eq!(run_sources(59, Sources::record_delivery), [0, 1, 2, 3]);
        assert_eq!(run_sources(60, Sources::record_delivery), [1, 2, 3, 4]);
        assert_eq!(run_sources(240, Sources::record_delivery), [4, 5, 6, 7]);
    }

    #[test]
    fn replaces_a_source_that_reconnects_between_two_polls() {
        let peers = run_sources(1, |sources, peer, timing, now| {
            sources.handle_link_change(peer, false, timing, now);
            sources.handle_link_change(peer, true, timing, now);
        });
        assert_eq!(peers, [4, 5, 6, 7]);
    }
}
