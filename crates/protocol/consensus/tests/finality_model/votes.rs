//! The votes of the bounded model as a bit set. A certificate is represented by its vote.

use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

use dervanta_types::{BlockId, View, VoteKind};

pub const MAX_VIEW_COUNT: u32 = 3;
pub const BLOCKS: [BlockId; 2] = [BlockId([0xaa; 32]), BlockId([0xbb; 32])];

/// The order of the bits within one view.
const KINDS: [VoteKind; 5] = [
    VoteKind::Prepare(BLOCKS[0]),
    VoteKind::Commit(BLOCKS[0]),
    VoteKind::Prepare(BLOCKS[1]),
    VoteKind::Commit(BLOCKS[1]),
    VoteKind::Skip,
];

pub type Vote = (View, VoteKind);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct VoteSet(u16);

impl VoteSet {
    pub const EMPTY: Self = Self(0);
    pub const PREPARES: Self = Self::repeat_for_each_view(0b00101);
    /// The prepare votes of view 0, which may precede the notarization.
    pub const EARLY_PREPARES: Self = Self(0b00101);
    pub const COMMITS: Self = Self::repeat_for_each_view(0b01010);
    const SKIPS: Self = Self::repeat_for_each_view(0b10000);
    const FIRST_BLOCK: Self = Self::repeat_for_each_view(0b00011);

    const fn repeat_for_each_view(kind_bits: u16) -> Self {
        Self(kind_bits | kind_bits << KINDS.len() | kind_bits << (2 * KINDS.len()))
    }

    /// Returns every vote in the views below `view_count`.
    pub fn from_view_count(view_count: u32) -> Self {
        Self((1 << (view_count.min(MAX_VIEW_COUNT) as usize * KINDS.len())) - 1)
    }

    /// Returns every vote in `view`.
    pub fn from_view(view: View) -> Self {
        Self::from_view_count(view.0 + 1) - Self::from_view_count(view.0)
    }

    pub fn is_empty(self) -> bool {
        self == Self::EMPTY
    }

    pub fn is_subset(self, other: Self) -> bool {
        (self - other).is_empty()
    }

    pub fn names_both_blocks(self) -> bool {
        let names_first_block = |set: Self| !(set & Self::FIRST_BLOCK).is_empty();
        names_first_block(self) && names_first_block(self.swap_blocks())
    }

    pub fn swap_blocks(self) -> Self {
        let first_block = Self::FIRST_BLOCK.0;
        Self((self.0 & first_block) << 2 | (self.0 >> 2) & first_block) | (self & Self::SKIPS)
    }

    /// Returns the votes in ascending order of view.
    pub fn iter_votes(self) -> impl Iterator<Item = Vote> {
        (0..u16::BITS as usize)
            .filter(move |bit| self.0 >> bit & 1 == 1)
            .map(|bit| (View((bit / KINDS.len()) as u32), KINDS[bit % KINDS.len()]))
    }

    /// Returns every subset, each one after its own subsets.
    pub fn iter_subsets(self) -> impl Iterator<Item = Self> {
        std::iter::successors(Some(Self::EMPTY), move |subset| {
            (*subset != self).then(|| Self(subset.0.wrapping_sub(self.0) & self.0))
        })
    }
}

impl From<Vote> for VoteSet {
    /// The result is empty for a view beyond the model's bound.
    fn from((view, kind): Vote) -> Self {
        let kind_index = KINDS.iter().position(|&other| other == kind).expect("block is in BLOCKS");
        Self::repeat_for_each_view(1 << kind_index) & Self::from_view(view)
    }
}

impl FromIterator<Vote> for VoteSet {
    fn from_iter<I: IntoIterator<Item = Vote>>(votes: I) -> Self {
        votes.into_iter().map(Self::from).fold(Self::EMPTY, Self::bitor)
    }
}

impl BitOr for VoteSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl BitAnd for VoteSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl Sub for VoteSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for VoteSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let get_name = |block_id| if block_id == BLOCKS[0] { 'A' } else { 'B' };
        let names = self.iter_votes().map(|(view, kind)| match kind {
            VoteKind::Prepare(block_id) => format!("prepare({view}, {})", get_name(block_id)),
            VoteKind::Commit(block_id) => format!("commit({view}, {})", get_name(block_id)),
            VoteKind::Skip => format!("skip({view})"),
        });
        write!(formatter, "[{}]", names.collect::<Vec<_>>().join(", "))
    }
}
