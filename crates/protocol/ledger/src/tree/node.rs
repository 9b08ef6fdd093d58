//! The nodes of a tree.

use std::sync::Arc;

use dervanta_crypto::Hash;

use super::hashes::{ChildHashes, get_empty_hash};
use super::leaf_array::LeafArray;
use super::span::{Changes, FANOUT, split_changes};
use crate::prefetch::prefetch_reference_count;

pub(super) struct Children<T> {
    pub(super) values: T,
    pub(super) hashes: ChildHashes,
}

impl<T: Clone> Clone for Children<T> {
    fn clone(&self) -> Self {
        Self { values: self.values.clone(), hashes: self.hashes }
    }

    /// Unlike the derived method, it reuses the allocation of `values`.
    fn clone_from(&mut self, source: &Self) {
        self.values.clone_from(&source.values);
        self.hashes = source.hashes;
    }
}

impl<T: Default> Children<T> {
    pub(super) fn create_empty(level: usize) -> Arc<Self> {
        Arc::new(Self { values: T::default(), hashes: ChildHashes::create_empty(level) })
    }
}

#[derive(Clone, Default)]
pub(super) enum Node<A> {
    /// A full node whose leaves are all empty, or a node beyond the last leaf.
    #[default]
    Empty,
    /// A node of level 1.
    Leaves(Arc<Children<A>>),
    Branches(Arc<Children<Subtrees<A>>>),
}

impl<A: LeafArray> Node<A> {
    pub(super) fn expand_if_empty(&mut self, level: usize) {
        match (&self, level) {
            (Self::Empty, 1) => *self = Self::Leaves(Children::create_empty(0)),
            (Self::Empty, _) => *self = Self::Branches(Children::create_empty(level - 1)),
            _ => {}
        }
    }

    /// Frees the empty subtrees on the paths of `changes`. This node has `hash`.
    pub(super) fn remove_empty_nodes(&mut self, changes: Changes, hash: Hash) {
        if hash == get_empty_hash(changes.0.level) {
            *self = Self::Empty;
        } else if let Self::Branches(children) = self {
            let Children { values, hashes } = Arc::make_mut(children);
            for (child, changes) in split_changes(changes) {
                values.0[child].remove_empty_nodes(changes, hashes.children[child]);
            }
        }
    }
}

/// The children of a node above level 1.
///
/// A clone or a drop changes the reference count of each. An atomic operation waits for its own
/// cache miss, so both first prefetch all the counts.
#[derive(Default)]
pub(super) struct Subtrees<A>(pub [Node<A>; FANOUT]);

impl<A> Node<A> {
    fn prefetch_reference_count(&self) {
        match self {
            Self::Empty => {}
            Self::Leaves(children) => prefetch_reference_count(children),
            Self::Branches(children) => prefetch_reference_count(children),
        }
    }

    fn shares_leaves(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Leaves(left), Self::Leaves(right)) if Arc::ptr_eq(left, right))
    }
}

impl<A: Clone> Clone for Subtrees<A> {
    fn clone(&self) -> Self {
        self.0.iter().for_each(Node::prefetch_reference_count);
        Self(self.0.clone())
    }

    fn clone_from(&mut self, source: &Self) {
        let pairs = self.0.iter().zip(&source.0);
        for (node, source) in pairs.filter(|(node, source)| !node.shares_leaves(source)) {
            node.prefetch_reference_count();
            source.prefetch_reference_count();
        }
        for (node, source) in self.0.iter_mut().zip(&source.0) {
            if !node.shares_leaves(source) {
                *node = source.clone();
            }
        }
    }
}

impl<A> Drop for Subtrees<A> {
    fn drop(&mut self) {
        self.0.iter().for_each(Node::prefetch_reference_count);
    }
}
