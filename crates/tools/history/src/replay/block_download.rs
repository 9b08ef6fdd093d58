//! Downloads final blocks from the nearest nodes.
//!
//! With 0.1% loss, one connection carries about 2.8 MB/s within a region and 0.2 MB/s across the
//! world, and a chain grows by up to 6 MB/s. So several blocks download at once.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dervanta_client::NodeClient;
use dervanta_devnet::ARCHIVE_NODE_COUNT;
use dervanta_types::api::ErrorCode;
use dervanta_types::{ChainId, FinalBlock, GenesisHeader, Height};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{RngExt, SeedableRng};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// Time between requests for a block that no node has returned yet.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Time from the first report of a block after which a distant node may send its body.
const DISTANT_NODE_DELAY: Duration = Duration::from_millis(400);
/// Time after which a further node is asked for a body that is still downloading.
const DOWNLOAD_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// The response time that is assumed for the first node.
const INITIAL_RESPONSE_TIME: Duration = Duration::from_secs(10);
const MAX_NEAR_NODE_COUNT: usize = 16;
/// A near node responds within twice the best time, as on a new connection, plus this.
const NEAR_NODE_MARGIN: Duration = Duration::from_millis(20);

pub(super) struct BlockDownloader {
    chain_id: ChainId,
    nodes: Vec<NodeClient>,
    /// Selects the nodes that are polled at random.
    poll_rng: Mutex<StdRng>,
    /// The lowest response time of each near node.
    near_nodes: Mutex<BTreeMap<usize, Duration>>,
    /// The highest height that some node has reported. It is not verified.
    reported_height: watch::Sender<Height>,
}

/// What the requests for one block share.
#[derive(Default)]
struct Progress {
    /// When a node first reported the block.
    report_time: Option<Instant>,
    /// Until when a download in progress excludes another.
    hedge_time: Option<Instant>,
}

impl Progress {
    fn is_downloading(&self) -> bool {
        self.hedge_time.is_some_and(|time| Instant::now() < time)
    }
}

/// The result of asking one node for a block.
enum Response {
    Block(Box<FinalBlock>),
    Pruned,
    /// The node lacks the block, or another node should send it.
    Skipped,
    Failed,
}

impl BlockDownloader {
    pub fn new(chain_id: ChainId, nodes: Vec<NodeClient>, seed: u64) -> Self {
        let poll_rng = Mutex::new(StdRng::seed_from_u64(seed));
        let near_nodes = Mutex::new([(0, INITIAL_RESPONSE_TIME)].into());
        Self { chain_id, nodes, poll_rng, near_nodes, reported_height: Default::default() }
    }

    /// Waits until some node has reported the block of `height`.
    pub async fn wait_for_report(&self, height: Height) {
        _ = self.reported_height.subscribe().wait_for(|&reported| reported >= height).await;
    }

    /// Stops preferring the node `index`, and waits until the next request is due.
    pub async fn reject_node(&self, index: usize) {
        self.near_nodes.lock().remove(&index);
        sleep(POLL_INTERVAL).await;
    }

