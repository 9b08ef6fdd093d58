//! Decides whether a block is verified enough for a vote, and has the host verify what is missing.
//!
//! The data path verifies each batch once, for the node's shard at that time. A vote needs more after
//! the shards have changed, after a restart, and from view 2 on.

use std::time::Duration;

use dervanta_lanes::{BatchVerdict, FraudProof, LaneRequest};
use dervanta_types::{BlockId, SliceSet};

use super::Replica;
use super::ranking::Ranking;
use crate::lane_store::DueBatch;
use crate::{Action, Justification, SliceRequest};

/// A verification takes no further batch after this many entries, so that others get their turn.
const MAX_ENTRY_COUNT: usize = 8192;

impl Replica {
    /// Returns whether the node holds the block, and has verified what a prepare vote of the current
    /// view states.
    pub(super) fn is_block_ready(&mut self, block_id: &BlockId) -> bool {
        self.list_due_batches(block_id).is_some_and(|batches| batches.is_empty())
    }

    /// Returns whether a proof of fraud or equivocation rejects the block. None applies to one with a certificate.
    pub(super) fn is_block_fraudulent(&self, block_id: &BlockId) -> bool {
        self.round.includes_fraud(&self.lanes, block_id) && !self.is_block_certified(block_id)
    }

    /// Returns whether a certificate shows that the block is verified.
    pub(super) fn is_block_certified(&self, block_id: &BlockId) -> bool {
        let justification = self.get_height_safety().finality.find_justification(block_id);
        justification == Some(Justification::Repeated)
            || self.get_final_block_id() == Some(*block_id)
    }

    /// Returns what remains to verify of the block, or `None` if it is incomplete or invalid.
    fn list_due_batches(&mut self, block_id: &BlockId) -> Option<Vec<DueBatch>> {
        self.assemble_block(block_id)?;
        let context = &self.round.context;
        match context.validators.get_position(self.env.local_id) {
            _ if self.is_block_fraudulent(block_id) => None,
            Some(position) if !self.is_block_certified(block_id) => {
                let slices = context.shards.get_required_slices(position, self.get_view());
                let block = self.round.blocks[block_id].block.as_ref()?;
                self.lanes.list_due_batches(&block.lane_batches, slices)
            }
            _ => Some(Vec::new()),
        }
    }

    /// Returns the latest arrival of a batch that a cautious proposer names without a verification.
    pub(super) fn get_trusted_time(&self) -> Duration {
        let delay = self.round.get_slots().map(|slots| slots.schedule.get_caution_delay());
        delay.map_or(Duration::ZERO, |delay| self.env.clock.get_time().saturating_sub(delay))
    }

    /// Returns the batches that a cautious public rank verifies ahead of its proposal.
    pub(super) fn list_cautious_batches(&self) -> Vec<DueBatch> {
        let is_proposing = self.round.get_slots().is_some_and(|slots| {
            slots.notarizations.is_empty()
                && slots.find_rank(self.env.local_id).is_some()
                && self.get_height_safety().proposed_view < Some(slots.view)
        });
        match is_proposing {
            true => self.lanes.list_cautious_batches(self.get_trusted_time()),
            false => Vec::new(),
        }
    }

    /// Starts the verification that a vote, a share or the local proposal waits for, in that order.
    pub(super) fn verify_slices(&mut self, ranking: &Ranking) {
        if self.is_verifying || self.is_decided() {
            return;
        }
        let block_ids = self.list_chosen_blocks().into_iter().chain(ranking.missing_ids.clone());
        let due_batches = block_ids
            .filter_map(|block_id| self.list_due_batches(&block_id))
            .find(|batches| !batches.is_empty());
        let (mut batches, mut slices, mut entry_count) = (Vec::new(), SliceSet::NONE, 0);
        for (batch, due_slices) in due_batches.unwrap_or_else(|| self.list_cautious_batches()) {
            if entry_count < MAX_ENTRY_COUNT {
                (slices, entry_count) =
                    (slices | due_slices, entry_count + batch.payload.count_entries());
                batches.push(batch);
            }
        }
        if !batches.is_empty() {
            self.is_verifying = true;
            let request = SliceRequest { height: self.round.height, batches, slices };
            self.env.actions.push(Action::VerifySlices(request));
        }
    }

    /// A valid batch stays valid at later heights, while a key change can make an invalid one valid.
    pub(super) fn handle_slice_verdicts(
        &mut self,
        request: &SliceRequest,
        verdicts: &[BatchVerdict],
    ) {
        self.is_verifying = false;
        for (batch, verdict) in request.batches.iter().zip(verdicts) {
            if verdict.is_ok() || request.height == self.round.height {
                self.lanes.record_verdict(&batch.header, request.slices, verdict.is_ok());
            }
            if let Err(entry_index) = *verdict {
                let (term, batch_id) = (batch.header.term, batch.header.compute_id());
                let proof = FraudProof { term, batch_id, entry_index };
                self.env.send_lane_request(LaneRequest::ReportFraud(proof));
            }
        }
    }

    /// Relays the fraud proofs of the known blocks, and ends a view that has notarized such a block.
    pub(super) fn reject_fraudulent_blocks(&mut self) {
        if !self.lanes.may_reject_segments() {
            return;
        }
        for pending in self.round.blocks.values() {
            if let Some(term) = self.lanes.caution.take_due_relay(&pending.header.lanes) {
                self.env.send_lane_request(LaneRequest::RelayFraudProof(term));
            }
        }
        let mut notarizations = self.round.get_slots().into_iter().flat_map(|s| &s.notarizations);
        if notarizations.any(|held| self.is_block_fraudulent(&held.block_id))
            && let Some(selection) = &mut self.round.selection
        {
            selection.slots.schedule.expire_timer(self.env.clock.get_time());
        }
    }
}
