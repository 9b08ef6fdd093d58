//! The validators that have a bond or a duty, or had one recently.

use std::sync::{Arc, OnceLock};

use dervanta_crypto::Hash;
use dervanta_crypto::bls::VerifyingKey;
use dervanta_types::encoding::{get_encoded_size, hash_value};
use dervanta_types::{Amount, Height, ValidatorId};
use serde::{Deserialize, Serialize};

use crate::encoded_size::EncodedSize;
use crate::status::{BlockTime, Lifecycle};
use crate::table::Table;
use crate::validator::KeyIndex;
use crate::{RegistrationError, Validator, ValidatorStage};

/// A vote key that is decoded on first use, once for all clones of the state.
#[derive(Debug, Clone, Default)]
struct DecodedVoteKey(Arc<OnceLock<VerifyingKey>>);

/// The record determines the value, so it never distinguishes two states.
impl PartialEq for DecodedVoteKey {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for DecodedVoteKey {}

/// Tables with one row for each validator. They are separate because they change at different
/// rates.
///
/// A method that takes an ID and returns no `Option` panics unless that validator is registered.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Registry {
    /// Ascending. An ID is never reused, so it always names the same keys.
    ids: Table<ValidatorId>,
    validators: Table<Validator>,
    lifecycles: Table<Lifecycle>,
    last_seen_heights: Table<Height>,
    next_id: ValidatorId,
    /// Derived by [`Self::rebuild_key_index`].
    #[serde(skip)]
    pub key_index: Arc<KeyIndex>,
    /// One for each row, from [`Self::rebuild_key_index`] on.
    #[serde(skip)]
    vote_keys: Arc<Vec<DecodedVoteKey>>,
}

impl Registry {
    /// Returns a registry whose rows have the IDs from 0.
    pub fn new(
        validators: Vec<Validator>,
        lifecycles: Vec<Lifecycle>,
        last_seen_heights: Vec<Height>,
    ) -> Self {
        let next_id = ValidatorId(validators.len() as u32);
        Self {
            ids: Table::new((0..next_id.0).map(ValidatorId).collect()),
            validators: Table::new(validators),
            lifecycles: Table::new(lifecycles),
            last_seen_heights: Table::new(last_seen_heights),
            next_id,
            key_index: Arc::default(),
            vote_keys: Arc::default(),
        }
    }

    /// Returns the registry of genesis, in which every validator is active and has `bond`.
    pub fn create_initial(validators: Vec<Validator>, bond: Amount) -> Self {
        let (stage, join_height) = (ValidatorStage::Active, Some(Height(0)));
        let lifecycle = Lifecycle { stage, join_height, ..Lifecycle::new(bond) };
        let row_count = validators.len();
        Self::new(validators, vec![lifecycle; row_count], vec![Height(0); row_count])
    }

    /// Returns whether the tables agree in length, and the IDs ascend below `next_id`.
    pub fn is_consistent(&self) -> bool {
        let row_counts =
            [self.validators.len(), self.lifecycles.len(), self.last_seen_heights.len()];
        row_counts == [self.ids.len(); 3]
            && self.ids.iter().chain([&self.next_id]).is_sorted_by(|left, right| left < right)
    }

    /// Returns whether `members` is a non-empty, strictly ascending list of registered validators.
    pub fn is_valid_member_list(&self, members: &[ValidatorId]) -> bool {
        !members.is_empty()
            && members.is_sorted_by(|left, right| left < right)
            && members.iter().all(|&id| self.find_row_index(id).is_some())
    }

    pub fn rebuild_key_index(&mut self) -> Result<(), RegistrationError> {
        let mut key_index = KeyIndex::default();
        for (id, validator) in self.iter_validators() {
            key_index.check_unused(validator)?;
            key_index.insert_keys(id, validator);
        }
        self.key_index = Arc::new(key_index);
        self.vote_keys = Arc::new(self.ids.iter().map(|_| DecodedVoteKey::default()).collect());
        Ok(())
    }

    /// Appends a pending validator whose keys are unused.
    pub fn add_validator(&mut self, validator: Validator, bond: Amount) -> ValidatorId {
        let id = self.next_id;
        self.next_id = id.get_next();
        Arc::make_mut(&mut self.key_index).insert_keys(id, &validator);
        Arc::make_mut(&mut self.vote_keys).push(DecodedVoteKey::default());
        self.ids.push_record(id);
        self.validators.push_record(validator);
        self.lifecycles.push_record(Lifecycle::new(bond));
        self.last_seen_heights.push_record(Height(0));
        id
    }

    /// Deletes the rows of `ids`, which ascend, and returns their indices. It hashes every table
    /// again.
    pub fn remove_validators(&mut self, ids: &[ValidatorId]) -> Vec<usize> {
        let row_indices: Vec<_> = ids.iter().map(|&id| self.get_row_index(id)).collect();
        for &index in row_indices.iter().rev() {
            Arc::make_mut(&mut self.vote_keys).remove(index);
            Arc::make_mut(&mut self.key_index).remove_keys(&self.validators[index]);
        }
        self.ids.remove_records(&row_indices);
        self.validators.remove_records(&row_indices);
        self.lifecycles.remove_records(&row_indices);
        self.last_seen_heights.remove_records(&row_indices);
        row_indices
    }

