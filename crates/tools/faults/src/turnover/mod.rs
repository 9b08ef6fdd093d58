//! The `turnover` schedule, which replaces every genesis validator and group through the CLI.
//!
//! With `N` genesis validators, nodes `N` to `2N - 1` join, and the two nodes after them are
//! observers that start once the genesis validators are gone.

mod checks;
mod operator;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_devnet::{ARCHIVE_NODE_COUNT, DevnetOptions};
use dervanta_plan::{Nodes, TurnoverStep};
use dervanta_types::{Amount, ValidatorStage, ValidatorView};
use futures::future::try_join_all;

use self::operator::Operator;
use super::cluster::Cluster;
use super::probe::Probe;
use super::runner::Runner;

/// One archive node, and one that needs a snapshot.
const OBSERVER_COUNT: usize = 2;
/// Largest network that gets the shorter round interval.
const MAX_SMALL_NODE_COUNT: u32 = 10;
/// One validator joins in each epoch, so epochs shrink until all joins fit in this many heights.
const JOIN_HEIGHT_COUNT: u64 = 150;

pub(super) fn count_spare_nodes(node_count: usize) -> usize {
    node_count + OBSERVER_COUNT
}

/// Fills the absent settings with values at which the schedule takes minutes.
pub(super) fn apply_turnover_defaults(options: &mut DevnetOptions, node_count: u32) {
    let chain = &mut options.chain;
    let round_interval_ms = if node_count <= MAX_SMALL_NODE_COUNT { 500 } else { 1000 };
    chain.round_interval.get_or_insert(Duration::from_millis(round_interval_ms));
    chain.epoch_length.get_or_insert((JOIN_HEIGHT_COUNT / u64::from(node_count)).clamp(2, 8));
    chain.group_count.get_or_insert(4);
    chain.dkg_phase_length.get_or_insert(6);
    chain.activation_delay.get_or_insert(2);
    chain.evidence_period.get_or_insert(50);
    chain.ejection_timeout.get_or_insert(40);
    options.snapshot_interval.get_or_insert(32);
    options.retained_blocks.get_or_insert(32);
}

impl Runner {
    pub(super) async fn execute_turnover_step(&mut self, step: TurnoverStep) -> Result<()> {
        match step {
            TurnoverStep::StartNewNodes => self.start_new_nodes().await,
            TurnoverStep::BondNewNodes => self.bond_new_nodes().await,
            TurnoverStep::ExitGenesisValidators => self.exit_genesis_validators().await,
            TurnoverStep::ExpectNewVotes => self.expect_new_votes().await,
            TurnoverStep::StopGenesisNodes => {
                self.cluster
                    .remove_nodes(&Nodes::from_iter(self.turnover.get_genesis_nodes()))
                    .await
            }
            TurnoverStep::WithdrawBonds => self.withdraw_bonds().await,
            TurnoverStep::StartObservers => self.start_observers().await,
            TurnoverStep::ExpectNoPenaltyOrPause => {
                self.expect_no_penalty().await?;
                self.expect_no_pause()
            }
        }
    }

