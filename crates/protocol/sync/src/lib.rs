//! Snapshot synchronization and the repair of stored data, without I/O; `docs/spec/sync.md`
//! describes the protocol.
//!
//! The [`Fetcher`] decides what to request, and a [`TrustRoot`] verifies the responses. On the other
//! side, a [`RequestQueue`] paces the responses, and an [`OfferCache`] lists the snapshots. They read
//! the host's chain through [`LocalChain`].

mod ancestor_search;
mod assigned_servers;
mod block_progress;
mod block_repair;
mod checkpoint_links;
mod download;
mod environment;
mod error;
mod fetcher;
mod history_leaves;
mod history_requests;
mod local_chain;
mod message;
mod offers;
mod pending_checkpoints;
mod pinned_block;
mod proven_blocks;
mod request_queue;
mod results_repair;
mod snapshot_link;
mod survey;
mod survey_schedule;
#[cfg(test)]
mod tests;
mod trust;

pub use environment::Effect;
pub use error::{CheckpointError, CheckpointSource};
pub use fetcher::{Fetcher, FetcherConfig, LocalState};
pub use history_leaves::{HistoryLeaf, LEAF_PAGE_LENGTH, LeafRun, prove_record};
pub use local_chain::LocalChain;
pub use message::{BlockProof, ChunkId, Offers, SnapshotOffer, SyncMessage, SyncRequest};
pub use offers::{OfferCache, list_offered_heights, prove_blocks, read_offer};
pub use pending_checkpoints::PendingCheckpoints;
pub use pinned_block::PinnedBlock;
pub use request_queue::RequestQueue;
pub use results_repair::{RESULTS_CHUNK_BYTES, ResultsDigest};
pub use trust::{FinalityVerifier, PauseStatement, TrustRoot, verify_tip_certificate};
