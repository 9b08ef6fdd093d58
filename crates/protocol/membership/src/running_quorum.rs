//! Which validators the chain shows to be running, and whether an exit keeps a quorum.

use dervanta_types::{Height, ValidatorId, compute_quorum};

use crate::state::State;

/// An exit keeps one in this many validators running beyond the quorum, for those that restart.
const MARGIN_DIVISOR: usize = 100;

/// The size of a validator set, and the number of its running validators.
#[derive(Debug, Clone, Copy)]
pub(crate) struct RunningCount {
    validator_count: usize,
    running_count: usize,
}

impl RunningCount {
    /// Removes a validator and returns `true`, unless the quorum or its margin needs that one.
    pub fn try_remove(&mut self, is_running: bool) -> bool {
        let next = Self {
            validator_count: self.validator_count - 1,
            running_count: self.running_count - usize::from(is_running),
        };
        let is_permitted = !is_running || next.has_margin();
        if is_permitted {
            *self = next;
        }
        is_permitted
    }

    fn has_margin(self) -> bool {
        let Self { validator_count, running_count } = self;
        running_count >= compute_quorum(validator_count) + validator_count / MARGIN_DIVISOR
    }
}

impl State {
    /// Returns the greatest age in heights of a vote or heartbeat that shows a running validator.
    /// It spans at least three sample intervals.
    pub(crate) fn get_max_signature_age(&self) -> u64 {
        let parameters = &self.parameters;
        parameters
            .epoch_length
            .max(3 * parameters.get_sample_interval() + parameters.get_sample_delay())
    }

    /// Returns whether the chain shows a vote of `id` at or after the last counted sample. If `id`
    /// could not vote at that height, a recent heartbeat suffices.
    pub(crate) fn is_running(&self, id: ValidatorId) -> bool {
        let (participation, max_age) =
            (&self.extension.participation, self.get_max_signature_age());
        // Without the bound, validators that stop would count for as long as all samples fail.
        let min_height = Height(self.height.0.saturating_sub(max_age))
            .max(participation.last_counted_sample.map_or(Height(0), |sample| sample.height));
        let lifecycle = self.registry.get_lifecycle(id);
        let vote_height =
            participation.last_vote_heights.get_or_default(self.registry.get_row_index(id));
        if lifecycle.has_joined(min_height) {
            return vote_height >= min_height;
        }
        // Heartbeats stop at the join.
        let end_height = lifecycle.join_height.map_or(self.height, |join| join.min(self.height));
        vote_height > Height(0)
            || lifecycle.last_heartbeat.is_some_and(|height| height.0 + max_age >= end_height.0)
    }

    pub(crate) fn count_running_validators(&self, validator_set: &[ValidatorId]) -> RunningCount {
        let running_count = validator_set.iter().filter(|&&id| self.is_running(id)).count();
        RunningCount { validator_count: validator_set.len(), running_count }
    }

    /// Returns whether `validator_set` needs the votes of its member `id`.
    pub(crate) fn is_needed_for_quorum(
        &self,
        validator_set: &[ValidatorId],
        id: ValidatorId,
    ) -> bool {
        self.get_version().keeps_running_quorum()
            && !self.count_running_validators(validator_set).try_remove(self.is_running(id))
    }

    /// Returns whether `id` awaits its join, and its last heartbeat will soon be too old for that.
    pub(crate) fn needs_join_heartbeat(&self, id: ValidatorId) -> bool {
        let lifecycle = self.registry.get_lifecycle(id);
        let is_recent =
            |height: Height| height.0 + self.get_max_signature_age() / 2 > self.height.0;
        self.get_version().keeps_running_quorum()
            && !lifecycle.has_joined(self.height.get_next())
            && !lifecycle.is_departed()
            && !lifecycle.last_heartbeat.is_some_and(is_recent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exits_during_an_outage_of_30_percent_stop_a_hundredth_above_the_quorum() {
        let mut count = RunningCount { validator_count: 10_000, running_count: 7000 };
        assert!(count.try_remove(true));
        while count.try_remove(true) {}
        assert_eq!(count.running_count - compute_quorum(count.validator_count), 92);
        assert!(count.try_remove(false));
    }
}