    /// A row's index is its ID less the removals below it, so the search covers only as many rows as
    /// were removed. Each block looks up every signer.
    pub fn find_row_index(&self, id: ValidatorId) -> Option<usize> {
        let removed_count = self.next_id.to_index().saturating_sub(self.ids.len());
        if removed_count == 0 {
            return Some(id.to_index()).filter(|&index| index < self.ids.len());
        }
        let first_index = id.to_index().saturating_sub(removed_count);
        let ids = self.ids.get(first_index..self.ids.len().min(id.to_index().saturating_add(1)))?;
        Some(first_index + ids.binary_search(&id).ok()?)
    }

    pub fn get_row_index(&self, id: ValidatorId) -> usize {
        self.find_row_index(id).unwrap_or_else(|| panic!("validator {id} is not registered"))
    }

    pub fn get_next_id(&self) -> ValidatorId {
        self.next_id
    }

    pub fn iter_validators(&self) -> impl ExactSizeIterator<Item = (ValidatorId, &Validator)> {
        self.ids.iter().copied().zip(self.validators.iter())
    }

    pub fn find_record(&self, id: ValidatorId) -> Option<&Validator> {
        Some(&self.validators[self.find_row_index(id)?])
    }

    pub fn get_record(&self, id: ValidatorId) -> &Validator {
        &self.validators[self.get_row_index(id)]
    }

    pub fn load_vote_key(&self, id: ValidatorId) -> Option<&VerifyingKey> {
        let row_index = self.find_row_index(id)?;
        Some(self.vote_keys[row_index].0.get_or_init(|| {
            VerifyingKey::decode_trusted(&self.validators[row_index].vote_key)
                .expect("the registration has verified vote_key")
        }))
    }

    pub fn edit_record(&mut self, id: ValidatorId) -> &mut Validator {
        self.validators.edit_record(self.get_row_index(id))
    }

    pub fn iter_lifecycles(&self) -> impl Iterator<Item = (ValidatorId, &Lifecycle)> {
        self.ids.iter().copied().zip(self.lifecycles.iter())
    }

    /// Returns, ascending, the validators whose lifecycle satisfies `predicate`.
    pub fn list_ids(&self, predicate: impl Fn(&Lifecycle) -> bool) -> Vec<ValidatorId> {
        self.iter_lifecycles()
            .filter(|(_, lifecycle)| predicate(lifecycle))
            .map(|(id, _)| id)
            .collect()
    }

    pub fn find_lifecycle(&self, id: ValidatorId) -> Option<&Lifecycle> {
        Some(&self.lifecycles[self.find_row_index(id)?])
    }

    pub fn get_lifecycle(&self, id: ValidatorId) -> &Lifecycle {
        &self.lifecycles[self.get_row_index(id)]
    }

    pub fn edit_lifecycle(&mut self, id: ValidatorId) -> &mut Lifecycle {
        self.lifecycles.edit_record(self.get_row_index(id))
    }

    pub fn get_last_seen_height(&self, id: ValidatorId) -> Height {
        self.last_seen_heights[self.get_row_index(id)]
    }

    pub fn record_activity(&mut self, id: ValidatorId, height: Height) {
        self.record_row_activity(&[self.get_row_index(id)], height);
    }

    pub fn record_row_activity(&mut self, row_indices: &[usize], height: Height) {
        self.last_seen_heights.edit_records(row_indices, |seen| *seen = height.max(*seen));
    }

    /// Locks the bonds of the `members` of a new group.
    pub fn lock_bonds(&mut self, members: &[ValidatorId]) {
        for &id in members {
            self.edit_lifecycle(id).group_count += 1;
        }
    }

    /// Undoes [`Self::lock_bonds`] for a group that ends at `time`.
    pub fn release_bonds(&mut self, members: &[ValidatorId], time: BlockTime) {
        for &id in members {
            let lifecycle = self.edit_lifecycle(id);
            lifecycle.group_count -= 1;
            lifecycle.last_duty_time = time;
        }
    }

    pub fn commit_changes(&mut self) {
        self.ids.commit_changes();
        self.validators.commit_changes();
        self.lifecycles.commit_changes();
        self.last_seen_heights.commit_changes();
    }

    /// Returns the commitment to the keys, addresses and owners.
    pub fn get_records_hash(&self) -> Hash {
        self.validators.get_root().hash
    }

    /// Returns the commitment to the IDs and their lifecycles.
    pub fn compute_lifecycles_hash(&self) -> Hash {
        hash_value("dervanta/lifecycles", &[self.ids.get_root(), self.lifecycles.get_root()])
    }

    pub fn compute_hash(&self) -> Hash {
        let Self {
            ids,
            validators,
            lifecycles,
            last_seen_heights,
            next_id,
            key_index: _,
            vote_keys: _,
        } = self;
        let roots = [
            ids.get_root(),
            validators.get_root(),
            lifecycles.get_root(),
            last_seen_heights.get_root(),
        ];
        hash_value("dervanta/registry", &(roots, next_id))
    }
}

impl EncodedSize for Registry {
    fn count_encoded_bytes(&self) -> usize {
        let Self {
            ids,
            validators,
            lifecycles,
            last_seen_heights,
            next_id,
            key_index: _,
            vote_keys: _,
        } = self;
        ids.count_encoded_bytes()
            + validators.count_encoded_bytes()
            + lifecycles.count_encoded_bytes()
            + last_seen_heights.count_encoded_bytes()
            + get_encoded_size(next_id)
    }
}
