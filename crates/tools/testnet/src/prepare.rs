//! The shared directory of a testnet, and what its seed determines.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use dervanta_chain::genesis::Genesis;
use dervanta_crypto::hash_parts;
use dervanta_devnet::configuration::Configuration;
use dervanta_devnet::creation::{create_chain, open_genesis};
use dervanta_devnet::files::{ignore_missing, read_text_file, write_json_file};
use dervanta_devnet::layout::Layout;
use dervanta_devnet::{ChainFlags, DevnetManifest};
use dervanta_membership::{Identity, MAX_VALIDATOR_COUNT};
use dervanta_storage::DirectoryLock;

/// 2025-01-01T00:00:00Z. A constant keeps the chain ID a function of the flags.
const GENESIS_TIMESTAMP_MS: u64 = 1_735_689_600_000;
const MAX_HOSTS_FILE_BYTES: u64 = 4 << 20;

/// Options of `dervanta testnet prepare`.
#[derive(Debug, Clone, clap::Args)]
#[command(mut_arg("nodes", |argument| argument.hide(true).conflicts_with("nodes_per_host")))]
pub struct PrepareOptions {
    /// Comma-separated DNS names or IPv4 addresses of the hosts, in order of host index
    #[arg(long, value_delimiter = ',', required_unless_present = "hosts_file")]
    pub hosts: Vec<String>,
    /// File with one host on each line; blank lines and text after # are ignored
    #[arg(long, value_name = "FILE", conflicts_with = "hosts")]
    pub hosts_file: Option<PathBuf>,
    /// Validators on each host
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u32).range(1..))]
    pub nodes_per_host: u32,
    /// Further nodes on each host, which the joins of a plan start and bond
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub spares_per_host: u16,
    /// Text that determines every validator and account key
    #[arg(long, value_name = "S")]
    pub seed: String,
    /// Directory to write, and then to copy to each host
    #[arg(long, value_name = "D")]
    pub directory: PathBuf,
    /// Keep the genesis ledger in the directory, so that no host has to rebuild it
    #[arg(long)]
    pub include_ledger: bool,
    /// The settings of the chain. `nodes` is ignored.
    #[command(flatten)]
    pub chain: ChainFlags,
}

impl PrepareOptions {
    fn read_hosts(&self) -> Result<Vec<String>> {
        let text = match &self.hosts_file {
            Some(path) => {
                read_text_file(path, MAX_HOSTS_FILE_BYTES).context("cannot use --hosts-file")?
            }
            None => self.hosts.join("\n"),
        };
        let (mut hosts, mut seen_hosts) = (Vec::new(), BTreeSet::new());
        for (line_number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
            let host = line.split('#').next().unwrap_or_default().trim().to_ascii_lowercase();
            ensure!(
                host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte)),
                "host entry {line_number} is {host:?}; expected a DNS name or an IPv4 address"
            );
            if !host.is_empty() {
                ensure!(seen_hosts.insert(host.clone()), "host entry {line_number} repeats {host}");
                hosts.push(host);
            }
        }
        ensure!(!hosts.is_empty(), "the list of hosts is empty");
        Ok(hosts)
    }

    fn resolve_configuration(&self) -> Result<Configuration> {
        let hosts = self.read_hosts()?;
        let node_count = hosts.len() as u64 * u64::from(self.nodes_per_host);
        ensure!(
            node_count <= MAX_VALIDATOR_COUNT.into(),
            "the hosts have {node_count} nodes; expected at most {MAX_VALIDATOR_COUNT}"
        );
        let flags = ChainFlags { nodes: Some(node_count as u32), ..self.chain.clone() };
        let account_seed = hash_parts("dervanta/testnet-seed", &[self.seed.as_bytes()]);
        let configuration = Configuration {
            account_seed,
            spares_per_host: self.spares_per_host,
            ..Configuration::resolve_flags(&flags, hosts)?
        };
        configuration.check_limits()?;
        Ok(configuration)
    }
}

/// Writes the shared directory, unless it already holds this testnet, and returns its manifest.
pub fn prepare_testnet(options: &PrepareOptions) -> Result<DevnetManifest> {
    let configuration = options.resolve_configuration()?;
    let _lock = DirectoryLock::acquire(&options.directory)?;
    let layout = Layout(fs::canonicalize(&options.directory)?);
    let path = layout.get_configuration_path();
    if path.exists() {
        ensure!(
            Configuration::read(&path)? == configuration,
            "{} has other hosts, flags or another seed; choose another --directory",
            path.display()
        );
    } else {
        create_chain(&layout, &configuration, GENESIS_TIMESTAMP_MS, |index| {
            Ok(Identity::from_seed(&derive_identity_seed(&configuration, index)))
        })?;
    }

    let manifest = DevnetManifest::describe_chain(&layout, &configuration)?;
    if options.include_ledger {
        open_genesis(&manifest.genesis_directory)?;
    } else {
        let ledger_path = Genesis::open(&manifest.genesis_directory)?.get_ledger_path();
        ignore_missing(&ledger_path, fs::remove_file(&ledger_path))?;
    }
    // A relative path survives a copy of the directory.
    let genesis_directory = manifest.genesis_directory.strip_prefix(&layout.0)?.to_owned();
    let portable_manifest = DevnetManifest { genesis_directory, ..manifest.clone() };
    write_json_file(&layout.get_manifest_path(), &portable_manifest)?;
    Ok(manifest)
}

/// Returns the identity seed of node `index`.
pub(super) fn derive_identity_seed(configuration: &Configuration, index: usize) -> [u8; 32] {
    let index_bytes = (index as u32).to_be_bytes();
    hash_parts("dervanta/testnet-identity", &[&configuration.account_seed.0, &index_bytes]).0
}
