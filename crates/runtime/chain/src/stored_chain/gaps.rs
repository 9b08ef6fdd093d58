//! The final heights whose records the node should hold, but does not.
//!
//! These are the damaged heights of a log, and those below its range that the node retains.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;

use dervanta_storage::{HeightLog, HeightSet};
use dervanta_types::{FinalBlock, Height};

use crate::{BlockArchive, ChainError, StoredChain};

/// Number of heights at the end of each gap that [`StoredChain::get_damaged_heights`] lists.
const LISTED_HEIGHT_COUNT: usize = 16;

impl StoredChain {
    /// Returns whether the node keeps every block, by its options or by its data directory.
    pub fn is_archive(&self) -> bool {
        self.store.is_archive()
    }

    /// Finds the lost records of every log, without reading the others.
    pub fn find_lost_records(&self) {
        self.iter_logs().for_each(HeightLog::find_lost_records);
    }

    pub(super) fn iter_logs(&self) -> impl Iterator<Item = &HeightLog> {
        let logs = self.store.logs.list_logs().into_iter().chain([&self.store.leaves.pages]);
        logs.chain(&self.store.imported_results)
    }

    /// Returns the ascending runs of heights whose blocks are missing.
    pub fn list_block_gaps(&self) -> Vec<RangeInclusive<u64>> {
        self.get_missing_heights(&self.store.logs.blocks).into_iter().collect()
    }

    /// Returns the highest heights of each run of missing blocks, ascending, because a block is
    /// verified against its child; see [`ChainWriter::repair_block`](crate::ChainWriter::repair_block).
    pub fn get_damaged_heights(&self) -> Vec<Height> {
        // Only an archive keeps asking for the blocks that no peer has.
        let min_height = if self.is_archive() { 0 } else { self.get_unavailable_height().0 };
        let gaps = self.list_block_gaps().into_iter().rev().filter(|gap| *gap.end() > min_height);
        let mut heights = Vec::from_iter(gaps.flat_map(|gap| gap.rev().take(LISTED_HEIGHT_COUNT)));
        heights.reverse();
        heights.into_iter().map(Height).collect()
    }

    /// Returns the highest height up to `max_height` whose block is stored.
    pub fn find_last_block_height(&self, max_height: Height) -> Option<Height> {
        let max_height = max_height.min(self.head.get_height()).0;
        let mut runs = self.store.logs.blocks.get_intact_heights().into_iter();
        runs.rfind(|run| *run.start() <= max_height).map(|run| Height(max_height.min(*run.end())))
    }

    /// Returns whether the block of `height` is missing, and its history record is stored.
    pub fn has_record_without_block(&self, height: Height) -> bool {
        let logs = &self.store.logs;
        self.is_missing(&logs.blocks, height) && logs.history.is_intact(height.0)
    }

    /// Returns the stored block after the tip. Recovery keeps the blocks above a damaged one, and
    /// they can be executed once a peer has supplied that one.
    pub fn load_unexecuted_block(&self) -> Option<FinalBlock> {
        let height = self.head.get_height().get_next();
        self.store.logs.read_block(height)
    }

    /// Returns whether the log has the block after the tip, as far as it knows without a read.
    pub fn has_unexecuted_block(&self) -> bool {
        self.store.logs.blocks.is_intact(self.head.get_height().get_next().0)
    }

    /// Records that no peer supplies the block of `height`, so that the index continues above it. `None`
    /// makes it wait for each missing block. A pruning node gives up only those that it has skipped.
    pub fn set_unavailable_height(&self, height: Option<Height>) {
        let height =
            height.filter(|&height| self.is_archive() || height < self.get_oldest_height());
        self.unavailable_height.store(height.unwrap_or_default().0, Ordering::Relaxed);
    }

    /// Returns the height of [`Self::set_unavailable_height`], or 0.
    pub(crate) fn get_unavailable_height(&self) -> Height {
        Height(self.unavailable_height.load(Ordering::Relaxed))
    }

    pub(crate) fn get_missing_results_heights(&self) -> HeightSet {
        self.get_missing_heights(&self.store.logs.results)
    }

    /// Returns the missing heights of each log that peers or a replay can restore. Only an archive
    /// restores results.
    pub fn list_restorable_heights(&self) -> Vec<HeightSet> {
        let logs = &self.store.logs;
        let logs = [&logs.blocks, &logs.history]
            .into_iter()
            .chain(self.is_archive().then_some(&logs.results));
        logs.map(|log| self.get_missing_heights(log)).collect()
    }

    /// Returns the heights of the stored blocks, of the complete results and of the history records.
    pub fn list_intact_heights(&self) -> Vec<HeightSet> {
        self.store.logs.list_logs().map(HeightLog::get_intact_heights).into()
    }

    pub(crate) fn get_missing_block_heights(&self) -> HeightSet {
        self.get_missing_heights(&self.store.logs.blocks)
    }

    pub(crate) fn is_missing(&self, log: &HeightLog, height: Height) -> bool {
        self.get_missing_heights(log).contains(&height.0)
    }

    /// Calls `write_record` if `height` is missing from `log` and not pruned, and returns whether it is.
    pub(crate) fn write_if_missing(
        &self,
        log: &HeightLog,
        height: Height,
        write_record: impl FnOnce() -> Result<(), ChainError>,
    ) -> Result<bool, ChainError> {
        let _guard = self.store.pruning_lock.lock();
        Ok(self.is_missing(log, height).then(write_record).transpose()?.is_some())
    }

    /// Returns the heights up to the tip that are missing from `log`.
    pub(crate) fn get_missing_heights(&self, log: &HeightLog) -> HeightSet {
        let mut heights = log.get_damaged_heights();
        // Pruning removes the blocks first, so this order never counts a pruned record as missing.
        let range = log.get_range();
        let min_height = if self.is_archive() { 1 } else { self.get_oldest_height().0.max(1) };
        if let Some(range) = range.filter(|range| *range.start() > min_height) {
            heights.insert(min_height..=range.start() - 1);
        }
        heights.remove(self.head.get_height().get_next().0..=u64::MAX);
        heights
    }
}
