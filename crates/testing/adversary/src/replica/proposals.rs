//! Faults of a proposer. They rewrite and sign again what the honest replica proposes.

use std::sync::Arc;
use std::time::Duration;

use dervanta_consensus::{Artifact, Message, Proposal, Route, Ticket, ViewSchedule};
use dervanta_types::{
    Batch, Entry, Header, Height, LaneBatchId, PROPOSAL_NAMESPACE, ProtocolVersion,
    VALIDATOR_TRANSACTION_NAMESPACE, ValidatorId, ValidatorOperation, ValidatorTransaction,
    ValidatorTransactionBody, View, compute_proposal_payload,
};

use super::environment::{Envelope, Environment};
use super::segments::BatchHistory;
use super::tickets::select_early_ticket;
use crate::{Behaviour, create_invalid_batch};

/// What the node sends instead of its proposal in one view.
struct Plan {
    height: Height,
    view: View,
    /// Two if the node equivocates, and none if it has proposed early.
    proposals: Vec<Proposal>,
    send_time: Duration,
}

#[derive(Default)]
pub struct Proposer {
    pub history: BatchHistory,
    plan: Option<Plan>,
    /// The batch of `late-body`, with the time from which it is served.
    late_batch: Option<(Duration, Arc<Batch>)>,
}

impl Proposer {
    /// Returns whether the node's latest proposal names `batch`.
    pub fn is_own_batch(&self, batch: &Batch) -> bool {
        let mut proposals = self.plan.iter().flat_map(|plan| &plan.proposals);
        proposals.any(|proposal| proposal.header.batches.contains(&batch.compute_reference()))
    }

    /// Serves the forged batches, hides forged proposals from the replica, and returns whether it
    /// has consumed `message`.
    pub fn intercept_message(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        message: &Message,
    ) -> bool {
        match (message, &self.plan) {
            (Message::BatchRequest(reference), Some(plan))
                if env.control.is_enabled(Behaviour::InvalidBatch) =>
            {
                let batch = create_invalid_batch(plan.height);
                if batch.compute_reference() == *reference {
                    env.send_message(&[peer], Message::Batch(Arc::new(batch)));
                }
            }
            (Message::BatchRequest(reference), _) => {
                if let Some((release_time, batch)) = &self.late_batch
                    && *release_time <= env.clock.get_time()
                    && batch.compute_reference() == *reference
                {
                    env.send_message(&[peer], Message::Batch(batch.clone()));
                }
            }
            _ => {}
        }
        env.is_own_proposal(message)
    }

    pub fn filter_envelope(&mut self, env: &mut Environment, envelope: Envelope) -> Vec<Envelope> {
        let (route, proposal) = match &envelope.message {
            Message::Artifact(route, Artifact::Proposal(held)) if held.signer == env.local_id => {
                (*route, held)
            }
            _ => return vec![envelope],
        };
        if !self.has_plan(proposal.header.height, proposal.view) {
            self.plan = env.schedule.map(|schedule| self.create_plan(env, &schedule, proposal));
        }
        let Some(plan) = &self.plan else { return Vec::new() };
        // Each side of a partition gets one variant. Otherwise the parity of a peer's ID selects it.
        let partition = env.control.get_partition();
        let get_variant_index = |peer: ValidatorId| {
            partition.get_side_index(peer).unwrap_or(peer.to_index()) % plan.proposals.len()
        };
        let envelopes = plan.proposals.iter().enumerate().map(|(index, variant)| {
            let mut recipients = envelope.recipients.clone();
            recipients.retain(|&peer| get_variant_index(peer) == index);
            Envelope {
                recipients,
                message: Message::Artifact(route, Artifact::Proposal(variant.clone())),
            }
        });
        let delay = plan.send_time.saturating_sub(env.clock.get_time());
        if delay.is_zero() {
            return envelopes.collect();
        }
        envelopes.for_each(|envelope| env.delay_message(delay, envelope));
        Vec::new()
    }

