//! A dense table of records with an incremental Merkle commitment.

use crate::types::encoding::append_encoding;
use crate::types::{Failure, Record};
use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerkleRoot, MerkleTree, hash_leaf};

/// Maximum number of records in a table, so that both an ID and the count fit `u32`.
pub(crate) const MAX_RECORD_COUNT: usize = u32::MAX as usize;

/// Ensures a capacity of `length`. The margin is 1/16, since doubling would reserve 80 MB per table.
pub(crate) fn reserve_compactly<T>(values: &mut Vec<T>, length: usize) {
    if length > values.capacity() {
        values.reserve_exact(length - values.len() + length / 16 + 64);
    }
}

/// Appends `value`, with the growth of [`reserve_compactly`].
pub(crate) fn push_compactly<T>(values: &mut Vec<T>, value: T) {
    reserve_compactly(values, values.len() + 1);
    values.push(value);
}

/// The in-memory layout of a table's records.
pub(crate) trait Store {
    /// The form in which records are hashed and served.
    type Record: Record;

    fn get_record_count(&self) -> usize;

    fn get_record(&self, index: usize) -> Option<Self::Record>;

    fn push_record(&mut self, record: Self::Record);

    /// Appends the encoding of the record at `index`, which exists.
    fn encode_record(&self, index: usize, buffer: &mut Vec<u8>);

    fn iter_records(&self) -> impl Iterator<Item = Self::Record> {
        (0..).map_while(|index| self.get_record(index))
    }
}

impl<R: Record + Clone> Store for Vec<R> {
    type Record = R;

    fn get_record_count(&self) -> usize {
        self.len()
    }

    fn get_record(&self, index: usize) -> Option<R> {
        self.get(index).cloned()
    }

    fn push_record(&mut self, record: R) {
        push_compactly(self, record);
    }

    fn encode_record(&self, index: usize, buffer: &mut Vec<u8>) {
        append_encoding(&self[index], buffer);
    }
}

/// A store and its tree. The tree is current only after [`Table::commit_changes`].
#[derive(Clone)]
pub(crate) struct Table<S> {
    store: S,
    tree: MerkleTree,
    /// Leaves changed since the last commit, unordered and with repeats.
    dirty_leaves: Vec<usize>,
}

impl<S: Store> Table<S> {
    const RECORDS_PER_LEAF: usize = S::Record::RECORDS_PER_LEAF;

    pub(crate) fn new(store: S) -> Self {
        let leaf_count = store.get_record_count().div_ceil(Self::RECORDS_PER_LEAF);
        let tree = MerkleTree::from_leaves(Self::hash_leaves(&store, 0..leaf_count));
        Self { store, tree, dirty_leaves: Vec::new() }
    }

    pub(crate) fn get_store(&self) -> &S {
        &self.store
    }

    /// Returns the store, in which the caller may change only the existing record at `index`.
    pub(crate) fn edit_record(&mut self, index: usize) -> &mut S {
        self.dirty_leaves.push(index / Self::RECORDS_PER_LEAF);
        &mut self.store
    }

    pub(crate) fn get_record_count(&self) -> u32 {
        u32::try_from(self.store.get_record_count()).expect("count is at most MAX_RECORD_COUNT")
    }

    /// Returns the index that the next record will have, unless the table is full.
    pub(crate) fn get_next_index(&self) -> Result<u32, Failure> {
        let has_capacity = self.store.get_record_count() < MAX_RECORD_COUNT;
        has_capacity.then(|| self.get_record_count()).ok_or(Failure::CapacityExceeded)
    }

    /// Appends `record`, after [`Table::get_next_index`] has succeeded.
    pub(crate) fn push_record(&mut self, record: S::Record) {
        self.edit_record(self.store.get_record_count()).push_record(record);
    }

    /// Hashes each changed leaf and its ancestors once.
    pub(crate) fn commit_changes(&mut self) {
        let mut leaf_indices = std::mem::take(&mut self.dirty_leaves);
        leaf_indices.sort_unstable();
        leaf_indices.dedup();
        let leaf_hashes = Self::hash_leaves(&self.store, leaf_indices.iter().copied());
        self.tree.update_leaves(leaf_indices.iter().copied().zip(leaf_hashes));
    }

    pub(crate) fn get_root(&self) -> MerkleRoot {
        self.tree.get_root()
    }

    /// Equals `hash_leaf_value` of each leaf's records, but copies no record.
    fn hash_leaves(
        store: &S,
        leaf_indices: impl Iterator<Item = usize>,
    ) -> impl Iterator<Item = Hash> {
        let mut bytes = Vec::new();
        leaf_indices.map(move |leaf_index| {
            let start = leaf_index * Self::RECORDS_PER_LEAF;
            let indices = start..store.get_record_count().min(start + Self::RECORDS_PER_LEAF);
            bytes.clear();
            append_encoding(&indices.len(), &mut bytes);
            indices.for_each(|index| store.encode_record(index, &mut bytes));
            hash_leaf(&bytes)
        })
    }
}
