//! Streams and proposals: publishing and accepting them.

use std::sync::Arc;

use dervanta_crypto::{Ed25519Signature, Hash};
use dervanta_types::{
    Header, Height, PROPOSAL_NAMESPACE, ValidatorId, View, compute_proposal_payload,
    is_within_block_limits,
};

use super::Replica;
use super::dispatch::Verdict;
use crate::builder::Builder;
use crate::{Action, Artifact, Justification, Proposal, SafetyRecord, Stream};

/// With 30% faulty, a proposal misses 0.5% of the columns, which status messages then repair.
const PROPOSAL_RELAY_COUNT: usize = 6;
/// Each update repeats the earlier ones, so a column that misses one loses only time.
const STREAM_RELAY_COUNT: usize = 2;
/// Updates that a stream may have beyond those of one round interval.
const MAX_EXTRA_STREAM_UPDATES: u128 = 64;

impl Replica {
    pub(super) fn find_live_rank(&mut self) -> Option<usize> {
        self.round.get_slots()?.find_live_rank(&mut self.env.clock)
    }

    /// Returns the best rank whose proposal is eligible.
    pub(super) fn find_eligible_rank(&mut self) -> Option<usize> {
        (0..self.round.get_slots()?.ranks.len()).find(|&rank| self.is_eligible(rank))
    }

    fn is_eligible(&mut self, rank: usize) -> bool {
        let Some(slots) = self.round.get_slots() else { return false };
        let Some(&(block_id, ref proposal)) = slots.ranks[rank].get_proposal() else {
            return false;
        };
        let is_justified = match self.get_height_safety().finality.find_justification(&block_id) {
            Some(Justification::Repeated) => true,
            Some(Justification::Fresh) => proposal.signer == proposal.header.proposer,
            None => false,
        };
        is_justified
            && self.env.clock.has_reached(slots.get_turn_time(rank))
            && self.is_block_ready(&block_id)
    }

    /// Streams and proposes once it is the local validator's turn and nothing better is eligible.
    pub(super) fn propose_block(&mut self) {
        let Some(slots) = self.round.get_slots() else { return };
        let Some(rank) = slots.find_rank(self.env.local_id) else { return };
        let safety = self.safety.get_height(self.round.height);
        if safety.proposed_view >= Some(slots.view)
            || !slots.notarizations.is_empty()
            || !self.env.clock.has_reached(slots.get_turn_time(rank))
        {
            return;
        }
        let is_fresh = safety.finality.get_skip_floor() == View(0);
        let repeated_id = safety.finality.get_block_to_repeat();
        if self.find_eligible_rank().is_some_and(|eligible_rank| eligible_rank < rank) {
            return;
        }
        let header = if is_fresh {
            self.build_block(rank)
        } else {
            repeated_id.and_then(|block_id| self.round.headers.get(&block_id).cloned())
        };
        if let Some(header) = header {
            self.sign_proposal(rank, header);
        }
    }

    /// Advances the local stream, and returns the header once the round has ended.
    fn build_block(&mut self, rank: usize) -> Option<Arc<Header>> {
        let min_timestamp_ms = self.round.get_min_timestamp_ms(&self.env);
        let (env, round) = (&mut self.env, &mut self.round);
        let parent = &round.context.parent;
        if parent.certificate.is_none() && parent.statement.height > Height(0) {
            return None;
        }
        let selection = round.selection.as_mut()?;
        let slots = &mut selection.slots;
        let builder = round.builder.get_or_insert_with(|| {
            let mut builder = Builder::new(&env.parameters, round.height);
            builder.publish_probe(env, &mut round.bodies);
            for better_slot in &slots.ranks[..rank] {
                builder.adopt_batches(&round.bodies, better_slot.get_batches());
            }
            builder
        });
        if env.clock.has_reached(slots.schedule.seal_time) {
            builder.publish_batches(env, &mut round.bodies);
            return Some(Arc::new(Header {
                version: dervanta_types::PROTOCOL_VERSION,
                lanes: Vec::new(),
                height: round.height,
                parent_id: parent.statement.block_id,
                timestamp_ms: min_timestamp_ms.max(env.clock.get_unix_ms()),
                proposer: env.local_id,
                beacon: selection.beacon,
                parent_certificate: parent.certificate.clone(),
                parent_state_root: parent.statement.state_root,
                parent_state_signature: round.state_signature,
                parent_receipt_root: parent.receipt_root,
                batches: round.builder.take()?.into_block_batches(),
            }));
        }
        let time_to_seal = slots.schedule.seal_time - env.clock.get_time();
        let interval = env.timing.get_update_interval(time_to_seal);
        let sequence = builder.update_schedule.poll_attempt(&mut env.clock, interval)?;
        builder.publish_batches(env, &mut round.bodies);
        let mut stream = Stream {
            height: round.height,
            view: slots.view,
            signer: env.local_id,
            sequence: sequence as u32,
            batches: builder.batches.clone(),
            signature: Ed25519Signature([0; 64]),
        };
        let payload = stream.compute_payload(&env.chain_id);
        stream.signature = env.signer.sign_identity(Stream::NAMESPACE, &payload.0);
        slots.add_stream(rank, stream.clone(), env.clock.get_time());
        env.broadcast_artifact(&Artifact::Stream(stream), STREAM_RELAY_COUNT);
        None
    }

