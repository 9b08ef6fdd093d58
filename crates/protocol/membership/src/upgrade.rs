//! The protocol version, and the signals that schedule the next one.

use std::collections::BTreeSet;
use std::sync::Arc;

use dervanta_types::{Height, PROTOCOL_VERSION, ProtocolVersion, ValidatorId};
use serde::{Deserialize, Serialize};

/// The progress toward the next protocol version.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Upgrade {
    /// The version that is in force before `activation_height`.
    pub(crate) version: u32,
    /// The validators that have signalled readiness for the version after it.
    pub(crate) ready_validators: Arc<BTreeSet<ValidatorId>>,
    pub(crate) activation_height: Option<Height>,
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
    pub fn get_proposed_version(&self, height: Height) -> u32 {
        let min_version = ProtocolVersion::from_number(self.version).get_min_proposed();
        self.get_version(height).max(min_version.get_number())
    }

    /// Returns the version that the signals alone select for `height`, from the tip's on.
    pub fn get_version(&self, height: Height) -> u32 {
        // The decoder calls this before any hash has authenticated `version`.
        self.version
            .saturating_add(self.activation_height.is_some_and(|first| first <= height).into())
    }

    pub(crate) fn accepts_signal(&self, validator: ValidatorId, version: u32) -> bool {
        version == self.version + 1 && !self.ready_validators.contains(&validator)
    }

    pub(crate) fn record_signal(&mut self, validator: ValidatorId) {
        Arc::make_mut(&mut self.ready_validators).insert(validator);
    }
}
