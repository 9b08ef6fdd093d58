//! The `checkpoint` and `confirm-checkpoint` commands.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use dervanta_client::{NodeClient, VerificationError};
use dervanta_node::confirm_checkpoint;
use dervanta_types::api::{CheckpointResponse, ReadOptions};
use dervanta_types::clock::get_unix_time_ms;
use serde_json::json;

use crate::options::GlobalOptions;

#[derive(clap::Args)]
pub struct CheckpointOptions {
    /// Take it from the one --endpoint without verification. Use only a node that you operate
    #[arg(long)]
    trust_endpoint: bool,
}

impl CheckpointOptions {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        if !self.trust_endpoint {
            let client = options.connect_client().await?;
            let checkpoint = client.export_checkpoint().await?;
            return options
                .print_result(&CheckpointResponse::new(client.get_chain_id(), checkpoint));
        }
        let [endpoint] = &options.resolve_endpoints()?[..] else {
            bail!("--trust-endpoint requires exactly one --endpoint");
        };
        let read_options = ReadOptions { allow_stale: options.allow_stale, ..Default::default() };
        let response = NodeClient::new(endpoint).get_checkpoint(read_options).await?;
        let actual = response.chain_id;
        match options.resolve_chain_id()?.filter(|&expected| expected != actual) {
            None => options.print_result(&response),
            Some(expected) => Err(VerificationError::ChainIdMismatch { expected, actual }.into()),
        }
    }
}

#[derive(clap::Args)]
pub struct ConfirmOptions {
    /// Key directory of the node, which may be running
    #[arg(long, value_name = "DIRECTORY")]
    key_directory: PathBuf,
    /// Confirm that the chain has had no final block since the checkpoint, as other operators attest
    #[arg(long)]
    chain_is_paused: bool,
}

impl ConfirmOptions {
    pub fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let checkpoint =
            options.read_checkpoint()?.context("pass --checkpoint or --checkpoint-file")?;
        ensure!(
            self.chain_is_paused,
            "if the chain has advanced beyond height {}, its retired groups can make this node sync \
             a forged state. Check with other operators that it has not, and pass --chain-is-paused",
            checkpoint.height
        );
        confirm_checkpoint(
            &self.key_directory,
            checkpoint,
            options.resolve_chain_id()?,
            get_unix_time_ms(),
        )?;
        options.print_result(&json!({ "height": checkpoint.height, "confirmed": true }))
    }
}
