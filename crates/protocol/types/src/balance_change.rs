//! The causes of changes of a balance.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Reason that coins or units of an asset entered or left an account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BalanceCause {
    /// The fee of a transaction.
    Fee,
    /// A transfer of coins.
    Transfer,
    /// The initial balance of a new account.
    AccountCreation,
    /// The price of an item. The seller receives it without the royalty and the commission.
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
    /// A marketplace's share of a sale.
    Commission,
    /// The price of an offer that enters escrow, or returns.
    OfferEscrow,
    /// The price of plays, which the table's creator receives at once.
    PlayPurchase,
    /// A prize of a table.
    PlayPrize,
    /// The prizes of a series that enter escrow, or return.
    TableEscrow,
    /// Units of an asset that are minted or burned.
    Issuance,
    /// A validator's income from the pool of fees, which its owner has withdrawn.
    ValidatorIncome,
    /// Any value that a later release has added.
    #[serde(other)]
    Other,
}
