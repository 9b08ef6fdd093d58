//! The flags of the `devnet` command.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use clap::builder::RangedU64ValueParser;
use dervanta_node::LogFormat;
use dervanta_types::Amount;

use crate::duration::parse_duration;

const DEFAULT_DIRECTORY: &str = "devnet";

/// The settings of one run of a devnet.
#[derive(Debug, Clone, Args)]
pub struct DevnetOptions {
    /// Directory for genesis, keys, data and logs. An existing devnet in it is resumed
    #[arg(long, value_name = "D", default_value = DEFAULT_DIRECTORY)]
    pub directory: PathBuf,

    /// The settings that are fixed when the directory is created.
    #[command(flatten)]
    pub chain: ChainFlags,

    /// Heights between each node's snapshots [default: that of the node command]
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<u64>::new().range(1..))]
    pub snapshot_interval: Option<u64>,

    /// Blocks that each non-archive node keeps [default: that of the node command]
    #[arg(long, value_name = "N")]
    pub retained_blocks: Option<u64>,

    /// Time for every node to be synced and voting [default: 10m, plus 1s for each node]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub startup_timeout: Option<Duration>,

    /// Plays a prize draw and an item trade once the devnet is up
    #[arg(long)]
    pub demo: bool,

    /// The built explorer [default: the directory "explorer" beside this executable]
    #[arg(long, value_name = "DIR")]
    pub explorer_directory: Option<PathBuf>,

    /// Port of the explorer and the faucet [default: P - 1, or any free port if that is taken]
    #[arg(long, value_name = "PORT")]
    pub explorer_port: Option<u16>,

    /// Format of the nodes' logs
    #[arg(long, value_name = "FORMAT", value_enum, default_value_t)]
    pub log_format: LogFormat,

    /// Makes node i drop the traffic of the validators listed in `D/nodes/i/partition.json`
    #[arg(long = "partition-files")]
    pub has_partition_files: bool,

    /// Indices of the nodes that run the Byzantine executable
    #[arg(long, value_name = "LIST", value_delimiter = ',')]
    pub byzantine_nodes: Vec<usize>,

    /// Their behaviours, separated by commas, from the time when the devnet is ready
    #[arg(long, value_name = "NAMES", requires = "byzantine_nodes")]
    pub behaviours: Option<String>,

    /// The Byzantine node [default: dervanta-byzantine beside this program]
    #[arg(long, value_name = "FILE", requires = "byzantine_nodes")]
    pub byzantine_executable: Option<PathBuf>,

    /// The program that takes the `node` command. `None` is the current executable.
    #[arg(skip)]
    pub node_executable: Option<PathBuf>,

    /// Further arguments of the `node` command, each with the index of its node.
    #[arg(skip)]
    pub node_arguments: Vec<(usize, String)>,

    /// Replacements of `node_executable`, by node index.
    #[arg(skip)]
    pub node_executable_overrides: BTreeMap<usize, PathBuf>,

    /// Number of manifest entries after the genesis validators, for nodes that join later. Each has
    /// ports, paths and a command, but no keys and no seed string.
    #[arg(skip)]
    pub spare_node_count: usize,
}

/// The defaults of the flags, except that logs are JSON, because a program reads them.
impl Default for DevnetOptions {
    fn default() -> Self {
        Self {
            directory: DEFAULT_DIRECTORY.into(),
            chain: ChainFlags::default(),
            snapshot_interval: None,
            retained_blocks: None,
            startup_timeout: None,
            demo: false,
            explorer_directory: None,
            explorer_port: None,
            node_executable: None,
            node_arguments: Vec::new(),
            node_executable_overrides: BTreeMap::new(),
            log_format: LogFormat::Json,
            has_partition_files: false,
            byzantine_nodes: Vec::new(),
            behaviours: None,
            byzantine_executable: None,
            spare_node_count: 0,
        }
    }
}

