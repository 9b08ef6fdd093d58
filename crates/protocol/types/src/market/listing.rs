//! Listings with an asset, an expiry or a commission.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountId, Amount, AssetId};

/// The share of a price that a marketplace receives.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Commission {
    /// Receiving account.
    pub recipient: AccountId,
    /// Millionths of the price.
    pub share_ppm: u32,
}

/// The terms on which an item is for sale.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Listing {
    /// Asset of the price, the royalty and the commission.
    pub asset: AssetId,
    /// What the buyer pays. It includes the royalty and the commission.
    pub price: Amount,
    /// Time from which nobody can buy, in milliseconds since the Unix epoch.
    pub expiry_time_ms: Option<u64>,
    /// The commission that every sale pays.
    pub commission: Option<Commission>,
}

impl Listing {
    /// Returns the terms that an item's plain `price` stands for.
    pub fn from_coins(price: Amount) -> Self {
        Self { asset: AssetId::COIN, price, expiry_time_ms: None, commission: None }
    }
}

/// The price of a sale, and the parts of it that the seller does not receive.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SalePayment {
    /// Asset of all three amounts.
    pub asset: AssetId,
    /// What the buyer paid.
    pub price: Amount,
    /// The part of `price` that the issuer received.
    pub royalty: Amount,
    /// The part of `price` that the marketplace received.
    pub commission: Amount,
}

impl SalePayment {
    /// Returns the part of the price that the seller received.
    pub fn compute_proceeds(&self) -> Amount {
        Amount(self.price.0 - self.royalty.0 - self.commission.0)
    }
}
