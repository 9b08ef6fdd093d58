//! Networks of real node processes, set up through the CLI alone.

mod devnet;
mod genesis;
mod support;
mod testnet;
