//! Moves each lane's batches to every node: pushed along trees, and pulled where a push is late.

mod branches;
mod deferred_responses;
mod fraud_proofs;
mod probe;
mod pull;
mod regions;
mod status_schedule;
mod stripes;
mod subscribers;
mod term_log;
mod tickets;
mod tree;
mod upload_budget;
mod verifier;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_overlay::{BanCause, is_guest};
use dervanta_types::{LaneBatch, LaneBatchId, LaneSegment, SliceSet, TermId, ValidatorId};

use self::branches::Fetch;
use self::deferred_responses::DeferredResponses;
use self::fraud_proofs::FraudProofs;
use self::probe::Probe;
use self::pull::{Position, Puller};

pub(crate) use self::regions::count_produced_copies;
use self::status_schedule::StatusSchedule;
use self::stripes::StripeCollector;
use self::subscribers::Subscribers;
use self::term_log::TermLog;
use self::tree::Trees;
use self::upload_budget::UploadBudget;
use self::verifier::Verifier;
use crate::environment::{Environment, UploadClass};
use crate::{BatchVerdict, Content, Message, TermTip};

/// A node requests or decodes at most this many batches beyond those that it has announced.
const MAX_LOOKAHEAD_COUNT: u32 = 16;
/// Number of neighbours that learn at once of a pulled batch, which their push has missed too.
const PULL_STATUS_COUNT: usize = 4;
/// The same for a push from outside the tree, which a faulty producer may give to few nodes.
const UNEXPECTED_PUSH_STATUS_COUNT: usize = 12;

/// What the rest of the node learns from dissemination.
pub(crate) enum Report {
    Verified {
        id: LaneBatchId,
        batch: Arc<LaneBatch>,
        slices: SliceSet,
    },
    /// A batch has extended the term's main branch. Its verification may be much later.
    Announced(Arc<LaneBatch>),
    /// The batch with this sequence number holds an invalid entry.
    Invalid(TermId, u32),
    /// Replaces the sequence number of the term's first batch for which a fraud proof holds.
    FraudProven(TermId, Option<u32>),
    /// The term's batches are not one chain. Other nodes may not know that.
    BranchEnded(TermId),
    /// The node has passed on a proof.
    Equivocated(TermId),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Delivery {
    Push,
    Response,
}

pub(crate) struct Dissemination {
    /// One for each term of the schedule.
    logs: BTreeMap<TermId, TermLog>,
    trees: Trees,
    subscribers: Subscribers,
    puller: Puller,
    probe: Probe,
    stripes: StripeCollector,
    fetches: BTreeMap<LaneSegment, Fetch>,
    early_tickets: tickets::EarlyTickets,
    fraud_proofs: FraudProofs,
    budget: UploadBudget,
    deferred_responses: DeferredResponses,
    pub verifier: Verifier,
    statuses: StatusSchedule,
    reports: Vec<Report>,
}

impl Dissemination {
    pub fn new(env: &Environment) -> Self {
        let terms = env.tip.schedule.get_terms().iter();
        Self {
            logs: terms.map(|&term| (term.id, TermLog::new(term))).collect(),
            trees: Trees::new(),
            subscribers: Subscribers::new(),
            puller: Puller::default(),
            probe: Probe::default(),
            stripes: StripeCollector::default(),
            fetches: BTreeMap::new(),
            early_tickets: BTreeMap::new(),
            fraud_proofs: FraudProofs::default(),
            budget: UploadBudget::new(env),
            deferred_responses: DeferredResponses::default(),
            verifier: Verifier::default(),
            statuses: StatusSchedule::default(),
            reports: Vec::new(),
        }
    }

    /// Applies the schedule of a new tip.
    pub fn follow_tip(&mut self, env: &mut Environment) {
        self.logs.retain(|&id, _| env.tip.schedule.get_term(id).is_some());
        self.fetches.clear();
        self.verifier.follow_tip();
        self.budget.follow_tip(env);
        self.subscribers.follow_tip(env);
        for &term in env.tip.schedule.get_terms() {
            let log = self.logs.entry(term.id).or_insert_with(|| TermLog::new(term));
            log.advance_term(env, term);
            if log.conflicts_with_final_tip() {
                self.end_main_branch(term.id);
            }
        }
        let is_pending = |(term, sequence): &Position| {
            self.logs.get(term).is_some_and(|log| *sequence >= log.term.final_batch_count)
        };
        self.puller.retain_positions(env, is_pending);
        self.stripes.retain_positions(is_pending);
        self.prune_fraud_proofs(env);
        self.poll_early_tickets(env);
    }

