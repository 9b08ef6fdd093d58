//! Marketplace indexes, which are derived from the chain and never affect it.
//!
//! - The *record index* orders the IDs of current accounts, items and draws. It is in memory, and
//!   is rebuilt from the ledger at each start.
//! - The *history* holds past transactions and prizes. It is on disk, and only grows.
//!
//! One thread for each pulls final blocks from a [`ChainSource`], so execution never waits for
//! either. `docs/marketplace.md` specifies the queries and the stored format.

mod block;
mod history;
mod indexer;
mod queries;
mod records;
mod source;

pub use indexer::{Index, Indexer};
pub use source::{BlockAbsence, ChainSource};
