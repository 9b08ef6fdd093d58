//! Schedules the requests to the operator's trusted checkpoint URLs.

use std::time::Duration;

use anyhow::Result;
use dervanta_types::{Checkpoint, GenesisHeader, TrustError};

/// Ends a URL whose node cannot be behind the chain, because one operator holds every validator's keys.
/// The expired checkpoint of any other URL may only show that its node has been cut off too.
pub const PAUSE_REPORT_FRAGMENT: &str = "#reports-pause";

/// The interval between two requests doubles from the minimum to the maximum.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// Earlier failures are normal while the URL's node executes the same block, and log no warning.
const WARNING_RETRY_INTERVAL: Duration = Duration::from_secs(8);

pub(super) struct CheckpointUrls {
    is_empty: bool,
    reports_pauses: bool,
    is_download_required: bool,
    /// Whether the chain seems to have advanced beyond the expired tip.
    is_checkpoint_expected: bool,
    is_request_open: bool,
    next_request_time: Duration,
    retry_interval: Duration,
}

impl CheckpointUrls {
    pub fn new(urls: &[String]) -> Self {
        Self {
            is_empty: urls.is_empty(),
            reports_pauses: urls.iter().all(|url| url.ends_with(PAUSE_REPORT_FRAGMENT)),
            is_download_required: false,
            is_checkpoint_expected: false,
            is_request_open: false,
            next_request_time: Duration::ZERO,
            retry_interval: MIN_RETRY_INTERVAL,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.is_empty
    }

    /// Returns whether every URL has [`PAUSE_REPORT_FRAGMENT`].
    pub fn reports_pauses(&self) -> bool {
        self.reports_pauses
    }

    /// Returns whether a download is required, and too few requests have failed for a warning.
    pub fn is_answer_expected(&self) -> bool {
        self.is_download_required && self.retry_interval <= WARNING_RETRY_INTERVAL
    }

    /// Repeats requests until one returns an unexpired checkpoint. Without URLs it has no effect.
    pub fn require_download(&mut self) {
        self.is_download_required = !self.is_empty();
    }

    /// Records that a recent block has arrived, or that a peer claims to be ahead. Until then no
    /// current checkpoint need exist, as before the first block of an old genesis, so the failures so
    /// far count toward neither the backoff nor a warning.
    pub fn expect_checkpoint(&mut self) {
        if self.is_download_required && !std::mem::replace(&mut self.is_checkpoint_expected, true) {
            self.retry_interval = MIN_RETRY_INTERVAL;
            self.skip_backoff();
        }
    }

    /// Lets the next poll repeat a required request at once.
    pub fn skip_backoff(&mut self) {
        self.next_request_time = Duration::ZERO;
    }

    /// Returns whether the host must start a request at the monotonic time `now`.
    pub fn start_due_request(&mut self, now: Duration) -> bool {
        let is_due =
            self.is_download_required && !self.is_request_open && now >= self.next_request_time;
        if is_due {
            (self.is_request_open, self.next_request_time) = (true, now + self.retry_interval);
            self.retry_interval = (2 * self.retry_interval).min(MAX_RETRY_INTERVAL);
        }
        is_due
    }

    /// Ends the open request, and returns its checkpoint, which may have expired at `now_ms`.
    pub fn handle_result(
        &mut self,
        result: Result<Checkpoint>,
        genesis: &GenesisHeader,
        now_ms: u64,
    ) -> Option<Checkpoint> {
        let checkpoint = result.as_ref().ok().copied();
        let expired_checkpoint = checkpoint.filter(|value| value.is_expired(genesis, now_ms));
        let error = result
            .err()
            .or(expired_checkpoint.map(|value| TrustError::Expired(value.height).into()));
        self.is_request_open = false;
        self.is_download_required = error.is_some();
        self.is_checkpoint_expected &= error.is_some();
        if let Some(error) = error
            && self.is_checkpoint_expected
            && self.retry_interval >= WARNING_RETRY_INTERVAL
        {
            tracing::warn!(event = "checkpoint_url_failed", %error, "cannot use --checkpoint-url");
        }
        checkpoint
    }
}
