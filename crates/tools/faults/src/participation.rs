//! Steps that concern who is paid, and who gets roles.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_network::{LinkConditions, PeerId};
use dervanta_plan::Step;
use dervanta_types::*;

use super::cluster::Cluster;
use super::node_log::Event;
use super::runner::Runner;

/// The participation of the chain and of each node, within one epoch.
struct Reading {
    height: Height,
    chain: ChainParticipation,
    validators: Vec<ValidatorParticipation>,
}

impl Runner {
    pub async fn hide_farthest_validator(&mut self) -> Result<()> {
        ensure!(!self.cluster.liars.is_empty(), "no `lie` step of the plan selects the liars");
        let node_count = self.cluster.executor.sets.count_nodes() as u32;
        let sum_delays = |&index: &usize| -> Duration {
            let source = PeerId(index as u32);
            let get_delay = |peer| LinkConditions::compute_one_way_delay(source, PeerId(peer), 0.0);
            (0..node_count).map(get_delay).sum()
        };
        let correct_nodes = self.cluster.list_correct_nodes().into_iter();
        let index = correct_nodes.max_by_key(sum_delays).context("no node is correct")?;
        self.measurements.evidence.push(format!("the liars hide the votes of node {index}"));
        let behaviours = format!("hide-votes={index}");
        self.cluster.execute_fault(&Step::Lie { fraction: None, behaviours }).await
    }

    /// Checks the first epoch in which every sample, and the live set, are of future heights.
    pub async fn expect_pay(&mut self) -> Result<()> {
        let parameters = self.genesis.header.parameters.clone();
        let earliest_height = self.read_height().await?.0 + 4 * parameters.get_sample_interval();
        let first_height = earliest_height.next_multiple_of(parameters.epoch_length);
        let &reader = self.cluster.list_serving_nodes().first().context("no node is serving")?;
        let start = self.read_participation(reader, Height(first_height)).await?;
        let end_height = Height(first_height + parameters.epoch_length);
        let end = self.read_participation(reader, end_height).await?;

        let behaviours = self.cluster.executor.get_conditions().behaviours.clone();
        let mut free_riders = self.cluster.liars.clone();
        free_riders.retain(|_| behaviours.split(',').any(|name| name == "free-ride"));
        let full_pay = end.chain.income.full_pay.0 - start.chain.income.full_pay.0;
        ensure!(full_pay > 0, "heights {} to {} have paid nothing", start.height, end.height);
        let mut payments = Vec::new();
        for (index, (before, after)) in start.validators.iter().zip(&end.validators).enumerate() {
            let pay = after.total_income.0 - before.total_income.0;
            let is_voter = !free_riders.contains(&index);
            ensure!(
                after.live == is_voter && if is_voter { pay >= full_pay } else { pay == 0 },
                "node {index} has earned {pay} with a full pay of {full_pay} and the free riders \
                 {free_riders:?}: {after:?}"
            );
            payments.push(pay);
        }
        let margin = end.chain.sample.context("the chain has no sample")?.margin as usize;
        let expected_margin = payments.len() - free_riders.len() - compute_quorum(payments.len());
        ensure!(margin == expected_margin, "the margin is {margin}; expected {expected_margin}");
        self.expect_no_roles(reader, &free_riders, start.height, end.height).await?;
        self.measurements.evidence.push(format!(
            "heights {} to {} paid {payments:?} with a full pay of {full_pay}; the margin is \
             {margin}, and the free riders {free_riders:?} had no role",
            start.height, end.height
        ));
        Ok(())
    }

    /// The replay of the load checks the owner's balance.
    pub async fn withdraw_income(&mut self) -> Result<()> {
        let &index = self.cluster.list_serving_nodes().first().context("no node is serving")?;
        let (validator, client) =
            (ValidatorId(index as u32), self.cluster.get_client(index).clone());
        let read_view = async |height| {
            let options = api::ReadOptions { min_height: height, ..Default::default() };
            let mut page =
                client.get_view_page::<ValidatorView>(validator.0.into(), 1, options).await?;
            page.entries.pop().context("the validator is not registered")
        };
        let before = read_view(self.known_height).await?;
        let signer = self.cluster.devnet.get_manifest().create_signer(before.owner);
        let operation = Operation::WithdrawIncome { validator };
        let transaction = self.probe.sign_operation(&signer, self.known_height, operation);
        let (height, outcome) =
            self.send_transaction(&transaction, self.timing.step_timeout).await?;
        let after = read_view(height).await?.participation;
        let withdrawn_coins = after.total_income.0 - after.unpaid_income.0;
        ensure!(
            withdrawn_coins >= before.participation.total_income.0.max(1),
            "the withdrawal has outcome {outcome:?}, and leaves {after:?}"
        );
        self.measurements.evidence.push(format!("node {index}'s owner withdrew {withdrawn_coins}"));
        Ok(())
    }

    /// Waits for `height`, and reads the participation from node `reader`.
    async fn read_participation(&mut self, reader: usize, height: Height) -> Result<Reading> {
        let block_count = height.0.saturating_sub(self.read_height().await?.0);
        self.expect_progress(block_count).await?;
        let read = async |cluster: &Cluster| {
            let client = cluster.get_client(reader);
            let status = client.get_status().await?;
            ensure!(status.height >= height, "node {reader} is below height {height}");
            let mut validators = Vec::new();
            for id in 0..status.validator_count {
                let views = client
                    .get_view_page::<ValidatorView>(id.into(), 1, Default::default())
                    .await?
                    .entries;
                validators.extend(views.into_iter().map(|view| view.participation));
            }
            let (chain, later) = (status.chain_participation, client.get_status().await?);
            let later_pay = later.chain_participation.income.full_pay;
            ensure!(later_pay == chain.income.full_pay, "an epoch has ended during the reads");
            Ok(Reading { height: status.height, chain, validators })
        };
        self.cluster.wait_until(self.timing.step_timeout, read).await
    }

    /// Checks that none of `nodes` has proposed a block or started a term between two heights.
    async fn expect_no_roles(
        &self,
        reader: usize,
        nodes: &[usize],
        first_height: Height,
        last_height: Height,
    ) -> Result<()> {
        let events = self.cluster.read_events(reader, 0)?;
        for height in (first_height.0..=last_height.0).map(Height) {
            let block = self.cluster.get_client(reader).get_block(height).await?;
            let header = block.header.context("the height is 0")?;
            let proposer = header.proposer.to_index();
            ensure!(!nodes.contains(&proposer), "node {proposer} has proposed block {height}");
            let terms = header.lanes.iter().map(|segment| segment.term);
            for term in terms.filter(|term| term.start_height >= first_height) {
                let has_term = |event: &Event| {
                    matches!(event, Event::TermStarted(start)
                        if nodes.contains(&start.producer) && start.term == term.to_string())
                };
                ensure!(!events.iter().any(has_term), "one of nodes {nodes:?} has term {term}");
            }
        }
        Ok(())
    }
}
