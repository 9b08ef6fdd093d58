//! The chain as the data source of synchronization.

use std::ops::Deref;
use std::sync::Arc;

use dervanta_state::State;
use dervanta_sync::{HistoryLeaf, LocalChain};
use dervanta_types::{
    BlockId, Certificate, Certification, FinalBlock, Header, Height, HistoryRecord,
    SnapshotManifest,
};

use super::Chain;

impl LocalChain for Chain {
    fn read_state(&self) -> Arc<impl Deref<Target = State>> {
        self.head.read_state()
    }

    fn get_unix_time_ms(&self) -> u64 {
        self.head.get_clock().get_unix_time_ms()
    }

    fn get_oldest_height(&self) -> Height {
        self.stored.get_oldest_height()
    }

    fn load_final_block(&self, height: Height) -> Option<FinalBlock> {
        self.stored.load_final_block(height)
    }

    fn load_history_record(&self, height: Height) -> Option<Arc<HistoryRecord>> {
        self.stored.read_history_record(height)
    }

    fn load_history_leaf(&self, height: Height) -> Option<HistoryLeaf> {
        self.stored.read_history_leaf(height)
    }

    fn find_block_id(&self, height: Height) -> Option<BlockId> {
        self.stored.find_block_id(height)
    }

    fn find_stored_certificate(&self, header: &Header) -> Option<Certificate> {
        self.stored.find_stored_certificate(header)
    }

    fn has_block(&self, height: Height) -> bool {
        height <= self.head.get_height() && self.stored.store.logs.blocks.is_intact(height.0)
    }

    fn estimate_block_bytes(&self, base_height: Height, last_height: Height) -> Option<u64> {
        self.stored.estimate_block_bytes(base_height, last_height)
    }

    fn list_snapshot_heights(&self) -> Vec<Height> {
        self.stored.list_snapshot_heights()
    }

    fn read_snapshot_manifest(&self, height: Height) -> Option<SnapshotManifest> {
        self.stored.read_snapshot_manifest(height)
    }

    fn certify_state(&self, trusted_height: Height) -> Option<Certification> {
        let state = self.head.get_newest_certified_state()?;
        let key_path = self.head.find_key_path(trusted_height, state.certificate.group_id).ok()?;
        Some(Certification { key_path, state })
    }
}
