//! Prize draws and the selection of their winners.

mod rules;
mod ticket_list;

use std::borrow::Cow;

use dervanta_crypto::{Hash, Sampler};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

pub use self::rules::*;
pub use self::ticket_list::*;
use crate::encoding::{deserialize_bounded_list, hash_value};
use crate::{
    AccountId, Amount, AssetId, DrawId, Height, ItemId, MAX_TRANSACTION_BYTES, Parameters,
};

/// Maximum length of a ticket list. A draw that reaches it is sold out.
pub const MAX_PURCHASE_COUNT: u32 = 10_000_000;
/// Settlement cost of a prize, of a refund, and of a draw itself. A purchase costs 1.
pub const PRIZE_SETTLEMENT_COST: u64 = 16;
/// Total settlement cost at which a block stops closing draws. Sold-out draws, draws that reach
/// their close time, and cancelled draws each have one such budget.
pub const CLOSING_BUDGET: u64 = 1 << 22;
/// A block sells no ticket if its timestamp is more than this after the close time.
pub const MAX_SALE_DELAY_MS: u64 = 60_000;
/// Network delays within which a purchase reaches a producer, with every retry.
const CLOSE_TOLERANCE_DELAY_COUNT: u64 = 6;

/// A prize takes at least 2 bytes. Any list that fits a transaction decodes, so that the form check
/// can name its length.
const MAX_DECODED_PRIZE_COUNT: usize = MAX_TRANSACTION_BYTES / 2;

impl Parameters {
    /// Returns the time after a draw's close time at which the draw closes.
    pub fn get_close_tolerance_ms(&self) -> u64 {
        self.network_delay_ms.saturating_mul(CLOSE_TOLERANCE_DELAY_COUNT).min(MAX_SALE_DELAY_MS / 2)
    }
}

/// One prize of a draw.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Prize {
    /// Coins from the creator's balance.
    Coins(Amount),
    /// An item that the creator owns.
    Item(ItemId),
    /// Units of an asset from the creator's holding.
    Asset {
        /// An asset other than the coin.
        asset: AssetId,
        /// Number of its smallest units.
        amount: Amount,
    },
}

impl Prize {
    /// Returns the prize of `amount` of any `asset`.
    pub fn from_amount(asset: AssetId, amount: Amount) -> Self {
        if asset == AssetId::COIN { Self::Coins(amount) } else { Self::Asset { asset, amount } }
    }

    /// Returns the asset and the amount, unless the prize is an item.
    pub fn get_amount(self) -> Option<(AssetId, Amount)> {
        match self {
            Self::Coins(amount) => Some((AssetId::COIN, amount)),
            Self::Asset { asset, amount } => Some((asset, amount)),
            Self::Item(_) => None,
        }
    }
}

/// The rules of a draw, fixed at its creation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DrawTerms {
    /// Display name.
    pub name: String,
    /// Price of one ticket, in coins unless the draw has the rule `asset`.
    pub ticket_price: Amount,
    /// Sales end with the purchase that reaches this number of tickets.
    pub ticket_cap: u32,
    /// Time until which buyers can send purchases, in milliseconds since the Unix epoch.
    pub close_time_ms: u64,
    /// Prizes in the order in which they are drawn. A ticket wins at most one.
    #[serde(deserialize_with = "deserialize_bounded_list::<MAX_DECODED_PRIZE_COUNT, _, _>")]
    pub prizes: Vec<Prize>,
}

/// The winner of the prize with the same index.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Winner {
    /// Number of the winning ticket.
    pub ticket: u32,
    /// Holder of that ticket. With fixed odds, the creator holds the unsold tickets.
    pub account: AccountId,
}

/// Stage of a draw.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DrawStatus {
    /// Tickets are on sale, or sales have ended and the draw waits for its fixed date, for the
    /// confirmed time or for a block's closing budget.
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
    /// The draw closed below its minimum ticket count, and that block returned all coins and prizes.
    Refunded {
        /// Height of the closing block.
        closing_height: Height,
    },
}

impl DrawStatus {
    /// Returns the height of the block that settled or refunded the draw. Its results have the
    /// ticket list.
    pub fn get_payout_height(&self) -> Option<Height> {
        match *self {
            Self::Settled { closing_height, .. } => Some(closing_height.get_next()),
            Self::Refunded { closing_height } => Some(closing_height),
            _ => None,
        }
    }
}