    /// Waits for an unverified block of `height`, and returns it with the index of its node.
    ///
    /// Requests overlap, so a node that does not respond costs one `POLL_INTERVAL`. Each
    /// node has at most one in flight. Every replay shares the archives, so they get more requests
    /// than other nodes only for a block that some node has pruned.
    pub async fn download_block(&self, height: Height) -> (usize, FinalBlock) {
        let progress = &Mutex::new(Progress::default());
        let (mut requests, mut pending_indices) = (FuturesUnordered::new(), BTreeSet::new());
        let (mut attempt, mut is_pruned) = (0, false);
        loop {
            let near_index = self.near_nodes.lock().keys().copied().choose(&mut rand::rng());
            let (index, is_archive) = match (attempt % 4, near_index) {
                (2, _) if is_pruned => {
                    (attempt / 4 % ARCHIVE_NODE_COUNT.min(self.nodes.len()), true)
                }
                (0 | 2, Some(index)) => (index, false),
                _ => (self.poll_rng.lock().random_range(0..self.nodes.len()), false),
            };
            // Polls of random nodes continue during a download, and find nearer ones.
            if (attempt % 2 == 1 || !progress.lock().is_downloading())
                && pending_indices.insert(index)
            {
                let request = self.request_block(index, is_archive, height, progress);
                requests.push(async move { (index, request.await) });
            }
            attempt += 1;

            let mut poll_timer = std::pin::pin!(sleep(POLL_INTERVAL));
            loop {
                let (index, response) = tokio::select! {
                    Some(completion) = requests.next() => completion,
                    () = &mut poll_timer => break,
                };
                pending_indices.remove(&index);
                match response {
                    Response::Block(block) => return (index, *block),
                    Response::Pruned => is_pruned = true,
                    Response::Skipped => {}
                    Response::Failed => _ = self.near_nodes.lock().remove(&index),
                }
            }
        }
    }

    async fn request_block(
        &self,
        index: usize,
        is_archive: bool,
        height: Height,
        progress: &Mutex<Progress>,
    ) -> Response {
        let node = &self.nodes[index];
        // Until this chain starts, an earlier test network may listen at the same addresses.
        let is_expected = |genesis: GenesisHeader| genesis.compute_chain_id() == self.chain_id;
        if height == Height(1) && !node.get_genesis().await.is_ok_and(is_expected) {
            return Response::Failed;
        }
        let start_time = Instant::now();
        let has_block = match node.get_block(height).await.map_err(|error| error.get_code()) {
            Ok(_) => true,
            Err(Some(ErrorCode::Pruned)) => return Response::Pruned,
            Err(Some(_)) => false,
            Err(None) => return Response::Failed,
        };
        let is_near = self.record_response_time(index, start_time.elapsed());
        if !has_block {
            return Response::Skipped;
        }
        self.reported_height.send_modify(|reported| *reported = height.max(*reported));
        {
            // Asking each polled node for the body would take a large part of their uplinks.
            let mut progress = progress.lock();
            let age = progress.report_time.get_or_insert_with(Instant::now).elapsed();
            if progress.is_downloading() || !(is_near || is_archive || age >= DISTANT_NODE_DELAY) {
                return Response::Skipped;
            }
            progress.hedge_time = Some(Instant::now() + DOWNLOAD_HEDGE_DELAY);
        }
        let result = node.get_block_body(height).await;
        progress.lock().hedge_time = None;
        result.map_or(Response::Failed, |block| Response::Block(Box::new(block)))
    }

    /// Returns whether the node `index` is near.
    fn record_response_time(&self, index: usize, response_time: Duration) -> bool {
        let mut near_nodes = self.near_nodes.lock();
        let time = near_nodes.entry(index).or_insert(response_time);
        *time = response_time.min(*time);
        let mut times = Vec::from_iter(near_nodes.values().copied());
        times.sort_unstable();
        let max_time = *times.get(MAX_NEAR_NODE_COUNT - 1).unwrap_or(&Duration::MAX);
        near_nodes.retain(|_, time| *time <= max_time.min(2 * times[0] + NEAR_NODE_MARGIN));
        near_nodes.contains_key(&index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_of_the_local_region_replace_distant_ones() {
        let downloader = BlockDownloader::new(ChainId([0; 32]), Vec::new(), 0);
        let record_time =
            |index, time_ms| downloader.record_response_time(index, Duration::from_millis(time_ms));
        let results = [(0, 280), (1, 20), (0, 280), (2, 40), (1, 900)];
        let results = results.map(|(index, time_ms)| record_time(index, time_ms));
        assert_eq!(results, [true, true, false, true, true]);
        (3..100).for_each(|index| _ = record_time(index, 20 + index as u64));
        assert_eq!(downloader.near_nodes.lock().len(), MAX_NEAR_NODE_COUNT);
    }
}
