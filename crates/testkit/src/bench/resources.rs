//! CPU and memory of local node processes, and the nodes' network counters.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};

/// Unit of the CPU times in `/proc/PID/stat`, which is fixed in the Linux ABI.
const CLOCK_TICKS_PER_SECOND: f64 = 100.0;
const METRICS_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_SCRAPE_COUNT: usize = 128;
const SENT_BYTES_METRIC: &str = "dervanta_network_sent_bytes_total";
const RECEIVED_BYTES_METRIC: &str = "dervanta_network_received_bytes_total";

/// The distribution of one figure over nodes.
#[derive(Debug, Clone, Copy, PartialEq, Serialize)]
pub struct NodeStatistic {
    /// Mean over the measured nodes.
    pub mean: f64,
    /// Maximum over the measured nodes.
    pub max: f64,
    /// Number of measured nodes.
    pub node_count: usize,
}

impl NodeStatistic {
    /// Returns `None` if `values` is empty.
    fn summarize_values(values: impl Iterator<Item = f64>) -> Option<Self> {
        let values: Vec<f64> = values.collect();
        let max = values.iter().copied().reduce(f64::max)?;
        let node_count = values.len();
        Some(Self { mean: values.iter().sum::<f64>() / node_count as f64, max, node_count })
    }
}

/// Resource use during the load and the drain. A figure that no node provides is `None`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize)]
pub struct ResourceUsage {
    /// CPU time divided by elapsed time.
    pub cpu_cores: Option<NodeStatistic>,
    /// Resident memory at the end of the drain.
    pub resident_mib: Option<NodeStatistic>,
    /// Bytes that a node sent to its peers, divided by the number of blocks.
    pub sent_bytes_per_block: Option<NodeStatistic>,
    /// Bytes that a node received from its peers, divided by the number of blocks.
    pub received_bytes_per_block: Option<NodeStatistic>,
}

/// Where the figures of one node come from.
#[derive(Deserialize)]
pub(super) struct ResourceSource {
    pub pid: u32,
    /// Must be an argument of the process, which rules out a reused `pid`.
    pub data_directory: String,
    pub metrics_url: Option<String>,
}

impl ResourceSource {
    /// Returns one source for each node of the devnet.json at `path`.
    pub fn read_manifest(path: &Path) -> anyhow::Result<Vec<Self>> {
        #[derive(Deserialize)]
        struct Manifest {
            nodes: Vec<ResourceSource>,
        }
        Ok(serde_json::from_slice::<Manifest>(&std::fs::read(path)?)?.nodes)
    }
}

/// Counters by node index, at one time.
pub(super) struct ResourceSnapshot {
    time: Instant,
    cpu_seconds: BTreeMap<usize, f64>,
    resident_mib: BTreeMap<usize, f64>,
    sent_bytes: BTreeMap<usize, f64>,
    received_bytes: BTreeMap<usize, f64>,
}

impl ResourceSnapshot {
    /// Omits the figures that cannot be read.
    pub async fn read_sources(sources: &[ResourceSource]) -> Self {
        let time = Instant::now();
        let (mut cpu_seconds, mut resident_mib) = (BTreeMap::new(), BTreeMap::new());
        for (index, source) in sources.iter().enumerate() {
            if let Some((seconds, mib)) = read_process_usage(source) {
                cpu_seconds.insert(index, seconds);
                resident_mib.insert(index, mib);
            }
        }
        let client = reqwest::Client::builder().no_proxy().timeout(METRICS_TIMEOUT).build().ok();
        let urls: Vec<_> = sources.iter().map(|source| source.metrics_url.clone()).collect();
        let pages: Vec<_> = stream::iter(urls)
            .map(|url| fetch_metrics(client.clone(), url))
            .buffered(MAX_CONCURRENT_SCRAPE_COUNT)
            .collect()
            .await;
        let collect_counter = |name| {
            let values = pages.iter().map(|page| sum_counter(page.as_ref()?, name));
            values.enumerate().filter_map(|(index, value)| Some((index, value?))).collect()
        };
        let sent_bytes = collect_counter(SENT_BYTES_METRIC);
        let received_bytes = collect_counter(RECEIVED_BYTES_METRIC);
        Self { time, cpu_seconds, resident_mib, sent_bytes, received_bytes }
    }

