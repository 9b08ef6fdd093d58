//! What the emulated network does to a packet. It performs no I/O.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use dervanta_network::{LinkConditions, PeerId};
use dervanta_plan::{Conditions, Fleet, MachineProfile, NodeSets};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::LinkSettings;

const REGION_COUNT: usize = LinkConditions::REGION_COUNT;
/// A link's drop-tail queue holds what it transmits in this time.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

/// The emulated machines: the hosts of the nodes, followed by the load machines.
#[derive(Debug, Clone, Copy)]
pub(super) struct Topology {
    pub host_count: usize,
    pub load_count: usize,
}

impl Topology {
    pub fn count_machines(self) -> usize {
        self.host_count + self.load_count
    }
}

/// The region and the profile of each machine.
pub(super) struct Placement {
    host_count: usize,
    regions: Vec<u8>,
    profiles: Vec<MachineProfile>,
}

impl Placement {
    /// Load machines are spaced evenly over the regions, and belong to no class.
    pub fn new(topology: Topology, fleet: &Fleet, sets: &NodeSets) -> Self {
        let Topology { host_count, load_count } = topology;
        let (mut regions, mut profiles) =
            (fleet.list_regions(host_count), fleet.list_profiles(sets));
        regions.extend((0..load_count).map(|index| (index * REGION_COUNT / load_count) as u8));
        profiles.resize(topology.count_machines(), MachineProfile::default());
        Self { host_count, regions, profiles }
    }

    /// Returns the number of machines that run nodes. They precede the load machines.
    pub fn count_hosts(&self) -> usize {
        self.host_count
    }

    fn get_propagation_delay(&self, source: usize, destination: usize) -> Duration {
        let [source, destination] =
            [source, destination].map(|index| PeerId(self.regions[index].into()));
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

    fn is_blocked(&self, placement: &Placement, source: usize, packet: PacketHeader) -> bool {
        let ends = [source, packet.destination];
        let is_between_nodes = ends.iter().all(|&index| index < placement.host_count);
        let is_filtered = packet.is_connection_request
            && placement.profiles[packet.destination].is_inbound_blocked;
        (is_between_nodes && (is_filtered || self.conditions.is_link_blocked(ends)))
            || ends.iter().any(|index| self.silent_nodes.contains(index))
    }
}

/// The properties of a packet that the model uses.
#[derive(Debug, Clone, Copy)]
pub(super) struct PacketHeader {
    /// Index of the receiving machine.
    pub destination: usize,
    pub byte_count: usize,
    /// Whether it is a TCP segment with SYN and without ACK.
    pub is_connection_request: bool,
}

/// Reason that a packet does not arrive.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum DropCause {
    QueueOverflow,
    Blocked,
    RandomLoss,
}

/// A link with a drop-tail queue.
#[derive(Debug, Clone, Copy)]
pub(super) struct LinkQueue {
    /// Time at which the last queued packet has been transmitted.
    idle_time: Instant,
}

impl LinkQueue {
    pub fn new(now: Instant) -> Self {
        Self { idle_time: now }
    }

    /// Returns the time at which a packet of `byte_count`, queued at `now`, has been transmitted.
    pub fn queue_packet(
        &mut self,
        byte_count: usize,
        mbit_per_second: f64,
        now: Instant,
    ) -> Result<Instant, DropCause> {
        if self.idle_time > now + MAX_QUEUE_DELAY {
            return Err(DropCause::QueueOverflow);
        }
        let duration = Duration::from_secs_f64(byte_count as f64 * 8.0 / 1e6 / mbit_per_second);
        self.idle_time = self.idle_time.max(now) + duration;
        Ok(self.idle_time)
    }
}

/// The path from one machine to all others.
pub(super) struct Uplink<'a> {
    placement: &'a Placement,
    source: usize,
    queue: LinkQueue,
    rng: StdRng,
}

impl<'a> Uplink<'a> {
    pub fn new(placement: &'a Placement, source: usize, now: Instant) -> Self {
        Self {
            placement,
            source,
            queue: LinkQueue::new(now),
            rng: StdRng::seed_from_u64(source as u64),
        }
    }

