//! One node's part in the protocol: the roles of the other modules, joined together.
//!
//! Handlers validate and store a message, relay it, or answer a request. [`Replica::poll_actions`]
//! then evaluates every rule against the stored state, so no rule depends on the order in which its
//! preconditions arrive.

mod blocks;
mod diagnosis;
mod dispatch;
mod height_proofs;
mod links;
mod observing;
mod participation;
mod postponing;
mod proposing;
mod public_roles;
mod ranking;
mod relay;
mod repair;
mod restart;
mod round;
mod signing;
mod verifying;
mod volunteering;
mod voting;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dervanta_lanes::LaneEvent;
use dervanta_overlay::Retry;
use dervanta_types::encoding::hash_value;
use dervanta_types::{Height, SliceSet, TransactionId, ValidatorId, View};

pub use self::diagnosis::{HeldSignatures, RoundProgress, StepRoles};
use self::participation::Participation;
use self::round::Round;
use crate::catch_up::CatchUp;
use crate::deferred::DeferredMessages;
use crate::environment::Environment;
use crate::fence::Fence;
use crate::lane_store::LaneStore;
use crate::safety::HeightSafety;
use crate::time_witness::TimeWitness;
use crate::volunteers::Volunteers;
use crate::{
    Action, HeightContext, Input, Now, Overlay, ReplicaConfig, SafetyRecord, SafetyState, Subject,
    UNREGISTERED_ID, ViewSchedule,
};

/// The consensus state machine of one node.
///
/// The host calls [`Replica::handle_input`] for any number of inputs and then
/// [`Replica::poll_actions`]. It polls again at [`Replica::get_next_deadline`].
pub struct Replica {
    env: Environment,
    safety: SafetyState,
    overlay: Overlay,
    fence: Fence,
    is_checkpoint_pending: bool,
    round: Round,
    lanes: LaneStore,
    /// Whether an [`Action::VerifySlices`] is in progress.
    is_verifying: bool,
    /// The ID of the newest heartbeat, with the time from which another may replace it.
    heartbeat: Option<(TransactionId, Duration)>,
    time_witness: TimeWitness,
    participation: Participation,
    catch_up: CatchUp,
    deferred: DeferredMessages,
    /// Outlives the round, because the next beacon's share leaves before that height starts.
    share_retries: BTreeMap<Subject, Retry>,
    volunteers: Volunteers,
    status_retry: Retry,
    link_retry: Retry,
}

impl Replica {
    /// Starts at the height of `context`, with the content of the safety log.
    pub fn new(
        config: ReplicaConfig,
        safety: SafetyState,
        context: HeightContext,
        now: Now,
    ) -> Self {
        let nonce_hash = hash_value("dervanta/fence-nonce", &config.seed);
        let nonce = *nonce_hash.0.first_chunk().expect("a hash has 32 bytes");
        let catch_up_seed = hash_value("dervanta/catch-up", &config.seed);
        let mut env = Environment::new(config, &context.parameters);
        env.clock.set_time(now);
        let overlay = Overlay {
            local_id: env.local_id,
            needs_fence: env.local_id != UNREGISTERED_ID,
            seeds: Vec::new(),
            next_validators: context.validators.get_ids().into(),
        };
        env.join_grid(context.validators.get_ids(), &overlay.next_validators);
        let round = Round::new(&mut env, context, &safety, None);
        let mut replica = Self {
            fence: Fence::new(nonce, &safety, now.monotonic),
            is_checkpoint_pending: false,
            catch_up: CatchUp::new(&env, catch_up_seed),
            env,
            safety,
            overlay,
            round,
            lanes: LaneStore::default(),
            is_verifying: false,
            heartbeat: None,
            time_witness: TimeWitness::default(),
            participation: Participation::default(),
            deferred: DeferredMessages::default(),
            share_retries: BTreeMap::new(),
            volunteers: Volunteers::default(),
            status_retry: Retry::default(),
            link_retry: Retry::default(),
        };
        replica.apply_context();
        replica
    }

