//! Follows parent IDs from a certified block down to an offered anchor or to the pinned block.
//!
//! The headers come from ordinary block requests, so the search needs no message of its own.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_transfer::{FinalityVerdict, MAX_HEIGHT_COUNT};
use dervanta_types::{BlockId, Header, Height, StateStatement};

/// Bounds the number of headers that a false offer makes the node fetch.
const MAX_SEARCH_DISTANCE: u64 = 1 << 16;

#[derive(Default)]
pub(crate) struct AncestorSearch {
    /// The IDs of certified blocks, and of their ancestors.
    proven_ids: BTreeMap<Height, BlockId>,
    /// The heights of the unproven anchors in the current survey.
    anchor_heights: BTreeSet<Height>,
    /// Those of the survey before it, so that the search continues until the answers arrive.
    previous_anchor_heights: BTreeSet<Height>,
    /// The height of the unproven pinned block. The operator selects it, so it has no maximum distance.
    pinned_height: Option<Height>,
}

impl AncestorSearch {
    pub fn start_survey(&mut self) {
        self.previous_anchor_heights = std::mem::take(&mut self.anchor_heights);
    }

    pub fn add_anchor_height(&mut self, height: Height) {
        self.anchor_heights.insert(height);
    }

    /// Sets or clears the pinned `height`, and returns its proven ID.
    pub fn search_pinned_block(&mut self, height: Option<Height>) -> Option<BlockId> {
        self.pinned_height = height;
        self.proven_ids.get(&height?).copied()
    }

    /// The caller has verified a bonded group's signature on `statement`.
    pub fn add_certified_block(&mut self, statement: &StateStatement) {
        self.proven_ids.insert(statement.height, statement.block_id);
    }

    pub fn is_block_proven(&self, block_id: BlockId) -> bool {
        self.proven_ids.values().any(|&id| id == block_id)
    }

    /// Compares `header` with the proven ID of its height, and records the parent of a true one.
    pub fn link_header(&mut self, header: &Header) -> FinalityVerdict {
        match self.proven_ids.get(&header.height) {
            None => FinalityVerdict::Unverifiable,
            Some(&block_id) if block_id != header.compute_id() => FinalityVerdict::Invalid,
            Some(_) => {
                let parent = header.height.get_previous().map(|height| (height, header.parent_id));
                self.proven_ids.extend(parent);
                FinalityVerdict::Proven
            }
        }
    }

    /// Returns the heights of the next headers towards each unproven block above `tip_height`.
    pub fn list_missing_heights(&self, tip_height: Height) -> Vec<Height> {
        (self.anchor_heights.union(&self.previous_anchor_heights))
            .map(|&height| (height, MAX_SEARCH_DISTANCE))
            .chain(self.pinned_height.map(|height| (height, u64::MAX)))
            .filter(|&(height, _)| height > tip_height)
            .filter_map(|(height, max_distance)| {
                let (proven_height, _) = self.proven_ids.range(height..).next()?;
                (proven_height.0 - height.0 <= max_distance).then_some(height.0..proven_height.0)
            })
            .flat_map(|parent_heights| parent_heights.rev().take(MAX_HEIGHT_COUNT))
            .map(|parent_height| Height(parent_height).get_next())
            .collect()
    }
}
