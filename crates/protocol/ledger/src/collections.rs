//! The collection table, and the minting of its items.

use std::sync::Arc;

use dervanta_types::*;

use crate::shared_table::{SharedRecord, SharedTable};

impl SharedRecord for Collection {
    fn get_state_bytes(&self) -> u64 {
        self.terms.get_record_bytes()
    }
}

pub(crate) type CollectionTable = SharedTable<Collection>;

impl CollectionTable {
    pub fn get_collection(&self, id: CollectionId) -> Option<Arc<Collection>> {
        self.get_record(id.0)
    }

    /// Returns the issuer and its share of a price, if a sale of `edition` by `seller` pays one.
    pub fn find_royalty(
        &self,
        edition: Option<Edition>,
        seller: AccountId,
    ) -> Option<(AccountId, u32)> {
        let collection = self.get_collection(edition?.collection)?;
        let (issuer, royalty_ppm) = (collection.issuer, collection.terms.royalty_ppm);
        (issuer != seller && royalty_ppm > 0).then_some((issuer, royalty_ppm))
    }
}