    fn sign_proposal(&mut self, rank: usize, header: Arc<Header>) {
        let (height, view, block_id) = (self.round.height, self.get_view(), header.compute_id());
        self.fence.record_signature(height);
        self.persist_record(SafetyRecord::Proposal(height, view));
        let env = &mut self.env;
        let payload = compute_proposal_payload(&env.chain_id, height, view, &block_id);
        let signature = env.signer.sign_identity(PROPOSAL_NAMESPACE, &payload.0);
        let proposal = Proposal { view, signer: env.local_id, header: header.clone(), signature };
        env.broadcast_artifact(&Artifact::Proposal(proposal.clone()), PROPOSAL_RELAY_COUNT);
        self.round.headers.insert(block_id, header);
        if let Some(selection) = &mut self.round.selection {
            selection.slots.add_proposal(rank, block_id, proposal, env.clock.get_time());
        }
    }

    pub(super) fn handle_stream(&mut self, stream: &Stream) -> Verdict {
        let Some(slots) = self.round.get_slots().filter(|slots| slots.view == stream.view) else {
            return Verdict::Ignored;
        };
        let Some(rank) = slots.find_rank(stream.signer) else {
            return Verdict::Invalid("stream of an unranked validator");
        };
        let timing = &self.env.timing;
        let round_update_count =
            timing.round_interval.as_nanos() / timing.stream_interval.as_nanos();
        if !slots.ranks[rank].is_extended_by(stream)
            || u128::from(stream.sequence) > round_update_count + MAX_EXTRA_STREAM_UPDATES
        {
            return Verdict::Ignored;
        }
        let payload = stream.compute_payload(&self.env.chain_id);
        if !is_within_block_limits(&stream.batches, self.env.parameters.max_block_bytes)
            || !self.verify_identity(stream.signer, Stream::NAMESPACE, &payload, &stream.signature)
        {
            return Verdict::Invalid("invalid stream");
        }
        if let Some(selection) = &mut self.round.selection {
            selection.slots.add_stream(rank, stream.clone(), self.env.clock.get_time());
        }
        Verdict::Accepted
    }

    pub(super) fn handle_proposal(&mut self, proposal: &Proposal) -> Verdict {
        let Proposal { view, signer, header, signature } = proposal;
        let Some(slots) = self.round.get_slots().filter(|slots| slots.view == *view) else {
            return Verdict::Ignored;
        };
        let Some(rank) = slots.find_rank(*signer) else {
            return Verdict::Invalid("proposal of an unranked validator");
        };
        let block_id = header.compute_id();
        if !slots.ranks[rank].accepts_proposal(&block_id) {
            return Verdict::Ignored;
        }
        let payload = compute_proposal_payload(&self.env.chain_id, header.height, *view, &block_id);
        if !self.verify_identity(*signer, PROPOSAL_NAMESPACE, &payload, signature)
            || !self.accept_header(block_id, header)
        {
            return Verdict::Invalid("invalid proposal");
        }
        if let Some(selection) = &mut self.round.selection {
            let now = self.env.clock.get_time();
            selection.slots.add_proposal(rank, block_id, proposal.clone(), now);
            // Every node sees the equivocation, and a few reports of it are enough.
            if selection.vote_roles.collectors.is_primary(self.env.local_id) {
                let evidence = selection.slots.ranks[rank].build_evidence();
                self.env.actions.extend(evidence.map(Action::ReportEvidence));
            }
        }
        Verdict::Accepted
    }

    fn verify_identity(
        &self,
        signer: ValidatorId,
        namespace: &[u8],
        payload: &Hash,
        signature: &Ed25519Signature,
    ) -> bool {
        let validators = &self.round.context.validators;
        validators.get_position(signer).is_some_and(|position| {
            validators.get_keys().verify_identity(position, namespace, &payload.0, signature)
        })
    }
}
