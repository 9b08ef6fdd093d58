//! A list of records with an incremental commitment.

use std::ops::Deref;
use std::sync::Arc;

use dervanta_crypto::merkle::{MerkleRoot, MerkleTree};
use dervanta_types::{Bitmap, hash_leaf_value};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

const RECORDS_PER_LEAF: usize = 64;

/// Clones share the records until one of them changes. Only the records are serialized.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Table<T> {
    records: Arc<Vec<T>>,
    tree: Arc<MerkleTree>,
    dirty_leaves: Bitmap,
}

impl<T: Clone + Serialize> Table<T> {
    pub fn new(records: Vec<T>) -> Self {
        let tree = MerkleTree::from_leaves(records.chunks(RECORDS_PER_LEAF).map(hash_leaf_value));
        Self { records: Arc::new(records), tree: Arc::new(tree), dirty_leaves: Bitmap::default() }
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
        let updates = dirty_leaves.iter_positions().map(|index| {
            let leaf = self.records.chunks(RECORDS_PER_LEAF).nth(index);
            (index, hash_leaf_value(leaf.expect("a dirty leaf holds a record")))
        });
        Arc::make_mut(&mut self.tree).update_leaves(updates);
    }
}

/// A table in which a record beyond the end has the default value.
impl<T: Copy + Default + Serialize> Table<T> {
    pub fn get_or_default(&self, index: usize) -> T {
        self.get(index).copied().unwrap_or_default()
    }

    pub fn edit_or_default(&mut self, index: usize) -> &mut T {
        while self.len() <= index {
            self.push_record(T::default());
        }
        self.edit_record(index)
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
