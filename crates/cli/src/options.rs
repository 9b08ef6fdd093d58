//! Options that every command takes.

use std::path::PathBuf;

use anyhow::{Context, Result};
use dervanta_client::{Client, ClientConfig, EndpointUrl};
use dervanta_node::json_file::read_json_file;
use dervanta_testkit::devnet::DevnetManifest;
use dervanta_types::{ChainId, Checkpoint};

#[derive(clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// Print the result as one JSON object
    #[arg(long, global = true)]
    pub json: bool,
    /// Base URL of a node; repeat it or separate URLs with commas for failover
    #[arg(long, global = true, env = "DERVANTA_ENDPOINT", value_name = "URL")]
    // It has no parser, because clap would quote a refused value with its password.
    #[arg(value_delimiter = ',', hide_env_values = true)]
    endpoint: Vec<String>,
    /// Chain ID against which every answer is verified
    #[arg(long, global = true, env = "DERVANTA_CHAIN_ID", value_name = "HEX")]
    chain_id: Option<ChainId>,
    /// Trusted group keys that replace those of genesis, and the default of --chain-id
    #[arg(long, global = true, env = "DERVANTA_CHECKPOINT_FILE", value_name = "FILE")]
    checkpoint_file: Option<PathBuf>,
    /// A devnet.json that supplies the defaults of --endpoint and --chain-id
    #[arg(long, global = true, env = "DERVANTA_DEVNET", value_name = "FILE")]
    devnet: Option<PathBuf>,
    /// Wallet file
    #[arg(long, global = true, env = "DERVANTA_WALLET", value_name = "FILE")]
    #[arg(default_value = "wallet.json")]
    pub wallet: PathBuf,
    /// File whose first line is the wallet's password; the default is a terminal prompt
    #[arg(long, global = true, env = "DERVANTA_PASSWORD_FILE", value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    /// Accept verified state of any age, also from nodes that are not synced
    #[arg(long, global = true)]
    allow_stale: bool,
}

impl GlobalOptions {
    pub fn read_manifest(&self) -> Result<Option<DevnetManifest>> {
        self.devnet.as_deref().map(DevnetManifest::read).transpose()
    }

    pub fn resolve_endpoints(&self) -> Result<Vec<String>> {
        for (text, position) in self.endpoint.iter().zip(1..) {
            EndpointUrl::parse_text(text)
                .with_context(|| format!("URL {position} of --endpoint"))?;
        }
        if !self.endpoint.is_empty() {
            return Ok(self.endpoint.clone());
        }
        let manifest = self.read_manifest()?.context("no node: pass --endpoint or --devnet")?;
        Ok(manifest.nodes.into_iter().map(|node| node.api_url).collect())
    }

    pub fn resolve_chain_id(&self) -> Result<Option<ChainId>> {
        match self.chain_id.or(self.read_checkpoint()?.map(|checkpoint| checkpoint.chain_id)) {
            Some(chain_id) => Ok(Some(chain_id)),
            None => Ok(self.read_manifest()?.map(|manifest| manifest.chain_id)),
        }
    }

    pub async fn connect_client(&self) -> Result<Client> {
        let endpoints = self.resolve_endpoints()?;
        let chain_id = (self.resolve_chain_id()?)
            .context("no chain ID to verify answers against: pass --chain-id or --devnet")?;
        let config = ClientConfig {
            allow_stale: self.allow_stale,
            checkpoint: self.read_checkpoint()?,
            ..ClientConfig::new(endpoints, chain_id)
        };
        Ok(Client::connect(config).await?)
    }

    pub fn read_checkpoint(&self) -> Result<Option<Checkpoint>> {
        self.checkpoint_file.as_deref().map(read_json_file).transpose()
    }
}