    /// Proposes an empty block as soon as the view starts, whatever the node's rank.
    pub fn propose_early(&mut self, env: &mut Environment, view: View) {
        let round = env.get_round();
        let (context, parent, height) =
            (&round.context, &round.context.parent, round.context.get_height());
        let Some(selection) = &round.selection else { return };
        let behaviour = [Behaviour::FalseTickets, Behaviour::EarlyProposal]
            .into_iter()
            .find(|&held| env.control.is_enabled(held));
        let Some(behaviour) = behaviour.filter(|_| !self.has_plan(height, view)) else { return };
        self.plan = Some(Plan { height, view, proposals: Vec::new(), send_time: Duration::ZERO });
        let Some(ticket) = select_early_ticket(env, context, selection.randomness, view) else {
            return;
        };
        let header = Header {
            version: context.version,
            height,
            parent_id: context.get_parent_id(),
            timestamp_ms: get_min_timestamp_ms(env),
            proposer: env.local_id,
            beacon: selection.beacon,
            parent_certificate: parent.certificate.clone(),
            parent_state_root: parent.statement.state_root,
            parent_state_signature: None,
            parent_receipt_root: parent.receipt_root,
            batches: Vec::new(),
            lanes: Vec::new(),
        };
        let artifact = Artifact::Proposal(sign_proposal(env, view, header, ticket));
        env.send_message(&env.neighbours.clone(), Message::Artifact(Route::Row, artifact));
        env.control.record_action(behaviour);
    }

    fn has_plan(&self, height: Height, view: View) -> bool {
        self.plan.as_ref().is_some_and(|plan| (plan.height, plan.view) == (height, view))
    }

    fn create_plan(
        &mut self,
        env: &mut Environment,
        schedule: &ViewSchedule,
        proposal: &Proposal,
    ) -> Plan {
        let (height, view) = (proposal.header.height, proposal.view);
        let mut header = Header::clone(&proposal.header);
        forge_timestamp(env, &mut header);
        self.forge_body(env, schedule, &mut header);
        let has_late_body = env.control.trigger_action(Behaviour::LateBody);
        if has_late_body {
            self.add_late_batch(env, schedule, &mut header);
        }
        let mut send_time = env.clock.get_time();
        if env.control.trigger_action(Behaviour::LateProposal) {
            // Members sign the next rank after one network delay, and a better one after another.
            send_time += env.network_delay * (2 + env.sampler.sample_below(8) as u32) / 4;
        }
        let is_splitting = env.control.trigger_action(Behaviour::SplitView);
        let is_equivocating = env.control.trigger_action(Behaviour::Equivocate);
        let headers = if is_splitting || is_equivocating || env.is_spanning_partition() {
            header.timestamp_ms = header.timestamp_ms.next_multiple_of(2);
            list_variants(&header).into()
        } else {
            vec![header]
        };
        let mut proposals: Vec<_> = headers
            .into_iter()
            .map(|header| sign_proposal(env, view, header, proposal.ticket))
            .collect();
        if is_splitting {
            split_group(env, &std::mem::take(&mut proposals), Duration::ZERO);
        } else if has_late_body {
            request_shares(env, &proposals);
        } else if env.control.trigger_action(Behaviour::SplitRanks) {
            let delay = get_delay_until_turn(env, schedule);
            split_group(env, &std::mem::take(&mut proposals)[..1], delay);
        } else if env.control.trigger_action(Behaviour::SplitPrepares) {
            // Too few to notarize the block, and enough to deny another one its quorum.
            let round = env.get_round();
            let recipients =
                round.context.validators.get_ids().iter().copied().step_by(7).collect();
            let message = Message::Artifact(Route::Leaf, Artifact::Proposal(proposals.remove(0)));
            env.delay_message(
                get_delay_until_turn(env, schedule),
                Envelope { recipients, message },
            );
        }
        Plan { height, view, proposals, send_time }
    }

    fn forge_body(&self, env: &mut Environment, schedule: &ViewSchedule, header: &mut Header) {
        let (control, delay) = (env.control.clone(), env.network_delay);
        let cutoff_time = schedule.inclusion_cutoff;
        if control.trigger_action(Behaviour::Censor) {
            // The margin keeps the proposal complete at members that got a batch earlier.
            self.history.truncate_segments(&mut header.lanes, |record| {
                !record.has_censored_entry || record.verification_time < cutoff_time + delay / 2
            });
        }
        if control.trigger_action(Behaviour::BorderlineProposal) {
            self.history.truncate_segments(&mut header.lanes, |record| {
                record.verification_time < cutoff_time + delay / 10
            });
        }
        if control.trigger_action(Behaviour::OmitLanes) {
            header.lanes.retain(|_| env.sampler.sample_below(2) == 0);
        }
        if control.trigger_action(Behaviour::EmptyProposal) {
            (header.batches, header.lanes) = (Vec::new(), Vec::new());
        }
        let is_unfinished = control.trigger_action(Behaviour::UnfinishedProposal);
        if let Some(segment) = header.lanes.first_mut().filter(|_| is_unfinished) {
            segment.tip_id = LaneBatchId(env.sample_hash().0);
        } else if is_unfinished || control.trigger_action(Behaviour::InvalidBatch) {
            header.batches = vec![create_invalid_batch(header.height).compute_reference()];
        }
    }

