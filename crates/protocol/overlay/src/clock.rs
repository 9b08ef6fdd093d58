//! Time as the host reports it, and the next instant at which a rule needs it.

use std::time::Duration;

/// A reading of the host's two clocks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. It never decreases, and all timeouts use it.
    pub monotonic: Duration,
    /// Milliseconds since the Unix epoch. It may jump, and only block timestamps use it.
    pub unix_ms: u64,
}

/// Replaces timers: a rule asks whether its deadline has passed, and the clock remembers the
/// earliest one that has not. No timer can leak or fire for a state that is gone.
#[derive(Debug, Default)]
pub struct Clock {
    now: Now,
    next_deadline: Option<Duration>,
}

impl Clock {
    /// Sets both clocks, before an input or a poll.
    pub fn set_time(&mut self, now: Now) {
        self.now = now;
    }

    /// Returns the monotonic time.
    pub fn get_time(&self) -> Duration {
        self.now.monotonic
    }

    /// Returns the time that block timestamps use.
    pub fn get_unix_ms(&self) -> u64 {
        self.now.unix_ms
    }

    /// Returns the time left until the wall clock reads `unix_ms`.
    pub fn get_time_until(&self, unix_ms: u64) -> Duration {
        Duration::from_millis(unix_ms.saturating_sub(self.now.unix_ms))
    }

    /// Returns the time that has passed since the wall clock read `unix_ms`.
    pub fn get_time_since(&self, unix_ms: u64) -> Duration {
        Duration::from_millis(self.now.unix_ms.saturating_sub(unix_ms))
    }

    /// Returns whether `deadline` has passed, and otherwise schedules a poll for it.
    pub fn has_reached(&mut self, deadline: Duration) -> bool {
        let has_reached = self.now.monotonic >= deadline;
        if !has_reached {
            self.schedule_poll(deadline);
        }
        has_reached
    }

    /// Schedules a poll after `delay`, and returns its time.
    pub fn schedule_after(&mut self, delay: Duration) -> Duration {
        let deadline = self.now.monotonic + delay;
        self.schedule_poll(deadline);
        deadline
    }

    /// Forgets all deadlines, before the rules state them again.
    pub fn clear_deadlines(&mut self) {
        self.next_deadline = None;
    }

    /// Returns the time of the next poll, if any rule waits for one.
    pub fn get_next_deadline(&self) -> Option<Duration> {
        self.next_deadline
    }

    fn schedule_poll(&mut self, deadline: Duration) {
        self.next_deadline = Some(self.next_deadline.map_or(deadline, |next| next.min(deadline)));
    }
}

/// The schedule of a message that is sent until its effect is seen.
#[derive(Debug, Clone, Copy, Default)]
pub struct Retry {
    attempt_count: usize,
    first_attempt_time: Option<Duration>,
    deadline: Duration,
}

impl Retry {
    /// Returns a schedule whose first attempt is at `deadline`. The default starts at once.
    pub fn start_at(deadline: Duration) -> Self {
        Self { deadline, ..Self::default() }
    }

    /// Returns the index of the attempt that is due, if any, and schedules the next.
    pub fn poll_attempt(&mut self, clock: &mut Clock, interval: Duration) -> Option<usize> {
        if !clock.has_reached(self.deadline) {
            return None;
        }
        self.deadline = clock.schedule_after(interval);
        self.first_attempt_time.get_or_insert(clock.get_time());
        self.attempt_count += 1;
        Some(self.attempt_count - 1)
    }

    /// Returns the time of the first attempt, once it has been made.
    pub fn get_first_attempt_time(&self) -> Option<Duration> {
        self.first_attempt_time
    }

    /// Returns the index of the latest attempt.
    pub fn get_attempt(&self) -> usize {
        self.attempt_count.saturating_sub(1)
    }
}
