//! One account's tickets and their result.

use std::ops::Range;

use dervanta_types::api::{MAX_PAGE_SIZE, MAX_TICKET_LEAF_COUNT, TicketProof};
use dervanta_types::marketplace::TicketResult;
use dervanta_types::*;
use serde::Serialize;

use crate::VerificationError::{MissingField, TicketListMismatch};
use crate::endpoints::Endpoints;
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
    /// The ticket numbers of each purchase. They include every winning ticket.
    pub tickets: Vec<Range<u64>>,
    /// Whether it is proven that the account has no other ticket.
    pub is_complete: bool,
    /// The result of all of the account's tickets, also of omitted ones; `None` if it is proven to
    /// have no ticket.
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
    /// Returns the tickets of `account` in the finished draw `draw_id` that `proof` holds. It fails
    /// if `proof` omits a winning ticket, or has no ticket and only a part of the ticket list.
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
    /// Checks that `leaves` prove the result of `account` in the verified, finished `draw`.
    pub(super) fn verify_leaves(
        draw_id: DrawId,
        draw: &Draw,
        account: AccountId,
        leaves: &[LeafProof<TicketLeaf>],
    ) -> Result<Self, VerificationError> {
        let tickets = Self::from_leaves(draw_id, draw, account, leaves)?;
        if tickets.tickets.is_empty() && !tickets.is_complete {
            return Err(MissingField("ticket of the account"));
        }
        Ok(tickets)
    }

    /// Returns whether `ticket` is among the proven ones.
    pub(super) fn has_ticket(&self, ticket: u32) -> bool {
        let index = self.tickets.partition_point(|range| range.end <= ticket.into());
        self.tickets.get(index).is_some_and(|range| range.contains(&ticket.into()))
    }

    fn from_leaves(
        draw_id: DrawId,
        draw: &Draw,
        account: AccountId,
        leaves: &[LeafProof<TicketLeaf>],
    ) -> Result<Self, VerificationError> {
        let tickets = draw.verify_tickets(account, leaves).ok_or(TicketListMismatch)?;
        let is_complete = leaves.len() as u64 == draw.get_ticket_root().leaf_count;
        Self::from_ranges(draw_id, draw, account, tickets, is_complete)
    }

    fn from_ranges(
        draw_id: DrawId,
        draw: &Draw,
        account: AccountId,
        tickets: Vec<Range<u64>>,
        is_complete: bool,
    ) -> Result<Self, VerificationError> {
        let (mut result, mut prizes) = (TicketResult::Refunded, Vec::new());
        if let DrawStatus::Settled { winners, .. } = &draw.status {
            let wins = winners.iter().zip(draw.iter_awarded_prizes()).filter(|(winner, _)| {
                winner.account == account && winner.ticket < draw.ticket_count
            });
            prizes.extend(wins.map(|(winner, prize)| WonPrize { ticket: winner.ticket, prize }));
            result = if prizes.is_empty() { TicketResult::Lost } else { TicketResult::Won };
        }
        let result = (!tickets.is_empty()).then_some(result);
        let tickets = Self { draw: draw_id, account, tickets, is_complete, result, prizes };
        if !tickets.prizes.iter().all(|prize| tickets.has_ticket(prize.ticket)) {
            return Err(MissingField("leaf of a winning ticket"));
        }
        Ok(tickets)
    }
}

impl Client {
    /// Returns the tickets of `account` in a settled or refunded draw, and their result.
    ///
    /// Only the whole ticket list proves that no ticket is omitted. The call downloads it, unless
    /// it has several pages and the account's own leaves prove a win or a loss.
    pub async fn get_tickets(
        &self,
        draw_id: DrawId,
        account: AccountId,
    ) -> Result<VerifiedTickets, ClientError> {
        // A node's refusal has no proof, so it would count as a failure of that node.
        let draw = (self.retry_draw_read(|| async {
            let draw = self.get_draw(draw_id).await?.value;
            match draw.status.get_payout_height() {
                Some(_) => Ok(draw),
                None => Err(ClientError::NoTicketResult(draw_id, draw.status)),
            }
        }))
        .await?;
        // The hash chain of protocol version 1 has no leaves to prove.
        if draw.ticket_list_format == TicketListFormat::Tree {
            let tickets = (self.endpoints)
                .read_with_failover(|node| {
                    fetch_ticket_leaves(&self.endpoints, node, draw_id, &draw, account)
                })
                .await?;
            let is_decided = matches!(tickets.result, Some(TicketResult::Won | TicketResult::Lost));
            if tickets.is_complete || is_decided && draw.purchase_count as usize > MAX_PAGE_SIZE {
                return Ok(tickets);
            }
        }
        let purchases = self.download_tickets(draw_id, &draw, None, &|_| ()).await?;
        let ranges = (TicketLeaf::default().append_purchases(purchases))
            .flat_map(|leaf| Vec::from_iter(leaf.iter_tickets(account)))
            .collect();
        Ok(VerifiedTickets::from_ranges(draw_id, &draw, account, ranges, true)?)
    }
}

/// Pages must be full, so the proven `purchase_count` bounds their number.
async fn fetch_ticket_leaves(
    endpoints: &Endpoints,
    node: &NodeClient,
    draw_id: DrawId,
    draw: &Draw,
    account: AccountId,
) -> Result<VerifiedTickets, NodeError> {
    let (mut leaves, mut cursor) = (Vec::new(), Some(0));
    while let Some(start) = cursor
        && (leaves.len() as u64) < draw.get_ticket_root().leaf_count
    {
        let fetch_page = || node.get_ticket_proof(draw_id, account, start);
        let page = match leaves.is_empty() {
            true => fetch_page().await?.proof,
            false => endpoints.retry_page(fetch_page).await?.proof,
        };
        cursor = page.next_cursor;
        if cursor.is_some() {
            check_entry_count(MAX_TICKET_LEAF_COUNT, page.leaves.len())?;
        }
        leaves.extend(page.leaves);
    }
    Ok(VerifiedTickets::from_leaves(draw_id, draw, account, &leaves)?)
}