    /// Returns whether the pushes of most lanes are late.
    pub fn is_congested(&self, env: &Environment) -> bool {
        self.trees.is_congested(env)
    }

    pub fn remove_peer(&mut self, peer: ValidatorId) {
        self.trees.remove_peer(peer);
        self.puller.remove_peer(peer);
        self.subscribers.remove_peer(peer);
        self.budget.remove_peer(peer);
    }

    /// Spreads a batch of the local producer, which has verified the entries.
    pub fn publish_batch(&mut self, env: &mut Environment, batch: Arc<LaneBatch>) {
        let header = batch.header;
        let Some(log) = self.logs.get_mut(&header.term) else { return };
        debug_assert_eq!(header.sequence, log.published_count, "{:?} equivocates", header.term);
        // Peers can request any stored batch, and two with one sequence number are slashable.
        if header.sequence == log.published_count {
            log.published_count += 1;
            log.insert_batch(header.compute_id(), batch, true);
            self.announce_batches(env, header.term, None);
        }
    }

    /// Starts the verification that is due, and returns whether new entries should wait for it.
    pub fn poll_verification(
        &mut self,
        env: &mut Environment,
        is_awaited: impl Fn(&Environment, &LaneBatch) -> bool,
        awaits_every_batch: bool,
    ) -> bool {
        self.verifier.start_verification(env, &mut self.logs, is_awaited, awaits_every_batch);
        self.verifier.is_blocking(env)
    }

    pub fn finish_verification(&mut self, env: &Environment, verdicts: &[BatchVerdict]) {
        let proofs = self.verifier.finish_verification(&mut self.logs, verdicts, &mut self.reports);
        // With one shard, every node finds an invalid entry by itself.
        for proof in proofs.into_iter().filter(|_| env.has_shards()) {
            self.add_fraud_claim(env, None, proof);
        }
    }

    pub fn handle_message(&mut self, env: &mut Environment, peer: ValidatorId, message: Message) {
        match message.content {
            Content::Push(_) | Content::Response(_) if is_guest(peer) => {}
            Content::Push(batch) => self.handle_batch(env, peer, batch, Delivery::Push),
            Content::Response(batch) => self.handle_batch(env, peer, batch, Delivery::Response),
            Content::Stripe(stripe) => self.relay_stripe(env, peer, stripe),
            Content::RelayedStripe(stripe) => self.collect_stripe(env, peer, stripe),
            Content::Subscription(lanes) => self.subscribers.handle_subscription(env, peer, lanes),
            Content::BatchRequest(term, sequence) => {
                let batch = self.logs.get(&term).and_then(|log| log.get_main_batch(sequence));
                self.serve_batches(env, peer, batch.cloned().into_iter().collect());
            }
            Content::BranchRequest { term, tip_id, batch_count } => {
                let branch =
                    self.logs.get(&term).into_iter().flat_map(|log| log.iter_branch(tip_id));
                self.serve_batches(env, peer, branch.take(batch_count as usize).cloned().collect());
            }
            Content::Status => self.probe.record_status(env, peer, &message.tips),
            Content::StatusRequest if self.budget.charge_peer(env, peer, 0) => {
                self.send_message(env, &[peer], Content::Status);
            }
            Content::Equivocation(batches) if env.is_neighbour(peer) => {
                self.handle_equivocation(env, peer, *batches);
            }
            Content::StandbyTicket(term, ticket) if env.is_neighbour(peer) => {
                self.handle_ticket(env, peer, term, ticket);
            }
            Content::FraudProof(proof) if env.is_neighbour(peer) => {
                self.add_fraud_claim(env, Some(peer), proof);
            }
            _ => {}
        }
        if env.is_neighbour(peer) {
            for tip in message.tips.into_iter().take(2 * self.logs.len()) {
                self.handle_tip(env, peer, tip);
            }
        }
    }

