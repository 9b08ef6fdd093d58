//! Proofs of settled and cancelled draws.

use dervanta_api::{Access, ReadResult};
use dervanta_types::api::{ErrorCode, HistoryResponse};
use dervanta_types::*;

use super::Chain;

impl Chain {
    pub(super) fn prove_finished_draw(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        access: Access,
    ) -> ReadResult<HistoryResponse<FinishedDrawProof>> {
        let finish_height = self.find_finish_height(id, access)?;
        let recent = self.read_state().recent.clone();
        let record = self.load_results(&recent, finish_height, access)?.and_then(|entry| {
            let records = &entry.results.finished_draws;
            prove_list_element(records, records.iter().position(|record| record.draw_id == id)?)
        });
        let record = record.ok_or_else(|| {
            self.create_absence_error(&self.store.results, "draw record", finish_height)
        })?;
        let HistoryResponse { height, state, root, proof: history } =
            self.prove_history(finish_height, root_height, access)?;
        Ok(HistoryResponse { height, state, root, proof: FinishedDrawProof { record, history } })
    }

    fn find_finish_height(&self, id: DrawId, access: Access) -> ReadResult<Height> {
        let draw = self.get_draw(&self.read_state(), id)?;
        let reject = |code, cause| self.create_error(code, format!("draw {id} {cause}")).into();
        match draw.status {
            DrawStatus::Settled { closing_height, .. } => Ok(closing_height.get_next()),
            DrawStatus::Cancelled => {
                access.require_disk()?;
                let cause = "is not indexed by this node; use an archive node";
                self.store
                    .history
                    .read_draw_height(id)
                    .ok_or_else(|| reject(ErrorCode::Pruned, cause))
            }
            _ => Err(reject(ErrorCode::NotFinal, "is neither settled nor cancelled")),
        }
    }
}
