//! The results of executing a block.

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerkleTree, hash_leaf, hash_leaves};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::append_encoding;
use crate::{
    AccountId, Amount, AssetId, CollectionId, DrawId, DrawRecord, DrawStatus, GrantId, Height,
    ItemId, OfferId, Purchase, RetiredIds, TableId, TransactionId, ValidatorId, hash_leaf_value,
};

/// Reason that an included transaction had no effect beyond its fee.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema, thiserror::Error,
)]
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
    #[error("fewer tickets or plays remain than were requested")]
    SoldOut,
    #[error("the close time is not after the block's timestamp")]
    CloseTimePassed,
    #[error("the sender did not create the draw")]
    NotDrawCreator,
    #[error("the draw has sold a ticket")]
    DrawHasTickets,
    #[error(
        "the public key is not a curve point of large order, or the account replaced it within a day"
    )]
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
    #[error("max_fee is below the price of the block")]
    FeeBelowPrice,
    #[error("the item has a later listing or cancellation, or the sequence number is too high")]
    StaleListing,
    #[error(
        "the state would exceed max_state_bytes, or unsold tickets would reserve over half of it"
    )]
    StateFull,
    #[error("the block has reached its limit of new state or of cancellations; send it again")]
    BlockLimitExceeded,
    #[error(
        "the account's recovery key has not cosigned since its last use, or the account has none"
    )]
    RecoveryKeyRequired,
    #[error("the collection does not exist")]
    UnknownCollection,
    #[error("the sender is not the issuer of the collection")]
    NotCollectionIssuer,
    #[error("the collection or asset would exceed its supply_cap, with the reserved prizes")]
    SupplyCapExceeded,
    #[error("the group pays the seller of an item with a royalty in another way; list and buy it")]
    RoyaltyBypassed,
    #[error("the draw's admission key has not cosigned the purchase")]
    AdmissionKeyRequired,
    #[error("the buyer would exceed the draw's limit of tickets for each account")]
    AccountLimitExceeded,
    #[error("the record has changed since the signer read its version")]
    VersionConflict,
    #[error("the transaction does not state the version of a record that it changes")]
    PreconditionRequired,
    #[error("the channel has already applied a transaction with this number")]
    ChannelNumberUsed,
    #[error("the channel has not applied all lower numbers yet")]
    ChannelNumberEarly,
    #[error("the block's timestamp is past the close or expiry time, but is not confirmed yet")]
    SalesSuspended,
    #[error("the account has reached its daily limit of key changes or of recoveries")]
    KeyChangeLimitExceeded,
    #[error("the asset does not exist")]
    UnknownAsset,
    #[error("the sender is not the issuer of the asset")]
    NotAssetIssuer,
    #[error("the price is in another asset than the operation names")]
    AssetMismatch,
    #[error("the prize table does not exist")]
    UnknownTable,
    #[error("the prize table is no longer open")]
    TableNotOpen,
    #[error("the sender did not create the prize table")]
    NotTableCreator,
    #[error("the remaining count of the required outcomes is below min_stock")]
    StockBelowMinimum,
    #[error("the expiry time of the listing or offer has passed")]
    ExpiryTimePassed,
    #[error("the royalty and the commission together exceed the price")]
    CommissionTooHigh,
    #[error("the offer does not exist, or is filled or refunded")]
    UnknownOffer,
    #[error("the sender did not create the offer")]
    NotBidder,
    #[error("the offer does not buy this item")]
    ItemNotCovered,
    #[error("the sender has no such grant")]
    UnknownGrant,
    #[error("the account has the maximum number of grants; revoke one first")]
    GrantLimitExceeded,
    #[error("the grant does not permit this kind of operation, or its counterparty")]
    NotPermitted,
    #[error("the operation or its fee exceeds a remaining budget of the grant")]
    BudgetExceeded,
}

