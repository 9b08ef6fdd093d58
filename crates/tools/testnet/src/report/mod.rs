//! `testnet report`: merges the records of all machines into one checked report.

mod chain;
mod chart;
mod coverage;
mod document;
mod economy;
mod hosts;
mod inputs;
mod markdown;
mod markup;
mod membership;
mod phase;
mod plots;
mod run;
mod time;
mod timeline;

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use dervanta_devnet::DevnetManifest;
use dervanta_devnet::configuration::Configuration;
use dervanta_devnet::layout::Layout;
use dervanta_storage::write_file_atomically;
use dervanta_types::ChainId;

use self::chain::ChainCheck;
use self::document::GeneratorReport;
pub use self::document::TestnetReport;
use self::hosts::{StartTimes, merge_log_messages};
use self::inputs::Records;
use self::run::MergedRun;
use self::time::TimeReport;
use crate::Plan;

const REPORT_VERSION: u32 = 1;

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

/// Merges the inputs, and writes `report.json`, `report.md` and the plots. A violation or a missing
/// record is part of the report, and not an error.
pub fn write_report(options: &ReportOptions) -> Result<TestnetReport> {
    let layout = Layout(options.directory.clone());
    let configuration = Configuration::read(&layout.get_configuration_path())?;
    let chain_id = DevnetManifest::read(&layout.get_manifest_path())?.chain_id;
    let plan = options.plan.as_deref().map(Plan::read_timed).transpose()?;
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
        generator_warnings: phases.iter().flat_map(|phase| phase.period.list_warnings()).collect(),
        gaps: coverage::list_gaps(records, configuration.hosts.len()),
        violations: check.violation_count,
        violation_details: check.violations,
        checked_answer_count: (loads.clone().map(|load| load.checked_answer_count))
            .fold(0, u64::saturating_add),
        compared_value_count: check.compared_value_count,
        time: TimeReport::summarize_run(&run, &phases, configuration),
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
