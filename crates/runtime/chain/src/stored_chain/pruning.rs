//! Collects the inputs of retention, and carries out its plan.

use std::path::Path;

use dervanta_storage::{SnapshotStore, StoragePath};
use dervanta_types::{ChainId, Height};

use super::index_lag::{IndexLag, MAX_INDEX_LAG_HEIGHTS};
use super::retention::{RetentionInputs, compute_retention_plan};
use crate::store::Store;
use crate::{ChainError, ChainOptions, StoredChain};

/// Pruning removes unpublished records, and those that the index lacks, only to
/// keep this much of the disk free.
const MIN_FREE_BYTES: u64 = 4 << 30;
/// What a start needs besides its snapshots, to rewrite the last segments and to store new blocks.
const START_FREE_BYTES: u64 = 512 << 20;

/// What the readers of the store have asked pruning to keep.
#[derive(Clone, Copy, Default)]
pub(crate) struct RetentionHolds {
    /// The lowest height that a peer has fetched since the last pruning.
    leased_height: Option<Height>,
    unpublished_height: Option<Height>,
    deficit_bytes: u64,
    /// The marketplace index has yet to store the blocks above this height.
    pub indexed_height: Option<Height>,
    /// The index serves the states from this height, whose proofs need their history records.
    pub min_provable_height: Option<Height>,
    index_lag: Option<IndexLag>,
}

/// Returns whether the `free_bytes` of a disk do not suffice for a start and the next snapshot.
pub fn is_disk_full(data_directory: &Path, free_bytes: u64) -> bool {
    SnapshotStore::open_read_only(StoragePath::from(data_directory).join("snapshots"))
        .is_ok_and(|snapshots| compute_start_deficit(&snapshots, free_bytes) > 0)
}

/// Returns 0 without a snapshot, because no block can be pruned then.
fn compute_start_deficit(snapshots: &SnapshotStore, free_bytes: u64) -> u64 {
    let Some(&height) = snapshots.list_heights().last() else { return 0 };
    let snapshot_bytes = snapshots.read_manifest(height).unwrap_or_default().size_bytes;
    (START_FREE_BYTES + 2 * snapshot_bytes).saturating_sub(free_bytes)
}

/// Applies the retention of `options` without writing, if the `free_bytes` of a pruning node's disk
/// do not suffice for its next snapshot. It removes only as many of the oldest blocks and results as
/// that needs, since the publisher and the index have yet to state what they lack.
pub fn prune_full_disk(
    chain_id: &ChainId,
    options: &ChainOptions,
    free_bytes: u64,
) -> Result<(), ChainError> {
    let directory = StoragePath::from(&options.data_directory);
    let snapshots = SnapshotStore::open_read_only(directory.join("snapshots"))?;
    let snapshot_heights = Vec::from_iter(snapshots.list_heights().into_iter().map(Height));
    let deficit_bytes = compute_start_deficit(&snapshots, free_bytes);
    if options.is_archive || deficit_bytes == 0 {
        return Ok(());
    }
    let store = Store::open_read_only(directory, chain_id)?;
    let logs = &store.logs;
    let plan = compute_retention_plan(&RetentionInputs {
        snapshot_heights,
        unpublished_height: Some(Height(1)),
        deficit_bytes,
        is_archive: store.check_was_archive()?,
        retained_block_count: options.retained_block_count,
        retained_bytes: options.retained_bytes,
        block_segments: logs.blocks.list_segment_sizes(),
        result_segments: logs.results.list_segment_sizes(),
        history_segments: logs.history.list_segment_sizes(),
        // The history records stay, because their leaves need a write first.
        min_provable_height: Some(Height(0)),
        ..RetentionInputs::default()
    });
    let Some(height) = plan.first_retained_height else { return Ok(()) };
    let get_first_height = || logs.blocks.get_range().map_or(height.0, |range| *range.start());
    let first_height = get_first_height();
    logs.blocks.prune_before(height.0)?;
    logs.results.prune_before(height.0.min(get_first_height()))?;
    // An older snapshot stays while it has its blocks, since an index may resume from it.
    for height in
        plan.removed_snapshots.into_iter().filter(|height| height.0 + 1 < get_first_height())
    {
        snapshots.remove_snapshot(height.0)?;
    }
    if first_height < get_first_height() {
        let (last_height, message) =
            (get_first_height() - 1, "pruned blocks, because data_directory is nearly full");
        tracing::warn!(event = "full_disk_pruned", first_height, last_height, message);
    }
    Ok(())
}

impl StoredChain {
    /// Pruning waits for the index until that has fallen behind a synced node by this many heights.
    pub const MAX_INDEX_LAG_HEIGHTS: u64 = MAX_INDEX_LAG_HEIGHTS;

