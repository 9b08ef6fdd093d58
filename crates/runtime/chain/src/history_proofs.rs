//! Paths in the history tree: from the state's window if they are recent, else from the disk.

use std::cell::Cell;
use std::sync::Arc;

use dervanta_api::{Access, ReadResult};
use dervanta_crypto::merkle::MerkleRoot;
use dervanta_types::api::{ErrorCode, HistoryResponse};
use dervanta_types::*;

use super::Chain;

/// A view of the history up to one final height. It holds no lock.
pub struct HistoryReader<'a> {
    chain: &'a Chain,
    history: History,
    access: Access,
}

impl Chain {
    /// Returns a view of the history up to the tip.
    pub fn open_history(&self, access: Access) -> HistoryReader<'_> {
        HistoryReader { chain: self, history: self.read_state().history.clone(), access }
    }

    /// Proves the entry of `height` under the root of `root_height`, or else of the newest certified
    /// state.
    pub(super) fn prove_history(
        &self,
        height: Height,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<LeafProof<HistoryEntry>>> {
        let state = self
            .get_newest_certified_state()
            .filter(|state| root_height.is_none() && state.get_height() >= height);
        let reader = self.open_history(access);
        reader.load_record(height)?;
        let root_height =
            root_height.or(state.map(|state| state.get_height())).ok_or_else(|| {
                let message = format!("no state certificate from height {height} has arrived");
                self.create_error(ErrorCode::Unavailable, message)
            })?;
        let (root, proof) =
            (reader.load_root(root_height)?, reader.prove_entry(height, root_height)?);
        Ok(HistoryResponse { height: self.get_height(), state, root, proof })
    }
}

impl HistoryReader<'_> {
    /// Returns the record of `height`.
    pub fn load_record(&self, height: Height) -> ReadResult<Arc<HistoryRecord>> {
        let (chain, store) = (self.chain, &self.chain.store.history);
        if let Some(record) = self.history.get_record(height) {
            return Ok(record.clone());
        }
        if height == Height(0) {
            let message = "height 0 has no history entry; see /v1/genesis";
            return Err(chain.create_error(ErrorCode::NotFound, message.into()).into());
        }
        if height.0 > self.history.get_root().leaf_count {
            return Err(chain.create_not_final_error(height).into());
        }
        self.access.require_disk()?;
        let record = store.read_record(height).map(Arc::new);
        record.ok_or_else(|| chain.create_absence_error(&store.log, "history entry", height).into())
    }

    /// Returns the history root of the state at `root_height`.
    pub fn load_root(&self, root_height: Height) -> ReadResult<MerkleRoot> {
        Ok(self.load_record(root_height)?.compute_root())
    }

    /// Proves the entry of `height` under [`Self::load_root`] of `root_height`.
    pub fn prove_entry(
        &self,
        height: Height,
        root_height: Height,
    ) -> ReadResult<LeafProof<HistoryEntry>> {
        let load_error = Cell::new(None);
        let load_record =
            |height| self.load_record(height).map_err(|error| load_error.set(Some(error))).ok();
        prove_history_entry(height, root_height, load_record).ok_or_else(|| {
            load_error.take().unwrap_or_else(|| {
                let message =
                    format!("the history of root_height {root_height} lacks height {height}");
                self.chain.create_error(ErrorCode::InvalidRequest, message).into()
            })
        })
    }
}
