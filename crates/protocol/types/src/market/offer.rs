//! Escrowed offers to buy items.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountId, Amount, AssetId, CollectionId, Commission, Edition, ItemId};

/// The items that an offer buys.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OfferTarget {
    /// One item.
    Item(ItemId),
    /// Any item of the collection that was minted before the offer.
    Collection(CollectionId),
}

/// The properties of an offer, fixed at its creation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OfferTerms {
    /// The items that it buys.
    pub target: OfferTarget,
    /// Asset of the price, the royalty and the commission.
    pub asset: AssetId,
    /// What the bidder pays for one item. It includes the royalty and the commission.
    pub price: Amount,
    /// Number of items; 1 if the target is an item.
    pub quantity: u32,
    /// Time from which nobody can accept, in milliseconds since the Unix epoch.
    pub expiry_time_ms: u64,
    /// The commission that every sale pays.
    pub commission: Option<Commission>,
}

impl OfferTerms {
    /// Returns what the seller of one item gets after the commission and a royalty of `royalty_ppm`.
    pub fn compute_proceeds(&self, royalty_ppm: u32) -> Amount {
        let commission_ppm = self.commission.map_or(0, |commission| commission.share_ppm);
        let shares = [royalty_ppm, commission_ppm].map(|ppm| self.price.compute_share(ppm).0);
        Amount(shares.into_iter().fold(self.price.0, u64::saturating_sub))
    }
}

/// An offer as the state commits to it. It leaves the state once it is filled or refunded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Offer {
    /// Account that escrowed the price, and that receives the items.
    pub bidder: AccountId,
    /// The fixed properties.
    pub terms: OfferTerms,
    /// Number of items that the ledger had minted at its creation.
    pub item_count: u64,
    /// Number of items that it still buys, at least 1.
    pub remaining_quantity: u32,
}

impl Offer {
    /// Returns the escrowed amount of the offer's asset.
    pub fn compute_escrow(&self) -> u128 {
        u128::from(self.terms.price.0) * u128::from(self.remaining_quantity)
    }

    /// Returns whether the offer buys `item`, which has `edition`.
    pub fn covers_item(&self, item: ItemId, edition: Option<Edition>) -> bool {
        match self.terms.target {
            OfferTarget::Item(target) => item == target,
            OfferTarget::Collection(target) => {
                item.0 < self.item_count && edition.is_some_and(|entry| entry.collection == target)
            }
        }
    }
}
