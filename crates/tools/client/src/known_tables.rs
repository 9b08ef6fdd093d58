//! The terms of the prize tables that a client has read. They never change.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_types::{TableId, TableTerms};

const MAX_TABLE_COUNT: usize = 1024;

/// Verified terms, which bound the state that a play pays for. A clone takes constant time.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct KnownTables(Arc<BTreeMap<TableId, Arc<TableTerms>>>);

impl KnownTables {
    /// Stores the `terms` of `id`. At the limit, it first evicts the lowest ID.
    pub fn insert_terms(&mut self, id: TableId, terms: &Arc<TableTerms>) {
        if self.0.contains_key(&id) {
            return;
        }
        let tables = Arc::make_mut(&mut self.0);
        if tables.len() == MAX_TABLE_COUNT {
            tables.pop_first();
        }
        tables.insert(id, terms.clone());
    }

    pub(crate) fn find_terms(&self, id: TableId) -> Option<&TableTerms> {
        self.0.get(&id).map(Arc::as_ref)
    }
}
