//! The flags of the `faults` command.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::value_parser;
use dervanta_devnet::command::resolve_byzantine_executable;
use dervanta_devnet::{ChainFlags, DevnetOptions, find_free_base_port};
use dervanta_load::Mix;
use dervanta_plan::{GroupSize, count_tolerated_nodes};
use dervanta_types::Parameters;

use super::lost_archives::apply_history_source;
use super::schedules::{Schedule, format_schedule_help, select_schedules};
use super::turnover::{apply_turnover_defaults, count_spare_nodes};

/// The smallest network that tolerates a fault.
const MIN_NODE_COUNT: u32 = 4;
const MAX_RATE: i64 = 20_000;
const DEFAULT_RATE: u32 = 300;
/// Snapshot interval and number of retained blocks of a setup with `short_retention`.
const SHORT_RETENTION: u64 = 2;
/// Nodes prune whole segments of 32 blocks, which would take minutes at the default interval.
const SHORT_ROUND_INTERVAL: Duration = Duration::from_secs(2);

/// The settings of a run of fault schedules.
#[derive(Debug, Clone, clap::Args)]
#[command(after_help = format_schedule_help())]
pub struct FaultOptions {
    /// Schedules or plan files to run in turn, separated by commas, or `all`
    #[arg(long, required = true, value_name = "NAME", value_delimiter = ',')]
    pub schedule: Vec<String>,
    /// Only print the names of the selected schedules, one on each line
    #[arg(long)]
    pub list: bool,
    /// Transactions to offer each second [default: the plan's rate, or 300]
    #[arg(long, value_parser = value_parser!(u32).range(1..=MAX_RATE))]
    pub rate: Option<u32>,
    /// The kinds of transactions to offer, unless the plan has extended_mix
    #[arg(long, value_enum, default_value_t)]
    pub mix: Mix,
    /// The settings of each devnet. Without `base_port`, free ports are reserved.
    #[command(flatten)]
    pub chain: ChainFlags,
    /// Heights between each node's snapshots [default: depends on the schedule]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    pub snapshot_interval: Option<u64>,
    /// Blocks that each non-archive node keeps [default: depends on the schedule]
    #[arg(long, value_name = "N")]
    pub retained_blocks: Option<u64>,
    /// The Byzantine node [default: dervanta-byzantine beside this program]
    #[arg(long, value_name = "PATH")]
    pub byzantine_executable: Option<PathBuf>,
    /// The correct node, if it is not this program.
    #[arg(skip)]
    pub node_executable: Option<PathBuf>,
    /// Parent of each schedule's devnet directory, which is removed if the schedule passes
    #[arg(long, value_name = "D", default_value = "faults")]
    pub directory: PathBuf,
    /// Keep every devnet directory, with each request and response in its history.jsonl
    #[arg(long)]
    pub keep: bool,
    /// Seed of the workload and of the choice of faulty nodes; each schedule adds 1 [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Fail a schedule whose p99 latency is above this
    #[arg(long, value_name = "DURATION", value_parser = dervanta_devnet::parse_duration)]
    pub max_p99: Option<Duration>,
    /// Multiplies every time limit, for a machine that is short of cores
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u32).range(1..=100))]
    pub timeout_factor: u32,
}

impl FaultOptions {
    /// Returns the names in `schedule`, with `all` and `liars:all` expanded.
    pub fn list_schedule_names(&self) -> Result<Vec<String>> {
        Ok(select_schedules(&self.schedule)?.into_iter().map(|schedule| schedule.name).collect())
    }

    /// Finds errors before the first schedule takes any time.
    pub(super) fn check_values(&self, schedules: &[Schedule]) -> Result<()> {
        let node_counts = schedules.iter().map(|schedule| self.get_node_count(schedule));
        let node_count = node_counts.min().unwrap_or(MIN_NODE_COUNT);
        ensure!(
            node_count >= MIN_NODE_COUNT,
            "--nodes is {node_count}; expected at least {MIN_NODE_COUNT}"
        );
        if schedules.iter().any(Schedule::has_liars) {
            let path = self.resolve_byzantine_executable()?;
            ensure!(
                path.is_file(),
                "{} does not exist; build it or pass --byzantine-executable",
                path.display()
            );
        }
        Ok(())
    }

