//! Purchases that only Byzantine nodes admit, because the draw's close time has passed.

use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use dervanta_client::{NodeError, Verified};
use dervanta_types::api::{ErrorCode, SubmitRequest};
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::*;
use tokio::time::sleep;

use super::cluster::Cluster;
use super::runner::Runner;

/// The load also buys tickets of the draw, and must not sell it out.
const TICKET_CAP: u32 = 100_000;

#[derive(Clone, Copy)]
struct BlockTime {
    timestamp_ms: u64,
    is_congested: bool,
}

impl Runner {
    pub async fn buy_after_close(&mut self) -> Result<()> {
        let start_height = self.known_height;
        let (draw, sale_end_ms) = self.create_draw().await?;
        let purchase = Operation::BuyTickets { draw, ticket_count: 1 };
        let outcome = self.execute_operation(purchase.clone()).await?;
        ensure!(matches!(outcome, Outcome::Applied(_)), "a purchase in time has {outcome:?}");

        sleep(Duration::from_millis(sale_end_ms.saturating_sub(get_unix_time_ms()))).await;
        let unclosed_id = self.submit_late_purchase(&purchase).await?;
        let timeout = self.timing.get_ready_timeout();
        let record = self.probe.client.wait_for_settlement(draw, timeout).await?.value;
        let settlement_time_ms = get_unix_time_ms();
        let DrawStatus::Settled { closing_height, .. } = record.status else {
            bail!("draw {draw} has status {:?}", record.status)
        };
        let parent_height = closing_height.get_previous().context("the closing height is 0")?;
        let blocks = self.fetch_block_times(start_height, parent_height).await?;
        let parameters = &self.genesis.header.parameters;
        ensure!(
            compute_closing_time_ms(parameters, &blocks) < sale_end_ms,
            "block {parent_height} left draw {draw} open"
        );
        let deadline_ms = compute_closing_deadline_ms(parameters, &blocks, sale_end_ms);
        let parent_time_ms = blocks.last().context("the draw closed in block 1")?.timestamp_ms;
        ensure!(
            parent_time_ms < deadline_ms,
            "block {parent_height} left draw {draw} open at {parent_time_ms}; expected its close \
             at {deadline_ms}"
        );
        let max_time_ms = deadline_ms + 2 * self.timing.max_block_gap.as_millis() as u64;
        ensure!(
            settlement_time_ms <= max_time_ms,
            "draw {draw} was settled at {settlement_time_ms}; expected at most {max_time_ms}"
        );

        self.wait_for_term(&self.cluster.liars.clone()).await?;
        let closed_id = self.submit_late_purchase(&purchase).await?;
        let client = &self.probe.client;
        let read_receipt = async |_: &Cluster| Ok(client.get_receipt(closed_id, None).await?);
        let Verified { height, value } = self.cluster.wait_until(timeout, read_receipt).await?;
        let late_outcome = Outcome::Failed(Failure::DrawNotOpen);
        ensure!(value == late_outcome, "a purchase at height {height} has outcome {value:?}");
        ensure!(client.get_draw(draw).await?.value == record, "settled draw {draw} has changed");
        // A faulty producer can add a purchase to the closing block, but to no later one.
        if let Ok(receipt) = client.get_receipt(unclosed_id, None).await {
            ensure!(
                receipt.height <= closing_height || receipt.value == late_outcome,
                "draw {draw} closed at height {closing_height}, and a purchase has {receipt:?}"
            );
        }
        self.measurements.evidence.push(format!(
            "draw {draw} closed at height {closing_height}, and a purchase failed at {height}"
        ));
        Ok(())
    }

    /// Returns the blocks up to `height` that can delay a draw which was created after `start_height`.
    async fn fetch_block_times(
        &self,
        start_height: Height,
        height: Height,
    ) -> Result<Vec<BlockTime>> {
        let parameters = &self.genesis.header.parameters;
        let first_height =
            start_height.0.saturating_sub(parameters.count_rounds(MAX_SALE_DELAY_MS));
        let mut blocks = Vec::new();
        for height in (first_height.max(1)..=height.0).map(Height) {
            let Block { header, lane_batches, .. } =
                self.cluster.get_client(0).get_block_body(height).await?.block;
            let is_congested = is_block_congested(parameters, &header.lanes, &lane_batches);
            blocks.push(BlockTime { timestamp_ms: header.timestamp_ms, is_congested });
        }
        Ok(blocks)
    }

