//! Tests of the ledger through its public API.

mod closing;
mod draws;
mod fixture;
mod operations;
mod properties;
mod replay;
mod snapshots;
mod workload;