/// A draw as the state commits to it. The JSON of version 1 ends with `status`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Draw {
    /// Account that escrowed the prizes, and that receives the ticket revenue at settlement.
    pub creator: AccountId,
    /// The rules.
    pub terms: DrawTerms,
    /// Number of tickets sold.
    pub ticket_count: u32,
    /// Number of entries in the ticket list.
    pub purchase_count: u32,
    /// Commitment to the ticket list, in `ticket_list_format`.
    pub ticket_list_hash: Hash,
    /// Current stage.
    pub status: DrawStatus,
    /// Construction of `ticket_list_hash`.
    #[serde(default)]
    #[schema(required)]
    pub ticket_list_format: TicketListFormat,
    /// Height of the last block whose results list the draw; 0 if that block has version 1.
    #[serde(default)]
    #[schema(required)]
    pub status_height: Height,
    /// Timestamp of the block that created the draw; 0 if that block has version 1.
    #[serde(default)]
    #[schema(required)]
    pub open_time_ms: u64,
    /// Coins that reserved the ticket list, if the draw finished before protocol version 4.
    #[serde(default)]
    #[schema(required)]
    pub deposit: Amount,
    /// The optional rules.
    #[serde(default, deserialize_with = "deserialize_bounded_list::<MAX_RECORD_RULE_COUNT, _, _>")]
    #[schema(required)]
    pub rules: Vec<DrawRule>,
}

impl Draw {
    /// Returns the number of unsold tickets, or 0 if the ticket list has its maximum length.
    pub fn count_remaining_tickets(&self) -> u32 {
        if self.purchase_count >= MAX_PURCHASE_COUNT {
            return 0;
        }
        self.terms.ticket_cap.saturating_sub(self.ticket_count)
    }

    /// Returns whether the draw is open, has tickets left, and is not past its close time plus the
    /// tolerance at `time_ms`. A block applies this to its parent's closing time.
    ///
    /// A draw that waits for the closing budget stays [`DrawStatus::Open`], since marking each such
    /// draw would be unbounded work.
    pub fn is_active(&self, parameters: &Parameters, time_ms: u64) -> bool {
        self.status == DrawStatus::Open
            && self.terms.close_time_ms
                > time_ms.saturating_sub(parameters.get_close_tolerance_ms())
            && self.count_remaining_tickets() > 0
    }

    /// Returns the winners for the complete ticket list `purchases`. `randomness` is the result of
    /// [`Self::select_randomness`].
    pub fn select_winners(
        &self,
        randomness: &Hash,
        id: DrawId,
        purchases: &[Purchase],
    ) -> Vec<Winner> {
        let mut purchases = Cow::Borrowed(purchases);
        if let ticket_count @ 1.. = self.count_drawn_tickets().saturating_sub(self.ticket_count) {
            purchases.to_mut().push(Purchase { buyer: self.creator, ticket_count });
        }
        select_winners(randomness, id, &purchases, self.count_prizes())
    }

    /// Returns whether the draw is settled, cancelled or refunded, and so holds nothing in escrow.
    pub fn is_finished(&self) -> bool {
        !matches!(self.status, DrawStatus::Open | DrawStatus::Closed { .. })
    }
}

/// Returns the winners of `prize_count` prizes, uniformly and without replacement over tickets.
///
/// `randomness` is the result of [`Draw::select_randomness`]. The ticket counts of `purchases`
/// must sum to at most `u32::MAX`, which the ticket cap ensures.
pub fn select_winners(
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
    select_winning_tickets(randomness, draw, ticket_count, prize_count)
        .into_iter()
        .map(|ticket| Winner {
            ticket: ticket as u32,
            account: purchases[end_tickets.partition_point(|&end| end <= ticket)].buyer,
        })
        .collect()
}

/// Returns the ticket numbers of [`select_winners`], which do not depend on the ticket list.
pub fn select_winning_tickets(
    randomness: &Hash,
    draw: DrawId,
    ticket_count: u64,
    prize_count: usize,
) -> Vec<u64> {
    Sampler::new(hash_value("dervanta/draw", &(randomness, draw)))
        .sample_distinct(ticket_count, prize_count)
}

/// The leaf of a block's tree of finished draws.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DrawRecord {
    /// The draw.
    pub draw_id: DrawId,
    /// Its final record.
    pub draw: Draw,
}
