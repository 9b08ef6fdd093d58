//! What the `turnover` schedule expects of the validators, the groups and the chain.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_devnet::views::fetch_views;
use dervanta_history::History;
use dervanta_types::api::ReadOptions;
use dervanta_types::*;

use crate::cluster::Cluster;
use crate::node_log::Event;
use crate::runner::Runner;

/// A wait fails if no further validator satisfies its condition within the evidence period plus
/// this many epochs and DKGs.
const MAX_IDLE_CYCLE_COUNT: u64 = 5;

impl Runner {
    /// Waits until each validator in `ids` satisfies `condition`, which also takes the height.
    pub(super) async fn wait_for_validators(
        &mut self,
        ids: Range<usize>,
        condition: impl Fn(&ValidatorStatus, Height) -> bool,
    ) -> Result<()> {
        let parameters = &self.genesis.header.parameters;
        let cycle_length =
            parameters.epoch_length + 2 * parameters.dkg_phase_length + parameters.activation_delay;
        let max_idle_count = parameters.evidence_period + MAX_IDLE_CYCLE_COUNT * cycle_length;
        let (mut pending_count, mut progress_height) = (usize::MAX, Height(0));
        loop {
            let (height, mut views) = self.read_next_views::<ValidatorView>().await?;
            views.retain(|view| ids.contains(&view.validator.to_index()));
            ensure!(views.len() == ids.len(), "not all of validators {ids:?} are registered");
            views.retain(|view| !condition(&view.status, height));
            let Some(ValidatorView { validator, status, .. }) = views.first() else {
                return Ok(());
            };
            if views.len() < pending_count {
                (pending_count, progress_height) = (views.len(), height);
            }
            ensure!(
                height.0 <= progress_height.0 + max_idle_count,
                "{pending_count} validators are unchanged from height {progress_height} to \
                 {height}; validator {validator} has {status:?}"
            );
        }
    }

    /// Waits for the next block, and returns its height and every view.
    pub(super) async fn read_next_views<V: MembershipView>(&mut self) -> Result<(Height, Vec<V>)> {
        let min_height = self.read_height().await?.get_next();
        let index = self.turnover.get_new_nodes().start;
        let check = async |cluster: &Cluster| {
            let (height, views) =
                fetch_views(cluster.get_client(index), 0, ReadOptions::default()).await?;
            ensure!(height >= min_height, "block {min_height} is not final on node {index}");
            Ok((height, views))
        };
        self.cluster.wait_until(self.timing.step_timeout, check).await
    }

    pub(super) async fn expect_retired_genesis_groups(&mut self) -> Result<()> {
        let genesis_count = self.genesis.header.group_keys.len();
        let (height, mut views) = self.read_next_views::<GroupView>().await?;
        views.retain(|view| view.stage != GroupStage::Retired);
        let first_id = views.first().context("no group is active")?.group_id;
        ensure!(first_id.to_index() >= genesis_count, "genesis group {first_id} has not retired");
        self.measurements.evidence.push(format!(
            "every genesis validator had left, and every group below {first_id}, at height {height}"
        ));
        Ok(())
    }

    pub(super) async fn expect_new_votes(&mut self) -> Result<()> {
        let is_active = |status: &ValidatorStatus, _| status.stage == ValidatorStage::Active;
        self.wait_for_validators(self.turnover.get_new_nodes(), is_active).await?;
        let (history, validators) = (self.get_history()?, &self.turnover.new_validators);
        let check = async |_: &Cluster| {
            for &id in validators {
                ensure!(history.has_signed_certificate(id), "validator {id} is in no certificate");
            }
            Ok(())
        };
        self.cluster.wait_until(self.timing.get_ready_timeout(), check).await
    }

    /// Waits until node `index` has executed every block from 1 to the known height.
    pub(super) async fn expect_whole_chain(&mut self, index: usize) -> Result<()> {
        let height = self.known_height;
        let check = async |cluster: &Cluster| {
            let executed_heights = cluster.read_events(index, 0)?.into_iter().filter_map(|event| {
                let Event::Executed((height, _)) = event else { return None };
                Some(height)
            });
            let count = executed_heights.zip(1..).take_while(|(left, right)| left == right).count();
            ensure!(
                count >= height.to_index(),
                "node {index} has executed {count} of {height} blocks"
            );
            Ok(())
        };
        self.cluster.wait_until(self.timing.get_ready_timeout(), check).await?;
        let evidence = format!("a new archive node executed blocks 1 to {height}");
        self.measurements.evidence.push(evidence);
        Ok(())
    }

    /// Checks in the certified state that exactly the new validators' bonds are left.
    pub(super) async fn expect_no_penalty(&self) -> Result<()> {
        let bonds = self.probe.client.get_state().await?.value.get_ledger().bonds;
        let bond_count = self.turnover.new_validators.len() as u64;
        let bonded = Amount(self.genesis.header.parameters.bond.0 * bond_count);
        let expected = BondTotals { bonded, forfeited: Amount(0) };
        ensure!(bonds == expected, "the state has {bonds:?}; expected {expected:?}");
        Ok(())
    }

    pub(super) fn expect_no_pause(&mut self) -> Result<()> {
        let blocks = self.get_history()?.get_blocks_after(self.turnover.start_height);
        let gaps = (blocks.windows(2))
            .map(|pair| (pair[1].timestamp_ms.abs_diff(pair[0].timestamp_ms), pair[1].height));
        let (gap_ms, height) = gaps.max().context("the replay has no blocks")?;
        let (gap, limit) = (Duration::from_millis(gap_ms), self.timing.max_block_gap);
        let evidence =
            format!("the longest gap is {gap:?}, before block {height}; the limit is {limit:?}");
        ensure!(gap <= limit, evidence);
        self.measurements.evidence.push(evidence);
        Ok(())
    }

    fn get_history(&self) -> Result<Arc<History>> {
        self.bench_control.history.get().cloned().context("the load has not started")
    }
}
