//! Binary Merkle trees with incremental updates.
//!
//! A leaf hash is `SHA-256(0x00 || data)` and an inner node is `SHA-256(0x01 || left || right)`.
//! The last node of a level with an odd length moves up unchanged.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::hash::hash_messages;
use crate::{Hash, hash_bytes};

/// Number of leaves that are sorted by length together. They stay in the processor's cache.
const BATCH_LENGTH: usize = 512;
/// Number of messages that are hashed in one call. Their digests fit the allocator's thread cache.
const CALL_LENGTH: usize = 32;

/// Returns the hash of a leaf that holds `data`.
pub fn hash_leaf(data: &[u8]) -> Hash {
    hash_bytes(&[&[0], data])
}

/// Returns [`hash_leaf`] of what `append_data` appends for each of `values`, in less time.
pub fn hash_leaves<T>(
    values: impl IntoIterator<Item = T>,
    mut append_data: impl FnMut(T, &mut Vec<u8>),
) -> Vec<Hash> {
    let mut values = values.into_iter().peekable();
    let mut hashes = Vec::with_capacity(values.size_hint().0);
    let mut ranges = Vec::with_capacity(hashes.capacity().min(BATCH_LENGTH));
    let mut bytes = Vec::with_capacity(ranges.capacity() * 512);
    while values.peek().is_some() {
        bytes.clear();
        ranges.clear();
        for value in values.by_ref().take(BATCH_LENGTH) {
            let start = bytes.len();
            bytes.push(0);
            append_data(value, &mut bytes);
            ranges.push((hashes.len(), start..bytes.len()));
            hashes.push(Hash::ZERO);
        }
        ranges.sort_unstable_by_key(|(_, range)| range.len());
        for ranges in ranges.chunks(CALL_LENGTH) {
            let mut messages = [&[][..]; CALL_LENGTH];
            for (message, (_, range)) in messages.iter_mut().zip(ranges) {
                *message = &bytes[range.clone()];
            }
            for ((index, _), hash) in ranges.iter().zip(hash_messages(&messages[..ranges.len()])) {
                hashes[*index] = hash;
            }
        }
    }
    hashes
}

#[inline]
fn encode_children([left, right]: &[Hash; 2], message: &mut [u8; 65]) {
    message[0] = 1;
    message[1..33].copy_from_slice(&left.0);
    message[33..].copy_from_slice(&right.0);
}

/// Returns the hash of the inner node above `left` and `right`.
pub fn hash_children(left: &Hash, right: &Hash) -> Hash {
    let mut message = [0; _];
    encode_children(&[*left, *right], &mut message);
    hash_bytes(&[&message])
}

/// Returns the level above `nodes`: [`hash_children`] of each pair, and then any unpaired node.
pub fn hash_parents(nodes: &[Hash]) -> Vec<Hash> {
    let (pairs, unpaired_node) = nodes.as_chunks();
    let (mut parents, mut messages) = (Vec::with_capacity(pairs.len() + 1), [[0; _]; CALL_LENGTH]);
    for pairs in pairs.chunks(CALL_LENGTH) {
        pairs.iter().zip(&mut messages).for_each(|(pair, message)| encode_children(pair, message));
        parents.extend(hash_messages(&messages[..pairs.len()]));
    }
    parents.extend(unpaired_node);
    parents
}

/// A commitment to a list of leaves. The count fixes the shape of the tree.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MerkleRoot {
    /// Number of leaves.
    pub leaf_count: u64,
    /// Hash of the top node, or [`Hash::ZERO`] for an empty tree.
    pub hash: Hash,
}

/// The position of a leaf and its sibling hashes, from the bottom up.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MerklePath {
    /// Index of the leaf.
    pub leaf_index: u64,
    /// One hash for each level at which the node has a sibling.
    pub siblings: Vec<Hash>,
}

