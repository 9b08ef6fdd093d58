//! Control of a devnet's node processes.

use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use dervanta_client::NodeClient;
use dervanta_types::AccountId;
use dervanta_types::api::Participation;
use futures::{StreamExt, stream};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::configuration::Configuration;
use super::directory::DevnetDirectory;
use super::layout::Layout;
use super::ports::Service;
use super::process::{Process, ProcessSet, raise_open_file_limit};
use super::{DevnetManifest, DevnetOptions};
use crate::files::{format_path, read_log_tail, replace_file, write_json_file};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(10);
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_REQUEST_COUNT: usize = 64;
/// The default start-up timeout is this plus one second for each node.
const BASE_STARTUP_TIMEOUT: Duration = Duration::from_secs(600);

/// A devnet directory and the node processes that were started on it. Dropping it kills them.
///
/// Methods that take a node index may panic if it is out of range.
#[derive(Debug)]
pub struct Devnet {
    /// Declared before `directory`, so the processes end before its lock is released.
    processes: ProcessSet,
    directory: DevnetDirectory,
    manifest: DevnetManifest,
    startup_timeout: Duration,
    has_partition_files: bool,
}

impl Devnet {
    /// Creates or resumes the devnet, and returns once every validator is synced and voting.
    pub async fn start(options: &DevnetOptions) -> Result<Self> {
        let mut devnet = Self::open(options).await?;
        devnet.start_nodes().await?;
        Ok(devnet)
    }

    /// Creates or resumes the devnet, and starts no node.
    pub async fn open(options: &DevnetOptions) -> Result<Self> {
        raise_open_file_limit();
        // A runtime waits for its blocking tasks at shutdown. A plain thread lets a signal end the
        // process in the middle of a long ceremony.
        let (sender, receiver) = oneshot::channel();
        let thread_options = options.clone();
        thread::spawn(move || sender.send(DevnetDirectory::open(&thread_options)).is_ok());
        let directory = receiver.await.context("creation of the devnet panicked")??;

        let manifest = directory.build_manifest(options)?;
        let default_timeout =
            BASE_STARTUP_TIMEOUT + Duration::from_secs(manifest.nodes.len() as u64);
        Ok(Self {
            processes: ProcessSet::default(),
            directory,
            manifest,
            startup_timeout: options.startup_timeout.unwrap_or(default_timeout),
            has_partition_files: options.has_partition_files,
        })
    }

    /// Starts every genesis validator that is down, waits until all are synced and either vote or
    /// have left the set, and then writes `devnet.json`.
    pub async fn start_nodes(&mut self) -> Result<()> {
        self.start_processes().await?;
        self.write_manifest()
    }

    /// Performs [`Self::start_nodes`] without writing the manifest, whose presence signals readiness.
    pub(crate) async fn start_processes(&mut self) -> Result<()> {
        self.reap_nodes();
        let node_count = self.directory.configuration.get_node_count();
        eprintln!("Starting {node_count} nodes");
        for index in 0..node_count {
            if self.processes.get_process(index).is_none() {
                self.restart_node(index)?;
                // Lets a signal cancel the start of a large network.
                tokio::task::yield_now().await;
            }
        }
        self.wait_for_nodes(Vec::from_iter(0..node_count), self.startup_timeout, true).await
    }

    /// Returns the current description of the devnet.
    pub fn get_manifest(&self) -> &DevnetManifest {
        &self.manifest
    }

    /// Returns the settings of the chain.
    pub fn get_configuration(&self) -> &Configuration {
        &self.directory.configuration
    }

    /// Returns the paths within the directory.
    pub fn get_layout(&self) -> &Layout {
        &self.directory.layout
    }

    /// Returns the running processes.
    pub fn get_processes(&mut self) -> &mut ProcessSet {
        &mut self.processes
    }

    /// Returns the first port of node 0.
    pub fn get_base_port(&self) -> u16 {
        self.directory.configuration.base_port
    }

    /// Sets `explorer_url` from the next write of `devnet.json`.
    pub fn set_explorer_url(&mut self, explorer_url: String) {
        self.manifest.explorer_url = Some(explorer_url);
    }

    /// Returns the `host:port` at which peers reach node `index`.
    pub fn get_peer_address(&self, index: usize) -> String {
        self.directory.configuration.get_address(index, Service::Peers)
    }

    /// Returns the path of `devnet.json`.
    pub fn get_manifest_path(&self) -> PathBuf {
        self.directory.layout.get_manifest_path()
    }

    /// Returns the path of the file that receives the output of node `index`.
    pub fn get_log_path(&self, index: usize) -> PathBuf {
        self.directory.layout.get_log_path(index)
    }

    /// Returns the path of the wallet file of `account`. Accounts 0 to 3 have one.
    pub fn get_wallet_path(&self, account: AccountId) -> PathBuf {
        self.directory.layout.get_wallet_path(account)
    }

    /// Writes `devnet.json` with the current process IDs, whatever the state of the nodes.
    pub fn write_manifest(&self) -> Result<()> {
        write_json_file(&self.get_manifest_path(), &self.manifest)
    }

    /// Sets the program of node `index` from its next start.
    pub fn set_node_executable(&mut self, index: usize, executable: &Path) -> Result<()> {
        self.manifest.nodes[index].command[0] = format_path(executable)?;
        Ok(())
    }

    /// Lets `edit` change the program and arguments of node `index` from its next start.
    pub fn edit_node_command(&mut self, index: usize, edit: impl FnOnce(&mut Vec<String>)) {
        edit(&mut self.manifest.nodes[index].command);
    }

