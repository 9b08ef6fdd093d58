//! Observers, pauses and changes of the validator set, on real processes.

mod diagnosis;
mod observers;
mod rotation;
mod support;
mod validators;
