//! Tells primaries that do not answer from a network or a node that is only slow.
//!
//! Volunteers cost every node pairings and dials. They shorten no wait that slowness causes, so the
//! timeout follows the node's usual wait, and a result that needed no volunteer ends the suspicion.

use std::collections::VecDeque;
use std::time::Duration;

use dervanta_overlay::Clock;

use crate::timing::Timing;

/// The usual wait is the median of this many, which span about three heights.
const SAMPLE_COUNT: usize = 8;
/// The timeout is at most this many volunteer periods.
const MAX_PERIOD_COUNT: u32 = 4;

#[derive(Default)]
pub(crate) struct Suspicion {
    /// When the oldest unanswered share or vote of this node was first sent.
    wait_start_time: Option<Duration>,
    /// The durations of the last waits, newest first.
    samples: VecDeque<Duration>,
    usual_wait: Duration,
    /// Until then the node suspects the primaries, and volunteers without a further timeout.
    expiry: Option<Duration>,
    /// Whether anybody has volunteered during the current suspicion.
    has_volunteers: bool,
}

impl Suspicion {
    /// Records since when a share or vote is unanswered, and starts the suspicion at its timeout.
    /// `has_offers` states that the node holds the offer of a volunteer.
    pub fn record_wait(
        &mut self,
        clock: &mut Clock,
        timing: &Timing,
        start_time: Option<Duration>,
        has_offers: bool,
    ) {
        let now = clock.get_time();
        self.has_volunteers = self.is_active(now) && (self.has_volunteers || has_offers);
        let previous_time = std::mem::replace(&mut self.wait_start_time, start_time);
        if let Some(ended_time) = previous_time.filter(|&time| Some(time) != start_time) {
            self.add_sample(now - ended_time);
            self.expiry = self.expiry.filter(|_| self.has_volunteers);
        }
        if start_time.is_some_and(|time| clock.has_reached(time + self.get_timeout(timing))) {
            self.expiry = Some(now + timing.suspicion_duration);
        }
    }

    pub fn is_active(&self, now: Duration) -> bool {
        self.expiry.is_some_and(|expiry| now < expiry)
    }

    /// Returns whether a share or vote has been unanswered for `duration`.
    pub fn has_waited(&self, now: Duration, duration: Duration) -> bool {
        self.wait_start_time.is_some_and(|time| now >= time + duration)
    }

    /// Returns for how long the oldest share or vote has been unanswered.
    pub fn get_wait(&self, now: Duration) -> Duration {
        now.saturating_sub(self.wait_start_time.unwrap_or(now))
    }

    /// Returns the wait after which a share or vote is overdue.
    pub fn get_timeout(&self, timing: &Timing) -> Duration {
        let period = timing.volunteer_period;
        (self.usual_wait * 3 / 2).clamp(period, MAX_PERIOD_COUNT * period)
    }

    fn add_sample(&mut self, duration: Duration) {
        self.samples.push_front(duration);
        self.samples.resize(SAMPLE_COUNT, Duration::ZERO);
        let mut samples = Vec::from_iter(self.samples.iter().copied());
        self.usual_wait = *samples.select_nth_unstable(SAMPLE_COUNT / 2).1;
    }
}

#[cfg(test)]
mod tests {
    use dervanta_overlay::Now;
    use dervanta_types::Parameters;

    use super::*;

    const STEP_MS: u64 = 50;

    /// A node on a chain with rounds of 500 ms.
    #[derive(Default)]
    struct Node {
        suspicion: Suspicion,
        clock: Clock,
        has_offers: bool,
    }

    impl Node {
        /// Waits `count` times for `wait_ms`, and returns for how many of those it has suspected.
        fn run_waits(&mut self, count: usize, wait_ms: u64) -> usize {
            let timing = Timing::new(&Parameters { round_interval_ms: 500, ..Default::default() });
            let run_wait = |_: &usize| {
                let start_time = self.clock.get_time();
                for elapsed_ms in (0..=wait_ms).step_by(STEP_MS as usize) {
                    let monotonic = start_time + Duration::from_millis(elapsed_ms);
                    self.clock.set_time(Now { monotonic, unix_ms: 0 });
                    let Self { suspicion, clock, has_offers } = self;
                    suspicion.record_wait(clock, &timing, Some(start_time), *has_offers);
                }
                self.suspicion.is_active(self.clock.get_time())
            };
            (0..count).filter(run_wait).count()
        }
    }

    #[test]
    fn overdue_result_causes_22_s_of_suspicion_only_if_somebody_has_volunteered() {
        for (has_offers, expected_count) in [(true, 87), (false, 0)] {
            let mut node = Node { has_offers, ..Node::default() };
            assert_eq!(node.run_waits(20, 250), 0);
            assert_eq!(node.run_waits(1, 1200), 1);
            assert_eq!(node.run_waits(100, 250), expected_count);
        }
    }

    #[test]
    fn steady_slowness_ends_the_suspicion_and_silence_starts_it_again() {
        let mut node = Node { has_offers: true, ..Node::default() };
        assert!(node.run_waits(20, 2000) > 0);
        assert_eq!(node.run_waits(100, 2000), 0);
        assert_eq!(node.run_waits(1, 3000), 1);
    }
}