    /// Starts node `index`, after killing its process if it has one.
    pub fn restart_node(&mut self, index: usize) -> Result<()> {
        self.kill_node(index);
        let log_path = self.get_log_path(index);
        let node = &mut self.manifest.nodes[index];
        let process = Process::spawn(&node.command, &log_path)?;
        node.pid = process.get_pid();
        self.processes.insert_process(index, process);
        Ok(())
    }

    /// Sends SIGKILL to node `index` unless it is down, and waits for its exit.
    pub fn kill_node(&mut self, index: usize) {
        self.processes.kill_process(index);
    }

    /// Freezes node `index` with SIGSTOP. Its connections stay open.
    pub fn pause_node(&self, index: usize) -> Result<()> {
        self.processes.pause_process(index)
    }

    /// Continues node `index` after [`Self::pause_node`].
    pub fn resume_node(&self, index: usize) -> Result<()> {
        self.processes.resume_process(index)
    }

    /// Makes nodes on different `sides` unreachable for each other, and replaces the previous
    /// partition. A node on no side reaches all, so an empty list heals the network.
    pub fn set_partition(&self, sides: &[&[usize]]) -> Result<()> {
        ensure!(self.has_partition_files, "has_partition_files is false in the devnet's options");
        for index in 0..self.manifest.nodes.len() {
            let (own_sides, other_sides): (Vec<&[usize]>, Vec<_>) =
                sides.iter().partition(|side| side.contains(&index));
            let unreachable_nodes =
                if own_sides.is_empty() { vec![] } else { other_sides.concat() };
            write_json_file(&self.directory.layout.get_partition_path(index), &unreachable_nodes)?;
        }
        Ok(())
    }

    /// Gives the Byzantine node `index` the comma-separated `behaviours`.
    pub fn set_behaviours(&self, index: usize, behaviours: &str) -> Result<()> {
        replace_file(&self.directory.layout.get_behaviours_path(index), behaviours.as_bytes())
    }

    /// Returns the index and status of each node that has exited since the last call.
    pub fn reap_nodes(&mut self) -> Vec<(usize, ExitStatus)> {
        self.processes.reap_processes()
    }

    /// Waits until one pass over `indices` finds every node synced and voting. Fails as soon as
    /// one of them is down.
    pub async fn wait_until_ready(
        &mut self,
        indices: impl IntoIterator<Item = usize>,
        wait_timeout: Duration,
    ) -> Result<()> {
        self.wait_for_nodes(indices.into_iter().collect(), wait_timeout, false).await
    }

    async fn wait_for_nodes(
        &mut self,
        indices: Vec<usize>,
        wait_timeout: Duration,
        accepts_observers: bool,
    ) -> Result<()> {
        let start_time = Instant::now();
        let mut next_progress_time = PROGRESS_INTERVAL;
        let mut pending_indices = indices.clone();
        loop {
            // Polling only the pending nodes keeps the load on a large network low.
            let is_full_pass = pending_indices.len() == indices.len();
            pending_indices = self.find_unready_nodes(pending_indices, accepts_observers).await;
            indices.iter().try_for_each(|&index| self.check_running(index))?;
            let Some(&first_index) = pending_indices.first() else {
                if is_full_pass {
                    return Ok(());
                }
                pending_indices.clone_from(&indices);
                continue;
            };
            let elapsed_time = start_time.elapsed();
            let summary = format!(
                "{} of {} nodes are not synced and voting; the log of node {first_index} is {}",
                pending_indices.len(),
                indices.len(),
                self.get_log_path(first_index).display()
            );
            ensure!(elapsed_time < wait_timeout, "timeout after {wait_timeout:?}: {summary}");
            if elapsed_time >= next_progress_time {
                eprintln!("Waiting: {summary}");
                next_progress_time = elapsed_time + PROGRESS_INTERVAL;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Ends every node with SIGTERM, or with SIGKILL if it has not exited within five seconds.
    pub async fn stop_nodes(&mut self) {
        self.processes.stop_processes().await;
    }

    /// Sends SIGKILL to every node at once, as in a power failure, and waits for their exit.
    pub fn kill_nodes(&mut self) {
        self.processes.kill_processes();
    }

    fn check_running(&mut self, index: usize) -> Result<()> {
        if let Some(status) = self.processes.reap_process(index) {
            let log_path = self.get_log_path(index);
            let log_tail = read_log_tail(&log_path);
            bail!(
                "node {index} exited with {status}; {} ends with:\n{log_tail}",
                log_path.display()
            );
        }
        self.processes.require_process(index).map(drop)
    }

    async fn find_unready_nodes(&self, indices: Vec<usize>, accepts_observers: bool) -> Vec<usize> {
        stream::iter(indices)
            .map(|index| async move {
                (!self.is_node_ready(index, accepts_observers).await).then_some(index)
            })
            .buffered(MAX_CONCURRENT_REQUEST_COUNT)
            .filter_map(std::future::ready)
            .collect()
            .await
    }

    async fn is_node_ready(&self, index: usize, accepts_observers: bool) -> bool {
        let client = NodeClient::new(&self.manifest.nodes[index].api_url);
        let is_observer = async || {
            (client.get_diagnosis().await)
                .is_ok_and(|response| response.participation == Participation::Observer)
        };
        let check_node = async {
            let Ok(status) = client.get_status().await else { return false };
            status.chain_id == self.manifest.chain_id
                && status.synced
                && (status.voting || (accepts_observers && is_observer().await))
        };
        timeout(STATUS_TIMEOUT, check_node).await.unwrap_or(false)
    }
}
