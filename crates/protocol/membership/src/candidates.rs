//! The validators that a sample of members or producers can select.

use dervanta_types::{Height, ValidatorId};

use crate::MIN_VALIDATOR_COUNT;
use crate::state::State;

/// A sample of members omits at most this percentage of the set, or one, besides slashed validators.
/// If all of those are correct, a faulty share of 30% rises to 31.6%.
const MAX_OMITTED_PERCENT: usize = 5;

impl State {
    /// Returns the head of the exit queue, which new groups omit, ascending by ID.
    ///
    /// Validators whose exit or ejection is fixed are omitted too, so they count toward the limit.
    /// From protocol version 5 the first queued exit is omitted even beyond it, as it would be once
    /// those have left the set.
    pub(crate) fn list_omitted_exits(&self) -> Vec<ValidatorId> {
        // The members of a steered group can compute the next beacon before exits are final.
        if self.count_version_1_groups() > 0 {
            return Vec::new();
        }
        let current_set = &self.validator_sets[1];
        let lifecycles = current_set.iter().map(|&id| self.registry.get_lifecycle(id));
        let fixed_exit_count = lifecycles
            .filter(|lifecycle| lifecycle.is_departed() && !lifecycle.is_slashed())
            .count();
        let max_omitted_count = (current_set.len() * MAX_OMITTED_PERCENT / 100).max(1);
        let mut ids = self.list_exiting_validators();
        let min_count = usize::from(self.get_version().prepares_groups_for_exits());
        ids.truncate(max_omitted_count.saturating_sub(fixed_exit_count).max(min_count));
        ids.sort_unstable();
        ids
    }

    /// Returns the validators of the current epoch that await exit, in order of request.
    ///
    /// It omits those whose exit would leave fewer than [`MIN_VALIDATOR_COUNT`]. They stay eligible
    /// for new groups until others join, so that there always are candidates.
    pub(crate) fn list_exiting_validators(&self) -> Vec<ValidatorId> {
        let mut remaining_ids: Vec<_> = self.iter_remaining_validators().collect();
        remaining_ids.sort_unstable();
        (self.churn.exit_queue.iter().copied())
            .filter(|id| remaining_ids.binary_search(id).is_ok())
            .take(remaining_ids.len().saturating_sub(MIN_VALIDATOR_COUNT))
            .collect()
    }

    /// Returns the validators of the current epoch that have not departed, in position order.
    pub(crate) fn iter_remaining_validators(&self) -> impl Iterator<Item = ValidatorId> {
        let current_set = self.validator_sets[1].iter().copied();
        current_set.filter(|&id| !self.registry.get_lifecycle(id).is_departed())
    }

    /// Returns the validators of `height` that still have a bond, or all of them if none has.
    pub(crate) fn list_producer_candidates(&self, height: Height) -> Vec<ValidatorId> {
        let validator_set = self.get_validator_set(height);
        let mut ids = validator_set.to_vec();
        ids.retain(|&id| !self.registry.get_lifecycle(id).is_slashed());
        if ids.is_empty() { validator_set.to_vec() } else { ids }
    }
}

#[cfg(test)]
mod tests {
    use dervanta_types::encoding::{decode_prefix, encode};
    use dervanta_types::{AccountId, Parameters};

    use super::*;
    use crate::Identity;
    use crate::ceremony::Ceremony;
    use crate::local_ceremony::run_local_ceremony;

    #[test]
    fn omits_no_queued_exit_while_a_group_of_version_1_is_active() {
        let identities: Vec<_> = (0..8).map(|index| Identity::from_seed(&[index; 32])).collect();
        let registrations = (identities.iter())
            .map(|identity| identity.create_registration("node.test:7000".into(), AccountId(0)));
        let parameters = Parameters { group_count: 2, ..Parameters::default() };
        let ceremony = Ceremony::new(parameters, registrations.collect(), 1).unwrap();
        let membership = run_local_ceremony(ceremony, &identities, drop).unwrap().membership;
        let mut state: State = decode_prefix(&encode(&membership)).unwrap();
        state.churn.exit_queue = vec![ValidatorId(6), ValidatorId(2)];
        state.version_2_height = Height(1);
        for (index, expected) in [(0, None), (1, Some(ValidatorId(6)))] {
            state.groups.active[index].status.activation_height = Height(9);
            assert_eq!(state.list_omitted_exits(), Vec::from_iter(expected));
        }
    }
}
