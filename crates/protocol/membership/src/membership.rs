//! The public interface of the state machine.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use dervanta_crypto::bls::{VerifyingKey, VoteScheme};
use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_types::encoding::{Versioned, get_encoded_size, hash_value};
use dervanta_types::{
    Amount, CertifiedState, ChainId, ChainParticipation, Declaration, Entry, ExitWaitReason,
    GroupId, GroupKey, Height, LaneSchedule, OpenSample, Parameters, Region, RoleCandidates,
    ShardPlan, ValidatorId, ValidatorParticipation, ValidatorPriority, ValidatorTransaction,
    ValidatorTransactionBody,
};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::declarations::{DeclarationRecord, is_mostly_undeclared};
use crate::encoded_size::EncodedSize;
use crate::state::State;
use crate::{
    BlockExecution, CurveArithmetic, DealingArithmetic, Event, Group, GroupEntry, GroupTerm,
    KeyLog, KeySetup, MembershipContext, Rejection, StateError, Upgrade, Validator, ValidatorStage,
    ValidatorStatus,
};

/// Validators, validator sets, groups and DKGs after some block.
///
/// Clones share the state, and a block copies only its small parts and those that it changes.
/// Deserialization checks the invariants that the reads rely on.
/// Only a comparison of [`Self::compute_hash`] with a trusted value shows that a state is
/// authentic, and only an authentic state may execute blocks.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Membership {
    state: Arc<State>,
}

impl Versioned for Membership {
    const FORMAT_VERSION: u8 = 2;
}

/// The preimage of the commitment to a [`Membership`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipSummary {
    /// Size of the encoded state. It bounds what a peer's snapshot can make a node decode.
    pub size_bytes: u64,
    content_hash: Hash,
}

impl MembershipSummary {
    /// Returns the commitment.
    pub fn compute_hash(&self) -> Hash {
        hash_value("dervanta/membership-summary", self)
    }
}

impl Membership {
    pub(crate) fn load_state(mut state: State) -> Result<Self, StateError> {
        state.finish_loading()?;
        Ok(Self { state: Arc::new(state) })
    }

    /// Returns the protocol constants.
    pub fn get_parameters(&self) -> &Parameters {
        &self.state.parameters
    }

    /// Returns the height of the last executed block.
    pub fn get_height(&self) -> Height {
        self.state.height
    }

    /// Returns the height of the first block of protocol version 2, or 0 if genesis has at least
    /// that version. While the tip has version 1, it is the next height.
    pub fn get_version_2_height(&self) -> Height {
        self.state.version_2_height
    }

    /// Returns the ID of the next DKG, which exceeds that of every earlier group.
    pub(crate) fn get_next_group_id(&self) -> GroupId {
        self.state.schedule.next_group_id
    }

    /// Returns the progress toward the next protocol version.
    pub fn get_upgrade(&self) -> &Upgrade {
        &self.state.upgrade
    }

    /// Returns the number of validators whose readiness counts toward the next protocol version.
    pub fn count_signals(&self) -> usize {
        self.state.count_signals()
    }

    /// Returns the ciphersuite of the votes at `height`.
    pub fn get_vote_scheme(&self, height: Height) -> VoteScheme {
        self.state.get_vote_scheme(height)
    }

    /// Returns the record of `validator`, if it is registered.
    pub fn get_validator(&self, validator: ValidatorId) -> Option<&Validator> {
        self.state.registry.find_record(validator)
    }

    /// Returns the registered validators, ascending by ID.
    pub fn iter_validators(&self) -> impl ExactSizeIterator<Item = (ValidatorId, &Validator)> {
        self.state.registry.iter_validators()
    }

    /// Returns whether `validator` was registered, and has left the state with its keys.
    pub fn is_removed_validator(&self, validator: ValidatorId) -> bool {
        validator < self.state.registry.get_next_id() && self.get_validator(validator).is_none()
    }

    /// Returns the commitment to the records of [`Self::iter_validators`].
    pub fn get_registry_hash(&self) -> Hash {
        self.state.registry.get_records_hash()
    }

    /// Returns a value that changes with the stage, the region, the exit height or the number of
    /// groups of any validator. It is for caches, and no part of a commitment.
    pub fn compute_lifecycles_hash(&self) -> Hash {
        self.state.registry.compute_lifecycles_hash()
    }

    /// Returns the validator that registered `identity_key`.
    pub fn find_validator(&self, identity_key: &Ed25519PublicKey) -> Option<ValidatorId> {
        self.state.registry.key_index.find_validator(identity_key)
    }

