//! The bound on the size of a page whose entries can be large.

use serde::Serialize;

/// A page ends with the entry that brings its JSON to this size. Clients accept at least 1.5 MiB.
const MAX_PAGE_BYTES: usize = 1 << 20;

/// The entries of a page so far.
pub(crate) struct PageBuilder<T> {
    pub entries: Vec<T>,
    limit: usize,
    size_bytes: usize,
}

impl<T: Serialize> PageBuilder<T> {
    pub fn new(limit: usize) -> Self {
        Self { entries: Vec::new(), limit, size_bytes: 0 }
    }

    pub fn has_capacity(&self) -> bool {
        self.entries.len() < self.limit && self.size_bytes < MAX_PAGE_BYTES
    }

    pub fn push_entry(&mut self, entry: T) {
        self.size_bytes += serde_json::to_vec(&entry).expect("an entry has a JSON form").len();
        self.entries.push(entry);
    }
}
