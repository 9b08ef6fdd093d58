//! The protocol version, and the signals that schedule the next one.

use std::collections::BTreeSet;
use std::sync::Arc;

use dervanta_types::{Height, PROTOCOL_VERSION, ValidatorId, compute_quorum};
use serde::{Deserialize, Serialize};

use crate::Event;
use crate::state::State;

/// The progress toward the next protocol version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    /// The version that is in force before `activation_height`.
    version: u32,
    /// The validators that have signalled readiness for the version after it.
    ready_validators: Arc<BTreeSet<ValidatorId>>,
    activation_height: Option<Height>,
}

impl Default for Upgrade {
    fn default() -> Self {
        Self::from_version(PROTOCOL_VERSION)
    }
}

impl Upgrade {
    /// Returns the state at the start of `version`.
    pub fn from_version(version: u32) -> Self {
        Self { version, ready_validators: Arc::default(), activation_height: None }
    }

    /// Returns the first height of the next version, once a quorum has signalled. It never changes.
    pub fn get_activation_height(&self) -> Option<Height> {
        self.activation_height
    }

    /// Returns the version of a fresh block at the future `height`, as far as it is scheduled.
    pub fn get_version(&self, height: Height) -> u32 {
        self.version + u32::from(self.activation_height.is_some_and(|first| first <= height))
    }

    pub(crate) fn accepts_signal(&self, validator: ValidatorId, version: u32) -> bool {
        version == self.version + 1 && !self.ready_validators.contains(&validator)
    }

    pub(crate) fn record_signal(&mut self, validator: ValidatorId) {
        Arc::make_mut(&mut self.ready_validators).insert(validator);
    }
}

impl State {
    /// Counts the signals of the next height's validators. One that is slashed or about to leave
    /// will not help to form a quorum under the next version, so it does not count.
    pub(crate) fn count_signals(&self) -> usize {
        (self.get_validator_set(self.height.get_next()).iter())
            .filter(|id| self.upgrade.ready_validators.contains(id))
            .filter(|&&id| !self.registry.get_tenure(id).is_departed())
            .count()
    }

    /// Starts the next version, if the next height is its first.
    pub(crate) fn activate_upgrade(&mut self) -> Option<Event> {
        let height = self.height.get_next();
        self.version_height = self.upgrade.activation_height.filter(|&first| first == height)?;
        self.upgrade = Upgrade::from_version(self.upgrade.version + 1);
        Some(Event::VersionStarted { version: self.upgrade.version })
    }

    /// Fixes the activation height at the end of the block that completes a quorum of signals.
    pub(crate) fn schedule_upgrade(&mut self) -> Option<Event> {
        if self.height.0.is_multiple_of(self.parameters.epoch_length) {
            let ready_validators = Arc::make_mut(&mut self.upgrade.ready_validators);
            ready_validators.retain(|&id| self.registry.find_tenure(id).is_some());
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
