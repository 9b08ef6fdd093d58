//! Commands for a test network over several machines.

use anyhow::{Result, ensure};
use dervanta_testkit::testnet::{
    ChurnOptions, PrepareOptions, StartOptions, StatusOptions, check_status, prepare_testnet,
    run_churn, run_host,
};
use serde_json::json;

use crate::options::GlobalOptions;
use crate::run_async;

#[derive(clap::Subcommand)]
pub enum TestnetCommand {
    /// Write the directory that every host needs
    Prepare(Box<PrepareOptions>),
    /// Run this host's nodes in the foreground
    Start(Box<StartOptions>),
    /// Send the joins and exits of a plan, and record their effect
    Churn(ChurnOptions),
    /// Show the heights of all nodes, and compare their block IDs and state roots
    Status(StatusOptions),
}

impl TestnetCommand {
    pub fn run_command(self, options: &GlobalOptions) -> Result<()> {
        match self {
            Self::Prepare(prepare) => {
                let manifest = prepare_testnet(&prepare)?;
                let node_count = manifest.nodes.len();
                options.print_result(
                    &json!({ "chain_id": manifest.chain_id, "node_count": node_count }),
                )
            }
            Self::Start(start) => run_async(run_host(*start)),
            Self::Churn(churn) => run_async(run_churn(churn)),
            Self::Status(status_options) => {
                let status = run_async(check_status(&status_options))?;
                options.print_result(&status)?;
                ensure!(status.is_consistent, "nodes differ in a block ID or a state root");
                ensure!(
                    status.is_ready || !status_options.wait,
                    "only {} nodes are synced and voting after --timeout {:?}",
                    status.ready_count,
                    status_options.timeout
                );
                Ok(())
            }
        }
    }
}
