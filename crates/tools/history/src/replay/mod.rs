//! An independent model of the ledger, and the source of verified blocks that drives it.
//!
//! The model shares wire types with the node but no execution or sampling code, so a defect in
//! either implementation appears as a difference between the two.

mod block_download;
mod block_source;
mod closing;
mod expiry_queue;
mod fees;
mod groups;
mod keyed_table;
mod keys;
mod market;
mod market_records;
mod model;
mod operations;
mod preconditions;
mod record_list;
mod references;
mod royalties;
mod sampler;
mod sizes;
mod table;
mod time;
mod winners;

pub use block_source::{BlockError, BlockSource, BlockVerifier};
pub use market_records::MarketRecords;
pub use model::{BlockInput, Model, ReplayedBlock};
pub use record_list::RecordList;
pub use table::{MAX_UNDO_DEPTH, Table};
pub use winners::compute_winners;
