//! Validates headers, fetches the blocks that the rules need, and hands final blocks to the host.

use std::sync::Arc;

use dervanta_lanes::LaneRequest;
use dervanta_overlay::BanCause;
use dervanta_types::{
    Block, BlockId, FinalBlock, Header, Height, MAX_LANE_BATCH_COUNT, ProtocolVersion,
    StateStatement, ValidatorId, VoteKind, is_within_block_limits,
};

use super::Replica;
use super::ranking::Ranking;
use super::round::PendingBlock;
use crate::fence::Finding;
use crate::{Action, GroupSignature, HeightContext, Justification, Message, SafetyRecord};

impl Replica {
    /// Stores `header` from `peer` if it is valid at the current height, and returns whether it is.
    pub(super) fn accept_header(
        &mut self,
        peer: ValidatorId,
        block_id: BlockId,
        header: &Arc<Header>,
    ) -> bool {
        let is_valid = self.round.blocks.contains_key(&block_id) || self.is_header_valid(header);
        if is_valid {
            let pending = PendingBlock::new(&self.env, header.clone(), Some(peer));
            self.round.blocks.entry(block_id).or_insert(pending);
            self.round.adopt_own_batch(&mut self.env);
        }
        is_valid
    }

    fn is_header_valid(&self, header: &Header) -> bool {
        let (context, parent) = (&self.round.context, &self.round.context.parent);
        header.height == self.round.height
            && header.parent_id == parent.statement.block_id
            && parent.time.permits_next_timestamp(
                &self.env.parameters,
                ProtocolVersion::from_number(header.version),
                header.timestamp_ms,
            )
            && context.validators.get_position(header.proposer).is_some()
            && self.round.selection.as_ref().is_some_and(|held| held.beacon == header.beacon)
            && header.parent_state_root == parent.statement.state_root
            && header.parent_receipt_root == parent.receipt_root
            && self.is_body_permitted(header)
            && (header.parent_certificate.is_some() || parent.statement.height == Height(0))
            && self.verify_header_signatures(header)
    }

    /// Verifies those of the header's signatures on its parent that the node has not verified yet.
    fn verify_header_signatures(&self, header: &Header) -> bool {
        let (round, chain_id) = (&self.round, &self.env.chain_id);
        let HeightContext { parent, parent_group, parent_validators, .. } = &round.context;
        let certificate =
            header.parent_certificate.as_ref().filter(|held| !round.has_parent_certificate(held));
        let signature = header.parent_state_signature;
        let signature =
            signature.filter(|&held| !round.has_state_signature(held)).map(|signature| {
                let message = parent.statement.compute_message(chain_id);
                GroupSignature { keys: &*parent_group.keys, message, signature }
            });
        let StateStatement { height, block_id, .. } = parent.statement;
        match (certificate, signature) {
            (Some(held), _) if !held.vote.commits_block(height, block_id) => false,
            (None, None) => true,
            (None, Some(held)) => held.keys.verify_signature(&held.message, &held.signature),
            (Some(held), signature) => {
                parent_validators.verify_certificate_with(chain_id, None, held, signature.as_ref())
            }
        }
    }

    fn is_body_permitted(&self, header: &Header) -> bool {
        let max_block_bytes = self.env.parameters.max_block_bytes;
        let batch_counts = header.lanes.iter().map(|segment| u64::from(segment.batch_count));
        let context = &self.round.context;
        let is_permitted_by_version = if header.version == context.version {
            header.batches.len() <= 1
        } else {
            // Only a prepare certificate from nodes of an earlier release can justify such a block.
            let min_version =
                ProtocolVersion::from_number(context.parent.version).get_min_proposed();
            (context.parent.version..min_version.get_number()).contains(&header.version)
                && (header.lanes.is_empty()
                    || ProtocolVersion::from_number(header.version).has_lanes())
        };
        let mut standby_producers =
            header.lanes.iter().filter_map(|segment| segment.term.get_standby_producer());
        is_permitted_by_version
            && is_within_block_limits(&header.batches, max_block_bytes)
            && context.lane_schedule.permits_segments(
                &context.parameters,
                header.height,
                &header.lanes,
            )
            && standby_producers.all(|producer| {
                ProtocolVersion::from_number(header.version).has_standby_lanes()
                    && context.validators.get_position(producer).is_some()
            })
            && batch_counts.sum::<u64>() <= MAX_LANE_BATCH_COUNT as u64
            && header.sum_body_bytes() <= u64::from(max_block_bytes)
    }

