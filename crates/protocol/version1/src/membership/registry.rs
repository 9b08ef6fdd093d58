//! Every validator that was ever bonded.

use std::sync::Arc;

use crate::types::encoding::hash_value;
use crate::types::{Amount, Height, ValidatorId};
use dervanta_crypto::Hash;
use serde::{Deserialize, Serialize};

use crate::membership::Validator;
use crate::membership::status::Tenure;
use crate::membership::table::Table;
use crate::membership::validator::KeyIndex;

/// Three tables, indexed by [`ValidatorId`], that change at different rates. Entries are never
/// removed, so an ID always names the same node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Registry {
    pub validators: Table<Validator>,
    pub tenures: Table<Tenure>,
    pub last_seen_heights: Table<Height>,
    /// Derived by [`Self::rebuild_key_index`].
    #[serde(skip)]
    pub(crate) key_index: Arc<KeyIndex>,
}

impl Registry {
    pub(crate) fn rebuild_key_index(&mut self) {
        let mut key_index = KeyIndex::default();
        for (id, validator) in (0..).map(ValidatorId).zip(self.validators.iter()) {
            key_index.insert_keys(id, validator);
        }
        self.key_index = Arc::new(key_index);
    }

    /// Appends a pending validator whose keys are unused.
    pub(crate) fn add_validator(&mut self, validator: Validator, bond: Amount) -> ValidatorId {
        let id = ValidatorId(self.validators.len() as u32);
        Arc::make_mut(&mut self.key_index).insert_keys(id, &validator);
        self.validators.push_record(validator);
        self.tenures.push_record(Tenure::new(bond));
        self.last_seen_heights.push_record(Height(0));
        id
    }

    /// Returns the tenure of a registered validator.
    pub(crate) fn get_tenure(&self, id: ValidatorId) -> &Tenure {
        &self.tenures[id.to_index()]
    }

    pub(crate) fn edit_tenure(&mut self, id: ValidatorId) -> &mut Tenure {
        self.tenures.edit_record(id.to_index())
    }

    pub(crate) fn record_activity(&mut self, id: ValidatorId, height: Height) {
        let last_seen_height = self.last_seen_heights.edit_record(id.to_index());
        *last_seen_height = height.max(*last_seen_height);
    }

    /// Locks the bonds of the `members` of a new group.
    pub(crate) fn lock_bonds(&mut self, members: &[ValidatorId]) {
        for &id in members {
            self.edit_tenure(id).group_count += 1;
        }
    }

    /// Undoes [`Self::lock_bonds`] for a group that ends at `height`.
    pub(crate) fn release_bonds(&mut self, members: &[ValidatorId], height: Height) {
        for &id in members {
            let tenure = self.edit_tenure(id);
            tenure.group_count -= 1;
            tenure.group_release_height = height;
        }
    }

    pub(crate) fn commit_changes(&mut self) {
        self.validators.commit_changes();
        self.tenures.commit_changes();
        self.last_seen_heights.commit_changes();
    }

    pub(crate) fn compute_hash(&self) -> Hash {
        let Self { validators, tenures, last_seen_heights, key_index: _ } = self;
        let roots = [validators.get_root(), tenures.get_root(), last_seen_heights.get_root()];
        hash_value("dervanta/registry", &roots)
    }
}
