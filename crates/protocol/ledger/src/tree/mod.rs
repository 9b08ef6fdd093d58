//! A copy-on-write Merkle tree that holds its leaves' values.
//!
//! Its root and paths are those of [`MerkleTree`](dervanta_crypto::merkle::MerkleTree). A node
//! spans four levels of that binary tree, so it has 16 children. Clones share every node, and an
//! update copies only the paths that it changes. A subtree of empty leaves takes no memory.

mod hashes;
mod leaf_array;
mod node_pool;
mod span;

use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerklePath, MerkleRoot};

use self::hashes::{ChildHashes, hash_level};
pub(crate) use self::hashes::{EMPTY_LEAF, combine_hashes, get_empty_hash};
pub(crate) use self::leaf_array::{ByteStrings, LeafArray};
pub(crate) use self::node_pool::NodePool;
use self::span::{Changes, split_changes};
pub(crate) use self::span::{FANOUT, MAX_LEAF_COUNT, Span};

/// A new value for a leaf.
pub(crate) struct LeafUpdate<L> {
    pub value: L,
    pub hash: Hash,
}

pub(crate) struct Children<T> {
    values: T,
    hashes: ChildHashes,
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
    fn create_empty(level: usize) -> Arc<Self> {
        Arc::new(Self { values: T::default(), hashes: ChildHashes::create_empty(level) })
    }
}

#[derive(Clone, Default)]
enum Node<A> {
    /// A full node whose leaves are all empty, or a node beyond the last leaf.
    #[default]
    Empty,
    /// A node of level 1.
    Leaves(Arc<Children<A>>),
    Branches(Arc<Children<[Node<A>; FANOUT]>>),
}

impl<A: LeafArray> Node<A> {
    /// Writes `updates` to the leaves of `changes`, and returns the node's new hash.
    ///
    /// It proceeds level by level, so that the hashes of a level are computed together.
    fn set_leaves(
        &mut self,
        changes: Changes,
        mut updates: impl Iterator<Item = LeafUpdate<A::Value>>,
        pool: &mut NodePool<Children<A>>,
    ) -> Hash {
        let (mut nodes, mut levels, mut new_hashes) = (vec![(&mut *self, changes)], vec![], vec![]);
        while !nodes.is_empty() {
            let mut level = Vec::with_capacity(nodes.len());
            for (node, changes @ (span, _)) in std::mem::take(&mut nodes) {
                node.expand_if_empty(span.level);
                match node {
                    Self::Empty => unreachable!("the node has been expanded"),
                    Self::Leaves(children) => {
                        let Children { values, hashes } = pool.make_mut(children);
                        for ((child, _), update) in split_changes(changes).zip(&mut updates) {
                            values.set_leaf(child, update.value);
                            new_hashes.push(update.hash);
                        }
                        level.push((hashes, changes));
                    }
                    Self::Branches(children) => {
                        let Children { values, hashes } = Arc::make_mut(children);
                        let mut values = values.iter_mut().enumerate();
                        for (child, changes) in split_changes(changes) {
                            let value = values.find(|(index, _)| *index == child);
                            nodes.extend(value.map(|(_, node)| (node, changes)));
                        }
                        level.push((hashes, changes));
                    }
                }
            }
            levels.push(level);
        }
        let has_empty_leaf = new_hashes.contains(&get_empty_hash(0));
        let hash = levels.into_iter().rfold(new_hashes, hash_level)[0];
        if has_empty_leaf {
            self.remove_empty_nodes(changes, hash);
        }
        hash
    }

    fn expand_if_empty(&mut self, level: usize) {
        match (&self, level) {
            (Self::Empty, 1) => *self = Self::Leaves(Children::create_empty(0)),
            (Self::Empty, _) => *self = Self::Branches(Children::create_empty(level - 1)),
            _ => {}
        }
    }

