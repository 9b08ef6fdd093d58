//! `dervanta bench-reads`: closed-loop account reads against one node.

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_devnet::DevnetManifest;
use dervanta_devnet::process::raise_open_file_limit;
use serde::Serialize;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::CriticalPath;
use super::resources::ResourceSnapshot;

const MAX_CONNECTION_COUNT: i64 = 4096;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

/// Measures the CPU cost of reads at one node, and their effect on its votes.
#[derive(Debug, Clone, clap::Args)]
pub struct ReadBenchOptions {
    /// Path of the devnet's devnet.json
    #[arg(long, value_name = "FILE")]
    pub devnet: PathBuf,
    /// Index of the node to read from
    #[arg(long, default_value_t = 0)]
    pub node_index: usize,
    /// Connections, each with one request in flight
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..=MAX_CONNECTION_COUNT))]
    pub connections: u32,
    /// Length of each phase: no reads, reads without proofs, and reads with proofs
    #[arg(long, default_value = "15s", value_parser = dervanta_devnet::parse_duration)]
    pub duration: Duration,
}

/// The result of one phase.
#[derive(Debug, Clone, Serialize)]
pub struct ReadPhase {
    /// `idle`, `without_proof` or `with_proof`.
    pub name: &'static str,
    /// Successful reads divided by elapsed time.
    pub reads_per_second: f64,
    /// CPU time of the whole node, consensus included, divided by elapsed time.
    pub cpu_cores: f64,
    /// `reads_per_second` divided by `cpu_cores`.
    pub reads_per_core_second: f64,
    /// Number of requests that failed or got an error status.
    pub error_count: u64,
    /// The node's stage times during the phase.
    pub stages: CriticalPath,
}

/// The result of a run.
#[derive(Debug, Clone, Serialize)]
pub struct ReadBenchReport {
    /// Version of the report format.
    pub version: u32,
    /// The phases, in order.
    pub phases: Vec<ReadPhase>,
}

impl ReadBenchReport {
    const VERSION: u32 = 1;
}

/// Runs the three phases. Fails if the node's metrics are unavailable, or if every read fails.
pub async fn run_read_bench(options: ReadBenchOptions) -> Result<ReadBenchReport> {
    raise_open_file_limit();
    let ReadBenchOptions { node_index, connections, duration, .. } = options;
    let DevnetManifest { nodes, account_count, .. } = DevnetManifest::read(&options.devnet)?;
    ensure!(account_count > 0, "{} has account_count 0", options.devnet.display());
    let node = nodes.get(node_index).with_context(|| {
        format!("--node-index is {node_index}, but the devnet has {} nodes", nodes.len())
    })?;
    let metrics_urls = std::slice::from_ref(&node.metrics_url);
    let client = dervanta_client::create_http_client_builder().timeout(REQUEST_TIMEOUT).build()?;
    let mut phases = Vec::new();
    for (name, connection_count, with_proof) in [
        ("idle", 0, false),
        ("without_proof", connections, false),
        ("with_proof", connections, true),
    ] {
        eprintln!("phase {name}: {connection_count} connections for {duration:?}");
        let start_snapshot = ResourceSnapshot::scrape_nodes(metrics_urls).await;
        let start_time = Instant::now();
        let deadline = start_time.checked_add(duration).context("--duration is too long")?;
        let (client, api_url) = (client.clone(), node.api_url.clone());
        let reader = Reader { client, api_url, account_count, with_proof, deadline };
        let tasks: JoinSet<_> =
            (0..connection_count).map(|_| reader.clone().read_accounts()).collect();
        tokio::time::sleep_until(deadline).await;
        let (read_counts, error_counts): (Vec<_>, Vec<_>) =
            tasks.join_all().await.into_iter().unzip();
        let (read_count, error_count) =
            (read_counts.iter().sum::<u64>(), error_counts.iter().sum());
        ensure!(read_count > 0 || error_count == 0, "all {error_count} reads of {name} failed");
        let reads_per_second = read_count as f64 / start_time.elapsed().as_secs_f64();
        let end_snapshot = ResourceSnapshot::scrape_nodes(metrics_urls).await;
        let cpu_cores = (end_snapshot.compute_usage(&start_snapshot, 0).cpu_cores)
            .with_context(|| {
                format!("{} did not respond, or the node restarted", node.metrics_url)
            })?
            .mean;
        phases.push(ReadPhase {
            name,
            reads_per_second,
            cpu_cores,
            reads_per_core_second: reads_per_second / cpu_cores,
            error_count,
            stages: end_snapshot.compute_stages(&start_snapshot),
        });
    }
    Ok(ReadBenchReport { version: ReadBenchReport::VERSION, phases })
}

/// One closed loop. It does not decode responses, so that the node and not the client saturates.
#[derive(Clone)]
struct Reader {
    client: reqwest::Client,
    api_url: String,
    account_count: u32,
    with_proof: bool,
    deadline: Instant,
}

impl Reader {
    /// Reads uniformly random accounts, and returns the numbers of successes and of errors.
    async fn read_accounts(self) -> (u64, u64) {
        let (mut read_count, mut error_count) = (0, 0);
        while Instant::now() < self.deadline {
            match self.read_account(rand::random_range(0..self.account_count)).await {
                Ok(()) => read_count += 1,
                Err(_) => error_count += 1,
            }
        }
        (read_count, error_count)
    }

    async fn read_account(&self, index: u32) -> reqwest::Result<()> {
        let url = format!("{}/v1/accounts/{index}?proof={}", self.api_url, self.with_proof);
        self.client.get(url).send().await?.error_for_status()?.bytes().await.map(drop)
    }
}

impl fmt::Display for ReadBenchReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for phase in &self.phases {
            writeln!(formatter, "Phase {}\n{}", phase.name, phase.stages)?;
        }
        write!(formatter, "Phase           reads/s   cores   reads/s for each core   errors")?;
        for phase in &self.phases {
            write!(
                formatter,
                "\n{:<14}{:>9.0}{:>8.3}{:>24.0}{:>9}",
                phase.name,
                phase.reads_per_second,
                phase.cpu_cores,
                phase.reads_per_core_second,
                phase.error_count
            )?;
        }
        Ok(())
    }
}