    /// Sets whether the operator has supplied a checkpoint that the chain is not yet known to contain.
    /// The replica then only follows the chain, because any signature could contradict it.
    pub fn set_checkpoint_pending(&mut self, is_pending: bool) {
        self.is_checkpoint_pending = is_pending;
    }

    /// Sets whether other validators can dial this node, which is assumed at the start.
    pub fn set_dialable(&mut self, is_dialable: bool) {
        self.env.is_dialable = is_dialable;
    }

    /// Validates and stores `input`.
    pub fn handle_input(&mut self, now: Now, input: Input) {
        self.env.clock.set_time(now);
        match input {
            Input::Message(peer, message) => self.handle_message(peer, message),
            Input::LinkChanged { peer, is_connected } => {
                self.handle_link_change(peer, is_connected)
            }
            Input::OverlayChanged(overlay) => self.set_overlay(overlay),
            Input::Lane(event) => self.handle_lane_event(event),
            Input::HeightProven(height) => self.record_proven_height(height),
            Input::HeartbeatRequested => self.submit_heartbeat(),
            Input::BatchVerified { height, reference, is_valid } => {
                if height == self.round.height {
                    self.round.proposer_batches.record_verdict(reference, is_valid);
                }
            }
            Input::SlicesVerified(request, verdicts) => {
                self.handle_slice_verdicts(&request, &verdicts)
            }
            Input::SharesCombined(result) => self.handle_combined_shares(&result),
            Input::AggregatesSearched(result) => {
                self.round.collector.finish_search(&mut self.env, self.round.height, *result)
            }
            Input::Executed(context) => self.start_height(*context),
        }
        self.drain_inbox();
    }

    /// Applies every rule that is due, and returns all actions since the last poll.
    #[must_use]
    pub fn poll_actions(&mut self, now: Now) -> Vec<Action> {
        self.env.clock.set_time(now);
        loop {
            self.env.clock.clear_deadlines();
            self.apply_rules();
            if self.env.inbox.is_empty() {
                return std::mem::take(&mut self.env.actions);
            }
            self.drain_inbox();
        }
    }

