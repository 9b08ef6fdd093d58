//! Validators, groups and key setups.
#![expect(missing_docs, reason = "the fields are public only for the migration")]

mod execution;
mod group;
mod groups;
mod hashed;
mod key_log;
mod key_setup;
mod pacing;
mod plan;
mod registry;
mod state;
mod status;
mod table;
mod tally;
mod validator;

pub(crate) use self::execution::{BlockContext, BlockExecution};
pub use self::group::Group;
use self::groups::compute_departure_limit;
pub use self::groups::{GroupEntry, GroupStatus, GroupTerm, Groups};
pub use self::hashed::Hashed;
pub use self::key_log::KeyLog;
pub use self::key_setup::KeySetup;
pub use self::plan::GroupPlan;
pub use self::registry::Registry;
pub use self::state::{Churn, Membership, Schedule};
pub use self::status::Tenure;
pub use self::table::Table;
pub use self::tally::Tally;
use self::tally::find_offender;
pub use self::validator::Validator;
use crate::types::{DkgPhase as Phase, ValidatorStage};

/// No exit, ejection or slashing takes the validator set below this size.
const MIN_VALIDATOR_COUNT: usize = 4;
/// Maximum number of validators that are in the set or wait to join it.
const MAX_VALIDATOR_COUNT: u32 = 65_536;
/// Maximum number of validators that were ever bonded.
const MAX_REGISTRY_COUNT: u32 = 1 << 20;
/// Number of dealers in a group of at least this size.
const MAX_DEALER_COUNT: u16 = 128;
