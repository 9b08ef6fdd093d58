//! Virtual time, as a queue of future events.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::time::Duration;

use crate::clock::VirtualTime;

struct Entry<E> {
    /// Nanoseconds, then a sequence number that makes the order total.
    key: (u64, u64),
    event: E,
}

impl<E> Ord for Entry<E> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.key.cmp(&self.key)
    }
}

impl<E> PartialOrd for Entry<E> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<E> PartialEq for Entry<E> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<E> Eq for Entry<E> {}

pub(crate) struct EventQueue<E> {
    pub time: VirtualTime,
    next_sequence: u64,
    entries: BinaryHeap<Entry<E>>,
}

impl<E> EventQueue<E> {
    pub fn new() -> Self {
        Self { time: VirtualTime::default(), next_sequence: 0, entries: BinaryHeap::new() }
    }

    pub fn get_time(&self) -> Duration {
        self.time.get_time()
    }

    pub fn push_event(&mut self, delay: Duration, event: E) {
        self.next_sequence += 1;
        let key = ((self.get_time() + delay).as_nanos() as u64, self.next_sequence);
        self.entries.push(Entry { key, event });
    }

    /// Advances to the next event and returns it, or advances to `deadline` if that is earlier.
    pub fn pop_event(&mut self, deadline: Duration) -> Option<E> {
        let next_time = self.entries.peek().map(|entry| Duration::from_nanos(entry.key.0));
        let due_time = next_time.filter(|&time| time <= deadline);
        self.time.set_time(due_time.unwrap_or(deadline));
        due_time.and_then(|_| self.entries.pop()).map(|entry| entry.event)
    }
}