    /// Returns the use between `start` and this snapshot, in which `block_count` blocks were final.
    pub fn compute_usage(&self, start: &Self, block_count: u64) -> ResourceUsage {
        let (seconds, blocks) = ((self.time - start.time).as_secs_f64(), block_count as f64);
        ResourceUsage {
            cpu_cores: summarize_increase(&start.cpu_seconds, &self.cpu_seconds, seconds),
            resident_mib: NodeStatistic::summarize_values(self.resident_mib.values().copied()),
            sent_bytes_per_block: summarize_increase(&start.sent_bytes, &self.sent_bytes, blocks),
            received_bytes_per_block: summarize_increase(
                &start.received_bytes,
                &self.received_bytes,
                blocks,
            ),
        }
    }
}

/// Omits a node whose counter decreased, since it restarted.
fn summarize_increase(
    start: &BTreeMap<usize, f64>,
    end: &BTreeMap<usize, f64>,
    divisor: f64,
) -> Option<NodeStatistic> {
    let rates = end.iter().filter_map(|(index, value)| Some((value - start.get(index)?) / divisor));
    NodeStatistic::summarize_values(rates.filter(|rate| rate.is_finite() && *rate >= 0.0))
}

/// Returns the CPU time in seconds and the resident memory in MiB.
fn read_process_usage(source: &ResourceSource) -> Option<(f64, f64)> {
    let read_file = |name| std::fs::read_to_string(format!("/proc/{}/{name}", source.pid)).ok();
    read_file("cmdline").filter(|arguments| arguments.contains(&source.data_directory))?;
    // The fields after the command name start with field 3; utime and stime are 14 and 15.
    let stat = read_file("stat")?;
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: f64 = times.map(|field| field.parse::<f64>().ok()).sum::<Option<_>>()?;
    let status = read_file("status")?;
    let resident = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?;
    let resident_kib: f64 = resident.split_whitespace().next()?.parse().ok()?;
    Some((ticks / CLOCK_TICKS_PER_SECOND, resident_kib / 1024.0))
}

async fn fetch_metrics(client: Option<reqwest::Client>, url: Option<String>) -> Option<String> {
    let mut url = reqwest::Url::parse(&url?).ok()?;
    if url.path() == "/" {
        url.set_path("/metrics");
    }
    client?.get(url).send().await.ok()?.error_for_status().ok()?.text().await.ok()
}

/// Returns the sum over all label sets of the counter `name` in a Prometheus text `page`.
fn sum_counter(page: &str, name: &str) -> Option<f64> {
    let parse_value = |line: &str| {
        let remainder = line.strip_prefix(name).filter(|rest| rest.starts_with([' ', '{']))?;
        remainder.rsplit('}').next()?.split_whitespace().next()?.parse::<f64>().ok()
    };
    page.lines().filter_map(parse_value).reduce(|sum, value| sum + value)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_counter_over_label_sets() {
        let page = "# TYPE bytes counter\nbytes{kind=\"a b\"} 5\nbytes 2.5e1 1700\nbytes_max 9\n";
        assert_eq!(sum_counter(page, "bytes"), Some(30.0));
        assert_eq!(sum_counter(page, "absent"), None);
    }

    #[test]
    fn omits_restarted_and_unmeasured_nodes() {
        let start = BTreeMap::from([(0, 10.0), (1, 10.0), (2, 90.0)]);
        let end = BTreeMap::from([(0, 30.0), (1, 50.0), (2, 5.0), (3, 70.0)]);
        let expected = NodeStatistic { mean: 15.0, max: 20.0, node_count: 2 };
        assert_eq!(summarize_increase(&start, &end, 2.0), Some(expected));
        assert_eq!(summarize_increase(&start, &end, 0.0), None);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn reads_process_only_if_its_arguments_match() {
        let read_usage = |data_directory| {
            let pid = std::process::id();
            read_process_usage(&ResourceSource { pid, data_directory, metrics_url: None })
        };
        assert!(read_usage(std::env::args().next().unwrap()).unwrap().1 > 0.0);
        assert_eq!(read_usage("/another/data-directory".to_owned()), None);
    }
}
