//! Grants, with which an account lets a scoped key sign some operations within a budget.

use dervanta_crypto::Ed25519PublicKey;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::encoding::deserialize_bounded_list;
use crate::{AccountId, Amount, AssetId, CollectionId, Failure, GrantId, RecordVersion};

/// Number of grant IDs from protocol version 5.
pub const MAX_GRANT_COUNT: u64 = 1 << u32::BITS;
/// Protocol version 4 assigns the lower IDs only. From version 5, the others are used again once
/// all have been assigned.
pub const FIRST_REUSABLE_GRANT: GrantId = GrantId(1 << 31);
/// Maximum length of each list in [`GrantTerms`].
pub const MAX_GRANT_LIST_LENGTH: usize = 16;
/// Maximum of [`AccountGrants::live_count`]. Nodes queue each grant against the same balance.
pub const MAX_LIVE_GRANT_COUNT: u32 = 32;

/// A kind of operation that a scoped key may sign.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Permission {
    /// Transfers of any asset.
    Transfer,
    /// Transfers of items.
    TransferItem,
    /// Listings without a commission, their cancellations, and acceptances of offers.
    Sell,
    /// Purchases of items.
    Buy,
    /// Purchases of tickets that state their total.
    BuyTickets,
    /// Plays whose recipient is the account.
    Play,
    /// Burns of items and of units.
    Burn,
    /// Mints of editions and of units.
    Mint,
}

/// What a [`Budget`] limits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum BudgetKind {
    /// The units that the key pays, transfers or burns. Those of the coin include fees.
    Spending(AssetId),
    /// The items that it transfers, lists, sells or burns.
    Items,
    /// The units that it mints.
    Minting(AssetId),
    /// The editions that it mints.
    Editions(CollectionId),
}

impl BudgetKind {
    /// The budget that pays fees.
    pub const COINS: Self = Self::Spending(AssetId::COIN);
}

/// One limit of a grant. Nothing refills it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Budget {
    /// What it limits.
    pub kind: BudgetKind,
    /// The number of units or items. In a [`Grant`], what remains of it.
    pub amount: Amount,
}

/// What a scoped key may do.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GrantTerms {
    /// The scoped key.
    pub public_key: Ed25519PublicKey,
    /// Time at which the grant ends, in milliseconds since the Unix epoch.
    pub expiry_time_ms: u64,
    /// The kinds of operation.
    #[serde(deserialize_with = "deserialize_bounded_list::<MAX_GRANT_LIST_LENGTH, _, _>")]
    pub permissions: Vec<Permission>,
    /// The limits, strictly ascending by kind. Any other kind has the limit 0.
    #[serde(deserialize_with = "deserialize_bounded_list::<MAX_GRANT_LIST_LENGTH, _, _>")]
    pub budgets: Vec<Budget>,
    /// The creators of draws and tables, issuers of items and recipients of transfers that it accepts.
    #[serde(deserialize_with = "deserialize_bounded_list::<MAX_GRANT_LIST_LENGTH, _, _>")]
    pub counterparties: Vec<AccountId>,
}

impl GrantTerms {
    /// Returns the budget of `kind`.
    pub fn get_budget(&self, kind: BudgetKind) -> Amount {
        let budget = self.budgets.iter().find(|budget| budget.kind == kind);
        budget.map_or(Amount(0), |budget| budget.amount)
    }

    /// Subtracts `amount` from the budget of `kind`, or fails and changes nothing.
    pub fn debit_budget(&mut self, kind: BudgetKind, amount: Amount) -> Result<(), Failure> {
        let remainder =
            self.get_budget(kind).0.checked_sub(amount.0).ok_or(Failure::BudgetExceeded)?;
        if let Some(budget) = self.budgets.iter_mut().find(|budget| budget.kind == kind) {
            budget.amount = Amount(remainder);
        }
        Ok(())
    }
}

/// A grant as the state commits to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Grant {
    /// The account for which the key signs.
    pub account: AccountId,
    /// The terms, with the remaining budgets.
    pub terms: GrantTerms,
}

/// What applies to all grants of one account.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountGrants {
    /// The value that a new grant must state. Each revocation replaces it.
    pub version: RecordVersion,
    /// The account's grants with a lower ID have ended, even if they are still in the state. It
    /// is at most 2^31.
    pub min_grant: GrantId,
    /// Number of its other grants in the state.
    pub live_count: u32,
    /// Number of grants that it has ever created, up to 2^32 - 1.
    pub created_count: u32,
}

/// The grant under which a transaction is signed, instead of with its sender's key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ScopedKey {
    /// A grant of the sender.
    pub grant: GrantId,
    /// The grant's key. The transaction repeats it, so that its signature verifies in every state.
    pub public_key: Ed25519PublicKey,
}
