//! The steps of a block. `docs/spec/membership.md` specifies the rules.

mod attestations;
mod bonds;
mod dkg;
mod epoch;
mod former_validators;
mod income;
mod producers;
mod quota;
mod rotation;
mod samples;
mod transactions;
mod upgrades;

use dervanta_crypto::Hash;
use dervanta_overlay::RegionSizes;
use dervanta_types::{
    Bitmap, Block, ChainId, Height, ProtocolVersion, ValidatorId, ValidatorTransaction,
    compute_randomness,
};

use self::quota::Quotas;
pub use self::quota::{
    MAX_BOND_CHECKS_PER_BLOCK, MAX_EVIDENCE_CHECKS_PER_BLOCK, MAX_LATE_VERDICTS_PER_BLOCK,
    MAX_VERDICTS_PER_BLOCK,
};
use crate::state::State;
use crate::status::BlockTime;
use crate::{DealingArithmetic, Event, Offence, ValidatorStage};

/// Everything besides its transactions that determines a block's effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MembershipContext<'a> {
    /// Chain that bond requests and evidence are signed for.
    pub chain_id: ChainId,
    /// Height of the block.
    pub height: Height,
    /// Confirmed time of the block, by which bonds lock and unlock.
    pub confirmed_time_ms: u64,
    /// Randomness of this height.
    pub randomness: Hash,
    /// Signers of the header's parent certificate; `None` at height 1.
    pub parent_signers: Option<&'a Bitmap>,
    /// Whether the header carries the signature on the parent's state.
    pub is_parent_certified: bool,
    /// The lane segments, and the batch of each entry; `None` in a simulation without lanes.
    pub block: Option<&'a Block>,
}

impl<'a> MembershipContext<'a> {
    /// Returns the context of `block`.
    pub fn from_block(chain_id: ChainId, block: &'a Block, confirmed_time_ms: u64) -> Self {
        let header = &*block.header;
        Self {
            chain_id,
            height: header.height,
            confirmed_time_ms,
            randomness: compute_randomness(&chain_id, Some(&header.beacon)),
            parent_signers: header.parent_certificate.as_ref().map(|parent| &parent.signers),
            is_parent_certified: header.parent_state_signature.is_some(),
            block: Some(block),
        }
    }
}

/// A block in progress. It is the ledger's
/// [`ValidatorRegistry`](dervanta_types::ValidatorRegistry).
#[must_use = "the state is inconsistent until finish_block"]
pub struct BlockExecution<'a> {
    /// Its `height` is that of the parent until the block is finished.
    state: &'a mut State,
    arithmetic: &'a dyn DealingArithmetic,
    chain_id: ChainId,
    version: ProtocolVersion,
    height: Height,
    confirmed_time_ms: u64,
    /// Whether the timestamp exceeds the confirmed time.
    has_held_jump: bool,
    randomness: Hash,
    events: Vec<Event>,
    quotas: Quotas,
    /// It is counted at the first new region of the block.
    region_sizes: Option<RegionSizes>,
    /// The size of this block's validator set. The last block of an epoch replaces the state's sets.
    validator_count: usize,
    /// Whether the groups' counts of departed and exiting members may be out of date.
    is_recount_due: bool,
}

impl<'a> BlockExecution<'a> {
    pub(crate) fn begin(
        state: &'a mut State,
        context: &MembershipContext<'_>,
        arithmetic: &'a dyn DealingArithmetic,
    ) -> Self {
        let MembershipContext { chain_id, height, confirmed_time_ms, randomness, block, .. } =
            *context;
        assert_eq!(height, state.height.get_next(), "context.height is not the next height");
        let is_parent_logged = context.is_parent_certified && state.groups.is_tip_group_logged();
        let parent_set = state.get_validator_set(state.height).clone();
        let mut execution = Self {
            quotas: Quotas::new(&state.parameters, block),
            validator_count: state.get_validator_set(height).len(),
            version: ProtocolVersion::from_number(state.upgrade.get_version(height)),
            state,
            arithmetic,
            chain_id,
            height,
            confirmed_time_ms,
            has_held_jump: block.is_some_and(|block| block.header.timestamp_ms > confirmed_time_ms),
            randomness,
            events: Vec::new(),
            region_sizes: None,
            is_recount_due: false,
        };
        if height == execution.state.version_2_height {
            execution.discard_pending_groups();
        }
        execution.events.extend(execution.state.activate_upgrade());
        if let Some(block) = block.filter(|_| execution.version.locks_bonds_by_timestamp()) {
            let max_timestamp_ms = &mut execution.state.version_5_extension.max_timestamp_ms;
            *max_timestamp_ms = block.header.timestamp_ms.max(*max_timestamp_ms);
        }
        let rewards_participation = execution.version.rewards_participation();
        if rewards_participation {
            execution.record_validator_set();
        }
        execution.execute_samples();
        execution.record_segments(block.map_or(&[], |block| &block.header.lanes));

        let state = &mut *execution.state;
        if is_parent_logged {
            state.groups.logged_height = state.height;
        }
        let positions = context.parent_signers.into_iter().flat_map(Bitmap::iter_positions);
        let signers = positions.map_while(|position| parent_set.get(position));
        let row_indices = Vec::from_iter(signers.map(|&id| state.registry.get_row_index(id)));
        state.registry.record_row_activity(&row_indices, state.height);
        if rewards_participation {
            state.extension.participation.record_votes(&row_indices, state.height);
        }
        execution
    }

