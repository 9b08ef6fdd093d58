//! A table of records: a write set over a copy-on-write Merkle tree.

use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerkleRoot, hash_leaves};
use dervanta_types::encoding::{append_encoding, decode};
use dervanta_types::{Failure, LeafProof, Record, RecordProof};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::tree::{Children, EMPTY_LEAF, LeafArray, LeafUpdate, MAX_LEAF_COUNT, NodePool, Tree};
use crate::write_set::{Extent, WriteSet};

/// Number of leaves that are committed together. Their nodes stay in the processor's cache meanwhile.
const COMMIT_BATCH_LENGTH: usize = 256;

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

    /// Reads from each cache line of `leaf`.
    fn prefetch_leaf(_leaf: &Leaf<Self>) {}

    /// Reads from each further cache line that the encoding of the leaf at `leaf_index` needs.
    fn prefetch_encoding(&self, _leaf_index: u64) {}
}

/// Rows and counts include the write set. Roots, proofs and iteration cover only the tree.
#[derive(Clone, Default)]
pub(crate) struct Table<L: Layout> {
    layout: L,
    tree: Tree<L::Leaves>,
    write_set: WriteSet<L::Row>,
    extent: Extent,
    /// Shared by all clones.
    pool: Arc<Mutex<NodePool<Children<L::Leaves>>>>,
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
        (index < self.extent.row_count).then(|| match self.write_set.get_row(index) {
            Some(row) => row.clone(),
            None => Self::load_row(&self.tree, index),
        })
    }

    /// Loads the rows at `indices` into the processor's cache.
    pub fn prefetch_rows(&self, indices: &[u64]) {
        self.prefetch_leaves(indices.iter().map(|index| index / Self::ROWS_PER_LEAF));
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
        self.write_row(index.into(), true, edit)
    }

    /// Performs [`Self::edit_row`] without copying the row. To discard the enclosing write set, the
    /// caller first reverts the change.
    pub fn edit_row_in_place(&mut self, index: u64, edit: impl FnOnce(&mut L::Row)) {
        self.write_row(index, false, edit);
    }

    /// Prepares for writes to `row_count` rows.
    pub fn reserve_rows(&mut self, row_count: usize) {
        self.write_set.reserve_rows(row_count);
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
        self.write_set.edit_row(index, true, || row);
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
        let (mut rows, mut values, mut pool) = (Vec::new(), Vec::new(), self.pool.lock());
        for leaf_indices in leaf_indices.chunks(COMMIT_BATCH_LENGTH) {
            let leaves = self.prefetch_leaves(leaf_indices.iter().copied());
            leaf_indices.iter().for_each(|&index| self.layout.prefetch_encoding(index));
            let hashes = hash_leaves(leaves, |(leaf_index, leaf), buffer| {
                rows.clear();
                rows.extend(leaf.into_iter().flat_map(L::unpack_leaf));
                rows.resize_with(self.count_leaf_rows(leaf_index), L::Row::default);
                let is_in_leaf = |write: &(u64, _)| write.0 / Self::ROWS_PER_LEAF == leaf_index;
                while let Some((index, row)) = writes.next_if(is_in_leaf) {
                    rows[(index % Self::ROWS_PER_LEAF) as usize] = row;
                }
                let start = buffer.len();
                self.encode_rows(leaf_index, &rows, buffer);
                let is_empty = &buffer[start..] == EMPTY_LEAF;
                values.push(if is_empty { Default::default() } else { L::pack_leaf(&rows) });
            });
            let updates =
                values.drain(..).zip(hashes).map(|(value, hash)| LeafUpdate { value, hash });
            pool.prefetch_candidates(leaf_indices.len());
            self.tree.set_leaves_with_pool(leaf_indices.iter().copied().zip(updates), &mut pool);
        }
        pool.finish_update();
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

    fn prefetch_leaves(&self, indices: impl Iterator<Item = u64>) -> Vec<(u64, Option<&Leaf<L>>)> {
        let leaves = self.tree.gather_leaves(indices);
        leaves.iter().filter_map(|&(_, leaf)| leaf).for_each(L::prefetch_leaf);
        leaves
    }

    fn load_row(tree: &Tree<L::Leaves>, index: u64) -> L::Row {
        let offset = (index % Self::ROWS_PER_LEAF) as usize;
        let leaf = tree.get_leaf(index / Self::ROWS_PER_LEAF);
        leaf.and_then(|leaf| L::unpack_leaf(leaf).nth(offset)).unwrap_or_default()
    }

    fn write_row<T>(
        &mut self,
        index: u64,
        is_logged: bool,
        edit: impl FnOnce(&mut L::Row) -> T,
    ) -> T {
        assert!(index < self.extent.row_count, "index {index} has not been assigned");
        let row = self.write_set.edit_row(index, is_logged, || Self::load_row(&self.tree, index));
        self.extent.state_bytes -= self.layout.measure_row(row);
        let result = edit(row);
        self.extent.state_bytes += self.layout.measure_row(row);
        result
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
