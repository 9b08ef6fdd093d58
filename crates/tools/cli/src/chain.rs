//! The `beacon` and `block` commands.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use dervanta_client::Client;
use dervanta_node::json_file::read_json_file;
use dervanta_types::Height;
use serde_json::json;

use crate::options::GlobalOptions;

#[derive(clap::Subcommand)]
pub enum BeaconCommand {
    /// Download, verify and show a beacon
    Show {
        /// Height of the beacon; the default is the newest final height
        height: Option<Height>,
    },
    /// Wait for a future beacon, then verify and show it
    Wait {
        /// Height of the beacon
        height: Height,
        /// Maximum time to wait
        #[arg(long, default_value = "10m", value_parser = dervanta_devnet::parse_duration)]
        timeout: Duration,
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
                client.verify_beacon(&read_json_file(path)?).await?
            }
            Self::Wait { height, timeout } => client.wait_for_beacon(*height, *timeout).await?,
            Self::Show { height } | Self::Verify { height, .. } => {
                client.get_beacon(resolve_height(&client, *height).await?).await?
            }
        };
        match self {
            Self::Show { .. } | Self::Wait { .. } => options.print_result(&beacon),
            Self::Verify { .. } => options.print_result(&json!({
                "height": beacon.height,
                "verified": true,
                "group_id": beacon.get_proven_group_id(),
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
        let mut value = json!(block);
        if let (false, Some(fields)) = (options.json, value.as_object_mut()) {
            fields.shift_remove("header");
        }
        options.print_unverified(&value)
    }
}

pub async fn resolve_height(client: &Client, height: Option<Height>) -> Result<Height> {
    match height {
        Some(height) => Ok(height),
        None => Ok(client.get_state().await?.height),
    }
}
