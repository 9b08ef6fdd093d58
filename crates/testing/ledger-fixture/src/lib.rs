//! A small ledger and a seeded workload, for the tests of the ledger and of the index.

#![allow(missing_docs, reason = "only tests use this crate")]

pub mod fixture;
pub mod market;
pub mod market_workload;
pub mod random_bodies;
pub mod workload;
