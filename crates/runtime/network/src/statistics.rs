//! Traffic counters.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// A snapshot of the counters of a [`Network`](crate::Network).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    /// Bytes written to sockets, with framing and without handshakes.
    pub bytes_sent: u64,
    /// Bytes read from sockets, with framing and without handshakes.
    pub bytes_received: u64,
    /// Messages that were passed to a connection in full.
    pub messages_sent: u64,
    /// Messages that were passed to the handler.
    pub messages_received: u64,
    /// Messages that were discarded before sending or during reassembly.
    pub dropped_messages: u64,
    /// Authenticated connections that are open now, including those that are closing.
    pub connection_count: u64,
}

#[derive(Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub fn add(&self, count: usize) {
        self.0.fetch_add(count as u64, Relaxed);
    }

    pub fn subtract(&self, count: usize) {
        self.0.fetch_sub(count as u64, Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct Counters {
    pub bytes_sent: Counter,
    pub bytes_received: Counter,
    pub messages_sent: Counter,
    pub messages_received: Counter,
    pub dropped_messages: Counter,
    pub connection_count: Counter,
}

impl Counters {
    pub fn take_snapshot(&self) -> Statistics {
        Statistics {
            bytes_sent: self.bytes_sent.0.load(Relaxed),
            bytes_received: self.bytes_received.0.load(Relaxed),
            messages_sent: self.messages_sent.0.load(Relaxed),
            messages_received: self.messages_received.0.load(Relaxed),
            dropped_messages: self.dropped_messages.0.load(Relaxed),
            connection_count: self.connection_count.0.load(Relaxed),
        }
    }
}
