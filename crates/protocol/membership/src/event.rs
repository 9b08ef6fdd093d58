//! What a block did to validators and groups.

use std::fmt;
use std::sync::Arc;

use dervanta_crypto::dkg::Dealing;
use dervanta_types::{Amount, GroupId, Height, ValidatorId};

use crate::Group;

/// The reason for a slashing.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Offence {
    /// Two conflicting proposals, votes or lane batches.
    Equivocation,
    /// A malformed dealing, or one with an invalid share.
    BadDealing,
    /// A complaint against a valid share.
    FalseComplaint,
}

/// The reason that a group is discarded or retired.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RemovalCause {
    /// A late complaint was upheld before the activation.
    BadDealing,
    /// The departure limit was reached.
    Departures,
    /// The group's lifetime ended.
    Lifetime,
    /// The group was too small, blocked an exit or was from version 1, and its replacement is active.
    Replaced,
    /// Too few dealings were left at a deadline.
    InsufficientDealings,
    /// Too few members reported.
    InsufficientReports,
    /// The group was pending when protocol version 1 ended.
    Upgrade,
}

/// A change that [`Membership::execute_block`](crate::Membership::execute_block) made.
#[derive(Debug, Clone, PartialEq, Eq)]
#[expect(missing_docs, reason = "each variant's documentation describes its fields")]
pub enum Event {
    /// `validator` is in the set from the next height.
    Joined { validator: ValidatorId },
    /// `validator` is out of the set from the next height, for any reason.
    Exited { validator: ValidatorId },
    /// `validator` forfeited `penalty` for inactivity, and its exit is fixed.
    Ejected { validator: ValidatorId, penalty: Amount },
    /// `validator` forfeited its bond, which was `penalty`.
    Slashed { validator: ValidatorId, offence: Offence, penalty: Amount },
    /// The deal phase of `group_id` starts at the next height.
    DkgStarted { group_id: GroupId },
    /// `group` awaits activation. Its `dealings`, each with its `dealer_index` and in the order of
    /// [`Group::dealing_hashes`], have left the state.
    Qualified { group: Arc<Group>, dealings: Vec<(u16, Arc<Dealing>)> },
    /// `group_id` will never be active.
    Discarded { group_id: GroupId, cause: RemovalCause },
    /// `group_id` can be selected from the next height.
    Activated { group_id: GroupId },
    /// `group_id` cannot be selected from the next height.
    Retired { group_id: GroupId, cause: RemovalCause },
    /// A quorum is ready for protocol `version`, whose first block has `activation_height`.
    VersionScheduled { version: u32, activation_height: Height },
    /// The block is the first of protocol `version`.
    VersionStarted { version: u32 },
}

/// Returns the coins that validators forfeited in `events`.
pub fn sum_penalties(events: &[Event]) -> Amount {
    let penalties = events.iter().map(|event| match event {
        Event::Ejected { penalty, .. } | Event::Slashed { penalty, .. } => penalty.0,
        _ => 0,
    });
    Amount(penalties.sum())
}

impl fmt::Display for Event {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::VersionScheduled { version, activation_height } => {
                write!(formatter, "protocol version {version} starts at height {activation_height}")
            }
            Self::VersionStarted { version } => {
                write!(formatter, "protocol version {version} started")
            }
            Self::Joined { validator } => write!(formatter, "validator {validator} joined"),
            Self::Exited { validator } => write!(formatter, "validator {validator} exited"),
            Self::Ejected { validator, penalty } => {
                write!(formatter, "validator {validator} ejected with penalty {penalty}")
            }
            Self::Slashed { validator, offence, penalty } => {
                write!(formatter, "validator {validator} slashed by {penalty}: {offence:?}")
            }
            Self::DkgStarted { group_id } => write!(formatter, "group {group_id} started its DKG"),
            Self::Qualified { group, dealings } => {
                write!(formatter, "group {} qualified with {} dealings", group.id, dealings.len())
            }
            Self::Discarded { group_id, cause } => {
                write!(formatter, "group {group_id} discarded: {cause:?}")
            }
            Self::Activated { group_id } => write!(formatter, "group {group_id} activated"),
            Self::Retired { group_id, cause } => {
                write!(formatter, "group {group_id} retired: {cause:?}")
            }
        }
    }
}
