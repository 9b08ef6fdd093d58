//! Tests of the index against brute-force scans of a ledger under a seeded workload.

mod chain;
mod damage;
mod expectations;
#[allow(dead_code, reason = "the ledger's own tests use the rest")]
#[path = "../../../../protocol/ledger/tests/ledger/fixture.rs"]
mod fixture;
mod queries;
mod retention;
mod support;
#[path = "../../../../protocol/ledger/tests/ledger/workload.rs"]
mod workload;
