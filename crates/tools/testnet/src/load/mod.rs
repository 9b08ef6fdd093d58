//! `testnet load`: one shard of the bench, on the wall clock of a plan.

mod flood;
mod record;
mod recorder;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use dervanta_client::Client;
use dervanta_devnet::configuration::Configuration;
use dervanta_devnet::layout::Layout;
use dervanta_devnet::run_until_signal;
use dervanta_history::History;
use dervanta_load::{
    LatencyPercentiles, MAX_OFFERED_COUNT, MAX_RATE, Mix, OutcomeCounts, PlayerOptions,
    RateProfile, Schedule, Session, Shard,
};
use serde::Serialize;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use self::flood::send_floods;
pub use self::record::{FloodCounts, GeneratorSample, LoadRecord, LoadStep};
use self::recorder::LoadRecorder;
use super::Plan;
use super::timeline::{Timeline, convert_to_offset_ms, print_progress};

/// The setup starts this many rounds before the load. Its draws would close during a longer wait.
const SETUP_ROUND_COUNT: u64 = 4;
const MIN_SETUP_LEAD_MS: u64 = 5000;
/// Timeout of one attempt to connect, and of each step of the setup and of the final check.
const STEP_TIMEOUT: Duration = Duration::from_secs(30);
const CONNECT_RETRY_DELAY: Duration = Duration::from_secs(1);
/// A node is untrusted from this long before its first lie, which allows for clock differences.
const DISTRUST_LEAD_MS: i64 = 2000;

/// Options of `dervanta testnet load`.
#[derive(Debug, Clone, clap::Args)]
pub struct LoadOptions {
    /// The directory that `prepare` wrote
    #[arg(long, value_name = "D")]
    pub directory: PathBuf,
    /// TOML file with the rate and the phases
    #[arg(long, value_name = "FILE")]
    pub plan: PathBuf,
    /// Start of the first phase
    #[arg(long, value_name = "UNIX_SECONDS", value_parser = clap::value_parser!(u64).range(..=u64::from(u32::MAX)))]
    pub start_time: u64,
    /// Index of this load machine, from 0
    #[arg(long, value_name = "J", default_value_t = 0)]
    pub load_index: u32,
    /// Number of load machines
    #[arg(long, value_name = "C", default_value_t = 1)]
    pub load_count: u32,
    /// File for the record, which is replaced every 10 s
    #[arg(long, value_name = "FILE")]
    pub output: PathBuf,
    /// Time to wait for outcomes after the last phase
    #[arg(long, default_value = "60s", value_parser = dervanta_devnet::parse_duration)]
    pub drain_timeout: Duration,
    /// Time for the final check, which follows the drain
    #[arg(long, default_value = "60s", value_parser = dervanta_devnet::parse_duration)]
    pub check_timeout: Duration,
    /// How the transactions are divided among clients.
    #[command(flatten)]
    pub players: PlayerOptions,
}

/// The totals of one load machine. Its record has the details.
#[derive(Debug, Clone, Serialize)]
pub struct LoadSummary {
    /// Outcomes of the offered transactions.
    #[serde(flatten)]
    pub counts: OutcomeCounts,
    /// Number of violations.
    pub violations: u64,
    /// Time from the scheduled send time to the verified receipt.
    pub latency_ms: LatencyPercentiles,
    /// Why the load or the final check is incomplete.
    pub error: Option<String>,
}

/// Offers this machine's share of the plan's rate, and keeps `options.output` current. After the
/// first write of that file, a failure or a signal ends the run with [`LoadSummary::error`].
pub async fn run_load(options: LoadOptions) -> Result<LoadSummary> {
    let plan = Plan::read_timed(&options.plan)?;
    let shard = Shard::new(options.load_index, options.load_count)?;
    let timeline = Timeline { start_time: options.start_time };
    timeline.check_remaining_time(convert_to_offset_ms(plan.get_duration()))?;
    check_load_size(&plan, shard)?;

    let layout = Layout(options.directory.clone());
    let sets = plan.resolve_nodes(&Configuration::read(&layout.get_configuration_path())?)?;
    let session = Session::start_replay(&layout.get_manifest_path(), shard, BTreeSet::new(), None)?;
    let phase_ranges = plan.list_phase_ranges();
    let mut tasks = JoinSet::new();
    for (conditions, range) in plan.list_conditions(&sets).into_iter().zip(&phase_ranges) {
        let offset_ms = convert_to_offset_ms(range.start) - DISTRUST_LEAD_MS;
        tasks.spawn(distrust_nodes(session.history.clone(), timeline, offset_ms, conditions.lying));
    }
    let record = LoadRecord {
        chain_id: session.manifest.chain_id,
        plan: plan.clone(),
        start_time: options.start_time,
        shard,
        core_count: std::thread::available_parallelism()?.get(),
        step: LoadStep::Waiting,
        error: None,
        samples: Vec::new(),
        checked_answer_count: 0,
        violation_count: 0,
        violations: Vec::new(),
        floods: Default::default(),
        blocks: Vec::new(),
        block_usages: Vec::new(),
        transactions: Vec::new(),
    };
    let recorder = Arc::new(LoadRecorder::new(session, options.output.clone(), record));
    recorder.write_record()?;
    let end_offsets_ms = phase_ranges.iter().map(|range| convert_to_offset_ms(range.end)).collect();
    tasks.spawn(recorder.clone().write_periodically(timeline, end_offsets_ms));
    tasks.spawn(send_floods(recorder.clone(), plan.clone(), shard, timeline));

    let mut result = Err(anyhow!("a signal stopped the command"));
    run_until_signal(async {
        result = execute_steps(&options, &recorder, &plan, shard).await;
        Ok(())
    })
    .await?;
    tasks.shutdown().await;
    let session = &recorder.session;
    session.check_transactions(result.is_ok());
    match &result {
        Ok(()) => recorder.set_step(LoadStep::Complete),
        Err(error) => recorder.set_error(error),
    }
    recorder.write_record()?;
    let violations = session.history.lock_checker().get_violation_count();
    Ok(LoadSummary {
        counts: session.load_records.get_counts(),
        violations,
        latency_ms: session.load_records.read_records(LatencyPercentiles::compute_percentiles),
        error: result.err().map(|error| format!("{error:#}")),
    })
}

