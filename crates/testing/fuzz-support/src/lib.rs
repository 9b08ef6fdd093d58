//! Fuzz targets for the input that peers and clients control.
//!
//! `fuzz/` runs them under libFuzzer, and `tests/fuzz_targets.rs` on seeded mutations.

mod decoders;
mod fixture;
mod host;
mod proofs;
mod replica;

/// A function of untrusted bytes, with valid inputs from which mutation starts.
pub struct Target {
    /// Name of the target in `fuzz/`.
    pub name: &'static str,
    /// Returns whether the product accepted the input, and panics if it broke an invariant.
    pub check_input: fn(&[u8]) -> bool,
    /// Returns inputs that the product accepts.
    pub create_seeds: fn() -> Vec<Vec<u8>>,
}

pub use decoders::{API_JSON, DEALING, FINAL_BLOCK, MESSAGE, SAFETY_RECORD, SNAPSHOT, TRANSACTION};
pub use proofs::PROOF;
pub use replica::REPLICA;

/// Every target.
pub const TARGETS: [Target; 9] =
    [API_JSON, DEALING, FINAL_BLOCK, MESSAGE, PROOF, REPLICA, SAFETY_RECORD, SNAPSHOT, TRANSACTION];
