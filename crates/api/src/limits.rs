//! Bounds on the resources that clients can occupy.

use std::time::Duration;

/// Limits of one server. A request beyond a concurrency limit gets 429.
#[derive(Debug, Clone)]
pub struct ApiLimits {
    /// Open connections. Further connections stay in the listen backlog.
    pub max_connection_count: usize,
    /// Requests in progress, except those for status and health.
    pub max_request_count: usize,
    /// Requests that wait for a receipt, a height or a certificate.
    pub max_long_poll_count: usize,
    /// Transactions that await or undergo admission.
    pub max_queued_transaction_count: usize,
    /// Requests that await or perform a disk read.
    pub max_queued_disk_read_count: usize,
    /// Open event streams.
    pub max_event_stream_count: usize,
    /// Concurrent disk reads for the replay of events. Further streams wait for their turn.
    pub max_replay_read_count: usize,
    /// Size of one request body.
    pub max_body_bytes: usize,
    /// Total size of the request bodies that are being received.
    pub max_buffered_body_bytes: usize,
    /// Time to receive a request's headers. It also closes idle connections.
    pub header_timeout: Duration,
    /// Time to receive a request's body.
    pub body_timeout: Duration,
    /// Time for which a read waits for `min_height` and for a state certificate, together.
    pub read_wait_timeout: Duration,
    /// Time without an event after which a stream sends a comment.
    pub keep_alive_interval: Duration,
}

impl Default for ApiLimits {
    fn default() -> Self {
        Self {
            max_connection_count: 8192,
            max_request_count: 4096,
            max_long_poll_count: 2048,
            max_queued_transaction_count: 16_384,
            max_queued_disk_read_count: 256,
            max_event_stream_count: 2048,
            max_replay_read_count: 1,
            max_body_bytes: 2 << 20,
            max_buffered_body_bytes: 64 << 20,
            header_timeout: Duration::from_secs(30),
            body_timeout: Duration::from_secs(10),
            read_wait_timeout: Duration::from_secs(2),
            keep_alive_interval: Duration::from_secs(5),
        }
    }
}
