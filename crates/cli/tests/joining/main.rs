//! Observers and changes of the validator set, on real processes.

mod observers;
mod support;
mod validators;