    /// Frees the empty subtrees on the paths of `changes`. This node has `hash`.
    fn remove_empty_nodes(&mut self, changes: Changes, hash: Hash) {
        if hash == get_empty_hash(changes.0.level) {
            *self = Self::Empty;
        } else if let Self::Branches(children) = self {
            let Children { values, hashes } = Arc::make_mut(children);
            for (child, changes) in split_changes(changes) {
                values[child].remove_empty_nodes(changes, hashes.children[child]);
            }
        }
    }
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
        (index < self.root.leaf_count).then(|| self.find_leaf(index, |_, _| ()).ok())?
    }

    /// Returns [`Self::get_leaf`] of each of `indices`, with that index, in less time.
    ///
    /// A read of a large tree is a chain of cache misses. These descend one level at a time, so the
    /// processor overlaps the misses of different chains.
    pub fn gather_leaves(
        &self,
        indices: impl Iterator<Item = u64>,
    ) -> Vec<(u64, Option<&A::Leaf>)> {
        let mut cursors: Vec<_> = indices.map(|index| (index, &self.node)).collect();
        let mut span = Span::for_root(self.root.leaf_count);
        while span.level > 1 {
            for (index, node) in &mut cursors {
                if let Node::Branches(children) = node {
                    *node = &children.values[span.find_child(*index)];
                }
            }
            span.level -= 1;
        }
        Vec::from_iter(cursors.into_iter().map(|(index, node)| match node {
            Node::Leaves(children) if index < span.end => {
                (index, Some(children.values.get_leaf(span.find_child(index))))
            }
            _ => (index, None),
        }))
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
        _ = self.find_leaf(span.start, |ancestor, hashes| {
            if ancestor.level == span.level {
                child_hashes = hashes.children;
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
        let mut add_siblings =
            |span, hashes: &ChildHashes| hashes.append_siblings(span, leaf_index, &mut siblings);
        if let Err(mut span) = self.find_leaf(leaf_index, &mut add_siblings) {
            while span.level > 0 {
                add_siblings(span, &ChildHashes::create_empty(span.level - 1));
                span = span.get_child(span.find_child(leaf_index));
            }
        }
        siblings.reverse();
        Some(MerklePath { leaf_index, siblings })
    }

    /// Replaces `leaves`, which ascend by index, and hashes each affected node once. New leaves must
    /// follow the last one without a gap.
    pub fn set_leaves(&mut self, leaves: impl IntoIterator<Item = (u64, LeafUpdate<A::Value>)>) {
        self.set_leaves_with_pool(leaves, &mut NodePool::default());
    }

    /// Performs [`Self::set_leaves`], and copies shared nodes of level 1 through `pool`.
    pub fn set_leaves_with_pool(
        &mut self,
        leaves: impl IntoIterator<Item = (u64, LeafUpdate<A::Value>)>,
        pool: &mut NodePool<Children<A>>,
    ) {
        let (indices, updates): (Vec<_>, Vec<_>) = leaves.into_iter().unzip();
        let Some(last_index) = indices.last() else { return };
        let span = Span::for_root(self.root.leaf_count.max(last_index + 1));
        if self.root.leaf_count > 0 {
            for level in Span::for_root(self.root.leaf_count).level..span.level {
                let mut children = Children::<[_; FANOUT]>::create_empty(level);
                let Children { values, hashes } = Arc::make_mut(&mut children);
                (values[0], hashes.children[0]) = (std::mem::take(&mut self.node), self.root.hash);
                self.node = Node::Branches(children);
            }
        }
        let hash = self.node.set_leaves((span, &indices), updates.into_iter(), pool);
        self.root = MerkleRoot { leaf_count: span.end, hash };
    }

    /// Visits the nodes above the leaf at `index`, from the root. Returns the leaf, or the span of
    /// the empty node that contains it.
    #[inline]
    fn find_leaf(
        &self,
        index: u64,
        mut visit_node: impl FnMut(Span, &ChildHashes),
    ) -> Result<&A::Leaf, Span> {
        let (mut node, mut span) = (&self.node, Span::for_root(self.root.leaf_count));
        loop {
            let child = span.find_child(index);
            match node {
                Node::Empty => return Err(span),
                Node::Leaves(children) => {
                    visit_node(span, &children.hashes);
                    return Ok(children.values.get_leaf(child));
                }
                Node::Branches(children) => {
                    visit_node(span, &children.hashes);
                    (node, span) = (&children.values[child], span.get_child(child));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
