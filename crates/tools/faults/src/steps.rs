//! Carries out the steps of a schedule.

use anyhow::{Result, ensure};
use dervanta_plan::{Nodes, Selector, Step, Store};
use tokio::time::Instant;

use super::cluster::Cluster;
use super::runner::Runner;
use super::schedules::PRODUCER_BEHAVIOURS;

impl Runner {
    pub async fn execute_step(&mut self, step: &Step) -> Result<()> {
        match step {
            Step::PauseGroupBelowThreshold => self.pause_group_below_threshold().await,
            Step::FailTransaction => self.fail_transaction().await,
            Step::Resubmit => self.resubmit_transaction().await,
            Step::RestartProducer(lost_stores) => self.restart_producer(lost_stores).await,
            Step::BuyAfterClose => self.buy_after_close().await,
            Step::Turnover(step) => self.execute_turnover_step(*step).await,
            Step::ExpectProgress(block_count) => self.expect_progress((*block_count).into()).await,
            Step::ExpectPruning => self.expect_pruning().await,
            Step::ExpectWholeHistory(nodes) => {
                self.expect_whole_history(&self.select_nodes(nodes)).await
            }
            Step::ExpectPause => self.expect_pause().await,
            Step::ExpectResume(limit) => self.expect_resume(*limit).await,
            Step::ExpectReady => self.expect_ready().await,
            Step::ExpectLag(nodes) => self.expect_lag(&self.select_nodes(nodes)).await,
            Step::ExpectLog { nodes, event } => {
                let offsets =
                    self.list_offsets(self.select_nodes(nodes), Cluster::get_start_offset);
                self.expect_event(&offsets, event).await
            }
            Step::HideFarthestValidator => self.hide_farthest_validator().await,
            Step::WithdrawIncome => self.withdraw_income().await,
            Step::ExpectPay => self.expect_pay().await,
            Step::ExpectLies => self.expect_lies().await,
            Step::ExpectVictims => {
                let check = async |cluster: &Cluster| {
                    ensure!(!cluster.past_victims.is_empty(), "no node was paused for its role");
                    Ok(())
                };
                self.cluster.wait_until(self.timing.step_timeout, check).await
            }
            Step::ExpectSlashing => self.expect_slashing().await,
            Step::ExpectRollback(nodes) => self.expect_rollback(&self.select_nodes(nodes)).await,
            Step::ExpectNoVotes(nodes) => self.expect_no_votes(&self.select_nodes(nodes)),
            Step::ExpectSplitNotarization => {
                let (left, right) = self.cluster.list_serving_sides();
                self.expect_split_notarization(&left, &right).await
            }
            fault => self.execute_fault(fault).await,
        }
    }

    /// Executes the fault, and waits until the nodes' logs show that it has happened.
    async fn execute_fault(&mut self, step: &Step) -> Result<()> {
        if let Step::Lie { behaviours, .. } = step
            && behaviours.split(',').any(|name| PRODUCER_BEHAVIOURS.contains(&name))
        {
            self.wait_for_term(&self.cluster.liars.clone()).await?;
        }
        let node_count = self.cluster.executor.sets.count_nodes();
        let mut offsets = self.list_offsets((0..node_count).collect(), Cluster::get_log_length);
        let start_time = Instant::now();
        self.cluster.execute_fault(step).await?;
        let conditions = self.cluster.executor.get_conditions();
        self.lost_log_nodes.extend(&conditions.emptied);
        match step {
            Step::Start(_) | Step::Restart { .. } | Step::Continue(_) | Step::Heal => {
                self.repair_time = start_time
            }
            Step::Restore { nodes, store: Store::SafetyLog }
            | Step::Delete { nodes, store: Store::SafetyLog } => {
                self.lost_log_nodes.extend(self.select_nodes(nodes));
            }
            Step::Recover(nodes) => self.recovered_nodes.extend(self.select_nodes(nodes)),
            Step::Partition(_) | Step::Separate(_) => {
                let (left, right) = self.cluster.list_serving_sides();
                offsets.retain(|(index, _)| left.contains(index) || right.contains(index));
                self.expect_event(&offsets, "partition_changed").await?;
            }
            Step::Lie { .. } => {
                offsets.retain(|(index, _)| conditions.lying.contains(index));
                self.expect_event(&offsets, "behaviours_changed").await?;
            }
            _ => {}
        }
        Ok(())
    }

    fn select_nodes(&self, selector: &Selector) -> Nodes {
        self.cluster.executor.sets.select_nodes(selector)
    }

    /// Pairs each of `nodes` with an offset in its log.
    fn list_offsets(
        &self,
        nodes: Nodes,
        get_offset: fn(&Cluster, usize) -> u64,
    ) -> Vec<(usize, u64)> {
        nodes.into_iter().map(|index| (index, get_offset(&self.cluster, index))).collect()
    }
}