impl MerklePath {
    /// Returns whether `leaf_hash` is at `leaf_index` under `root`.
    #[must_use]
    pub fn verify_leaf(&self, leaf_hash: Hash, root: &MerkleRoot) -> bool {
        if self.leaf_index >= root.leaf_count {
            return false;
        }
        let mut siblings = self.siblings.iter();
        let (mut node, mut index, mut width) = (leaf_hash, self.leaf_index, root.leaf_count);
        while width > 1 {
            if (index ^ 1) < width {
                let Some(sibling) = siblings.next() else { return false };
                node = match index % 2 {
                    0 => hash_children(&node, sibling),
                    _ => hash_children(sibling, &node),
                };
            }
            (index, width) = (index / 2, width.div_ceil(2));
        }
        siblings.next().is_none() && node == root.hash
    }
}

/// A tree that holds every node, so that leaves can be replaced, appended and proved.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct MerkleTree {
    /// Level 0 holds the leaf hashes, and the last level holds the root.
    levels: Vec<Vec<Hash>>,
}

impl MerkleTree {
    /// Builds the tree over `leaf_hashes`.
    pub fn from_leaves(leaf_hashes: impl IntoIterator<Item = Hash>) -> Self {
        let hash_level = |nodes: &Vec<Hash>| (nodes.len() > 1).then(|| hash_parents(nodes));
        let leaves = Some(Vec::from_iter(leaf_hashes)).filter(|leaves| !leaves.is_empty());
        Self { levels: std::iter::successors(leaves, hash_level).collect() }
    }

    fn get_leaves(&self) -> &[Hash] {
        self.levels.first().map_or(&[], Vec::as_slice)
    }

    /// Returns the commitment to the current leaves.
    pub fn get_root(&self) -> MerkleRoot {
        let top_node = self.levels.last().and_then(|level| level.first());
        MerkleRoot {
            leaf_count: self.get_leaves().len() as u64,
            hash: top_node.copied().unwrap_or(Hash::ZERO),
        }
    }

    /// Replaces or appends leaves, and hashes each affected inner node once.
    ///
    /// # Panics
    ///
    /// Panics unless the indices ascend and each is at most the leaf count at that point.
    pub fn update_leaves(&mut self, updates: impl IntoIterator<Item = (usize, Hash)>) {
        let mut dirty_indices: Vec<usize> = Vec::new();
        for (index, leaf_hash) in updates {
            assert!(dirty_indices.last() < Some(&index), "leaf index {index} does not ascend");
            self.set_node(0, index, leaf_hash);
            dirty_indices.push(index);
        }
        let mut level = 0;
        while self.levels.get(level).is_some_and(|nodes| nodes.len() > 1) {
            dirty_indices.iter_mut().for_each(|index| *index /= 2);
            dirty_indices.dedup();
            for &index in &dirty_indices {
                let left = &self.levels[level][2 * index];
                let right = self.levels[level].get(2 * index + 1);
                let parent = right.map_or(*left, |right| hash_children(left, right));
                self.set_node(level + 1, index, parent);
            }
            level += 1;
        }
    }

    /// Removes the leaves from `leaf_count`.
    pub fn truncate_leaves(&mut self, leaf_count: usize) {
        let Some(last_index) = leaf_count.checked_sub(1) else { return self.levels.clear() };
        let Some(&last_leaf) = self.get_leaves().get(last_index) else { return };
        self.levels.truncate(leaf_count.next_power_of_two().ilog2() as usize + 1);
        for (level, nodes) in self.levels.iter_mut().enumerate() {
            nodes.truncate((last_index >> level) + 1);
        }
        self.update_leaves([(last_index, last_leaf)]);
    }

    /// Returns the path of the leaf at `leaf_index`, or `None` if it is out of range.
    pub fn prove_leaf(&self, leaf_index: usize) -> Option<MerklePath> {
        self.get_leaves().get(leaf_index)?;
        let siblings = (self.levels.iter().enumerate())
            .filter_map(|(level, nodes)| nodes.get((leaf_index >> level) ^ 1).copied());
        Some(MerklePath { leaf_index: leaf_index as u64, siblings: siblings.collect() })
    }

