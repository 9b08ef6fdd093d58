//! The update of a tree: it copies the changed paths, edits their leaves and hashes them.

use std::sync::Arc;

use dervanta_crypto::Hash;

use super::hashes::{ChildHashes, hash_level};
use super::leaf_array::LeafArray;
use super::node::{Children, Node, Subtrees};
use super::node_pool::{NodePool, PositionPool, TreePool};
use super::span::{Changes, FANOUT, split_changes};
use crate::prefetch::prefetch_shared_value;

/// Number of leaves that are hashed together. Their nodes stay in the processor's cache meanwhile.
const BATCH_LENGTH: usize = 128;
/// Number of nodes by which each of the two steps of a prefetch precedes the next step.
const PREFETCH_DISTANCE: usize = 2;

/// A node of level 1 that may still be shared.
type SharedNode<'a, A> = (&'a mut Arc<Children<A>>, Changes<'a>);

/// Write access to the changed leaves of a tree, in ascending order.
pub(crate) struct LeafCursor<'a, A> {
    remaining_nodes: std::vec::IntoIter<SharedNode<'a, A>>,
    /// The nodes that have been accessed and not hashed yet.
    edited_nodes: Vec<(&'a mut Children<A>, Changes<'a>)>,
    pool: &'a mut NodePool<Children<A>>,
}

impl<A: LeafArray> LeafCursor<'_, A> {
    /// Returns the array with the leaf at `leaf_index`, and the leaf's index in that array.
    pub fn seek_leaf(&mut self, leaf_index: u64) -> (&mut A, usize) {
        if self.edited_nodes.last().is_none_or(|(_, (span, _))| span.end <= leaf_index) {
            self.prefetch_nodes();
            let (node, changes) = self.remaining_nodes.next().expect("leaf_index is changed");
            self.edited_nodes.push((self.pool.make_mut(node), changes));
        }
        let (children, (span, _)) = self.edited_nodes.last_mut().expect("the node was pushed");
        (&mut children.values, span.find_child(leaf_index))
    }

    /// Prefetches the source and the destination of later copies.
    fn prefetch_nodes(&self) {
        let iter_nodes = |distance: usize| {
            let source = self.remaining_nodes.as_slice().get(distance).map(|(node, _)| &**node);
            source.into_iter().chain(self.pool.get_candidate(distance))
        };
        iter_nodes(2 * PREFETCH_DISTANCE).for_each(prefetch_shared_value);
        iter_nodes(PREFETCH_DISTANCE).for_each(|node| node.values.prefetch_buffer());
    }

    /// Returns the number of leaves in the next batch, which ends with a node.
    fn count_batch_leaves(&self) -> usize {
        let mut leaf_count = 0;
        for (_, (_, indices)) in self.remaining_nodes.as_slice() {
            leaf_count += indices.len();
            if leaf_count >= BATCH_LENGTH {
                break;
            }
        }
        leaf_count
    }
}

impl<A: LeafArray> Node<A> {
    /// Performs [`Tree::edit_leaves`](super::Tree::edit_leaves), and returns the node's new hash.
    ///
    /// It proceeds level by level, so that the hashes of a level are computed together.
    pub(super) fn edit_leaves(
        &mut self,
        changes @ (_, mut indices): Changes,
        pool: &mut TreePool<A>,
        mut edit_batch: impl FnMut(&[u64], &mut LeafCursor<A>) -> Vec<Hash>,
    ) -> Hash {
        pool.start_update();
        let mut upper_levels = Vec::new();
        let remaining_nodes =
            self.copy_branches(changes, &mut pool.branches, &mut upper_levels).into_iter();
        // The unused branches still refer to candidates of level 1.
        pool.branches.finish_update();
        let mut node_hashes = Vec::with_capacity(remaining_nodes.len());
        let mut cursor =
            LeafCursor { remaining_nodes, edited_nodes: Vec::new(), pool: &mut pool.leaves };
        let mut has_sparse_node = false;
        while let Some(batch @ [_, ..]) = indices.split_off(..cursor.count_batch_leaves()) {
            let leaf_hashes = edit_batch(batch, &mut cursor);
            let nodes = cursor.edited_nodes.iter_mut();
            let nodes = nodes.map(|(children, changes)| (&mut children.hashes, *changes));
            node_hashes.extend(hash_level(leaf_hashes, nodes.collect()));
            has_sparse_node |= (cursor.edited_nodes.drain(..))
                .any(|(children, (span, _))| children.hashes.is_sparse(span));
        }
        drop(cursor);
        pool.leaves.finish_update();
        let hash = upper_levels.into_iter().rfold(node_hashes, hash_level)[0];
        if has_sparse_node {
            self.compact_nodes(changes, hash);
        }
        hash
    }

    /// Copies the shared nodes above level 1 on the paths of `changes`, and appends their hashes to
    /// `levels`, from the top down. Returns the nodes of level 1.
    fn copy_branches<'a>(
        &'a mut self,
        changes: Changes<'a>,
        pool: &mut PositionPool<Children<Subtrees<A>>>,
        levels: &mut Vec<Vec<(&'a mut ChildHashes, Changes<'a>)>>,
    ) -> Vec<SharedNode<'a, A>> {
        let (mut nodes, mut leaf_nodes) = (vec![(self, changes)], Vec::new());
        loop {
            let mut parents = std::mem::take(&mut nodes).into_iter();
            let mut level = Vec::new();
            if levels.len() + 1 == changes.0.level {
                leaf_nodes.reserve_exact(parents.len());
            } else {
                level.reserve_exact(parents.len());
                nodes.reserve_exact(changes.1.len().min(parents.len() * FANOUT));
            }
            while let Some((node, changes @ (span, _))) = parents.next() {
                if let Some((Self::Branches(later_node), _)) =
                    parents.as_slice().get(PREFETCH_DISTANCE)
                {
                    prefetch_shared_value(later_node);
                }
                node.expand_node(span.level);
                match node {
                    Self::Empty | Self::SparseLeaves(_) => {
                        unreachable!("the node has been expanded")
                    }
                    Self::Leaves(children) => leaf_nodes.push((children, changes)),
                    Self::Branches(children) => {
                        let Children { values, hashes } = match span.level {
                            2 => pool.make_mut(span.start, children),
                            _ => Arc::make_mut(children),
                        };
                        let mut values = values.0.iter_mut().enumerate();
                        for (child, changes) in split_changes(changes) {
                            let value = values.find(|(index, _)| *index == child);
                            nodes.extend(value.map(|(_, node)| (node, changes)));
                        }
                        level.push((hashes, changes));
                    }
                }
            }
            if nodes.is_empty() {
                return leaf_nodes;
            }
            levels.push(level);
        }
    }
}
