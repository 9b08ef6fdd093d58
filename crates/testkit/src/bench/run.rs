//! The phases of a run: catch up, set up, offer load, drain and check.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use dervanta_client::{Client, ClientConfig, NodeClient};
use dervanta_node::genesis::Genesis;
use dervanta_types::clock::get_unix_time_ms;
use tokio::task::JoinSet;
use tokio::time::Instant;

use super::load::{Schedule, SharedWorkload, print_progress};
use super::report::compute_finalized_rate;
use super::resources::ResourceSnapshot;
use super::sender::Sender;
use super::*;
use crate::devnet::DevnetManifest;
use crate::devnet::process::raise_open_file_limit;
use crate::history::{ExchangeLog, History, Timeline, TransactionRecord};
use crate::replay::BlockSource;
use crate::testnet::open_genesis;

/// Maximum number of transactions in a run. The history keeps a record of each in memory.
const MAX_OFFERED_COUNT: u64 = 100_000_000;

/// Runs the load and the checks. Fails if the checks cannot be completed.
pub async fn run_bench(options: BenchOptions) -> Result<BenchReport> {
    run_controlled_bench(options, BenchControl::default()).await
}

/// Runs like [`run_bench`], for a caller that injects faults at the same time.
pub async fn run_controlled_bench(
    options: BenchOptions,
    control: BenchControl,
) -> Result<BenchReport> {
    let workload = SharedWorkload::default();
    let schedule = create_schedule(&options, &workload)?;
    let mut run = Run::connect_devnet(options, &control, workload).await?;
    let setup_records = run.execute_setup(&schedule).await?;
    run.execute_load(&schedule, &control, setup_records).await
}

fn create_schedule(options: &BenchOptions, workload: &SharedWorkload) -> Result<Schedule> {
    let BenchOptions { rate, duration, rush, .. } = *options;
    ensure!(rate > 0, "--rate must be at least 1");
    if let Some(path) = &options.trace {
        let entries = read_trace(path, rate);
        return Ok(Schedule::Trace(entries.with_context(|| format!("trace {}", path.display()))?));
    }
    let profile = RateProfile::new(rate, duration, rush)?;
    let request_count = profile.count_requests();
    ensure!(
        (1..=MAX_OFFERED_COUNT).contains(&request_count),
        "--rate {rate} for --duration {duration:?} is {request_count} transactions; \
         expected 1 to {MAX_OFFERED_COUNT}"
    );
    Ok(Schedule::Generated { workload: workload.clone(), profile })
}

fn read_trace(path: &Path, rate: u32) -> Result<Vec<TraceEntry>> {
    Ok(parse_trace(&std::fs::read(path)?, rate)?)
}

struct Run {
    options: BenchOptions,
    seed: u64,
    genesis: Genesis,
    metrics_urls: Vec<String>,
    keyring: Arc<Keyring>,
    history: Arc<History>,
    client: Client,
    sender: Sender,
    exchange_log: Option<Arc<ExchangeLog>>,
    monitor_task: JoinSet<()>,
    /// Dropping the set aborts the replay.
    _replay_task: JoinSet<()>,
}

impl Run {
    /// Starts the replay and the monitor, and waits until the replay has caught up.
    async fn connect_devnet(
        options: BenchOptions,
        control: &BenchControl,
        workload: SharedWorkload,
    ) -> Result<Self> {
        raise_open_file_limit();
        let manifest = DevnetManifest::read(&options.devnet)?;
        ensure!(!manifest.nodes.is_empty(), "{} lists no nodes", options.devnet.display());
        ensure!(manifest.account_count > 0, "{} has account_count 0", options.devnet.display());
        let genesis = open_genesis(&manifest.genesis_directory)?;
        let chain_id = manifest.chain_id;
        ensure!(genesis.chain_id == chain_id, "genesis is not that of chain {chain_id}");
        let untrusted_nodes = options.untrusted_nodes.iter().copied().collect();
        let (history, verifier) = History::load_genesis(&genesis, untrusted_nodes)?;
        control.history.get_or_init(|| history.clone());

        let exchange_log = options.history.as_deref().map(ExchangeLog::create_file).transpose()?;
        let observer = exchange_log.clone().map(ExchangeLog::into_observer);
        let endpoints = manifest.list_api_urls();
        let first_node = NodeClient::new(&endpoints[0]).with_observer(observer.clone());
        let nodes: Vec<_> = endpoints.iter().map(|url| first_node.with_endpoint(url)).collect();
        let config = ClientConfig { observer, ..ClientConfig::new(endpoints, chain_id) };
        let client = Client::connect(config).await.context("cannot connect to the devnet")?;

        let (mut replay_task, mut monitor_task) = (JoinSet::new(), JoinSet::new());
        let source = BlockSource::new(nodes.clone(), verifier);
        replay_task.spawn(history.clone().follow_blocks(source, move |model, block| {
            if let Some(workload) = workload.lock().as_mut() {
                workload.observe_block(model, block);
            }
        }));
        history.catch_up_replay(&client, options.get_step_timeout()).await?;
        monitor_task.spawn(history.clone().monitor_nodes(nodes));

        let keyring = Arc::new(Keyring::new(manifest.account_seed, manifest.account_count));
        let node_count = manifest.nodes.len();
        Ok(Self {
            seed: options.seed.unwrap_or_else(|| rand::random::<u32>().into()),
            sender: Sender::new(
                client.clone(),
                chain_id,
                node_count,
                history.clone(),
                keyring.clone(),
            ),
            metrics_urls: manifest.nodes.into_iter().map(|node| node.metrics_url).collect(),
            _replay_task: replay_task,
            options,
            genesis,
            keyring,
            history,
            client,
            exchange_log,
            monitor_task,
        })
    }

