//! The estimate of one connection's round trip.

use std::time::Duration;

use tokio::time::Instant;

/// Minimum time between the pings that accompany messages. Each costs the peer one pong.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(30);
/// A lost packet, a queue or a busy peer only adds to a sample, so the lowest of these counts.
const SAMPLE_COUNT: usize = 3;

pub(crate) struct RoundTrip {
    /// Newest first.
    samples: [Duration; SAMPLE_COUNT],
    sampled_at: Instant,
    /// The first ping since the last pong.
    pinged_at: Option<Instant>,
}

impl RoundTrip {
    pub fn new(handshake_sample: Duration, now: Instant) -> Self {
        Self { samples: [handshake_sample; _], sampled_at: now, pinged_at: None }
    }

    pub fn get_estimate(&self) -> Duration {
        self.samples.into_iter().fold(Duration::MAX, Duration::min)
    }

    pub fn needs_sample(&self, now: Instant) -> bool {
        self.pinged_at.is_none() && now >= self.sampled_at + SAMPLE_INTERVAL
    }

    pub fn record_ping(&mut self, now: Instant) {
        self.pinged_at.get_or_insert(now);
    }

    pub fn awaits_pong(&self) -> bool {
        self.pinged_at.is_some()
    }

    /// Returns the new sample, unless the pong answers no ping.
    pub fn record_pong(&mut self, now: Instant) -> Option<Duration> {
        let sample = now - self.pinged_at.take()?;
        self.samples.rotate_right(1);
        (self.samples[0], self.sampled_at) = (sample, now);
        Some(sample)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ignores_outliers_and_follows_a_longer_path() {
        let mut now = Instant::now();
        let mut round_trip = RoundTrip::new(Duration::from_millis(900), now);
        let estimates_ms = [20, 500, 80, 80].map(|sample_ms| {
            assert!(!round_trip.needs_sample(now));
            now += SAMPLE_INTERVAL;
            assert!(round_trip.needs_sample(now));
            round_trip.record_ping(now);
            now += Duration::from_millis(sample_ms);
            round_trip.record_pong(now);
            round_trip.get_estimate().as_millis()
        });
        assert_eq!(estimates_ms, [20, 20, 20, 80]);
    }
}
