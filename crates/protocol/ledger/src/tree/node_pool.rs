//! Reuse of the nodes that the previous block replaced.
//!
//! A block copies thousands of nodes of over 1 KiB, and their originals become free with the parent
//! state. The allocator would sort, merge and split each of those, and return some to the kernel.

use std::collections::VecDeque;
use std::sync::Arc;

use super::node::{Children, Subtrees};
use crate::prefetch::prefetch_shared_value;

/// Number of candidates from which an update infers that a state holds all of them.
const SAMPLE_LENGTH: usize = 4;

/// Maximum number of nodes of level 1 that stay in a pool although an update has not needed them.
const MAX_SPARE_COUNT: usize = 1024;

/// Nodes with the index of their first leaf, ascending.
type Positions<T> = VecDeque<(u64, Arc<T>)>;

/// The reusable nodes of one tree and its clones.
#[derive(Default)]
pub(crate) struct TreePool<A> {
    /// Nodes of level 1.
    pub(super) leaves: NodePool<Children<A>>,
    /// Nodes of level 2.
    pub(super) branches: PositionPool<Children<Subtrees<A>>>,
    /// The candidates of level 1 that a state still held at the start of the last update.
    postponed_leaves: Vec<Arc<Children<A>>>,
    /// Those of level 2.
    postponed_branches: Positions<Children<Subtrees<A>>>,
}

impl<A> TreePool<A> {
    /// Selects the candidates of the update that starts. Readers keep the parent of the tip until the
    /// tip has its certificate, and the nodes of the block before are free meanwhile.
    pub(super) fn start_update(&mut self) {
        let is_held = |(_, node): &(u64, Arc<_>)| Arc::strong_count(node) > 1;
        let mut sample = self.branches.candidates.iter().take(SAMPLE_LENGTH).peekable();
        if sample.peek().is_some() && sample.all(is_held) {
            std::mem::swap(&mut self.postponed_leaves, &mut self.leaves.candidates);
            std::mem::swap(&mut self.postponed_branches, &mut self.branches.candidates);
        } else {
            (self.postponed_branches, self.postponed_leaves) = Default::default();
        }
    }
}

/// Replaces `node` with a copy, in `candidate` if no state refers to that. Returns the original.
fn replace_with_copy<T: Clone>(node: &mut Arc<T>, candidate: Option<Arc<T>>) -> Arc<T> {
    let reused_node = candidate.and_then(|mut candidate| {
        Arc::get_mut(&mut candidate)?.clone_from(node);
        Some(candidate)
    });
    let copy = reused_node.unwrap_or_else(|| Arc::new(T::clone(node)));
    std::mem::replace(node, copy)
}

/// The nodes that one update of a tree can overwrite, and those that it has replaced.
pub(super) struct NodePool<T> {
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
            self.replaced_nodes.push(replace_with_copy(node, self.candidates.pop()));
        }
        Arc::make_mut(node)
    }

    /// Returns the candidate of the copy after the next `distance` ones.
    pub fn get_candidate(&self, distance: usize) -> Option<&Arc<T>> {
        self.candidates.iter().nth_back(distance)
    }

    /// Makes the replaced nodes the candidates of the next update. Some unused ones stay too, since
    /// the next block may be larger.
    pub fn finish_update(&mut self) {
        self.candidates.truncate(MAX_SPARE_COUNT.min(self.replaced_nodes.len() / 2));
        self.candidates.append(&mut self.replaced_nodes);
        // The lists of one large block must not stay.
        self.replaced_nodes.shrink_to(self.candidates.len());
        self.candidates.shrink_to(2 * self.candidates.len());
    }
}

/// A [`NodePool`] that prefers the previous version of the same node. Most of its children are
/// unchanged, so the copy does not touch their reference counts.
pub(super) struct PositionPool<T> {
    candidates: Positions<T>,
    replaced_nodes: Positions<T>,
    /// Candidates whose position the update has passed.
    unmatched_candidates: Vec<Arc<T>>,
}

impl<T> Default for PositionPool<T> {
    fn default() -> Self {
        let (candidates, replaced_nodes, unmatched_candidates) = Default::default();
        Self { candidates, replaced_nodes, unmatched_candidates }
    }
}

impl<T: Clone> PositionPool<T> {
    /// Performs [`NodePool::make_mut`]. Within an update, `position` ascends.
    pub fn make_mut<'a>(&mut self, position: u64, node: &'a mut Arc<T>) -> &'a mut T {
        if Arc::strong_count(node) > 1 {
            while let Some((_, candidate)) = self.candidates.pop_front_if(|next| next.0 <= position)
            {
                self.unmatched_candidates.push(candidate);
            }
            if let Some((_, next_candidate)) = self.candidates.front() {
                prefetch_shared_value(next_candidate);
            }
            let original = replace_with_copy(node, self.unmatched_candidates.pop());
            self.replaced_nodes.push_back((position, original));
        }
        Arc::make_mut(node)
    }

    /// Releases the unused candidates, and makes the replaced nodes those of the next update.
    pub fn finish_update(&mut self) {
        self.unmatched_candidates.clear();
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

    #[test]
    fn prefers_the_previous_version_of_the_same_position() {
        let (mut pool, mut nodes) = (PositionPool::default(), [0, 1, 2].map(Arc::new));
        let (first_state, first_address) = (nodes.clone(), Arc::as_ptr(&nodes[1]));
        (0..).zip(&mut nodes).for_each(|(position, node)| *pool.make_mut(position, node) += 10);
        pool.finish_update();
        drop(first_state);

        let second_state = nodes.clone();
        *pool.make_mut(1, &mut nodes[1]) += 10;
        assert_eq!((*second_state[1], *nodes[1]), (11, 21));
        assert_eq!(Arc::as_ptr(&nodes[1]), first_address);
    }
}
