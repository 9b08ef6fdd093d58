//! The uncommitted writes to a table, in nested sets.
//!
//! A block has the outermost set. An inner set either merges into the enclosing one or is
//! discarded. All sets share one map, so a read takes one lookup at any depth.

use std::collections::hash_map::Entry;

use foldhash::HashMap;

/// The size of a table.
#[derive(Clone, Copy, Default)]
pub(crate) struct Extent {
    /// Number of IDs that have been assigned.
    pub row_count: u64,
    /// Sum of the rows' sizes in the state.
    pub state_bytes: u64,
}

#[derive(Clone)]
pub(crate) struct WriteSet<Row> {
    rows: HashMap<u64, Row>,
    /// The entries of `rows` that the inner sets have replaced, in order.
    undo_log: Vec<(u64, Option<Row>)>,
    /// For each inner set, the length of `undo_log` and the table's extent at its start.
    savepoints: Vec<(usize, Extent)>,
}

impl<Row> Default for WriteSet<Row> {
    fn default() -> Self {
        Self { rows: HashMap::default(), undo_log: Vec::new(), savepoints: Vec::new() }
    }
}

impl<Row: Clone> WriteSet<Row> {
    pub fn reserve_rows(&mut self, row_count: usize) {
        self.rows.reserve(row_count);
    }

    pub fn get_row(&self, index: u64) -> Option<&Row> {
        self.rows.get(&index)
    }

    /// Returns the row at `index` for modification. `load_row` supplies one that is not written yet.
    ///
    /// Unless `is_logged`, discarding an inner set does not undo the change, and the caller must.
    pub fn edit_row(
        &mut self,
        index: u64,
        is_logged: bool,
        load_row: impl FnOnce() -> Row,
    ) -> &mut Row {
        let entry = self.rows.entry(index);
        if is_logged && !self.savepoints.is_empty() {
            let previous_row = match &entry {
                Entry::Occupied(entry) => Some(entry.get().clone()),
                Entry::Vacant(_) => None,
            };
            self.undo_log.push((index, previous_row));
        }
        entry.or_insert_with(load_row)
    }

    /// Starts an inner set of a table that has `extent`.
    pub fn begin_set(&mut self, extent: Extent) {
        self.savepoints.push((self.undo_log.len(), extent));
    }

    /// Ends the innermost set. Unless it `is_kept`, its writes are undone and `extent` is restored.
    pub fn end_set(&mut self, is_kept: bool, extent: &mut Extent) {
        let (undo_length, initial_extent) = self.savepoints.pop().expect("an inner set is open");
        if !is_kept {
            *extent = initial_extent;
            for (index, previous_row) in self.undo_log.drain(undo_length..).rev() {
                match previous_row {
                    Some(row) => self.rows.insert(index, row),
                    None => self.rows.remove(&index),
                };
            }
        } else if self.savepoints.is_empty() {
            self.undo_log.clear();
        }
    }

    /// Returns the written rows, ascending by index.
    pub fn into_rows(self) -> Vec<(u64, Row)> {
        assert!(self.savepoints.is_empty(), "an inner set is still open");
        let mut rows = Vec::from_iter(self.rows);
        rows.sort_unstable_by_key(|&(index, _)| index);
        rows
    }
}