    /// Returns the state of `validator`, if it is registered.
    pub fn get_validator_status(&self, validator: ValidatorId) -> Option<ValidatorStatus> {
        let State { registry, bond_lock, height, .. } = &*self.state;
        let lifecycle = registry.find_lifecycle(validator)?;
        Some(ValidatorStatus {
            stage: lifecycle.stage,
            bond: lifecycle.bond,
            join_height: lifecycle.join_height,
            exit_height: lifecycle.exit_height,
            unlock_height: lifecycle.get_unlock_height(bond_lock),
            unlock_timestamp_ms: lifecycle.get_unlock_timestamp_ms(bond_lock, height.get_next()),
            group_count: lifecycle.group_count,
            last_seen_height: registry.get_last_seen_height(validator),
        })
    }

    /// Returns what each requested exit without an `exit_height` waits for.
    pub fn list_exit_wait_reasons(&self) -> BTreeMap<ValidatorId, ExitWaitReason> {
        self.state.list_exit_wait_reasons()
    }

    /// Returns the sum of all bonds, which equals the ledger's bonded coins.
    pub fn compute_bonded_coins(&self) -> Amount {
        let bonds = self.state.registry.iter_lifecycles().map(|(_, lifecycle)| lifecycle.bond.0);
        Amount(bonds.fold(0, u64::saturating_add))
    }

    /// Returns the validators that vote at `height`, in position order.
    ///
    /// The state holds the epoch of the next height, and the epochs before and after that one. Any
    /// other height gets the nearest of those sets.
    pub fn get_validator_set(&self, height: Height) -> &Arc<[ValidatorId]> {
        self.state.get_validator_set(height)
    }

    /// Returns the candidates for the roles of the next height.
    pub fn get_role_candidates(&self) -> RoleCandidates {
        self.state.get_role_candidates()
    }

    /// Returns the candidates for the roles of the last executed block's height.
    pub fn get_tip_role_candidates(&self) -> RoleCandidates {
        self.state.extension.participation.role_candidates[0].clone()
    }

    /// Returns the randomness that seeds the roles of the next height's epoch, and of the epoch after.
    pub fn get_epoch_randomness(&self) -> [Option<Hash>; 2] {
        self.state.extension.epoch_randomness
    }

    /// Returns what determines the verification shards of the next height, if it has several.
    ///
    /// A set has shards only if a block after the first of protocol version 6 has fixed it, or a
    /// genesis of that version. The order of a genesis set derives from the ceremony's seed.
    pub fn get_shard_plan(&self) -> Option<ShardPlan> {
        let state = &*self.state;
        let (validator_set, epoch_length) =
            (&state.validator_sets[1], state.parameters.epoch_length);
        let epoch = state.height.get_next().0 / epoch_length;
        let fixing_height = Height((epoch.saturating_sub(1) * epoch_length).saturating_sub(1));
        let is_sharded = state.get_version().has_verification_shards()
            && (state.version_height == Height(0) || fixing_height > state.version_height);
        let validator_count = validator_set.len();
        let shard_count = state.parameters.compute_shard_count(validator_count);
        let [randomness, _] = state.extension.epoch_randomness;
        (is_sharded && shard_count > 1).then(|| ShardPlan {
            validator_count,
            shard_count,
            randomness: randomness.unwrap_or(validator_set.get_hash()),
        })
    }

    /// Returns the sample that accepts participation certificates.
    pub fn get_open_sample(&self) -> Option<&OpenSample> {
        self.state.extension.participation.sample.as_ref().map(|sample| &sample.progress)
    }

    /// Returns whether `validator` is missing from a counted sample within an epoch's length of the
    /// last. Its aggregators may be hiding it, and serve for that long.
    pub fn has_missed_sample(&self, validator: ValidatorId) -> bool {
        let epoch_length = self.state.parameters.epoch_length;
        (self.get_validator_participation(validator).and_then(|record| record.last_missed_height))
            .zip(self.get_participation().sample)
            .is_some_and(|(height, sample)| height.0 + epoch_length > sample.height.0)
    }

    /// Returns the margin, the size of the live set and the coins of the validators' income.
    pub fn get_participation(&self) -> ChainParticipation {
        let participation = &self.state.extension.participation;
        let validator_count = self.get_validator_set(self.state.height.get_next()).len();
        let absent_count = self.get_role_candidates().count_absences();
        ChainParticipation {
            sample: participation.last_counted_sample,
            sample_count: participation.counted_sample_count,
            live_count: validator_count.saturating_sub(absent_count) as u32,
            income: participation.income,
        }
    }

