//! Carries out the steps of a schedule.

use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_chain::genesis::Genesis;
use dervanta_devnet::NodeManifest;
use dervanta_devnet::layout::BEHAVIOURS_FILE_NAME;
use dervanta_load::BenchControl;
use dervanta_storage::write_file_atomically;
use dervanta_types::Height;
use tokio::time::Instant;

use super::cluster::Cluster;
use super::node_log::{BEHAVIOURS_MESSAGE, PARTITION_MESSAGE};
use super::probe::Probe;
use super::report::Measurements;
use super::resubmission::FailedTransaction;
use super::step::{Nodes, ResumeLimit, Step};
use super::stores::Store;
use super::turnover::Turnover;

/// The limit on the resume time after a heal, for rounds of up to [`REFERENCE_ROUND_INTERVAL`].
const REPAIR_LIMIT: Duration = Duration::from_secs(30);
const REFERENCE_ROUND_INTERVAL: Duration = Duration::from_secs(5);

/// The hold times and limits of one chain.
#[derive(Debug, Clone, Copy)]
pub(super) struct Timing {
    /// Two rounds longer than the stall timeout, after which restarted nodes vote without a fence.
    pub pause_duration: Duration,
    /// Longest time between two blocks that does not count as a pause.
    pub max_block_gap: Duration,
    /// Limit on the wait for one block, or for any other single event.
    pub step_timeout: Duration,
    /// Maximum age of a synced node's newest block.
    pub max_tip_age: Duration,
}

impl Timing {
    pub fn new(genesis: &Genesis, timeout_factor: u32) -> Self {
        let parameters = &genesis.header.parameters;
        let round_interval = Duration::from_millis(parameters.round_interval_ms);
        let network_delay = Duration::from_millis(parameters.network_delay_ms);
        let scale = round_interval.div_duration_f64(REFERENCE_ROUND_INTERVAL).max(1.0);
        let pause_duration = 4 * round_interval + 10 * network_delay;
        Self {
            pause_duration,
            max_tip_age: Duration::from_millis(parameters.get_max_tip_age_ms()),
            max_block_gap: pause_duration * timeout_factor,
            step_timeout: REPAIR_LIMIT.mul_f64(scale) * timeout_factor,
        }
    }

    pub fn get_resume_limit(&self, limit: ResumeLimit) -> Duration {
        match limit {
            ResumeLimit::Repair => self.step_timeout,
            ResumeLimit::MassRestart => 2 * self.step_timeout,
        }
    }

    /// Returns the limit on catching up and voting, which is that for an empty disk.
    pub fn get_ready_timeout(&self) -> Duration {
        4 * self.step_timeout
    }
}

pub(super) struct Runner {
    pub cluster: Cluster,
    pub genesis: Genesis,
    pub probe: Probe,
    pub timing: Timing,
    pub measurements: Measurements,
    /// Nodes that `dervanta recover` has allowed to contradict their votes.
    pub recovered_nodes: Nodes,
    /// Nodes whose safety log was deleted or rolled back.
    pub lost_log_nodes: Nodes,
    /// Highest final height that a step has read.
    pub known_height: Height,
    /// Highest height that may become final during the current pause.
    pub paused_height: Option<Height>,
    /// Start of the last step that restored nodes or links.
    pub repair_time: Instant,
    pub failed_transaction: Option<FailedTransaction>,
    pub bench_control: BenchControl,
    pub turnover: Turnover,
}

