//! The end of epoch `e`, which fixes the validator set of epoch `e + 2`.
//!
//! Joins and regions sample positions, so all of it reads the state before the last block of the epoch.

use std::sync::Arc;

use dervanta_crypto::Sampler;
use dervanta_overlay::sort_rows_by_region;
use dervanta_types::encoding::hash_value;
use dervanta_types::{Height, ValidatorId};

use super::BlockExecution;
use crate::hashed::Hashed;
use crate::pacing::Pace;
use crate::state::State;
use crate::{Event, MIN_VALIDATOR_COUNT, ValidatorStage};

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
        self.state.set_regions.rotate_left(1);
        if self.state.has_extension() {
            let [_, current] = self.state.extension.epoch_randomness;
            self.state.extension.epoch_randomness = [current, Some(self.randomness)];
        }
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
        self.record_exit_blockers(&draft);
        self.eject_validators(&mut draft);
        self.admit_exits(&mut draft);
        if self.may_sample() {
            self.admit_joins(&mut draft, churn_limit);
            let mut sampler = Sampler::new(hash_value("dervanta/regional-rows", &self.randomness));
            let get_region = |id| self.state.registry.get_lifecycle(id).region;
            sort_rows_by_region(&mut draft.validator_set, get_region, &mut sampler);
        }

        let regions =
            draft.validator_set.iter().map(|&id| self.state.registry.get_lifecycle(id).region);
        self.state.set_regions[2] = Hashed::new(Vec::from_iter(regions));
        let [_, current_set, next_set] = &mut self.state.validator_sets;
        *next_set = if draft.validator_set[..] == current_set[..] {
            current_set.clone()
        } else {
            Hashed::new(draft.validator_set)
        };
        self.is_recount_due = true;
        self.penalize_absent_members();
        self.prune_registry();
        let oldest_height = self.height.0.saturating_sub(self.state.bond_lock.height_count);
        self.state.groups.prune_terms(Height(oldest_height));
    }

    /// Updates the stages of the validators that join or leave at the next height.
    fn apply_fixed_changes(&mut self) {
        let time = self.get_duty_time();
        let State { registry, validator_sets: [previous_set, current_set, _], .. } =
            &mut *self.state;
        let next_height = Some(self.height.get_next());
        for &validator in previous_set.iter() {
            if registry.get_lifecycle(validator).exit_height == next_height {
                self.events.push(Event::Exited { validator });
                let lifecycle = registry.edit_lifecycle(validator);
                lifecycle.last_duty_time = time;
                if lifecycle.stage == ValidatorStage::Exiting {
                    lifecycle.stage = ValidatorStage::Exited;
                }
            }
        }
        for &validator in current_set.iter() {
            let lifecycle = registry.get_lifecycle(validator);
            if lifecycle.join_height == next_height {
                self.events.push(Event::Joined { validator });
                if lifecycle.stage == ValidatorStage::Pending {
                    registry.edit_lifecycle(validator).stage = ValidatorStage::Active;
                }
            }
        }
    }

    fn remove_slashed_validators(&mut self, draft: &mut Draft) {
        let slashed_ids: Vec<_> = (draft.validator_set.iter().copied())
            .filter(|&id| self.state.registry.get_lifecycle(id).is_slashed())
            .take(draft.removal_allowance)
            .collect();
        slashed_ids.into_iter().for_each(|id| self.remove_validator(draft, id));
    }

    /// Records who has kept the first queued exit waiting for a quorum, and since when. A validator
    /// that avoids its ejection by heartbeats or by single votes could otherwise do that for ever.
    fn record_exit_blockers(&mut self, draft: &Draft) {
        let state = &*self.state;
        let is_blocked = (state.find_first_exit())
            .is_some_and(|id| state.is_needed_for_quorum(&draft.validator_set, id));
        let blockers = &state.version_5_extension.exit_blockers;
        let ids = draft.validator_set.iter().filter(|&&id| is_blocked && !state.is_running(id));
        let blockers = ids.map(|&id| (id, blockers.get(&id).copied().unwrap_or(self.height)));
        self.state.version_5_extension.exit_blockers = Arc::new(blockers.collect());
    }

    /// Ejects the validators that are unseen for longest. The daily cap exists because ejecting
    /// correct nodes that are only cut off raises the share of Byzantine ones.
    fn eject_validators(&mut self, draft: &mut Draft) {
        let State { parameters, registry, churn, version_5_extension, .. } = &mut *self.state;
        let day_length = DAY_MS / parameters.round_interval_ms;
        churn.ejection_heights.retain(|height| self.height.0 - height.0 < day_length);
        let daily_limit = (draft.validator_set.len() * DAILY_EJECTION_PERCENT / 100).max(1);
        // A day's ejections in a few epochs would retire groups faster than DKGs replace them.
        let epoch_limit = (daily_limit as u64 * parameters.epoch_length).div_ceil(day_length);
        let allowance =
            daily_limit.saturating_sub(churn.ejection_heights.len()).min(epoch_limit as usize);

        // The signers of the parent's certificate are not recorded yet.
        let parent_height = self.height.0 - 1;
        let mut inactive_validators: Vec<_> = (draft.validator_set.iter())
            .map(|&id| {
                let seen_height = registry.get_last_seen_height(id);
                let blocking_height = version_5_extension.exit_blockers.get(&id);
                (blocking_height.map_or(seen_height, |&height| height.min(seen_height)), id)
            })
            .filter(|(last_seen, _)| last_seen.0 + parameters.ejection_timeout <= parent_height)
            .collect();
        inactive_validators.sort_unstable();
        inactive_validators.truncate(allowance.min(draft.removal_allowance));
        for (seen_height, validator) in inactive_validators {
            if self.should_defer_ejection(draft, validator, seen_height) {
                return;
            }
            self.remove_validator(draft, validator);
            self.take_ejection_penalty(validator);
            self.state.churn.ejection_heights.push_back(self.height);
        }
    }

    /// Returns whether the ejection of `validator` would make the groups unfit for which the first
    /// queued exit has waited. It then waits for that exit, at most for one key setup.
    fn should_defer_ejection(
        &self,
        draft: &Draft,
        validator: ValidatorId,
        seen_height: Height,
    ) -> bool {
        let (state, parameters) = (&*self.state, &self.state.parameters);
        let lead_time = Pace::new(parameters, state.schedule.group_size.into()).lead_time;
        let max_unseen_time = parameters.ejection_timeout + lead_time + parameters.epoch_length;
        self.version.prepares_groups_for_exits()
            && self.height.0 <= seen_height.0 + max_unseen_time
            && state.find_first_exit().is_some_and(|exiting_id| {
                exiting_id != validator
                    && state.will_have_groups_without(&[exiting_id])
                    && !state.will_have_groups_without(&[exiting_id, validator])
                    && !state.is_needed_for_quorum(&draft.validator_set, exiting_id)
            })
    }

    pub(super) fn take_ejection_penalty(&mut self, validator: ValidatorId) {
        let State { parameters, registry, .. } = &mut *self.state;
        let lifecycle = registry.edit_lifecycle(validator);
        let penalty = parameters.ejection_penalty.min(lifecycle.bond);
        lifecycle.bond.0 -= penalty.0;
        lifecycle.stage = ValidatorStage::Ejected;
        self.events.push(Event::Ejected { validator, penalty });
    }

    /// Admits exits in order of request, up to the first that would leave fewer than the minimum
    /// number of groups under the departure limit, or no running quorum.
    ///
    /// Only logged groups count. That many of them cannot retire, so further exits would leave them
    /// selectable and unable to sign.
    fn admit_exits(&mut self, draft: &mut Draft) {
        let mut count = None;
        for validator in self.state.list_exiting_validators() {
            let state = &*self.state;
            if draft.removal_allowance == 0 || !state.has_enough_groups_without(validator) {
                return;
            }
            let count =
                count.get_or_insert_with(|| state.count_running_validators(&draft.validator_set));
            if self.version.keeps_running_quorum() && !count.try_remove(state.is_running(validator))
            {
                return;
            }
            self.remove_validator(draft, validator);
        }
    }

    /// Returns the first `churn_limit` queued validators that are running. An absent one could raise
    /// the quorum during an outage that the chain does not show yet.
    fn select_joins(&self, churn_limit: usize) -> Vec<ValidatorId> {
        let is_admitted =
            |&id: &ValidatorId| !self.version.keeps_running_quorum() || self.state.is_running(id);
        self.state.churn.join_queue.iter().copied().filter(is_admitted).take(churn_limit).collect()
    }

    /// Gives each new validator a random position, whose holder moves to the end.
    fn admit_joins(&mut self, draft: &mut Draft, churn_limit: usize) {
        let ids = self.select_joins(churn_limit);
        let State { registry, churn, .. } = &mut *self.state;
        churn.join_queue.retain(|id| !ids.contains(id));
        let mut sampler = Sampler::new(hash_value("dervanta/positions", &self.randomness));
        for id in ids {
            registry.edit_lifecycle(id).join_height = Some(draft.first_height);
            registry.record_activity(id, draft.first_height);
            let last_position = draft.validator_set.len();
            draft.validator_set.push(id);
            let position = sampler.sample_below(last_position as u64 + 1);
            draft.validator_set.swap(position as usize, last_position);
        }
    }

    /// Fixes the exit of `validator`. The last validator of the set takes its position.
    fn remove_validator(&mut self, draft: &mut Draft, validator: ValidatorId) {
        let State { registry, churn, groups, .. } = &mut *self.state;
        let position = draft.validator_set.iter().position(|&id| id == validator);
        draft.validator_set.swap_remove(position.expect("the validator is in the set"));
        draft.removal_allowance -= 1;
        let lifecycle = registry.edit_lifecycle(validator);
        if !lifecycle.is_departed() {
            churn.exit_queue.retain(|&id| id != validator);
            churn.departure_heights.push_back(self.height);
            for entry in &mut groups.active {
                let is_member = entry.group.find_member_index(validator).is_some();
                entry.status.departed_count += usize::from(is_member);
            }
        }
        lifecycle.exit_height = Some(draft.first_height);
    }
}
