//! The replicated state and its commitment.

use std::collections::VecDeque;
use std::sync::Arc;

use crate::types::encoding::{decode_with_version, hash_value};
use crate::types::{GroupId, Height, Parameters, ValidatorId};
use crate::{FORMAT_VERSION, LoadError, check_match};
use dervanta_crypto::Hash;
use dervanta_types::GenesisHeader;
use serde::{Deserialize, Serialize};

use crate::membership::KeySetup;
use crate::membership::groups::Groups;
use crate::membership::hashed::Hashed;
use crate::membership::registry::Registry;

/// Everything that is serialized and committed to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Membership {
    pub parameters: Parameters,
    /// Height of the last executed block.
    pub height: Height,
    pub registry: Registry,
    /// The sets of the previous, the current and the next epoch, each in position order. The current
    /// epoch is that of the next height.
    pub validator_sets: [Hashed<[ValidatorId]>; 3],
    pub churn: Churn,
    pub groups: Groups,
    /// Ascending by group ID.
    pub key_setups: Vec<KeySetup>,
    pub schedule: Schedule,
}

/// The changes of the validator set that are requested or recent.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Churn {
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
pub struct Schedule {
    pub next_group_id: GroupId,
    /// Number of members that a new group would have.
    pub group_size: u16,
    /// Bytes of budget that started DKGs have reserved in future blocks.
    pub reserved_bytes: u64,
}

impl Membership {
    /// Returns the set of the epoch of `height`, or that of the nearest stored epoch.
    pub(crate) fn get_validator_set(&self, height: Height) -> &Arc<[ValidatorId]> {
        let get_epoch = |height: Height| height.0 / self.parameters.epoch_length;
        let [previous_set, current_set, next_set] = &self.validator_sets;
        match get_epoch(height).cmp(&get_epoch(self.height.get_next())) {
            std::cmp::Ordering::Less => previous_set,
            std::cmp::Ordering::Equal => current_set,
            std::cmp::Ordering::Greater => next_set,
        }
    }

    /// Decodes the membership file of a genesis directory, and checks it against `genesis`.
    pub fn read_genesis(genesis: &GenesisHeader, bytes: &[u8]) -> Result<Self, LoadError> {
        let mut membership: Self = decode_with_version(FORMAT_VERSION, bytes)?;
        membership.finish_loading();
        check_match(
            membership.compute_hash() == genesis.state.get_membership_hash(),
            "membership_hash",
        )?;
        Ok(membership)
    }

    /// Derives the fields that are not serialized.
    pub(crate) fn finish_loading(&mut self) {
        self.groups.key_log.rebuild_running_hashes();
        self.registry.rebuild_key_index();
    }

    pub(crate) fn find_key_setup_index(&self, group_id: GroupId) -> Option<usize> {
        self.key_setups.binary_search_by_key(&group_id, KeySetup::get_group_id).ok()
    }

    pub(crate) fn compute_hash(&self) -> Hash {
        let Self {
            parameters,
            height,
            registry,
            validator_sets,
            churn,
            groups,
            key_setups,
            schedule,
        } = self;
        let part_hashes = (
            registry.compute_hash(),
            validator_sets.each_ref().map(Hashed::get_hash),
            groups.compute_hash(),
            key_setups.iter().map(KeySetup::compute_hash).collect::<Vec<_>>(),
        );
        hash_value("dervanta/membership", &(parameters, height, churn, schedule, part_hashes))
    }
}
