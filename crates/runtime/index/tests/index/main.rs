//! Tests of the index against brute-force scans of a ledger under a seeded workload.

mod chain;
mod damage;
mod events;
mod expectations;
#[allow(dead_code, reason = "the ledger's own tests use the rest")]
#[path = "../../../../protocol/ledger/tests/ledger/fixture.rs"]
mod fixture;
mod marketplace_workload;
mod operations;
mod queries;
mod retention;
mod statements;
mod support;
#[path = "../../../../protocol/ledger/tests/ledger/workload.rs"]
mod workload;
