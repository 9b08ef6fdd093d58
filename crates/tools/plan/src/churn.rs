//! The joins and exits of a plan.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dervanta_devnet::configuration::Configuration;
use serde::{Deserialize, Serialize};

use crate::nodes::ROUNDING_MARGIN;
use crate::{NodeSets, Plan};

/// A change of the validator set.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ChurnKind {
    /// A spare node is bonded.
    Join,
    /// A genesis validator requests its exit.
    Exit,
}

/// A join or an exit that the plan contains.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PlannedRequest {
    /// Time from the start of the first phase.
    pub offset: Duration,
    /// Join or exit.
    pub kind: ChurnKind,
    /// Index of the node. The spares follow the genesis validators.
    pub node: usize,
}

impl Plan {
    /// Returns the joins and exits, which alternate at even intervals. A fraction of an interval
    /// carries over to the next phase. Fails if too few validators are eligible for the exits.
    pub fn list_churn_requests(&self, sets: &NodeSets) -> Result<Vec<PlannedRequest>> {
        let faulty_nodes = self.list_faulty_nodes(sets);
        let mut exit_order = sets.shuffle_nodes("exit");
        exit_order.retain(|node| !faulty_nodes.contains(node));
        let mut requests = Vec::new();
        // Request `i` is due when the integral of the rate reaches `i`.
        let mut integral = 0.0;
        for (phase, range) in self.phases.iter().zip(self.list_phase_ranges()) {
            let rate = f64::from(phase.churn_per_hour) / 3600.0;
            let end_integral = integral + rate * phase.get_duration().as_secs_f64();
            while requests.len() as f64 + ROUNDING_MARGIN < end_integral {
                let (index, pair_index) = (requests.len(), requests.len() / 2);
                let delay_seconds = (index as f64 - integral).max(0.0) / rate;
                let offset = range.start + Duration::from_secs_f64(delay_seconds);
                let (kind, node) = if index % 2 == 0 {
                    (ChurnKind::Join, sets.count_nodes() + pair_index)
                } else {
                    let node = exit_order.get(pair_index).with_context(|| {
                        format!("the plan has more exits than the {pair_index} eligible validators")
                    })?;
                    (ChurnKind::Exit, *node)
                };
                requests.push(PlannedRequest { offset, kind, node });
            }
            integral = end_integral;
        }
        Ok(requests)
    }

    /// Returns [`Self::list_churn_requests`], or fails if the testnet has too few spares for them.
    pub fn list_feasible_requests(
        &self,
        configuration: &Configuration,
    ) -> Result<Vec<PlannedRequest>> {
        let requests = self.list_churn_requests(&self.resolve_nodes(configuration)?)?;
        let join_count = requests.iter().filter(|request| request.kind == ChurnKind::Join).count();
        let spare_count = configuration.spares_per_host as usize * configuration.hosts.len();
        ensure!(
            join_count <= spare_count,
            "the plan has {join_count} joins, but --spares-per-host gave {spare_count} spares"
        );
        Ok(requests)
    }
}
