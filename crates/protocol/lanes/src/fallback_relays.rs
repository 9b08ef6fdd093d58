//! The random validators through which a node outside the validator set retries its entries.
//!
//! Such a node has links only to its sources, which can all be faulty. No peer can influence the
//! choice of these relays.

use std::collections::VecDeque;
use std::time::Duration;

use dervanta_types::ValidatorId;

const MAX_RELAY_COUNT: usize = 4;
/// Number of relays that one rotation replaces. The others carry the retries during its dials.
pub(crate) const ROTATED_RELAY_COUNT: usize = 2;
/// Minimum time between two rotations, in network delays.
const ROTATION_DELAY_COUNT: u32 = 10;
/// The relays are dropped this many network delays after the last rotation. It exceeds the rotation
/// interval plus the longest timeout of an attempt.
const LIFETIME_DELAY_COUNT: u32 = 120;

#[derive(Default)]
pub(crate) struct FallbackRelays {
    /// The oldest is first.
    pub peers: VecDeque<ValidatorId>,
    next_rotation_time: Duration,
    expiry: Duration,
}

impl FallbackRelays {
    pub fn is_rotation_due(&self, now: Duration) -> bool {
        self.next_rotation_time <= now
    }

    /// Replaces the oldest relays with `peers`. `delay` is the network delay.
    pub fn rotate_peers(&mut self, now: Duration, delay: Duration, peers: Vec<ValidatorId>) {
        self.peers.extend(peers);
        self.peers.drain(..self.peers.len().saturating_sub(MAX_RELAY_COUNT));
        self.next_rotation_time = now + ROTATION_DELAY_COUNT * delay;
        self.expiry = now + LIFETIME_DELAY_COUNT * delay;
    }

    pub fn remove_expired_peers(&mut self, now: Duration) {
        if self.expiry <= now {
            self.peers.clear();
        }
    }
}
