//! The chain as the data source of synchronization.

use std::ops::Deref;
use std::sync::Arc;

use dervanta_api::Access;
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_state::State;
use dervanta_sync::{LocalChain, TipTrust};
use dervanta_types::{Certification, FinalBlock, Height, HistoryRecord, SnapshotManifest};

use super::Chain;

impl Chain {
    /// Applies the verdict of the operator's checkpoints.
    pub fn set_tip_trust(&self, trust: TipTrust) {
        self.head.lock().set_tip_trust(trust);
    }

    /// Returns whether the node may vote and accept blocks. Validators whose bonds have unlocked can
    /// extend an expired tip, so that needs a checkpoint.
    pub fn may_follow_chain(&self) -> bool {
        self.head.lock().may_follow_chain()
    }
}

impl LocalChain for Chain {
    fn read_state(&self) -> Arc<impl Deref<Target = State>> {
        Chain::read_state(self)
    }

    fn get_unix_time_ms(&self) -> u64 {
        self.get_clock().get_unix_time_ms()
    }

    fn get_oldest_height(&self) -> Height {
        Chain::get_oldest_height(self)
    }

    fn load_final_block(&self, height: Height) -> Option<FinalBlock> {
        Chain::load_final_block(self, height)
    }

    fn load_history_record(&self, height: Height) -> Option<Arc<HistoryRecord>> {
        self.open_history(Access::Disk).load_record(height).ok()
    }

    fn load_history_root(&self, height: Height) -> Option<MerkleRoot> {
        self.load_height_digests(height).map(|(root, _)| root)
    }

    fn estimate_block_bytes(&self, base_height: Height, last_height: Height) -> Option<u64> {
        Chain::estimate_block_bytes(self, base_height, last_height)
    }

    fn list_snapshot_heights(&self) -> Vec<Height> {
        Chain::list_snapshot_heights(self)
    }

    fn read_snapshot_manifest(&self, height: Height) -> Option<SnapshotManifest> {
        Chain::read_snapshot_manifest(self, height)
    }

    fn certify_state(&self, trusted_height: Height) -> Option<Certification> {
        let state = self.get_newest_certified_state()?;
        let key_path = self.find_key_path(trusted_height, state.certificate.group_id).ok()?;
        Some(Certification { key_path, state })
    }
}
