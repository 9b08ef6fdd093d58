//! The final heights whose records the node should hold, but does not.
//!
//! These are the damaged heights of a log, and on an archive also those below its range.

use std::ops::RangeInclusive;
use std::sync::atomic::Ordering;

use dervanta_storage::{HeightLog, HeightSet};
use dervanta_types::{FinalBlock, Height};

use super::StoredChain;

/// Number of heights at the end of each gap that [`StoredChain::get_damaged_heights`] lists.
const LISTED_HEIGHT_COUNT: usize = 16;

impl StoredChain {
    /// Returns whether the node keeps every block, by its options or by its data directory.
    pub fn is_archive(&self) -> bool {
        self.store.is_archive()
    }

    /// Finds the lost records of every log, without reading the others.
    pub fn find_lost_records(&self) {
        let store = &self.store;
        [&store.blocks, &store.results, &store.history.log]
            .into_iter()
            .for_each(HeightLog::find_lost_records);
    }

    /// Returns the ascending runs of heights whose blocks are missing.
    pub fn list_block_gaps(&self) -> Vec<RangeInclusive<u64>> {
        self.get_missing_heights(&self.store.blocks).into_iter().collect()
    }

    /// Returns the highest heights of each run of missing blocks, ascending, because a block is
    /// verified against its child; see [`ChainWriter::repair_block`](crate::ChainWriter::repair_block).
    pub fn get_damaged_heights(&self) -> Vec<Height> {
        let gaps = self.list_block_gaps().into_iter().rev();
        let mut heights = Vec::from_iter(gaps.flat_map(|gap| gap.rev().take(LISTED_HEIGHT_COUNT)));
        heights.reverse();
        heights.into_iter().map(Height).collect()
    }

    /// Returns the stored block after the tip. Recovery keeps the blocks above a damaged one, and
    /// they can be executed once a peer has supplied that one.
    pub fn load_unexecuted_block(&self) -> Option<FinalBlock> {
        let height = self.head.get_height().get_next();
        self.store.read_block(height).filter(|_| !self.store.is_forged(height))
    }

    /// Records that no peer supplies the block of `height`, so that an archive's index continues above
    /// it. `None` makes the index wait for the repair of each missing block.
    pub fn set_unavailable_height(&self, height: Option<Height>) {
        let height = height.filter(|_| self.is_archive()).unwrap_or_default();
        self.store.unavailable_height.store(height.0, Ordering::Relaxed);
    }

    /// Returns the height of [`Self::set_unavailable_height`] or the one after a forged block, or 0.
    pub(super) fn get_unavailable_height(&self) -> Height {
        let forgery_end_height = self.store.forgery_end_height.load(Ordering::Relaxed);
        Height(self.store.unavailable_height.load(Ordering::Relaxed).max(forgery_end_height))
    }

    pub(super) fn get_missing_results_heights(&self) -> HeightSet {
        self.get_missing_heights(&self.store.results)
    }

    /// Returns the heights whose blocks are missing or withheld.
    pub(super) fn get_unreadable_block_heights(&self) -> HeightSet {
        let withheld_heights = self.store.unlinked.get_withheld_heights();
        withheld_heights.union(&self.get_missing_heights(&self.store.blocks)).collect()
    }

    /// Returns the heights up to the tip that are missing from `log`, except the withheld ones, at
    /// which nothing can verify a repair.
    pub(super) fn get_missing_heights(&self, log: &HeightLog) -> HeightSet {
        let mut heights = log.get_damaged_heights();
        if let Some(range) = log.get_range().filter(|range| self.is_archive() && *range.start() > 1)
        {
            heights.insert(1..=range.start() - 1);
        }
        heights.remove(self.head.get_height().get_next().0..=u64::MAX);
        self.store
            .unlinked
            .get_withheld_heights()
            .into_iter()
            .for_each(|range| heights.remove(range));
        heights
    }
}
