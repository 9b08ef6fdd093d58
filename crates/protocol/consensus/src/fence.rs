//! When a node that has just started may vote.
//!
//! A node cannot tell whether its disk is current. It therefore signs a heartbeat with a fresh
//! nonce. If that is final at height `H`, no commit certificate for `H` existed before this start,
//! so the node has never voted above `H`.
//!
//! After a mass restart no heartbeat can become final. A node then falls back on its safety log,
//! unless the log is known to be incomplete, or the chain is known to be ahead. A peer's claim to be
//! ahead may be a lie, so it only delays the fallback, for as long as its proof may take.

use std::time::Duration;

use dervanta_overlay::Clock;
use dervanta_types::{Block, Height, ValidatorId, ValidatorOperation};

use crate::SafetyState;

/// The scheduled lanes normally start within this many heights, and need no standby term.
const LANE_START_HEIGHT_COUNT: u64 = 3;

pub(crate) struct Fence {
    nonce: [u8; 16],
    is_final: bool,
    is_falling_back: bool,
    /// The log's signed height as loaded at start.
    loaded_height: Height,
    /// Lowest and highest height of a vote or proposal since the start.
    voted_heights: Option<(Height, Height)>,
    last_progress_time: Duration,
    /// When a peer first claimed to be above the height in progress.
    claim_time: Option<Duration>,
}

impl Fence {
    pub fn new(nonce: [u8; 16], safety: &SafetyState, now: Duration) -> Self {
        Self {
            nonce,
            is_final: false,
            is_falling_back: false,
            loaded_height: safety.get_signed_height(),
            voted_heights: None,
            last_progress_time: now,
            claim_time: None,
        }
    }

    pub fn is_final(&self) -> bool {
        self.is_final
    }

    pub fn is_falling_back(&self) -> bool {
        self.is_falling_back
    }

    pub fn get_heartbeat(&self) -> ValidatorOperation {
        ValidatorOperation::Heartbeat { nonce: self.nonce }
    }

    /// Returns whether the node may sign votes and proposals at `height` now.
    pub fn poll_permission(
        &mut self,
        height: Height,
        safety: &SafetyState,
        clock: &mut Clock,
        stall_timeout: Duration,
        claim_timeout: Duration,
    ) -> bool {
        if !self.is_final {
            // Nothing can finalize a heartbeat before the first block.
            let is_stalled = self.is_falling_back
                || height == Height(1)
                || clock.has_reached(self.last_progress_time + stall_timeout);
            // A liar that reached one node after another would otherwise add up their waits.
            let last_claim_time = self.last_progress_time + claim_timeout;
            let claim_deadline =
                self.claim_time.map(|time| time.min(last_claim_time) + claim_timeout);
            // A proof for `height` itself must not stop the votes: a faulty peer may withhold its
            // block. A quorum that has voted at a later height will never vote at this one.
            self.is_falling_back = is_stalled
                && safety.get_proven_height() <= height
                && claim_deadline.is_none_or(|deadline| clock.has_reached(deadline));
        }
        (self.is_final || self.is_falling_back)
            && !safety.is_incomplete()
            && safety.covers_height(height)
    }

    pub fn record_signature(&mut self, height: Height) {
        self.voted_heights = Some((self.voted_heights.map_or(height, |range| range.0), height));
    }

    /// Records that `height` is final. A fallback ends if the chain got there without this node.
    pub fn record_progress(&mut self, height: Height, now: Duration) {
        (self.last_progress_time, self.claim_time) = (now, None);
        self.is_falling_back &= self.voted_heights.is_some_and(|range| range.1 == height);
    }

    /// Records a peer's unverified claim to be above `height`, the height in progress. A node whose
    /// fallback has seen a block become final is at the chain's tip, so it ignores the claim.
    pub fn record_claim(&mut self, height: Height, now: Duration) {
        if !(self.is_falling_back && self.voted_heights.is_some_and(|range| range.0 < height)) {
            self.claim_time.get_or_insert(now);
        }
    }

    /// Returns whether a block that holds the node's vote of `height` can replace the fence for
    /// standby terms. If the log is current, which the fallback assumes, that vote is of this run.
    pub fn is_vote_after_start(&self, height: Height) -> bool {
        let is_overdue =
            |(first, _): (Height, Height)| first.0 + LANE_START_HEIGHT_COUNT <= height.0;
        !self.is_final
            && self.is_falling_back
            && height > self.loaded_height
            && self.voted_heights.is_some_and(is_overdue)
    }

    /// Returns whether the node's own vote or proposal at `height` proves that its log is old.
    pub fn is_rollback_evidence(&self, height: Height) -> bool {
        !self.is_final
            && height > self.loaded_height
            && self.voted_heights.is_none_or(|range| height < range.0)
    }

    /// Looks for the node's own signatures in a final block.
    pub fn inspect_block(&mut self, block: &Block, local_id: ValidatorId) -> Finding {
        if self.is_final {
            return Finding::Nothing;
        }
        let header = &block.header;
        let mut is_rolled_back =
            header.proposer == local_id && self.is_rollback_evidence(header.height);
        let bodies = block.iter_validator_transactions().map(|transaction| transaction.body);
        for body in bodies.filter(|body| body.validator == local_id) {
            if body.operation == self.get_heartbeat() {
                self.is_final = true;
                return Finding::FenceIsFinal;
            }
            // The host signs the other operations, and the log has no record of them.
            is_rolled_back |= matches!(body.operation, ValidatorOperation::Heartbeat { .. })
                && body.signed_height > self.loaded_height;
        }
        if is_rolled_back { Finding::LogIsOld } else { Finding::Nothing }
    }
}

/// What a final block shows about the local node.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Finding {
    Nothing,
    FenceIsFinal,
    LogIsOld,
}
