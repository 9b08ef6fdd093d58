//! A table with one record in each leaf, which the states that hold it share.

use std::marker::PhantomData;
use std::sync::Arc;

use dervanta_types::encoding::append_encoding;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::table::{Layout, Table};
use crate::tree::{FANOUT, MAX_LEAF_COUNT};

/// A record that is its own leaf.
pub(crate) trait SharedRecord: Serialize + Clone + DeserializeOwned {
    const MAX_COUNT: u64 = MAX_LEAF_COUNT;

    /// Returns the record's size in the state, which is not 0.
    fn get_state_bytes(&self) -> u64 {
        size_of::<Self>() as u64
    }
}

#[derive(Clone)]
pub(crate) struct SharedLayout<R>(PhantomData<R>);

impl<R> Default for SharedLayout<R> {
    fn default() -> Self {
        Self(PhantomData)
    }
}

impl<R: SharedRecord> Layout for SharedLayout<R> {
    type Record = R;
    /// `None` once the record has left the state.
    type Row = Option<Arc<R>>;
    type Leaves = [Self::Row; FANOUT];
    const RECORDS_PER_LEAF: usize = 1;
    const MAX_ROW_COUNT: u64 = R::MAX_COUNT;

    fn create_row(&mut self, _: u64, record: R) -> Self::Row {
        Some(Arc::new(record))
    }

    fn encode_record(&self, _: u64, row: &Self::Row, buffer: &mut Vec<u8>) {
        append_encoding(row.as_deref().expect("the leaf is not empty"), buffer);
    }

    fn measure_row(&self, row: &Self::Row) -> u64 {
        row.as_deref().map_or(0, R::get_state_bytes)
    }

    fn write_row(leaves: &mut Self::Leaves, child: usize, _: usize, row: Self::Row) {
        leaves[child] = row;
    }

    fn unpack_leaf(leaf: &Self::Row) -> impl Iterator<Item = Self::Row> {
        std::iter::once(leaf.clone())
    }
}

pub(crate) type SharedTable<R> = Table<SharedLayout<R>>;

impl<R: SharedRecord> SharedTable<R> {
    pub fn get_record(&self, index: u64) -> Option<Arc<R>> {
        self.get_row(index).flatten()
    }

    /// Returns the records in the tree, ascending by index.
    pub fn iter_records(&self) -> impl Iterator<Item = (u64, Arc<R>)> {
        self.iter_rows().filter_map(|(index, row)| Some((index, row?)))
    }

    /// Applies `edit` to the record at `index`, which is in the state.
    pub fn edit_record<T>(&mut self, index: u64, edit: impl FnOnce(&mut R) -> T) -> T {
        self.edit_row(index, |row| edit(Arc::make_mut(row.as_mut().expect("the record exists"))))
    }
}
