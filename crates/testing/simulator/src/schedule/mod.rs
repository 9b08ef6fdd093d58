//! Draws a network and a sequence of faults from a seed, and requires recovery after them.

mod consensus;
mod forgery;
mod runner;
mod shards;
mod storage;
mod storage_faults;

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use rand::seq::index;

pub use self::runner::{
    FIRST_REAL_KEY_SEED, FIRST_REAL_KEY_SHARD_SEED, FIRST_SHARD_SEED, FIRST_STORAGE_SEED,
    FIRST_VERSION_4_STORAGE_SEED, ScheduleFailure, run_schedule, run_schedules,
};
use crate::network::sample_delay;
use crate::{Fault, NodeIndex, Random, Simulation, SimulationConfig};

/// A short round spends events on faults and not on idle time.
const ROUND_INTERVAL_MS: u64 = 2000;
/// With real keys, a DKG is then in progress at most heights.
const GROUP_LIFETIME: u64 = 24;
/// Four of the longest views. Faulty validators stay active, and can make a view fail.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(140);
/// Faulty proposers can delay a transaction or a heartbeat for several consecutive heights.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(300);

/// Number of validators that a storage schedule with forgers replaces.
const REPLACED_COUNT: usize = 3;

struct Schedule {
    simulation: Simulation,
    random: Random,
    /// 30% of the validators.
    max_faulty_count: usize,
    /// The node of a storage schedule whose synced data no fault damages.
    intact_node: NodeIndex,
}

impl Schedule {
    fn start(config: &SimulationConfig, random: Random) -> Self {
        let simulation = Simulation::new(config);
        simulation.trace_event(format_args!("{config:?}"));
        Self {
            simulation,
            random,
            max_faulty_count: config.validator_count * 3 / 10,
            intact_node: 0,
        }
    }

    /// Puts the two nodes of each twin on opposite sides.
    fn sample_partition(&mut self) -> Fault {
        let mut isolated_nodes = self.sample_nodes();
        for (id, second_index) in &self.simulation.twins {
            isolated_nodes.insert(id.to_index());
            isolated_nodes.remove(second_index);
        }
        Fault::Partition { isolated_nodes, is_one_way: self.random.random_bool(0.25) }
    }

    fn sample_node(&mut self) -> NodeIndex {
        self.random.random_range(0..self.simulation.nodes.len())
    }

    fn sample_nodes(&mut self) -> BTreeSet<NodeIndex> {
        sample_subset(self.simulation.nodes.len(), &mut self.random).collect()
    }

    fn sample_duration(&mut self, max_delay_count: u32) -> Duration {
        sample_delay(max_delay_count * self.simulation.network_delay, &mut self.random)
    }
}

/// Returns a non-empty subset of `0..length`, whose size is uniform.
fn sample_subset(length: usize, random: &mut Random) -> impl Iterator<Item = usize> + use<> {
    let size = random.random_range(1..=length);
    index::sample(random, length, size).into_iter()
}
