//! Follows the manifest of a history store, whose read shows whether that store is available.

use std::time::Duration;

use dervanta_chain::PublishedArchive;
use dervanta_history_store::StoreManifest;

use super::backoff::Backoff;
use super::history_source::HistorySource;

const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);
/// A failed read also defers the next by this many times its duration, so that timeouts stay rare.
const TIMEOUT_FACTOR: u32 = 4;

#[derive(Default)]
pub(super) struct StoreAvailability {
    /// `None` while the store is unavailable.
    pub manifest: Option<StoreManifest>,
    read_time: Duration,
    /// The source's count after that read.
    failure_count: u64,
    backoff: Backoff,
    /// The duration of a failed read is known only at the next poll.
    is_backoff_pending: bool,
    has_reported_absence: bool,
}

impl StoreAvailability {
    /// Reads the manifest if it is older than `max_age`, after any failed read of `source`, or when the
    /// backoff is due. It reports an empty store if `expects_segments`.
    pub fn poll_manifest(
        &mut self,
        source: &HistorySource,
        now: Duration,
        max_age: Duration,
        expects_segments: bool,
    ) {
        if std::mem::take(&mut self.is_backoff_pending) {
            let delay = (TIMEOUT_FACTOR * now.saturating_sub(self.read_time)).min(MAX_RETRY_DELAY);
            self.backoff.record_failure(now + delay, MAX_RETRY_DELAY);
        }
        let is_due = match &self.manifest {
            None => self.backoff.is_due(now),
            Some(_) => {
                now >= self.read_time + max_age
                    || source.get_failure_count() != self.failure_count
                    || (expects_segments && self.is_empty() && !self.has_reported_absence)
            }
        };
        if !is_due {
            return;
        }
        (self.manifest, self.read_time) = (source.read_manifest(), now);
        self.failure_count = source.get_failure_count();
        self.is_backoff_pending = self.manifest.is_none();
        if self.manifest.is_some() {
            self.backoff = Backoff::default();
        }
        self.has_reported_absence = expects_segments && self.is_empty();
        if self.has_reported_absence {
            source.report_failure(
                "it has no valid manifest.json of this chain; the URL must name the directory that \
                 contains the directory with the chain ID",
            );
        }
    }

    fn is_empty(&self) -> bool {
        self.manifest.as_ref().is_some_and(|manifest| *manifest == StoreManifest::default())
    }
}
