//! Verifies a history store without a node, by executing its blocks.
//!
//! The published snapshots divide the heights into ranges, which run in parallel. No block is
//! executed on a snapshot until a trust anchor proves it, or the previous range has ended in that state.

mod block;
mod error;
mod extent;
mod inputs;
mod progress;
mod range;
mod records;
mod snapshot_proofs;
mod states;
mod trust;
mod verifier;

pub use error::HistoryError;
pub use extent::StoreExtent;
pub use inputs::HistoryVerifier;
pub use progress::Progress;
pub use states::StoredGenesis;
pub use trust::{TrustAnchor, find_provable_height};
pub use verifier::HistoryReport;
