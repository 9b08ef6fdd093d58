//! A table of records: a write set over a copy-on-write Merkle tree.

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerkleRoot, hash_leaf};
use dervanta_types::encoding::{append_encoding, decode};
use dervanta_types::{Failure, LeafProof, Record, RecordProof};
use serde::de::DeserializeOwned;

use crate::leaf_array::LeafArray;
use crate::tree::{EMPTY_LEAF, LeafUpdate, MAX_LEAF_COUNT, Tree};
use crate::write_set::{Extent, WriteSet};

type Leaf<L> = <<L as Layout>::Leaves as LeafArray>::Leaf;

/// The in-memory layout of a table's records.
pub(crate) trait Layout: Clone + Default {
    /// The form in which records are hashed and served.
    type Record: Record + DeserializeOwned;
    /// The form in which execution reads and writes a record. The default is that of an empty leaf.
    type Row: Clone + Default;
    /// The form in which leaves are stored.
    type Leaves: LeafArray;
    /// Maximum number of IDs that the table assigns.
    const MAX_ROW_COUNT: u64 = MAX_LEAF_COUNT;

    /// Converts the record at `index`. Records at higher indices do not exist yet.
    fn create_row(&mut self, index: u64, record: Self::Record) -> Self::Row;

    /// Appends the encoding of the record at `index`, which is in a leaf that is not empty.
    fn encode_record(&self, index: u64, row: &Self::Row, buffer: &mut Vec<u8>);

    /// Returns the size of `row` in the state, which is 0 exactly if it has been removed.
    fn measure_row(&self, row: &Self::Row) -> u64;

    fn pack_leaf(rows: &[Self::Row]) -> <Self::Leaves as LeafArray>::Value;

    /// Returns the rows of `leaf`. It may omit or add default rows at the end.
    fn unpack_leaf(leaf: &Leaf<Self>) -> impl Iterator<Item = Self::Row>;
}

/// Rows and counts include the write set. Roots, proofs and iteration cover only the tree.
#[derive(Clone, Default)]
pub(crate) struct Table<L: Layout> {
    layout: L,
    tree: Tree<L::Leaves>,
    write_set: WriteSet<L::Row>,
    extent: Extent,
}

impl<L: Layout> Table<L> {
    const ROWS_PER_LEAF: u64 = L::Record::RECORDS_PER_LEAF as u64;

    /// Returns a table of `row_count` rows in empty leaves, for [`Self::load_leaves`].
    pub fn with_row_count(row_count: u64) -> Self {
        let tree = Tree::with_empty_leaves(row_count.div_ceil(Self::ROWS_PER_LEAF));
        Self { tree, extent: Extent { row_count, state_bytes: 0 }, ..Self::default() }
    }

    pub fn get_layout(&self) -> &L {
        &self.layout
    }

    pub fn get_tree(&self) -> &Tree<L::Leaves> {
        &self.tree
    }

    pub fn get_root(&self) -> MerkleRoot {
        self.tree.get_root()
    }

    pub fn get_record_count(&self) -> u64 {
        self.extent.row_count
    }

    pub fn get_state_bytes(&self) -> u64 {
        self.extent.state_bytes
    }

    /// Returns the row at `index`, if that ID has been assigned.
    pub fn get_row(&self, index: impl Into<u64>) -> Option<L::Row> {
        let index = index.into();
        let find_committed_row = || {
            let leaf = self.tree.get_leaf(index / Self::ROWS_PER_LEAF)?;
            L::unpack_leaf(leaf).nth((index % Self::ROWS_PER_LEAF) as usize)
        };
        let find_row = || self.write_set.get_row(index).cloned().or_else(find_committed_row);
        (index < self.extent.row_count).then(|| find_row().unwrap_or_default())
    }

    /// Returns the rows with their indices, except for most removed ones.
    pub fn iter_rows(&self) -> impl Iterator<Item = (u64, L::Row)> {
        self.tree.iter_leaves(0).flat_map(|(leaf_index, leaf)| {
            let start = leaf_index * Self::ROWS_PER_LEAF;
            (start..self.get_record_count()).zip(L::unpack_leaf(leaf))
        })
    }

    /// Applies `edit` to the row at the assigned `index`.
    pub fn edit_row<T>(&mut self, index: impl Into<u64>, edit: impl FnOnce(&mut L::Row) -> T) -> T {
        let index = index.into();
        let mut row = self.get_row(index).expect("index is below row_count");
        self.extent.state_bytes -= self.layout.measure_row(&row);
        let result = edit(&mut row);
        self.extent.state_bytes += self.layout.measure_row(&row);
        self.write_set.set_row(index, row);
        result
    }

    /// Returns the index that the next record will have, unless the table is full.
    pub fn get_next_index(&self) -> Result<u64, Failure> {
        let has_capacity = self.extent.row_count < L::MAX_ROW_COUNT;
        has_capacity.then(|| self.get_record_count()).ok_or(Failure::CapacityExceeded)
    }

