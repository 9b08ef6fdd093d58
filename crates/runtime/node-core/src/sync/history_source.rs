//! One of `history_urls`, as an untrusted archive.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use dervanta_chain::{BlockArchive, PublishedArchive};
use dervanta_history_store::{HistoryStore, HistoryStoreError, RecordKind, StoreManifest};
use dervanta_sync::{HistoryLeaf, SnapshotOffer, prove_record};
use dervanta_types::encoding::{Versioned, decode_versioned};
use dervanta_types::*;
use parking_lot::Mutex;

/// A read that yields nothing is logged if it has failed, and counted if it may succeed later.
pub(super) struct HistorySource {
    store: HistoryStore,
    /// The position among `history_urls`, from 1. The log omits a URL, which may hold a password.
    pub position: usize,
    /// The estimated duration of a height with this source.
    pub cost: Duration,
    failure_count: AtomicU64,
    /// The leaves of the last valid path, most of which the path of the next height shares.
    path_leaves: Mutex<BTreeMap<Height, HistoryLeaf>>,
}

impl HistorySource {
    pub fn new(store: HistoryStore, position: usize) -> Self {
        Self {
            store,
            position,
            cost: Duration::ZERO,
            failure_count: AtomicU64::new(0),
            path_leaves: Mutex::default(),
        }
    }

    pub fn report_failure(&self, error: impl Display) {
        tracing::warn!(event = "history_url_failed", position = self.position, %error, "cannot use --history-url");
    }

    /// Returns `None` if the store is unavailable. An absent or invalid manifest is empty.
    pub fn read_manifest(&self) -> Option<StoreManifest> {
        let result = self.store.read_manifest();
        let is_available = !result.as_ref().is_err_and(HistoryStoreError::is_unavailable);
        self.check_result(result).or(is_available.then(StoreManifest::default))
    }

    /// Returns `None` after a failed read.
    pub fn list_block_heights(&self, height: Height) -> Option<Vec<Height>> {
        self.check_result(self.store.list_block_heights(height))
    }

    pub fn read_offer(&self, height: Height) -> Option<SnapshotOffer> {
        let bytes = self.check_result(self.store.read_snapshot_descriptor(height))??;
        self.decode_record(&bytes)
    }

    pub fn read_chunk(&self, height: Height, index: usize) -> Option<Vec<u8>> {
        self.check_result(self.store.read_snapshot_chunk(height, index))?
    }

    /// Returns how the history commits to the block of `height`, if the published records link it
    /// to `checkpoint`.
    pub fn prove_block(
        &self,
        height: Height,
        checkpoint: &Checkpoint,
        chain_id: &ChainId,
    ) -> Option<HistoryBlock> {
        let (previous_leaves, mut leaves) =
            (std::mem::take(&mut *self.path_leaves.lock()), BTreeMap::new());
        let mut load_leaf = |height| {
            let leaf = (previous_leaves.get(&height).cloned())
                .or_else(|| Some(HistoryLeaf::from(&self.read_history_record(height)?)))?;
            Some(leaves.entry(height).or_insert(leaf).clone())
        };
        let root = load_leaf(checkpoint.height)?.into_root();
        let proof = prove_record(&self.read_history_record(height)?, checkpoint.height, load_leaf)?;
        if !(checkpoint.has_history_root(chain_id, &root) && proof.is_under_root(&root)) {
            self.report_failure(format!(
                "its history of height {height} differs from the checkpoint's"
            ));
            return None;
        }
        *self.path_leaves.lock() = leaves;
        Some(proof.leaf.block)
    }

    fn read_record<T: Versioned + serde::de::DeserializeOwned>(
        &self,
        height: Height,
        kind: RecordKind,
    ) -> Option<T> {
        let bytes =
            self.check_result(self.store.read_record(height, kind, kind.get_max_bytes()))??;
        self.decode_record(&bytes)
    }

    fn decode_record<T: Versioned + serde::de::DeserializeOwned>(&self, bytes: &[u8]) -> Option<T> {
        decode_versioned(bytes).map_err(|error| self.report_failure(error)).ok()
    }

    fn check_result<T>(&self, result: Result<T, HistoryStoreError>) -> Option<T> {
        if result.as_ref().is_err_and(HistoryStoreError::is_unavailable) {
            self.failure_count.fetch_add(1, Ordering::Relaxed);
        }
        result.map_err(|error| self.report_failure(error)).ok()
    }
}

impl BlockArchive for HistorySource {
    fn read_block(&self, height: Height) -> Option<FinalBlock> {
        self.read_record(height, RecordKind::Block)
            .filter(|block: &FinalBlock| block.get_height() == height)
    }

    fn read_results(&self, height: Height) -> Option<BlockResults> {
        self.read_record(height, RecordKind::Results)
            .filter(|results: &BlockResults| results.height == height)
    }

    fn read_history_record(&self, height: Height) -> Option<HistoryRecord> {
        self.read_record(height, RecordKind::HistoryRecord)
            .filter(|record: &HistoryRecord| record.get_height() == height)
    }
}

impl PublishedArchive for HistorySource {
    fn read_results_bytes(&self, height: Height, max_bytes: usize) -> Option<Vec<u8>> {
        self.check_result(self.store.read_record(height, RecordKind::Results, max_bytes))?
    }

    fn read_draw_height(&self, id: DrawId) -> Option<Height> {
        self.check_result(self.store.read_draw_height(id))?
    }

    fn read_bond_height(&self, id: ValidatorId) -> Option<Height> {
        self.check_result(self.store.read_bond_height(id))?
    }

    fn get_failure_count(&self) -> u64 {
        self.failure_count.load(Ordering::Relaxed)
    }

    fn report_false_record(&self, record_name: &str, height: Height) {
        self.report_failure(format!(
            "its {record_name} of height {height} does not match the chain"
        ));
    }
}
