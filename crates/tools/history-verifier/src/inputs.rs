//! What a verification reads and trusts.

use std::num::NonZeroUsize;

use dervanta_history_store::HistoryStore;
use dervanta_types::Height;

use crate::{Progress, StoreExtent, StoredGenesis, TrustAnchor};

/// The inputs of one verification.
pub struct HistoryVerifier<'a> {
    /// The untrusted store.
    pub store: &'a HistoryStore,
    /// The genesis of the store's chain.
    pub genesis: &'a StoredGenesis,
    /// The history must match each one that is within the verified heights.
    pub anchors: &'a [TrustAnchor],
    /// The verification starts at the newest snapshot below this height, or else at genesis.
    pub from_height: Height,
    /// The heights that the store claims or must have.
    pub extent: &'a StoreExtent,
    /// Number of concurrent ranges, each of which holds one state in memory.
    pub job_count: NonZeroUsize,
    /// Unix time, by which checkpoints expire.
    pub now_ms: u64,
    /// Receives the finished ranges, and supplies those of an interrupted run.
    pub progress: &'a Progress,
}