    /// Returns why a block with a known header may be signed in the current view. One of an older
    /// protocol version needs a prepare certificate.
    pub(super) fn find_justification(&self, block_id: &BlockId) -> Option<Justification> {
        let is_current = self.round.get_header(block_id)?.version == self.round.context.version;
        let justification = self.get_height_safety().finality.find_justification(block_id);
        justification.filter(|&reason| is_current || reason == Justification::Repeated)
    }

    /// Returns whether the block is justified, and the wall clock permits signing it.
    ///
    /// A quorum has already checked the timestamp of a repeated block. No other block can follow
    /// its prepare certificate, so a corrected clock must not refuse it.
    pub(super) fn is_block_signable(&mut self, block_id: &BlockId) -> bool {
        let justification = self.find_justification(block_id);
        let (Some(Justification::Fresh), Some(header)) =
            (justification, self.round.get_header(block_id))
        else {
            return justification == Some(Justification::Repeated);
        };
        let (clock, timing) = (&mut self.env.clock, &self.env.timing);
        let wait = clock.get_time_until(header.timestamp_ms).saturating_sub(timing.clock_tolerance);
        clock.has_reached(clock.get_time() + wait) && !self.is_block_outdated(block_id)
    }

    /// Returns whether the block is fresh and too old to sign. A timestamp from before a pause would
    /// sell tickets after their close time.
    pub(super) fn is_block_outdated(&self, block_id: &BlockId) -> bool {
        self.find_justification(block_id) == Some(Justification::Fresh)
            && self.round.get_header(block_id).zip(self.round.get_slots()).is_some_and(
                |(header, slots)| {
                    self.env.clock.get_time_since(header.timestamp_ms)
                        > slots.schedule.max_signable_age
                        || self.round.is_unfounded_fall(&self.env, header.timestamp_ms)
                },
            )
    }

    /// Returns the block if its header and its whole body are present. A vote also needs
    /// [`Self::is_block_ready`].
    pub(super) fn assemble_block(&mut self, block_id: &BlockId) -> Option<&Block> {
        let pending = self.round.blocks.get_mut(block_id)?;
        if pending.block.is_none() {
            let header = pending.header.clone();
            // A quorum has verified a justified block of an older version, under that one's rules.
            let needs_verification = header.version == self.round.context.version;
            let batches =
                self.round.proposer_batches.assemble_batches(&header, needs_verification)?;
            let segments = header.lanes.iter().map(|segment| self.lanes.assemble_segment(segment));
            let lane_batches = segments.collect::<Option<Vec<_>>>()?.concat();
            pending.block = Some(Block { header, batches, lane_batches });
        }
        pending.block.as_ref()
    }

    pub(super) fn get_final_block_id(&self) -> Option<BlockId> {
        match self.get_height_safety().commit_certificate.as_ref()?.vote.kind {
            VoteKind::Commit(block_id) => Some(block_id),
            VoteKind::Prepare(_) | VoteKind::Skip => None,
        }
    }

    /// Returns the blocks that a notarization or certificate makes worth fetching.
    pub(super) fn list_chosen_blocks(&self) -> Vec<BlockId> {
        if let Some(block_id) = self.get_final_block_id() {
            return vec![block_id];
        }
        let notarizations = self.round.get_slots().into_iter().flat_map(|s| &s.notarizations);
        let repeated_id = self.get_height_safety().finality.get_block_to_repeat();
        notarizations.map(|notarization| notarization.block_id).chain(repeated_id).collect()
    }

    pub(super) fn fetch_blocks(&mut self, ranking: &Ranking) {
        let is_executing = self.round.final_block.is_some();
        let height = self.round.height;
        self.catch_up
            .request_blocks(&mut self.env, if is_executing { height.get_next() } else { height });
        if is_executing {
            return;
        }
        let chosen_ids = self.list_chosen_blocks();
        self.round.header_retries.retain(|block_id, _| chosen_ids.contains(block_id));
        if self.round.selection.is_some() {
            let is_chosen = !chosen_ids.is_empty();
            let block_ids = if is_chosen { &chosen_ids } else { &ranking.missing_ids };
            block_ids.iter().for_each(|block_id| self.fetch_block(block_id, is_chosen));
        }
    }

