//! The interface through which synchronization reads its host's chain.

use std::ops::Deref;
use std::sync::Arc;

use dervanta_state::State;
use dervanta_types::{BlockId, Certification, FinalBlock, Height, HistoryRecord, SnapshotManifest};

use crate::HistoryLeaf;

/// Read access to the final blocks, the state and the snapshots of a node.
pub trait LocalChain {
    /// Returns the state after the newest final block.
    fn read_state(&self) -> Arc<impl Deref<Target = State>>;

    /// Returns the node's Unix time.
    fn get_unix_time_ms(&self) -> u64;

    /// Returns the lowest height whose block is retained.
    fn get_oldest_height(&self) -> Height;

    /// Returns the final block of `height`, if it is retained and intact.
    fn load_final_block(&self, height: Height) -> Option<FinalBlock>;

    /// Returns the history record of `height`, if it is retained and intact.
    fn load_history_record(&self, height: Height) -> Option<Arc<HistoryRecord>>;

    /// Returns the history leaf of `height`, which outlasts its record.
    fn load_history_leaf(&self, height: Height) -> Option<HistoryLeaf>;

    /// Returns the ID of the final block of `height`, if the tip or a stored record names it.
    fn find_block_id(&self, height: Height) -> Option<BlockId>;

    /// Returns the certificate with which to store `header`, if that is a final block below the tip.
    fn find_stored_certificate(
        &self,
        header: &dervanta_types::Header,
    ) -> Option<dervanta_types::Certificate> {
        let child = self.load_final_block(header.height.get_next())?.block.header;
        child.parent_certificate.clone().filter(|_| child.parent_id == header.compute_id())
    }

    /// Returns whether the block of `height` is retained and not known to be damaged.
    fn has_block(&self, height: Height) -> bool;

    /// Estimates the size of the blocks above `base_height` up to `last_height`, if all are retained.
    fn estimate_block_bytes(&self, base_height: Height, last_height: Height) -> Option<u64>;

    /// Returns the ascending heights of the stored snapshots.
    fn list_snapshot_heights(&self) -> Vec<Height>;

    /// Returns the manifest of a stored snapshot that peers can use.
    fn read_snapshot_manifest(&self, height: Height) -> Option<SnapshotManifest>;

    /// Returns the newest certified state, with the path to its signer from `trusted_height`.
    fn certify_state(&self, trusted_height: Height) -> Option<Certification>;
}
