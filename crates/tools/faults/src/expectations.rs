//! What a schedule can expect of the chain and of the nodes' logs.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use dervanta_devnet::ARCHIVE_NODE_COUNT;
use dervanta_plan::ResumeLimit;
use dervanta_types::{Height, Operation, Outcome, Transaction};
use rand::seq::IndexedRandom;
use tokio::time::{Duration, sleep};

use super::cluster::Cluster;
use super::node_log::{Event, Round};
use super::runner::Runner;

/// More than a node with the default options retains.
const MAX_PRUNING_BLOCK_COUNT: u64 = 300;

impl Runner {
    /// Returns the highest final height, once every serving node answers.
    pub async fn read_height(&mut self) -> Result<Height> {
        let height =
            self.cluster.wait_until(self.timing.step_timeout, Cluster::read_height).await?;
        self.known_height = self.known_height.max(height);
        Ok(height)
    }

    /// Sends `transaction` through a random serving node, and returns its verified receipt.
    pub async fn send_transaction(
        &mut self,
        transaction: &Transaction,
        timeout: Duration,
    ) -> Result<(Height, Outcome)> {
        let nodes = self.cluster.list_serving_nodes();
        let &first_index = nodes.choose(&mut rand::rng()).context("no node is serving")?;
        self.cluster
            .run_with_victims(self.probe.send_transaction(transaction, first_index, timeout))
            .await?
    }

    pub async fn execute_operation(&mut self, operation: Operation) -> Result<Outcome> {
        let transaction =
            self.probe.sign_operation(&self.probe.signer, self.known_height, operation);
        Ok(self.send_transaction(&transaction, self.timing.step_timeout).await?.1)
    }

    pub async fn expect_progress(&mut self, block_count: u64) -> Result<()> {
        let start_height = self.read_height().await?;
        // The transaction must outlast a run of Byzantine proposers, as a block need not.
        let timeout = 2 * self.timing.step_timeout;
        self.send_transaction(&self.probe.create_transfer(start_height), timeout).await?;
        for expected_height in (1..=block_count).map(|count| Height(start_height.0 + count)) {
            let check = async |cluster: &Cluster| {
                let height = cluster.read_height().await?;
                ensure!(height >= expected_height, "block {expected_height} is not final");
                Ok(height)
            };
            self.known_height = self.cluster.wait_until(self.timing.step_timeout, check).await?;
        }
        Ok(())
    }

    pub async fn expect_pruning(&mut self) -> Result<()> {
        let height = self.read_height().await?.get_next();
        let mut nodes = self.cluster.list_serving_nodes();
        nodes.retain(|&index| index >= ARCHIVE_NODE_COUNT);
        while self.known_height.0 < height.0 + MAX_PRUNING_BLOCK_COUNT {
            self.expect_progress(1).await?;
            let statuses = self.cluster.read_statuses(&nodes).await.unwrap_or_default();
            if statuses.iter().map(|(_, status)| status.oldest_height).min() > Some(height) {
                return Ok(());
            }
        }
        bail!("block {height} is still retained after {MAX_PRUNING_BLOCK_COUNT} more blocks")
    }

    pub async fn expect_pause(&mut self) -> Result<()> {
        // The votes for one more block may have left the faulty nodes before the fault.
        let next_height = self.read_height().await?.get_next();
        let max_height = *self.paused_height.get_or_insert(next_height);
        sleep(self.timing.pause_duration).await;
        let height = self.read_height().await?;
        ensure!(height <= max_height, "block {height} is final; expected at most {max_height}");
        Ok(())
    }

    pub async fn expect_resume(&mut self, limit: ResumeLimit) -> Result<()> {
        let limit = self.timing.get_resume_limit(limit);
        let timeout = limit.saturating_sub(self.repair_time.elapsed());
        self.send_transaction(&self.probe.create_transfer(self.known_height), timeout).await?;
        self.measurements.resume_ms.push(self.repair_time.elapsed().as_millis() as u64);
        self.paused_height = None;
        Ok(())
    }

    pub async fn expect_ready(&mut self) -> Result<()> {
        // A node that has just been continued or reconnected may still count an old block as recent.
        let min_height = self.known_height;
        let check = async |cluster: &Cluster| {
            for (index, status) in cluster.read_statuses(&cluster.list_serving_nodes()).await? {
                let (height, synced, voting) = (status.height, status.synced, status.voting);
                let is_validator = !cluster.observers.contains(&index);
                ensure!(
                    synced && voting == is_validator && height >= min_height,
                    "node {index} has height {height}, synced {synced} and voting {voting}"
                );
            }
            Ok(())
        };
        self.cluster.wait_until(self.timing.get_ready_timeout(), check).await
    }

