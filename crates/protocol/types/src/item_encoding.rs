//! The encoding of an item, in which a listing replaces the price.

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Amount, Item};

/// The binary form of [`Item::price`] and [`Item::listing`]. Its first two variants are those of an
/// `Option`, so an item without a listing has the encoding of protocol version 2.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum EncodedPrice<L> {
    /// Neither field is set.
    Unlisted,
    /// [`Item::price`].
    Coins(Amount),
    /// [`Item::listing`].
    Listing(L),
}

impl<L> EncodedPrice<L> {
    /// Combines the two fields, of which at most one is set.
    #[inline]
    pub fn new(price: Option<Amount>, listing: Option<L>) -> Self {
        price.map(Self::Coins).or(listing.map(Self::Listing)).unwrap_or(Self::Unlisted)
    }
}

impl Serialize for Item {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let Self { owner, issuer, price, name, version, edition, listing } = self;
        let price = EncodedPrice::new(*price, listing.as_deref());
        (owner, issuer, price, name, version, edition).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Item {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            let item = Self::deserialize(deserializer)?;
            // The hash of a leaf would cover only one of them.
            if item.price.is_some() && item.listing.is_some() {
                return Err(de::Error::custom("an item cannot have both price and listing"));
            }
            return Ok(item);
        }
        let (owner, issuer, price, name, version, edition) =
            Deserialize::deserialize(deserializer)?;
        let (price, listing) = match price {
            EncodedPrice::Unlisted => (None, None),
            EncodedPrice::Coins(price) => (Some(price), None),
            EncodedPrice::Listing(listing) => (None, Some(listing)),
        };
        Ok(Self { owner, issuer, price, name, version, edition, listing })
    }
}
