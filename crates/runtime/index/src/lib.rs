//! Marketplace indexes, which are derived from the chain and never affect it.
//!
//! - The *record index* orders the IDs of the current records. It is in memory, and
//!   is rebuilt from the ledger at each start.
//! - The *history* holds past transactions, prizes, trades and balances. It is on disk, and only
//!   grows. It executes each block again, so that the ledger itself reports every change.
//!
//! One thread for each follows a [`ChainSource`], so execution never waits for
//! either. `docs/marketplace.md` specifies the queries and the stored format.

mod block;
mod history;
mod indexer;
mod queries;
mod records;
mod source;

pub use indexer::{Index, Indexer};
pub use source::{BlockAbsence, ChainSource, Replay, ReplayedBlock, StateDescription};
