//! The validators from which the roles of one height are sampled.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::ValidatorId;

/// The validators that are live, and those that are also capable, at one height.
///
/// The state after the previous block determines it, so it is final before the height's beacon can
/// be computed. At least a third of the validator set is capable. It decides only roles, and
/// never a group, a quorum, an aggregator or a backup. Clones share their data, and the default
/// value excludes nobody.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoleCandidates {
    /// Validators that are not live, ascending.
    absent_ids: Arc<[ValidatorId]>,
    /// Live validators that are not capable, ascending.
    incapable_ids: Arc<[ValidatorId]>,
}

impl RoleCandidates {
    /// Returns the candidates in which `absent_ids` are not live, and `incapable_ids` are live but
    /// not capable.
    pub fn new(mut absent_ids: Vec<ValidatorId>, mut incapable_ids: Vec<ValidatorId>) -> Self {
        absent_ids.sort_unstable();
        incapable_ids.sort_unstable();
        Self { absent_ids: absent_ids.into(), incapable_ids: incapable_ids.into() }
    }

    /// Returns whether the chain shows a recent vote of `id`, a validator of the set.
    pub fn is_live(&self, id: ValidatorId) -> bool {
        self.absent_ids.binary_search(&id).is_err()
    }

    /// Returns the number of validators of the set that are not live.
    pub fn count_absences(&self) -> usize {
        self.absent_ids.len()
    }

    /// Returns whether `id` is live, and able to be a producer, gateway or collector.
    pub fn is_capable(&self, id: ValidatorId) -> bool {
        self.is_live(id) && self.incapable_ids.binary_search(&id).is_err()
    }
}
