//! A devnet, together with what the schedule has done to each node.

use std::collections::BTreeSet;
use std::fs;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use dervanta_client::NodeClient;
use dervanta_devnet::log::{LogEvent, read_events};
use dervanta_devnet::{Devnet, NodeManifest};
use dervanta_plan::{Executor, NodeSets, Nodes, Selector, Step, VictimSelector};
use dervanta_types::Height;
use dervanta_types::api::StatusResponse;
use dervanta_types::clock::get_unix_time_ms;
use futures::{StreamExt, stream};
use procfs_core::FromRead;
use procfs_core::process::Status;
use tokio::time::{Instant, sleep};

use super::node_log::Event;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A poll may query every node, so the interval grows to keep the request rate bounded.
const POLL_INTERVAL_PER_NODE: Duration = Duration::from_millis(1);
const MAX_CONCURRENT_REQUEST_COUNT: usize = 256;
/// A node that does not answer within this time after a signal counts as stopped.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct Cluster {
    pub devnet: Devnet,
    pub liars: Nodes,
    /// Correct nodes that never bond, and therefore never vote.
    pub observers: Nodes,
    clients: Vec<NodeClient>,
    pub executor: Executor,
    victim_selector: Option<VictimSelector>,
    /// The nodes that have been paused for their roles since the last fault.
    pub past_victims: BTreeSet<usize>,
    /// Nodes that have started and are not stopped permanently. The final checks ignore the others.
    present_nodes: BTreeSet<usize>,
    /// Length of each node's log at its last start.
    start_offsets: Vec<u64>,
    peak_memory_bytes: Option<u64>,
}

impl Cluster {
    /// No node of `devnet` is running yet.
    pub fn new(devnet: Devnet, sets: NodeSets, liars: Nodes) -> Self {
        let urls = devnet.get_manifest().list_api_urls();

        Self {
            clients: NodeClient::create_clients(&urls),
            executor: Executor::new(sets),
            victim_selector: None,
            past_victims: BTreeSet::new(),
            present_nodes: BTreeSet::new(),
            start_offsets: vec![0; urls.len()],
            peak_memory_bytes: None,
            devnet,
            liars,
            observers: Nodes::new(),
        }
    }

    pub fn get_node(&self, index: usize) -> &NodeManifest {
        &self.devnet.get_manifest().nodes[index]
    }

    pub fn get_client(&self, index: usize) -> &NodeClient {
        &self.clients[index]
    }

    pub fn list_correct_nodes(&self) -> Nodes {
        (0..self.clients.len()).filter(|index| !self.liars.contains(index)).collect()
    }

    /// Returns the correct nodes that have started and are not stopped permanently.
    pub fn list_present_nodes(&self) -> Nodes {
        let mut nodes = self.list_correct_nodes();
        nodes.retain(|index| self.present_nodes.contains(index));
        nodes
    }

    /// Returns the nodes that are correct, running and not paused.
    pub fn list_serving_nodes(&self) -> Nodes {
        let (mut nodes, conditions) = (self.list_present_nodes(), self.executor.get_conditions());
        nodes.retain(|index| {
            !conditions.stopped.contains(index) && !conditions.paused.contains(index)
        });
        nodes
    }

    /// Returns the serving nodes on each side of the partition, if there is one.
    pub fn list_serving_sides(&self) -> (Nodes, Nodes) {
        let conditions = self.executor.get_conditions();
        (self.list_serving_nodes().into_iter())
            .filter(|index| !conditions.isolated.is_empty() && !conditions.bridging.contains(index))
            .partition(|index| conditions.isolated.contains(index))
    }

