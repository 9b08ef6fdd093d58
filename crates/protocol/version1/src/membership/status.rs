//! The life cycle of one validator.

use crate::types::{Amount, Height, ValidatorStage};
use serde::{Deserialize, Serialize};

/// The part of a validator's status that changes rarely.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    pub stage: ValidatorStage,
    pub bond: Amount,
    pub join_height: Option<Height>,
    pub exit_height: Option<Height>,
    pub group_count: u32,
    /// Height at which one of its groups last retired or was discarded.
    pub group_release_height: Height,
    pub address_change_height: Option<Height>,
    /// The highest `signed_height` of an executed heartbeat.
    pub last_heartbeat: Option<Height>,
}

impl Tenure {
    pub(crate) fn new(bond: Amount) -> Self {
        Self {
            stage: ValidatorStage::Pending,
            bond,
            join_height: None,
            exit_height: None,
            group_count: 0,
            group_release_height: Height(0),
            address_change_height: None,
            last_heartbeat: None,
        }
    }

    pub(crate) fn is_slashed(&self) -> bool {
        self.stage == ValidatorStage::Slashed
    }

    /// Returns whether the validator counts toward the departure limit of its groups. It does as
    /// soon as its exit is fixed, so that those groups retire while it still serves them.
    pub(crate) fn is_departed(&self) -> bool {
        self.exit_height.is_some() || self.is_slashed()
    }

    pub(crate) fn has_left(&self, height: Height) -> bool {
        self.exit_height.is_some_and(|exit_height| exit_height <= height)
    }

    /// The evidence period follows the last duty of either kind, because a light client trusts a
    /// group's key for that long after it last saw the group active.
    pub(crate) fn get_unlock_height(&self, evidence_period: u64) -> Option<Height> {
        let exit_height = self.exit_height.filter(|_| self.group_count == 0)?;
        let last_duty_height = exit_height.max(self.group_release_height);
        Some(Height(last_duty_height.0.saturating_add(evidence_period)))
    }
}