    /// Returns the time at which `packet`, sent at `now`, reaches the downlink of its destination.
    pub fn schedule_packet(
        &mut self,
        state: &NetworkState,
        packet: PacketHeader,
        now: Instant,
    ) -> Result<Instant, DropCause> {
        let PacketHeader { destination, byte_count, .. } = packet;
        let [sender, receiver] =
            [self.source, destination].map(|index| &self.placement.profiles[index]);
        let class_loss_percent =
            sender.loss_percent.into_iter().chain(receiver.loss_percent).reduce(f64::max);
        let LinkSettings { loss_percent, uplink_mbit_per_second } =
            state.settings.replace_values(class_loss_percent, sender.uplink_mbit_per_second);
        // A load machine represents many players, who do not share an uplink.
        let departure_time = match self.source < self.placement.host_count {
            true => self.queue.queue_packet(byte_count, uplink_mbit_per_second, now)?,
            false => now,
        };
        if state.is_blocked(self.placement, self.source, packet) {
            return Err(DropCause::Blocked);
        }
        if self.rng.random_bool(loss_percent / 100.0) {
            return Err(DropCause::RandomLoss);
        }
        Ok(departure_time + self.placement.get_propagation_delay(self.source, destination))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOPOLOGY: Topology = Topology { host_count: 16, load_count: 4 };
    /// A packet of 1,250 bytes takes 1 ms.
    const SETTINGS: LinkSettings = LinkSettings { loss_percent: 0.0, uplink_mbit_per_second: 10.0 };

    /// Returns the delay in milliseconds of each of `packet_count` simultaneous packets.
    fn send_burst(
        state: &NetworkState,
        [source, destination]: [usize; 2],
        packet_count: usize,
    ) -> Vec<Result<u128, DropCause>> {
        send_packets(&create_placement(), state, source, create_packet(destination), packet_count)
    }

    fn create_placement() -> Placement {
        Placement::new(TOPOLOGY, &Fleet::default(), &NodeSets::new(TOPOLOGY.host_count, &[], 0))
    }

    fn create_packet(destination: usize) -> PacketHeader {
        PacketHeader { destination, byte_count: 1250, is_connection_request: false }
    }

    fn send_packets(
        placement: &Placement,
        state: &NetworkState,
        source: usize,
        packet: PacketHeader,
        packet_count: usize,
    ) -> Vec<Result<u128, DropCause>> {
        let now = Instant::now();
        let mut uplink = Uplink::new(placement, source, now);
        let results = (0..packet_count).map(|_| uplink.schedule_packet(state, packet, now));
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
    fn applies_a_class_to_the_uplink_and_to_the_loss_in_both_directions() {
        let mut placement = create_placement();
        placement.profiles[2].uplink_mbit_per_second = Some(1.0);
        placement.profiles[3].loss_percent = Some(100.0);
        let send_packet = |[source, destination]: [usize; 2]| {
            send_packets(
                &placement,
                &NetworkState::new(SETTINGS),
                source,
                create_packet(destination),
                1,
            )[0]
        };
        assert_eq!([[2, 13], [13, 2]].map(send_packet), [Ok(150), Ok(141)]);
        assert_eq!([[3, 0], [0, 3]].map(send_packet), [Err(DropCause::RandomLoss); 2]);
    }

    #[test]
    fn drops_only_the_connection_requests_of_nodes_to_a_blocked_machine() {
        let mut placement = create_placement();
        placement.profiles[2].is_inbound_blocked = true;
        let is_blocked = |(source, destination, is_connection_request)| {
            let packet = PacketHeader { is_connection_request, ..create_packet(destination) };
            send_packets(&placement, &NetworkState::new(SETTINGS), source, packet, 1)[0].is_err()
        };
        let cases = [(0, 2, true), (0, 2, false), (2, 0, true), (16, 2, true)];
        assert_eq!(cases.map(is_blocked), [true, false, false, false]);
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
