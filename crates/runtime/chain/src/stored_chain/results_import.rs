//! Takes from an untrusted source the results that the node cannot recompute.
//!
//! They lack the fields that no hash covers, so their heights stay missing from the results log, and
//! an archive still recomputes them if the lost blocks arrive.

use dervanta_ledger::{compute_max_entry_results_bytes, decode_proven_results};
use dervanta_storage::HeightSet;
use dervanta_types::Height;

use crate::{ChainError, StoredChain};

impl StoredChain {
    /// Returns the heights that have a history record but no results, which the node cannot recompute.
    pub fn get_importable_heights(&self) -> HeightSet {
        let mut heights = match self.is_archive() {
            true => self.find_unreplayable_heights(),
            false => self.find_lost_retained_heights(),
        };
        let Some(log) = self.store.imported_results.as_ref().filter(|_| !heights.is_empty()) else {
            return HeightSet::new();
        };
        let missing_records = self.get_missing_heights(&self.store.logs.history);
        for excluded_heights in log.get_intact_heights().into_iter().chain(missing_records) {
            heights.remove(excluded_heights);
        }
        heights
    }

    /// Returns the retained heights whose results a pruning node has lost.
    fn find_lost_retained_heights(&self) -> HeightSet {
        let mut heights = self.get_missing_results_heights();
        heights.remove(0..=self.get_oldest_height().0.saturating_sub(1));
        heights
    }

    /// Returns an archive's heights without results whose replay needs a block that no peer supplies.
    fn find_unreplayable_heights(&self) -> HeightSet {
        let (mut heights, unavailable_height) = (HeightSet::new(), self.get_unavailable_height().0);
        if unavailable_height == 0 {
            return heights;
        }
        let missing_blocks = self.get_missing_block_heights();
        for (first_height, last_height) in
            self.get_missing_results_heights().into_iter().map(|gap| gap.into_inner())
        {
            let base_height = self.find_base_height(first_height, &[]).unwrap_or_default();
            let replayed_heights = base_height.get_next().0..=last_height;
            if let Some(gap) = missing_blocks.overlapping(&replayed_heights).next()
                && *gap.start() <= unavailable_height
            {
                heights.insert(first_height.max(*gap.start())..=last_height);
            }
        }
        heights
    }

    /// Returns an upper bound on the size of the results of `height`, if its history record is stored.
    pub fn read_max_results_bytes(&self, height: Height) -> Option<usize> {
        Some(compute_max_entry_results_bytes(&self.read_history_record(height)?.entry))
    }

    /// Stores the proven part of the untrusted results in `bytes`, if `height` is importable and they
    /// match its history record. Returns whether it does.
    pub fn import_results(&self, height: Height, bytes: &[u8]) -> Result<bool, ChainError> {
        if self.get_importable_heights().contains(&height.0)
            && let Some(record) = self.read_history_record(height)
            && let Some(results) = decode_proven_results(bytes, &record)
        {
            self.store.write_imported_results(&results)?;
            let message = "verified and stored block results that cannot be recomputed";
            tracing::info!(event = "results_imported", height = height.0, message);
            return Ok(true);
        }
        Ok(false)
    }
}
