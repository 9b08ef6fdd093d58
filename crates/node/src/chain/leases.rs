//! Retains what a slow peer is downloading: a snapshot that newer ones have replaced, and the
//! blocks after it.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;

use dervanta_storage::SnapshotReader;
use dervanta_types::Height;

use super::Chain;

/// Each removed snapshot that stays open keeps its disk space.
const MAX_REMOVED_SNAPSHOT_COUNT: usize = 2;
/// Deferred pruning retains blocks of at most this many times the size of a snapshot. While a link
/// that outruns the chain downloads a snapshot, the chain grows by less than that snapshot's size.
const RETAINED_SIZE_FACTOR: u64 = 2;

/// The open snapshots, each with the height of the tip at its last request.
#[derive(Default)]
pub struct SnapshotLeases(BTreeMap<Height, (SnapshotReader, Height)>);

impl SnapshotLeases {
    /// Returns a verified chunk of a stored or leased snapshot, and renews the lease.
    pub fn read_chunk(&mut self, chain: &Chain, height: Height, index: usize) -> Option<Vec<u8>> {
        let open_snapshot =
            || chain.remove_if_damaged(height, chain.store.snapshots.open_snapshot(height.0));
        let reader = self.0.remove(&height).map(|(reader, _)| reader).or_else(open_snapshot)?;
        let chunk = chain.remove_if_damaged(height, reader.read_chunk(index));
        self.0.insert(height, (reader, chain.get_height()));
        chain.defer_pruning(height);
        chunk
    }

    /// Closes the snapshots that are unused for one snapshot interval, or whose next block is pruned.
    pub fn remove_expired(&mut self, chain: &Chain) {
        let (stored_heights, mut removed_count) = (chain.list_snapshot_heights(), 0);
        self.0.retain(|height, (_, request_height)| {
            let idle_height_count = chain.get_height().0 - request_height.0;
            let is_useful = idle_height_count <= chain.options.snapshot_interval
                && chain.get_oldest_height() <= height.get_next();
            let is_stored = stored_heights.contains(height);
            removed_count += usize::from(is_useful && !is_stored);
            is_useful && (is_stored || removed_count <= MAX_REMOVED_SNAPSHOT_COUNT)
        });
    }
}

impl Chain {
    /// Asks the next pruning to keep the blocks from `height`, which a peer is fetching.
    pub(crate) fn defer_pruning(&self, height: Height) {
        self.store.lowest_requested_height.fetch_min(height.0, Ordering::Relaxed);
    }

    /// Returns the first block to keep for the peers that have fetched since the last call.
    pub(super) fn take_leased_height(&self, snapshot_height: Height) -> u64 {
        let requested_height = self.store.lowest_requested_height.swap(u64::MAX, Ordering::Relaxed);
        let manifest = self.read_snapshot_manifest(snapshot_height).unwrap_or_default();
        let max_bytes = RETAINED_SIZE_FACTOR * manifest.size_bytes;
        requested_height.max(self.store.blocks.find_suffix_within(max_bytes).unwrap_or(u64::MAX))
    }
}
