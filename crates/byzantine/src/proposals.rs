//! Faults of a proposer. They rewrite and sign again what the honest replica publishes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{Artifact, Message, Proposal, Route, Stream, rank_proposers};
use dervanta_crypto::Ed25519Signature;
use dervanta_types::{
    AccountId, Amount, Batch, BatchReference, Entry, Header, Height, MAX_BATCH_COUNT, Operation,
    PROPOSAL_NAMESPACE, Transaction, TransactionBody, ValidatorId, View, compute_proposal_payload,
};

use crate::behaviour::Behaviour;
use crate::environment::{Envelope, Environment};

/// The faults of one view. They are fixed at its first stream update, so that later updates and
/// the proposal extend it.
#[derive(Default)]
struct Plan {
    is_empty: bool,
    is_never_sealed: bool,
    is_equivocating: bool,
    /// A batch that is invalid or never served, which precedes the real ones.
    first_batch: Option<BatchReference>,
    timestamp_offset_ms: u64,
    /// Time from sealing the proposal to sending it.
    delay: Duration,
    seal_time: Option<Duration>,
    has_proposed_early: bool,
    last_stream: Option<Stream>,
    next_stream_time: Option<Duration>,
    /// Behaviours that are counted when the first message leaves.
    uncounted_behaviours: Vec<Behaviour>,
}

#[derive(Default)]
pub struct Proposer {
    position: Option<(Height, View)>,
    plan: Plan,
    forged_batches: BTreeMap<BatchReference, Arc<Batch>>,
    own_batches: BTreeSet<BatchReference>,
}

impl Proposer {
    /// Returns whether the node's latest stream or proposal names `batch`.
    pub fn is_own_batch(&self, batch: &Batch) -> bool {
        self.own_batches.contains(&batch.compute_reference())
    }

    /// Serves forged batches, hides forged offers from the replica, and returns whether it has
    /// consumed `message`.
    pub fn intercept_message(
        &self,
        env: &mut Environment,
        peer: ValidatorId,
        message: &Message,
    ) -> bool {
        if let Message::BatchRequest(reference) = message
            && let Some(batch) = self.forged_batches.get(reference)
        {
            env.send_message(&[peer], Message::Batch(batch.clone()));
            return true;
        }
        env.is_own_offer(message)
    }

    pub fn filter_envelope(&mut self, env: &mut Environment, envelope: Envelope) -> Vec<Envelope> {
        let (route, artifact) = match &envelope.message {
            Message::Artifact(route, artifact) if env.is_own_offer(&envelope.message) => {
                (*route, artifact)
            }
            _ => return vec![envelope],
        };
        let (height, view, batches) = match artifact {
            Artifact::Stream(stream) => (stream.height, stream.view, &stream.batches),
            Artifact::Proposal(proposal) => {
                (proposal.header.height, proposal.view, &proposal.header.batches)
            }
            _ => return vec![envelope],
        };
        self.start_view(env, height, view);
        self.own_batches = batches.iter().copied().collect();
        let (plan, now) = (&mut self.plan, env.now.monotonic);
        if plan.has_proposed_early {
            return Vec::new();
        }
        plan.uncounted_behaviours.drain(..).for_each(|fault| env.control.record_action(fault));
        let mut delay = Duration::ZERO;
        if let Artifact::Stream(stream) = artifact {
            plan.last_stream = Some(stream.clone());
        } else if plan.is_never_sealed {
            plan.next_stream_time.get_or_insert(now);
            return Vec::new();
        } else {
            delay = (*plan.seal_time.get_or_insert(now) + plan.delay).saturating_sub(now);
        }
        let envelopes = self.forge_variants(env, &envelope.recipients, route, artifact);
        if delay.is_zero() {
            return envelopes;
        }
        envelopes.into_iter().for_each(|envelope| env.delay_message(delay, envelope));
        Vec::new()
    }

    pub fn poll_timers(&mut self, env: &mut Environment, view: View) {
        let height = env.get_round().context.get_height();
        if self.position == Some((height, view)) {
            self.prolong_stream(env);
        } else if env.control.is_enabled(Behaviour::EarlyProposal) {
            self.propose_early(env, view);
        }
    }

    /// Samples the plan of a view, unless it is the current one.
    fn start_view(&mut self, env: &mut Environment, height: Height, view: View) {
        if self.position.replace((height, view)) == Some((height, view)) {
            return;
        }
        let mut plan = Plan::default();
        let mut is_selected = |behaviour| {
            let is_enabled = env.control.is_enabled(behaviour);
            plan.uncounted_behaviours.extend(is_enabled.then_some(behaviour));
            is_enabled
        };
        self.forged_batches.clear();
        self.forged_batches.insert(Batch::default().compute_reference(), Arc::default());
        plan.is_empty = is_selected(Behaviour::EmptyProposal);
        plan.is_equivocating = is_selected(Behaviour::Equivocate);
        if is_selected(Behaviour::LateProposal) {
            // The next rank's turn comes about three network delays after the round's end.
            plan.delay = env.network_delay * (4 + env.sampler.sample_below(7) as u32) / 2;
        }
        if is_selected(Behaviour::FutureProposal) {
            // Within the clock tolerance, just beyond it, and far beyond it.
            let delay_ms = env.network_delay.as_millis() as u64;
            let offsets_ms = [2 * delay_ms, 4 * delay_ms, 3_600_000];
            plan.timestamp_offset_ms = offsets_ms[env.sampler.sample_below(3) as usize];
        }
        let invalid_batch = create_invalid_batch(height);
        let invalid_reference = invalid_batch.compute_reference();
        if is_selected(Behaviour::UnfinishedProposal) {
            plan.is_never_sealed = env.sampler.sample_below(2) == 0;
            plan.first_batch = (!plan.is_never_sealed).then_some(invalid_reference);
        } else if is_selected(Behaviour::InvalidBatch) {
            plan.first_batch = Some(invalid_reference);
            self.forged_batches.insert(invalid_reference, Arc::new(invalid_batch));
        }
        self.plan = plan;
    }

