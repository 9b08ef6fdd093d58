//! The causes of changes of a balance.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Reason that coins entered or left an account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BalanceCause {
    /// The fee of a transaction.
    Fee,
    /// A transfer of coins.
    Transfer,
    /// The initial balance of a new account.
    AccountCreation,
    /// The price of an item. The seller receives it without the royalty.
    ItemSale,
    /// The issuer's share of a sale.
    Royalty,
    /// The price of tickets.
    TicketPurchase,
    /// The price of tickets of a draw that missed its minimum.
    TicketRefund,
    /// A prize of a draw.
    Prize,
    /// Coin prizes that enter escrow, or return without a winner.
    DrawEscrow,
    /// The deposit for a ticket list, or its return.
    DrawDeposit,
    /// The ticket revenue, without the winners' shares.
    DrawRevenue,
    /// A validator's bond, or its withdrawal.
    Bond,
    /// The proposer's share of a block's fees.
    ProposerReward,
    /// In a statement: the balance at genesis.
    Genesis,
    /// In a statement: the balance before its first height.
    OpeningBalance,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}
