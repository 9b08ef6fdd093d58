//! Tests of the ledger through its public API.

mod channels;
mod closing;
mod collections;
mod delayed_keys;
mod draw_rules;
mod draws;
mod formats;
mod groups;
mod growth;
mod keys;
mod listing_sequences;
mod market;
mod migration;
mod operations;
mod prices;
mod properties;
mod replay;
mod snapshots;
mod ticket_state;
mod versions;

use dervanta_ledger_fixture::{fixture, workload};
