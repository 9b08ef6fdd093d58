//! Proposals: making and accepting them.

use std::sync::Arc;
use std::time::Duration;

use dervanta_overlay::BanCause;
use dervanta_types::{
    BlockId, Header, Height, PROPOSAL_NAMESPACE, ValidatorId, View, compute_proposal_payload,
};

use super::Replica;
use super::dispatch::Verdict;
use super::round::{PendingBlock, Round, Selection};
use crate::environment::Environment;
use crate::lane_store::LaneStore;
use crate::timing::is_recovery_view;
use crate::{
    Action, Artifact, PUBLIC_RANK_COUNT, Proposal, Rank, SafetyRecord, TicketInput, TicketRole,
};

impl Round {
    /// Returns the local validator's rank. Its ticket is drawn only when the first private rank is
    /// due, so a view that is notarized before then needs none.
    fn find_local_rank(&mut self, env: &mut Environment) -> Option<Rank> {
        let Selection { slots, randomness, .. } = self.selection.as_mut()?;
        let validators = &self.context.validators;
        validators.get_position(env.local_id)?;
        // A proposal from before a restart can have proven a private rank, which still needs its ticket.
        let public_rank =
            slots.find_rank(env.local_id).filter(|rank| rank.index < PUBLIC_RANK_COUNT);
        public_rank.or_else(|| {
            if !env.clock.has_reached(slots.schedule.get_proposal_time(PUBLIC_RANK_COUNT)) {
                return None;
            }
            let input = TicketInput { randomness: *randomness, role: TicketRole::Rank(slots.view) };
            let sign_ticket = || input.sign_ticket(&self.context, &*env.signer);
            let ticket = slots.own_ticket.get_or_insert_with(sign_ticket);
            Rank::from_ticket(ticket, env.local_id, validators.get_ids().len())
        })
    }

    /// Returns the rank of a proposal of the current view, unless it has none or a false one. Each
    /// ticket costs one pairing check, whatever the number of copies.
    fn verify_rank(&self, Proposal { signer, ticket, .. }: &Proposal) -> Option<Rank> {
        let Selection { slots, randomness, .. } = self.selection.as_ref()?;
        if let Some(rank) = slots.find_rank(*signer) {
            let held_ticket =
                slots.ranks[&rank].proposals.first().and_then(|(_, held)| held.ticket);
            return (*ticket == held_ticket).then_some(rank);
        }
        let input = TicketInput { randomness: *randomness, role: TicketRole::Rank(slots.view) };
        let ticket = ticket.as_ref()?;
        Rank::from_ticket(ticket, *signer, self.context.validators.get_ids().len())
            .filter(|_| input.verify_ticket(&self.context, *signer, ticket))
    }
}

impl Replica {
    /// Returns until when the local proposal waits for the batches that the data path has deferred,
    /// or that a cautious proposer verifies. An isolated proposer waits for its own batch instead,
    /// which is the only path for entries.
    pub(super) fn get_batch_deadline(&self) -> Option<Duration> {
        let slots = self.round.get_slots()?;
        slots.find_rank(self.env.local_id)?;
        let divisor = match self.lanes {
            LaneStore { is_isolated: true, .. } => 3,
            _ if !self.list_cautious_batches().is_empty() => 4,
            LaneStore { has_deferred_batches: true, .. } => 50,
            _ => return None,
        };
        Some(slots.schedule.get_proposal_time(0) + self.env.timing.network_delay / divisor)
    }

    /// Proposes once the local rank's time has come, unless a better rank supersedes it.
    pub(super) fn propose_block(&mut self) {
        let Some(slots) = self.round.get_slots() else { return };
        let (safety, schedule) = (self.safety.get_height(self.round.height), slots.schedule);
        if safety.proposed_view >= Some(slots.view) || !slots.notarizations.is_empty() {
            return;
        }
        let Some(rank) = self.round.find_local_rank(&mut self.env) else { return };
        if !self.env.clock.has_reached(schedule.get_proposal_time(rank.index))
            || self.get_batch_deadline().is_some_and(|time| !self.env.clock.has_reached(time))
        {
            return;
        }
        let is_fresh = safety.finality.get_skip_floor() == View(0);
        let repeated_id = safety.finality.get_block_to_repeat();
        if self.is_superseded_now(rank) {
            return;
        }
        let header = if is_fresh {
            self.build_header(rank.index == 0 || !is_recovery_view(self.get_view()))
        } else {
            repeated_id.and_then(|block_id| self.round.get_header(&block_id).cloned())
        };
        if let Some(header) = header {
            self.sign_proposal(rank, header);
        }
    }

