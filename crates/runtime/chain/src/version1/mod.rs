//! Supplies what the records of protocol version 1 lack.

mod beacon_groups;
mod replay;

pub(crate) use self::beacon_groups::UnrecordedGroups;
pub use self::replay::complete_finished_draws;
