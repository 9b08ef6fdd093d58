//! Observers and changes of the validator set, on real processes.

mod observers;
mod rotation;
mod support;
mod validators;