    /// Evaluates every rule, and returns what has become known since the last poll.
    pub fn poll_reports(&mut self, env: &mut Environment) -> Vec<Report> {
        if self.logs.values().any(TermLog::may_have_unannounced_batch) {
            for index in 0..env.tip.schedule.get_terms().len() {
                self.announce_batches(env, env.tip.schedule.get_terms()[index].id, None);
            }
        }
        while let Some((peer, batch)) = self.deferred_responses.poll_response(env) {
            self.serve_batches(env, peer, vec![batch]);
        }
        self.poll_fetches(env);
        self.start_proof_checks(env);
        for (peer, (term, sequence)) in self.puller.poll_requests(env, &self.trees) {
            self.send_message(env, &[peer], Content::BatchRequest(term, sequence));
        }
        self.send_statuses(env);
        self.logs.values_mut().for_each(|log| log.poll_reports(env, &mut self.reports));
        std::mem::take(&mut self.reports)
    }

    fn handle_tip(&mut self, env: &mut Environment, peer: ValidatorId, tip: TermTip) {
        let Some(log) = self.logs.get(&tip.term).filter(|log| !log.has_evidence) else { return };
        let last_sequence = tip.sequence.min(log.get_announced_count() + MAX_LOOKAHEAD_COUNT - 1);
        let is_other_branch =
            log.get_main_id(tip.sequence).is_some_and(|id| !id.0.starts_with(&tip.id_prefix));
        // If two consecutive batches are not linked, a peer beyond them has a batch that conflicts with one.
        let next_sequence = log.get_announced_count();
        let conflicting_sequences = if is_other_branch {
            Some(tip.sequence..=tip.sequence)
        } else {
            (tip.sequence >= next_sequence && log.find_conflicting_predecessor().is_some())
                .then(|| next_sequence.saturating_sub(1)..=next_sequence)
        };
        for sequence in conflicting_sequences.into_iter().flatten() {
            if self.budget.charge_peer(env, peer, 0) {
                self.send_message(env, &[peer], Content::BatchRequest(tip.term, sequence));
            }
        }
        if last_sequence < next_sequence {
            return;
        }
        // The batch is probably on its way to a preferred peer too.
        let extra_delay =
            if env.is_fallback_parent(peer) { env.limits.delay / 3 } else { Duration::ZERO };
        self.add_holder(env, peer, tip.term, last_sequence, extra_delay);
    }

    /// Records that `peer` holds `term` up to `last_sequence`.
    fn add_holder(
        &mut self,
        env: &Environment,
        peer: ValidatorId,
        term: TermId,
        last_sequence: u32,
        extra_delay: Duration,
    ) {
        let log = &self.logs[&term];
        let sequences = log.get_announced_count()..=last_sequence;
        for sequence in sequences.filter(|&sequence| log.needs_sequence(env, sequence)) {
            self.puller.add_holder(env, (term, sequence), peer, extra_delay);
        }
    }

    fn handle_batch(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        batch: Arc<LaneBatch>,
        delivery: Delivery,
    ) {
        let (term, sequence) = (batch.header.term, batch.header.sequence);
        let Some(producer) = self.logs.get(&term).map(|log| log.term.producer) else { return };
        let is_first = self.accept_batch(env, peer, batch);
        if !is_first
            && self.puller.record_duplicate(env, (term, sequence), peer, delivery)
            && delivery == Delivery::Push
        {
            self.trees.record_late_push(env, term.get_tree_index(), peer);
        }
        let gateways =
            env.tip.topology.get_regional_gateways(term.get_tree_index(), env.tip.local_id);
        let is_from_tree = self.trees.is_parent(term.get_tree_index(), peer)
            || (peer == producer && gateways.contains(&env.tip.local_id));
        match delivery {
            Delivery::Push if is_first && !is_from_tree => {
                self.statuses.request_statuses(UNEXPECTED_PUSH_STATUS_COUNT)
            }
            Delivery::Response if is_first => self.statuses.request_statuses(PULL_STATUS_COUNT),
            _ => {}
        }
        match delivery {
            Delivery::Push if peer != producer => {
                self.trees.record_push(env, term.get_tree_index(), peer, is_first)
            }
            Delivery::Push if is_first => {
                self.trees.record_direct_delivery(env, term.get_tree_index(), peer)
            }
            Delivery::Response if is_first && env.is_neighbour(peer) => {
                self.trees.record_pull(env, term.get_tree_index(), peer);
            }
            _ => {}
        }
    }

