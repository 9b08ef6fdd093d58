//! Keepalive and failure detection for one connection.
//!
//! A connection is pinged only if it is persistent or has sent a message since it last received
//! anything. An unused non-persistent connection therefore causes no traffic.

use std::time::Duration;

use tokio::time::Instant;

use crate::{Timeouts, error::ConnectionError};

/// Number of persistent peers that are probed at the shortest intervals.
const FULL_RATE_PEER_COUNT: usize = 32;
const MAX_PROBE_FACTOR: usize = 8;

/// Returns the factor on the intervals of pings and redials to `persistent_count` peers.
///
/// A node with 198 neighbours would otherwise send more probes than messages.
pub(crate) fn compute_probe_factor(persistent_count: usize) -> u32 {
    persistent_count.div_ceil(FULL_RATE_PEER_COUNT).clamp(1, MAX_PROBE_FACTOR) as u32
}

pub(crate) struct Liveness {
    last_received_at: Instant,
    /// The first send since `last_received_at`.
    first_sent_at: Option<Instant>,
    /// The first ping since `last_received_at`.
    pinged_at: Option<Instant>,
    /// A ping waits to be sent.
    pub is_ping_due: bool,
}

impl Liveness {
    pub fn new(now: Instant) -> Self {
        Self { last_received_at: now, first_sent_at: None, pinged_at: None, is_ping_due: false }
    }

    pub fn record_receive(&mut self, now: Instant) {
        *self = Self::new(now);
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
            let ping_time = start.map(|start| start + interval);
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

/// Detects a dead peer between rare pings, by a write that no acknowledgement follows.
#[derive(Default)]
pub(crate) struct AcknowledgementTimer {
    /// The time of the monitored write, and the number of acknowledgements before it.
    monitored_write: Option<(Instant, u64)>,
}

impl AcknowledgementTimer {
    const BASE_TIMEOUT: Duration = Duration::from_secs(2);
    const ROUND_TRIP_COUNT: u32 = 10;
    const MAX_TIMEOUT: Duration = Duration::from_secs(10);

    /// `acknowledgement_count` must have been read before the write.
    pub fn record_write(&mut self, acknowledgement_count: u64, now: Instant) {
        self.monitored_write.take_if(|(_, count)| *count != acknowledgement_count);
        self.monitored_write.get_or_insert((now, acknowledgement_count));
    }

    /// Reports a timeout, or returns the next deadline.
    pub fn handle_time(
        &mut self,
        count_acknowledgements: impl FnOnce() -> u64,
        round_trip: Duration,
        now: Instant,
    ) -> Result<Option<Instant>, ConnectionError> {
        let Some((written_at, count)) = self.monitored_write else { return Ok(None) };
        let timeout =
            Self::MAX_TIMEOUT.min(Self::BASE_TIMEOUT + round_trip * Self::ROUND_TRIP_COUNT);
        if now < written_at + timeout {
            return Ok(Some(written_at + timeout));
        }
        self.monitored_write = None;
        if count_acknowledgements() == count {
            return Err(ConnectionError::Timeout { operation: "acknowledgement", timeout });
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_out_from_the_first_unacknowledged_write() {
        let (mut timer, start) = (AcknowledgementTimer::default(), Instant::now());
        let get_time = |seconds| start + Duration::from_secs(seconds);
        for (count, seconds) in [(0, 0), (1, 1), (1, 2)] {
            timer.record_write(count, get_time(seconds));
        }
        let round_trip = Duration::from_millis(100);
        assert_eq!(timer.handle_time(|| 1, round_trip, get_time(3)).unwrap(), Some(get_time(4)));
        assert!(timer.handle_time(|| 1, round_trip, get_time(4)).is_err());
        timer.record_write(1, get_time(5));
        assert_eq!(timer.handle_time(|| 2, round_trip, get_time(9)).unwrap(), None);
    }

    #[test]
    fn stretches_keepalive_with_persistent_peer_count() {
        let (timeouts, now) = (Timeouts::default(), Instant::now());
        let get_ping_time = |persistent_count| {
            let probe_factor = Some(compute_probe_factor(persistent_count));
            Liveness::new(now).handle_time(&timeouts, probe_factor, false, now).unwrap()
        };
        for (persistent_count, factor) in [(0, 1), (32, 1), (33, 2), (198, 7), (10_000, 8)] {
            assert_eq!(get_ping_time(persistent_count), Some(now + factor * timeouts.keepalive));
        }
    }
}
