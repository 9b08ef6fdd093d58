//! Replaces a damaged history record with a peer's copy, which the next record authenticates.

use dervanta_api::Access;
use dervanta_types::encoding::encode_versioned;
use dervanta_types::{Height, HistoryRecord};

use super::{Chain, ChainError};

impl Chain {
    /// Reads the stored history record of `height`, and returns whether it is damaged.
    pub fn is_history_damaged(&self, height: Height) -> bool {
        let store = &self.store.history;
        store.read_record(height).is_none() && store.lock_damaged_heights().contains(&height)
    }

    /// Returns the highest height of each run of history records that reads have found damaged.
    pub fn list_repairable_history_heights(&self) -> Vec<Height> {
        let heights = self.store.history.lock_damaged_heights();
        heights.iter().copied().filter(|height| !heights.contains(&height.get_next())).collect()
    }

    /// Stores an untrusted `record` if it is the true one of a damaged height, and returns whether
    /// it is.
    pub fn repair_history_record(&self, record: &HistoryRecord) -> Result<bool, ChainError> {
        let (store, height) = (&self.store.history, record.get_height());
        if !store.lock_damaged_heights().contains(&height) {
            return Ok(false);
        }
        let _guard = self.store.pruning_lock.lock();
        let next_record = self.open_history(Access::Disk).load_record(height.get_next());
        let is_repair = next_record
            .is_ok_and(|next| next.frontier.get_root() == record.compute_root())
            && store.lock_damaged_heights().remove(&height);
        if is_repair {
            store.log.repair(height.0, &encode_versioned(record))?;
            tracing::info!(
                event = "history_record_repaired",
                height = height.0,
                "repaired a damaged history record"
            );
        }
        Ok(is_repair)
    }
}
