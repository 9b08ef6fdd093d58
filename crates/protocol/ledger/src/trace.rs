//! An optional record of what execution does, from which an index builds statements.

use dervanta_types::{AccountId, Amount, BalanceCause, Created, DrawId, Operation};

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
}

/// A step of a block that took effect.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum TraceEvent {
    /// A debit or a credit.
    Balance(BalanceChange),
    /// An applied operation. It follows its `Balance` events.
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
