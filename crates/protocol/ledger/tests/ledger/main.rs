//! Tests of the ledger through its public API.

mod closing;
mod collections;
mod draw_rules;
mod draws;
mod fixture;
mod formats;
mod groups;
mod growth;
mod keys;
mod listings;
mod migration;
mod operations;
mod prices;
mod properties;
mod replay;
mod snapshots;
mod workload;
