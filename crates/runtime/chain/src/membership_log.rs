//! The log events of changes to the validators, the groups and the protocol version.

use dervanta_membership::Event;
use dervanta_types::Height;

pub(crate) fn log_membership_event(height: Height, event: &Event) {
    let (name, validator, group) = match event {
        Event::Joined { validator } => ("validator_joined", Some(validator.0), None),
        Event::Exited { validator } => ("validator_exited", Some(validator.0), None),
        Event::Ejected { validator, .. } => ("validator_ejected", Some(validator.0), None),
        Event::Slashed { validator, .. } => ("validator_slashed", Some(validator.0), None),
        Event::DkgStarted { group_id } => ("dkg_started", None, Some(group_id.0)),
        Event::Qualified { group, .. } => ("group_qualified", None, Some(group.id.0)),
        Event::Discarded { group_id, .. } => ("group_discarded", None, Some(group_id.0)),
        Event::Activated { group_id } => ("group_activated", None, Some(group_id.0)),
        Event::Retired { group_id, .. } => ("group_retired", None, Some(group_id.0)),
        Event::VersionScheduled { .. } => ("version_scheduled", None, None),
        Event::VersionStarted { .. } => ("version_started", None, None),
    };
    tracing::info!(event = name, height = height.0, validator, group, "{event}");
}
