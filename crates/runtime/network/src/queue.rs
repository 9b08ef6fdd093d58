//! The bounded send queue of one peer.

use std::collections::VecDeque;

use bytes::Bytes;
use tokio::time::Instant;

use crate::{
    budget::{MemoryBudget, Reservation},
    frame::{Fragment, MAX_FRAGMENT_BYTES},
    priority::{MAX_QUEUE_BYTES, MESSAGE_OVERHEAD_BYTES, PerPriority, Priority},
};

/// The fragments of a message that needs several are this short, so that a higher priority waits
/// for little.
const SPLIT_FRAGMENT_BYTES: usize = 4 << 10;
/// The capacity that an empty queue keeps after a burst.
pub(crate) const IDLE_QUEUE_CAPACITY: usize = 4;

/// The limits on the send queues of one class of peers.
pub(crate) struct QueueBudget {
    max_peer_bytes: PerPriority<usize>,
    /// A queue may hold this much when `total` is exhausted, which takes only a few dozen peers
    /// that request messages and do not read them.
    guaranteed_bytes: PerPriority<usize>,
    /// A message that is queued for several peers counts once for each.
    total: MemoryBudget,
}

impl QueueBudget {
    pub fn for_registered_peers() -> Self {
        let total = MemoryBudget::new([64 << 20, 256 << 20, 512 << 20]);
        Self { max_peer_bytes: MAX_QUEUE_BYTES, guaranteed_bytes: [32 << 10, 0, 0], total }
    }

    /// Returns a budget with the same totals. Persistent peers are few, so each is guaranteed more.
    pub fn share_with_persistent_peers(&self) -> Self {
        let (max_peer_bytes, total) = (self.max_peer_bytes, self.total.clone());
        Self { max_peer_bytes, guaranteed_bytes: [256 << 10, 1 << 20, 0], total }
    }

    pub fn for_guests() -> Self {
        let total = MemoryBudget::new([16 << 20, 64 << 20, 128 << 20]);
        Self { max_peer_bytes: [256 << 10, 4 << 20, 16 << 20], guaranteed_bytes: [0; 3], total }
    }
}

/// Why a message was not queued.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum PushError {
    /// The message, or the queue of its peer, would exceed its limit.
    PeerLimit,
    /// The queues of all peers together would exceed their limit.
    TotalLimit,
}

struct QueuedMessage {
    bytes: Bytes,
    queued_at: Instant,
    expiry: Option<Instant>,
    _reservation: Option<Reservation>,
}

#[derive(Default)]
struct PriorityQueue {
    messages: VecDeque<QueuedMessage>,
    queued_bytes: usize,
    /// The offset of the next fragment in the first message.
    offset: usize,
}

impl PriorityQueue {
    fn remove_first_message(&mut self) {
        let message = self.messages.pop_front();
        self.queued_bytes -=
            message.map_or(0, |message| message.bytes.len() + MESSAGE_OVERHEAD_BYTES);
        self.offset = 0;
        if self.messages.is_empty() {
            self.messages.shrink_to(IDLE_QUEUE_CAPACITY);
        }
    }
}

/// A message stays queued until its last fragment is taken, so it can restart on a new connection.
#[derive(Default)]
pub(crate) struct SendQueue(PerPriority<PriorityQueue>);

impl SendQueue {
    /// Fails, and drops `message`, if it would exceed a limit.
    pub fn push_message(
        &mut self,
        priority: Priority,
        message: Bytes,
        expiry: Option<Instant>,
        budget: &QueueBudget,
    ) -> Result<(), PushError> {
        let queue = &mut self.0[priority as usize];
        let byte_count = message.len() + MESSAGE_OVERHEAD_BYTES;
        if message.len() > priority.get_max_message_bytes()
            || queue.queued_bytes + byte_count > budget.max_peer_bytes[priority as usize]
        {
            return Err(PushError::PeerLimit);
        }
        let reservation = budget.total.reserve_bytes(priority, byte_count);
        if reservation.is_none()
            && queue.queued_bytes + byte_count > budget.guaranteed_bytes[priority as usize]
        {
            return Err(PushError::TotalLimit);
        }
        queue.queued_bytes += byte_count;
        queue.messages.push_back(QueuedMessage {
            bytes: message,
            queued_at: Instant::now(),
            expiry,
            _reservation: reservation,
        });
        Ok(())
    }

    /// Removes the expired messages at the front that have not started, and returns their number.
    pub fn remove_expired_messages(&mut self, priority: Priority, now: Instant) -> usize {
        let queue = &mut self.0[priority as usize];
        let initial_count = queue.messages.len();
        while queue.offset == 0
            && queue
                .messages
                .front()
                .and_then(|message| message.expiry)
                .is_some_and(|time| time <= now)
        {
            queue.remove_first_message();
        }
        initial_count - queue.messages.len()
    }

    pub fn pop_fragment(&mut self, priority: Priority) -> Option<Fragment> {
        let queue = &mut self.0[priority as usize];
        let message = &queue.messages.front()?.bytes;
        let offset = queue.offset;
        let fragment_bytes =
            if message.len() > MAX_FRAGMENT_BYTES { SPLIT_FRAGMENT_BYTES } else { message.len() };
        queue.offset = message.len().min(offset + fragment_bytes);
        let payload = message.slice(offset..queue.offset);
        let fragment = Fragment { priority, message_length: message.len(), offset, payload };
        if fragment.is_last() {
            queue.remove_first_message();
        }
        Some(fragment)
    }

    pub fn restart_partial_messages(&mut self) {
        self.0.iter_mut().for_each(|queue| queue.offset = 0);
    }

    /// Returns when the oldest message of `priority` was queued.
    pub fn get_oldest_time(&self, priority: Priority) -> Option<Instant> {
        Some(self.0[priority as usize].messages.front()?.queued_at)
    }

    pub fn get_queued_bytes(&self, priority: Priority) -> usize {
        self.0[priority as usize].queued_bytes
    }

    pub fn get_message_count(&self) -> usize {
        self.0.iter().map(|queue| queue.messages.len()).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a queue that takes no more messages of `message_bytes`, and its number of messages.
    fn fill_queue(
        priority: Priority,
        message_bytes: usize,
        budget: &QueueBudget,
    ) -> (SendQueue, usize) {
        let (mut queue, message) = (SendQueue::default(), Bytes::from(vec![0; message_bytes]));
        while queue.push_message(priority, message.clone(), None, budget).is_ok() {}
        let message_count = queue.get_message_count();
        (queue, message_count)
    }

    #[test]
    fn queues_votes_and_batches_while_stalled_peers_hold_the_total() {
        let budget = QueueBudget::for_registered_peers();
        let persistent_budget = budget.share_with_persistent_peers();
        let message_bytes = (16 << 10) - MESSAGE_OVERHEAD_BYTES;
        for (priority, expected_counts) in
            [(Priority::Control, [2, 16]), (Priority::Normal, [0, 64])]
        {
            let _stalled_queues: Vec<_> =
                (0..32).map(|_| fill_queue(priority, message_bytes, &budget)).collect();
            let counts = [&budget, &persistent_budget]
                .map(|held| fill_queue(priority, message_bytes, held).1);
            assert_eq!(counts, expected_counts, "{priority:?}");
        }
    }
}
