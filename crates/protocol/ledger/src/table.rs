//! A table of records: a write set over a copy-on-write Merkle tree.

use std::ops::Range;
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerkleRoot, hash_leaves};
use dervanta_types::encoding::{append_varint, decode};
use dervanta_types::{Failure, LeafProof, RecordProof};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use crate::leaf_reader::LeafReader;
use crate::tree::{EMPTY_LEAF, LeafArray, MAX_LEAF_COUNT, Tree, TreePool};
use crate::write_set::{Extent, WriteSet};

/// Number of records that are added or edited between two commits, which bounds the write set.
pub(crate) const COMMIT_INTERVAL: u64 = 4096;
/// Number of leaves by which [`Layout::prefetch_encoding`] precedes the encoding.
const PREFETCH_DISTANCE: usize = 6;

type Leaf<L> = <<L as Layout>::Leaves as LeafArray>::Leaf;

/// The in-memory layout of a table's records.
pub(crate) trait Layout: Clone + Default {
    /// The form in which records are hashed and served.
    type Record: DeserializeOwned;
    /// The form in which execution reads and writes a record. The default is that of an empty leaf.
    type Row: Clone + Default;
    /// The form in which leaves are stored.
    type Leaves: LeafArray;
    /// Number of records in a full leaf.
    const RECORDS_PER_LEAF: usize;
    /// Maximum number of IDs that the table assigns.
    const MAX_ROW_COUNT: u64 = MAX_LEAF_COUNT;

    /// Converts the record at `index`. Records at higher indices do not exist yet.
    fn create_row(&mut self, index: u64, record: Self::Record) -> Self::Row;

    /// Appends the encoding of the record at `index`, which is in a leaf that is not empty.
    fn encode_record(&self, index: u64, row: &Self::Row, buffer: &mut Vec<u8>);

    /// Returns the size of `row` in the state, which is 0 exactly if it has been removed.
    fn measure_row(&self, row: &Self::Row) -> u64;

    /// Returns the part of [`Self::measure_row`] that `row` reserves and does not use.
    fn measure_unused_bytes(_row: &Self::Row) -> u64 {
        0
    }

    /// Sets the row at `offset` in the leaf at `child` of `leaves`.
    fn write_row(leaves: &mut Self::Leaves, child: usize, offset: usize, row: Self::Row);

    /// Returns the rows of `leaf`. It may omit or add default rows at the end.
    fn unpack_leaf(leaf: &Leaf<Self>) -> impl Iterator<Item = Self::Row>;

    /// Returns the row at `offset` of [`Self::unpack_leaf`].
    fn read_row(leaf: &Leaf<Self>, offset: usize) -> Option<Self::Row> {
        Self::unpack_leaf(leaf).nth(offset)
    }

    /// Returns whether every row of `leaf` has been removed.
    fn is_leaf_empty(&self, leaf: &Leaf<Self>) -> bool {
        Self::unpack_leaf(leaf).all(|row| self.measure_row(&row) == 0)
    }

    /// Performs [`Self::encode_record`] for the records of `leaf`, which are at `indices`.
    fn encode_records(&self, indices: Range<u64>, leaf: &Leaf<Self>, buffer: &mut Vec<u8>) {
        let rows = Self::unpack_leaf(leaf).chain(std::iter::repeat_with(Self::Row::default));
        indices.zip(rows).for_each(|(index, row)| self.encode_record(index, &row, buffer));
    }

    /// Fills the empty leaf at `child` of `leaves` from the encodings of its records, in less time
    /// than it takes to build them, and returns their size in the state. After `None`, the caller
    /// decodes the leaf and writes each row.
    fn load_records(
        &mut self,
        _indices: Range<u64>,
        _reader: &mut LeafReader,
        _leaves: &mut Self::Leaves,
        _child: usize,
    ) -> Option<u64> {
        None
    }

    /// Prefetches the memory outside the leaf at `leaf_index` that its encoding needs.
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
    pool: Arc<Mutex<TreePool<L::Leaves>>>,
}

impl<L: Layout> Table<L> {
    const ROWS_PER_LEAF: u64 = L::RECORDS_PER_LEAF as u64;

    /// Returns a table of `row_count` rows in empty leaves, for [`Self::load_leaves`].
    pub fn with_row_count(row_count: u64) -> Self {
        let tree = Tree::with_empty_leaves(row_count.div_ceil(Self::ROWS_PER_LEAF));
        Self { tree, extent: Extent { row_count, ..Extent::default() }, ..Self::default() }
    }

    pub fn get_layout(&self) -> &L {
        &self.layout
    }

