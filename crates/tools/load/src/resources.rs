//! CPU, memory and traffic of the nodes, from their metrics endpoints.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use dervanta_devnet::exposition::{Histogram, MetricsPage};
use futures::{StreamExt, stream};
use serde::Serialize;

use super::NodeStatistic;
use super::stages::{CriticalPath, StageSample};
use super::traffic::{Traffic, TrafficSample};

const METRICS_TIMEOUT: Duration = Duration::from_secs(3);
/// High enough that unreachable nodes, each of which costs a timeout, delay a scrape little.
const MAX_CONCURRENT_SCRAPE_COUNT: usize = 512;
const BYTES_PER_MIB: f64 = (1 << 20) as f64;

/// Resource use during the load and the drain. A figure that no node provides is `None`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize)]
pub struct ResourceUsage {
    /// CPU time divided by elapsed time.
    pub cpu_cores: Option<NodeStatistic>,
    /// CPU time as a DKG member divided by the number of DKGs, both since the start of the process.
    /// A DKG in progress adds only to the time.
    pub cpu_seconds_per_dkg: Option<NodeStatistic>,
    /// Resident memory at the end of the drain.
    pub resident_mib: Option<NodeStatistic>,
    /// Highest resident memory since the start of the process.
    pub peak_resident_mib: Option<NodeStatistic>,
    /// Bytes that a node sent to its peers, divided by the number of blocks.
    pub sent_bytes_per_block: Option<NodeStatistic>,
    /// Bytes that a node received from its peers, divided by the number of blocks.
    pub received_bytes_per_block: Option<NodeStatistic>,
    /// Highest rate at which a node sent to its peers over one second, rounded up by at most 10%.
    pub peak_upload_mbit_per_second: Option<NodeStatistic>,
}

/// The figures of one node at one time.
#[derive(Debug, Clone)]
pub struct NodeSample {
    /// Time of the scrape.
    pub time: Instant,
    /// Changes when the node restarts, which resets its counters.
    pub process_start_seconds: Option<f64>,
    /// CPU time of the process.
    pub cpu_seconds: Option<f64>,
    /// CPU time as a DKG member.
    pub dkg_cpu_seconds: Option<f64>,
    /// Number of completed DKGs.
    pub dkg_count: Option<f64>,
    /// Resident memory.
    pub resident_bytes: Option<f64>,
    /// Highest resident memory.
    pub peak_resident_bytes: Option<f64>,
    /// Bytes sent to peers.
    pub sent_bytes: Option<f64>,
    /// Bytes received from peers.
    pub received_bytes: Option<f64>,
    /// Height of the consensus round.
    pub height: Option<f64>,
    /// View of that round.
    pub view: Option<f64>,
    /// Number of peer connections.
    pub connection_count: Option<f64>,
    /// Number of bans of peers.
    pub ban_count: Option<f64>,
    /// Number of snapshots written.
    pub snapshot_count: Option<f64>,
    /// Number of transactions refused as `overloaded`.
    pub overload_refusal_count: Option<f64>,
    upload_rates: Histogram,
    /// Histograms of the stages.
    pub stages: StageSample,
    /// Counters by message kind.
    pub traffic: TrafficSample,
}

impl NodeSample {
    /// Reads the metrics `page`, which was scraped at `time`.
    pub fn parse_page(page: &str, time: Instant) -> Self {
        let page = &MetricsPage::parse_text(page);
        Self {
            time,
            process_start_seconds: page.sum_values("process_start_time_seconds"),
            cpu_seconds: page.sum_values("process_cpu_seconds_total"),
            dkg_cpu_seconds: page.sum_values("dervanta_dkg_cpu_seconds_total"),
            dkg_count: page.sum_values("dervanta_dkgs_total"),
            resident_bytes: page.sum_values("process_resident_memory_bytes"),
            peak_resident_bytes: page.sum_values("process_resident_memory_max_bytes"),
            sent_bytes: page.sum_values("dervanta_network_sent_bytes_total"),
            received_bytes: page.sum_values("dervanta_network_received_bytes_total"),
            height: page.sum_values("dervanta_consensus_height"),
            view: page.sum_values("dervanta_consensus_view"),
            connection_count: page.sum_values("dervanta_network_connections"),
            ban_count: page.sum_values("dervanta_peer_bans_total"),
            snapshot_count: page.sum_values("dervanta_snapshots_written_total"),
            overload_refusal_count: page.sum_values("dervanta_overload_refusals_total"),
            upload_rates: page.get_histogram("dervanta_network_upload_bytes_per_second", None),
            stages: StageSample::parse_page(page),
            traffic: TrafficSample::parse_page(page),
        }
    }

    /// Returns the highest rate over one second since `first`, rounded up by at most 10%.
    pub fn compute_peak_upload_mbit_per_second(&self, first: &Self) -> Option<f64> {
        let mut rates = Histogram::default();
        rates.add_increase(&first.upload_rates, &self.upload_rates);
        Some(rates.estimate_quantile(1.0)? * 8e-6)
    }
}

/// Samples by node index.
pub struct ResourceSnapshot(pub BTreeMap<usize, NodeSample>);