    /// Stores a batch of a known term if it is new, needed and signed, and returns whether it is.
    fn accept_batch(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        batch: Arc<LaneBatch>,
    ) -> bool {
        let (header, id) = (batch.header, batch.header.compute_id());
        let log = &self.logs[&header.term];
        if log.get_batch(&id).is_some() {
            return false;
        }
        let conflicting_batch =
            log.get_main_batch(header.sequence).filter(|_| !log.has_evidence).cloned();
        let is_needed =
            log.needs_sequence(env, header.sequence) || self.is_fetching(env, id, &header);
        if !is_needed && conflicting_batch.is_none() {
            return false;
        }
        // This is no cause for a ban, since a correct peer's tip can still be of version 3.
        if env.tip.has_weights && !batch.has_correct_weight() {
            return false;
        }
        if !env.verify_batch_signature(log.term.producer, id, &batch.signature)
            || !batch.is_payload_consistent()
        {
            env.ban_peer(
                peer,
                BanCause::InvalidLaneBatch { term: header.term, sequence: header.sequence },
            );
            return false;
        }
        if let Some(conflicting_batch) = conflicting_batch {
            self.report_equivocation(
                env,
                [
                    (conflicting_batch.header, conflicting_batch.signature),
                    (header, batch.signature),
                ],
            );
        }
        if is_needed {
            self.store_batch(env, peer, id, batch);
        }
        is_needed
    }

    fn store_batch(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        id: LaneBatchId,
        batch: Arc<LaneBatch>,
    ) {
        let position @ (term, _) = (batch.header.term, batch.header.sequence);
        let Some(log) = self.logs.get_mut(&term) else { return };
        log.insert_batch(id, batch, false);
        self.puller.record_arrival(env, position, peer);
        self.stripes.remove_position(&position);
        self.announce_batches(env, term, Some(peer));
    }

    /// Pushes the batches that extend the main branch of `term`. `sender` holds them already.
    fn announce_batches(
        &mut self,
        env: &mut Environment,
        term: TermId,
        sender: Option<ValidatorId>,
    ) {
        let producer = self.logs[&term].term.producer;
        while let Some(batch) = self.logs.get_mut(&term).and_then(|log| log.announce_batch(env)) {
            self.reports.push(Report::Announced(batch.clone()));
            let mut subscribers = self.subscribers.route_batch(env, &batch.header);
            if producer == env.tip.local_id {
                self.send_to_regions(env, &batch, subscribers);
                continue;
            }
            if sender.is_none() {
                // The rate limit has delayed it, so the statuses at its arrival did not name it.
                self.statuses.request_statuses(PULL_STATUS_COUNT);
            }
            subscribers.retain(|&peer| peer != producer && Some(peer) != sender);
            self.send_message(env, &subscribers, Content::Push(batch));
        }
        let log = &self.logs[&term];
        if let Some(tip_id) = log.find_conflicting_predecessor().filter(|_| !log.has_equivocated) {
            self.end_main_branch(term);
            let request = Content::BranchRequest { term, tip_id, batch_count: 1 };
            self.send_message(env, sender.as_slice(), request);
        }
    }

    fn serve_batches(
        &mut self,
        env: &mut Environment,
        peer: ValidatorId,
        batches: Vec<Arc<LaneBatch>>,
    ) {
        for batch in batches {
            // A dropped request would cost its sender a timeout, which each further one doubles.
            if env.mesh_peers.contains(&peer) && !env.may_upload(UploadClass::MeshResponse) {
                self.deferred_responses.add_response(env, peer, batch);
                continue;
            }
            if !self.budget.charge_response(env, peer, &batch.header) {
                return;
            }
            self.send_message(env, &[peer], Content::Response(batch));
        }
    }

    fn send_statuses(&mut self, env: &mut Environment) {
        let count = self.statuses.poll_status_count(env, self.trees.is_congested(env));
        if count > 0 {
            let recipients = env.sample_peers(&env.list_neighbours(), count);
            // Only a peer's tip leads from a branch that has ended to the proof.
            let needs_tips = env.mesh_peers.is_empty()
                || self.logs.values().any(|log| log.has_equivocated && !log.has_evidence);
            let content = if needs_tips { Content::StatusRequest } else { Content::Status };
            self.send_message(env, &recipients, content);
        }
    }

    fn send_message(&self, env: &mut Environment, recipients: &[ValidatorId], content: Content) {
        if !recipients.is_empty() {
            let tips = self.logs.values().filter_map(TermLog::get_tip).collect();
            env.send_message(recipients, tips, content);
        }
    }
}
