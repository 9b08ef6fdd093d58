//! A node's data directory, as synchronization reads it.

use std::cell::{Cell, Ref, RefCell};
use std::ops::Deref;
use std::sync::Arc;

use dervanta_state::State;
use dervanta_sync::{HistoryLeaf, LocalChain};
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{
    BlockId, Certification, FinalBlock, Height, HistoryRecord, SNAPSHOT_CHUNK_BYTES,
    SnapshotManifest,
};

use crate::block_store::BlockStore;

/// A copy of the node's store and wall clock, which the host keeps current.
pub(super) struct StoreView {
    pub store: RefCell<BlockStore>,
    pub unix_ms: Cell<u64>,
}

impl LocalChain for StoreView {
    fn read_state(&self) -> Arc<impl Deref<Target = State>> {
        Arc::from(Ref::map(self.store.borrow(), |store| &store.state))
    }

    fn get_unix_time_ms(&self) -> u64 {
        self.unix_ms.get()
    }

    fn get_oldest_height(&self) -> Height {
        self.store.borrow().get_oldest_height()
    }

    fn load_final_block(&self, height: Height) -> Option<FinalBlock> {
        self.store.borrow().get_block(height).cloned()
    }

    fn load_history_record(&self, height: Height) -> Option<Arc<HistoryRecord>> {
        self.store.borrow().history_records.get(&height).cloned()
    }

    fn load_history_leaf(&self, height: Height) -> Option<HistoryLeaf> {
        Some(HistoryLeaf::from(&*self.load_history_record(height)?))
    }

    fn find_block_id(&self, height: Height) -> Option<BlockId> {
        Some(self.load_final_block(height)?.block.header.compute_id())
    }

    fn has_block(&self, height: Height) -> bool {
        self.store.borrow().get_block(height).is_some()
    }

    fn estimate_block_bytes(&self, base_height: Height, last_height: Height) -> Option<u64> {
        let store = self.store.borrow();
        let get_size = |height| Some(get_encoded_size(store.get_block(Height(height + 1))?) as u64);
        (base_height.0..last_height.0).map(get_size).sum()
    }

    fn list_snapshot_heights(&self) -> Vec<Height> {
        self.store.borrow().snapshots.keys().copied().collect()
    }

    fn read_snapshot_manifest(&self, height: Height) -> Option<SnapshotManifest> {
        let snapshot = self.store.borrow().snapshots.get(&height)?.clone();
        let chunk_hashes =
            snapshot.chunks(SNAPSHOT_CHUNK_BYTES).map(SnapshotManifest::hash_chunk).collect();
        Some(SnapshotManifest { size_bytes: snapshot.len() as u64, chunk_hashes })
    }

    fn certify_state(&self, trusted_height: Height) -> Option<Certification> {
        let store = self.store.borrow();
        let (state, membership) = (store.certified_state?, &store.state.membership);
        let (active_keys, group_id) = (membership.get_group_keys(), state.certificate.group_id);
        let key_path =
            membership.get_key_log().find_path(&active_keys, trusted_height, group_id)?;
        Some(Certification { key_path, state })
    }
}
