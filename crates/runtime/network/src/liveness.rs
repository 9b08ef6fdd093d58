//! Keepalive and failure detection for one connection.
//!
//! A connection is pinged only if it is persistent or has sent a message since it last received
//! anything. An unused non-persistent connection therefore causes no traffic, unless
//! `Network::prepare_links` keeps it open.

use std::time::Duration;

use tokio::time::Instant;

use crate::{Timeouts, error::ConnectionError};

/// Number of persistent peers that are probed at the shortest intervals.
const FULL_RATE_PEER_COUNT: usize = 32;
const MAX_PROBE_FACTOR: usize = 8;
/// The pings of all connections leave at this many shared times in a keepalive interval, so that
/// one wake-up sends several. It exceeds 8, so an initiator's ping still precedes its peer's.
const PING_SLOT_COUNT: u32 = 16;

/// Returns the factor on the intervals of pings and redials to `persistent_count` peers.
///
/// A node with 198 neighbours would otherwise send more probes than messages.
pub(crate) fn compute_probe_factor(persistent_count: usize) -> u32 {
    persistent_count.div_ceil(FULL_RATE_PEER_COUNT).clamp(1, MAX_PROBE_FACTOR) as u32
}

/// Returns the last multiple of `slot_duration` after `origin` that does not exceed `time`.
fn round_down_time(time: Instant, origin: Instant, slot_duration: Duration) -> Instant {
    let excess_ns =
        ((time - origin).as_nanos() as u64).checked_rem(slot_duration.as_nanos() as u64);
    time - Duration::from_nanos(excess_ns.unwrap_or(0))
}

pub(crate) struct Liveness {
    /// The start of the first slot for pings, which all connections of the node share.
    origin: Instant,
    last_received_at: Instant,
    /// The first send since `last_received_at`.
    first_sent_at: Option<Instant>,
    /// The first ping since `last_received_at`.
    pinged_at: Option<Instant>,
    /// A ping waits to be sent.
    pub is_ping_due: bool,
}

impl Liveness {
    pub fn new(origin: Instant, now: Instant) -> Self {
        Self {
            origin,
            last_received_at: now,
            first_sent_at: None,
            pinged_at: None,
            is_ping_due: false,
        }
    }

    pub fn record_receive(&mut self, now: Instant) {
        *self = Self::new(self.origin, now);
    }

    pub fn record_send(&mut self, now: Instant) {
        self.first_sent_at.get_or_insert(now);
    }

    /// Schedules a ping or reports its timeout, and returns the next deadline. `probe_factor` is
    /// `None` unless the connection is persistent.
    pub fn handle_time(
        &mut self,
        timeouts: &Timeouts,
        probe_factor: Option<u32>,
        is_initiator: bool,
        now: Instant,
    ) -> Result<Option<Instant>, ConnectionError> {
        if self.pinged_at.is_none() {
            let start = probe_factor.map_or(self.first_sent_at, |_| Some(self.last_received_at));
            let keepalive = timeouts.keepalive * probe_factor.unwrap_or(1);
            // The initiator pings earlier, so that one exchange restarts the timers of both ends.
            let interval = if is_initiator { keepalive * 7 / 8 } else { keepalive };
            let ping_time = start.map(|start| {
                round_down_time(start + interval, self.origin, keepalive / PING_SLOT_COUNT)
            });
            if ping_time.is_none_or(|time| time > now) {
                return Ok(ping_time);
            }
            self.is_ping_due = true;
        }
        let deadline = *self.pinged_at.get_or_insert(now) + timeouts.ping;
        if deadline <= now {
            return Err(ConnectionError::Timeout { operation: "ping", timeout: timeouts.ping });
        }
        Ok(Some(deadline))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stretches_keepalive_with_persistent_peer_count() {
        let (timeouts, now) = (Timeouts::default(), Instant::now());
        let get_ping_time = |persistent_count| {
            let probe_factor = Some(compute_probe_factor(persistent_count));
            Liveness::new(now, now).handle_time(&timeouts, probe_factor, false, now).unwrap()
        };
        for (persistent_count, factor) in [(0, 1), (32, 1), (33, 2), (198, 7), (10_000, 8)] {
            assert_eq!(get_ping_time(persistent_count), Some(now + factor * timeouts.keepalive));
        }
    }

    #[test]
    fn pings_at_shared_times_and_never_late() {
        let (timeouts, origin) = (Timeouts::default(), Instant::now());
        let mut ping_times = std::collections::BTreeSet::new();
        for now in (0..280).map(|index| origin + index * Duration::from_millis(100)) {
            let [initiator_time, responder_time] = [true, false].map(|is_initiator| {
                let mut liveness = Liveness::new(origin, now);
                liveness.handle_time(&timeouts, Some(7), is_initiator, now).unwrap().unwrap()
            });
            assert!(initiator_time <= now + timeouts.keepalive * 49 / 8);
            assert!(responder_time > now + timeouts.keepalive * 105 / 16);
            assert!(responder_time <= now + timeouts.keepalive * 7);
            ping_times.insert(initiator_time);
        }
        assert_eq!(ping_times.len(), 16);
    }
}
