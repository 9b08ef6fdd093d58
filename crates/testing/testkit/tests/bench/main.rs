//! Tests of the load generator, the replay and the history checker.

mod block_source;
mod block_verifier;
mod bonds;
mod checker;
mod closing;
mod differential;
mod exchange_log;
mod fixture;
mod report;
mod trace;
mod workload;
