//! The hashes within the nodes of a tree.

use std::sync::LazyLock;

use dervanta_crypto::Hash;
use dervanta_crypto::merkle::{hash_children, hash_leaf, hash_parents};

use super::span::{Changes, FANOUT, MAX_LEVEL, Span, split_changes};

/// A node also stores the hash of each group of this many children, so one change takes six hashes.
const GROUP_LENGTH: usize = 4;
/// The encoding of an empty leaf: an empty list.
pub(crate) const EMPTY_LEAF: &[u8] = &[0];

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

static EMPTY_LEAF_HASHES: LazyLock<ChildHashes> = LazyLock::new(|| ChildHashes::create_empty(0));

#[derive(Clone, Copy)]
pub(super) struct ChildHashes {
    pub(super) children: [Hash; FANOUT],
    groups: [Hash; FANOUT / GROUP_LENGTH],
}

impl ChildHashes {
    pub(super) fn create_empty(child_level: usize) -> Self {
        let children = [get_empty_hash(child_level); FANOUT];
        Self { children, groups: [combine_hashes(&children[..GROUP_LENGTH]); _] }
    }

    /// Returns whether this node of level 1 at `span` is full, and at least half of its leaves are empty.
    pub(super) fn is_sparse(&self, span: Span) -> bool {
        let empty_hash = get_empty_hash(0);
        let mut leaf_hashes = self.children.iter().filter(|&&hash| hash != empty_hash);
        leaf_hashes.nth(FANOUT / 2).is_none() && span.count_children() == FANOUT
    }

    fn iter_hashes_mut(&mut self) -> impl Iterator<Item = &mut Hash> {
        self.children.iter_mut().chain(&mut self.groups)
    }

    fn get_group(&self, span: Span, group_index: usize) -> &[Hash] {
        let start = group_index * GROUP_LENGTH;
        &self.children[start..span.count_children().min(start + GROUP_LENGTH)]
    }

    fn get_group_hashes(&self, span: Span) -> &[Hash] {
        &self.groups[..span.count_children().div_ceil(GROUP_LENGTH)]
    }

    /// Appends the siblings of `leaf_index` within the node at `span`, from the top down.
    pub(super) fn append_siblings(&self, span: Span, leaf_index: u64, siblings: &mut Vec<Hash>) {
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

/// The [`ChildHashes`] of a node of level 1, without those of empty leaves and groups.
pub(super) struct SparseHashes {
    /// Bit `i` is set if `hashes` has entry `i` of [`ChildHashes::iter_hashes_mut`].
    mask: u32,
    hashes: Box<[Hash]>,
}

impl SparseHashes {
    pub(super) fn new(mut full_hashes: ChildHashes) -> Self {
        let (mut empty_hashes, mut mask, mut hashes) = (*EMPTY_LEAF_HASHES, 0, Vec::new());
        let pairs = full_hashes.iter_hashes_mut().zip(empty_hashes.iter_hashes_mut());
        for (index, (hash, _)) in pairs.enumerate().filter(|(_, (hash, empty))| hash != empty) {
            mask |= 1 << index;
            hashes.push(*hash);
        }
        Self { mask, hashes: hashes[..].into() }
    }

    pub(super) fn expand_hashes(&self) -> ChildHashes {
        let mut full_hashes = *EMPTY_LEAF_HASHES;
        let targets = full_hashes.iter_hashes_mut().enumerate();
        let targets = targets.filter(|(index, _)| self.mask & (1 << index) != 0);
        targets.zip(&self.hashes).for_each(|((_, target), hash)| *target = *hash);
        full_hashes
    }
}

/// Stores `child_hashes` for the changed children of `nodes`, and returns the new hash of each node.
pub(super) fn hash_level(
    child_hashes: Vec<Hash>,
    mut nodes: Vec<(&mut ChildHashes, Changes)>,
) -> Vec<Hash> {
    let (mut child_hashes, mut groups) =
        (child_hashes.iter().copied(), Vec::with_capacity(child_hashes.len()));
    for (node_index, (hashes, changes)) in nodes.iter_mut().enumerate() {
        for ((child, _), hash) in split_changes(*changes).zip(&mut child_hashes) {
            hashes.children[child] = hash;
            groups.push((node_index, child / GROUP_LENGTH));
        }
    }
    groups.dedup();
    let group_hashes = combine_groups(groups.iter().map(|&(node_index, group_index)| {
        let (hashes, (span, _)) = &nodes[node_index];
        hashes.get_group(*span, group_index)
    }));
    for ((node_index, group_index), hash) in groups.into_iter().zip(group_hashes) {
        nodes[node_index].0.groups[group_index] = hash;
    }
    combine_groups(nodes.iter().map(|(hashes, (span, _))| hashes.get_group_hashes(*span)))
}

/// Returns [`combine_hashes`] of each of `groups`. Only the last group of a level of the tree can have
/// fewer than [`GROUP_LENGTH`] hashes.
fn combine_groups<'a>(groups: impl ExactSizeIterator<Item = &'a [Hash]>) -> Vec<Hash> {
    let mut hashes = Vec::with_capacity(groups.len() * GROUP_LENGTH);
    for group in groups {
        // A copy of a constant length needs no call.
        match <&[Hash; GROUP_LENGTH]>::try_from(group) {
            Ok(full_group) => hashes.extend_from_slice(full_group),
            Err(_) => hashes.extend_from_slice(group),
        }
    }
    hash_parents(&hash_parents(&hashes))
}
