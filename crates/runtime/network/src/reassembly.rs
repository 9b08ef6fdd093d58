//! Reassembly of fragments into messages, within a node-wide memory budget.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::Instant;

use crate::{
    budget::{Reservation, reserve_from_pool},
    error::ConnectionError,
    frame::Fragment,
    priority::PerPriority,
};

/// Bounds how long an incomplete message holds its part of the budget.
const REASSEMBLY_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, PartialEq)]
pub(crate) enum Progress {
    Incomplete,
    Complete(Bytes),
    /// The last fragment of a message that exceeded the budget or the timeout has arrived.
    Discarded,
}

struct Buffer {
    bytes: Vec<u8>,
    /// Covers the capacity of `bytes`.
    reservation: Reservation,
    deadline: Instant,
}

impl Buffer {
    /// Capacity follows the received bytes, so a declared length alone reserves nothing.
    fn append_fragment(mut self, fragment: &Fragment<&[u8]>) -> Option<Self> {
        let length = self.bytes.len() + fragment.payload.len();
        let reserved_bytes = self.reservation.num_permits();
        if length > reserved_bytes {
            let capacity = (4 * length).min(fragment.message_length);
            let reservation =
                reserve_from_pool(self.reservation.semaphore(), capacity - reserved_bytes)?;
            self.reservation.merge(reservation);
            self.bytes.reserve_exact(capacity - self.bytes.len());
        }
        self.bytes.extend_from_slice(fragment.payload);
        Some(self)
    }
}

struct PartialMessage {
    message_length: usize,
    next_offset: usize,
    /// `None` while the remaining fragments are skipped. Waiting for memory instead could
    /// deadlock, and would delay the `Control` frames behind them.
    buffer: Option<Buffer>,
}

/// The incomplete messages of one connection: at most one for each priority.
#[derive(Default)]
pub(crate) struct Reassembler(PerPriority<Option<Box<PartialMessage>>>);

impl Reassembler {
    /// `start_reservation` selects the pool of a message that needs a buffer.
    pub fn add_fragment(
        &mut self,
        fragment: &Fragment<&[u8]>,
        start_reservation: impl FnOnce() -> Option<Reservation>,
        now: Instant,
    ) -> Result<Progress, ConnectionError> {
        let &Fragment { priority, message_length, offset, payload } = fragment;
        let slot = &mut self.0[priority as usize];
        let mut partial = match slot.take() {
            None if offset == 0 && fragment.is_last() => {
                return Ok(Progress::Complete(Bytes::copy_from_slice(payload)));
            }
            None if offset == 0 => {
                Box::new(start_message(message_length, start_reservation(), now))
            }
            Some(partial)
                if partial.next_offset == offset && partial.message_length == message_length =>
            {
                partial
            }
            _ => return Err(ConnectionError::UnexpectedFragment { priority, offset }),
        };
        partial.next_offset += payload.len();
        partial.buffer = partial.buffer.and_then(|buffer| buffer.append_fragment(fragment));
        if !fragment.is_last() {
            *slot = Some(partial);
            return Ok(Progress::Incomplete);
        }
        Ok(partial
            .buffer
            .map_or(Progress::Discarded, |buffer| Progress::Complete(buffer.bytes.into())))
    }

    /// Frees the buffers whose deadline has passed or whose pool is closed, and returns the next
    /// deadline.
    pub fn expire_buffers(&mut self, now: Instant) -> Option<Instant> {
        let deadlines = self.0.iter_mut().flatten().filter_map(|partial| {
            partial.buffer.take_if(|buffer| {
                buffer.deadline <= now || buffer.reservation.semaphore().is_closed()
            });
            partial.buffer.as_ref().map(|buffer| buffer.deadline)
        });
        deadlines.min()
    }
}

fn start_message(
    message_length: usize,
    reservation: Option<Reservation>,
    now: Instant,
) -> PartialMessage {
    let buffer = reservation.map(|reservation| Buffer {
        bytes: Vec::new(),
        reservation,
        deadline: now + REASSEMBLY_TIMEOUT,
    });
    PartialMessage { message_length, next_offset: 0, buffer }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Priority, budget::MemoryBudget};

    /// Adds one half of a message of 8 bytes.
    fn add_half(reassembler: &mut Reassembler, offset: usize, budget: &MemoryBudget) -> Progress {
        let fragment =
            Fragment { priority: Priority::Bulk, message_length: 8, offset, payload: &[1; 4][..] };
        reassembler
            .add_fragment(&fragment, || budget.reserve_bytes(Priority::Bulk, 0), Instant::now())
            .unwrap()
    }

    #[test]
    fn discards_message_that_exceeds_shared_budget() {
        let budget = MemoryBudget::new([0, 0, 12]);
        let (mut first, mut second) = <(Reassembler, Reassembler)>::default();
        assert_eq!(add_half(&mut first, 0, &budget), Progress::Incomplete);
        assert_eq!(add_half(&mut second, 0, &budget), Progress::Incomplete);
        assert_eq!(add_half(&mut first, 4, &budget), Progress::Complete(vec![1; 8].into()));
        assert_eq!(add_half(&mut second, 4, &budget), Progress::Discarded);
        assert!(budget.reserve_bytes(Priority::Bulk, 12).is_some());
    }

    #[test]
    fn returns_budget_after_timeout() {
        let budget = MemoryBudget::new([0, 0, 8]);
        let mut reassembler = Reassembler::default();
        add_half(&mut reassembler, 0, &budget);
        let deadline = reassembler.expire_buffers(Instant::now()).unwrap();
        assert!(budget.reserve_bytes(Priority::Bulk, 1).is_none());
        assert_eq!(reassembler.expire_buffers(deadline), None);
        assert!(budget.reserve_bytes(Priority::Bulk, 8).is_some());
        assert_eq!(add_half(&mut reassembler, 4, &budget), Progress::Discarded);
    }
}