    fn set_node(&mut self, level: usize, index: usize, node: Hash) {
        if level == self.levels.len() {
            self.levels.push(Vec::new());
        }
        let nodes = &mut self.levels[level];
        if index == nodes.len() {
            nodes.push(node);
        } else {
            nodes[index] = node;
        }
    }
}

/// The roots of the complete subtrees of a tree: all that it takes to append a leaf.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(u64, Vec<Hash>)", into = "(u64, Vec<Hash>)")]
pub struct MerkleFrontier {
    leaf_count: u64,
    /// One root for each set bit of `leaf_count`, the largest subtree first.
    subtree_roots: Vec<Hash>,
}

impl TryFrom<(u64, Vec<Hash>)> for MerkleFrontier {
    type Error = &'static str;

    fn try_from((leaf_count, subtree_roots): (u64, Vec<Hash>)) -> Result<Self, Self::Error> {
        if subtree_roots.len() != leaf_count.count_ones() as usize || leaf_count >= 1 << 62 {
            return Err("the number of subtree_roots does not match leaf_count");
        }
        Ok(Self { leaf_count, subtree_roots })
    }
}

impl From<MerkleFrontier> for (u64, Vec<Hash>) {
    fn from(frontier: MerkleFrontier) -> Self {
        (frontier.leaf_count, frontier.subtree_roots)
    }
}

impl MerkleFrontier {
    /// Returns the number of leaves.
    pub fn get_leaf_count(&self) -> u64 {
        self.leaf_count
    }

    /// Returns the root of the [`MerkleTree`] with the same leaves.
    pub fn get_root(&self) -> MerkleRoot {
        let roots = self.subtree_roots.iter().rev().copied();
        let hash = roots.reduce(|right, left| hash_children(&left, &right));
        MerkleRoot { leaf_count: self.leaf_count, hash: hash.unwrap_or(Hash::ZERO) }
    }

    /// Appends the leaf with `leaf_hash`.
    pub fn append_leaf(&mut self, leaf_hash: Hash) {
        let merge_count = self.leaf_count.trailing_ones();
        let root = self.merge_subtrees(merge_count, leaf_hash);
        self.subtree_roots.truncate(self.subtree_roots.len() - merge_count as usize);
        self.subtree_roots.push(root);
        self.leaf_count += 1;
    }

    /// Returns the path of `leaf_index` in the tree of the first `leaf_count` leaves.
    ///
    /// `load_leaf` returns the frontier before a leaf, and that leaf's hash. It is called at most
    /// once for each level, and never for an index below `leaf_index`, so older leaves can be pruned.
    pub fn prove_leaf(
        leaf_index: u64,
        leaf_count: u64,
        mut load_leaf: impl FnMut(u64) -> Option<(Self, Hash)>,
    ) -> Option<MerklePath> {
        if leaf_index >= leaf_count {
            return None;
        }
        let mut left_siblings = load_leaf(leaf_index)?.0.subtree_roots;
        let mut siblings = Vec::new();
        for level in 0..leaf_count.next_power_of_two().ilog2() {
            let first_index = ((leaf_index >> level) ^ 1) << level;
            if first_index < leaf_index {
                siblings.push(left_siblings.pop()?);
            } else if first_index < leaf_count {
                let last_index = leaf_count.min(first_index + (1 << level)) - 1;
                let (frontier, leaf_hash) = load_leaf(last_index)?;
                let merge_count = (last_index - first_index).count_ones();
                siblings.push(frontier.merge_subtrees(merge_count, leaf_hash));
            }
        }
        Some(MerklePath { leaf_index, siblings })
    }

    /// Returns the root over the `merge_count` smallest subtrees and the next leaf.
    fn merge_subtrees(&self, merge_count: u32, leaf_hash: Hash) -> Hash {
        let roots = self.subtree_roots.iter().rev().take(merge_count as usize);
        roots.fold(leaf_hash, |right, left| hash_children(left, &right))
    }
}
