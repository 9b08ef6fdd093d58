//! The figures of one phase, or of the whole run.

use std::collections::BTreeMap;
use std::ops::Range;

use dervanta_history::{TransactionSummary, TransactionTags};
use dervanta_load::{BlockSummary, CriticalPath, LatencyPercentiles, OutcomeCounts, SendFigures};
use serde::Serialize;

use super::economy::EconomyFigures;
use super::hosts::{NodeFigures, StartTimes};
use super::membership::MembershipFigures;
use super::run::MergedRun;
use crate::{FloodCounts, HostPhase, NetworkPhase, StartCause};

/// The next phase's action can delay the transactions of this many rounds before it.
const TRIMMED_ROUND_COUNT: u64 = 3;

/// The transactions that were sent in a period, and the blocks that became final in it.
#[derive(Debug, Clone, Serialize)]
pub struct PeriodReport {
    /// Name of the phase, or `total`.
    pub name: String,
    /// Start, after the start of the first phase.
    pub start_ms: u64,
    /// End, after the start of the first phase.
    pub end_ms: u64,
    /// Outcomes of the transactions.
    #[serde(flatten)]
    pub counts: OutcomeCounts,
    /// Time from the scheduled send time to the verified receipt.
    pub latency_ms: LatencyPercentiles,
    /// The same without the sends of the last three rounds, which can wait through the next
    /// phase's fault. `None` if no other transaction remains.
    pub trimmed_latency_ms: Option<LatencyPercentiles>,
    /// The ticket purchases that were sent 2 to 3 s before their draw's close, unless it sold out.
    pub closing_purchases: Option<SubsetReport>,
    /// The transactions of the plan's `tracked_sender`.
    pub tracked_sender: Option<SubsetReport>,
    /// Send lag, rejections and causes.
    #[serde(flatten)]
    pub sends: SendFigures,
    /// Goodput, prices and fees.
    #[serde(flatten)]
    pub economy: EconomyFigures,
    /// Time from the start to the first receipt of one of the transactions.
    pub resume_ms: Option<u64>,
    /// The blocks.
    pub blocks: BlockSummary,
    /// Number of blocks by the view of their commit certificate.
    pub view_counts: BTreeMap<u64, u64>,
    /// Time from the start to the first of the blocks.
    pub first_block_ms: Option<u64>,
    /// Longest time within the period without a new final block, as far as load records cover it.
    pub longest_gap_ms: Option<u64>,
    /// The stages between a send and its receipt. The client's are of the trimmed transactions.
    pub stages: CriticalPath,
    /// Joins, exits and groups.
    pub membership: MembershipFigures,
    /// The nodes that started in the period, by cause.
    pub starts: BTreeMap<StartCause, StartTimes>,
    /// Number of described exits that the plan does not contain.
    pub unexpected_exit_count: usize,
}

impl PeriodReport {
    pub(super) fn list_warnings(&self) -> impl Iterator<Item = String> {
        let warnings = self.sends.list_warnings(self.latency_ms).into_iter();
        warnings.map(|warning| format!("phase {}: {warning}", self.name))
    }
}

/// Some of a period's transactions, of which there is at least one.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct SubsetReport {
    /// Their outcomes.
    #[serde(flatten)]
    pub counts: OutcomeCounts,
    /// Time from the scheduled send time to the verified receipt.
    pub latency_ms: LatencyPercentiles,
}

impl SubsetReport {
    fn summarize_subset(
        transactions: &[TransactionSummary],
        has_tag: fn(TransactionTags) -> bool,
    ) -> Option<Self> {
        let subset: Vec<_> =
            transactions.iter().filter(|entry| has_tag(entry.tags)).copied().collect();
        (!subset.is_empty()).then(|| Self {
            counts: OutcomeCounts::count_outcomes(&subset),
            latency_ms: LatencyPercentiles::compute_percentiles(&subset),
        })
    }
}

/// One phase.
#[derive(Debug, Clone, Serialize)]
pub struct PhaseReport {
    /// What the load machines and the hosts saw.
    #[serde(flatten)]
    pub period: PeriodReport,
    /// Resource use of the honest nodes.
    pub nodes: NodeFigures,
    /// Mean bytes that an honest node receives from its peers for each byte of a block.
    pub received_bytes_per_block_byte: Option<f64>,
    /// The emulated network, if the run had one.
    pub network: Option<NetworkPhase>,
    /// The flood, if the phase had one.
    pub flood: Option<FloodCounts>,
}

