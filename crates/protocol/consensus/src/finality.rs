//! The voting rules of one height: single-shot Simplex.
//!
//! Two quorums share a correct validator. No correct validator prepares twice in a view, or both
//! commits and skips in it. So a commit certificate in view `v` rules out a skip certificate and any
//! other prepare certificate in `v`, and every justified proposal after `v` repeats its block.
//!
//! Rule numbers refer to the finality section of `docs/spec/protocol.md`.

use std::collections::{BTreeMap, BTreeSet};

use dervanta_types::{BlockId, View, VoteKind};

/// The reason that a block may be proposed and prepared in the current view.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Justification {
    /// Every earlier view has a skip certificate.
    Fresh,
    /// The block has a prepare certificate, and every view since has a skip certificate.
    Repeated,
}

/// The certificates that one validator holds for a height, and the votes that it has cast.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub struct Finality {
    view: View,
    skip_floor: View,
    skipped_views: BTreeSet<View>,
    prepared_blocks: BTreeMap<View, BlockId>,
    /// Votes in the current and the previous view. No rule casts one in an earlier view.
    own_votes: BTreeSet<(View, VoteKind)>,
}

impl Finality {
    /// Returns the current view: one above the highest view with a certificate (rule 5).
    pub fn get_view(&self) -> View {
        self.view
    }

    /// Returns the lowest view from which every view below the current one has a skip certificate.
    pub fn get_skip_floor(&self) -> View {
        self.skip_floor
    }

    /// Returns whether `view` has a skip certificate.
    pub fn is_skipped(&self, view: View) -> bool {
        self.skipped_views.contains(&view)
    }

    /// Returns the block of the prepare certificate of `view`.
    pub fn get_prepared_block(&self, view: View) -> Option<BlockId> {
        self.prepared_blocks.get(&view).copied()
    }

    /// Returns the block that a proposer repeats when a fresh block is not justified.
    pub fn get_block_to_repeat(&self) -> Option<BlockId> {
        self.get_prepared_block(self.skip_floor.get_previous()?)
    }

    /// Returns the validator's votes in the current and the previous view.
    pub fn iter_own_votes(&self) -> impl Iterator<Item = (View, VoteKind)> {
        self.own_votes.iter().copied()
    }

    /// Records a skip certificate, or the prepare certificate of a notarized block. A commit
    /// certificate ends the height, so it changes nothing here.
    pub fn record_certificate(&mut self, view: View, kind: VoteKind) {
        match kind {
            VoteKind::Prepare(block_id) => _ = self.prepared_blocks.insert(view, block_id),
            VoteKind::Skip => _ = self.skipped_views.insert(view),
            VoteKind::Commit(_) => return,
        }
        if view >= self.view {
            if view > self.view || kind != VoteKind::Skip {
                self.skip_floor = view.get_next();
            }
            self.view = view.get_next();
            self.own_votes.retain(|&(vote_view, _)| vote_view >= view);
        }
        while let Some(below) = self.skip_floor.get_previous().filter(|&v| self.is_skipped(v)) {
            self.skip_floor = below;
        }
    }

    /// Records a vote that one of the `decide_*` methods returned.
    pub fn record_own_vote(&mut self, view: View, kind: VoteKind) {
        self.own_votes.insert((view, kind));
    }

    /// Rule 1: returns why `block_id` is justified in the current view, if it is.
    pub fn find_justification(&self, block_id: &BlockId) -> Option<Justification> {
        let lowest_view = self.skip_floor.get_previous().unwrap_or_default();
        if self.prepared_blocks.range(lowest_view..).any(|(_, prepared)| prepared == block_id) {
            Some(Justification::Repeated)
        } else {
            (self.skip_floor == View(0)).then_some(Justification::Fresh)
        }
    }

    /// Rule 2: returns the prepare vote for `block_id`, whose body the caller has verified. The
    /// block is notarized in the current view, or it is rank 0's in view 0.
    pub fn decide_prepare(&self, block_id: BlockId) -> Option<(View, VoteKind)> {
        let has_prepared = self.has_voted(self.view, |kind| matches!(kind, VoteKind::Prepare(_)));
        let is_justified = self.find_justification(&block_id).is_some();
        (is_justified && !has_prepared).then_some((self.view, VoteKind::Prepare(block_id)))
    }

    /// Rule 3: returns the commit vote for the prepare certificate that ended the previous view.
    pub fn decide_commit(&self) -> Option<(View, VoteKind)> {
        let view = self.view.get_previous()?;
        let block_id = self.get_prepared_block(view)?;
        (!self.has_committed_or_skipped(view)).then_some((view, VoteKind::Commit(block_id)))
    }

    /// Rule 4: returns the skip vote for the current view, whose timer has expired.
    pub fn decide_skip(&self) -> Option<(View, VoteKind)> {
        (!self.has_committed_or_skipped(self.view)).then_some((self.view, VoteKind::Skip))
    }

    /// Rule 7: returns the late vote for a commit certificate of `view`. Only for the current and
    /// the previous view does the validator know that it has not voted skip.
    pub fn decide_late_commit(&self, view: View, block_id: BlockId) -> Option<(View, VoteKind)> {
        let is_recorded = [view, view.get_next()].contains(&self.view);
        (is_recorded && !self.has_committed_or_skipped(view))
            .then_some((view, VoteKind::Commit(block_id)))
    }

    fn has_committed_or_skipped(&self, view: View) -> bool {
        self.has_voted(view, |kind| matches!(kind, VoteKind::Commit(_) | VoteKind::Skip))
    }

    fn has_voted(&self, view: View, is_match: impl Fn(VoteKind) -> bool) -> bool {
        self.iter_own_votes().any(|(vote_view, kind)| vote_view == view && is_match(kind))
    }
}
