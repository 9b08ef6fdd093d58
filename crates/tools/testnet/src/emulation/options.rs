//! The flags of `testnet emulate`, and the commands of its machines.

use std::env;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;
use dervanta_devnet::ChainFlags;
use dervanta_devnet::command::compute_thread_count;
use dervanta_devnet::files::format_path;
use dervanta_load::Shard;

use super::model::Topology;
use crate::LinkSettings;

/// Each node takes two processes, a namespace and a device.
const MAX_NODE_COUNT: i64 = 2000;
/// Time for a load machine's final check.
const CHECK_TIMEOUT: Duration = Duration::from_secs(60);

/// Options of `dervanta testnet emulate`.
#[derive(Debug, Clone, clap::Args)]
#[command(
    mut_arg("nodes", |argument| argument
        .help("Number of validators")
        .default_value("16")
        .value_parser(clap::value_parser!(u32).range(1..=MAX_NODE_COUNT))),
    mut_arg("network_delay", |argument| argument.help("Unit of the consensus timeouts [default: 500ms]")),
    mut_arg("wan", |argument| argument.hide(true)),
)]
pub struct EmulateOptions {
    /// TOML file with the rate and the phases
    #[arg(long, value_name = "FILE")]
    pub plan: PathBuf,
    /// New or empty directory for the network, its logs, the records and the report
    #[arg(long, value_name = "O")]
    pub output_directory: PathBuf,
    /// The links, in each phase that does not set other values.
    #[command(flatten)]
    pub link: LinkSettings,
    /// Rate at which each machine of nodes can receive [default: unlimited]
    #[arg(long, value_name = "RATE")]
    pub downlink_mbit_per_second: Option<f64>,
    /// Number of nodes that share each machine, with its uplink and its downlink
    #[arg(long, value_name = "K", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=MAX_NODE_COUNT))]
    pub nodes_per_host: u32,
    /// Drop the packets of a killed node's machine, which otherwise resets each connection
    #[arg(long)]
    pub silent_crashes: bool,
    /// Number of load machines, which are spread over the regions
    #[arg(long, value_name = "C", default_value_t = 4)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..=Shard::MAX_COUNT.into()))]
    pub load_count: u32,
    /// Maximum number of transactions of one player [default: all that are due at once]
    #[arg(long, value_name = "COUNT")]
    pub batch_length: Option<NonZeroUsize>,
    /// Time from the start of the nodes to the first phase [default: 10s, plus 6 rounds]
    #[arg(long, value_name = "DURATION", value_parser = dervanta_devnet::parse_duration)]
    pub start_delay: Option<Duration>,
    /// Time to wait for outcomes after the last phase
    #[arg(long, value_name = "DURATION", default_value = "30s")]
    #[arg(value_parser = dervanta_devnet::parse_duration)]
    pub drain_timeout: Duration,
    /// Worker threads of each node [default: twice the cores divided by the nodes, 1 to 6]
    #[arg(long, value_name = "COUNT")]
    pub threads: Option<usize>,
    /// Program that takes the `node` command [default: this one]
    #[arg(long, value_name = "FILE")]
    pub node_executable: Option<PathBuf>,
    /// Program of the nodes that lie [default: dervanta-byzantine beside this program]
    #[arg(long, value_name = "FILE")]
    pub byzantine_executable: Option<PathBuf>,
    /// The settings of the chain.
    #[command(flatten)]
    pub chain: ChainFlags,
    /// Further arguments of each node, such as --snapshot-interval 20
    #[arg(last = true)]
    pub node_arguments: Vec<String>,
}

impl EmulateOptions {
    pub(super) fn get_network_directory(&self) -> PathBuf {
        self.output_directory.join("net")
    }

    pub(super) fn get_state_directory(&self) -> PathBuf {
        self.output_directory.join("state")
    }

    pub(super) fn get_record_directory(&self) -> PathBuf {
        self.output_directory.join("records")
    }

    /// Returns the `testnet start` command of host `index`.
    pub(super) fn build_host_command(
        &self,
        index: usize,
        topology: Topology,
        start_time: u64,
    ) -> Result<Vec<String>> {
        let format_executable =
            |path: &Option<PathBuf>| path.as_deref().map(format_path).transpose();
        let node_count = topology.host_count * self.nodes_per_host as usize;
        let thread_count = self.threads.unwrap_or(compute_thread_count(node_count)?);
        let stop_delay = self.drain_timeout.saturating_add(CHECK_TIMEOUT);
        let flags = [
            ("--host-index", Some(index.to_string())),
            ("--state-directory", Some(format_path(&self.get_state_directory())?)),
            ("--threads", Some(thread_count.to_string())),
            ("--stop-delay", Some(humantime::format_duration(stop_delay).to_string())),
            ("--node-executable", format_executable(&self.node_executable)?),
            ("--byzantine-executable", format_executable(&self.byzantine_executable)?),
        ];
        let output_path = self.get_record_directory().join(format!("host-{index}.json"));
        let mut command = self.build_command("start", start_time, &output_path, &flags)?;
        command.extend(["--external-network-faults", "--"].map(String::from));
        command.extend_from_slice(&self.node_arguments);
        Ok(command)
    }

    /// Returns the `testnet load` command of load machine `index`.
    pub(super) fn build_load_command(&self, index: usize, start_time: u64) -> Result<Vec<String>> {
        let flags = [
            ("--load-index", Some(index.to_string())),
            ("--load-count", Some(self.load_count.to_string())),
            ("--batch-length", self.batch_length.map(|length| length.to_string())),
            ("--drain-timeout", Some(humantime::format_duration(self.drain_timeout).to_string())),
            ("--check-timeout", Some(humantime::format_duration(CHECK_TIMEOUT).to_string())),
        ];
        let output_path = self.get_record_directory().join(format!("load-{index}.bin"));
        let mut command = self.build_command("load", start_time, &output_path, &flags)?;
        command.push("--new-players".to_owned());
        Ok(command)
    }

    /// Omits each of `flags` that has no value.
    fn build_command(
        &self,
        subcommand: &str,
        start_time: u64,
        output_path: &Path,
        flags: &[(&str, Option<String>)],
    ) -> Result<Vec<String>> {
        let mut command = vec![
            format_path(&env::current_exe()?)?,
            "testnet".to_owned(),
            subcommand.to_owned(),
            format!("--directory={}", format_path(&self.get_network_directory())?),
            format!("--plan={}", format_path(&self.plan)?),
            format!("--start-time={start_time}"),
            format!("--output={}", format_path(output_path)?),
        ];
        command.extend(
            flags.iter().filter_map(|(flag, value)| Some(format!("{flag}={}", value.as_ref()?))),
        );
        Ok(command)
    }
}
