//! `testnet report`: merges the records of all machines into one checked report.

mod chain;
mod chart;
mod coverage;
mod hosts;
mod inputs;
mod markdown;
mod membership;
mod phase;
mod plots;
mod run;
mod timeline;

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use dervanta_devnet::DevnetManifest;
use dervanta_devnet::configuration::Configuration;
use dervanta_devnet::layout::Layout;
use dervanta_history::{BlockStatistics, Violation};
use dervanta_storage::write_file_atomically;
use dervanta_types::{ChainId, Parameters};
use serde::Serialize;

use self::chain::ChainCheck;
use self::hosts::{StartTimes, merge_log_messages};
use self::inputs::Records;
use self::phase::{PeriodReport, PhaseReport};
use self::run::MergedRun;
use self::timeline::TimelineInterval;
use super::{LoadRecord, LoadStep, LogMessage, NodeExit, Plan, StartCause};

const REPORT_VERSION: u32 = 1;
/// A shorter time between two samples of a generator gives no reliable CPU rate.
const MIN_CPU_INTERVAL_MS: u64 = 1000;

/// Options of `dervanta testnet report`.
#[derive(Debug, Clone, clap::Args)]
pub struct ReportOptions {
    /// The directory that `prepare` wrote
    #[arg(long, value_name = "D")]
    pub directory: PathBuf,
    /// Directory for report.json, report.md and the plots
    #[arg(long, value_name = "O")]
    pub output_directory: PathBuf,
    /// The plan of the run [default: the one in the load records]
    #[arg(long, value_name = "FILE")]
    pub plan: Option<PathBuf>,
    /// Load, host and churn records, or directories that hold them at any depth
    #[arg(required = true, value_name = "INPUT")]
    pub inputs: Vec<PathBuf>,
}

/// The content of `report.json`. Its [`Display`](std::fmt::Display) form is the start of `report.md`.
#[derive(Debug, Clone, Serialize)]
pub struct TestnetReport {
    /// Version of this format.
    pub version: u32,
    /// The chain.
    pub chain_id: ChainId,
    /// Its parameters.
    pub parameters: Parameters,
    /// Number of genesis validators.
    pub node_count: usize,
    /// Number of hosts.
    pub host_count: usize,
    /// The plan.
    pub plan: Plan,
    /// Start of the first phase, in Unix seconds.
    pub start_time: u64,
    /// Each missing machine, partial record and unreadable file. Empty for a complete run.
    pub gaps: Vec<String>,
    /// Number of violations, on one load machine or between machines.
    pub violations: u64,
    /// The first of those.
    pub violation_details: Vec<Violation>,
    /// Number of raw and verified answers that the load machines checked.
    pub checked_answer_count: u64,
    /// Number of beacons, block IDs, timestamps and state roots that were compared with an earlier
    /// report of the same height.
    pub compared_value_count: u64,
    /// All phases together.
    pub total: PeriodReport,
    /// Each phase.
    pub phases: Vec<PhaseReport>,
    /// The nodes that started before the first phase, by cause.
    pub initial_starts: BTreeMap<StartCause, StartTimes>,
    /// Number of exits that the plan does not contain, at any time.
    pub unexpected_exit_count: usize,
    /// The first of those on each host.
    pub unexpected_exits: Vec<NodeExit>,
    /// The most frequent warnings and errors of honest nodes.
    pub log_messages: Vec<LogMessage>,
    /// Each load machine.
    pub generators: Vec<GeneratorReport>,
    /// The run in steps of 10 s.
    pub timeline: Vec<TimelineInterval>,
    /// Every replayed block.
    pub blocks: Vec<BlockStatistics>,
}

/// The state and the resource use of one load machine.
#[derive(Debug, Clone, Serialize)]
pub struct GeneratorReport {
    /// Its load index.
    pub index: u32,
    /// The step in which its record ends.
    pub step: LoadStep,
    /// Number of its cores.
    pub core_count: usize,
    /// Highest CPU use between two samples, during the phases.
    pub peak_cpu_cores: Option<f64>,
    /// Highest resident memory.
    pub peak_resident_mib: Option<u64>,
}

