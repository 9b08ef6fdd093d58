//! One account's tickets and their result, without the whole ticket list.

use std::ops::Range;

use dervanta_types::api::{MAX_TICKET_LEAF_COUNT, TicketProof};
use dervanta_types::marketplace::TicketResult;
use dervanta_types::*;
use serde::Serialize;

use crate::VerificationError::TicketListMismatch;
use crate::read::check_entry_count;
use crate::{
    Client, ClientError, NodeClient, NodeError, VerificationError, VerifiedState, Verifier,
};

/// An account's proven tickets in a finished draw.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct VerifiedTickets {
    /// The draw.
    pub draw: DrawId,
    /// The holder.
    pub account: AccountId,
    /// The ticket numbers of each purchase. A faulty node can omit purchases, but not invent them.
    pub tickets: Vec<Range<u64>>,
    /// The result of all of the account's tickets, also of omitted ones; `None` if it has neither a
    /// prize nor a proven ticket.
    pub result: Option<TicketResult>,
    /// Every prize that the account won.
    pub prizes: Vec<WonPrize>,
}

/// A prize with its winning ticket.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct WonPrize {
    /// Number of the ticket.
    pub ticket: u32,
    /// The prize.
    pub prize: Prize,
}

impl Verifier {
    /// Returns the tickets of `account` in the finished draw `draw_id` that `proof` holds.
    pub fn verify_ticket_proof(
        &self,
        state: &VerifiedState,
        draw_id: DrawId,
        account: AccountId,
        proof: &TicketProof,
    ) -> Result<VerifiedTickets, VerificationError> {
        let draw = self.verify_finished_draw(state, draw_id, &proof.draw)?;
        VerifiedTickets::verify_leaves(draw_id, &draw, account, &proof.leaves)
    }
}

impl VerifiedTickets {
    /// Checks `leaves` against the verified, finished `draw`.
    pub(super) fn verify_leaves(
        draw_id: DrawId,
        draw: &Draw,
        account: AccountId,
        leaves: &[LeafProof<TicketLeaf>],
    ) -> Result<Self, VerificationError> {
        let tickets = draw.verify_tickets(account, leaves).ok_or(TicketListMismatch)?;
        let (mut result, mut prizes) = (TicketResult::Refunded, Vec::new());
        if let DrawStatus::Settled { winners, .. } = &draw.status {
            let wins = winners
                .iter()
                .zip(draw.iter_awarded_prizes())
                .filter(|(winner, _)| winner.account == account);
            prizes.extend(wins.map(|(winner, prize)| WonPrize { ticket: winner.ticket, prize }));
            result = if prizes.is_empty() { TicketResult::Lost } else { TicketResult::Won };
        }
        let result = (!tickets.is_empty() || !prizes.is_empty()).then_some(result);
        Ok(Self { draw: draw_id, account, tickets, result, prizes })
    }
}

impl Client {
    /// Returns the tickets of `account` in a settled or refunded `draw`, and their result.
    pub async fn get_tickets(
        &self,
        draw: DrawId,
        account: AccountId,
    ) -> Result<VerifiedTickets, ClientError> {
        // A node's refusal has no proof, so it would count as a failure of that node.
        self.retry_lagging_read(|| async {
            let status = self.get_draw(draw).await?.value.status;
            status.get_payout_height().ok_or(ClientError::NoTicketResult(draw, status))
        })
        .await?;
        self.endpoints.read_with_failover(|node| self.fetch_ticket_proof(node, draw, account)).await
    }

    /// Pages must be full and ascend, so the proven `purchase_count` bounds their number.
    async fn fetch_ticket_proof(
        &self,
        node: &NodeClient,
        draw: DrawId,
        account: AccountId,
    ) -> Result<VerifiedTickets, NodeError> {
        let (mut tickets, mut cursor) = (Vec::<Range<u64>>::new(), 0);
        loop {
            let response = node.get_ticket_proof(draw, account, cursor).await?;
            let state = response.state.ok_or(VerificationError::MissingField("state"))?;
            let state = self.accept_state(node, &state).await?;
            let mut page =
                self.verifier.verify_ticket_proof(&state, draw, account, &response.proof)?;
            if cursor > 0 && page.tickets.is_empty()
                || tickets
                    .last()
                    .zip(page.tickets.first())
                    .is_some_and(|(last, next)| next.start < last.end)
            {
                return Err(TicketListMismatch.into());
            }
            tickets.append(&mut page.tickets);
            let Some(next_cursor) = response.proof.next_cursor else {
                return Ok(VerifiedTickets { tickets, ..page });
            };
            check_entry_count(MAX_TICKET_LEAF_COUNT, response.proof.leaves.len())?;
            cursor = next_cursor.max(1);
        }
    }
}