    /// Returns the monotonic time of the next poll that the last one asked for.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.env.clock.get_next_deadline()
    }

    /// Returns the local validator, or [`UNREGISTERED_ID`].
    pub fn get_local_id(&self) -> ValidatorId {
        self.env.local_id
    }

    /// Returns the height in progress.
    pub fn get_height(&self) -> Height {
        self.round.height
    }

    /// Returns the current view.
    pub fn get_view(&self) -> View {
        self.get_height_safety().finality.get_view()
    }

    /// Returns the deadlines of the current view, or `None` until the beacon is known.
    pub fn get_view_schedule(&self) -> Option<ViewSchedule> {
        self.round.get_slots().map(|slots| slots.schedule)
    }

    /// Returns whether the node is in the current validator set and its restart fence is final.
    pub fn is_voting(&self) -> bool {
        self.is_member() && self.fence.is_final()
    }

    /// Returns whether a known block lacks part of its body, or the local proposal may wait for
    /// batches. Otherwise a verified lane batch needs no poll of its own.
    pub fn is_awaiting_batches(&self) -> bool {
        self.round.blocks.values().any(|pending| pending.block.is_none())
            || self.get_batch_deadline().is_some_and(|time| self.env.clock.get_time() < time)
    }

    /// Returns the content of the safety log, for compaction.
    pub fn get_safety_state(&self) -> &SafetyState {
        &self.safety
    }

    /// The rules are ordered so that each sees the effects of those that can enable it.
    fn apply_rules(&mut self) {
        self.maintain_sources();
        self.update_volunteers();
        self.report_split();
        self.reject_fraudulent_blocks();
        self.collect_certificates();
        self.search_aggregates();
        self.send_postponed_relay();
        self.apply_fetched_block();
        self.verify_due_proposals();
        let may_sign = self.poll_signing_permission();
        if may_sign {
            self.propose_block();
        }
        let ranking = self.rank_proposals();
        if !self.is_checkpoint_pending {
            self.send_shares(&ranking);
        }
        if may_sign {
            self.cast_votes(&ranking);
        }
        if !self.is_checkpoint_pending {
            self.send_votes();
        }
        self.record_wait();
        self.send_aggregates();
        self.fetch_blocks(&ranking);
        self.verify_slices(&ranking);
        self.prepare_execution(&ranking);
        self.execute_final_block();
        if !self.is_checkpoint_pending {
            self.send_sample_vote();
        }
        self.send_sample_sum();
        self.certify_sample();
        self.renew_fence();
        self.send_status();
        self.maintain_collector_links();
    }

    fn drain_inbox(&mut self) {
        while let Some((peer, message)) = self.env.inbox.pop_front() {
            self.handle_message(peer, message);
        }
    }

    fn start_height(&mut self, context: HeightContext) {
        let height = context.get_height();
        if height <= self.round.height {
            return;
        }
        if !Arc::ptr_eq(&context.validators, &self.round.context.validators) {
            self.env.join_grid(context.validators.get_ids(), &self.overlay.next_validators);
        }
        self.env.set_parameters(&context.parameters);
        self.fence.record_progress(context.parent.statement.height, self.env.clock.get_time());
        let round = Round::new(&mut self.env, context, &self.safety, Some(&self.round));
        let previous_round = std::mem::replace(&mut self.round, round);
        self.round.share_collector = previous_round.share_collector;
        self.round.share_collector.retain_subjects(|&subject| subject == Subject::Beacon(height));
        self.round.is_fence_final = self.fence.is_final();
        self.catch_up.start_height(height);
        self.deferred.start_height(height, |peer| self.env.is_neighbour(peer));
        self.apply_context();
        if let Some(beacon) = previous_round.next_beacon
            && previous_round.height.get_next() == height
        {
            self.accept_group_signature(Subject::Beacon(height), beacon);
        }
        self.replay_deferred_messages();
    }

    fn apply_context(&mut self) {
        let round = &self.round;
        self.lanes.start_height(round.height, &round.context);
        let restored_blocks = round.blocks.values().filter_map(|pending| pending.block.as_ref());
        for batch in restored_blocks.flat_map(|block| &block.lane_batches) {
            let (batch, now) = ((batch.header.compute_id(), batch.clone()), round.start_time);
            self.lanes.add_batch(&round.context, batch, SliceSet::NONE, now);
        }
        self.check_log_against_state();
        self.attest_time();
        self.start_participation_height();
    }

    fn handle_lane_event(&mut self, event: LaneEvent) {
        let now = self.env.clock.get_time();
        match event {
            LaneEvent::BatchVerified(id, batch, slices) => {
                self.lanes.add_batch(&self.round.context, (id, batch), slices, now);
            }
            LaneEvent::FraudProven(term, sequence) => self.lanes.set_fraud(term, sequence, now),
            LaneEvent::Equivocated(term) => self.lanes.record_equivocation(term),
            LaneEvent::ProposerBatch(height, batch) if height == self.round.height => {
                self.round.own_batch = Some(batch);
                self.round.adopt_own_batch(&mut self.env);
            }
            LaneEvent::ProposerBatch(..) => {}
            LaneEvent::VerificationDeferred(is_deferred) => {
                self.lanes.has_deferred_batches = is_deferred
            }
            LaneEvent::Isolated(is_isolated) => self.lanes.is_isolated = is_isolated,
        }
    }

    fn replay_deferred_messages(&mut self) {
        self.env.inbox.extend(self.deferred.take_messages());
    }

    fn get_height_safety(&self) -> &HeightSafety {
        self.safety.get_height(self.round.height)
    }

    fn is_decided(&self) -> bool {
        self.get_height_safety().commit_certificate.is_some()
    }

    /// Appends `record`. It becomes durable with the next signed record, if not before.
    fn append_record(&mut self, record: SafetyRecord) {
        self.safety.apply_record(record.clone());
        self.env.actions.push(Action::AppendSafetyRecord(record));
    }

    /// Makes `record` and all before it durable ahead of any later action.
    fn persist_record(&mut self, record: SafetyRecord) {
        self.append_record(record);
        self.env.actions.push(Action::SyncSafetyLog);
    }
}