    pub fn get_layout_mut(&mut self) -> &mut L {
        &mut self.layout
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

    pub fn count_uncommitted_rows(&self) -> usize {
        self.write_set.count_rows()
    }

    pub fn get_state_bytes(&self) -> u64 {
        self.extent.state_bytes
    }

    pub fn get_unused_bytes(&self) -> u64 {
        self.extent.unused_bytes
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
        indices.iter().for_each(|&index| self.write_set.prefetch_row(index));
        self.tree.prefetch_leaves(indices.iter().map(|index| index / Self::ROWS_PER_LEAF));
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
        self.apply_edit(index.into(), true, edit)
    }

    /// Performs [`Self::edit_row`] without copying the row. To discard the enclosing write set, the
    /// caller first reverts the change.
    pub fn edit_row_in_place(&mut self, index: u64, edit: impl FnOnce(&mut L::Row)) {
        self.apply_edit(index, false, edit);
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

    /// Writes `record` at `index`, whose row is empty. It ignores an index that is not assigned.
    pub fn insert_record(&mut self, index: u64, record: L::Record) {
        if index < self.extent.row_count {
            let row = self.add_record(index, record);
            self.write_set.edit_row(index, true, || row);
        }
    }

    /// Counts `state_bytes` for rows that the table omits.
    pub fn add_state_bytes(&mut self, state_bytes: u64) {
        self.extent.state_bytes += state_bytes;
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
        let mut later_indices = leaf_indices.iter().skip(PREFETCH_DISTANCE);
        let Self { layout, tree, extent, pool, .. } = self;
        let mut pool = pool.lock();
        tree.edit_leaves(&leaf_indices, &mut pool, |leaf_indices, cursor| {
            hash_leaves(leaf_indices, |&leaf_index, buffer| {
                later_indices.next().inspect(|&&index| layout.prefetch_encoding(index));
                let (leaves, child) = cursor.seek_leaf(leaf_index);
                let indices = Self::get_row_indices(extent, leaf_index);
                while let Some((index, row)) = writes.next_if(|write| write.0 < indices.end) {
                    L::write_row(leaves, child, (index - indices.start) as usize, row);
                }
                encode_leaf(layout, indices, leaves.get_leaf(child), buffer);
            })
        });
    }

    /// Fills empty leaves, each given by its index, its hash and its encoding, ascending. After an
    /// error, the caller discards the table.
    ///
    /// `decode_records` gets an encoding and its number of records. It runs for one leaf at a time,
    /// since the names of a whole frame would overflow the allocator's caches.
    pub fn load_leaves<E>(
        &mut self,
        leaves: &[(u64, Hash, &[u8])],
        decode_records: impl Fn(&[u8], usize) -> Result<Vec<L::Record>, E>,
    ) -> Result<(), E> {
        let leaf_indices: Vec<_> = leaves.iter().map(|&(leaf_index, ..)| leaf_index).collect();
        let (mut tree, mut leaves, mut first_error) =
            (std::mem::take(&mut self.tree), leaves.iter(), None);
        tree.edit_leaves(&leaf_indices, &mut TreePool::default(), |batch, cursor| {
            Vec::from_iter(leaves.by_ref().take(batch.len()).map(|&(leaf_index, hash, bytes)| {
                let (leaves, child) = cursor.seek_leaf(leaf_index);
                let indices = Self::get_row_indices(&self.extent, leaf_index);
                let mut reader = LeafReader(bytes);
                if reader.read_varint() == Some(indices.end - indices.start)
                    && let Some(state_bytes) =
                        self.layout.load_records(indices.clone(), &mut reader, leaves, child)
                    && reader.0.is_empty()
                {
                    self.extent.state_bytes += state_bytes;
                    return hash;
                }
                let records = decode_records(bytes, indices.clone().count());
                let records = records.map_err(|error| first_error.get_or_insert(error));
                for (offset, (index, record)) in
                    indices.zip(records.unwrap_or_default()).enumerate()
                {
                    L::write_row(leaves, child, offset, self.add_record(index, record));
                }
                hash
            }))
        });
        self.tree = tree;
        first_error.map_or(Ok(()), Err)
    }

    /// Appends the encoding of `leaf`, which is at `leaf_index`.
    pub fn encode_leaf(&self, leaf_index: u64, leaf: &Leaf<L>, buffer: &mut Vec<u8>) {
        encode_leaf(&self.layout, Self::get_row_indices(&self.extent, leaf_index), leaf, buffer);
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

    /// Returns the IDs within `extent` of the existing leaf at `leaf_index`.
    fn get_row_indices(extent: &Extent, leaf_index: u64) -> Range<u64> {
        let start = leaf_index * Self::ROWS_PER_LEAF;
        start..extent.row_count.min(start + Self::ROWS_PER_LEAF)
    }

    fn load_row(tree: &Tree<L::Leaves>, index: u64) -> L::Row {
        let offset = (index % Self::ROWS_PER_LEAF) as usize;
        let leaf = tree.get_leaf(index / Self::ROWS_PER_LEAF);
        leaf.and_then(|leaf| L::read_row(leaf, offset)).unwrap_or_default()
    }

    fn apply_edit<T>(
        &mut self,
        index: u64,
        is_logged: bool,
        edit: impl FnOnce(&mut L::Row) -> T,
    ) -> T {
        assert!(index < self.extent.row_count, "index {index} has not been assigned");
        let row = self.write_set.edit_row(index, is_logged, || Self::load_row(&self.tree, index));
        self.extent.state_bytes -= self.layout.measure_row(row);
        self.extent.unused_bytes -= L::measure_unused_bytes(row);
        let result = edit(row);
        self.extent.state_bytes += self.layout.measure_row(row);
        self.extent.unused_bytes += L::measure_unused_bytes(row);
        result
    }

    fn add_record(&mut self, index: u64, record: L::Record) -> L::Row {
        let row = self.layout.create_row(index, record);
        self.extent.state_bytes += self.layout.measure_row(&row);
        self.extent.unused_bytes += L::measure_unused_bytes(&row);
        row
    }
}

/// Appends the encoding of `leaf`, whose records are at `indices`.
fn encode_leaf<L: Layout>(layout: &L, indices: Range<u64>, leaf: &Leaf<L>, buffer: &mut Vec<u8>) {
    if layout.is_leaf_empty(leaf) {
        return buffer.extend_from_slice(EMPTY_LEAF);
    }
    append_varint(indices.end - indices.start, buffer);
    layout.encode_records(indices, leaf, buffer);
}
