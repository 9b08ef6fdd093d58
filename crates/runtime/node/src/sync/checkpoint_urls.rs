//! Downloads a checkpoint from the operator's trusted URLs.

use std::path::Path;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::Result;
use dervanta_http_client::fetch_newest_checkpoint;
use dervanta_types::{Checkpoint, GenesisHeader, Height, TrustError};

use super::marker_file::MarkerFile;

/// This file is in the data directory from the download of a checkpoint until the chain has
/// reached it. Without it, a restart would trust a forged tip with a recent timestamp.
const MARKER_FILE_NAME: &str = "checkpoint-required";
/// This file is in the data directory from a URL's expired checkpoint until a URL supplies an
/// unexpired checkpoint. The URL's node may merely have been behind, so a restart keeps asking.
const PAUSE_MARKER_FILE_NAME: &str = "checkpoint-expected";

/// Ends a URL whose node cannot be behind the chain, because one operator holds every validator's keys.
/// The expired checkpoint of any other URL may only show that its node has been cut off too.
pub const PAUSE_REPORT_FRAGMENT: &str = "#reports-pause";

/// The interval between two requests doubles from the minimum to the maximum.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// Earlier failures are normal while the URL's node executes the same block, and log no warning.
const WARNING_RETRY_INTERVAL: Duration = Duration::from_secs(8);

pub(super) struct CheckpointUrls {
    urls: Vec<String>,
    marker: MarkerFile,
    pause_marker: MarkerFile,
    is_download_required: bool,
    /// Whether the chain seems to have advanced beyond the expired tip.
    is_checkpoint_expected: bool,
    /// The height of the expired checkpoint that the last request returned, if it did.
    paused_height: Option<Height>,
    next_request_time: Instant,
    retry_interval: Duration,
    /// The thread that requests `urls`.
    request: Option<JoinHandle<Result<Checkpoint>>>,
}

impl CheckpointUrls {
    pub fn new(urls: Vec<String>, data_directory: &Path) -> Self {
        let [marker, pause_marker] = [MARKER_FILE_NAME, PAUSE_MARKER_FILE_NAME]
            .map(|name| MarkerFile::load(data_directory.join(name), !urls.is_empty()));
        Self {
            urls,
            is_download_required: marker.is_set() || pause_marker.is_set(),
            marker,
            pause_marker,
            is_checkpoint_expected: false,
            paused_height: None,
            next_request_time: Instant::now(),
            retry_interval: MIN_RETRY_INTERVAL,
            request: None,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.urls.is_empty()
    }

    pub fn is_download_required(&self) -> bool {
        self.is_download_required
    }

    pub fn has_marker(&self) -> bool {
        self.marker.is_set()
    }

    /// Returns the highest height at which the URLs' nodes have stopped, if their checkpoints have all
    /// expired.
    pub fn get_paused_height(&self) -> Option<Height> {
        self.paused_height
    }

    /// Returns whether URLs with [`PAUSE_REPORT_FRAGMENT`] have stopped at or above `tip_height`.
    pub fn has_pause_report(&self, tip_height: Height) -> bool {
        self.get_paused_height().is_some_and(|height| height >= tip_height)
            && self.urls.iter().all(|url| url.ends_with(PAUSE_REPORT_FRAGMENT))
    }

    /// Returns whether a download is required, and too few requests have failed for a warning.
    pub fn is_answer_expected(&self) -> bool {
        self.is_download_required && self.retry_interval <= WARNING_RETRY_INTERVAL
    }

    /// Repeats requests until one returns an unexpired checkpoint. Without URLs it has no effect.
    pub fn require_download(&mut self) {
        self.is_download_required = !self.is_empty();
    }

    /// Requires another download after a restart.
    pub fn write_marker(&mut self) -> Result<()> {
        self.marker.set_flag(true)?;
        self.pause_marker.set_flag(false)
    }

    /// Records that the chain has reached the downloaded checkpoint.
    pub fn remove_marker(&mut self) -> Result<()> {
        self.marker.set_flag(false)
    }

    /// Continues the requests after a restart, without suspending the node.
    pub fn write_pause_marker(&mut self) -> Result<()> {
        self.pause_marker.set_flag(true)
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
        self.next_request_time = Instant::now();
    }

    /// Starts a request that is due, and returns the checkpoint of a finished one. It may have expired.
    pub fn poll_download(&mut self, genesis: &GenesisHeader, now_ms: u64) -> Option<Checkpoint> {
        if self.is_download_required
            && self.request.is_none()
            && Instant::now() >= self.next_request_time
        {
            self.start_request(genesis.clone(), now_ms);
        }
        let result = self.request.take_if(|thread| thread.is_finished())?.join().ok()?;
        let checkpoint = result.as_ref().ok().copied();
        let expired_checkpoint = checkpoint.filter(|value| value.is_expired(genesis, now_ms));
        self.paused_height = expired_checkpoint.map(|checkpoint| checkpoint.height);
        let error =
            result.err().or(self.paused_height.map(|height| TrustError::Expired(height).into()));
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

    fn start_request(&mut self, genesis: GenesisHeader, now_ms: u64) {
        self.next_request_time = Instant::now() + self.retry_interval;
        self.retry_interval = (2 * self.retry_interval).min(MAX_RETRY_INTERVAL);
        let urls = self.urls.clone();
        let download = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            Ok(runtime.block_on(fetch_newest_checkpoint(&urls, &genesis, now_ms))?)
        };
        self.request = thread::Builder::new().name("checkpoint".into()).spawn(download).ok();
    }
}
