//! Steps that depend on which validators produce in a lane.

use anyhow::{Context, Result, bail, ensure};
use dervanta_devnet::ARCHIVE_NODE_COUNT;
use dervanta_plan::{Selector, Step, Store};

use super::cluster::Cluster;
use super::node_log::{Event, TermStart};
use super::runner::Runner;

/// Heights that must remain of a term, so that a fault falls inside it.
const MIN_REMAINING_HEIGHT_COUNT: u64 = 5;

impl Runner {
    /// Waits until the newest final block names a term of one of `nodes` that is not about to end.
    pub async fn wait_for_term(&mut self, nodes: &[usize]) -> Result<TermStart> {
        let find_term = async |cluster: &Cluster| {
            let &index = cluster.list_serving_nodes().first().context("no node is serving")?;
            let client = cluster.get_client(index);
            let height = client.get_status().await?.height;
            let header = client.get_block(height).await?.header.context("the height is 0")?;
            for event in cluster.read_events(index, 0)? {
                if let Event::TermStarted(start) = event
                    && nodes.contains(&start.producer)
                    && start.end_height >= height.0 + MIN_REMAINING_HEIGHT_COUNT
                    && header.lanes.iter().any(|segment| segment.term.to_string() == start.term)
                {
                    return Ok(start);
                }
            }
            bail!("block {height} names no term of nodes {nodes:?}")
        };
        // The beacon samples about 80 terms in this time.
        self.cluster.wait_until(5 * self.timing.get_ready_timeout(), find_term).await
    }

    /// The node is not exempt from slashing, whichever stores it loses.
    pub async fn restart_producer(&mut self, lost_stores: &[Store]) -> Result<()> {
        let mut nodes = self.cluster.list_serving_nodes();
        nodes.retain(|&index| index >= ARCHIVE_NODE_COUNT || lost_stores.is_empty());
        let TermStart { term, producer, end_height, .. } = self.wait_for_term(&nodes).await?;
        self.cluster.apply_to_nodes(Step::Kill, &[producer]).await?;
        let height = self.read_height().await?;
        ensure!(height.0 < end_height, "term {term} has ended before the kill at height {height}");
        for &store in lost_stores {
            let nodes = Selector::Indices(vec![producer]);
            self.cluster.execute_fault(&Step::Delete { nodes, store }).await?;
        }
        self.measurements.evidence.push(format!(
            "node {producer} restarted at height {height} in its term {term}, and lost \
             {lost_stores:?}"
        ));
        self.cluster.apply_to_nodes(Step::Start, &[producer]).await
    }
}
