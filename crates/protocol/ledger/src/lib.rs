//! Accounts, items, collections and draws as a deterministic state machine.
//!
//! [`LedgerBuilder`] creates the genesis state, and [`Ledger::execute_block`] advances it. The
//! caller verifies signatures. `docs/spec/ledger.md` specifies the rules.

mod accounts;
mod admission;
mod balances;
mod bonds;
mod builder;
mod closing;
mod collection_operations;
mod collections;
mod diff;
mod draw_operations;
mod draws;
mod execution;
mod groups;
mod invariants;
mod item_operations;
mod items;
mod key_list;
mod key_operations;
mod keys;
mod leaf_reader;
mod ledger;
mod market;
mod market_rules;
mod names;
mod operations;
mod partial;
mod preconditions;
mod prefetch;
mod prices;
mod replay_set;
mod reservations;
mod results_size;
mod results_verification;
mod retired_tree;
mod sequence_numbers;
mod sequence_order;
mod shared_table;
mod snapshot;
mod sparse_table;
mod stack_map;
mod table;
mod ticket_list;
mod trace;
mod tree;
mod version_seed;
mod write_set;

pub use admission::{Charge, Refusal};
pub use builder::LedgerBuilder;
pub use diff::RecordChange;
pub use execution::{BlockContext, ExecutedBlock};
pub use invariants::InvariantError;
pub use keys::KeyRecords;
pub use ledger::Ledger;
pub use market_rules::SettledPlays;
pub use partial::{
    BlockTimes, MarketRecords, MarketTotals, PartialLedger, Records, Simulation, Totals,
};
pub use results_size::{compute_max_entry_results_bytes, compute_max_results_bytes};
pub use results_verification::{decode_proven_results, is_ticket_list_of};
pub use retired_tree::RetiredTree;
pub use snapshot::{LedgerSnapshotError, SNAPSHOT_VERSION};
pub use trace::{BalanceChange, OwnershipChange, Sale, TraceEvent};
