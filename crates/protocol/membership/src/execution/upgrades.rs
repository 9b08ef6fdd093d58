//! Schedules and starts the next protocol version.

use std::sync::Arc;

use dervanta_types::{Height, ProtocolVersion, compute_quorum};

use crate::Event;
use crate::state::State;
use crate::upgrade::Upgrade;

impl State {
    /// Counts the signals of the next height's validators. One that is slashed or about to leave
    /// will not help to form a quorum under the next version, so it does not count.
    pub(crate) fn count_signals(&self) -> usize {
        (self.get_validator_set(self.height.get_next()).iter())
            .filter(|id| self.upgrade.ready_validators.contains(id))
            .filter(|&&id| !self.registry.get_lifecycle(id).is_departed())
            .count()
    }

    /// Starts the next version, if the next height is its first.
    pub(crate) fn activate_upgrade(&mut self) -> Option<Event> {
        let height = self.height.get_next();
        self.upgrade.activation_height.filter(|&first| first == height)?;
        self.upgrade = Upgrade::from_version(self.upgrade.version + 1);
        if !ProtocolVersion::from_number(self.upgrade.version).keeps_version_height() {
            self.version_height = height;
        }
        Some(Event::VersionStarted { version: self.upgrade.version })
    }

    /// Fixes the activation height at the end of the block that completes a quorum of signals.
    pub(crate) fn schedule_upgrade(&mut self) -> Option<Event> {
        if self.height.0.is_multiple_of(self.parameters.epoch_length) {
            let ready_validators = Arc::make_mut(&mut self.upgrade.ready_validators);
            ready_validators.retain(|&id| self.registry.find_lifecycle(id).is_some());
        }
        let quorum = compute_quorum(self.get_validator_set(self.height.get_next()).len());
        if self.upgrade.activation_height.is_some() || self.count_signals() < quorum {
            return None;
        }
        let activation_height = Height(self.height.0 + self.parameters.upgrade_notice_period);
        self.upgrade.activation_height = Some(activation_height);
        Some(Event::VersionScheduled { version: self.upgrade.version + 1, activation_height })
    }
}
