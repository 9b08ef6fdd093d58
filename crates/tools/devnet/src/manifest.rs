//! `devnet.json`, which tells other programs how to reach and restart the nodes.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use dervanta_chain::genesis::Genesis;
use dervanta_client::{ClientConfig, Signer};
use dervanta_crypto::Hash;
use dervanta_crypto::ed25519::SigningKey;
use dervanta_node::describe_peer;
use dervanta_types::{AccountId, ChainId};
use serde::{Deserialize, Serialize};

use super::configuration::Configuration;
use super::derive_account_seed;
use super::layout::Layout;
use super::ports::Service;
use crate::exposition::MetricsPage;
use crate::files::{check_version, read_json_file};

const MANIFEST_VERSION: u32 = 1;
/// Maximum number of nodes that a client or a syncing node asks for a checkpoint.
const MAX_CHECKPOINT_URL_COUNT: usize = 6;

/// The content of `devnet.json`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DevnetManifest {
    /// Version of this format.
    #[serde(default = "get_manifest_version")]
    pub version: u32,
    /// The chain.
    pub chain_id: ChainId,
    /// The genesis directory that all nodes share. In the file it may be relative to the file.
    pub genesis_directory: PathBuf,
    /// Determines the key of every genesis account; see [`super::derive_account_seed`].
    pub account_seed: Hash,
    /// Number of genesis accounts, without the validators' owner accounts that follow them.
    pub account_count: u32,
    /// Number of genesis items. Item `i` belongs to account `i % account_count`.
    pub item_count: u32,
    /// Base URL of the explorer and the faucet. Only the `devnet` command serves them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub explorer_url: Option<String>,
    /// Serves a current checkpoint, for a chain that is older than its evidence period.
    #[serde(default)]
    pub checkpoint_url: String,
    /// The nodes, in order of index.
    pub nodes: Vec<NodeManifest>,
}

/// One node of a devnet. A testnet's manifest leaves the fields after `metrics_url` empty.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeManifest {
    /// Index of the node, which is also the ID of a genesis validator.
    pub index: usize,
    /// Base URL of the HTTP API.
    pub api_url: String,
    /// URL of the Prometheus metrics.
    pub metrics_url: String,
    /// `KEY@HOST:PORT`, for the `--seed` option of a node that joins.
    #[serde(default)]
    pub seed: String,
    /// ID of the process that the devnet started last for this node; 0 before the first.
    pub pid: u32,
    /// Holds blocks and snapshots, and may be deleted while the node is down.
    pub data_directory: PathBuf,
    /// Holds the identity key and the safety log.
    pub key_directory: PathBuf,
    /// The program and arguments that start the node.
    pub command: Vec<String>,
}

impl NodeManifest {
    /// Returns the sum over all label sets of the node's metric `name`.
    pub async fn fetch_metric(&self, name: &str) -> Result<f64> {
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?;
        let page = client.get(&self.metrics_url).send().await?.text().await?;
        MetricsPage::parse_text(&page)
            .sum_values(name)
            .with_context(|| format!("{} has no {name}", self.metrics_url))
    }

    /// Returns the entry of node `index` with only its URLs.
    pub fn describe_endpoints(configuration: &Configuration, index: usize) -> Self {
        let metrics_address = configuration.get_address(index, Service::Metrics);
        Self {
            index,
            api_url: configuration.get_api_url(index),
            metrics_url: format!("http://{metrics_address}/metrics"),
            ..Self::default()
        }
    }
}

impl DevnetManifest {
    /// Describes the chain in `layout` and the endpoints of its nodes.
    pub fn describe_chain(layout: &Layout, configuration: &Configuration) -> Result<Self> {
        let genesis_directory = layout.get_genesis_directory();
        let genesis = Genesis::open(&genesis_directory)?;
        let membership = genesis.load_membership()?;
        let validators: Vec<_> = membership.iter_validators().map(|(_, record)| record).collect();
        let describe_node = |index: usize| NodeManifest {
            seed: describe_peer(validators[index]).to_string(),
            ..NodeManifest::describe_endpoints(configuration, index)
        };
        Ok(Self {
            version: MANIFEST_VERSION,
            chain_id: genesis.chain_id,
            genesis_directory,
            account_seed: configuration.account_seed,
            account_count: configuration.account_count,
            item_count: configuration.item_count,
            explorer_url: None,
            checkpoint_url: format_checkpoint_url(&configuration.get_api_url(0)),
            nodes: (0..configuration.get_node_count()).map(describe_node).collect(),
        })
    }

    /// Reads the `devnet.json` at `path`.
    pub fn read(path: &Path) -> Result<Self> {
        let mut manifest: Self = read_json_file(path)?;
        check_version(path, manifest.version, MANIFEST_VERSION)?;
        manifest.genesis_directory = path.with_file_name("").join(&manifest.genesis_directory);
        Ok(manifest)
    }

    /// Returns the signer of the genesis account `account`.
    pub fn create_signer(&self, account: AccountId) -> Signer {
        let seed = derive_account_seed(&self.account_seed, account);
        Signer::new(account, SigningKey::from_seed(&seed))
    }

    /// Returns the API URL of every node.
    pub fn list_api_urls(&self) -> Vec<String> {
        self.nodes.iter().map(|node| node.api_url.clone()).collect()
    }

    /// Returns the URLs at which the network serves its checkpoint.
    pub fn list_checkpoint_urls(&self) -> Vec<String> {
        list_checkpoint_urls(self.nodes.len(), |index| self.nodes[index].api_url.clone())
    }

    /// Returns the settings of a client of every node, which works on a chain of any age.
    pub fn create_client_config(&self) -> ClientConfig {
        create_client_config(self.list_api_urls(), self.chain_id)
    }
}

/// Returns the settings of a client that works on a test network of any age.
///
/// Whoever runs the network holds every key, so the client trusts its nodes for a checkpoint. It
/// stores none, because a testnet that is started anew has the same chain ID.
pub fn create_client_config(endpoints: Vec<String>, chain_id: ChainId) -> ClientConfig {
    let checkpoint_urls = list_checkpoint_urls(endpoints.len(), |index| endpoints[index].clone());
    ClientConfig {
        checkpoint_urls,
        checkpoint_directory: None,
        ..ClientConfig::new(endpoints, chain_id)
    }
}

/// Returns the checkpoint URLs of a few of `node_count` nodes, spread over their indices.
pub(super) fn list_checkpoint_urls(
    node_count: usize,
    get_api_url: impl Fn(usize) -> String,
) -> Vec<String> {
    let indices = (0..node_count).step_by(node_count.div_ceil(MAX_CHECKPOINT_URL_COUNT).max(1));
    indices.map(|index| format_checkpoint_url(&get_api_url(index))).collect()
}

fn format_checkpoint_url(api_url: &str) -> String {
    format!("{api_url}/v1/checkpoint")
}

fn get_manifest_version() -> u32 {
    MANIFEST_VERSION
}
