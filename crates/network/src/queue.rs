//! The bounded send queue of one peer.

use std::collections::VecDeque;

use bytes::Bytes;

use crate::{
    budget::{MemoryBudget, Reservation},
    frame::{Fragment, MAX_FRAGMENT_BYTES},
    priority::{PerPriority, Priority},
};

const MAX_PEER_QUEUE_BYTES: PerPriority<usize> = [2 << 20, 8 << 20, 32 << 20];
/// A message that is queued for several peers counts once for each.
pub(crate) const MAX_TOTAL_QUEUE_BYTES: PerPriority<usize> = [64 << 20, 256 << 20, 512 << 20];
/// Charged for each message, so that the byte limits also bound the message count.
const MESSAGE_OVERHEAD_BYTES: usize = 64;
/// The capacity that an empty queue keeps after a burst.
pub(crate) const IDLE_QUEUE_CAPACITY: usize = 4;

#[derive(Default)]
struct PriorityQueue {
    messages: VecDeque<(Bytes, Reservation)>,
    reserved_bytes: usize,
    /// The offset of the next fragment in the first message.
    offset: usize,
}

/// A message stays queued until its last fragment is taken, so it can restart on a new connection.
#[derive(Default)]
pub(crate) struct SendQueue(PerPriority<PriorityQueue>);

impl SendQueue {
    /// Returns `false`, and drops `message`, if it would exceed a limit.
    pub fn push_message(
        &mut self,
        priority: Priority,
        message: Bytes,
        budget: &MemoryBudget,
    ) -> bool {
        let queue = &mut self.0[priority as usize];
        let byte_count = message.len() + MESSAGE_OVERHEAD_BYTES;
        if message.len() > priority.get_max_message_bytes()
            || queue.reserved_bytes + byte_count > MAX_PEER_QUEUE_BYTES[priority as usize]
        {
            return false;
        }
        let Some(reservation) = budget.reserve_bytes(priority, byte_count) else { return false };
        queue.reserved_bytes += byte_count;
        queue.messages.push_back((message, reservation));
        true
    }

    pub fn pop_fragment(&mut self, priority: Priority) -> Option<Fragment> {
        let queue = &mut self.0[priority as usize];
        let (message, reservation) = queue.messages.front()?;
        let offset = queue.offset;
        queue.offset = message.len().min(offset + MAX_FRAGMENT_BYTES);
        let payload = message.slice(offset..queue.offset);
        let fragment = Fragment { priority, message_length: message.len(), offset, payload };
        if fragment.is_last() {
            queue.reserved_bytes -= reservation.num_permits();
            queue.offset = 0;
            queue.messages.pop_front();
            if queue.messages.is_empty() {
                queue.messages.shrink_to(IDLE_QUEUE_CAPACITY);
            }
        }
        Some(fragment)
    }

    pub fn restart_partial_messages(&mut self) {
        self.0.iter_mut().for_each(|queue| queue.offset = 0);
    }

    pub fn get_message_count(&self) -> usize {
        self.0.iter().map(|queue| queue.messages.len()).sum()
    }
}
