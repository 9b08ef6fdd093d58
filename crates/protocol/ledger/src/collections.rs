//! The collection table, and the minting of its items.

use std::sync::Arc;

use dervanta_types::encoding::append_encoding;
use dervanta_types::*;

use crate::table::{Layout, Table};
use crate::tree::FANOUT;

#[derive(Clone, Default)]
pub(crate) struct CollectionLayout;

impl Layout for CollectionLayout {
    type Record = Collection;
    /// Never `None` for an assigned ID.
    type Row = Option<Arc<Collection>>;
    type Leaves = [Self::Row; FANOUT];

    fn create_row(&mut self, _: u64, record: Collection) -> Self::Row {
        Some(Arc::new(record))
    }

    fn encode_record(&self, _: u64, row: &Self::Row, buffer: &mut Vec<u8>) {
        append_encoding(row.as_deref().expect("the leaf is not empty"), buffer);
    }

    fn measure_row(&self, row: &Self::Row) -> u64 {
        row.as_ref().map_or(0, |collection| collection.terms.get_record_bytes())
    }

    fn write_row(leaves: &mut Self::Leaves, child: usize, _: usize, row: Self::Row) {
        leaves[child] = row;
    }

    fn unpack_leaf(leaf: &Self::Row) -> impl Iterator<Item = Self::Row> {
        std::iter::once(leaf.clone())
    }
}

pub(crate) type CollectionTable = Table<CollectionLayout>;

impl CollectionTable {
    pub fn get_collection(&self, id: CollectionId) -> Option<Arc<Collection>> {
        self.get_row(id.0).flatten()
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