/// The settings that define a chain. An absent one takes its default in a new directory, and its
/// stored value in an existing one.
#[derive(Debug, Clone, Default, Args)]
pub struct ChainFlags {
    /// Number of validators [default: 4]
    #[arg(long, value_name = "N")]
    pub nodes: Option<u32>,

    /// Node i serves its peers on port P + 3i, and its API and metrics on the next two [default: 7000]
    #[arg(long, value_name = "P")]
    pub base_port: Option<u16>,

    /// Number of funded genesis accounts [default: 10000]
    #[arg(long, value_name = "N")]
    pub accounts: Option<u32>,

    /// Number of genesis items [default: 20000]
    #[arg(long, value_name = "N")]
    pub items: Option<u32>,

    /// Number of the genesis items that have already been traded [default: 0]
    #[arg(long, value_name = "N")]
    pub traded_items: Option<u32>,

    /// Minimum time between blocks [default: 5s]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub round_interval: Option<Duration>,

    /// Unit of the consensus timeouts [default: 500ms; without --wan, at most 1/5 of a round]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    pub network_delay: Option<Duration>,

    /// Members of each group, if there are that many validators [default: 400]
    #[arg(long, value_name = "N")]
    pub group_size: Option<u16>,

    /// Number of groups [default: 8 * nodes / members of a group]
    #[arg(long, value_name = "N")]
    pub group_count: Option<u32>,

    /// Dealers in each genesis group, if it has that many members [default: 128]
    #[arg(long, value_name = "N")]
    pub genesis_dealers: Option<u16>,

    /// Heights in an epoch [default: 5 minutes of rounds]
    #[arg(long, value_name = "N")]
    pub epoch_length: Option<u64>,

    /// Heights for which a group stays active [default: 12 hours of rounds]
    #[arg(long, value_name = "N")]
    pub group_lifetime: Option<u64>,

    /// Heights between a group's qualification and its activation [default: 1 hour of rounds]
    #[arg(long, value_name = "N")]
    pub activation_delay: Option<u64>,

    /// Heights in each phase of a DKG [default: 150 s of rounds]
    #[arg(long, value_name = "N")]
    pub dkg_phase_length: Option<u64>,

    /// Bytes of dealings in each block [default: 60000 for each second of a round, at least 131072]
    #[arg(long, value_name = "N")]
    pub max_key_setup_bytes: Option<u32>,

    /// Coins that each validator bonds; an ejection costs 0.005% of them [default: 1000000000]
    #[arg(long, value_name = "COINS")]
    pub bond: Option<Amount>,

    /// Bytes of finished draws that the state retains; archives prove older ones [default: 8388608]
    #[arg(long, value_name = "N")]
    pub recent_draw_bytes: Option<u32>,

    /// Heights for which an offence can be proved and a bond stays locked [default: 7 days of rounds]
    #[arg(long, value_name = "N")]
    pub evidence_period: Option<u64>,

    /// Heights of inactivity after which a validator is ejected [default: 1 hour of rounds]
    #[arg(long, value_name = "N")]
    pub ejection_timeout: Option<u64>,
    /// Heights between a quorum of readiness signals and the next protocol version [default: 3 days of rounds]
    #[arg(long, value_name = "N")]
    pub upgrade_notice_period: Option<u64>,

    /// Heights after a pause or a step of the clocks until it counts toward closing draws [default: 2 minutes of rounds]
    #[arg(long, value_name = "N")]
    pub jump_hold_length: Option<u64>,

    /// Fewest validators in one of several verification shards; above half of them, there is one [default: 600]
    #[arg(long, value_name = "N")]
    pub min_shard_size: Option<u64>,

    /// Regions in genesis: one for each of that many equal, consecutive ranges of nodes
    #[arg(long, value_name = "LIST", value_delimiter = ',', value_parser = clap::value_parser!(u8).range(..dervanta_types::REGION_COUNT as i64))]
    pub regions: Vec<u8>,

    /// Injects the delays and bandwidth limits of a network over eight regions
    #[arg(long)]
    pub wan: bool,
}
