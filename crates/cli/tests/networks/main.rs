//! Networks of real node processes, set up through the CLI alone.

mod genesis;
mod support;
mod testnet;
