//! The nodes of a tree.

use std::sync::Arc;

use dervanta_crypto::Hash;

use super::hashes::{ChildHashes, SparseHashes, get_empty_hash};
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

/// The compact form of a node of level 1, most of whose size would be hashes of empty leaves.
pub(super) struct SparseChildren<A> {
    pub(super) values: A,
    pub(super) hashes: SparseHashes,
}

#[derive(Clone, Default)]
pub(super) enum Node<A> {
    /// A full node whose leaves are all empty, or a node beyond the last leaf.
    #[default]
    Empty,
    /// A node of level 1.
    Leaves(Arc<Children<A>>),
    /// A node of level 1 that [is sparse](ChildHashes::is_sparse).
    SparseLeaves(Arc<SparseChildren<A>>),
    Branches(Arc<Children<Subtrees<A>>>),
}

impl<A: LeafArray> Node<A> {
    /// Gives the node the form that an update can edit.
    pub(super) fn expand_node(&mut self, level: usize) {
        match (&self, level) {
            (Self::Empty, 1) => *self = Self::Leaves(Children::create_empty(0)),
            (Self::Empty, _) => *self = Self::Branches(Children::create_empty(level - 1)),
            (Self::SparseLeaves(sparse), _) => {
                let (values, hashes) = (sparse.values.clone(), sparse.hashes.expand_hashes());
                *self = Self::Leaves(Arc::new(Children { values, hashes }));
            }
            _ => {}
        }
    }

    /// Frees the empty subtrees on the paths of `changes`, and compacts the sparse nodes. This node
    /// has `hash`.
    pub(super) fn compact_nodes(&mut self, changes: Changes, hash: Hash) {
        if hash == get_empty_hash(changes.0.level) {
            *self = Self::Empty;
        } else if let Self::Leaves(children) = self
            && children.hashes.is_sparse(changes.0)
        {
            let Children { values, hashes } = Arc::make_mut(children);
            let (mut values, hashes) = (std::mem::take(values), SparseHashes::new(*hashes));
            values.shrink_capacity();
            *self = Self::SparseLeaves(Arc::new(SparseChildren { values, hashes }));
        } else if let Self::Branches(children) = self {
            let Children { values, hashes } = Arc::make_mut(children);
            for (child, changes) in split_changes(changes) {
                values.0[child].compact_nodes(changes, hashes.children[child]);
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
            Self::SparseLeaves(children) => prefetch_reference_count(children),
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
