//! Networks of real node processes, set up through the CLI alone.

mod support;
mod testnet;