    /// Returns these options with a `base_port`. The schedules run in turn, so they share it.
    pub(super) fn resolve_base_port(&self, schedules: &[Schedule]) -> Result<Self> {
        let mut options = self.clone();
        if options.chain.base_port.is_none() {
            let count_nodes = |schedule: &Schedule| {
                let node_count = self.get_node_count(schedule) as usize;
                let is_turnover = schedule.has_turnover();
                node_count + if is_turnover { count_spare_nodes(node_count) } else { 0 }
            };
            let node_count = schedules.iter().map(count_nodes).max().unwrap_or_default();
            options.chain.base_port = Some(find_free_base_port(node_count.try_into()?)?);
        }
        Ok(options)
    }

    pub(super) fn get_rate(&self, schedule: &Schedule) -> u32 {
        self.rate.or(Some(schedule.plan.rate).filter(|&rate| rate > 0)).unwrap_or(DEFAULT_RATE)
    }

    pub(super) fn get_node_count(&self, schedule: &Schedule) -> u32 {
        self.chain.nodes.or(schedule.plan.setup.node_count).unwrap_or(MIN_NODE_COUNT)
    }

    pub(super) fn resolve_byzantine_executable(&self) -> Result<PathBuf> {
        resolve_byzantine_executable(self.byzantine_executable.as_deref())
    }

    /// Combines the flags with the defaults of `schedule`.
    pub(super) fn build_devnet_options(
        &self,
        schedule: &Schedule,
        directory: &Path,
    ) -> DevnetOptions {
        let node_count = self.get_node_count(schedule);
        let setup = &schedule.plan.setup;
        let retention = setup.short_retention.then_some(SHORT_RETENTION);
        let default_group_size =
            setup.group_size.map(|size| resolve_group_size(size, node_count as usize));
        let is_turnover = schedule.has_turnover();
        let spare_node_count = if is_turnover { count_spare_nodes(node_count as usize) } else { 0 };
        let mut options = DevnetOptions {
            directory: directory.to_owned(),
            chain: ChainFlags {
                nodes: Some(node_count),
                group_size: self.chain.group_size.or(default_group_size),
                round_interval: self
                    .chain
                    .round_interval
                    .or(retention.and(Some(SHORT_ROUND_INTERVAL))),
                ..self.chain.clone()
            },
            snapshot_interval: self.snapshot_interval.or(retention),
            retained_blocks: self.retained_blocks.or(retention),
            has_partition_files: true,
            node_executable: self.node_executable.clone(),
            spare_node_count,
            ..DevnetOptions::default()
        };
        if let Some(source) = setup.history_source {
            apply_history_source(&mut options, source, node_count as usize);
        }
        options.chain.wan |= setup.regions;
        if setup.short_epochs {
            let round_interval = *options.chain.round_interval.get_or_insert(SHORT_ROUND_INTERVAL);
            let round_interval_ms = round_interval.as_millis().max(1) as u64;
            let parameters = Parameters { round_interval_ms, ..Parameters::default() };
            options.chain.epoch_length.get_or_insert(2 * parameters.get_sample_interval());
        }
        if is_turnover {
            apply_turnover_defaults(&mut options, node_count);
        }
        options
    }
}

fn resolve_group_size(size: GroupSize, node_count: usize) -> u16 {
    let member_count = match size {
        // A group of fewer than three tolerates no fault.
        GroupSize::Third => (node_count / 3).max(3),
        GroupSize::TwiceTolerance => 2 * count_tolerated_nodes(node_count),
    };
    member_count.min(Parameters::default().group_size.into()) as u16
}
