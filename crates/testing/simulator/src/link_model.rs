//! Optional propagation delay and uplink bandwidth, with the values of the transport's emulation.

use std::collections::BTreeMap;
use std::time::Duration;

use dervanta_network::{LinkConditions, PeerId, Priority};
use dervanta_types::encoding::get_encoded_size;
use rand::RngExt;

use crate::{Envelope, NodeIndex, Random};

/// Delays that add to the uniform delay of [`LinkQuality`](crate::LinkQuality).
#[derive(Default)]
pub(crate) struct LinkModel {
    /// Whether nodes are in eight regions, with round trips of 20 to 280 ms.
    pub has_regions: bool,
    /// Whether the links of a node share an uplink of 100 Mbit/s.
    pub has_uplink_limit: bool,
    /// When an uplink finishes all messages of a priority or a higher one.
    busy_until: BTreeMap<(NodeIndex, Priority), Duration>,
}

impl LinkModel {
    /// Returns the delay of a message that is sent at `time`, and reserves the uplink for it.
    pub fn reserve_link(
        &mut self,
        envelope: &Envelope<'_>,
        time: Duration,
        random: &mut Random,
    ) -> Duration {
        let mut delay = Duration::ZERO;
        if self.has_regions {
            let [source, destination] =
                [envelope.sender, envelope.recipient].map(|index| PeerId(index as u32));
            delay += LinkConditions::compute_one_way_delay(source, destination, random.random());
        }
        if self.has_uplink_limit {
            let duration =
                LinkConditions::compute_transmission_time(get_encoded_size(envelope.payload));
            let priority = envelope.payload.get_priority();
            for &delayed in &Priority::ALL[priority as usize..] {
                let busy_until = self.busy_until.entry((envelope.sender, delayed)).or_default();
                *busy_until = time.max(*busy_until) + duration;
            }
            delay += self.busy_until[&(envelope.sender, priority)] - time;
        }
        delay
    }
}
