//! The nodes of one host: their keys and their processes.

mod log_counts;
mod machine;
mod phase;
mod record;
mod recorder;
mod supervisor;

use std::fs;
use std::ops::RangeInclusive;
use std::path::{self, Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_devnet::command::{CommandBuilder, compute_thread_count};
use dervanta_devnet::configuration::Configuration;
use dervanta_devnet::creation::open_genesis;
use dervanta_devnet::files::read_log_tail;
use dervanta_devnet::layout::Layout;
use dervanta_devnet::process::{Process, ProcessSet, raise_open_file_limit};
use dervanta_devnet::run_until_signal;
use dervanta_node::keys::{KeyDirectory, KeyHistory};
use dervanta_storage::{DirectoryLock, StorageError, write_file_atomically};
use dervanta_types::{ChainId, REGION_COUNT};
use rand::seq::IteratorRandom;
use tokio::signal::unix::{SignalKind, signal};

pub use self::record::{
    HostPhase, HostRecord, HostSample, LogMessage, NodeExit, NodePhase, NodeStart, Observation,
    StartCause,
};
use self::supervisor::Supervisor;
use super::Plan;
use super::prepare::derive_identity_seed;
use super::status::fetch_statuses;
use super::timeline::Timeline;

/// Number of nodes that are asked whether the chain has started. With 30% of the nodes down, none
/// of them responds with probability `0.3^32`.
const PROBED_NODE_COUNT: usize = 32;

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
    #[arg(value_parser = humantime::parse_duration)]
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

/// Starts the selected nodes that are not running, and supervises them until SIGINT or SIGTERM.
///
/// A node that exits is reported and stays down. Without a plan, the function fails once none is
/// left. With one, it returns after the plan's end.
pub async fn run_host(options: StartOptions) -> Result<()> {
    raise_open_file_limit();
    let plan = options.plan.as_deref().map(Plan::read).transpose()?;
    let host = Host::open(options)?;
    if let (Some(plan), Some(start_time), Some(output_path)) =
        (plan, host.options.start_time, &host.options.output)
    {
        let timeline = Timeline { start_time };
        return Supervisor::new(&host, plan, timeline, output_path)?.run_plan().await;
    }
    let mut processes = ProcessSet::default();
    let result = run_until_signal(host.supervise_nodes(&mut processes)).await;
    processes.stop_processes().await;
    result
}

struct Host {
    options: StartOptions,
    configuration: Configuration,
    chain_id: ChainId,
    genesis_directory: PathBuf,
    /// The state directory.
    layout: Layout,
    /// The selected nodes, by their index in the whole network.
    indices: RangeInclusive<usize>,
}

impl Host {
    fn open(options: StartOptions) -> Result<Self> {
        let shared_layout = Layout(path::absolute(&options.directory)?);
        let mut configuration = Configuration::read(&shared_layout.get_configuration_path())?;
        configuration.is_wan |= options.wan;
        ensure!(
            configuration.get_region(0).is_none() || options.region.is_none(),
            "--region conflicts with --wan and --regions, which give each node its region"
        );
        let (host_index, host_count) = (options.host_index, configuration.hosts.len());
        ensure!(
            host_index < host_count,
            "--host-index {host_index} is out of range for {host_count} hosts"
        );
        let node_count = configuration.get_nodes_per_host();
        let (first, last) = options.nodes.clone().unwrap_or(0..=node_count - 1).into_inner();
        ensure!(last < node_count, "--nodes ends at {last}, but a host has {node_count} nodes");

        let genesis_directory = shared_layout.get_genesis_directory();
        Ok(Self {
            chain_id: open_genesis(&genesis_directory)?.chain_id,
            layout: Layout(path::absolute(&options.state_directory)?),
            indices: host_index * node_count + first..=host_index * node_count + last,
            options,
            configuration,
            genesis_directory,
        })
    }

    async fn supervise_nodes(&self, processes: &mut ProcessSet) -> Result<()> {
        let mut child_exits = signal(SignalKind::child())?;
        self.create_missing_keys().await?;
        self.start_nodes(processes)?;
        loop {
            for (index, status) in processes.reap_processes() {
                let path = self.layout.get_log_path(index);
                let log_tail = read_log_tail(&path);
                let last_line = log_tail.lines().last().unwrap_or_default();
                eprintln!("Node {index} exited with {status}; {}: {last_line}", path.display());
            }
            ensure!(!processes.is_empty(), "every node that this command started has exited");
            child_exits.recv().await;
        }
    }

    /// The seed recreates a key, but not what it has signed. So a key gets a complete safety log
    /// only if nothing shows that its node may have run before.
    async fn create_missing_keys(&self) -> Result<()> {
        let mut has_chain_started = self.options.lost_state.then_some(true);
        for index in self.indices.clone() {
            self.check_chain_id(index)?;
            if KeyDirectory::has_identity(&self.layout.get_key_directory(index)) {
                continue;
            }
            if has_chain_started.is_none() {
                has_chain_started = Some(self.probe_chain().await);
            }
            let history = if self.has_run(index) || has_chain_started == Some(true) {
                eprintln!("Node {index} may have signed before; it votes after a restart fence");
                KeyHistory::Unknown
            } else {
                KeyHistory::Unused
            };
            self.create_missing_key(index, history)?;
        }
        Ok(())
    }

    fn create_missing_key(&self, index: usize, history: KeyHistory) -> Result<()> {
        self.check_chain_id(index)?;
        let key_directory = self.layout.get_key_directory(index);
        if !KeyDirectory::has_identity(&key_directory) {
            let seed = derive_identity_seed(&self.configuration, index);
            KeyDirectory::create_from_seed(&key_directory, &seed, history)?;
        }
        Ok(())
    }

    fn has_run(&self, index: usize) -> bool {
        self.layout.get_data_directory(index).exists() || self.layout.get_log_path(index).exists()
    }

    /// Binds the directory of node `index` to this chain. Another chain may have the same keys.
    fn check_chain_id(&self, index: usize) -> Result<()> {
        let directory = self.layout.get_node_directory(index);
        let (path, expected) = (directory.join("chain-id"), self.chain_id.to_string());
        if !path.exists() {
            fs::create_dir_all(&directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
            write_file_atomically(&path, expected.as_bytes(), 0o644)?;
        }
        ensure!(
            fs::read_to_string(&path)? == expected,
            "{} is not of chain {expected}; choose another --state-directory",
            directory.display()
        );
        Ok(())
    }

    /// Returns whether one of a sample of nodes has a final block.
    async fn probe_chain(&self) -> bool {
        let urls = (0..self.configuration.get_node_count())
            .sample(&mut rand::rng(), PROBED_NODE_COUNT)
            .into_iter()
            .map(|index| self.configuration.get_api_url(index))
            .collect::<Vec<_>>();
        let statuses = fetch_statuses(&urls, self.chain_id).await;
        statuses.values().any(|status| status.height.0 > 0)
    }

    fn start_nodes(&self, processes: &mut ProcessSet) -> Result<()> {
        let mut started_count = 0;
        for index in self.indices.clone() {
            if !self.is_running(index)? {
                processes.insert_process(index, self.spawn_node(index, None, false)?);
                started_count += 1;
            }
        }
        let (first, last) = self.indices.clone().into_inner();
        ensure!(started_count > 0, "nodes {first} to {last} are already running");
        println!("Started {started_count} of nodes {first} to {last} of chain {}", self.chain_id);
        Ok(())
    }

    /// A node holds the lock on its key directory for as long as it runs.
    fn is_running(&self, index: usize) -> Result<bool> {
        match DirectoryLock::acquire(self.layout.get_key_directory(index)) {
            Err(StorageError::Locked { .. }) => Ok(true),
            result => Ok(result.map(|_| false)?),
        }
    }

    /// The default `executable` is that of the options.
    fn spawn_node(
        &self,
        index: usize,
        executable: Option<&Path>,
        has_partition_file: bool,
    ) -> Result<Process> {
        let Self { options, configuration, layout, .. } = self;
        let default_thread_count = compute_thread_count(configuration.get_nodes_per_host())?;
        let builder = CommandBuilder {
            configuration,
            layout,
            genesis_directory: &self.genesis_directory,
            thread_count: options.threads.unwrap_or(default_thread_count),
            snapshot_interval: None,
            retained_blocks: None,
            has_partition_files: has_partition_file,
        };
        let executable = executable.or(options.node_executable.as_deref());
        let mut command = builder.build_command(index, executable)?;
        command.extend(options.region.map(|region| format!("--region={region}")));
        command.extend_from_slice(&options.node_arguments);
        let process = Process::spawn(&command, &layout.get_log_path(index))?;
        let pid_path = layout.get_node_directory(index).join("node.pid");
        fs::write(&pid_path, format!("{}\n", process.get_pid()))
            .with_context(|| format!("cannot write {}", pid_path.display()))?;
        Ok(process)
    }
}