    /// Asks the next pruning to keep the blocks from `height`, which a peer is fetching.
    pub fn defer_pruning(&self, height: Height) {
        let leased_height = &mut self.holds.lock().leased_height;
        *leased_height = Some(leased_height.map_or(height, |other| other.min(height)));
    }

    /// Makes pruning keep the records from `height`, beyond `retained_bytes`.
    pub fn set_unpublished_height(&self, height: Height) {
        self.holds.lock().unpublished_height = Some(height);
    }

    /// Returns whether a snapshot sync would leave a gap in an archive, or in the history that a
    /// publisher or an index has had since before this start.
    pub fn needs_every_block(&self) -> bool {
        let holds = *self.holds.lock();
        let has_reader = holds.unpublished_height.is_some() || holds.indexed_height.is_some();
        self.is_archive() || (has_reader && self.start_height > Height(0))
    }

    /// Returns the number of final heights from that of [`Self::set_unpublished_height`].
    pub fn count_unpublished_heights(&self) -> u64 {
        let end_height = self.get_height().get_next();
        self.holds
            .lock()
            .unpublished_height
            .map_or(0, |height| end_height.0.saturating_sub(height.0))
    }

    /// Records the free space of the data directory, which limits the unpublished and unindexed records.
    pub fn set_free_bytes(&self, free_bytes: u64) {
        self.holds.lock().deficit_bytes = MIN_FREE_BYTES.saturating_sub(free_bytes);
    }

    fn get_index_lag<'a>(&self, holds: &'a mut RetentionHolds) -> &'a mut IndexLag {
        holds.index_lag.get_or_insert(IndexLag::new(self.start_height))
    }

    /// Records that the tip has advanced.
    pub(crate) fn update_index_lag(&self) {
        if !self.head.is_synced() {
            self.get_index_lag(&mut self.holds.lock()).add_catch_up_block();
        }
    }

    /// Returns the height of the stored state from which the index would resume after a crash, unless
    /// the node has no index or that lags too far behind.
    fn find_index_base(&self) -> Option<Height> {
        let indexed_height = self.holds.lock().indexed_height?;
        let (stored_heights, tip_height) = (self.list_stored_heights(), self.head.get_height());
        let mut holds = self.holds.lock();
        let has_free_space = holds.deficit_bytes == 0;
        self.get_index_lag(&mut holds).select_base(
            &stored_heights,
            indexed_height,
            tip_height,
            has_free_space,
        )
    }

    /// Removes what the node no longer needs, after it has written the snapshot of `snapshot_height`.
    pub(crate) fn prune_store(&self, snapshot_height: Height) -> Result<(), ChainError> {
        let (store, logs) = (&self.store, &self.store.logs);
        let leased_height = self.holds.lock().leased_height.take();
        let holds = *self.holds.lock();
        let certified_state = self.head.lock_certificate_file().get_states().logged;
        let mut inputs = RetentionInputs {
            snapshot_heights: self.list_snapshot_heights(),
            certified_height: certified_state.map(|state| state.get_height()),
            index_base: self.find_index_base(),
            replay_bases: self.list_replay_bases(),
            leased_height,
            unpublished_height: holds.unpublished_height,
            deficit_bytes: holds.deficit_bytes,
            min_provable_height: holds.min_provable_height,
            is_archive: self.is_archive(),
            retained_block_count: self.options.retained_block_count,
            retained_bytes: self.options.retained_bytes,
            ..RetentionInputs::default()
        };
        // An archive can have millions of files, and their sizes decide nothing.
        if !self.is_archive() {
            let manifest = self.read_snapshot_manifest(snapshot_height).unwrap_or_default();
            inputs.newest_snapshot_bytes = manifest.size_bytes;
            inputs.block_segments = logs.blocks.list_segment_sizes();
            inputs.result_segments = logs.results.list_segment_sizes();
            inputs.history_segments = logs.history.list_segment_sizes();
        }
        let plan = compute_retention_plan(&inputs);
        for height in plan.removed_snapshots {
            store.snapshots.remove_snapshot(height.0)?;
        }
        let Some(height) = plan.first_retained_height else { return Ok(()) };
        let unpublished_height =
            holds.unpublished_height.map(|height| height.max(self.get_first_block_height()));
        store.prune_before(height, holds.min_provable_height)?;
        let end_height = self.get_first_block_height();
        if let Some(first_height) = unpublished_height.filter(|&height| height < end_height) {
            tracing::warn!(
                event = "unpublished_blocks_pruned",
                first_height = first_height.0,
                last_height = end_height.0 - 1,
                "pruned unpublished blocks, because data_directory is nearly full"
            );
        }
        Ok(())
    }
}
