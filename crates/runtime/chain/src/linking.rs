//! Withholds the unverified records below a snapshot until the verified chain above names them.
//!
//! They stay on the disk, because they are usually true and may be the only copy.

use std::sync::atomic::Ordering;

use dervanta_sync::PinnedBlock;
use dervanta_types::{BlockId, Height, HistoryBlock, HistoryRecord};

use super::unlinked_ranges::UnlinkedRange;
use super::{ChainError, StoredChain};

impl StoredChain {
    /// Serves each withheld range whose last block is `pinned_block`, or is named by the block or the
    /// history record above it.
    pub fn link_ranges(&self, pinned_block: Option<PinnedBlock>) -> Result<(), ChainError> {
        let store = &self.store;
        for range in store.unlinked.list_ranges() {
            let UnlinkedRange { first_height, last_height, last_block_id } = range;
            if last_height >= self.head.get_height() {
                continue;
            }
            let pinned_block = pinned_block.filter(|block| block.height == last_height);
            let true_id =
                self.find_linked_id(last_height).or(pinned_block.map(|block| block.block_id));
            let is_match = true_id.map(|block_id| last_block_id == block_id);
            let child_height = last_height.get_next().0;
            // The expired height covers a range that the tip has passed without a snapshot.
            if is_match == Some(true) || !store.unlinked.is_withheld(&range) {
                store.unlinked.edit_ranges(|ranges| ranges.retain(|other| *other != range))?;
                tracing::info!(event = "blocks_linked", %first_height, %last_height, "linked stored blocks to the chain above them");
            } else if is_match == Some(false)
                && store.forgery_end_height.fetch_max(child_height, Ordering::Relaxed)
                    < child_height
            {
                tracing::error!(
                    event = "blocks_forged",
                    %first_height,
                    %last_height,
                    "the stored block of last_height is forged, so the node serves none of \
                     these heights; restore an earlier backup of the data directory, or delete it if \
                     another archive has every block"
                );
            }
        }
        Ok(())
    }

    /// Returns the height below the unlinked ranges that the tip has not passed. Only the loss of a
    /// snapshot, or a crash before its publication, leaves such a range.
    pub fn find_height_below_unlinked_tip(&self) -> Option<Height> {
        let ranges = self.store.unlinked.list_ranges().into_iter();
        (ranges.filter(|range| range.last_height >= self.head.get_height()))
            .filter_map(|range| range.first_height.get_previous())
            .min()
    }

    /// Logs each range that an archive withholds.
    pub fn report_withheld_ranges(&self) {
        let unlinked = &self.store.unlinked;
        for range in unlinked.list_ranges() {
            if self.is_archive() && unlinked.is_withheld(&range) {
                tracing::warn!(
                    event = "blocks_withheld",
                    first_height = range.first_height.0,
                    last_height = range.last_height.0,
                    "nothing links these stored blocks to the verified chain; add an archive that has \
                     the blocks above them as --seed, or pass --checkpoint HEIGHT:BLOCK_ID with \
                     last_height and its ID from a trusted source"
                );
            }
        }
    }

    /// Returns whether the snapshot of `block` leaves no record of another chain above the tip. Recovery
    /// keeps the records above a damaged block, and those that extend `block` are as good as a peer's.
    pub fn may_install_snapshot(&self, block: PinnedBlock) -> bool {
        !self.has_unverified_blocks()
            || block.height > self.get_stored_height()
            || self.find_stored_id(block.height) == Some(block.block_id)
    }

    /// Durably lists the stored heights above `expired_height` that the snapshot of `snapshot_height`
    /// does not verify.
    pub(super) fn record_unlinked_ranges(
        &self,
        expired_height: Height,
        snapshot_height: Height,
    ) -> Result<(), ChainError> {
        let (store, stored_height) = (&self.store, self.get_stored_height());
        let tip = &self.head.read_state().tip;
        let executed_range = (expired_height < tip.height).then(|| UnlinkedRange {
            first_height: expired_height.get_next(),
            last_height: tip.height,
            last_block_id: tip.block_id,
        });
        // The records that recovery has kept above a damaged block may not extend the tip.
        let mut unexecuted_range = None;
        let base_height = expired_height.max(tip.height);
        // The lowest of them may be of another chain than the higher ones.
        let descendant_range = self.find_descendant_range(base_height.get_next(), snapshot_height);
        if stored_height < snapshot_height {
            let base_height = descendant_range.map_or(base_height, |range| range.last_height);
            let first_height = base_height.get_next();
            let mut heights = (first_height.0..=stored_height.0).rev().map(Height);
            unexecuted_range = heights.find_map(|last_height| {
                let last_block_id = self.find_stored_id(last_height)?;
                Some(UnlinkedRange { first_height, last_height, last_block_id })
            });
            // No block ID can ever link the higher results.
            store.truncate_results(
                unexecuted_range.map_or(base_height, |range| range.last_height),
            )?;
        }
        store.unlinked.edit_ranges(|ranges| {
            for range in [executed_range, descendant_range, unexecuted_range].into_iter().flatten()
            {
                if !ranges.contains(&range) {
                    ranges.push(range);
                }
            }
        })
    }

    /// Returns the stored `first_height` with its consecutive descendants, unless they reach `snapshot_height`.
    fn find_descendant_range(
        &self,
        first_height: Height,
        snapshot_height: Height,
    ) -> Option<UnlinkedRange> {
        let mut last =
            PinnedBlock { height: first_height, block_id: self.find_stored_id(first_height)? };
        while last.height < snapshot_height {
            let Some(block_id) = self.find_child_id(last) else {
                let (last_height, last_block_id) = (last.height, last.block_id);
                return Some(UnlinkedRange { first_height, last_height, last_block_id });
            };
            last = PinnedBlock { height: last.height.get_next(), block_id };
        }
        None
    }

    /// Returns the ID in the stored history record or block that extends `parent`.
    fn find_child_id(&self, parent: PinnedBlock) -> Option<BlockId> {
        let (store, height) = (&self.store, parent.height.get_next());
        let parent_root = (store.read_history_record(parent.height))
            .filter(|record| get_recorded_id(record) == Some(parent.block_id))
            .map(|record| record.compute_root());
        let record = store
            .read_history_record(height)
            .filter(|record| Some(record.frontier.get_root()) == parent_root);
        record.as_ref().and_then(get_recorded_id).or_else(|| {
            let header = store.read_block(height)?.block.header;
            (header.parent_id == parent.block_id).then(|| header.compute_id())
        })
    }

    /// Returns the block ID of `height` according to the records that are not withheld, even above the tip.
    pub(super) fn find_stored_id(&self, height: Height) -> Option<BlockId> {
        let read_header = |height| Some(self.store.read_block(height)?.block.header);
        (self.store.read_history_record(height).as_ref().and_then(get_recorded_id))
            .or_else(|| Some(read_header(height)?.compute_id()))
            .or_else(|| Some(read_header(height.get_next())?.parent_id))
    }

    /// Returns the block ID of `height` to which a served record of the next height commits.
    fn find_linked_id(&self, height: Height) -> Option<BlockId> {
        if let Some(child) = self.load_final_block(height.get_next()) {
            return Some(child.block.header.parent_id);
        }
        let root = self.read_history_record(height.get_next())?.frontier.get_root();
        let record = self.store.history.read_record(height)?;
        get_recorded_id(&record).filter(|_| record.compute_root() == root)
    }
}

/// The history holds no block IDs of protocol version 1.
fn get_recorded_id(record: &HistoryRecord) -> Option<BlockId> {
    let HistoryBlock::Recorded(block) = record.entry.block else { return None };
    Some(block.block_id)
}