    /// Creates the first draws and listings of the default mix, or checks the senders of a trace.
    async fn execute_setup(&mut self, schedule: &Schedule) -> Result<Vec<TransactionRecord>> {
        let requests = match schedule {
            Schedule::Generated { workload, .. } => {
                let (model, parameters) =
                    (self.history.read_model(), &self.genesis.header.parameters);
                let new_workload =
                    Workload::new(self.seed, self.keyring.clone(), &model, parameters);
                workload.lock().insert(new_workload).generate_setup(
                    &model,
                    self.options.rate,
                    get_unix_time_ms(),
                )
            }
            Schedule::Trace(entries) => {
                let model = self.history.read_model();
                for TraceEntry { line_number, request: Request { sender, .. }, .. } in entries {
                    ensure!(
                        self.keyring.find_seed(&model, *sender).is_some(),
                        "trace line {line_number}: the devnet has no key for sender {sender}"
                    );
                }
                return Ok(Vec::new());
            }
        };
        eprintln!("seed {}: sending {} setup transactions", self.seed, requests.len());
        let now = Instant::now();
        self.sender.send_requests(requests.into_iter().map(|request| (now, request)).collect());
        let records = self.sender.drain_batches(self.options.get_step_timeout()).await;
        let counts = OutcomeCounts::count_outcomes(&records);
        if counts.applied < counts.offered {
            eprintln!("warning: the setup is incomplete ({counts}), which changes the mix");
        }
        let height = self.client.get_highest_height();
        self.history.wait_for_height(height, self.options.get_step_timeout()).await?;
        Ok(records)
    }

    async fn execute_load(
        mut self,
        schedule: &Schedule,
        control: &BenchControl,
        setup_records: Vec<TransactionRecord>,
    ) -> Result<BenchReport> {
        let (history, timeout) = (self.history.clone(), self.options.get_step_timeout());
        let start_height = history.get_replayed_height();
        let start_snapshot = ResourceSnapshot::scrape_nodes(&self.metrics_urls).await;
        self.monitor_task.spawn(print_progress(history.clone(), self.sender.get_records()));
        let load_start_ms = get_unix_time_ms();
        control.load_started.cancel();
        schedule.offer_load(&mut self.sender, &history, &control.stop_load).await;

        let records = self.sender.drain_batches(self.options.drain_timeout).await;
        let end_height = history.get_replayed_height().max(self.client.get_highest_height());
        let end_snapshot = ResourceSnapshot::scrape_nodes(&self.metrics_urls).await;
        self.monitor_task.shutdown().await;
        let counts = OutcomeCounts::count_outcomes(&records);
        eprintln!("{counts}; checking the history");
        let check =
            history.check_final_state(&self.client, setup_records.iter().chain(&records), timeout);
        check.await.context("the history checks cannot be completed")?;
        if let Some(log) = &self.exchange_log {
            log.flush_file()?;
        }

        let mut blocks = history.get_blocks_after(start_height);
        blocks.truncate((end_height.0 - start_height.0) as usize);
        let timestamps_ms = blocks.iter().map(|block| (block.height, block.timestamp_ms)).collect();
        let round_interval_ms = self.genesis.header.parameters.round_interval_ms;
        let node_stages = end_snapshot.compute_stages(&start_snapshot);
        let stages = node_stages.add_client_stages(&records, &timestamps_ms, round_interval_ms);
        let intervals = Intervals::summarize_records(&records);
        let rush_recovery = self.options.rush.map(|rush| {
            intervals.measure_recovery(rush.get_end(), self.options.get_latency_limit())
        });
        let checker = history.lock_checker();
        Ok(BenchReport {
            version: BenchReport::VERSION,
            seed: self.seed,
            counts,
            violations: checker.get_violation_count(),
            latency_ms: LatencyPercentiles::compute_percentiles(&records),
            finalized_per_second: compute_finalized_rate(&records),
            blocks: BlockSummary::summarize_blocks(&blocks),
            nodes: end_snapshot.compute_usage(&start_snapshot, blocks.len() as u64),
            traffic_per_block: end_snapshot.compute_traffic(&start_snapshot, blocks.len() as u64),
            stages,
            intervals,
            rush_recovery,
            setup_transaction_count: setup_records.len() as u64,
            checked_answer_count: checker.get_sample_count(),
            violation_details: checker.get_violations().to_vec(),
            timeline: Timeline {
                load_start_ms,
                first_seen_ms: checker.get_first_seen_ms().clone(),
                transactions: records,
            },
        })
    }
}