/// What an applied transaction created.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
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
    /// A new collection.
    Collection(CollectionId),
    /// Items of a collection, with consecutive IDs and serial numbers.
    Items {
        /// The first of them.
        first_item: ItemId,
    },
    /// A new asset.
    Asset(AssetId),
    /// A new prize table.
    Table(TableId),
    /// A purchase of plays.
    Plays {
        /// Its index among the block's pending plays, and among the next block's settled plays.
        play_index: u32,
    },
    /// A new offer.
    Offer(OfferId),
    /// A new grant.
    Grant(GrantId),
}

/// The outcome of an included transaction.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// The operation took effect.
    Applied(Created),
    /// Only the fee was paid.
    Failed(Failure),
}

/// The outcomes of the operations of a transaction that has several.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GroupOutcome {
    /// What each operation created, from operation 0.
    Applied(Vec<Created>),
    /// One operation failed, so none took effect.
    Failed {
        /// Index of that operation.
        operation_index: u8,
    },
}

/// The leaf of a block's receipt tree.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    /// The transaction.
    pub transaction_id: TransactionId,
    /// Its outcome. In an applied group, that of operation 0.
    pub outcome: Outcome,
    /// The fee that was paid; `None` in a block of version 1.
    pub fee: Option<Amount>,
    /// `None` if the transaction has one operation, or failed before its first.
    pub group: Option<Box<GroupOutcome>>,
}

impl Receipt {
    /// Returns the hash of the receipt's leaf.
    pub fn compute_leaf_hash(&self) -> Hash {
        let mut bytes = Vec::with_capacity(64);
        self.encode_leaf(&mut bytes);
        hash_leaf(&bytes)
    }

    /// A leaf of version 1 ends with the outcome, and one without `group` with the fee.
    fn encode_leaf(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(&self.transaction_id.0);
        append_encoding(&self.outcome, buffer);
        if self.fee.is_some() {
            append_encoding(&self.fee, buffer);
        }
        if self.group.is_some() {
            append_encoding(&self.group, buffer);
        }
    }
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
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockResults {
    /// Height of the block.
    pub height: Height,
    /// One receipt for each transaction that was not a no-op, in execution order.
    pub receipts: Vec<Receipt>,
    /// The ascending IDs of all transactions ever included whose expiry is this height. They leave
    /// the replay set here. An ID with this expiry that is absent from the list has expired.
    pub retired_ids: RetiredIds,
    /// For each of `retired_ids`, the number of heights since its inclusion; 0 or absent if a block
    /// of version 1 included it.
    pub inclusion_distances: Vec<u32>,
    /// Draws that this block settled, cancelled, refunded or took over from version 1, ascending by ID.
    pub finished_draws: Vec<DrawRecord>,
    /// Ticket lists of the draws that this block settled or refunded, ascending by ID.
    pub settled_draws: Vec<SettledDraw>,
    /// Every change of a draw's status, in execution order.
    pub draw_changes: Vec<DrawChange>,
}

impl BlockResults {
    /// Returns the height of the block that included the retired ID at `index`, unless that is this
    /// block or has version 1.
    pub fn get_inclusion_height(&self, index: usize) -> Option<Height> {
        let distance = *self.inclusion_distances.get(index)?;
        (distance > 0).then(|| Height(self.height.0.saturating_sub(distance.into())))
    }

    /// Builds the tree over the receipts.
    pub fn build_receipt_tree(&self) -> MerkleTree {
        MerkleTree::from_leaves(hash_leaves(&self.receipts, Receipt::encode_leaf))
    }

    /// Builds the tree over the finished draws.
    pub fn build_draw_tree(&self) -> MerkleTree {
        MerkleTree::from_leaves(self.finished_draws.iter().map(hash_leaf_value))
    }

    /// Builds the tree over the retired IDs.
    pub fn build_retired_tree(&self) -> MerkleTree {
        let ids = Vec::from_iter(self.retired_ids.iter_ids());
        MerkleTree::from_leaves(hash_leaves(&ids, |id, buffer| buffer.extend(id.0)))
    }
}
