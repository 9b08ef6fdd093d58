//! Pages and proofs of a draw's ticket list.

use dervanta_api::{Access, ReadResult, TicketProofQuery};
use dervanta_types::api::{ErrorCode, HistoryResponse, TicketPage, TicketProof};
use dervanta_types::{DrawId, Height, Purchase, TicketListFormat, prove_tickets};

use super::ProofService;

impl ProofService {
    pub(crate) fn load_ticket_page(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        cursor: u32,
        limit: usize,
        access: Access,
    ) -> ReadResult<TicketPage> {
        let (state, _) = self.select_state(root_height)?;
        let (height, draw) = (state.tip.height, self.load_draw(&state, id, access)?);
        let build_page = |purchases: &[Purchase]| {
            let start = purchases.len().min(cursor as usize);
            let end = purchases.len().min(start.saturating_add(limit));
            let next_cursor = (end < purchases.len()).then_some(end as u32);
            TicketPage { height, purchases: purchases[start..end].to_vec(), next_cursor }
        };
        let Some(settlement_height) = draw.status.get_payout_height() else {
            let purchases =
                state.ledger.get_purchase_page(id, cursor as usize, limit).unwrap_or_default();
            let next_cursor =
                Some(cursor + purchases.len() as u32).filter(|&end| end < draw.purchase_count);
            return Ok(TicketPage { height, purchases, next_cursor });
        };
        let recent = state.recent.clone();
        drop(state);
        let results = self.stored.load_results(&recent, settlement_height, access)?;
        let mut settled_draws = results.iter().flat_map(|entry| &entry.results.settled_draws);
        let settled_draw = settled_draws
            .find(|settled| settled.draw == id)
            .ok_or_else(|| self.stored.create_results_error("ticket list", settlement_height))?;
        Ok(build_page(&settled_draw.purchases))
    }

    pub(crate) fn prove_account_tickets(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        query: TicketProofQuery,
    ) -> ReadResult<HistoryResponse<TicketProof>> {
        let HistoryResponse { height, state, root, proof: draw } =
            self.prove_finished_draw(id, root_height, Access::Disk)?;
        let (record, recent) = (&draw.record.leaf.draw, self.head.read_state().recent.clone());
        if record.ticket_list_format == TicketListFormat::Chain {
            let message = format!(
                "draw {id} finished under protocol version 1, so only its whole ticket list is a proof"
            );
            return Err(self.head.create_error(ErrorCode::NotFound, message).into());
        }
        let entry = self
            .stored
            .load_results(&recent, record.status_height, Access::Disk)?
            .ok_or_else(|| self.stored.create_results_error("ticket list", record.status_height))?;
        let _guard = self.ticket_tree_lock.lock();
        let mut proofs = (entry.results.settled_draws.iter().filter(|settled| settled.draw == id))
            .flat_map(|settled| prove_tickets(&settled.purchases, query.account))
            .skip_while(|proof| proof.path.leaf_index < query.cursor.into());
        let leaves = proofs.by_ref().take(query.get_limit()).collect();
        let next_cursor = proofs.next().map(|proof| proof.path.leaf_index as u32);
        Ok(HistoryResponse {
            height,
            state,
            root,
            proof: TicketProof { draw, leaves, next_cursor },
        })
    }
}
