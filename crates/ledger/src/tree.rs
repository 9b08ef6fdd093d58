//! A copy-on-write Merkle tree that holds its leaves' values.
//!
//! Its root and paths are those of [`MerkleTree`](dervanta_crypto::merkle::MerkleTree). A node
//! spans four levels of that binary tree, so it has 16 children. Clones share every node, and an
//! update copies only the paths that it changes. A subtree of empty leaves takes no memory.

use std::sync::{Arc, LazyLock};

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{MerklePath, MerkleRoot, hash_children, hash_leaf};

use crate::leaf_array::LeafArray;

/// Number of children of a node.
pub(crate) const FANOUT: usize = 16;
/// Number of levels of the binary tree within a node.
const LEVEL_BIT_COUNT: usize = FANOUT.ilog2() as usize;
/// A node also stores the hash of each group of this many children, so one change takes six hashes.
const GROUP_LENGTH: usize = 4;
/// The greatest level of a root. Leaves have level 0.
const MAX_LEVEL: usize = 12;
/// Maximum number of leaves in a tree.
pub(crate) const MAX_LEAF_COUNT: u64 = count_leaves(MAX_LEVEL);
/// The encoding of an empty leaf: an empty list.
pub(crate) const EMPTY_LEAF: &[u8] = &[0];

/// Returns the number of leaves under a full node of `level`.
const fn count_leaves(level: usize) -> u64 {
    1 << (LEVEL_BIT_COUNT * level)
}

/// Returns the hash of a full node of `level` whose leaves are all empty.
pub(crate) fn get_empty_hash(level: usize) -> Hash {
    static HASHES: LazyLock<Vec<Hash>> = LazyLock::new(|| {
        let hash_parent = |hash: &Hash| Some(combine_hashes(&[*hash; FANOUT]));
        std::iter::successors(Some(hash_leaf(EMPTY_LEAF)), hash_parent)
            .take(MAX_LEVEL + 1)
            .collect()
    });
    HASHES[level]
}

/// Returns the root of the binary tree over `hashes`, which is not empty.
pub(crate) fn combine_hashes(hashes: &[Hash]) -> Hash {
    if let [hash] = hashes {
        return *hash;
    }
    let (left, right) = hashes.split_at(hashes.len().next_power_of_two() / 2);
    hash_children(&combine_hashes(left), &combine_hashes(right))
}

/// The position of a node: its level, and the leaves `start..end` under it.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub level: usize,
    pub start: u64,
    pub end: u64,
}

impl Span {
    pub fn for_root(leaf_count: u64) -> Self {
        let level =
            (leaf_count.next_power_of_two().ilog2() as usize).div_ceil(LEVEL_BIT_COUNT).max(1);
        Self { level, start: 0, end: leaf_count }
    }

    pub fn count_children(self) -> usize {
        (self.end - self.start).div_ceil(count_leaves(self.level - 1)) as usize
    }

    pub fn get_child(self, child_index: usize) -> Self {
        let level = self.level - 1;
        let start = self.start + child_index as u64 * count_leaves(level);
        Self { level, start, end: self.end.min(start + count_leaves(level)) }
    }

    /// Returns the index of the child above the leaf at `leaf_index`.
    fn find_child(self, leaf_index: u64) -> usize {
        (leaf_index >> (LEVEL_BIT_COUNT * (self.level - 1))) as usize % FANOUT
    }
}

/// A new value for a leaf.
pub(crate) struct LeafUpdate<L> {
    pub value: L,
    pub hash: Hash,
}

#[derive(Clone)]
struct ChildHashes {
    children: [Hash; FANOUT],
    groups: [Hash; FANOUT / GROUP_LENGTH],
}

impl ChildHashes {
    fn create_empty(child_level: usize) -> Self {
        let children = [get_empty_hash(child_level); FANOUT];
        Self { children, groups: [combine_hashes(&children[..GROUP_LENGTH]); _] }
    }

    fn get_group(&self, span: Span, group_index: usize) -> &[Hash] {
        let start = group_index * GROUP_LENGTH;
        &self.children[start..span.count_children().min(start + GROUP_LENGTH)]
    }

    fn get_group_hashes(&self, span: Span) -> &[Hash] {
        &self.groups[..span.count_children().div_ceil(GROUP_LENGTH)]
    }

    /// Returns the hash of the node at `span`, after a change of the leaves at `indices`.
    fn update_groups(&mut self, span: Span, indices: &[u64]) -> Hash {
        let find_group = |index: &u64| span.find_child(*index) / GROUP_LENGTH;
        for indices in indices.chunk_by(|left, right| find_group(left) == find_group(right)) {
            let group_index = find_group(&indices[0]);
            self.groups[group_index] = combine_hashes(self.get_group(span, group_index));
        }
        combine_hashes(self.get_group_hashes(span))
    }

    /// Appends the siblings of `leaf_index` within the node at `span`, from the top down.
    fn append_siblings(&self, span: Span, leaf_index: u64, siblings: &mut Vec<Hash>) {
        let child = span.find_child(leaf_index);
        for (hashes, index) in [
            (self.get_group_hashes(span), child / GROUP_LENGTH),
            (self.get_group(span, child / GROUP_LENGTH), child % GROUP_LENGTH),
        ] {
            siblings.extend(hashes.chunks(2).nth((index / 2) ^ 1).map(combine_hashes));
            siblings.extend(hashes.get(index ^ 1));
        }
    }
}

