//! The state of all nodes of a network, and whether they agree.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::Result;
use dervanta_client::NodeClient;
use dervanta_crypto::Hash;
use dervanta_devnet::DevnetManifest;
use dervanta_devnet::layout::Layout;
use dervanta_devnet::process::raise_open_file_limit;
use dervanta_types::api::StatusResponse;
use dervanta_types::{BlockId, ChainId, Height};
use futures::{StreamExt, stream};
use serde::Serialize;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_CONCURRENT_REQUEST_COUNT: usize = 512;
const POLL_INTERVAL: Duration = Duration::from_secs(2);
/// Maximum length of each list of nodes in a [`TestnetStatus`].
const MAX_LISTED_NODE_COUNT: usize = 10;

/// Options of `dervanta testnet status`.
#[derive(Debug, Clone, clap::Args)]
pub struct StatusOptions {
    /// Directory that `testnet prepare` wrote, or that of a running devnet
    #[arg(long, value_name = "D")]
    pub directory: PathBuf,
    /// Poll until the nodes are synced and voting, and fail if they are not by the timeout
    #[arg(long)]
    pub wait: bool,
    /// Time for which --wait polls
    #[arg(long, value_name = "DURATION", default_value = "10m", requires = "wait")]
    #[arg(value_parser = dervanta_devnet::parse_duration)]
    pub timeout: Duration,
    /// Number of synced and voting nodes that --wait requires [default: all]
    #[arg(long, value_name = "COUNT", requires = "wait")]
    pub min_ready: Option<usize>,
}

/// A summary of the nodes' own, unverified reports.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct TestnetStatus {
    /// Number of nodes in the manifest.
    pub node_count: usize,
    /// Number that responded with the manifest's chain ID.
    pub responding_count: usize,
    /// Number that are synced.
    pub synced_count: usize,
    /// Number that are voting.
    pub voting_count: usize,
    /// Number that are both.
    pub ready_count: usize,
    /// Whether `ready_count` reaches the required number.
    pub is_ready: bool,
    /// Lowest height of a responding node.
    pub min_height: Option<Height>,
    /// Median height of the responding nodes.
    pub median_height: Option<Height>,
    /// Highest height of a responding node.
    pub max_height: Option<Height>,
    /// Number whose block ID and state root were compared with those of a higher or equal node.
    pub compared_count: usize,
    /// Whether every comparison found equality.
    pub is_consistent: bool,
    /// The first nodes for which it did not.
    pub conflicting_nodes: Vec<usize>,
    /// The first nodes that are down, not synced or not voting.
    pub unready_nodes: Vec<usize>,
}

/// Returns the status of the network. With `wait`, it first polls until the network is ready or
/// inconsistent, or until the timeout.
pub async fn check_status(options: &StatusOptions) -> Result<TestnetStatus> {
    raise_open_file_limit();
    let manifest = DevnetManifest::read(&Layout(options.directory.clone()).get_manifest_path())?;
    let urls = manifest.list_api_urls();
    let start_time = Instant::now();
    loop {
        let statuses = fetch_statuses(&urls, manifest.chain_id).await;
        let references = fetch_references(&urls, &statuses).await;
        let status = summarize_statuses(urls.len(), options.min_ready, &statuses, &references);
        let is_settled = status.is_ready || !status.is_consistent;
        if !options.wait || is_settled || start_time.elapsed() >= options.timeout {
            return Ok(status);
        }
        let TestnetStatus { node_count, responding_count, ready_count, .. } = status;
        eprintln!(
            "Waiting: of {node_count} nodes, {responding_count} respond, {ready_count} ready"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns the status of each of `urls` that serves the chain `chain_id`, by its index.
pub(super) async fn fetch_statuses(
    urls: &[String],
    chain_id: ChainId,
) -> BTreeMap<usize, StatusResponse> {
    stream::iter(0..urls.len())
        .map(|index| async move {
            let status = connect_node(&urls[index]).get_status().await.ok()?;
            (status.chain_id == chain_id).then_some((index, status))
        })
        .buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT)
        .filter_map(std::future::ready)
        .collect()
        .await
}

/// Each request has its own client, so that its connection closes when it ends.
fn connect_node(url: &str) -> NodeClient {
    NodeClient::new(url).with_timeout(REQUEST_TIMEOUT)
}

/// Returns the block ID and state root of each reported height, according to the highest node that
/// retains it. Blocks are hash-linked, so nodes that match these share one chain.
async fn fetch_references(
    urls: &[String],
    statuses: &BTreeMap<usize, StatusResponse>,
) -> BTreeMap<Height, (BlockId, Hash)> {
    let heights: BTreeSet<_> = statuses.values().map(|status| status.executed_tip.height).collect();
    let max_height = heights.last().copied();
    stream::iter(heights)
        .map(|height| async move {
            let (&index, status) = (statuses.iter())
                .filter(|(_, status)| status.oldest_height <= height.get_next())
                .max_by_key(|(_, status)| status.executed_tip.height)?;
            if Some(height) == max_height {
                return Some((
                    height,
                    (status.executed_tip.block_id, status.executed_tip.state_root),
                ));
            }
            // The node serves no block above its certified height.
            if height == status.height {
                return Some((height, (status.block_id, status.state_root)));
            }
            let child =
                connect_node(&urls[index]).get_block(height.get_next()).await.ok()?.header?;
            Some((height, (child.parent_id, child.parent_state_root)))
        })
        .buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT)
        .filter_map(std::future::ready)
        .collect()
        .await
}

fn summarize_statuses(
    node_count: usize,
    min_ready_count: Option<usize>,
    statuses: &BTreeMap<usize, StatusResponse>,
    references: &BTreeMap<Height, (BlockId, Hash)>,
) -> TestnetStatus {
    let mut heights: Vec<_> = statuses.values().map(|status| status.executed_tip.height).collect();
    heights.sort_unstable();
    let is_ready = |status: &StatusResponse| status.synced && status.voting;
    let has_conflict = |status: &StatusResponse| {
        (references.get(&status.executed_tip.height)).is_some_and(|reference| {
            *reference != (status.executed_tip.block_id, status.executed_tip.state_root)
        })
    };
    let count_nodes = |predicate: &dyn Fn(&StatusResponse) -> bool| {
        statuses.values().filter(|status| predicate(status)).count()
    };
    let list_nodes = |predicate: &dyn Fn(Option<&StatusResponse>) -> bool| {
        let indices = (0..node_count).filter(|index| predicate(statuses.get(index)));
        indices.take(MAX_LISTED_NODE_COUNT).collect()
    };
    let ready_count = count_nodes(&is_ready);
    TestnetStatus {
        node_count,
        responding_count: statuses.len(),
        synced_count: count_nodes(&|status| status.synced),
        voting_count: count_nodes(&|status| status.voting),
        ready_count,
        is_ready: ready_count >= min_ready_count.unwrap_or(node_count),
        min_height: heights.first().copied(),
        median_height: heights.get(heights.len() / 2).copied(),
        max_height: heights.last().copied(),
        compared_count: count_nodes(&|status| references.contains_key(&status.executed_tip.height)),
        is_consistent: count_nodes(&has_conflict) == 0,
        conflicting_nodes: list_nodes(&|status| status.is_some_and(has_conflict)),
        unready_nodes: list_nodes(&|status| !status.is_some_and(is_ready)),
    }
}
