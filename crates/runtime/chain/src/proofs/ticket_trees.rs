//! The trees of the ticket lists whose proofs were requested last.

use std::collections::VecDeque;
use std::sync::Arc;

use dervanta_types::{DrawId, MAX_PURCHASE_COUNT, Purchase, TicketTree};
use parking_lot::Mutex;

/// Purchases in all trees, or about 200 MB. The largest draw leaves room for small ones.
const MAX_CACHED_PURCHASE_COUNT: usize = MAX_PURCHASE_COUNT as usize + 2_000_000;
const MAX_TREE_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct TicketTrees {
    /// Each tree with its number of purchases. The most recently used is first.
    entries: Mutex<VecDeque<(DrawId, usize, Arc<TicketTree>)>>,
    /// It bounds the memory and the CPU time of builds, and is never held for a disk read.
    build_lock: Mutex<()>,
}

impl TicketTrees {
    pub fn find_tree(&self, id: DrawId) -> Option<Arc<TicketTree>> {
        let mut entries = self.entries.lock();
        let index = entries.iter().position(|entry| entry.0 == id)?;
        let entry = entries.remove(index)?;
        entries.push_front(entry);
        Some(entries[0].2.clone())
    }

    /// Returns the tree of the finished draw `id`, whose ticket list is `purchases`.
    pub fn build_tree(&self, id: DrawId, purchases: &[Purchase]) -> Arc<TicketTree> {
        let _guard = self.build_lock.lock();
        self.find_tree(id).unwrap_or_else(|| {
            let tree = Arc::new(TicketTree::new(purchases));
            let (mut entries, mut total_count) = (self.entries.lock(), 0);
            entries.push_front((id, purchases.len(), tree.clone()));
            entries.truncate(MAX_TREE_COUNT);
            entries.retain(|&(_, purchase_count, _)| {
                total_count += purchase_count;
                total_count <= MAX_CACHED_PURCHASE_COUNT
            });
            tree
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn evicts_only_the_least_recently_used_trees() {
        let trees = TicketTrees::default();
        let tree = trees.build_tree(DrawId(0), &[]);
        for id in 1..=MAX_TREE_COUNT as u64 {
            trees.build_tree(DrawId(id), &[]);
            assert!(Arc::ptr_eq(&tree, &trees.build_tree(DrawId(0), &[])));
        }
        assert_eq!([1, 2].map(|id| trees.find_tree(DrawId(id)).is_some()), [false, true]);
    }
}
