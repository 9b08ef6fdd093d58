//! The chain as the data source of synchronization.

use std::ops::Deref;
use std::sync::Arc;

use dervanta_api::Access;
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_state::State;
use dervanta_sync::LocalChain;
use dervanta_types::{Certification, FinalBlock, Height, HistoryRecord, SnapshotManifest};

use super::{Chain, StoredChain};

impl StoredChain {
    /// Sets the height of the expired tip that the node extends on its way to a checkpoint. Validators
    /// without a bond may have signed the blocks above it.
    pub fn set_expired_height(&self, height: Option<Height>) {
        let tip = self.head.read_state().get_statement();
        let mut expired_tip = self.store.expired_tip.lock();
        *expired_tip = height.map(|height| {
            let mut statements =
                [tip].into_iter().chain(expired_tip.map(|(_, statement)| statement));
            let statement = statements.find(|statement| statement.height <= height);
            (height, statement.unwrap_or_else(|| self.genesis.create_statement()))
        });
    }

    /// Returns the `height` of [`Self::set_expired_height`].
    pub fn get_expired_height(&self) -> Option<Height> {
        self.store.expired_tip.lock().map(|(height, _)| height)
    }

    /// Returns the highest height that has any record. It is above the tip after a damaged block.
    pub fn get_stored_height(&self) -> Height {
        self.store.get_last_height().unwrap_or_default().max(self.head.get_height())
    }
}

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
        self.stored.open_history(Access::Disk).load_record(height).ok()
    }

    fn load_history_root(&self, height: Height) -> Option<MerkleRoot> {
        self.stored.load_height_digests(height).map(|(root, _)| root)
    }

    fn estimate_block_bytes(&self, base_height: Height, last_height: Height) -> Option<u64> {
        self.stored.estimate_block_bytes(base_height, last_height)
    }

    fn list_snapshot_heights(&self) -> Vec<Height> {
        let heights = self.stored.list_snapshot_heights().into_iter();
        heights.filter_map(|height| self.stored.store.unlinked.filter_height(height)).collect()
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
