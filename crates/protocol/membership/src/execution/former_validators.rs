//! Validators that have left the set: their remaining duties, and their removal from the state.

use super::BlockExecution;
use crate::ValidatorStage;
use crate::state::State;
use crate::status::Lifecycle;

impl BlockExecution<'_> {
    /// Takes the ejection penalty from each exited member of a group whose heartbeats have stopped.
    /// That does not change the set, so the daily limit does not apply.
    pub(super) fn penalize_absent_members(&mut self) {
        let State { registry, parameters, version_height, .. } = &*self.state;
        let mut absent_ids = registry.list_ids(|lifecycle| {
            lifecycle.stage == ValidatorStage::Exited && lifecycle.group_count > 0
        });
        // The previous version may not have accepted the heartbeats of an exited validator.
        absent_ids.retain(|&id| {
            let last_seen_height = registry.get_last_seen_height(id).max(*version_height);
            last_seen_height.0 + parameters.ejection_timeout < self.height.0
        });
        absent_ids.into_iter().for_each(|id| self.take_ejection_penalty(id));
    }

    /// Removes the validators without a bond whose last duty is two evidence periods old. The
    /// second period lets the owner read the result of a withdrawal or a slashing.
    pub(super) fn prune_registry(&mut self) {
        let State { registry, validator_sets, groups, lanes, bond_lock, .. } = &mut *self.state;
        let is_expired = |lifecycle: &Lifecycle| {
            lifecycle.check_bonded().is_err()
                && (lifecycle.get_unlock_height(bond_lock))
                    .is_some_and(|height| height.0 + bond_lock.height_count <= self.height.0)
        };
        let mut ids = registry.list_ids(is_expired);
        if ids.is_empty() {
            return;
        }
        // An evidence period can be shorter than an epoch or a producer's term.
        let mut referenced_ids: Vec<_> = (validator_sets.iter().flat_map(|set| set.iter()))
            .chain(groups.tip_group.iter().flat_map(|group| &group.members))
            .chain(lanes.get_terms().iter().map(|term| &term.producer))
            .collect();
        referenced_ids.sort_unstable();
        ids.retain(|id| referenced_ids.binary_search(&id).is_err());
        let row_indices = registry.remove_validators(&ids);
        self.state.extension.participation.remove_rows(&row_indices);
        self.state.extension.declarations.remove_records(&row_indices);
    }
}