    /// Runs every step that samples with the block's randomness.
    ///
    /// That value is public while the block is built, so these steps precede every effect of the
    /// header and the entries. Whether a block is the first of its version can also be decided
    /// after its beacon, so that block samples nothing.
    fn execute_samples(&mut self) {
        let groups = &mut self.state.groups;
        groups.tip_group = Some(groups.select_entry(&self.randomness).group.clone());
        if self.may_sample() {
            self.sample_producers();
            self.start_key_setups();
        }
        if self.is_last_of_epoch() {
            self.finish_epoch();
        }
    }

    fn is_last_of_epoch(&self) -> bool {
        self.height.get_next().0.is_multiple_of(self.state.parameters.epoch_length)
    }

    fn may_sample(&self) -> bool {
        self.height != self.state.version_height
    }

    fn get_time(&self) -> BlockTime {
        BlockTime { height: self.height, confirmed_time_ms: self.confirmed_time_ms }
    }

    /// Returns the time from which a bond stays locked, if this block ends a duty.
    fn get_duty_time(&self) -> BlockTime {
        let max_timestamp_ms = self.state.version_5_extension.max_timestamp_ms;
        BlockTime {
            confirmed_time_ms: self.confirmed_time_ms.max(max_timestamp_ms),
            ..self.get_time()
        }
    }

    /// Executes the block's validator transactions, whose signatures the caller has verified, and
    /// the steps that end a block. Returns the events of the whole block.
    pub fn finish_block<'b>(
        mut self,
        transactions: impl Iterator<Item = &'b ValidatorTransaction>,
    ) -> Vec<Event> {
        self.execute_transactions(transactions);
        self.count_attestations();
        self.renew_terms();
        self.evaluate_complaints();
        self.advance_key_setups();
        self.recount_departures();
        let parent_keys = self.state.groups.list_active_keys();
        self.activate_groups();
        self.retire_groups();
        self.recount_departures();
        self.record_key_change(&parent_keys);

        self.state.height = self.height;
        self.events.extend(self.state.schedule_upgrade());
        if self.version.rewards_participation() {
            self.rotate_sample();
            if self.is_last_of_epoch() {
                self.distribute_pool();
            }
            self.state.freeze_role_candidates();
            self.state.extension.participation.commit_changes();
        }
        self.state.registry.commit_changes();
        self.state.extension.declarations.commit_changes();
        self.state.groups.terms.commit_changes();
        self.events
    }

    /// Takes the whole bond of `validator`, unless it is slashed or withdrawn already.
    fn slash_validator(&mut self, validator: ValidatorId, offence: Offence) {
        let State { registry, churn, .. } = &mut *self.state;
        let lifecycle = registry.edit_lifecycle(validator);
        if lifecycle.check_bonded().is_err() {
            return;
        }
        if lifecycle.join_height.is_none() {
            lifecycle.exit_height.get_or_insert(self.height);
            churn.join_queue.retain(|&id| id != validator);
        } else if !lifecycle.is_departed() {
            churn.departure_heights.push_back(self.height);
            churn.exit_queue.retain(|&id| id != validator);
        }
        lifecycle.stage = ValidatorStage::Slashed;
        let penalty = std::mem::take(&mut lifecycle.bond);
        self.events.push(Event::Slashed { validator, offence, penalty });
        self.is_recount_due = true;
    }
}
