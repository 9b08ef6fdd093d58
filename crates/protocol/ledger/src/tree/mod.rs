//! A copy-on-write Merkle tree that holds its leaves' values.
//!
//! Its root and paths are those of [`MerkleTree`](dervanta_crypto::merkle::MerkleTree). A node
//! spans four levels of that binary tree, so it has 16 children. Clones share every node, and an
//! update copies only the paths that it changes. A subtree of empty leaves takes no memory, and a
//! node with many empty leaves omits their hashes.

mod hashes;
mod leaf_array;
mod node;
mod node_pool;
mod span;
mod update;

use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerklePath, MerkleRoot};

use self::hashes::ChildHashes;
pub(crate) use self::hashes::{EMPTY_LEAF, combine_hashes, get_empty_hash};
pub(crate) use self::leaf_array::{ByteStrings, LeafArray};
use self::node::{Children, Node, Subtrees};
pub(crate) use self::node_pool::TreePool;
pub(crate) use self::span::{FANOUT, MAX_LEAF_COUNT, Span};
use self::update::LeafCursor;
use crate::prefetch::prefetch_value;

/// A new value for a leaf.
pub(crate) struct LeafUpdate<L> {
    pub value: L,
    pub hash: Hash,
}

/// A tree whose nodes of level 1 each store their leaves in an `A`.
#[derive(Clone)]
pub(crate) struct Tree<A> {
    root: MerkleRoot,
    node: Node<A>,
}

impl<A> Default for Tree<A> {
    fn default() -> Self {
        Self { root: MerkleRoot { leaf_count: 0, hash: Hash::ZERO }, node: Node::Empty }
    }
}

impl<A: LeafArray> Tree<A> {
    /// Returns a tree of `leaf_count` empty leaves, at most [`MAX_LEAF_COUNT`].
    pub fn with_empty_leaves(leaf_count: u64) -> Self {
        let mut tree = Self::default();
        let empty_leaf = LeafUpdate { value: A::Value::default(), hash: get_empty_hash(0) };
        tree.set_leaves(leaf_count.checked_sub(1).map(|index| (index, empty_leaf)));
        tree
    }

    pub fn get_root(&self) -> MerkleRoot {
        self.root
    }

    /// Returns the leaf at `index`. For an empty or absent one, it returns `None` or the default.
    pub fn get_leaf(&self, index: u64) -> Option<&A::Leaf> {
        let mut node = (index < self.root.leaf_count).then_some(&self.node)?;
        let mut span = Span::for_root(self.root.leaf_count);
        loop {
            let child = span.find_child(index);
            match node {
                Node::Empty => return None,
                Node::Leaves(children) => return Some(children.values.get_leaf(child)),
                Node::SparseLeaves(children) => return Some(children.values.get_leaf(child)),
                Node::Branches(children) => node = &children.values.0[child],
            }
            span.level -= 1;
        }
    }

    /// Starts to load the leaves at `indices` into the processor's cache.
    ///
    /// A read of a large tree is a chain of cache misses. These descend one level at a time, so the
    /// processor overlaps the misses of different chains.
    pub fn prefetch_leaves(&self, indices: impl Iterator<Item = u64>) {
        let mut cursors: Vec<_> = indices.map(|index| (index, &self.node)).collect();
        let mut span = Span::for_root(self.root.leaf_count);
        while span.level > 1 {
            for (index, node) in &mut cursors {
                if let Node::Branches(children) = node {
                    *node = &children.values.0[span.find_child(*index)];
                }
            }
            span.level -= 1;
        }
        let leaves = cursors.iter().filter_map(|(index, node)| match node {
            Node::Leaves(children) => Some((&children.values, span.find_child(*index))),
            _ => None,
        });
        leaves.clone().for_each(|(leaves, _)| leaves.prefetch_offsets());
        leaves.for_each(|(leaves, child)| prefetch_value(leaves.get_leaf(child)));
    }

    /// Returns the leaves from `start` with their indices, except for most empty ones.
    pub fn iter_leaves(&self, start: u64) -> impl Iterator<Item = (u64, &A::Leaf)> {
        let mut next_index = start;
        std::iter::from_fn(move || {
            while next_index < self.root.leaf_count {
                match self.find_leaf(next_index, |_, _| ()) {
                    Ok(leaf) => {
                        next_index += 1;
                        return Some((next_index - 1, leaf));
                    }
                    Err(empty_span) => next_index = empty_span.end,
                }
            }
            None
        })
    }

