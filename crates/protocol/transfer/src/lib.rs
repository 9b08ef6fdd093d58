//! Download of final blocks and other large objects from several untrusted peers, without I/O.
//!
//! A [`BlockFetcher`] first gets a block's [`BlockOutline`], whose certificate authenticates the hash
//! of every batch. It then gets the body in parts, each of which it verifies alone. A
//! [`ServedBlock`] answers it. The [`Scheduler`] chooses the peers, the pace and the timeouts, also
//! for snapshot chunks. `docs/spec/sync.md` describes the protocol.

mod assembly;
mod fetcher;
mod message;
mod scheduler;
mod served_block;

pub use fetcher::{BlockFetcher, FinalityVerdict, MAX_HEIGHT_COUNT, OutlineVerifier};
pub use message::{BlockOutline, BlockPiece, BlockRequest};
pub use scheduler::{Scheduler, SchedulerConfig, SourcePeer};
pub use served_block::{ServedBlock, answer_from_block, erase_lane_signatures};
