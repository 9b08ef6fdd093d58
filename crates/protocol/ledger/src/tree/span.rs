//! The positions of nodes in a tree.

/// Number of children of a node.
pub(crate) const FANOUT: usize = 16;
/// Number of levels of the binary tree within a node.
const LEVEL_BIT_COUNT: usize = FANOUT.ilog2() as usize;
/// The greatest level of a root. Leaves have level 0.
pub(super) const MAX_LEVEL: usize = 12;
/// Maximum number of leaves in a tree.
pub(crate) const MAX_LEAF_COUNT: u64 = count_leaves(MAX_LEVEL);

/// Returns the number of leaves under a full node of `level`.
pub(super) const fn count_leaves(level: usize) -> u64 {
    1 << (LEVEL_BIT_COUNT * level)
}

/// The position of a node: its level, and the leaves `start..end` under it.
#[derive(Clone, Copy)]
pub(crate) struct Span {
    pub level: usize,
    pub start: u64,
    pub end: u64,
}

impl Span {
    #[inline]
    pub fn for_root(leaf_count: u64) -> Self {
        let level =
            (leaf_count.next_power_of_two().ilog2() as usize).div_ceil(LEVEL_BIT_COUNT).max(1);
        Self { level, start: 0, end: leaf_count }
    }

    #[inline]
    pub fn count_children(self) -> usize {
        self.find_child(self.end - 1) + 1
    }

    #[inline]
    pub fn get_child(self, child_index: usize) -> Self {
        let level = self.level - 1;
        let start = self.start + child_index as u64 * count_leaves(level);
        Self { level, start, end: self.end.min(start + count_leaves(level)) }
    }

    /// Returns the index of the child above the leaf at `leaf_index`.
    #[inline]
    pub(super) fn find_child(self, leaf_index: u64) -> usize {
        (leaf_index >> (LEVEL_BIT_COUNT * (self.level - 1))) as usize % FANOUT
    }
}

/// A node's position, and the ascending indices of the changed leaves under it.
pub(super) type Changes<'a> = (Span, &'a [u64]);

/// Returns the index and the changes of each child that has any, ascending.
pub(super) fn split_changes(
    (span, indices): Changes<'_>,
) -> impl Iterator<Item = (usize, Changes<'_>)> {
    let have_same_child =
        move |&left: &u64, &right: &u64| span.find_child(left) == span.find_child(right);
    indices.chunk_by(have_same_child).map(move |indices| {
        let child = span.find_child(indices[0]);
        (child, (span.get_child(child), indices))
    })
}
