//! Replaces a damaged history record with a peer's copy, which the next record authenticates.

use std::sync::Arc;

use dervanta_api::Access;
use dervanta_storage::HeightSet;
use dervanta_types::{Height, HistoryRecord};

use super::{ChainError, StoredChain};

impl StoredChain {
    /// Returns the record of `height` for a peer's repair, also if it is pruned for clients.
    pub fn read_history_record(&self, height: Height) -> Option<Arc<HistoryRecord>> {
        let record = self.head.read_state().history.get_record(height).cloned();
        record.or_else(|| self.store.read_history_record(height).map(Arc::new))
    }

    /// Reads the stored history record of `height`, and returns whether it is missing.
    pub fn is_history_damaged(&self, height: Height) -> bool {
        self.store.read_history_record(height).is_none() && self.is_history_missing(height)
    }

    /// Returns the highest height of each run of missing history records.
    pub fn list_repairable_history_heights(&self) -> Vec<Height> {
        let gaps = self.get_missing_history_heights();
        gaps.into_iter().map(|gap| Height(*gap.end())).collect()
    }

    /// Stores an untrusted `record` if it is the true one of a missing height, and returns whether
    /// it is.
    pub fn repair_history_record(&self, record: &HistoryRecord) -> Result<bool, ChainError> {
        let height = record.get_height();
        if !self.is_history_missing(height) {
            return Ok(false);
        }
        let _guard = self.store.pruning_lock.lock();
        let next_record = self.open_history(Access::Disk).load_record(height.get_next());
        let is_repair = next_record
            .is_ok_and(|next| next.frontier.get_root() == record.compute_root())
            && self.is_history_missing(height);
        if is_repair {
            self.store.history.write_record(record)?;
            tracing::info!(
                event = "history_record_repaired",
                height = height.0,
                "repaired a damaged history record"
            );
        }
        Ok(is_repair)
    }

    fn is_history_missing(&self, height: Height) -> bool {
        self.get_missing_history_heights().contains(&height.0)
    }

    /// Includes the last height of a withheld range, whose record can link that range. An archive that
    /// stopped under protocol version 1 has never had it.
    fn get_missing_history_heights(&self) -> HeightSet {
        let (history, unlinked) = (&self.store.history, &self.store.unlinked);
        let mut heights = self.get_missing_heights(&history.log);
        for range in unlinked.list_ranges() {
            if self.is_archive()
                && unlinked.is_withheld(&range)
                && history.read_record(range.last_height).is_none()
            {
                heights.insert(range.last_height.0..=range.last_height.0);
            }
        }
        heights
    }
}
