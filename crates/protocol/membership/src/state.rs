//! The replicated state: its fields, its commitment and the checks of decoded data.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_crypto::bls::VoteScheme;
use dervanta_types::encoding::{get_encoded_size, hash_value};
use dervanta_types::{
    GroupId, Height, LaneSchedule, LaneSilences, Parameters, ProtocolVersion, Region,
    RoleCandidates, ValidatorId,
};
use serde::{Deserialize, Serialize};

use crate::declarations::DeclarationRecord;
use crate::encoded_size::EncodedSize;
use crate::error::StateError;
use crate::groups::Groups;
use crate::hashed::Hashed;
use crate::pacing::Pace;
use crate::participation::Participation;
use crate::registry::Registry;
use crate::status::BondLock;
use crate::table::Table;
use crate::{Group, GroupEntry, KeySetup, Upgrade, Validator, validate_parameters};

/// Everything that is serialized and committed to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct State {
    pub parameters: Parameters,
    /// Height of the last executed block.
    pub height: Height,
    /// Height of the first block of the protocol version, or 0 if genesis has that version.
    pub version_height: Height,
    /// The same for version 2.
    pub version_2_height: Height,
    pub bond_lock: BondLock,
    pub registry: Registry,
    /// The sets of the previous, the current and the next epoch, each in position order. The current
    /// epoch is that of the next height.
    pub validator_sets: [Hashed<[ValidatorId]>; 3],
    /// For each of those sets, the regions that its validators had declared when it was fixed.
    pub set_regions: [Hashed<[Region]>; 3],
    pub churn: Churn,
    pub groups: Groups,
    /// Ascending by group ID.
    pub key_setups: Vec<KeySetup>,
    pub schedule: Schedule,
    pub lanes: LaneSchedule,
    pub upgrade: Upgrade,
    /// Its encoding follows that of the other fields if [`Self::has_extension`]. Otherwise it has
    /// the default value.
    #[serde(skip)]
    pub extension: StateExtension,
    /// The same, after `extension` and if [`Self::has_version_5_extension`].
    #[serde(skip)]
    pub version_5_extension: Version5Extension,
}

/// The part of the state that protocol version 5 added.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Version5Extension {
    /// The validators that were not running at each of the consecutive epoch ends, up to the last,
    /// at which the quorum needed the first queued exit. Each has the first of those heights.
    pub exit_blockers: Arc<BTreeMap<ValidatorId, Height>>,
    /// The highest timestamp of a block of this version or a later one.
    pub max_timestamp_ms: u64,
    /// While a jump is held, the newest attestation of each validator, if above the confirmed time.
    pub attestations: Arc<BTreeMap<ValidatorId, u64>>,
    /// The highest time that a correct validator has certainly attested.
    pub attested_time_ms: u64,
}

/// The part of the state that protocol version 4 added.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StateExtension {
    /// The randomness of the blocks that fixed the current and the next validator set.
    pub epoch_randomness: [Option<Hash>; 2],
    pub participation: Participation,
    /// It has the rows of the registry. A row beyond the end has the default value.
    pub declarations: Table<DeclarationRecord>,
    pub lane_silences: LaneSilences,
}

impl StateExtension {
    /// Returns the commitment to the whole state, whose other fields have `base_hash`.
    fn extend_hash(&self, base_hash: Hash) -> Hash {
        let Self { epoch_randomness, participation, declarations, lane_silences } = self;
        hash_value(
            "dervanta/membership-extension",
            &(
                base_hash,
                epoch_randomness,
                participation.compute_hash(),
                declarations.get_root(),
                lane_silences,
            ),
        )
    }
}

/// The changes of the validator set that are requested or recent.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Churn {
    /// Validators without a `join_height`, in order of bonding.
    pub join_queue: VecDeque<ValidatorId>,
    /// Exiting validators without an `exit_height`, in order of request.
    pub exit_queue: Vec<ValidatorId>,
    /// The height of each ejection of the last day.
    pub ejection_heights: VecDeque<Height>,
    /// The height of each departure within the window of the retirement forecast.
    pub departure_heights: VecDeque<Height>,
}

/// What determines the next DKG.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Schedule {
    pub next_group_id: GroupId,
    /// Number of members that a new group would have.
    pub group_size: u16,
    /// Bytes of budget that started DKGs have reserved in future blocks.
    pub reserved_bytes: u64,
}

