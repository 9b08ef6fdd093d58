//! Bounds on the resources that clients can occupy.

use std::sync::Arc;
use std::time::Duration;

use rustix::process::{self, getrlimit};

use crate::proxies::TrustedProxy;
use crate::quota::{Quotas, Resource};
use crate::response_pacer::Uplink;

/// This much of a request body or a response is bounded by the connection count alone, so that a
/// purchase and its receipt pass while large transfers hold the byte budgets.
pub(crate) const UNCHARGED_BYTES: usize = 8 * 1024;
/// The API takes at most half of the file descriptors beyond these; peers and files need the rest.
const RESERVED_DESCRIPTOR_COUNT: u64 = 512;
const MIN_CONNECTION_COUNT: u64 = 16;

/// Limits of one server, which its clients share. A request beyond one gets 429.
#[derive(Clone)]
pub struct ApiLimits {
    /// Open connections, if the process has enough file descriptors.
    pub max_connection_count: usize,
    /// Requests in progress, except those for status and health.
    pub max_request_count: usize,
    /// Requests that wait for a receipt, a height or a certificate.
    pub max_long_poll_count: usize,
    /// Queries of the receipt requests in progress.
    pub max_receipt_query_count: usize,
    /// Transactions that await or undergo admission.
    pub max_queued_transaction_count: usize,
    /// Requests that await or perform a disk read.
    pub max_queued_disk_read_count: usize,
    /// Requests that await or perform a read from a history store.
    pub max_queued_remote_read_count: usize,
    /// Open event streams.
    pub max_event_stream_count: usize,
    /// Concurrent disk reads for the replay of events. Further streams wait for their turn.
    pub max_replay_read_count: usize,
    /// Size of one request body.
    pub max_body_bytes: usize,
    /// Total size of the request bodies that are being received or await admission.
    pub max_buffered_body_bytes: usize,
    /// Total size of the responses that are being sent, except block bodies.
    pub max_unsent_response_bytes: usize,
    /// Total size of the block bodies that are being sent.
    pub max_unsent_block_bytes: usize,
    /// Time to receive a request's headers. It also closes idle connections.
    pub header_timeout: Duration,
    /// Time to receive a request's body.
    pub body_timeout: Duration,
    /// Time for which a read waits for `min_height` and for a state certificate, together.
    pub read_wait_timeout: Duration,
    /// Time without an event after which a stream sends a comment.
    pub keep_alive_interval: Duration,
    /// Wait for a signature check from which further submissions are refused.
    pub max_queue_delay: Duration,
    /// The link whose spare rate limits the responses.
    pub uplink: Option<Arc<dyn Uplink>>,
    /// Their requests are charged to the clients that they name.
    pub trusted_proxies: Vec<TrustedProxy>,
}

impl Default for ApiLimits {
    fn default() -> Self {
        Self {
            max_connection_count: 8192,
            max_request_count: 4096,
            max_long_poll_count: 2048,
            max_receipt_query_count: 500_000,
            max_queued_transaction_count: 16_384,
            max_queued_disk_read_count: 256,
            max_queued_remote_read_count: 256,
            max_event_stream_count: 2048,
            max_replay_read_count: 1,
            max_body_bytes: 2 << 20,
            max_buffered_body_bytes: 64 << 20,
            max_unsent_response_bytes: 64 << 20,
            max_unsent_block_bytes: 64 << 20,
            header_timeout: Duration::from_secs(30),
            body_timeout: Duration::from_secs(10),
            read_wait_timeout: Duration::from_secs(2),
            keep_alive_interval: Duration::from_secs(5),
            max_queue_delay: Duration::from_millis(100),
            uplink: None,
            trusted_proxies: Vec::new(),
        }
    }
}

impl ApiLimits {
    pub(crate) fn create_quotas(&self) -> Quotas {
        let descriptor_count = getrlimit(process::Resource::Nofile).current.unwrap_or(u64::MAX);
        let spare_count = descriptor_count.saturating_sub(RESERVED_DESCRIPTOR_COUNT) / 2;
        let connection_count =
            spare_count.max(MIN_CONNECTION_COUNT).min(self.max_connection_count as u64);
        Quotas::new([
            (Resource::Connections, connection_count as usize),
            (Resource::Requests, self.max_request_count),
            (Resource::LongPolls, self.max_long_poll_count),
            (Resource::ReceiptQueries, self.max_receipt_query_count),
            (Resource::EventStreams, self.max_event_stream_count),
            (Resource::QueuedTransactions, self.max_queued_transaction_count),
            (Resource::QueuedDiskReads, self.max_queued_disk_read_count),
            (Resource::QueuedRemoteReads, self.max_queued_remote_read_count),
            (Resource::BodyBytes, self.max_buffered_body_bytes),
            (Resource::ResponseBytes, self.max_unsent_response_bytes),
            (Resource::BlockBytes, self.max_unsent_block_bytes),
        ])
    }
}
