//! Tests of the index against brute-force scans of a ledger under a seeded workload.

mod chain;
mod damage;
mod events;
mod expectations;
mod large_blocks;
mod market;
mod market_lists;
mod marketplace_workload;
mod operations;
mod queries;
mod retention;
mod statements;
mod support;

use dervanta_ledger_fixture::{fixture, workload};
