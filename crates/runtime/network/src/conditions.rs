//! Emulation of propagation delay and uplink bandwidth at the sender.

use std::{collections::VecDeque, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    PeerId,
    frame::Frame,
    priority::{PerPriority, Priority},
    queue::IDLE_QUEUE_CAPACITY,
    record::RECORD_OVERHEAD_BYTES,
};

const REGION_COUNT: usize = 8;
/// Round trips between regions. The values are chosen, and typical of cloud regions.
const ROUND_TRIP_MS: [[u64; REGION_COUNT]; REGION_COUNT] = [
    [20, 65, 115, 75, 90, 190, 215, 150],
    [65, 20, 175, 130, 145, 220, 170, 100],
    [115, 175, 20, 180, 200, 280, 280, 255],
    [75, 130, 180, 20, 25, 120, 165, 205],
    [90, 145, 200, 25, 20, 115, 155, 225],
    [190, 220, 280, 120, 115, 20, 55, 125],
    [215, 170, 280, 165, 155, 55, 20, 70],
    [150, 100, 255, 205, 225, 125, 70, 20],
];
const MAX_JITTER_FRACTION: f64 = 0.1;
const UPLINK_BYTES_PER_SECOND: u32 = 100_000_000 / 8;
/// One round trip for TCP and one for Noise.
const HANDSHAKE_ROUND_TRIPS: u32 = 2;
/// How far ahead a connection reserves the uplink, so that a late timer does not leave it idle.
const RESERVATION_HORIZON: Duration = Duration::from_millis(10);

/// The network conditions to emulate. The default emulates nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LinkConditions {
    is_wan: bool,
}

impl LinkConditions {
    /// Number of emulated regions.
    pub const REGION_COUNT: usize = REGION_COUNT;

    /// Eight regions (`PeerId % 8`) with round trips of 20 to 280 ms and up to 10% jitter, and an
    /// uplink of 100 Mbit/s that all links of the node share.
    pub const fn wan() -> Self {
        Self { is_wan: true }
    }

    /// Returns the propagation delay of [`LinkConditions::wan`], for a `jitter` from 0 to 1.
    pub fn compute_one_way_delay(source: PeerId, destination: PeerId, jitter: f64) -> Duration {
        let [source, destination] = [source, destination].map(|id| id.0 as usize % REGION_COUNT);
        let delay = Duration::from_millis(ROUND_TRIP_MS[source][destination]) / 2;
        delay.mul_f64(1.0 + jitter * MAX_JITTER_FRACTION)
    }

    /// Returns how long `byte_count` bytes occupy the uplink of [`LinkConditions::wan`].
    pub fn compute_transmission_time(byte_count: usize) -> Duration {
        Duration::from_secs(byte_count as u64) / UPLINK_BYTES_PER_SECOND
    }
}

/// The emulation state of a node.
pub(crate) struct Emulator {
    /// Selects the local region.
    pub local_id: Mutex<PeerId>,
    /// For each priority, when the uplink finishes all frames of that priority or a higher one.
    busy_until: Mutex<PerPriority<Instant>>,
}

impl Emulator {
    /// Returns `None` if `conditions` emulates nothing.
    pub fn new(conditions: LinkConditions) -> Option<Self> {
        let busy_until = Mutex::new([Instant::now(); _]);
        conditions.is_wan.then_some(Self { local_id: Mutex::new(PeerId::FIRST_GUEST), busy_until })
    }

    pub fn sample_handshake_delay(&self, peer: PeerId) -> Duration {
        self.sample_round_trip(peer) * HANDSHAKE_ROUND_TRIPS
    }

    pub fn sample_round_trip(&self, peer: PeerId) -> Duration {
        self.sample_one_way_delay(peer) * 2
    }

    fn sample_one_way_delay(&self, peer: PeerId) -> Duration {
        LinkConditions::compute_one_way_delay(*self.local_id.lock(), peer, rand::random())
    }

    /// Returns when the last of `byte_count` bytes leaves the uplink. A frame waits only for
    /// frames of its own or a higher priority, and delays later reservations of lower ones.
    fn reserve_uplink(&self, priority: Priority, byte_count: usize, now: Instant) -> Instant {
        let duration = LinkConditions::compute_transmission_time(byte_count);
        let mut busy_until = self.busy_until.lock();
        for time in &mut busy_until[priority as usize..] {
            *time = now.max(*time) + duration;
        }
        busy_until[priority as usize]
    }
}

/// The frames of one connection that are in the emulated uplink or in flight. They are encrypted
/// only on release, so a higher priority can overtake them.
#[derive(Default)]
pub(crate) struct DelayLine {
    /// Frames with their arrival times. Only the first is released, so jitter keeps the order.
    frames: PerPriority<VecDeque<(Instant, Frame)>>,
    /// When each priority can reserve the uplink again, if that is in the future.
    paused_until: PerPriority<Option<Instant>>,
}

impl DelayLine {
    /// Takes frames from `pop_frame` up to the reservation horizon.
    pub fn admit_frames(
        &mut self,
        emulator: &Emulator,
        peer: PeerId,
        now: Instant,
        mut pop_frame: impl FnMut(Priority) -> Option<Frame>,
    ) {
        for priority in Priority::ALL {
            let paused_until = &mut self.paused_until[priority as usize];
            paused_until.take_if(|time| *time <= now);
            while paused_until.is_none()
                && let Some(frame) = pop_frame(priority)
            {
                let byte_count = frame.get_encoded_length() + RECORD_OVERHEAD_BYTES;
                let departure = emulator.reserve_uplink(priority, byte_count, now);
                if departure > now + RESERVATION_HORIZON {
                    *paused_until = Some(departure - RESERVATION_HORIZON);
                }
                let arrival = departure + emulator.sample_one_way_delay(peer);
                self.frames[priority as usize].push_back((arrival, frame));
            }
        }
    }

    pub fn pop_due_frame(&mut self, priority: Priority, now: Instant) -> Option<Frame> {
        let frames = &mut self.frames[priority as usize];
        let (_, frame) = frames.pop_front_if(|(arrival, _)| *arrival <= now)?;
        if frames.is_empty() {
            frames.shrink_to(IDLE_QUEUE_CAPACITY);
        }
        Some(frame)
    }

    /// Returns `None` only if no frame is in flight.
    pub fn get_next_deadline(&self) -> Option<Instant> {
        let arrivals = self.frames.iter().filter_map(|frames| Some(frames.front()?.0));
        arrivals.chain(self.paused_until.into_iter().flatten()).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn higher_priority_skips_and_delays_lower_priority() {
        let emulator = Emulator::new(LinkConditions::wan()).unwrap();
        let now = Instant::now();
        let reserve_millisecond =
            |priority| (emulator.reserve_uplink(priority, 12_500, now) - now).as_millis();
        let priorities =
            [Priority::Bulk, Priority::Bulk, Priority::Control, Priority::Normal, Priority::Bulk];
        assert_eq!(priorities.map(reserve_millisecond), [1, 2, 1, 2, 5]);
    }
}
