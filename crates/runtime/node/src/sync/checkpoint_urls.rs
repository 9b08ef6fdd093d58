//! Downloads a checkpoint from the operator's trusted URLs.

use std::fs;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use dervanta_http_client::fetch_checkpoint;
use dervanta_storage::write_file_atomically;
use dervanta_types::{Checkpoint, GenesisHeader};

/// This file is in the data directory from the expiry of the tip until the chain has reached a
/// downloaded checkpoint. Without it, a restart would trust a forged tip with a recent timestamp.
const MARKER_FILE_NAME: &str = "checkpoint-required";

/// The interval between two requests doubles from the minimum to the maximum.
const MIN_RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// Earlier failures are normal while the URL's node executes the same block, and log no warning.
const WARNING_RETRY_INTERVAL: Duration = Duration::from_secs(8);

pub(super) struct CheckpointUrls {
    urls: Vec<String>,
    marker_path: PathBuf,
    has_marker: bool,
    is_download_required: bool,
    /// Whether the chain seems to have advanced beyond the expired tip.
    is_checkpoint_expected: bool,
    next_request_time: Instant,
    retry_interval: Duration,
    /// The thread that requests `urls`.
    request: Option<JoinHandle<Result<Checkpoint>>>,
}

impl CheckpointUrls {
    pub fn new(urls: Vec<String>, data_directory: &Path) -> Self {
        let marker_path = data_directory.join(MARKER_FILE_NAME);
        let has_marker = !urls.is_empty() && marker_path.exists();
        Self {
            urls,
            marker_path,
            has_marker,
            is_download_required: has_marker,
            is_checkpoint_expected: false,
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

    /// Repeats requests until one succeeds, also after a restart. Without URLs it has no effect.
    pub fn require_download(&mut self) -> Result<()> {
        self.is_download_required = !self.is_empty();
        if self.is_download_required && !std::mem::replace(&mut self.has_marker, true) {
            write_file_atomically(&self.marker_path, &[], 0o644)?;
        }
        Ok(())
    }

    /// Records that the chain has reached the downloaded checkpoint.
    pub fn remove_marker(&mut self) -> Result<()> {
        if std::mem::take(&mut self.has_marker) {
            fs::remove_file(&self.marker_path)
                .with_context(|| format!("cannot remove {:?}", self.marker_path))?;
        }
        Ok(())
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

    /// Starts a request that is due, and returns the unexpired checkpoint of a finished one.
    pub fn poll_download(&mut self, genesis: &GenesisHeader, now_ms: u64) -> Option<Checkpoint> {
        if self.is_download_required
            && self.request.is_none()
            && Instant::now() >= self.next_request_time
        {
            self.start_request(genesis.clone(), now_ms);
        }
        let result = self.request.take_if(|thread| thread.is_finished())?.join().ok()?;
        self.is_download_required = result.is_err();
        self.is_checkpoint_expected &= result.is_err();
        if let Err(error) = &result
            && self.is_checkpoint_expected
            && self.retry_interval >= WARNING_RETRY_INTERVAL
        {
            tracing::warn!(event = "checkpoint_url_failed", %error, "cannot use --checkpoint-url");
        }
        result.ok()
    }

    fn start_request(&mut self, genesis: GenesisHeader, now_ms: u64) {
        self.next_request_time = Instant::now() + self.retry_interval;
        self.retry_interval = (2 * self.retry_interval).min(MAX_RETRY_INTERVAL);
        let urls = self.urls.clone();
        let download = move || {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            Ok(runtime.block_on(fetch_checkpoint(&urls, &genesis, now_ms))?)
        };
        self.request = thread::Builder::new().name("checkpoint".into()).spawn(download).ok();
    }
}