    /// Returns the votes and the income of `validator`, if it is registered.
    pub fn get_validator_participation(
        &self,
        validator: ValidatorId,
    ) -> Option<ValidatorParticipation> {
        let State { registry, height, extension, .. } = &*self.state;
        let (row_index, participation) =
            (registry.find_row_index(validator)?, &extension.participation);
        let record = participation.income_records.get_or_default(row_index);
        Some(ValidatorParticipation {
            live: registry.get_lifecycle(validator).is_in_set(height.get_next())
                && self.get_role_candidates().is_live(validator),
            last_vote_height: participation.last_vote_heights.get_or_default(row_index),
            last_missed_height: record.last_missed_height,
            sample_count: participation.counted_sample_count,
            signed_sample_count: record.signed_sample_count,
            unpaid_income: record.unpaid_income,
            total_income: record.total_income,
        })
    }

    /// Returns the decoded vote key of `validator`, if it is registered. Clones of the state share
    /// the result.
    pub fn load_vote_key(&self, validator: ValidatorId) -> Option<&VerifyingKey> {
        self.state.registry.load_vote_key(validator)
    }

    /// Returns the producers of the lanes.
    pub fn get_lane_schedule(&self) -> &LaneSchedule {
        &self.state.lanes
    }

    /// Returns the validators of the next height in position order, each with the region that it had
    /// declared before the beacon that assigned its position.
    pub fn iter_set_regions(&self) -> impl Iterator<Item = (ValidatorId, Region)> {
        self.state.validator_sets[1].iter().copied().zip(self.state.set_regions[1].iter().copied())
    }

    /// Returns [`Self::iter_set_regions`], but with the newest declarations while most of that set
    /// has no region, as after genesis.
    pub fn iter_routing_regions(&self) -> impl Iterator<Item = (ValidatorId, Region)> {
        let is_provisional = is_mostly_undeclared(&self.state.set_regions[1]);
        self.iter_set_regions().map(move |(id, region)| {
            (id, if is_provisional { self.state.registry.get_lifecycle(id).region } else { region })
        })
    }

    /// Returns a value that changes with the result of [`Self::iter_routing_regions`].
    pub fn compute_routing_hash(&self) -> Hash {
        let State { validator_sets, set_regions, .. } = &*self.state;
        let set_hashes = [validator_sets[1].get_hash(), set_regions[1].get_hash()];
        hash_value("dervanta/routing", &(set_hashes, self.compute_lifecycles_hash()))
    }

    /// Returns the newest declarations of `validator`, if it is registered.
    pub fn get_declaration(&self, validator: ValidatorId) -> Option<Declaration> {
        let region = self.state.registry.find_lifecycle(validator)?.region;
        let DeclarationRecord { capacity, has_started_region, .. } =
            self.state.get_declaration_record(validator);
        Some(Declaration { region, has_started_region, capacity })
    }

    /// Returns the highest time that over a third of the validators have attested, or 0.
    pub fn get_attested_time_ms(&self) -> u64 {
        self.state.version_5_extension.attested_time_ms
    }

    /// Returns the highest `signed_height` among the executed heartbeats of `validator`.
    pub fn get_last_heartbeat(&self, validator: ValidatorId) -> Option<Height> {
        self.state.registry.find_lifecycle(validator)?.last_heartbeat
    }

    /// Returns the highest height at which the chain shows a vote or heartbeat of `validator`.
    pub fn get_last_signed_height(&self, validator: ValidatorId) -> Option<Height> {
        let registry = &self.state.registry;
        let lifecycle = registry.find_lifecycle(validator)?;
        let last_seen_height = Some(registry.get_last_seen_height(validator));
        // Joining counts as activity, but involves no signature.
        if last_seen_height == lifecycle.join_height {
            lifecycle.last_heartbeat
        } else {
            last_seen_height
        }
    }

