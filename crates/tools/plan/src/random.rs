//! Seeded random faults.

use std::time::Duration;

use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::{Selector, Step, Store};

/// Crashes take only this part of the fault order. The other nodes run throughout, so their memory
/// shows any growth.
const CRASHING_FRACTION: f64 = 0.6;
/// Rounding can add a node to a range, which then has at most 30% of 20 or more nodes.
const MAX_FRACTION: f64 = 0.25;

/// Divides a phase into cycles, each of one fault and its repair.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RandomFaults {
    /// Length of a cycle. Its fault lasts for 10% to 50% of that.
    #[serde(serialize_with = "humantime_serde::serialize")]
    #[serde(deserialize_with = "crate::duration::deserialize_duration")]
    pub interval: Duration,
    /// The behaviours of a fault in which the minority lies. Without them, no node lies.
    pub behaviours: Option<String>,
}

/// One fault and its repair.
pub(crate) struct Cycle {
    pub name: &'static str,
    pub fault_duration: Duration,
    pub fault: Vec<Step>,
    pub repair: Step,
}

impl RandomFaults {
    pub(crate) fn sample_cycle(&self, rng: &mut ChaCha8Rng) -> Cycle {
        let fraction = rng.random_range(0.05..MAX_FRACTION);
        let mut sample_nodes = |end: f64| {
            let start = rng.random_range(0.0..end - fraction);
            Selector::Range([start, start + fraction])
        };
        let (crashing_nodes, nodes) = (sample_nodes(CRASHING_FRACTION), sample_nodes(0.9));
        let kill = Step::Kill(crashing_nodes.clone());
        let restart = |empty_disk_fraction| Step::Restart { empty_disk_fraction };
        let mut kinds = vec![
            ("kill", vec![kill.clone()], restart(0.0)),
            ("empty-disk", vec![kill.clone()], restart(0.5)),
            (
                "empty-data",
                vec![kill, Step::Delete { nodes: crashing_nodes, store: Store::Data }],
                restart(0.0),
            ),
            ("pause", vec![Step::Pause(nodes.clone())], Step::Continue(nodes.clone())),
            ("isolate", vec![Step::Partition(nodes)], Step::Heal),
            ("partition", vec![Step::Partition(Selector::Fraction(0.5))], Step::Heal),
        ];
        let lie =
            self.behaviours.clone().map(|behaviours| Step::Lie { fraction: None, behaviours });
        kinds.extend(lie.map(|lie| ("lie", vec![lie], Step::Honest)));
        let (name, fault, repair) = kinds.swap_remove(rng.random_range(0..kinds.len()));
        let seconds = self.interval.as_secs();
        let fault_duration = Duration::from_secs(rng.random_range(seconds / 10..=seconds / 2));
        Cycle { name, fault_duration, fault, repair }
    }
}