    /// Names a valid batch that spreads while the hold deadline of rank 0 passes.
    fn add_late_batch(
        &mut self,
        env: &mut Environment,
        schedule: &ViewSchedule,
        header: &mut Header,
    ) {
        let body = ValidatorTransactionBody {
            validator: env.local_id,
            signed_height: header.height,
            operation: ValidatorOperation::Heartbeat { nonce: [0; 16] },
        };
        let id = body.compute_id(&env.chain_id);
        let signature = env.signer.sign_identity(VALIDATOR_TRANSACTION_NAMESPACE, &id.0);
        let entry = Entry::Validator(Box::new(ValidatorTransaction { body, signature }));
        let batch = Arc::new(Batch::from_entries(&[entry]));
        header.batches = vec![batch.compute_reference()];
        let release_time = schedule.get_hold_deadline(0).saturating_sub(env.network_delay * 3 / 5);
        let message = Message::BatchAnnouncement(header.height, header.batches[0]);
        let envelope = Envelope { recipients: env.neighbours.clone(), message };
        env.delay_message(release_time.saturating_sub(env.clock.get_time()), envelope);
        self.late_batch = Some((release_time, batch));
    }
}

/// Returns the delay after which a message arrives just before the turn of rank 1.
fn get_delay_until_turn(env: &Environment, schedule: &ViewSchedule) -> Duration {
    schedule.get_turn_time(1).saturating_sub(env.clock.get_time() + env.network_delay * 3 / 10)
}

/// Sends each of `proposals` to another half of the group after `delay`, marked as not to be
/// relayed.
fn split_group(env: &mut Environment, proposals: &[Proposal], delay: Duration) {
    request_shares(env, proposals);
    let members = env.control.get_group_members();
    for (half, proposal) in members.chunks(members.len().div_ceil(2).max(1)).zip(proposals) {
        let message = Message::Artifact(Route::Leaf, Artifact::Proposal(proposal.clone()));
        env.delay_message(delay, Envelope { recipients: half.to_vec(), message });
    }
}

/// Tells the faulty members to sign `proposals`; see the `splits` module.
fn request_shares(env: &mut Environment, proposals: &[Proposal]) {
    for proposal in proposals {
        let request = Message::HeaderRequest(proposal.header.compute_id());
        env.send_message(&env.control.get_group_members(), request);
    }
}

/// Returns the two headers that differ from `header` at most in the timestamp's lowest bit.
fn list_variants(header: &Header) -> [Header; 2] {
    [0, 1].map(|bit| Header { timestamp_ms: header.timestamp_ms ^ bit, ..header.clone() })
}

fn get_min_timestamp_ms(env: &Environment) -> u64 {
    let context = &env.get_round().context;
    let version = ProtocolVersion::from_number(context.version);
    context.parent.time.select_next_timestamp_ms(&context.parameters, version, 0)
}

fn forge_timestamp(env: &mut Environment, header: &mut Header) {
    if env.control.trigger_action(Behaviour::BackdatedProposal) {
        header.timestamp_ms = get_min_timestamp_ms(env);
    }
    if env.control.trigger_action(Behaviour::FutureProposal) {
        // Within the clock tolerance, just beyond it, and far beyond it.
        let delay_ms = env.network_delay.as_millis() as u64;
        let offsets_ms = [2 * delay_ms, 4 * delay_ms, 3_600_000];
        header.timestamp_ms += offsets_ms[env.sampler.sample_below(3) as usize];
    }
}

fn sign_proposal(
    env: &Environment,
    view: View,
    header: Header,
    ticket: Option<Ticket>,
) -> Proposal {
    let payload =
        compute_proposal_payload(&env.chain_id, header.height, view, &header.compute_id());
    let signature = env.signer.sign_identity(PROPOSAL_NAMESPACE, &payload.0);
    Proposal { view, signer: env.local_id, header: Arc::new(header), signature, ticket }
}