    /// Returns the forged `artifact`, in two variants if the node equivocates. Each side of a
    /// partition gets one variant; otherwise the parity of a peer's ID selects it.
    fn forge_variants(
        &self,
        env: &Environment,
        recipients: &[ValidatorId],
        route: Route,
        artifact: &Artifact,
    ) -> Vec<Envelope> {
        let partition = env.control.get_partition();
        let is_equivocating = self.plan.is_equivocating || env.is_spanning_partition();
        let (second, first): (Vec<_>, Vec<_>) = recipients.iter().partition(|&&peer| {
            let side_index = partition.get_side_index(peer).unwrap_or(peer.to_index());
            is_equivocating && side_index % 2 == 1
        });
        let variants = [(first, false), (second, true)].into_iter();
        variants
            .filter(|(recipients, _)| !recipients.is_empty())
            .map(|(recipients, is_second_variant)| {
                let artifact = self.forge_artifact(env, artifact.clone(), is_second_variant);
                Envelope { recipients, message: Message::Artifact(route, artifact) }
            })
            .collect()
    }

    fn forge_artifact(
        &self,
        env: &Environment,
        artifact: Artifact,
        is_second_variant: bool,
    ) -> Artifact {
        let forge_batches = |batches: &[BatchReference]| {
            let marker = is_second_variant.then(|| Batch::default().compute_reference());
            let real_batches = batches.iter().copied().filter(|_| !self.plan.is_empty);
            let forged_batches = marker.into_iter().chain(self.plan.first_batch);
            forged_batches.chain(real_batches).take(MAX_BATCH_COUNT).collect()
        };
        match artifact {
            Artifact::Stream(mut stream) => {
                stream.batches = forge_batches(&stream.batches);
                let payload = stream.compute_payload(&env.chain_id);
                stream.signature = env.identity.signing_key.sign(Stream::NAMESPACE, &payload.0);
                Artifact::Stream(stream)
            }
            Artifact::Proposal(proposal) => {
                let mut header = Arc::unwrap_or_clone(proposal.header);
                header.batches = forge_batches(&header.batches);
                header.timestamp_ms += self.plan.timestamp_offset_ms;
                sign_proposal(env, proposal.view, header)
            }
            other => other,
        }
    }

    /// Keeps a stream alive after the replica has sealed its block.
    fn prolong_stream(&mut self, env: &mut Environment) {
        if self.plan.next_stream_time.is_some_and(|time| time <= env.now.monotonic)
            && let Some(stream) = &mut self.plan.last_stream
        {
            self.plan.next_stream_time = Some(env.now.monotonic + env.network_delay / 2);
            stream.sequence += 1;
            let artifact = Artifact::Stream(stream.clone());
            for envelope in self.forge_variants(env, &env.neighbours, Route::Row, &artifact) {
                env.delay_message(Duration::ZERO, envelope);
            }
        }
    }

    /// Proposes an empty block as soon as the view starts, if the node has a rank other than 0.
    fn propose_early(&mut self, env: &mut Environment, view: View) {
        let round = env.get_round();
        let (context, parent) = (&round.context, &round.context.parent);
        let Some(selection) = &round.selection else { return };
        let ranking = rank_proposers(&selection.randomness, view, context.validators.get_ids());
        self.start_view(env, context.get_height(), view);
        if !ranking[1..].contains(&env.local_id) {
            return;
        }
        let header = Header {
            version: dervanta_types::PROTOCOL_VERSION,
            lanes: Vec::new(),
            height: context.get_height(),
            parent_id: context.get_parent_id(),
            timestamp_ms: parent.statement.timestamp_ms + env.round_interval_ms,
            proposer: env.local_id,
            beacon: selection.beacon,
            parent_certificate: parent.certificate.clone(),
            parent_state_root: parent.statement.state_root,
            parent_state_signature: None,
            parent_receipt_root: parent.receipt_root,
            batches: Vec::new(),
        };
        let message = Message::Artifact(Route::Row, sign_proposal(env, view, header));
        env.send_message(&env.neighbours.clone(), message);
        env.control.record_action(Behaviour::EarlyProposal);
        self.plan.has_proposed_early = true;
    }
}

fn sign_proposal(env: &Environment, view: View, header: Header) -> Artifact {
    let payload =
        compute_proposal_payload(&env.chain_id, header.height, view, &header.compute_id());
    let signature = env.identity.signing_key.sign(PROPOSAL_NAMESPACE, &payload.0);
    Artifact::Proposal(Proposal { view, signer: env.local_id, header: Arc::new(header), signature })
}

/// Returns a batch with a transfer that its sender has not signed.
pub fn create_invalid_batch(height: Height) -> Batch {
    let operation = Operation::Transfer { recipient: AccountId(1), amount: Amount(1) };
    let body = TransactionBody { sender: AccountId(0), expiry: height, salt: 0, operation };
    let transaction = Transaction { body, signature: Ed25519Signature([1; 64]) };
    Batch { entries: vec![Entry::Account(transaction)] }
}
