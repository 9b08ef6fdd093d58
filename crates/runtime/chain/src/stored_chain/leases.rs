//! Retains what a slow peer is downloading: a snapshot that newer ones have replaced, and the
//! blocks after it.

use std::collections::BTreeMap;

use dervanta_storage::SnapshotReader;
use dervanta_types::Height;

use crate::StoredChain;

/// Leases on any removed snapshots. Each that stays open keeps its disk space.
const SHARED_LEASE_COUNT: usize = 2;
/// The newest snapshot at a multiple of each of these numbers of intervals has a lease of its own,
/// which no request for another can take. Such a lease ends where the next of its length starts, so
/// a download that needs longer reaches the start of a longer one within three attempts.
const RESERVED_LEASE_LENGTHS: [u64; 3] = [4, 16, 64];

/// The open snapshots, each with the height of the tip at its last request.
#[derive(Default)]
pub struct SnapshotLeases(BTreeMap<Height, (SnapshotReader, Height)>);

impl SnapshotLeases {
    /// Returns a verified chunk of a stored or leased snapshot, and renews the lease.
    pub fn read_chunk(
        &mut self,
        chain: &StoredChain,
        height: Height,
        index: usize,
    ) -> Option<Vec<u8>> {
        let open_snapshot =
            || chain.remove_if_damaged(height, chain.store.snapshots.open_snapshot(height.0));
        let reader = self.0.remove(&height).map(|(reader, _)| reader).or_else(open_snapshot)?;
        let chunk = chain.remove_if_damaged(height, reader.read_chunk(index));
        self.0.insert(height, (reader, chain.head.get_height()));
        chain.defer_pruning(height);
        chunk
    }

    /// Closes the snapshots that are unused for one snapshot interval, or whose next block is pruned.
    pub fn remove_expired(&mut self, chain: &StoredChain) {
        let (mut reserved_heights, mut shared_count) = (chain.list_snapshot_heights(), 0);
        let (newest_height, interval) =
            (reserved_heights.last().copied().unwrap_or_default(), chain.options.snapshot_interval);
        reserved_heights.extend(RESERVED_LEASE_LENGTHS.into_iter().filter_map(|length| {
            Some(Height(
                newest_height.0 - newest_height.0.checked_rem(interval.checked_mul(length)?)?,
            ))
        }));
        self.0.retain(|height, (_, request_height)| {
            let idle_height_count = chain.head.get_height().0 - request_height.0;
            let is_useful =
                idle_height_count <= interval && chain.get_oldest_height() <= height.get_next();
            let is_reserved = reserved_heights.contains(height);
            shared_count += usize::from(is_useful && !is_reserved);
            is_useful && (is_reserved || shared_count <= SHARED_LEASE_COUNT)
        });
    }
}