    fn fetch_block(&mut self, block_id: &BlockId, is_chosen: bool) {
        if self.assemble_block(block_id).is_some() {
            return;
        }
        // A fraud proof must not hold back a block that has a certificate.
        let may_have_proof =
            self.round.context.shards.count_shards() > 1 || self.lanes.may_reject_segments();
        let needs_waiver = may_have_proof && self.is_block_certified(block_id);
        let (env, round) = (&mut self.env, &mut self.round);
        let Some(pending) = round.blocks.get_mut(block_id) else {
            let retry = round.header_retries.entry(*block_id).or_default();
            if retry.poll_attempt(&mut env.clock, env.timing.network_delay).is_some() {
                let peers = env.sample_neighbours(2, &[]);
                env.send_message(&peers, Message::HeaderRequest(*block_id));
            }
            return;
        };
        round.proposer_batches.fetch_batches(env, &pending.header.batches);
        if needs_waiver && !std::mem::replace(&mut pending.is_verification_waived, true) {
            self.lanes.record_fetch(&pending.header.lanes);
            env.send_lane_request(LaneRequest::WaiveVerification(pending.header.lanes.clone()));
        }
        if pending.was_requested_as_chosen.replace(is_chosen) == Some(is_chosen) {
            return;
        }
        let mut segments = pending.header.lanes.clone();
        segments.retain(|segment| self.lanes.assemble_segment(segment).is_none());
        let proposer = Some(pending.header.proposer).filter(|&peer| env.is_neighbour(peer));
        let mut holders: Vec<_> = proposer.into_iter().chain(pending.sender).collect();
        holders.dedup();
        if !segments.is_empty() {
            self.lanes.record_fetch(&segments);
            env.send_lane_request(LaneRequest::FetchSegments { segments, holders, is_chosen });
        }
    }

    pub(super) fn handle_header(&mut self, peer: ValidatorId, header: Arc<Header>) {
        let block_id = header.compute_id();
        if self.list_chosen_blocks().contains(&block_id)
            && !self.accept_header(peer, block_id, &header)
        {
            self.env.ban_peer(peer, BanCause::InvalidHeader { height: header.height, block_id });
        }
    }

    /// Has the host execute the likely block during the votes: rank 0's, or the notarized one.
    pub(super) fn prepare_execution(&mut self, ranking: &Ranking) {
        let notarization = self.round.get_slots().and_then(|slots| slots.notarizations.first());
        let best = ranking.eligible_candidates.first().filter(|best| best.rank.index == 0);
        if let Some(block_id) =
            notarization.map(|held| held.block_id).or(best.map(|best| best.block_id))
            && self.round.speculative_block_id != Some(block_id)
            && !self.is_decided()
            && let Some(block) = self.assemble_block(&block_id).cloned()
            && block.header.version == self.round.context.version
        {
            self.round.speculative_block_id = Some(block_id);
            self.env.actions.push(Action::PrepareExecution(block));
            self.env.send_lane_request(LaneRequest::DeferVerification(self.round.height));
        }
    }

    /// Executes the decided block once its body is present.
    pub(super) fn execute_final_block(&mut self) {
        if self.round.final_block.is_none()
            && let Some(block_id) = self.get_final_block_id()
            && let Some(block) = self.assemble_block(&block_id).cloned()
        {
            self.start_execution(block);
        }
    }

    /// Executes a block of the current height that catch-up has fetched and verified.
    pub(super) fn apply_fetched_block(&mut self) {
        let fetched = self.catch_up.take_block(&mut self.env, &self.round.context, &self.lanes);
        let (Some((peer, FinalBlock { block, certificate })), None) =
            (fetched, &self.round.final_block)
        else {
            return;
        };
        if !self.is_decided() {
            self.accept_certificate(certificate, None);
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
            Finding::FenceIsFinal => {
                // A lost log may have had signatures up to this height, above the heartbeat's.
                self.append_record(SafetyRecord::Signed(self.round.height));
                self.persist_record(SafetyRecord::MarkedComplete);
                self.env.send_lane_request(LaneRequest::SetFenceHeight(self.round.height));
                self.withdraw_heartbeat();
            }
            Finding::LogIsOld => {
                self.handle_missing_record(SafetyRecord::Signed(self.round.height))
            }
            Finding::Nothing => self.permit_standby_terms(&block.header),
        }
        let certificate = self.get_height_safety().commit_certificate.clone();
        let certificate = certificate.expect("only a decided block is executed");
        self.round.final_block = Some(block.clone());
        self.env.actions.push(Action::Execute(FinalBlock { block, certificate }));
    }
}