    /// Returns the hashes of the children of the node at `span`.
    pub fn get_child_hashes(&self, span: Span) -> [Hash; FANOUT] {
        let mut child_hashes = [get_empty_hash(span.level - 1); FANOUT];
        _ = self.find_leaf(span.start, |ancestor, load_hashes| {
            if ancestor.level == span.level {
                child_hashes = load_hashes().children;
            }
        });
        child_hashes
    }

    /// Returns the path of the leaf at `leaf_index`, or `None` if it is out of range.
    pub fn prove_leaf(&self, leaf_index: u64) -> Option<MerklePath> {
        if leaf_index >= self.root.leaf_count {
            return None;
        }
        let mut siblings = Vec::new();
        let mut add_siblings = |span, load_hashes: &dyn Fn() -> ChildHashes| {
            load_hashes().append_siblings(span, leaf_index, &mut siblings)
        };
        if let Err(mut span) = self.find_leaf(leaf_index, &mut add_siblings) {
            while span.level > 0 {
                add_siblings(span, &|| ChildHashes::create_empty(span.level - 1));
                span = span.get_child(span.find_child(leaf_index));
            }
        }
        siblings.reverse();
        Some(MerklePath { leaf_index, siblings })
    }

    /// Replaces `leaves`, which ascend by index, and hashes each affected node once. New leaves must
    /// follow the last one without a gap.
    pub fn set_leaves(&mut self, leaves: impl IntoIterator<Item = (u64, LeafUpdate<A::Value>)>) {
        let (indices, updates): (Vec<_>, Vec<_>) = leaves.into_iter().unzip();
        let mut updates = updates.into_iter();
        self.edit_leaves(&indices, &mut TreePool::default(), |indices, cursor| {
            Vec::from_iter(indices.iter().zip(&mut updates).map(|(&index, update)| {
                let (leaves, child) = cursor.seek_leaf(index);
                leaves.set_leaf(child, update.value);
                update.hash
            }))
        });
    }

    /// Performs [`Self::set_leaves`] for the leaves at `indices`, and copies shared nodes
    /// through `pool`. `edit_batch` seeks and edits each leaf of a batch, and returns their hashes.
    pub fn edit_leaves(
        &mut self,
        indices: &[u64],
        pool: &mut TreePool<A>,
        edit_batch: impl FnMut(&[u64], &mut LeafCursor<A>) -> Vec<Hash>,
    ) {
        let Some(last_index) = indices.last() else {
            *pool = TreePool::default();
            return;
        };
        let span = Span::for_root(self.root.leaf_count.max(last_index + 1));
        if self.root.leaf_count > 0 {
            for level in Span::for_root(self.root.leaf_count).level..span.level {
                let mut children = Children::<Subtrees<A>>::create_empty(level);
                let Children { values, hashes } = Arc::make_mut(&mut children);
                (values.0[0], hashes.children[0]) =
                    (std::mem::take(&mut self.node), self.root.hash);
                self.node = Node::Branches(children);
            }
        }
        let hash = self.node.edit_leaves((span, indices), pool, edit_batch);
        self.root = MerkleRoot { leaf_count: span.end, hash };
    }

    /// Visits the nodes above the leaf at `index`, from the root, each with a function that returns
    /// its hashes. Returns the leaf, or the span of the empty node that contains it.
    #[inline]
    fn find_leaf(
        &self,
        index: u64,
        mut visit_node: impl FnMut(Span, &dyn Fn() -> ChildHashes),
    ) -> Result<&A::Leaf, Span> {
        let (mut node, mut span) = (&self.node, Span::for_root(self.root.leaf_count));
        loop {
            let child = span.find_child(index);
            match node {
                Node::Empty => return Err(span),
                Node::Leaves(children) => {
                    visit_node(span, &|| children.hashes);
                    return Ok(children.values.get_leaf(child));
                }
                Node::SparseLeaves(children) => {
                    visit_node(span, &|| children.hashes.expand_hashes());
                    return Ok(children.values.get_leaf(child));
                }
                Node::Branches(children) => {
                    visit_node(span, &|| children.hashes);
                    (node, span) = (&children.values.0[child], span.get_child(child));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
