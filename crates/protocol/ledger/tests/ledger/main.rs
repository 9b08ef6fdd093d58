//! Tests of the ledger through its public API.

mod closing;
mod draws;
mod fixture;
mod formats;
mod growth;
mod listings;
mod migration;
mod operations;
mod prices;
mod properties;
mod replay;
mod snapshots;
mod workload;
