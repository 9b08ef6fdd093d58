//! The `status`, `beacon` and `block` commands.

use std::fs::File;
use std::io::{BufReader, Read};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use dervanta_client::{Client, NodeClient, VerificationError};
use dervanta_types::Height;
use dervanta_types::api::{BeaconResponse, StatusResponse};
use futures::future::select_ok;
use serde_json::json;

use crate::options::GlobalOptions;
use crate::output::merge_objects;

const MAX_BEACON_FILE_BYTES: u64 = 64 * 1024;
/// Number of nodes that `status` asks at once.
const STATUS_CONCURRENCY: usize = 16;

/// Prints the first status that arrives. It needs no chain ID, but checks one that is given.
pub async fn show_status(options: &GlobalOptions) -> Result<()> {
    let chain_id = options.resolve_chain_id()?;
    let fetch_status = async |endpoint: &String| -> Result<(String, StatusResponse)> {
        let status = NodeClient::new(endpoint).get_status().await.context(endpoint.clone())?;
        match chain_id.filter(|&expected| expected != status.chain_id) {
            None => Ok((endpoint.clone(), status)),
            Some(expected) => {
                Err(VerificationError::ChainIdMismatch { expected, actual: status.chain_id })
                    .context(endpoint.clone())
            }
        }
    };
    let mut last_error = anyhow!("the endpoint list is empty");
    for endpoints in options.resolve_endpoints()?.chunks(STATUS_CONCURRENCY) {
        match select_ok(endpoints.iter().map(|endpoint| Box::pin(fetch_status(endpoint)))).await {
            Ok(((endpoint, status), _)) => {
                let source = json!({ "endpoint": endpoint, "verified": false });
                return options.print_result(&merge_objects(json!(status), source));
            }
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

#[derive(clap::Subcommand)]
pub enum BeaconCommand {
    /// Download, verify and show a beacon
    Show {
        /// Height of the beacon; the default is the newest final height
        height: Option<Height>,
    },
    /// Check that the selected group signed a beacon
    Verify {
        /// Height of the beacon to download; the default is the newest final height
        height: Option<Height>,
        /// Check the beacon in this JSON file, as `beacon show --json` prints it
        #[arg(long, conflicts_with = "height")]
        file: Option<PathBuf>,
    },
}

impl BeaconCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let client = options.connect_client().await?;
        let beacon = match &self {
            Self::Verify { file: Some(path), .. } => {
                let beacon = read_beacon(path).with_context(|| format!("cannot read {path:?}"))?;
                client.verify_beacon(&beacon).await?
            }
            Self::Show { height } | Self::Verify { height, .. } => {
                client.get_beacon(resolve_height(&client, *height).await?).await?
            }
        };
        match self {
            Self::Show { .. } => options.print_result(&beacon),
            Self::Verify { .. } => options.print_result(&json!({
                "height": beacon.height,
                "verified": true,
                "group_id": beacon.group_id,
                "randomness": beacon.randomness,
            })),
        }
    }
}

#[derive(clap::Subcommand)]
pub enum BlockCommand {
    /// Show a node's unverified description of a final block
    Show {
        /// Height of the block; the default is the newest final height
        height: Option<Height>,
    },
}

impl BlockCommand {
    pub async fn run_command(self, options: &GlobalOptions) -> Result<()> {
        let Self::Show { height } = self;
        let client = options.connect_client().await?;
        let block = client.get_unverified_block(resolve_height(&client, height).await?).await?;
        let mut value = merge_objects(json!(block), json!({ "verified": false }));
        if let (false, Some(fields)) = (options.json, value.as_object_mut()) {
            fields.shift_remove("header");
        }
        options.print_result(&value)
    }
}

async fn resolve_height(client: &Client, height: Option<Height>) -> Result<Height> {
    match height {
        Some(height) => Ok(height),
        None => Ok(client.get_state().await?.height),
    }
}

fn read_beacon(path: &Path) -> Result<BeaconResponse> {
    Ok(serde_json::from_reader(BufReader::new(File::open(path)?.take(MAX_BEACON_FILE_BYTES)))?)
}
