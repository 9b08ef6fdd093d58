//! Verifies a history store without a node, by executing its blocks.
//!
//! The published snapshots divide the heights into ranges, which run in parallel. A snapshot is
//! untrusted until the previous range has ended in the same state.

mod block;
mod error;
mod inputs;
mod progress;
mod range;
mod records;
mod states;
mod trust;
mod verifier;

pub use error::HistoryError;
pub use inputs::HistoryVerifier;
pub use progress::Progress;
pub use states::StoredGenesis;
pub use trust::TrustAnchor;
pub use verifier::{HistoryReport, find_last_height};
