//! Checks that a validator's resource use does not depend on the chain's age; see
//! `docs/testing/soak.md`.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use clap::Parser;
use dervanta_node::{NodeOptions, run_node, run_node_with, start_logging};
use dervanta_soak::{BlockFeed, SoakOptions, run_soak};

/// Checks that a validator's resource use does not depend on the chain's age
#[derive(Parser)]
#[command(name = "dervanta-soak", version)]
enum Command {
    /// Produce a long chain as fast as a validator executes it, and measure that validator
    Run(SoakOptions),
    /// Run one of the nodes
    #[command(hide = true)]
    Node {
        #[command(flatten)]
        options: Box<NodeOptions>,
        /// Unix socket that supplies final blocks
        #[arg(long)]
        block_socket: Option<PathBuf>,
    },
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Run(options) => {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            let report = runtime.block_on(run_soak(&options))?;
            print!("{report}");
            report.check_growth()
        }
        Command::Node { options, block_socket } => {
            start_logging(options.log_format);
            match block_socket {
                Some(path) => run_node_with(*options, Arc::new(BlockFeed(path))),
                None => run_node(*options),
            }
        }
    }
}
