//! Accounts, items and draws as a deterministic state machine.
//!
//! [`LedgerBuilder`] creates the genesis state, and [`Ledger::execute_block`] advances it. The
//! caller verifies signatures. `docs/ledger.md` specifies the rules.

mod accounts;
mod admission;
mod bonds;
mod builder;
mod closing;
mod draws;
mod execution;
mod invariants;
mod item_packing;
mod items;
mod ledger;
mod names;
mod operations;
mod prefetch;
mod prices;
mod replay_set;
mod results_size;
mod snapshot;
mod stack_map;
mod table;
mod ticket_list;
mod tree;
mod write_set;

pub use admission::{Charge, Refusal};
pub use builder::LedgerBuilder;
pub use execution::{BlockContext, ExecutedBlock};
pub use invariants::StateError;
pub use ledger::Ledger;
pub use prices::MAX_PRICE_MULTIPLIER;
pub use results_size::compute_max_results_bytes;
pub use snapshot::{SNAPSHOT_VERSION, SnapshotError};
