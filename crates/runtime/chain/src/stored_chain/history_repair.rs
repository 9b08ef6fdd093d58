//! Restores missing history records and leaves, each against a history root that the node holds.

use std::sync::Arc;

use dervanta_crypto::merkle::MerkleRoot;
use dervanta_storage::HeightSet;
use dervanta_sync::{HistoryLeaf, LeafRun};
use dervanta_types::{Height, HistoryRecord};

use crate::{BlockArchive, ChainError, StoredChain};

impl StoredChain {
    /// Returns the record of `height`, unless it is pruned or missing.
    pub fn read_history_record(&self, height: Height) -> Option<Arc<HistoryRecord>> {
        let record = self.head.read_state().history.get_record(height).cloned();
        record.or_else(|| self.store.logs.read_history_record(height).map(Arc::new))
    }

    /// Returns the leaf of `height`. A record is preferred, because a page costs up to 1,023 hashes.
    pub fn read_history_leaf(&self, height: Height) -> Option<HistoryLeaf> {
        let leaf = self.read_history_record(height).map(|record| HistoryLeaf::from(&*record));
        leaf.or_else(|| Some(self.read_leaf_run(height)?.compute_last_leaf()))
    }

    /// Returns the longest stored run of leaves that ends at `last_height`.
    pub fn read_leaf_run(&self, last_height: Height) -> Option<LeafRun> {
        self.store.leaves.read_run(last_height)
    }

    /// Returns the history root of `height`, from its own leaf or from the frontier of the next.
    pub(crate) fn find_history_root(&self, height: Height) -> Option<MerkleRoot> {
        let root = self.read_history_leaf(height.get_next()).map(|leaf| leaf.frontier.get_root());
        root.or_else(|| Some(self.read_history_leaf(height)?.into_root()))
    }

    /// Reads the stored history record of `height`, and returns whether it is missing.
    pub fn is_history_damaged(&self, height: Height) -> bool {
        self.store.logs.read_history_record(height).is_none()
            && self.is_missing(&self.store.logs.history, height)
    }

    /// Returns the highest height of each run of missing history records.
    pub fn list_repairable_history_heights(&self) -> Vec<Height> {
        list_last_heights(self.get_missing_heights(&self.store.logs.history))
    }

    /// Returns the highest height of each run of missing leaves.
    pub fn list_repairable_leaf_heights(&self) -> Vec<Height> {
        list_last_heights(self.store.leaves.get_missing_heights())
    }

    /// Returns whether the node's leaves show that `record` is the true one of its height.
    pub fn verify_history_record(&self, record: &HistoryRecord) -> bool {
        self.find_history_root(record.get_height()) == Some(record.compute_root())
    }

    /// Stores an untrusted `record` if it is the true one of a missing height, and returns whether
    /// it is.
    pub fn repair_history_record(&self, record: &HistoryRecord) -> Result<bool, ChainError> {
        let (height, log) = (record.get_height(), &self.store.logs.history);
        let is_repair = self.is_missing(log, height)
            && self.verify_history_record(record)
            && self.write_if_missing(log, height, || self.store.write_history_record(record))?;
        if is_repair {
            log_history_repair(record);
        }
        Ok(is_repair)
    }

    /// Stores an untrusted `run` if it is true and its last leaf is missing, and returns whether it
    /// does.
    pub fn repair_leaves(&self, run: LeafRun) -> Result<bool, ChainError> {
        let height = run.get_last_height();
        let is_repair = self.store.leaves.get_missing_heights().contains(&height.0)
            && self.find_history_root(height) == Some(run.compute_last_leaf().into_root());
        if is_repair {
            self.store.leaves.insert_run(run)?;
        }
        Ok(is_repair)
    }

    /// Restores the missing leaves whose records are stored.
    pub fn restore_leaves(&self) -> Result<(), ChainError> {
        self.store.restore_leaves()
    }
}

pub(super) fn log_history_repair(record: &HistoryRecord) {
    let height = record.get_height().0;
    tracing::info!(event = "history_record_repaired", height, "repaired a damaged history record");
}

fn list_last_heights(heights: HeightSet) -> Vec<Height> {
    heights.into_iter().map(|gap| Height(*gap.end())).collect()
}
