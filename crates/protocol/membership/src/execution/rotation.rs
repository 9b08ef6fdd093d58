//! The rotation of groups: activation, retirement, and the start of their replacements.

use std::cmp::Reverse;

use dervanta_types::encoding::hash_value;
use dervanta_types::{GroupKey, Height, ValidatorId};

use super::BlockExecution;
use crate::dkg_tally::DkgTally;
use crate::group_plan::GroupPlan;
use crate::hashed::Hashed;
use crate::pacing::Pace;
use crate::state::State;
use crate::{
    Event, GroupEntry, KeySetup, MAX_DEALER_COUNT, Phase, RemovalCause, compute_departure_limit,
};

/// The rate of departures is measured over this many lead times.
const FORECAST_WINDOW_LEAD_TIMES: u64 = 2;
/// Departures are random, so the forecast uses only this percentage of the mean time to the limit.
const FORECAST_PERCENT: u64 = 75;

impl BlockExecution<'_> {
    /// Updates the counts of departed and exiting members, and discards the pending groups that are
    /// unfit, once their complaints are judged. It visits every member of every group, so it
    /// runs only after a change.
    pub(super) fn recount_departures(&mut self) {
        if !std::mem::take(&mut self.is_recount_due) {
            return;
        }
        let exiting_ids = self.state.list_omitted_exits();
        let departed_ids = self
            .state
            .registry
            .list_ids(|lifecycle| lifecycle.is_departed() && lifecycle.group_count > 0);
        let count_members = |members: &[ValidatorId], ids: &[ValidatorId]| {
            members.iter().filter(|id| ids.binary_search(id).is_ok()).count()
        };
        let candidate_count = self.state.iter_remaining_validators().count() - exiting_ids.len();
        let group_size = candidate_count.min(self.state.parameters.group_size.into());
        self.state.schedule.group_size = group_size as u16;

        for GroupEntry { group, status } in self.state.groups.iter_entries_mut() {
            status.departed_count = count_members(&group.members, &departed_ids);
            status.exiting_count = count_members(&group.members, &exiting_ids);
        }
        let blocked_ids = Vec::from_iter(self.find_exit_without_groups(&exiting_ids));
        let is_unfit = |members: &[ValidatorId]| {
            count_members(members, &departed_ids) + count_members(members, &blocked_ids)
                >= compute_departure_limit(members.len())
        };
        let setups = self.state.key_setups.extract_if(.., |setup| {
            is_unfit(setup.plan.get_members()) && !setup.tally.has_pending_complaints()
        });
        for setup in setups.collect::<Vec<_>>() {
            self.discard_key_setup(&setup, RemovalCause::Departures);
        }
        let is_entry_unfit = |entry: &GroupEntry| is_unfit(&entry.group.members);
        while let Some(index) = self.state.groups.qualified.iter().position(is_entry_unfit) {
            self.discard_qualified_group(index, RemovalCause::Departures);
        }
    }

    /// Returns the first queued exit, if it is among the `omitted_ids`, and would still wait after
    /// the activation of every pending group. Those that it would make unfit then only take the
    /// capacity of their replacements.
    fn find_exit_without_groups(&self, omitted_ids: &[ValidatorId]) -> Option<ValidatorId> {
        let mut queue = self.state.churn.exit_queue.iter().copied();
        queue.find(|id| omitted_ids.binary_search(id).is_ok()).filter(|&id| {
            self.version.prepares_groups_for_exits() && !self.state.will_have_groups_without(&[id])
        })
    }

    /// Discards the pending groups of version 1, whose samples could be steered.
    pub(super) fn discard_pending_groups(&mut self) {
        for setup in std::mem::take(&mut self.state.key_setups) {
            self.discard_key_setup(&setup, RemovalCause::Upgrade);
        }
        while !self.state.groups.qualified.is_empty() {
            self.discard_qualified_group(0, RemovalCause::Upgrade);
        }
        self.state.schedule.reserved_bytes = 0;
        self.is_recount_due = true;
    }

    pub(super) fn activate_groups(&mut self) {
        let groups = &mut self.state.groups;
        let is_ready = |entry: &mut GroupEntry| entry.status.activation_height <= self.height;
        for entry in groups.qualified.extract_if(.., is_ready).collect::<Vec<_>>() {
            self.events.push(Event::Activated { group_id: entry.group.id });
            groups.activate_group(entry);
        }
    }

    /// Retires groups, the least fit first, down to the minimum count.
    ///
    /// The order keeps the exit rule's invariant: while a group is over the departure limit, no
    /// group under it retires. The minimum also applies to the logged groups alone, since no other
    /// group can certify their successors.
    pub(super) fn retire_groups(&mut self) {
        let minimum_count = self.state.parameters.get_minimum_group_count();
        while self.state.groups.active.len() > minimum_count {
            let candidates =
                (self.state.groups.active.iter().enumerate()).filter_map(|(index, entry)| {
                    let cause = self.find_retirement_cause(entry)?;
                    Some((cause, Reverse(entry.status.departed_count), index))
                });
            let Some((cause, _, index)) = candidates.min() else { return };
            let groups = &self.state.groups;
            if groups.is_logged(&groups.active[index])
                && groups.iter_logged_entries().count() <= minimum_count
            {
                return;
            }
            // After the last of these, new groups omit the head of the exit queue.
            self.is_recount_due |= self.state.is_from_version_1(&groups.active[index]);
            let group = self.state.groups.retire_group(index, self.height);
            self.state.registry.release_bonds(&group.members, self.get_duty_time());
            self.events.push(Event::Retired { group_id: group.id, cause });
        }
    }

    /// Records how the active keys differ from `parent_keys`, and prunes the key log.
    pub(super) fn record_key_change(&mut self, parent_keys: &[GroupKey]) {
        let State { groups, parameters, .. } = &mut *self.state;
        let keys = groups.list_active_keys();
        groups.key_log.record_change(self.height, parent_keys, &keys);
        let oldest_height = Height(self.height.0.saturating_sub(parameters.evidence_period));
        groups.key_log.prune_before(oldest_height);
    }

    fn find_retirement_cause(&self, entry: &GroupEntry) -> Option<RemovalCause> {
        let has_surplus =
            self.state.groups.active.len() > self.state.parameters.group_count as usize;
        (entry.is_unfit().then_some(RemovalCause::Departures))
            .or((entry.status.expiry_height <= self.height).then_some(RemovalCause::Lifetime))
            .or((has_surplus && self.needs_replacement(entry)).then_some(RemovalCause::Replaced))
    }

    /// Returns whether the group is unfit, blocks an exit, has under 2/3 of the current size, or is
    /// from version 1.
    fn needs_replacement(&self, entry: &GroupEntry) -> bool {
        entry.get_departure_allowance() <= entry.status.exiting_count
            || 3 * entry.group.members.len() < 2 * usize::from(self.state.schedule.group_size)
            || self.state.is_from_version_1(entry)
    }

    /// Starts DKGs while pending groups plus active groups that are not due are fewer than
    /// `group_count`, and the byte budget has capacity.
    pub(super) fn start_key_setups(&mut self) {
        let State { parameters, schedule, churn, .. } = &mut *self.state;
        let pace = Pace::new(parameters, schedule.group_size.into());
        let window_length = FORECAST_WINDOW_LEAD_TIMES * pace.lead_time;
        churn.departure_heights.retain(|height| self.height.0 - height.0 < window_length);
        schedule.reserved_bytes = schedule.reserved_bytes.saturating_sub(pace.drain_bytes);

        while self.state.schedule.group_size > 0
            && self.state.schedule.reserved_bytes < pace.budget_bytes
            && self.needs_key_setup(&pace)
        {
            self.start_key_setup(&pace);
        }
    }

    /// A group is due if it is expected to retire before its replacement could be active.
    ///
    /// Replacements queue for the byte budget, so the horizon grows with a group's index in the
    /// order of retirement. A burst of retirements is thereby prepared for early enough.
    fn needs_key_setup(&self, pace: &Pace) -> bool {
        let State { groups, key_setups, parameters, .. } = &*self.state;
        let group_count = parameters.group_count as usize;
        let total_count = groups.active.len() + groups.qualified.len() + key_setups.len();
        let Some(surplus_count) = total_count.checked_sub(group_count) else { return true };
        // The limit bounds the state even if every group is always due.
        if surplus_count >= group_count {
            return false;
        }
        let mut remaining_times: Vec<_> =
            groups.active.iter().map(|entry| self.estimate_remaining_time(entry, pace)).collect();
        remaining_times.sort_unstable();
        let unreplaced_times = remaining_times.into_iter().skip(surplus_count);
        (unreplaced_times.enumerate())
            .any(|(index, time)| time <= pace.lead_time + pace.compute_duration(index))
    }

    /// Returns the expected number of heights until the group's lifetime ends or, at the recent
    /// rate of departures in the whole set, it reaches the departure limit.
    fn estimate_remaining_time(&self, entry: &GroupEntry, pace: &Pace) -> u64 {
        if self.needs_replacement(entry) {
            return 0;
        }
        let State { churn, validator_sets: [_, current_set, _], .. } = &*self.state;
        let allowance = entry.get_departure_allowance() - entry.status.exiting_count;
        let window_length = FORECAST_WINDOW_LEAD_TIMES * pace.lead_time;
        // A small set has few departures in the window, so add one standard deviation of the count.
        let departure_count = churn.departure_heights.len() + churn.departure_heights.len().isqrt();
        let departure_time = (window_length * (allowance * current_set.len()) as u64)
            .checked_div((entry.group.members.len() * departure_count) as u64);
        let lifetime = entry.status.expiry_height.0.saturating_sub(self.height.0);
        departure_time.map_or(lifetime, |time| lifetime.min(time * FORECAST_PERCENT / 100))
    }

    fn start_key_setup(&mut self, pace: &Pace) {
        let exiting_ids = self.state.list_omitted_exits();
        let State { parameters, registry, validator_sets, schedule, key_setups, .. } =
            &mut *self.state;
        let find_candidate = |&id: &ValidatorId| {
            let is_omitted =
                registry.get_lifecycle(id).is_departed() || exiting_ids.binary_search(&id).is_ok();
            (!is_omitted).then(|| (id, registry.get_record(id)))
        };
        let candidates: Vec<_> = validator_sets[1].iter().map(find_candidate).collect();
        let group_id = schedule.next_group_id;
        let context = hash_value("dervanta/dkg", &(self.chain_id, group_id, self.randomness));
        let plan = GroupPlan::sample(
            group_id,
            context,
            &candidates,
            parameters.group_size,
            MAX_DEALER_COUNT,
        );
        registry.lock_bonds(plan.get_members());
        schedule.next_group_id = group_id.get_next();
        schedule.reserved_bytes += pace.dkg_bytes;

        // The deal phase also covers the blocks that the budget needs to carry the dealings.
        let transfer_time = schedule.reserved_bytes / pace.budget_bytes;
        let deal_deadline = Height(self.height.0 + transfer_time + parameters.dkg_phase_length);
        key_setups.push(KeySetup {
            plan: Hashed::new(plan),
            tally: DkgTally::default(),
            phase: Phase::Deal,
            start_height: self.height,
            deal_deadline,
            report_deadline: Height(deal_deadline.0 + parameters.dkg_phase_length),
        });
        self.events.push(Event::DkgStarted { group_id });
    }
}
