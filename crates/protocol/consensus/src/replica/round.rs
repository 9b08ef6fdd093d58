//! The volatile state of the height in progress.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dervanta_crypto::{BlsSignature, Hash};
use dervanta_lanes::LaneRequest;
use dervanta_overlay::Retry;
use dervanta_types::{
    Batch, Block, BlockId, Certificate, Header, Height, ProtocolVersion, ValidatorId, Vote,
    VoteKind, compute_randomness,
};

use crate::aggregator::Aggregator;
use crate::collector::Collector;
use crate::environment::Environment;
use crate::lane_store::LaneStore;
use crate::proposer_batches::ProposerBatches;
use crate::ranks::rank_proposers;
use crate::roles::{EpochRoles, GroupRoles, VoteRoles};
use crate::shares::ShareCollector;
use crate::slots::Slots;
use crate::timing::{ViewDelay, ViewSchedule};
use crate::{Finality, HeightContext, SafetyState, Subject};

/// A valid header, and the state of its body.
pub(super) struct PendingBlock {
    pub header: Arc<Header>,
    /// The peer that delivered the header.
    pub sender: Option<ValidatorId>,
    /// The monotonic time at which the header was known and its timestamp reached.
    arrival_time: Duration,
    /// The `is_chosen` of the last request for its segments.
    pub was_requested_as_chosen: Option<bool>,
    /// Whether the data path knows that the block has a certificate.
    pub is_verification_waived: bool,
    /// The block, once its whole body is present.
    pub block: Option<Block>,
}

impl PendingBlock {
    pub fn new(env: &Environment, header: Arc<Header>, sender: Option<ValidatorId>) -> Self {
        let wait = env.clock.get_time_until(header.timestamp_ms).min(env.timing.clock_tolerance);
        let arrival_time = env.clock.get_time() + wait;
        Self {
            header,
            sender,
            arrival_time,
            was_requested_as_chosen: None,
            is_verification_waived: false,
            block: None,
        }
    }
}

/// What follows from the height's beacon.
pub(super) struct Selection {
    pub beacon: BlsSignature,
    pub group_roles: GroupRoles,
    pub vote_roles: VoteRoles,
    /// The current view.
    pub slots: Slots,
    pub randomness: Hash,
}

pub(super) struct Round {
    pub height: Height,
    pub context: HeightContext,
    pub start_time: Duration,
    /// Whether the previous height was decided here as it happened, and not fetched or loaded.
    pub is_live: bool,
    /// The newest height whose block named a batch. One that the replica has not seen counts as such.
    pub nonempty_height: Height,
    /// Neighbours that have reported being at this height.
    pub neighbours_at_height: BTreeSet<ValidatorId>,
    pub epoch_roles: Arc<EpochRoles>,
    pub parent_roles: GroupRoles,
    pub parent_header: Option<Arc<Header>>,
    /// The [`PendingBlock::arrival_time`] of the parent, if it was seen before it was final.
    parent_arrival_time: Option<Duration>,
    pub state_signature: Option<BlsSignature>,
    pub selection: Option<Selection>,
    /// The next height's beacon, which can be known while the host still executes this block.
    pub next_beacon: Option<BlsSignature>,
    pub blocks: BTreeMap<BlockId, PendingBlock>,
    pub header_retries: BTreeMap<BlockId, Retry>,
    pub proposer_batches: ProposerBatches,
    /// The entries that the local validator adds to its proposal.
    pub own_batch: Option<Arc<Batch>>,
    pub share_collector: ShareCollector,
    pub aggregator: Aggregator,
    pub collector: Collector,
    pub vote_retries: BTreeMap<Vote, Retry>,
    /// Primary aggregators whose links have come up since the last poll.
    pub reconnected_aggregators: BTreeSet<ValidatorId>,
    pub has_heartbeat: bool,
    /// Whether the local restart fence was final at an earlier height.
    pub is_fence_final: bool,
    /// The block of the newest [`crate::Action::PrepareExecution`].
    pub speculative_block_id: Option<BlockId>,
    /// The block that the host is executing.
    pub final_block: Option<Block>,
    pub is_final_block_fetched: bool,
}

