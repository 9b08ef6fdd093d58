//! The replicated state and its transition, without I/O.
//!
//! [`State`] joins the ledger, the membership and the history under one state root.
//! [`State::check_header`] and [`State::execute_block`] advance it by one final block, whose
//! certificate and body the caller has verified. [`Rules`] lists the protocol versions that a program
//! can execute, and [`migration`] continues a chain that started with version 1.

mod deferred_roots;
mod history;
mod lazy_ledger;
pub mod migration;
mod reencoding;
mod rules;
mod snapshot;
mod state;
mod transition;

pub use history::build_history_entry;
pub use lazy_ledger::LazyLedger;
pub use rules::{Migration, Rules, UnsupportedVersion};
pub use snapshot::SnapshotError;
pub use state::{State, Tip, compute_genesis_summary, compute_summary};
pub use transition::{BlockOutput, HeaderError, check_field};