impl Runner {
    pub async fn execute_step(&mut self, step: &Step) -> Result<()> {
        if matches!(step, Step::Start(_) | Step::Continue(_) | Step::Heal) {
            self.repair_time = Instant::now();
        }
        if let Step::Restore(nodes, Store::SafetyLog) | Step::Delete(nodes, Store::SafetyLog) = step
        {
            self.lost_log_nodes.extend(nodes);
        }
        match step {
            Step::Kill(nodes) => self.cluster.kill_nodes(nodes).await,
            Step::Start(nodes) => self.cluster.start_nodes(nodes),
            Step::Pause(nodes) => self.cluster.pause_nodes(nodes).await,
            Step::Continue(nodes) => self.cluster.continue_nodes(nodes),
            Step::Partition(left, right) => self.partition_nodes(left, right).await,
            Step::Heal => self.cluster.devnet.set_partition(&[]),
            Step::Save(nodes, store) => self.change_stores(nodes, *store, Store::save_copy),
            Step::Restore(nodes, store) => self.change_stores(nodes, *store, Store::restore_copy),
            Step::Delete(nodes, store) => self.change_stores(nodes, *store, Store::delete_files),
            Step::Recover(index) => self.recover_node(*index),
            Step::Lie(behaviours) => self.set_behaviours(behaviours).await,
            Step::StarveGroup => self.starve_group().await,
            Step::FailTransaction => self.fail_transaction().await,
            Step::Resubmit => self.resubmit_transaction().await,
            Step::RestartProducer(lost_stores) => self.restart_producer(lost_stores).await,
            Step::BuyAfterClose => self.buy_after_close().await,
            Step::Turnover(step) => self.execute_turnover_step(*step).await,
            Step::ExpectProgress(block_count) => self.expect_progress(*block_count).await,
            Step::ExpectPruning => self.expect_pruning().await,
            Step::ExpectPause => self.expect_pause().await,
            Step::ExpectResume(limit) => self.expect_resume(*limit).await,
            Step::ExpectReady => self.expect_ready().await,
            Step::ExpectLag(nodes) => self.expect_lag(nodes).await,
            Step::ExpectLog(nodes, message) => {
                let offsets = self.list_offsets(nodes, Cluster::get_start_offset);
                self.expect_message(&offsets, message).await
            }
            Step::ExpectLies(behaviours) => self.expect_lies(behaviours).await,
            Step::ExpectTerm(nodes) => self.wait_for_term(nodes).await.map(drop),
            Step::ExpectSlashing => self.expect_slashing().await,
            Step::ExpectRollback(nodes) => self.expect_rollback(nodes).await,
            Step::ExpectNoVotes(nodes) => self.expect_no_votes(nodes),
            Step::ExpectSplitNotarization(left, right) => {
                self.expect_split_notarization(left, right).await
            }
        }
    }

    /// Pairs each of `nodes` with an offset in its log.
    fn list_offsets(
        &self,
        nodes: &[usize],
        get_offset: fn(&Cluster, usize) -> u64,
    ) -> Vec<(usize, u64)> {
        nodes.iter().map(|&index| (index, get_offset(&self.cluster, index))).collect()
    }

    async fn partition_nodes(&mut self, left: &[usize], right: &[usize]) -> Result<()> {
        let mut nodes = self.cluster.list_serving_nodes();
        nodes.retain(|index| left.contains(index) || right.contains(index));
        let offsets = self.list_offsets(&nodes, Cluster::get_log_length);
        self.cluster.devnet.set_partition(&[left, right])?;
        self.expect_message(&offsets, PARTITION_MESSAGE).await
    }

    async fn set_behaviours(&mut self, behaviours: &str) -> Result<()> {
        let offsets = self.list_offsets(&self.cluster.liars, Cluster::get_log_length);
        for &index in &self.cluster.liars {
            let path = self.cluster.get_node(index).key_directory.join(BEHAVIOURS_FILE_NAME);
            write_file_atomically(path, behaviours.as_bytes(), 0o600)?;
        }
        self.expect_message(&offsets, BEHAVIOURS_MESSAGE).await
    }

    fn change_stores(
        &self,
        nodes: &[usize],
        store: Store,
        change: fn(Store, &NodeManifest) -> Result<()>,
    ) -> Result<()> {
        nodes.iter().try_for_each(|&index| change(store, self.cluster.get_node(index)))
    }

    fn recover_node(&mut self, index: usize) -> Result<()> {
        let node = self.cluster.get_node(index);
        let output = Command::new(&node.command[0])
            .args(["recover", "--json", "--accept-double-vote-risk", "--key-directory"])
            .arg(&node.key_directory)
            .output()
            .context("cannot run the recover command")?;
        let error_text = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "recover exited with {}: {error_text}", output.status);
        let result: serde_json::Value = serde_json::from_slice(&output.stdout)?;
        ensure!(result["was_incomplete"] == true, "recover found a complete log: {result}");
        self.recovered_nodes.push(index);
        Ok(())
    }
}
