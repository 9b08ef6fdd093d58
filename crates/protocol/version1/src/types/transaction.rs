//! Transactions that accounts sign.

use dervanta_crypto::{Ed25519PublicKey, Ed25519Signature};
use serde::{Deserialize, Serialize};

use crate::types::encoding::hash_value;
use crate::types::{
    AccountId, Amount, BondRequest, ChainId, DrawId, DrawTerms, Evidence, Height, ItemId,
    MAX_ADDRESS_BYTES, MAX_EXPIRY_DISTANCE, TransactionId, ValidatorId, ValidatorTransaction,
};

/// Maximum length of an item or draw name, in UTF-8 bytes.
pub(crate) const MAX_NAME_BYTES: usize = 128;
/// Maximum number of prizes in one draw.
pub(crate) const MAX_PRIZE_COUNT: usize = 256;

/// The effect that a transaction requests.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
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
}

/// Reason that an operation is invalid in every state.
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
}

impl Operation {
    /// Checks the limits that do not depend on state.
    pub(crate) fn check_form(&self) -> Result<(), FormError> {
        match self {
            Self::MintItem { name } => check_name(name),
            Self::CreateDraw(terms) if terms.ticket_cap == 0 => {
                Err(FormError::ZeroCount("ticket_cap"))
            }
            Self::CreateDraw(terms) if !(1..=MAX_PRIZE_COUNT).contains(&terms.prizes.len()) => {
                Err(FormError::PrizeCountOutOfRange(terms.prizes.len()))
            }
            Self::CreateDraw(terms) => check_name(&terms.name),
            Self::BuyTickets { ticket_count: 0, .. } => Err(FormError::ZeroCount("ticket_count")),
            Self::Bond(request) if request.address.len() > MAX_ADDRESS_BYTES => {
                Err(FormError::AddressTooLong(request.address.len()))
            }
            _ => Ok(()),
        }
    }
}

fn check_name(name: &str) -> Result<(), FormError> {
    if name.len() > MAX_NAME_BYTES { Err(FormError::NameTooLong(name.len())) } else { Ok(()) }
}

/// Returns whether a transaction with `expiry` may execute at `height`.
pub(crate) fn is_within_validity_window(expiry: Height, height: Height) -> bool {
    expiry.0.checked_sub(height.0).is_some_and(|distance| distance <= MAX_EXPIRY_DISTANCE)
}

/// The part of a transaction that its ID and signature cover.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransactionBody {
    /// Account that signs and pays the fee.
    pub sender: AccountId,
    /// Last height at which the transaction may execute.
    pub expiry: Height,
    /// Distinguishes transactions that are otherwise equal.
    pub salt: u32,
    /// Requested effect.
    pub operation: Operation,
}

impl TransactionBody {
    /// Returns the ID of this body on the chain `chain_id`.
    pub(crate) fn compute_id(&self, chain_id: &ChainId) -> TransactionId {
        TransactionId(hash_value("dervanta/transaction-id", &(chain_id, self)).0)
    }
}

/// A signed transaction.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transaction {
    /// Signed content.
    pub body: TransactionBody,
    /// The sender's signature on the ID, in `TRANSACTION_NAMESPACE`.
    pub signature: Ed25519Signature,
}

/// One element of a batch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// Executed by the ledger.
    Account(Transaction),
    /// Executed by the membership state machine.
    Validator(Box<ValidatorTransaction>),
}
