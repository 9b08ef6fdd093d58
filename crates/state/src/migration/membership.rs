//! The membership state of version 1 as that of version 2.

use dervanta_crypto::Hash;
use dervanta_membership::Membership;
use dervanta_types::{Height, LaneSchedule, Parameters, Region};
use dervanta_version1::membership as version1;

use super::reencode;

/// Converts the state after a block with `timestamp_ms`.
///
/// Another block of version 1 may follow. So the result keeps the validator sets, and the active
/// and qualified groups, whose dealings a member would otherwise delete.
pub(super) fn migrate_membership(source: &version1::Membership, _timestamp_ms: u64) -> Membership {
    let version1::Membership { registry, groups, .. } = source;
    let tenures: Vec<_> = (registry.tenures.iter())
        .map(|tenure| {
            (
                (tenure.stage, tenure.bond, tenure.join_height, tenure.exit_height),
                (tenure.group_count, tenure.group_release_height, tenure.address_change_height),
                (Region::default(), None::<Height>, tenure.last_heartbeat),
            )
        })
        .collect();
    let log = &groups.key_log;
    let pruned_height = log
        .updates
        .back()
        .map_or(log.pruned_height, |update| update.state.certificate.statement.height);
    let key_log = (
        (pruned_height, Hash::ZERO, Vec::<()>::new()),
        (&log.pending_changes, log.change_height, log.group_keys_hash),
    );
    reencode(&(
        (Parameters::from(&source.parameters), source.height),
        (&registry.validators, tenures, &registry.last_seen_heights),
        (&source.validator_sets, &source.churn),
        (&groups.active, &groups.qualified, &groups.tip_group, &groups.terms),
        (key_log, groups.logged_height),
        (&source.key_setups, &source.schedule, LaneSchedule::default()),
    ))
}