    fn build_header(&mut self, has_lanes: bool) -> Option<Arc<Header>> {
        let trusted_time = self.get_trusted_time();
        let (env, round) = (&mut self.env, &mut self.round);
        let (parent, beacon) = (&round.context.parent, round.selection.as_ref()?.beacon);
        if parent.certificate.is_none() && parent.statement.height > Height(0) {
            return None;
        }
        let own_batch = round.own_batch.clone().unwrap_or_default();
        let own_batch =
            (!own_batch.is_empty()).then(|| round.proposer_batches.publish_batch(env, own_batch));
        let own_batch_weight = own_batch.map_or(0, |batch| batch.get_weight());
        Some(Arc::new(Header {
            version: round.context.version,
            height: round.height,
            parent_id: parent.statement.block_id,
            timestamp_ms: round.select_timestamp_ms(env),
            proposer: env.local_id,
            beacon,
            parent_certificate: parent.certificate.clone(),
            parent_state_root: parent.statement.state_root,
            parent_state_signature: round.state_signature,
            parent_receipt_root: parent.receipt_root,
            batches: own_batch.into_iter().collect(),
            lanes: if has_lanes && !self.lanes.is_isolated {
                self.lanes.select_segments(own_batch_weight, trusted_time)
            } else {
                Vec::new()
            },
        }))
    }

    fn sign_proposal(&mut self, rank: Rank, header: Arc<Header>) {
        let (height, view, block_id) = (self.round.height, self.get_view(), header.compute_id());
        self.fence.record_signature(height);
        self.persist_record(SafetyRecord::Proposal(height, view));
        let env = &mut self.env;
        let payload = compute_proposal_payload(&env.chain_id, height, view, &block_id);
        let signature = env.signer.sign_identity(PROPOSAL_NAMESPACE, &payload.0);
        let ticket = self.round.get_slots().and_then(|slots| slots.own_ticket);
        let proposal =
            Proposal { view, signer: env.local_id, header: header.clone(), signature, ticket };
        env.broadcast_artifact(&Artifact::Proposal(proposal.clone()));
        self.round.blocks.entry(block_id).or_insert(PendingBlock::new(env, header, None));
        if let Some(selection) = &mut self.round.selection {
            selection.slots.add_proposal(rank, block_id, proposal);
        }
    }

    pub(super) fn handle_proposal(&mut self, peer: ValidatorId, proposal: &Proposal) -> Verdict {
        let Some(slots) = self.round.get_slots().filter(|slots| slots.view == proposal.view) else {
            return Verdict::Ignored;
        };
        if slots.has_proposal(proposal) {
            return Verdict::Ignored;
        }
        // A second proposal shows an equivocation, or that one of the two has a false ticket.
        self.verify_postponed_proposals(|held| held.proposal.signer == proposal.signer);
        let block_id = proposal.header.compute_id();
        match self.find_postponable_rank(&block_id, proposal) {
            Some(rank) if self.is_signed(&block_id, proposal) => {
                self.postpone_proposal(peer, rank, block_id, proposal);
                Verdict::Ignored
            }
            _ => self.verify_proposal(peer, block_id, proposal),
        }
    }

    fn is_signed(&self, block_id: &BlockId, proposal: &Proposal) -> bool {
        let Proposal { view, signer, header, signature, .. } = proposal;
        let payload = compute_proposal_payload(&self.env.chain_id, header.height, *view, block_id);
        let validators = &self.round.context.validators;
        validators.get_position(*signer).is_some_and(|position| {
            let keys = validators.get_keys();
            keys.verify_identity(position, PROPOSAL_NAMESPACE, &payload.0, signature)
        })
    }

    /// Stores `proposal` of the current view from `peer`, if it is valid and new.
    pub(super) fn verify_proposal(
        &mut self,
        peer: ValidatorId,
        block_id: BlockId,
        proposal: &Proposal,
    ) -> Verdict {
        let Proposal { view, signer, header, .. } = proposal;
        let Some(slots) = self.round.get_slots() else { return Verdict::Ignored };
        let height = header.height;
        let Some(rank) = self.round.verify_rank(proposal) else {
            return Verdict::Invalid(BanCause::UnrankedProposer { height, view: *view, block_id });
        };
        if slots.ranks.get(&rank).is_some_and(|slot| !slot.accepts_proposal(&block_id)) {
            return Verdict::Ignored;
        }
        if !self.is_signed(&block_id, proposal) || !self.accept_header(peer, block_id, header) {
            return Verdict::Invalid(BanCause::InvalidProposal { height, view: *view, block_id });
        }
        if *signer == self.env.local_id
            && !self.fence.is_final()
            && self.safety.lacks_proposal(height, *view)
        {
            self.handle_missing_record(SafetyRecord::Proposal(height, *view));
        }
        if let Some(selection) = &mut self.round.selection {
            let slot = selection.slots.add_proposal(rank, block_id, proposal.clone());
            // Every node sees the equivocation, and a few reports of it are enough.
            if selection.vote_roles.collectors.is_primary(self.env.local_id) {
                self.env.actions.extend(slot.build_evidence().map(Action::ReportEvidence));
            }
        }
        Verdict::Accepted
    }
}