impl Round {
    pub fn new(
        env: &mut Environment,
        context: HeightContext,
        safety: &SafetyState,
        previous: Option<&Round>,
    ) -> Self {
        let height = context.get_height();
        let previous_roles = previous.map(|round| &round.epoch_roles);
        let epoch_roles = EpochRoles::load_roles(&env.chain_id, &context, previous_roles);
        let previous = previous.filter(|round| round.height.get_next() == height);
        let parent_block = previous.and_then(|round| round.final_block.as_ref());
        let mut proposer_batches = ProposerBatches::new(height, parent_block);
        let mut blocks = BTreeMap::new();
        for (&block_id, block) in safety.get_height(height).iter_blocks() {
            let pending = PendingBlock::new(env, block.header.clone(), None);
            blocks.insert(block_id, PendingBlock { block: Some(block.clone()), ..pending });
            proposer_batches.restore_block(block);
            env.send_lane_request(LaneRequest::RestoreBatches(block.lane_batches.clone()));
        }
        Self {
            height,
            start_time: env.clock.get_time(),
            is_live: previous
                .is_some_and(|round| round.final_block.is_some() && !round.is_final_block_fetched),
            nonempty_height: match previous.zip(parent_block) {
                Some((round, block)) if block.header.sum_body_bytes() == 0 => round.nonempty_height,
                _ => context.parent.statement.height,
            },
            neighbours_at_height: BTreeSet::new(),
            epoch_roles,
            parent_roles: GroupRoles::select_parent_group(&env.chain_id, &context),
            parent_header: parent_block.map(|block| block.header.clone()),
            parent_arrival_time: previous
                .and_then(|round| round.blocks.get(&context.get_parent_id()))
                .map(|pending| pending.arrival_time),
            context,
            state_signature: None,
            selection: None,
            next_beacon: None,
            blocks,
            header_retries: BTreeMap::new(),
            proposer_batches,
            own_batch: None,
            share_collector: ShareCollector::default(),
            aggregator: Aggregator::default(),
            collector: Collector::default(),
            vote_retries: BTreeMap::new(),
            reconnected_aggregators: BTreeSet::new(),
            has_heartbeat: false,
            is_fence_final: false,
            speculative_block_id: None,
            final_block: None,
            is_final_block_fetched: false,
        }
    }

    pub fn get_slots(&self) -> Option<&Slots> {
        self.selection.as_ref().map(|selection| &selection.slots)
    }

    /// Returns the age of the newest final block by the wall clock.
    pub fn get_parent_age(&self, env: &Environment) -> Duration {
        env.clock.get_time_since(self.context.parent.statement.timestamp_ms)
    }

    pub fn get_header(&self, block_id: &BlockId) -> Option<&Arc<Header>> {
        self.blocks.get(block_id).map(|pending| &pending.header)
    }

    /// Returns whether the block is known, and names a batch that a proof rejects.
    pub fn includes_fraud(&self, lanes: &LaneStore, block_id: &BlockId) -> bool {
        self.get_header(block_id).is_some_and(|header| lanes.rejects_segments(&header.lanes))
    }

    /// Returns whether the node has verified exactly this commit `certificate` of the parent.
    pub fn has_parent_certificate(&self, certificate: &Certificate) -> bool {
        let held = self.blocks.values().map(|pending| &pending.header.parent_certificate);
        held.chain([&self.context.parent.certificate]).flatten().any(|held| held == certificate)
    }

    /// Returns whether the node has verified exactly this `signature` on the parent's state.
    pub fn has_state_signature(&self, signature: BlsSignature) -> bool {
        let held = self.blocks.values().map(|pending| pending.header.parent_state_signature);
        held.chain([self.state_signature]).any(|held| held == Some(signature))
    }

    /// Completes the proposals that name the same batch as `own_batch`, without a download.
    pub fn adopt_own_batch(&mut self, env: &mut Environment) {
        if let Some(batch) = &self.own_batch {
            let headers = self.blocks.values().map(|pending| &*pending.header);
            self.proposer_batches.adopt_batch(env, batch, headers);
        }
    }

    /// Returns the lowest valid timestamp of this height that is not behind the wall clock.
    pub fn select_timestamp_ms(&self, env: &Environment) -> u64 {
        let version = ProtocolVersion::from_number(self.context.version);
        self.context.parent.time.select_next_timestamp_ms(
            &env.parameters,
            version,
            env.clock.get_unix_ms(),
        )
    }

    /// Returns whether `timestamp_ms` is a short fall, although the wall clock shows no correction.
    pub fn is_unfounded_fall(&self, env: &Environment, timestamp_ms: u64) -> bool {
        self.context.parent.time.is_unfounded_fall(
            &env.parameters,
            timestamp_ms,
            env.clock.get_unix_ms(),
        )
    }

    /// Returns whether the ledger holds the rise to `timestamp_ms` as a jump.
    fn is_jump(&self, env: &Environment, timestamp_ms: u64) -> bool {
        self.context.parent.time.is_jump(&env.parameters, timestamp_ms)
    }

    /// Returns whether `timestamp_ms` is no jump, although that of a proposal made at the monotonic
    /// `seal_time` or later is one. The ledger would confirm a clock step at once.
    pub fn conceals_jump(&self, env: &Environment, timestamp_ms: u64, seal_time: Duration) -> bool {
        let wait_ms = seal_time.saturating_sub(env.clock.get_time()).as_millis() as u64;
        self.is_jump(env, env.clock.get_unix_ms().saturating_add(wait_ms))
            && !self.is_jump(env, timestamp_ms)
    }