impl MergedRun<'_> {
    /// Returns the report of each phase, and of their union.
    pub fn summarize_phases(&self) -> (Vec<PhaseReport>, PeriodReport) {
        let (records, periods_ms) = (self.records, self.records.list_periods_ms());
        let summarize_phase = |(index, period_ms): (usize, &Range<u64>)| {
            let host_phases: Vec<_> =
                records.hosts.values().filter_map(|host| host.phases.get(index)).collect();
            let name = &records.plan.phases[index].name;
            let period = self.summarize_period(name, period_ms, &host_phases);
            let nodes = NodeFigures::summarize_hosts(&host_phases);
            let received_bytes_per_block_byte = (nodes.usage.received_bytes_per_block)
                .map(|bytes| bytes.mean / period.blocks.mean_bytes as f64)
                .filter(|ratio| ratio.is_finite());
            let network = records
                .network
                .as_ref()
                .and_then(|record| record.network_phases.get(index).copied());
            let floods = records.loads.values().filter_map(|load| load.floods.get(&index));
            let flood = floods.copied().reduce(FloodCounts::add_counts);
            PhaseReport { period, nodes, received_bytes_per_block_byte, network, flood }
        };
        let phases = periods_ms.iter().enumerate().map(summarize_phase).collect();
        let end_ms = periods_ms.last().expect("a plan has a phase").end;
        let host_phases: Vec<_> = records.hosts.values().flat_map(|host| &host.phases).collect();
        (phases, self.summarize_period("total", &(records.get_start_ms()..end_ms), &host_phases))
    }

    fn summarize_period(
        &self,
        name: &str,
        period_ms: &Range<u64>,
        host_phases: &[&HostPhase],
    ) -> PeriodReport {
        let records = self.records;
        let (transactions, blocks) =
            (self.select_transactions(period_ms), self.select_blocks(period_ms));
        let trimmed_end_ms =
            period_ms.end.saturating_sub(TRIMMED_ROUND_COUNT * self.round_interval_ms);
        let trimmed =
            self.select_transactions(&(period_ms.start..trimmed_end_ms.max(period_ms.start)));
        let first_receipt_ms =
            transactions.iter().filter_map(TransactionSummary::get_receipt_time_ms).min();
        let mut view_counts = BTreeMap::new();
        for block in blocks {
            *view_counts.entry(block.view.0.into()).or_default() += 1;
        }
        let timestamps_ms = self.blocks.iter().map(|block| (block.height, block.timestamp_ms));
        let stages = CriticalPath::summarize_totals(host_phases.iter().map(|phase| &phase.stages))
            .add_client_stages(trimmed, &timestamps_ms.collect(), self.round_interval_ms);
        let exits = records.hosts.values().flat_map(|host| &host.unexpected_exits);
        PeriodReport {
            name: name.to_owned(),
            start_ms: period_ms.start - records.get_start_ms(),
            end_ms: period_ms.end - records.get_start_ms(),
            counts: OutcomeCounts::count_outcomes(transactions),
            latency_ms: LatencyPercentiles::compute_percentiles(transactions),
            trimmed_latency_ms: (!trimmed.is_empty())
                .then(|| LatencyPercentiles::compute_percentiles(trimmed)),
            closing_purchases: SubsetReport::summarize_subset(transactions, |tags| {
                tags.is_closing_purchase
            }),
            tracked_sender: SubsetReport::summarize_subset(transactions, |tags| tags.is_tracked),
            sends: SendFigures::summarize_records(transactions),
            economy: EconomyFigures::summarize_blocks(self, blocks),
            resume_ms: first_receipt_ms.map(|time_ms| time_ms - period_ms.start),
            blocks: BlockSummary::summarize_blocks(blocks),
            view_counts,
            first_block_ms: blocks.first().map(|block| block.first_seen_ms - period_ms.start),
            longest_gap_ms: self.find_longest_gap_ms(period_ms),
            stages,
            membership: MembershipFigures::summarize_period(self, period_ms),
            starts: StartTimes::summarize_period(records, period_ms),
            unexpected_exit_count: exits
                .filter(|exit| period_ms.contains(&records.convert_offset(exit.offset_ms)))
                .count(),
        }
    }

    fn find_longest_gap_ms(&self, period_ms: &Range<u64>) -> Option<u64> {
        let end_ms = Some(period_ms.end.min(self.end_ms)).filter(|&end| end > period_ms.start)?;
        let blocks = self.select_blocks(&(period_ms.start..end_ms));
        let times_ms = blocks.iter().map(|block| block.first_seen_ms);
        let start_times_ms = [period_ms.start].into_iter().chain(times_ms.clone());
        times_ms.chain([end_ms]).zip(start_times_ms).map(|(end, start)| end - start).max()
    }
}
