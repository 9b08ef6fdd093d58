//! A list of records with an incremental commitment.

use std::ops::Deref;
use std::sync::Arc;

use dervanta_crypto::merkle::{MerkleRoot, MerkleTree, hash_leaves};
use dervanta_types::Bitmap;
use dervanta_types::encoding::{append_encoding, get_encoded_size};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoded_size::EncodedSize;

const RECORDS_PER_LEAF: usize = 64;

/// Clones share the records until one of them changes. Only the records are serialized.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Table<T> {
    records: Arc<Vec<T>>,
    tree: Arc<MerkleTree>,
    /// The encoded size of the records of each leaf of `tree`.
    leaf_sizes: Arc<Vec<usize>>,
    dirty_leaves: Bitmap,
}

impl<T: Clone + Serialize> Table<T> {
    pub fn new(records: Vec<T>) -> Self {
        let dirty_leaves = (0..records.len().div_ceil(RECORDS_PER_LEAF)).collect();
        let (tree, leaf_sizes) = Default::default();
        let mut table = Self { records: Arc::new(records), tree, leaf_sizes, dirty_leaves };
        table.commit_changes();
        table
    }

    /// Returns the commitment as of the last [`Self::commit_changes`].
    pub fn get_root(&self) -> MerkleRoot {
        self.tree.get_root()
    }

    pub fn push_record(&mut self, record: T) {
        self.dirty_leaves.insert(self.records.len() / RECORDS_PER_LEAF);
        Arc::make_mut(&mut self.records).push(record);
    }

    pub fn edit_record(&mut self, index: usize) -> &mut T {
        self.dirty_leaves.insert(index / RECORDS_PER_LEAF);
        &mut Arc::make_mut(&mut self.records)[index]
    }

    /// Applies `edit` to the records at `indices`, for less than as many [`Self::edit_record`] cost.
    pub fn edit_records(&mut self, indices: &[usize], edit: impl Fn(&mut T)) {
        if indices.is_empty() {
            return;
        }
        let records = Arc::make_mut(&mut self.records);
        let mut is_dirty = vec![false; records.len().div_ceil(RECORDS_PER_LEAF)];
        for &index in indices {
            edit(&mut records[index]);
            is_dirty[index / RECORDS_PER_LEAF] = true;
        }
        for leaf_index in (0..is_dirty.len()).filter(|&leaf_index| is_dirty[leaf_index]) {
            self.dirty_leaves.insert(leaf_index);
        }
    }

    /// Removes the records at `indices`, which ascend, and hashes all others again.
    pub fn remove_records(&mut self, indices: &[usize]) {
        if indices.is_empty() {
            return;
        }
        let rows = self.records.iter().enumerate();
        let remaining_rows = rows.filter(|(index, _)| indices.binary_search(index).is_err());
        *self = Self::new(remaining_rows.map(|(_, record)| record.clone()).collect());
    }

    /// Hashes the leaves that changed.
    pub fn commit_changes(&mut self) {
        let dirty_leaves = std::mem::take(&mut self.dirty_leaves);
        if dirty_leaves.count_positions() == 0 {
            return;
        }
        let leaf_sizes = Arc::make_mut(&mut self.leaf_sizes);
        leaf_sizes.resize(self.records.len().div_ceil(RECORDS_PER_LEAF), 0);
        let hashes = hash_leaves(dirty_leaves.iter_positions(), |index, bytes| {
            let leaf = self.records.chunks(RECORDS_PER_LEAF).nth(index);
            let leaf = leaf.expect("a dirty leaf holds a record");
            let start = bytes.len() + get_encoded_size(&leaf.len());
            append_encoding(leaf, bytes);
            leaf_sizes[index] = bytes.len() - start;
        });
        if hashes.len() == leaf_sizes.len() {
            self.tree = Arc::new(MerkleTree::from_leaves(hashes));
        } else {
            Arc::make_mut(&mut self.tree).update_leaves(dirty_leaves.iter_positions().zip(hashes));
        }
    }
}

impl<T: Serialize> EncodedSize for Table<T> {
    fn count_encoded_bytes(&self) -> usize {
        if self.dirty_leaves.count_positions() > 0 {
            return get_encoded_size(self);
        }
        get_encoded_size(&self.records.len()) + self.leaf_sizes.iter().sum::<usize>()
    }
}

/// A table in which a record beyond the end has the default value.
impl<T: Copy + Default + Serialize> Table<T> {
    pub fn get_or_default(&self, index: usize) -> T {
        self.get(index).copied().unwrap_or_default()
    }

    pub fn edit_or_default(&mut self, index: usize) -> &mut T {
        self.extend_to(index);
        self.edit_record(index)
    }

    /// Appends default records until one has `index`.
    pub fn extend_to(&mut self, index: usize) {
        while self.len() <= index {
            self.push_record(T::default());
        }
    }
}

impl<T: Clone + Serialize> Default for Table<T> {
    fn default() -> Self {
        Self::new(Vec::new())
    }
}

impl<T> Deref for Table<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.records
    }
}

impl<T: Serialize> Serialize for Table<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.records.serialize(serializer)
    }
}

impl<'de, T: Clone + Serialize + Deserialize<'de>> Deserialize<'de> for Table<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::new)
    }
}

#[cfg(test)]
mod tests {
    use dervanta_types::hash_leaf_value;

    use super::*;

    #[test]
    fn caches_the_root_and_the_size_of_its_records() {
        let mut table = Table::<u64>::default();
        let edits: [fn(&mut Table<u64>); 6] = [
            |_| (),
            |table| table.extend_to(200),
            |table| table.edit_records(&[130, 3, 3], |record| *record += 1 << 40),
            |table| table.edit_records(&[0, 64, 128, 192], |record| *record = 300),
            |table| *table.edit_or_default(256) = u64::MAX,
            |table| table.remove_records(&[3, 256]),
        ];
        for edit in edits {
            edit(&mut table);
            assert_eq!(table.count_encoded_bytes(), get_encoded_size(&table));
            table.commit_changes();
            assert_eq!(table.count_encoded_bytes(), get_encoded_size(&table));
            let leaves = table.chunks(RECORDS_PER_LEAF).map(hash_leaf_value);
            assert_eq!(table.get_root(), MerkleTree::from_leaves(leaves).get_root());
        }
    }
}
