//! Tests of the replay and the history checker.

mod block_source;
mod block_verifier;
mod bonds;
mod checker;
mod closing;
mod differential;
mod differential_groups;
mod differential_market;
mod differential_trades;
mod exchange_log;