    /// Starts `nodes` for the first time.
    pub fn start_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        self.present_nodes.extend(nodes);
        nodes.iter().try_for_each(|&index| self.executor.start_node(&mut self.devnet, index))
    }

    /// Executes the fault `step`. A node that it kills or pauses must no longer answer.
    pub async fn execute_fault(&mut self, step: &Step) -> Result<()> {
        self.check_processes()?;
        if let Step::Kill(_) = step {
            self.sample_peak_memory();
        }
        let log_lengths: Vec<_> =
            (0..self.clients.len()).map(|index| self.get_log_length(index)).collect();
        if let Some(error) = self.executor.execute_step(&mut self.devnet, step).pop() {
            return Err(error);
        }
        self.victim_selector = self.executor.create_victim_selector();
        self.past_victims.clear();
        for &index in &self.executor.get_conditions().restarted {
            self.start_offsets[index] = log_lengths[index];
            self.present_nodes.insert(index);
        }
        if let Step::Kill(nodes) | Step::Pause(nodes) = step {
            self.wait_until_unresponsive(&self.executor.sets.select_nodes(nodes)).await?;
        }
        Ok(())
    }

    /// Performs [`Self::execute_fault`] with a step for exactly `nodes`.
    pub async fn apply_to_nodes(
        &mut self,
        create_step: fn(Selector) -> Step,
        nodes: &[usize],
    ) -> Result<()> {
        self.execute_fault(&create_step(Selector::Indices(nodes.to_vec()))).await
    }

    /// Kills `nodes` permanently.
    pub async fn remove_nodes(&mut self, nodes: &[usize]) -> Result<()> {
        self.apply_to_nodes(Step::Kill, nodes).await?;
        self.present_nodes.retain(|index| !nodes.contains(index));
        Ok(())
    }

    /// Fails if a process has exited by itself. A Byzantine node that exits no longer lies.
    pub fn check_processes(&mut self) -> Result<()> {
        match self.devnet.reap_nodes().first() {
            Some(&(index, status)) => bail!(
                "node {index} exited with {status}; its log is {}",
                self.devnet.get_log_path(index).display()
            ),
            None => Ok(()),
        }
    }

    /// Victims change only between two checks, so no check waits for a paused node.
    async fn update_victims(&mut self) -> Result<()> {
        let Some(selector) = &mut self.victim_selector else { return Ok(()) };
        selector.poll_roles(&self.clients, get_unix_time_ms()).await;
        let victims = selector.get_schedule().get_victims(get_unix_time_ms());
        self.past_victims.extend(&victims);
        self.executor.set_victims(&mut self.devnet, victims).pop().map_or(Ok(()), Err)
    }

    /// Keeps pausing the holders of roles until `future` completes.
    pub async fn run_with_victims<T>(&mut self, future: impl Future<Output = T>) -> Result<T> {
        let follow_roles = async {
            loop {
                self.update_victims().await?;
                sleep(MIN_POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            output = future => Ok(output),
            result = follow_roles => result,
        }
    }

    /// Repeats `check` until it succeeds. Fails with its last error once `timeout` has passed, and
    /// at once if a process exits.
    pub async fn wait_until<T>(
        &mut self,
        timeout: Duration,
        mut check: impl AsyncFnMut(&Self) -> Result<T>,
    ) -> Result<T> {
        let deadline = Instant::now() + timeout;
        let poll_interval =
            MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_NODE * self.clients.len() as u32);
        loop {
            self.check_processes()?;
            self.update_victims().await?;
            match check(self).await {
                Ok(value) => return Ok(value),
                Err(error) if Instant::now() >= deadline => {
                    return Err(error.context(format!("timeout after {timeout:?}")));
                }
                Err(_) => sleep(poll_interval).await,
            }
        }
    }

    /// Returns the status of each of `nodes`, in order. Fails if one does not answer.
    pub async fn read_statuses(&self, nodes: &[usize]) -> Result<Vec<(usize, StatusResponse)>> {
        let results = self.query_nodes(nodes, async |client| client.get_status().await).await;
        let convert_result = |(index, result)| match result {
            Ok(status) => Ok((index, status)),
            Err(error) => bail!("node {index} has no status: {error}"),
        };
        results.into_iter().map(convert_result).collect()
    }

    /// Returns the highest final height among the serving nodes, all of which must answer.
    pub async fn read_height(&self) -> Result<Height> {
        let statuses = self.read_statuses(&self.list_serving_nodes()).await?;
        Ok(statuses.iter().map(|(_, status)| status.executed_tip.height).max().unwrap_or_default())
    }

    /// Runs `query` concurrently against each of `nodes`, and returns the results in order.
    pub async fn query_nodes<T>(
        &self,
        nodes: &[usize],
        query: impl AsyncFn(&NodeClient) -> T,
    ) -> Vec<(usize, T)> {
        stream::iter(nodes)
            .map(async |&index| (index, query(&self.clients[index]).await))
            .buffered(MAX_CONCURRENT_REQUEST_COUNT)
            .collect()
            .await
    }

    pub fn get_log_length(&self, index: usize) -> u64 {
        fs::metadata(self.devnet.get_log_path(index)).map_or(0, |metadata| metadata.len())
    }

    /// Returns the length of the log of node `index` at its last start.
    pub fn get_start_offset(&self, index: usize) -> u64 {
        self.start_offsets[index]
    }

    pub fn read_log(&self, index: usize, offset: u64) -> Result<Vec<LogEvent>> {
        read_events(&self.devnet.get_log_path(index), offset)
    }

    pub fn read_events(&self, index: usize, offset: u64) -> Result<Vec<Event>> {
        Event::select_events(&self.read_log(index, offset)?)
    }

    /// Returns the highest resident memory, in bytes, that a correct node has had. It is `None`
    /// without `/proc`.
    pub fn sample_peak_memory(&mut self) -> Option<u64> {
        let read_peak = |index: usize| {
            let status = Status::from_file(format!("/proc/{}/status", self.get_node(index).pid));
            Some(status.ok()?.vmhwm? * 1024)
        };
        let peak = self.list_serving_nodes().into_iter().filter_map(read_peak).max();
        self.peak_memory_bytes = self.peak_memory_bytes.max(peak);
        self.peak_memory_bytes
    }

    /// Waits until no node of `nodes` answers, since the delivery of a signal is asynchronous.
    async fn wait_until_unresponsive(&mut self, nodes: &[usize]) -> Result<()> {
        let is_answering = async |client: &NodeClient| {
            matches!(tokio::time::timeout(RESPONSE_TIMEOUT, client.get_status()).await, Ok(Ok(_)))
        };
        let check = async |cluster: &Self| {
            for (index, is_answering) in cluster.query_nodes(nodes, is_answering).await {
                ensure!(!is_answering, "node {index} still answers");
            }
            Ok(())
        };
        self.wait_until(10 * RESPONSE_TIMEOUT, check).await
    }
}
