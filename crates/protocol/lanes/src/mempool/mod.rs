//! Moves entries from their entry nodes into batches.
//!
//! The `router` of an entry node chooses the producers, `forwarding` carries an entry there, the
//! producer queues it among its `candidates`, and `coverage` tells all of them when to stop.

mod activity;
mod attempts;
mod backlog;
mod candidates;
mod coverage;
mod fair_queue;
mod fingerprint;
mod forwarding;
mod producer;
mod producer_fences;
mod retry_budget;
mod router;
mod suspects;

use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::Hash;
use dervanta_overlay::{RequestBudget, is_guest};
use dervanta_types::encoding::get_encoded_size;
use dervanta_types::{Batch, Entry, Height, LaneBatch, TermId, TransactionId, ValidatorId};

use self::candidates::Candidates;
use self::coverage::Coverage;
use self::forwarding::{Intake, MAX_RELAY_COUNT, Origin, Outbox, Route};
use self::producer::Producer;
use self::producer_fences::{ProducerFences, lacks_lanes};
use self::router::Router;
use self::suspects::Suspects;
use crate::environment::Environment;
use crate::standby::LaneFailure;
use crate::{Action, EntryVerdict, LaneEvent};

/// Upper bound on the encoded length of a batch's entry count.
const LIST_PREFIX_BYTES: usize = 3;

pub(crate) struct Mempool {
    router: Router,
    intake: Intake,
    outbox: Outbox,
    candidates: Candidates,
    producer: Producer,
    producer_fences: ProducerFences,
    coverage: Coverage,
    budget: RequestBudget,
    suspects: Suspects,
    /// The height in progress at the replica, and the best ranks of its view.
    proposers: (Height, Vec<ValidatorId>),
    next_proposer_batch_time: Duration,
    /// Height of the newest block that the host has started to execute.
    execution_height: Height,
}

impl Mempool {
    /// `seed` must be secret.
    pub fn new(env: &Environment, seed: &Hash) -> Self {
        Self {
            router: Router::default(),
            intake: Intake::default(),
            outbox: Outbox::default(),
            candidates: Candidates::default(),
            producer: Producer::default(),
            producer_fences: ProducerFences::default(),
            coverage: Coverage::new(seed),
            budget: RequestBudget::new(env.limits.delay),
            suspects: Suspects::default(),
            proposers: Default::default(),
            next_proposer_batch_time: Duration::ZERO,
            execution_height: Height(0),
        }
    }

    pub fn submit_entries(&mut self, env: &Environment, entries: Vec<(TransactionId, Entry)>) {
        for (id, entry) in entries {
            if entry.get_expiry() > env.tip.height {
                self.candidates.has_new_entries |=
                    self.producer_fences.add_entry(env, id, &entry, false);
                self.router.hold_entry(env, &self.coverage, id, entry);
            }
        }
    }

    pub fn withdraw_entries(&mut self, env: &Environment, ids: &[TransactionId]) {
        self.router.discard_entries(env, ids);
        self.producer_fences.remove_entries(ids);
    }

    pub fn record_refused_retry(&mut self, env: &Environment) {
        self.router.backlog.record_refused_retry(env);
    }

    pub fn set_execution_height(&mut self, height: Height) {
        self.execution_height = height;
    }

    /// Returns whether the host is executing a block.
    pub fn is_executing(&self, env: &Environment) -> bool {
        self.execution_height > env.tip.height
    }

    pub fn set_fence_height(&mut self, env: &Environment, height: Height) {
        self.coverage.activity.restart_timeouts(env);
        self.producer.fence_height = Some(height);
        self.set_standby_height(height);
    }

    pub fn set_standby_height(&mut self, height: Height) {
        self.producer.standby_height.get_or_insert(height);
    }

    /// Returns the evidence on which the node would open a standby term now, if it may open one.
    pub fn find_standby_cause(&self, env: &Environment) -> Option<LaneFailure> {
        self.router
            .find_lane_failure(env, &self.coverage)
            .filter(|_| self.may_open_standby_term(env))
    }

    /// Returns whether no earlier run can have opened the term, and the node has no active scheduled term.
    fn may_open_standby_term(&self, env: &Environment) -> bool {
        let mut terms = env.tip.schedule.get_scheduled_terms().iter();
        self.producer.standby_height.is_some_and(|height| height <= env.tip.height)
            && !terms
                .any(|term| term.producer == env.tip.local_id && term.is_active(env.tip.height))
    }

