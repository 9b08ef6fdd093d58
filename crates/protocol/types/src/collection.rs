//! Collections: numbered items with one issuer, one description and one royalty.

use dervanta_crypto::Hash;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{AccountId, Amount, CollectionId};

/// Maximum number of items that one operation mints.
pub const MAX_MINT_COUNT: u32 = 10_000;
/// Maximum length of a URI, in UTF-8 bytes.
pub const MAX_URI_BYTES: usize = 256;
/// The share, in parts per million, that is a whole amount.
pub const MAX_SHARE_PPM: u32 = 1_000_000;

/// A file outside the ledger.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Document {
    /// Location of the file. No node fetches it.
    pub uri: String,
    /// SHA-256 of its content.
    pub hash: Hash,
}

/// The properties of a collection, fixed at its creation.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CollectionTerms {
    /// Display name.
    pub name: String,
    /// Maximum number of items ever minted, including burned ones.
    pub supply_cap: u64,
    /// Description of the items.
    pub metadata: Document,
    /// Millionths of each sale's price that the issuer receives.
    pub royalty_ppm: u32,
}

/// A collection as the state commits to it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Collection {
    /// The only account that can mint. It receives the royalties.
    pub issuer: AccountId,
    /// The fixed properties.
    pub terms: CollectionTerms,
    /// Number of items minted, which is the next serial number.
    pub minted_count: u64,
}

/// An item's position in a collection.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Edition {
    /// The collection.
    pub collection: CollectionId,
    /// Number of the item within the collection, from 0.
    pub serial: u64,
}

impl Amount {
    /// Returns `share_ppm` millionths of the amount, rounded down, and at most the whole.
    pub fn compute_share(self, share_ppm: u32) -> Self {
        let product = u128::from(self.0) * u128::from(share_ppm.min(MAX_SHARE_PPM));
        Self((product / u128::from(MAX_SHARE_PPM)) as u64)
    }
}
