//! A [`Table`] whose records are found by key.

use std::collections::BTreeMap;

use dervanta_types::Height;

use super::table::{Table, UndoLog};

/// Records in order of creation, each with a distinct key. None is ever removed.
pub(super) struct KeyedTable<K, R> {
    table: Table<R>,
    keys: Vec<K>,
    indices: BTreeMap<K, usize>,
}

impl<K, R: Clone + Send + Sync + 'static> Default for KeyedTable<K, R> {
    fn default() -> Self {
        Self { table: Table::default(), keys: Vec::new(), indices: BTreeMap::new() }
    }
}

impl<K: Copy + Ord, R: Clone + Default> KeyedTable<K, R> {
    pub fn get_table(&self) -> &Table<R> {
        &self.table
    }

    pub fn get_record(&self, key: K) -> Option<&R> {
        self.table.get_record(*self.indices.get(&key)?)
    }

    /// Returns the record with `key` for modification. It appends a default one if there is none.
    pub fn edit_record(&mut self, key: K) -> &mut R {
        let index = *self.indices.entry(key).or_insert_with(|| {
            self.keys.push(key);
            self.table.push_record(R::default()) as usize
        });
        self.table.edit_record(index)
    }

    /// Returns the greatest key below `key`, or else the greatest of all.
    pub fn find_previous_key(&self, key: K) -> Option<K> {
        Some(*self.indices.range(..key).next_back().or(self.indices.last_key_value())?.0)
    }

    /// Returns each key with its record after block `height`, which must be retained.
    pub fn iter_records_at(&self, height: Height) -> impl Iterator<Item = (K, &R)> {
        (self.keys.iter().enumerate())
            .map_while(move |(index, &key)| Some((key, self.table.get_record_at(index, height)?)))
    }
}

impl<K: Ord, R: Clone> UndoLog for KeyedTable<K, R> {
    fn begin_block(&mut self) {
        self.table.begin_block();
    }

    fn begin_savepoint(&mut self) {
        self.table.begin_savepoint();
    }

    fn end_savepoint(&mut self, is_applied: bool) {
        self.table.end_savepoint(is_applied);
        for key in self.keys.drain(self.table.get_records().len()..) {
            self.indices.remove(&key);
        }
    }
}
