//! Reads and proofs of settled and cancelled draws, which leave the state for the history.

use dervanta_api::{Access, ReadError, ReadResult};
use dervanta_types::api::{ErrorCode, HistoryResponse};
use dervanta_types::*;

use super::{Chain, ChainState};

impl Chain {
    /// Returns the draw `id` from `state`, or else from the results of the block that finished it.
    pub(super) fn load_draw(
        &self,
        state: &ChainState,
        id: DrawId,
        access: Access,
    ) -> ReadResult<Draw> {
        match state.ledger.get_draw(id) {
            Some(draw) => Ok(draw),
            None => self.read_draw_record(state, id, access, |records, index| {
                Some(records[index].draw.clone())
            }),
        }
    }

    pub(super) fn prove_finished_draw(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<FinishedDrawProof>> {
        let (state, basis) = self.read_state_with_basis();
        let record = match self.read_draw_record(&state, id, access, prove_list_element) {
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

    /// Applies `read` to the draws that finished in one block with the draw `id`, and to its index.
    fn read_draw_record<T>(
        &self,
        state: &ChainState,
        id: DrawId,
        access: Access,
        read: impl FnOnce(&[DrawRecord], usize) -> Option<T>,
    ) -> ReadResult<T> {
        let height = self.find_finish_height(state, id, access)?;
        let value = self.load_results(&state.recent, height, access)?.and_then(|entry| {
            let records = &entry.results.finished_draws;
            read(records, records.iter().position(|record| record.draw_id == id)?)
        });
        value.ok_or_else(|| {
            self.create_absence_error(&self.store.results, "draw record", height).into()
        })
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
            None if state.summary.is_some_and(|summary| id.0 < summary.ledger.draw_count) => {
                access.require_disk()?;
                let height = self.store.history.read_draw_height(id);
                height.ok_or_else(|| {
                    // An archive restores the entry from the results, or the results from its peers.
                    if self.is_archive() {
                        reject(
                            ErrorCode::Unavailable,
                            "is missing at this archive; use another one",
                        )
                    } else {
                        reject(ErrorCode::Pruned, "has left the state; use an archive node")
                    }
                })
            }
            None => Err(reject(ErrorCode::NotFound, "does not exist")),
        }
    }
}