    /// Returns the draw, and its close time plus the close tolerance.
    async fn create_draw(&mut self) -> Result<(DrawId, u64)> {
        let close_time_ms = get_unix_time_ms() + self.timing.max_block_gap.as_millis() as u64;
        let terms = DrawTerms {
            name: "Late purchases".into(),
            ticket_price: Amount(1),
            ticket_cap: TICKET_CAP,
            close_time_ms,
            prizes: vec![Prize::Coins(Amount(1))],
        };
        let tolerance_ms = self.genesis.header.parameters.get_close_tolerance_ms();
        match self.execute_operation(Operation::CreateDraw(Box::new(terms))).await? {
            Outcome::Applied(Created::Draw(draw)) => Ok((draw, close_time_ms + tolerance_ms)),
            outcome => bail!("the creation of the draw has outcome {outcome:?}"),
        }
    }

    /// Submits `purchase` to every node. Each refuses it for its close time, as `not_synced` during a
    /// pause, but a Byzantine one keeps it.
    async fn submit_late_purchase(&self, purchase: &Operation) -> Result<TransactionId> {
        let transaction =
            self.probe.sign_operation(&self.probe.signer, self.known_height, purchase.clone());
        let request = SubmitRequest { transactions: vec![(&transaction).into()] };
        let nodes = [self.cluster.list_serving_nodes(), self.cluster.liars.clone()].concat();
        let query = self.cluster.query_nodes(&nodes, async |node| {
            let is_synced = async || node.get_status().await.is_ok_and(|status| status.synced);
            let was_synced = is_synced().await;
            let response = node.submit_transactions(&request).await;
            (response, was_synced && is_synced().await)
        });
        for (index, (response, is_synced)) in query.await {
            match response {
                Err(NodeError::Api { error, .. }) if error.code == ErrorCode::DrawClosed => {}
                Err(NodeError::Api { error, .. })
                    if !is_synced
                        && error.code == ErrorCode::NotSynced
                        && error.message.contains("close_time_ms") => {}
                _ => bail!("node {index} answered a late purchase with {response:?}"),
            }
        }
        Ok(transaction.body.compute_id(&self.probe.client.get_chain_id()))
    }
}

/// Returns the closing time of the last of `blocks`. After a pause it is a lower bound, since it
/// ignores attestations.
fn compute_closing_time_ms(parameters: &Parameters, blocks: &[BlockTime]) -> u64 {
    // The first block counts as height 1, which confirms its timestamp.
    let heights = (1..).map(Height);
    let time = blocks.iter().zip(heights).fold(ChainTime::default(), |time, (block, height)| {
        let BlockTime { timestamp_ms, is_congested } = *block;
        let version = ProtocolVersion::LATEST;
        time.compute_next_time(parameters, version, height, timestamp_ms, is_congested, 0)
    });
    time.get_closing_time_ms()
}

/// Returns the timestamp from which no block may leave a draw with `sale_end_ms` open. It does not
/// use the ledger's rule, and permits only the grace periods of the gaps and congestion in `blocks`.
fn compute_closing_deadline_ms(
    parameters: &Parameters,
    blocks: &[BlockTime],
    sale_end_ms: u64,
) -> u64 {
    let max_interval_ms = parameters.round_interval_ms + parameters.get_close_tolerance_ms();
    let (mut gap_end_ms, mut congestion_end_ms, mut parent_time_ms) = (0, 0, 0);
    for &BlockTime { timestamp_ms, is_congested } in blocks {
        let is_gap = timestamp_ms > parent_time_ms + max_interval_ms;
        if is_gap || (is_congested && timestamp_ms < gap_end_ms) {
            gap_end_ms = timestamp_ms + CLOSING_GRACE_MS;
        }
        if is_congested {
            congestion_end_ms = timestamp_ms.min(sale_end_ms) + CLOSING_GRACE_MS;
        }
        parent_time_ms = timestamp_ms;
    }
    gap_end_ms.max(congestion_end_ms).clamp(sale_end_ms, sale_end_ms + MAX_SALE_DELAY_MS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deadline_permits_one_grace_period_after_a_gap_or_congestion() {
        let parameters = Parameters { round_interval_ms: 1000, ..Parameters::default() };
        let compute_deadline_ms = |missing_seconds: &[u64], congested_seconds: &[u64]| {
            let seconds = (100..130).filter(|second| !missing_seconds.contains(second));
            let blocks = Vec::from_iter(seconds.map(|second| BlockTime {
                timestamp_ms: second * 1000,
                is_congested: congested_seconds.contains(&second),
            }));
            compute_closing_deadline_ms(&parameters, &blocks, 125_000)
        };
        assert_eq!(compute_deadline_ms(&[], &[]), 125_000);
        assert_eq!(compute_deadline_ms(&[], &[118]), 128_000);
        assert_eq!(compute_deadline_ms(&[], &[124, 129]), 135_000);
        assert_eq!(compute_deadline_ms(&Vec::from_iter(112..122), &[]), 132_000);
    }
}
