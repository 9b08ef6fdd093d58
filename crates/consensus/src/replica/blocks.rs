//! Validates headers, fetches the blocks that the rules need, and hands final blocks to the host.

use std::sync::Arc;

use dervanta_types::{
    Block, BlockId, Certificate, FinalBlock, Header, Height, ValidatorId, VoteKind,
    is_within_block_limits,
};

use super::Replica;
use crate::fence::Finding;
use crate::{Action, Message, SafetyRecord};

impl Replica {
    /// Stores `header` if it is valid at the current height, and returns whether it is.
    pub(super) fn accept_header(&mut self, block_id: BlockId, header: &Arc<Header>) -> bool {
        let is_valid = self.round.headers.contains_key(&block_id) || self.is_header_valid(header);
        if is_valid {
            self.round.headers.insert(block_id, header.clone());
        }
        is_valid
    }

    fn is_header_valid(&self, header: &Header) -> bool {
        let (context, parent) = (&self.round.context, &self.round.context.parent);
        let is_parent_certificate = |certificate: &Certificate| {
            certificate.vote.height == parent.statement.height
                && certificate.vote.kind == VoteKind::Commit(parent.statement.block_id)
                && context.parent_validators.verify_certificate(&self.env.chain_id, certificate)
        };
        header.height == self.round.height
            && header.parent_id == parent.statement.block_id
            && header.timestamp_ms >= self.round.get_min_timestamp_ms(&self.env)
            && context.validators.get_position(header.proposer).is_some()
            && self.round.selection.as_ref().is_some_and(|held| held.beacon == header.beacon)
            && header.parent_state_root == parent.statement.state_root
            && header.parent_state_signature.is_none_or(|signature| {
                let message = parent.statement.compute_message(&self.env.chain_id);
                self.round.state_signature == Some(signature)
                    || context.parent_group.keys.verify_signature(&message, &signature)
            })
            && header.parent_receipt_root == parent.receipt_root
            && is_within_block_limits(&header.batches, self.env.parameters.max_block_bytes)
            && match &header.parent_certificate {
                None => parent.statement.height == Height(0),
                Some(held) => {
                    parent.certificate.as_ref() == Some(held) || is_parent_certificate(held)
                }
            }
    }

    /// Returns whether the block's header and whole body are valid, and its time has come.
    pub(super) fn is_block_ready(&mut self, block_id: &BlockId) -> bool {
        let Some(header) = self.round.headers.get(block_id) else { return false };
        let (clock, timing) = (&mut self.env.clock, &self.env.timing);
        let wait = clock.get_time_until(header.timestamp_ms).saturating_sub(timing.clock_tolerance);
        self.round.bodies.is_body_valid(header) && clock.has_reached(clock.get_time() + wait)
    }

    fn get_final_block_id(&self) -> Option<BlockId> {
        match self.get_height_safety().commit_certificate.as_ref()?.vote.kind {
            VoteKind::Commit(block_id) => Some(block_id),
            VoteKind::Prepare(_) | VoteKind::Skip => None,
        }
    }

    /// Returns the blocks that a notarization or certificate makes worth fetching.
    fn list_chosen_blocks(&self) -> Vec<BlockId> {
        if let Some(block_id) = self.get_final_block_id() {
            return vec![block_id];
        }
        let notarizations = self.round.get_slots().into_iter().flat_map(|s| &s.notarizations);
        let repeated_id = self.get_height_safety().finality.get_block_to_repeat();
        notarizations.map(|notarization| notarization.block_id).chain(repeated_id).collect()
    }

    pub(super) fn fetch_blocks(&mut self, eligible_rank: Option<usize>) {
        let is_executing = self.round.final_block.is_some();
        let height = self.round.height;
        self.catch_up
            .request_blocks(&mut self.env, if is_executing { height.get_next() } else { height });
        if is_executing {
            return;
        }
        let chosen_ids = self.list_chosen_blocks();
        let live_rank = self.find_live_rank();
        let (env, round) = (&mut self.env, &mut self.round);
        let Some(selection) = &round.selection else { return };
        if let Some(rank) = live_rank {
            round.bodies.push_tree.set_root(env, height, selection.slots.ranks[rank].proposer);
        }
        round.header_retries.retain(|block_id, _| chosen_ids.contains(block_id));
        for block_id in &chosen_ids {
            if let Some(header) = round.headers.get(block_id) {
                round.bodies.fetch_batches(env, &header.batches);
                continue;
            }
            let retry = round.header_retries.entry(*block_id).or_default();
            if retry.poll_attempt(&mut env.clock, env.timing.network_delay).is_some() {
                let peers = env.sample_neighbours(2, &[]);
                env.send_message(&peers, Message::HeaderRequest(*block_id));
            }
        }
        if !chosen_ids.is_empty() {
            return;
        }
        // A worse rank's body is fetched only in its turn, so proposing early costs others nothing.
        let slots = &selection.slots;
        for (rank, slot) in slots.ranks.iter().enumerate().take(eligible_rank.unwrap_or(usize::MAX))
        {
            if Some(rank) == live_rank
                || (slot.get_proposal().is_some()
                    && env.clock.has_reached(slots.get_turn_time(rank)))
            {
                round.bodies.fetch_batches(env, slot.get_batches());
            }
        }
    }

    pub(super) fn handle_header(&mut self, peer: ValidatorId, header: Arc<Header>) {
        let block_id = header.compute_id();
        if self.list_chosen_blocks().contains(&block_id) && !self.accept_header(block_id, &header) {
            self.env.ban_peer(peer, "invalid header");
        }
    }

    /// Executes the decided block once its body is present. A quorum has verified it.
    pub(super) fn execute_final_block(&mut self) {
        if self.round.final_block.is_none()
            && let Some(block_id) = self.get_final_block_id()
            && let Some(header) = self.round.headers.get(&block_id)
            && let Some(block) = self.round.bodies.assemble_block(header)
        {
            self.start_execution(block);
        }
    }

    /// Executes a block of the current height that a peer sent, if its certificate is valid.
    pub(super) fn apply_fetched_block(&mut self) {
        let Some((peer, fetched)) = self.catch_up.take_block(self.round.height) else { return };
        if self.round.final_block.is_some() {
            return;
        }
        let FinalBlock { block, certificate } = fetched;
        if certificate.vote.height != self.round.height
            || certificate.vote.kind != VoteKind::Commit(block.header.compute_id())
            || !block.is_body_consistent()
            || !self.round.context.validators.verify_certificate(&self.env.chain_id, &certificate)
        {
            return self.env.ban_peer(peer, "invalid final block");
        }
        if !self.is_decided() {
            self.accept_certificate(certificate);
        }
        assert_eq!(
            self.get_final_block_id(),
            Some(block.header.compute_id()),
            "height {} has two commit certificates: more than a third of validators are faulty",
            self.round.height,
        );
        self.env.record_delivery(peer);
        self.round.is_final_block_fetched = true;
        self.start_execution(block);
    }

    fn start_execution(&mut self, block: Block) {
        match self.fence.inspect_block(&block, self.env.local_id) {
            Finding::FenceIsFinal => self.persist_record(SafetyRecord::MarkedComplete),
            Finding::LogIsOld => self.mark_log_incomplete(),
            Finding::Nothing => {}
        }
        let certificate = self.get_height_safety().commit_certificate.clone();
        let certificate = certificate.expect("only a decided block is executed");
        self.round.final_block = Some(block.clone());
        self.env.actions.push(Action::Execute(FinalBlock { block, certificate }));
    }
}