#[derive(Clone)]
struct Children<T> {
    values: T,
    hashes: ChildHashes,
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
    /// Updates the leaves at `indices`, which are within `span`, and returns the node's new hash.
    fn update_leaves(
        &mut self,
        span: Span,
        indices: &[u64],
        update_leaf: &mut impl FnMut(u64, &A::Leaf) -> LeafUpdate<A::Value>,
    ) -> Hash {
        let hashes = match self {
            Self::Empty => {
                *self = match span.level {
                    1 => Self::Leaves(Children::create_empty(0)),
                    level => Self::Branches(Children::create_empty(level - 1)),
                };
                return self.update_leaves(span, indices, update_leaf);
            }
            Self::Leaves(children) => {
                let Children { values, hashes } = Arc::make_mut(children);
                for &index in indices {
                    let child = span.find_child(index);
                    let LeafUpdate { value, hash } = update_leaf(index, values.get_leaf(child));
                    values.set_leaf(child, value);
                    hashes.children[child] = hash;
                }
                hashes
            }
            Self::Branches(children) => {
                let Children { values, hashes } = Arc::make_mut(children);
                let have_same_child =
                    |&left: &u64, &right: &u64| span.find_child(left) == span.find_child(right);
                for indices in indices.chunk_by(have_same_child) {
                    let child = span.find_child(indices[0]);
                    hashes.children[child] =
                        values[child].update_leaves(span.get_child(child), indices, update_leaf);
                }
                hashes
            }
        };
        let hash = hashes.update_groups(span, indices);
        if hash == get_empty_hash(span.level) {
            *self = Self::Empty;
        }
        hash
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

    /// Replaces each leaf at the ascending `indices` with `update_leaf` of it, and hashes each
    /// affected node once. New leaves must follow the last one without a gap.
    pub fn update_leaves(
        &mut self,
        indices: &[u64],
        mut update_leaf: impl FnMut(u64, &A::Leaf) -> LeafUpdate<A::Value>,
    ) {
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
        let hash = self.node.update_leaves(span, indices, &mut update_leaf);
        self.root = MerkleRoot { leaf_count: span.end, hash };
    }

    /// Performs [`Self::update_leaves`] with known values.
    pub fn set_leaves(&mut self, leaves: impl IntoIterator<Item = (u64, LeafUpdate<A::Value>)>) {
        let (indices, updates): (Vec<_>, Vec<_>) = leaves.into_iter().unzip();
        let mut updates = updates.into_iter();
        self.update_leaves(&indices, |_, _| updates.next().expect("each index has an update"));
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
mod tests {
    use std::collections::BTreeMap;

    use dervanta_crypto::merkle::MerkleTree;
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The value 0 has the encoding of an empty leaf.
    fn set_values(tree: &mut Tree<[u8; FANOUT]>, values: impl IntoIterator<Item = (u64, u8)>) {
        let build_update = |value| LeafUpdate { value, hash: hash_leaf(&[value]) };
        tree.set_leaves(values.into_iter().map(|(index, value)| (index, build_update(value))));
    }

    fn assert_matches_plain_tree(tree: &Tree<[u8; FANOUT]>, values: &[u8]) {
        let expected = MerkleTree::from_leaves(values.iter().map(|&value| hash_leaf(&[value])));
        assert_eq!(tree.get_root(), expected.get_root());
        for index in 0..=values.len() {
            assert_eq!(tree.prove_leaf(index as u64), expected.prove_leaf(index));
            assert_eq!(tree.get_leaf(index as u64).unwrap_or(&0), values.get(index).unwrap_or(&0));
        }
        let is_present = |leaf: &(u64, &u8)| *leaf.1 != 0;
        assert!(tree.iter_leaves(0).filter(is_present).eq((0..).zip(values).filter(is_present)));
    }

    fn count_unshared_nodes(node: &Node<[u8; FANOUT]>) -> usize {
        match node {
            Node::Leaves(children) if Arc::strong_count(children) == 1 => 1,
            Node::Branches(children) if Arc::strong_count(children) == 1 => {
                1 + children.values.iter().map(count_unshared_nodes).sum::<usize>()
            }
            _ => 0,
        }
    }

    #[test]
    fn every_version_matches_a_plain_tree() {
        for seed in 0..8 {
            let mut rng = ChaCha8Rng::seed_from_u64(seed);
            let (mut tree, mut values, mut versions) = (Tree::default(), Vec::new(), Vec::new());
            for _ in 0..30 {
                let length = values.len() as u64;
                let start = rng.random_range(0..=length);
                let mut changes = BTreeMap::from([(rng.random_range(0..=length), rng.random())]);
                changes.extend((start..start + rng.random_range(0..70)).map(|index| (index, 0)));
                changes.extend((length..length + seed).map(|index| (index, 1)));
                for (&index, &value) in &changes {
                    values.resize(values.len().max(index as usize + 1), 0);
                    values[index as usize] = value;
                }
                set_values(&mut tree, changes);
                versions.push((tree.clone(), values.clone()));
            }
            versions.iter().for_each(|(tree, values)| assert_matches_plain_tree(tree, values));
        }
    }

    #[test]
    fn creates_any_number_of_empty_leaves() {
        for leaf_count in 0..300 {
            let tree = Tree::with_empty_leaves(leaf_count as u64);
            assert_matches_plain_tree(&tree, &vec![0; leaf_count]);
        }
    }

    #[test]
    fn copies_one_path_for_an_update_and_frees_empty_subtrees() {
        let mut tree = Tree::default();
        set_values(&mut tree, (0..count_leaves(4)).map(|index| (index, 1)));
        let original = tree.clone();
        set_values(&mut tree, [(77, 2)]);
        assert_eq!(count_unshared_nodes(&tree.node), 4);

        drop(original);
        set_values(&mut tree, (1..count_leaves(4)).map(|index| (index, 0)));
        assert_eq!(count_unshared_nodes(&tree.node), 4);
    }
}