    pub async fn expect_lag(&mut self, nodes: &[usize]) -> Result<()> {
        let chain_height = self.read_height().await?;
        let check = async |cluster: &Cluster| {
            for (index, status) in cluster.read_statuses(nodes).await? {
                let (height, synced) = (status.executed_tip.height, status.synced);
                ensure!(
                    height.get_next() < chain_height && !synced,
                    "node {index} has height {height} and synced {synced} at height {chain_height}"
                );
            }
            Ok(())
        };
        self.cluster.wait_until(self.timing.max_tip_age, check).await
    }

    /// Waits until the log of each node has the event `name` after the node's offset.
    pub async fn expect_event(&mut self, offsets: &[(usize, u64)], name: &str) -> Result<()> {
        let check = async |cluster: &Cluster| {
            for &(index, offset) in offsets {
                let is_logged =
                    cluster.read_log(index, offset)?.iter().any(|event| event.name == name);
                ensure!(is_logged, "node {index} has not logged {name}");
            }
            Ok(())
        };
        self.cluster.wait_until(self.timing.get_ready_timeout(), check).await
    }

    pub async fn expect_lies(&mut self) -> Result<()> {
        let check = async |cluster: &Cluster| {
            let logs = cluster.liars.iter().map(|&index| cluster.read_events(index, 0));
            let logs = logs.collect::<Result<Vec<_>>>()?;
            let mut evidence = Vec::new();
            for behaviour in cluster.executor.get_conditions().behaviours.split(',') {
                let name = behaviour.split_once('=').map_or(behaviour, |(name, _)| name);
                let event = Event::Lied(name.to_owned());
                let actor_count = logs.iter().filter(|log| log.contains(&event)).count();
                ensure!(actor_count > 0, "no Byzantine node has acted on {behaviour}");
                evidence
                    .push(format!("{actor_count} of {} liars acted on {behaviour}", logs.len()));
            }
            Ok(evidence)
        };
        let evidence = self.cluster.wait_until(self.timing.get_ready_timeout(), check).await?;
        self.measurements.evidence.extend(evidence);
        Ok(())
    }

    pub async fn expect_slashing(&mut self) -> Result<()> {
        let check = async |cluster: &Cluster| {
            let &index = cluster.list_serving_nodes().first().context("no node is serving")?;
            let events = cluster.read_events(index, 0)?;
            let is_slashed = |&liar: &usize| events.contains(&Event::Slashed(liar));
            ensure!(cluster.liars.iter().any(is_slashed), "no Byzantine node is slashed");
            Ok(())
        };
        self.cluster.wait_until(self.timing.get_ready_timeout(), check).await
    }

    pub async fn expect_rollback(&mut self, nodes: &[usize]) -> Result<()> {
        let check = async |cluster: &Cluster| {
            for &index in nodes {
                let (mut executed_height, mut is_rolled_back) = (0, false);
                for event in cluster.read_events(index, 0)? {
                    match event {
                        Event::Executed((height, _)) => executed_height = height,
                        Event::Started(height) => is_rolled_back = height <= executed_height,
                        _ => {}
                    }
                }
                ensure!(is_rolled_back, "node {index} has not started below an executed height");
            }
            Ok(())
        };
        self.cluster.wait_until(self.timing.step_timeout, check).await
    }

    pub fn expect_no_votes(&self, nodes: &[usize]) -> Result<()> {
        for &index in nodes {
            for event in self.cluster.read_events(index, self.cluster.get_start_offset(index))? {
                if let Event::Voted((height, view), kind) = event {
                    bail!("node {index} voted {kind} at height {height} in view {view}");
                }
            }
        }
        Ok(())
    }

    /// A correct node prepares only a block whose notarization it has verified.
    pub async fn expect_split_notarization(
        &mut self,
        left: &[usize],
        right: &[usize],
    ) -> Result<()> {
        let check = async |cluster: &Cluster| {
            let right_prepares = list_prepares(cluster, right)?;
            for (round, vote) in list_prepares(cluster, left)? {
                if let Some((_, other_vote)) =
                    right_prepares.iter().find(|other| other.0 == round && other.1 != vote)
                {
                    let (height, view) = round;
                    return Ok(format!("height {height}, view {view}: {vote} and {other_vote}"));
                }
            }
            bail!("the sides have not prepared different blocks in any view")
        };
        let split = self.cluster.wait_until(self.timing.get_ready_timeout(), check).await?;
        self.measurements.evidence.push(format!("both sides notarized at {split}"));
        // Leaves time for a fork to become final, which the history checker would find.
        sleep(self.timing.pause_duration).await;
        self.read_height().await.map(drop)
    }
}

fn list_prepares(cluster: &Cluster, nodes: &[usize]) -> Result<BTreeSet<(Round, String)>> {
    let mut prepares = BTreeSet::new();
    for &index in nodes {
        prepares.extend(cluster.read_events(index, 0)?.into_iter().filter_map(|event| {
            let Event::Voted(round, kind) = event else { return None };
            kind.starts_with("Prepare").then_some((round, kind))
        }));
    }
    Ok(prepares)
}
