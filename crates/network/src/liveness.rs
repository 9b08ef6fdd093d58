//! Keepalive and failure detection for one connection.
//!
//! A connection is pinged only if it is persistent or has sent a message since it last received
//! anything. An unused non-persistent connection therefore causes no traffic.

use tokio::time::Instant;

use crate::{Timeouts, error::ConnectionError};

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

    /// Schedules a ping or reports its timeout, and returns the next deadline.
    pub fn handle_time(
        &mut self,
        timeouts: &Timeouts,
        is_persistent: bool,
        is_initiator: bool,
        now: Instant,
    ) -> Result<Option<Instant>, ConnectionError> {
        if self.pinged_at.is_none() {
            let start =
                if is_persistent { Some(self.last_received_at) } else { self.first_sent_at };
            // The initiator pings earlier, so that one exchange restarts the timers of both ends.
            let interval =
                if is_initiator { timeouts.keepalive * 7 / 8 } else { timeouts.keepalive };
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
