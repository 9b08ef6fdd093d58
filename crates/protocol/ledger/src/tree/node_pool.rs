//! Reuse of the nodes that the previous block replaced.
//!
//! A block copies thousands of nodes of over 1 KiB, and their originals become free with the parent
//! state. The allocator would sort, merge and split each of those, and return some to the kernel.

use std::sync::Arc;

/// The nodes that one update of a tree can overwrite, and those that it has replaced.
pub(crate) struct NodePool<T> {
    candidates: Vec<Arc<T>>,
    replaced_nodes: Vec<Arc<T>>,
}

impl<T> Default for NodePool<T> {
    fn default() -> Self {
        Self { candidates: Vec::new(), replaced_nodes: Vec::new() }
    }
}

impl<T: Clone> NodePool<T> {
    /// Performs [`Arc::make_mut`], and copies into a candidate if no state refers to that any more.
    pub fn make_mut<'a>(&mut self, node: &'a mut Arc<T>) -> &'a mut T {
        if Arc::strong_count(node) > 1 {
            let reused_node = self.candidates.pop().and_then(|mut candidate| {
                Arc::get_mut(&mut candidate)?.clone_from(node);
                Some(candidate)
            });
            let copy = reused_node.unwrap_or_else(|| Arc::new(T::clone(node)));
            self.replaced_nodes.push(std::mem::replace(node, copy));
        }
        Arc::make_mut(node)
    }

    /// Returns the candidate of the copy after the next `distance` ones.
    pub fn get_candidate(&self, distance: usize) -> Option<&Arc<T>> {
        self.candidates.iter().nth_back(distance)
    }

    /// Releases the unused candidates, and makes the replaced nodes those of the next update.
    pub fn finish_update(&mut self) {
        self.candidates = std::mem::take(&mut self.replaced_nodes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overwrites_a_replaced_node_only_after_its_last_reader() {
        for is_retained in [false, true] {
            let (mut pool, mut node) = (NodePool::default(), Arc::new(1));
            let (first_state, first_address) = (node.clone(), Arc::as_ptr(&node));
            *pool.make_mut(&mut node) += 1;
            pool.finish_update();

            let (first_state, second_state) = (is_retained.then_some(first_state), node.clone());
            *pool.make_mut(&mut node) += 1;
            assert_eq!((*second_state, *node), (2, 3));
            assert_eq!(first_state, is_retained.then(|| Arc::new(1)));
            assert_eq!(Arc::as_ptr(&node) != first_address, is_retained);
        }
    }
}
