//! Attestations of the time, which end the hold of a pause. `docs/spec/time.md` specifies the rules.

use std::sync::Arc;

use dervanta_types::{ValidatorId, compute_quorum};

use super::BlockExecution;
use crate::state::State;

impl BlockExecution<'_> {
    /// Stores the newest attestation of `sender`, if it could confirm a part of a held jump.
    pub(super) fn record_attestation(&mut self, sender: ValidatorId, time_ms: u64) {
        if self.version.has_time_attestations() && self.has_held_jump {
            Arc::make_mut(&mut self.state.version_5_extension.attestations).insert(sender, time_ms);
        }
    }

    /// Raises the attested time to the highest that more validators have attested than can be
    /// faulty, and drops the attestations that can raise the confirmed time no further.
    pub(super) fn count_attestations(&mut self) {
        let validator_count = self.validator_count;
        let State { registry, version_5_extension: extension, .. } = &mut *self.state;
        if extension.attestations.is_empty() {
            return;
        }
        let attestations = Arc::make_mut(&mut extension.attestations);
        attestations.retain(|&id, &mut time_ms| {
            self.has_held_jump
                && time_ms > self.confirmed_time_ms
                && registry
                    .find_lifecycle(id)
                    .is_some_and(|lifecycle| lifecycle.is_in_set(self.height))
        });
        let mut times_ms = Vec::from_iter(attestations.values().copied());
        let required_count = validator_count - compute_quorum(validator_count) + 1;
        if let Some(index) = times_ms.len().checked_sub(required_count) {
            let time_ms = *times_ms.select_nth_unstable(index).1;
            extension.attested_time_ms = extension.attested_time_ms.max(time_ms);
        }
    }
}
