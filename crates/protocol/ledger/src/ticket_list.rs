//! The ticket list of an unfinished draw.

use std::sync::Arc;

use dervanta_types::{PURCHASES_PER_LEAF, Purchase, TicketLeaf, hash_leaf_value};

use crate::tree::{FANOUT, LeafUpdate, Tree};

pub(crate) type TicketList = Tree<[Option<Arc<TicketLeaf>>; FANOUT]>;

impl TicketList {
    pub fn append_purchases(&mut self, purchases: impl IntoIterator<Item = Purchase>) {
        let last_index = self.get_root().leaf_count.saturating_sub(1);
        let last_leaf = self.get_leaf(last_index).and_then(Option::as_deref).cloned();
        let updates = (last_leaf.unwrap_or_default().append_purchases(purchases))
            .map(|leaf| LeafUpdate { hash: hash_leaf_value(&leaf), value: Some(Arc::new(leaf)) });
        self.set_leaves((last_index..).zip(updates));
    }

    /// Returns the purchases from the index `start`.
    pub fn iter_purchases(&self, start: usize) -> impl Iterator<Item = Purchase> {
        (self.iter_leaves((start / PURCHASES_PER_LEAF) as u64))
            .flat_map(|(_, leaf)| leaf)
            .flat_map(|leaf| leaf.purchases.iter().copied())
            .skip(start % PURCHASES_PER_LEAF)
    }
}
