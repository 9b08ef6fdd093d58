//! The conditions under which a requested exit waits.

use std::collections::BTreeMap;

use dervanta_types::{ExitWaitReason, ValidatorId};

use crate::compute_departure_limit;
use crate::state::State;

impl State {
    /// Returns whether the exit of `validator` leaves the minimum number of logged groups under
    /// the departure limit.
    pub(crate) fn has_enough_groups_without(&self, validator: ValidatorId) -> bool {
        let fit_groups = self.groups.iter_logged_entries().filter(|entry| {
            let is_member = entry.group.find_member_index(validator).is_some();
            entry.get_departure_allowance() > usize::from(is_member)
        });
        fit_groups.count() >= self.parameters.get_minimum_group_count()
    }

    /// Returns whether the minimum number of groups, the pending ones included, is under the
    /// departure limit once `ids` have departed.
    pub(crate) fn will_have_groups_without(&self, ids: &[ValidatorId]) -> bool {
        let count_members = |members: &[ValidatorId]| {
            ids.iter().filter(|id| members.binary_search(id).is_ok()).count()
        };
        let fit_groups = (self.groups.iter_entries())
            .filter(|entry| entry.get_departure_allowance() > count_members(&entry.group.members));
        let fit_setups = self.key_setups.iter().filter(|setup| {
            let members = setup.plan.get_members();
            let departed_ids =
                members.iter().filter(|&&id| self.registry.get_lifecycle(id).is_departed());
            departed_ids.count() + count_members(members) < compute_departure_limit(members.len())
        });
        fit_groups.count() + fit_setups.count() >= self.parameters.get_minimum_group_count()
    }

    /// Returns the first of [`Self::list_exiting_validators`].
    pub(crate) fn find_first_exit(&self) -> Option<ValidatorId> {
        if self.churn.exit_queue.is_empty() {
            return None;
        }
        self.list_exiting_validators().first().copied()
    }

    pub(crate) fn list_exit_wait_reasons(&self) -> BTreeMap<ValidatorId, ExitWaitReason> {
        let get_default_reason = |id| match self.registry.get_lifecycle(id).join_height {
            Some(height) if height <= self.height.get_next() => ExitWaitReason::TooFewValidators,
            _ => ExitWaitReason::PendingJoin,
        };
        let mut reasons: BTreeMap<_, _> =
            self.churn.exit_queue.iter().map(|&id| (id, get_default_reason(id))).collect();
        if reasons.is_empty() {
            return reasons;
        }
        for (index, id) in self.list_exiting_validators().into_iter().enumerate() {
            let reason = match index {
                0 if self.is_needed_for_quorum(&self.validator_sets[2], id) => {
                    ExitWaitReason::TooFewVoters
                }
                0 if self.has_enough_groups_without(id) => ExitWaitReason::EpochEnd,
                0 => ExitWaitReason::TooFewGroups,
                _ => ExitWaitReason::EarlierExits,
            };
            reasons.insert(id, reason);
        }
        reasons
    }
}
