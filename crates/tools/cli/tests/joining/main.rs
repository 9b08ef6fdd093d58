//! Observers, pauses and changes of the validator set, on real processes.

mod checkpoints;
mod clock;
mod diagnosis;
mod evidence;
mod forgery;
mod metrics;
mod observers;
// Other platforms do not read SSL_CERT_FILE, and have one loopback address.
#[cfg(target_os = "linux")]
mod proxies;
mod rotation;
mod service;
mod support;
mod validators;
