//! A list of records that can also be read as of a recent height.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

use dervanta_crypto::merkle::{MerkleRoot, MerkleTree};
use dervanta_types::{Height, Record, hash_leaf_value};
use rayon::prelude::*;
use serde::Serialize;

use super::record_list::RecordList;

/// Number of blocks that a [`Table`] can look back.
pub const MAX_UNDO_DEPTH: usize = 256;

/// A part of the state that can undo the writes of a transaction.
pub(super) trait UndoLog {
    fn begin_block(&mut self);

    fn begin_savepoint(&mut self);

    /// Undoes the writes since [`Self::begin_savepoint`], unless the transaction `is_applied`.
    fn end_savepoint(&mut self, is_applied: bool);
}

/// What one block overwrote.
struct UndoEntry<R> {
    previous_length: usize,
    previous_records: BTreeMap<usize, R>,
}

/// A dense table with an undo log.
pub struct Table<R> {
    records: RecordList<R>,
    height: Height,
    /// One entry for each recent block, the newest last.
    undo_log: VecDeque<UndoEntry<R>>,
    /// What the transaction in progress overwrote.
    savepoint: Option<UndoEntry<R>>,
    changed_indices: BTreeSet<usize>,
    /// The height at which each removed record left the state. It stays in `records`.
    removal_heights: BTreeMap<usize, Height>,
}

impl<R: Clone + Send + Sync + 'static> Default for Table<R> {
    fn default() -> Self {
        Self::new(Vec::new().into())
    }
}

impl<R: Clone> Table<R> {
    pub(super) fn new(records: RecordList<R>) -> Self {
        let (undo_log, changed_indices, removal_heights) = Default::default();
        Self {
            records,
            height: Height(0),
            undo_log,
            savepoint: None,
            changed_indices,
            removal_heights,
        }
    }

    /// Returns the current records.
    pub fn get_records(&self) -> &RecordList<R> {
        &self.records
    }

    /// Returns the current record at `index`.
    pub fn get_record(&self, index: usize) -> Option<&R> {
        (index < self.records.len()).then(|| &self.records[index])
    }

    /// Returns the current record at `index`, unless it has left the state.
    pub fn get_live_record(&self, index: usize) -> Option<&R> {
        self.get_record(index).filter(|_| !self.is_removed(index))
    }

    /// Returns the indices of all records that any block created or wrote.
    pub fn get_changed_indices(&self) -> &BTreeSet<usize> {
        &self.changed_indices
    }

    /// Returns whether `height` is replayed and within [`MAX_UNDO_DEPTH`].
    pub fn is_retained(&self, height: Height) -> bool {
        height <= self.height && self.height.0 - height.0 <= self.undo_log.len() as u64
    }

    /// Returns the record at `index` as it was after block `height`, which must be retained.
    pub fn get_record_at(&self, index: usize, height: Height) -> Option<&R> {
        if index >= self.get_length_at(height) {
            return None;
        }
        (self.iter_entries_after(height))
            .find_map(|entry| entry.previous_records.get(&index))
            .or(self.get_record(index))
    }

    /// Returns the Merkle root of the table after block `height`, which must be retained.
    pub fn compute_root_at(&self, height: Height) -> MerkleRoot
    where
        R: Record + Send + Sync,
    {
        self.compute_grouped_root_at(height, R::RECORDS_PER_LEAF)
    }

    /// Performs [`Self::compute_root_at`] with leaves of `leaf_length` records.
    pub(super) fn compute_grouped_root_at(&self, height: Height, leaf_length: usize) -> MerkleRoot
    where
        R: Serialize + Send + Sync,
    {
        let length = self.get_length_at(height);
        let is_removed = |index| self.removal_heights.get(&index).is_some_and(|at| *at <= height);
        let mut previous_records = BTreeMap::new();
        for (&index, record) in
            self.iter_entries_after(height).flat_map(|entry| &entry.previous_records)
        {
            previous_records.entry(index).or_insert(record);
        }
        let hash_records = |start: usize| {
            let indices = start..length.min(start + leaf_length);
            let is_empty = indices.clone().all(is_removed);
            let mut changes = previous_records.range(indices.clone()).peekable();
            let records = indices.filter(|_| !is_empty).map(|index| {
                match changes.next_if(|change| *change.0 == index) {
                    Some((_, &record)) => Cow::Borrowed(record),
                    None => self.records.read_record(index),
                }
            });
            hash_leaf_value(&records.collect::<Vec<_>>()[..])
        };
        let starts = (0..length).into_par_iter().step_by(leaf_length);
        MerkleTree::from_leaves(starts.map(hash_records).collect::<Vec<_>>()).get_root()
    }

    pub(super) fn is_removed(&self, index: usize) -> bool {
        self.removal_heights.contains_key(&index)
    }

    /// Marks the record at `index` as having left the state in the current block.
    pub(super) fn remove_record(&mut self, index: usize) {
        self.removal_heights.insert(index, self.height);
        if let Some(savepoint) = &mut self.savepoint {
            savepoint.previous_records.entry(index).or_insert_with(|| self.records[index].clone());
        }
    }

    /// Appends `record` and returns its index.
    pub(super) fn push_record(&mut self, record: R) -> u64 {
        self.records.push_record(record);
        let index = self.records.len() - 1;
        self.edit_record(index);
        index as u64
    }

    /// Returns the existing record at `index` for modification in the current block.
    pub(super) fn edit_record(&mut self, index: usize) -> &mut R {
        let entry = self.undo_log.back_mut().expect("begin_block precedes every write");
        for entry in [entry].into_iter().chain(&mut self.savepoint) {
            entry.previous_records.entry(index).or_insert_with(|| self.records[index].clone());
        }
        self.changed_indices.insert(index);
        &mut self.records[index]
    }

    /// Returns the indices that the newest block created or wrote, in ascending order.
    pub fn iter_last_changes(&self) -> impl Iterator<Item = usize> {
        self.undo_log.back().into_iter().flat_map(|entry| entry.previous_records.keys().copied())
    }

    fn get_length_at(&self, height: Height) -> usize {
        let next_entry = self.iter_entries_after(height).next();
        next_entry.map_or(self.records.len(), |entry| entry.previous_length)
    }

    fn iter_entries_after(&self, height: Height) -> impl Iterator<Item = &UndoEntry<R>> {
        assert!(self.is_retained(height), "height {height} is not retained at {}", self.height);
        self.undo_log.range(self.undo_log.len() - (self.height.0 - height.0) as usize..)
    }
}

impl<R: Clone> UndoLog for Table<R> {
    fn begin_block(&mut self) {
        if self.undo_log.len() == MAX_UNDO_DEPTH {
            self.undo_log.pop_front();
        }
        self.height = self.height.get_next();
        let previous_length = self.records.len();
        self.undo_log.push_back(UndoEntry { previous_length, previous_records: BTreeMap::new() });
    }

    fn begin_savepoint(&mut self) {
        let previous_length = self.records.len();
        self.savepoint = Some(UndoEntry { previous_length, previous_records: BTreeMap::new() });
    }

    fn end_savepoint(&mut self, is_applied: bool) {
        let Some(savepoint) = self.savepoint.take().filter(|_| !is_applied) else { return };
        for (index, record) in savepoint.previous_records {
            self.records[index] = record;
            self.removal_heights.remove(&index);
        }
        let length = savepoint.previous_length;
        self.records.truncate_records(length);
        self.changed_indices.split_off(&length);
        let entry = self.undo_log.back_mut().expect("begin_block precedes every savepoint");
        entry.previous_records.split_off(&length);
    }
}
