//! The results of executing a block.

use dervanta_crypto::merkle::{MerkleRoot, MerkleTree};
use serde::{Deserialize, Serialize};

use crate::types::{
    AccountId, DrawId, DrawStatus, Height, ItemId, Purchase, TransactionId, ValidatorId,
    hash_leaf_value,
};

/// Reason that an included transaction had no effect beyond its fee.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the error message documents each variant")]
pub enum Failure {
    #[error("the balance does not cover the fee")]
    InsufficientFee,
    #[error("the balance does not cover the amount")]
    InsufficientBalance,
    #[error("the recipient account does not exist")]
    UnknownAccount,
    #[error("the item does not exist")]
    UnknownItem,
    #[error("the draw does not exist")]
    UnknownDraw,
    #[error("the sender does not own the item")]
    NotItemOwner,
    #[error("the item is not listed for sale")]
    ItemNotListed,
    #[error("the offered price differs from the asking price")]
    PriceMismatch,
    #[error("the draw is no longer open")]
    DrawNotOpen,
    #[error("fewer tickets remain than were requested")]
    SoldOut,
    #[error("the close time is not after the block's timestamp")]
    CloseTimePassed,
    #[error("the sender did not create the draw")]
    NotDrawCreator,
    #[error("the draw has sold a ticket")]
    DrawHasTickets,
    #[error("the public key is not a curve point of large order")]
    WeakPublicKey,
    #[error("the ledger holds the maximum number of entries of this kind")]
    CapacityExceeded,
    #[error("the validator does not exist")]
    UnknownValidator,
    #[error("the sender does not own the validator")]
    NotValidatorOwner,
    #[error("the bond request has an invalid key, address, proof of possession or signature")]
    InvalidBondRequest,
    #[error("another validator has registered a key of the bond request")]
    KeyAlreadyRegistered,
    #[error("the validator is neither pending nor active")]
    AlreadyLeaving,
    #[error("the bond is not unlocked yet")]
    BondLocked,
    #[error("the bond is already withdrawn")]
    AlreadyWithdrawn,
    #[error("the validator is already slashed")]
    AlreadySlashed,
    #[error("the offence is older than the evidence period")]
    EvidenceExpired,
    #[error("the messages do not conflict, or the offender did not sign both")]
    InvalidEvidence,
    #[error("the block has verified its maximum number of such operations; send it again")]
    VerificationLimitExceeded,
}

/// What an applied transaction created.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Created {
    /// The operation creates nothing.
    Nothing,
    /// A new account.
    Account(AccountId),
    /// A new item.
    Item(ItemId),
    /// A new draw.
    Draw(DrawId),
    /// Consecutive tickets.
    Tickets {
        /// Number of the first ticket.
        first_ticket: u32,
    },
    /// A new validator.
    Validator(ValidatorId),
}

/// The outcome of an included transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The operation took effect.
    Applied(Created),
    /// Only the fee was paid.
    Failed(Failure),
}

/// The leaf of a block's receipt tree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// The transaction.
    pub transaction_id: TransactionId,
    /// Its outcome.
    pub outcome: Outcome,
}

/// The leaf of the state's history tree. Height `h` has index `h - 1`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryEntry {
    /// Root over [`BlockResults::receipts`].
    pub receipt_root: MerkleRoot,
    /// Root over [`BlockResults::retired_ids`].
    pub retired_root: MerkleRoot,
}

/// The ticket list of a draw, which leaves the state at settlement.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettledDraw {
    /// The draw.
    pub draw: DrawId,
    /// Its complete ticket list.
    pub purchases: Vec<Purchase>,
}

/// A draw's transition to a new status.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DrawChange {
    /// The draw.
    pub draw: DrawId,
    /// Its status after the transition.
    pub status: DrawStatus,
}

/// Everything that executing one block produces besides the new state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockResults {
    /// Height of the block.
    pub height: Height,
    /// One receipt for each transaction that was not a no-op, in execution order.
    pub receipts: Vec<Receipt>,
    /// The ascending IDs of all transactions ever included whose expiry is this height. They leave
    /// the replay set here. An ID with this expiry that is absent from the list has expired.
    pub retired_ids: Vec<TransactionId>,
    /// Draws that this block settled, in ascending order of ID.
    pub settled_draws: Vec<SettledDraw>,
    /// Every change of a draw's status, in execution order.
    pub draw_changes: Vec<DrawChange>,
}

impl BlockResults {
    /// Builds the tree over the receipts.
    pub(crate) fn build_receipt_tree(&self) -> MerkleTree {
        MerkleTree::from_leaves(self.receipts.iter().map(hash_leaf_value))
    }

    /// Builds the tree over the retired IDs.
    pub(crate) fn build_retired_tree(&self) -> MerkleTree {
        MerkleTree::from_leaves(self.retired_ids.iter().map(hash_leaf_value))
    }
}