    fn get_operator(&self, index: usize) -> Operator<'_> {
        Operator { cluster: &self.cluster, index, send_timeout: self.timing.step_timeout }
    }

    /// The owner of each genesis validator funds one new node, which has that validator as its
    /// seed. The first new nodes are therefore archive nodes with archive nodes as seeds.
    async fn start_new_nodes(&mut self) -> Result<()> {
        self.turnover.start_height = self.read_height().await?;
        let pairs = self.turnover.get_genesis_nodes().zip(self.turnover.get_new_nodes());
        let account_count = self.cluster.devnet.get_manifest().account_count;
        let create_node = async |(genesis_index, index)| {
            let (sponsor, operator) = (self.get_operator(genesis_index), self.get_operator(index));
            sponsor.import_wallet(account_count + genesis_index as u32).await?;
            let owner =
                operator.create_account(&sponsor, self.genesis.header.parameters.bond).await?;
            operator.initialize_node(Some(owner)).await
        };
        self.turnover.new_seeds = try_join_all(pairs.clone().map(create_node)).await?;
        for (genesis_index, index) in pairs {
            let seed = self.cluster.get_node(genesis_index).seed.clone();
            let mut arguments = vec!["--seed", &seed];
            arguments.extend((genesis_index < ARCHIVE_NODE_COUNT).then_some("--archive"));
            self.start_added_node(index, &arguments)?;
        }
        let nodes = Nodes::from_iter(self.turnover.get_new_nodes());
        let check = async |cluster: &Cluster| {
            for (index, status) in cluster.read_statuses(&nodes).await? {
                ensure!(status.synced, "node {index} is not synced at height {}", status.height);
            }
            Ok(())
        };
        self.cluster.wait_until(self.timing.get_ready_timeout(), check).await
    }

    fn start_added_node(&mut self, index: usize, arguments: &[&str]) -> Result<()> {
        let arguments = arguments.iter().map(ToString::to_string);
        self.cluster.devnet.edit_node_command(index, |command| command.extend(arguments));
        self.cluster.start_nodes(&[index])?;
        self.cluster.devnet.write_manifest()
    }

    /// The other half joins while the genesis validators exit.
    async fn bond_new_nodes(&mut self) -> Result<()> {
        let bond_node = async |index| self.get_operator(index).bond_validator().await;
        let validators = try_join_all(self.turnover.get_new_nodes().map(bond_node)).await?;
        self.turnover.new_validators = validators;
        let nodes = self.turnover.get_new_nodes();
        let first_half = nodes.start..nodes.start + nodes.len() / 2;
        self.wait_for_validators(first_half, |status, _| status.stage == ValidatorStage::Active)
            .await
    }

    async fn exit_genesis_validators(&mut self) -> Result<()> {
        let request_exit = async |index| self.get_operator(index).request_exit().await;
        try_join_all(self.turnover.get_genesis_nodes().map(request_exit)).await?;
        self.wait_for_validators(self.turnover.get_genesis_nodes(), |status, _| {
            status.stage == ValidatorStage::Exited && status.group_count == 0
        })
        .await?;
        self.expect_retired_genesis_groups().await
    }

    async fn withdraw_bonds(&mut self) -> Result<()> {
        self.wait_for_validators(self.turnover.get_genesis_nodes(), |status, height| {
            status.unlock_height.is_some_and(|unlock_height| unlock_height <= height)
        })
        .await?;
        let (_, views) = self.read_next_views::<ValidatorView>().await?;
        let parameters = &self.genesis.header.parameters;
        let withdraw_bond = async |(owner_index, index)| {
            let view = views.iter().find(|view| view.validator.to_index() == owner_index);
            let income =
                view.context("the validator is not registered")?.participation.unpaid_income;
            let expected =
                Amount((parameters.bond.0 + income.0).saturating_sub(parameters.transaction_fee.0));
            let owner = self.get_operator(owner_index);
            let amount = self.get_operator(index).withdraw_bond(&owner).await?;
            ensure!(
                amount == expected,
                "validator {owner_index} got {amount}; expected {expected}"
            );
            Ok(())
        };
        let pairs = self.turnover.get_genesis_nodes().zip(self.turnover.get_new_nodes());
        try_join_all(pairs.map(withdraw_bond)).await.map(drop)
    }

    /// Every address in the genesis state is dead by now, and the genesis keys are too old to
    /// verify a snapshot. The probe becomes a new client for the same reason.
    async fn start_observers(&mut self) -> Result<()> {
        let new_nodes = self.turnover.get_new_nodes();
        let (archive_index, pruned_index) = (new_nodes.end, new_nodes.end + 1);
        self.cluster.observers = vec![archive_index, pruned_index];
        for index in [archive_index, pruned_index] {
            self.get_operator(index).initialize_node(None).await?;
        }
        let source = self.get_operator(new_nodes.end - 1);
        source.renew_checkpoint().await?;
        let checkpoint_path = source.format_checkpoint_path()?;
        let seeds = self.turnover.new_seeds.clone();
        let arguments = ["--seed", &seeds[0], "--checkpoint-file", &checkpoint_path, "--archive"];
        self.start_added_node(archive_index, &arguments)?;
        let arguments = ["--seed", &seeds[seeds.len() - 1], "--checkpoint-file", &checkpoint_path];
        self.start_added_node(pruned_index, &arguments)?;
        self.expect_event(&[(pruned_index, 0)], "snapshot_installed").await?;
        self.expect_whole_chain(archive_index).await?;

        let checkpoint = self.get_operator(new_nodes.start).renew_checkpoint().await?;
        let manifest = self.cluster.devnet.get_manifest();
        self.probe = Probe::connect_with_checkpoint(manifest, Some(checkpoint)).await?;
        self.expect_progress(1).await
    }
}
