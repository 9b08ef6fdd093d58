//! Decides whether final blocks have confirmed the node's time.
//!
//! One block does not suffice. A machine that boots with the time of its shutdown downloads the
//! blocks that it has missed, and their timestamps are recent by its clock.

use std::time::Duration;

/// All times are monotonic. A block matches if, by the node's time, its timestamp lies between
/// `start_time` and its arrival.
pub(super) struct TimeConfirmation {
    max_tip_age: Duration,
    /// When the node started, or last followed a step.
    start_time: Duration,
    /// The first and the last arrival in the current sequence of matching blocks.
    arrival_times: Option<(Duration, Duration)>,
}

impl TimeConfirmation {
    pub fn new(start_time: Duration, max_tip_age: Duration) -> Self {
        Self { max_tip_age, start_time, arrival_times: None }
    }

    pub fn record_step(&mut self, now: Duration) {
        *self = Self::new(now, self.max_tip_age);
    }

    /// `age_ns` is `None` if the block is ahead of the node by more than the clock tolerance.
    pub fn record_block(&mut self, now: Duration, age_ns: Option<i128>) {
        let elapsed_ns = now.saturating_sub(self.start_time).as_nanos() as i128;
        let is_match = age_ns.is_some_and(|age_ns| age_ns <= elapsed_ns);
        let first_time = self.arrival_times.map_or(now, |(first_time, _)| first_time);
        self.arrival_times = is_match.then_some((first_time, now));
    }

    /// Returns whether the arrivals of the matching blocks span `max_tip_age`.
    pub fn is_complete(&self) -> bool {
        (self.arrival_times)
            .is_some_and(|(first_time, last_time)| last_time >= first_time + self.max_tip_age)
    }

    /// Returns whether the newest block matches, and has arrived within `max_tip_age` before `now`.
    pub fn has_recent_match(&self, now: Duration) -> bool {
        self.arrival_times.is_some_and(|(_, last_time)| now <= last_time + self.max_tip_age)
    }
}