impl State {
    /// Returns the state at height 0. `groups` have the IDs from 0, and `regions` are by position.
    pub fn create_initial(
        parameters: Parameters,
        validators: Vec<Validator>,
        validator_set: Vec<ValidatorId>,
        regions: Vec<Region>,
        groups: Vec<Arc<Group>>,
    ) -> Self {
        let group_size = validators.len().min(parameters.group_size.into());
        let mut registry = Registry::create_initial(validators, parameters.bond);
        groups.iter().for_each(|group| registry.lock_bonds(&group.members));
        for (&id, &region) in validator_set.iter().zip(&regions) {
            registry.edit_lifecycle(id).region = region;
        }
        registry.commit_changes();

        // Lifetimes end at even intervals, from when the first replacement can be active.
        let (group_count, lifetime) = (groups.len() as u64, parameters.group_lifetime);
        let lead_time = Pace::new(&parameters, group_size).lead_time.min(lifetime);
        let entries = groups.into_iter().zip(1..).map(|(group, ordinal)| {
            let lifetime = lead_time + (lifetime - lead_time) * ordinal / group_count;
            let reporters = (0..group.members.len()).collect();
            GroupEntry::new(group, reporters, Height(0), lifetime)
        });
        let validator_set = Hashed::<[ValidatorId]>::new(validator_set);
        Self {
            bond_lock: BondLock::default().cover_period(&parameters),
            parameters,
            height: Height(0),
            version_height: Height(0),
            version_2_height: Height(0),
            registry,
            validator_sets: std::array::from_fn(|_| validator_set.clone()),
            set_regions: std::array::from_fn(|_| Hashed::new(regions.clone())),
            churn: Churn::default(),
            groups: Groups::create_initial(entries),
            key_setups: Vec::new(),
            schedule: Schedule {
                next_group_id: GroupId(group_count as u32),
                group_size: group_size as u16,
                reserved_bytes: 0,
            },
            lanes: LaneSchedule::default(),
            upgrade: Upgrade::default(),
            extension: StateExtension::default(),
            version_5_extension: Version5Extension::default(),
        }
    }

    /// Returns the set of the epoch of `height`, or that of the nearest stored epoch.
    pub fn get_validator_set(&self, height: Height) -> &Arc<[ValidatorId]> {
        let get_epoch = |height: Height| height.0 / self.parameters.epoch_length;
        let [previous_set, current_set, next_set] = &self.validator_sets;
        match get_epoch(height).cmp(&get_epoch(self.height.get_next())) {
            std::cmp::Ordering::Less => previous_set,
            std::cmp::Ordering::Equal => current_set,
            std::cmp::Ordering::Greater => next_set,
        }
    }

    /// Returns the candidates for the roles of the height after `self.height`.
    pub fn get_role_candidates(&self) -> RoleCandidates {
        self.extension.participation.role_candidates[1].clone()
    }

    pub fn get_declaration_record(&self, id: ValidatorId) -> DeclarationRecord {
        self.extension.declarations.get_or_default(self.registry.get_row_index(id))
    }

    pub fn edit_declaration_record(&mut self, id: ValidatorId) -> &mut DeclarationRecord {
        self.extension.declarations.edit_or_default(self.registry.get_row_index(id))
    }

    /// Returns the version of the last block that has started to execute.
    pub fn get_version(&self) -> ProtocolVersion {
        ProtocolVersion::from_number(self.upgrade.get_version(self.height))
    }

    pub fn has_extension(&self) -> bool {
        self.get_version().rewards_participation()
    }

    /// Only a block sets those fields, so a genesis has the format of version 4.
    pub fn has_version_5_extension(&self) -> bool {
        self.height > Height(0) && self.get_version() >= ProtocolVersion::V5
    }

    pub fn find_key_setup_index(&self, group_id: GroupId) -> Option<usize> {
        self.key_setups.binary_search_by_key(&group_id, KeySetup::get_group_id).ok()
    }

    pub fn find_key_setup(&self, group_id: GroupId) -> Option<&KeySetup> {
        Some(&self.key_setups[self.find_key_setup_index(group_id)?])
    }

    pub fn get_vote_scheme(&self, height: Height) -> VoteScheme {
        VoteScheme::from_parent_version(if height <= self.version_2_height { 1 } else { 2 })
    }

    /// Returns whether version 1 activated the group of `entry`. Its sample could be steered.
    pub fn is_from_version_1(&self, entry: &GroupEntry) -> bool {
        entry.status.activation_height < self.version_2_height
    }

    pub fn count_version_1_groups(&self) -> usize {
        self.groups.active.iter().filter(|entry| self.is_from_version_1(entry)).count()
    }