impl GeneratorReport {
    fn summarize_record(load: &LoadRecord) -> Self {
        let start_ms = load.start_time * 1000;
        let period_ms = start_ms..start_ms + load.plan.get_duration().as_millis() as u64;
        let rates = load.samples.array_windows().filter_map(|[first, last]| {
            let elapsed_ms = last.time_ms.saturating_sub(first.time_ms);
            (period_ms.contains(&first.time_ms) && elapsed_ms >= MIN_CPU_INTERVAL_MS)
                .then(|| last.cpu_ms.saturating_sub(first.cpu_ms) as f64 / elapsed_ms as f64)
        });
        Self {
            index: load.shard.get_index(),
            step: load.step,
            core_count: load.core_count,
            peak_cpu_cores: rates.reduce(f64::max),
            peak_resident_mib: load.samples.last().map(|sample| sample.peak_resident_mib),
        }
    }
}

/// Merges the inputs, and writes `report.json`, `report.md` and the plots. A violation or a missing
/// record is part of the report, and not an error.
pub fn write_report(options: &ReportOptions) -> Result<TestnetReport> {
    let layout = Layout(options.directory.clone());
    let configuration = Configuration::read(&layout.get_configuration_path())?;
    let chain_id = DevnetManifest::read(&layout.get_manifest_path())?.chain_id;
    let plan = options.plan.as_deref().map(Plan::read).transpose()?;
    let records = Records::read_paths(&options.inputs, chain_id, plan)?;
    let report = build_report(&records, chain_id, &configuration);

    let directory = &options.output_directory;
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create --output-directory {}", directory.display()))?;
    let write_file =
        |name: &str, content: &[u8]| write_file_atomically(directory.join(name), content, 0o644);
    write_file("report.json", &serde_json::to_vec_pretty(&report)?)?;
    write_file("report.md", markdown::format_report(&report).as_bytes())?;
    for (name, draw_plot) in plots::PLOTS {
        let svg = draw_plot(&report).with_context(|| format!("cannot draw {name}.svg"))?;
        write_file(&format!("{name}.svg"), svg.as_bytes())?;
    }
    Ok(report)
}

fn build_report(
    records: &Records,
    chain_id: ChainId,
    configuration: &Configuration,
) -> TestnetReport {
    let check = ChainCheck::compare_records(records);
    let run = MergedRun::merge_records(records, configuration.parameters.round_interval_ms);
    let (phases, total) = run.summarize_phases();
    let (loads, hosts) = (records.loads.values(), records.hosts.values());
    let mut unexpected_exits: Vec<_> =
        hosts.clone().flat_map(|host| &host.unexpected_exits).cloned().collect();
    unexpected_exits.sort_by_key(|exit| exit.offset_ms);
    TestnetReport {
        version: REPORT_VERSION,
        chain_id,
        parameters: configuration.parameters.clone(),
        node_count: configuration.get_node_count(),
        host_count: configuration.hosts.len(),
        plan: records.plan.clone(),
        start_time: records.start_time,
        gaps: coverage::list_gaps(records, configuration.hosts.len()),
        violations: check.violation_count,
        violation_details: check.violations,
        checked_answer_count: (loads.clone().map(|load| load.checked_answer_count))
            .fold(0, u64::saturating_add),
        compared_value_count: check.compared_value_count,
        total,
        phases,
        initial_starts: StartTimes::summarize_period(records, &(0..records.get_start_ms())),
        unexpected_exit_count: (hosts.map(|host| host.unexpected_exit_count))
            .fold(0, usize::saturating_add),
        unexpected_exits,
        log_messages: merge_log_messages(records),
        generators: loads.map(GeneratorReport::summarize_record).collect(),
        timeline: run.build_timeline(),
        blocks: run.blocks,
    }
}
