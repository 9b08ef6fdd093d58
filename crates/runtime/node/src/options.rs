//! The options of a node. Each field is both a flag and a key of the configuration file.

use std::net::SocketAddr;
use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::{Arg, ArgAction};
use dervanta_api::TrustedProxy;
use dervanta_chain::Rules;
use dervanta_history_store::HistoryStore;
use dervanta_http_client::is_http_url;
use dervanta_network::{Peer, parse_address};
use dervanta_sync::PinnedBlock;
use dervanta_types::{ChainId, Checkpoint, Parameters, REGION_COUNT};

use crate::checkpoint_option::{CheckpointFile, CheckpointOption};
use crate::logging::LogFormat;

/// Options of `dervanta node`.
#[derive(Debug, Clone, clap::Args)]
#[command(mut_args = allow_explicit_boolean)]
pub struct NodeOptions {
    /// Directory with genesis.json and the initial state.
    #[arg(long, value_name = "DIRECTORY")]
    pub genesis: PathBuf,
    /// Directory with the identity key and the safety log. Never restore the log from a backup.
    #[arg(long, value_name = "DIRECTORY")]
    pub key_directory: PathBuf,
    /// Directory for blocks and snapshots. The node refetches whatever is missing from it.
    #[arg(long, value_name = "DIRECTORY")]
    pub data_directory: PathBuf,
    /// Address for connections from peers.
    #[arg(long, value_name = "ADDRESS", default_value = "0.0.0.0:7000")]
    pub listen: SocketAddr,
    /// Address at which peers reach the node. A validator submits it if the chain holds another.
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_address)]
    pub advertise: Option<String>,
    /// Number of the validator's region, shared by validators within about 40 ms; by default measured.
    #[arg(long, value_name = "NUMBER", value_parser = clap::value_parser!(u8).range(..REGION_COUNT as i64))]
    pub region: Option<u8>,
    /// Highest uplink rate that the node assumes, in Mbit/s; by default only its own measurement.
    #[arg(long, value_name = "MBIT_PER_SECOND", value_parser = clap::value_parser!(u32).range(2..))]
    pub upload_limit: Option<u32>,
    /// Signals readiness for each protocol version up to this one. A signal cannot be withdrawn.
    #[arg(long, value_name = "VERSION")]
    pub signal_version: Option<u32>,
    /// A node through which to reach the chain while the known validators do not answer. Repeatable.
    #[arg(long = "seed", value_name = "KEY@HOST:PORT")]
    pub seeds: Vec<Peer>,
    /// Address of the HTTP API.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7001")]
    pub api_listen: SocketAddr,
    /// IP address or CIDR prefix of a reverse proxy whose X-Forwarded-For names the client. Repeatable.
    #[arg(long = "trusted-proxy", value_name = "ADDRESS")]
    pub trusted_proxies: Vec<TrustedProxy>,
    /// Address of the Prometheus metrics; off by default.
    #[arg(long, value_name = "ADDRESS")]
    pub metrics_listen: Option<SocketAddr>,
    /// Format of the log on stderr. RUST_LOG sets the level.
    #[arg(long, value_name = "FORMAT", value_enum, default_value_t)]
    pub log_format: LogFormat,
    /// Worker threads, divided among four pools of at least one; by default one for each core.
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<NonZeroUsize>,
    /// Keep every block instead of pruning.
    #[arg(long)]
    pub archive: bool,
    /// Build the marketplace index and serve its routes.
    #[arg(long)]
    pub index: bool,
    /// Minimum number of recent heights whose transactions the index keeps; by default all.
    #[arg(long, value_name = "HEIGHTS")]
    pub index_retention: Option<NonZeroU64>,
    /// Heights between snapshots; by default 10 minutes of rounds.
    #[arg(long, value_name = "HEIGHTS")]
    pub snapshot_interval: Option<NonZeroU64>,
    /// Minimum number of recent blocks to keep; by default 640 s of rounds, and at least 128.
    #[arg(long, value_name = "COUNT")]
    pub retained_blocks: Option<u64>,
    /// Disk space for recent blocks and their results, such as 500MiB. By default 16GiB, or only
    /// what --retained-blocks needs if that is set.
    #[arg(long, value_name = "SIZE")]
    pub retained_bytes: Option<ByteSize>,
    /// Directory to which the node publishes immutable segments and snapshots, for any web server.
    #[arg(long, value_name = "DIRECTORY")]
    pub history_directory: Option<PathBuf>,
    /// An untrusted http, https or file URL of a published history, for what peers lack. Repeatable.
    #[arg(long = "history-url", value_name = "URL")]
    pub history_urls: Vec<String>,
    /// A trusted checkpoint, or HEIGHT:BLOCK_ID. The node stops if the chain contradicts it. It needs
    /// a current checkpoint to start if its own state is older than the evidence period.
    #[arg(long, value_name = "CHECKPOINT")]
    pub checkpoint: Option<CheckpointOption>,
    /// A file that holds the trusted checkpoint, such as the output of `dervanta checkpoint --json`.
    #[arg(long, value_name = "FILE")]
    pub checkpoint_file: Option<PathBuf>,
    /// A trusted URL that serves a current checkpoint, for when every other one has expired.
    #[arg(long = "checkpoint-url", value_name = "URL")]
    pub checkpoint_urls: Vec<String>,
    /// Verify account signatures with ed25519-zebra also on a CPU with AVX-512 IFMA. That takes about
    /// three times as long; use it if an advisory affects the default verifier.
    // journal/mixed-fleet-emulation.md has the reasons.
    #[arg(long)]
    pub reference_verifier: bool,
    /// For tests: time that each fsync takes in addition, except those of the index.
    #[arg(long, value_name = "MILLISECONDS")]
    pub fsync_delay_ms: Option<u16>,
    /// For tests: inject wide-area delays and cap the uplink at 100 Mbit/s.
    #[arg(long)]
    pub wan: bool,
    /// For tests: a file that is polled for a JSON array of unreachable validator IDs.
    #[arg(long, value_name = "FILE")]
    pub partition_file: Option<PathBuf>,
}