    /// Returns whether `validator` can incur the ejection penalty, and is unseen for half of the
    /// ejection timeout, or must show that it runs before it joins.
    pub fn needs_heartbeat(&self, validator: ValidatorId) -> bool {
        let State { registry, parameters, height, .. } = &*self.state;
        let Some(lifecycle) = registry.find_lifecycle(validator) else { return false };
        let unseen_time = height.0.saturating_sub(registry.get_last_seen_height(validator).0);
        let risks_ejection = lifecycle.has_joined(*height)
            && lifecycle.has_duties(height.get_next())
            && !matches!(lifecycle.stage, ValidatorStage::Ejected | ValidatorStage::Slashed)
            && unseen_time >= parameters.ejection_timeout / 2;
        risks_ejection || self.state.needs_join_heartbeat(validator)
    }

    /// Returns the groups that can be selected, ascending by ID. There is at least one.
    pub fn get_active_groups(&self) -> &[Arc<Group>] {
        &self.state.groups.active_groups
    }

    /// Returns the number of active groups that protocol version 1 created.
    pub fn count_version_1_groups(&self) -> usize {
        self.state.count_version_1_groups()
    }

    /// Returns the active group `group_id`.
    pub fn get_group(&self, group_id: GroupId) -> Option<&Arc<Group>> {
        let groups = self.get_active_groups();
        groups.binary_search_by_key(&group_id, |group| group.id).ok().map(|index| &groups[index])
    }

    /// Returns the active group that `randomness` selects.
    pub fn select_group(&self, randomness: &Hash) -> &Arc<Group> {
        self.state.groups.select_entry(randomness).get_group()
    }

    /// Returns the keys of the active groups, ascending by ID.
    pub fn get_group_keys(&self) -> Vec<GroupKey> {
        self.state.groups.list_active_keys()
    }

    /// Returns the changes of [`Self::get_group_keys`].
    pub fn get_key_log(&self) -> &KeyLog {
        &self.state.groups.key_log
    }

    /// Returns whether a certificate of the current state extends the key log, because a client
    /// that has followed the log trusts [`Self::get_tip_group`].
    pub fn is_tip_group_logged(&self) -> bool {
        self.state.groups.is_tip_group_logged()
    }

    /// Offers the key log the certified current `state`, which the next header carries. Call it
    /// before [`Self::begin_block`]. It affects only the log and the commitment.
    pub fn log_certified_state(&mut self, state: CertifiedState) {
        if self.is_tip_group_logged() {
            Arc::make_mut(&mut self.state).groups.key_log.append_update(state);
        }
    }

    /// Returns the group of the last executed block, even if that block retired it. At height 0
    /// there is none, because the selection depends on the chain ID.
    pub fn get_tip_group(&self) -> Option<&Arc<Group>> {
        self.state.groups.tip_group.as_deref()
    }

    /// Returns the terms of the groups that are active or retired within the evidence period, in
    /// order of activation.
    pub fn get_group_terms(&self) -> &[GroupTerm] {
        &self.state.groups.terms
    }

    /// Returns the entries of [`Self::get_active_groups`], in the same order.
    pub fn get_active_entries(&self) -> &[GroupEntry] {
        &self.state.groups.active
    }

    /// Returns the groups that await activation, in order of qualification.
    pub fn get_qualified_groups(&self) -> &[GroupEntry] {
        &self.state.groups.qualified
    }

    /// Returns the group `group_id`, if it is active or awaits activation.
    pub fn get_group_entry(&self, group_id: GroupId) -> Option<&GroupEntry> {
        self.state.groups.find_entry(group_id)
    }

    /// Returns the DKGs in progress, ascending by group ID.
    pub fn get_key_setups(&self) -> impl Iterator<Item = &KeySetup> {
        self.state.key_setups.iter()
    }

    /// Returns the commitment to the whole state. Groups, dealings and tables enter it by their
    /// cached hashes.
    pub fn compute_hash(&self) -> Hash {
        self.compute_summary().compute_hash()
    }

    /// Returns the preimage of [`Self::compute_hash`].
    pub fn compute_summary(&self) -> MembershipSummary {
        let size_bytes = self.state.count_encoded_bytes();
        debug_assert_eq!(size_bytes, get_encoded_size(self), "a cached size is wrong");
        MembershipSummary { size_bytes: size_bytes as u64, content_hash: self.state.compute_hash() }
    }

    /// Returns `false` if the next block would certainly ignore `transaction`, whatever the rest
    /// of the block holds. It performs no curve operation, and disregards the block's budgets.
    pub fn is_useful(&self, transaction: &ValidatorTransaction) -> bool {
        self.is_body_useful(&transaction.body)
    }

    /// Performs [`Self::is_useful`] before `body` is signed.
    pub fn is_body_useful(&self, body: &ValidatorTransactionBody) -> bool {
        self.state.is_useful(body)
    }