    /// Returns the monotonic time from which a block may be proposed.
    fn compute_round_end(&self, env: &Environment) -> Duration {
        // A wall clock that is far behind must not postpone the view timer.
        let max_wait = env.timing.round_interval + env.timing.clock_tolerance;
        let wait = env.clock.get_time_until(self.select_timestamp_ms(env)).min(max_wait);
        // A forward clock step would shorten the round, and the jump would be smaller than the step.
        let max_timestamp_ms = env.clock.get_unix_ms().saturating_add(max_wait.as_millis() as u64);
        let parent_time = self.parent_arrival_time.filter(|_| self.is_jump(env, max_timestamp_ms));
        let min_end = parent_time.map_or(Duration::ZERO, |time| time + env.timing.round_interval);
        min_end.max(env.clock.get_time() + wait)
    }

    /// Assigns the roles of the height from its verified `beacon`, and starts the view timer.
    pub fn select_roles(
        &mut self,
        env: &mut Environment,
        beacon: BlsSignature,
        finality: &Finality,
    ) {
        let randomness = compute_randomness(&env.chain_id, Some(&beacon));
        let group_roles = GroupRoles::select_group(&self.context, &randomness);
        let (epoch, candidates) = (self.epoch_roles.clone(), &self.context.role_candidates);
        let vote_roles = VoteRoles::from_epoch(epoch, candidates, env.local_id, &randomness);
        if group_roles.get_member_index(env.local_id).is_some() {
            env.prepare_links(group_roles.collectors.get_primary_ids());
        }
        if vote_roles.aggregators.is_primary(env.local_id) {
            env.prepare_links(vote_roles.collectors.get_primary_ids());
        }
        let slots = self.create_slots(env, &randomness, finality, None);
        self.selection = Some(Selection { beacon, group_roles, vote_roles, slots, randomness });
    }

    /// Starts the view that `finality` has reached, and frees what only earlier views needed.
    pub fn start_view(&mut self, env: &mut Environment, safety: &SafetyState, lanes: &LaneStore) {
        let safety = safety.get_height(self.height);
        let Some(mut selection) = self.selection.take() else { return };
        // The next view must not carry a block that has ended this one.
        selection.slots.notarizations.retain(|held| !self.includes_fraud(lanes, &held.block_id));
        selection.slots =
            self.create_slots(env, &selection.randomness, &safety.finality, Some(&selection.slots));
        let carried_id = selection.slots.carried_id;
        self.selection = Some(selection);
        let previous_view = safety.finality.get_view().get_previous();
        let prepared_id = previous_view.and_then(|view| safety.finality.get_prepared_block(view));
        let repeated_id = safety.finality.get_block_to_repeat();
        self.blocks.retain(|&id, _| {
            safety.has_block(&id) || [prepared_id, repeated_id, carried_id].contains(&Some(id))
        });
        let batches = self.blocks.values().flat_map(|pending| &pending.header.batches);
        self.proposer_batches.retain_batches(&batches.copied().collect());
        self.share_collector
            .retain_subjects(|subject| !matches!(subject, Subject::Notarization(..)));
    }

    fn create_slots(
        &self,
        env: &mut Environment,
        randomness: &Hash,
        finality: &Finality,
        previous: Option<&Slots>,
    ) -> Slots {
        let view = finality.get_view();
        let now = env.clock.get_time();
        let round_end = self.compute_round_end(env);
        // After a local timeout or a split, others are likely to have voted skip instead of commit.
        let awaits_commit = !previous.is_some_and(|slots| slots.is_split)
            && view.get_previous().is_some_and(|ended| {
                !finality.is_skipped(ended)
                    && !finality.iter_own_votes().any(|vote| vote == (ended, VoteKind::Skip))
            });
        let carried_id = previous
            .filter(|_| !awaits_commit)
            .and_then(|slots| slots.select_carried_block(finality, now));
        let delay = match (awaits_commit, self.is_fence_final) {
            (true, _) => ViewDelay::Commit,
            _ if carried_id.is_some() => ViewDelay::CarriedBlock,
            (false, false) => ViewDelay::Fences,
            (false, true) => ViewDelay::None,
        };
        // The state's shares leave only after execution, and need one hop and one broadcast.
        let awaits_signature = self.context.needs_state_signature && view.get_previous().is_none();
        let entry_time = now + env.timing.network_delay * 3 / 2 * u32::from(awaits_signature);
        let schedule = ViewSchedule::new(&env.timing, view, entry_time, round_end, delay);
        let ranking = rank_proposers(
            randomness,
            view,
            self.context.validators.get_ids(),
            &self.context.role_candidates,
        );
        let proposers = ranking.clone();
        env.send_lane_request(LaneRequest::SetProposers { height: self.height, proposers });
        Slots::new(view, schedule, ranking, carried_id)
    }
}
