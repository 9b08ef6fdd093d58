//! The phases of a run: catch up, set up, offer load, drain and check.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_client::Client;
use dervanta_devnet::files::read_text_file;
use dervanta_history::{ExchangeLog, History, Timeline};
use dervanta_types::clock::get_unix_time_ms;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use super::report::compute_finalized_rate;
use super::resources::ResourceSnapshot;
use super::*;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(3);
/// About three million entries.
const MAX_TRACE_BYTES: u64 = 256 << 20;
/// Maximum number of transactions in a run. The history keeps a record of each in memory.
pub const MAX_OFFERED_COUNT: u64 = 100_000_000;

/// Runs the load and the checks. Fails if the checks cannot be completed.
pub async fn run_bench(options: BenchOptions) -> Result<BenchReport> {
    run_controlled_bench(options, BenchControl::default()).await
}

/// Runs like [`run_bench`], for a caller that injects faults at the same time.
pub async fn run_controlled_bench(
    options: BenchOptions,
    control: BenchControl,
) -> Result<BenchReport> {
    let schedule = create_schedule(&options)?;
    let exchange_log = options.history.as_deref().map(ExchangeLog::create_file).transpose()?;
    let observer = exchange_log.clone().map(ExchangeLog::into_observer);
    let untrusted_nodes = options.untrusted_nodes.iter().copied().collect();
    let session = Session::start_replay(&options.devnet, Shard::WHOLE, untrusted_nodes, observer)?;
    if options.allow_clock_steps {
        session.history.lock_checker().allow_clock_steps();
    }
    control.history.get_or_init(|| session.history.clone());
    let client = session.connect_client(options.get_step_timeout()).await?;
    let seed = options.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let run = Run { monitor_tasks: session.start_monitor(), options, seed, session, client };
    run.execute_setup(&schedule).await?;
    let report = run.execute_load(&schedule, &control).await?;
    exchange_log.map(|log| log.flush_file()).transpose()?;
    Ok(report)
}

fn create_schedule(options: &BenchOptions) -> Result<Schedule> {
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
    Ok(Schedule::Generated(profile))
}

fn read_trace(path: &Path, rate: u32) -> Result<Vec<TraceEntry>> {
    Ok(parse_trace(read_text_file(path, MAX_TRACE_BYTES)?.as_bytes(), rate)?)
}

/// Prints a line to stderr at each [`PROGRESS_INTERVAL`], until it is dropped.
async fn print_progress(history: Arc<History>, records: Arc<RecordLog>) {
    let start = Instant::now();
    loop {
        sleep(PROGRESS_INTERVAL).await;
        let (seconds, height) = (start.elapsed().as_secs(), history.get_replayed_height());
        let violation_count = history.lock_checker().get_violation_count();
        let counts = records.get_counts();
        eprintln!("{seconds:>4} s, height {height}: {counts}; {violation_count} violations");
    }
}

struct Run {
    options: BenchOptions,
    seed: u64,
    session: Session,
    client: Client,
    monitor_tasks: JoinSet<()>,
}

impl Run {
    /// Creates the first draws and listings of the default mix, or checks the senders of a trace.
    async fn execute_setup(&self, schedule: &Schedule) -> Result<()> {
        let Self { options, session, .. } = self;
        let Schedule::Trace(entries) = schedule else {
            let timeout = options.get_step_timeout();
            return session
                .set_up_workload(&self.client, options.mix, self.seed, options.rate, timeout)
                .await;
        };
        let model = session.history.read_model();
        for TraceEntry { line_number, request: Request { sender, .. }, .. } in entries {
            ensure!(
                session.view.keyring.has_account(&model, *sender),
                "trace line {line_number}: the devnet has no key for sender {sender}"
            );
        }
        Ok(())
    }

    async fn execute_load(
        mut self,
        schedule: &Schedule,
        control: &BenchControl,
    ) -> Result<BenchReport> {
        let (session, client) = (&self.session, &self.client);
        let history = &session.history;
        let nodes = &session.manifest.nodes;
        let metrics_urls: Vec<_> = nodes.iter().map(|node| node.metrics_url.clone()).collect();
        let start_height = history.get_replayed_height();
        let start_snapshot = ResourceSnapshot::scrape_nodes(&metrics_urls).await;
        self.monitor_tasks.spawn(print_progress(history.clone(), session.load_records.clone()));
        let load_start_ms = get_unix_time_ms();
        control.load_started.cancel();
        let sender =
            session.offer_load(client, self.options.players, schedule, &control.stop_load).await;

        sender.drain_batches(self.options.drain_timeout).await;
        let end_height = history.get_replayed_height().max(client.get_highest_height());
        let end_snapshot = ResourceSnapshot::scrape_nodes(&metrics_urls).await;
        self.monitor_tasks.shutdown().await;
        let counts = session.load_records.get_counts();
        eprintln!("{counts}; checking the history");
        session.check_final_state(client, self.options.get_step_timeout()).await?;
        session.check_transactions(true);

        let records = session.load_records.take_records();
        let mut blocks = history.get_blocks_after(start_height);
        blocks.truncate((end_height.0 - start_height.0) as usize);
        let timestamps_ms = blocks.iter().map(|block| (block.height, block.timestamp_ms)).collect();
        let round_interval_ms = session.parameters.round_interval_ms;
        let node_stages = end_snapshot.compute_stages(&start_snapshot);
        let stages = node_stages.add_client_stages(&records, &timestamps_ms, round_interval_ms);
        let intervals = Intervals::summarize_records(&records);
        let rush_recovery = self.options.rush.map(|rush| {
            intervals.measure_recovery(rush.get_end(), self.options.get_latency_limit())
        });
        let latency_ms = LatencyPercentiles::compute_percentiles(&records);
        let sends = SendFigures::summarize_records(&records);
        let checker = history.lock_checker();
        Ok(BenchReport {
            version: BenchReport::VERSION,
            seed: self.seed,
            counts,
            violations: checker.get_violation_count(),
            latency_ms,
            generator_warnings: sends.list_warnings(latency_ms),
            sends,
            finalized_per_second: compute_finalized_rate(&records),
            blocks: BlockSummary::summarize_blocks(&blocks),
            nodes: end_snapshot.compute_usage(&start_snapshot, blocks.len() as u64),
            traffic_per_block: end_snapshot.compute_traffic(&start_snapshot, blocks.len() as u64),
            stages,
            intervals,
            rush_recovery,
            setup_transaction_count: session.setup_records.get_counts().offered,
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