    /// Checks whether a producer should include `entry`, whose signature the caller verifies.
    ///
    /// It verifies bond requests, evidence and late complaints, which can take milliseconds, and
    /// applies [`Self::is_useful`]. A malformed dealing or a false complaint in a DKG passes,
    /// because its inclusion costs the sender's bond.
    pub fn verify_entry(&self, chain_id: &ChainId, entry: &Entry) -> Result<(), Rejection> {
        self.verify_entry_with(chain_id, entry, &CurveArithmetic)
    }

    /// Performs [`Self::verify_entry`] with a replacement of the curve arithmetic.
    pub fn verify_entry_with(
        &self,
        chain_id: &ChainId,
        entry: &Entry,
        arithmetic: &dyn DealingArithmetic,
    ) -> Result<(), Rejection> {
        self.state.verify_entry(chain_id, entry, arithmetic)
    }

    /// Returns the priority of `body` for the next block. `seed` should change at each height.
    pub fn get_priority(&self, body: &ValidatorTransactionBody, seed: &Hash) -> ValidatorPriority {
        self.state.get_priority(body, seed)
    }

    /// Activates `version` at the next height, in place of any signals and their schedule.
    pub fn schedule_version(&mut self, version: u32) {
        let activation_height = Some(self.state.height.get_next());
        Arc::make_mut(&mut self.state).upgrade =
            Upgrade { activation_height, ..Upgrade::from_version(version - 1) };
    }

    /// Returns the first height of the last protocol version that replaced the parameters or the
    /// shards; 0 if the chain started with them. Version 5 keeps those of version 4.
    pub fn get_version_height(&self) -> Height {
        self.state.version_height
    }

    /// Makes the next block the first of a protocol version that has `parameters`.
    ///
    /// That block samples nothing, and bonds stay locked for at least as long as before.
    /// `epoch_length` must not change, since it defines the epoch of every height.
    pub fn start_version(&mut self, parameters: Parameters) {
        let state = Arc::make_mut(&mut self.state);
        state.version_height = state.height.get_next();
        state.bond_lock = state.bond_lock.cover_period(&parameters);
        state.parameters = parameters;
    }

    /// Starts the next block. The ledger executes its transactions against the result, and
    /// [`BlockExecution::finish_block`] completes the block.
    ///
    /// # Panics
    ///
    /// Panics if `context.height` is not the next height.
    pub fn begin_block(&mut self, context: &MembershipContext<'_>) -> BlockExecution<'_> {
        self.begin_block_with(context, &CurveArithmetic)
    }

    /// Performs [`Self::begin_block`] with a replacement of the curve arithmetic.
    pub fn begin_block_with<'a>(
        &'a mut self,
        context: &MembershipContext<'_>,
        arithmetic: &'a dyn DealingArithmetic,
    ) -> BlockExecution<'a> {
        BlockExecution::begin(Arc::make_mut(&mut self.state), context, arithmetic)
    }

    /// Executes the next block, which has no account transaction that concerns validators.
    pub fn execute_block<'a>(
        &mut self,
        context: &MembershipContext<'_>,
        transactions: impl Iterator<Item = &'a ValidatorTransaction>,
    ) -> Vec<Event> {
        self.begin_block(context).finish_block(transactions)
    }
}

impl Serialize for Membership {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let State { extension, version_5_extension, .. } = &*self.state;
        if self.state.has_version_5_extension() {
            (&self.state, extension, version_5_extension).serialize(serializer)
        } else if self.state.has_extension() {
            (&self.state, extension).serialize(serializer)
        } else {
            (&self.state,).serialize(serializer)
        }
    }
}

impl<'de> Deserialize<'de> for Membership {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Self::load_state(deserializer.deserialize_tuple(3, StateVisitor)?).map_err(Error::custom)
    }
}

struct StateVisitor;

impl<'de> Visitor<'de> for StateVisitor {
    type Value = State;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a membership state")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut parts: A) -> Result<State, A::Error> {
        let mut state: State =
            parts.next_element()?.ok_or_else(|| Error::missing_field("state"))?;
        if state.has_extension() {
            state.extension =
                parts.next_element()?.ok_or_else(|| Error::missing_field("extension"))?;
        }
        if state.has_version_5_extension() {
            state.version_5_extension =
                parts.next_element()?.ok_or_else(|| Error::missing_field("version_5_extension"))?;
        }
        Ok(state)
    }
}
