//! Samples raw answers from all nodes during a run.

use std::sync::Arc;
use std::time::Duration;

use dervanta_client::NodeClient;
use dervanta_types::api::ReadOptions;
use dervanta_types::clock::get_unix_time_ms;
use dervanta_types::{AccountId, Height};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::{History, Observation, Sample, Source};

/// Time between requests, over all nodes together.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// Time after which a request is abandoned. With the interval, it bounds the requests in flight.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(3);
/// Half of the account reads go to this many accounts with the lowest IDs, which change most often.
const BUSY_ACCOUNT_COUNT: usize = 16;

impl History {
    /// Reads from each of `nodes`, which come with their indices, in turn until it is dropped. An
    /// error response is not a violation.
    pub async fn monitor_nodes(self: Arc<Self>, nodes: Vec<(usize, NodeClient)>) {
        let mut timer = interval(SAMPLE_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut requests = JoinSet::new();
        for (index, node) in nodes.into_iter().cycle() {
            timer.tick().await;
            while requests.try_join_next().is_some() {}
            requests.spawn(timeout(SAMPLE_TIMEOUT, self.clone().sample_node(index, node)));
        }
    }

    /// The replay holds its locks just when receipts arrive, so only blocking threads wait for
    /// them. A blocked worker thread would add to the measured latency.
    async fn sample_node(self: Arc<Self>, index: usize, node: NodeClient) -> Option<()> {
        let start_ms = get_unix_time_ms();
        let tip = self.get_replayed_height().0;
        // Heights above the tip find answers that a node gives before it may.
        let height = Height(if rand::random_bool(0.8) {
            rand::random_range(tip.max(1)..=tip + 2)
        } else {
            rand::random_range(1..=tip + 1)
        });
        let mut min_height = Height(0);
        let observation = match rand::random_range(0..4) {
            0 => Observation::Status(node.get_status().await.ok()?.into()),
            1 => Observation::Block(Box::new(node.get_block(height).await.ok()?)),
            2 => Observation::Beacon(node.get_beacon(height).await.ok()?),
            _ => {
                min_height = Height([0, 0, tip, tip + 1][rand::random_range(0..4)]);
                let history = self.clone();
                let id = spawn_blocking(move || history.sample_account()).await.ok()?;
                let options = ReadOptions { min_height, ..ReadOptions::default() };
                let response = node.get_account(id, options).await.ok()?;
                Observation::Account(response.height, id, response.record)
            }
        };
        let (source, end_ms) = (Source::Node(index), get_unix_time_ms());
        let sample = Sample { source, start_ms, end_ms, min_height, observation };
        spawn_blocking(move || self.check_sample(sample)).await.ok()
    }

    fn sample_account(&self) -> AccountId {
        let account_count = self.read_model().accounts.get_records().len();
        let bound =
            if rand::random() { account_count } else { account_count.min(BUSY_ACCOUNT_COUNT) };
        AccountId(rand::random_range(0..bound.max(1)) as u32)
    }
}