    pub fn set_proposers(
        &mut self,
        env: &Environment,
        height: Height,
        proposers: Vec<ValidatorId>,
    ) {
        self.proposers = (height, proposers);
        self.candidates.has_new_entries = true;
        if self.coverage.list_live_terms(env).is_empty() {
            self.router.restart_validator_attempts();
        }
    }

    pub fn remove_peer(&mut self, peer: ValidatorId) {
        if is_guest(peer) {
            self.budget.remove_peer(peer);
        }
    }

    /// Records a signed `batch`, whose verification can be much later.
    pub fn record_announcement(&mut self, env: &Environment, batch: &LaneBatch) {
        self.coverage.record_announcement(env, batch);
    }

    /// Records a verified `batch`.
    pub fn record_batch(&mut self, env: &mut Environment, batch: &LaneBatch) {
        let (entries, deferral) = self.coverage.record_verification(env, batch);
        self.router.record_batch(env, &self.coverage, batch.header.term, &entries, deferral);
        self.router.backlog.record_batch(env, &batch.payload);
    }

    pub fn record_invalid_batch(&mut self, term: TermId, sequence: u32) {
        self.coverage.record_invalid_batch(term, sequence);
    }

    pub fn record_equivocation(&mut self, term: TermId) {
        self.coverage.record_equivocation(term);
    }

    pub fn follow_tip(&mut self, env: &mut Environment, included_ids: &[TransactionId]) {
        self.router.remove_entries(env, included_ids);
        self.router.remove_expired_entries(env);
        self.candidates.follow_tip(env, included_ids);
        self.producer_fences.follow_tip(env, included_ids);
        self.coverage.follow_tip(env);
        self.suspects.ban_forgers(env);
        env.update_capacity(self.coverage.does_tip_omit_old_batches(env));
        self.router.remove_covered_backlog(env, &self.coverage);
    }

    /// Takes entries from `peer`, which may forward at the rate of two lanes.
    pub fn handle_forward(
        &mut self,
        env: &Environment,
        peer: ValidatorId,
        target: ValidatorId,
        relay_count: u8,
        check_height: Height,
        entries: Vec<Entry>,
    ) {
        let is_local = target == env.tip.local_id;
        let cost = env.limits.compute_lane_time(get_encoded_size(&entries)) / 2;
        if (!is_local && relay_count == 0)
            || !self.suspects.accepts_entries(env, peer, check_height)
            || !self.budget.charge_peer(peer, cost, env.get_time())
        {
            return;
        }
        let relay_count = relay_count.min(MAX_RELAY_COUNT).saturating_sub(1);
        let origin = Origin {
            peer,
            route: Route { target, relay_count, path_count: 1 },
            later_height: Some(check_height).filter(|&height| height > env.tip.height),
        };
        // A larger entry would stay at the head of its queue, and would never cost its signer a bond.
        let max_bytes = env.limits.max_payload_bytes.saturating_sub(LIST_PREFIX_BYTES);
        for entry in entries.into_iter().filter(|entry| entry.get_weight() <= max_bytes) {
            // Retries peak when the node is slowest, so a repeat costs only a hash and a lookup.
            let id = entry.compute_id(&env.chain_id);
            let is_queued = is_local && self.candidates.contains_entry(&id);
            if !is_queued && !self.coverage.covers_entry(env, &id, &entry) {
                self.intake.add_entry(env, origin, id, entry);
            }
        }
    }

    pub fn finish_check(&mut self, env: &mut Environment, verdicts: Vec<EntryVerdict>) {
        let check_height = self.intake.check_height;
        for ((Origin { peer, route, later_height }, (id, entry)), verdict) in
            self.intake.finish_check().zip(verdicts)
        {
            match verdict {
                EntryVerdict::Valid(_) if env.tip.keys.has_stale_signer(&entry, check_height) => {}
                EntryVerdict::Valid(admission) if route.target == env.tip.local_id => {
                    self.candidates.has_new_entries |=
                        self.producer_fences.add_entry(env, id, &entry, later_height.is_some());
                    self.candidates.add_entry(env, id, entry, admission);
                }
                EntryVerdict::Valid(_) => self.outbox.add_entry(route, entry),
                EntryVerdict::Forged => {
                    let sender = (peer, later_height.unwrap_or(Height(0)));
                    self.suspects.record_forgery(env, sender, (id, entry));
                }
                EntryVerdict::Unusable => {}
            }
        }
        self.suspects.ban_forgers(env);
    }

