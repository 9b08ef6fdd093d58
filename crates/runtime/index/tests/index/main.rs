//! Tests of the index against brute-force scans of a ledger under a seeded workload.

mod chain;
mod costs;
mod damage;
mod events;
mod expectations;
mod expiries;
mod large_blocks;
mod market;
mod market_histories;
mod market_lists;
mod marketplace_workload;
mod offer_order;
mod operations;
mod queries;
mod retention;
mod statements;
mod support;

use dervanta_ledger_fixture::{fixture, workload};
