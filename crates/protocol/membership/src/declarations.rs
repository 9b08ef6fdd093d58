//! What validators declare about their locations and machines.

use dervanta_types::{Capacity, Height, Region, ValidatorId, compute_quorum};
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
pub(crate) fn select_incapable_validators(
    mut capacities: Vec<(Capacity, ValidatorId)>,
    live_count: usize,
    validator_count: usize,
) -> Vec<ValidatorId> {
    capacities.sort_unstable();
    capacities.truncate(live_count.saturating_sub(compute_quorum(validator_count)));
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