/// Lets `--archive=false` override the configuration file, and keeps `--archive` valid.
fn allow_explicit_boolean(argument: Arg) -> Arg {
    if !matches!(argument.get_action(), ArgAction::SetTrue) {
        return argument;
    }
    let argument = argument.num_args(0..=1).require_equals(true).value_name("BOOLEAN");
    argument.default_missing_value("true").hide_possible_values(true)
}

/// Number of threads in each pool.
pub(crate) struct PoolSizes {
    pub peers: usize,
    pub consensus: usize,
    pub clients: usize,
    pub admission: usize,
}

/// The defaults with 5 s rounds, in heights.
const REFERENCE_SNAPSHOT_INTERVAL: u64 = 120;
const REFERENCE_RETAINED_BLOCK_COUNT: u64 = 128;
/// About ten hours at 3,000 transactions a second, in which an archive can return without a loss.
const DEFAULT_RETAINED_BYTES: u64 = 16 << 30;

impl NodeOptions {
    /// Fails if `signal_version` exceeds the versions of `rules`.
    pub fn check_signal_version(&self, rules: &Rules) -> anyhow::Result<()> {
        let (version, supported_version) =
            (self.signal_version.unwrap_or_default(), rules.get_supported_version());
        anyhow::ensure!(
            version <= supported_version,
            "signal_version is {version}, but this release supports at most {supported_version}"
        );
        Ok(())
    }

    /// Fails if one of `checkpoint_urls` is malformed. The error omits it, since it may hold a password.
    pub fn check_checkpoint_urls(&self) -> Result<()> {
        for (url, position) in self.checkpoint_urls.iter().zip(1..) {
            anyhow::ensure!(
                is_http_url(url),
                "URL {position} of checkpoint_urls is malformed; expected an http:// or https:// URL"
            );
        }
        Ok(())
    }

    /// Fails at the first malformed one of `history_urls`, and omits it, since it may hold a password.
    pub fn check_history_urls(&self) -> Result<()> {
        self.history_urls.iter().zip(1..).try_for_each(|(url, position)| {
            HistoryStore::check_url(url)
                .with_context(|| format!("URL {position} of history_urls is malformed"))
        })
    }

    /// Returns the block of `--checkpoint HEIGHT:BLOCK_ID`.
    pub fn get_pinned_block(&self) -> Option<PinnedBlock> {
        match self.checkpoint? {
            CheckpointOption::Block(block) => Some(block),
            CheckpointOption::Root(_) => None,
        }
    }

    /// Returns the roots of trust of `--checkpoint` and `--checkpoint-file`. The file must name
    /// no other chain than `chain_id`.
    pub fn load_checkpoints(&self, chain_id: ChainId) -> Result<Vec<Checkpoint>> {
        let inline = match self.checkpoint {
            Some(CheckpointOption::Root(checkpoint)) => Some(checkpoint),
            Some(CheckpointOption::Block(_)) | None => None,
        };
        let read_file = |path| {
            let file = CheckpointFile::read_file(path)?;
            file.check_chain(chain_id)?;
            file.parse_checkpoint()
        };
        let stored = self.checkpoint_file.as_deref().map(read_file).transpose();
        let stored = stored.context("--checkpoint-file")?;
        Ok(stored.into_iter().chain(inline).collect())
    }

    pub(crate) fn get_snapshot_interval(&self, parameters: &Parameters) -> u64 {
        let default_interval = parameters.scale_period(REFERENCE_SNAPSHOT_INTERVAL);
        self.snapshot_interval.map_or(default_interval, NonZeroU64::get)
    }

    /// Long rounds do not lower the default, because receipt lookups span a fixed number of blocks.
    /// On a full disk the default is only that number, so that `retained_bytes` can free space.
    pub fn get_retained_block_count(&self, parameters: &Parameters, is_disk_full: bool) -> u64 {
        let scaled_count = match is_disk_full {
            true => 0,
            false => parameters.scale_period(REFERENCE_RETAINED_BLOCK_COUNT),
        };
        self.retained_blocks.unwrap_or(scaled_count.max(REFERENCE_RETAINED_BLOCK_COUNT))
    }

    pub(crate) fn get_retained_bytes(&self) -> u64 {
        let default_bytes = if self.retained_blocks.is_some() { 0 } else { DEFAULT_RETAINED_BYTES };
        self.retained_bytes.map_or(default_bytes, |size| size.as_u64())
    }

    pub(crate) fn get_pool_sizes(&self) -> PoolSizes {
        let thread_count = self.threads.or_else(|| std::thread::available_parallelism().ok());
        let get_share =
            |divisor: usize| (thread_count.map_or(1, NonZeroUsize::get) / divisor).max(1);
        PoolSizes {
            peers: get_share(6).min(2),
            consensus: get_share(3),
            clients: get_share(3),
            admission: get_share(6),
        }
    }
}
