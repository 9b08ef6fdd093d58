//! Reads and proofs of settled and cancelled draws, which leave the state for the history.

use dervanta_api::{Access, ReadError, ReadResult};
use dervanta_types::api::{ErrorCode, HistoryResponse};
use dervanta_types::*;

use super::ProofService;
use crate::ChainState;
use crate::genesis::Genesis;
use crate::recent::IndexedResults;

/// The draws that finished before a relaunch. Their IDs are taken, but no block has their records.
#[derive(Default)]
pub(crate) struct DroppedDraws {
    genesis_draw_count: u64,
    /// The draws in the genesis ledger, ascending.
    retained_ids: Vec<DrawId>,
}

impl DroppedDraws {
    /// Reads the genesis ledger, if it has draws. The set is empty if that file is unreadable.
    pub fn load(genesis: &Genesis) -> Self {
        let genesis_draw_count =
            genesis.header.state.get_summary().map_or(0, |summary| summary.ledger.draw_count);
        let Some(Ok(state)) = (genesis_draw_count > 0).then(|| genesis.load_state()) else {
            return Self::default();
        };
        let ids = (0..genesis_draw_count).map(DrawId);
        let retained_ids = ids.filter(|&id| state.ledger.get_draw(id).is_some()).collect();
        Self { genesis_draw_count, retained_ids }
    }

    fn has_draw(&self, id: DrawId) -> bool {
        id.0 < self.genesis_draw_count && self.retained_ids.binary_search(&id).is_err()
    }
}

impl ProofService {
    /// Returns the draw `id` from `state`, or else from the results of the block that finished it.
    pub(crate) fn load_draw(
        &self,
        state: &ChainState,
        id: DrawId,
        access: Access,
    ) -> ReadResult<Draw> {
        match state.ledger.get_draw(id) {
            Some(draw) => Ok(draw),
            None => self.read_draw_record(state, id, access, |entry, index| {
                Some(entry.results.finished_draws[index].draw.clone())
            }),
        }
    }

    pub(crate) fn prove_finished_draw(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<FinishedDrawProof>> {
        let (state, basis) = self.select_state(root_height)?;
        let prove_record = IndexedResults::prove_draw_record;
        let record = match self.read_draw_record(&state, id, access, prove_record) {
            // A block that the node lacks may have created the draw.
            Err(ReadError::Api(error)) if error.code == ErrorCode::NotFound => {
                return Err(basis.create_error(error.code, error.message).into());
            }
            result => result?,
        };
        drop(state);
        let HistoryResponse { height, state, root, proof: history } =
            self.prove_history(record.leaf.draw.status_height, root_height, access)?;
        Ok(HistoryResponse { height, state, root, proof: FinishedDrawProof { record, history } })
    }

    /// Applies `read` to the results of the block that finished the draw `id`, and to its index in
    /// their `finished_draws`.
    fn read_draw_record<T>(
        &self,
        state: &ChainState,
        id: DrawId,
        access: Access,
        read: impl FnOnce(&IndexedResults, usize) -> Option<T>,
    ) -> ReadResult<T> {
        let height = self.find_finish_height(state, id, access)?;
        let entry = self.stored.require_results(&state.recent, "draw record", height, access)?;
        let records = &entry.results.finished_draws;
        let index = records.iter().position(|record| record.draw_id == id);
        let value = index.and_then(|index| read(&entry, index));
        value.ok_or_else(|| self.stored.create_results_error("draw record", height).into())
    }

    fn find_finish_height(
        &self,
        state: &ChainState,
        id: DrawId,
        access: Access,
    ) -> ReadResult<Height> {
        let reject = |code, cause| state.create_error(code, format!("draw {id} {cause}")).into();
        match state.ledger.get_draw(id) {
            // A draw of protocol version 1 has no `status_height` until it enters the history.
            Some(draw) if draw.is_finished() && draw.status_height > Height(0) => {
                Ok(draw.status_height)
            }
            Some(_) => {
                Err(reject(ErrorCode::NotFinal, "is not settled or cancelled in the history"))
            }
            None if self.dropped_draws.has_draw(id) => Err(reject(
                ErrorCode::Pruned,
                "finished before a relaunch; use an archive of the previous chain",
            )),
            None if state.summary.is_some_and(|summary| id.0 < summary.ledger.draw_count) => {
                access.require_disk()?;
                let height = self.stored.read_draw_height(id).ok_or_else(|| {
                    // An archive restores the entry from the results, or the results from its peers.
                    if self.stored.is_archive() {
                        reject(
                            ErrorCode::Unavailable,
                            "is missing at this archive; use another one",
                        )
                    } else {
                        reject(ErrorCode::Pruned, "has left the state; use an archive node")
                    }
                });
                self.stored
                    .complete_read(height, access, |published| published.find_draw_height(id))
            }
            None => Err(reject(ErrorCode::NotFound, "does not exist")),
        }
    }
}
