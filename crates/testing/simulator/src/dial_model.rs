//! Optional dials: the first message of a link waits for its handshake, and an idle link closes.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_network::{LinkConditions, PeerId};

use crate::NodeIndex;
use crate::cpu_model::CpuModel;

/// That of the transport.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);
/// One for TCP, and one for the authentication.
const HANDSHAKE_ROUND_TRIP_COUNT: u32 = 2;

struct Connection {
    ready_time: Duration,
    last_use_time: Duration,
}

#[derive(Default)]
pub(crate) struct DialModel {
    pub is_enabled: bool,
    pub dial_count: u64,
    /// By the lower and the higher index of its nodes.
    connections: BTreeMap<[NodeIndex; 2], Connection>,
}

impl DialModel {
    /// Uses the link between `nodes` at `time`, and returns how long that waits for a dial.
    /// `is_persistent` states that the link has stayed open without any use.
    pub fn use_link(
        &mut self,
        mut nodes: [NodeIndex; 2],
        is_persistent: bool,
        time: Duration,
        cpu_model: &mut CpuModel,
    ) -> Duration {
        if !self.is_enabled {
            return Duration::ZERO;
        }
        nodes.sort_unstable();
        let connection = self.connections.get(&nodes);
        let ready_time = match connection.filter(|held| time < held.last_use_time + IDLE_TIMEOUT) {
            Some(connection) => connection.ready_time,
            None if is_persistent => time,
            None => {
                self.dial_count += 1;
                let [source, destination] = nodes.map(|index| PeerId(index as u32));
                let round_trip =
                    2 * LinkConditions::compute_one_way_delay(source, destination, 0.5);
                let [first, second] = nodes.map(|index| cpu_model.charge_handshake(index, time));
                time + HANDSHAKE_ROUND_TRIP_COUNT * round_trip + first + second
            }
        };
        self.connections.insert(nodes, Connection { ready_time, last_use_time: time });
        ready_time.saturating_sub(time)
    }

    /// Returns whether the link between `nodes` has a handshake in progress at `time`.
    pub fn is_dialing(&self, mut nodes: [NodeIndex; 2], time: Duration) -> bool {
        nodes.sort_unstable();
        self.connections.get(&nodes).is_some_and(|connection| time < connection.ready_time)
    }
}
