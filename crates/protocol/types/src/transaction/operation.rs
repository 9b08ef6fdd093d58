//! The operations that a transaction can request, and the limits of their form.

use dervanta_crypto::Ed25519PublicKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::check_width;
use crate::{
    AccountId, Amount, BondRequest, DrawId, DrawTerms, Evidence, ItemId, MAX_ADDRESS_BYTES,
    MAX_MEMO_BYTES, Prize, ValidatorId,
};

/// Maximum length of an item or draw name, in UTF-8 bytes.
pub const MAX_NAME_BYTES: usize = 128;
/// Width of an item or draw ID in an operation, which JSON readers must not round.
const ID_BIT_COUNT: u32 = 53;
/// Maximum number of prizes in one draw.
pub const MAX_PRIZE_COUNT: usize = 256;

/// The effect that a transaction requests.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    /// Creates an account and funds it from the sender's balance.
    CreateAccount {
        /// Key of the new account.
        public_key: Ed25519PublicKey,
        /// Initial balance.
        amount: Amount,
    },
    /// Moves coins to another account.
    Transfer {
        /// Receiving account.
        recipient: AccountId,
        /// Coins to move.
        amount: Amount,
    },
    /// Creates an item that the sender issues and owns.
    MintItem {
        /// Display name.
        name: String,
    },
    /// Gives an item away and cancels its listing, if any.
    TransferItem {
        /// An item that the sender owns.
        item: ItemId,
        /// Receiving account.
        recipient: AccountId,
    },
    /// Offers an item for sale, or changes its price.
    ListItem {
        /// An item that the sender owns.
        item: ItemId,
        /// Asking price.
        price: Amount,
    },
    /// Withdraws an item from sale.
    CancelListing {
        /// A listed item that the sender owns.
        item: ItemId,
    },
    /// Exchanges coins for a listed item atomically.
    BuyItem {
        /// A listed item.
        item: ItemId,
        /// Must equal the asking price, so that the seller cannot raise it in the meantime.
        price: Amount,
    },
    /// Opens a draw and escrows its prizes.
    CreateDraw(Box<DrawTerms>),
    /// Buys consecutive tickets: all of them or none.
    BuyTickets {
        /// An open draw.
        draw: DrawId,
        /// Number of tickets, at least 1.
        ticket_count: u32,
    },
    /// Cancels a draw that has sold no ticket, and returns its prizes.
    CancelDraw {
        /// An open draw that the sender created.
        draw: DrawId,
    },
    /// Bonds a node from the sender's balance. The sender becomes its owner.
    Bond(Box<BondRequest>),
    /// Requests that a validator leaves the set.
    Exit {
        /// A pending or active validator that the sender owns.
        validator: ValidatorId,
    },
    /// Returns an unlocked bond to the sender.
    Withdraw {
        /// An exited or ejected validator that the sender owns.
        validator: ValidatorId,
    },
    /// Slashes a validator that signed two conflicting messages.
    SubmitEvidence(Box<Evidence>),
    /// Destroys an item. Its ID is never used again.
    BurnItem {
        /// An item that the sender owns.
        item: ItemId,
    },
}

/// Reason that a transaction is invalid in every state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FormError {
    /// An item or draw name is too long.
    #[error("name has {0} bytes; the maximum is {MAX_NAME_BYTES}")]
    NameTooLong(usize),
    /// A draw has no prize or too many.
    #[error("draw has {0} prizes; expected 1 to {MAX_PRIZE_COUNT}")]
    PrizeCountOutOfRange(usize),
    /// The address of a bond request is too long.
    #[error("address has {0} bytes; the maximum is {MAX_ADDRESS_BYTES}")]
    AddressTooLong(usize),
    /// The named field is zero.
    #[error("{0} must be at least 1")]
    ZeroCount(&'static str),
    /// A draw has a prize that no ticket could win.
    #[error("draw has {prize_count} prizes, but ticket_cap {ticket_cap} allows fewer winners")]
    UnwinnablePrize {
        /// Number of prizes.
        prize_count: usize,
        /// Maximum number of tickets.
        ticket_cap: u32,
    },
    /// The memo is too long.
    #[error("memo has {0} bytes; the maximum is {MAX_MEMO_BYTES}")]
    MemoTooLong(usize),
    /// The named field has more than the stated number of bits.
    #[error("{0} must be below 2^{1}")]
    IntegerTooLarge(&'static str, u32),
    /// The extensions are repeated or out of order, or belong to a transaction of format 1.
    #[error("extensions need a max_fee, and must be distinct and in ascending order of index")]
    InvalidExtensions,
    /// The named feature has an encoding, but no rules yet.
    #[error("{0} are reserved, and this protocol version does not execute them")]
    Reserved(&'static str),
}

impl Operation {
    /// Returns whether the operation lists an item or cancels a listing.
    pub fn is_listing_change(&self) -> bool {
        matches!(self, Self::ListItem { .. } | Self::CancelListing { .. })
    }

    /// Checks the limits that do not depend on state.
    pub fn check_form(&self) -> Result<(), FormError> {
        self.check_ids()?;
        match self {
            Self::MintItem { name } => check_name(name),
            Self::CreateDraw(terms) if terms.ticket_cap == 0 => {
                Err(FormError::ZeroCount("ticket_cap"))
            }
            Self::CreateDraw(terms) if !(1..=MAX_PRIZE_COUNT).contains(&terms.prizes.len()) => {
                Err(FormError::PrizeCountOutOfRange(terms.prizes.len()))
            }
            Self::CreateDraw(terms) if terms.prizes.len() > terms.ticket_cap as usize => {
                let (prize_count, ticket_cap) = (terms.prizes.len(), terms.ticket_cap);
                Err(FormError::UnwinnablePrize { prize_count, ticket_cap })
            }
            Self::CreateDraw(terms) => check_name(&terms.name),
            Self::BuyTickets { ticket_count: 0, .. } => Err(FormError::ZeroCount("ticket_count")),
            Self::Bond(request) if request.address.len() > MAX_ADDRESS_BYTES => {
                Err(FormError::AddressTooLong(request.address.len()))
            }
            _ => Ok(()),
        }
    }

    fn check_ids(&self) -> Result<(), FormError> {
        match self {
            Self::TransferItem { item, .. }
            | Self::ListItem { item, .. }
            | Self::CancelListing { item }
            | Self::BuyItem { item, .. }
            | Self::BurnItem { item } => check_width("item", item.0, ID_BIT_COUNT),
            Self::BuyTickets { draw, .. } | Self::CancelDraw { draw } => {
                check_width("draw", draw.0, ID_BIT_COUNT)
            }
            Self::CreateDraw(terms) => terms.prizes.iter().try_for_each(|prize| match prize {
                Prize::Item(item) => check_width("item", item.0, ID_BIT_COUNT),
                Prize::Coins(_) => Ok(()),
            }),
            _ => Ok(()),
        }
    }
}

fn check_name(name: &str) -> Result<(), FormError> {
    if name.len() > MAX_NAME_BYTES { Err(FormError::NameTooLong(name.len())) } else { Ok(()) }
}