    pub fn finish_verification(&mut self, is_valid: bool) {
        self.candidates.finish_verification(is_valid);
    }

    /// Returns the batches that the local producer signs now.
    pub fn produce_batches(&mut self, env: &mut Environment) -> Vec<Arc<LaneBatch>> {
        self.producer.poll_batches(env, &mut self.candidates, &self.coverage)
    }

    /// Returns whether the node holds submitted entries, or is the producer of a term.
    pub fn has_entries_or_term(&self, env: &Environment) -> bool {
        self.router.has_entries()
            || env.tip.schedule.get_terms().iter().any(|term| term.producer == env.tip.local_id)
    }

    /// Returns whether any batch can change what the node publishes or admits.
    pub fn awaits_every_batch(&self, env: &Environment) -> bool {
        self.producer.is_producing(env) || self.router.backlog.awaits_every_batch()
    }

    /// Returns whether `batch` holds an entry of the node's backlog.
    pub fn has_waiting_entry(&self, env: &Environment, batch: &LaneBatch) -> bool {
        self.router.backlog.has_waiting_entry(env, &batch.payload)
    }

    /// Moves every entry that is due one step toward a batch. The node's own wait unless `may_route`.
    pub fn move_entries(&mut self, env: &mut Environment, may_route: bool) {
        self.router.backlog.update_limit(env, &self.coverage);
        self.coverage.extend_active_periods(env);
        let local_id = env.tip.local_id;
        let (height, proposers) = &self.proposers;
        let proposers = if *height > env.tip.height { proposers.as_slice() } else { &[] };
        let attempts = may_route.then(|| self.router.poll_attempts(env, &self.coverage, proposers));
        for (route, id, entry) in attempts.into_iter().flatten() {
            if route.target == local_id {
                self.intake.add_entry(
                    env,
                    Origin { peer: local_id, route, later_height: None },
                    id,
                    entry,
                );
            } else {
                self.outbox.add_entry(route, entry);
            }
        }
        let is_producing = self.producer.is_producing(env);
        if !proposers.is_empty() && (!is_producing || self.coverage.have_all_lanes_failed(env)) {
            self.update_proposer_batch(env, proposers.contains(&local_id));
        }
        if !is_producing && !self.coverage.have_all_lanes_failed(env) {
            self.pass_to_successor(env);
        }
        self.producer_fences.relay_entries(env, &self.coverage, &mut self.outbox);
        self.intake.start_check(env);
        self.candidates.start_verification(env);
        self.outbox.send_entries(env, self.execution_height.max(env.tip.height));
    }

    /// Passes on what arrives just after the local term's end, which saves those entries a retry.
    fn pass_to_successor(&mut self, env: &Environment) {
        let Some(target) = self.producer.find_successor(env) else { return };
        let route = Route { target, relay_count: MAX_RELAY_COUNT, path_count: 1 };
        while let Some((_, _, entry)) =
            self.candidates.take_entry(env, &self.coverage, usize::MAX, true)
        {
            self.outbox.add_entry(route, entry);
        }
    }

    /// Without a public rank, the batch holds only the producers' fences, and so is the same at every
    /// node. It wins the view if the larger batches of the public ranks spread too slowly.
    fn update_proposer_batch(&mut self, env: &mut Environment, has_public_rank: bool) {
        if !self.candidates.has_new_entries || !env.clock.has_reached(self.next_proposer_batch_time)
        {
            return;
        }
        self.candidates.has_new_entries = false;
        let max_bytes = env.limits.max_payload_bytes.saturating_sub(LIST_PREFIX_BYTES);
        let mut entries = self.producer_fences.list_entries(env, &self.coverage);
        if !entries.is_empty() && !lacks_lanes(env, &self.coverage) {
            entries.clear();
        }
        if has_public_rank {
            let free_bytes = max_bytes.saturating_sub(entries.iter().map(Entry::get_weight).sum());
            let mut candidates = self.candidates.list_entries(env, &self.coverage, free_bytes);
            candidates.retain(|entry| !entries.contains(entry));
            entries.extend(candidates);
        }
        if !entries.is_empty() {
            self.next_proposer_batch_time = env.get_time() + env.limits.batch_interval / 4;
            let event =
                LaneEvent::ProposerBatch(self.proposers.0, Arc::new(Batch::from_entries(&entries)));
            env.actions.push(Action::Notify(event));
        }
    }
}
