//! Options that every command takes.

use std::path::PathBuf;
use std::sync::OnceLock;

use anyhow::{Context, Result, ensure};
use dervanta_client::{
    Client, ClientConfig, EndpointUrl, PreviousChainClient, get_default_checkpoint_directory,
};
use dervanta_devnet::DevnetManifest;
use dervanta_node::{CheckpointFile, CheckpointOption};
use dervanta_types::{ChainId, Checkpoint, ParseCheckpointError};
use zeroize::Zeroizing;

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
    /// An archive of the chain before a relaunch, for `receipt`, `resend`, `draw verify`, `draw export`
    /// and `prize-table verify`
    #[arg(long, global = true, value_name = "URL", value_delimiter = ',')]
    previous_endpoint: Vec<String>,
    /// The replaced chain for `history verify`, or of --previous-endpoint after a second relaunch
    #[arg(long, global = true, value_name = "HEX")]
    pub previous_chain_id: Option<ChainId>,
    /// Chain ID against which every answer is verified
    #[arg(long, global = true, env = "DERVANTA_CHAIN_ID", value_name = "HEX")]
    pub chain_id: Option<ChainId>,
    /// A trusted checkpoint, for a chain that is older than its evidence period
    #[arg(long, global = true, env = "DERVANTA_CHECKPOINT", value_name = "CHECKPOINT")]
    pub checkpoint: Option<CheckpointOption>,
    /// A file with a trusted checkpoint; its JSON form is also the default of --chain-id
    #[arg(long, global = true, env = "DERVANTA_CHECKPOINT_FILE", value_name = "FILE")]
    checkpoint_file: Option<PathBuf>,
    /// A trusted URL that serves a checkpoint, for when every other one has expired
    #[arg(long = "checkpoint-url", global = true, value_name = "URL")]
    #[arg(env = "DERVANTA_CHECKPOINT_URL", hide_env_values = true)]
    pub checkpoint_urls: Vec<String>,
    /// Where the renewed checkpoint is stored; the default is ~/.local/state/dervanta/checkpoints
    #[arg(long, global = true, env = "DERVANTA_CHECKPOINT_DIRECTORY", value_name = "DIRECTORY")]
    checkpoint_directory: Option<PathBuf>,
    /// A devnet.json that supplies the defaults of --endpoint, --chain-id and --checkpoint-url
    #[arg(long, global = true, env = "DERVANTA_DEVNET", value_name = "FILE")]
    devnet: Option<PathBuf>,
    /// Wallet file
    #[arg(long, global = true, env = "DERVANTA_WALLET", value_name = "FILE")]
    #[arg(default_value = "wallet.json")]
    pub wallet: PathBuf,
    /// File whose first line is the wallet's password; the default is a terminal prompt
    #[arg(long, global = true, env = "DERVANTA_PASSWORD_FILE", value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    /// The password in `password_file`, which may be a pipe that can be read only once.
    #[arg(skip)]
    pub cached_password: OnceLock<Zeroizing<String>>,
    /// The content of `checkpoint_file`, once it is read.
    #[arg(skip)]
    cached_checkpoint_file: OnceLock<CheckpointFile>,
    /// Accept verified state of any age, also from nodes that are not synced
    #[arg(long, global = true)]
    pub allow_stale: bool,
}

