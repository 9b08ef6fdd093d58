//! Pages and proofs of a draw's ticket list.

use dervanta_api::{Access, ReadResult, TicketProofQuery};
use dervanta_types::api::{ErrorCode, HistoryResponse, TicketPage, TicketProof};
use dervanta_types::{DrawId, DrawRecord, Height, Purchase, TicketListFormat, encode_view_cursor};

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
        // The next request waits for the cursor's height, which in a pause may never be certified.
        let cursor_height = height.min(self.head.get_visible_height());
        let encode_cursor = |index: u32| encode_view_cursor(cursor_height, index);
        let build_page = |purchases: &[Purchase]| {
            let start = purchases.len().min(cursor as usize);
            let end = purchases.len().min(start.saturating_add(limit));
            let next_cursor = (end < purchases.len()).then(|| encode_cursor(end as u32));
            TicketPage { height, purchases: purchases[start..end].to_vec(), next_cursor }
        };
        let Some(settlement_height) = draw.status.get_payout_height() else {
            let purchases =
                state.ledger.get_purchase_page(id, cursor as usize, limit).unwrap_or_default();
            let end = cursor + purchases.len() as u32;
            let next_cursor = (end < draw.purchase_count).then(|| encode_cursor(end));
            return Ok(TicketPage { height, purchases, next_cursor });
        };
        let recent = state.recent.clone();
        drop(state);
        let entry =
            self.stored.require_results(&recent, "ticket list", settlement_height, access)?;
        if let Some(list) = entry.results.settled_draws.iter().find(|list| list.draw == id) {
            return Ok(build_page(&list.purchases));
        }
        let error = self.stored.create_results_error("ticket list", settlement_height);
        self.stored.complete_read(Err(error.into()), access, |published| {
            Some(build_page(&published.read_ticket_list(&DrawRecord { draw_id: id, draw })?))
        })
    }

    pub(crate) fn prove_account_tickets(
        &self,
        id: DrawId,
        root_height: Option<Height>,
        query: TicketProofQuery,
    ) -> ReadResult<HistoryResponse<TicketProof>> {
        let HistoryResponse { height, state, root, proof: draw } =
            self.prove_finished_draw(id, root_height, Access::Remote)?;
        let (record, recent) = (&draw.record.leaf.draw, self.head.read_state().recent.clone());
        if record.ticket_list_format == TicketListFormat::Chain {
            let message = format!(
                "draw {id} finished under protocol version 1, so only its whole ticket list is a proof"
            );
            return Err(self.head.create_error(ErrorCode::NotFound, message).into());
        }
        let entry = self.stored.require_results(
            &recent,
            "ticket list",
            record.status_height,
            Access::Remote,
        )?;
        let list = entry.results.settled_draws.iter().find(|list| list.draw == id);
        let tree = self.stored.load_ticket_tree(id, list.map_or(&[], |list| &list.purchases));
        let mut proofs = tree.prove_tickets(query.account, query.cursor);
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
