//! A correct node that also has a protocol version 7, for tests of upgrades. That version doubles
//! the transaction fee.

use std::sync::Arc;

use clap::Parser;
use dervanta_node::{Extension, NodeOptions, run_node_with, start_logging};
use dervanta_state::{Rules, State};

/// A node with a test-only protocol version 7
#[derive(Parser)]
#[command(name = "dervanta-version7", version)]
enum Command {
    /// Run a validator
    Node(NodeOptions),
}

struct Version7;

impl Extension for Version7 {
    fn get_rules(&self) -> Rules {
        Rules { migrations: &[double_transaction_fee] }
    }
}

fn double_transaction_fee(state: &mut State) {
    let mut parameters = state.get_parameters().clone();
    parameters.transaction_fee.0 *= 2;
    state.membership.start_version(parameters);
}

fn main() -> anyhow::Result<()> {
    let Command::Node(options) = Command::parse();
    start_logging(options.log_format);
    run_node_with(options, Arc::new(Version7))
}