    /// Appends `record` and returns its index, unless the table is full.
    pub fn push_record(&mut self, record: L::Record) -> Result<u64, Failure> {
        let index = self.get_next_index()?;
        let row = self.add_record(index, record);
        self.write_set.set_row(index, row);
        self.extent.row_count += 1;
        Ok(index)
    }

    pub fn begin_write_set(&mut self) {
        self.write_set.begin_set(self.extent);
    }

    pub fn end_write_set(&mut self, is_kept: bool) {
        self.write_set.end_set(is_kept, &mut self.extent);
    }

    /// Moves the write set into the tree, and hashes each changed leaf and its ancestors once.
    pub fn commit_changes(&mut self) {
        let writes = std::mem::take(&mut self.write_set).into_rows();
        let mut leaf_indices: Vec<_> =
            writes.iter().map(|(index, _)| index / Self::ROWS_PER_LEAF).collect();
        leaf_indices.dedup();
        let mut writes = writes.into_iter().peekable();
        let (mut rows, mut bytes) = (Vec::new(), Vec::new());
        let mut tree = std::mem::take(&mut self.tree);
        tree.update_leaves(&leaf_indices, |leaf_index, leaf| {
            rows.clear();
            rows.extend(self.iter_leaf_rows(leaf_index, leaf));
            let is_in_leaf = |write: &(u64, _)| write.0 / Self::ROWS_PER_LEAF == leaf_index;
            while let Some((index, row)) = writes.next_if(is_in_leaf) {
                rows[(index % Self::ROWS_PER_LEAF) as usize] = row;
            }
            bytes.clear();
            self.encode_rows(leaf_index, &rows, &mut bytes);
            let value = if bytes == EMPTY_LEAF { Default::default() } else { L::pack_leaf(&rows) };
            LeafUpdate { value, hash: hash_leaf(&bytes) }
        });
        self.tree = tree;
    }

    /// Fills empty leaves, each given by its index, its hash and all of its records, ascending.
    pub fn load_leaves(&mut self, leaves: Vec<(u64, Hash, Vec<L::Record>)>) {
        let build_update = |(leaf_index, hash, records): (u64, _, Vec<_>)| {
            let records = (leaf_index * Self::ROWS_PER_LEAF..).zip(records);
            let rows: Vec<_> =
                records.map(|(index, record)| self.add_record(index, record)).collect();
            (leaf_index, LeafUpdate { value: L::pack_leaf(&rows), hash })
        };
        let updates: Vec<_> = leaves.into_iter().map(build_update).collect();
        self.tree.set_leaves(updates);
    }

    /// Returns the number of assigned IDs in the existing leaf at `leaf_index`.
    pub fn count_leaf_rows(&self, leaf_index: u64) -> usize {
        Self::ROWS_PER_LEAF.min(self.extent.row_count - leaf_index * Self::ROWS_PER_LEAF) as usize
    }

    /// Appends the encoding of `leaf`, which is at `leaf_index`.
    pub fn encode_leaf(&self, leaf_index: u64, leaf: &Leaf<L>, buffer: &mut Vec<u8>) {
        let rows: Vec<_> = self.iter_leaf_rows(leaf_index, leaf).collect();
        self.encode_rows(leaf_index, &rows, buffer);
    }

    /// Proves the leaf of `index`, if that ID has been assigned.
    pub fn prove_record(&self, index: impl Into<u64>) -> Option<RecordProof<L::Record>> {
        let index = Some(index.into()).filter(|&index| index < self.extent.row_count)?;
        let leaf_index = index / Self::ROWS_PER_LEAF;
        let records = self.tree.get_leaf(leaf_index).map(|leaf| {
            let mut bytes = Vec::new();
            self.encode_leaf(leaf_index, leaf, &mut bytes);
            decode(&bytes).expect("a leaf is a list of records")
        });
        Some(LeafProof {
            leaf: records.unwrap_or_default(),
            path: self.tree.prove_leaf(leaf_index)?,
        })
    }

    fn add_record(&mut self, index: u64, record: L::Record) -> L::Row {
        let row = self.layout.create_row(index, record);
        self.extent.state_bytes += self.layout.measure_row(&row);
        row
    }

    fn iter_leaf_rows(&self, leaf_index: u64, leaf: &Leaf<L>) -> impl Iterator<Item = L::Row> {
        let rows = L::unpack_leaf(leaf).chain(std::iter::repeat_with(L::Row::default));
        rows.take(self.count_leaf_rows(leaf_index))
    }

    fn encode_rows(&self, leaf_index: u64, rows: &[L::Row], buffer: &mut Vec<u8>) {
        let is_empty = rows.iter().all(|row| self.layout.measure_row(row) == 0);
        let rows = if is_empty { &[] } else { rows };
        append_encoding(&rows.len(), buffer);
        for (index, row) in (leaf_index * Self::ROWS_PER_LEAF..).zip(rows) {
            self.layout.encode_record(index, row, buffer);
        }
    }
}
