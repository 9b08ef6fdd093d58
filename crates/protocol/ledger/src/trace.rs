//! An optional record of a block's effects: balances, owners, sales and applied operations.
//!
//! A ticket is an applied purchase. A prize is a credit or a change of owner that names its draw.

use dervanta_types::*;

/// One debit or credit. A new account starts at 0 coins.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct BalanceChange {
    /// The account.
    pub account: AccountId,
    /// Negative for a debit. It may be 0.
    pub amount: i128,
    /// The balance after the change.
    pub balance: Amount,
    /// Reason for the change.
    pub cause: BalanceCause,
    /// The account that paid or received the coins. For a sale, the buyer or the seller.
    pub counterparty: Option<AccountId>,
    /// The draw whose escrow paid or received the coins.
    pub draw: Option<DrawId>,
    /// The prize table that paid or received them.
    pub table: Option<TableId>,
    /// The offer whose escrow received or returned them.
    pub offer: Option<OfferId>,
}

/// The creation, move or burn of one item.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct OwnershipChange {
    /// The item.
    pub item: ItemId,
    /// `None` for a new item.
    pub previous_owner: Option<Owner>,
    /// The owner after the change.
    pub owner: Owner,
}

/// The exchange of an item for an amount.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Sale {
    /// The item.
    pub item: ItemId,
    /// Its previous owner.
    pub seller: AccountId,
    /// Its new owner.
    pub buyer: AccountId,
    /// What the buyer paid.
    pub payment: SalePayment,
    /// The offer whose escrow paid it.
    pub offer: Option<OfferId>,
}

/// A step of a block that took effect.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TraceEvent {
    /// A debit or a credit of coins.
    Balance(BalanceChange),
    /// A debit or a credit of another asset. Its amount is not 0.
    Holding(AssetId, BalanceChange),
    /// The settlement of a purchase of plays. It follows the events of its prizes.
    Play {
        /// The creator of the table.
        creator: AccountId,
        /// The plays and their results.
        settled: SettledPlay,
    },
    /// A change of an item's owner.
    Ownership(OwnershipChange),
    /// A sale. It follows its `Ownership` and `Balance` events.
    Sale(Sale),
    /// An applied operation. It follows its other events.
    Operation {
        /// The account that requested it.
        signer: AccountId,
        /// The operation, with its references resolved.
        operation: Operation,
        /// What it created.
        created: Created,
    },
    /// The end of a transaction that has a receipt.
    Receipt,
    /// The end of settlement.
    TransactionsStart,
}
