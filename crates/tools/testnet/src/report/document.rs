//! The top level of `report.json`.

use std::collections::BTreeMap;

use dervanta_history::{BlockStatistics, Violation};
use dervanta_types::{ChainId, Parameters};
use serde::Serialize;

use super::hosts::StartTimes;
use super::phase::{PeriodReport, PhaseReport};
use super::time::TimeReport;
use super::timeline::TimelineInterval;
use crate::{LoadRecord, LoadStep, LogMessage, NodeExit, Plan, StartCause};

/// A shorter time between two samples of a generator gives no reliable CPU rate.
const MIN_CPU_INTERVAL_MS: u64 = 1000;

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
    /// Each reason that the latencies of a phase measure the load machines, and not only the network.
    pub generator_warnings: Vec<String>,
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
    /// Where the time went.
    pub time: TimeReport,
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
    /// Highest sampled number of open file descriptors.
    pub peak_descriptor_count: Option<usize>,
}

impl GeneratorReport {
    pub(super) fn summarize_record(load: &LoadRecord) -> Self {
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
            peak_descriptor_count: load.samples.iter().map(|sample| sample.descriptor_count).max(),
        }
    }
}
