//! The recovery of the whole history after every archive has lost its disk.

use anyhow::{Context, Result, ensure};
use dervanta_client::{Client, ClientConfig};
use dervanta_devnet::{ARCHIVE_NODE_COUNT, DevnetOptions};
use dervanta_plan::HistorySource;
use dervanta_types::Height;

use super::cluster::Cluster;
use super::runner::Runner;

/// The default of a node, which `--retained-blocks` alone would replace.
const DEFAULT_RETENTION_FLAG: &str = "--retained-bytes=16GiB";

/// Makes `source` the only one from which an empty archive can get old blocks.
pub(super) fn apply_history_source(
    options: &mut DevnetOptions,
    source: HistorySource,
    node_count: usize,
) {
    let directory = options.directory.join("history");
    let directory = std::path::absolute(&directory).unwrap_or(directory);
    for index in 0..node_count {
        let flag = match (source, index) {
            (HistorySource::Peers, _) => DEFAULT_RETENTION_FLAG.to_owned(),
            (HistorySource::Store, ..ARCHIVE_NODE_COUNT) => {
                format!("--history-url=file://{}", directory.display())
            }
            (HistorySource::Store, ARCHIVE_NODE_COUNT) => {
                format!("--history-directory={}", directory.display())
            }
            (HistorySource::Store, _) => continue,
        };
        options.node_arguments.push((index, flag));
    }
}

impl Runner {
    /// Waits until each of `nodes` serves every block, and by itself proves a receipt of each.
    pub async fn expect_whole_history(&mut self, nodes: &[usize]) -> Result<()> {
        self.expect_ready().await?;
        let last_height = self.cluster.read_height().await?;
        for &index in nodes {
            let endpoints = vec![self.cluster.get_node(index).api_url.clone()];
            let config = self.cluster.devnet.get_manifest().create_client_config();
            let client = Client::connect(ClientConfig { endpoints, ..config }).await?;
            let mut receipt_count = 0;
            for height in (1..=last_height.0).map(Height) {
                let check = async |cluster: &Cluster| {
                    let block = cluster.get_client(index).get_block_body(height).await?.block;
                    client.get_history_entry(height).await?;
                    let chain_id = client.get_chain_id();
                    let Some(first) = block.iter_identified_transactions(&chain_id).next() else {
                        return Ok(0);
                    };
                    client.get_receipt(first.id, Some(first.body.expiry)).await?;
                    Ok(1)
                };
                receipt_count += (self.cluster.wait_until(self.timing.get_ready_timeout(), check))
                    .await
                    .with_context(|| format!("node {index} does not prove block {height}"))?;
            }
            ensure!(receipt_count > 0, "blocks 1 to {last_height} hold no transaction");
            self.measurements.evidence.push(format!(
                "node {index} proved blocks 1 to {last_height}, and {receipt_count} of their receipts"
            ));
        }
        Ok(())
    }
}
