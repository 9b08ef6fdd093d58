//! Paths in the history tree: from the state's window if they are recent, else from the disk.

use std::sync::Arc;

use dervanta_api::{Access, ReadError, ReadResult};
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_sync::{HistoryLeaf, prove_record};
use dervanta_types::api::ErrorCode;
use dervanta_types::*;

use crate::StoredChain;
use crate::head::check_finality;

/// A view of the history up to one final height. It holds no lock.
pub struct HistoryReader<'a> {
    chain: &'a StoredChain,
    history: History,
    tip_height: Height,
    access: Access,
}

impl StoredChain {
    /// Returns a view of the history up to the tip.
    pub fn open_history(&self, access: Access) -> HistoryReader<'_> {
        let state = self.head.read_state();
        HistoryReader {
            chain: self,
            history: state.history.clone(),
            tip_height: state.tip.height,
            access,
        }
    }
}

impl HistoryReader<'_> {
    /// Returns whether the tip has protocol version 1, whose heights enter the history after it.
    pub(crate) fn awaits_migration(&self) -> bool {
        self.history.get_root().leaf_count < self.tip_height.0
    }

    /// Returns the record of `height`.
    pub fn load_record(&self, height: Height) -> ReadResult<Arc<HistoryRecord>> {
        let record = self.load_local_record(height);
        if self.awaits_migration() {
            return record;
        }
        self.chain
            .complete_read(record, self.access, |published| published.read_history_record(height))
    }

    fn load_local_record(&self, height: Height) -> ReadResult<Arc<HistoryRecord>> {
        let chain = self.chain;
        if let Some(record) = self.history.get_record(height) {
            return Ok(record.clone());
        }
        if height == Height(0) {
            let message = "height 0 has no history entry; see /v1/genesis";
            return Err(chain.head.create_error(ErrorCode::NotFound, message.into()).into());
        }
        check_finality(height, self.tip_height)?;
        if self.awaits_migration() {
            let message = format!(
                "height {height} has no history entry until the first block of protocol version 2"
            );
            return Err(chain.head.create_error(ErrorCode::Unavailable, message).into());
        }
        // An older record may still be stored, because the logs have different segment boundaries.
        let is_indexed =
            chain.holds.lock().min_provable_height.is_some_and(|first| first <= height);
        if height.get_next() < chain.get_first_block_height() && !is_indexed && !chain.is_archive()
        {
            return Err(chain.create_pruned_error("history entry", height).into());
        }
        self.access.require_disk()?;
        let (log, read_record) = (&chain.store.logs.history, || chain.read_history_record(height));
        (chain.store.segment_readers.run_read(("history", log), height, read_record))
            .map_err(|error| chain.create_stall_error(error, height))?
            .ok_or_else(|| chain.create_absence_error(log, "history entry", height).into())
    }

    /// Returns the history root of the state at `root_height`.
    pub fn load_root(&self, root_height: Height) -> ReadResult<MerkleRoot> {
        Ok(self.load_leaf(root_height)?.into_root())
    }

    /// Proves the entry of `height` under [`Self::load_root`] of `root_height`.
    pub fn prove_entry(
        &self,
        height: Height,
        root_height: Height,
    ) -> ReadResult<LeafProof<HistoryEntry>> {
        let (record, mut load_error) = (self.load_record(height)?, None);
        let load_leaf =
            |height| self.load_leaf(height).map_err(|error| load_error = Some(error)).ok();
        prove_record(&record, root_height, load_leaf).ok_or_else(|| {
            load_error.unwrap_or_else(|| {
                let message =
                    format!("the history of root_height {root_height} lacks height {height}");
                self.chain.head.create_error(ErrorCode::InvalidRequest, message).into()
            })
        })
    }

    fn load_leaf(&self, height: Height) -> ReadResult<HistoryLeaf> {
        let leaf = match self.load_local_record(height) {
            Err(ReadError::Api(error))
                if matches!(error.code, ErrorCode::Pruned | ErrorCode::Unavailable) =>
            {
                self.access.require_disk()?;
                self.chain
                    .read_leaf_run(height)
                    .map(|run| run.compute_last_leaf())
                    .ok_or(error.into())
            }
            record => Ok(HistoryLeaf::from(&*record?)),
        };
        self.chain.complete_read(leaf, self.access, |published| {
            Some(HistoryLeaf::from(&*published.read_history_record(height)?))
        })
    }
}
