//! An independent model of the ledger, and the source of verified blocks that drives it.
//!
//! The model shares wire types with the node but no execution or sampling code, so a defect in
//! either implementation appears as a difference between the two.

mod block_source;
mod closing;
mod fees;
mod groups;
mod keys;
mod model;
mod operations;
mod preconditions;
mod record_list;
mod royalties;
mod sizes;
mod table;
mod time;
mod winners;

pub use block_source::{BlockError, BlockSource, BlockVerifier};
pub use model::{BlockInput, Model, ReplayedBlock, UnsupportedTransaction, check_support};
pub use record_list::RecordList;
pub use table::{MAX_UNDO_DEPTH, Table};
pub use winners::compute_winners;
