//! Downloads snapshots from history stores. Only false content is rejected permanently.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_chain::{Chain, ChainError, VerifiedSnapshot};
use dervanta_storage::SnapshotDownload;
use dervanta_sync::SnapshotOffer;
use dervanta_types::{BlockId, Height};

use super::backoff::Backoff;
use super::history_source::HistorySource;
use super::service::verify_snapshot;

const MAX_RETRY_DELAY: Duration = Duration::from_secs(60);

/// The position of a source, and the height of its snapshot.
type SnapshotKey = (usize, Height);

#[derive(Default)]
pub(super) struct SnapshotAttempts {
    false_snapshots: BTreeSet<SnapshotKey>,
    backoffs: BTreeMap<SnapshotKey, Backoff>,
    /// The last download that stopped at a failed read. Its next attempt keeps the stored chunks.
    unfinished: Option<(SnapshotKey, SnapshotOffer, SnapshotDownload)>,
}

impl SnapshotAttempts {
    pub fn is_due(&self, key: SnapshotKey, now: Duration) -> bool {
        !self.false_snapshots.contains(&key)
            && self.backoffs.get(&key).is_none_or(|backoff| backoff.is_due(now))
    }

    /// Defers the next attempt, in case this one fails.
    pub fn record_attempt(&mut self, key: SnapshotKey, now: Duration) {
        self.backoffs.entry(key).or_default().record_failure(now, MAX_RETRY_DELAY);
    }

    /// Forgets the snapshots that the tip of `height` has reached.
    pub fn remove_reached(&mut self, height: Height) {
        self.false_snapshots.retain(|key| key.1 > height);
        self.backoffs.retain(|key, _| key.1 > height);
        self.unfinished.take_if(|(key, ..)| key.1 <= height);
    }

    /// Returns the snapshot of `height`, whose next block has the proven `anchor_id`, or `None` after
    /// a failure that does not stop the node.
    pub fn fetch_snapshot(
        &mut self,
        chain: &Chain,
        source: &HistorySource,
        (height, anchor_id): (Height, BlockId),
        free_bytes: u64,
    ) -> Result<Option<VerifiedSnapshot>, ChainError> {
        match self.download_snapshot(chain, source, (height, anchor_id), free_bytes) {
            Err(error @ ChainError::InvalidSnapshot { .. }) => {
                source.report_failure(error);
                self.false_snapshots.insert((source.position, height));
                Ok(None)
            }
            Err(error @ ChainError::DamagedDownload(_)) => {
                tracing::warn!(%error, "downloading the snapshot again");
                Ok(None)
            }
            result => result,
        }
    }

    fn download_snapshot(
        &mut self,
        chain: &Chain,
        source: &HistorySource,
        (height, anchor_id): (Height, BlockId),
        free_bytes: u64,
    ) -> Result<Option<VerifiedSnapshot>, ChainError> {
        let reject_snapshot =
            |cause| ChainError::InvalidSnapshot { anchor_height: height.get_next(), cause };
        let defer_snapshot = |cause: &str| {
            source.report_failure(format!("its snapshot of height {height} {cause}"));
            Ok(None)
        };
        let key = (source.position, height);
        let (offer, mut download) = match self.unfinished.take_if(|(other, ..)| *other == key) {
            Some((_, offer, download)) => (offer, download),
            None => {
                let Some(offer) = source.read_offer(height) else {
                    return defer_snapshot("has no readable descriptor");
                };
                if offer.anchor.compute_id() != anchor_id || !offer.manifest.is_well_formed() {
                    return Err(reject_snapshot("its descriptor is false".into()));
                }
                // A false manifest is detected only after its download, and a full disk stops the node.
                if offer.manifest.size_bytes > free_bytes / 2 {
                    return defer_snapshot("exceeds half of the free space of data_directory");
                }
                self.unfinished = None;
                let download = chain.stored.begin_download(height, (*offer.manifest).clone())?;
                (offer, download)
            }
        };
        for index in download.list_missing_chunks() {
            let Some(chunk) = source.read_chunk(height, index) else {
                self.unfinished = Some((key, offer, download));
                return defer_snapshot(&format!("has no readable chunk {index}"));
            };
            if !download.write_chunk(index, &chunk)? {
                return Err(reject_snapshot(format!("chunk {index} is false")));
            }
        }
        verify_snapshot(chain, download, &offer.anchor).map(Some)
    }
}
