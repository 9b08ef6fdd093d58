//! The nodes of one host: their keys and their processes.

use std::ops::RangeInclusive;
use std::path::{self, Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use dervanta_devnet::command::{CommandBuilder, compute_thread_count};
use dervanta_devnet::configuration::Configuration;
use dervanta_devnet::creation::open_genesis;
use dervanta_devnet::files::{read_log_tail, read_text_file};
use dervanta_devnet::layout::Layout;
use dervanta_devnet::process::{Process, ProcessSet};
use dervanta_node::LogFormat;
use dervanta_node::keys::{KeyDirectory, SigningHistory};
use dervanta_node::{stage_log, upgrade_test_node};
use dervanta_plan::MachineProfile;
use dervanta_storage::{DirectoryLock, StorageError, write_file_atomically};
use dervanta_types::ChainId;
use rand::seq::IteratorRandom;
use tokio::signal::unix::{SignalKind, signal};

use super::options::StartOptions;
use crate::prepare::derive_identity_seed;
use crate::status::fetch_statuses;

/// Number of nodes that are asked whether the chain has started. With 30% of the nodes down, none
/// of them responds with probability `0.3^32`.
const PROBED_NODE_COUNT: usize = 32;
const MAX_CHAIN_ID_BYTES: u64 = 1024;

pub(super) struct Host {
    pub options: StartOptions,
    pub configuration: Configuration,
    pub chain_id: ChainId,
    genesis_directory: PathBuf,
    /// The state directory.
    pub layout: Layout,
    /// The selected nodes, by their index in the whole network.
    pub indices: RangeInclusive<usize>,
}

impl Host {
    pub fn open(options: StartOptions) -> Result<Self> {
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

    pub async fn supervise_nodes(&self, processes: &mut ProcessSet) -> Result<()> {
        let mut child_exits = signal(SignalKind::child())?;
        self.prepare_directories().await?;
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

    /// Creates the missing keys, and upgrades the files that an earlier release wrote.
    pub async fn prepare_directories(&self) -> Result<()> {
        self.create_missing_keys().await?;
        let (genesis, layout) = (open_genesis(&self.genesis_directory)?, &self.layout);
        self.indices.clone().try_for_each(|index| {
            upgrade_test_node(
                &genesis,
                &layout.get_key_directory(index),
                &layout.get_data_directory(index),
            )
        })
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
                SigningHistory::Unknown
            } else {
                SigningHistory::Unused
            };
            self.create_missing_key(index, history)?;
        }
        Ok(())
    }

    pub fn create_missing_key(&self, index: usize, history: SigningHistory) -> Result<()> {
        self.check_chain_id(index)?;
        let key_directory = self.layout.get_key_directory(index);
        if !KeyDirectory::has_identity(&key_directory) {
            let seed = derive_identity_seed(&self.configuration, index);
            KeyDirectory::create_from_seed(&key_directory, &seed, history)?;
        }
        Ok(())
    }

    pub fn has_run(&self, index: usize) -> bool {
        self.layout.get_data_directory(index).exists() || self.layout.get_log_path(index).exists()
    }

    /// Binds the directory of node `index` to this chain. Another chain may have the same keys.
    fn check_chain_id(&self, index: usize) -> Result<()> {
        let directory = self.layout.get_node_directory(index);
        let (path, expected) = (directory.join("chain-id"), self.chain_id);
        if !path.exists() {
            fs::create_dir_all(&directory)
                .with_context(|| format!("cannot create {}", directory.display()))?;
            write_file_atomically(&path, expected.to_string().as_bytes(), 0o644)?;
        }
        let actual: ChainId = (read_text_file(&path, MAX_CHAIN_ID_BYTES)?.trim().parse())
            .with_context(|| format!("{} is damaged; expected a chain ID", path.display()))?;
        ensure!(
            actual == expected,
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
                let process = self.spawn_node(index, None, false, MachineProfile::default())?;
                processes.insert_process(index, process);
                started_count += 1;
            }
        }
        let (first, last) = self.indices.clone().into_inner();
        ensure!(started_count > 0, "nodes {first} to {last} are already running");
        println!("Started {started_count} of nodes {first} to {last} of chain {}", self.chain_id);
        Ok(())
    }

    /// A node holds the lock on its key directory for as long as it runs.
    pub fn is_running(&self, index: usize) -> Result<bool> {
        match DirectoryLock::acquire(self.layout.get_key_directory(index)) {
            Err(StorageError::Locked { .. }) => Ok(true),
            result => Ok(result.map(|_| false)?),
        }
    }

    /// The default `executable` is that of the options.
    pub fn spawn_node(
        &self,
        index: usize,
        executable: Option<&Path>,
        has_partition_file: bool,
        profile: MachineProfile,
    ) -> Result<Process> {
        let Self { options, configuration, layout, .. } = self;
        let default_thread_count = compute_thread_count(configuration.get_nodes_per_host())?;
        let has_flag =
            |prefix| options.node_arguments.iter().any(|argument| argument.starts_with(prefix));
        let builder = CommandBuilder {
            configuration,
            layout,
            genesis_directory: &self.genesis_directory,
            thread_count: options.threads.unwrap_or(default_thread_count),
            snapshot_interval: None,
            retained_blocks: None,
            limits_retained_bytes: !has_flag("--retained-"),
            history_directory: None,
            log_format: if has_flag("--log-format") {
                LogFormat::default()
            } else {
                LogFormat::Json
            },
            has_partition_files: has_partition_file,
        };
        let executable = executable.or(options.node_executable.as_deref());
        let mut command = builder.build_command(index, executable)?;
        command.extend(options.region.map(|region| format!("--region={region}")));
        command.extend(profile.list_node_arguments());
        command.extend_from_slice(&options.node_arguments);
        let variable = options.plan.is_some().then(|| {
            let filter = env::var("RUST_LOG").ok().filter(|filter| !filter.is_empty());
            (
                "RUST_LOG",
                format!("{},{}", filter.as_deref().unwrap_or("info"), stage_log::DIRECTIVE),
            )
        });
        let log_path = layout.get_log_path(index);
        let process = Process::spawn_with_variables(&command, &log_path, variable.as_slice())?;
        let pid_path = layout.get_node_directory(index).join("node.pid");
        fs::write(&pid_path, format!("{}\n", process.get_pid()))
            .with_context(|| format!("cannot write {}", pid_path.display()))?;
        Ok(process)
    }
}
