//! The replicated state of validators and groups.

use std::collections::BTreeMap;
use std::sync::Arc;

use dervanta_crypto::{Ed25519PublicKey, Hash};
use dervanta_types::encoding::hash_value;
use dervanta_types::{
    GroupId, GroupKey, Height, ValidatorId, ValidatorOperation, ValidatorTransaction,
    is_within_validity_window, select_group_index,
};
use serde::{Deserialize, Serialize, Serializer};

use crate::hashed::Hashed;
use crate::{Group, Validator};

/// Validators, the validator set and the active groups after some block.
///
/// Clones share every part. Deserialization checks the invariants that the methods rely on, but
/// only a comparison of [`Self::compute_hash`] with a trusted value shows that a state is authentic.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Parts")]
pub struct Membership {
    parts: Parts,
    ids_by_identity_key: Arc<BTreeMap<Ed25519PublicKey, ValidatorId>>,
}

/// The serialized and committed state. Each part changes at its own rate and caches its own hash.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Parts {
    /// Indexed by ID. Entries are never removed, so an ID always names the same node.
    validators: Hashed<[Validator]>,
    /// The validators that vote, in position order.
    validator_set: Hashed<[ValidatorId]>,
    /// Ascending by ID.
    active_groups: Hashed<[Arc<Group>]>,
    /// Indexed by validator ID: the highest `signed_height` of an executed heartbeat.
    last_heartbeats: Hashed<[Option<Height>]>,
}

/// Reason that decoded data is not a membership state.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes the fields of its variant")]
pub enum StateError {
    #[error("validator_set is empty, repeats an ID, or exceeds validator_count {validator_count}")]
    InvalidValidatorSet { validator_count: usize },
    #[error("heartbeat_count {heartbeat_count} differs from validator_count {validator_count}")]
    HeartbeatCountMismatch { heartbeat_count: usize, validator_count: usize },
    #[error("active_groups is empty or does not ascend by ID")]
    InvalidGroupList,
    #[error("the members, keys and ciphertexts of group {group_id} are inconsistent")]
    InconsistentGroup { group_id: GroupId },
}

impl Membership {
    /// Returns the state at height 0.
    pub(crate) fn create_initial(
        validators: Vec<Validator>,
        validator_set: Vec<ValidatorId>,
        groups: Vec<Arc<Group>>,
    ) -> Result<Self, StateError> {
        Self::try_from(Parts {
            last_heartbeats: Hashed::new(vec![None; validators.len()]),
            validators: Hashed::new(validators),
            validator_set: Hashed::new(validator_set),
            active_groups: Hashed::new(groups),
        })
    }

    /// Returns every registered validator, indexed by [`ValidatorId`].
    pub fn get_validators(&self) -> &[Validator] {
        &self.parts.validators
    }

    /// Returns the validator that registered `identity_key`.
    pub fn find_validator(&self, identity_key: &Ed25519PublicKey) -> Option<ValidatorId> {
        self.ids_by_identity_key.get(identity_key).copied()
    }

    /// Returns the validators that vote at a height, in position order. No transaction changes the
    /// set, so every epoch has that of genesis.
    pub fn get_validator_set(&self, _height: Height) -> &Arc<[ValidatorId]> {
        &self.parts.validator_set
    }

    /// Returns the groups that can be selected, ascending by ID. There is at least one.
    pub fn get_active_groups(&self) -> &[Arc<Group>] {
        &self.parts.active_groups
    }

    /// Returns the active group `group_id`.
    pub fn get_group(&self, group_id: GroupId) -> Option<&Arc<Group>> {
        let groups = self.get_active_groups();
        groups.binary_search_by_key(&group_id, |group| group.id).ok().map(|index| &groups[index])
    }

    /// Returns the active group that `randomness` selects.
    pub fn select_group(&self, randomness: &Hash) -> &Arc<Group> {
        let groups = self.get_active_groups();
        &groups[select_group_index(randomness, groups.len())]
    }

    /// Returns the keys of the active groups, ascending by ID.
    pub fn get_group_keys(&self) -> Vec<GroupKey> {
        (self.get_active_groups().iter())
            .map(|group| GroupKey { group_id: group.id, public_key: group.public_key })
            .collect()
    }

    /// Returns the highest `signed_height` among the executed heartbeats of `validator`.
    pub fn get_last_heartbeat(&self, validator: ValidatorId) -> Option<Height> {
        *self.parts.last_heartbeats.get(validator.to_index())?
    }

    /// Returns the commitment to the whole state, in constant time.
    pub fn compute_hash(&self) -> Hash {
        let Parts { validators, validator_set, active_groups, last_heartbeats } = &self.parts;
        let part_hashes = [
            validators.get_hash(),
            validator_set.get_hash(),
            active_groups.get_hash(),
            last_heartbeats.get_hash(),
        ];
        hash_value("dervanta/membership", &part_hashes)
    }

    /// Executes the validator transactions of the final block at `height`, whose signatures the
    /// caller has verified.
    ///
    /// A transaction of an unknown validator, or outside its validity window, is a no-op. A
    /// heartbeat only ever raises the recorded height, so a replayed one is a no-op too.
    pub fn execute_block<'a>(
        &mut self,
        height: Height,
        transactions: impl Iterator<Item = &'a ValidatorTransaction>,
    ) {
        let mut updated_heartbeats = None;
        for body in transactions.map(|transaction| &transaction.body) {
            let index = body.validator.to_index();
            if index >= self.get_validators().len()
                || !is_within_validity_window(body.get_expiry(), height)
            {
                continue;
            }
            match body.operation {
                ValidatorOperation::Heartbeat { .. } => {
                    let heartbeats = updated_heartbeats
                        .get_or_insert_with(|| self.parts.last_heartbeats.to_vec());
                    heartbeats[index] = heartbeats[index].max(Some(body.signed_height));
                }
            }
        }
        if let Some(heartbeats) = updated_heartbeats {
            self.parts.last_heartbeats = Hashed::new(heartbeats);
        }
    }
}

impl Serialize for Membership {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.parts.serialize(serializer)
    }
}

impl TryFrom<Parts> for Membership {
    type Error = StateError;

    fn try_from(parts: Parts) -> Result<Self, StateError> {
        let validator_count = parts.validators.len();
        let heartbeat_count = parts.last_heartbeats.len();
        if heartbeat_count != validator_count {
            return Err(StateError::HeartbeatCountMismatch { heartbeat_count, validator_count });
        }
        let mut sorted_set = parts.validator_set.to_vec();
        sorted_set.sort_unstable();
        if !sorted_set.is_sorted_by(|left, right| left < right)
            || sorted_set.last().is_none_or(|id| id.to_index() >= validator_count)
        {
            return Err(StateError::InvalidValidatorSet { validator_count });
        }
        let groups = &parts.active_groups;
        if groups.is_empty() || !groups.is_sorted_by(|left, right| left.id < right.id) {
            return Err(StateError::InvalidGroupList);
        }
        if let Some(group) = groups.iter().find(|group| !group.is_consistent(validator_count)) {
            return Err(StateError::InconsistentGroup { group_id: group.id });
        }
        let identity_keys = parts.validators.iter().map(|validator| validator.identity_key);
        let ids_by_identity_key = Arc::new(identity_keys.zip((0..).map(ValidatorId)).collect());
        Ok(Self { parts, ids_by_identity_key })
    }
}
