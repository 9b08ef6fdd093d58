//! The uncommitted writes to a table, in nested sets.
//!
//! A block has the outermost set. An inner set either merges into the enclosing one or is
//! discarded. All sets share one map, so a read takes one lookup at any depth.

use crate::stack_map::StackMap;

/// The size of a table.
#[derive(Clone, Copy, Default)]
pub(crate) struct Extent {
    /// Number of IDs that have been assigned.
    pub row_count: u64,
    /// Sum of the rows' sizes in the state.
    pub state_bytes: u64,
    /// The part of `state_bytes` that rows reserve and do not use.
    pub unused_bytes: u64,
}

/// The sizes at the start of an inner set.
#[derive(Clone, Copy)]
struct Savepoint {
    entry_count: usize,
    undo_length: usize,
    extent: Extent,
}

#[derive(Clone)]
pub(crate) struct WriteSet<Row> {
    rows: StackMap<u64, Row>,
    /// The values that inner sets have replaced in older entries of `rows`, with their entry indices.
    undo_log: Vec<(usize, Row)>,
    savepoints: Vec<Savepoint>,
}

impl<Row> Default for WriteSet<Row> {
    fn default() -> Self {
        Self { rows: StackMap::default(), undo_log: Vec::new(), savepoints: Vec::new() }
    }
}

impl<Row: Clone> WriteSet<Row> {
    pub fn reserve_rows(&mut self, row_count: usize) {
        self.rows.reserve_entries(row_count);
    }

    pub fn count_rows(&self) -> usize {
        self.rows.count_entries()
    }

    pub fn get_row(&self, index: u64) -> Option<&Row> {
        self.rows.find_entry(&index).map(|entry_index| self.rows.get_value(entry_index))
    }

    pub fn prefetch_row(&self, index: u64) {
        self.rows.prefetch_key(&index);
    }

    /// Returns the row at `index` for modification. `load_row` supplies one that is not written yet.
    ///
    /// Unless `is_logged`, discarding an inner set may keep the change, so the caller reverts it.
    pub fn edit_row(
        &mut self,
        index: u64,
        is_logged: bool,
        load_row: impl FnOnce() -> Row,
    ) -> &mut Row {
        let entry_index = self.rows.find_entry(&index);
        let entry_index = entry_index.unwrap_or_else(|| self.rows.push_entry(index, load_row()));
        let row = self.rows.get_value_mut(entry_index);
        if is_logged && self.savepoints.last().is_some_and(|start| entry_index < start.entry_count)
        {
            self.undo_log.push((entry_index, row.clone()));
        }
        row
    }

    /// Starts an inner set of a table that has `extent`.
    pub fn begin_set(&mut self, extent: Extent) {
        let (entry_count, undo_length) = (self.rows.count_entries(), self.undo_log.len());
        self.savepoints.push(Savepoint { entry_count, undo_length, extent });
    }

    /// Ends the innermost set. Unless it `is_kept`, its writes are undone and `extent` is restored.
    pub fn end_set(&mut self, is_kept: bool, extent: &mut Extent) {
        let savepoint = self.savepoints.pop().expect("an inner set is open");
        if !is_kept {
            *extent = savepoint.extent;
            for (entry_index, row) in self.undo_log.drain(savepoint.undo_length..).rev() {
                *self.rows.get_value_mut(entry_index) = row;
            }
            self.rows.truncate_entries(savepoint.entry_count);
        } else if self.savepoints.is_empty() {
            self.undo_log.clear();
        }
    }

    /// Returns the written rows, ascending by index.
    pub fn into_rows(self) -> Vec<(u64, Row)> {
        assert!(self.savepoints.is_empty(), "an inner set is still open");
        let mut rows = self.rows.into_entries();
        rows.sort_unstable_by_key(|&(index, _)| index);
        rows
    }
}
