//! Validator sets, groups and key setup.
//!
//! [`Membership`] is the replicated state. [`ceremony`] holds the steps that create it, as pure
//! functions. [`local_ceremony`] runs those steps in one process, and is the only module that uses
//! threads.

mod admission;
mod arithmetic;
mod candidates;
pub mod ceremony;
mod declarations;
mod dkg_tally;
mod encoded_size;
mod error;
mod event;
mod execution;
mod exit_queue;
mod group;
mod group_plan;
mod groups;
mod hashed;
mod identity;
mod key_log;
mod key_setup;
mod key_sum_cache;
pub mod local_ceremony;
mod membership;
mod pacing;
mod parameters;
pub mod participant;
mod participation;
mod registry;
mod running_quorum;
mod state;
mod status;
mod table;
mod upgrade;
mod validator;

pub use dervanta_types::{
    DkgPhase as Phase, MAX_ADDRESS_BYTES, NetworkKey, ValidatorStage, ValidatorStatus,
};

pub use admission::Rejection;
pub use arithmetic::{CurveArithmetic, DealingArithmetic};
pub use error::StateError;
pub use event::{Event, Offence, RemovalCause, sum_penalties};
pub use execution::{
    BlockExecution, MAX_BOND_CHECKS_PER_BLOCK, MAX_EVIDENCE_CHECKS_PER_BLOCK,
    MAX_LATE_VERDICTS_PER_BLOCK, MAX_VERDICTS_PER_BLOCK, MembershipContext,
};
pub use group::{Group, hash_polynomial};
pub use groups::{GroupEntry, GroupStatus, GroupTerm, compute_departure_limit};
pub use identity::Identity;
pub use key_log::{KeyLog, KeyUpdate};
pub use key_setup::KeySetup;
pub use membership::{Membership, MembershipSummary};
pub use parameters::{
    MAX_BLOCK_BYTES, MAX_DEALER_COUNT, MAX_GROUP_COUNT, MAX_GROUP_SIZE, MAX_REGISTRY_COUNT,
    MAX_VALIDATOR_COUNT, MIN_VALIDATOR_COUNT, RangeError, validate_parameters,
};
pub use upgrade::Upgrade;
pub use validator::{Registration, RegistrationError, Validator, is_valid_address};
