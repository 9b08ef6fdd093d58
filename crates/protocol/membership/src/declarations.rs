//! What validators declare about their locations and machines.

use dervanta_types::{Capacity, Height, ProtocolVersion, Region, ValidatorId, compute_quorum};
use serde::{Deserialize, Serialize};

/// The declarations of one validator that protocol version 4 added.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DeclarationRecord {
    pub capacity: Capacity,
    pub capacity_change_height: Option<Height>,
    pub has_started_region: bool,
}

/// Returns which of the live validators with the low `capacities` get no role, in a set of
/// `validator_count` with `live_count` live ones. The highest capacities stay if a quorum needs them.
///
/// An undialable validator is of no use in a role. From protocol version 5 it stays only if the
/// others could all be faulty.
pub(crate) fn select_incapable_validators(
    version: ProtocolVersion,
    mut capacities: Vec<(Capacity, ValidatorId)>,
    live_count: usize,
    validator_count: usize,
) -> Vec<ValidatorId> {
    capacities.sort_unstable();
    let quorum = compute_quorum(validator_count);
    let mut max_count = live_count.saturating_sub(quorum);
    if version.excludes_undialable_validators() {
        let undialable_count = capacities.partition_point(|&(capacity, _)| capacity == Capacity(0));
        let min_capable_count = validator_count - quorum + 1;
        max_count =
            max_count.max(undialable_count.min(live_count.saturating_sub(min_capable_count)));
    }
    capacities.truncate(max_count);
    capacities.into_iter().map(|(_, id)| id).collect()
}

/// Returns whether a set with `set_regions` routes by the newest declarations.
///
/// A validator then chooses its region while it knows its position, so a minority must not be able
/// to cause this.
pub(crate) fn is_mostly_undeclared(set_regions: &[Region]) -> bool {
    2 * set_regions.iter().filter(|&&region| region == Region::UNDECLARED).count()
        > set_regions.len()
}
