//! The flags of `testnet start`.

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::time::Duration;

use dervanta_types::REGION_COUNT;

/// Options of `dervanta testnet start`.
#[derive(Debug, Clone, clap::Args)]
pub struct StartOptions {
    /// Directory that `testnet prepare` wrote, or a copy of it
    #[arg(long, value_name = "D")]
    pub directory: PathBuf,
    /// Index of this host in the list of hosts, from 0
    #[arg(long, value_name = "I")]
    pub host_index: usize,
    /// Directory for this host's keys, data and logs
    #[arg(long, value_name = "P")]
    pub state_directory: PathBuf,
    /// Start only these of the host's nodes, counted from 0 on each host: 3, or 0-2 [default: all]
    #[arg(long, value_name = "RANGE", value_parser = parse_range, conflicts_with = "plan")]
    pub nodes: Option<RangeInclusive<usize>>,
    /// Program that takes the `node` command [default: this one]
    #[arg(long, value_name = "FILE")]
    pub node_executable: Option<PathBuf>,
    /// Treat absent keys as having signed before, even if no other node reports a block
    #[arg(long)]
    pub lost_state: bool,
    /// Inject wide-area delays and bandwidth limits, also if `prepare` had no --wan
    #[arg(long)]
    pub wan: bool,
    /// The region that this host's nodes declare; give nearby hosts the same one
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(..REGION_COUNT as i64))]
    pub region: Option<u8>,
    /// Worker threads of each node [default: twice the cores divided by the host's nodes, 1 to 6]
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<usize>,
    /// Run the nodes through the phases in this TOML file, and then stop them
    #[arg(long, value_name = "FILE", requires_all = ["start_time", "output"])]
    pub plan: Option<PathBuf>,
    /// Start of the plan's first phase. The nodes start at once
    #[arg(long, value_name = "UNIX_SECONDS", requires = "plan")]
    pub start_time: Option<u64>,
    /// File for this host's measurements, rewritten every 10 s
    #[arg(long, value_name = "FILE", requires = "plan")]
    pub output: Option<PathBuf>,
    /// Program of the nodes that lie [default: dervanta-byzantine beside this program]
    #[arg(long, value_name = "FILE", requires = "plan")]
    pub byzantine_executable: Option<PathBuf>,
    /// Time from the end of the last phase until the nodes stop, in which the load drains
    #[arg(long, value_name = "DURATION", default_value = "3m", requires = "plan")]
    #[arg(value_parser = dervanta_devnet::parse_duration)]
    pub stop_delay: Duration,
    /// Leave the plan's partitions, packet loss and uplink limits to another tool, which acts on packets
    #[arg(long, requires = "plan")]
    pub external_network_faults: bool,
    /// Further arguments of each node, such as --snapshot-interval 20
    #[arg(last = true)]
    pub node_arguments: Vec<String>,
}

fn parse_range(text: &str) -> Result<RangeInclusive<usize>, &'static str> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.parse(), last.parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok(first..=last),
        _ => Err("expected an index such as 3, or an inclusive range such as 0-2"),
    }
}
