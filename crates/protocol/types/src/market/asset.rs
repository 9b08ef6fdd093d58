//! Fungible assets, and the accounts' holdings of them.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountId, Amount, AssetId};

/// Maximum of [`AssetTerms::decimals`].
pub const MAX_DECIMALS: u8 = 18;

impl AssetId {
    /// The coin. It has no [`Asset`] record, and its balances are in the accounts.
    pub const COIN: Self = Self(0);

    /// Returns the index of the asset's record, or `None` for the coin.
    pub fn get_record_index(self) -> Option<u64> {
        u64::from(self.0).checked_sub(1)
    }
}

/// An amount of one asset.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AssetAmount {
    /// The asset.
    pub asset: AssetId,
    /// Number of its smallest units.
    pub amount: Amount,
}

/// The properties of an asset, fixed at its creation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct AssetTerms {
    /// Display name, which is not unique.
    pub name: String,
    /// Number of digits of an amount that a display puts after the decimal point.
    pub decimals: u8,
    /// Maximum supply. Burned units can be minted again.
    pub supply_cap: Option<Amount>,
}

/// An asset as the state commits to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Asset {
    /// The only account that can mint.
    pub issuer: AccountId,
    /// The fixed properties.
    pub terms: AssetTerms,
    /// Sum of all holdings and escrowed amounts.
    pub supply: Amount,
}

/// Identifies a holding. Keys are ordered by account, and then by asset.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema,
)]
pub struct HoldingKey {
    /// The holder.
    pub account: AccountId,
    /// An asset other than the coin.
    pub asset: AssetId,
}

/// An account's balance of one asset. It is never removed.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Holding {
    /// The account and the asset.
    pub key: HoldingKey,
    /// Spendable units.
    pub balance: Amount,
    /// The next greater key in the state, or the least one if `key` is the greatest.
    pub next_key: HoldingKey,
}

impl Holding {
    /// Returns whether this record shows that the state has no holding with `key`.
    pub fn excludes_key(&self, key: HoldingKey) -> bool {
        if self.key < self.next_key {
            self.key < key && key < self.next_key
        } else {
            self.key < key || key < self.next_key
        }
    }
}
