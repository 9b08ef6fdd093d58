//! Observers, pauses and changes of the validator set, on real processes.

mod checkpoints;
mod diagnosis;
mod evidence;
mod forgery;
mod metrics;
mod observers;
mod rotation;
mod service;
mod support;
mod validators;
