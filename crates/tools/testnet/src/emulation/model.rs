//! What the emulated network does to a packet. It performs no I/O.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use dervanta_network::{LinkConditions, PeerId};
use dervanta_plan::Conditions;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::LinkSettings;

const REGION_COUNT: usize = LinkConditions::REGION_COUNT;
/// An uplink's drop-tail queue holds what it transmits in this time.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

/// The emulated machines: one for each node, followed by the load machines.
#[derive(Debug, Clone, Copy)]
pub(super) struct Topology {
    pub node_count: usize,
    pub load_count: usize,
}

impl Topology {
    pub fn count_machines(self) -> usize {
        self.node_count + self.load_count
    }

    /// Nodes take the regions in turn, and load machines are spaced evenly over them.
    pub fn get_region(self, machine_index: usize) -> usize {
        match machine_index.checked_sub(self.node_count) {
            None => machine_index % REGION_COUNT,
            Some(load_index) => load_index * REGION_COUNT / self.load_count,
        }
    }

    fn get_propagation_delay(self, source: usize, destination: usize) -> Duration {
        let [source, destination] =
            [source, destination].map(|index| PeerId(self.get_region(index) as u32));
        LinkConditions::compute_one_way_delay(source, destination, 0.0)
    }
}

/// The state of the network during one phase.
#[derive(Debug, Clone)]
pub(super) struct NetworkState {
    pub settings: LinkSettings,
    /// Holds the partition. Load machines reach both sides.
    pub conditions: Conditions,
    /// Nodes whose machines neither send nor receive.
    pub silent_nodes: BTreeSet<usize>,
}

impl NetworkState {
    /// Returns a state in which all machines reach each other.
    pub fn new(settings: LinkSettings) -> Self {
        Self { settings, conditions: Conditions::default(), silent_nodes: BTreeSet::new() }
    }

    fn is_blocked(&self, topology: Topology, ends: [usize; 2]) -> bool {
        let is_between_nodes = ends.iter().all(|&index| index < topology.node_count);
        (is_between_nodes && self.conditions.is_link_blocked(ends))
            || ends.iter().any(|index| self.silent_nodes.contains(index))
    }
}

/// Reason that a packet does not arrive.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum DropCause {
    QueueOverflow,
    Blocked,
    RandomLoss,
}

/// The path from one machine to all others.
pub(super) struct Uplink {
    topology: Topology,
    source: usize,
    /// Time at which the last queued packet has been transmitted.
    idle_time: Instant,
    rng: StdRng,
}

impl Uplink {
    pub fn new(topology: Topology, source: usize, now: Instant) -> Self {
        Self { topology, source, idle_time: now, rng: StdRng::seed_from_u64(source as u64) }
    }

    /// Returns the time at which a packet of `byte_count` bytes, sent at `now`, reaches `destination`.
    pub fn schedule_packet(
        &mut self,
        state: &NetworkState,
        destination: usize,
        byte_count: usize,
        now: Instant,
    ) -> Result<Instant, DropCause> {
        let LinkSettings { loss_percent, uplink_mbit_per_second } = state.settings;
        if self.idle_time > now + MAX_QUEUE_DELAY {
            return Err(DropCause::QueueOverflow);
        }
        self.idle_time = self.idle_time.max(now);
        // A load machine represents many players, who do not share an uplink.
        if self.source < self.topology.node_count {
            let mbit_count = byte_count as f64 * 8.0 / 1e6;
            self.idle_time += Duration::from_secs_f64(mbit_count / uplink_mbit_per_second);
        }
        if state.is_blocked(self.topology, [self.source, destination]) {
            return Err(DropCause::Blocked);
        }
        if self.rng.random_bool(loss_percent / 100.0) {
            return Err(DropCause::RandomLoss);
        }
        Ok(self.idle_time + self.topology.get_propagation_delay(self.source, destination))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOPOLOGY: Topology = Topology { node_count: 16, load_count: 4 };
    /// A packet of 1,250 bytes takes 1 ms.
    const SETTINGS: LinkSettings = LinkSettings { loss_percent: 0.0, uplink_mbit_per_second: 10.0 };

    /// Returns the delay in milliseconds of each of `packet_count` simultaneous packets.
    fn send_burst(
        state: &NetworkState,
        [source, destination]: [usize; 2],
        packet_count: usize,
    ) -> Vec<Result<u128, DropCause>> {
        let now = Instant::now();
        let mut uplink = Uplink::new(TOPOLOGY, source, now);
        let results =
            (0..packet_count).map(|_| uplink.schedule_packet(state, destination, 1250, now));
        results.map(|result| result.map(|time| (time - now).as_millis())).collect()
    }

    #[test]
    fn serializes_a_burst_and_drops_its_tail() {
        let delays = send_burst(&NetworkState::new(SETTINGS), [2, 13], 103);
        assert_eq!(delays[..2], [Ok(141), Ok(142)]);
        assert_eq!(delays[100..102], [Ok(241), Err(DropCause::QueueOverflow)]);
    }

    #[test]
    fn gives_a_load_machine_a_region_and_no_uplink_limit() {
        assert_eq!(send_burst(&NetworkState::new(SETTINGS), [17, 5], 1000), [Ok(140); 1000]);
    }

    #[test]
    fn loses_the_configured_fraction() {
        let state = NetworkState::new(LinkSettings { loss_percent: 1.0, ..SETTINGS });
        let results = send_burst(&state, [16, 0], 100_000);
        let lost_count = results.iter().filter(|result| result.is_err()).count();
        assert!((900..1100).contains(&lost_count), "{lost_count}");
    }

    #[test]
    fn blocks_a_partition_between_nodes_and_a_silent_node_for_all() {
        let state = NetworkState {
            settings: SETTINGS,
            conditions: Conditions { isolated: [1, 2].into(), ..Conditions::default() },
            silent_nodes: [3].into(),
        };
        let is_blocked = |ends| send_burst(&state, ends, 1) == [Err(DropCause::Blocked)];
        assert_eq!([[0, 1], [1, 0], [16, 3], [3, 0]].map(is_blocked), [true; 4]);
        assert_eq!([[1, 2], [0, 4], [16, 1], [1, 16]].map(is_blocked), [false; 4]);
    }
}
