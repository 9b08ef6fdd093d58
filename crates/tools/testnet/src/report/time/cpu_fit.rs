//! Splits a validator's CPU time into a cost for each height and a cost for each transaction.

use dervanta_devnet::configuration::Configuration;
use dervanta_plan::{Conditions, Phase, Plan};
use serde::Serialize;

use super::PhaseTimeReport;
use crate::report::phase::PhaseReport;

/// A phase with a longer time between two blocks has stalled, which costs other work.
const MAX_GAP_ROUND_COUNT: u64 = 3;
/// The same limit for short rounds, which a healthy height can exceed several times over.
const MIN_STALL_MS: u64 = 5000;
/// A phase whose median latency is this many times another's has a backlog, whose work is not in
/// its receipts.
const MAX_LATENCY_RATIO: u64 = 2;
/// The phases' transactions for each height must differ by this factor, or noise decides the fit.
const MIN_LOAD_RATIO: f64 = 1.5;

/// The least-squares fit of `CPU time = height_ms * heights + transaction_us * transactions`.
#[derive(Debug, Clone, Serialize)]
pub struct CpuFit {
    /// CPU time of a validator for each height.
    pub height_ms: f64,
    /// CPU time of a validator for each transaction.
    pub transaction_us: f64,
    /// The phases of the fit, which are weighted by their duration.
    pub phases: Vec<String>,
}

impl CpuFit {
    /// Fits the phases that have no step, fault, flood, stall or backlog.
    pub(super) fn fit_run(
        plan: &Plan,
        configuration: &Configuration,
        reports: &[PhaseReport],
        times: &[PhaseTimeReport],
    ) -> Option<Self> {
        let conditions = plan.list_conditions(&plan.resolve_nodes(configuration).ok()?);
        let round_interval_ms = configuration.parameters.round_interval_ms;
        let max_gap_ms = MIN_STALL_MS.max(MAX_GAP_ROUND_COUNT * round_interval_ms);
        let select_phase = |(index, phase): (usize, &Phase)| {
            let time = &times[index];
            let is_selected = is_fault_free(phase, &conditions[index])
                && reports[index].period.longest_gap_ms? <= max_gap_ms
                && (time.latency_ms.p50.is_some() || reports[index].period.counts.offered == 0)
                && time.heights_per_second > 0.0;
            let point = (time, time.all_threads?.running_ms, phase.get_duration().as_secs_f64());
            is_selected.then_some(point)
        };
        let mut points: Vec<_> = plan.phases.iter().enumerate().filter_map(select_phase).collect();
        let min_latency_ms = points.iter().filter_map(|(time, ..)| time.latency_ms.p50).min()?;
        points.retain(|(time, ..)| time.latency_ms.p50 <= Some(MAX_LATENCY_RATIO * min_latency_ms));
        let loads =
            points.iter().map(|(time, ..)| time.transactions_per_second / time.heights_per_second);
        if loads.clone().reduce(f64::max)? <= MIN_LOAD_RATIO * loads.reduce(f64::min)? {
            return None;
        }

        // The normal equations. Each row has the sums of one rate's products with both rates and
        // with the CPU time.
        let mut rows = [[0.0; 3]; 2];
        for &(time, cpu_ms, weight) in &points {
            let values = [time.heights_per_second, time.transactions_per_second, cpu_ms];
            for (row, rate) in rows.iter_mut().zip(values) {
                for (sum, value) in row.iter_mut().zip(values) {
                    *sum += weight * rate * value;
                }
            }
        }
        let compute_determinant = |left: usize, right: usize| {
            rows[0][left] * rows[1][right] - rows[0][right] * rows[1][left]
        };
        Some(Self {
            height_ms: compute_determinant(2, 1) / compute_determinant(0, 1),
            transaction_us: 1000.0 * compute_determinant(0, 2) / compute_determinant(0, 1),
            phases: points.iter().map(|(time, ..)| time.name.clone()).collect(),
        })
    }

    /// Returns the fitted CPU time of each second of `phase`.
    pub(super) fn predict_cpu_ms(&self, phase: &PhaseTimeReport) -> f64 {
        self.height_ms * phase.heights_per_second
            + self.transaction_us * phase.transactions_per_second / 1000.0
    }
}

/// A step that ends a fault counts as one, because the nodes then catch up.
fn is_fault_free(phase: &Phase, conditions: &Conditions) -> bool {
    let Conditions { stopped, paused, paused_roles, isolated, lying, .. } = conditions;
    [stopped, paused, isolated, lying].iter().all(|nodes| nodes.is_empty())
        && paused_roles.is_empty()
        && phase.iter_steps().next().is_none()
        && phase.flood.is_none()
        && phase.loss_percent.or(phase.uplink_mbit_per_second).is_none()
}
