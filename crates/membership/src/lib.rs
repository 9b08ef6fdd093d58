//! Validator sets, groups and key setup.
//!
//! [`Membership`] is the replicated state. [`ceremony`] holds the steps that create it, as pure
//! functions. [`local_ceremony`] runs those steps in one process, and is the only module that uses
//! threads.

pub mod ceremony;
mod group;
mod hashed;
mod identity;
pub mod local_ceremony;
mod parameters;
mod state;
mod validator;

pub use group::{Group, hash_polynomial};
pub use identity::Identity;
pub use parameters::{
    MAX_DEALER_COUNT, MAX_GROUP_COUNT, MAX_GROUP_SIZE, MAX_VALIDATOR_COUNT, RangeError,
    validate_parameters,
};
pub use state::{Membership, StateError};
pub use validator::{MAX_ADDRESS_BYTES, NetworkKey, Registration, RegistrationError, Validator};
