//! Every validator that was ever bonded.

use std::sync::Arc;

use dervanta_crypto::Hash;
use dervanta_types::encoding::hash_value;
use dervanta_types::{Amount, Height, ValidatorId};
use serde::{Deserialize, Serialize};

use crate::status::Tenure;
use crate::table::Table;
use crate::validator::KeyIndex;
use crate::{RegistrationError, Validator, ValidatorStage};

/// Three tables, indexed by [`ValidatorId`], that change at different rates. Entries are never
/// removed, so an ID always names the same node.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Registry {
    pub validators: Table<Validator>,
    pub tenures: Table<Tenure>,
    pub last_seen_heights: Table<Height>,
    /// Derived by [`Self::rebuild_key_index`].
    #[serde(skip)]
    pub key_index: Arc<KeyIndex>,
}

impl Registry {
    /// Returns the registry of genesis, in which every validator is active and has `bond`.
    pub fn create_initial(validators: Vec<Validator>, bond: Amount) -> Self {
        let (stage, join_height) = (ValidatorStage::Active, Some(Height(0)));
        let tenure = Tenure { stage, join_height, ..Tenure::new(bond) };
        Self {
            tenures: Table::new(vec![tenure; validators.len()]),
            last_seen_heights: Table::new(vec![Height(0); validators.len()]),
            validators: Table::new(validators),
            key_index: Arc::default(),
        }
    }

    pub fn rebuild_key_index(&mut self) -> Result<(), RegistrationError> {
        let mut key_index = KeyIndex::default();
        for (id, validator) in (0..).map(ValidatorId).zip(self.validators.iter()) {
            key_index.check_unused(validator)?;
            key_index.insert_keys(id, validator);
        }
        self.key_index = Arc::new(key_index);
        Ok(())
    }

    /// Appends a pending validator whose keys are unused.
    pub fn add_validator(&mut self, validator: Validator, bond: Amount) -> ValidatorId {
        let id = ValidatorId(self.validators.len() as u32);
        Arc::make_mut(&mut self.key_index).insert_keys(id, &validator);
        self.validators.push_record(validator);
        self.tenures.push_record(Tenure::new(bond));
        self.last_seen_heights.push_record(Height(0));
        id
    }

    /// Returns the tenure of a registered validator.
    pub fn get_tenure(&self, id: ValidatorId) -> &Tenure {
        &self.tenures[id.to_index()]
    }

    pub fn edit_tenure(&mut self, id: ValidatorId) -> &mut Tenure {
        self.tenures.edit_record(id.to_index())
    }

    pub fn record_activity(&mut self, id: ValidatorId, height: Height) {
        let last_seen_height = self.last_seen_heights.edit_record(id.to_index());
        *last_seen_height = height.max(*last_seen_height);
    }

    /// Locks the bonds of the `members` of a new group.
    pub fn lock_bonds(&mut self, members: &[ValidatorId]) {
        for &id in members {
            self.edit_tenure(id).group_count += 1;
        }
    }

    /// Undoes [`Self::lock_bonds`] for a group that ends at `height`.
    pub fn release_bonds(&mut self, members: &[ValidatorId], height: Height) {
        for &id in members {
            let tenure = self.edit_tenure(id);
            tenure.group_count -= 1;
            tenure.group_release_height = height;
        }
    }

    pub fn commit_changes(&mut self) {
        self.validators.commit_changes();
        self.tenures.commit_changes();
        self.last_seen_heights.commit_changes();
    }

    pub fn compute_hash(&self) -> Hash {
        let Self { validators, tenures, last_seen_heights, key_index: _ } = self;
        let roots = [validators.get_root(), tenures.get_root(), last_seen_heights.get_root()];
        hash_value("dervanta/registry", &roots)
    }
}