/// Returns the send times of `shard` from `offset` after the start of the first phase. A late load
/// omits the transactions that it has missed, so the phases keep their times.
fn create_profile(plan: &Plan, shard: Shard, offset: Duration) -> RateProfile {
    let ranges = (plan.list_phase_ranges().into_iter())
        .map(|range| range.start.saturating_sub(offset)..range.end.saturating_sub(offset));
    let rates = plan.list_rates().into_iter().map(|rate| shard.compute_share(rate));
    RateProfile::from_periods(ranges.zip(rates))
}

pub(super) fn check_load_size(plan: &Plan, shard: Shard) -> Result<()> {
    for total_rate in plan.list_rates().into_iter().chain([plan.rate]) {
        let rate = shard.compute_share(total_rate);
        ensure!(
            (1..=MAX_RATE).contains(&rate),
            "this machine's share of the plan's rate {total_rate} is {rate}; expected 1 to {MAX_RATE}"
        );
    }
    let request_count = create_profile(plan, shard, Duration::ZERO).count_requests();
    ensure!(
        request_count <= MAX_OFFERED_COUNT,
        "this machine's share is {request_count} transactions; expected at most {MAX_OFFERED_COUNT}"
    );
    Ok(())
}

async fn execute_steps(
    options: &LoadOptions,
    recorder: &Arc<LoadRecorder>,
    plan: &Plan,
    shard: Shard,
) -> Result<()> {
    let (rate, end_ms) =
        (shard.compute_share(plan.rate), convert_to_offset_ms(plan.get_duration()));
    let (session, timeline) = (&recorder.session, Timeline { start_time: options.start_time });
    let client = wait_for_network(session, timeline, end_ms).await?;
    let mut monitor = session.start_monitor();
    let lead_ms = (SETUP_ROUND_COUNT * session.parameters.round_interval_ms).max(MIN_SETUP_LEAD_MS);
    timeline.sleep_until(-lead_ms.cast_signed()).await;

    let seed = options.start_time * u64::from(Shard::MAX_COUNT) + u64::from(options.load_index);
    let mix = if plan.extended_mix { Mix::Extended } else { Mix::Default };
    let setup = async {
        if let Err(error) = session.set_up_workload(&client, mix, seed, rate, STEP_TIMEOUT).await {
            print_progress(timeline.get_offset_ms(), format!("warning: {error:#}"));
        }
    };
    let load = async {
        timeline.sleep_until(0).await;
        recorder.set_step(LoadStep::Sending);
        let offset = Duration::from_millis(timeline.get_offset_ms().max(0).cast_unsigned());
        let schedule = Schedule::Generated(create_profile(plan, shard, offset));
        let stop = CancellationToken::new();
        let players = PlayerOptions { tracked_sender: plan.tracked_sender, ..options.players };
        session.offer_load(&client, players, &schedule, &stop).await
    };
    // The first poll of the setup creates the workload. The load does not wait for its outcomes.
    let ((), sender) = tokio::join!(biased; setup, load);
    recorder.set_step(LoadStep::Draining);
    sender.drain_batches(options.drain_timeout).await;
    monitor.shutdown().await;

    recorder.set_step(LoadStep::Checking);
    recorder.clone().checkpoint_record(timeline).await;
    let check_timeout = options.check_timeout;
    (timeout(check_timeout, session.check_final_state(&client, STEP_TIMEOUT)).await)
        .with_context(|| format!("the final check exceeds --check-timeout {check_timeout:?}"))?
}

/// Retries until the chain is live and the replay has caught up, or until the offset `end_ms`.
async fn wait_for_network(session: &Session, timeline: Timeline, end_ms: i64) -> Result<Client> {
    let connect = async {
        loop {
            let error = match session.connect_client(STEP_TIMEOUT).await {
                Ok(client) => return client,
                Err(error) => format!("{error:#}"),
            };
            print_progress(timeline.get_offset_ms(), format!("waiting for the network: {error:?}"));
            sleep(CONNECT_RETRY_DELAY).await;
        }
    };
    tokio::select! {
        client = connect => Ok(client),
        () = timeline.sleep_until(end_ms) => Err(anyhow!("the chain was not live during the plan")),
    }
}

/// Until `offset_ms`, the raw answers of `nodes` are checked like those of any honest node.
async fn distrust_nodes(
    history: Arc<History>,
    timeline: Timeline,
    offset_ms: i64,
    nodes: BTreeSet<usize>,
) {
    timeline.sleep_until(offset_ms).await;
    spawn_blocking(move || history.lock_checker().distrust_nodes(nodes));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_shard_keeps_the_time_and_rate_of_a_burst() {
        let text = r#"
            version = 1
            rate = 20
            phases = [{ name = "a", duration = "3s" }, { name = "b", duration = "1s", rate = 200 }]"#;
        let (plan, shard) = (Plan::parse_text(text).unwrap(), Shard::new(1, 2).unwrap());
        let profile = create_profile(&plan, shard, Duration::from_secs(1));
        assert_eq!(profile.count_requests(), 120);
        let offsets_ms = [19, 20, 21].map(|index| profile.get_offset(index).unwrap().as_millis());
        assert_eq!(offsets_ms, [1900, 2000, 2010]);
    }
}