impl ResourceSnapshot {
    /// Reads each of `metrics_urls`, and omits the nodes that do not respond.
    pub async fn scrape_nodes(metrics_urls: &[String]) -> Self {
        // An idle connection to every node would take file descriptors from the load.
        let builder = dervanta_client::create_http_client_builder().pool_max_idle_per_host(0);
        let client = (builder.timeout(METRICS_TIMEOUT).build())
            .expect("the HTTP client's settings are constant and valid");
        let requests: Vec<_> = metrics_urls.iter().map(|url| client.get(url)).enumerate().collect();
        let samples = stream::iter(requests)
            .map(|(index, request)| async move {
                let page = request.send().await.ok()?.error_for_status().ok()?.text().await.ok()?;
                Some((index, NodeSample::parse_page(&page, Instant::now())))
            })
            .buffer_unordered(MAX_CONCURRENT_SCRAPE_COUNT)
            .filter_map(std::future::ready);
        Self(samples.collect().await)
    }

    /// Returns the index and both samples of each node that has not restarted since `start`.
    fn pair_samples<'a>(
        &'a self,
        start: &'a Self,
    ) -> impl Iterator<Item = (usize, &'a NodeSample, &'a NodeSample)> {
        (self.0.iter())
            .filter_map(|(index, last)| Some((*index, start.0.get(index)?, last)))
            .filter(|(_, first, last)| first.process_start_seconds == last.process_start_seconds)
    }

    /// Returns the stages that the nodes measured since `start`.
    pub fn compute_stages(&self, start: &Self) -> CriticalPath {
        CriticalPath::summarize_nodes(
            self.pair_samples(start).map(|(_, first, last)| (&first.stages, &last.stages)),
        )
    }

    /// Returns the traffic since `start`, during which `block_count` blocks became final.
    pub fn compute_traffic(&self, start: &Self, block_count: u64) -> Traffic {
        let pairs = self
            .pair_samples(start)
            .map(|(index, first, last)| (index, &first.traffic, &last.traffic));
        Traffic::summarize_nodes(&pairs.collect::<Vec<_>>(), block_count)
    }

    /// Returns the use between `start` and this snapshot, in which `block_count` blocks were final.
    /// The rates omit a node that restarted in between.
    pub fn compute_usage(&self, start: &Self, block_count: u64) -> ResourceUsage {
        let summarize_rate = |compute_rate: &dyn Fn(&NodeSample, &NodeSample) -> Option<f64>| {
            NodeStatistic::summarize_values(
                self.pair_samples(start)
                    .filter_map(|(index, first, last)| Some((index, compute_rate(first, last)?))),
            )
        };
        let summarize_memory = |get_bytes: fn(&NodeSample) -> Option<f64>| {
            NodeStatistic::summarize_values(
                (self.0.iter())
                    .filter_map(|(index, last)| Some((*index, get_bytes(last)? / BYTES_PER_MIB))),
            )
        };
        let block_count = block_count as f64;
        ResourceUsage {
            cpu_cores: summarize_rate(&|first, last| {
                let elapsed_seconds = (last.time - first.time).as_secs_f64();
                Some((last.cpu_seconds? - first.cpu_seconds?) / elapsed_seconds)
            }),
            cpu_seconds_per_dkg: NodeStatistic::summarize_values((self.0.iter()).filter_map(
                |(index, last)| Some((*index, last.dkg_cpu_seconds? / last.dkg_count?)),
            )),
            resident_mib: summarize_memory(|sample| sample.resident_bytes),
            peak_resident_mib: summarize_memory(|sample| sample.peak_resident_bytes),
            sent_bytes_per_block: summarize_rate(&|first, last| {
                Some((last.sent_bytes? - first.sent_bytes?) / block_count)
            }),
            received_bytes_per_block: summarize_rate(&|first, last| {
                Some((last.received_bytes? - first.received_bytes?) / block_count)
            }),
            peak_upload_mbit_per_second: summarize_rate(&|first, last| {
                last.compute_peak_upload_mbit_per_second(first)
            }),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Takes the node index, the process start time and the CPU seconds of each sample.
    fn create_snapshot(time: Instant, samples: &[(usize, u32, u32)]) -> ResourceSnapshot {
        let parse_sample = |&(index, start_seconds, cpu_seconds)| {
            let page = format!(
                "process_start_time_seconds {start_seconds}\nprocess_cpu_seconds_total {cpu_seconds}"
            );
            (index, NodeSample::parse_page(&page, time))
        };
        ResourceSnapshot(samples.iter().map(parse_sample).collect())
    }

    #[test]
    fn omits_restarted_dead_and_late_nodes() {
        let time = Instant::now();
        let start =
            create_snapshot(time, &[(0, 1, 10), (1, 1, 10), (2, 1, 0), (3, 1, 0), (4, 1, 0)]);
        let end_samples = [(0, 1, 12), (1, 1, 24), (2, 1, 2), (3, 9, 50), (5, 1, 70)];
        let end = create_snapshot(time + Duration::from_secs(2), &end_samples);
        let usage = end.compute_usage(&start, 0);
        let expected =
            NodeStatistic { median: 1.0, mean: 3.0, max: 7.0, max_node: 1, node_count: 3 };
        assert_eq!(usage, ResourceUsage { cpu_cores: Some(expected), ..Default::default() });
    }
}