impl GlobalOptions {
    /// Drops the empty elements of a list such as `$PRIMARY,$SECONDARY`.
    pub fn remove_blank_endpoints(&mut self) {
        self.endpoint.retain(|url| !url.trim().is_empty());
    }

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
        self.select_checkpoint()?;
        match self.chain_id.or_else(|| self.load_checkpoint_file().ok()??.find_chain_id()) {
            Some(chain_id) => Ok(Some(chain_id)),
            None => Ok(self.read_manifest()?.map(|manifest| manifest.chain_id)),
        }
    }

    pub fn require_chain_id(&self) -> Result<ChainId> {
        self.resolve_chain_id()?
            .context("no chain ID to verify answers against: pass --chain-id or --devnet")
    }

    pub async fn connect_client(&self) -> Result<Client> {
        ensure!(
            self.previous_endpoint.is_empty(),
            "only `receipt`, `resend`, `draw verify`, `draw export` and `prize-table verify` take \
             --previous-endpoint"
        );
        self.connect_current_chain().await
    }

    /// Connects to the replaced chain `chain_id`, or else --previous-chain-id, if --previous-endpoint is set.
    pub async fn connect_previous_chain(
        &self,
        chain_id: Option<ChainId>,
    ) -> Result<Option<PreviousChainClient>> {
        if self.previous_endpoint.is_empty() {
            ensure!(
                self.previous_chain_id.is_none(),
                "--previous-chain-id needs --previous-endpoint"
            );
            return Ok(None);
        }
        let chain_id = chain_id.or(self.previous_chain_id);
        let client = self.connect_current_chain().await?;
        Ok(Some(
            client
                .connect_previous_chain(self.previous_endpoint.clone(), chain_id)
                .await
                .context("--previous-endpoint and --previous-chain-id")?,
        ))
    }

    /// Performs [`Self::connect_client`] for a command that takes --previous-endpoint.
    pub async fn connect_current_chain(&self) -> Result<Client> {
        let endpoints = self.resolve_endpoints()?;
        let chain_id = self.require_chain_id()?;
        let manifest = self.read_manifest()?;
        let devnet_chain_id =
            manifest.as_ref().filter(|_| self.endpoint.is_empty()).map(|devnet| devnet.chain_id);
        let checkpoint_urls = match manifest {
            Some(manifest) if self.checkpoint_urls.is_empty() => manifest.list_checkpoint_urls(),
            _ => self.checkpoint_urls.clone(),
        };
        let config = ClientConfig {
            checkpoint_urls,
            checkpoint_directory: self.resolve_checkpoint_directory(),
            height_directory: self.resolve_state_directory(),
            allow_stale: self.allow_stale,
            checkpoint: self.read_checkpoint_of_chain(self.chain_id.or(devnet_chain_id))?,
            ..ClientConfig::new(endpoints, chain_id)
        };
        Ok(Client::connect(config).await?)
    }

    pub fn has_endpoints(&self) -> bool {
        !self.endpoint.is_empty() || self.devnet.is_some()
    }

    /// Returns the trusted checkpoint. It fails if that is from a file of another chain than --chain-id.
    pub fn read_checkpoint(&self) -> Result<Option<Checkpoint>> {
        self.read_checkpoint_of_chain(self.chain_id)
    }

    fn read_checkpoint_of_chain(&self, chain_id: Option<ChainId>) -> Result<Option<Checkpoint>> {
        let checkpoint = self.select_checkpoint()?;
        let is_inline = matches!(self.checkpoint, Some(CheckpointOption::Root(inline)) if Some(inline) == checkpoint);
        if !is_inline && let (Some(file), Some(chain_id)) = (self.load_checkpoint_file()?, chain_id)
        {
            file.check_chain(chain_id).context("--checkpoint-file")?;
        }
        Ok(checkpoint)
    }

    fn load_checkpoint_file(&self) -> Result<Option<&CheckpointFile>> {
        if let (Some(path), None) = (&self.checkpoint_file, self.cached_checkpoint_file.get()) {
            let file = CheckpointFile::read_file(path)?;
            self.cached_checkpoint_file.get_or_init(|| file);
        }
        Ok(self.cached_checkpoint_file.get())
    }

    /// Returns the checkpoint of --checkpoint, or else of --checkpoint-file. A newer file outranks
    /// a checkpoint that comes from the environment.
    fn select_checkpoint(&self) -> Result<Option<Checkpoint>> {
        let read_file =
            || self.load_checkpoint_file()?.map(CheckpointFile::parse_checkpoint).transpose();
        let variable = std::env::var("DERVANTA_CHECKPOINT").ok().and_then(|text| text.parse().ok());
        match self.checkpoint {
            Some(CheckpointOption::Root(checkpoint)) if variable == Some(checkpoint) => {
                Ok(read_file()?.filter(|file| file.height > checkpoint.height).or(variable))
            }
            Some(CheckpointOption::Root(checkpoint)) => Ok(Some(checkpoint)),
            Some(CheckpointOption::Block(_)) => Err(ParseCheckpointError).context("--checkpoint"),
            None => read_file(),
        }
    }

    /// Returns the directory of what commands remember whatever their wallet is.
    fn resolve_state_directory(&self) -> Option<PathBuf> {
        (self.resolve_checkpoint_directory())
            .or_else(|| Some(self.devnet.as_ref()?.with_added_extension("state")))
    }

    /// Returns the path whose [state directory](dervanta_client::get_state_directory) the commands of
    /// all wallets share. No file has it, unless it is --wallet for want of a home directory.
    pub fn resolve_shared_path(&self) -> PathBuf {
        self.resolve_state_directory()
            .map_or_else(|| self.wallet.clone(), |directory| directory.join("wallets"))
    }

    /// A devnet serves its own checkpoint, and a testnet that is started anew reuses its chain ID.
    pub fn resolve_checkpoint_directory(&self) -> Option<PathBuf> {
        let default_directory =
            get_default_checkpoint_directory().filter(|_| self.devnet.is_none());
        self.checkpoint_directory.clone().or(default_directory)
    }
}
