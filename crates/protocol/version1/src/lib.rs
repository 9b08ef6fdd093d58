//! The rules of protocol version 1, frozen.
//!
//! This crate loads a state that release `5491069` stored, replays final blocks of that version,
//! and exposes the result to the migration in `dervanta-state`. It keeps that release's faults on
//! purpose: any change of behaviour would change the state roots of stored chains.
//!
//! It checks commitments, but no invariants, so a caller must authenticate a peer's snapshot.

pub mod ledger;
pub mod membership;
mod state;
pub mod types;

use std::io;

pub use self::state::State;
use self::types::encoding::DecodeError;

/// The first byte of every record of version 1.
pub const FORMAT_VERSION: u8 = 1;

/// Reason that stored bytes are not a state of version 1.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each message describes the fields of its variant")]
pub enum LoadError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the {0} of the version 1 state does not match")]
    Mismatch(&'static str),
}

fn check_match(is_equal: bool, field: &'static str) -> Result<(), LoadError> {
    is_equal.then_some(()).ok_or(LoadError::Mismatch(field))
}