    pub fn compute_hash(&self) -> Hash {
        let Self {
            parameters,
            height,
            version_height,
            version_2_height,
            bond_lock,
            registry,
            validator_sets,
            set_regions,
            churn,
            groups,
            key_setups,
            schedule,
            lanes,
            upgrade,
            extension,
            version_5_extension,
        } = self;
        let part_hashes = (
            registry.compute_hash(),
            validator_sets.each_ref().map(Hashed::get_hash),
            set_regions.each_ref().map(Hashed::get_hash),
            groups.compute_hash(),
            key_setups.iter().map(KeySetup::compute_hash).collect::<Vec<_>>(),
        );
        let base_hash = hash_value(
            "dervanta/membership",
            &(
                parameters,
                height,
                version_height,
                version_2_height,
                bond_lock,
                churn,
                schedule,
                lanes,
                upgrade,
                part_hashes,
            ),
        );
        let hash = if self.has_extension() { extension.extend_hash(base_hash) } else { base_hash };
        if self.has_version_5_extension() {
            hash_value("dervanta/membership-version-5", &(hash, version_5_extension))
        } else {
            hash
        }
    }

    /// Checks the invariants that reads rely on, and derives the fields that are not serialized.
    pub fn finish_loading(&mut self) -> Result<(), StateError> {
        validate_parameters(&self.parameters)?;
        self.check_validators()?;
        self.check_groups()?;
        self.groups.rebuild_active_groups();
        self.groups.key_log.rebuild_running_hashes();
        Ok(self.registry.rebuild_key_index()?)
    }

    fn check_validators(&self) -> Result<(), StateError> {
        let Self { registry, validator_sets, churn, lanes, .. } = self;
        if !registry.is_consistent() {
            return Err(StateError::InconsistentRegistry);
        }
        for (validator_set, regions) in validator_sets.iter().zip(&self.set_regions) {
            let mut sorted_set = validator_set.to_vec();
            sorted_set.sort_unstable();
            if !registry.is_valid_member_list(&sorted_set) || regions.len() != sorted_set.len() {
                return Err(StateError::InvalidValidatorSet);
            }
        }
        let producers = lanes.get_terms().iter().map(|term| &term.producer);
        let mut ids = churn.join_queue.iter().chain(&churn.exit_queue).chain(producers);
        match ids.find(|&&id| registry.find_lifecycle(id).is_none()) {
            Some(&validator) => Err(StateError::UnknownValidator { validator }),
            None => Ok(()),
        }
    }

    fn check_groups(&self) -> Result<(), StateError> {
        let Self { groups, key_setups, .. } = self;
        if groups.active.is_empty()
            || !groups.active.is_sorted_by(|left, right| left.group.id < right.group.id)
            || !key_setups.is_sorted_by(|left, right| left.get_group_id() < right.get_group_id())
        {
            return Err(StateError::InvalidGroupList);
        }
        let invalid_groups = (groups.iter_entries().map(|entry| &entry.group))
            .chain(&groups.tip_group)
            .filter(|group| !group.is_consistent(&self.registry))
            .map(|group| group.id);
        let invalid_setups = (key_setups.iter())
            .filter(|KeySetup { plan, tally, .. }| {
                !plan.is_consistent(&self.registry) || !tally.is_consistent(plan)
            })
            .map(KeySetup::get_group_id);
        match invalid_groups.chain(invalid_setups).next() {
            Some(group_id) => Err(StateError::InconsistentGroup { group_id }),
            None => Ok(()),
        }
    }
}

impl EncodedSize for StateExtension {
    fn count_encoded_bytes(&self) -> usize {
        let Self { epoch_randomness, participation, declarations, lane_silences } = self;
        participation.count_encoded_bytes()
            + declarations.count_encoded_bytes()
            + get_encoded_size(&(epoch_randomness, lane_silences))
    }
}

/// It includes the extensions, as the encoding of a [`Membership`](crate::Membership) does.
impl EncodedSize for State {
    fn count_encoded_bytes(&self) -> usize {
        let Self {
            parameters,
            height,
            version_height,
            version_2_height,
            bond_lock,
            registry,
            validator_sets,
            set_regions,
            churn,
            groups,
            key_setups,
            schedule,
            lanes,
            upgrade,
            extension,
            version_5_extension,
        } = self;
        let heights = (height, version_height, version_2_height);
        get_encoded_size(&(parameters, heights, bond_lock, churn, schedule, lanes, upgrade))
            + registry.count_encoded_bytes()
            + validator_sets.iter().map(Hashed::count_encoded_bytes).sum::<usize>()
            + set_regions.iter().map(Hashed::count_encoded_bytes).sum::<usize>()
            + groups.count_encoded_bytes()
            + key_setups.count_encoded_bytes()
            + if self.has_extension() { extension.count_encoded_bytes() } else { 0 }
            + if self.has_version_5_extension() { get_encoded_size(version_5_extension) } else { 0 }
    }
}
