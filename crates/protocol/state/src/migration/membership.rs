//! The membership state of version 1 as that of version 2.

use dervanta_membership::{Membership, Upgrade};
use dervanta_types::{Height, LaneSchedule, Parameters, Region};
use dervanta_version1::membership as version1;

use crate::reencoding::reencode_value;

/// Converts the state after a block with `timestamp_ms`.
///
/// Another block of version 1 may follow. So the result keeps the validator sets, and the active
/// and qualified groups, whose dealings a member would otherwise delete. The first block that it
/// executes discards the pending groups.
pub(super) fn migrate_membership(source: &version1::Membership, timestamp_ms: u64) -> Membership {
    let version1::Membership { registry, groups, parameters, .. } = source;
    let tenures: Vec<_> = (registry.tenures.iter())
        .map(|tenure| {
            // Blocks are at least a round apart, so this is an upper bound on that block's timestamp.
            let duty_height =
                tenure.group_release_height.max(tenure.exit_height.unwrap_or_default());
            let age_ms =
                source.height.0.saturating_sub(duty_height.0) * parameters.round_interval_ms;
            let last_duty_time = (duty_height, timestamp_ms.saturating_sub(age_ms));
            (
                (tenure.stage, tenure.bond, tenure.join_height, tenure.exit_height),
                (tenure.group_count, last_duty_time, tenure.address_change_height),
                (Region::default(), None::<Height>, tenure.last_heartbeat, Height(0), false),
            )
        })
        .collect();
    let next_id = tenures.len() as u32;
    let [active, qualified] = [&groups.active, &groups.qualified].map(|entries| {
        Vec::from_iter(entries.iter().map(|entry| {
            let status = &entry.status;
            // A group with a bad dealing was about to retire.
            let expiry_height =
                if status.has_bad_dealing { source.height } else { status.expiry_height };
            let counts = (status.departed_count, status.exiting_count);
            (&entry.group, status.activation_height, expiry_height, &status.reporters, counts)
        }))
    });
    let upgrade_height = source.height.get_next();
    let period = parameters.evidence_period;
    let bond_lock = (period, period * parameters.round_interval_ms);
    let key_log = super::history::migrate_key_log(source);
    let set_regions =
        source.validator_sets.each_ref().map(|set| vec![Region::default(); set.len()]);
    reencode_value(&(
        (
            migrate_parameters(parameters.into()),
            source.height,
            upgrade_height,
            upgrade_height,
            bond_lock,
        ),
        (Vec::from_iter(0..next_id), &registry.validators, tenures),
        (&registry.last_seen_heights, next_id),
        (&source.validator_sets, set_regions, &source.churn),
        (active, qualified, &groups.tip_group, &groups.terms),
        (key_log, groups.logged_height),
        (&source.key_setups, &source.schedule, LaneSchedule::default(), Upgrade::from_version(2)),
    ))
}

fn migrate_parameters(parameters: Parameters) -> Parameters {
    let default_bytes = Parameters::compute_default_block_bytes(parameters.round_interval_ms);
    let default_penalty = Parameters::compute_default_ejection_penalty(parameters.bond);
    Parameters {
        max_block_bytes: parameters.max_block_bytes.max(default_bytes),
        ejection_penalty: parameters.ejection_penalty.min(default_penalty),
        ..parameters
    }
}
