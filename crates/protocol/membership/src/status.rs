//! The life cycle of one validator.

use dervanta_types::{Amount, Failure, Height, Parameters, Region, ValidatorStage};
use serde::{Deserialize, Serialize};

/// The height and the confirmed time of a block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BlockTime {
    pub height: Height,
    pub confirmed_time_ms: u64,
}

/// The longest evidence period that the chain has had, in each unit. A client relies on the period
/// of the state that it last saw, so a new version cannot shorten it.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BondLock {
    pub height_count: u64,
    pub duration_ms: u64,
}

impl BondLock {
    /// Returns the lock that also covers the evidence period of `parameters`.
    pub fn cover_period(self, parameters: &Parameters) -> Self {
        let duration_ms = parameters.evidence_period.saturating_mul(parameters.round_interval_ms);
        Self {
            height_count: self.height_count.max(parameters.evidence_period),
            duration_ms: self.duration_ms.max(duration_ms),
        }
    }
}

/// The stored part of a [`ValidatorStatus`](crate::ValidatorStatus) that changes rarely.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lifecycle {
    pub stage: ValidatorStage,
    pub bond: Amount,
    pub join_height: Option<Height>,
    pub exit_height: Option<Height>,
    pub group_count: u32,
    /// The last block that ended one of its groups, or its time in the set or the join queue.
    pub last_duty_time: BlockTime,
    pub address_change_height: Option<Height>,
    pub region: Region,
    pub region_change_height: Option<Height>,
    /// The highest `signed_height` of an executed heartbeat.
    pub last_heartbeat: Option<Height>,
    /// Height of the block that executed that heartbeat.
    pub heartbeat_execution_height: Height,
    /// If set, the chain ignores further evidence from this validator.
    pub has_sent_invalid_evidence: bool,
}

impl Lifecycle {
    pub fn new(bond: Amount) -> Self {
        Self {
            stage: ValidatorStage::Pending,
            bond,
            join_height: None,
            exit_height: None,
            group_count: 0,
            last_duty_time: BlockTime::default(),
            address_change_height: None,
            region: Region::default(),
            region_change_height: None,
            last_heartbeat: None,
            heartbeat_execution_height: Height(0),
            has_sent_invalid_evidence: false,
        }
    }

    pub fn is_slashed(&self) -> bool {
        self.stage == ValidatorStage::Slashed
    }

    /// Returns whether the validator counts toward the departure limit of its groups. It does as
    /// soon as its exit is fixed, so that those groups retire while it still serves them.
    pub fn is_departed(&self) -> bool {
        self.exit_height.is_some() || self.is_slashed()
    }

    pub fn has_joined(&self, height: Height) -> bool {
        self.join_height.is_some_and(|join_height| join_height <= height)
    }

    pub fn is_in_set(&self, height: Height) -> bool {
        self.has_joined(height) && self.exit_height.is_none_or(|exit_height| height < exit_height)
    }

    /// Returns whether, at `height`, the validator has yet to leave the set or is in a group.
    pub fn has_duties(&self, height: Height) -> bool {
        self.group_count > 0 || self.exit_height.is_none_or(|exit_height| height < exit_height)
    }

    pub fn check_bonded(&self) -> Result<(), Failure> {
        match self.stage {
            ValidatorStage::Slashed => Err(Failure::AlreadySlashed),
            ValidatorStage::Withdrawn => Err(Failure::AlreadyWithdrawn),
            _ => Ok(()),
        }
    }

    /// The evidence period follows the last duty of either kind, because a light client trusts a
    /// group's key for that long after it last saw the group active.
    pub fn get_unlock_height(&self, lock: &BondLock) -> Option<Height> {
        let exit_height = self.exit_height.filter(|_| self.group_count == 0)?;
        let last_duty_height = exit_height.max(self.last_duty_time.height);
        Some(Height(last_duty_height.0.saturating_add(lock.height_count)))
    }

    /// Returns the end of the lock in confirmed time, if the validator has no duty at `height`.
    pub fn get_unlock_timestamp_ms(&self, lock: &BondLock, height: Height) -> Option<u64> {
        let timestamp_ms = self.last_duty_time.confirmed_time_ms.saturating_add(lock.duration_ms);
        (!self.has_duties(height)).then_some(timestamp_ms)
    }

    pub fn is_unlocked(&self, lock: &BondLock, time: BlockTime) -> bool {
        self.get_unlock_height(lock).is_some_and(|height| height <= time.height)
            && (self.get_unlock_timestamp_ms(lock, time.height))
                .is_some_and(|timestamp_ms| timestamp_ms <= time.confirmed_time_ms)
    }
}
