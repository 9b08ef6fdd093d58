//! Prize draws and the selection of their winners.

use dervanta_crypto::{Hash, Sampler};
use serde::{Deserialize, Serialize};

use crate::types::encoding::hash_value;
use crate::types::{AccountId, Amount, DrawId, Height, ItemId};

/// Maximum length of a ticket list. A draw that reaches it is sold out.
pub(crate) const MAX_PURCHASE_COUNT: u32 = 10_000_000;
/// Settlement cost of a prize, and of a draw itself. A purchase costs 1.
pub(crate) const PRIZE_SETTLEMENT_COST: u64 = 16;
/// Total settlement cost at which a block stops closing draws. Sold-out draws have one such
/// budget, and draws that reach their close time have another.
pub(crate) const CLOSING_BUDGET: u64 = 1 << 22;

/// One prize of a draw.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Prize {
    /// Coins from the creator's balance.
    Coins(Amount),
    /// An item that the creator owns.
    Item(ItemId),
}

/// The rules of a draw, fixed at its creation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrawTerms {
    /// Display name.
    pub name: String,
    /// Price of one ticket.
    pub ticket_price: Amount,
    /// Sales end with the purchase that reaches this number of tickets.
    pub ticket_cap: u32,
    /// Sales end after the first block with at least this timestamp.
    pub close_time_ms: u64,
    /// Prizes in the order in which they are drawn. A ticket wins at most one.
    pub prizes: Vec<Prize>,
}

/// One entry of a draw's ticket list. Tickets are numbered from 0 in order of purchase.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purchase {
    /// Holder of the tickets.
    pub buyer: AccountId,
    /// Number of consecutive tickets.
    pub ticket_count: u32,
}

impl Purchase {
    /// Returns the hash of the ticket list that is `list_hash` followed by this purchase. The
    /// empty list has [`Hash::ZERO`].
    pub(crate) fn extend_list_hash(&self, list_hash: &Hash) -> Hash {
        hash_value("dervanta/ticket-list", &(list_hash, self))
    }
}

/// The winner of the prize with the same index.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Winner {
    /// Number of the winning ticket.
    pub ticket: u32,
    /// Holder of that ticket.
    pub account: AccountId,
}

/// Stage of a draw.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DrawStatus {
    /// Tickets are on sale, or sales have ended and the draw waits for a block's closing budget.
    Open,
    /// The ticket list is fixed, and the beacon of the next height decides the winners.
    Closed {
        /// Height of the closing block.
        closing_height: Height,
    },
    /// The block after `closing_height` paid the winners and the creator.
    Settled {
        /// Height of the closing block.
        closing_height: Height,
        /// Winners in prize order. Prizes beyond the number of tickets went back to the creator.
        winners: Vec<Winner>,
    },
    /// The creator withdrew the draw before it sold a ticket.
    Cancelled,
}

/// A draw as the state commits to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draw {
    /// Account that escrowed the prizes, and that receives the ticket revenue at settlement.
    pub creator: AccountId,
    /// The rules.
    pub terms: DrawTerms,
    /// Number of tickets sold.
    pub ticket_count: u32,
    /// Number of entries in the ticket list.
    pub purchase_count: u32,
    /// See `Purchase::extend_list_hash`.
    pub ticket_list_hash: Hash,
    /// Current stage.
    pub status: DrawStatus,
}

impl Draw {
    /// Returns the number of unsold tickets, or 0 if the ticket list has its maximum length.
    pub(crate) fn count_remaining_tickets(&self) -> u32 {
        if self.purchase_count >= MAX_PURCHASE_COUNT {
            return 0;
        }
        self.terms.ticket_cap.saturating_sub(self.ticket_count)
    }

    /// Returns whether the draw sells tickets in the block after one with `parent_timestamp_ms`: it
    /// is open, has tickets left, and has a later close time.
    ///
    /// A draw that waits for the closing budget stays [`DrawStatus::Open`], since marking each such
    /// draw would be unbounded work.
    pub(crate) fn is_active(&self, parent_timestamp_ms: u64) -> bool {
        self.status == DrawStatus::Open
            && self.terms.close_time_ms > parent_timestamp_ms
            && self.count_remaining_tickets() > 0
    }
}

/// Returns the winners of `prize_count` prizes, uniformly and without replacement over tickets.
///
/// `randomness` is that of the height after the closing block. The ticket counts of `purchases`
/// must sum to at most `u32::MAX`, which the ticket cap ensures.
pub(crate) fn select_winners(
    randomness: &Hash,
    draw: DrawId,
    purchases: &[Purchase],
    prize_count: usize,
) -> Vec<Winner> {
    let end_tickets: Vec<u64> = (purchases.iter())
        .scan(0, |end_ticket, purchase| {
            *end_ticket += u64::from(purchase.ticket_count);
            Some(*end_ticket)
        })
        .collect();
    let ticket_count = end_tickets.last().copied().unwrap_or(0);
    Sampler::new(hash_value("dervanta/draw", &(randomness, draw)))
        .sample_distinct(ticket_count, prize_count)
        .into_iter()
        .map(|ticket| Winner {
            ticket: ticket as u32,
            account: purchases[end_tickets.partition_point(|&end| end <= ticket)].buyer,
        })
        .collect()
}
