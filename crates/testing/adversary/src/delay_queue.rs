//! Messages that a behaviour adds or holds back.

use std::time::Duration;

const MAX_QUEUED_COUNT: usize = 16 * 1024;

/// Values with the time at which each is due. A full queue drops new ones.
pub struct DelayQueue<T>(Vec<(Duration, T)>);

impl<T> DelayQueue<T> {
    pub fn new() -> Self {
        Self(Vec::new())
    }

    pub fn push_value(&mut self, due_time: Duration, value: T) {
        if self.0.len() < MAX_QUEUED_COUNT {
            self.0.push((due_time, value));
        }
    }

    pub fn take_due_values(&mut self, now: Duration) -> impl Iterator<Item = T> {
        self.0.extract_if(.., move |(time, _)| *time <= now).map(|(_, value)| value)
    }

    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.0.iter().map(|&(time, _)| time).min()
    }
}
