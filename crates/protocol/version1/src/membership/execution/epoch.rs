//! The end of epoch `e`, which fixes the validator set of epoch `e + 2`.

use crate::types::encoding::hash_value;
use crate::types::{Height, ValidatorId};
use dervanta_crypto::Sampler;

use super::{BlockExecution, collect_ids};
use crate::membership::hashed::Hashed;
use crate::membership::state::Membership;
use crate::membership::{MIN_VALIDATOR_COUNT, ValidatorStage};

/// One in this many validators may join in an epoch, and as many may leave.
const CHURN_DIVISOR: usize = 200;
/// Percentage of the set that may be ejected in a day.
const DAILY_EJECTION_PERCENT: usize = 3;
const DAY_MS: u64 = 86_400_000;

/// The set that is being fixed.
struct Draft {
    validator_set: Vec<ValidatorId>,
    first_height: Height,
    /// Number of validators that may still leave.
    removal_allowance: usize,
}

impl BlockExecution<'_> {
    pub(super) fn finish_epoch(&mut self) {
        self.state.validator_sets.rotate_left(1);
        self.apply_fixed_changes();

        let validator_set = self.state.validator_sets[1].to_vec();
        let churn_limit = (validator_set.len() / CHURN_DIVISOR).max(1);
        let mut draft = Draft {
            first_height: Height(self.height.0 + 1 + self.state.parameters.epoch_length),
            removal_allowance: churn_limit
                .min(validator_set.len().saturating_sub(MIN_VALIDATOR_COUNT)),
            validator_set,
        };
        self.remove_slashed_validators(&mut draft);
        self.eject_validators(&mut draft);
        self.admit_exits(&mut draft);
        self.admit_joins(&mut draft, churn_limit);

        let [_, current_set, next_set] = &mut self.state.validator_sets;
        *next_set = if draft.validator_set[..] == current_set[..] {
            current_set.clone()
        } else {
            Hashed::new(draft.validator_set)
        };
        self.is_recount_due = true;
    }

    /// Updates the stages of the validators that join or leave at the next height.
    fn apply_fixed_changes(&mut self) {
        let Membership { registry, validator_sets: [previous_set, current_set, _], .. } =
            &mut *self.state;
        let next_height = Some(self.height.get_next());
        for &validator in previous_set.iter() {
            let tenure = registry.get_tenure(validator);
            if tenure.exit_height == next_height && tenure.stage == ValidatorStage::Exiting {
                registry.edit_tenure(validator).stage = ValidatorStage::Exited;
            }
        }
        for &validator in current_set.iter() {
            let tenure = registry.get_tenure(validator);
            if tenure.join_height == next_height && tenure.stage == ValidatorStage::Pending {
                registry.edit_tenure(validator).stage = ValidatorStage::Active;
            }
        }
    }

    fn remove_slashed_validators(&mut self, draft: &mut Draft) {
        let slashed_ids: Vec<_> = (draft.validator_set.iter().copied())
            .filter(|&id| self.state.registry.get_tenure(id).is_slashed())
            .take(draft.removal_allowance)
            .collect();
        slashed_ids.into_iter().for_each(|id| self.remove_validator(draft, id));
    }

    /// Ejects the validators that are unseen for longest. The daily cap exists because ejecting
    /// correct nodes that are only cut off raises the share of Byzantine ones.
    fn eject_validators(&mut self, draft: &mut Draft) {
        let Membership { parameters, registry, churn, .. } = &mut *self.state;
        let day_length = DAY_MS / parameters.round_interval_ms;
        churn.ejection_heights.retain(|height| self.height.0 - height.0 < day_length);
        let daily_limit = (draft.validator_set.len() * DAILY_EJECTION_PERCENT / 100).max(1);
        // A day's ejections in a few epochs would retire groups faster than DKGs replace them.
        let epoch_limit = (daily_limit as u64 * parameters.epoch_length).div_ceil(day_length);
        let allowance =
            daily_limit.saturating_sub(churn.ejection_heights.len()).min(epoch_limit as usize);

        let mut inactive_validators: Vec<_> = (draft.validator_set.iter())
            .map(|&id| (registry.last_seen_heights[id.to_index()], id))
            .filter(|(last_seen, _)| last_seen.0 + parameters.ejection_timeout <= self.height.0)
            .collect();
        inactive_validators.sort_unstable();
        inactive_validators.truncate(allowance.min(draft.removal_allowance));
        for (_, validator) in inactive_validators {
            self.remove_validator(draft, validator);
            let Membership { parameters, registry, churn, .. } = &mut *self.state;
            let tenure = registry.edit_tenure(validator);
            let penalty = parameters.ejection_penalty.min(tenure.bond);
            tenure.bond.0 -= penalty.0;
            tenure.stage = ValidatorStage::Ejected;
            churn.ejection_heights.push_back(self.height);
            self.penalties.0 += penalty.0;
        }
    }

    /// Admits exits in order of request, up to the first that would leave fewer than the minimum
    /// number of groups under the departure limit.
    ///
    /// Only logged groups count. That many of them cannot retire, so further exits would leave them
    /// selectable and unable to sign.
    fn admit_exits(&mut self, draft: &mut Draft) {
        for validator in self.state.list_exiting_validators() {
            let fit_groups = self.state.groups.iter_logged_entries().filter(|entry| {
                let is_member = entry.group.find_member_index(validator).is_some();
                entry.get_departure_allowance() > usize::from(is_member)
            });
            if draft.removal_allowance == 0
                || fit_groups.count() < self.state.parameters.get_minimum_group_count()
            {
                return;
            }
            self.remove_validator(draft, validator);
        }
    }

    /// Gives each new validator a random position, whose holder moves to the end.
    fn admit_joins(&mut self, draft: &mut Draft, churn_limit: usize) {
        let Membership { registry, churn, .. } = &mut *self.state;
        let mut sampler = Sampler::new(hash_value("dervanta/positions", &self.randomness));
        for id in churn.join_queue.drain(..churn_limit.min(churn.join_queue.len())) {
            registry.edit_tenure(id).join_height = Some(draft.first_height);
            registry.record_activity(id, draft.first_height);
            let last_position = draft.validator_set.len();
            draft.validator_set.push(id);
            let position = sampler.sample_below(last_position as u64 + 1);
            draft.validator_set.swap(position as usize, last_position);
        }
    }

    /// Fixes the exit of `validator`. The last validator of the set takes its position.
    fn remove_validator(&mut self, draft: &mut Draft, validator: ValidatorId) {
        let Membership { registry, churn, groups, .. } = &mut *self.state;
        let position = draft.validator_set.iter().position(|&id| id == validator);
        draft.validator_set.swap_remove(position.expect("the validator is in the set"));
        draft.removal_allowance -= 1;
        let tenure = registry.edit_tenure(validator);
        if !tenure.is_departed() {
            churn.exit_queue.retain(|&id| id != validator);
            churn.departure_heights.push_back(self.height);
            for entry in &mut groups.active {
                let is_member = entry.group.find_member_index(validator).is_some();
                entry.status.departed_count += usize::from(is_member);
            }
        }
        tenure.exit_height = Some(draft.first_height);
    }
}

impl Membership {
    /// Returns the validators of the current epoch that have not departed, in position order.
    pub(super) fn iter_remaining_validators(&self) -> impl Iterator<Item = ValidatorId> {
        let current_set = self.validator_sets[1].iter().copied();
        current_set.filter(|&id| !self.registry.get_tenure(id).is_departed())
    }

    /// Returns the validators of the current epoch that await exit, in order of request.
    ///
    /// It omits those whose exit would leave fewer than [`MIN_VALIDATOR_COUNT`]. They stay eligible
    /// for new groups until others join, so that there always are candidates.
    pub(super) fn list_exiting_validators(&self) -> Vec<ValidatorId> {
        let remaining_ids = collect_ids(self.iter_remaining_validators());
        (self.churn.exit_queue.iter().copied())
            .filter(|id| remaining_ids.contains(id.to_index()))
            .take(remaining_ids.count_positions().saturating_sub(MIN_VALIDATOR_COUNT))
            .collect()
    }
}
